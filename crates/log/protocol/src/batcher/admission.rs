//! Admission: whether a request goes on at once, waits for room in a window, or is refused.
//!
//! The batcher keeps a [`Flow`] for each tenant and resource, and obeys the resources' grants. It
//! sets no limit of its own. A request waits in one flow only, and counts against all of its resources
//! from when it is sent until each has finished it.
//!
//! The log has finished a request when its batch is logged. A replica answers clients through an
//! unbatcher, so the batcher learns what a shard has finished from the backlog in its replicas' pongs.
//!
//! A window bounds time, so the slower the log is, the more it holds. But a replica can react only to
//! the writes that it has seen. So the log's windows together are also kept within what replicas have
//! memory for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use gridlog_flow::{Cost, Flow, Shares, Window, fair_level};
use smallvec::SmallVec;

use crate::wire::frontend::Refusal;
use crate::wire::grant::{Grant, Unfinished, Usage};
use crate::{ConnId, NodeId, PartitionId, Principal, ShardId, Time, price};

/// For the requests that all tenants have waiting. One tenant may take half.
const MAX_HELD_BYTES: usize = 64 << 20;
/// About what a waiting request takes, apart from its own bytes.
const HELD_OVERHEAD_BYTES: usize = 96;
/// A flow that has been idle for this long is no longer reported. A replica's room counts as long.
const IDLE_FLOW: Duration = Duration::from_secs(1);

const KEPT: &str = "a tenant with work in flight is kept";

/// Something that serves requests in order, and grants windows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Resource {
    Log,
    Shard(ShardId),
}

/// The requests of one flow take turns by their first partition, so a busy partition does not delay a
/// quiet one. Reads and writes share a line, so that an overload does not change their proportion.
/// Requests about sessions have no partition.
type Line = Option<PartitionId>;

/// The way that a request takes to its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    Read,
    /// Through the log, and then to this shard among others. Logged reads go this way too.
    Logged(ShardId),
}

/// For how long work is in flight before and after a resource sees it.
#[derive(Clone, Copy, Default)]
pub(super) struct Transit {
    pub of_read: Duration,
    pub of_write: Duration,
}

/// What a request will cost. Invariant: the first charge is to the resource that it reaches first.
pub(super) struct Bill {
    pub line: Line,
    pub way: Way,
    pub charges: SmallVec<[(Resource, Cost); 4]>,
}

/// A request that waits for room, as its client encoded it.
pub(super) struct Held {
    pub conn: ConnId,
    pub request: Box<[u8]>,
    way: Way,
}

/// Invariant: `holding` names exactly the flows that have requests waiting.
#[derive(Default)]
pub(super) struct Admission {
    /// Each tenant's flows, by [`Resource::index`].
    tenants: BTreeMap<Principal, Vec<Tracked>>,
    /// By [`Resource::index`].
    resources: Vec<Outlet>,
    holding: BTreeSet<(Principal, Resource)>,
    held_bytes: Shares<Principal>,
    /// The latest grant of each proxy leader and replica. One node may be both.
    grants: BTreeMap<(Resource, NodeId), Grant>,
    /// The memory that each replica has for this batcher's unlogged writes, and when it said so.
    rooms: BTreeMap<NodeId, (u64, Time)>,
    /// When any replica last spoke of its room. A room lapses only while other replicas are heard.
    last_room_report: Time,
}

#[derive(Default)]
struct Tracked {
    flow: Flow<Line, Held>,
    last_used: Option<Time>,
    mix: Mix,
}

/// The cost of what a flow has lately sent, and of the part of it that went through the log.
#[derive(Default)]
struct Mix {
    all_secs: f64,
    logged_secs: f64,
}

impl Mix {
    #[inline]
    fn add(&mut self, way: Way, cost: Cost) {
        self.all_secs += cost.as_secs();
        self.logged_secs += if way == Way::Read { 0.0 } else { cost.as_secs() };
    }

    /// Keeps no more than a window's worth.
    fn fade(&mut self, window: Cost) {
        let kept = (window.as_secs() / self.all_secs).min(1.0);
        (self.all_secs, self.logged_secs) = (self.all_secs * kept, self.logged_secs * kept);
    }

