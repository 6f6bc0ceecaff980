//! Refuses the writes of tenants that hold more than their share of a replica's memory.
//!
//! A replica cannot refuse them itself. What it measures depends on when it last swept and on its
//! own memory limit, and replicas must agree. So it names the tenants in its pongs, and the batcher
//! keeps their writes out of the log. That also makes the refusal definite, which no replica's is.
//!
//! A client frees its results by raising its floor, which it cannot do until its oldest write is
//! done. So that write is let through, after a [`Broadcast::Reserve`] record
//! which limits each session to one such result.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_flow::Bucket;

use super::writes::Writes;

use crate::price::MOST_BYTES_PER_WRITE;
use crate::wire::frontend::{REMEMBERED_WRITES, Refusal};
use crate::wire::value::{Broadcast, Command};
use crate::{Context, NodeId, Note, Principal, Route, Seq, ShardId, Time};

/// A silent replica's report lapses once a peer has answered this much later. While the whole shard
/// is silent its reports stand, so that an outage gives no tenant a fresh start.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

/// Every shard sees each reservation, and each leaves garbage until the next sweep. So oldest writes
/// are paced: for each tenant and shard, 2,500 small ones a second, and fewer if they are large.
/// All tenants together get only as many in a second as the replica has room for.
const OLDEST_WRITES_PER_SECOND: f64 = 2500.0;
const SMALL_WRITE_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct OverBudget {
    /// Only those that name somebody.
    reports: BTreeMap<NodeId, Report>,
    /// Whoever some report names, with its credit for oldest writes.
    tenants: BTreeMap<(ShardId, Principal), Bucket>,
}

struct Report {
    shard: ShardId,
    tenants: Vec<Principal>,
    /// For each of them.
    oldest_writes_per_second: f64,
    heard: Time,
}

/// Whether a write's floor lets replicas keep less than they would for a caller that gives none.
/// Only such a write renews its session if it is refused. Any other would keep alive the very
/// results for which it was refused, for as long as its caller retried.
pub(super) fn gives_up_results(seq: Seq, floor: Seq) -> bool {
    floor == seq || floor.0 > seq.0.saturating_sub(REMEMBERED_WRITES as u64).max(1)
}

impl OverBudget {
    /// Lets a write through or refuses it. One that is let through must go into `writes` next, so
    /// that it is in the same batch as its reservation.
    #[inline]
    pub fn admit(
        &mut self,
        route: &Route,
        command: &Command<'_>,
        writes: &mut Writes,

        cx: &mut Context,
    ) -> Result<(), Refusal> {
        if self.tenants.is_empty() {
            return Ok(());
        }
        let Command { principal, client, seq, floor, bytes, .. } = *command;
        let (partition, placement) = (route.first(), &cx.membership.placement);
        let mut keys = route.partitions().iter().map(|&it| (placement.shard_of(it), principal));
        let key = keys.find(|key| self.tenants.contains_key(key));
        let Some(credit) = key.and_then(|key| self.tenants.get_mut(&key)) else {
            return Ok(());
        };
        if floor != seq || !credit.has_credit(cx.now) {
            cx.note(Note::WritesRefusedForResults);
            return Err(Refusal::TooManyResults);
        }
        credit.spend((1 + bytes.len() / SMALL_WRITE_BYTES) as f64, cx.now);
        cx.note(Note::OldestWritesReserved);
        writes.push_broadcast(&Broadcast::Reserve { principal, client, seq, partition });

        Ok(())
    }

    pub fn on_report(
        &mut self,
        from: NodeId,
        tenants: Vec<Principal>,
        room_bytes: Option<u64>,
        cx: &Context,
    ) {
        if tenants.is_empty() && self.reports.is_empty() {
            return;
        }
        let Some(shard) = cx.membership.nodes.get(&from).and_then(|it| it.shard) else { return };
        let now = cx.now;
        let writes = (room_bytes.unwrap_or(u64::MAX) / MOST_BYTES_PER_WRITE).max(1) as f64;
        let oldest_writes_per_second = OLDEST_WRITES_PER_SECOND.min(writes / tenants.len() as f64);
        self.reports.insert(from, Report { shard, tenants, oldest_writes_per_second, heard: now });
        self.keep_reports(now, |_, report| {
            let has_lapsed = report.shard == shard && now.since(report.heard) > REPORT_LIFETIME;
            !report.tenants.is_empty() && !has_lapsed
        });
    }

    /// Forgets the reports of shards that are gone.
    pub fn on_membership(&mut self, cx: &Context) {
        self.keep_reports(cx.now, |_, report| !cx.membership.placement.is_vacant(report.shard));
    }

    fn keep_reports(&mut self, now: Time, keep: impl FnMut(&NodeId, &mut Report) -> bool) {
        self.reports.retain(keep);
        let mut rates = BTreeMap::<_, f64>::new();
        for report in self.reports.values() {
            for &tenant in &report.tenants {
                let rate = rates.entry((report.shard, tenant)).or_insert(f64::MAX);
                *rate = rate.min(report.oldest_writes_per_second);
            }
        }
        let credit = |(key, rate): (_, f64)| {
            let fresh = Bucket::full(rate, rate / 10.0, now);
            let mut credit = self.tenants.get(&key).copied().unwrap_or(fresh);
            credit.resize(rate, rate / 10.0, now);
            (key, credit)
        };
        self.tenants = rates.into_iter().map(credit).collect();
    }
}
