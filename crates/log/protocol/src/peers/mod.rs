//! Choosing among peers that could all do the same job, by how promptly they answer pings and
//! by whether their work [gets through](crate::marks).
//!
//! Peers are judged against each other, not against a limit, so a cluster that is slow all over
//! carries on, while one slow node loses its work to the rest.
//!
//! There are two time scales. The last two pings show a peer that has stalled, and it gets no work
//! until it answers again. The mean of the last two seconds shows one whose machine keeps stalling,
//! and it gets less work the later it is. That share changes smoothly, so nothing flaps.
//!
//! A peer's *distance* is the part of its delay that links cause: the round trip to it, and what it
//! reports of its own links onwards. Load does not change it, so it tells a slow or cut link from a queue.
//! A link that loses or delays large messages adds its *lag* to both the distance and the delay.

mod average;
mod delay;
mod distance;
mod peer;
mod stalls;
mod standing_queue;

#[cfg(test)]
mod tests;

use std::time::Duration;

use smallvec::SmallVec;

use self::average::Average;
pub use self::delay::Delay;
pub use self::distance::{Distance, OUT_OF_REACH};
use self::peer::Peer;
use self::stalls::Stalls;

use crate::wire::message::Message;
use crate::{Context, NodeId, Role, Time, timeouts};

/// Pings slow down by one step for each of this many links, so that their rate at a node is bounded.
const LINKS_PER_PING_STEP: usize = 64;
/// A pool that is not in use pings this many times less often.
const IDLE_PING_FACTOR: u32 = 10;
const LEAST_IDLE_STEPS: u32 = 8;
const FEW_LINKS: usize = 8;
const FEW_PEERS: usize = 16;
const MOST_PING_STRETCH: u32 = 4;

/// A peer that is usually this much later than the best gets half as much work. Where delays are
/// long, a quarter of the best delay takes its place.
const LATENESS_FOR_HALF_SHARE: Duration = Duration::from_micros(500);

/// A standing queue takes this many times its length from the room for stalls.
const ROOM_LOST_IN_STANDING_QUEUES: u32 = 8;

pub struct Pool {
    peers: Vec<Peer>,
    /// Between pings while the pool is in use, in multiples of [`timeouts::ping_period`].
    period: u32,
    /// No two pings are closer than this.
    least_period: Duration,
    /// Whether so many nodes ping the same peers that the pings could congest those.
    is_shared: bool,
    last_used: Option<Time>,
    next_ping: Time,
    last_ping: Time,
    /// When that was last repeated to only the peers that had not answered it.
    repeated: Option<Time>,
    /// Whether all are known to have answered it or to be down. This saves a scan of a large pool in each round.
    is_settled: bool,
    turn: usize,
    sets_patience: bool,
    spans_hosts: bool,
    in_own_zone: SmallVec<[NodeId; 2]>,
    /// How long after their time this node's own pings go out.
    own_lateness: Average,
    /// The same over a far shorter time.
    own_stalls: Stalls,
}

fn ping_steps(links: usize) -> u32 {
    1 + (links / LINKS_PER_PING_STEP) as u32
}

/// The time between the pings of an idle [`Pool`] with so many `links`.
pub(crate) fn idle_ping_period(links: usize, cx: &Context) -> Duration {
    idle_period(ping_steps(links), cx)
}

/// In a large cluster, most of all idle messages are the pings of pools that have many links.
fn idle_period(steps: u32, cx: &Context) -> Duration {
    let least = if steps > 1 && cx.has_many_members() { LEAST_IDLE_STEPS } else { 1 };
    timeouts::ping_period(cx) * steps.max(least) * IDLE_PING_FACTOR
}

