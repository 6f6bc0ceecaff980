//! A replica's checkpoint: snapshots of its partitions, and a journal of the slots applied since.
//!
//! ```text
//! machine                   the name and version of the state machine
//! base                      the manifest: the global state at some slot B, and the files it needs
//! image-PARTITION           the snapshot of one large partition
//! pack-RANGE                a bundle: the snapshots of the small partitions of one range
//! journal-FIRST-SERIAL-LOG  the slots after B
//! state-hash                a hash of the state at a recent slot, to check a replay against
//! high-water                the highest slot that has been durable, to notice a lost end
//! packed-away               how much larger the journal is once unpacked
//! archives                  the archives that the journal is kept for
//! sound                     an empty file, whose name is the verdict on the state
//! spare-NAME                an old version of NAME, which its next version will overwrite
//! retained-NAME-HASH        an old version of NAME, which a peer is copying
//! spool-NUMBER              slots that came while this replica was copying
//! ```
//!
//! One invariant holds at every instant: **the newest snapshot of each partition has every change
//! up to B.** A snapshot may be of any later slot, because replay skips what it already includes.
//! So files may be replaced one at a time by later versions, this replica's or a peer's, with no
//! other bookkeeping. They need only follow the order of [`FileId`]: a partition gets a file of its
//! own before it leaves its bundle, and the manifest is replaced last. With no manifest, B is zero.
//! The manifest's [`Floors`] let a load check the invariant. All this holds within one shard and one
//! log, so every file names its [`Origin`], and `headers` checks those before anything is believed.
//!
//! [`Files`] manages the manifest, snapshots and bundles, whose contents are up to the caller.
//! `stream` encodes them as checksummed blocks, `ahead` reads large ones on a second thread, and
//! `scrub` reads them back in the background.
//! [`Journal`] manages the journal's segments. `label` and [`state_hash`] each keep one small file
//! that guards against loading the data with the wrong program.
//!
//! [`FileId`]: gridlog_protocol::wire::catch_up::FileId

mod ahead;
pub mod archives;
mod files;
mod headers;
pub mod high_water;
mod journal;
mod label;
mod manifest;
mod note;
mod origin;
pub mod packed_away;
mod retained;
mod room;
mod scrub;
pub mod spool;
pub mod state_hash;
mod stream;
mod verdict;

use std::io;

pub use files::{Files, Incoming, bundle_of};
pub use journal::{Journal, Page};
pub use label::claim_for;
pub use manifest::{Floors, Manifest};
pub use origin::{Origin, Owner};
pub use room::{room_to_checkpoint, room_to_grow};
pub use scrub::FileScrub;
pub use stream::{FileReader, Pace, SNAPSHOT_FORMAT, SNAPSHOT_FORMAT_2, Stride};
pub use verdict::Verdict;

use crate::frame::BadFrame;

/// Whether an error from reading means that the bytes are bad or cannot be read. A file of an
/// unknown version is not damaged: it must be refused, and not replaced.
pub fn is_damage(error: &io::Error) -> bool {
    let frame = error.get_ref().and_then(|inner| inner.downcast_ref());
    let is_garbled =
        matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
            && !matches!(frame, Some(BadFrame::UnknownVersion { .. }));
    is_garbled || crate::fs::is_unreadable(error)
}

/// Damage that is a read error, with the file's name. Unlike other damage, it may pass.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unreadable(String);

impl From<Unreadable> for io::Error {
    fn from(unreadable: Unreadable) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, unreadable)
    }
}

/// Whether damage that [`Files`] has reported is a read error, which may pass.
pub fn may_pass(damage: &io::Error) -> bool {
    damage.get_ref().is_some_and(|inner| inner.is::<Unreadable>())
}

/// Whether the replica whose checkpoint is in `folder` has applied any slot. Writes nothing.
/// A folder that does not exist has no journal. Any other failure to list it is an error.
pub fn has_journal(folder: &std::path::Path) -> io::Result<bool> {
    let entries = match std::fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.iter().any(|it| it.file_name().to_string_lossy().starts_with(journal::PREFIX)))
}

/// Makes sure that a failed sync is never taken for a disk that is merely full.
fn fatal(error: io::Error) -> io::Error {
    io::Error::other(format!("syncing the checkpoint failed: {error}"))
}

/// Makes sure that `EIO` from a write, or from a change to the folder, is never taken for damage.
/// Only a read that fails can be made up for from a peer.
fn never_damage(error: io::Error) -> io::Error {
    match crate::fs::is_unreadable(&error) {
        true => io::Error::other(format!("changing the checkpoint failed: {error}")),
        false => error,
    }
}
