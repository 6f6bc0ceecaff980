//! Counts the requests of the last few seconds, so that one status shows a rate of refusals.

use std::collections::VecDeque;

use gridlog_protocol::Note;
use gridlog_protocol::wire::status::{RECENT_SECONDS, RequestCounts};

pub struct RecentRequests {
    /// The totals at each of the last seconds, oldest first. It is never empty.
    totals: VecDeque<RequestCounts>,
}

impl Default for RecentRequests {
    fn default() -> RecentRequests {
        RecentRequests { totals: [RequestCounts::default()].into() }
    }
}

impl RecentRequests {
    /// Takes the node's counters, once a second, and returns the recent part of them.
    pub fn tick(&mut self, counts: impl Iterator<Item = (Note, u64)>) -> RequestCounts {
        let (mut now, then) = (RequestCounts::default(), self.totals[0]);
        for (note, count) in counts {
            if let Note::WritesAdmitted | Note::ReadsAdmitted | Note::RequestsRefused = note {
                now.received += count;
            }
            // A read that a replica refuses has been admitted by a batcher.
            if let Note::RequestsRefused | Note::ReadsRefused = note {
                now.refused += count;
            }
        }
        self.totals.push_back(now);
        if self.totals.len() > RECENT_SECONDS as usize {
            self.totals.pop_front();
        }
        RequestCounts {
            received: now.received - then.received,
            refused: now.refused - then.refused,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_count_for_some_seconds_and_then_no_longer() {
        let mut recent = RecentRequests::default();
        let counts =
            [(Note::ReadsAdmitted, 90), (Note::RequestsRefused, 10), (Note::ReadsRefused, 5)];
        for _ in 0..RECENT_SECONDS {
            assert_eq!(
                recent.tick(counts.into_iter()),
                RequestCounts { received: 100, refused: 15 }
            );
        }
        assert_eq!(recent.tick(counts.into_iter()), RequestCounts::default());
    }
}
