//! A batcher's view of the replicas: which of each shard to use, and how backed up the shard is.

use std::time::Duration;

use smallvec::SmallVec;

use super::pressure::Pressure;
use crate::peers::Pool;
use crate::tenants::Paths;
use crate::wire::builder::MAX_COPIES_BYTES;
use crate::wire::frontend::Refusal;
use crate::wire::message::{Message, ToReplica};
use crate::{Context, NodeId, PartitionId, Role, ShardId, Time};

/// How many partitions' shards are remembered. The placement keeps its pinned partitions in a tree,
/// and searching that for each request took a twentieth of a batcher's time.
const CACHED_PARTITIONS: usize = 4096;

/// It is made afresh for each membership, so nothing in it outlives the placement.
pub(super) struct Shards {
    /// A direct-mapped cache of the placement.
    homes: Box<[Option<(PartitionId, ShardId)>; CACHED_PARTITIONS]>,
    /// Indexed by shard.
    shards: Vec<Option<Shard>>,
    next_review: Time,
    /// If every batcher sends one batch, the busiest node behind them gets this many messages.
    pub fan_in: usize,
    /// Whether any replica is on another host.
    pub are_remote: bool,
}

struct Shard {
    replicas: Pool,
    pressure: Pressure,
    asked_for: bool,
}

/// Where a record for several partitions would go.
pub(super) struct Addressees {
    /// The shards that hold or follow any of the partitions.
    pub shards: SmallVec<[ShardId; 8]>,
    /// The highest of the shards that hold them. Nothing waits for a shard that only follows.
    pub pressure: Pressure,
}

impl Shards {
    pub fn new(cx: &Context) -> Shards {
        let count = |role| cx.membership.with_role(role).count();
        let links = count(Role::Replica).max(count(Role::Batcher));
        let mut shards = Vec::new();
        let mut in_use = cx.membership.replicas_by_shard();
        in_use.retain(|&id, _| cx.membership.placement.map.shards().any(|shard| shard == id));
        for (id, replicas) in in_use {
            let replicas = Pool::new(replicas, links, cx);
            shards.resize_with(usize::from(id.0), || None);
            shards.push(Some(Shard { replicas, pressure: Pressure::None, asked_for: false }));
        }
        let homes = Box::new([None; CACHED_PARTITIONS]);
        let with_replicas = cx.membership.with_role(Role::Replica).chain([cx.me]);
        let are_remote = !cx.membership.plain && cx.membership.spans_hosts(with_replicas);
        Shards { homes, shards, next_review: cx.now, fan_in: fan_in(cx), are_remote }
    }

    #[inline]
    pub fn home_of(&mut self, partition: PartitionId, cx: &Context) -> ShardId {
        let look_up = || cx.membership.placement.shard_of(partition);
        let entry = &mut self.homes[usize::from(partition.0) % CACHED_PARTITIONS];
        let (_, shard) = match *entry {
            Some(hit) if hit.0 == partition => hit,
            _ => *entry.insert((partition, look_up())),
        };
        debug_assert_eq!(shard, look_up(), "the cache is of the current placement");
        shard
    }

    #[inline]
    pub fn pressure(&mut self, id: ShardId) -> Pressure {
        self.get(id).map_or(Pressure::Stuck, |shard| {
            shard.asked_for = true;
            shard.pressure
        })
    }

    /// Refuses a command or query that is too large to be copied to so many shards.
    pub fn addressees(
        &mut self,
        partitions: &[PartitionId],
        bytes: usize,
        cx: &Context,
    ) -> Result<Addressees, Refusal> {
        let (mut shards, mut pressure) = (SmallVec::new(), Pressure::None);
        for &partition in partitions {
            let shard = self.home_of(partition, cx);
            pressure = pressure.max(self.pressure(shard));
            shards.extend(cx.membership.placement.shards_seeing(partition));
        }
        shards.sort_unstable();
        shards.dedup();
        let fits = bytes * shards.len() <= MAX_COPIES_BYTES;
        fits.then_some(Addressees { shards, pressure }).ok_or(Refusal::Invalid)
    }

