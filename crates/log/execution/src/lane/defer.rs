//! A lane's part in the read budget: it begins each round's accounts, and goes on with the reads
//! that earlier rounds deferred.

use gridlog_protocol::StateMachine;
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::record::Record;

use super::Lane;
use crate::budget::accounts::Phase;
use crate::budget::deferred::{Chunk, DeferredReads, Line};
use crate::budget::{Budget, Charges, Cost, MAX_ROUNDS};
use crate::{Output, RecordIndex};

/// How much memory all of a replica's lanes give to reads. Reads are not state, so replicas may
/// differ in this.
#[derive(Clone, Copy, Debug)]
pub struct ReadLimits {
    /// For the answers of all the rounds that are under way.
    pub answer_bytes: usize,
    /// For the reads that are over budget.
    pub queue_bytes: usize,
}

impl Default for ReadLimits {
    fn default() -> ReadLimits {
        ReadLimits { answer_bytes: 128 << 20, queue_bytes: 64 << 20 }
    }
}

impl ReadLimits {
    /// The size of the queue in one of `lanes`.
    pub(super) fn bytes_per_queue(self, lanes: usize) -> usize {
        self.queue_bytes / lanes
    }
}

impl<S: StateMachine> Lane<S> {
    /// Call this before the lane is given any reads.
    pub fn with_read_limits(self, read_limits: ReadLimits) -> Self {
        let bytes = read_limits.bytes_per_queue(self.config.count);
        Lane { read_limits, deferred: DeferredReads::new(bytes), ..self }
    }

    /// Gives every tenant a fresh budget on the thread that writes to `out`.
    pub fn begin_round(&self, budget: &Budget, out: &mut Output) {
        let answer_bytes = self.read_limits.answer_bytes / MAX_ROUNDS / self.config.count;
        out.accounts.begin_round(budget, answer_bytes as Cost);
    }

    /// What has been charged to `out` in this round, and what the deferred reads now wait for.
    pub fn charges(&self, out: &Output) -> Charges {
        Charges { deferred: self.deferred.oldest(), ..out.accounts.charges() }
    }

    /// Answers deferred reads, as far as the budget allows. Call it before the round's new reads.
    pub fn read_deferred(&mut self, out: &mut Output) {
        if self.deferred.is_empty() {
            return;
        }
        for chunk in self.deferred.shed(out.accounts.budget.now) {
            for query in Record::each(&chunk.queries).filter_map(Record::query) {
                out.refuse_query(&query, Refusal::Overloaded);
            }
        }
        out.accounts.phase = Phase::Deferred;
        self.deferred.lines().into_iter().for_each(|line| self.take_turn(line, out));
        out.accounts.phase = Phase::New;
    }

    /// Serves a line until it is empty or its tenant is over budget.
    fn take_turn(&mut self, line: Line, out: &mut Output) {
        let account = out.accounts.open(line.channel);
        while out.accounts.has_budget(account)
            && let Some(chunk) = self.deferred.pop(line)
        {
            let before = out.accounts.total();
            let index = RecordIndex::new(vec![(chunk.watermark, chunk.queries.into())]);
            let leftovers = self.read_shared(&index, &self.select(&index), out);
            let mut queries = Vec::new();
            self.answer_leftovers(leftovers, out, |_, query, _, _| query.append(&mut queries));
            let cost = gridlog_protocol::Cost::from_nanos(out.accounts.total() - before);
            self.deferred.finish(line, cost, Chunk { queries, ..chunk });
        }
    }
}