impl Pool {
    /// `links` is how many such pairs the busier end of a ping is part of.
    pub fn new(peers: impl IntoIterator<Item = NodeId>, links: usize, cx: &Context) -> Pool {
        let peers: Vec<_> = peers.into_iter().map(Peer::new).collect();
        let zone =
            |node| cx.membership.nodes.get(&node).map(|it| &it.zone).filter(|it| !it.is_empty());
        let ids = peers.iter().map(|peer| peer.id);
        Pool {
            in_own_zone: ids.filter(|&id| zone(id).is_some() && zone(id) == zone(cx.me)).collect(),
            spans_hosts: cx.membership.spans_hosts(peers.iter().map(|peer| peer.id)),
            own_lateness: Average::default(),
            own_stalls: Stalls::default(),
            peers,
            period: ping_steps(links),
            least_period: Duration::ZERO,
            is_shared: links > FEW_LINKS,
            last_used: None,
            next_ping: cx.now,
            last_ping: cx.now,
            repeated: None,
            is_settled: false,
            turn: cx.me.0 as usize,
            sets_patience: false,
        }
    }

    /// For a role that pings every acceptor, and sends them nothing large.
    pub fn of_acceptors(asker: Role, cx: &Context) -> Pool {
        Pool::new(cx.membership.grid.acceptors(), cx.membership.with_role(asker).count(), cx)
            .for_small_messages()
    }

    /// Makes it disregard what becomes of the large messages of this node's other roles.
    pub fn for_small_messages(mut self) -> Pool {
        self.peers.iter_mut().for_each(|peer| peer.gets_bulk = false);
        self
    }

    /// Makes these peers the node's measure of how slow the whole cluster is.
    pub fn setting_patience(self) -> Pool {
        Pool { sets_patience: true, ..self }
    }

    /// Makes it ping at most once in this `period`, even when it is hurried.
    pub fn pinging_at_most_every(self, period: Duration) -> Pool {
        Pool { least_period: period, ..self }
    }

    /// Pings everyone when it is time: often while the pool is in use, and seldom otherwise.
    pub fn poll(&mut self, cx: &mut Context, ping: impl FnOnce(Time) -> Message) {
        if let Some(sent) = self.take_ping(cx) {
            self.send(ping(sent), cx);
        }
    }

    pub fn send(&self, ping: Message, cx: &mut Context) {
        let is_due = |peer: &&Peer| self.repeated.is_none() || peer.silent_since.is_some();
        self.peers.iter().filter(is_due).for_each(|peer| cx.send(peer.id, ping.clone()));
    }

    /// The time to put in a ping, if one is due. The caller must then [`send`](Self::send) it.
    pub fn take_ping(&mut self, cx: &mut Context) -> Option<Time> {
        // In a large cluster, a pool that is seldom used pings only once for each use.
        let in_use = self.last_used.is_some_and(|at| {
            cx.now.since(at) < timeouts::pool_use_memory(cx)
                && (at >= self.last_ping || !cx.has_many_members())
        });
        let often = self.period_in_use(cx);
        // One lost ping must not be enough to give a peer up.
        let awaited = !self.is_settled
            && self
                .peers
                .iter()
                .any(|peer| peer.silent_since.is_some() && peer.delay(cx) != Delay::Down);
        self.is_settled = !awaited && cx.has_many_members();
        let asked = self.repeated.unwrap_or(self.last_ping);
        let doubtful = awaited && cx.due(asked + often.min(timeouts::ping_repeat(cx)));
        let period = match in_use {
            true => often,
            false if self.peers.iter().all(|peer| peer.is_down(cx)) => often * IDLE_PING_FACTOR,
            false => idle_period(self.period, cx),
        };
        if cx.now >= self.next_ping {
            let late = cx.now.since(self.next_ping).min(timeouts::longest_counted_delay(cx));
            self.own_lateness.add(late);
            self.own_stalls.add(late, cx);
        }
        // Among many peers one is nearly always late, and all would be pinged as if the pool were in use.
        if doubtful && !cx.is_crowded() && self.peers.len() <= FEW_LINKS {
            self.next_ping = cx.now;
        }
        self.next_ping = self.next_ping.min(self.last_ping + period);
        if cx.every(&mut self.next_ping, period) {
            return Some(self.on_pinged(cx));
        }
        // A repeat needs no answer of its own. If it did, slow peers would be pinged again without end.
        doubtful.then(|| *self.repeated.insert(cx.now))
    }

