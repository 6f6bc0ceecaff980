//! One partition: a state machine, with the bookkeeping that makes its commands run at most once
//! and in log order.
//!
//! A command reaches a [`Partition`] with an [`Arrival`]. It runs at once, unless a cross-partition
//! transaction has locked the partition, in which case it joins the lock queue. The bookkeeping is
//! in the [`Ledger`], which [`snapshot`] saves together with the state machine. The partition's
//! steps in a transaction are in [`crate::transaction`].

pub(crate) mod snapshot;

use std::collections::{BTreeMap, HashSet};

use gridlog_protocol::wire::feed::Entry;
use gridlog_protocol::wire::frontend::{NO_FLOOR, Refusal};
use gridlog_protocol::wire::value::ReplyTo;
use gridlog_protocol::{
    ClientId, Moment, NodeId, PartitionId, Position, Principal, Seq, Slot, StateMachine,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::feed::Changes;
use crate::output::Sink;
use crate::session::results::Results;
use crate::session::window::{ResultLimit, Verdict};
use crate::transaction::lock_queue::{LockQueue, Queued};
use crate::{GlobalState, Hasher};

/// How many commands or queries have their cache misses overlapped.
pub(crate) const PREFETCH_GROUP: usize = 64;
/// The relative costs of a query and a command, for balancing load between lanes.
const READ_WORK: u64 = 1;
const WRITE_WORK: u64 = 3;

/// A partition as a lane runs it. `machine` and `ledger` are its state, and the rest is local.
///
/// Invariant: it is locked exactly when its lock queue is not empty. Records at or before
/// `restored` are already reflected in the state, and are never applied again.
#[derive(Clone)]
pub(crate) struct Partition<S> {
    pub machine: S,
    pub ledger: Ledger,
    /// The last slot that may have changed it.
    pub changed: Slot,
    /// The point of the snapshot that it was restored from. The lane may not have reached it yet.
    pub restored: Point,
    /// The work done since the lanes were last balanced.
    pub work: u64,
    /// The count of records and reads since the partition statistics were last collected.
    pub ops: u64,
    /// The size of the commands that it has run since the lane last collected this figure.
    pub run_bytes: u64,
}

/// The part of a partition's state that is not the state machine's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub results: Results,
    pub queue: LockQueue,
    /// This partition's encoded transaction votes, kept for resending until the log has the vote or
    /// the other participant's abort. Each is for a transaction that is
    /// [`Undecided`](crate::transaction::undecided::Undecided), which bounds their number.
    pub outbox: BTreeMap<Position, Vec<u8>>,
    pub changes: Option<Box<Changes>>,
}

/// The context of a command, captured from the global state at the command's own slot. A command
/// may wait in a lock queue or a backlog, and this makes its result independent of when it runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub slot: Slot,
    pub at: Moment,
    pub client: ClientId,
    /// The owner of the session, who is charged for the command's memory and for a long result.
    pub tenant: Principal,
    pub seq: Seq,
    /// The higher of the session's floor and the command's. Never above `seq`.
    pub floor: Seq,
    pub responder: NodeId,
    pub reply_to: ReplyTo,
    /// Whether the change feed should record the command's effect.
    pub watched: bool,
    pub result_limit: ResultLimit,
}

/// A slot and its log time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Point {
    pub slot: Slot,
    pub log_ms: u64,
}

impl<S: StateMachine> Partition<S> {
    pub fn new(id: PartitionId) -> Self {
        let (ledger, restored) = (Ledger::default(), Point::default());
        Partition::restored(S::new(id), ledger, restored)
    }

    pub fn restored(machine: S, ledger: Ledger, restored: Point) -> Self {
        let changed = restored.slot;
        Partition { machine, ledger, changed, restored, work: 0, ops: 0, run_bytes: 0 }
    }

    /// Notes that a record of `slot` is for this partition. Returns `None` if the record must be
    /// skipped, because the partition was restored from a snapshot that includes it.
    #[inline]
    pub fn enter(&mut self, slot: Slot) -> Option<&mut Self> {
        self.changed = self.changed.max(slot);
        self.ops += 1;
        (slot > self.restored.slot).then_some(self)
    }

    /// The transaction that holds the partition's lock, which is at the front of the lock queue.
    #[inline]
    pub fn lock_holder(&self) -> Option<&Arrival> {
        self.ledger.queue.front()
    }

    /// The slot of the lock holder, if a read with this watermark must wait for it.
    ///
    /// A transaction above the watermark was not acknowledged when the read began, so the read may
    /// be ordered before it. One at or below the watermark may already have been committed and
    /// acknowledged by the other participant.
    #[inline]
    pub fn obstacle(&self, watermark: Slot) -> Option<Slot> {
        self.lock_holder().map(|queued| queued.slot).filter(|&slot| slot <= watermark)
    }

