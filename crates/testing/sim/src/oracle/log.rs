//! The true log, as the acceptors' disks decide it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_protocol::wire::message::{
    Envelope, Message, Progress, ToAcceptor, ToLeader, ToProxy, ToReplica,
};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::{Stamp, Value};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Ballot, Epoch, LogId, Membership, NodeId, Position, ShardId, Slot};

use super::{Verdict, require};

pub struct Log {
    /// By epoch.
    memberships: Vec<Arc<Membership>>,
    proposals: BTreeMap<(Slot, Ballot), Proposal>,
    /// An epoch may choose values beyond its own end, which are void.
    chosen: BTreeMap<(Slot, Epoch), Value>,
    restored_at: Slot,
    /// From slot 1, with no gaps.
    decided: Vec<(Epoch, Value)>,
    /// How many positions those slots take.
    pub positions: u64,
    /// The slots that each acceptor's votes helped to choose, and the first ballot in which they did.
    backed: BTreeMap<(NodeId, Epoch), BTreeMap<Slot, Ballot>>,
    /// The acceptors that have ever had two processes at once.
    doubled: BTreeSet<NodeId>,
    /// The ballots in which anything has been proposed.
    won: BTreeSet<Ballot>,
    /// For each epoch whose grid is no longer needed, the acceptors that have had bad disks since.
    bad_since_retired: BTreeMap<Epoch, BTreeSet<NodeId>>,
    state_hashes: BTreeMap<(ShardId, Slot), StateHash>,
    /// The highest to have chosen anything.
    pub ballot: Ballot,
}

struct Proposal {
    value: Value,
    voters: Vec<NodeId>,
}

