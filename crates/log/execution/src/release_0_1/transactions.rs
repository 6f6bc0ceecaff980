//! Commands for two partitions, as release 0.1 ran them.
//!
//! Such a command was a broadcast record, and locked both partitions whole. Each participant queued
//! all its commands in log order. When the transaction reached the front, it logged its read set as
//! a vote, and it committed as soon as the other's vote had arrived. So one participant may have
//! committed and answered the client while its own vote was still on its way. A restore cannot abort
//! those transactions, and finishes them with [`Unfinished`] instead.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use gridlog_protocol::wire::value::{Broadcast, Command};
use gridlog_protocol::{NodeId, Participant, PartitionId, Position, StateMachine, codec};
use serde::{Deserialize, Serialize};

use crate::Snapshot;
use crate::lane::Lane;
use crate::output::{Output, Sink};
use crate::partition::{Arrival, Partition};

/// The limits of that release on one partition's queue, and on the whole cluster's transactions.
const MAX_QUEUED_COMMANDS: usize = 1 << 13;
const MAX_QUEUED_BYTES: usize = 2 << 20;
const MAX_UNDECIDED: usize = 1 << 18;

const PARTICIPANTS: [Participant; 2] = [Participant::First, Participant::Second];

/// The transactions that wait for a vote, each with the participant that has voted, if any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Undecided(BTreeMap<Position, Option<Participant>>);

/// One partition's waiting commands. The transaction at the front holds the lock.
///
/// Invariant: `commands` is in log order, and `bytes` is their total length.
#[derive(Clone, Debug, Default)]
pub(crate) struct Queue {
    commands: VecDeque<Waiting>,
    bytes: usize,
    /// The partition's votes that are not in the log, as encoded [`Broadcast`] records.
    outbox: BTreeMap<Position, Vec<u8>>,
}

pub(super) type Waiting = (Arrival, Vec<u8>, Option<Participation>);

