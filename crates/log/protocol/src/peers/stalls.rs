//! How long a machine's stalls make others wait.
//!
//! Pings overtake queued work, so they show stalls and not queues. A stall is a jump from one round trip
//! to the next. A long link makes no jumps, and a queue on a link grows gradually.

use std::time::Duration;

use crate::{Context, Time, timeouts};

/// The mean covers about this many times the configured patience.
const MEMORY_IN_PATIENCES: u32 = 5;
/// Any busy machine makes others wait about this long, and every window and timeout has room for it.
const USUAL_WAIT: Duration = Duration::from_millis(2);
/// A request meets several hosts, each for a request and its answer, and must mostly be within the allowance.
const WAITS_ALLOWED: u32 = 8;
/// The limit of the allowance. Work that takes longer than this is held back, whatever the reason.
const MOST_PATIENCES_ALLOWED: u32 = 3;

/// A moving mean of waits, in which each weighs as much as the time since the one before. A plain mean
/// would fall whenever pings are hurried, since most of those pass between two stalls.
#[derive(Clone, Copy, Default)]
pub(super) struct Stalls {
    mean_wait: Duration,
    sampled: Time,
    /// When the last two long stalls ended, the latest first.
    long: [Option<Time>; 2],
}

impl Stalls {
    /// Takes a peer's latest round trip, and the `last` and the one `before` that.
    pub fn on_round_trip(&mut self, latest: Duration, [last, before]: [Duration; 2], cx: &Context) {
        if latest > last + timeouts::longest_counted_delay(cx) {
            self.long = [Some(cx.now), self.long[0]];
        }
        self.add(latest.saturating_sub(last.min(before)), cx);
    }

    /// Whether there have lately been two long stalls.
    pub fn recur(self, cx: &Context) -> bool {
        self.long[1].is_some_and(|at| cx.now.since(at) < timeouts::stall_memory(cx))
    }

    /// Whether it has had a sample within that time.
    pub fn is_fresh(self, cx: &Context) -> bool {
        cx.now.since(self.sampled) < timeouts::stall_memory(cx)
    }

    /// A stall of more than one patience counts as one, so that an outage is soon forgotten.
    pub fn add(&mut self, wait: Duration, cx: &Context) {
        let longest = cx.settings.patience;
        let weight = cx.now.since(std::mem::replace(&mut self.sampled, cx.now)).min(longest);
        let share = weight.div_duration_f32(longest * MEMORY_IN_PATIENCES + weight);
        self.mean_wait = self.mean_wait.mul_f32(1.0 - share) + wait.min(longest).mul_f32(share);
    }

    pub fn mean_wait(self) -> Duration {
        self.mean_wait
    }
}

/// The time to allow for stalls, on a way through machines that have this `mean_wait`.
pub(super) fn allowance(mean_wait: Duration, cx: &Context) -> Duration {
    let most = cx.settings.patience * MOST_PATIENCES_ALLOWED;
    (mean_wait.saturating_sub(USUAL_WAIT) * WAITS_ALLOWED).min(most)
}