    fn logged_share(&self) -> f64 {
        if self.all_secs > 0.0 { (self.logged_secs / self.all_secs).min(1.0) } else { 1.0 }
    }
}

/// What the batcher knows of one resource, for all tenants together.
#[derive(Default)]
struct Outlet {
    /// Invariant: a tenant's costs in these three add up to what its flow has in flight.
    ///
    /// The log's writes are marked with the number of their batch. All else is marked with the time at
    /// which it got here.
    writes: InFlight,
    reads_awaiting_watermark: InFlight,
    reads_by_replica: BTreeMap<NodeId, InFlight>,
    /// The window of a tenant that the grant in force does not name.
    default_window: Option<Window>,
    reported: Time,
    /// Whether a flow has been [pressed](Flow::is_pressed) since the last report.
    is_pressed: bool,
}

/// Work that has been sent and not finished, in the order of its marks.
#[derive(Default)]
struct InFlight(VecDeque<(u64, Principal, Cost)>);

impl InFlight {
    #[inline]
    fn push(&mut self, mark: u64, tenant: Principal, cost: Cost) {
        match self.0.back_mut() {
            Some(last) if (last.0, last.1) == (mark, tenant) => last.2 += cost,
            _ => self.0.push_back((mark, tenant, cost)),
        }
    }

    fn take(&mut self, marks: Range<u64>) -> impl Iterator<Item = (Principal, Cost)> {
        let [start, end] =
            [marks.start, marks.end].map(|mark| self.0.partition_point(|it| it.0 < mark));
        self.0.drain(start..end).map(|(_, tenant, cost)| (tenant, cost))
    }
}

impl Resource {
    #[inline]
    fn index(self) -> usize {
        match self {
            Resource::Log => 0,
            Resource::Shard(shard) => 1 + usize::from(shard.0),
        }
    }
}

impl Way {
    /// The other resource that a request must have room in, while it waits for this one.
    fn other_than(self, resource: Resource) -> Option<Resource> {
        match (self, resource) {
            (Way::Read, _) => None,
            (Way::Logged(_), Resource::Shard(_)) => Some(Resource::Log),
            (Way::Logged(shard), Resource::Log) => Some(Resource::Shard(shard)),
        }
    }
}

impl Transit {
    /// The mean for a flow of which this share is writes.
    fn mean(self, logged_share: f64) -> Duration {
        self.of_write.mul_f64(logged_share) + self.of_read.mul_f64(1.0 - logged_share)
    }
}

impl Held {
    fn size_bytes(&self) -> usize {
        HELD_OVERHEAD_BYTES + self.request.len()
    }
}

impl Admission {
    /// Whether every resource on the bill has room for the tenant, and nothing is ahead in line.
    #[inline]
    pub fn is_open(&self, tenant: Principal, bill: &Bill) -> bool {
        let flows = self.tenants.get(&tenant).map_or(&[][..], Vec::as_slice);
        bill.charges.iter().all(|(to, _)| flows.get(to.index()).is_none_or(|it| it.flow.is_open()))
    }

    /// Counts a request that has been sent on. A write has gone into the batch with this number.
    #[inline]
    pub fn charge(&mut self, tenant: Principal, bill: &Bill, batch: u64, now: Time) {
        // An entry costs more than a search.
        let flows = match self.tenants.get_mut(&tenant) {
            Some(flows) => flows,
            None => self.tenants.entry(tenant).or_default(),
        };
        for &(resource, cost) in &bill.charges {
            let (Tracked { flow, mix, .. }, outlet) = tracked(flows, &mut self.resources, resource);
            flow.on_sent(cost);
            mix.add(bill.way, cost);
            outlet.is_pressed |= flow.is_pressed();
            match (resource, bill.way) {
                (Resource::Log, _) => outlet.writes.push(batch, tenant, cost),
                (_, Way::Read) => outlet.reads_awaiting_watermark.push(now.0, tenant, cost),
                _ => outlet.writes.push(now.0, tenant, cost),
            }
        }
    }

    pub fn on_logged(&mut self, batch: u64) {
        self.finish_writes(Resource::Log, batch..batch + 1);
    }

