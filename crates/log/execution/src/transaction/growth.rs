//! Paces the memory that transactions add by what their votes [bring](gridlog_machine::Payload).
//!
//! One limiter counts for the whole cluster, since all participants must decide alike. Its rate bounds
//! what is admitted before a replica's memory report can be logged, which takes a trip through the log.
//! So on a slow log the limiter's clock runs slowly too.

use std::collections::VecDeque;

use gridlog_machine::checked::Checked;
use gridlog_protocol::Position;
use gridlog_protocol::log_format::{REMEMBERED_GROWTH_VOTES, VOTE_GROWTH_TRIP_MS};
use gridlog_protocol::wire::value::VoteGrowth;
use serde::{Deserialize, Serialize};

use crate::bulk::BulkLimiter;

/// Invariant: `paced_us` has advanced by no more than log time has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GrowthLimiter {
    limiter: BulkLimiter,
    /// The limiter's clock, and the log time at which it was last advanced.
    paced_us: Checked<u64>,
    advanced_ms: Checked<u64>,
    /// The transaction, voter and turn of the latest votes that it admitted, oldest first. On a slow
    /// log most votes are logged twice, and a repeat that was held back would abort its transaction.
    admitted: VecDeque<Checked<(Position, u16, u8)>>,
}

impl GrowthLimiter {
    /// Counts a vote that has been logged at `now_ms`, and says whether it adds too much for now.
    pub fn hold_back(&mut self, vote: &VoteGrowth, now_ms: u64, limit_bytes: u64) -> bool {
        let id = (vote.transaction, vote.voter, vote.turn);
        if self.admitted.iter().any(|admitted| **admitted == id) {
            return false;
        }
        let trip_ms = now_ms.saturating_sub(vote.cast_ms).max(VOTE_GROWTH_TRIP_MS);
        let passed_ms = now_ms - std::mem::replace(&mut *self.advanced_ms.edit(), now_ms);
        *self.paced_us.edit() += passed_ms * (1000 * VOTE_GROWTH_TRIP_MS / trip_ms);
        if self.limiter.hold_back_one(vote.account, vote.bytes, *self.paced_us / 1000, limit_bytes)
        {
            return true;
        }
        if self.admitted.len() == REMEMBERED_GROWTH_VOTES {
            self.admitted.pop_front().as_ref().map(Checked::checked);
        }
        self.admitted.push_back(Checked::new(id));
        false
    }

    pub fn is_intact(&self) -> bool {
        let GrowthLimiter { limiter, paced_us, advanced_ms, admitted } = self;
        limiter.is_intact()
            && paced_us.is_intact()
            && advanced_ms.is_intact()
            && admitted.iter().all(Checked::is_intact)
    }
}
