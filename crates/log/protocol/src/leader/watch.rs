//! How leaders keep an eye on each other: standbys ping, and a leader whose log moves answers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter;
use std::time::Duration;

use rand::Rng;

use crate::peers::Delay;
use crate::timeouts::{self, DURABILITY_REPORT, STANDBY_PING, standby_wait};
use crate::wire::message::{LeaderReach, Message, Relay, ToLeader};
use crate::{Context, NodeId, Role, Time};

/// The leader gives way to a standby that is usually quicker by a quarter and by this much more, once
/// that has lasted. An election stops the log for a few round trips, so it must be worth that.
const CALMER_MARGIN: Duration = Duration::from_micros(500);
/// It gives way far sooner if its stalls take this many times as much as the standby's, and a margin more.
const FAR_CALMER: u32 = 4;
/// A standby must be quicker for longer, by this many times the mean wait for its own stalls.
const WAIT_IN_STALLS: u32 = 20;
/// It must also be so for about as long as an election would wait for the acceptors' disks.
const WAIT_IN_SYNCS: u32 = 4;
/// Leader nodes whose delays are within this are in the first class of speed. It does not follow
/// `patience_ms`, which may differ between nodes, since all of them must draw the same classes.
const QUICKEST_CLASS: Duration = Duration::from_millis(10);

/// How long a leader node would take to get a value chosen.
#[derive(Clone, Copy)]
pub(super) struct Delays {
    pub now: Delay,
    /// The mean of the last few seconds, with the node's own stalls.
    pub usual: Option<Duration>,
    pub reach: LeaderReach,
}

impl Delays {
    /// Whether this node would clearly lead better than the `other`.
    fn outdoes(self, other: Delays, cx: &Context) -> bool {
        let is_much_quicker = match self.now {
            Delay::Up(own) => other.now > own * 3 + timeouts::quicker_margin(cx),
            Delay::Full => other.now == Delay::Down,
            _ => false,
        };
        let is_clear =
            is_much_quicker || self.reach > other.reach || self.essentials() > other.essentials();
        self.now != Delay::Down && is_clear && self.merit() > other.merit()
    }

    /// Whether it would get requests, feed the shards, and trim the log. No speed makes up for those.
    fn essentials(self) -> (bool, usize, usize) {
        (self.reach.has_batcher, self.reach.shards, self.reach.reporting_shards)
    }

    /// One order of all leader nodes. Invariant: no handover goes down in it, and one between equals
    /// lowers the usual delay. So while the nodes stay as they are, handovers come to an end.
    fn merit(self) -> impl Ord {
        (self.now < Delay::CutOff, self.essentials(), Reverse(self.speed_class()), self.reach)
    }

    /// Each class is about three times as slow as the last, so a much quicker node is in a lower one.
    fn speed_class(self) -> usize {
        let limits =
            iter::successors(Some(QUICKEST_CLASS), |&limit| Some(limit * 3 + QUICKEST_CLASS));
        match self.now {
            Delay::Up(delay) => limits.take_while(|&limit| limit < delay).count(),
            Delay::Down => usize::MAX,
            _ => usize::MAX - 1,
        }
    }

    /// About how much of its usual delay is due to stalls.
    fn stalls(self) -> Duration {
        self.usual.unwrap_or_default().saturating_sub(self.now.at_most(Duration::MAX))
    }

    /// Whether the `other` could lead as well as this node, only more slowly.
    fn is_only_quicker_than(self, other: Delays) -> bool {
        other.now < Delay::CutOff && other.essentials() >= self.essentials()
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
    as_leader: AsLeader,
}

/// What a node remembers of the last time that it offered to give way for speed.
#[derive(Default)]
struct AsLeader {
    usual_delay: Duration,
    /// All of this counts only until then.
    until: Time,
    /// Whether another node has led since.
    was_replaced: bool,
}

/// Why a leader should give way to a standby.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Handover {
    /// It lacks a quorum, the requests, a shard or the means to trim, and the standby does not.
    Reach,
    /// The standby is much quicker, or reaches more proxies or replicas.
    Speed,
    /// The standby stalls less. That is not worth a change of membership that is under way.
    Calm,
}

