//! What each tenant has spent of its read budget, on one thread and in one round.
//!
//! A read's cost is known only once it has been answered. So a tenant is served while it has any
//! budget left, and overshoots by at most one read.
//!
//! A flood on one partition can spend the whole budget before the tenant's other reads are seen.
//! Those may then use a small reserve, which can be overshot by one read too.

use foldhash::fast::RandomState;
use gridlog_protocol::wire::receipt::Channel;
use gridlog_protocol::{Principal, StateMachine};
use indexmap::IndexMap;

use crate::budget::{Budget, Charges, Congestion, Cost, Sent, Tenants};

/// The fixed cost of a query: decoding it, finding its partition and addressing its answer.
const QUERY_COST: Cost = 200;
/// The cost of each lookup that [`StateMachine::lookups`] counts.
const LOOKUP_COST: Cost = 30;
/// The batcher's charge for a query already covers an answer of about this size. So this much for
/// each read is deducted from what a channel's answers take of its window, though they always count
/// for at least their size divided by [`LEAST_COUNTED_DIVISOR`].
const PREPAID_ANSWER_BYTES: u64 = 1 << 10;
const LEAST_COUNTED_DIVISOR: u64 = 4;
/// A tenant's reserve is this fraction of its budget.
const RESERVE_DIVISOR: Cost = 8;

/// What it costs to answer `query` from a state machine, apart from the bytes of the answer.
#[inline]
pub(crate) fn cost_of<S: StateMachine>(query: &[u8]) -> Cost {
    QUERY_COST + LOOKUP_COST * S::lookups(query) as Cost + query.len() as Cost / 2
}

/// The account of one [`Channel`]. It is valid until the next round begins.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountId(usize);

/// Which reads are being answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    New,
    /// Reads from earlier rounds. They go first and may take half of each limit, so that neither
    /// they nor new reads starve.
    Deferred,
}

/// One thread's spending in the current round, by tenant and by channel.
///
/// Invariant: `total` is the sum of `spent`, which has an entry for the tenant of every channel.
#[derive(Debug)]
pub(crate) struct Accounts {
    pub budget: Budget,
    pub phase: Phase,
    /// Everybody whose reads or writes this thread has seen.
    pub tenants: Tenants,
    pub reads_refused: u64,
    /// What all tenants together may spend. A byte of answer costs one, so this bounds memory.
    total_limit: Cost,
    total: Cost,
    // Clients choose part of these keys, so the hashers are random. No order depends on them.
    spent: IndexMap<Principal, Spending, RandomState>,
    channels: IndexMap<Channel, Account, RandomState>,
    /// The index of the channel that was opened last. Consecutive reads often share one, so this
    /// saves a hash lookup.
    last: usize,
}

#[derive(Debug, Default)]
struct Spending {
    cost: Cost,
    /// How much of `cost` came from the reserve.
    from_reserve: Cost,
}

#[derive(Debug, Default)]
struct Account {
    /// The index of its tenant in `spent`.
    tenant: usize,
    congestion: Option<Congestion>,
    answer_bytes: u64,
    reads_answered: u64,
}

impl Account {
    /// How much of the channel's window its answers take.
    #[inline]
    fn window_bytes(&self) -> u64 {
        let excess = self.answer_bytes.saturating_sub(self.reads_answered * PREPAID_ANSWER_BYTES);
        excess.max(self.answer_bytes / LEAST_COUNTED_DIVISOR)
    }
}

impl Default for Accounts {
    fn default() -> Accounts {
        let (budget, phase, tenants, spent, channels) = Default::default();
        Accounts {
            budget,
            phase,
            tenants,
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
        (self.tenants, self.total_limit, self.total) = (Tenants::None, total_limit, 0);
        self.reads_refused = 0;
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

    /// Whether another read may be answered now.
    #[inline]
    pub fn can_read(&self, id: AccountId) -> bool {
        let is_next_in_line = self.channels[id.0].congestion != Some(Congestion::Recent)
            || self.phase == Phase::Deferred;
        is_next_in_line && self.has_budget(id)
    }

    /// Whether there is budget left, and room in the channel's window.
    #[inline]
    pub fn has_budget(&self, id: AccountId) -> bool {
        let account = &self.channels[id.0];
        // Deferred reads leave half of each limit for new ones, except on a congested channel,
        // where no new reads are answered.
        let scale =
            if self.phase == Phase::Deferred && account.congestion.is_none() { 2 } else { 1 };
        account.congestion != Some(Congestion::Full)
            && account.window_bytes() * scale <= self.budget.per_channel_bytes
            && self.spent[account.tenant].cost * scale <= self.budget.per_tenant
            && self.total * scale <= self.total_limit
    }

    /// Whether the tenant has some of its reserve left, and nothing but its budget stops a read.
    #[inline]
    pub fn has_reserve(&self, id: AccountId) -> bool {
        let account = &self.channels[id.0];
        self.spent[account.tenant].from_reserve < self.budget.per_tenant / RESERVE_DIVISOR
            && self.phase == Phase::New
            && account.congestion.is_none()
            && account.window_bytes() <= self.budget.per_channel_bytes
            && self.total <= self.total_limit
    }

    /// What all tenants have spent in this round.
    pub fn total(&self) -> Cost {
        self.total
    }

    /// Takes a cost that has already been charged out of the tenant's reserve as well.
    pub fn charge_reserve(&mut self, id: AccountId, cost: Cost) {
        self.spent[self.channels[id.0].tenant].from_reserve += cost;
    }

    #[inline]
    pub fn charge(&mut self, id: AccountId, work: Cost, answer_bytes: usize) {
        let (account, answer_bytes) = (&mut self.channels[id.0], answer_bytes as u64);
        account.answer_bytes += answer_bytes;
        self.spent[account.tenant].cost += work + answer_bytes;
        self.total += work + answer_bytes;
    }

    #[inline]
    pub fn charge_read(&mut self, id: AccountId, work: Cost, answer_bytes: usize) {
        self.channels[id.0].reads_answered += 1;
        self.charge(id, work, answer_bytes);
    }

    /// The round's charges. The lane adds what concerns deferred reads, since it owns the queues.
    pub fn charges(&self) -> Charges {
        let all = self
            .channels
            .iter()
            .map(|(&channel, account)| Sent { channel, window_bytes: account.window_bytes() });
        let least = self.budget.least_reported_bytes.max(1);
        let sent = all.filter(|sent| sent.window_bytes >= least).collect();
        let Accounts { tenants, reads_refused, .. } = *self;
        Charges { tenants, sent, reads_refused, ..Charges::default() }
    }

    fn add(&mut self, channel: Channel) -> usize {
        if !channel.principal.is_node() {
            self.tenants.add(Tenants::One(channel.principal));
        }
        let entry = self.spent.entry(channel.principal);
        let tenant = entry.index();
        entry.or_default();
        let congestion = self.budget.congestion_of(channel);
        self.channels.insert_full(channel, Account { tenant, congestion, ..Account::default() }).0
    }
}
