//! How leaders keep an eye on each other: standbys ping, and a leader whose log moves answers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter;
use std::time::Duration;

use rand::Rng;

use crate::peers::{DOWN, OUT_OF_REACH};
use crate::timeouts::{self, DURABILITY_REPORT, STANDBY_PING, standby_wait};
use crate::wire::message::{LeaderReach, Message, Relay, ToLeader};
use crate::{Context, NodeId, Role, Time};

/// The leader gives way to a standby that is usually quicker by a quarter and by this much more, once
/// that has lasted. An election stops the log for a few round trips, so it must be worth that.
const CALMER_MARGIN: Duration = Duration::from_micros(500);
/// Leader nodes whose delays are within this are in the first class of speed. It does not follow
/// `patience_ms`, which may differ between nodes, since all of them must draw the same classes.
const QUICKEST_CLASS: Duration = Duration::from_millis(10);

/// How long a leader node would take to get a value chosen.
#[derive(Clone, Copy)]
pub(super) struct Delays {
    pub now: Duration,
    /// The mean of the last few seconds, with the node's own stalls.
    pub usual: Option<Duration>,
    pub reach: LeaderReach,
}

impl Delays {
    /// Whether this node would clearly lead better than the `other`.
    fn outdoes(self, other: Delays, cx: &Context) -> bool {
        let is_much_quicker = other.now > self.now * 3 + timeouts::quicker_margin(cx);
        let is_clear =
            is_much_quicker || self.reach > other.reach || self.essentials() > other.essentials();
        self.now < DOWN && is_clear && self.merit() > other.merit()
    }

    /// Whether it would get requests, feed the shards, and trim the log. No speed makes up for those.
    fn essentials(self) -> (bool, usize, usize) {
        (self.reach.has_batcher, self.reach.shards, self.reach.reporting_shards)
    }

    /// One order of all leader nodes. Invariant: no handover goes down in it, and one between equals
    /// lowers the usual delay. So while the nodes stay as they are, handovers come to an end.
    fn merit(self) -> impl Ord {
        (self.now < OUT_OF_REACH, self.essentials(), Reverse(self.speed_class()), self.reach)
    }

    /// Each class is about three times as slow as the last, so a much quicker node is in a lower one.
    fn speed_class(self) -> usize {
        let limits =
            iter::successors(Some(QUICKEST_CLASS), |&limit| Some(limit * 3 + QUICKEST_CLASS));
        limits.take_while(|&limit| limit < self.now.min(DOWN)).count()
    }

    /// For how long it must outdo the `other` before it leads. Replicas report seldom, so an edge in
    /// their reports alone may only mean that the other's are still to come.
    fn wait_to_replace(self, other: Delays, cx: &Context) -> Duration {
        let reach = LeaderReach { reporting_shards: other.reach.reporting_shards, ..self.reach };
        match (Delays { reach, ..self }).outdoes(other, cx) {
            true => timeouts::quicker_standby_wait(cx),
            false => DURABILITY_REPORT.lifetime(cx.settings.patience),
        }
    }
}

pub(super) struct Watch {
    /// The leader that last answered, and when.
    leader: Option<(NodeId, Time)>,
    /// When to stand for election, if none answers before.
    stand_at: Time,
    next_ping: Time,
    standbys: BTreeMap<NodeId, Standby>,
    /// The path by which each standby's ping was last [relayed](super::relay), and when.
    paths: BTreeMap<NodeId, (Vec<NodeId>, Time)>,
    /// Its usual delay when it last gave way for that, and until when that counts.
    as_leader: (Duration, Time),
}

struct Standby {
    heard: Time,
    delays: Delays,
    /// Since when it has been much quicker than this node.
    quicker_since: Option<Time>,
    /// How long that must last.
    wait: Duration,
    /// Since when its usual delay has been clearly below this node's.
    calmer_since: Option<Time>,
}

impl Watch {
    pub fn new(cx: &Context) -> Watch {
        let stand_at = cx.now + timeouts::startup_stagger(cx) * rank(cx);
        Watch {
            leader: None,
            stand_at,
            next_ping: cx.now,
            standbys: BTreeMap::new(),
            paths: BTreeMap::new(),
            as_leader: Default::default(),
        }
    }

    pub fn leader(&self, cx: &Context) -> Option<NodeId> {
        self.leader
            .filter(|&(_, at)| cx.now.since(at) < timeouts::leader_memory(cx))
            .map(|(node, _)| node)
    }

    pub fn on_pong(&mut self, from: NodeId, cx: &Context) {
        self.leader = Some((from, cx.now));
        self.stand_at = cx.now + standby_wait(from, rank(cx), cx);
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &Context) {
        if self.path_to(peer, cx).is_none() {
            self.standbys.remove(&peer);
        }
        if self.leader.take_if(|(leader, _)| *leader == peer).is_some() {
            // All standbys see the links break together, and two ballots at once may both fail.
            let ahead =
                cx.membership.with_role(Role::Leader).filter(|&it| it < cx.me && it != peer);
            self.stand_at = cx.now + timeouts::failover_stagger(cx) * ahead.count() as u32;
        }
    }

