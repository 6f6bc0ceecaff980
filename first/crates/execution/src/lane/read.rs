//! Answering queries.

use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::value::Query;
use gridlog_protocol::{Slot, StateMachine};

use super::Lane;
use crate::Output;

impl<S: StateMachine> Lane<S> {
    /// Answers those of the encoded [`Query`] records that are for this lane, which must have
    /// applied `watermark`. Any for a held partition may be answered during a later slot instead.
    pub fn read(&mut self, watermark: Slot, queries: &[u8], out: &mut Output) {
        assert!(watermark <= self.common.slot(), "a read waits for its watermark");
        self.for_each_own(
            queries,
            |query: &Query| (query.partition, query.bytes),
            |lane, query| lane.answer(query, watermark, out),
        );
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
        if !self.common.holds(self.config.shard, query.partition) {
            return out.answer(query.reply_to, Err(Refusal::Again));
        }
        self.scratch.clear();
        match self.partitions.get(&query.partition) {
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
                let log_ms = partition.log_ms(&self.common);
                partition.machine.read(log_ms, query.bytes, &mut self.scratch);
            }
        }
        out.answer(query.reply_to, Ok(&self.scratch));
    }
}
