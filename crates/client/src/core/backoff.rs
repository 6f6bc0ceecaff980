//! When to send a request again, and when not to send one at all.

use std::time::Duration;

use gridlog_flow::{Backoff, jittered};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{ShardId, Time};
use rand::rngs::SmallRng;

/// A session's timeouts for resending. They follow how long answers take, so that a slow cluster is
/// not sent everything twice.
pub struct Resends {
    patience: Duration,
    /// For reads, and for all else. Either may be slow while the other is quick.
    usual_us: [u64; 2],
}

/// How often a request has been refused: four bits for load, and four for anything else. They are
/// counted apart because an outage ends in a moment of overload, which must not cost a long rest.
#[derive(Default)]
pub struct Refusals(u8);

/// The reads or the writes of one shard. Either may be overloaded while the rest are not.
#[derive(Clone, Copy, PartialEq)]
pub struct Destination {
    pub shard: ShardId,
    pub is_write: bool,
}

/// Slows a session down once it has been refused for load: for a moment, it sends nothing more to
/// that destination. The pause is shorter than the queue that the cluster keeps before it refuses, so
/// the cluster stays busy, and spends little of its time on refusing.
#[derive(Default)]
pub struct Pauses(Vec<(Destination, Time)>);

impl Refusals {
    /// Counts one, and says how many of its kind came before it, up to 15.
    pub fn count(&mut self, why: Refusal) -> u32 {
        let shift = if why == Refusal::Overloaded { 4 } else { 0 };
        let before = self.0 >> shift & 15;
        self.0 += u8::from(before < 15) << shift;
        before.into()
    }
}

impl Resends {
    pub fn new(patience: Duration) -> Resends {
        Resends { patience, usual_us: [0; 2] }
    }

    /// Records how long a first attempt took to be answered.
    #[inline]
    pub fn observe(&mut self, is_read: bool, latency_us: u64) {
        let usual_us = &mut self.usual_us[usize::from(is_read)];
        *usual_us = (7 * *usual_us + latency_us) / 8;
    }

    pub fn usual_latency(&self) -> Duration {
        Duration::from_micros(self.usual_us[0].max(self.usual_us[1]))
    }

    /// How long to wait for an answer, when `silences` attempts have had none.
    pub fn after_silence(&self, silences: u32) -> Duration {
        let first = 2 * self.usual_latency().clamp(self.patience, 10 * self.patience);
        Backoff { first, longest: 5 * first }.after(silences)
    }

    /// How long to rest after a refusal, when there were `refusals` of its kind before it.
    pub fn after_refusal(&self, why: Refusal, refusals: u32, rng: &mut SmallRng) -> Duration {
        // A failover ends by itself, and should be noticed soon. Overload ends only if we relent.
        let (first, longest) = match why {
            Refusal::Overloaded | Refusal::TooManySessions => {
                (self.patience / 10, self.patience * 10)
            }
            _ => (self.patience / 20, self.patience * 2),
        };
        jittered(Backoff { first, longest }.after(refusals), rng)
    }
}

impl Pauses {
    /// A pause is never extended, since the refusals that come during it are of earlier requests.
    pub fn begin(&mut self, destination: Destination, until: Time) {
        if self.end_of(destination).is_none() {
            self.0.push((destination, until));
        }
    }

    /// Forgets the pauses that have ended, and says whether any is left.
    pub fn update(&mut self, now: Time) -> bool {
        self.0.retain(|&(_, until)| now < until);
        !self.0.is_empty()
    }

    pub fn end_of(&self, destination: Destination) -> Option<Time> {
        self.0.iter().find(|(paused, _)| *paused == destination).map(|&(_, until)| until)
    }
}
