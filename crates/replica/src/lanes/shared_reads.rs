//! Work stealing for reads: lanes that have finished a round answer the reads of one that has not.
//!
//! A partition's commands run on one thread, but between commands its state is fixed and any number
//! of threads can read it. The owner never waits for a helper to start. One that starts late finds
//! no work left.

use std::sync::Arc;
use std::vec;

use bytes::Bytes;
use gridlog_execution::budget::{Budget, Charges};
use gridlog_execution::{Lane, Leftovers, Output};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::record::Record;
use gridlog_protocol::{NodeId, Slot, StateMachine};

use crate::sync::Mutex;

/// Fewer reads than this take less time than waking a helper does.
const LEAST_SHARED_BYTES: usize = 32 << 10;
/// A round may have one huge batch or hundreds of tiny ones, so it is done in pieces of this size.
const PIECE_BYTES: usize = 16 << 10;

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
    waiting: Mutex<vec::IntoIter<Vec<(Slot, Bytes)>>>,
    done: Mutex<Done>,
}

#[derive(Default)]
pub(crate) struct Done {
    pub replies: Vec<(NodeId, Replies)>,
    pub leftovers: Vec<Leftovers>,
    /// The helpers' charges. The owning lane keeps its own.
    pub charges: Charges,
    pub samples: Vec<Sample>,
}

impl SharedReads {
    pub fn are_worthwhile(reads: &[(Slot, Bytes)]) -> bool {
        reads.iter().map(|(_, queries)| queries.len()).sum::<usize>() >= LEAST_SHARED_BYTES
    }

    pub fn new(lane: usize, reads: &[(Slot, Bytes)], budget: &Budget) -> SharedReads {
        let mut parts = Vec::new();
        for (watermark, mut rest) in reads.iter().cloned() {
            while !rest.is_empty() {
                parts.push((watermark, rest.split_to(piece_bytes(&rest))));
            }
        }
        let (mut parts, mut pieces) = (&parts[..], Vec::new());
        while !parts.is_empty() {
            pieces.push(take_piece(&mut parts).to_vec());
        }
        let waiting = Mutex::new(pieces.into_iter());
        SharedReads { lane, budget: budget.clone(), waiting, done: Mutex::default() }
    }

    pub fn pieces_left(&self) -> usize {
        self.waiting.lock().len()
    }

    /// Answers pieces until none is left. The results are stored while the caller still holds its
    /// read lock, so the owner has them all once it regains the write lock.
    pub fn work<S: StateMachine>(&self, lane: &Lane<S>, output: &mut Output) {
        let pieces = std::iter::from_fn(|| self.waiting.lock().next());
        let leftovers: Vec<_> = pieces.map(|piece| lane.read_shared(&piece, output)).collect();
        let mut done = self.done.lock();
        done.leftovers.extend(leftovers);
        done.replies.extend(output.take_replies());
        done.samples.extend(output.take_samples());
    }

    /// The same as [`work`](Self::work), for a thread that is not the lane's own.
    pub fn help<S: StateMachine>(&self, lane: &Lane<S>, output: &mut Output) {
        lane.begin_round(&self.budget, output);
        self.work(lane, output);
        self.done.lock().charges.add(output.charges());
    }

    pub fn take_done(&self) -> Done {
        std::mem::take(&mut self.done.lock())
    }
}

/// Takes whole batches until they make up a piece.
pub(crate) fn take_piece<'a>(reads: &mut &'a [(Slot, Bytes)]) -> &'a [(Slot, Bytes)] {
    let mut bytes = 0;
    let last = reads.iter().position(|(_, queries)| {
        bytes += queries.len();
        bytes >= PIECE_BYTES
    });
    let piece;
    (piece, *reads) = reads.split_at(last.map_or(reads.len(), |last| last + 1));
    piece
}

/// The length of the first piece of `queries`, which ends at a record boundary. It relies on
/// `bytes` being the last field of a record.
fn piece_bytes(queries: &[u8]) -> usize {
    let end = |record: Record<'_>| record.bytes.as_ptr_range().end.addr() - queries.as_ptr().addr();
    Record::each(queries).map(end).find(|&end| end >= PIECE_BYTES).unwrap_or(queries.len())
}
