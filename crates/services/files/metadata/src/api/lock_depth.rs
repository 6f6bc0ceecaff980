//! How much a `mkdir` with parents or an `undelete` locks.
//!
//! Locks follow from a command alone, which shows neither the directories that are missing nor what is in
//! the trash. So the sender says how little should do, and is [redirected](super::Redirect::NeedsLockAt) if more
//! is needed. A command that does not say, and any command in log format 4, locks its whole volume.

use gridlog_machine::LogFormat;

use super::{Options, Rider};

impl Options {
    /// Locks only the subtree at the first `depth` names of the operation's path.
    pub fn locking_at(self, depth: u16) -> Options {
        self.with_rider(Rider::LockDepth(depth))
    }

    /// It is 1 for the whole volume.
    pub(crate) fn lock_depth(&self, format: LogFormat) -> usize {
        match self.rider {
            Some(Rider::LockDepth(depth)) if format >= LogFormat::V5 => usize::from(depth).max(1),
            _ => 1,
        }
    }
}
