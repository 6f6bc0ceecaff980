//! Runs pages of the journal on a set of lanes.

use std::sync::{Arc, OnceLock};

use gridlog_execution::SlotIndex;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Slot, StateMachine};

use super::replay_check::ReplayCheck;
use crate::Tuning;
use crate::allocator::collect_own_pages;
use crate::lanes::Lanes;
use crate::sync::{Barrier, mpsc, thread};

/// The lanes meet at least once in this many pages of the journal. They are then balanced, their feed is
/// trimmed, and they compact if that is due.
const MOST_PAGES_PER_MEETING: u64 = 32;
/// Between two meetings they also replay at most this fraction of the memory that is allowed beside the state.
const ALLOWANCE_DIVISOR: u64 = 16;

/// Consecutive slots of the journal.
struct Page {
    slots: Vec<(Slot, Value)>,
    /// The first lane to get here builds it. That is the one with least to do, and the reader is spared.
    index: OnceLock<SlotIndex>,
}

impl Page {
    fn replay<S: StateMachine>(&self, lanes: &Lanes<S>, lane: usize, check: &ReplayCheck) {
        let index = self.index.get_or_init(|| lanes.index_slots(&self.slots));
        check.on_replayed(lanes.count(), lanes.replay(lane, &self.slots, index));
    }
}

pub(super) struct Replay<'scope, S> {
    lanes: &'scope Lanes<S>,
    check: &'scope ReplayCheck,
    /// Each lane's queue and thread. Without any, the caller's thread runs the lanes.
    threads: Vec<(mpsc::SyncSender<Arc<Page>>, thread::ScopedJoinHandle<'scope, ()>)>,
}

impl<'scope, S: StateMachine> Replay<'scope, S> {
    pub fn inline(lanes: &'scope Lanes<S>, check: &'scope ReplayCheck) -> Self {
        Replay { lanes, check, threads: Vec::new() }
    }

    pub fn on_threads(
        scope: &'scope thread::Scope<'scope, '_>,
        lanes: &'scope Lanes<S>,
        check: &'scope ReplayCheck,
        tuning: &Tuning,
    ) -> Self {
        // The reader runs ahead of the slowest lane, using memory that is meant for the journal's
        // backlog and is idle during a load.
        let pages_ahead = tuning.backlog_bytes / 2 / tuning.page_bytes as usize;
        let step_bytes = lanes.allowance_bytes() / ALLOWANCE_DIVISOR;
        let period = (step_bytes / tuning.page_bytes).clamp(1, MOST_PAGES_PER_MEETING) as usize;
        let meeting = Arc::new(Barrier::new(lanes.count()));
        let start = |lane| {
            let ((queue, pages), meeting) =
                (mpsc::sync_channel::<Arc<Page>>(pages_ahead), meeting.clone());
            let work = move || {
                for (index, page) in pages.iter().enumerate() {
                    page.replay(lanes, lane, check);
                    if index % period == 0 {
                        meet(lanes, lane, &meeting);
                    }
                }
            };
            (queue, scope.spawn(work))
        };
        Replay { lanes, check, threads: (0..lanes.count()).map(start).collect() }
    }

    pub fn push(&self, slots: Vec<(Slot, Value)>) {
        let Replay { lanes, check, threads } = self;
        let page = Arc::new(Page { index: OnceLock::new(), slots });
        threads.iter().for_each(|(queue, _)| _ = queue.send(page.clone()));
        if threads.is_empty() {
            (0..lanes.count()).for_each(|lane| page.replay(lanes, lane, check));
            lanes.balance();
        }
    }

    /// Waits until the lanes have run every page.
    pub fn finish(&mut self) {
        for (queue, thread) in self.threads.drain(..) {
            drop(queue);
            thread.join().expect("no lane panics");
        }
    }
}

fn meet<S: StateMachine>(lanes: &Lanes<S>, lane: usize, meeting: &Barrier) {
    collect_own_pages();
    if meeting.wait().is_leader() {
        let sizes = (0..lanes.count()).map(|it| lanes.lock(it).size_bytes());
        lanes.review_compaction(sizes.sum());
        lanes.balance();
    }
    meeting.wait();
    // No client waits for these lanes.
    while lanes.compact(lane, usize::MAX) {}
}
