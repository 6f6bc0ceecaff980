//! When requests are due. Nothing that the cluster does can move these times.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use crate::traffic::{MILLISECOND, Nanos, SECOND};
use crate::workload::Bursts;

/// A Poisson process, whose rate may rise in bursts.
pub struct Schedule {
    rng: SmallRng,
    start: Nanos,
    mean_gap: f64,
    bursts: Option<Bursts>,
    /// How long a steady process would have taken to get this far.
    steady: f64,
    due: Nanos,
}

impl Schedule {
    pub fn new(start: Nanos, rate: f64, bursts: Option<Bursts>, seed: u64) -> Schedule {
        let (rng, mean_gap) = (SmallRng::seed_from_u64(seed), SECOND as f64 / rate);
        let mut schedule = Schedule { rng, start, mean_gap, bursts, steady: 0.0, due: start };
        schedule.advance();
        schedule
    }

    #[inline]
    pub fn due(&self) -> Nanos {
        self.due
    }

    #[inline]
    pub fn advance(&mut self) {
        self.steady += self.mean_gap * self.rng.sample::<f64, _>(Exp1);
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