    #[inline]
    pub fn count_read(&mut self) {
        self.work += READ_WORK;
        self.ops += 1;
    }

    pub fn queued(&self) -> impl Iterator<Item = &Arrival> {
        self.ledger.queue.arrivals()
    }

    #[inline]
    pub fn prefetch_results(&self, client: ClientId) {
        self.ledger.results.prefetch(client);
    }

    /// Runs a single-partition command, or queues it if the partition is locked.
    #[inline]
    pub fn on_command(&mut self, arrival: &Arrival, command: &[u8], sink: &mut Sink<'_>) {
        if self.lock_holder().is_none() {
            self.run(arrival, command, sink);
        } else if self.ledger.queue.is_full() {
            sink.answer(arrival, Err(Refusal::Again));
        } else {
            let queued =
                Queued { arrival: *arrival, command: command.to_vec(), participation: None };
            self.ledger.queue.push_back(queued);
        }
    }

    pub fn changes(&self) -> Option<&Changes> {
        self.ledger.changes.as_deref()
    }

    /// The log time at which to read the state machine. While the partition is locked this stays at
    /// the lock holder's time, so that a read cannot see a lease expire that a queued command
    /// renews.
    #[inline]
    pub fn log_ms(&self, global: &GlobalState) -> u64 {
        self.lock_holder()
            .map_or(global.log_ms().max(self.restored.log_ms), |queued| queued.at.log_ms)
    }

    /// Frees the results that the sessions show to be of no more use.
    pub fn sweep(&mut self, global: &GlobalState) {
        // A snapshot that is ahead of the lane has results of sessions that the lane has yet to
        // open.
        if self.restored.slot > global.slot() {
            return;
        }
        // A queued command runs with the floor that it had when it was logged, even if its session
        // has ended since. So its client's results are left alone.
        let Ledger { results, queue, .. } = &mut self.ledger;
        let queued: HashSet<ClientId, Hasher> = queue.arrivals().map(|it| it.client).collect();
        results.sweep(|client| match queued.contains(&client) {
            true => Some(NO_FLOOR),
            false => global.sessions.floor(client, global.log_ms()),
        });
        queue.shrink();
    }

    /// The memory that tenants hold here in stored results and queued commands, in any order and
    /// with repeats.
    pub fn holdings(&self) -> impl Iterator<Item = (Principal, u64)> {
        self.ledger.results.holdings().chain(self.ledger.queue.holdings())
    }

    /// The state machine's digest mixed with the partition's ID, or zero if it is empty.
    pub fn digest(&self, id: PartitionId) -> u64 {
        match self.machine.digest() {
            0 => 0,
            digest => xxh3_64_with_seed(&digest.to_le_bytes(), id.0.into()),
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.machine.size_bytes()
            + self.ledger.results.size_bytes()
            + self.ledger.queue.size_bytes()
            + self.unconfirmed_votes().map(|vote_record| vote_record.len() as u64).sum::<u64>()
            + self.changes().map_or(0, Changes::size_bytes)
    }

    /// Executes a command and stores its result, or answers a retry from the stored result.
    #[inline]
    pub fn run(&mut self, arrival: &Arrival, command: &[u8], sink: &mut Sink<'_>) {
        self.work += WRITE_WORK;
        self.run_bytes += command.len() as u64;
        let mut window = self.ledger.results.window(arrival.client, arrival.tenant);
        match window.admit(arrival.seq, arrival.floor, arrival.result_limit) {
            Verdict::Repeat(result) => sink.repeat(arrival, Ok(result)),
            Verdict::Refuse(why) => sink.answer(arrival, Err(why)),
            Verdict::Run => {
                sink.scratch.clear();
                self.machine.apply(arrival.at, command, sink.scratch);
                sink.answer(arrival, Ok(window.keep(arrival.seq, arrival.floor, sink.scratch)));
                drop(window);
                self.record(arrival, command, sink);
            }
        }
    }

    /// Records a command that has just run for the change feed. Its result must be in
    /// `sink.scratch`.
    #[inline]
    pub fn record(&mut self, arrival: &Arrival, command: &[u8], sink: &mut Sink<'_>) {
        if !arrival.watched {
            return;
        }
        let mut change = Vec::with_capacity(command.len().min(256));
        S::describe_change(command, sink.scratch, &mut change);
        if !change.is_empty() {
            let entry = Entry { position: arrival.at.position, change: &change };
            self.ledger.changes.get_or_insert_default().push(entry);
            sink.out.recorded_bytes += change.len() as u64;
        }
    }
}
