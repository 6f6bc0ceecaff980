//! Limits on how fast one connection may open and close sessions.
//!
//! A gateway is one connection for all the callers of a name, so the limits must suit thousands of
//! short-lived clients a second. They only stop a connection that has run away. A hostile tenant can
//! open more connections, and is held by its [rate](crate::tenants) and its share of the table.

use std::time::Duration;

use crate::wire::frontend::Refusal;
use crate::{Context, Time};

/// Each open, confirmation and close is a record that every lane of every shard executes.
const RECORDS_PER_SECOND: f64 = 16_384.0;
const RECORDS_AT_ONCE: f64 = 512.0;
/// A connection may leave this many sessions open at once, and as many more in each session TTL.
/// So one that never closes any holds less than half of a tenant's share of a full-sized table.
const UNCLOSED_SESSIONS: f64 = 65_536.0;

#[derive(Clone, Copy, Default)]
pub(super) struct SessionLimits {
    opens: LeakyBucket,
    /// Apart from `opens`, so that a flood of those cannot stop sessions from being freed.
    closes: LeakyBucket,
    confirmations: LeakyBucket,
    /// Opens less closes. The batcher cannot tell whether a close was of a real session.
    unclosed: LeakyBucket,
}

impl SessionLimits {
    pub fn admit_open(&mut self, cx: &Context) -> Result<(), Refusal> {
        self.leak(cx);
        if self.opens.level >= RECORDS_AT_ONCE || self.unclosed.level >= UNCLOSED_SESSIONS {
            return Err(Refusal::Overloaded);
        }
        self.opens.level += 1.0;
        self.unclosed.level += 1.0;
        Ok(())
    }

    pub fn admit_confirmation(&mut self, cx: &Context) -> Result<(), Refusal> {
        self.leak(cx);
        if self.confirmations.level >= RECORDS_AT_ONCE {
            return Err(Refusal::Overloaded);
        }
        self.confirmations.level += 1.0;
        Ok(())
    }

    pub fn admit_close(&mut self, cx: &Context) -> Result<(), Refusal> {
        self.leak(cx);
        if self.closes.level >= RECORDS_AT_ONCE {
            return Err(Refusal::Overloaded);
        }
        self.closes.level += 1.0;
        self.unclosed.remove(1.0);
        Ok(())
    }

    fn leak(&mut self, cx: &Context) {
        let second = Duration::from_secs(1);
        self.opens.leak(RECORDS_PER_SECOND, second, cx.now);
        self.closes.leak(RECORDS_PER_SECOND, second, cx.now);
        self.confirmations.leak(RECORDS_PER_SECOND, second, cx.now);
        self.unclosed.leak(UNCLOSED_SESSIONS, cx.membership.settings.session_ttl(), cx.now);
    }
}

/// A count that falls with time. It holds a count and not a deadline, so its rate may change.
#[derive(Clone, Copy, Default)]
struct LeakyBucket {
    level: f64,
    leaked_at: Time,
}

impl LeakyBucket {
    fn leak(&mut self, amount: f64, per: Duration, now: Time) {
        self.remove(amount * now.since(self.leaked_at).div_duration_f64(per));
        self.leaked_at = now;
    }

    fn remove(&mut self, amount: f64) {
        self.level = (self.level - amount).max(0.0);
    }
}
