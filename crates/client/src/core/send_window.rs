//! Keeps a session's requests from piling up in the socket of a batcher that cannot read them all.
//!
//! Requests in a socket can be neither withdrawn nor refused, until the batcher has paid to read them.
//! So the excess waits in the session, where refusing it costs the batcher nothing. A ping waits in the
//! same socket, and so measures the queue there. Once a ping has been slow, the session sends only as
//! many requests before each further ping as the batcher reads in the tolerated time.

use std::time::Duration;

use gridlog_flow::Overload;
use gridlog_protocol::Time;

use super::link::Link;

/// However slow the pings, a session may send this many requests for each.
const LEAST_REQUESTS: usize = 8;

pub struct SendWindow {
    /// How many requests may be sent for each ping.
    size: usize,
    /// How many have been sent since the last answer to a ping, and when that answer came.
    sent: usize,
    answered: Time,
    /// That much of each ping is not spent behind this session's requests.
    base: Duration,
    /// When the session last had nothing waiting for the window.
    emptied: Time,
    overload: Overload,
}

impl Default for SendWindow {
    fn default() -> SendWindow {
        let (answered, emptied, overload) = Default::default();
        SendWindow { size: usize::MAX, sent: 0, answered, base: Duration::MAX, emptied, overload }
    }
}

impl SendWindow {
    /// How many more requests may be sent now. `in_flight` is how many are unfinished.
    pub fn room(&mut self, batcher: &Link, in_flight: usize, now: Time) -> usize {
        if batcher.answered != self.answered {
            self.answered = batcher.answered;
            self.on_pong(batcher.round_trip, in_flight);
        }
        let is_late = batcher.awaits_pong && now.since(batcher.pinged) > self.target();
        if is_late { 0 } else { self.size.saturating_sub(self.sent) }
    }

    /// Counts the requests that have been sent, and pings the batcher if they have filled the window.
    pub fn on_sent(&mut self, count: usize, batcher: &mut Link, now: Time) {
        self.sent += count;
        if self.sent >= self.size && !batcher.awaits_pong {
            batcher.ping(now);
        }
    }

    /// How many of the `waiting` requests must be refused. Only a standing overload refuses any.
    pub fn excess(&mut self, waiting: usize, now: Time) -> usize {
        if waiting == 0 {
            self.emptied = now;
        }
        let must_shed =
            self.overload.must_shed(now.since(self.emptied), Overload::TOLERATED_WAIT / 2, now);
        if must_shed { waiting.saturating_sub(self.size) } else { 0 }
    }

    fn on_pong(&mut self, took: Duration, in_flight: usize) {
        // A ping that is slow even with the smallest window shows that the way has become longer.
        self.base = if self.size == LEAST_REQUESTS { took } else { self.base.min(took) };
        let factor = self.target().div_duration_f64(took).clamp(0.125, 2.0);
        let sent = std::mem::take(&mut self.sent);
        if factor < 1.0 || sent >= self.size {
            let used = if factor < 1.0 { self.size.min(sent).min(in_flight) } else { self.size };
            self.size = ((used as f64 * factor).ceil() as usize).max(LEAST_REQUESTS);
        }
    }

    fn target(&self) -> Duration {
        Overload::TOLERATED_WAIT.saturating_add(self.base)
    }
}
