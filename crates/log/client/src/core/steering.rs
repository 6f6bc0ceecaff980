//! Keeps a session attached to a batcher and an unbatcher that work.
//!
//! A session never leaves a pair for one that has not answered. It dials a *candidate* beside the
//! *active* pair, and drops the candidate if the active pair recovers first. So when the whole
//! cluster stalls, or the client itself does, sessions stay where they are.

use std::sync::Arc;
use std::time::Duration;

use gridlog_flow::{Backoff, jittered};
use gridlog_protocol::peers::Distance;
use gridlog_protocol::wire::frontend::Welcome;
use gridlog_protocol::{NodeId, Placement, Role, Tag, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::alarm::Alarm;

use super::chooser::Chooser;
use super::dials::{Permit, Urgency};
use super::directory::{Directory, View};
use super::link::{Dialler, Link, LinkId};
use super::pair::Pair;
use super::scout::{Doubt, Scout};
use super::standby::{LongestPause, Standby};

// In multiples of the cluster's patience.
const SILENCE: u32 = 2;
const DISTANT: u32 = 3;
const BUSY_PING: u32 = 10;
const IDLE_PING: u32 = 100;
const CALM_STAY: u32 = 200;

/// A sidecar is no network away, so it is pinged and given up on this many times sooner.
const SIDECAR_HASTE: u32 = 4;
/// A sidecar that answers pings shares its clients' view of the network. If they all left whenever
/// the cluster stalled, they would swamp the few batchers behind. So they wait this many times longer,
/// and put up with this many times the distance.
const SIDECAR_LOYALTY: u32 = 4;
/// A sidecar that has been silent for longer than this was frozen, and not merely short of CPU. It is
/// in multiples of the cluster's patience.
const LONGEST_PAUSE: u32 = 4;

/// In multiples of the silence that a session puts up with.
const BRIEF_STAY: u32 = 5;

/// A crowd of sessions avoids a node that has let a dial time out, for this many such timeouts.
const MUTE_FOR: u32 = 10;

/// This many slow pongs are a reason to look for another pair.
const SLOW_PONGS: u32 = 3;
/// The same at its home, which may be slow only until other sessions have gone back to theirs. If it
/// left too, it would overload the next batcher in turn.
const SLOW_PONGS_AT_HOME: u32 = 8;
/// This many candidates may fail before the search slows down and the membership is doubted.
const QUICK_FAILURES: u32 = 3;
/// After its first move for lack of results, a session makes this many more without waiting for a
/// failover again. With two batchers and two unbatchers it has then tried every pair.
const QUICK_MOVES: u32 = 2;

/// What the session's requests say about the active pair.
#[derive(Clone, Copy)]
pub struct Demand {
    pub is_busy: bool,
    /// When it was last seen to go from idle to busy.
    pub busy_since: Time,
    /// Since when the oldest has waited for an answer, if that is unusually long.
    pub overdue_since: Option<Time>,
    /// When a request would be sent a second time.
    pub resend_after: Duration,
    /// Until when results and pongs may be waiting behind a [long answer](super::long_answers).
    pub held_up_until: Time,
}

/// Why to change pairs, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Motive {
    /// There is no active pair.
    Lost,
    /// One of its nodes does not answer pings.
    Silent,
    /// Its nodes answer pings, but results do not come.
    Starved,
    /// It has told us to go.
    Dismissed,
    /// Its batcher reports a slow or cut link to some part of the cluster.
    Distant,
    Slow,
    /// A pair that we rank higher may be back, or new.
    Homing,
}

/// The session has been denied a permit to dial so many `times` in a row, and asks again at `until`.
#[derive(Clone, Copy)]
struct Denied {
    motive: Motive,
    times: u32,
    until: Time,
}

