//! A replica's lanes, and the locks by which threads take turns at them.

mod balance;
mod gauge;
pub(crate) mod merge;
pub(crate) mod shared_reads;

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_execution::{GlobalState, Lane, LaneConfig, MemoryBudget, Output, Snapshot, lane_of};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{PartitionId, Slot, StateMachine};

use self::balance::Move;
use self::gauge::Gauge;
use self::merge::merge;
use self::shared_reads::{Done, Helpers, Nobody, SharedReads, take_piece};
use crate::Setup;
use crate::job::{Outcome, Round};
use crate::migration::PendingImports;
use crate::sync::{
    Barrier, MappedRwLockWriteGuard, Mutex, RwLock, RwLockUpgradableReadGuard, RwLockWriteGuard,
};

/// Each lane is locked by its own thread for a round at a time, and by a compaction for as long as
/// it takes to clone one partition. The locks are fair, so a busy lane cannot starve that.
/// Only lanes that help with another's reads lock for reading.
pub(crate) struct Lanes<S> {
    setup: Setup,
    backlogs: MemoryBudget,
    cells: Vec<RwLock<Cell<S>>>,
    /// The lanes of the partitions that have been handed over. Locked before any cell, by whoever
    /// needs them to stay put.
    moved: Mutex<BTreeMap<PartitionId, usize>>,
}

/// Aligned so that two threads never share a cache line.
#[repr(align(128))]
struct Cell<S> {
    lane: Lane<S>,
    output: Output,
    gauge: Gauge,
}

/// What a compaction starts from.
pub(crate) struct Survey {
    /// Every lane has come at least this far.
    pub global: GlobalState,
    pub all: Vec<PartitionId>,
    pub changed: Vec<PartitionId>,
    pub state_bytes: u64,
}

impl<S: StateMachine> Lanes<S> {
    pub fn new(setup: &Setup) -> Self {
        let genesis = GlobalState::genesis(&setup.first);
        let backlogs = MemoryBudget::new(setup.tuning.pending_backlog_bytes);
        let cell = |index| RwLock::new(Cell::new(setup, index, &genesis, &backlogs));
        let cells = (0..setup.lanes).map(cell).collect();
        Lanes { setup: setup.clone(), backlogs, cells, moved: Mutex::default() }
    }

    pub fn count(&self) -> usize {
        self.cells.len()
    }

