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
    /// When it ended, and whether it was answered.
    ended: Option<(Time, bool)>,
}

/// What became of one tenant's requests that were due in some span of time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    pub due: usize,
    /// They were refused, timed out, or are still unanswered.
    pub failed: usize,
    /// Of those that were answered.
    pub p99: Duration,
}

impl Meter {
    /// Returns the request's number.
    pub fn on_due(&mut self, tenant: usize, frontend: usize, due: Time) -> u64 {
        self.requests.push(Request { tenant, frontend, due, ended: None });
        self.requests.len() as u64 - 1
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
        let due = self.requests.iter().filter(|it| it.tenant == tenant && span.contains(&it.due));
        let latency = |it: &Request| it.ended.filter(|it| it.1).map(|(at, _)| at.since(it.due));
        let mut latencies: Vec<_> = due.clone().filter_map(latency).collect();
        latencies.sort_unstable();
        let p99 = latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default();
        let due = due.count();
        Summary { due, failed: due - latencies.len(), p99 }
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
