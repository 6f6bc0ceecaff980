//! What an executor needs to know.

use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::{Membership, NodeId, ShardId};

#[derive(Clone, Debug)]
pub struct Setup {
    pub me: NodeId,
    pub shard: ShardId,
    /// The membership that the cluster was formatted with. An empty disk starts from it.
    pub first: Arc<Membership>,
    pub session_ttl: Duration,
    pub lanes: usize,
    pub tuning: Tuning,
}

/// Sizes and rates. Any are safe, and they may differ between replicas.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A compaction starts once the journal is as large as the images, and at least this large.
    pub journal_floor_bytes: u64,
    pub segment_bytes: u64,
    /// How much may wait for a slow disk before slots are left out of the journal.
    pub backlog_bytes: usize,
    /// The journal leaves this much of the disk free, and room for the largest file besides.
    pub reserve_bytes: u64,
    /// A partition that takes this much memory gets a file of its own.
    pub large_partition_bytes: u64,
    /// How much of the journal is sent to a peer, or replayed, at a time.
    pub page_bytes: u64,
    /// How much of a file is sent to a peer at a time.
    pub chunk_bytes: u32,
    /// How fast a compaction writes, unless the disk is filling up.
    pub compaction_bytes_per_second: u64,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            journal_floor_bytes: 512 << 20,
            segment_bytes: 32 << 20,
            backlog_bytes: 128 << 20,
            reserve_bytes: 64 << 20,
            large_partition_bytes: 1 << 20,
            page_bytes: 4 << 20,
            chunk_bytes: 256 << 10,
            compaction_bytes_per_second: 200 << 20,
        }
    }
}

impl Tuning {
    /// So small that a few hundred commands reach every path.
    pub fn tiny() -> Tuning {
        Tuning {
            journal_floor_bytes: 2048,
            segment_bytes: 1024,
            backlog_bytes: 32 << 10,
            reserve_bytes: 512,
            large_partition_bytes: 1024,
            page_bytes: 1024,
            chunk_bytes: 256,
            ..Tuning::default()
        }
    }
}
