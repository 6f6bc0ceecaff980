//! What a node says of itself to an operator.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::grid::Standing;
use crate::message::Progress;
use crate::{Ballot, Epoch, Slot};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub epoch: Epoch,
    /// Why the node is not doing its job, and what it is waiting for.
    pub waiting: Vec<String>,
    pub leader: Option<LeaderStatus>,
    pub acceptor: Option<AcceptorStatus>,
    pub replica: Option<ReplicaStatus>,
    /// How often each [`Note`](crate::Note) has been taken since the process started.
    pub counts: BTreeMap<String, u64>,
    /// Filled in by the driver.
    pub process: ProcessStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessStatus {
    pub pid: u32,
    pub uptime_ms: u64,
    pub cpu_ms: u64,
    /// The share of the last second that its busiest thread spent working.
    pub busy: f32,
    pub resident_bytes: u64,
    pub clients: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderStatus {
    pub leading: bool,
    pub ballot: Ballot,
    pub progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AcceptorStatus {
    pub standing: Standing,
    pub promised: Ballot,
    pub watermark: Slot,
    pub trimmed: Slot,
    pub votes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub serving: bool,
    /// It disagreed with its peers, and has stopped answering.
    pub diverged: bool,
    pub applied: Slot,
    pub durable: Slot,
    pub state_bytes: u64,
    /// The most recent marks, oldest first.
    pub marks: Vec<Mark>,
}

/// A replica's digests at a slot. All replicas of all shards take marks at the same slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub slot: Slot,
    /// Of everything that the shard has been sent.
    pub log: u64,
    /// The wrapping sum over its partitions, so that the sum over shards ignores placement.
    pub state: u64,
}
