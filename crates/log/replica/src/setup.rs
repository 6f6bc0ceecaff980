//! The configuration of an executor.

use std::sync::Arc;
use std::time::Duration;

use gridlog_execution::ReadLimits;
use gridlog_execution::budget::Cost;
use gridlog_protocol::{ClusterId, Membership, NodeId, ShardId};
use gridlog_storage::checkpoint::Owner;

#[derive(Clone, Debug)]
pub struct Setup {
    pub cluster: ClusterId,
    pub me: NodeId,
    pub shard: ShardId,
    /// The membership that the cluster was formatted with. An empty disk starts from it.
    pub first: Arc<Membership>,
    pub lanes: usize,
    pub tuning: Tuning,
}

impl Setup {
    pub(crate) fn owner(&self) -> Owner {
        Owner { cluster: self.cluster, shard: self.shard }
    }
}

/// Sizes and rates. They affect performance but not safety, and may differ between replicas.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A journal smaller than this triggers no checkpoint for being slow to replay, except by the next
    /// figure. It is also the unit for how much journal is kept for an absent peer.
    pub journal_floor_bytes: u64,
    /// Whether more journal is kept for an archive than for an absent peer, as far as the disk has room. It is
    /// off if the floor has been lowered, since that asks for small journals.
    pub outlasts_archiver_outages: bool,
    /// So that a small shard restarts quickly, a checkpoint is also due once one thread would have to
    /// replay this much and the journal is larger than the snapshots, or twice this much.
    pub quick_replay_bytes: u64,
    /// A partition is saved between checkpoints only once a restart would replay this much for it.
    pub busy_partition_bytes: u64,
    pub segment_bytes: u64,
    /// How many bytes of slots may wait for a slow disk before further slots are left out of the
    /// journal.
    pub backlog_bytes: usize,
    /// The journal leaves this much of the disk free, plus room to rewrite the largest file and for
    /// the snapshots [to grow](gridlog_storage::checkpoint::room_to_grow).
    pub reserve_bytes: u64,
    /// A partition that takes this much memory gets a file of its own.
    pub large_partition_bytes: u64,
    /// How much of the journal is sent to a peer, or replayed, at a time.
    pub page_bytes: u64,
    /// A load runs on at least this many threads, however few the lanes are. Checkpoints are frequent
    /// enough for so few.
    pub load_threads: usize,
    /// It runs on this many, if that is more.
    pub load_cores: usize,
    /// Lowers the priority of the calling thread, and of those that it starts.
    pub give_way: fn(),
    /// How much of a file is sent to a peer at a time.
    pub chunk_bytes: u32,
    /// The target size of a migration chunk, in memory. A chunk has at least one partition.
    pub migration_chunk_bytes: u64,
    /// How much of the log the lanes may buffer, in total, for partitions that are being imported.
    pub pending_backlog_bytes: usize,
    /// How fast a checkpoint writes, unless the journal is growing fast or the disk is filling up.
    pub checkpoint_bytes_per_second: u64,
    /// How much of the disk is read back, to find damage, each time that the checkpointer has
    /// nothing to write. In a node that is four times a second.
    pub scrub_bytes: u32,
    /// How many of those steps are left out between two passes, so that a small state is not read
    /// all the time.
    pub scrub_rest_steps: u32,
    /// How much memory the state may take. A checkpoint writes at full speed if copy-on-write could
    /// exceed it.
    pub state_limit_bytes: u64,
    /// Measures the process, so that copies made during a checkpoint can be bounded.
    pub resident_bytes: fn() -> u64,
    /// How much memory the change feed may take.
    pub feed_bytes: u64,
    /// The work after which a page of the change feed ends.
    pub feed_page_cost: Cost,
    /// How much memory answers and waiting reads may take.
    pub reads: ReadLimits,
    /// How long a lane's replies wait for those of the other lanes, so that they can share
    /// messages.
    pub reply_wait: Duration,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            journal_floor_bytes: 512 << 20,
            outlasts_archiver_outages: true,
            quick_replay_bytes: 32 << 20,
            busy_partition_bytes: 64 << 20,
            segment_bytes: 32 << 20,
            backlog_bytes: 128 << 20,
            reserve_bytes: 64 << 20,
            large_partition_bytes: 1 << 20,
            page_bytes: 1 << 20,
            load_threads: 4,
            load_cores: 0,
            give_way: || {},
            chunk_bytes: 256 << 10,
            migration_chunk_bytes: 64 << 20,
            pending_backlog_bytes: 512 << 20,
            checkpoint_bytes_per_second: 48 << 20,
            scrub_bytes: 1 << 20,
            scrub_rest_steps: 40,
            state_limit_bytes: u64::MAX,
            resident_bytes: || 0,
            feed_bytes: gridlog_execution::DEFAULT_FEED_BYTES,
            feed_page_cost: gridlog_execution::DEFAULT_FEED_PAGE_COST,
            reads: ReadLimits::default(),
            reply_wait: Duration::from_millis(1),
        }
    }
}

impl Tuning {
    /// Limits for tests, so small that a few hundred commands exercise every code path.
    pub fn tiny() -> Tuning {
        Tuning {
            journal_floor_bytes: 2048,
            outlasts_archiver_outages: false,
            segment_bytes: 1024,
            backlog_bytes: 32 << 10,
            reserve_bytes: 512,
            large_partition_bytes: 1024,
            page_bytes: 1024,
            load_threads: 2,
            chunk_bytes: 256,
            migration_chunk_bytes: 1024,
            pending_backlog_bytes: 1024,
            scrub_bytes: 4096,
            scrub_rest_steps: 0,
            feed_page_cost: 200,
            ..Tuning::default()
        }
    }
}
