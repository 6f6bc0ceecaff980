//! When to send a request again.

use std::time::Duration;

use gridlog_protocol::frontend::Refusal;
use rand::Rng;
use rand::rngs::SmallRng;

/// Follows how long answers take, so that a slow cluster is not sent everything twice.
pub struct Backoff {
    patience_us: u64,
    usual_us: u64,
}

/// How often a request has been refused. The kinds are counted apart, because an outage ends with a
/// moment of overload, which must not cost the longest rest.
#[derive(Default)]
pub struct Refusals {
    for_load: u8,
    other: u8,
}

impl Backoff {
    pub fn new(patience: Duration) -> Backoff {
        Backoff { patience_us: patience.as_micros() as u64, usual_us: 0 }
    }

    /// Records how long a first attempt took to be answered.
    #[inline]
    pub fn observe(&mut self, latency_us: u64) {
        self.usual_us = (7 * self.usual_us + latency_us) / 8;
    }

    /// How long to wait for an answer, when `silences` attempts have had none.
    pub fn after_silence(&self, silences: u32) -> Duration {
        let first = 2 * self.usual_us.clamp(self.patience_us, 10 * self.patience_us);
        Duration::from_micros(first + first * u64::from(silences.min(8)) / 2)
    }

    /// Counts a refusal, and says how long to rest after it.
    pub fn after_refusal(&self, why: Refusal, all: &mut Refusals, rng: &mut SmallRng) -> Duration {
        let patience = Duration::from_micros(self.patience_us);
        // A failover ends by itself, and should be noticed soon. Overload ends only if we relent.
        let (count, first, most) = match why {
            Refusal::Overloaded => (&mut all.for_load, patience / 5, patience * 10),
            _ => (&mut all.other, patience / 20, patience * 2),
        };
        let before = std::mem::replace(count, count.saturating_add(1));
        jittered(doubled(first, before.into()).min(most), rng)
    }
}

pub fn doubled(span: Duration, times: u32) -> Duration {
    span.saturating_mul(1 << times.min(16))
}

/// From half of `span` to all of it, so that clients that fail together do not return together.
pub fn jittered(span: Duration, rng: &mut SmallRng) -> Duration {
    span.mul_f64(rng.random_range(0.5..=1.0))
}
