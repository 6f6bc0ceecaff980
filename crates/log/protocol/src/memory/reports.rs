//! The replicas' reports of their memory, as replicated state.
//!
//! A report may reach the log late, twice, or after a newer one, and its author may have died. So
//! it is a statement of one replica's view at one log time, and never an instruction to the shard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Restriction;
pub use crate::log_format::REPORT_LIFETIME_MS;
use crate::{NodeId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryReport {
    pub shard: ShardId,
    pub replica: NodeId,
    /// The log time that the replica had reached. It orders the reports of one replica.
    pub measured_ms: u64,
    /// The replica's own limit. Its peers respect it too, so it holds while the replica is down.
    pub limit_bytes: u64,
    pub restriction: Restriction,
}

/// What the log has said of one shard's memory.
///
/// Invariants:
/// - A replica's report is only ever replaced by one that was measured later.
/// - Time alone lifts no restriction. While all of a shard's replicas are down, it stays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMemory {
    /// Every replica in the membership, with its newest report.
    replicas: BTreeMap<NodeId, Option<MemoryReport>>,
    /// The union of the restrictions in the reports that still count.
    in_force: Restriction,
}

impl ShardMemory {
    /// Whether the node is one of the shard's replicas.
    pub fn has_replica(&self, node: NodeId) -> bool {
        self.replicas.contains_key(&node)
    }

    #[inline]
    pub fn in_force(&self) -> &Restriction {
        &self.in_force
    }

    pub fn report_of(&self, replica: NodeId) -> Option<&MemoryReport> {
        self.replicas.get(&replica)?.as_ref()
    }

    pub fn reports(&self) -> impl Iterator<Item = &MemoryReport> {
        self.replicas.values().flatten()
    }

    /// The smallest limit that any replica has reported.
    pub fn smallest_limit_bytes(&self) -> Option<u64> {
        self.reports().map(|report| report.limit_bytes).min()
    }

    /// The same, but only once every replica has reported.
    pub fn agreed_limit_bytes(&self) -> Option<u64> {
        // `None` is the least of all.
        self.replicas.values().map(|it| it.as_ref().map(|report| report.limit_bytes)).min()?
    }

    /// Applies a report that was logged at the log time `now_ms`.
    pub fn apply(&mut self, report: MemoryReport, now_ms: u64) {
        let Some(newest) = self.replicas.get_mut(&report.replica) else { return };
        let is_newer = newest.as_ref().is_none_or(|it| it.measured_ms < report.measured_ms);
        if is_newer && now_ms.saturating_sub(report.measured_ms) <= REPORT_LIFETIME_MS {
            *newest = Some(report);
            self.add_up();
        }
    }

    /// Applies a change of membership. A replica that has left no longer restricts anything.
    pub fn set_replicas(&mut self, replicas: impl Iterator<Item = NodeId>) {
        let mut before = std::mem::take(&mut self.replicas);
        self.replicas = replicas.map(|id| (id, before.remove(&id).flatten())).collect();
        if before.values().any(Option::is_some) {
            self.add_up();
        }
    }

    /// Applies the log of release 0.1, which stopped a whole shard or none of it.
    pub fn set_as_in_release_0_1(&mut self, has_free_memory: bool) {
        self.in_force = if has_free_memory { Restriction::None } else { Restriction::All };
    }

    fn add_up(&mut self) {
        let newest_ms = self.reports().map(|report| report.measured_ms).max().unwrap_or(0);
        let current = self.reports().filter(|it| newest_ms - it.measured_ms <= REPORT_LIFETIME_MS);
        self.in_force = current.fold(Restriction::None, |all, it| all.union(&it.restriction));
    }
}
