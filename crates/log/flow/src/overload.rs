//! The one rule for when work is refused.

use std::time::Duration;

use crate::Time;

/// Tells a standing overload from a backlog that will clear by itself.
///
/// A burst or a stall leaves a backlog, and serving it late is better than refusing it. So an overload
/// begins only once the wait has been over [`TOLERATED_WAIT`](Self::TOLERATED_WAIT) for a second longer
/// than it has been under. From then on a long queue would only add delay, so it is kept short. The
/// overload ends once hardly anything has had to be refused for half a second. This is the idea
/// of CoDel (Nichols and Jacobson, 2012).
#[derive(Clone, Copy, Debug, Default)]
pub struct Overload {
    /// For how much longer the queue has been long than it has not, up to [`Self::ONSET`].
    excess: Duration,
    observed: Time,
    last_shed: Time,
    is_standing: bool,
}

impl Overload {
    /// Nothing is refused for load until it has lasted this long. That covers a failover.
    pub const ONSET: Duration = Duration::from_secs(1);
    pub const TOLERATED_WAIT: Duration = Duration::from_millis(50);

    /// Takes the queue's present wait, and says whether work that waits so long must be refused.
    /// `kept` is the longest wait during an overload.
    #[inline]
    pub fn must_shed(&mut self, wait: Duration, kept: Duration, now: Time) -> bool {
        if self.is_calm(now) {
            (self.excess, self.is_standing) = (Duration::ZERO, false);
        }
        let elapsed = now.since(std::mem::replace(&mut self.observed, now));
        let long = match self.is_standing {
            // Refused clients pause, so the queue is often short even while the overload lasts.
            true => (self.last_shed + kept * 2).since(now.before(elapsed)),
            // The queue may have been empty until the work that is waiting came.
            false if wait > Overload::TOLERATED_WAIT => wait,
            false => Duration::ZERO,
        };
        let long = long.min(elapsed);
        self.excess = (self.excess + long).saturating_sub(elapsed - long).min(Overload::ONSET);
        self.is_standing =
            self.excess >= if self.is_standing { Overload::ONSET / 2 } else { Overload::ONSET };
        let must_shed = self.is_standing && wait > kept;
        self.last_shed = if must_shed { now } else { self.last_shed };
        must_shed
    }

    pub fn is_standing(&self, now: Time) -> bool {
        self.is_standing && !self.is_calm(now)
    }

    /// Whether it has seen no work for so long that it may be dropped.
    pub fn is_calm(&self, now: Time) -> bool {
        now.since(self.observed) > Overload::ONSET / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times at which it sheds, if it sees `wait_ms(time)` every 10 ms for 4 s.
    fn sheds_at(wait_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut it, kept) = (Overload::default(), Duration::from_millis(10));
        let sheds =
            |&ms: &u64| it.must_shed(Duration::from_millis(wait_ms(ms)), kept, Time(ms * 1000));
        (10..4000).step_by(10).filter(sheds).collect()
    }

    #[test]
    fn backlogs_that_take_half_of_the_time_to_clear_are_never_shed() {
        assert_eq!(sheds_at(|ms| if ms % 1000 < 500 { 800 } else { 0 }), []);
    }

    #[test]
    fn a_queue_that_is_seldom_short_is_overloaded() {
        assert_eq!(sheds_at(|ms| if ms % 100 == 0 { 0 } else { 800 }).first(), Some(&1240));
    }

    #[test]
    fn an_overload_keeps_the_queue_short_for_as_long_as_it_is_full() {
        let sheds = sheds_at(|ms| if ms <= 1000 { 60 } else { 11 });
        assert_eq!(sheds, Vec::from_iter((1000..4000).step_by(10)));
    }

    #[test]
    fn brief_waits_do_not_keep_an_overload_going() {
        let sheds = sheds_at(|ms| if ms <= 1000 || ms % 100 == 0 { 60 } else { 0 });
        assert_eq!(sheds.last(), Some(&1800));
    }
}
