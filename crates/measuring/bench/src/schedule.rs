//! When requests are due. Nothing that the cluster does can move these times.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use crate::traffic::{MILLISECOND, Nanos, SECOND};
use crate::workload::Bursts;

/// What happens to the load itself during a trial. Times count from the end of the warm-up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Disturbance {
    /// The load stays steady.
    None,
    /// The clients stall. Requests still fall due, and are all sent when the pause ends.
    Pause { from_ms: u64, to_ms: u64 },
    /// Requests fall due at `factor` times the trial's rate.
    Surge { from_ms: u64, to_ms: u64, factor: f64 },
}

/// A Poisson process, whose rate may rise in bursts.
pub struct Schedule {
    rng: SmallRng,
    start: Nanos,
    mean_gap: f64,
    bursts: Option<Bursts>,
    /// A stretch of time, and the mean gap within it.
    surge: (Range<Nanos>, f64),
    /// How long a steady process would have taken to get this far.
    steady: f64,
    due: Nanos,
}

impl Schedule {
    pub fn new(start: Nanos, rate: f64, bursts: Option<Bursts>, seed: u64) -> Schedule {
        let (rng, mean_gap) = (SmallRng::seed_from_u64(seed), SECOND as f64 / rate);
        let surge = (0..0, mean_gap);
        let mut schedule =
            Schedule { rng, start, mean_gap, bursts, surge, steady: 0.0, due: start };
        schedule.advance();
        schedule
    }

    /// Multiplies the rate by `factor` during `span`.
    pub fn surge(&mut self, span: Range<Nanos>, factor: f64) {
        self.surge = (span, self.mean_gap / factor);
    }

    #[inline]
    fn present_gap(&self) -> f64 {
        if self.surge.0.contains(&self.due) { self.surge.1 } else { self.mean_gap }
    }

    #[inline]
    pub fn due(&self) -> Nanos {
        self.due
    }

    /// About how long it takes for this many more requests to come due.
    pub fn time_for(&self, requests: usize) -> Nanos {
        (self.present_gap() * requests as f64) as Nanos
    }

    #[inline]
    pub fn advance(&mut self) {
        self.steady += self.present_gap() * self.rng.sample::<f64, _>(Exp1);
        let elapsed = self.bursts.map_or(self.steady, |bursts| squeeze(self.steady, bursts));
        self.due = self.start.saturating_add(elapsed as Nanos);
    }
}

/// Moves a moment within its period, so that the period's first part gets more than its share.
fn squeeze(steady: f64, bursts: Bursts) -> f64 {
    let [every, lasts] = [bursts.every_ms, bursts.lasts_ms].map(|ms| (ms * MILLISECOND) as f64);
    let burst = lasts * bursts.factor;
    let phase = steady % every;
    let work = phase / every * (burst + every - lasts);
    steady - phase + if work < burst { work / bursts.factor } else { lasts + work - burst }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_surge_multiplies_the_rate_while_it_lasts() {
        let mut schedule = Schedule::new(0, 60_000.0, None, 1);
        schedule.surge(SECOND..3 * SECOND, 3.0);
        let mut seconds = [0.0f64; 4];
        while schedule.due() < 4 * SECOND {
            seconds[(schedule.due() / SECOND) as usize] += 1.0;
            schedule.advance();
        }
        assert_eq!(seconds.map(|count| (count / 6000.0).round()), [10.0, 30.0, 30.0, 10.0]);
    }

    #[test]
    fn bursts_multiply_the_rate_and_keep_its_mean() {
        let bursts = Bursts { every_ms: 1000, lasts_ms: 100, factor: 4.0 };
        let mut schedule = Schedule::new(0, 13_000.0, Some(bursts), 1);
        let mut tenths = [0.0f64; 10];
        while schedule.due() < 100 * SECOND {
            tenths[(schedule.due() % SECOND / (100 * MILLISECOND)) as usize] += 1.0;
            schedule.advance();
        }
        assert!((tenths[0] / 400_000.0 - 1.0).abs() < 0.02, "{tenths:?}");
        assert!(tenths[1..].iter().all(|count| (count / 100_000.0 - 1.0).abs() < 0.02));
    }
}
