//! The token bucket.

use std::time::Duration;

use crate::Time;

/// Credit that accrues at a rate, up to a limit.
///
/// It may be overdrawn: anything may be bought while the balance is positive. So no request is too
/// large to pass, and the debt that a large one leaves holds back those that follow.
#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    per_second: f64,
    capacity: f64,
    /// As of `updated`. Invariant: it is at most `capacity`.
    balance: f64,
    updated: Time,
}

impl Bucket {
    pub fn full(per_second: f64, capacity: f64, now: Time) -> Bucket {
        Bucket { per_second, capacity, balance: capacity, updated: now }
    }

    /// Changes the rate and the capacity from now on. A debt stays.
    pub fn resize(&mut self, per_second: f64, capacity: f64, now: Time) {
        let balance = self.balance_at(now).min(capacity);
        *self = Bucket { per_second, capacity, balance, updated: now };
    }

    pub fn per_second(&self) -> f64 {
        self.per_second
    }

    #[inline]
    pub fn has_credit(&self, now: Time) -> bool {
        self.balance_at(now) > 0.0
    }

    pub fn is_full(&self, now: Time) -> bool {
        self.balance_at(now) >= self.capacity
    }

    #[inline]
    pub fn spend(&mut self, amount: f64, now: Time) {
        (self.balance, self.updated) = (self.balance_at(now) - amount, now.max(self.updated));
    }

    #[inline]
    pub fn earn(&mut self, amount: f64) {
        self.balance = (self.balance + amount).min(self.capacity);
    }

    /// How long it will be until it has credit, if `amount` is spent first.
    pub fn wait_after(&self, amount: f64, now: Time) -> Duration {
        let debt = (amount - self.balance_at(now)).max(0.0);
        Duration::try_from_secs_f64(debt / self.per_second).unwrap_or(Duration::MAX)
    }

    #[inline]
    fn balance_at(&self, now: Time) -> f64 {
        let seconds = now.0.saturating_sub(self.updated.0) as f64 * 1e-6;
        (self.balance + self.per_second * seconds).min(self.capacity)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_is_paid_off_at_the_rate_and_credit_stops_at_the_capacity() {
        let at = |ms: u64| Time(ms * 1000);
        let mut bucket = Bucket::full(100.0, 5.0, at(0));
        bucket.spend(25.0, at(0));
        assert_eq!(bucket.wait_after(0.0, at(0)), Duration::from_millis(200));
        assert!(!bucket.has_credit(at(199)) && bucket.has_credit(at(201)));
        bucket.spend(6.0, at(60_000));
        assert!(!bucket.has_credit(at(60_000)));
    }
}
