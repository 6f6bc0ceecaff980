//! Records every request, and how busy each resource is.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use gridlog_protocol::{NodeId, Time};

/// One thing that can be kept busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    EventLoop(NodeId),
    Lane(NodeId),
    Disk(NodeId),
    Link(NodeId, NodeId),
}

#[derive(Default)]
pub struct Meter {
    /// In the order in which they were due.
    requests: Vec<Request>,
    pub busy: BTreeMap<Resource, Duration>,
    /// All that nodes have sent, to each other and to clients.
    pub messages: u64,
    pub bytes: u64,
}

struct Request {
    tenant: usize,
    frontend: usize,
    due: Time,
    is_read: bool,
    /// When it ended, and whether it was answered.
    ended: Option<(Time, bool)>,
}

/// What became of some requests that were due in some span of time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    pub due: usize,
    /// They were refused, timed out, or are still unanswered.
    pub failed: usize,
    /// These three are of the requests that were answered.
    pub p50: Duration,
    pub p99: Duration,
    pub longest: Duration,
}

impl Meter {
    /// Returns the request's number.
    pub fn on_due(&mut self, tenant: usize, frontend: usize, due: Time) -> u64 {
        self.requests.push(Request { tenant, frontend, due, is_read: false, ended: None });
        self.requests.len() as u64 - 1
    }

    pub fn on_submitted(&mut self, number: u64, is_read: bool) {
        self.requests[number as usize].is_read = is_read;
    }

    pub fn on_ended(&mut self, number: u64, is_answered: bool, now: Time) {
        self.requests[number as usize].ended = Some((now, is_answered));
    }

    pub fn on_busy(&mut self, resource: Resource, span: Duration) {
        *self.busy.entry(resource).or_default() += span;
    }

    pub fn on_sent(&mut self, bytes: usize) {
        (self.messages, self.bytes) = (self.messages + 1, self.bytes + bytes as u64);
    }

    pub fn summary(&self, tenant: usize, span: Range<Time>) -> Summary {
        self.summarize(|it| it.tenant == tenant && span.contains(&it.due))
    }

    /// A summary of the requests of some frontends.
    pub fn summary_at(&self, frontends: Range<usize>, span: Range<Time>) -> Summary {
        self.summarize(|it| frontends.contains(&it.frontend) && span.contains(&it.due))
    }

    /// Whether every request that was due in the span has ended.
    pub fn have_ended(&self, span: &Range<Time>) -> bool {
        self.requests.iter().all(|it| it.ended.is_some() || !span.contains(&it.due))
    }

    /// A summary of all tenants' reads, or of their writes.
    pub fn summary_of(&self, is_read: bool, span: Range<Time>) -> Summary {
        self.summarize(|it| it.is_read == is_read && span.contains(&it.due))
    }

    fn summarize(&self, counts: impl Fn(&Request) -> bool) -> Summary {
        let due = self.requests.iter().filter(|it| counts(it));
        let latency = |it: &Request| it.ended.filter(|it| it.1).map(|(at, _)| at.since(it.due));
        let mut latencies: Vec<_> = due.clone().filter_map(latency).collect();
        latencies.sort_unstable();
        let at = |percent: usize| latencies.get(latencies.len() * percent / 100);
        let [p50, p99, longest] =
            [at(50), at(99), latencies.last()].map(|it| it.copied().unwrap_or_default());
        let due = due.count();
        Summary { due, failed: due - latencies.len(), p50, p99, longest }
    }

    /// The frontend of each request that was answered in the span.
    pub fn answers(&self, span: Range<Time>) -> impl Iterator<Item = usize> {
        let is_in = move |it: &&Request| it.ended.is_some_and(|(at, ok)| ok && span.contains(&at));
        self.requests.iter().filter(is_in).map(|it| it.frontend)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} failed, p99 {:.1?}", self.failed, self.due, self.p99)
    }
}