    /// For a caller that chooses the times of its pings itself. Returns the time to put in this one.
    pub(crate) fn on_pinged(&mut self, cx: &Context) -> Time {
        (self.last_ping, self.repeated, self.is_settled) = (cx.now, None, false);
        for peer in &mut self.peers {
            peer.silent_since.get_or_insert(cx.now);
            peer.has_answered = false;
        }
        cx.now
    }

    pub(crate) fn period_in_use(&self, cx: &Context) -> Duration {
        self.stretched(timeouts::ping_period(cx) * self.period, cx)
    }

    /// Whether some peer has yet to answer the last ping.
    pub(crate) fn awaits_pong(&self) -> bool {
        self.peers.iter().any(|peer| peer.silent_since.is_some())
    }

    /// Whether some peer has answered it.
    pub(crate) fn has_pong(&self) -> bool {
        self.peers.iter().any(|peer| peer.has_answered)
    }

    /// Brings the next ping forward, once the last one has been answered.
    pub fn hurry(&mut self, cx: &Context) {
        if self.peers.iter().any(|peer| peer.has_answered) {
            self.next_ping =
                self.next_ping.min(cx.now.max(self.last_ping + self.hurried_period(cx)));
        }
    }

    /// The shortest time between two pings.
    pub fn hurried_period(&self, cx: &Context) -> Duration {
        let steps = self.period.pow(2).min(self.period * 4);
        self.stretched(timeouts::hurried_ping_period(cx) * steps, cx)
    }

    /// Pings find failures, so [congestion](crate::congestion) makes them only a few times rarer than usual.
    fn stretched(&self, period: Duration, cx: &Context) -> Duration {
        let period = period.max(self.least_period);
        if !self.is_shared || cx.stretch() == 1.0 {
            return period;
        }
        let usual = self.least_period.max(timeouts::ping_period(cx) * self.period);
        period.mul_f32(cx.stretch()).min(usual * MOST_PING_STRETCH)
    }

    pub fn on_finished(&mut self, node: NodeId, before: Time) {
        self.peers
            .iter_mut()
            .filter(|peer| peer.id == node)
            .for_each(|peer| peer.finished_before = before);
    }

    /// The peers that keep up have finished all that they were sent before this time.
    pub fn finished_before(&self, cx: &Context) -> Time {
        let prompt = self.peers.iter().filter(|peer| self.keeps_up(peer.id, cx));
        prompt.map(|peer| peer.finished_before).min().unwrap_or_default()
    }

    /// Those that are down, or are far behind a peer that has hardly any backlog. One that is behind only
    /// with some tenant's dear reads is busy, and not stuck. One whose answers wait for a thin link is
    /// stuck, though it has no backlog.
    pub fn stuck(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let has_room = self.best(cx).1 <= self.round_trip() + timeouts::keeping_up_margin(cx);
        let long_ago = self.last_ping.before(self.period_in_use(cx) + timeouts::fitness_margin(cx));
        let is_behind = move |peer: &Peer| {
            let is_far = peer.onward + peer.lag(cx) > timeouts::fitness_margin(cx);
            (peer.finished_before < long_ago || is_far) && !self.is_fit(peer.id, cx)
        };
        let is_stuck =
            move |peer: &&Peer| peer.delay(cx) == Delay::Down || has_room && is_behind(peer);
        self.peers.iter().filter(is_stuck).map(|peer| peer.id)
    }

    /// Those that [keep up](Self::keeps_up), and so are given work.
    pub fn keeping_up(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        self.peers.iter().map(|peer| peer.id).filter(|&node| self.keeps_up(node, cx))
    }