    /// `None` if the shard no longer holds anything.
    pub fn pick(&mut self, id: ShardId, cx: &Context) -> Option<NodeId> {
        self.get(id).map(|shard| shard.replicas.pick(cx))
    }

    /// Whether a second replica of the shard may be given the same reads.
    pub fn may_hedge(&mut self, id: ShardId) -> bool {
        self.get(id).is_some_and(|it| it.replicas.spans_hosts() && it.pressure == Pressure::None)
    }

    /// A live replica of the shard that is not among `these`.
    pub fn pick_but(&mut self, id: ShardId, these: &[NodeId], cx: &Context) -> Option<NodeId> {
        self.get(id)?.replicas.best_but(these, cx)
    }

    /// A replica of the quickest shard, unless all are down.
    pub fn any_replica(&mut self, cx: &Context) -> Option<NodeId> {
        let pools = self.shards.iter_mut().flatten().map(|shard| &mut shard.replicas);
        let quickest = pools.min_by_key(|pool| pool.best(cx).1)?;
        let replica = quickest.pick(cx);
        (!quickest.is_down(cx)).then_some(replica)
    }

    /// The shards at which even the least busy replica keeps work waiting longer than `limit`.
    pub fn queued(&self, limit: Duration, cx: &Context) -> Paths {
        let shards = (0..).map(ShardId).zip(&self.shards);
        let is_queued = |shard: &Shard| shard.replicas.backlog(cx) > limit;
        let queued = shards.filter(|(_, shard)| shard.as_ref().is_some_and(is_queued));
        queued.fold(Paths::NONE, |paths, (id, _)| paths | Paths::shard(id))
    }

    pub fn lateness(&self, cx: &Context) -> impl Iterator<Item = (NodeId, Duration)> {
        self.shards.iter().flatten().flat_map(|shard| shard.replicas.lateness(cx))
    }

    pub fn are_all_down(&self, cx: &Context) -> bool {
        self.shards.iter().flatten().all(|shard| shard.replicas.is_down(cx))
    }

    pub fn on_pong(&mut self, from: NodeId, sent: Time, backlog: Duration, cx: &mut Context) {
        let id = cx.membership.nodes.get(&from).and_then(|member| member.shard);
        if let Some(shard) = id.and_then(|id| self.get(id)) {
            shard.replicas.on_pong(from, sent, backlog, cx);
            shard.review(cx);
        }
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        self.shards.iter_mut().flatten().for_each(|shard| shard.replicas.on_link_down(peer));
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if !cx.every(&mut self.next_review, cx.patience() / 4) {
            return;
        }
        for shard in self.shards.iter_mut().flatten() {
            if std::mem::take(&mut shard.asked_for) {
                shard.replicas.touch(cx);
            }
            shard.replicas.poll(cx, |sent| Message::Replica(ToReplica::Ping { sent }));
            shard.review(cx);
        }
    }

    #[inline]
    fn get(&mut self, id: ShardId) -> Option<&mut Shard> {
        self.shards.get_mut(usize::from(id.0))?.as_mut()
    }
}

/// A batch goes to one of the proxies, one replica of each shard, or a read quorum of each column.
fn fan_in(cx: &Context) -> usize {
    let (membership, grid) = (&cx.membership, &cx.membership.grid);
    let batchers = membership.with_role(Role::Batcher).count();
    let copies = membership.replicas_by_shard().values().map(Vec::len).min().unwrap_or(1);
    let at_proxy_or_replica = batchers / copies.min(membership.with_role(Role::Proxy).count());
    at_proxy_or_replica.max(batchers * grid.read_quorum() / grid.rows())
}

impl Shard {
    fn review(&mut self, cx: &Context) {
        self.pressure = match self.replicas.is_down(cx) {
            true => Pressure::Stuck,
            false => Pressure::of_backlog(self.replicas.backlog(cx), cx),
        };
    }
}