    /// Hold no other lane's lock meanwhile.
    pub fn lock(&self, index: usize) -> MappedRwLockWriteGuard<'_, Lane<S>> {
        RwLockWriteGuard::map(self.cells[index].write(), |cell| &mut cell.lane)
    }

    pub fn lock_all(&self) -> Vec<MappedRwLockWriteGuard<'_, Lane<S>>> {
        let _staying_put = self.moved.lock();
        (0..self.count()).map(|index| self.lock(index)).collect()
    }

    pub fn lock_for(&self, partition: PartitionId) -> MappedRwLockWriteGuard<'_, Lane<S>> {
        let moved = self.moved.lock();
        self.lock(moved.get(&partition).copied().unwrap_or(lane_of(partition, self.count())))
    }

    /// Drops every partition.
    pub fn reset(&self, global: &GlobalState) {
        self.moved.lock().clear();
        for (index, cell) in self.cells.iter().enumerate() {
            *cell.write() = Cell::new(&self.setup, index, global, &self.backlogs);
        }
    }

    /// Empty lanes for the same replica, as many as a load should use.
    pub fn for_loading(&self) -> Self {
        let lanes = self.count().max(self.setup.tuning.load_threads);
        Lanes::new(&Setup { lanes, ..self.setup.clone() })
    }

    /// Takes over all that other lanes have loaded and replayed.
    pub fn inherit(&self, loaded: Self) {
        self.reset(&loaded.global());
        for mut from in loaded.cells.into_iter().map(RwLock::into_inner) {
            (0..self.count()).for_each(|index| self.lock(index).inherit(&mut from.lane));
        }
    }

    /// How much of the commands run since the last call would fall to the busiest thread of a load.
    pub fn take_replay_bytes(&self) -> u64 {
        let (mut total, mut most) = (0, 0);
        for index in 0..self.count() {
            for bytes in self.lock(index).take_run_bytes() {
                (total, most) = (total + bytes, most.max(bytes));
            }
        }
        most.max(total / self.setup.tuning.load_threads as u64)
    }

    pub fn install(&self, snapshot: Snapshot<S>) {
        self.lock_for(snapshot.partition()).install(snapshot);
    }

    /// Moves partitions from busy lanes to idle ones. All must be between the same two rounds.
    pub fn balance(&self) {
        let mut moved = self.moved.lock();
        let work = self.cells.iter().map(|cell| cell.write().lane.take_work());
        for Move { partition, from, to } in balance::plan(work.collect()) {
            if self.cells[from].write().lane.hand_over(partition, &mut self.cells[to].write().lane)
            {
                moved.insert(partition, to);
            }
        }
    }

    /// Every lane's thread calls this between the same two slots.
    pub fn meet_to_balance(&self, meeting: &Barrier) {
        if meeting.wait().is_leader() {
            self.balance();
        }
        meeting.wait();
    }

    /// Returns the lane's part of the state hashes that fell due in those slots.
    pub fn replay(&self, index: usize, slots: &[(Slot, Value)]) -> Vec<StateHash> {
        let mut output = Output::default();
        self.lock(index).replay(slots, &mut output);
        output.take_state_hashes()
    }

    /// Does one lane's part of a round.
    pub fn run(&self, index: usize, round: &Round, helpers: &impl Helpers) -> Outcome {
        let mut cell = self.cells[index].write();
        let Cell { lane, output, .. } = &mut *cell;
        lane.begin_round(&round.budget, output);
        lane.apply(&round.slots, output);
        lane.read_deferred(output);
        let mut reads = &round.reads[..];
        while !(reads.is_empty() || helpers.are_free() && SharedReads::are_worthwhile(reads)) {
            lane.read(take_piece(&mut reads), output);
        }
        let mut done = Done::default();
        if !reads.is_empty() {
            (cell, done) =
                share(cell, Arc::new(SharedReads::new(index, reads, &round.budget)), helpers);
        }

        let Cell { lane, output, gauge } = &mut *cell;
        done.leftovers.into_iter().for_each(|leftovers| lane.settle(leftovers, output));
        done.replies.extend(output.take_replies());
        done.charges.add(lane.charges(output));
        let (fresh, state_hashes) = (output.take_votes(), output.take_state_hashes());
        let is_measured = gauge.is_due_after(&round.slots, lane.global().log_ms());
        Outcome {
            replies: done.replies,
            votes: if round.repeat_votes { lane.unconfirmed_votes() } else { fresh },
            longest_lock_queue: output.take_longest_lock_queue(),
            state_hashes,
            measurement: is_measured.then(|| lane.measure()),
            pending_imports: pending_imports(lane),
            charges: done.charges,
        }
    }

    /// Answers some of another lane's reads, if any are left.
    pub fn help(&self, reads: &SharedReads, output: &mut Output) {
        if reads.pieces_left() > 0
            && let Some(cell) = self.cells[reads.lane].try_read()
        {
            reads.help(&cell.lane, output);
        }
    }

    /// Does a whole round on this thread.
    pub fn run_all(&self, round: &Round) -> Outcome {
        merge((0..self.count()).map(|index| self.run(index, round, &Nobody)).collect())
    }

    pub fn global(&self) -> GlobalState {
        self.cells[0].write().lane.global().clone()
    }

    /// `None` while partitions have yet to arrive: a base must have all that its placement says.
    pub fn survey(&self, since: Slot) -> Option<Survey> {
        let _staying_put = self.moved.lock();
        let mut survey =
            Survey { global: self.global(), all: Vec::new(), changed: Vec::new(), state_bytes: 0 };
        for cell in &self.cells {
            let lane = &cell.write().lane;
            if lane.has_pending() || lane.global().placed_at() != survey.global.placed_at() {
                return None;
            }
            if lane.global().slot() < survey.global.slot() {
                survey.global = lane.global().clone();
            }
            survey.all.extend(lane.changed_since(Slot::default()));
            survey.changed.extend(lane.changed_since(since));
            survey.state_bytes += lane.size_bytes();
        }
        Some(survey)
    }

    pub fn snapshot(&self, partition: PartitionId) -> Snapshot<S> {
        let snapshot = self.lock_for(partition).snapshot(partition);
        snapshot.expect("a lane never forgets a partition")
    }
}

impl<S: StateMachine> Cell<S> {
    fn new(setup: &Setup, index: usize, global: &GlobalState, backlogs: &MemoryBudget) -> Self {
        let &Setup { me, shard, lanes: count, .. } = setup;
        let lane = Lane::new(LaneConfig { me, shard, index, count }, global.clone());
        let lane = lane.with_backlog_limit(backlogs.share());
        let lane = lane
            .with_feed_limit(setup.tuning.feed_bytes)
            .with_feed_page_cost(setup.tuning.feed_page_cost)
            .with_read_limits(setup.tuning.reads);
        Cell { lane, output: Output::default(), gauge: Gauge::new(setup.tuning.state_limit_bytes) }
    }
}

/// The lock is never given up, so the lane holds still until every read has been answered.
fn share<'a, S: StateMachine>(
    mut cell: RwLockWriteGuard<'a, Cell<S>>,
    reads: Arc<SharedReads>,
    helpers: &impl Helpers,
) -> (RwLockWriteGuard<'a, Cell<S>>, Done) {
    let mut output = std::mem::take(&mut cell.output);
    let shared = RwLockWriteGuard::downgrade_to_upgradable(cell);
    helpers.call(&reads);
    reads.work(&shared.lane, &mut output);
    let mut cell = RwLockUpgradableReadGuard::upgrade(shared);
    cell.output = output;
    (cell, reads.take_done())
}

pub(crate) fn pending_imports<S: StateMachine>(lane: &Lane<S>) -> PendingImports {
    let began = lane.global().gained_at();
    PendingImports { began, has_pending: lane.has_pending(), is_lacking: lane.is_lacking() }
}
