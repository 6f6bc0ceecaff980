//! A timeout that stays above the delays of the answers that do come.
//!
//! A remedy for a late answer helps only if few answers are late. If a large cluster is slow all over,
//! hundreds of nodes apply the same remedy at once, and its messages keep the cluster slow.
//!
//! [`Context::patience`](crate::Context::patience) cannot prevent that. It follows only the round trip to
//! the quickest peer, and an answer may wait for several busy nodes.

use std::time::Duration;

/// Each answer takes this fraction off the longest delay.
const DECAY: u32 = 16;
/// The timeout is at most this many times its least value.
const MOST_STRETCH: u32 = 32;

/// A peer that has failed sends no answers, and so does not lengthen the timeout.
#[derive(Clone, Copy, Default)]
pub(crate) struct AdaptiveTimeout {
    longest_delay: Duration,
}

impl AdaptiveTimeout {
    /// Twice the longest recent delay, or the `least` timeout if that is more.
    pub fn get(self, least: Duration) -> Duration {
        (self.longest_delay * 2).clamp(least, least * MOST_STRETCH)
    }

    /// Takes the delay of an answer that owes nothing to a remedy. One answer can only double the timeout.
    pub fn observe(&mut self, delay: Duration, least: Duration) {
        let decayed = self.longest_delay - self.longest_delay / DECAY;
        self.longest_delay = decayed.max(delay.min(self.get(least)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: Duration = Duration::from_millis(10);

    fn after(delays_ms: impl IntoIterator<Item = u64>) -> u128 {
        let mut timeout = AdaptiveTimeout::default();
        delays_ms.into_iter().for_each(|ms| timeout.observe(Duration::from_millis(ms), LEAST));
        timeout.get(LEAST).as_millis()
    }

    #[test]
    fn it_follows_lasting_slowness_and_soon_forgets_one_stall() {
        assert_eq!([after([4; 99]), after([70; 4]), after([9000; 99])], [10, 140, 320]);
        assert_eq!([after([9000]), after([9000].into_iter().chain([1; 11]))], [20, 10]);
    }
}