#[derive(Clone, Debug, Deserialize)]
pub(super) struct Participation {
    partitions: [PartitionId; 2],
    participant: Participant,
    ours: Option<Vec<u8>>,
    theirs: Option<Vote>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Vote {
    ReadSet(#[serde(with = "serde_bytes")] Vec<u8>),
    Abort,
}

impl Undecided {
    fn begin(&mut self, position: Position) -> bool {
        self.0.len() < MAX_UNDECIDED && self.0.insert(position, None).is_none()
    }

    fn on_vote(&mut self, position: Position, voter: Participant, vote: &Vote) {
        if let Entry::Occupied(mut voted) = self.0.entry(position)
            && (voted.insert(Some(voter)).is_some_and(|it| it != voter) || *vote == Vote::Abort)
        {
            voted.remove();
        }
    }
}

impl Queue {
    pub(super) fn new(commands: VecDeque<Waiting>, outbox: BTreeMap<Position, Vec<u8>>) -> Queue {
        Queue { bytes: commands.iter().map(|it| it.1.len()).sum(), commands, outbox }
    }

    pub fn arrivals(&self) -> impl Iterator<Item = &Arrival> {
        self.commands.iter().map(|it| &it.0)
    }

    fn cast(&mut self, position: Position, participation: &Participation, vote: &Vote) {
        let Participation { partitions, participant, .. } = *participation;
        let vote = &codec::encode(vote);
        if participation.theirs != Some(Vote::Abort) {
            let record = Broadcast::VoteInRelease01 { partitions, position, participant, vote };
            self.outbox.insert(position, codec::encode(&record));
        }
    }

    fn on_vote(&mut self, position: Position, is_own: bool, vote: &Vote) {
        if is_own || *vote == Vote::Abort {
            self.outbox.remove(&position);
        }
        let index = self.commands.binary_search_by_key(&position, |it| it.0.at.position);
        if !is_own
            && let Some(participation) = index.ok().and_then(|at| self.commands[at].2.as_mut())
        {
            participation.theirs.get_or_insert_with(|| vote.clone());
        }
    }
}

impl<S: StateMachine> Lane<S> {
    pub(crate) fn apply_transaction_of_release_0_1(
        &mut self,
        partitions: [PartitionId; 2],
        command: &Command<'_>,
        position: Position,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let [first, second] = partitions;
        let is_admitted = first != second
            && command.width > 0
            && self.global.sessions.judge(command, first, self.global.log_ms()).is_ok()
            && self.global.era.release_0_1().is_some_and(|it| it.undecided.begin(position));
        for (id, participant) in partitions.into_iter().zip(PARTICIPANTS) {
            if is_admitted
                && self.runs(id)
                && self.is_live(id)
                && let Some(arrival) = self.receive(id, first, command, position, responder, sink)
                && let Some(partition) = self.enter(id)
            {
                let new = Participation { partitions, participant, ours: None, theirs: None };
                partition
                    .enqueue_in_release_0_1((arrival, command.bytes.to_vec(), Some(new)), sink);
            }
        }
    }

    pub(crate) fn apply_vote_of_release_0_1(
        &mut self,
        partitions: [PartitionId; 2],
        position: Position,
        voter: Participant,
        vote: &[u8],
        sink: &mut Sink<'_>,
    ) {
        let (Some(replay), Ok(vote)) = (self.global.era.release_0_1(), codec::decode(vote)) else {
            return;
        };
        replay.undecided.on_vote(position, voter, &vote);
        let slot = self.global.slot();
        for (id, participant) in partitions.into_iter().zip(PARTICIPANTS) {
            if self.is_live(id)
                && let Some(partition) = self.partitions.get_mut(&id).and_then(|it| it.enter(slot))
            {
                partition.on_vote_in_release_0_1(position, participant == voter, &vote, sink);
            }
        }
    }
}

impl<S: StateMachine> Partition<S> {
    pub(crate) fn on_write_in_release_0_1(
        &mut self,
        arrival: &Arrival,
        command: &[u8],
        sink: &mut Sink<'_>,
    ) {
        match self.ledger.release_0_1.as_ref().is_some_and(|it| !it.commands.is_empty()) {
            true => self.enqueue_in_release_0_1((*arrival, command.to_vec(), None), sink),
            false => self.run(arrival, command, sink),
        }
    }

    fn enqueue_in_release_0_1(&mut self, waiting: Waiting, sink: &mut Sink<'_>) {
        let mut queue = self.ledger.release_0_1.take().unwrap_or_default();
        if queue.commands.len() < MAX_QUEUED_COMMANDS && queue.bytes < MAX_QUEUED_BYTES {
            queue.bytes += waiting.1.len();
            queue.commands.push_back(waiting);
        } else if let (arrival, _, Some(participation)) = waiting {
            queue.cast(arrival.at.position, &participation, &Vote::Abort);
        }
        self.drain(queue, sink);
    }

    fn on_vote_in_release_0_1(
        &mut self,
        position: Position,
        is_own: bool,
        vote: &Vote,
        sink: &mut Sink<'_>,
    ) {
        if let Some(mut queue) = self.ledger.release_0_1.take() {
            queue.on_vote(position, is_own, vote);
            self.drain(queue, sink);
        }
    }

    /// Runs commands until one must wait for a vote, and puts back the queue if anything is left.
    fn drain(&mut self, mut queue: Box<Queue>, sink: &mut Sink<'_>) {
        while let Some(mut waiting) = queue.commands.pop_front() {
            if !self.try_to_finish(&mut waiting, &mut queue, sink) {
                queue.commands.push_front(waiting);
                break;
            }
            queue.bytes -= waiting.1.len();
        }
        let is_empty = queue.commands.is_empty() && queue.outbox.is_empty();
        self.ledger.release_0_1 = (!is_empty).then_some(queue);
    }

    fn try_to_finish(
        &mut self,
        waiting: &mut Waiting,
        queue: &mut Queue,
        sink: &mut Sink<'_>,
    ) -> bool {
        let (arrival, command, Some(participation)) = waiting else {
            self.run(&waiting.0, &waiting.1, sink);
            return true;
        };
        let (at, participant) = (arrival.at, participation.participant);
        let is_first = participant == Participant::First;
        if participation.ours.is_none() {
            if is_first && self.answer_without_running(arrival, sink) {
                queue.cast(at.position, participation, &Vote::Abort);
                return true;
            }
            let read_set = (S::PARTS.release_0_1_replay.read_set_in_release_0_1)(
                &self.machine,
                at,
                participant,
                command,
            );
            queue.cast(at.position, participation, &Vote::ReadSet(read_set.clone()));
            participation.ours = Some(read_set);
        }
        if let (Some(ours), Some(Vote::ReadSet(theirs))) =
            (&participation.ours, &participation.theirs)
        {
            let read_sets: [&[u8]; 2] = if is_first { [ours, theirs] } else { [theirs, ours] };
            sink.scratch.clear();
            (S::PARTS.release_0_1_replay.commit_in_release_0_1)(
                &mut self.machine,
                at,
                participant,
                command,
                read_sets,
                sink.scratch,
            );
            if is_first {
                self.store_and_answer(arrival, command, sink);
            }
        }
        participation.theirs.is_some()
    }
}

/// The partitions, from all the shards of one backup, that still have commands or votes under way.
pub struct Unfinished<S> {
    partitions: BTreeMap<PartitionId, Snapshot<S>>,
}

impl<S> Default for Unfinished<S> {
    fn default() -> Self {
        Unfinished { partitions: BTreeMap::new() }
    }
}

impl<S: StateMachine> Unfinished<S> {
    /// Gives the snapshot back, unless it must wait for [`finish`](Self::finish).
    pub fn sift(&mut self, mut snapshot: Snapshot<S>) -> Option<Snapshot<S>> {
        if snapshot.partition_mut().ledger.release_0_1.is_none() {
            return Some(snapshot);
        }
        self.partitions.insert(snapshot.partition(), snapshot);
        None
    }

    /// Delivers votes, as the log of a cluster of that release would have, until every queue is
    /// empty. Fails with a partition that waits for a vote which nobody has.
    pub fn finish(mut self) -> Result<Vec<Snapshot<S>>, PartitionId> {
        let sink = &mut Sink { me: None, out: &mut Output::default(), scratch: &mut Vec::new() };
        loop {
            let all = self.partitions.values_mut().map(Snapshot::partition_mut);
            let queues = all.filter_map(|partition| partition.ledger.release_0_1.as_mut());
            let votes: Vec<_> = queues.flat_map(|it| std::mem::take(&mut it.outbox)).collect();
            if votes.is_empty() {
                break;
            }
            votes.iter().for_each(|(_, record)| self.deliver(record, sink));
        }
        let finished = |(id, mut snapshot): (_, Snapshot<S>)| {
            let queue = snapshot.partition_mut().ledger.release_0_1.take();
            queue.is_none_or(|it| it.commands.is_empty()).then_some(snapshot).ok_or(id)
        };
        self.partitions.into_iter().map(finished).collect()
    }

    fn deliver(&mut self, record: &[u8], sink: &mut Sink<'_>) {
        if let Ok(Broadcast::VoteInRelease01 { partitions, position, participant, vote }) =
            codec::decode(record)
            && let Ok(vote) = codec::decode(vote)
            && let other = partitions[usize::from(participant == Participant::First)]
            && let Some(snapshot) = self.partitions.get_mut(&other)
        {
            snapshot.partition_mut().on_vote_in_release_0_1(position, false, &vote, sink);
        }
    }
}