impl Log {
    /// In a restored cluster, no-ops stand for the slots that the backup had.
    pub fn new(first: Arc<Membership>, restored_at: Slot) -> Log {
        let inherited = (first.epoch, Value::no_op(Stamp::default()));
        Log {
            memberships: vec![first],
            proposals: BTreeMap::new(),
            chosen: BTreeMap::new(),
            restored_at,
            decided: vec![inherited; restored_at.0 as usize],
            positions: 0,
            backed: BTreeMap::new(),
            doubled: BTreeSet::new(),
            won: BTreeSet::new(),
            bad_since_retired: BTreeMap::new(),
            state_hashes: BTreeMap::new(),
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

    /// The membership that is in force once `slot` has been applied.
    pub fn membership_at(&self, slot: Slot) -> &Arc<Membership> {
        let mut values = self.decided[..slot.0 as usize].iter().rev();
        values.find_map(|(_, value)| value.membership()).unwrap_or(&self.memberships[0])
    }

    /// The slot of the change that ended `epoch`, if it has ended.
    pub fn end_of(&self, epoch: Epoch) -> Option<Slot> {
        let slots = || self.decided.partition_point(|(governing, _)| *governing <= epoch);
        (epoch < self.membership().epoch).then(|| Slot(slots() as u64))
    }

    /// Whether this column chose that change.
    pub fn has_ended_epoch(&self, column: &[NodeId], epoch: Epoch) -> bool {
        let change = self.end_of(epoch);
        column.iter().any(|&node| self.backed_by(node, epoch).any(|it| Some(it) == change))
    }

    /// From now on the column counts as not having chosen the change that ended `epoch`.
    pub fn excuse_from_holding_change(&mut self, column: &[NodeId], epoch: Epoch) {
        let change = self.end_of(epoch).expect("the epoch has ended");
        for &node in column {
            self.backed.entry((node, epoch)).or_default().remove(&change);
        }
    }

    /// These acceptors have bad disks now. A retired column with `Q` such may have lost any slot, so it
    /// need hold only the change that ended it. That nobody takes another value from it is still checked.
    pub fn on_bad_disks(&mut self, acceptors: impl Iterator<Item = NodeId> + Clone) {
        for past in self.memberships.clone().iter().take(self.ballot.epoch.0 as usize) {
            let change = self.end_of(past.epoch);
            let bad = self.bad_since_retired.entry(past.epoch).or_default();
            bad.extend(acceptors.clone());
            let is_beyond_tolerance = |column: &&Vec<NodeId>| {
                column.iter().filter(|node| bad.contains(node)).count() >= past.grid.write_quorum
            };
            for &node in past.grid.columns.iter().filter(is_beyond_tolerance).flatten() {
                let backed = self.backed.entry((node, past.epoch)).or_default();
                backed.retain(|&slot, _| Some(slot) == change);
            }
        }
    }

    /// Whether a vote in this slot and ballot is for the value that was chosen.
    pub fn is_for_chosen(&self, slot: Slot, ballot: Ballot) -> bool {
        let decided = self.decided.get(slot.0 as usize - 1).map(|(_, value)| value);
        self.proposals.get(&(slot, ballot)).is_some_and(|it| Some(&it.value) == decided)
    }

    /// The last position that the slots up to `slot` take.
    pub fn last_position_at(&self, slot: Slot) -> Position {
        let batches = self.decided[..slot.0 as usize].iter().flat_map(|(_, it)| it.batches());
        Position(batches.map(|batch| u64::from(batch.width)).sum())
    }

    fn backed_by(&self, acceptor: NodeId, epoch: Epoch) -> impl Iterator<Item = Slot> {
        self.backed.get(&(acceptor, epoch)).into_iter().flatten().map(|(&slot, _)| slot)
    }

    pub fn on_second_process(&mut self, acceptor: NodeId) {
        self.doubled.insert(acceptor);
    }

    /// Whether the acceptor has never had two processes at once.
    pub fn has_one_process(&self, acceptor: NodeId) -> bool {
        !self.doubled.contains(&acceptor)
    }

    /// The slots that a process must hold if it speaks for this acceptor in `ballot`: all that the
    /// acceptor has helped to choose. One of two processes cannot know what the other did in a later
    /// ballot, nor in any while its own has not won. Its word must then complete no quorum.
    pub fn owed_by(
        &self,
        acceptor: NodeId,
        ballot: Ballot,
    ) -> impl DoubleEndedIterator<Item = Slot> {
        let (is_alone, has_won) = (self.has_one_process(acceptor), self.won.contains(&ballot));
        let backed = self.backed.get(&(acceptor, ballot.epoch)).into_iter().flatten();
        backed
            .filter(move |&(_, &first)| is_alone || has_won && first <= ballot)
            .map(|(&slot, _)| slot)
    }

    /// A vote is on its way to some disk.
    pub fn on_proposed(&mut self, Vote { slot, ballot, value }: &Vote) -> Verdict {
        self.won.insert(*ballot);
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
            self.backed.entry((node, ballot.epoch)).or_default().entry(slot).or_insert(ballot);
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
            self.positions += value.batches().iter().map(|it| u64::from(it.width)).sum::<u64>();
            self.memberships.extend(value.membership().cloned());
        }
    }

    /// Checks all that a message says about the log.
    pub fn on_envelope(&self, to: NodeId, Envelope { log, message, .. }: &Envelope) -> Verdict {
        self.on_named(*log)?;
        self.on_sent(message)?;
        let Message::Replica(ToReplica::Chosen { epoch, slot, value, .. }) = message else {
            return Ok(());
        };
        self.on_announced(*epoch, *slot, self.shard_of(to), value)
    }

    pub fn shard_of(&self, replica: NodeId) -> ShardId {
        let shard = self.memberships.iter().find_map(|it| it.nodes.get(&replica)?.shard);
        shard.expect("a replica has a shard")
    }

    /// When a chosen slot was given out, by its leader's clock. A change of membership has no time.
    pub fn wall_ms_at(&self, slot: Slot) -> Option<u64> {
        Some(self.decided[slot.0 as usize - 1].1.stamp.wall_ms).filter(|&ms| ms > 0)
    }

    /// What acceptors have written down for this slot and ballot.
    pub fn proposal(&self, slot: Slot, ballot: Ballot) -> Option<&Value> {
        self.proposals.get(&(slot, ballot)).map(|it| &it.value)
    }

    /// A proxy says that `epoch` chose this.
    fn on_announced(&self, epoch: Epoch, slot: Slot, shard: ShardId, value: &Value) -> Verdict {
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

    /// A node takes this for the membership of its epoch, or tells another to.
    pub fn on_adopted(&self, membership: &Membership) -> Verdict {
        let chosen = self.memberships.get(membership.epoch.0 as usize).map(Arc::as_ref);
        require!(Agreement, chosen == Some(membership), "never chosen: {membership:?}");
        Ok(())
    }

    /// Checks what a message says of the membership and the committed slot.
    fn on_sent(&self, message: &Message) -> Verdict {
        match *message {
            Message::Membership(ref membership) => self.on_adopted(membership),
            Message::Proxy(
                ToProxy::Grant { progress, .. }
                | ToProxy::Propose { progress, .. }
                | ToProxy::Recover { progress, .. },
            )
            | Message::Acceptor(
                ToAcceptor::Accept { progress, .. }
                | ToAcceptor::Assign { progress, .. }
                | ToAcceptor::Progress(progress),
            ) => self.on_progress(progress),
            Message::Leader(ToLeader::AlreadyCommitted { slot: committed, .. })
            | Message::Acceptor(ToAcceptor::Enrol { committed, .. })
            | Message::Replica(
                ToReplica::Chosen { committed, .. }
                | ToReplica::Voted { committed, .. }
                | ToReplica::Committed { slot: committed },
            ) => self.on_progress(Progress { committed, ..Progress::default() }),
            _ => Ok(()),
        }
    }

    pub fn on_progress(&self, progress: Progress) -> Verdict {
        let (claimed, end) = (progress.committed.max(progress.trimmed), self.end());
        require!(Agreement, claimed <= end, "{progress:?} runs past the chosen slots, at {end}");
        Ok(())
    }

    /// The log's ID, once its first slot is chosen.
    pub fn id(&self) -> Option<LogId> {
        let (_, first) = self.decided.get(self.restored_at.0 as usize)?;
        let Ballot { round, incarnation, .. } = first.stamp.ballot;
        Some(LogId(incarnation.0.wrapping_add(round)))
    }

    /// A node believes that this is the log's ID. A wrong belief would cut it off from the rest.
    pub fn on_named(&self, log: Option<LogId>) -> Verdict {
        let true_id = self.id();
        require!(Agreement, log.is_none() || log == true_id, "log {true_id:?} was named {log:?}");
        Ok(())
    }

    pub fn on_state_hash(&mut self, shard: ShardId, state_hash: StateHash) -> Verdict {
        let first = *self.state_hashes.entry((shard, state_hash.slot)).or_insert(state_hash);
        require!(
            Agreement,
            first == state_hash,
            "shard {shard} has both {first:?} and {state_hash:?}"
        );
        Ok(())
    }
}
