//! A batcher's view of the replicas: which of each shard to use, and how backed up the shard is.

use std::time::Duration;

use super::admission::Pressure;
use crate::message::{Message, ToReplica};
use crate::peers::Pool;
use crate::{Context, NodeId, PartitionId, ShardId, Time};

/// Pings slow down by one step for each of this many replicas, to bound their rate.
const REPLICAS_PER_PING_STEP: usize = 32;

pub(super) struct Shards {
    /// Indexed by shard.
    shards: Vec<Option<Shard>>,
    next_review: Time,
}

struct Shard {
    replicas: Pool,
    pressure: Pressure,
    asked_for: bool,
}

impl Shards {
    pub fn new(cx: &Context) -> Shards {
        let step = cx.membership.with_role(crate::Role::Replica).count() / REPLICAS_PER_PING_STEP;
        let mut shards = Vec::new();
        for (id, replicas) in cx.membership.replicas_by_shard() {
            let replicas = Pool::new(replicas, 1 + step as u32, cx);
            shards.resize_with(usize::from(id.0), || None);
            shards.push(Some(Shard { replicas, pressure: Pressure::None, asked_for: false }));
        }
        Shards { shards, next_review: cx.now }
    }

    #[inline]
    pub fn home_of(&self, partition: PartitionId, cx: &Context) -> ShardId {
        cx.membership.placement.shard_of(partition)
    }

    #[inline]
    pub fn pressure(&mut self, id: ShardId) -> Pressure {
        self.get(id).map_or(Pressure::Stuck, |shard| {
            shard.asked_for = true;
            shard.pressure
        })
    }

    /// `None` if the shard has left the cluster.
    pub fn pick(&mut self, id: ShardId, cx: &Context) -> Option<NodeId> {
        self.get(id).map(|shard| shard.replicas.pick(cx))
    }

    /// A replica of the quickest shard, unless all are down.
    pub fn any_replica(&mut self, cx: &Context) -> Option<NodeId> {
        let pools = self.shards.iter_mut().flatten().map(|shard| &mut shard.replicas);
        let quickest = pools.min_by_key(|pool| pool.best(cx).1)?;
        let replica = quickest.pick(cx);
        (!quickest.is_down(cx)).then_some(replica)
    }

    pub fn on_pong(&mut self, from: NodeId, sent: Time, backlog: Duration, cx: &Context) {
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

impl Shard {
    fn review(&mut self, cx: &Context) {
        self.pressure = match self.replicas.is_down(cx) {
            true => Pressure::Stuck,
            false => Pressure::of_backlog(self.replicas.backlog(cx), cx),
        };
    }
}
