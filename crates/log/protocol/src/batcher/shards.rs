//! A batcher's view of the replicas: which shards are up, and which replica of each to use.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_flow::{Cost, RetryBudget, Shares};

use super::admission::{Admission, Resource, Transit};
use super::fan_in::FanIn;
use super::home::{Home, Rank};
use super::writes::least_ping_period;
use crate::peers::{Delay, Distance, Pool, keeps_up};

use crate::wire::builder::can_address;
use crate::wire::frontend::Refusal;
use crate::wire::grant::{Grant, Unfinished};
use crate::wire::message::{Message, ToReplica};
use crate::{Context, NodeId, PartitionId, Role, ShardId, Time, timeouts};

/// How many partitions' shards are remembered. The placement keeps its pinned partitions in a tree,
/// and searching that for each request took a twentieth of a batcher's time.
const CACHED_PARTITIONS: usize = 4096;
const DOUBTS_AT_ONCE: usize = 4;
/// Where shards have homes, so many that are down stand for all while no replica is heard.
const SILENT_SHARDS: usize = 8;

/// It is made afresh for each membership, so nothing in it outlives the placement.
pub(super) struct Shards {
    /// A direct-mapped cache of the placement.
    homes: Box<[Option<(PartitionId, ShardId)>; CACHED_PARTITIONS]>,
    /// Indexed by shard.
    shards: Vec<Option<Shard>>,
    next_review: Time,
    /// False while every shard has a home replica that nothing is asked of, so that an idle batcher sleeps.
    needs_review: bool,
    /// The shards whose home replicas have been given work in this round.
    picked: Vec<ShardId>,
    /// The share of a new tenant's window that is always open at a home replica that keeps up. Each
    /// of many batchers has so little in flight that its own part of a window would often be too small.
    /// Together these are no more than the first windows of a few batchers.
    least_window_share: f64,
    pub have_homes: bool,
    /// Whether sidecars' clients may come to this batcher. Before format 5 it must not report a shard that
    /// it has no use for, since a sidecar may report only one however many it has lost.
    backs_up_sidecars: bool,
    /// For [doubts](super::home) about homes that are slow.
    doubts: RetryBudget,
    last_pong: Time,
    pub fan_in: FanIn,
    /// Whether any replica is on another host.
    pub are_remote: bool,
}

struct Shard {
    replicas: Pool,
    home: Option<Home>,
    /// When the home replica was last sent a report.
    reported: Option<Time>,
    /// What each replica has last reported.
    distances: BTreeMap<NodeId, Distances>,
    /// Since when all its replicas have been down.
    down_since: Option<Time>,
    /// False once that has lasted for longer than a failover. Requests for it are then refused.
    is_up: bool,
    asked_for: bool,
    /// Whether some tenant's window is filling up.
    is_pressed: bool,
}

/// A replica's answer to a ping.
pub(super) struct Pong {
    pub sent: Time,
    pub backlog: Delay,
    pub unfinished: Unfinished,
    pub grant: Grant,
}

/// A replica's distances from the nodes that it needs.
struct Distances {
    /// From the proxies that send it the log.
    log: Delay,
    /// From the unbatchers that are not near it.
    unbatchers: Vec<(NodeId, Delay)>,
}

impl Distances {
    fn reaches(&self, unbatcher: NodeId) -> bool {
        self.unbatchers.iter().all(|&(far, distance)| far != unbatcher || distance.is_up())
    }

    /// For the clients of the unbatchers that are `is_used`.
    fn onward(&self, is_used: impl Fn(NodeId) -> bool) -> Delay {
        let used = self.unbatchers.iter().filter(|&&(node, _)| is_used(node));
        used.map(|&(_, distance)| distance).fold(self.log, Delay::max)
    }
}

impl Shard {
    fn new(replicas: Pool, home: Option<Home>) -> Shard {
        let (reported, distances, down_since, asked_for, is_pressed) = Default::default();
        Shard {
            replicas,
            home,
            reported,
            distances,
            down_since,
            is_up: true,
            asked_for,
            is_pressed,
        }
    }

    /// The home replica, if it is the only one in use.
    fn sole_home(&self) -> Option<&Home> {
        self.home.as_ref().filter(|home| !home.is_doubted())
    }

    /// Whether nothing is known of it, because it has never been used.
    fn is_untried(&self) -> bool {
        self.sole_home().is_some() && self.reported.is_none()
    }

    /// Whether its replicas have lately been sent a report, or are pinged in any case.
    fn is_in_use(&self, cx: &Context) -> bool {
        let is_recent = |at| cx.now.since(at) < timeouts::pool_use_memory(cx);
        self.home.is_none() || self.reported.is_some_and(is_recent)
    }

