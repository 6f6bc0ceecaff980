//! Admission: whether a request goes on at once, waits for credit, or is refused.
//!
//! The batcher keeps a [`Flow`] for each tenant and resource, and obeys the resources' grants. It
//! sets no rate of its own. A request waits in one flow only, and is charged to all of its resources
//! when it is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gridlog_flow::{Cost, Flow, Shares};
use smallvec::SmallVec;

use crate::wire::frontend::Refusal;
use crate::wire::grant::{Grant, Usage};
use crate::{ConnId, NodeId, PartitionId, Principal, ShardId, Time};

/// For the requests that all tenants have waiting. One tenant may take half.
const MAX_HELD_BYTES: usize = 64 << 20;
/// About what a waiting request takes, apart from its own bytes.
const HELD_OVERHEAD_BYTES: usize = 96;
/// A flow that has been idle for this long is no longer reported.
const IDLE_FLOW: Duration = Duration::from_secs(1);

/// Something that serves requests in order, and grants rates when it has a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Resource {
    Log,
    Shard(ShardId),
}

/// The requests of one flow take turns by line, so a busy partition does not delay a quiet one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Line {
    Reads(PartitionId),
    /// Logged reads count as writes.
    Writes(PartitionId),
    Sessions,
}

/// What a request will cost. Invariant: the first charge is to the resource that it reaches first.
pub(super) struct Bill {
    pub line: Line,
    pub charges: SmallVec<[(Resource, Cost); 4]>,
}

/// A request that waits for credit, as its client encoded it.
pub(super) struct Held {
    pub conn: ConnId,
    pub request: Box<[u8]>,
}

/// Invariant: `holding` names exactly the flows that have requests waiting.
#[derive(Default)]
pub(super) struct Admission {
    /// Each tenant's flows, by [`Resource::index`].
    tenants: BTreeMap<Principal, Vec<Tracked>>,
    holding: BTreeSet<(Principal, Resource)>,
    held_bytes: Shares<Principal>,
    /// The latest grant of each proxy leader and replica that has a queue.
    grants: BTreeMap<NodeId, Grant>,
    /// For each resource whose grant is in force, the rate of a tenant that the grant does not name.
    default_rates: BTreeMap<Resource, f64>,
    reported: BTreeMap<Resource, Time>,
}

#[derive(Default)]
struct Tracked {
    flow: Flow<Line, Held>,
    last_used: Option<Time>,
}

impl Resource {
    #[inline]
    fn index(self) -> usize {
        match self {
            Resource::Log => 0,
            Resource::Shard(shard) => 1 + usize::from(shard.0),
        }
    }

    fn at(index: usize) -> Resource {
        index.checked_sub(1).map_or(Resource::Log, |shard| Resource::Shard(ShardId(shard as u16)))
    }
}

impl Held {
    fn size_bytes(&self) -> usize {
        HELD_OVERHEAD_BYTES + self.request.len()
    }
}

impl Admission {
    /// Whether every resource on the bill has credit for the tenant, and nothing is ahead in line.
    #[inline]
    pub fn is_open(&mut self, tenant: Principal, bill: &Bill, now: Time) -> bool {
        let is_unlimited = self.default_rates.is_empty() && self.holding.is_empty();
        is_unlimited || bill.charges.iter().all(|&(to, _)| self.flow(tenant, to, now).is_open(now))
    }

    #[inline]
    pub fn charge(&mut self, tenant: Principal, charges: &[(Resource, Cost)], now: Time) {
        charges.iter().for_each(|&(to, cost)| self.flow(tenant, to, now).on_sent(cost, now));
    }

    /// Keeps a request in the flow where it would wait longest, unless it must be refused.
    pub fn hold(
        &mut self,
        tenant: Principal,
        bill: &Bill,
        (conn, request): (ConnId, &[u8]),
        now: Time,
    ) -> Result<(), Refusal> {
        let wait = |&(to, _): &(Resource, Cost)| self.flow(tenant, to, now).wait(now);
        let slowest = bill.charges.iter().copied().rev().max_by_key(wait);
        let (resource, cost) = slowest.expect("every request needs a resource");
        let has_room = self.held_bytes.has_room(tenant, MAX_HELD_BYTES);
        let flow = self.flow(tenant, resource, now);
        if !has_room || flow.must_refuse(bill.line, now) {
            flow.on_refused(cost);
            return Err(Refusal::Overloaded);
        }
        let held = Held { conn, request: request.into() };
        let bytes = held.size_bytes();
        flow.hold(bill.line, cost, held, now);
        self.held_bytes.add(tenant, bytes);
        self.holding.insert((tenant, resource));
        Ok(())
    }

