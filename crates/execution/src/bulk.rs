//! Limits how fast bulk commands, such as imports, can grow a shard that has little memory.
//!
//! A partition stops growing only once a replica's memory report is in the log, and whatever was
//! logged before the report still runs. A burst of imports can be chosen very quickly, and take
//! many times its own size in memory. So a shard admits only so much growth in each interval of log
//! time, and then tells the senders of bulk commands to retry. Small commands are never held back.
//!
//! All of this is counted from the log alone, so every lane of every replica decides alike.

use gridlog_protocol::ShardId;
use gridlog_protocol::log_format::{
    BULK_BYTES, BULK_INTERVAL_MS, BULK_INTERVALS_TO_THE_LIMIT, GROWTH_PER_POSITION_BYTES,
    LEAST_BULK_INTERVAL_BYTES, LEAST_BYTES_PER_POSITION,
};
use gridlog_protocol::wire::value::{Batch, Command};
use serde::{Deserialize, Serialize};

/// An estimate of how much one shard's commands have grown it in the current interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BulkLimiter {
    interval: u64,
    growth_bytes: u64,
}

impl BulkLimiter {
    /// Counts the shard's part of a batch, and says whether its bulk commands may run.
    pub fn admit(&mut self, batch: &Batch, shard: ShardId, log_ms: u64, limit_bytes: u64) -> bool {
        let bytes: u64 =
            batch.records_for(shard).map(|shard_records| shard_records.commands.len() as u64).sum();
        if bytes == 0 {
            return true;
        }
        if self.interval != log_ms / BULK_INTERVAL_MS {
            *self = BulkLimiter { interval: log_ms / BULK_INTERVAL_MS, growth_bytes: 0 };
        }
        let allowed = (limit_bytes / BULK_INTERVALS_TO_THE_LIMIT).max(LEAST_BULK_INTERVAL_BYTES);
        let is_admitted = self.growth_bytes < allowed;
        let positions = u64::from(batch.width).min(bytes / LEAST_BYTES_PER_POSITION);
        self.growth_bytes += bytes + positions * GROWTH_PER_POSITION_BYTES;
        is_admitted
    }
}

#[inline]
pub(crate) fn is_bulk(command: &Command<'_>) -> bool {
    command.bytes.len() as u64 + u64::from(command.width) * GROWTH_PER_POSITION_BYTES > BULK_BYTES
}
