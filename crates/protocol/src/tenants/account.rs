//! One tenant's account at one node: what it has used, and whether it is being limited.

use std::time::Duration;

use super::allowance::Allowance;
use super::bucket::Bucket;
use super::limit::{Limit, Window};
use super::{Admitted, Charge, Credit, Paths, Queued, Queues, Turn};
use crate::{Context, Note, Principal, Role, Time};

/// A tenant whose admitted work is below this rate, in cores, is not the cause of any overload.
const LIGHT_RATE: f64 = 0.25;
/// A heavier one is limited once its requests have added to one overload in this many windows.
const OVERLOADED_WINDOWS: u32 = 8;
/// A limit lasts at least this long. The time doubles whenever the tenant soon floods again,
const SHORTEST_PENALTY: Duration = Duration::from_millis(50);
/// up to this. It is also how long a tenant must go without a limit to start from the shortest.
const LONGEST_PENALTY: Duration = Duration::from_secs(5);
/// No shared queue takes the rate of a tenant's admitted work below this, over all batchers together,
const CLUSTER_FLOOR_RATE: f64 = 0.1;
/// nor below this at any one.
const BATCHER_FLOOR_RATE: f64 = 0.005;

pub(super) struct Account {
    state: State,
    /// Its certificate covers every volume, so it is never limited at a batcher.
    pub is_trusted: bool,
    /// Where it sent more than [`LIGHT_RATE`], in the last window or during an overload that has not
    /// ended. Otherwise a flood would pass for light whenever it had paused or been refused.
    heavy_paths: Paths,
    admitted_in_turn: Admitted,
    window: Window,
    overloaded_windows: u32,
    /// How long its last limit had to last, and when that limit was lifted.
    last_penalty: Option<(Duration, Time)>,
    last_charged: Time,
}

enum State {
    /// At a node that is not a batcher.
    Fixed(Bucket),
    /// Only admission control holds it back, as if it had the cluster to itself.
    Unlimited(Allowance),
    /// It was flooding. The limit is lifted when the penalty is over and its backlog is gone.
    Limited { limit: Limit, penalty: Duration },
}

impl Account {
    /// Only at a batcher is there no `fixed_rate`.
    pub fn new(fixed_rate: Option<f64>, now: Time) -> Account {
        Account {
            state: match fixed_rate {
                Some(rate) => State::Fixed(Bucket::full(rate, now)),
                None => State::Unlimited(Allowance::new()),
            },
            is_trusted: false,
            heavy_paths: Paths::NONE,
            admitted_in_turn: Admitted::default(),
            window: Window::default(),
            overloaded_windows: 0,
            last_penalty: None,
            last_charged: now,
        }
    }

    /// `is_alone` says that no other tenant is active.
    pub fn next_turn(&mut self, is_alone: bool, cx: &mut Context) -> Turn {
        let is_exempt = is_alone || self.is_trusted;
        self.review(is_exempt, cx);
        match &mut self.state {
            State::Fixed(bucket) => {
                bucket.refill(cx.now);
                bucket.turn()
            }
            State::Unlimited(_) if is_exempt => Turn::Unlimited,
            State::Unlimited(allowance) => allowance.next_turn(cx.now),
            State::Limited { limit, .. } => limit.next_turn(longest_wait(cx), cx.now),
        }
    }

    /// Imposes a limit on a tenant that is flooding, unless it is exempt.
    fn review(&mut self, is_exempt: bool, cx: &mut Context) {
        match &mut self.state {
            State::Unlimited(allowance) if is_exempt => allowance.forgive(),
            State::Limited { .. } if is_exempt => self.state = State::Unlimited(Allowance::new()),
            State::Unlimited(allowance)
                if allowance.is_spent() || self.overloaded_windows >= OVERLOADED_WINDOWS =>
            {
                cx.note(Note::TenantsLimited);
                let penalty = match self.last_penalty {
                    Some((last, lifted)) if cx.now.since(lifted) < LONGEST_PENALTY => last * 2,
                    _ => SHORTEST_PENALTY,
                };
                let (limit, penalty) =
                    (Limit::new(floor_rate(cx), cx.now), penalty.min(LONGEST_PENALTY));
                self.state = State::Limited { limit, penalty };
            }
            State::Fixed(_) | State::Unlimited(_) | State::Limited { .. } => {}
        }
    }