pub struct Steering {
    pub scout: Scout,
    chooser: Chooser,
    pub dialler: Dialler,
    rng: SmallRng,
    patience: Duration,
    active: Option<Pair>,
    adopted: Time,
    /// The pair before, while answers may still come from it. These three are boxed because a session
    /// seldom has any, and they would double its size.
    retired: Option<Box<Pair>>,
    candidate: Option<(Box<Pair>, Motive)>,
    standby: Option<Box<Standby>>,
    sidecar_pause: LongestPause,
    permit: Option<Permit>,
    denied: Option<Denied>,
    redirect: Option<NodeId>,
    /// How many candidates in a row have come to nothing, and when the last did.
    failures: u32,
    failed: Time,
    /// From 0.5 to 1. It scales the waits that would otherwise end for all sessions at once.
    jitter: f64,
    /// How many moves in a row have been for starvation.
    starvations: u32,
    /// How many pairs in a row have fallen silent soon after the session came. It is then the whole
    /// cluster that stalls, and each move only abandons results that were on their way.
    silences: u32,
    /// Slowness is put up with until then, because other nodes were no better.
    resigned_until: Time,
    /// Until then a slow answer is put down to the session's own link, since it has left other nodes for one.
    own_link_until: Time,
    /// How many candidates in a row have been no nearer to the cluster, and when to try the next.
    no_nearer: (u32, Time),
    next_homing: Time,
}

impl Steering {
    pub fn new(directory: Arc<Directory>, home: Option<u32>, seed: u64) -> Steering {
        let mut rng = SmallRng::seed_from_u64(seed);
        Steering {
            chooser: Chooser::new(home, rng.random()),
            dialler: Dialler { directory: directory.clone(), last: LinkId(0), acting_for: None },
            patience: directory.settings.patience,
            scout: Scout::new(directory),
            jitter: rng.random_range(0.5..=1.0),
            rng,
            active: None,
            adopted: Time(0),
            retired: None,
            candidate: None,
            standby: None,
            sidecar_pause: LongestPause::default(),
            permit: None,
            denied: None,
            redirect: None,
            failures: 0,
            failed: Time(0),
            starvations: 0,
            silences: 0,
            resigned_until: Time(0),
            own_link_until: Time(0),
            no_nearer: (0, Time(0)),
            next_homing: Time::NEVER,
        }
    }

    pub fn links(&mut self) -> impl Iterator<Item = &mut Link> {
        let candidate = self.candidate.as_mut().map(|(pair, _)| &mut **pair);
        let pairs = self.active.iter_mut().chain(self.retired.as_deref_mut()).chain(candidate);
        let pairs = pairs.chain(self.standby.as_mut().map(|standby| &mut standby.pair));
        pairs.flat_map(Pair::links_mut).chain(&mut self.scout.links)
    }

