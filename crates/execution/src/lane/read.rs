//! Answering queries.

use bytes::Bytes;
use gridlog_protocol::feed::Question;
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::record::Record;
use gridlog_protocol::value::Query;
use gridlog_protocol::{PartitionId, Reading, Slot, StateMachine, codec};

use super::{Lane, records_of};
use crate::Output;
use crate::partition::{PREFETCH_GROUP, Partition};

/// The part of some reads that changes the lane, for [`Lane::settle`].
#[derive(Default)]
#[must_use = "it may hold queries that have not been answered"]
pub struct Leftovers {
    /// Encoded.
    queries: Vec<u8>,
    /// One for each of those.
    watermarks: Vec<Slot>,
    /// For each query that was answered, where its partition is among the lane's.
    answered: Vec<usize>,
}

impl<S: StateMachine> Lane<S> {
    /// Takes batches of encoded [`Query`] records, each with a watermark that the lane must have
    /// applied, and answers those that are for this lane. Any for a held partition may be answered
    /// during a later slot instead.
    pub fn read(&mut self, batches: &[(Slot, Bytes)], out: &mut Output) {
        let leftovers = self.read_shared(batches, out);
        self.settle(leftovers, out);
    }

    /// Nearly all of [`read`](Self::read), in a form that many threads can do at once.
    pub fn read_shared(&self, batches: &[(Slot, Bytes)], out: &mut Output) -> Leftovers {
        let mut left = Leftovers::default();
        let mut group = Vec::with_capacity(PREFETCH_GROUP);
        let mut readings = Vec::with_capacity(PREFETCH_GROUP);
        for (watermark, queries) in batches {
            assert!(*watermark <= self.common.slot(), "a read waits for its watermark");
            let ours = records_of(queries).filter(|record| self.runs(record.partition));
            for query in ours.filter_map(Record::query) {
                match self.plain_reading(&query, *watermark) {
                    _ if out.ration.is_spent(query.partition) => {
                        out.answer(query.reply_to, Err(Refusal::Overloaded));
                    }
                    Some((index, reading)) => {
                        left.answered.push(index);
                        readings.push(reading);
                        group.push(query);
                    }
                    None => {
                        codec::append(&query, &mut left.queries);
                        left.watermarks.push(*watermark);
                    }
                }
                if group.len() == PREFETCH_GROUP {
                    answer_group(&mut group, &mut readings, out);
                }
            }
        }
        answer_group(&mut group, &mut readings, out);
        left
    }

    /// Does the rest of [`read`](Self::read). The lane must not have been given anything since.
    pub fn settle(&mut self, leftovers: Leftovers, out: &mut Output) {
        let Leftovers { queries, watermarks, answered } = leftovers;
        answered.into_iter().for_each(|index| self.partitions[index].count_read());
        for (query, watermark) in Record::each(&queries).filter_map(Record::query).zip(watermarks) {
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
            self.read(&[(Slot::default(), queries.into())], out);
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

/// Leaves both empty.
fn answer_group<S: StateMachine>(
    group: &mut Vec<Query<'_>>,
    readings: &mut Vec<Reading<'_, S>>,
    out: &mut Output,
) {
    S::read_all(readings, |index, answer| out.answer_query(&group[index], answer));
    readings.clear();
    group.clear();
}