    /// Sends a report to the replicas in use, if the shard has a home and a report is due.
    fn report(&mut self, id: ShardId, admission: &mut Admission, cx: &mut Context) {
        let Some(home) = &mut self.home else { return };
        if !home.is_doubted() && self.replicas.awaits_pong() {
            return;
        }
        let is_hurried = self.is_pressed && (self.replicas.has_pong() || !home.is_doubted());
        let period = match is_hurried {
            true => self.replicas.hurried_period(cx),
            false => home.report_period(&self.replicas, cx),
        };
        let due = self.reported.map_or(cx.now, |last| last + period);
        if std::mem::take(&mut home.must_report) || cx.now >= due || is_hurried && cx.due(due) {
            if !home.is_doubted() {
                // No pong will say what became of the reads that went to the others while it was doubted.
                home.others().iter().for_each(|&other| admission.forget_reads(id, other));
            }
            let sent = *self.reported.insert(self.replicas.on_pinged(cx));
            home.send_reports(sent, admission.report(Resource::Shard(id), sent), cx);
        }
    }

    /// Where there is a home replica, a report goes without work only if requests have been held or
    /// refused, a doubt has begun, or all the replicas seem down.
    fn ping(&mut self, id: ShardId, admission: &mut Admission, cx: &mut Context) {
        let is_asked_for = std::mem::take(&mut self.asked_for);
        if is_asked_for {
            self.replicas.touch(cx);
        }
        let Some(home) = &self.home else {
            if self.is_pressed {
                self.replicas.hurry(cx);
            }
            return self.replicas.poll(cx, |sent| {
                let usage = admission.report(Resource::Shard(id), sent);
                Message::Replica(ToReplica::Ping { sent, usage })
            });
        };
        // The longer the outage has lasted, the more rarely it looks for the end.
        let may_be_back = self.down_since.zip(self.reported).is_some_and(|(down, reported)| {
            cx.now.since(reported) > (reported.since(down) / 4).min(timeouts::home_doubt(cx))
        });
        if is_asked_for || self.is_pressed || home.must_report || may_be_back {
            self.report(id, admission, cx);
        }
    }

    /// Whether time alone can change what the batcher should do about it.
    fn needs_review(&self) -> bool {
        let is_unanswered = self.replicas.awaits_pong() && !self.replicas.has_pong();
        self.home.is_none() || is_unanswered || self.down_since.is_some()
    }

    fn review(&mut self, doubts: &mut RetryBudget, cx: &Context) {
        // What a home did long ago is no ground for a doubt.
        let is_in_use = self.is_in_use(cx);
        if let Some(home) = &mut self.home
            && (is_in_use || home.is_doubted() || self.replicas.is_down(cx))
        {
            home.review(&mut self.replicas, doubts, cx);
        }
        // The outage began with the silence that showed it. If that is any longer, this node has
        // paused, and the answers may be waiting for it.
        let began = || cx.now.before(self.replicas.silence(cx).min(timeouts::peer_silence(cx)));
        self.down_since = self.replicas.is_down(cx).then(|| self.down_since.unwrap_or_else(began));
        self.is_up = self.down_since.is_none_or(|it| cx.now.since(it) < timeouts::shard_outage(cx));
    }
}

