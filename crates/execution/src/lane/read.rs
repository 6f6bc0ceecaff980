//! Answering queries.

use gridlog_protocol::feed::Question;
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::value::Query;
use gridlog_protocol::{Slot, StateMachine};

use super::Lane;
use crate::Output;
use crate::partition::READ_WORK;

impl<S: StateMachine> Lane<S> {
    /// Answers those of the encoded [`Query`] records that are for this lane, which must have
    /// applied `watermark`. Any for a held partition may be answered during a later slot instead.
    pub fn read(&mut self, watermark: Slot, queries: &[u8], out: &mut Output) {
        assert!(watermark <= self.common.slot(), "a read waits for its watermark");
        self.for_each_group(queries, |lane, group| {
            let queries = group.iter().filter_map(|record| record.query());
            queries.for_each(|query| lane.answer(&query, watermark, out));
        });
    }

    pub(super) fn answer_waiting_reads(&mut self, out: &mut Output) {
        let held_at = |id| Some(self.partitions.get(&id)?.held_by()?.slot);
        for read in self.waiting.take_ready(held_at) {
            self.answer(&read.query(), read.watermark(), out);
        }
    }

    /// A command held above the watermark was not acknowledged when the read began, so the read
    /// may go before it. One at or below may have been, by the other side.
    #[inline]
    fn answer(&mut self, query: &Query<'_>, watermark: Slot, out: &mut Output) {
        if !self.common.holds(self.config.shard, query.partition) || self.awaits(query.partition) {
            return out.answer(query.reply_to, Err(Refusal::Again));
        }
        if out.ration.is_spent(query.partition) {
            return out.answer(query.reply_to, Err(Refusal::Overloaded));
        }
        self.scratch.clear();
        if let Some(question) = Question::decode(query.bytes) {
            // It may be about every partition of the lane.
            if self.is_lacking() {
                return out.answer(query.reply_to, Err(Refusal::Again));
            }
            self.answer_feed(query.partition, question);
            return out.answer_query(query, &self.scratch);
        }
        match self.partitions.get_mut(&query.partition) {
            None => {
                S::new(query.partition).read(self.common.log_ms(), query.bytes, &mut self.scratch)
            }
            Some(partition) => {
                if let Some(held) = partition.held_by().filter(|held| held.slot <= watermark) {
                    if !self.waiting.push(query, watermark, held.slot) {
                        out.answer(query.reply_to, Err(Refusal::Overloaded));
                    }
                    return;
                }
                partition.work += READ_WORK;
                partition.ops += 1;
                let log_ms = partition.log_ms(&self.common);
                partition.machine.read(log_ms, query.bytes, &mut self.scratch);
            }
        }
        out.answer_query(query, &self.scratch);
    }
}
