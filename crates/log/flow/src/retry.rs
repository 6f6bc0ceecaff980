//! When something is sent again, and how much may be.

use std::time::Duration;

use rand::Rng;

use crate::{Bucket, Time};

/// Exponential back-off: a wait that doubles with each failure in a row, up to a limit.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    /// For a caller that bounds the number of failures itself.
    pub fn unbounded(first: Duration) -> Backoff {
        Backoff { first, longest: Duration::MAX }
    }

    /// The wait when there have been `failures` before this one.
    pub fn after(self, failures: u32) -> Duration {
        self.first.saturating_mul(1 << failures.min(16)).min(self.longest)
    }
}

/// From half of `wait` to all of it, so that those who fail together do not return together.
pub fn jittered(wait: Duration, rng: &mut impl Rng) -> Duration {
    wait.mul_f64(rng.random_range(0.5..=1.0))
}

/// Bounds wasted retries to a tenth of first attempts, so that retries cannot sustain an overload.
///
/// Amounts are in any unit, such as requests or bytes. A retry that turns out to have been needed is
/// paid back twice over. So when much has really been lost, the retries double with each round trip.
#[derive(Clone, Copy, Debug)]
pub struct RetryBudget(Bucket);

const SHARE_OF_FIRST_ATTEMPTS: f64 = 0.1;
/// A sender that earns nothing else has a full budget again after this long.
const REFILL: Duration = Duration::from_secs(4);

impl RetryBudget {
    /// It saves up at most `burst`. It also earns a little as time passes, so a sender that makes no
    /// first attempts can still retry.
    pub fn new(burst: usize) -> RetryBudget {
        RetryBudget(Bucket::full(
            burst as f64 / REFILL.as_secs_f64(),
            burst as f64,
            Time::default(),
        ))
    }

    #[inline]
    pub fn on_first_attempt(&mut self, amount: usize) {
        self.0.earn(amount as f64 * SHARE_OF_FIRST_ATTEMPTS);
    }

    /// A retry has succeeded where the earlier attempts did not.
    pub fn on_needed(&mut self, amount: usize) {
        self.0.earn(amount as f64 * 2.0);
    }

    /// Says whether a retry may be sent now, and if so charges for it.
    pub fn try_spend(&mut self, amount: usize, now: Time) -> bool {
        let has_credit = self.has_credit(now);
        if has_credit {
            self.0.spend(amount as f64, now);
        }
        has_credit
    }

    pub fn has_credit(&self, now: Time) -> bool {
        self.0.has_credit(now)
    }

    /// When it will next allow one retry, if it earns nothing from other attempts.
    pub fn ready_at(&self, now: Time) -> Time {
        now + self.0.wait_after(1.0, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_doubles_up_to_the_limit() {
        let backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(5) };
        let waits = [0, 1, 2, 3, u32::MAX].map(|failures| backoff.after(failures).as_secs());
        assert_eq!(waits, [1, 2, 4, 5, 5]);
    }

    #[test]
    fn a_tenth_of_the_attempts_may_be_retried_in_vain_and_any_number_with_success() {
        let (mut budget, now) = (RetryBudget::new(8), Time::default());
        let in_vain = (0..1000).filter(|_| {
            budget.on_first_attempt(1);
            budget.try_spend(1, now)
        });
        assert!((100..=110).contains(&in_vain.count()));
        for _ in 0..1000 {
            budget.on_needed(1);
            assert!(budget.try_spend(1, now));
        }
    }
}
