//! Checks that the replica's state comes from the log that the cluster is running. See [`LogId`].

use gridlog_protocol::LogId;

/// Whether the replica's state belongs to the cluster's log.
///
/// The replica's own log ID never changes once it is set, and `Mismatch` is final. Only a replica
/// that is `Following` may give anything to other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LogCheck {
    /// No slot or read has confirmed the log since the process started. Holds the ID seen so far.
    Unconfirmed(Option<LogId>),
    /// The ID is `None` only while a new log's first slot is not known to be chosen.
    Following(Option<LogId>),
    /// The replica does nothing more until it is restarted. In particular it keeps its disk as it
    /// is, since that may hold the only copy of the earlier log's writes.
    Mismatch { own: LogId, other: LogId },
}

impl LogCheck {
    /// The log that the replica's state belongs to, or `None` if it knows of no log yet.
    pub fn own(self) -> Option<LogId> {
        match self {
            LogCheck::Unconfirmed(own) | LogCheck::Following(own) => own,
            LogCheck::Mismatch { own, .. } => Some(own),
        }
    }

    pub fn is_following(self) -> bool {
        matches!(self, LogCheck::Following(_))
    }

    pub fn is_mismatch(self) -> bool {
        matches!(self, LogCheck::Mismatch { .. })
    }

    /// Takes note of the log that a loaded checkpoint, or an acceptor, belongs to.
    pub fn observe(&mut self, log: Option<LogId>) {
        match (&mut *self, log) {
            (LogCheck::Mismatch { .. }, _) | (_, None) => {}
            (LogCheck::Unconfirmed(own) | LogCheck::Following(own), Some(other)) => {
                let own = *own.get_or_insert(other);
                if own != other {
                    *self = LogCheck::Mismatch { own, other };
                    tracing::error!("{}", self.complaint().expect("it is a mismatch"));
                }
            }
        }
    }

    /// Whether to act on a slot or a read that was sent on behalf of `log`. One that names no log
    /// may be from a log that is only beginning, so a replica that already has a log ignores it.
    pub fn admits(&mut self, log: Option<LogId>) -> bool {
        self.observe(log);
        let is_admitted = !self.is_mismatch() && log == self.own();
        if is_admitted {
            *self = LogCheck::Following(log);
        }
        is_admitted
    }

    pub fn complaint(self) -> Option<String> {
        let LogCheck::Mismatch { own, other } = self else { return None };
        Some(format!(
            "ANOTHER LOG: this replica followed log {own} and has met log {other}, so the \
             acceptors were formatted again; it has stopped, and its data folder may hold the \
             only copy of the earlier log (see \"If the log has begun again\" in docs/operating.md)"
        ))
    }
}
