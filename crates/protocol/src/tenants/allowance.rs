//! Tells a tenant that is merely heavy from one that is flooding.
//!
//! The rate of requests cannot tell them apart, since an honest tenant may send millions a second.
//! But a batcher keeps up with an honest tenant: nearly every read empties its socket. A flood always
//! has more waiting. So work that is served without a backlog earns an allowance, and work that is
//! served from a backlog spends it. A steady tenant thus saves enough to catch up after a pause.

use std::time::Duration;

use super::bucket::Bucket;
use super::{Admitted, Charge, Cost, Turn};
use crate::Time;

/// What a tenant has before it has earned anything. A flood gets this much through before it is
/// limited. It lasts 40 ms, and a backlog that waits much longer would be refused in any case.
const INITIAL: Cost = Cost::from_micros(16_000);
/// A backlog is served from `INITIAL` at no more than this rate, in cores. Otherwise all of it would
/// reach the log within a few milliseconds, and other tenants would queue behind it there.
const UNEARNED_RATE: f64 = 0.4;
/// Such a backlog is served in turns of this cost, which is what that rate earns in a millisecond.
const UNEARNED_TURN: Cost = Cost::from_micros(400);
/// An allowance below `INITIAL` grows at this rate, in cores, which pays for pings and the like. It
/// does not grow while there is a backlog, or a flood that is served slowly would never spend it.
const REFILL_RATE: f64 = 0.25;
/// Savings above `INITIAL` fade with this time constant, so they settle at this much of the load.
const SAVINGS_TIME: Duration = Duration::from_secs(1);
/// An admitted request pays for this multiple of its cost in reading, even if it comes alone.
const OVERHEAD_PER_WORK: usize = 4;
/// A turn costs at most this fraction of the allowance, so a newcomer holds nobody up for long.
const TURNS: usize = 16;

pub(super) struct Allowance {
    balance: Cost,
    /// Paces the backlog that is served on the part of the balance which was not earned.
    pace: Bucket,
    /// Whether the last turn served such a backlog.
    is_paced: bool,
}

impl Allowance {
    pub fn new() -> Allowance {
        let pace = Bucket::full(UNEARNED_RATE, Time::default()).with_least_burst(UNEARNED_TURN);
        Allowance { balance: INITIAL, pace, is_paced: false }
    }

    pub fn is_spent(&self) -> bool {
        self.balance == Cost::ZERO
    }

    pub fn next_turn(&mut self, now: Time) -> Turn {
        self.pace.refill(now);
        match self.pace.turn() {
            Turn::After(wait) => Turn::After(wait),
            _ if self.is_paced => Turn::Shared(UNEARNED_TURN),
            _ => Turn::Shared(self.balance.max(INITIAL).part(TURNS)),
        }
    }

    /// Takes a turn's charge, of which `admitted` was for work that went on to other nodes.
    pub fn on_turn(&mut self, charge: Charge, admitted: &Admitted) {
        let savings = self.balance.saturating_sub(INITIAL);
        self.pace.spend(charge.backlogged.saturating_sub(savings));
        self.is_paced = charge.backlogged > savings;
        let earned = admitted.cost.saturating_sub(charge.backlogged);
        let paid_for = admitted.cost + admitted.direct_cost() * OVERHEAD_PER_WORK;
        let overhead = charge.cost.saturating_sub(paid_for);
        self.balance = (self.balance + earned).saturating_sub(charge.backlogged.max(overhead));
    }

    /// What a tenant used while nobody else wanted it is not held against it later.
    pub fn forgive(&mut self) {
        self.balance = self.balance.max(INITIAL);
    }

    /// `charge` is the sum of the window's turns.
    pub fn end_window(&mut self, length: Duration, charge: Charge) {
        self.balance = if self.balance < INITIAL {
            let rate = if charge.backlogged == Cost::ZERO { REFILL_RATE } else { 0.0 };
            (self.balance + Cost::of(rate, length)).min(INITIAL)
        } else {
            let fading = Cost::of(self.balance.cores_over(SAVINGS_TIME), length);
            self.balance.saturating_sub(fading).max(INITIAL)
        };
    }
}
