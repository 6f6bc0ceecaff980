//! Answering queries.

use gridlog_protocol::feed::Question;
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::record::Record;
use gridlog_protocol::value::Query;
use gridlog_protocol::{PartitionId, Slot, StateMachine, codec};

use super::{Group, Lane, records_of};
use crate::Output;
use crate::partition::READ_WORK;

/// Room for most answers, so that a batch of reads allocates for them once.
const ANSWER_BYTES: usize = 8 << 10;

/// The part of a batch of reads that changes the lane, for [`Lane::settle`].
#[must_use = "it may hold queries that have not been answered"]
pub struct Leftovers {
    watermark: Slot,
    /// Encoded.
    queries: Vec<u8>,
    /// The partition of each query that was answered.
    answered: Vec<PartitionId>,
}

impl<S: StateMachine> Lane<S> {
    /// Answers those of the encoded [`Query`] records that are for this lane, which must have
    /// applied `watermark`. Any for a held partition may be answered during a later slot instead.
    pub fn read(&mut self, watermark: Slot, queries: &[u8], out: &mut Output) {
        let leftovers = self.read_shared(watermark, queries, out);
        self.settle(leftovers, out);
    }

    /// Nearly all of [`read`](Self::read), in a form that many threads can do at once.
    pub fn read_shared(&self, watermark: Slot, queries: &[u8], out: &mut Output) -> Leftovers {
        assert!(watermark <= self.common.slot(), "a read waits for its watermark");
        let mut left = Leftovers { watermark, queries: Vec::new(), answered: Vec::new() };
        let mut answer = Vec::with_capacity(ANSWER_BYTES);
        let (mut records, mut group) = (records_of(queries), Group::new());
        while self.next_group(&mut records, &mut group) {
            left.answered.reserve(group.len());
            for query in group.iter().filter_map(|record| record.query()) {
                let is_plain =
                    self.can_answer_for(query.partition) && Question::decode(query.bytes).is_none();
                if out.ration.is_spent(query.partition) {
                    out.answer(query.reply_to, Err(Refusal::Overloaded));
                } else if is_plain && self.consult(&query, watermark, &mut answer).is_ok() {
                    out.answer_query(&query, &answer);
                    left.answered.push(query.partition);
                } else {
                    codec::append(&query, &mut left.queries);
                }
            }
        }
        left
    }

    /// Does the rest of [`read`](Self::read).
    pub fn settle(&mut self, leftovers: Leftovers, out: &mut Output) {
        let Leftovers { watermark, queries, answered } = leftovers;
        answered.chunk_by(|a, b| a == b).for_each(|run| self.count_reads(run[0], run.len()));
        for query in Record::each(&queries).filter_map(Record::query) {
            self.answer(&query, watermark, out);
        }
    }

    pub(super) fn answer_waiting_reads(&mut self, out: &mut Output) {
        let held_at = |id| Some(self.partitions.get(&id)?.held_by()?.slot);
        for read in self.waiting.take_ready(held_at) {
            self.answer(&read.query(), read.watermark(), out);
        }
    }

    fn answer(&mut self, query: &Query<'_>, watermark: Slot, out: &mut Output) {
        if !self.can_answer_for(query.partition) {
            return out.answer(query.reply_to, Err(Refusal::Again));
        }
        if out.ration.is_spent(query.partition) {
            return out.answer(query.reply_to, Err(Refusal::Overloaded));
        }
        if let Some(question) = Question::decode(query.bytes) {
            // It may be about every partition of the lane.
            if self.is_lacking() {
                return out.answer(query.reply_to, Err(Refusal::Again));
            }
            self.scratch.clear();
            self.answer_feed(query.partition, question);
            return out.answer_query(query, &self.scratch);
        }
        let mut answer = std::mem::take(&mut self.scratch);
        match self.consult(query, watermark, &mut answer) {
            Ok(()) => {
                self.count_reads(query.partition, 1);
                out.answer_query(query, &answer);
            }
            Err(held_at) if self.waiting.push(query, watermark, held_at) => {}
            Err(_) => out.answer(query.reply_to, Err(Refusal::Overloaded)),
        }
        self.scratch = answer;
    }

    #[inline]
    fn can_answer_for(&self, partition: PartitionId) -> bool {
        self.common.holds(self.config.shard, partition) && !self.awaits(partition)
    }

    /// Gets the state machine's answer, or else the slot of the command that the query must wait for.
    ///
    /// A command held above the watermark was not acknowledged when the read began, so the read
    /// may go before it. One at or below may have been, by the other side.
    #[inline]
    fn consult(
        &self,
        query: &Query<'_>,
        watermark: Slot,
        answer: &mut Vec<u8>,
    ) -> Result<(), Slot> {
        answer.clear();
        match self.partitions.get(&query.partition) {
            None => S::new(query.partition).read(self.common.log_ms(), query.bytes, answer),
            Some(partition) => match partition.held_by() {
                Some(held) if held.slot <= watermark => return Err(held.slot),
                _ => partition.machine.read(partition.log_ms(&self.common), query.bytes, answer),
            },
        }
        Ok(())
    }

    #[inline]
    fn count_reads(&mut self, partition: PartitionId, reads: usize) {
        if let Some(partition) = self.partitions.get_mut(&partition) {
            partition.work += READ_WORK * reads as u64;
            partition.ops += reads as u64;
        }
    }
}
