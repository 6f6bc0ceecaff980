//! How many chunks a download may have asked for and not yet stored.
//!
//! It is as many as have been stored in the last two round trips and the time of a sync. So it doubles with
//! each round trip until the link or a disk is the limit, and then keeps only a short queue there.
//! A busy node stalls now and then, so the highest recent count applies. Each stall would otherwise shut the window.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::{Context, Time};

const LEAST_CHUNKS: usize = 16;
pub(super) const MOST_CHUNKS: usize = 128;
/// Chunks keep coming while the disk syncs, for about this long.
const SYNC_TIME: Duration = Duration::from_millis(20);
/// The highest count applies for this many times the span in which it was counted.
const PEAK_SPANS: u32 = 20;
/// The chunks wait in the source's queue for its link, which may hold eight times this fraction of a buffer.
const BUFFER_DIVISOR: u64 = 4;

#[derive(Default)]
pub(super) struct Window {
    least_round_trip: Option<Duration>,
    /// When each of the latest chunks was stored.
    stored: VecDeque<Time>,
    /// The highest recent count, and when it was reached.
    peak: (usize, Time),
}

impl Window {
    pub fn on_answered(&mut self, round_trip: Duration) {
        self.least_round_trip = self.least_round_trip.into_iter().chain([round_trip]).min();
    }

    pub fn on_stored(&mut self, now: Time) {
        self.stored.truncate(MOST_CHUNKS - 1);
        self.stored.push_front(now);
    }

    pub fn chunks(&mut self, chunk_bytes: u64, cx: &Context) -> usize {
        let span = 2 * self.least_round_trip.unwrap_or_default() + SYNC_TIME;
        let recent = self.stored.partition_point(|&at| cx.now.since(at) < span);
        if recent >= self.peak.0 || cx.now.since(self.peak.1) > span * PEAK_SPANS {
            self.peak = (recent, cx.now);
        }
        let fitting = cx.settings.memory_budget().buffer_bytes() / BUFFER_DIVISOR / chunk_bytes;
        self.peak.0.min(fitting as usize).max(LEAST_CHUNKS)
    }
}