    /// Takes the answer of a peer that is asked only for the sake of the round trip.
    pub fn on_echo(&mut self, from: NodeId, sent: Time, cx: &mut Context) {
        self.on_pong(from, sent, Delay::ZERO, cx);
    }

    pub fn on_pong(&mut self, from: NodeId, sent: Time, backlog: Delay, cx: &mut Context) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == from) else { return };
        let sample = backlog + cx.now.since(sent);
        // One that comes back may be far behind, however quick it was before it went.
        peer.samples =
            [sample, if peer.delay(cx) != Delay::Down { peer.samples[0] } else { sample }];
        peer.backlog = backlog;
        peer.usual.add(sample.at_most(timeouts::longest_counted_delay(cx)));

        let round_trip = cx.now.since(sent);
        let [last, before] = peer.round_trips.unwrap_or([round_trip; 2]);
        peer.standing_queue.add(backlog.at_most(Duration::MAX), cx);
        peer.stalls.on_round_trip(round_trip, [last, before], cx);
        peer.round_trips = Some([round_trip, last]);
        peer.is_remote = from != cx.me;
        peer.silent_since = (sent < self.last_ping).then_some(self.last_ping);
        peer.link_down = false;
        if peer.gets_bulk {
            cx.watch_link(from, sent);
        }

        // The pongs that one pause held back come together, and are evidence of one slow moment.
        let is_news = !std::mem::replace(&mut peer.has_answered, true);
        // The pings of a large pool queue behind each other, however idle the cluster is.
        if peer.is_remote && is_news && self.peers.len() <= FEW_PEERS {
            cx.observe_queueing(from, round_trip);
        }
        // One slow shard must not make a batcher patient with everything.
        if self.sets_patience && is_news {
            cx.observe_round_trip(self.round_trip());
            cx.stall_time = self.stall_time(cx);
        }
    }

    /// Records the distance that a peer reports onwards. Its delay is never less than that.
    pub fn set_onward(&mut self, node: NodeId, onward: Delay) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == node) {
            peer.onward = onward.min(Delay::CutOff);
        }
    }

    pub fn on_link_down(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == node) {
            peer.link_down = true;
        }
    }

    /// Whether a connection to `node` has failed since it last answered.
    pub(crate) fn is_link_down(&self, node: NodeId) -> bool {
        self.peers.iter().any(|peer| peer.id == node && peer.link_down)
    }

    /// Keeps the pings frequent for a while.
    pub fn touch(&mut self, cx: &Context) {
        self.last_used = Some(cx.now);
    }

    pub fn delay(&self, node: NodeId, cx: &Context) -> Delay {
        self.peers.iter().find(|peer| peer.id == node).map_or(Delay::Down, |peer| peer.delay(cx))
    }

    /// The delay that the last two pongs of `node` show, however long it has been silent since.
    pub(crate) fn last_delay(&self, node: NodeId) -> Delay {
        let peer = self.peers.iter().find(|peer| peer.id == node);
        peer.map_or(Delay::Down, |peer| peer.samples[0].min(peer.samples[1]))
    }

    /// How long `node` last said that work waits there. Zero for a peer that refuses all work.
    pub fn backlog(&self, node: NodeId) -> Duration {
        let peer = self.peers.iter().find(|peer| peer.id == node);
        peer.and_then(|peer| peer.samples[0].if_up()).unwrap_or_default()
    }

    /// The backlog that `node` last reported, without the round trip.
    pub(crate) fn reported_backlog(&self, node: NodeId, cx: &Context) -> Delay {
        let peer = self.peers.iter().find(|peer| peer.id == node && !peer.is_down(cx));
        peer.map_or(Delay::Down, |peer| peer.backlog)
    }

    /// The longest backlog that any of `these` reports, leaving out those that are silent or refuse all
    /// work. One whose connection has just failed counts, since on a bad link that happens all the time.
    pub(crate) fn longest_backlog(&self, these: &[NodeId], cx: &Context) -> Duration {
        let is_heard = |it: &&Peer| these.contains(&it.id) && !it.is_silent(cx);
        self.peers
            .iter()
            .filter(is_heard)
            .filter_map(|peer| peer.backlog.if_up())
            .max()
            .unwrap_or_default()
    }

    /// The least backlog that any peer reports. Zero if they are all down or refuse all work.
    pub fn least_backlog(&self, cx: &Context) -> Duration {
        let least = self.peers.iter().map(|peer| self.reported_backlog(peer.id, cx)).min();
        least.and_then(Delay::if_up).unwrap_or_default()
    }

    /// Each peer's distance without what it reports onwards. It is zero until it has been measured.
    pub fn links(&self, cx: &Context) -> impl Iterator<Item = (NodeId, Delay)> {
        self.peers.iter().map(|peer| (peer.id, peer.link(cx)))
    }

    /// In a pool of the acceptors, the distance within which there is a read quorum.
    pub fn to_read_quorum(&self, cx: &Context) -> Delay {
        let quorum = cx.membership.grid.read_quorum();
        self.to_columns(quorum, cx).fold(self.to_write_quorum(cx), Delay::max)
    }

    /// The same for a write quorum.
    pub fn to_write_quorum(&self, cx: &Context) -> Delay {
        self.to_columns(cx.membership.grid.write_quorum, cx).min().unwrap_or_default()
    }

    /// For each column, the distance within which `count` of its acceptors are.
    fn to_columns(&self, count: usize, cx: &Context) -> impl Iterator<Item = Delay> {
        cx.membership.grid.columns.iter().map(move |column| {
            let link = |id| self.peers.iter().find(|peer| peer.id == id).map(|peer| peer.link(cx));
            let mut all: SmallVec<[_; 8]> =
                column.iter().map(|&node| link(node).unwrap_or_default()).collect();
            *all.select_nth_unstable(count - 1).1
        })
    }

    /// The least distance to any peer.
    pub fn nearest(&self, cx: &Context) -> Delay {
        self.peers.iter().map(|peer| peer.distance(cx)).min().unwrap_or(Delay::CutOff)
    }

    /// The peers that are hardly further away than the nearest, however busy they are.
    pub fn equally_near(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let limit = self.nearest(cx) + timeouts::keeping_up_margin(cx);
        self.peers.iter().filter(move |peer| peer.distance(cx) <= limit).map(|peer| peer.id)
    }

    /// The peers that have answered, and whose links are neither cut nor slow.
    pub fn near(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let measured = self.peers.iter().filter(|peer| peer.round_trips.is_some());
        measured.filter(|peer| peer.link(cx) <= timeouts::near(cx)).map(|peer| peer.id)
    }

    /// Each peer, and whether it is heard: it has answered a ping, and is not down.
    pub fn heard(&self, cx: &Context) -> SmallVec<[(NodeId, bool); 4]> {
        self.peers.iter().map(|it| (it.id, it.round_trips.is_some() && !it.is_down(cx))).collect()
    }

    /// The peers whose links are cut or slow, with their distances.
    pub fn distant(&self, cx: &Context) -> Vec<(NodeId, Delay)> {
        self.links(cx).filter(|&(_, distance)| distance > timeouts::near(cx)).collect()
    }

    /// The quickest peer and its delay.
    pub fn best(&self, cx: &Context) -> (NodeId, Delay) {
        let delays = self.peers.iter().map(|peer| (peer.id, peer.delay(cx)));
        delays.min_by_key(|&(_, delay)| delay).expect("a pool is never empty")
    }

    /// The quickest peer that is up and not among `these`.
    pub fn best_but(&self, these: &[NodeId], cx: &Context) -> Option<NodeId> {
        let others = self.peers.iter().filter(|peer| !these.contains(&peer.id));
        let (delay, quickest) = others.map(|peer| (peer.delay(cx), peer.id)).min()?;
        (delay < Delay::Down).then_some(quickest)
    }

    pub fn is_down(&self, cx: &Context) -> bool {
        self.best(cx).1 == Delay::Down
    }

    /// For how long no peer has answered a ping.
    pub fn silence(&self, cx: &Context) -> Duration {
        self.peers.iter().map(|peer| peer.silence(cx)).min().unwrap_or_default()
    }

    /// The shortest recent round trip to another process, leaving out time spent in backlogs.
    pub fn round_trip(&self) -> Duration {
        self.peers
            .iter()
            .filter(|peer| peer.is_remote && !peer.link_down)
            .filter_map(|peer| Some(peer.round_trips?[0]))
            .min()
            .unwrap_or_default()
    }

    /// The time to allow for [stalls] on a way through these peers. The median peer decides, since work
    /// goes round a few that stall. It is zero on calm machines, however long their queues are.
    pub fn stall_time(&self, cx: &Context) -> Duration {
        let live = self.peers.iter().filter(|peer| !peer.is_down(cx));
        let mut waits: SmallVec<[_; 8]> = live.map(|peer| peer.stalls.mean_wait()).collect();
        let Some(last) = waits.len().checked_sub(1) else { return Duration::ZERO };
        stalls::allowance(*waits.select_nth_unstable(last / 2).1, cx)
    }

    /// The part of the [stall time](Self::stall_time) that is added to windows. An overload would fill it
    /// with a queue, and be served late instead of being refused. So a queue that stands at the median
    /// peer takes it away again.
    pub fn room_for_stalls(&self, cx: &Context) -> Duration {
        let live = self.peers.iter().filter(|peer| peer.delay(cx).is_up());
        let mut queues: SmallVec<[_; 8]> = live.map(|peer| peer.standing_queue.get()).collect();
        queues.sort_unstable();
        let standing = queues.get(queues.len() / 2).copied().unwrap_or_default();
        self.stall_time(cx).saturating_sub(standing.saturating_mul(ROOM_LOST_IN_STANDING_QUEUES))
    }

    /// Whether `node` keeps stalling for long. If most of those that answer seem to, it is this node that
    /// stalls, or there is nothing better to be had.
    ///
    /// Between its stalls such a peer has no work, so it looks quicker than any that has a queue. Its
    /// usual delay may be shorter than that queue too.
    pub(crate) fn is_unsteady(&self, node: NodeId, cx: &Context) -> bool {
        let heard =
            self.peers.iter().filter(|it| it.round_trips.is_some() && it.stalls.is_fresh(cx));
        self.spans_hosts
            && self.peers.iter().any(|it| it.id == node && it.stalls.recur(cx))
            && heard.clone().filter(|it| it.stalls.recur(cx)).count() * 2 <= heard.count()
    }

    /// How long this node's own stalls have lately made it wait, on average.
    pub(crate) fn own_stalls(&self) -> Duration {
        self.own_stalls.mean_wait()
    }

    /// Whether `node` is about as quick as the best.
    pub fn keeps_up(&self, node: NodeId, cx: &Context) -> bool {
        keeps_up(self.delay(node, cx), self.best(cx).1, cx)
    }

    /// The same by the means of the last few seconds. A peer that cannot be judged yet does.
    pub fn usually_keeps_up(&self, node: NodeId, cx: &Context) -> bool {
        let best = self.usual_delays(cx).map(|(_, delay)| delay).min();
        self.usual_delay(node, cx)
            .zip(best)
            .is_none_or(|(usual, best)| keeps_up(Delay::Up(usual), Delay::Up(best), cx))
    }

    /// Whether `node` is not far behind the best. For work that cannot simply go to another.
    pub fn is_fit(&self, node: NodeId, cx: &Context) -> bool {
        is_fit(self.delay(node, cx), self.best(cx).1, cx)
    }

    /// Those that are [fit](Self::is_fit).
    pub fn fit(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        self.peers.iter().map(|peer| peer.id).filter(|&node| self.is_fit(node, cx))
    }

    /// Whether the peers are on more than one host.
    pub fn spans_hosts(&self) -> bool {
        self.spans_hosts
    }

    /// The mean delay of `node` over the last few seconds, if it is up and has been pinged enough.
    pub fn usual_delay(&self, node: NodeId, cx: &Context) -> Option<Duration> {
        let peer = self.peers.iter().find(|peer| peer.id == node)?;
        peer.usual.get().filter(|_| peer.delay(cx) != Delay::Down)
    }

    /// How long it usually takes this node to hear from the best of its peers, counted from when it
    /// meant to ask.
    pub fn usual_best(&self, cx: &Context) -> Option<Duration> {
        Some(self.usual_delays(cx).map(|(_, delay)| delay).min()? + self.own_lateness.get()?)
    }

    /// How much later than the best each peer usually is, and how late this node's own timers are.
    pub fn lateness(&self, cx: &Context) -> Vec<(NodeId, Duration)> {
        let best = self.usual_delays(cx).map(|(_, delay)| delay).min().unwrap_or_default();
        let others = self.usual_delays(cx).filter(|&(node, _)| node != cx.me);
        let own = self.own_lateness.get().map(|lateness| (cx.me, lateness));
        others.map(|(node, delay)| (node, delay - best)).chain(own).collect()
    }

    fn usual_delays(&self, cx: &Context) -> impl Iterator<Item = (NodeId, Duration)> {
        let live = self.peers.iter().filter(|peer| peer.delay(cx) != Delay::Down);
        live.filter_map(|peer| Some((peer.id, peer.usual.get()?)))
    }

    /// Takes over what `earlier` knew of the peers that are in both.
    pub fn inherit(&mut self, earlier: Pool) {
        for known in earlier.peers {
            if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == known.id) {
                *peer = Peer { gets_bulk: peer.gets_bulk, ..known };
            }
        }
        (self.last_used, self.own_lateness) = (earlier.last_used, earlier.own_lateness);
        // Pongs may bring news that changes the pool, so a change must not cause a ping.
        (self.last_ping, self.next_ping) = (earlier.last_ping, earlier.next_ping);
        self.repeated = earlier.repeated;
    }

    /// The next in turn of those that keep up. One that is usually later than the others misses
    /// some of its turns. A peer in this very process needs no turn.
    pub fn pick(&mut self, cx: &Context) -> NodeId {
        self.pick_preferring(&[], cx)
    }

    /// The same, but this node's own zone breaks ties. A peer there that is usually much later than
    /// the best has no advantage, however promptly it answered the last pings.
    pub fn pick_in_own_zone(&mut self, cx: &Context) -> NodeId {
        let mut local = self.in_own_zone.clone();
        local.retain(|&mut peer| self.usually_keeps_up(peer, cx));
        self.pick_preferring(&local, cx)
    }

    /// For an overload that many nodes share: the next in turn, where each peer's turns are in inverse
    /// proportion to its delay. If all those nodes took the quickest peer, they would swamp each in turn.
    ///
    /// `None` if the nodes are few, or no peer that answers has a long backlog.
    pub(crate) fn pick_in_overload(&mut self, cx: &Context) -> Option<NodeId> {
        let margin = timeouts::fitness_margin(cx);
        let is_usable = |peer: &Peer| {
            peer.silence(cx) < margin
                && peer.distance(cx) < margin
                && peer.delay(cx) < timeouts::peer_silence(cx)
        };
        let is_overloaded = |peer: &Peer| is_usable(peer) && peer.backlog > margin;
        if self.period == 1 || !self.peers.iter().any(is_overloaded) {
            return None;
        }
        let (most, count) = (timeouts::peer_silence(cx), self.peers.len());
        let best = self.best(cx).1.at_most(most);
        loop {
            self.turn += 1;
            let peer = &mut self.peers[self.turn % count];
            if is_usable(peer) {
                peer.credit +=
                    (best + margin).div_duration_f32(peer.delay(cx).at_most(most) + margin);
                if peer.credit >= 1.0 {
                    peer.credit -= 1.0;
                    return Some(peer.id);
                }
            }
        }
    }

    /// The next in turn of all peers, for when the pings do not show which has failed.
    pub(crate) fn next_in_turn(&mut self) -> NodeId {
        self.turn += 1;
        self.peers[self.turn % self.peers.len()].id
    }

    /// The proxy for new work, from among the `active`. A node that [beats](crate::Beat) shares a process with
    /// the one in its zone, which saves a hop. It makes no idle proxy active, since each one's stall holds up the log.
    pub fn pick_proxy(&mut self, active: &[NodeId], cx: &Context) -> NodeId {
        let is_usable =
            |it: &NodeId| cx.beat.is_on() && active.contains(it) && self.keeps_up(*it, cx);
        match self.in_own_zone.iter().copied().find(is_usable) {
            Some(own) => self.pick_preferring(&[own], cx),
            None => self.pick_preferring(active, cx),
        }
    }

    /// As [`pick`](Self::pick), but only from the `preferred` for as long as any of them keeps up.
    pub fn pick_preferring(&mut self, preferred: &[NodeId], cx: &Context) -> NodeId {
        self.touch(cx);
        if self.peers.iter().any(|peer| peer.id == cx.me) && self.keeps_up(cx.me, cx) {
            return cx.me;
        }
        let best = self.best(cx).1;
        let is_prompt = |peer: &Peer| keeps_up(peer.delay(cx), best, cx);
        let is_ideal = |peer: &Peer| preferred.contains(&peer.id) && is_prompt(peer);
        let has_ideal = self.peers.iter().any(is_ideal);
        let is_candidate = |peer: &Peer| if has_ideal { is_ideal(peer) } else { is_prompt(peer) };
        let candidates = self.peers.iter().filter(|peer| self.spans_hosts && is_candidate(peer));
        let usual_best = candidates.filter_map(|peer| peer.usual.get()).min();
        loop {
            self.turn += 1;
            let index = self.turn % self.peers.len();
            let peer = &mut self.peers[index];
            if is_candidate(peer) && take_turn(&mut peer.credit, peer.usual.get(), usual_best) {
                return peer.id;
            }
        }
    }
}

