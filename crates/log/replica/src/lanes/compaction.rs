//! Decides when the lanes move the state to new allocations, and how fast.
//!
//! An allocator's page holds blocks of one size, and stays resident while any of them is in use. So after
//! most entries of one size have been deleted, the rest pin memory that no other size can use. The count
//! of the state cannot show that, but the resident size does.

use std::time::Duration;

use gridlog_execution::Compaction;
use gridlog_protocol::StateMachine;
use gridlog_protocol::memory::Budget;

use super::Lanes;
use crate::allocator::collect_own_pages;
use crate::sync::Instant;

/// A pass follows the last at once if the uncounted memory has grown by this fraction of its allowance.
const GROWTH_DIVISOR: u64 = 8;
/// Otherwise the memory may be somebody else's, such as another role's in this process. So the next pass
/// begins only after this many times as long as the last took.
const REST_FACTOR: u32 = 16;
const LEAST_REST: Duration = Duration::from_secs(5);
/// A lane moves this many bytes for each byte of a round, so that a pass outruns the writes.
const BYTES_PER_ROUND_BYTE: u64 = 4;
const LEAST_BYTES_PER_MICROSECOND: u64 = 128;
/// This bounds the pause of a lane.
const MOST_STEP_BYTES: u64 = 8 << 20;

/// The passes of one replica. *Excess* is the resident memory beyond the counted state.
pub(super) struct Passes {
    /// What the bound on the process allows beside the state. Passes run from half of it on.
    allowance_bytes: u64,
    /// The least excess since the last pass began.
    least_excess_bytes: u64,
    began: Instant,
    rest: Duration,
    /// For each lane that is in the pass: how far it has come, and when its last step ended.
    lanes: Vec<Option<(Compaction, Instant)>>,
}

impl Passes {
    pub fn new(state_limit_bytes: u64, lanes: usize) -> Passes {
        let most_bytes = Budget { state_bytes: state_limit_bytes }.most_resident_bytes();
        Passes {
            allowance_bytes: if most_bytes == u64::MAX {
                u64::MAX
            } else {
                most_bytes - state_limit_bytes
            },
            least_excess_bytes: 0,
            began: Instant::now(),
            rest: Duration::ZERO,
            lanes: (0..lanes).map(|_| None).collect(),
        }
    }

    fn is_running(&self) -> bool {
        self.lanes.iter().any(Option::is_some)
    }

    /// Begins a pass if one is due.
    fn on_measured(&mut self, excess_bytes: u64) {
        self.least_excess_bytes = self.least_excess_bytes.min(excess_bytes);
        let has_grown =
            excess_bytes - self.least_excess_bytes > self.allowance_bytes / GROWTH_DIVISOR;
        if excess_bytes > self.allowance_bytes / 2
            && !self.is_running()
            && (has_grown || self.began.elapsed() >= self.rest)
        {
            (self.least_excess_bytes, self.began) = (excess_bytes, Instant::now());
            self.lanes.fill_with(|| Some((Compaction::default(), self.began)));
        }
    }
}

impl<S: StateMachine> Lanes<S> {
    /// What the bound on the process allows beside the state.
    pub fn allowance_bytes(&self) -> u64 {
        self.passes.lock().allowance_bytes
    }

    pub fn is_compacting(&self) -> bool {
        self.passes.lock().is_running()
    }

    /// Begins a pass if one is due for a state of this size.
    pub fn review_compaction(&self, state_bytes: u64) {
        let resident_bytes = (self.setup.tuning.resident_bytes)();
        self.passes.lock().on_measured(resident_bytes.saturating_sub(state_bytes));
    }

    /// Takes a lane's next step of a pass on that lane's thread, after a round of this size. Returns
    /// whether the lane has further steps.
    pub fn compact(&self, lane: usize, round_bytes: usize) -> bool {
        let (from, waited) = match &mut self.passes.lock().lanes[lane] {
            Some((progress, stepped)) => (std::mem::take(progress), stepped.elapsed()),
            None => return false,
        };
        let for_writes = BYTES_PER_ROUND_BYTE.saturating_mul(round_bytes as u64);
        let budget_bytes = for_writes.max(LEAST_BYTES_PER_MICROSECOND * waited.as_micros() as u64);
        let mut locked = self.lock(lane);
        let next = locked.compact(from, budget_bytes.min(MOST_STEP_BYTES));
        self.collect_report();
        drop(locked);
        if next.is_none() {
            collect_own_pages();
        }
        let mut passes = self.passes.lock();
        passes.lanes[lane] = next.map(|next| (next, Instant::now()));
        passes.rest = LEAST_REST.max(passes.began.elapsed() * REST_FACTOR);
        passes.lanes[lane].is_some()
    }
}
