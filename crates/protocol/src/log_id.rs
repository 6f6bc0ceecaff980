//! The identity of a log.
//!
//! If every acceptor loses its disk and enough of them are formatted again, the cluster elects a
//! leader and the log begins again, with the same cluster ID, ballots and slot numbers. Nodes and
//! messages of the earlier log may still be about. The [`LogId`] tells the two apart, and every
//! [`Envelope`](crate::wire::message::Envelope) carries it.
//!
//! It is taken from the stamp of the log's first slot, so choosing that slot also agrees on it.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Ballot;
use crate::wire::value::Stamp;

/// Names one log. For a restored cluster, the first slot is the one after the backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId(#[serde(with = "postcard::fixint::le")] pub u64);

impl LogId {
    /// The ID of a log whose first slot `ballot` gave out. The incarnation makes it random, and the
    /// round keeps one process from giving two logs the same ID.
    pub fn begun_by(ballot: Ballot) -> LogId {
        LogId(ballot.incarnation.0.wrapping_add(ballot.round))
    }

    /// The ID of a log that begins with a value of this stamp. A change of membership has no stamp,
    /// and never comes first.
    pub fn beginning_with(stamp: Stamp) -> Option<LogId> {
        (stamp.ballot != Ballot::default()).then(|| LogId::begun_by(stamp.ballot))
    }
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for LogId {
    type Err = ParseIntError;

    fn from_str(hex: &str) -> Result<LogId, ParseIntError> {
        u64::from_str_radix(hex, 16).map(LogId)
    }
}