    /// The shard's reads that came no later than `through` have gone to this replica.
    pub fn on_reads_sent(&mut self, shard: ShardId, replica: NodeId, through: Time, now: Time) {
        let Some(outlet) = self.resources.get_mut(Resource::Shard(shard).index()) else { return };
        let sent = outlet.reads_by_replica.entry(replica).or_default();
        for (tenant, cost) in outlet.reads_awaiting_watermark.take(0..through.0 + 1) {
            sent.push(now.0, tenant, cost);
        }
    }

    /// Takes what a replica had not finished when it answered the ping that was sent at this time.
    pub fn on_reads_done(
        &mut self,
        shard: ShardId,
        replica: NodeId,
        pinged: Time,
        unfinished: &Unfinished,
    ) {
        let index = Resource::Shard(shard).index();
        let Some(reads) =
            self.resources.get_mut(index).and_then(|it| it.reads_by_replica.get_mut(&replica))
        else {
            return;
        };
        reads.0.retain(|&(sent, tenant, cost)| {
            let is_done = sent < pinged.before(unfinished.reads_of(tenant)).0;
            if is_done {
                self.tenants.get_mut(&tenant).expect(KEPT)[index].flow.on_done(cost);
            }
            !is_done
        });
    }

    /// Stops counting the replica's reads. They are not reported as done, or the shard would seem quicker
    /// for having a replica that is stuck.
    pub fn forget_reads(&mut self, shard: ShardId, replica: NodeId) {
        let resource = Resource::Shard(shard);
        let reads = self
            .resources
            .get_mut(resource.index())
            .and_then(|it| it.reads_by_replica.remove(&replica));
        for (tenant, cost) in reads.unwrap_or_default().take(0..u64::MAX) {
            self.flow(tenant, resource).0.forget(cost);
        }
    }

    /// The shard has finished the writes that were sent before this time, or never will.
    pub fn on_writes_done(&mut self, shard: ShardId, before: Time) {
        self.finish_writes(Resource::Shard(shard), 0..before.0);
    }

    fn finish_writes(&mut self, resource: Resource, marks: Range<u64>) {
        let Some(outlet) = self.resources.get_mut(resource.index()) else { return };
        for (tenant, cost) in outlet.writes.take(marks) {
            self.tenants.get_mut(&tenant).expect(KEPT)[resource.index()].flow.on_done(cost);
        }
    }

    /// Keeps a request in the flow where it would wait longest, unless it must be refused.
    pub fn hold(
        &mut self,
        tenant: Principal,
        bill: &Bill,
        (conn, request): (ConnId, &[u8]),
        now: Time,
    ) -> Result<(), Refusal> {
        let wait = |&(to, _): &(Resource, Cost)| self.flow(tenant, to).0.wait();
        let slowest = bill.charges.iter().copied().rev().max_by_key(wait);
        let (resource, cost) = slowest.expect("every request needs a resource");
        // A flood of writes may all wait in a shard's flow, though it is the log that is full.
        for &(other, cost) in bill.charges.iter().filter(|it| it.0 != resource) {
            self.flow(tenant, other).0.on_held_elsewhere(cost);
        }
        let has_room = self.held_bytes.has_room(tenant, MAX_HELD_BYTES);
        let (flow, outlet) = self.flow(tenant, resource);
        outlet.is_pressed = true;
        if !has_room || flow.must_refuse(bill.line, now) {
            flow.on_refused(cost);
            return Err(Refusal::Overloaded);
        }
        let held = Held { conn, request: request.into(), way: bill.way };
        let bytes = held.size_bytes();
        flow.hold(bill.line, cost, held, now);
        self.held_bytes.add(tenant, bytes);
        self.holding.insert((tenant, resource));
        Ok(())
    }

    pub fn holding(&self) -> Vec<(Principal, Resource)> {
        self.holding.iter().copied().collect()
    }

