//! Counts the votes that acceptors announce on the short path, by the same rule as a proxy leader.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::wire::assignment::{Assignment, PayloadId};
use crate::{Ballot, Context, NodeId, Slot};

/// Several times the slots that a leader has in flight. Only a replica that is far behind has more.
const MAX_OPEN_COUNTS: usize = 4096;

#[derive(Default)]
pub(crate) struct Tally {
    voters: BTreeMap<(Slot, Ballot, PayloadId), SmallVec<[NodeId; 4]>>,
}

impl Tally {
    /// Counts a vote, and says whether its value is now known to be chosen: a write quorum of the
    /// ballot's own grid has voted for this payload, in this slot and ballot.
    pub fn count(&mut self, acceptor: NodeId, vote: &Assignment, cx: &Context) -> bool {
        if vote.ballot().epoch != cx.membership.epoch {
            return false;
        }
        let key = (vote.slot, vote.ballot(), vote.payload);
        let voters = self.voters.entry(key).or_default();
        if !voters.contains(&acceptor) {
            voters.push(acceptor);
        }
        let is_chosen = cx.membership.grid.is_write_quorum(|node| voters.contains(&node));
        if is_chosen {
            self.voters.remove(&key);
        } else if self.voters.len() > MAX_OPEN_COUNTS {
            self.voters.pop_first();
        }
        is_chosen
    }

    /// Forgets the counts of the slots up to `last`, except one whose votes are still `awaited`.
    pub fn forget_through(&mut self, last: Slot, awaited: Option<Slot>) {
        let is_needless = |key: &&(Slot, Ballot, PayloadId)| Some(key.0) != awaited;
        while let Some(&key) = self.voters.keys().take_while(|key| key.0 <= last).find(is_needless)
        {
            self.voters.remove(&key);
        }
    }
}
