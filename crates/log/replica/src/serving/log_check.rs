//! Which log the replica's state comes from. See [`LogId`].
//!
//! The host keeps the messages of other logs from the replica. All that is left to do here is to
//! stop when the cluster has gone on to another log, and to tell the operator. A replica that has
//! only part of a peer's checkpoint discards it instead. One whose disk is damaged stops too, since
//! what is left may still be the only copy of the earlier log.

use gridlog_protocol::{Context, LogId};

use crate::job::Loaded;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LogCheck {
    /// It never changes once it is set.
    own: Option<LogId>,
    /// The log of the snapshots that an unfinished state transfer left, on a disk with no manifest
    /// or journal. They are no copy of the data, so they do not tie the replica to that log.
    partial_copy: Option<LogId>,
    /// A log other than `own`, whose manifest or journal is on the disk too.
    stray: Option<LogId>,
    /// The log that the acceptors are in, as far as the node knows.
    acceptors: Option<LogId>,
}

impl LogCheck {
    /// The log that the replica's state belongs to, or `None` if it has followed no log yet.
    pub fn own(self) -> Option<LogId> {
        self.own
    }

    pub fn on_loaded(&mut self, loaded: &Loaded) {
        self.partial_copy = loaded.log.filter(|_| loaded.is_partial_copy);
        if let Some(log) = loaded.log.filter(|_| !loaded.is_partial_copy) {
            self.on_found_on_disk(log);
        }
    }

    /// Takes a log of which the disk may be the only copy.
    pub fn on_found_on_disk(&mut self, log: LogId) {
        self.adopt(Some(log));
        if self.own != Some(log) && self.stray.replace(log).is_none() {
            self.complaint().inspect(|complaint| tracing::error!("{complaint}"));
        }
    }

    /// Whether the loaded snapshots are of another log than the one that the replica now follows.
    pub fn has_foreign_snapshots(self, cx: &Context) -> bool {
        self.partial_copy.is_some_and(|log| Some(log) != cx.log)
    }

    /// Takes the log of a loaded checkpoint, or of the first message to a replica that had none.
    pub fn adopt(&mut self, log: Option<LogId>) {
        self.own = self.own.or(log);
    }

    /// Whether the log has begun again, or the disk has files of two logs. The replica then keeps
    /// its disk as it is, since that may be the only copy of the earlier log's writes.
    pub fn is_mismatch(self) -> bool {
        self.stray.is_some()
            || self.own.zip(self.acceptors).is_some_and(|(own, other)| own != other)
    }

    /// Catches up with what the node has found out, and logs a new mismatch.
    pub fn poll(&mut self, cx: &Context) {
        let is_news = self.own.is_some() && self.acceptors != cx.acceptors_log;
        if is_news {
            self.acceptors = cx.acceptors_log;
            self.complaint().inspect(|complaint| tracing::error!("{complaint}"));
        }
    }

    pub fn complaint(self) -> Option<String> {
        if let Some((own, stray)) = self.own.zip(self.stray) {
            return Some(format!(
                "ANOTHER LOG: this replica's folder has files of both log {own} and log {stray}; \
                 it has stopped, and they may be the only copy of the earlier log (see \"If the \
                 log has begun again\" in docs/troubleshooting.md)"
            ));
        }
        let (own, other) = self.own.zip(self.acceptors).filter(|_| self.is_mismatch())?;
        Some(format!(
            "ANOTHER LOG: this replica followed log {own} and has met log {other}, so the \
             acceptors were formatted again; it has stopped, and its data folder may hold the \
             only copy of the earlier log (see \"If the log has begun again\" in docs/troubleshooting.md)"
        ))
    }
}
