//! Reads that wait for a partition which a cross-partition transaction has locked.

use std::collections::BTreeMap;

use gridlog_protocol::wire::value::{Query, ReplyTo};
use gridlog_protocol::{PartitionId, Principal, Slot};

use crate::budget::shares::Shares;

/// No more than this many of one tenant's reads wait for one partition.
pub const MAX_WAITING_READS: usize = 1 << 13;

/// A lane's waiting reads, in one queue for each partition and tenant.
///
/// Invariant: no queue is empty, and `shares` counts the bytes of every queue against its tenant.
pub(crate) struct WaitingReads {
    queues: BTreeMap<(PartitionId, Principal), Queue>,
    shares: Shares,
}

struct Queue {
    /// The slot of the lock holder when the queue was last scanned. No read can become ready until
    /// that changes.
    locked_at: Slot,
    reads: Vec<WaitingRead>,
    bytes: usize,
}

pub(crate) struct WaitingRead {
    watermark: Slot,
    partition: PartitionId,
    principal: Principal,
    reply_to: ReplyTo,
    bytes: Vec<u8>,
}

impl WaitingReads {
    pub fn new(limit_bytes: usize) -> WaitingReads {
        WaitingReads { queues: BTreeMap::new(), shares: Shares::new(limit_bytes) }
    }

    /// Queues a read. Returns false if its tenant has used up its share of the memory, or has too
    /// many reads waiting for this partition.
    pub fn push(&mut self, query: &Query<'_>, watermark: Slot, locked_at: Slot) -> bool {
        let Query { partition, principal, reply_to, bytes } = *query;
        let queue = self.queues.get(&(partition, principal));
        let (count, queue_bytes) = queue.map_or((0, 0), |it| (it.reads.len(), it.bytes));
        if count >= MAX_WAITING_READS || !self.shares.has_room(principal, queue_bytes) {
            return false;
        }
        let empty = Queue { locked_at, reads: Vec::new(), bytes: 0 };
        let queue = self.queues.entry((partition, principal)).or_insert(empty);
        let read = WaitingRead { watermark, partition, principal, reply_to, bytes: bytes.to_vec() };
        queue.bytes += read.size_bytes();
        self.shares.add(principal, read.size_bytes());
        queue.reads.push(read);
        true
    }

    /// Removes the reads whose partitions have now run everything up to their watermarks.
    pub fn take_ready(
        &mut self,
        locked_at: impl Fn(PartitionId) -> Option<Slot>,
    ) -> Vec<WaitingRead> {
        let mut ready = Vec::new();
        self.queues.retain(|&(partition, principal), queue| {
            let locked_at = locked_at(partition).unwrap_or(Slot::MAX);
            if locked_at != queue.locked_at {
                queue.locked_at = locked_at;
                for read in queue.reads.extract_if(.., |read| read.watermark < locked_at) {
                    queue.bytes -= read.size_bytes();
                    self.shares.remove(principal, read.size_bytes());
                    ready.push(read);
                }
            }
            !queue.reads.is_empty()
        });
        ready
    }
}

impl WaitingRead {
    pub fn query(&self) -> Query<'_> {
        let WaitingRead { partition, principal, reply_to, .. } = *self;
        Query { partition, principal, reply_to, bytes: &self.bytes }
    }

    fn size_bytes(&self) -> usize {
        size_of::<WaitingRead>() + self.bytes.len()
    }
}