    pub fn holding(&self) -> Vec<(Principal, Resource)> {
        self.holding.iter().copied().collect()
    }

    /// The flow's next request, if there is credit and its line `is_ready`.
    pub fn release(
        &mut self,
        (tenant, resource): (Principal, Resource),
        is_ready: impl FnMut(Line) -> bool,
        now: Time,
    ) -> Option<Held> {
        let held = self.flow(tenant, resource, now).release(is_ready, now)?;
        self.on_taken(tenant, resource, &held, now);
        Some(held)
    }

    /// The requests that have waited too long in an overload.
    pub fn shed(&mut self, now: Time) -> Vec<Held> {
        let mut all = Vec::new();
        for (tenant, resource) in self.holding() {
            for held in self.flow(tenant, resource, now).shed(now) {
                self.on_taken(tenant, resource, &held, now);
                all.push(held);
            }
        }
        all
    }

    /// When a request that is waiting will next have credit.
    pub fn ready_at(&self, now: Time) -> Option<Time> {
        let flows = self.holding.iter().map(|(tenant, to)| &self.tenants[tenant][to.index()].flow);
        flows.map(|flow| flow.ready_at(now)).min()
    }

    /// What each tenant has asked of the resource since the last report.
    pub fn report(&mut self, resource: Resource, now: Time) -> Vec<Usage> {
        let interval = now.since(self.reported.insert(resource, now).unwrap_or_default());
        let mut all = Vec::new();
        self.tenants.retain(|&tenant, flows| {
            if let Some(Tracked { flow, last_used }) = flows.get_mut(resource.index()) {
                let before = last_used.filter(|&at| now.since(at) < IDLE_FLOW);
                *last_used = if flow.is_idle() { before } else { Some(now) };
                let usage = flow.report(tenant, interval);
                all.extend(last_used.map(|_| usage));
            }
            flows.iter().any(|it| it.last_used.is_some() || !it.flow.is_idle())
        });
        all
    }

    /// Takes a node's answer to a report.
    pub fn on_grant(&mut self, from: NodeId, grant: Option<Grant>) {
        match grant {
            Some(grant) => self.grants.insert(from, grant),
            None => self.grants.remove(&from),
        };
    }

    /// Several nodes stand for each resource, and the most generous grant among them holds. A node that
    /// is slow, or that has been given little of the work, understates what the others can do.
    pub fn obey(&mut self, resource: Resource, nodes: impl Iterator<Item = NodeId>, now: Time) {
        let grants: Option<Vec<_>> = nodes.map(|node| self.grants.get(&node)).collect();
        let best = grants.into_iter().flatten().max_by(|a, b| a.others.total_cmp(&b.others));
        self.set_rates(resource, best.cloned(), now);
    }

    /// Lifts every limit, since the resources that set them may be gone.
    pub fn on_membership(&mut self, now: Time) {
        self.grants.clear();
        for resource in self.default_rates.keys().copied().collect::<Vec<_>>() {
            self.set_rates(resource, None, now);
        }
    }

    fn set_rates(&mut self, resource: Resource, grant: Option<Grant>, now: Time) {
        let default_rate = grant.as_ref().map(|grant| f64::from(grant.others));
        match default_rate {
            Some(rate) => _ = self.default_rates.insert(resource, rate),
            None if self.default_rates.remove(&resource).is_none() => return,
            None => {}
        }
        let named: BTreeMap<_, _> = grant.into_iter().flat_map(|grant| grant.rates).collect();
        for (tenant, flows) in &mut self.tenants {
            if let Some(Tracked { flow, .. }) = flows.get_mut(resource.index()) {
                flow.set_rate(named.get(tenant).map(|&rate| rate.into()).or(default_rate), now);
            }
        }
    }

    fn on_taken(&mut self, tenant: Principal, resource: Resource, held: &Held, now: Time) {
        self.held_bytes.remove(tenant, held.size_bytes());
        if !self.flow(tenant, resource, now).is_holding() {
            self.holding.remove(&(tenant, resource));
        }
    }

    #[inline]
    fn flow(&mut self, tenant: Principal, resource: Resource, now: Time) -> &mut Flow<Line, Held> {
        let flows = self.tenants.entry(tenant).or_default();
        while flows.len() <= resource.index() {
            let mut new = Tracked::default();
            new.flow.set_rate(self.default_rates.get(&Resource::at(flows.len())).copied(), now);
            flows.push(new);
        }
        &mut flows[resource.index()].flow
    }
}
