//! The read budget: how much each tenant's reads may cost a lane in one round.
//!
//! A tenant is a [`Principal`]. A batcher sees only the size of a query, but thirty bytes can ask
//! for a page of 300 KiB, so the replica does the charging. The role gives each round a [`Budget`].
//! The lanes charge every answer to its tenant, defer the reads that go over, and report their
//! [`Charges`]. Deferred reads go on in the next round, which begins at once if the lanes are idle.
//! So the budget limits how long others wait for a tenant, and not how much a tenant can get.
//!
//! None of this is state: it changes when a read is answered, and never what the answer is.

use std::time::Duration;

use super::MAX_ROUNDS;
use super::windows::{self, Congestion, Windows};
use crate::wire::receipt::Channel;
use crate::{Context, Note, Principal, Time};

/// The unit of cost is about a nanosecond of one core. It is counted and not timed, so that lanes
/// need no clock.
pub type Cost = u64;

/// The budget of a tenant that has the replica to itself. Long rounds are the most efficient.
const COST_ALONE: Cost = 2_000_000;
/// The least budget while there are other tenants. Three rounds can be ahead of a request.
const COST_CONTENDED: Cost = 150_000;
/// The budget grows by this fraction of the time that rounds have taken. Otherwise a tenant would
/// starve when writes, other tenants or a busy machine make rounds long. It is well under one, so
/// that a tenant's own reads cannot keep lengthening the rounds.
const ROUND_TIME_DIVISOR: u32 = 2;
const ROUNDS_AVERAGED: u32 = 4;
/// So that one pause does not lift the budget for many rounds.
const LONGEST_COUNTED_ROUND: Duration = Duration::from_millis(16);
/// A replica counts as contended for this long after it last served two tenants.
const CONTENTION_LASTS: Duration = Duration::from_secs(60);
/// The smallest amount of answers that is reported is this fraction of a window.
const REPORTS_PER_WINDOW: u64 = 512;
/// How often the lanes look at reads that wait for a congested channel, to refuse the old ones.
const EXPIRY_CHECKS_PER_PATIENCE: u32 = 4;

/// What the role allows the lanes in one round.
#[derive(Clone, Debug)]
pub struct Budget {
    /// What one tenant's reads may cost on one thread.
    pub per_tenant: Cost,
    /// How much of a channel's window one thread may take. The role hears of it only when the round
    /// ends, so this bounds how far the rounds under way overshoot the window.
    pub per_channel_bytes: u64,
    /// The channels that are not clear, in order.
    pub congestion: Vec<(Channel, Congestion)>,
    /// A channel's answers in one round are reported only from this size up. Smaller ones are
    /// limited by the rate of rounds, and leaving them out spares the role a report of each.
    pub least_reported_bytes: u64,
    pub now: Time,
    /// A read that has been deferred for longer than this is refused as overloaded.
    pub longest_wait: Duration,
}

/// What the lanes report of one round.
#[derive(Clone, Debug, Default)]
pub struct Charges {
    pub tenants: Tenants,
    /// How much of each channel's window the round's answers take, if that is enough to report.
    pub answer_bytes: Vec<(Channel, u64)>,
    pub deferred: Deferred,
    pub reads_refused: u64,
}

/// Whose requests have been seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tenants {
    #[default]
    None,
    One(Principal),
    Many,
}

/// What the reads that the lanes have deferred are waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deferred {
    /// There are no such reads.
    #[default]
    None,
    /// All of them wait for a congested channel.
    ForChannel,
    /// Some need only another round.
    ForRound,
}

/// The role's side: it sets each round's budget from the charges of earlier rounds.
#[derive(Default)]
pub(super) struct Budgets {
    pub windows: Windows,
    last_tenant: Tenants,
    contended_until: Time,
    /// A moving average. Rounds often end in bunches, of which all but the first seem to take no time.
    round_time: Duration,
    deferred: Deferred,
    next_expiry_check: Time,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget {
            per_tenant: COST_ALONE,
            per_channel_bytes: u64::MAX,
            congestion: Vec::new(),
            least_reported_bytes: 0,
            now: Time::default(),
            longest_wait: Duration::MAX,
        }
    }
}

impl Budget {
    pub fn congestion_of(&self, channel: Channel) -> Option<Congestion> {
        let index = self.congestion.binary_search_by_key(&channel, |&(channel, _)| channel);
        index.ok().map(|index| self.congestion[index].1)
    }
}

impl Charges {
    /// Adds another thread's part of the same round.
    pub fn add(&mut self, other: Charges) {
        self.tenants.add(other.tenants);
        self.answer_bytes.extend(other.answer_bytes);
        self.deferred = self.deferred.max(other.deferred);
        self.reads_refused += other.reads_refused;
    }
}

impl Tenants {
    #[inline]
    pub fn add(&mut self, other: Tenants) {
        if *self != other && other != Tenants::None {
            *self = if *self == Tenants::None { other } else { Tenants::Many };
        }
    }
}

impl Budgets {
    /// The budget for a round that is about to start.
    pub fn for_round(&mut self, cx: &Context) -> Budget {
        let is_contended = self.is_contended(cx);
        let contended = COST_CONTENDED + (self.round_time / ROUND_TIME_DIVISOR).as_nanos() as Cost;
        Budget {
            per_tenant: if is_contended { contended.min(COST_ALONE) } else { COST_ALONE },
            per_channel_bytes: windows::limit(is_contended, cx) / MAX_ROUNDS as u64,
            congestion: self.windows.take_congestion(is_contended, cx),
            least_reported_bytes: cx.settings.answer_window_bytes / REPORTS_PER_WINDOW,
            now: cx.now,
            longest_wait: cx.patience(),
        }
    }

    /// Takes the charges of a round that has just ended, and the time that the lanes spent on it.
    pub fn on_charges(&mut self, charges: Charges, took: Duration, cx: &mut Context) {
        let took = took.min(LONGEST_COUNTED_ROUND);
        self.round_time = (self.round_time * (ROUNDS_AVERAGED - 1) + took) / ROUNDS_AVERAGED;
        self.last_tenant.add(charges.tenants);
        if self.last_tenant == Tenants::Many {
            (self.last_tenant, self.contended_until) = (Tenants::None, cx.now + CONTENTION_LASTS);
        }
        self.deferred = charges.deferred;
        cx.note_many(Note::ReadsRefused, charges.reads_refused);
        cx.note_many(Note::RoundsOverBudget, self.has_deferred_reads().into());
        let is_contended = self.is_contended(cx);
        for (channel, bytes) in charges.answer_bytes {
            self.windows.on_sent(channel, bytes, is_contended, cx);
        }
    }

    pub fn has_deferred_reads(&self) -> bool {
        self.deferred != Deferred::None
    }

    /// Whether idle lanes should be given a round just for their deferred reads.
    pub fn needs_round(&mut self, cx: &mut Context) -> bool {
        let period = cx.patience() / EXPIRY_CHECKS_PER_PATIENCE;
        match self.deferred {
            Deferred::None => false,
            Deferred::ForChannel => {
                self.windows.has_cleared() || cx.every(&mut self.next_expiry_check, period)
            }
            Deferred::ForRound => true,
        }
    }

    fn is_contended(&self, cx: &Context) -> bool {
        cx.now < self.contended_until
    }
}