    pub fn link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links().find(|link| link.id() == id)
    }

    #[inline]
    pub fn active(&self) -> Option<&Pair> {
        self.active.as_ref()
    }

    pub fn placement(&self) -> Option<&Placement> {
        self.scout.view.as_ref().map(|view| &view.membership.placement)
    }

    /// Where requests go.
    pub fn batcher(&mut self) -> Option<&mut Link> {
        self.active.as_mut().map(|pair| &mut pair.batcher)
    }

    pub fn on_welcome(&mut self, id: LinkId, tag: Tag, welcome: Welcome, now: Time) {
        let (near, near_sidecar) = (self.slow(), self.near_sidecar());
        self.scout.hear_of(welcome.epoch);
        let Some(link) = self.link(id) else { return };
        // The first answer has waited for the handshake too.
        let is_sidecars_pong = link.is_local && link.awaits_pong && link.welcome.is_some();
        let pinged = is_sidecars_pong.then_some(link.pinged);
        let is_news = link.welcome.is_none_or(|before| before.epoch != welcome.epoch);
        let address = is_news.then(|| link.address().to_owned());
        let distant_since = link.distant_since;
        link.on_welcome(tag, welcome, if link.is_local { near_sidecar } else { near }, now);
        // That no other batcher was nearer says nothing of a new fault.
        if link.distant_since != distant_since && self.batcher().is_some_and(|it| it.id() == id) {
            self.no_nearer = (0, Time(0));
        }
        address.iter().for_each(|it| self.scout.directory.note_epoch(it, welcome.epoch));
        let pause = pinged.map(|pinged| now.since(pinged));
        if let Some(pause) = pause.filter(|&it| it <= self.patience * LONGEST_PAUSE) {
            self.sidecar_pause.observe(pause, self.patience * CALM_STAY, now);
        }
    }

    /// Requests have had outcomes on that link, so the batcher that goes with it is alive. Its pong
    /// may be far behind the session's own requests, and to leave would mean sending them all again.
    pub fn on_outcomes(&mut self, id: LinkId, now: Time) {
        if let Some(pair) = self.active.as_mut().filter(|pair| pair.any(|link| link.id() == id)) {
            pair.batcher.heard = now;
        }
    }

    /// No request is waiting for an attempt that was made before `oldest`.
    pub fn release_retired(&mut self, oldest: Time) {
        if oldest > self.adopted {
            self.retired = None;
        }
    }

    /// Returns why the active pair has changed, if it has.
    pub fn poll(&mut self, demand: Demand, alarm: &mut Alarm) -> Option<Motive> {
        let is_broken = |link: &Link| link.is_broken;
        if let Some(pair) = self.active.take_if(|pair| pair.any(is_broken)) {
            self.chooser.blame(&pair, alarm.now, is_broken);
        }
        self.retired.take_if(|pair| pair.links().all(is_broken));
        let moved = self.return_to_standby(demand, alarm);
        let moved = moved.or_else(|| self.judge_candidate(demand, alarm));
        // A pair that serves would have told us of a new epoch. One that is cut off may have been
        // removed without ever hearing of it.
        let doubt = match self.motive(demand, alarm).filter(|_| self.failures >= QUICK_FAILURES) {
            Some(Motive::Lost | Motive::Silent) => Doubt::Strong,
            Some(Motive::Starved | Motive::Dismissed) => Doubt::Slight,
            _ => Doubt::None,
        };
        if self.scout.poll(doubt, &mut self.dialler, &mut self.rng, alarm) {
            self.failures = 0;
            self.reconsider_home(alarm.now);
        }
        if self.active.as_ref().is_none_or(|pair| pair.batcher.distant_since.is_none()) {
            self.no_nearer = (0, Time(0));
        }
        self.ping(demand, alarm);
        if self.candidate.is_none() {
            self.permit = None;
            match self.motive(demand, alarm) {
                Some(motive) => self.search(motive, demand, alarm),
                None if alarm.now.since(self.adopted) >= self.patience => self.failures = 0,
                None => {}
            }
        }
        self.permit.take_if(|_| self.candidate.is_none());
        moved
    }

    fn slow(&self) -> Duration {
        Distance::near(self.patience)
    }

    fn near_sidecar(&self) -> Duration {
        self.slow() * SIDECAR_LOYALTY
    }

    fn silence(&self, now: Time) -> Duration {
        let usual = Backoff::unbounded(self.patience * SILENCE / self.haste()).after(self.silences);
        if self.is_at_sidecar() { usual.max(2 * self.sidecar_pause.at(now)) } else { usual }
    }

    fn is_at_sidecar(&self) -> bool {
        self.active.as_ref().is_some_and(|pair| pair.batcher.is_local)
    }

    pub fn has_lost_sidecar(&self) -> bool {
        self.has_sidecar() && !self.is_at_sidecar()
    }

    fn has_sidecar(&self) -> bool {
        self.scout.view.as_ref().is_some_and(|view| !view.sidecars.is_empty())
    }

    fn haste(&self) -> u32 {
        if self.is_at_sidecar() { SIDECAR_HASTE } else { 1 }
    }

    fn ping(&mut self, demand: Demand, alarm: &mut Alarm) {
        let silence = self.silence(alarm.now);
        let Some(pair) = &mut self.active else { return };
        let is_unwilling = pair.is_unwilling();
        for link in pair.links_mut().filter(|link| !link.awaits_pong) {
            let seems_slow = link.slow_pongs > 0 && alarm.now >= self.resigned_until;
            let period = match demand {
                Demand { is_busy: false, .. } if !is_unwilling => IDLE_PING,
                Demand { overdue_since: None, .. } if !seems_slow => BUSY_PING,
                _ => 1,
            };
            // A busy session that hears nothing at all from its sidecar need not wait to be overdue.
            let is_suspicious = link.is_local
                && demand.is_busy
                && alarm.due(link.heard.max(demand.busy_since) + silence / 2);
            let is_due = alarm.due(link.pinged + self.patience * period) && {
                let latest = match demand.overdue_since {
                    Some(_) => link.pinged.max(link.heard) + self.patience * BUSY_PING,
                    None => link.pinged + self.patience * IDLE_PING,
                };
                alarm.due(latest) || self.scout.directory.claim_spare_ping(alarm.now)
            };
            if is_suspicious || is_due {
                link.ping(alarm.now);
                alarm.due(alarm.now + silence);
            }
        }
    }

    fn is_silent(&self, link: &Link, alarm: &mut Alarm) -> bool {
        link.silent_since().is_some_and(|since| alarm.due(since + self.silence(alarm.now)))
    }

    fn motive(&self, demand: Demand, alarm: &mut Alarm) -> Option<Motive> {
        let Some(pair) = &self.active else { return Some(Motive::Lost) };
        if !pair.is_unwilling() && !alarm.due(demand.held_up_until.min(self.own_link_until)) {
            return None;
        }
        if pair.any(|link| self.is_silent(link, alarm)) {
            return Some(Motive::Silent);
        }
        if let Some(since) = demand.overdue_since {
            // Longer than a failover takes.
            let first = demand.resend_after.mul_f64(1.0 + 3.0 * self.jitter);
            let log_delay = pair.batcher.welcome.map(|it| it.log_delay).unwrap_or_default();
            let limit = self.wait_for_results(first) + log_delay * 3;
            let loyalty = if self.is_at_sidecar() { SIDECAR_LOYALTY } else { 1 };
            // While the batcher knows why results do not come, only a nearer one would do better.
            let since = since.max(self.adopted).max(pair.batcher.last_cut_off);
            let resigned_until = if self.is_at_sidecar() { self.resigned_until } else { Time(0) };
            if alarm.due(resigned_until.max(since + limit * loyalty)) {
                return Some(Motive::Starved);
            }
        }
        if pair.is_unwilling() {
            return Some(Motive::Dismissed);
        }
        // No other batcher is as good as its sidecar, so looking for one must not put off the return.
        if self.has_lost_sidecar() && alarm.due(self.next_homing) {
            return Some(Motive::Homing);
        }
        // When a shard fails, every batcher reports it, but those that are idle do so later.
        if let Some(since) = pair.batcher.distant_since
            && alarm.due(self.no_nearer.1.max(since + self.patience * DISTANT))
        {
            return Some(Motive::Distant);
        }
        let limit = if self.chooser.is_at_home() { SLOW_PONGS_AT_HOME } else { SLOW_PONGS };
        if pair.any(|link| link.slow_pongs >= limit) && alarm.now >= self.resigned_until {
            return Some(Motive::Slow);
        }
        alarm.due(self.next_homing).then_some(Motive::Homing)
    }

    fn wait_for_results(&self, first: Duration) -> Duration {
        let has_halves = self.active.as_ref().is_some_and(|pair| pair.links().count() > 1);
        let quick_moves = if has_halves { QUICK_MOVES } else { 0 };
        match self.starvations {
            moves if (1..=quick_moves).contains(&moves) => first / 2,
            moves => Backoff::unbounded(first).after(moves.saturating_sub(quick_moves / 2).min(6)),
        }
    }

    /// Whether a starved session has been to every batcher since it last changed only its unbatcher.
    /// If it always changed both nodes, it would keep meeting the same few pairs.
    fn should_keep_batcher(&self, view: &View) -> bool {
        let has_halves = self.active.as_ref().is_some_and(|pair| pair.links().count() > 1);
        let has_toured = (self.starvations as usize + 1).is_multiple_of(view.batchers.len());
        has_halves && has_toured && view.unbatchers.len() > 1
    }

    fn search(&mut self, motive: Motive, demand: Demand, alarm: &mut Alarm) {
        if !alarm.due(self.failed + self.pause(demand)) || !self.may_ask_for_permit(motive, alarm) {
            return;
        }
        let urgency = match motive {
            Motive::Homing if self.has_sidecar() => Urgency::ReturningToSidecar,
            Motive::Lost if demand.is_busy => Urgency::Stopped,
            _ => Urgency::Usual,
        };
        self.permit = self.scout.directory.dials.permit(urgency, self.dial_timeout(), alarm.now);
        let Some(permit) = &self.permit else {
            return self.wait_for_permit(motive, alarm);
        };
        self.denied = None;
        let (timeout, mute) = (permit.timeout, permit.nodes_to_avoid(alarm.now));
        self.scout.directory.search_for_sidecars(alarm.now);
        if self.scout.refresh() {
            self.reconsider_home(alarm.now);
        }
        let Some(view) = self.scout.view.clone() else { return };
        self.blame_active(motive, &view, alarm);
        if motive == Motive::Lost {
            self.chooser.blame_nodes(mute, alarm.now);
        }
        let told =
            self.active.as_ref().and_then(Pair::redirect).filter(|_| motive == Motive::Dismissed);
        let choice = self.chooser.choose(&view, self.redirect.take().or(told), alarm.now);
        // A fresh connection can cure silence, but nothing else.
        let is_same = self.active.as_ref().is_some_and(|pair| pair.choice == choice);
        let is_on_standby = (self.standby.as_ref())
            .is_some_and(|it| it.pair.choice == choice && !self.is_silent(&it.pair.batcher, alarm));
        let is_pointless = (is_same && motive != Motive::Silent)
            || (is_on_standby && motive == Motive::Homing)
            || (view.membership.plain && motive >= Motive::Distant);
        if is_pointless {
            self.give_up(motive, alarm.now);
            alarm.due(alarm.now + self.pause(demand).max(self.patience));
            return;
        }
        let is_race = matches!(motive, Motive::Dismissed | Motive::Distant | Motive::Slow);
        if let Some(pair) = self.active.as_mut().filter(|_| is_race) {
            // The trouble may be over, or this machine's own, so the two pairs race afresh.
            pair.links_mut().filter(|link| !link.awaits_pong).for_each(|link| link.ping(alarm.now));
        }
        let pair = Pair::dial(choice, &view, &mut self.dialler, alarm.now);
        self.candidate = Some((Box::new(pair), motive));
        alarm.due(alarm.now + timeout);
    }

    /// A wait that began for one motive does not hold up a more pressing one.
    fn may_ask_for_permit(&mut self, motive: Motive, alarm: &mut Alarm) -> bool {
        self.denied.take_if(|denied| motive < denied.motive);
        self.denied.is_none_or(|denied| alarm.due(denied.until))
    }

    /// Waiting must cost little, since thousands of sessions may be doing it.
    fn wait_for_permit(&mut self, motive: Motive, alarm: &mut Alarm) {
        // When so many sessions find their nodes slow, the cause is probably their own process. The
        // frequent pings of a session that suspects slowness would keep it so.
        let times = self.denied.take().map_or(0, |denied| denied.times);
        if motive == Motive::Slow && times > 0 {
            return self.resign(alarm.now);
        }
        let can_wait = motive == Motive::Homing && !self.has_lost_sidecar();
        let most = if can_wait { IDLE_PING } else { BUSY_PING / 2 };
        let backoff = Backoff { first: self.patience / 2, longest: self.patience * most };
        let until = alarm.now + jittered(backoff.after(times), &mut self.rng);
        self.denied = Some(Denied { motive, times: times.saturating_add(1), until });
        alarm.due(until);
    }

    fn blame_active(&mut self, motive: Motive, view: &View, alarm: &mut Alarm) {
        let Some(pair) = &self.active else { return };
        let (now, silence, slow) = (alarm.now, self.silence(alarm.now), self.slow());
        match motive {
            Motive::Silent => self.chooser.blame(pair, now, |link| {
                link.silent_since().is_some_and(|since| now.since(since) >= silence)
            }),
            // Either node may be the one that is cut off. If no other pair answers, try each half.
            Motive::Starved if self.failures == 0 => {
                let kept = self.should_keep_batcher(view).then(|| pair.batcher.id());
                self.chooser.blame(pair, now, |link| Some(link.id()) != kept)
            }
            // The replicas that this batcher reaches may be far from every unbatcher. So once all of
            // those have had a try, the search leaves the batcher too.
            Motive::Distant
                if self.no_nearer.0 as usize
                    > view.membership.with_role(Role::Unbatcher).count() =>
            {
                self.chooser.blame(pair, now, |_| true)
            }
            Motive::Distant => self.chooser.blame(pair, now, |link| pair.is_distant(link, slow)),
            Motive::Dismissed => self.chooser.blame(pair, now, Link::is_leaving),
            Motive::Slow => self.chooser.blame(pair, now, |link| link.slow_pongs >= SLOW_PONGS),
            Motive::Homing => self.chooser.forgive(pair.choice, view),
            Motive::Lost | Motive::Starved => {}
        }
    }

    /// How long to wait after a failed candidate.
    fn pause(&self, demand: Demand) -> Duration {
        let Some(beyond) = self.failures.checked_sub(QUICK_FAILURES) else { return Duration::ZERO };
        let most = if demand.is_busy && self.active.is_none() { 5 } else { 20 };
        let backoff = Backoff { first: self.patience / 4, longest: self.patience * most };
        backoff.after(beyond).mul_f64(self.jitter)
    }

    /// It grows, so that a cluster that is far away or swamped with connections is still reached.
    fn dial_timeout(&self) -> Duration {
        Backoff::unbounded(self.patience * SILENCE).after((self.failures / 2).min(4))
    }

    /// Goes back to the sidecar that it has left, if that answers and the other batcher is no better.
    fn return_to_standby(&mut self, demand: Demand, alarm: &mut Alarm) -> Option<Motive> {
        let mut standby = self.standby.take().filter(|standby| !standby.is_useless())?;
        let rest = (self.patience * BUSY_PING / 2).mul_f64(self.jitter);
        let is_worse = |sidecar| {
            self.active.as_ref().is_some_and(|it| self.is_worse_than(sidecar, &it.batcher))
        };
        if standby.poll(rest, alarm).is_none_or(is_worse) {
            self.standby = Some(standby);
            return None;
        }
        let motive = self.motive(demand, alarm).unwrap_or(Motive::Homing);
        if let Some(view) = self.scout.view.clone() {
            // If the sidecar fails it again, it should go to another batcher than this.
            self.blame_active(motive, &view, alarm);
            self.chooser.forgive_sidecar(standby.pair.choice.batcher);
        }
        self.candidate = None;
        self.adopt(standby.pair, motive, alarm.now);
        Some(motive)
    }

    /// Whether a session would be much better off at `other` than at its `sidecar`. The way to the
    /// other counts too, which has its queue in it.
    fn is_worse_than(&self, sidecar: &Link, other: &Link) -> bool {
        let mut through_other = Distance::from(other.distance());
        through_other.furthest += other.round_trip;
        Distance::from(sidecar.distance()).is_much_further_than(through_other, self.near_sidecar())
    }

    fn judge_candidate(&mut self, demand: Demand, alarm: &mut Alarm) -> Option<Motive> {
        let (pair, dialled_for) = self.candidate.take()?;
        let (now, motive) = (alarm.now, self.motive(demand, alarm)?);
        if motive > dialled_for {
            return None;
        }
        let is_broken = pair.any(|link| link.is_broken);
        // When the whole cluster comes back, the candidate's welcome is merely the more recent.
        let is_unconfirmed = matches!(motive, Motive::Dismissed | Motive::Distant)
            && self.active.as_ref().is_some_and(|active| active.batcher.awaits_pong);
        if is_broken || is_unconfirmed || pair.any(|link| link.welcome.is_none()) {
            let timeout = self.permit.as_ref().expect("a candidate has a permit").timeout;
            if !is_broken && !alarm.due(pair.batcher.opened + timeout) {
                self.candidate = Some((pair, dialled_for));
                return None;
            }
            let mute = pair.links().filter(|link| !is_broken && link.welcome.is_none());
            for node in mute.filter_map(Link::node) {
                self.scout.directory.dials.note_mute(node, now + timeout * MUTE_FOR);
            }
            let is_guilty =
                |link: &Link| if is_broken { link.is_broken } else { link.welcome.is_none() };
            self.chooser.blame(&pair, now, is_guilty);
            self.give_up(motive, now);
            return None;
        }
        if self.is_improvement(&pair, motive) {
            if matches!(motive, Motive::Silent | Motive::Starved) && now < demand.held_up_until {
                self.own_link_until = now + self.patience * CALM_STAY;
            }
            self.adopt(*pair, motive, now);
            return Some(motive);
        }
        self.redirect = pair.redirect();
        let slow = self.slow();
        self.chooser.blame(&pair, now, |link| link.is_leaving() || pair.is_distant(link, slow));
        if pair.any(Link::is_leaving) {
            // When others say the same, the trouble is the whole cluster's, and hurry adds to it.
            self.failures = self.failures.max(QUICK_FAILURES);
        }
        if motive == Motive::Starved && self.is_at_sidecar() && pair.batcher.is_behind() {
            // Every host is probably calling, and each handshake puts the batchers further behind.
            self.resign(now);
        }
        self.give_up(motive, now);
        None
    }

    fn is_improvement(&self, candidate: &Pair, motive: Motive) -> bool {
        let present = self.active.as_ref().map(Pair::round_trip).unwrap_or_default();
        let distance = self.active.as_ref().map(|it| it.batcher.distance()).unwrap_or_default();
        let is_much_further = |one: Duration, other: Duration| {
            Distance::from(one).is_much_further_than(other.into(), self.slow())
        };
        let leaves_sidecar = self.is_at_sidecar() && !candidate.batcher.is_local;
        // A candidate's first round trip includes connecting, so it counts about double.
        match motive {
            Motive::Lost | Motive::Silent => true,
            _ if candidate.is_unwilling() => false,
            // A batcher that is behind has all the clients that it can carry.
            Motive::Starved | Motive::Distant
                if leaves_sidecar && candidate.batcher.is_behind() =>
            {
                false
            }
            Motive::Starved | Motive::Dismissed => true,
            Motive::Distant if leaves_sidecar => {
                self.active.iter().any(|it| self.is_worse_than(&it.batcher, &candidate.batcher))
            }
            // The handshake is slow on a host that is short of CPU, and staying away takes more of it.
            _ if candidate.batcher.is_local && !self.is_at_sidecar() => {
                !self.active.iter().any(|it| self.is_worse_than(&candidate.batcher, &it.batcher))
            }
            Motive::Distant => is_much_further(distance, candidate.batcher.distance()),
            _ if is_much_further(candidate.batcher.distance(), distance) => false,
            Motive::Slow => {
                let has_lost =
                    |link: &Link| link.awaits_pong && link.pinged <= candidate.batcher.opened;
                self.active.iter().any(|pair| pair.any(has_lost))
                    || candidate.round_trip() < present
            }
            Motive::Homing => candidate.round_trip() < self.slow().max(present * 4),
        }
    }

    fn give_up(&mut self, motive: Motive, now: Time) {
        match motive {
            Motive::Homing => self.settle(now),
            Motive::Distant => {
                let backoff =
                    Backoff { first: self.patience / 4, longest: self.patience * IDLE_PING };
                let (tries, pause) = (self.no_nearer.0, backoff.after(self.no_nearer.0));
                self.no_nearer = (tries.saturating_add(1), now + pause.mul_f64(self.jitter));
            }
            Motive::Slow => self.resign(now),
            _ => (self.failures, self.failed) = (self.failures.saturating_add(1), now),
        }
    }

    /// Puts up with slowness for a while.
    fn resign(&mut self, now: Time) {
        self.resigned_until = now + jittered(self.patience * IDLE_PING, &mut self.rng);
    }

    fn adopt(&mut self, mut pair: Pair, motive: Motive, now: Time) {
        pair.attach();
        self.scout.directory.set_trouble(None);
        pair.links()
            .filter_map(Link::node)
            .for_each(|it| self.scout.directory.dials.note_answer(it));
        // A node that welcomes us and then hangs up must not be dialled in a tight loop.
        let is_flapping = motive == Motive::Lost && now.since(self.adopted) < self.patience;
        (self.failures, self.failed) = (if is_flapping { self.failures + 1 } else { 0 }, now);
        // The stay ended with the silence. Where nodes are far away, the search after it is long too.
        let silences = self.active.iter().flat_map(Pair::links).filter_map(Link::silent_since);
        let left = silences.min().filter(|_| motive == Motive::Silent).unwrap_or(now);
        let was_brief = left.since(self.adopted) < self.silence(now) * BRIEF_STAY;
        let is_sidecar = pair.batcher.is_local;
        let mut before = self.active.replace(pair);
        let sidecar = before.take_if(|it| it.batcher.is_local && !is_sidecar && !it.is_unwilling());
        self.retired = before.filter(|_| motive.is_orderly()).map(Box::new);
        let counts = match motive {
            Motive::Starved => (self.starvations.saturating_add(1), self.silences),
            Motive::Silent if was_brief => (self.starvations, (self.silences + 1).min(4)),
            _ if was_brief => (0, self.silences),
            _ => (0, 0),
        };
        if is_sidecar {
            (self.standby, self.resigned_until) = (None, Time(0));
        } else if motive == Motive::Slow {
            // If this pair is slow too, the cause is load, and sessions that kept moving would do so in herds.
            self.resign(now);
        }
        self.adopted = now;
        self.settle(now);
        (self.starvations, self.silences) = counts;
        if let Some(pair) = sidecar {
            // An answer ends a silence. It does not show that any other trouble has passed.
            let not_before = if motive == Motive::Silent { now } else { self.next_homing };
            self.standby = Some(Box::new(Standby::new(pair, not_before)));
        }
        if counts != (0, 0) && self.next_homing == Time::NEVER {
            // They must be forgotten even at home, or the next real failure would be noticed late.
            self.next_homing = now + jittered(self.patience * CALM_STAY, &mut self.rng);
        }
    }

    /// Stays with the active pair: for a while, or for good if there is none that it would rather have.
    fn settle(&mut self, now: Time) {
        (self.starvations, self.silences) = (0, 0);
        let (Some(pair), Some(view)) = (&self.active, &self.scout.view) else { return };
        let stay = self.chooser.settle(pair.choice, view, self.patience, now);
        self.next_homing = stay.map_or(Time::NEVER, |stay| now + jittered(stay, &mut self.rng));
    }

    /// A new membership may have a pair that it ranks higher.
    fn reconsider_home(&mut self, now: Time) {
        self.next_homing = now + (self.patience * BUSY_PING).mul_f64(self.rng.random());
    }
}

impl Motive {
    /// Whether the pair that is left will still answer what it was sent.
    pub fn is_orderly(self) -> bool {
        self >= Motive::Dismissed
    }
}
