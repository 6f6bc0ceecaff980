//! Paces the memory that transactions add by what their votes [bring](gridlog_machine::Payload).
//!
//! One limiter counts for the whole cluster, since all participants must decide alike. Its rate bounds
//! what is admitted before a replica's memory report can be logged, which takes a trip through the log.
//! So on a slow log the limiter's clock runs slowly too.

use std::collections::VecDeque;

use gridlog_machine::checked::Checked;
use gridlog_protocol::log_format::{REMEMBERED_GROWTH_VOTES, VOTE_GROWTH_TRIP_MS};
use gridlog_protocol::wire::value::VoteGrowth;
use gridlog_protocol::{LogFormat, Position};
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
    pub fn hold_back(
        &mut self,
        vote: &VoteGrowth,
        format: LogFormat,
        now_ms: u64,
        limit_bytes: u64,
    ) -> bool {
        let id = (vote.transaction, vote.voter, vote.turn);
        if self.admitted.iter().any(|admitted| **admitted == id) {
            return false;
        }
        let trip_ms = now_ms.saturating_sub(vote.cast_ms).max(VOTE_GROWTH_TRIP_MS);
        let passed_ms = now_ms - std::mem::replace(&mut *self.advanced_ms.edit(), now_ms);
        *self.paced_us.edit() += passed_ms * (1000 * VOTE_GROWTH_TRIP_MS / trip_ms);
        // Otherwise a transaction's first votes could use up its share, on every attempt.
        let has_begun =
            format >= LogFormat::V5 && self.admitted.iter().any(|it| it.0 == vote.transaction);
        let hold_back =
            if has_begun { BulkLimiter::hold_back_rest } else { BulkLimiter::hold_back_one };
        if hold_back(
            &mut self.limiter,
            vote.account,
            vote.bytes,
            (format, *self.paced_us / 1000),
            limit_bytes,
        ) {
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

#[cfg(test)]
mod tests {
    use gridlog_protocol::PartitionId;
    use gridlog_protocol::log_format::LEAST_BULK_INTERVAL_BYTES;

    use super::*;

    const LARGE: u64 = LEAST_BULK_INTERVAL_BYTES / 16;

    /// How many large votes of each of two transactions pass, after 80 other accounts have asked for a byte.
    fn admitted_votes(format: LogFormat, voters: u16) -> [usize; 2] {
        let mut limiter = GrowthLimiter::default();
        let mut admits = |transaction, account, voter, bytes| {
            let (transaction, account) = (Position(transaction), PartitionId(account));
            let vote = VoteGrowth { transaction, account, bytes, voter, turn: 0, cast_ms: 0 };
            !limiter.hold_back(&vote, format, 0, 0)
        };
        assert!((1..=80).all(|other| admits(u64::from(other), other, 0, 1)));
        [100, 101].map(|it| (0..voters).take_while(|&voter| admits(it, 0, voter, LARGE)).count())
    }

    #[test]
    fn a_transactions_first_vote_holds_back_the_next_transaction_and_not_its_own_votes() {
        assert_eq!(admitted_votes(LogFormat::V5, 4), [4, 0]);
        assert_eq!(admitted_votes(LogFormat::V4, 4), [1, 0]);
    }

    #[test]
    fn an_admitted_transaction_gets_no_more_than_the_whole_budget() {
        assert_eq!(admitted_votes(LogFormat::V5, 100), [16, 0]);
    }
}
