//! What a node says of itself to an operator.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::healing::HealerStatus;
use super::load::Loads;
use super::message::Progress;
use super::planner::PlannerStatus;
use crate::grid::Standing;
use crate::latency::{Histogram, Stalls};
use crate::{Ballot, Epoch, Formats, LogFormat, LogId, NodeId, PartitionId, Principal, Slot};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub epoch: Epoch,
    /// The log's format in that epoch, and those in which the node can serve.
    pub format: LogFormat,
    pub formats: Formats,
    /// The log that the node is in.
    pub log: Option<LogId>,
    /// Why the node is not doing its job, and what it is waiting for.
    pub waiting: Vec<String>,
    /// See [`Host::is_cut_off`](crate::Host::is_cut_off).
    pub is_cut_off: bool,
    pub leader: Option<LeaderStatus>,
    pub acceptor: Option<AcceptorStatus>,
    pub replica: Option<ReplicaStatus>,
    /// Present on the node that runs the service's planner.
    pub planner: Option<PlannerStatus>,
    /// Present on the leader, if healing is on.
    pub healer: Option<HealerStatus>,
    /// How often each [`Note`](crate::Note) has been taken since the process started.
    pub counts: BTreeMap<String, u64>,
    /// How long each [`Stage`](crate::Stage) has taken since the process started.
    pub latencies: BTreeMap<String, Histogram>,
    /// For each peer that it pings, how much later it usually answers than the best of those that do
    /// the same job. An entry for the node itself says how late its own timers usually fire.
    pub lateness: Vec<(NodeId, Duration)>,
    pub stalls: Stalls,
    /// Filled in by the driver.
    pub process: ProcessStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessStatus {
    /// The release of gridlog that it runs.
    pub version: String,
    pub pid: u32,
    pub uptime_ms: u64,
    pub cpu_ms: u64,
    /// The share of the last second that its busiest thread spent working.
    pub busy: f32,
    pub resident_bytes: u64,
    pub clients: u32,
    /// When its certificate expires, in seconds since 1970.
    pub certificate_expiry_s: Option<u64>,
    /// The same for the authority that signed the certificate.
    pub authority_expiry_s: Option<u64>,
    /// When it was last told of a finished backup, in seconds since 1970.
    pub last_backup_s: Option<u64>,
    /// The names that its `ca.pem` revokes.
    pub revoked: RevokedNames,
    /// The requests of the last [`RECENT_SECONDS`].
    pub recent_requests: RequestCounts,
    /// The nodes that it has a link with, but has not heard from for [`SILENT_SECONDS`].
    pub silent_peers: Vec<NodeId>,
    /// Its uptime when it last heard from each server.
    pub heard_at_ms: BTreeMap<NodeId, u64>,
    /// Its uptime when its acceptor last finished a sync.
    pub synced_at_ms: Option<u64>,
}

/// What a `ca.pem` revokes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "ListSummary", into = "ListSummary")]
pub enum RevokedNames {
    Listed(ListSummary),
    /// The file is refused because of this line, which counts from 1.
    RefusedAt(u32),
    /// The file lacks a revocation or a grant that an earlier file had, and that the process still applies.
    Incomplete,
}

/// Stands for a list of revoked names without showing them. A longer list is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListSummary {
    pub count: u32,
    /// It is 0 for an empty list.
    pub hash: u32,
}

impl RevokedNames {
    pub fn list(self) -> Option<ListSummary> {
        match self {
            RevokedNames::Listed(list) => Some(list),
            RevokedNames::RefusedAt(_) | RevokedNames::Incomplete => None,
        }
    }
}

impl Default for RevokedNames {
    fn default() -> RevokedNames {
        RevokedNames::Listed(ListSummary::default())
    }
}

/// Release 0.3 reads every node's status, and knows only lists. So a refused file travels as an empty
/// list with its line for a hash, which that release takes for a list that differs from every other.
/// An incomplete file travels in the same way, with a line that no file has.
impl From<RevokedNames> for ListSummary {
    fn from(names: RevokedNames) -> ListSummary {
        match names {
            RevokedNames::Listed(list) => list,
            RevokedNames::RefusedAt(line) => ListSummary { count: 0, hash: line },
            RevokedNames::Incomplete => ListSummary { count: 0, hash: u32::MAX },
        }
    }
}

impl From<ListSummary> for RevokedNames {
    fn from(sent: ListSummary) -> RevokedNames {
        match sent {
            ListSummary { count: 0, hash: u32::MAX } => RevokedNames::Incomplete,
            ListSummary { count: 0, hash: line @ 1.. } => RevokedNames::RefusedAt(line),
            list => RevokedNames::Listed(list),
        }
    }
}

pub const RECENT_SECONDS: u32 = 10;
pub const SILENT_SECONDS: u32 = 5;

