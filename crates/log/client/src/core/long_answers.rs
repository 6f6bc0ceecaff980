//! Tells answers that wait for a thin link from answers that are lost.
//!
//! While one frame is slowly arriving, the answers behind it cannot come. To send their requests again
//! would only put more copies of those answers on the same link. The thin link may be the node's, so the
//! session tries other nodes once.

use std::time::Duration;

use gridlog_protocol::Time;

/// In multiples of the cluster's patience. A full link loses packets, and TCP pauses to send them again.
const LONGEST_PAUSE: u32 = 10;

#[derive(Default)]
pub struct LongAnswers {
    /// The link counts as full until then, unless more bytes of the frame arrive.
    pub held_up_until: Time,
    /// When the latest request that has been answered was sent.
    last_answered: Time,
}

impl LongAnswers {
    /// Bytes have arrived of a frame that `began` earlier. The piece `is_last` if it leaves no frame unfinished.
    pub fn on_piece(&mut self, began: Time, is_last: bool, patience: Duration, now: Time) {
        if now.since(began) > patience / 2 {
            self.held_up_until = now + patience * LONGEST_PAUSE;
        }
        if is_last {
            self.held_up_until = self.held_up_until.min(now + patience);
        }
    }

    #[inline]
    pub fn on_answered(&mut self, sent: Time) {
        self.last_answered = self.last_answered.max(sent);
    }

    /// The earliest time to repeat a request. One that a later request has overtaken is not held up.
    pub fn earliest_resend(&self, sent: Time) -> Time {
        if sent < self.last_answered { Time(0) } else { self.held_up_until }
    }
}
