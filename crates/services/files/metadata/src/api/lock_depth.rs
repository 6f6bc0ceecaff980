//! How much a `mkdir` with parents or an `undelete` locks.
//!
//! Locks follow from a command alone, which shows neither the directories that are missing nor what is in
//! the trash. So the sender says how little should do, and is [redirected](super::Redirect::NeedsLockAt) if more
//! is needed. A command that does not say, and any command in log format 4, locks its whole volume.

use gridlog_machine::LogFormat;

use super::Options;

/// The upper half of a `most_carried_bytes` whose lower half is a depth. Format 4 refuses any new
/// field, but takes such a limit for the default one.
const MARK: u32 = 0xfffe;

impl Options {
    /// Locks only the subtree at the first `depth` names of the operation's path.
    pub fn locking_at(self, depth: u16) -> Options {
        Options { most_carried_bytes: MARK << 16 | u32::from(depth), ..self }
    }

    /// It is 1 for the whole volume.
    pub(crate) fn lock_depth(&self, format: LogFormat) -> usize {
        let is_given = format >= LogFormat::V5 && self.most_carried_bytes >> 16 == MARK;
        if is_given { usize::from(self.most_carried_bytes as u16).max(1) } else { 1 }
    }
}
