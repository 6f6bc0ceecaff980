//! In a large cluster a batcher uses one *home replica* of each shard, and pings none while it is well.
//!
//! Otherwise links, pings and marks would grow as batchers times replicas. The batcher's reports leave
//! with the work that it gives the home, on the same connection, and the pongs come back on it. So an
//! unused shard has no link, a used one has one, and a link that loses large messages loses reports too.
//!
//! If a report goes unanswered, or the home is slow or cut from an unbatcher, the batcher *doubts* it. It
//! then reports to all the shard's replicas and uses the quickest, until the home has been well for a while.
//! Those reports leave with work too, so a doubt costs nothing while the shard is not used.
//!
//! If all homes are slow, doubts only add load. So doubts about homes that are not down have a budget,
//! which each earns back once another replica has proved quicker.

use std::time::Duration;

use gridlog_flow::RetryBudget;

use crate::peers::{Delay, Pool, is_fit, keeps_up};
use crate::wire::grant::Usage;
use crate::wire::message::{Message, ToReplica};
use crate::{Context, NodeId, Role, ShardId, Time, timeouts};

/// Invariant: the shard's pool holds only the home, unless that is doubted.
pub(super) struct Home {
    /// The shard's replicas, beginning with the home.
    replicas: Vec<NodeId>,
    pub spans_hosts: bool,
    /// As for [`Pool::new`], if every batcher used every replica.
    links: usize,
    /// When the home was last not well, for as long as it is doubted.
    doubted: Option<Time>,
    /// Whether the budget has paid for the present doubt, and has not been repaid.
    is_owing: bool,
    /// Whether a doubt has begun since the last report.
    pub must_report: bool,
}

/// Where a batcher stands among the others, so that each replica is the home of equally many.
pub(super) struct Rank {
    among_all: usize,
    in_zone: usize,
    /// The share of all batchers that are in its zone.
    zones_share: f64,
}

/// A batcher prefers its own zone's replicas if that gives each at most this many times an even share.
const MOST_SKEW: f64 = 1.25;

impl Rank {
    pub fn new(cx: &Context) -> Rank {
        let all = Vec::from_iter(cx.membership.with_role(Role::Batcher));
        let near = Vec::from_iter(all.iter().filter(|&&it| is_in_own_zone(it, cx)));
        Rank {
            among_all: all.partition_point(|&it| it < cx.me),
            in_zone: near.partition_point(|&&it| it < cx.me),
            zones_share: near.len() as f64 / all.len() as f64,
        }
    }
}

fn is_in_own_zone(node: NodeId, cx: &Context) -> bool {
    let zone = |node| cx.membership.nodes.get(&node).map(|member| &member.zone);
    zone(node) == zone(cx.me)
}

impl Home {
    pub fn new(
        shard: ShardId,
        mut replicas: Vec<NodeId>,
        rank: &Rank,
        links: usize,
        cx: &Context,
    ) -> Home {
        let (count, shard) = (replicas.len(), usize::from(shard.0));
        let near = Vec::from_iter((0..count).filter(|&it| is_in_own_zone(replicas[it], cx)));
        let has_room = rank.zones_share < near.len() as f64 / count as f64 * MOST_SKEW;
        replicas.rotate_left(match has_room {
            true => near[(rank.in_zone + shard) % near.len()],
            false => (rank.among_all + shard) % count,
        });
        // The batchers of one home turn to different peers.
        replicas[1..].rotate_left(rank.among_all / count % (count - 1).max(1));
        let spans_hosts = cx.membership.spans_hosts(replicas.iter().copied());
        Home { replicas, spans_hosts, links, doubted: None, is_owing: false, must_report: false }
    }

    pub fn id(&self) -> NodeId {
        self.replicas[0]
    }

    /// The pool of the home alone.
    pub fn pool(&self, cx: &Context) -> Pool {
        Pool::new([self.replicas[0]], self.links / self.replicas.len(), cx).for_small_messages()
    }

    pub fn is_doubted(&self) -> bool {
        self.doubted.is_some()
    }

    /// The home, for as long as it keeps up with the rest of the `pool`. A doubt that proves groundless
    /// thus moves no work.
    pub fn if_usable(&self, pool: &Pool, cx: &Context) -> Option<NodeId> {
        Some(self.replicas[0])
            .filter(|&home| pool.keeps_up(home, cx) && pool.usually_keeps_up(home, cx))
    }

    /// The shard's other replicas. The first gets the copies of late reads.
    pub fn others(&self) -> &[NodeId] {
        &self.replicas[1..]
    }

    /// The time between reports while no window is filling up. It is about that between the pings of
    /// a pool of all the replicas.
    pub fn report_period(&self, pool: &Pool, cx: &Context) -> Duration {
        pool.period_in_use(cx) * if self.is_doubted() { 1 } else { self.replicas.len() as u32 }
    }

    /// Sends a report to each replica in use. One to a doubted home takes the connection for small
    /// messages, which shows whether only the other connection [lags](crate::marks).
    pub fn send_reports(&self, sent: Time, usage: Vec<Usage>, cx: &mut Context) {
        let mut send = |to, message| cx.send(to, Message::Replica(message));
        if !self.is_doubted() {
            return send(self.replicas[0], ToReplica::Report { sent, usage });
        }
        for &other in self.others() {
            send(other, ToReplica::Report { sent, usage: usage.clone() });
        }
        send(self.replicas[0], ToReplica::Ping { sent, usage });
    }

    pub fn review(&mut self, pool: &mut Pool, doubts: &mut RetryBudget, cx: &Context) {
        // The home has no peer to be compared with, so the round trip to the proxies stands in.
        let (home, usual) = (self.replicas[0], Delay::Up(cx.round_trip));
        let delay = pool.delay(home, cx);
        if !is_fit(delay, usual, cx) || !keeps_up(pool.last_delay(home), usual, cx) {
            let is_quicker = |&(other, is_heard): &(NodeId, bool)| {
                is_heard
                    && is_fit(pool.delay(other, cx), usual, cx)
                    && !is_fit(delay, pool.delay(other, cx), cx)
            };
            if self.is_owing && pool.heard(cx).iter().any(is_quicker) {
                self.is_owing = false;
                doubts.on_needed(1);
            }
            if self.is_doubted() || delay == Delay::Down {
                self.doubt(pool, cx);
            } else if doubts.try_spend(1, cx.now) {
                self.doubt(pool, cx);
                self.is_owing = true;
            }
        } else if self.doubted.take_if(|at| cx.now.since(*at) > timeouts::home_doubt(cx)).is_some()
        {
            replace(pool, self.pool(cx));
        }
    }

    pub fn doubt(&mut self, pool: &mut Pool, cx: &Context) {
        if self.doubted.replace(cx.now).is_none() {
            replace(pool, Pool::new(self.replicas.iter().copied(), self.links, cx));
            (self.is_owing, self.must_report) = (false, true);
        }
    }
}

fn replace(pool: &mut Pool, next: Pool) {
    let earlier = std::mem::replace(pool, next);
    pool.inherit(earlier);
}
