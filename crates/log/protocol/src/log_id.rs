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
use xxhash_rust::xxh3::xxh3_64;

use crate::wire::value::Stamp;
use crate::{Ballot, ClientId, Position};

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

/// Session IDs run from 1 to this, which every language's numbers can hold exactly.
const MAX_SESSION_ID: u64 = (1 << 53) - 1;

impl ClientId {
    /// The ID of the session that `log` opens at `position`.
    ///
    /// A client may outlive its log, and its session's ID must then mean nothing in the next. So
    /// each log numbers its sessions from a random point. A given ID of another log names one of
    /// `n` open sessions with a chance of `n` in 2^53. This is part of the log's format.
    pub fn opened_at(position: Position, log: LogId) -> ClientId {
        // Hashed, because the IDs of two logs that one process has begun are close together.
        let offset = xxh3_64(&log.0.to_le_bytes()) % MAX_SESSION_ID;
        ClientId((offset + position.0) % MAX_SESSION_ID + 1)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_with_neighbouring_ids_number_their_sessions_far_apart() {
        let mut firsts =
            Vec::from_iter((0..100).map(|id| ClientId::opened_at(Position(1), LogId(id))));
        firsts.sort();
        assert!(firsts.windows(2).all(|pair| pair[1].0 - pair[0].0 > 1 << 32), "{firsts:?}");
    }

    #[test]
    fn session_ids_wrap_around_without_reaching_zero_or_two_to_the_53() {
        let first = ClientId::opened_at(Position(1), LogId(7));
        let after = |steps: u64| ClientId::opened_at(Position(1 + steps), LogId(7)).0;
        let to_the_top = MAX_SESSION_ID - first.0;
        assert_eq!([after(to_the_top), after(to_the_top + 1)], [(1 << 53) - 1, 1]);
    }
}
