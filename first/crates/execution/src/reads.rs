//! Reads that wait for a held partition.

use std::collections::BTreeMap;

use gridlog_protocol::value::{Query, ReplyTo};
use gridlog_protocol::{PartitionId, Slot};

/// No more reads than this wait for one partition.
pub const MAX_WAITING_READS: usize = 1 << 13;
/// Nor more than this for all of a lane's. Reads are not state, so this bound may be a lane's own.
const MAX_WAITING_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct WaitingReads {
    lines: BTreeMap<PartitionId, Line>,
    bytes: usize,
}

struct Line {
    /// The slot of the command that held the partition when the line was last looked at.
    held_at: Slot,
    reads: Vec<WaitingRead>,
}

pub(crate) struct WaitingRead {
    watermark: Slot,
    partition: PartitionId,
    reply_to: ReplyTo,
    bytes: Vec<u8>,
}

impl WaitingReads {
    /// Returns false if there is no room.
    pub fn push(&mut self, query: &Query<'_>, watermark: Slot, held_at: Slot) -> bool {
        let Query { partition, reply_to, bytes } = *query;
        let line = self.lines.entry(partition).or_insert(Line { held_at, reads: Vec::new() });
        let has_room = line.reads.len() < MAX_WAITING_READS && self.bytes < MAX_WAITING_BYTES;
        if has_room {
            let read = WaitingRead { watermark, partition, reply_to, bytes: bytes.to_vec() };
            self.bytes += read.size_bytes();
            line.reads.push(read);
        }
        has_room
    }

    /// Removes the reads whose partitions have now run everything up to their watermarks.
    pub fn take_ready(
        &mut self,
        held_at: impl Fn(PartitionId) -> Option<Slot>,
    ) -> Vec<WaitingRead> {
        let mut ready = Vec::new();
        self.lines.retain(|&partition, line| {
            let held_at = held_at(partition).unwrap_or(Slot::MAX);
            if held_at != line.held_at {
                line.held_at = held_at;
                ready.extend(line.reads.extract_if(.., |read| read.watermark < held_at));
            }
            !line.reads.is_empty()
        });
        self.bytes -= ready.iter().map(WaitingRead::size_bytes).sum::<usize>();
        ready
    }
}

impl WaitingRead {
    pub fn query(&self) -> Query<'_> {
        Query { partition: self.partition, reply_to: self.reply_to, bytes: &self.bytes }
    }

    pub fn watermark(&self) -> Slot {
        self.watermark
    }

    fn size_bytes(&self) -> usize {
        size_of::<WaitingRead>() + self.bytes.len()
    }
}
