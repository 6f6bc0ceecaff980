//! The true log, as the acceptors' disks decide it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_protocol::disk::Vote;
use gridlog_protocol::message::Progress;
use gridlog_protocol::status::Mark;
use gridlog_protocol::value::Value;
use gridlog_protocol::{Ballot, Epoch, Membership, NodeId, ShardId, Slot};

use super::{Verdict, require};

pub struct Log {
    /// By epoch.
    memberships: Vec<Arc<Membership>>,
    proposals: BTreeMap<(Slot, Ballot), Proposal>,
    /// An epoch may choose values beyond its own end, which are void.
    chosen: BTreeMap<(Slot, Epoch), Value>,
    /// From slot 1, with no gaps.
    decided: Vec<(Epoch, Value)>,
    /// The slots that each acceptor's votes helped to choose.
    backed: BTreeMap<(NodeId, Epoch), BTreeSet<Slot>>,
    marks: BTreeMap<(ShardId, Slot), Mark>,
    /// The highest to have chosen anything.
    pub ballot: Ballot,
}

struct Proposal {
    value: Value,
    voters: Vec<NodeId>,
}

impl Log {
    pub fn new(first: Arc<Membership>) -> Log {
        Log {
            memberships: vec![first],
            proposals: BTreeMap::new(),
            chosen: BTreeMap::new(),
            decided: Vec::new(),
            backed: BTreeMap::new(),
            marks: BTreeMap::new(),
            ballot: Ballot::default(),
        }
    }

    /// Every slot up to here is chosen.
    pub fn end(&self) -> Slot {
        Slot(self.decided.len() as u64)
    }

    pub fn memberships(&self) -> &[Arc<Membership>] {
        &self.memberships
    }

    pub fn membership(&self) -> &Arc<Membership> {
        self.memberships.last().expect("there is a first")
    }

    pub fn backed_by(
        &self,
        acceptor: NodeId,
        epoch: Epoch,
    ) -> impl DoubleEndedIterator<Item = Slot> {
        self.backed.get(&(acceptor, epoch)).into_iter().flatten().copied()
    }

    /// A vote is on its way to some disk.
    pub fn on_proposed(&mut self, Vote { slot, ballot, value }: &Vote) -> Verdict {
        let fresh = || Proposal { value: value.clone(), voters: Vec::new() };
        let known = self.proposals.entry((*slot, *ballot)).or_insert_with(fresh);
        require!(
            Agreement,
            known.value == *value,
            "ballot {ballot} has two values for slot {slot}"
        );
        Ok(())
    }

    /// A vote that broke no promise has reached the acceptor's disk.
    pub fn on_voted(&mut self, acceptor: NodeId, slot: Slot, ballot: Ballot) -> Verdict {
        let has_begun = ballot.epoch <= self.membership().epoch;
        require!(Agreement, has_begun, "ballot {ballot} is of an epoch that was never chosen");
        let membership = &self.memberships[ballot.epoch.0 as usize];
        let Proposal { value, voters } = self.proposals.get_mut(&(slot, ballot)).expect("proposed");
        voters.push(acceptor);
        let column = membership.grid.columns.iter().find(|column| column.contains(&acceptor));
        let quorum = column.into_iter().flatten().filter(|node| voters.contains(node));
        if quorum.clone().count() < membership.grid.write_quorum {
            return Ok(());
        }
        for &node in quorum {
            self.backed.entry((node, ballot.epoch)).or_default().insert(slot);
        }
        self.ballot = self.ballot.max(ballot);
        let earlier = self.chosen.entry((slot, ballot.epoch)).or_insert_with(|| value.clone());
        require!(Agreement, earlier == value, "slot {slot} chose {earlier:?} and then {value:?}");
        if let Some((epoch, decided)) = self.decided.get(slot.0 as usize - 1) {
            let agrees = ballot.epoch < *epoch || decided == value;
            require!(Agreement, agrees, "ballot {ballot} chose slot {slot} anew: {value:?}");
        }
        self.extend();
        Ok(())
    }

    fn extend(&mut self) {
        while let Some(value) = self.chosen.get(&(self.end().next(), self.membership().epoch)) {
            self.decided.push((self.membership().epoch, value.clone()));
            self.memberships.extend(value.membership().cloned());
        }
    }

    /// A proxy says that `epoch` chose this.
    pub fn on_announced(&self, epoch: Epoch, slot: Slot, shard: ShardId, value: &Value) -> Verdict {
        let decided = self.decided.get(slot.0 as usize - 1);
        if decided.is_some_and(|(governing, _)| epoch < *governing) {
            return Ok(());
        }
        let chosen = decided.map(|(_, value)| value).or(self.chosen.get(&(slot, epoch)));
        let is_true = chosen.is_some_and(|chosen| chosen.for_shard(shard) == *value);
        require!(Agreement, is_true, "slot {slot} was announced as {value:?}, not {chosen:?}");
        Ok(())
    }

    pub fn on_applied(&self, slot: Slot, shard: ShardId, value: &Value) -> Verdict {
        let decided = self.decided.get(slot.0 as usize - 1).map(|(_, it)| it.for_shard(shard));
        let is_true = decided.as_ref() == Some(value);
        require!(Agreement, is_true, "slot {slot} was applied as {value:?}, not {decided:?}");
        Ok(())
    }

    pub fn on_progress(&self, progress: Progress) -> Verdict {
        let (claimed, end) = (progress.committed.max(progress.trimmed), self.end());
        require!(Agreement, claimed <= end, "{progress:?} runs past the chosen slots, at {end}");
        Ok(())
    }

    pub fn on_mark(&mut self, shard: ShardId, mark: Mark) -> Verdict {
        let first = *self.marks.entry((shard, mark.slot)).or_insert(mark);
        require!(Agreement, first == mark, "shard {shard} has both {first:?} and {mark:?}");
        Ok(())
    }
}
