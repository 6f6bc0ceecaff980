//! Counts of requests by tenant, operation and outcome, for metrics. No decision depends on them.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use foldhash::HashMap;

use crate::wire::feed;
use crate::wire::frontend::{Refusal, Request};
use crate::{Principal, StateMachine, Time};

/// Beyond this many series, further tenants are counted together.
const MOST_SERIES: usize = 4096;
/// A series that has not risen for this long may give its place to another.
const IDLE: Duration = Duration::from_hours(1);

/// Invariant: at most [`MOST_SERIES`] series name a tenant. Operations and outcomes are constants of
/// the program, so the rest are bounded too.
#[derive(Clone, Debug, Default)]
pub struct RequestCounters {
    counters: HashMap<Series, Counter>,
    swept_at: Time,
}

#[derive(Clone, Copy, Debug)]
struct Series {
    /// `None` stands for all the tenants that found no room.
    tenant: Option<Principal>,
    operation: &'static str,
    outcome: &'static str,
}

#[derive(Clone, Copy, Debug, Default)]
struct Counter {
    count: u64,
    at_last_sweep: u64,
}

/// Names are compared by address, which is much quicker. One name may then have two series, which
/// [`RequestCounters::totals`] adds up.
impl PartialEq for Series {
    #[inline]
    fn eq(&self, other: &Series) -> bool {
        self.tenant == other.tenant
            && std::ptr::eq(self.operation, other.operation)
            && std::ptr::eq(self.outcome, other.outcome)
    }
}

impl Eq for Series {}

impl Hash for Series {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        let [operation, outcome] = [self.operation, self.outcome].map(|it| it.as_ptr() as u64);
        state.write_u64(self.tenant.unwrap_or_default().0 ^ operation ^ outcome.rotate_left(32));
    }
}

impl RequestCounters {
    #[inline]
    pub fn count(&mut self, tenant: Principal, operation: &'static str, outcome: &'static str) {
        self.add(Series { tenant: Some(tenant), operation, outcome }, 1);
    }

    #[inline]
    pub fn count_write<S: StateMachine>(
        &mut self,
        tenant: Principal,
        command: &[u8],
        result: &[u8],
    ) {
        let operation = (S::PARTS.labels.operation)(command).unwrap_or("write");
        self.count(tenant, operation, (S::PARTS.labels.error)(result).unwrap_or("ok"));
    }

    #[inline]
    pub fn count_read<S: StateMachine>(&mut self, tenant: Principal, query: &[u8], answer: &[u8]) {
        if query.starts_with(feed::PREFIX) {
            return self.count(tenant, "watch", "ok");
        }
        let operation = (S::PARTS.labels.operation)(query).unwrap_or("read");
        self.count(tenant, operation, (S::PARTS.labels.error)(answer).unwrap_or("ok"));
    }

    /// The log refuses a request without decoding it, so `kind` is only what [`Request::kind`] gives.
    #[inline]
    pub fn count_refusal(&mut self, tenant: Principal, kind: &'static str, why: Refusal) {
        self.count(tenant, kind, why.into());
    }

    /// Moves all the counts of `other` here. It keeps its memory.
    pub fn take_from(&mut self, other: &mut RequestCounters) {
        if !other.counters.is_empty() {
            other.counters.drain().for_each(|(series, counter)| self.add(series, counter.count));
        }
    }

    /// If there is no room left, drops the series that have long been idle. Call it now and then.
    pub fn sweep(&mut self, now: Time) {
        if now.since(self.swept_at) < IDLE {
            return;
        }
        self.swept_at = now;
        let has_room = self.counters.len() < MOST_SERIES;
        self.counters.retain(|_, it| {
            std::mem::replace(&mut it.at_last_sweep, it.count) != it.count || has_room
        });
    }

    /// The counts by tenant, operation and outcome.
    pub fn totals(&self) -> BTreeMap<(Option<Principal>, &'static str, &'static str), u64> {
        let mut totals = BTreeMap::new();
        for (series, counter) in &self.counters {
            *totals.entry((series.tenant, series.operation, series.outcome)).or_default() +=
                counter.count;
        }
        totals
    }

    #[inline]
    fn add(&mut self, series: Series, count: u64) {
        match self.counters.get_mut(&series) {
            Some(counter) => counter.count += count,
            None => self.begin(series, count),
        }
    }

    #[cold]
    fn begin(&mut self, series: Series, count: u64) {
        let tenant = series.tenant.filter(|_| self.counters.len() < MOST_SERIES);
        self.counters.entry(Series { tenant, ..series }).or_default().count += count;
    }
}

impl Request<'_> {
    pub(crate) fn kind(&self) -> &'static str {
        match self {
            Request::Write { .. } => "write",
            Request::Read { .. } | Request::ReadMany { .. } => "read",
            Request::Admin { .. } => "order",
            _ => "session",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_beyond_the_bound_are_counted_together_until_idle_ones_make_room() {
        let (mut counters, late) = (RequestCounters::default(), Principal(1 << 40));
        (0..MOST_SERIES as u64 + 100).for_each(|it| counters.count(Principal(it), "stat", "ok"));
        assert_eq!(counters.totals().len(), MOST_SERIES + 1);
        assert_eq!(counters.totals()[&(None, "stat", "ok")], 100);

        counters.sweep(Time(0) + IDLE);
        assert_eq!(counters.totals().len(), MOST_SERIES + 1);
        counters.sweep(Time(0) + IDLE * 2);
        counters.count(late, "stat", "ok");
        assert_eq!(Vec::from_iter(counters.totals()), [((Some(late), "stat", "ok"), 1)]);
    }
}
