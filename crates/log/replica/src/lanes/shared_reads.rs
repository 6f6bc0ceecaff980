//! Work stealing for reads: lanes that have finished a round answer the reads of one that has not.
//!
//! A partition's commands run on one thread, but between commands its state is fixed and any number
//! of threads can read it. The owner never waits for a helper to start. One that starts late finds
//! no work left.

use std::ops::Range;
use std::sync::Arc;

use gridlog_execution::budget::{Budget, Charges};
use gridlog_execution::{Lane, Leftovers, Output, RecordId, RecordIndex};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::{NodeId, StateMachine};

use crate::sync::Mutex;

/// Reads are answered in pieces of this many. Fewer take less time than waking a helper does.
pub(crate) const PIECE_READS: usize = 128;

/// The threads that a lane may ask for help.
pub(crate) trait Helpers {
    fn are_free(&self) -> bool;
    fn call(&self, reads: &Arc<SharedReads>);
}

pub(crate) struct Nobody;

impl Helpers for Nobody {
    fn are_free(&self) -> bool {
        false
    }

    fn call(&self, _: &Arc<SharedReads>) {}
}

/// The reads of a round that one lane has not answered yet, divided into pieces.
pub(crate) struct SharedReads {
    pub lane: usize,
    /// The round's budget. Each helper gets a full copy.
    budget: Budget,
    queries: Arc<RecordIndex>,
    selected: Vec<RecordId>,
    /// The numbers of the pieces of `selected` that nobody has taken.
    waiting: Mutex<Range<usize>>,
    done: Mutex<Done>,
}

#[derive(Default)]
pub(crate) struct Done {
    pub replies: Vec<(NodeId, Replies)>,
    pub leftovers: Vec<Leftovers>,
    /// The helpers' charges. The owning lane keeps its own.
    pub charges: Charges,
    pub samples: Vec<Sample>,
    /// Those that the helpers have answered.
    pub requests: gridlog_protocol::RequestCounters,
}

impl SharedReads {
    /// Whether there is a whole piece for a helper, beside the owner's.
    pub fn are_worthwhile(reads: &[RecordId]) -> bool {
        reads.len() >= 2 * PIECE_READS
    }

    pub fn new(
        lane: usize,
        queries: Arc<RecordIndex>,
        selected: Vec<RecordId>,
        budget: Budget,
    ) -> SharedReads {
        let waiting = Mutex::new(0..selected.len().div_ceil(PIECE_READS));
        SharedReads { lane, budget, queries, selected, waiting, done: Mutex::default() }
    }

    pub fn pieces_left(&self) -> usize {
        self.waiting.lock().len()
    }

    /// Answers pieces until none is left. The results are stored while the caller still holds its
    /// read lock, so the owner has them all once it regains the write lock.
    pub fn work<S: StateMachine>(&self, lane: &Lane<S>, output: &mut Output) {
        let next_piece = || self.selected.chunks(PIECE_READS).nth(self.waiting.lock().next()?);
        let answer = |piece| lane.read_shared(&self.queries, piece, output);
        let leftovers: Vec<_> = std::iter::from_fn(next_piece).map(answer).collect();
        let mut done = self.done.lock();
        done.leftovers.extend(leftovers);
        done.replies.extend(output.take_replies());
        done.samples.extend(output.take_samples());
    }

    /// The same as [`work`](Self::work), for a thread that is not the lane's own.
    pub fn help<S: StateMachine>(&self, lane: &Lane<S>, output: &mut Output) {
        lane.begin_round(&self.budget, output);
        self.work(lane, output);
        let mut done = self.done.lock();
        done.charges.add(output.charges());
        done.requests.take_from(&mut output.requests);
    }

    pub fn take_done(&self) -> Done {
        std::mem::take(&mut self.done.lock())
    }
}
