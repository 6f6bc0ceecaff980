//! Refuses cross-partition transactions for partitions whose lock queues stay long.
//!
//! Replicas name those partitions in their pongs. Nothing else is refused on their account, since
//! one tenant can keep a queue long at very little cost, and the shard's lanes are idle meanwhile.

use std::collections::BTreeMap;

use crate::wire::frontend::Refusal;
use crate::{Context, NodeId, PartitionId, Time};

/// A report lapses after this many timeouts, in case its replica has died.
const REPORT_LIFETIME_IN_TIMEOUTS: u32 = 4;

#[derive(Default)]
pub(super) struct LockQueues {
    /// Each replica's latest report, if it names any partition.
    reports: BTreeMap<NodeId, Report>,
}

struct Report {
    /// Sorted.
    partitions: Vec<PartitionId>,
    lapses: Time,
}

impl LockQueues {
    pub fn admit(&self, partitions: &[PartitionId], cx: &Context) -> Result<(), Refusal> {
        let names_any = |report: &Report| {
            cx.now < report.lapses
                && partitions.iter().any(|it| report.partitions.binary_search(it).is_ok())
        };
        if self.reports.values().any(names_any) { Err(Refusal::Overloaded) } else { Ok(()) }
    }

    pub fn on_report(&mut self, from: NodeId, mut partitions: Vec<PartitionId>, cx: &Context) {
        self.reports.retain(|&replica, report| replica != from && cx.now < report.lapses);
        if !partitions.is_empty() {
            partitions.sort_unstable();
            let lapses = cx.now + cx.patience() * REPORT_LIFETIME_IN_TIMEOUTS;
            self.reports.insert(from, Report { partitions, lapses });
        }
    }
}
