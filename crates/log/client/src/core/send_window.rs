//! Keeps a session's requests from piling up in the socket of a batcher that cannot read them all.
//!
//! Requests in a socket can be neither withdrawn nor refused, until the batcher has paid to read them.
//! So the excess waits in the session, where refusing it costs the batcher nothing. A ping waits in the
//! same socket, and so measures the queue there. Once a ping has been slow, the session sends only as
//! many requests before each further ping as the batcher reads in the tolerated time.
//!
//! A ping is also slow if the way to the batcher has become longer, and no smaller window mends that.
//! So if a smaller window has not made the ping quicker, one ping is sent behind the smallest window
//! to measure the way again. BBR (Cardwell et al., 2016) measures its base round trip likewise.
//!
//! The way may also be uneven. Pings are then measured against the slowest, since against the quickest
//! nearly all would be slow. Other sessions' requests at the batcher would look the same, so its answer
//! says how long the ping waited there, and nothing is allowed for while it is behind.

use std::time::Duration;

use gridlog_flow::Overload;
use gridlog_protocol::Time;

use super::link::{Link, LinkId};

/// However slow the pings, a session may send this many requests for each.
const LEAST_REQUESTS: usize = 8;
/// How much unevenness is allowed for, and for how long after it was last seen. That much may also be
/// a queue in the network, so it is well below the time in which an overload is noticed.
const MOST_SPREAD: Duration = Duration::from_millis(400);
const SPREAD_MEMORY: Duration = Duration::from_secs(10);

/// Whether a batcher at which a ping waited so long has more clients than it keeps up with.
pub fn is_behind(read_wait: Duration) -> bool {
    read_wait > Overload::TOLERATED_WAIT / 2
}

pub struct SendWindow {
    /// How many requests may be sent for each ping.
    size: usize,
    /// How many have been sent since the last answer to a ping, and when that answer came.
    sent: usize,
    answered: Time,
    /// That much of each ping is not spent behind this session's requests.
    base: Duration,
    /// The slowest ping that is put down to an uneven way, and when one last bore that out.
    slowest: (Duration, Time),
    /// Until then the way may be a narrow one, on which the session's own requests queue.
    narrow_until: Time,
    /// The link on which `base` was measured.
    link: LinkId,
    trend: Trend,
    /// Whether a smaller window made pings quick again, when they were last slow.
    has_helped: bool,
    /// Whether the window has only grown since it was found to have shrunk in vain.
    is_regrowing: bool,
    /// When the session last had nothing waiting for the window.
    emptied: Time,
    overload: Overload,
}

#[derive(Clone, Copy)]
enum Trend {
    Steady,
    /// The last ping took `took`, which was too long. `from` was the size before pings became slow.
    Shrinking {
        from: usize,
        took: Duration,
    },
    /// The window is at its smallest for one ping. It goes back to `from` if the way is longer, and
    /// else to `to`. The ping before `took` this long.
    Measuring {
        from: usize,
        to: usize,
        took: Duration,
    },
}

impl Default for SendWindow {
    fn default() -> SendWindow {
        let (answered, slowest, narrow_until, link, emptied, overload) = Default::default();
        let (size, base, trend) = (usize::MAX, Duration::MAX, Trend::Steady);
        SendWindow {
            size,
            sent: 0,
            answered,
            base,
            slowest,
            narrow_until,
            link,
            trend,
            has_helped: false,
            is_regrowing: false,
            emptied,
            overload,
        }
    }
}