    /// The flow's next request that has room and whose way `is_clear`. A write needs room both in the
    /// log and on a shard. Waiting for room on all of its shards at once could take for ever.
    pub fn release(
        &mut self,
        (tenant, resource): (Principal, Resource),
        is_clear: impl Fn(Way) -> bool,
    ) -> Option<Held> {
        let flows = self.tenants.get_mut(&tenant)?;
        let has_room = |it: Resource| flows.get(it.index()).is_none_or(|it| it.flow.has_room());
        let can_go = |way: Way| way.other_than(resource).is_none_or(has_room);
        let flow = Some(&flows[resource.index()].flow).filter(|it| it.has_room())?;
        let (line, _) = flow.fronts().find(|(_, it)| is_clear(it.way) && can_go(it.way))?;
        let held = flows[resource.index()].flow.release(line)?;
        self.on_taken(tenant, resource, &held);
        Some(held)
    }

    /// At `most` so many of the flow's requests that have waited too long in an overload.
    ///
    /// For a write, an overload of its other resource counts too. The excess waits now for the log and
    /// now for the shard, and would otherwise queue for another second after each change.
    pub fn shed(
        &mut self,
        (tenant, resource): (Principal, Resource),
        most: usize,
        now: Time,
    ) -> Vec<Held> {
        let mut own = std::mem::take(self.flow(tenant, resource).0);
        let flows = self.tenants.get_mut(&tenant).expect("it has just been looked up");
        let late = own.shed(most, now, |held| {
            let other = held.way.other_than(resource).and_then(|it| flows.get_mut(it.index()));
            other.is_some_and(|it| it.flow.must_refuse_late(now))
        });
        flows[resource.index()].flow = own;
        late.iter().for_each(|held| self.on_taken(tenant, resource, held));
        late
    }

    /// Whether some window is filling up, so that the resource should be asked sooner than usual.
    pub fn is_pressed(&self, resource: Resource) -> bool {
        self.resources.get(resource.index()).is_some_and(|it| it.is_pressed)
    }

    /// Each tenant's use of the resource since the last report.
    pub fn report(&mut self, resource: Resource, now: Time) -> Vec<Usage> {
        let Some(outlet) = self.resources.get_mut(resource.index()) else { return Vec::new() };
        let interval = now.since(std::mem::replace(&mut outlet.reported, now));
        outlet.is_pressed = false;
        let mut all = Vec::new();
        self.tenants.retain(|&tenant, flows| {
            let is_holding = flows.iter().any(|it| it.flow.is_holding());
            if let Some(Tracked { flow, last_used, .. }) = flows.get_mut(resource.index()) {
                let before = last_used.filter(|&at| now.since(at) < IDLE_FLOW);
                *last_used = if flow.is_idle() { before } else { Some(now) };
                outlet.is_pressed |= flow.is_pressed();
                let usage = flow.report(tenant, interval, is_holding);
                all.extend(last_used.map(|_| usage));
            }
            flows.iter().any(|it| it.last_used.is_some() || !it.flow.is_idle())
        });
        all
    }

    /// Takes a node's answer to a report.
    pub fn on_grant(&mut self, resource: Resource, from: NodeId, grant: Grant) {
        self.grants.insert((resource, from), grant);
    }

    pub fn on_room(&mut self, replica: NodeId, room_bytes: Option<u64>, now: Time) {
        self.last_room_report = now;
        match room_bytes {
            Some(bytes) => self.rooms.insert(replica, (bytes, now)),
            None => self.rooms.remove(&replica),
        };
    }

    /// The largest window at the log with which the tenants keep within every replica's room. Any of
    /// their writes may be for any shard.
    fn largest_log_window(&self) -> Option<Cost> {
        let rooms =
            self.rooms.values().filter(|(_, at)| self.last_room_report.since(*at) < IDLE_FLOW);
        let room = price::logged_within(rooms.map(|&(bytes, _)| bytes).min()?);
        let flows = self.tenants.values().map(|flows| &flows[Resource::Log.index()].flow);
        let demands = flows.map(|flow| flow.wanted().as_secs());
        Some(Cost::from_secs(fair_level(room.as_secs(), demands)))
    }

