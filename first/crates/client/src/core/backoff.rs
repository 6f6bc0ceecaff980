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

    /// How long to rest after a refusal, when there were `refusals` before it.
    pub fn after_refusal(&self, why: Refusal, refusals: u32, rng: &mut SmallRng) -> Duration {
        let patience = Duration::from_micros(self.patience_us);
        // A failover ends by itself, and should be noticed soon. Overload ends only if we relent.
        let (first, most) = match why {
            Refusal::Overloaded => (patience / 5, patience * 10),
            _ => (patience / 20, patience * 2),
        };
        jittered(doubled(first, refusals).min(most), rng)
    }
}

pub fn doubled(span: Duration, times: u32) -> Duration {
    span.saturating_mul(1 << times.min(16))
}

/// From half of `span` to all of it, so that clients that fail together do not return together.
pub fn jittered(span: Duration, rng: &mut SmallRng) -> Duration {
    span.mul_f64(rng.random_range(0.5..=1.0))
}
