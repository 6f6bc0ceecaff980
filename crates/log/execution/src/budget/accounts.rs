//! What each tenant has spent of its read budget, on one thread and in one round.
//!
//! A read's cost is known only once it has been answered. So a tenant is served while it has any
//! budget left, and overshoots by at most one read.

use foldhash::fast::RandomState;
use gridlog_protocol::wire::receipt::Channel;
use gridlog_protocol::{Principal, StateMachine};
use indexmap::IndexMap;

use crate::budget::{Budget, Charges, Cost};

/// The fixed cost of a query: decoding it, finding its partition and addressing its answer.
const QUERY_COST: Cost = 200;
/// The cost of each lookup that [`lookups`](gridlog_machine::parts::Costs::lookups) counts.
const LOOKUP_COST: Cost = 30;

/// What it has just cost to answer `query` from a state machine, apart from the bytes of the answer.
#[inline]
pub(crate) fn cost_of<S: StateMachine>(query: &[u8]) -> Cost {
    QUERY_COST
        + LOOKUP_COST * (S::PARTS.costs.lookups)(query) as Cost
        + query.len() as Cost / 2
        + gridlog_machine::work::take()
}

/// The account of one [`Channel`]. It is valid until the next round begins.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountId(usize);

/// Which reads are being answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    New,
    /// Reads from earlier rounds. They go first and may take two thirds of each limit, so that
    /// neither they nor new reads starve.
    Deferred,
}

/// One thread's spending in the current round, by tenant and by channel.
///
/// Invariant: `total` is the sum of `spent`, which has an entry for the tenant of every channel.
#[derive(Debug)]
pub(crate) struct Accounts {
    pub budget: Budget,
    pub phase: Phase,

    pub reads_refused: u64,
    /// What all tenants together may spend. A byte of answer costs one, so this bounds memory.
    total_limit: Cost,
    total: Cost,
    // Clients choose part of these keys, so the hashers are random. No order depends on them.
    spent: IndexMap<Principal, Cost, RandomState>,
    channels: IndexMap<Channel, Account, RandomState>,
    /// The index of the channel that was opened last. Consecutive reads often share one, so this
    /// saves a hash lookup.
    last: usize,
}

#[derive(Debug)]
struct Account {
    /// The index of its tenant in `spent`.
    tenant: usize,
    is_full: bool,
    answer_bytes: u64,
}

impl Default for Accounts {
    fn default() -> Accounts {
        let (budget, phase, spent, channels) = Default::default();
        Accounts {
            budget,
            phase,
            reads_refused: 0,
            total_limit: Cost::MAX,
            total: 0,
            spent,
            channels,
            last: 0,
        }
    }
}

impl Accounts {
    /// Resets all accounts. One tenant gets at most half of `total_limit`, whatever the budget
    /// says.
    pub fn begin_round(&mut self, budget: &Budget, total_limit: Cost) {
        let per_tenant = budget.per_tenant.min(total_limit / 2);
        self.budget = Budget { per_tenant, ..budget.clone() };
        (self.total_limit, self.total, self.reads_refused) = (total_limit, 0, 0);
        self.spent.clear();
        self.channels.clear();
    }

    #[inline]
    pub fn open(&mut self, channel: Channel) -> AccountId {
        if self.channels.get_index(self.last).is_none_or(|(last, _)| *last != channel) {
            self.last = self.channels.get_index_of(&channel).unwrap_or_else(|| self.add(channel));
        }
        AccountId(self.last)
    }

    /// Whether there is budget left, and room in the channel's window.
    #[inline]
    pub fn has_budget(&self, id: AccountId) -> bool {
        let account = &self.channels[id.0];
        let thirds = if self.phase == Phase::Deferred { 2 } else { 3 };
        let is_within = |used: u64, limit: u64| used * 3 <= limit.saturating_mul(thirds);
        !account.is_full
            && is_within(account.answer_bytes, self.budget.per_channel_bytes)
            && is_within(self.spent[account.tenant], self.budget.per_tenant)
            && is_within(self.total, self.total_limit)
    }

    /// What all tenants have spent in this round.
    pub fn total(&self) -> Cost {
        self.total
    }

    #[inline]
    pub fn charge(&mut self, id: AccountId, work: Cost, answer_bytes: usize) {
        let (account, answer_bytes) = (&mut self.channels[id.0], answer_bytes as u64);
        account.answer_bytes += answer_bytes;
        self.spent[account.tenant] += work + answer_bytes;
        self.total += work + answer_bytes;
    }

    /// The round's charges. The lane adds the deferred reads, since it owns their queue.
    pub fn charges(&self) -> Charges {
        Charges {
            spent: self.spent.iter().map(|(&tenant, &cost)| (tenant, cost)).collect(),
            sent: self.channels.iter().map(|(&channel, it)| (channel, it.answer_bytes)).collect(),
            reads_refused: self.reads_refused,
            ..Charges::default()
        }
    }

    fn add(&mut self, channel: Channel) -> usize {
        let entry = self.spent.entry(channel.principal);
        let tenant = entry.index();
        entry.or_default();
        let is_full = self.budget.full.binary_search(&channel).is_ok();
        self.channels.insert_full(channel, Account { tenant, is_full, answer_bytes: 0 }).0
    }
}
