//! Bounds how often a node calls peers that have long been unreachable.
//!
//! A few dead peers are called at the [usual pace](super::Limits::redial), so each is found as soon as
//! it returns. Calls to hundreds, as when a large cluster starts, would take CPU from the very nodes
//! that are awaited. So links that have been failing for a while share a fixed rate of calls.

use std::time::{Duration, Instant};

use rand::Rng;

/// So many links can be failing before any of them backs off.
const LINKS_AT_USUAL_PACE: u32 = 32;
/// In usual pauses: how long a link fails before it may back off, and its longest pause after that.
const LONGEST_PAUSES: u32 = 20;

pub struct Redials {
    usual_pause: Duration,
    /// Each call takes an equal span of time, and the calls so far have taken all up to this.
    booked_until: Instant,
    /// When the backoffs may next be cut short.
    next_reset: Instant,
}

impl Redials {
    pub fn new(usual_pause: Duration, now: Instant) -> Redials {
        Redials { usual_pause, booked_until: now, next_reset: now }
    }

    /// Books the next call of a link that has just failed. Returns its time, if that is later than usual.
    pub fn back_off(
        &mut self,
        failing_since: Instant,
        now: Instant,
        rng: &mut impl Rng,
    ) -> Option<Instant> {
        if now < failing_since + self.longest_pause() {
            return None;
        }
        let turn = self.booked_until.max(now) + self.usual_pause / LINKS_AT_USUAL_PACE;
        self.booked_until = turn.min(now + self.longest_pause());
        let extra = self.booked_until.checked_duration_since(now + self.usual_pause)?;
        // Jitter keeps nodes that began to fail together from calling one peer together.
        Some(self.booked_until - extra.mul_f64(rng.random_range(0.0..0.5)))
    }

    /// Takes the news that a failing link has come up, and says whether all backoffs should end, since
    /// a partition may have healed. That happens at most once in the longest pause, or nodes that
    /// start one by one would undo the bound.
    pub fn should_reset(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_reset;
        if is_due {
            self.next_reset = now + self.longest_pause();
        }
        is_due
    }

    fn longest_pause(&self) -> Duration {
        self.usual_pause * LONGEST_PAUSES
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const USUAL: Duration = Duration::from_millis(50);
    const SECOND: Duration = Duration::from_secs(1);

    /// The pause after each call that so many dead links make in their first `seconds`.
    fn pauses(links: usize, seconds: u32) -> Vec<Duration> {
        let (start, mut rng) = (Instant::now(), SmallRng::seed_from_u64(0));
        let (mut redials, mut pauses) = (Redials::new(USUAL, start), Vec::new());
        let mut calls = BinaryHeap::from(vec![Reverse(start); links]);
        while let Some(Reverse(now)) = calls.pop().filter(|it| it.0 < start + SECOND * seconds) {
            let next = redials.back_off(start, now, &mut rng).unwrap_or(now + USUAL);
            pauses.push(next - now);
            calls.push(Reverse(next));
        }
        pauses
    }

    #[test]
    fn a_few_dead_peers_are_always_called_at_the_usual_pace() {
        assert!(pauses(LINKS_AT_USUAL_PACE as usize, 60).iter().all(|&it| it == USUAL));
    }

    #[test]
    fn no_link_backs_off_in_its_first_second() {
        assert!(pauses(900, 1).iter().all(|&it| it == USUAL));
    }

    #[test]
    fn hundreds_of_dead_links_are_each_called_about_once_a_second() {
        let all = pauses(900, 11);
        let calls_a_second = (all.len() - pauses(900, 1).len()) / 10;
        assert!((900..1400).contains(&calls_a_second), "{calls_a_second}");
        assert!(all.iter().all(|it| (USUAL..=SECOND).contains(it)));
    }

    #[test]
    fn backoffs_are_cut_short_at_most_once_a_second() {
        let start = Instant::now();
        let mut redials = Redials::new(USUAL, start);
        let resets = [0, 1, 19, 20, 21].map(|it| redials.should_reset(start + USUAL * it));
        assert_eq!(resets, [true, false, false, true, false]);
    }
}
