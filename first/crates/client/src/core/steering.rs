//! Keeps a session attached to a batcher and an unbatcher that work.
//!
//! A session never leaves a pair for one that has not answered. It dials a *candidate* beside the
//! *active* pair, and drops the candidate if the active pair recovers first. So when the whole
//! cluster stalls, or the client itself does, sessions stay where they are.

use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::frontend::Welcome;
use gridlog_protocol::{NodeId, Tag, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::alarm::Alarm;
use super::backoff::{doubled, jittered};
use super::directory::{Directory, Permit};
use super::link::{Dialler, Link, LinkId};
use super::pair::{Chooser, Pair};
use super::scout::Scout;

// In multiples of the cluster's patience.
const SILENCE: u32 = 2;
const BUSY_PING: u32 = 10;
const IDLE_PING: u32 = 100;
const HOMING: u32 = 200;

const SLOW_PONGS: u32 = 3;
/// This many candidates may fail before the search slows down and the membership is doubted.
const QUICK_FAILURES: u32 = 3;

/// What the session's requests say about the active pair.
#[derive(Clone, Copy)]
pub struct Demand {
    pub is_busy: bool,
    /// Since when the oldest has waited for an answer, if that is unusually long.
    pub overdue_since: Option<Time>,
    /// When a request would be sent a second time.
    pub resend_after: Duration,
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
    Slow,
    /// A pair that we rank higher may be back, or new.
    Homing,
}

pub struct Steering {
    pub scout: Scout,
    chooser: Chooser,
    dialler: Dialler,
    rng: SmallRng,
    patience: Duration,
    active: Option<Pair>,
    adopted: Time,
    /// The pair before, while answers may still come from it.
    retired: Option<Pair>,
    candidate: Option<(Pair, Motive)>,
    permit: Option<Permit>,
    redirect: Option<NodeId>,
    /// How many candidates in a row have come to nothing, and when the last did.
    failures: u32,
    failed: Time,
    /// From 0.5 to 1. It scales the waits that would otherwise end for all sessions at once.
    jitter: f64,
    /// How many moves in a row have been for starvation. Each makes the next wait longer.
    starvations: u32,
    /// Slowness is put up with until then, because other nodes were no better.
    resigned_until: Time,
    next_homing: Time,
}

impl Steering {
    pub fn new(directory: Arc<Directory>, seed: u64) -> Steering {
        let mut rng = SmallRng::seed_from_u64(seed);
        Steering {
            chooser: Chooser::new(rng.random()),
            dialler: Dialler { cluster: directory.cluster, last: LinkId(0) },
            patience: directory.settings.patience,
            scout: Scout::new(directory),
            jitter: rng.random_range(0.5..=1.0),
            rng,
            active: None,
            adopted: Time(0),
            retired: None,
            candidate: None,
            permit: None,
            redirect: None,
            failures: 0,
            failed: Time(0),
            starvations: 0,
            resigned_until: Time(0),
            next_homing: Time::NEVER,
        }
    }

    pub fn links(&mut self) -> impl Iterator<Item = &mut Link> {
        let candidate = self.candidate.as_mut().map(|(pair, _)| pair);
        let pairs = self.active.iter_mut().chain(&mut self.retired).chain(candidate);
        pairs.flat_map(Pair::links_mut).chain(&mut self.scout.links)
    }

    pub fn link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links().find(|link| link.id() == id)
    }

    pub fn active(&self) -> Option<&Pair> {
        self.active.as_ref()
    }

    /// Where requests go.
    pub fn batcher(&mut self) -> Option<&mut Link> {
        self.active.as_mut().map(|pair| &mut pair.batcher)
    }

    pub fn on_welcome(&mut self, id: LinkId, tag: Tag, welcome: Welcome, now: Time) {
        let slow = self.slow();
        self.scout.hear_of(welcome.epoch);
        if let Some(link) = self.link(id) {
            link.on_welcome(tag, welcome, slow, now);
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
        let moved = self.judge_candidate(demand, alarm);
        // A pair that answers pings would have told us of a new epoch.
        let is_lost = self.failures >= QUICK_FAILURES
            && self.motive(demand, alarm).is_some_and(|motive| motive <= Motive::Silent);
        if self.scout.poll(is_lost, &mut self.dialler, &mut self.rng, alarm) {
            self.failures = 0;
            self.next_homing = alarm.now + (self.patience * BUSY_PING).mul_f64(self.rng.random());
        }
        self.ping(demand, alarm);
        if self.candidate.is_none() {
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
        self.patience / 4
    }

    fn ping(&mut self, demand: Demand, alarm: &mut Alarm) {
        let Some(pair) = &mut self.active else { return };
        let is_unwilling = pair.is_unwilling();
        for link in pair.links_mut().filter(|link| !link.awaits_pong) {
            let seems_slow = link.slow_pongs > 0 && alarm.now >= self.resigned_until;
            let period = match demand {
                Demand { is_busy: false, .. } if !is_unwilling => IDLE_PING,
                Demand { overdue_since: None, .. } if !seems_slow => BUSY_PING,
                _ => 1,
            };
            if alarm.due(link.pinged + self.patience * period) {
                link.ping(alarm.now);
                alarm.due(alarm.now + self.patience * SILENCE);
            }
        }
    }

    fn is_silent(&self, link: &Link, alarm: &mut Alarm) -> bool {
        link.silent_since().is_some_and(|since| alarm.due(since + self.patience * SILENCE))
    }

    fn motive(&self, demand: Demand, alarm: &mut Alarm) -> Option<Motive> {
        let Some(pair) = &self.active else { return Some(Motive::Lost) };
        if pair.any(|link| self.is_silent(link, alarm)) {
            return Some(Motive::Silent);
        }
        if let Some(since) = demand.overdue_since {
            // Longer than a failover takes.
            let limit =
                doubled(demand.resend_after, self.starvations).mul_f64(1.0 + 3.0 * self.jitter);
            if alarm.due(since.max(self.adopted) + limit) {
                return Some(Motive::Starved);
            }
        }
        if pair.is_unwilling() {
            return Some(Motive::Dismissed);
        }
        if pair.any(|link| link.slow_pongs >= SLOW_PONGS) && alarm.now >= self.resigned_until {
            return Some(Motive::Slow);
        }
        alarm.due(self.next_homing).then_some(Motive::Homing)
    }

    fn search(&mut self, motive: Motive, demand: Demand, alarm: &mut Alarm) {
        if !alarm.due(self.failed + self.pause(demand)) {
            return;
        }
        self.permit = self.scout.directory.permit_to_move();
        if self.permit.is_none() && self.active.is_some() {
            alarm.due(alarm.now + jittered(self.patience, &mut self.rng));
            return;
        }
        self.scout.refresh();
        let Some(view) = self.scout.view.clone() else { return };
        self.blame_active(motive, alarm);
        let told =
            self.active.as_ref().and_then(Pair::redirect).filter(|_| motive == Motive::Dismissed);
        let choice = self.chooser.choose(&view, self.redirect.take().or(told), alarm.now);
        // A fresh connection can cure silence, but nothing else.
        let is_same = self.active.as_ref().is_some_and(|pair| pair.choice == choice);
        let is_pointless = (is_same && motive != Motive::Silent)
            || (view.membership.plain && motive >= Motive::Slow);
        if is_pointless {
            self.give_up(motive, alarm.now);
            alarm.due(alarm.now + self.pause(demand).max(self.patience));
            return;
        }
        self.candidate = Some((Pair::dial(choice, &view, &mut self.dialler, alarm.now), motive));
        alarm.due(alarm.now + self.dial_timeout());
    }

    fn blame_active(&mut self, motive: Motive, alarm: &mut Alarm) {
        let Some(pair) = &self.active else { return };
        let (now, silence) = (alarm.now, self.patience * SILENCE);
        match motive {
            Motive::Silent => self.chooser.blame(pair, now, |link| {
                link.silent_since().is_some_and(|since| now.since(since) >= silence)
            }),
            // Either node may be the one that is cut off. If no other pair answers, try each half.
            Motive::Starved if self.failures == 0 => self.chooser.blame(pair, now, |_| true),
            Motive::Dismissed => self.chooser.blame(pair, now, Link::is_leaving),
            Motive::Slow => self.chooser.blame(pair, now, |link| link.slow_pongs >= SLOW_PONGS),
            Motive::Homing => self.chooser.forgive(pair.choice),
            Motive::Lost | Motive::Starved => {}
        }
    }

    /// How long to wait after a failed candidate.
    fn pause(&self, demand: Demand) -> Duration {
        let Some(beyond) = self.failures.checked_sub(QUICK_FAILURES) else { return Duration::ZERO };
        let most = if demand.is_busy && self.active.is_none() { 5 } else { 20 };
        doubled(self.patience / 4, beyond).min(self.patience * most).mul_f64(self.jitter)
    }

    /// It grows, so that a cluster that is far away or swamped with connections is still reached.
    fn dial_timeout(&self) -> Duration {
        doubled(self.patience * SILENCE, (self.failures / 2).min(4))
    }

    fn judge_candidate(&mut self, demand: Demand, alarm: &mut Alarm) -> Option<Motive> {
        let (pair, dialled_for) = self.candidate.take()?;
        let (now, motive) = (alarm.now, self.motive(demand, alarm)?);
        if motive > dialled_for {
            return None;
        }
        let is_broken = pair.any(|link| link.is_broken);
        if is_broken || pair.any(|link| link.welcome.is_none()) {
            if !is_broken && !alarm.due(pair.batcher.opened + self.dial_timeout()) {
                self.candidate = Some((pair, dialled_for));
                return None;
            }
            let is_guilty =
                |link: &Link| if is_broken { link.is_broken } else { link.welcome.is_none() };
            self.chooser.blame(&pair, now, is_guilty);
            self.give_up(motive, now);
            return None;
        }
        if self.is_improvement(&pair, motive) {
            self.adopt(pair, motive, now);
            return Some(motive);
        }
        self.redirect = pair.redirect();
        self.chooser.blame(&pair, now, Link::is_leaving);
        if pair.any(Link::is_leaving) {
            // When others say the same, the trouble is the whole cluster's, and hurry adds to it.
            self.failures = self.failures.max(QUICK_FAILURES);
        }
        self.give_up(motive, now);
        None
    }

    fn is_improvement(&self, candidate: &Pair, motive: Motive) -> bool {
        let present = self.active.as_ref().map(Pair::round_trip).unwrap_or_default();
        // A candidate's first round trip includes connecting, so it counts about double.
        match motive {
            Motive::Lost | Motive::Silent => true,
            _ if candidate.is_unwilling() => false,
            Motive::Starved | Motive::Dismissed => true,
            Motive::Slow => candidate.round_trip() < present,
            Motive::Homing => candidate.round_trip() < self.slow().max(present * 4),
        }
    }

    fn give_up(&mut self, motive: Motive, now: Time) {
        match motive {
            Motive::Homing => self.settle(now),
            Motive::Slow => {
                self.resigned_until = now + jittered(self.patience * IDLE_PING, &mut self.rng)
            }
            _ => (self.failures, self.failed) = (self.failures.saturating_add(1), now),
        }
    }

    fn adopt(&mut self, mut pair: Pair, motive: Motive, now: Time) {
        pair.attach();
        self.scout.directory.set_trouble(None);
        // A node that welcomes us and then hangs up must not be dialled in a tight loop.
        let is_flapping = motive == Motive::Lost && now.since(self.adopted) < self.patience;
        (self.failures, self.failed) = (if is_flapping { self.failures + 1 } else { 0 }, now);
        self.retired = self.active.replace(pair).filter(|_| motive.is_orderly());
        self.adopted = now;
        let starvations = if motive == Motive::Starved { (self.starvations + 1).min(6) } else { 0 };
        self.settle(now);
        self.starvations = starvations;
    }

    /// Stays with the active pair for a while.
    fn settle(&mut self, now: Time) {
        self.starvations = 0;
        self.next_homing = now + jittered(self.patience * HOMING, &mut self.rng);
    }
}

impl Motive {
    /// Whether the pair that is left will still answer what it was sent.
    pub fn is_orderly(self) -> bool {
        self >= Motive::Dismissed
    }
}
