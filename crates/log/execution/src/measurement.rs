//! What the lanes report of the memory that they hold.

use gridlog_protocol::client_memory::{self, Holdings};
use gridlog_protocol::memory::{ShardMemory, Usage};

/// The size of the state at the end of a round.
#[derive(Clone, Debug)]
pub struct Measurement {
    pub log_ms: u64,
    /// How many more positions the cluster's generation has.
    pub positions_left: u64,
    pub usage: Usage,
    /// What deletes may add. The accounts in `usage` include it, and its total does not.
    pub reserved_bytes: u64,
    pub clients: Box<ClientMemory>,
    /// The memory reports for this shard that were in the log at that point.
    pub logged: ShardMemory,
    /// Whether the replica should report its limit however large that is, to make room for more transactions.
    pub wants_limit: bool,
}

/// The memory that one or more lanes hold on behalf of clients.
#[derive(Clone, Debug, Default)]
pub struct ClientMemory {
    pub lanes: usize,
    pub holdings: Holdings,
    pub sessions: SessionTable,
}

impl ClientMemory {
    /// Adds the part of other lanes of the same replica.
    pub fn add(&mut self, other: ClientMemory) {
        self.lanes += other.lanes;
        self.holdings = client_memory::add_up(self.holdings.drain(..).chain(other.holdings));
    }
}

/// The state of the session table, which is the same on every lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionTable {
    pub open: u32,
    /// The limit in force, which is the smallest capacity that any replica has logged.
    pub capacity: u32,
    /// The capacity that the log records for this replica, if it is a member.
    pub own_capacity: Option<u32>,
    /// How many opens have been refused since the log began.
    pub refused: u64,
}
