//! When to send a request again, and when not to send one at all.

use std::collections::BTreeSet;
use std::time::Duration;

use gridlog_flow::{Backoff, jittered};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{ShardId, Time};
use rand::rngs::SmallRng;

/// A slow answer is remembered for one or two periods of this many patiences.
const TAIL_PERIOD: u32 = 5;
/// It counts as taking at most this many. A slower one has waited for a failover, and not in a queue.
const LONGEST_TAIL: u32 = 3;

/// A session's timeouts for resending. They follow how long answers take, so that a slow cluster is
/// not sent everything twice.
pub struct Resends {
    patience: Duration,
    /// For reads, and for all else. Either may be slow while the other is quick.
    usual_us: [u64; 2],
    /// The longest that a first attempt has taken in the period that ends at `period_end`, and in the
    /// one before. Under load the slowest answers take several times as long as the usual ones.
    longest_us: [u64; 2],
    period_end: Time,
}

/// How often a request has been refused: four bits for load, and four for anything else. They are
/// counted apart because an outage ends in a moment of overload, which must not cost a long rest.
#[derive(Default)]
pub struct Refusals(u8);

/// A kind of request, and the shards that it needs. Each may be overloaded while the rest are not.
#[derive(PartialEq)]
pub enum Destination {
    Reads(ShardId),
    Writes(ShardId),
    /// Transactions or logged reads. If they never paused, they would crowd out the cheaper requests.
    Several(BTreeSet<ShardId>),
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
        Resends { patience, usual_us: [0; 2], longest_us: [0; 2], period_end: Time(0) }
    }

    /// Records how long a first attempt took to be answered.
    #[inline]
    pub fn observe(&mut self, is_read: bool, latency_us: u64, now: Time) {
        if now >= self.period_end {
            let period = self.patience * TAIL_PERIOD;
            let before = if now < self.period_end + period { self.longest_us[0] } else { 0 };
            (self.longest_us, self.period_end) = ([0, before], now + period);
        }
        self.longest_us[0] = self.longest_us[0].max(latency_us);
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

    /// The same for an attempt that is sent now. A resend of what is merely slow would add to the load
    /// that made it slow, so it also outlasts the slowest recent answer.
    pub fn before_resend(&self, silences: u32, now: Time) -> Duration {
        let is_recent = now < self.period_end + self.patience * TAIL_PERIOD;
        let longest_us = if is_recent { self.longest_us[0].max(self.longest_us[1]) } else { 0 };
        let tail = Duration::from_micros(longest_us).min(self.patience * LONGEST_TAIL);
        self.after_silence(silences).max(2 * tail)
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

/// A command that a replica tells to come again has passed through the whole log. So a large one rests for longer,
/// or its copies would crowd out the commands that it waits for.
pub fn for_size(rest: Duration, why: Refusal, bytes: u32) -> Duration {
    const BYTES_PER_REST: u32 = 64 << 10;
    if why == Refusal::Again { rest * (1 + bytes / BYTES_PER_REST) } else { rest }
}

impl Pauses {
    /// A pause is never extended, since the refusals that come during it are of earlier requests.
    pub fn begin(&mut self, destination: Destination, until: Time) {
        if self.end_of(&destination).is_none() {
            self.0.push((destination, until));
        }
    }

    /// Forgets the pauses that have ended, and says whether any is left.
    pub fn update(&mut self, now: Time) -> bool {
        self.0.retain(|&(_, until)| now < until);
        !self.0.is_empty()
    }

    pub fn end_of(&self, destination: &Destination) -> Option<Time> {
        self.0.iter().find(|(paused, _)| paused == destination).map(|&(_, until)| until)
    }
}