/// A batcher counts a request as received, and the batcher or a replica may count it as refused. So
/// only the sums over all nodes can be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    pub received: u64,
    pub refused: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderStatus {
    pub leading: bool,
    /// It has proposed a change of membership, and does not know yet whether that was chosen.
    pub is_change_undecided: bool,
    pub ballot: Ballot,
    pub progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AcceptorStatus {
    pub standing: Standing,
    /// The log that its votes belong to.
    pub log: Option<LogId>,
    pub promised: Ballot,
    pub watermark: Slot,
    pub trimmed: Slot,
    pub votes: u64,
    pub is_disk_full: bool,
    /// The acceptors that it knows to have taken part in an election. None of them may be formatted.
    pub acceptors_seen: Vec<NodeId>,
    /// How long its last sync took, or the present one has taken so far if that is longer.
    pub disk_delay: Duration,
    /// Its disk may name partners, without which a plain word for that disk does not count.
    pub has_partners: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub serving: bool,
    /// It disagreed with its peers, and has stopped answering.
    pub diverged: bool,
    /// The log that its state comes from.
    pub log: Option<LogId>,
    /// Its state comes from another log than the cluster's, so it has stopped.
    pub of_another_log: bool,
    /// It is reading its disk, or copying a peer's files over its own, so the slots below say nothing
    /// of what it holds.
    pub is_loading: bool,
    /// Its disk could not be loaded, and may still hold slots that no other has.
    pub is_damaged: bool,
    /// Its journal has slots after `applied`, which damage or a gap keeps it from replaying.
    pub is_cut_short: bool,
    /// The highest slot that it knows to be chosen.
    pub known: Slot,
    pub applied: Slot,
    /// While it is catching up and gaining: how long the present stage will take at its recent pace.
    pub time_left: Option<Duration>,
    pub durable: Slot,
    /// As `durable`, but also for a replica of another log, which counts as no copy of this one.
    pub on_disk: Slot,
    /// Its queueing delay, as it reports it to batchers.
    pub backlog: Duration,
    pub state_bytes: u64,
    /// The limit that its shard goes by. It may be that of a smaller replica, even one that is down.
    pub state_limit_bytes: u64,
    /// How many positions the cluster's [`Generation`](crate::Generation) has left, once the state
    /// has been measured.
    pub positions_left: Option<u64>,
    /// The log has stopped some of its shard's state from growing. See [`crate::memory`].
    pub is_shard_full: bool,
    /// The most recent state hashes, oldest first.
    #[serde(rename = "marks")]
    pub state_hashes: Vec<StateHash>,
    pub weights: Weights,
    pub loads: Loads,
    pub tenants: TenantUsage,
    /// How long ago it last finished saving its journal, which it does several times a second.
    pub disk_delay: Duration,
    /// For how long its next slot has been overdue. Even an idle leader keeps filling slots.
    pub starved_for: Duration,
}

/// What a replica holds on behalf of clients. See [`crate::client_memory`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TenantUsage {
    pub sessions: u32,
    pub session_capacity: u32,
    /// Since the log began.
    pub sessions_refused: u64,
    /// The memory of stored results and queued commands.
    pub result_bytes: u64,
    /// The tenants that hold more than their share of that.
    pub over_budget: Vec<Principal>,
}

/// The size and load of a replica's partitions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weights {
    /// The largest and the busiest partitions.
    pub heaviest: Vec<(PartitionId, Weight)>,
    pub rest: Weight,
    /// The partitions that [have routes](crate::StateMachine::has_routes).
    pub with_routes: Vec<PartitionId>,
    /// How many measurements this process has taken.
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight {
    pub bytes: u64,
    /// The recent rate of commands and reads, per second.
    pub ops: u64,
}

impl std::iter::Sum for Weight {
    fn sum<I: Iterator<Item = Weight>>(weights: I) -> Weight {
        let add = |a: Weight, b: Weight| Weight { bytes: a.bytes + b.bytes, ops: a.ops + b.ops };
        weights.fold(Weight::default(), add)
    }
}

/// A replica's hashes at a slot. All replicas of all shards take them at the same slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateHash {
    pub slot: Slot,
    /// The hash of all the records that the shard has been sent, plus those of the stored results and
    /// queued commands that they have left.
    pub log: u64,
    /// The wrapping sum of its partitions' hashes. The sum over all shards is therefore independent
    /// of the placement.
    pub state: u64,
}

impl StateHash {
    /// A replica's hash, from the parts that all its lanes took at one slot.
    pub fn sum(parts: &[StateHash]) -> StateHash {
        let sum = |of: fn(&StateHash) -> u64| parts.iter().map(of).fold(0, u64::wrapping_add);
        StateHash { slot: parts[0].slot, log: sum(|it| it.log), state: sum(|it| it.state) }
    }
}
