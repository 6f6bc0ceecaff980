//! Limits how fast bulk commands, such as imports, can grow a shard that has little memory.
//!
//! A partition stops growing only once a replica's memory report is in the log, and whatever was
//! logged before the report still runs. A burst of imports can be chosen very quickly, and take
//! many times its own size in memory. So a shard admits only so much growth in each interval of log
//! time, and then tells the senders of bulk commands to retry. Small commands are never held back.
//!
//! The [accounts](gridlog_machine::parts::Costs::account_of) that ask share the budget equally. What one is admitted
//! becomes its debt, each interval repays one share, and one that owes a share must wait. That takes
//! an interval to settle, so a small reserve lets light users past a burst that has just begun.
//! From format 5 on, while budget is left over, the part of a share that an account does not owe
//! repays the others.
//!
//! A transaction adds what its votes [bring](gridlog_machine::Payload), which its command does not
//! show. [One more limiter](crate::transaction::growth) counts that.
//!
//! Every lane counts every partition's commands, from the log alone, so all decide alike.

use gridlog_machine::checked::{Checked, CheckedMap};
use gridlog_protocol::log_format::{
    BULK_BYTES, BULK_INTERVAL_MS, BULK_INTERVALS_TO_THE_LIMIT, BULK_LIGHT_USERS,
    BULK_RESERVE_DIVISOR, GROWTH_PER_POSITION_BYTES, LEAST_BULK_INTERVAL_BYTES,
    LEAST_BYTES_PER_POSITION,
};
use gridlog_protocol::wire::record::{CommandDecoder, Record};
use gridlog_protocol::wire::value::Command;
use gridlog_protocol::{LogFormat, PartitionId, StateMachine};
use serde::{Deserialize, Serialize};

/// No transaction adds this much, and a vote that says so must not overflow the sums.
const MAX_GROWTH_BYTES: u64 = u32::MAX as u64;

/// What one shard has admitted lately.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BulkLimiter {
    interval: Checked<u64>,
    /// Those that owe anything, or that asked in this interval or the one before.
    accounts: CheckedMap<PartitionId, Account>,
    /// The debt of the whole shard, of which each interval repays one budget.
    debt_bytes: Checked<u64>,
    /// How much of that came from the reserve in this interval.
    reserve_used_bytes: Checked<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Account {
    debt_bytes: u64,
    asked_in_interval: u64,
}

/// A command that may add more than [`BULK_BYTES`] to the state.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BulkCommand {
    account: PartitionId,
    /// Before this format, its partition was its account. A slot is indexed before its format is known.
    formerly: (LogFormat, PartitionId),
    offset: u32,
    growth_bytes: u64,
}

impl BulkCommand {
    #[inline]
    pub fn of<S: StateMachine>(record: Record<'_>) -> Option<BulkCommand> {
        // Most commands are too short to be bulk at any width, and are not decoded.
        if growth_bytes(record.bytes, u32::MAX) <= BULK_BYTES {
            return None;
        }
        let placed = CommandDecoder::default().decode(record)?;
        let growth_bytes = growth_bytes(placed.command.bytes, placed.command.width);
        (growth_bytes > BULK_BYTES).then(|| BulkCommand {
            account: (S::PARTS.costs.account_of)(placed.partition, placed.command.bytes),
            formerly: (S::PARTS.costs.accounts_since, placed.partition),
            offset: placed.offset,
            growth_bytes,
        })
    }

    pub fn in_format(self, format: LogFormat) -> BulkCommand {
        let (since, partition) = self.formerly;
        if format < since { BulkCommand { account: partition, ..self } } else { self }
    }
}

impl BulkLimiter {
    /// Counts one batch's bulk commands, and returns the offsets of those that must come again.
    ///
    /// An account that has been stopped is neither charged nor held back.
    pub fn hold_back(
        &mut self,
        commands: &[BulkCommand],
        has_free_memory: impl Fn(PartitionId) -> bool,
        (format, log_ms): (LogFormat, u64),
        limit_bytes: u64,
    ) -> Vec<u32> {
        let budget = budget_bytes(limit_bytes);
        self.repay(format, log_ms / BULK_INTERVAL_MS, budget);
        let held_back = commands.iter().filter(|it| {
            has_free_memory(it.account) && !self.admit(it.account, it.growth_bytes, budget)
        });
        held_back.map(|command| command.offset).collect()
    }

    /// Counts one bulk command or vote, and says whether it must come again.
    pub fn hold_back_one(
        &mut self,
        account: PartitionId,
        growth_bytes: u64,
        (format, log_ms): (LogFormat, u64),
        limit_bytes: u64,
    ) -> bool {
        let budget = budget_bytes(limit_bytes);
        self.repay(format, log_ms / BULK_INTERVAL_MS, budget);
        !self.admit(account, growth_bytes, budget)
    }

    /// The same for a further part of something that has been admitted. Its account may owe a share
    /// for the earlier parts alone, so only the whole budget holds it back.
    pub fn hold_back_rest(
        &mut self,
        id: PartitionId,
        growth_bytes: u64,
        (format, log_ms): (LogFormat, u64),
        limit_bytes: u64,
    ) -> bool {
        if !self.hold_back_one(id, growth_bytes, (format, log_ms), limit_bytes) {
            return false;
        }
        let is_spent = *self.debt_bytes >= budget_bytes(limit_bytes);
        if !is_spent {
            let growth = growth_bytes.min(MAX_GROWTH_BYTES);
            self.accounts.get_or_insert_with(id, Account::default).debt_bytes += growth;
            *self.debt_bytes.edit() += growth;
        }
        is_spent
    }

