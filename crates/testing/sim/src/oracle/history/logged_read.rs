//! Checks that a logged read shows all its partitions as of one position, within the call.

use gridlog_client::decode_parts;
use gridlog_protocol::{PartitionId, Time, codec};

use super::{History, Horizon};
use crate::machine::Reading;
use crate::oracle::{Verdict, require};

impl History {
    /// If the parts are of one position, that position is at or after every command that any part
    /// shows. So each part is checked as a read that began after all of those. This also covers
    /// commands that the oracle has yet to see: one that turns up before that position is an error.
    pub(super) fn on_logged_read(
        &mut self,
        partitions: &[PartitionId],
        result: &[u8],
        mut after: Horizon,
        now: Time,
    ) -> Verdict {
        let parts = decode_parts(result).unwrap_or_default().into_iter();
        let parts: Vec<Reading> = parts.filter_map(|part| codec::decode(part).ok()).collect();
        require!(Linearizability, parts.len() == partitions.len(), "{partitions:?} gave {parts:?}");
        let is_one_time = parts.iter().all(|part| part.log_ms == parts[0].log_ms);
        require!(Linearizability, is_one_time, "the parts differ in log time: {parts:?}");
        for (id, part) in partitions.iter().zip(&parts) {
            let index = (part.tip.length as usize).checked_sub(1);
            let last = index.and_then(|index| self.partitions.get(id)?.executions.get(index));
            after.position = after.position.max(last.map(|it| it.at.commit).unwrap_or_default());
        }
        partitions
            .iter()
            .zip(parts)
            .try_for_each(|(&id, part)| self.on_reading(id, part, after, now))
    }
}
