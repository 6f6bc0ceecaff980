//! When a replica gives a transaction up, and submits an abort for it.
//!
//! That is after a second, unless the log is too slow to have carried the transaction's votes by then.
//! Each replica judges that for itself, from how long the proxy leaders say that choosing a value takes.
//! Replicas need not agree on it, since an abort counts only at its place in the log.

use std::time::Duration;

use gridlog_protocol::log_format::{FOOTPRINT_ALLOWANCE_TRIPS, TRANSACTION_TIMEOUT_MS};

/// A vote waits for the sync that is under way, and then for its own. As much again is allowed for
/// uneven syncs, and for messages that a voter must exchange first.
const DELAYS_PER_TURN: u64 = 4;
/// Enough for every turn that a transaction may have, if each takes two syncs.
const MOST_DELAYS: u64 = 20;
// A transaction that has drawn on an allowance must end before that has been renewed twice more. It
// takes two trips to notice its timeout, and one to log the abort.
const _: () = assert!(MOST_DELAYS + 3 <= 2 * FOOTPRINT_ALLOWANCE_TRIPS);

#[derive(Clone, Copy)]
pub(super) struct Timeout {
    now_ms: u64,
    log_delay_ms: u64,
}

impl Timeout {
    pub fn new(now_ms: u64, log_delay: Duration) -> Timeout {
        Timeout { now_ms, log_delay_ms: log_delay.as_millis() as u64 }
    }

    /// For a transaction that was logged at `began_ms`, and waits for the votes of `turn`.
    pub fn has_passed(self, began_ms: u64, turn: u8) -> bool {
        let delays = (DELAYS_PER_TURN * (u64::from(turn) + 1)).min(MOST_DELAYS);
        let timeout_ms = TRANSACTION_TIMEOUT_MS.max(delays * self.log_delay_ms);
        self.now_ms.saturating_sub(began_ms) >= timeout_ms
    }

    pub fn has_passed_in_any_turn(self, began_ms: u64) -> bool {
        self.has_passed(began_ms, u8::MAX)
    }
}
