//! The latest votes, which an acceptor keeps in memory in case its disk is slow.
//!
//! A replica that is cut from a proxy leader fetches that proxy's slots as soon as they are committed.
//! A load waits behind the syncs, so on slow disks such a replica would always be several syncs behind.
//! It would stop serving, or look overloaded, and the same can happen to all the replicas of a shard.
//! A new leader recovers the votes that were in flight from here too.
//!
//! The votes are kept while the disk is quick too, since the first slow sync comes without warning.

use std::collections::BTreeMap;

use crate::Slot;
use crate::leader::WINDOW_SLOTS;
use crate::wire::vote::Vote;

/// Room for the windows of several proxy leaders, which is what has been voted and not yet committed.
const MAX_BYTES: usize = 8 << 20;
/// The leader's window, and as many slots again that have just been committed.
const MAX_VOTES: usize = 2 * WINDOW_SLOTS as usize;

/// Invariant: each is the acceptor's latest vote for its slot, and so is what a load would return.
#[derive(Default)]
pub(super) struct RecentVotes {
    votes: BTreeMap<Slot, Vote>,
    bytes: usize,
}

impl RecentVotes {
    /// Must be given every vote, since each replaces any earlier one for its slot.
    pub fn on_vote(&mut self, vote: &Vote) {
        self.forget(vote.slot);
        self.bytes += vote.value.size_bytes();
        self.votes.insert(vote.slot, vote.clone());
        self.forget_first_while(|it, _| it.bytes > MAX_BYTES || it.votes.len() > MAX_VOTES);
    }

    pub fn trim(&mut self, through: Slot) {
        self.forget_first_while(|_, first| first <= through);
    }

    pub fn get(&self, slot: Slot) -> Option<&Vote> {
        self.votes.get(&slot)
    }

    /// The votes for the first of `slots`, up to one that is not here.
    pub fn of<'a>(&'a self, slots: &'a [Slot]) -> impl Iterator<Item = &'a Vote> {
        slots.iter().map_while(|slot| self.votes.get(slot))
    }

    fn forget_first_while(&mut self, must_go: impl Fn(&RecentVotes, Slot) -> bool) {
        while let Some(&first) = self.votes.keys().next().filter(|&&first| must_go(self, first)) {
            self.forget(first);
        }
    }

    pub fn forget(&mut self, slot: Slot) {
        self.bytes -= self.votes.remove(&slot).map_or(0, |vote| vote.value.size_bytes());
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::Ballot;
    use crate::wire::value::{Batch, Body, Stamp, Value};

    fn vote(slot: u64, round: u64, bytes: usize) -> Vote {
        let batch = Batch { broadcast: Bytes::from(vec![0; bytes]), ..Batch::default() };
        let value = Value { stamp: Stamp::default(), body: Body::Batches(vec![batch]) };
        Vote { slot: Slot(slot), ballot: Ballot { round, ..Ballot::default() }, value }
    }

    #[test]
    fn a_vote_that_was_replaced_or_trimmed_is_never_returned() {
        let mut recent = RecentVotes::default();
        let rounds = |it: &RecentVotes| -> Vec<_> {
            it.of(&[1, 2, 3].map(Slot)).map(|vote| vote.ballot.round).collect()
        };
        (1..=3).for_each(|slot| recent.on_vote(&vote(slot, 1, 10)));
        recent.on_vote(&vote(2, 2, 20));
        assert_eq!(rounds(&recent), [1, 2, 1]);
        recent.on_vote(&vote(2, 3, MAX_BYTES));
        assert!(recent.of(&[Slot(2)]).next().is_none());
        recent.trim(Slot(3));
        assert_eq!((rounds(&recent), recent.bytes), (vec![], 0));
    }

    #[test]
    fn only_the_latest_are_kept_however_large_or_small_they_are() {
        for (bytes, kept) in [(0, MAX_VOTES), (1 << 20, 7)] {
            let mut recent = RecentVotes::default();
            (0..kept as u64 + 5).for_each(|slot| recent.on_vote(&vote(slot, 1, bytes)));
            assert_eq!((recent.votes.len(), recent.votes.keys().next()), (kept, Some(&Slot(5))));
        }
    }
}