    pub fn is_intact(&self) -> bool {
        let BulkLimiter { interval, accounts, debt_bytes, reserve_used_bytes } = self;
        accounts.is_intact()
            && [interval, debt_bytes, reserve_used_bytes].into_iter().all(Checked::is_intact)
    }

    fn admit(&mut self, id: PartitionId, growth: u64, budget: u64) -> bool {
        let growth = growth.min(MAX_GROWTH_BYTES);
        let sharers = self.accounts.len() + usize::from(!self.accounts.contains_key(&id));
        let mut account = self.accounts.get_or_insert_with(id, Account::default);
        account.asked_in_interval = *self.interval;
        if *self.debt_bytes >= budget || account.debt_bytes >= budget / sharers as u64 {
            let reserve = budget / BULK_RESERVE_DIVISOR;
            let is_light = account.debt_bytes + growth <= reserve / BULK_LIGHT_USERS;
            if !is_light || *self.reserve_used_bytes + growth > reserve {
                return false;
            }
            *self.reserve_used_bytes.edit() += growth;
        }
        account.debt_bytes += growth;
        *self.debt_bytes.edit() += growth;
        true
    }

    /// Repays the intervals that have passed.
    fn repay(&mut self, format: LogFormat, interval: u64, budget: u64) {
        let passed =
            interval.saturating_sub(std::mem::replace(&mut self.interval.edit(), interval));
        if passed == 0 {
            return;
        }
        // If the budget was spent, an account may owe little only because it was refused.
        let (repaid, was_spent) = (budget.saturating_mul(passed), *self.debt_bytes >= budget);
        self.debt_bytes.set(self.debt_bytes.saturating_sub(repaid));
        self.reserve_used_bytes.set(0);
        let share = match format >= LogFormat::V5 && !was_spent {
            true => max_min_share(repaid, self.accounts.values().map(|it| it.debt_bytes).collect()),
            false => repaid / self.accounts.len().max(1) as u64,
        };
        self.accounts.retain(|_, account| {
            account.debt_bytes = account.debt_bytes.saturating_sub(share);
            account.debt_bytes > 0 || account.asked_in_interval + 1 == interval
        });
    }
}

/// The most that any one gets of `total`, if what the smaller debts do not need goes to the larger.
fn max_min_share(mut total: u64, mut debts: Vec<u64>) -> u64 {
    debts.sort_unstable();
    for (&debt, sharers) in debts.iter().zip((1..=debts.len() as u64).rev()) {
        if debt > total / sharers {
            return total / sharers;
        }
        total -= debt;
    }
    u64::MAX
}

/// How much growth is admitted in each interval.
fn budget_bytes(limit_bytes: u64) -> u64 {
    (limit_bytes / BULK_INTERVALS_TO_THE_LIMIT).max(LEAST_BULK_INTERVAL_BYTES)
}

#[inline]
pub(crate) fn is_bulk(command: &Command<'_>) -> bool {
    growth_bytes(command.bytes, command.width) > BULK_BYTES
}

/// What a command is taken to add to the state.
#[inline]
pub(crate) fn growth_bytes(command: &[u8], width: u32) -> u64 {
    let bytes = command.len() as u64;
    bytes + u64::from(width).min(bytes / LEAST_BYTES_PER_POSITION) * GROWTH_PER_POSITION_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    impl BulkLimiter {
        pub fn spoil(&mut self) {
            *self.debt_bytes.spoil() ^= 4;
        }
    }

    const BUDGET: u64 = 4 << 20;
    /// About what the largest import counts as.
    const LARGE: u64 = 1_200_000;

    /// What each partition is admitted in 100 intervals, if in each it asks until it is refused.
    fn admitted_in_turn(partitions: u16) -> Vec<u64> {
        let (mut limiter, mut admitted) = (BulkLimiter::default(), vec![0; partitions.into()]);
        for interval in 0..100 {
            limiter.repay(LogFormat::LATEST, interval, BUDGET);
            for id in 0..partitions {
                while limiter.admit(PartitionId(id), LARGE, BUDGET) {
                    admitted[usize::from(id)] += LARGE;
                }
            }
            assert!(*limiter.debt_bytes <= BUDGET + BUDGET / BULK_RESERVE_DIVISOR + LARGE);
        }
        admitted
    }

    #[test]
    fn partitions_that_always_come_later_get_their_part_of_the_budget() {
        for partitions in [1, 2, 3, 10] {
            let admitted = admitted_in_turn(partitions);
            let share = 100 * BUDGET / u64::from(partitions);
            assert!(admitted.iter().all(|&bytes| bytes > share * 3 / 4), "{admitted:?}");
            // A little is lost while the shares settle, since a share that is not used is not kept.
            let budgets = admitted.iter().sum::<u64>() / BUDGET;
            assert!((95..=101).contains(&budgets), "{admitted:?}");
        }
    }

    #[test]
    fn what_light_accounts_leave_unused_repays_a_heavy_one() {
        let is_admitted_next = |format| {
            let mut limiter = BulkLimiter::default();
            assert!((1..=200).all(|id| limiter.admit(PartitionId(id), 1000, BUDGET)));
            assert!(limiter.admit(PartitionId(0), LARGE, BUDGET));
            limiter.repay(format, 1, BUDGET);
            limiter.admit(PartitionId(0), LARGE, BUDGET)
        };
        assert_eq!([LogFormat::V4, LogFormat::V5].map(is_admitted_next), [false, true]);
    }

    #[test]
    fn more_partitions_get_no_more_in_all() {
        assert!(admitted_in_turn(1000).iter().sum::<u64>() <= 101 * BUDGET);
    }
}
