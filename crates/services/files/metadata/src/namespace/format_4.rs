//! The rules of log format 4 and earlier, where they differ from today's.
//!
//! Beside those that are here:
//!
//! - A recursive delete ignored the leases below it, and collection could stop while files were owed.
//! - An undelete brought leases back, and no write followed a lease beyond the longest legal path.
//! - A compound write took its numbers from its own position, and was sent back if it had been overtaken.
//! - A `mkdir` with parents and an undelete locked their whole volume.
//! - A new term for a trash needed all its holders.
//! - Split directories expired from a trash only in the reaper's steps, one in each.
//! - A subtree that was being freed stayed tied to the name of a queue that had been closed.
//! - An exchange needed the space of two renames to free names, of which one had a single byte.
//! - A compound write was refused for want of memory before its quotas were judged.
//! - A file that was replaced made room for the new one, even if it stayed as a dead file.
//! - A disputed volume could not be deleted, and a trash kept only the later of two files with one ID.
//! - A transaction without a lock could clear a holder's flag for a trash.
//! - A compound write stated everything in its first votes.

use gridlog_machine::{LogFormat, Moment};

use super::command::Refusal;
use super::volume::VolumeState;
use crate::api::{Error, Op, Options, Redirect};

/// What a compound write gave if the routes that it moved did not fit in a first vote.
pub const ROUTES_DO_NOT_FIT: Error = Error::CrossVolume;

#[inline]
pub fn governs(at: Moment) -> bool {
    at.format < LogFormat::V5
}

/// Refuses an operation that did not decode in `format`, which may be this one or a later one.
#[inline]
pub fn check_is_known(format: LogFormat, op: &Op<'_>) -> Result<(), Error> {
    let is_unknown = format < LogFormat::V7 && op.needs_format_7()
        || format < LogFormat::V6 && op.needs_format_6()
        || format < LogFormat::V5 && op.needs_format_5();
    if is_unknown { Err(Error::Invalid) } else { Ok(()) }
}

/// Redirects a command that has its sender's meaning only in format 4.
pub fn check_is_meant(at: Moment, options: Options) -> Result<(), Redirect> {
    if options.is_stand_in() && !governs(at) { Err(Redirect::NeedsTrueCommand) } else { Ok(()) }
}

/// The entries in a trash did not keep its volume from being deleted.
pub fn volume_must_stay(
    volume: VolumeState,
    delete: Op<'_>,
    has_entries: Result<bool, Refusal>,
) -> Result<bool, Refusal> {
    let is_guarded =
        volume.keeps_trash && matches!(delete, Op::RemoveAll { is_permanent: false, .. });
    Ok(volume.collects || is_guarded && has_entries?)
}