impl SendWindow {
    /// How many more requests may be sent now. `in_flight` is how many are unfinished.
    pub fn room(&mut self, batcher: &Link, in_flight: usize, now: Time) -> usize {
        if batcher.id() != self.link {
            (self.link, self.base) = (batcher.id(), Duration::MAX);
        }
        if batcher.answered != self.answered {
            self.answered = batcher.answered;
            self.on_pong(batcher.round_trip, batcher.read_wait, in_flight);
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
        let size = if let Trend::Measuring { to, .. } = self.trend { to } else { self.size };
        // Over a long way, the pings that show it to be long outlast the onset of an overload.
        let is_undecided = !self.has_helped && !matches!(self.trend, Trend::Steady);
        if must_shed && !is_undecided && !self.is_regrowing {
            waiting.saturating_sub(size)
        } else {
            0
        }
    }

    fn on_pong(&mut self, took: Duration, read_wait: Duration, in_flight: usize) {
        let is_behind = is_behind(read_wait);
        if is_behind {
            (self.slowest.0, self.is_regrowing) = (Duration::ZERO, false);
        }
        let (sent, was_slow) = (std::mem::take(&mut self.sent), took > self.target());
        let is_late = !is_behind && took > self.base.saturating_add(Overload::TOLERATED_WAIT);
        self.review_slowest(took, is_late);
        // A ping that is slow even with the smallest window shows that the way has become longer.
        self.base = if self.size == LEAST_REQUESTS { took } else { self.base.min(took) };
        let trend = std::mem::replace(&mut self.trend, Trend::Steady);
        if let Trend::Measuring { from, to, took: before } = trend {
            // It may also have waited behind other sessions' requests, and `from` may be unlimited.
            // But a queue seldom takes the same time twice.
            let is_longer = was_slow && took.abs_diff(before) <= took / 8;
            (self.size, self.has_helped) = if is_longer { (from, false) } else { (to, true) };
            self.is_regrowing = is_late;
            return;
        }
        let factor = self.target().div_duration_f64(took).clamp(0.125, 2.0);
        self.is_regrowing &= factor >= 1.0 && sent >= self.size;
        if factor >= 1.0 {
            self.has_helped |= matches!(trend, Trend::Shrinking { .. });
            if sent >= self.size {
                self.size = (self.size as f64 * factor).ceil() as usize;
            }
            return;
        }
        let to =
            ((self.size.min(sent).min(in_flight) as f64 * factor) as usize).max(LEAST_REQUESTS);
        // The way is no longer than it was, and measuring it would leave a busy batcher idle.
        if is_behind && took.saturating_sub(read_wait) <= self.target() {
            (self.size, self.has_helped) = (to, true);
            return;
        }
        (self.size, self.trend) = match trend {
            // The window shrank so that the ping would take no longer than the target.
            Trend::Shrinking { from, took: before } if took * 2 >= before + self.target() => {
                (LEAST_REQUESTS, Trend::Measuring { from, to, took })
            }
            Trend::Shrinking { from, .. } if to > LEAST_REQUESTS => {
                (to, Trend::Shrinking { from, took })
            }
            Trend::Steady if to > LEAST_REQUESTS => {
                (to, Trend::Shrinking { from: self.size, took })
            }
            Trend::Shrinking { from, .. } => (to, Trend::Measuring { from, to, took }),
            _ => (to, Trend::Measuring { from: self.size, to, took }),
        };
    }

    /// `is_late` says that the ping was held up on the way. That is put down to unevenness, unless it
    /// was by more than [`MOST_SPREAD`], as a queue in the network soon is. From then on only a ping
    /// behind the smallest window counts.
    fn review_slowest(&mut self, took: Duration, is_late: bool) {
        let (now, was_slow) = (self.answered, took > self.target());
        let (slowest, seen) = &mut self.slowest;
        if now.since(*seen) > SPREAD_MEMORY {
            *slowest = Duration::ZERO;
        }
        if !is_late {
            return;
        }
        if now >= self.narrow_until {
            if took <= self.base + Overload::TOLERATED_WAIT + MOST_SPREAD {
                (*slowest, *seen) = (took.max(*slowest), now);
                return;
            }
            *slowest = Duration::ZERO;
        }
        if was_slow {
            self.narrow_until = now + SPREAD_MEMORY;
        }
        if let Trend::Measuring { took: before, .. } = self.trend {
            (*slowest, *seen) = (took.max(before).max(*slowest), now);
        } else if now.since(self.emptied) <= took {
            // Other sessions may queue in the same network. This one would then have a backlog.
            *seen = now;
        }
    }

    fn target(&self) -> Duration {
        let spread = self.slowest.0.saturating_sub(self.base).min(MOST_SPREAD);
        (Overload::TOLERATED_WAIT + spread).saturating_add(self.base)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pings_that_wait_behind_other_sessions_do_not_lift_the_limit() {
        let mut window = SendWindow::default();
        for took_ms in [1, 400, 600, 200] {
            window.sent = window.size.min(1000);
            let took = Duration::from_millis(took_ms);
            window.on_pong(took, took - Duration::from_millis(1), 10_000);
        }
        assert!(window.size < 1000, "{}", window.size);
    }

    #[test]
    fn the_way_is_not_measured_again_while_the_batchers_queue_explains_the_pings() {
        let mut window = SendWindow::default();
        for wait_ms in [0, 70, 70, 70] {
            let wait = Duration::from_millis(wait_ms);
            window.sent = window.size.min(1000);
            window.on_pong(wait + Duration::from_millis(1), wait, 10_000);
        }
        assert!((300..500).contains(&window.size), "{}", window.size);
    }
}
