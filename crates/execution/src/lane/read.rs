//! Answering queries.

use gridlog_protocol::feed::Question;
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::record::Record;
use gridlog_protocol::value::Query;
use gridlog_protocol::{PartitionId, Reading, Slot, StateMachine, codec};

use super::{Lane, records_of};
use crate::Output;
use crate::partition::{PREFETCH_GROUP, Partition};

/// The part of a batch of reads that changes the lane, for [`Lane::settle`].
#[must_use = "it may hold queries that have not been answered"]
pub struct Leftovers {
    watermark: Slot,
    /// Encoded.
    queries: Vec<u8>,
    /// For each query that was answered, where its partition is among the lane's.
    answered: Vec<usize>,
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
        let ours = records_of(queries).filter(|record| self.runs(record.partition));
        let mut queries = ours.filter_map(Record::query).peekable();
        let mut group = Vec::with_capacity(PREFETCH_GROUP);
        let mut readings = Vec::with_capacity(PREFETCH_GROUP);
        while queries.peek().is_some() {
            for query in queries.by_ref().take(PREFETCH_GROUP) {
                match self.plain_reading(&query, watermark) {
                    _ if out.ration.is_spent(query.partition) => {
                        out.answer(query.reply_to, Err(Refusal::Overloaded));
                    }
                    Some((index, reading)) => {
                        left.answered.push(index);
                        readings.push(reading);
                        group.push(query);
                    }
                    None => codec::append(&query, &mut left.queries),
                }
            }
            S::read_all(&readings, |index, answer| out.answer_query(&group[index], answer));
            readings.clear();
            group.clear();
        }
        left
    }

    /// Does the rest of [`read`](Self::read). The lane must not have been given anything since.
    pub fn settle(&mut self, leftovers: Leftovers, out: &mut Output) {
        let Leftovers { watermark, queries, answered } = leftovers;
        answered.into_iter().for_each(|index| self.partitions[index].count_read());
        for query in Record::each(&queries).filter_map(Record::query) {
            self.answer(&query, watermark, out);
        }
    }

    pub(super) fn answer_waiting_reads(&mut self, out: &mut Output) {
        let held_at = |id| Some(self.partitions.get(&id)?.held_by()?.slot);
        let mut queries = Vec::new();
        for read in self.waiting.take_ready(held_at) {
            codec::append(&read.query(), &mut queries);
        }
        if !queries.is_empty() {
            // Whatever their watermarks were, nothing that is still held is at or below them.
            self.read(Slot::default(), &queries, out);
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
                self.partitions.entry(query.partition).and_modify(Partition::count_read);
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

    /// The index of the query's partition and what to ask it, if nothing else need be done.
    #[inline]
    fn plain_reading<'a>(
        &'a self,
        query: &Query<'a>,
        watermark: Slot,
    ) -> Option<(usize, Reading<'a, S>)> {
        let (index, _, partition) = self.partitions.get_full(&query.partition)?;
        let is_plain = self.can_answer_for(query.partition)
            && Question::decode(query.bytes).is_none()
            && partition.obstacle(watermark).is_none();
        let (machine, log_ms) = (&partition.machine, partition.log_ms(&self.common));
        is_plain.then_some((index, Reading { machine, log_ms, query: query.bytes }))
    }

    /// Gets the state machine's answer, or else the slot of the command that the query must wait for.
    fn consult(
        &self,
        query: &Query<'_>,
        watermark: Slot,
        answer: &mut Vec<u8>,
    ) -> Result<(), Slot> {
        answer.clear();
        match self.partitions.get(&query.partition) {
            None => S::new(query.partition).read(self.common.log_ms(), query.bytes, answer),
            Some(partition) => match partition.obstacle(watermark) {
                Some(held_at) => return Err(held_at),
                None => partition.machine.read(partition.log_ms(&self.common), query.bytes, answer),
            },
        }
        Ok(())
    }
}