    /// Sets the windows at a resource, for which these `nodes` are doing the work. The one with the
    /// shortest horizon is the busiest, and its grant holds. With no nodes there is no limit.
    ///
    /// Each window is widened for the `transit` of its own mix of reads and writes. If all of it were
    /// widened for a slow log, reads would queue at the replicas for as long as the log takes.
    pub fn obey(
        &mut self,
        resource: Resource,
        nodes: impl Iterator<Item = NodeId>,
        transit: Transit,
    ) {
        make_outlet(&mut self.resources, resource);
        let largest = (resource == Resource::Log).then(|| self.largest_log_window()).flatten();
        let grants = nodes.filter_map(|node| self.grants.get(&(resource, node)));
        let grant = grants.min_by_key(|it| it.horizon);
        let window = |size: Cost, logged_share: f64| {
            let transit = transit.mean(logged_share);
            let (horizon, round_trip) =
                grant.map(|it| (it.horizon, it.horizon.saturating_add(transit)))?;
            let size = Cost::from_secs(size.as_secs() * round_trip.div_duration_f64(horizon));
            Some(Window { size: size.min(largest.unwrap_or(size)), round_trip, is_closed: false })
        };
        let default = grant.and_then(|it| window(it.others, 1.0));
        self.resources[resource.index()].default_window = default;
        let named: BTreeMap<_, _> = grant.iter().flat_map(|it| &it.windows).copied().collect();
        for (tenant, flows) in &mut self.tenants {
            if let Some(Tracked { flow, mix, .. }) = flows.get_mut(resource.index()) {
                let own =
                    named.get(tenant).map_or(default, |&size| window(size, mix.logged_share()));
                let is_closed = grant.is_some_and(|it| it.closed.contains(tenant));
                flow.set_window(own.map(|it| Window { is_closed, ..it }));
                mix.fade(flow.window.map_or(Cost::ZERO, |it| it.size));
            }
        }
    }

    /// How long the resource expects to take over a full window. Zero while it has set none.
    pub fn round_trip(&self, resource: Resource) -> Duration {
        let window = self.resources.get(resource.index()).and_then(|it| it.default_window);
        window.map_or(Duration::ZERO, |it| it.round_trip)
    }

    /// Lifts every limit until the next grants, since the resources that set them may be gone.
    pub fn on_membership(&mut self) {
        self.grants.clear();
        self.rooms.retain(|_, (_, at)| self.last_room_report.since(*at) < IDLE_FLOW);
        // Only batches keep their marks. Reads start over, and may go to other shards.
        self.resources.iter_mut().skip(1).for_each(|it| *it = Outlet::default());
        self.resources.iter_mut().for_each(|it| it.default_window = None);
        for (index, Tracked { flow, .. }) in
            self.tenants.values_mut().flat_map(|it| it.iter_mut().enumerate())
        {
            flow.window = None;
            if index != Resource::Log.index() {
                flow.forget(Cost::MAX);
            }
        }
    }

    fn on_taken(&mut self, tenant: Principal, resource: Resource, held: &Held) {
        self.held_bytes.remove(tenant, held.size_bytes());
        if !self.flow(tenant, resource).0.is_holding() {
            self.holding.remove(&(tenant, resource));
        }
    }

    #[inline]
    fn flow(
        &mut self,
        tenant: Principal,
        resource: Resource,
    ) -> (&mut Flow<Line, Held>, &mut Outlet) {
        let flows = self.tenants.entry(tenant).or_default();
        let (tracked, outlet) = tracked(flows, &mut self.resources, resource);
        (&mut tracked.flow, outlet)
    }
}

/// Invariant: no tenant has more flows than there are outlets.
#[inline(always)]
fn tracked<'a>(
    flows: &'a mut Vec<Tracked>,
    resources: &'a mut Vec<Outlet>,
    resource: Resource,
) -> (&'a mut Tracked, &'a mut Outlet) {
    if flows.len() <= resource.index() {
        add_flows(flows, resources, resource);
    }
    (&mut flows[resource.index()], &mut resources[resource.index()])
}

#[inline]
fn make_outlet(resources: &mut Vec<Outlet>, resource: Resource) {
    if resources.len() <= resource.index() {
        resources.resize_with(resource.index() + 1, Outlet::default);
    }
}

/// Gives a tenant a flow to each resource that it lacks one for, up to `last`.
#[cold]
fn add_flows(flows: &mut Vec<Tracked>, resources: &mut Vec<Outlet>, last: Resource) {
    make_outlet(resources, last);
    for outlet in &resources[flows.len()..=last.index()] {
        flows.push_mut(Tracked::default()).flow.window = outlet.default_window;
    }
}
