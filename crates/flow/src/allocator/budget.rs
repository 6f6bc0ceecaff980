//! The control loop that decides how much a resource grants in all.

use std::time::Duration;

use super::Queue;
use crate::time::{Time, kept_after};

/// A queue is corrected over this many times the loop's lag, or the loop would oscillate. A grant takes
/// effect about one and a half intervals after its cause, and shows in the age one queue later.
const CORRECTION_LAGS: f64 = 2.0;
/// However long its queue, a resource grants this share of its capacity.
pub const LEAST_SHARE: f64 = 0.125;
/// Demand is well over a rate when it is this many times as high.
const EXCESS: f64 = 1.5;
/// The limit is lifted once it has not been needed for this long.
const CALM: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Budget {
    /// The rate at which work has lately been done, as of `measured`.
    done: f64,
    capacity: f64,
    measured: Time,

    /// Since when the queue has been over its target.
    long_since: Option<Time>,
    limit: Option<Limit>,
}

#[derive(Debug, Default)]
struct Limit {
    rate: f64,
    /// When the queue was last long, or tenants last wanted more than the rate.
    last_needed: Time,
    /// Grows for as long as the queue stays short, so that a limit that is too low is soon raised.
    slack_secs: f64,
}

impl Budget {
    /// The rate to grant, at true costs. `None` means that there is no limit.
    pub fn rate(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.rate)
    }

    /// The rate at which work has been done over a longer time, which evens out dear requests.
    pub fn capacity(&self) -> f64 {
        self.capacity.max(self.done)
    }

    /// Work is measured over at least this much time, however many batchers report.
    pub fn is_due(&self, target: Duration, now: Time) -> bool {
        now.since(self.measured) >= target
    }

    /// Takes the work that has been done since the last call, and the rate that is wanted. Batchers
    /// report every `interval`.
    ///
    /// A resource that has stalled shows nothing of its capacity, and load is not the reason for its
    /// queue. So a stall neither begins a limit nor changes one. Its time counts once it ends, since a
    /// disk that is given much at once also finishes it all at once.
    pub fn adjust(
        &mut self,
        queue: Queue,
        (done_secs, wanted): (f64, f64),
        interval: Duration,
        now: Time,
    ) {
        let (age, target) = (queue.delay(), queue.target);
        self.long_since = (age > target).then(|| self.long_since.unwrap_or(now));
        if done_secs == 0.0 && age > target {
            return;
        }
        let elapsed = now.since(std::mem::replace(&mut self.measured, now));
        let (sample, interval) = (done_secs / elapsed.as_secs_f64(), interval.max(elapsed));
        self.done = sample + (self.done - sample) * kept_after(elapsed, interval);
        self.capacity =
            sample + (self.capacity - sample) * kept_after(elapsed, super::COST_MEMORY / 4);
        // One long sample may be a hiccup, unless far more is wanted than is being done.
        let is_flooded = wanted > self.capacity() * EXCESS;
        if self.long_since.is_some_and(|since| is_flooded || now.since(since) > interval / 2) {
            self.limit.get_or_insert_default();
        }
        self.limit.take_if(|limit| age <= target && now.since(limit.last_needed) > CALM);
        let Some(limit) = &mut self.limit else { return };

        let room_secs = target.as_secs_f64() - age.as_secs_f64();
        let correction_secs = CORRECTION_LAGS * (interval * 3 / 2 + target).as_secs_f64();
        if age <= target {
            let emptiness = room_secs / target.as_secs_f64();
            limit.slack_secs += elapsed.as_secs_f64() / 2.0 * emptiness * emptiness;
        } else {
            (limit.last_needed, limit.slack_secs) = (now, 0.0);
        }
        let share = 1.0 + (room_secs + limit.slack_secs) / correction_secs;
        limit.rate = (self.done * share.max(LEAST_SHARE)).max(queue.least_rate);
        // A short queue proves nothing while work is held back.
        if wanted > limit.rate * EXCESS {
            limit.last_needed = now;
        }
    }
}
