//! Keeps each tenant's writes within the limit that a [lagging shard](crate::lagging_shard) has set.
//!
//! The excess is refused at once. The overload has lasted for long by then, and writes that waited in the
//! shard's flow would hold up its reads.

use std::collections::BTreeMap;

use gridlog_flow::Bucket;

use super::admission::{Bill, Resource};
use crate::timeouts::write_limit_period;
use crate::wire::frontend::Refusal;
use crate::{Context, Cost, NodeId, Principal, ShardId, Time};

/// A tenant may save up this many seconds' worth.
const BURST_SECS: f64 = 0.25;

#[derive(Default)]
pub(super) struct WriteLimits {
    /// The cost a second that each replica allows, and until when.
    limits: BTreeMap<(ShardId, NodeId), (Cost, Time)>,
    /// In seconds of cost. A tenant whose bucket is full needs no entry.
    credits: BTreeMap<(Principal, ShardId), Bucket>,
    next_sweep: Time,
}

impl WriteLimits {
    pub fn on_limit(&mut self, replica: NodeId, per_second: Cost, cx: &Context) {
        if let Some(shard) = cx.membership.nodes.get(&replica).and_then(|it| it.shard) {
            self.limits.insert((shard, replica), (per_second, cx.now + write_limit_period(cx)));
        }
    }

    /// The cluster's own writes always pass, since they may be moving work off the shard. So does what
    /// the service calls a renewal, since a lease must not end for the sake of the log's room.
    #[inline]
    pub fn admit(
        &mut self,
        tenant: Principal,
        command: &[u8],
        bill: &Bill,
        cx: &Context,
    ) -> Result<(), Refusal> {
        match self.limits.is_empty() || tenant.is_node() || (cx.is_renewal)(command) {
            true => Ok(()),
            false => self.charge(tenant, bill, cx),
        }
    }

    #[cold]
    fn charge(&mut self, tenant: Principal, bill: &Bill, cx: &Context) -> Result<(), Refusal> {
        self.limits.retain(|_, (_, until)| cx.now < *until);
        if cx.now >= self.next_sweep {
            self.credits.retain(|_, credit| !credit.is_full(cx.now));
            self.next_sweep = cx.now + write_limit_period(cx);
        }
        for &(resource, cost) in &bill.charges {
            let Resource::Shard(shard) = resource else { continue };
            let of_shard = self.limits.iter().filter(|((it, _), _)| *it == shard);
            let Some(rate) = of_shard.map(|(_, (limit, _))| *limit).min().map(Cost::as_secs) else {
                continue;
            };
            let full = Bucket::full(rate, rate * BURST_SECS, cx.now);
            let credit = self.credits.entry((tenant, shard)).or_insert(full);
            credit.resize(rate, rate * BURST_SECS, cx.now);
            if !credit.has_credit(cx.now) {
                return Err(Refusal::Overloaded);
            }
            credit.spend(cost.as_secs(), cx.now);
        }
        Ok(())
    }
}
