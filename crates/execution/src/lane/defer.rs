//! A lane's part in the read budget: it begins each round's accounts, and goes on with the reads
//! that earlier rounds deferred.

use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::record::Record;
use gridlog_protocol::{StateMachine, codec};

use super::Lane;
use crate::budget::accounts::Phase;
use crate::budget::deferred::{Chunk, DeferredReads, FlowId};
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
        let deferred = self.deferred.state(&out.accounts.budget);
        Charges { deferred, oldest_deferred: self.deferred.oldest(), ..out.accounts.charges() }
    }

    /// Answers deferred reads, as far as the budget allows. Call it before the round's new reads.
    pub fn read_deferred(&mut self, out: &mut Output) {
        if self.deferred.is_empty() {
            return;
        }
        out.accounts.phase = Phase::Deferred;
        let (served, mut passed_over): (Vec<_>, Vec<_>) =
            self.deferred.take_turns().into_iter().partition(|&flow| self.take_turn(flow, out));
        passed_over.extend(served);
        self.deferred.set_turns(passed_over);
        out.accounts.phase = Phase::New;
    }

    /// Serves a flow until it is empty or its tenant is over budget. Says whether it got anything.
    fn take_turn(&mut self, flow: FlowId, out: &mut Output) -> bool {
        self.refuse_overdue(flow, out);
        let account = out.accounts.open(flow.channel);
        let has_turn = out.accounts.can_read(account);
        while out.accounts.can_read(account)
            && let Some(chunk) = self.deferred.pop_if(flow, |_| true)
        {
            let index = RecordIndex::new(vec![(chunk.watermark, chunk.queries.into())]);
            let leftovers = self.read_shared(&index, &self.select(&index), out);
            let mut queries = Vec::new();
            self.answer_leftovers(leftovers, out, |_, query, _, _| {
                codec::append(query, &mut queries);
            });
            if !queries.is_empty() {
                self.deferred.put_back(flow, Chunk { queries, ..chunk });
            }
        }
        has_turn
    }

    fn refuse_overdue(&mut self, flow: FlowId, out: &mut Output) {
        let Budget { now, longest_wait, .. } = out.accounts.budget;
        let is_overdue = |chunk: &Chunk| now.since(chunk.deferred_at) > longest_wait;
        while let Some(chunk) = self.deferred.pop_if(flow, is_overdue) {
            for query in Record::each(&chunk.queries).filter_map(Record::query) {
                out.refuse_query(&query, Refusal::Overloaded);
            }
        }
    }
}