    pub fn credit(&self, is_alone: bool) -> Credit {
        match &self.state {
            State::Limited { limit, .. } => limit.credit(),
            _ => Credit::Unlimited { is_light: self.heavy_paths == Paths::NONE && !is_alone },
        }
    }

    /// Some requests, which had `waited` to be read, have been served.
    pub fn record(&mut self, admitted: &Admitted, waited: Duration) {
        self.admitted_in_turn.absorb(admitted);
        self.window.admitted.absorb(admitted);
        if let State::Limited { limit, .. } = &mut self.state {
            limit.on_served(admitted.cost, waited);
        }
    }

    /// Ends a turn. Its cost includes what has been [recorded](Self::record) during it.
    pub fn charge(&mut self, charge: Charge, now: Time) {
        let admitted = std::mem::take(&mut self.admitted_in_turn);
        match &mut self.state {
            State::Fixed(bucket) => bucket.spend(charge.cost),
            State::Unlimited(allowance) => allowance.on_turn(charge, &admitted),
            State::Limited { limit, .. } => {
                limit.on_turn(charge.cost.saturating_sub(admitted.cost))
            }
        }
        self.window.charge += charge;
        self.last_charged = now;
    }

    pub fn end_window(&mut self, tenant: Principal, length: Duration, queues: &Queues, now: Time) {
        let window = std::mem::take(&mut self.window);
        let is_overloading = self.track_overload(tenant, &window, length, &queues.long);
        match &mut self.state {
            State::Fixed(_) => {}
            State::Unlimited(allowance) => allowance.end_window(length, window.charge),
            State::Limited { limit, penalty } => {
                limit.adapt(tenant, &window, length, &queues.short, now);
                let has_served = now.since(limit.since) >= *penalty;
                if has_served && !is_overloading && limit.has_caught_up(&window, length) {
                    self.last_penalty = Some((*penalty, now));
                    self.overloaded_windows = 0;
                    self.state = State::Unlimited(Allowance::new());
                }
            }
        }
    }

    /// Returns whether the tenant added to an overload in this window. A window in which it did not
    /// clears its record only if the overload has ended.
    fn track_overload(
        &mut self,
        tenant: Principal,
        window: &Window,
        length: Duration,
        overloads: &Queued,
    ) -> bool {
        let is_heavy = window.admitted.cost.cores_over(length) >= LIGHT_RATE;
        let heavy_paths = if is_heavy { window.admitted.paths() } else { Paths::NONE };
        let is_overloading = overloads.defers(tenant) || overloads.paths.meets(heavy_paths);
        let has_lasted = overloads.paths.meets(self.heavy_paths);
        self.heavy_paths = if has_lasted { self.heavy_paths | heavy_paths } else { heavy_paths };
        if is_overloading {
            self.overloaded_windows = self.overloaded_windows.saturating_add(1);
        } else if !has_lasted {
            self.overloaded_windows = 0;
        }
        is_overloading
    }

    pub fn last_charged(&self) -> Time {
        self.last_charged
    }
}

/// How long a request may wait for its tenant's credit. It is well short of the time after which
/// the client would send it again.
fn longest_wait(cx: &Context) -> Duration {
    cx.patience() / 2
}

fn floor_rate(cx: &Context) -> f64 {
    let batchers = cx.membership.with_role(Role::Batcher).count().max(1);
    (CLUSTER_FLOOR_RATE / batchers as f64).max(BATCHER_FLOOR_RATE)
}
