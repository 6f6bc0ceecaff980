//! The rate limit on a tenant that is flooding a batcher, and the control loop that sets it.
//!
//! There are two buckets: one for what the tenant costs the batcher, and one for the work that is
//! sent on. With a single bucket, a tenant that offered far more than its rate would spend all of it
//! on being refused, and would get nothing done.

use std::cmp::Reverse;
use std::time::Duration;

use super::bucket::{BURST_TIME, Bucket};
use super::{Admitted, Charge, Cost, Credit, Paths, Queued, Turn};
use crate::{Principal, Time};

/// The rate of onward work that a tenant may grow to without showing that it needs more.
const BASE_RATE: f64 = 0.25;
/// The factor by which that rate falls in a window in which the tenant's requests met a queue.
const CUT: f64 = 0.5;
/// If a replica deferred its reads, they may cost hundreds of times their price. So the rate falls
/// faster, and to this fraction of the usual floor.
const CUT_IF_DEFERRED: f64 = 0.25;
const FLOOR_IF_DEFERRED: f64 = 0.02;
/// The factor by which the rate otherwise moves towards what the tenant's use justifies.
const STEP: f64 = 1.0625;
/// It stays within this multiple of the tenant's use, so that it cannot be saved up.
const HEADROOM: f64 = 2.0;

/// What the tenant may cost the batcher itself. Refusing faster than this delays other tenants.
const LOCAL_RATE: f64 = 0.25;
/// Admitted work adds this fraction of its cost to that rate, to pay for being read. Broadcast
/// records do not: they are dear to execute but no harder to read, and so would pay for a flood.
const LOCAL_EARNINGS: f64 = 0.5;
/// At the end of each `DRAIN_PERIOD` the rate is this much for `DRAIN_TIME`. That empties the sockets
/// of any tenant whose load the batcher could carry, so no such tenant stays limited for ever.
const DRAIN_RATE: f64 = 1.0;
const DRAIN_PERIOD: Duration = Duration::from_secs(5);
const DRAIN_TIME: Duration = Duration::from_millis(200);

/// A flood may spend this much at once, however low its rate. Other tenants wait behind that.
const LEAST_BURST: Cost = Cost::from_micros(250);
/// Opening and renewing sessions may overdraw by this much, so that sessions outlive an overload.
const SESSION_OVERDRAFT: Cost = Cost::from_micros(1000);

pub(super) struct Limit {
    pub since: Time,
    /// The least onward rate that a shared queue may leave the tenant, and the one that it starts at.
    floor: f64,
    /// Pays for reading, decoding, refusing and answering at this node.
    local: Bucket,
    /// Pays for the requests that are admitted.
    onward: Bucket,
    /// Where the requests went that `onward` is paying for.
    paths: Paths,
    excess: Excess,
    /// How long the requests that were last served had waited to be read.
    waited: Duration,
}

/// What becomes of the requests that are beyond the onward rate.
#[derive(Clone, Copy, PartialEq)]
enum Excess {
    /// They wait in the tenant's sockets.
    Waits,
    /// They would wait too long, so they are refused until the sockets are empty.
    Refused,
}

/// What a tenant has used since the rates were last adapted.
#[derive(Default)]
pub(super) struct Window {
    pub admitted: Admitted,
    pub charge: Charge,
}

impl Limit {
    pub fn new(floor: f64, now: Time) -> Limit {
        Limit {
            since: now,
            floor,
            local: Bucket::full(LOCAL_RATE, now).with_least_burst(LEAST_BURST),
            onward: Bucket::full(floor, now).with_least_burst(LEAST_BURST),
            paths: Paths::NONE,
            excess: Excess::Waits,
            waited: Duration::ZERO,
        }
    }

    /// Requests wait for onward credit if they will have it within `longest_wait` of being sent.
    pub fn next_turn(&mut self, longest_wait: Duration, now: Time) -> Turn {
        self.refill(now);
        if self.waited + self.onward.time_in_debt() >= longest_wait {
            self.excess = Excess::Refused;
        }
        let scarcity = |bucket: &Bucket| (bucket.time_in_debt(), Reverse(bucket.credit()));
        match self.excess {
            Excess::Waits if scarcity(&self.onward) > scarcity(&self.local) => self.onward.turn(),
            Excess::Waits | Excess::Refused => self.local.turn(),
        }
    }

    pub fn credit(&self) -> Credit {
        let for_sessions = self.onward.credit_with(SESSION_OVERDRAFT);
        Credit::Limited { for_work: self.onward.credit(), for_sessions }
    }

    /// Some requests, which had `waited` to be read, have been served.
    pub fn on_served(&mut self, admitted: Cost, waited: Duration) {
        self.onward.spend(admitted);
        self.waited = waited;
    }

    pub fn on_turn(&mut self, local_cost: Cost) {
        self.local.spend(local_cost);
    }

    /// Multiplicative decrease if the tenant's requests met a queue, and otherwise a small step.
    pub fn adapt(
        &mut self,
        tenant: Principal,
        window: &Window,
        length: Duration,
        queued: &Queued,
        now: Time,
    ) {
        self.refill(now);
        // A large command is answerable for queues until it has been paid for.
        if window.admitted.cost > Cost::ZERO || self.onward.is_full() {
            self.paths = window.admitted.paths();
        }
        let used = window.admitted.cost.cores_over(length);
        let (justified, rate) = ((used * HEADROOM).max(BASE_RATE), self.onward.rate);
        self.onward.rate = if queued.defers(tenant) {
            (rate.min(justified) * CUT_IF_DEFERRED).max(self.floor * FLOOR_IF_DEFERRED)
        } else if queued.paths.meets(self.paths) {
            (rate.min(justified) * CUT).max(self.floor.min(rate))
        } else {
            justified.clamp(rate / STEP, rate * STEP)
        };
        let in_period = now.since(self.since).as_micros() % DRAIN_PERIOD.as_micros();
        let is_draining = in_period >= (DRAIN_PERIOD - DRAIN_TIME).as_micros();
        let earned = window.admitted.direct_cost().cores_over(length) * LOCAL_EARNINGS;
        self.local.rate = earned + if is_draining { DRAIN_RATE } else { LOCAL_RATE };
        // A turn also covers the work that is admitted, so short turns would cap a growing rate.
        self.local.least_burst = LEAST_BURST + Cost::of(used, BURST_TIME);
        if self.has_caught_up(window, length) {
            (self.excess, self.waited) = (Excess::Waits, Duration::ZERO);
        }
    }

    /// Whether the tenant's sockets were mostly empty in the window, and not just left unread.
    pub fn has_caught_up(&self, window: &Window, length: Duration) -> bool {
        let debt = self.local.time_in_debt().max(self.onward.time_in_debt());
        window.charge.backlogged * 2 <= window.charge.cost && debt < length
    }

    fn refill(&mut self, now: Time) {
        self.local.refill(now);
        self.onward.refill(now);
    }
}
