//! Tells the change feed until when a volume has been spread.
//!
//! A volume is *spread* while any partition but its home owns one of its ranges. At all other times
//! the home takes part in every change to it, so a watcher need ask nobody else. A volume stops being
//! spread only when a transaction of its home commits, and the home remembers where.

use gridlog_machine::Position;
use gridlog_machine::feed::STILL_SPREAD;
use gridlog_machine::parts::Routing;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Namespace;
use crate::api::{decode_command, volume_of};
use crate::store::EntryId;

/// A home remembers this many volumes one by one. Few volumes share a home.
const REMEMBERED_VOLUMES: usize = 8;

/// When the volumes of one home partition stopped being spread. It outlives a deleted volume, since
/// a watcher may resume from before the delete. It decides no result, and is not in the digest.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SpreadHistory {
    /// The hash of each volume's name, and a commit point. The oldest is first.
    ends: Vec<(u64, Position)>,
    /// The latest that has been dropped from those. It stands for every other volume.
    forgotten: Position,
}

impl SpreadHistory {
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    fn end_of(&self, volume: &str) -> Position {
        let hash = xxh3_64(volume.as_bytes());
        self.ends.iter().find(|it| it.0 == hash).map_or(self.forgotten, |it| it.1)
    }

    fn add(&mut self, volume: &str, end: Position) {
        let hash = xxh3_64(volume.as_bytes());
        self.ends.retain(|it| it.0 != hash);
        if self.ends.len() == REMEMBERED_VOLUMES {
            self.forgotten = self.ends.remove(0).1;
        }
        self.ends.push((hash, end));
    }
}

impl Namespace {
    /// See [`spread_until`](crate::parts::ChangeFeed::spread_until).
    pub(super) fn volume_spread_until(&self, volume: &str) -> Position {
        if self.is_spread(volume) { STILL_SPREAD } else { self.spread_history.end_of(volume) }
    }

    /// Runs `commit`, and remembers if that ends the spread of a volume that `command` names.
    pub(super) fn tracking_spread<T>(
        &mut self,
        command: &[u8],
        at: Position,
        commit: impl FnOnce(&mut Namespace) -> T,
    ) -> T {
        let paths = match self.has_routes().then(|| decode_command(command)) {
            Some(Ok((op, _))) => [Some(op.path()), op.destination()],
            Some(Err(_)) | None => [None; 2],
        };
        let spread = paths.map(|path| path.map(volume_of).filter(|volume| self.is_spread(volume)));
        let returned = commit(self);
        for volume in spread.into_iter().flatten() {
            if !self.is_spread(volume) {
                self.spread_history.edit().add(volume, at);
            }
        }
        returned
    }

    /// Only the home partition knows, and any other says no.
    fn is_spread(&self, volume: &str) -> bool {
        let root = self.layout.child(self.layout.children(EntryId::ROOT), volume);
        root.is_some_and(|it| it.totals.holders().any(|holder| holder != self.partition))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_that_has_been_forgotten_is_taken_to_have_been_spread_no_less_recently() {
        let mut history = SpreadHistory::default();
        for number in 1..=20 {
            history.add(&format!("v{number}"), Position(number));
            assert!((1..=number).all(|it| history.end_of(&format!("v{it}")) >= Position(it)));
        }
        assert_eq!((history.ends.len(), history.end_of("v15")), (REMEMBERED_VOLUMES, Position(15)));
    }
}