/// Whether `delay` is close enough to the `best` on offer.
pub(crate) fn keeps_up(delay: Delay, best: Delay, cx: &Context) -> bool {
    is_within(delay, best * 2 + timeouts::keeping_up_margin(cx))
}

/// Whether `delay` is not far behind the `best` on offer.
pub(crate) fn is_fit(delay: Delay, best: Delay, cx: &Context) -> bool {
    is_within(delay, best * 3 + timeouts::fitness_margin(cx))
}

/// If even the best peer refuses work, any that answers is as good.
fn is_within(delay: Delay, limit: Delay) -> bool {
    delay <= limit || limit.is_refusing() && delay != Delay::Down
}

/// Says whether a peer with this `usual` delay takes its turn, and keeps its `credit` up to date.
/// The best always does, and so does one that cannot be judged yet.
pub(crate) fn take_turn(credit: &mut f32, usual: Option<Duration>, best: Option<Duration>) -> bool {
    let Some((usual, best)) = usual.zip(best) else { return true };
    let halving = LATENESS_FOR_HALF_SHARE.max(best / 4);
    let lateness = usual.saturating_sub(best).div_duration_f32(halving);
    *credit += 1.0 / (1.0 + lateness * lateness);
    let takes_it = *credit >= 1.0;
    *credit -= f32::from(takes_it);
    takes_it
}
