//! Tells a tenant that is merely heavy from one that is flooding.
//!
//! The rate of requests cannot tell them apart, since an honest tenant may send millions a second.
//! But a batcher keeps up with an honest tenant: nearly every read empties its socket. A flood always
//! has more waiting. So work that is served without a backlog earns an allowance, and work that is
//! served from a backlog spends it. A steady tenant thus saves enough to catch up after a pause.

use std::time::Duration;

use super::{Admitted, Charge, Cost, Turn};

/// What a tenant has before it has earned anything. A flood gets this much through unlimited.
const INITIAL: Cost = Cost::from_micros(32_000);
/// An allowance below `INITIAL` grows at this rate, in cores, which pays for pings and the like.
const REFILL_RATE: f64 = 0.25;
/// Savings above `INITIAL` fade with this time constant, so they settle at this much of the load.
const SAVINGS_TIME: Duration = Duration::from_secs(1);
/// An admitted request pays for this multiple of its cost in reading, even if it comes alone.
const OVERHEAD_PER_WORK: usize = 4;
/// A turn costs at most this fraction of the allowance, so a newcomer holds nobody up for long.
const TURNS: usize = 32;

pub(super) struct Allowance(Cost);

impl Allowance {
    pub fn new() -> Allowance {
        Allowance(INITIAL)
    }

    pub fn is_spent(&self) -> bool {
        self.0 == Cost::ZERO
    }

    pub fn turn(&self) -> Turn {
        Turn::Shared(self.0.max(INITIAL).part(TURNS))
    }

    /// Takes a turn's charge, of which `admitted` was for work that went on to other nodes.
    pub fn on_turn(&mut self, charge: Charge, admitted: &Admitted) {
        let earned = admitted.cost.saturating_sub(charge.backlogged);
        let paid_for = admitted.cost + admitted.direct_cost() * OVERHEAD_PER_WORK;
        let overhead = charge.cost.saturating_sub(paid_for);
        self.0 = (self.0 + earned).saturating_sub(charge.backlogged.max(overhead));
    }

    /// What a tenant used while nobody else wanted it is not held against it later.
    pub fn forgive(&mut self) {
        self.0 = self.0.max(INITIAL);
    }

    pub fn end_window(&mut self, length: Duration) {
        self.0 = if self.0 < INITIAL {
            (self.0 + Cost::of(REFILL_RATE, length)).min(INITIAL)
        } else {
            let fading = Cost::of(self.0.cores_over(SAVINGS_TIME), length);
            self.0.saturating_sub(fading).max(INITIAL)
        };
    }
}
