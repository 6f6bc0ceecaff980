//! The identity of a log.
//!
//! If every acceptor loses its disk and enough of them are formatted again, the cluster elects a
//! leader and the log begins again. A replica that kept its disk then holds the state of another
//! log, with the same cluster ID and the same slot numbers. The [`LogId`] tells the two apart.
//!
//! It is taken from the stamp of the log's first slot, so choosing that slot also agrees on it.
//! A replica keeps it in its state, from the first slot that it applied. The leader announces it in
//! [`Progress`](crate::wire::message::Progress), and acceptors store it before they trim that slot.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::wire::value::Stamp;
use crate::{Ballot, Incarnation};

/// The incarnation, which is random, of the leader that gave out the log's first slot. For a
/// restored cluster, that is the first slot after the backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId(pub Incarnation);

impl LogId {
    /// The ID of a log that begins with a value of this stamp. A change of membership has no stamp,
    /// and never comes first.
    pub fn beginning_with(stamp: Stamp) -> Option<LogId> {
        (stamp.ballot != Ballot::default()).then_some(LogId(stamp.ballot.incarnation))
    }
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0.0)
    }
}