    /// Stays out of it for `pause`, and a little more at random so that rivals fall out of step.
    pub fn hold_off(&mut self, pause: Duration, cx: &mut Context) {
        self.stand_at = cx.now + pause.mul_f32(cx.rng.random_range(1.0..1.5));
    }

    pub fn should_stand(&self, cx: &mut Context) -> bool {
        cx.due(self.stand_at)
    }

    /// If it is, the caller must [`ping`](Self::ping). Its delays take a scan of all replicas to find.
    pub fn is_time_to_ping(&mut self, cx: &mut Context) -> bool {
        cx.every(&mut self.next_ping, STANDBY_PING.period(cx.patience()))
    }

    pub fn ping(&self, own: Delays, cx: &mut Context) {
        let (me, membership) = (cx.me, cx.membership.clone());
        let remembered = (cx.now < self.as_leader.1).then_some(self.as_leader.0);
        let usual = own.usual.map(|usual| usual.max(remembered.unwrap_or_default()));
        for other in membership.with_role(Role::Leader).filter(|&node| node != me) {
            cx.send(
                other,
                Message::Leader(ToLeader::Ping { delay: own.now, usual, reach: own.reach }),
            );
        }
    }

    /// Both nodes' usual delays include the `backlog` at the acceptors' disks.
    pub fn on_ping(
        &mut self,
        from: NodeId,
        its: Delays,
        own: Delays,
        backlog: Duration,
        cx: &Context,
    ) {
        let earlier = self.standbys.get(&from);
        let is_quicker = its.outdoes(own, cx);
        let is_calmer = its.usual.zip(own.usual).is_some_and(|(its, own)| {
            own > calmer_limit(its, backlog, cx) && cx.membership.spans_hosts([from, cx.me])
        }) && its.merit() >= own.merit();
        let since = |holds: bool, before: Option<Time>| holds.then(|| before.unwrap_or(cx.now));
        let standby = Standby {
            heard: cx.now,
            delays: its,
            quicker_since: since(is_quicker, earlier.and_then(|it| it.quicker_since)),
            wait: its.wait_to_replace(own, cx),
            calmer_since: since(is_calmer, earlier.and_then(|it| it.calmer_since)),
        };
        self.standbys.insert(from, standby);
    }

    /// Whether `standby` has stalled less than this node for long enough that it should lead.
    pub fn is_calmer(&self, standby: NodeId, cx: &Context) -> bool {
        let since = self.standbys.get(&standby).and_then(|standby| standby.calmer_since);
        since.is_some_and(|since| cx.now.since(since) > timeouts::calmer_standby_wait(cx))
    }

    pub fn remember_as_leader(&mut self, own: Delays, cx: &Context) {
        let until = cx.now + timeouts::slow_leader_memory(cx);
        self.as_leader = (own.usual.unwrap_or_default(), until);
    }

    pub fn on_path(&mut self, standby: NodeId, path: Vec<NodeId>, cx: &Context) {
        self.paths.insert(standby, (path, cx.now));
    }

    fn path_to(&self, standby: NodeId, cx: &Context) -> Option<&Vec<NodeId>> {
        let (path, at) = self.paths.get(&standby)?;
        (cx.now.since(*at) < STANDBY_PING.lifetime(cx.patience())).then_some(path)
    }

    /// Asks a standby to take over. Every comparison then begins again.
    pub fn invite(&mut self, heir: NodeId, cx: &mut Context) {
        cx.send(heir, Message::Leader(ToLeader::TakeOver));
        if let Some(ahead) = self.path_to(heir, cx).cloned() {
            cx.relay(Relay { behind: Vec::new(), ahead, message: ToLeader::TakeOver });
        }
        for standby in self.standbys.values_mut() {
            (standby.quicker_since, standby.calmer_since) = (None, None);
        }
    }

    /// The standbys that are up, quickest first.
    pub fn standbys(&self, cx: &Context) -> Vec<NodeId> {
        let lifetime = STANDBY_PING.lifetime(cx.patience());
        let is_up = |standby: &Standby| cx.now.since(standby.heard) < lifetime;
        let mut up: Vec<_> = self.standbys.iter().filter(|(_, standby)| is_up(standby)).collect();
        up.sort_by_key(|(_, standby)| standby.delays.now);
        up.into_iter().map(|(&node, _)| node).collect()
    }

    /// Whether this node has been the slow one for long enough that `standby` should lead.
    pub fn is_outdone_by(&self, standby: NodeId, cx: &Context) -> bool {
        self.standbys.get(&standby).is_some_and(|standby| {
            standby.quicker_since.is_some_and(|since| cx.now.since(since) > standby.wait)
        })
    }
}

/// The longest usual delay with which a leader stays, beside a standby that has `its`. The leader of a
/// large cluster is far busier than its standbys, which alone makes it later than they are.
///
/// The `backlog` is the same under any leader, and must not hide a starved one when it is long.
fn calmer_limit(its: Duration, backlog: Duration, cx: &Context) -> Duration {
    let far_later = its + its.saturating_sub(backlog) + timeouts::quicker_margin(cx);
    match cx.is_crowded() {
        true => far_later,
        false => far_later.min(its + its / 4 + CALMER_MARGIN),
    }
}

fn rank(cx: &Context) -> u32 {
    cx.membership.with_role(Role::Leader).position(|node| node == cx.me).unwrap_or(0) as u32
}