struct Standby {
    heard: Time,
    delays: Delays,
    /// Since when it has [outdone](Delays::outdoes) this node.
    quicker_since: Option<Time>,
    /// Since when its usual delay has been clearly below this node's.
    calmer_since: Option<Time>,
    /// Since when it has stalled far less than this node.
    far_calmer_since: Option<Time>,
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
        self.as_leader.was_replaced = true;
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
        let remembered = (cx.now < self.as_leader.until).then_some(self.as_leader.usual_delay);
        let usual = own.usual.map(|usual| usual.max(remembered.unwrap_or_default()));
        for other in membership.with_role(Role::Leader).filter(|&node| node != me) {
            cx.send(
                other,
                Message::Leader(ToLeader::Ping { delay: own.now, usual, reach: own.reach }),
            );
        }
    }

    /// Takes a standby's ping, and says whether this node has been the worse one for long enough that
    /// it should give way. Both nodes' usual delays include the `backlog` at the acceptors' disks.
    /// This node's own `stalls` show in a fraction of the time that its usual delay takes to rise.
    pub fn on_ping(
        &mut self,
        from: NodeId,
        its: Delays,
        own: Delays,
        (backlog, stalls): (Duration, Duration),
        cx: &Context,
    ) -> Option<Handover> {
        let is_comparable = cx.membership.spans_hosts([from, cx.me]) && its.merit() >= own.merit();
        let usual = its.usual.zip(own.usual).filter(|_| is_comparable);
        let is_calmer = usual.is_some_and(|(its, own)| own > calmer_limit(its, backlog, cx));
        let is_far_calmer = usual.is_some()
            && stalls > its.stalls() * FAR_CALMER + timeouts::stalling_leader_margin(cx);
        let outdoes = its.outdoes(own, cx);

        let earlier = self.standbys.get(&from);
        let since = |holds: bool, before: Option<Time>| holds.then(|| before.unwrap_or(cx.now));
        let quicker_since = since(outdoes, earlier.and_then(|it| it.quicker_since));
        let far_calmer_since = since(is_far_calmer, earlier.and_then(|it| it.far_calmer_since));
        let calmer_since = since(is_calmer, earlier.and_then(|it| it.calmer_since));
        let standby =
            Standby { heard: cx.now, delays: its, quicker_since, calmer_since, far_calmer_since };
        self.standbys.insert(from, standby);

        let has_lasted =
            |since: Option<Time>, wait| since.is_some_and(|it| cx.now.since(it) > wait);
        if outdoes && !its.is_only_quicker_than(own) {
            return has_lasted(quicker_since, its.wait_to_replace(own, cx))
                .then_some(Handover::Reach);
        }
        // Where even the standby is often late, either of the two is the quicker one by chance for longer.
        let for_better = timeouts::quicker_standby_wait(cx)
            + its.stalls() * WAIT_IN_STALLS
            + backlog * WAIT_IN_SYNCS;
        let least = match self.has_come_full_circle(cx) {
            false => Duration::ZERO,
            // Such a delay is more likely a bad link than the load of leading.
            true if own.now > timeouts::peer_silence(cx) => timeouts::calmer_standby_wait(cx),
            true => timeouts::second_lap_wait(cx),
        };
        if has_lasted(quicker_since, for_better.max(least)) {
            return Some(Handover::Speed);
        }
        let is_due = has_lasted(far_calmer_since, for_better.max(least))
            || has_lasted(calmer_since, timeouts::calmer_standby_wait(cx).max(least));
        is_due.then_some(Handover::Calm)
    }

    /// Whether the lead has come back to this node soon after it gave way for speed. Then leading is
    /// probably what makes a node slow, and another lap would help nobody.
    fn has_come_full_circle(&self, cx: &Context) -> bool {
        self.as_leader.was_replaced && cx.now < self.as_leader.until
    }

    pub fn remember_as_leader(&mut self, own: Delays, stalls: Duration, cx: &Context) {
        self.as_leader = AsLeader {
            usual_delay: own.usual.unwrap_or_default().max(stalls),
            until: cx.now + timeouts::slow_leader_memory(cx),
            was_replaced: self.has_come_full_circle(cx),
        };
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
            (standby.quicker_since, standby.calmer_since, standby.far_calmer_since) =
                (None, None, None);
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
