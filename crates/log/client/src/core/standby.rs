//! What a session keeps of its sidecar, so that it leaves one seldom and is soon back.
//!
//! The other batchers can carry only a few hosts. A host that is short of CPU makes its sidecar pause,
//! and each session that then leaves takes more of that CPU, for TCP and TLS.

use std::time::Duration;

use gridlog_protocol::Time;

use super::alarm::Alarm;
use super::link::Link;
use super::pair::Pair;

/// The connection to a sidecar that the session has left. Coming back on it takes no dial, no permit
/// and no handshake.
pub struct Standby {
    pub pair: Pair,
    /// Only the answer to a ping that comes after this counts.
    not_before: Time,
}

impl Standby {
    pub fn new(pair: Pair, not_before: Time) -> Standby {
        Standby { pair, not_before }
    }

    /// A sidecar that is stopping waits for its connections to close.
    pub fn is_useless(&self) -> bool {
        self.pair.any(|link| link.is_broken) || self.pair.is_unwilling()
    }

    /// Pings the sidecar when that is due. If it has answered, this returns its link, and the next ping
    /// is due after `rest`.
    pub fn poll(&mut self, rest: Duration, alarm: &mut Alarm) -> Option<&Link> {
        let link = &mut self.pair.batcher;
        if !alarm.due(self.not_before) || link.awaits_pong {
            return None;
        }
        if link.answered < self.not_before {
            link.ping(alarm.now);
            return None;
        }
        self.not_before = alarm.now + rest;
        alarm.due(self.not_before);
        Some(link)
    }
}

/// The longest pause that the sidecar has lately come back from.
#[derive(Default)]
pub struct LongestPause {
    length: Duration,
    until: Time,
}

impl LongestPause {
    pub fn observe(&mut self, length: Duration, memory: Duration, now: Time) {
        let longest = self.at(now);
        // Pauses of about the same length keep the memory alive.
        if 2 * length >= longest {
            *self = LongestPause { length: length.max(longest), until: now + memory };
        }
    }

    pub fn at(&self, now: Time) -> Duration {
        if now < self.until { self.length } else { Duration::ZERO }
    }
}