impl Shards {
    pub fn new(cx: &Context) -> Shards {
        let count = |role| cx.membership.with_role(role).count();
        let batchers = count(Role::Batcher);
        let links = count(Role::Replica).max(batchers);
        let mut shards = Vec::new();
        let mut in_use = cx.membership.replicas_by_shard();
        in_use.retain(|&id, _| cx.membership.placement.map.shards().any(|shard| shard == id));
        let rank = cx.has_home_replicas().then(|| Rank::new(cx));
        for (id, replicas) in in_use {
            let home = rank.as_ref().map(|rank| Home::new(id, replicas.clone(), rank, links, cx));
            let replicas = match &home {
                Some(home) => home.pool(cx),
                None => Pool::new(replicas, links, cx)
                    .pinging_at_most_every(least_ping_period(batchers, cx)),
            };
            shards.resize_with(usize::from(id.0), || None);
            shards.push(Some(Shard::new(replicas, home)));
        }
        let homes = Box::new([None; CACHED_PARTITIONS]);
        let with_replicas = cx.membership.with_role(Role::Replica).chain([cx.me]);
        let are_remote = !cx.membership.plain && cx.membership.spans_hosts(with_replicas);
        Shards {
            homes,
            shards,
            next_review: cx.now,
            needs_review: true,
            picked: Vec::new(),
            least_window_share: cx.settings.fan_out as f64 / 2.0 / batchers as f64,
            have_homes: rank.is_some(),
            backs_up_sidecars: count(Role::Sidecar) > 0
                && !cx.membership.has_role(cx.me, Role::Sidecar),
            doubts: RetryBudget::new(DOUBTS_AT_ONCE),
            last_pong: cx.now,
            fan_in: FanIn::new(cx),
            are_remote,
        }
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
    pub fn is_up(&mut self, id: ShardId) -> bool {
        self.needs_review = true;
        self.get(id).is_some_and(|shard| {
            shard.asked_for = true;
            shard.is_up
        })
    }

    /// Whether all the shard's replicas are down, however briefly.
    pub fn is_silent(&mut self, id: ShardId) -> bool {
        self.get(id).is_none_or(|shard| shard.down_since.is_some())
    }

    /// The shards whose pongs say what they have finished. Work that was counted against any other
    /// would stay in flight for as long as that shard is unused.
    pub fn in_use(&self, cx: &Context) -> impl Iterator<Item = ShardId> {
        let all = (0..).map(ShardId).zip(&self.shards);
        all.filter(|(_, it)| it.as_ref().is_some_and(|it| it.is_in_use(cx))).map(|(id, _)| id)
    }

    /// How many shards hold or follow any of the partitions, and so get a copy of a record for them.
    /// Format 6 refuses a command or query that is too large to be copied so often.
    pub fn copies_for(
        &self,
        partitions: &[PartitionId],
        bytes: usize,
        cx: &Context,
    ) -> Result<usize, Refusal> {
        let copies = cx.membership.placement.count_shards_seeing(partitions);
        can_address(bytes, copies, cx.membership.format).then_some(copies).ok_or(Refusal::Invalid)
    }

    /// `None` if the shard no longer holds anything.
    pub fn pick(&mut self, id: ShardId, cx: &Context) -> Option<NodeId> {
        let shard = self.get(id)?;
        let home = shard.home.as_ref().and_then(|it| it.if_usable(&shard.replicas, cx));
        let replica = shard
            .replicas
            .pick_in_overload(cx)
            .or(home)
            .unwrap_or_else(|| shard.replicas.pick_in_own_zone(cx));
        if shard.home.is_some() {
            shard.asked_for = false;
            self.picked.push(id);
        }
        Some(replica)
    }

    /// Whether a second replica of the shard may be given the same reads. A busy shard has no time to spare for that.
    pub fn may_hedge(&mut self, id: ShardId) -> bool {
        self.get(id).is_some_and(|it| {
            it.home.as_ref().map_or(it.replicas.spans_hosts(), |home| home.spans_hosts)
                && !it.is_pressed
        })
    }

    /// The replica for a copy of the reads that `late` has not answered.
    pub fn pick_for_copy(&mut self, id: ShardId, late: NodeId, cx: &Context) -> Option<NodeId> {
        let shard = self.get(id)?;
        match shard.sole_home() {
            Some(home) => home.others().first().copied(),
            None => shard.replicas.best_but(&[late], cx),
        }
    }

    /// A live replica of the shard that is not among `these`.
    pub fn pick_but(&mut self, id: ShardId, these: &[NodeId], cx: &Context) -> Option<NodeId> {
        self.needs_review = true;
        let Shard { replicas, home, .. } = self.get(id)?;
        home.iter_mut().for_each(|home| home.doubt(replicas, cx));
        replicas.best_but(these, cx)
    }

    /// A replica of the quickest shard that [is up](Self::is_up). Its replicas may all seem down, as
    /// they do from their restart until they have answered a ping.
    pub fn any_replica(&mut self, cx: &Context) -> Option<NodeId> {
        let all = (0..).map(ShardId).zip(&self.shards);
        let ranked = all.filter_map(|(id, it)| {
            it.as_ref().map(|it| (!it.is_up, it.is_untried(), it.replicas.best(cx).1, id))
        });
        // Batchers that have tried none begin at different shards.
        let first = ShardId((cx.me.0 as usize % self.shards.len()) as u16);
        let (is_down, .., id) = ranked.min_by_key(|&(is_down, is_untried, delay, id)| {
            (is_down, delay == Delay::Down, is_untried, delay, is_untried && id < first)
        })?;
        self.pick(id, cx).filter(|_| !is_down)
    }

    pub fn lateness(&self, cx: &Context) -> impl Iterator<Item = (NodeId, Duration)> {
        self.shards.iter().flatten().flat_map(|shard| shard.replicas.lateness(cx))
    }

    pub fn are_all_down(&self, cx: &Context) -> bool {
        let mut are_down = self.shards.iter().flatten().map(|shard| shard.replicas.is_down(cx));
        let is_deaf = self.have_homes && cx.now.since(self.last_pong) > timeouts::peer_silence(cx);
        is_deaf && are_down.clone().filter(|&it| it).count() >= SILENT_SHARDS
            || are_down.all(|it| it)
    }

    /// The batcher's distance for a client of `unbatcher`, given that from the `log`. Each shard is
    /// reached by way of its nearest replica.
    ///
    /// Among hundreds of links that are seldom used, one is always slow. If that sent clients away, they
    /// would all crowd onto the few batchers that are no sidecars. So where shards have homes, the median
    /// counts, beside the shards that have long been down.
    pub fn distance(&self, log: Delay, unbatcher: Option<NodeId>, cx: &Context) -> Duration {
        let to_shard = |Shard { replicas, distances, .. }: &Shard| {
            let onward =
                |node| distances.get(&node).map(|it| it.onward(|it| Some(it) == unbatcher));
            let links = replicas.links(cx);
            links.map(|(node, link)| link + onward(node).unwrap_or_default()).min()
        };
        let all = self.shards.iter().flatten();
        if !self.have_homes {
            return Distance::to_all(all.filter_map(to_shard).chain([log])).into();
        }
        let is_old = |at| cx.now.since(at) > timeouts::lasting_shard_outage(cx);
        let if_in_use =
            |it: &Shard| it.reported.filter(|&at| !is_old(at)).and_then(|_| to_shard(it));
        let up = all.clone().filter(|it| it.is_up);
        let mut distances = Vec::from_iter(up.map(|it| if_in_use(it).unwrap_or_default()));
        distances.sort_unstable();
        let usual = [log, distances.get(distances.len() / 2).copied().unwrap_or_default()];
        // A sidecar that is otherwise well gives the batchers behind it time to find the same outage.
        let is_hasty = self.backs_up_sidecars
            || usual.iter().any(|&it| it > timeouts::near(cx))
            || distances.len() * 2 <= all.clone().count();
        let lost = all.filter(|it| it.down_since.is_some_and(is_old) || is_hasty && !it.is_up);
        Distance::to_all(lost.map(|_| Delay::CutOff).chain(usual)).into()
    }

    /// Has a report sent to the shards that have long gone without one, if clients may be comparing this
    /// batcher with another. It would otherwise seem to reach an unused shard that is down.
    fn probe(&mut self, log: impl FnOnce(&Context) -> Delay, cx: &Context) {
        if !self.have_homes {
            return;
        }
        let has_outage = self.shards.iter().flatten().any(|it| it.down_since.is_some());
        let is_distant = || self.distance(log(cx), None, cx) > Distance::near(cx.settings.patience);
        if self.backs_up_sidecars || has_outage || is_distant() {
            let is_old = |at| cx.now.since(at) > timeouts::lasting_shard_outage(cx) / 2;
            // Thousands of sidecars must not all open their links at once.
            let most = if self.backs_up_sidecars { usize::MAX } else { 1 };
            let all = self.shards.iter_mut().flatten();
            let mut due = Vec::from_iter(all.filter(|it| it.reported.is_none_or(is_old)));
            due.sort_by_key(|it| it.reported);
            due.into_iter().take(most).for_each(|it| it.asked_for = true);
            self.needs_review = true;
        }
    }

    /// Takes a replica's distances from the `log` and from its distant `unbatchers`. One batch holds
    /// the requests of all clients, so a replica is avoided if it is far from any unbatcher `in_use`.
    pub fn on_distances(
        &mut self,
        from: NodeId,
        log: Delay,
        unbatchers: Vec<(NodeId, Delay)>,
        in_use: &Shares<NodeId>,
        cx: &Context,
    ) {
        let id = cx.membership.nodes.get(&from).and_then(|it| it.shard);
        let Some(shard) = id.and_then(|id| self.get(id)) else { return };
        let Shard { replicas, home, distances, .. } = shard;
        let own = Distances { log, unbatchers };
        // Only the home's peers can tell whether the fault is the home's or the unbatcher's.
        if own.unbatchers.iter().any(|&(it, _)| in_use.contains(it) && !own.reaches(it)) {
            home.iter_mut().filter(|it| it.id() == from).for_each(|it| it.doubt(replicas, cx));
        }
        distances.insert(from, own);
        for (&replica, own) in &*distances {
            // An unbatcher that no replica reaches is no ground for a choice, and any client can name one.
            let is_reached = |unbatcher| {
                let mut live =
                    distances.iter().filter(|it| replicas.delay(*it.0, cx) != Delay::Down);
                live.any(|(_, it)| it.reaches(unbatcher))
            };
            let onward = own.onward(|it| in_use.contains(it) && is_reached(it));
            replicas.set_onward(replica, onward);
        }
    }

    /// Takes a replica's pong, and tells `admission` what its shard has finished and what it grants.
    ///
    /// Requests reach a replica only after the time that they spend `before` it, in the log or waiting for
    /// a watermark. So its backlog says nothing of the latest writes.
    pub fn on_pong(
        &mut self,
        from: NodeId,
        Pong { sent, backlog, unfinished, mut grant }: Pong,
        before: Transit,
        admission: &mut Admission,
        cx: &mut Context,
    ) {
        let Some(id) = cx.membership.nodes.get(&from).and_then(|it| it.shard) else { return };
        let least_window = Cost::from_secs(grant.others.as_secs() * self.least_window_share);
        self.last_pong = cx.now;
        let Some(Some(shard)) = self.shards.get_mut(usize::from(id.0)) else { return };
        shard.replicas.on_pong(from, sent, backlog, cx);
        shard.replicas.on_finished(from, sent.before(unfinished.common));
        shard.review(&mut self.doubts, cx);
        self.needs_review |= shard.home.as_ref().is_some_and(|home| home.must_report);
        if shard.home.is_some()
            && keeps_up(shard.replicas.last_delay(from), Delay::Up(cx.round_trip), cx)
        {
            grant.windows.iter_mut().for_each(|(_, size)| *size = least_window.max(*size));
        }
        let replicas = &shard.replicas;
        admission.on_grant(Resource::Shard(id), from, grant);
        admission.on_reads_done(id, from, sent, &unfinished);
        admission.on_writes_done(id, replicas.finished_before(cx).before(before.of_write));
        let news =
            replicas.round_trip() + replicas.room_for_stalls(cx) + replicas.hurried_period(cx);
        let transit = Transit { of_read: before.of_read + news, of_write: before.of_write + news };
        admission.obey(Resource::Shard(id), replicas.keeping_up(cx), transit);
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        for shard in self.shards.iter_mut().flatten() {
            let was_down = shard.replicas.is_link_down(peer);
            shard.replicas.on_link_down(peer);
            if shard.home.is_some() && !was_down && shard.replicas.is_link_down(peer) {
                (self.needs_review, self.next_review) = (true, Time::default());
            }
        }
    }

    /// `log` gives the batcher's distance from the log.
    pub fn poll(
        &mut self,
        log: impl FnOnce(&Context) -> Delay,
        admission: &mut Admission,
        cx: &mut Context,
    ) {
        let is_review = cx.every(&mut self.next_review, timeouts::shard_review_period(cx));
        self.needs_review &= !is_review;
        if is_review {
            self.probe(log, cx);
        }
        for (id, shard) in (0..).map(ShardId).zip(&mut self.shards) {
            let (resource, is_pressed) =
                (Resource::Shard(id), admission.is_pressed(Resource::Shard(id)));
            let Some(shard) = shard.as_mut().filter(|_| is_review || is_pressed) else { continue };
            shard.is_pressed = is_pressed;
            if shard.sole_home().is_some() {
                // If this ends in doubt, the others are sent a report at once.
                shard.review(&mut self.doubts, cx);
            }
            shard.ping(id, admission, cx);
            shard.review(&mut self.doubts, cx);
            self.needs_review |= shard.needs_review();
            // Reads that are stuck at one replica must not keep their tenants from using the others.
            shard.replicas.stuck(cx).for_each(|it| admission.forget_reads(id, it));
            if !shard.is_up {
                // What waits for the shard is released, and is then told that the shard is unavailable.
                admission.on_writes_done(id, Time::NEVER);
                admission.obey(resource, [].into_iter(), Transit::default());
            }
        }
    }

    /// Sends the reports that are due behind this round's work, so that they share its packets, and
    /// sets the time of the next review.
    pub fn end_round(&mut self, admission: &mut Admission, cx: &mut Context) {
        for id in self.picked.drain(..) {
            let shard = self.shards[usize::from(id.0)].as_mut().expect("it was picked");
            shard.report(id, admission, cx);
            self.needs_review = true;
        }
        if self.needs_review {
            self.next_review = self.next_review.min(cx.now + timeouts::shard_review_period(cx));
            cx.due(self.next_review);
        } else {
            self.next_review = Time::NEVER;
        }
    }

    #[inline]
    fn get(&mut self, id: ShardId) -> Option<&mut Shard> {
        self.shards.get_mut(usize::from(id.0))?.as_mut()
    }
}
