//! One tenant's account at one node, and the control loop that sets its rate at a batcher.
//!
//! There are two buckets: one for what the tenant costs this node, and one for the work that a
//! batcher sends on. With a single bucket, a tenant that offered far more than its rate would spend
//! all of it on being refused, and would get nothing done.

use std::time::Duration;

use super::bucket::Bucket;
use super::{Admitted, Cost, Credit, Paths, Turn};
use crate::Time;

/// The rate of onward work for a tenant that has not shown that it needs more.
const BASE_RATE: f64 = 0.25;
/// The factor by which that rate falls in a window in which the tenant's requests met a queue.
const CUT: f64 = 0.5;
/// The factor by which it otherwise moves towards what the tenant's use justifies.
const STEP: f64 = 1.0625;
/// It stays within this multiple of the tenant's use, so that it cannot be saved up.
const HEADROOM: f64 = 2.0;
/// Each admitted request raises the local rate by this multiple of its own cost, which pays for
/// reading it even if it comes alone. Pings, refusals and garbage earn nothing. Nor do broadcast
/// records, which are dear to execute but no harder to read, and so would pay for a flood.
const EARNINGS: f64 = 4.0;

/// Opening and renewing sessions may overdraw by this much, so that sessions outlive an overload.
const SESSION_OVERDRAFT: Cost = Cost::from_micros(1000);
/// A tenant in debt waits this much longer than it must, so that its next turn is worth taking.
const LEAST_WAIT: Duration = Duration::from_micros(250);
/// A tenant counts as heavy for this long after it last ran out of credit.
const HEAVY_FOR: Duration = Duration::from_millis(100);

pub(super) struct Account {
    /// Pays for reading, decoding, refusing and answering at this node.
    local: Bucket,
    /// The local rate before any earnings.
    local_base_rate: f64,
    /// Pays for the requests that are admitted.
    onward: Bucket,
    /// The part of the current turn's cost that `onward` has paid.
    admitted_in_turn: Cost,
    admitted_in_window: Admitted,
    /// Where the requests went that `onward` is paying for.
    paths: Paths,
    /// How long the requests that were last served had waited to be read.
    waited: Duration,
    last_charged: Time,
    last_out_of_credit: Option<Time>,
}

impl Account {
    pub fn new(local_base_rate: f64, now: Time) -> Account {
        Account {
            local: Bucket::full(local_base_rate, now),
            local_base_rate,
            onward: Bucket::full(BASE_RATE, now),
            admitted_in_turn: Cost::ZERO,
            admitted_in_window: Admitted::default(),
            paths: Paths::NONE,
            waited: Duration::ZERO,
            last_charged: now,
            last_out_of_credit: None,
        }
    }

    /// Requests wait for onward credit if they will have it within `longest_wait` of being sent.
    /// Otherwise they are read anyway, and those that there is no credit for are refused.
    pub fn next_turn(&mut self, longest_wait: Duration, now: Time) -> Turn {
        self.refill(now);
        let is_worth_waiting = self.waited + self.onward.time_in_debt() < longest_wait;
        let (credit, wait) = (self.local.credit(), self.local.time_in_debt());
        let (credit, wait) = match is_worth_waiting {
            true => (credit.min(self.onward.credit()), wait.max(self.onward.time_in_debt())),
            false => (credit, wait),
        };
        if credit > Cost::ZERO { Turn::Limited(credit) } else { Turn::After(wait + LEAST_WAIT) }
    }

    pub fn credit(&self, now: Time) -> Credit {
        Credit::Limited {
            for_work: self.onward.credit(),
            for_sessions: self.onward.credit_with(SESSION_OVERDRAFT),
            is_light: self.last_out_of_credit.is_none_or(|at| now.since(at) > HEAVY_FOR),
        }
    }

    /// What a tenant used while nobody else wanted it is not held against it later.
    pub fn forgive(&mut self) {
        self.local.forgive();
        self.onward.forgive();
        self.last_out_of_credit = None;
    }

    /// Some requests, which had `waited` to be read, have been served.
    pub fn record(&mut self, admitted: &Admitted, waited: Duration) {
        self.onward.spend(admitted.cost);
        self.admitted_in_turn += admitted.cost;
        self.admitted_in_window.absorb(admitted);
        self.waited = waited;
    }

    /// Ends a turn. Its `cost` includes what has been [recorded](Self::record) during it.
    pub fn charge(&mut self, cost: Cost, now: Time) {
        self.local.spend(cost.saturating_sub(std::mem::take(&mut self.admitted_in_turn)));
        self.last_charged = now;
        if self.local.credit().min(self.onward.credit()) == Cost::ZERO {
            self.last_out_of_credit = Some(now);
        }
    }

    /// Ends a window in which the tenant had the cluster to itself. The rate follows its use, so
    /// that it starts from there when another tenant arrives.
    pub fn end_unshared_window(&mut self, length: Duration) {
        self.onward.rate = self.close_window(length);
        self.forgive();
    }

    /// Ends a window in which these paths had queues: multiplicative decrease if the tenant has
    /// been using any of them, and otherwise a small step.
    pub fn end_shared_window(&mut self, length: Duration, queued: Paths, floor: f64, now: Time) {
        self.refill(now);
        let (justified, rate) = (self.close_window(length), self.onward.rate);
        self.onward.rate = match self.paths.meets(queued) {
            true => (rate.min(justified) * CUT).max(floor),
            false => justified.clamp(rate / STEP, rate * STEP),
        };
    }

    /// Whether it has been unused for that long, and owes nothing.
    pub fn is_dormant(&mut self, span: Duration, now: Time) -> bool {
        self.refill(now);
        now.since(self.last_charged) >= span && self.local.is_full() && self.onward.is_full()
    }

    /// Returns the onward rate that the window's use justifies.
    fn close_window(&mut self, length: Duration) -> f64 {
        let admitted = std::mem::take(&mut self.admitted_in_window);
        // A large command is answerable for queues until it has been paid for.
        if admitted.cost > Cost::ZERO || self.onward.is_full() {
            self.paths = admitted.paths();
        }
        let used = admitted.cost.cores_over(length);
        self.local.rate =
            self.local_base_rate + admitted.direct_cost().cores_over(length) * EARNINGS;
        (used * HEADROOM).max(BASE_RATE)
    }

    fn refill(&mut self, now: Time) {
        self.local.refill(now);
        self.onward.refill(now);
    }
}
