//! Sends the records that a replica itself puts in the log: its partitions' votes, aborts and
//! messages, and reports of its memory. Any of them may be logged late, or twice.
//!
//! Every replica of a shard makes the same votes, but only the one that a batcher has named submits
//! them at once. It may have failed, or its batch may be lost. So while anything is unsettled, every
//! replica looks periodically for what has been missing from the log for a whole period, and repeats it.
//!
//! A record may also be late because the log is congested, and repeats then make that worse. So the
//! period follows how long the log takes over this replica's batches. It also doubles with each repeat
//! that finds something, and shrinks again once none does. Repeats also have a budget, which is a share
//! of what the log delivers. And a replica has only one repeat in flight, so however slow the log is,
//! repeats cannot pile up in a proxy's queue.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_execution::Submission;
use gridlog_execution::budget::MAX_ROUNDS;
use gridlog_flow::RetryBudget;
use gridlog_protocol::memory::MemoryReport;
use gridlog_protocol::peers::Pool;
use gridlog_protocol::timeouts::{proxy_stall, vote_lateness_memory, vote_repeat};
use gridlog_protocol::wire::message::{Message, ToProxy};
use gridlog_protocol::wire::value::{Batch, Broadcast};
use gridlog_protocol::{Context, Mark, NodeId, Note, Role, Slot, Ticket, Time, codec, price};

use super::links::Links;

pub(crate) struct Submitter {
    /// How many repeats it has sent. Repeats and reports each have a cursor that nothing else
    /// advances, so that their retries visit every proxy that may work.
    repeats: usize,
    reports: Turn,
    /// Is present while some partition may be waiting for a record to appear in the log.
    next_repeat: Option<Repeat>,
    /// How many more repeats must find nothing unsettled before they can stop. Rounds that were in
    /// flight during a load or an import may not have seen the new partitions.
    stale_repeats: usize,
    /// Oldest first. One that is lost is forgotten after a while, and left to the repeats.
    unlogged: VecDeque<Unlogged>,
    lateness: Lateness,
    budget: RetryBudget,
}

/// Lengthens the period of repeats while records keep being late.
#[derive(Default)]
struct Lateness {
    /// How often the period had been doubled when a record was last late.
    doublings: u32,
    last_late: Time,
    /// How long the log took over the last batch that was logged, and when that was.
    latency: Duration,
    measured: Time,
}

/// A batch that is not known to be logged.
struct Unlogged {
    ticket: Ticket,
    batch: Batch,
    proxy: NodeId,
    sent: Time,
    /// Behind the last copy.
    mark: Mark,
    is_repeat: bool,
}

impl Lateness {
    fn doublings_now(&self, cx: &Context) -> u32 {
        let calm = cx.now.since(self.last_late).div_duration_f32(vote_lateness_memory(cx));
        self.doublings.saturating_sub(calm as u32)
    }

    fn on_late(&mut self, cx: &Context) {
        let (backoff, doublings) = (vote_repeat(cx), self.doublings_now(cx));
        self.doublings = doublings + u32::from(backoff.after(doublings) < backoff.longest);
        self.last_late = cx.now;
    }

    /// A record is repeated between one and two periods after it was made.
    fn period(&self, cx: &Context) -> Duration {
        let is_fresh = cx.now.since(self.measured) < vote_lateness_memory(cx) + self.latency;
        let latency = if is_fresh { self.latency } else { Duration::ZERO };
        vote_repeat(cx).after(self.doublings_now(cx)).max(latency * 2)
    }
}

struct Repeat {
    due: Time,
    /// What was made in or before this slot will be late by then.
    through: Slot,
    /// Once it is due, the last slot that was committed then. A record that seems to be missing may
    /// only be in the replica's own backlog, and repeating it would add to an overload.
    after: Option<Slot>,
}

impl Repeat {
    const EVERYTHING: Repeat = Repeat { due: Time(0), through: Slot::MAX, after: None };
}

/// A round-robin cursor over the proxies. It is offset by the node's ID, to spread the load.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turn(usize);

impl Submitter {
    pub fn new(cx: &Context) -> Submitter {
        let (repeats, reports, unlogged, lateness) = Default::default();
        let budget = RetryBudget::new(cx.settings.resend_burst_bytes());
        Submitter {
            repeats,
            reports,
            next_repeat: None,
            stale_repeats: 0,
            unlogged,
            lateness,
            budget,
        }
    }

    pub fn on_logged(&mut self, ticket: Ticket, cx: &Context) {
        let index = self.unlogged.iter().position(|it| it.ticket == ticket);
        if let Some(logged) = index.and_then(|index| self.unlogged.remove(index)) {
            (self.lateness.latency, self.lateness.measured) = (cx.now.since(logged.sent), cx.now);
        }
    }

    /// Moves the batches whose proxy has fallen far behind another. Their transactions hold locks, and
    /// repeats would take seconds to make up for all of them within their budget.
    pub fn poll(&mut self, links: &mut Links, cx: &mut Context) {
        // On a slow log a batch is not lost for being late, and repeats would queue behind it.
        let is_forgotten = |it: &mut Unlogged| {
            cx.now.since(it.sent) > vote_lateness_memory(cx) + links.proxies.backlog(it.proxy)
        };
        while self.unlogged.pop_front_if(is_forgotten).is_some() {}
        while let Some(oldest) = self.unlogged.front()
            && cx.due(oldest.sent + proxy_stall(self.lateness.latency, cx))
            && !links.proxies.is_fit(oldest.proxy, cx)
        {
            let Unlogged { batch, is_repeat, .. } = self.unlogged.pop_front().expect("just seen");
            cx.note(Note::BatchesResent);
            self.send_as(is_repeat, vec![batch], links.pick_proxy(cx), cx);
        }
    }

    /// Schedules a repeat, since a loaded or imported partition may wait for a record that was never
    /// sent.
    pub fn on_loaded(&mut self) {
        self.next_repeat = Some(Repeat::EVERYTHING);
        self.stale_repeats = MAX_ROUNDS;
    }

    /// Repeats everything at once, since what was addressed under the old epoch will be ignored.
    pub fn on_membership(&mut self) {
        self.unlogged.retain(|it| !it.is_repeat);
        if let Some(next) = &mut self.next_repeat {
            *next = Repeat::EVERYTHING;
        }
    }

    /// If a repeat is due, returns the last slot whose records the next round should repeat.
    pub fn take_due_repeat(
        &mut self,
        dispatched: Slot,
        committed: Slot,
        cx: &mut Context,
    ) -> Option<Slot> {
        let Repeat { due, through, after } = self.next_repeat.as_mut()?;
        if after.is_none() && cx.due(*due) {
            *after = Some(committed);
        }
        after.take_if(|after| dispatched >= *after)?;
        cx.every(due, self.lateness.period(cx)).then(|| std::mem::replace(through, dispatched))
    }

    /// Starts or stops the repeats after a round that ended at the slot `applied`. Only a round that
    /// was a repeat has looked at every partition.
    pub fn on_round(&mut self, applied: Slot, has_unsettled: bool, was_repeat: bool, cx: &Context) {
        if has_unsettled {
            self.next_repeat.get_or_insert(Repeat {
                due: cx.now + self.lateness.period(cx),
                through: applied,
                after: None,
            });
        } else if was_repeat && self.stale_repeats == 0 {
            self.next_repeat = None;
        }
        self.stale_repeats = self.stale_repeats.saturating_sub(was_repeat.into());
    }

    /// The log has delivered this many bytes of records.
    pub fn on_delivered(&mut self, bytes: usize) {
        self.budget.on_first_attempt(bytes);
    }

    /// Also tells the `proxies` what the large votes cost, since no batcher could price those. All must
    /// know, since a batcher may obey the grant of any.
    pub fn submit_fresh(
        &mut self,
        records: Vec<Submission>,
        proxy: NodeId,
        proxies: &Pool,
        cx: &mut Context,
    ) {
        let large = records.iter().filter_map(Submission::large_vote);
        let surcharges: Vec<_> = large.map(|it| (it.tenant, price::logged(it.bytes))).collect();
        if !surcharges.is_empty() {
            proxies.send(Message::Proxy(ToProxy::Surcharges(surcharges)), cx);
        }
        self.send(address(records, cx), proxy, cx);
    }

    /// Aborts and the oldest transaction's votes are outside the budget, so some lock is always freed.
    ///
    /// While an earlier repeat is unlogged at a proxy that is well, the records wait for a later one.
    /// The earlier one may have been lost, so it goes again under its ticket, which the proxy can tell.
    pub fn submit_late(&mut self, mut records: Vec<Submission>, proxies: &Pool, cx: &mut Context) {
        let is_in_flight = |it: &&mut Unlogged| it.is_repeat && proxies.is_fit(it.proxy, cx);
        if let Some(earlier) = self.unlogged.iter_mut().find(is_in_flight) {
            let (ticket, batch, proxy) = (earlier.ticket, earlier.batch.clone(), earlier.proxy);
            if !cx.may_pile_up(proxy, batch.size_bytes()) || cx.has_passed(proxy, earlier.mark) {
                cx.send(proxy, Message::Proxy(ToProxy::Submit { ticket, batch }));
                earlier.mark = cx.mark();
            }
            return self.lateness.on_late(cx);
        }
        let oldest = records.iter().filter_map(Submission::transaction).min();
        records.retain(|it| {
            let is_exempt = it.is_abort() || oldest.is_some() && it.transaction() == oldest;
            is_exempt || self.budget.try_spend(it.size_bytes() as usize, cx.now)
        });
        self.repeat(address(records, cx), proxies, cx);
    }

    fn repeat(&mut self, batches: Vec<Batch>, proxies: &Pool, cx: &mut Context) {
        self.lateness.on_late(cx);
        if !batches.is_empty() {
            cx.note(Note::TransactionVotesRepeated);
            let fit: Vec<_> = proxies.fit(cx).collect();
            self.repeats += 1;
            self.send_as(true, batches, fit[(cx.me.0 as usize + self.repeats) % fit.len()], cx);
        }
    }

    fn send(&mut self, batches: Vec<Batch>, proxy: NodeId, cx: &mut Context) {
        self.send_as(false, batches, proxy, cx);
    }

    fn send_as(&mut self, is_repeat: bool, batches: Vec<Batch>, proxy: NodeId, cx: &mut Context) {
        for batch in batches {
            let ticket = submit(batch.clone(), proxy, cx);
            let (sent, mark) = (cx.now, cx.mark());
            self.unlogged.push_back(Unlogged { ticket, batch, proxy, sent, mark, is_repeat });
        }
    }

    /// Each report goes through the next proxy, so that retries get past any that are dead.
    pub fn report_memory(&mut self, report: &MemoryReport, cx: &mut Context) {
        cx.note(Note::MemoryReported);
        let broadcast = codec::encode(&Broadcast::Memory(&codec::encode(report))).into();
        self.reports.advance().submit(Batch { broadcast, ..Batch::default() }, cx);
    }
}

/// Addresses records to shards under the newest epoch that this node knows.
fn address(submissions: Vec<Submission>, cx: &Context) -> Vec<Batch> {
    Submission::into_batches(submissions, &cx.membership, cx.me)
}

impl Turn {
    pub fn advance(&mut self) -> Turn {
        self.0 += 1;
        *self
    }

    fn proxy(self, cx: &Context) -> NodeId {
        let proxies = || cx.membership.with_role(Role::Proxy);
        let index = (cx.me.0 as usize + self.0) % proxies().count();
        proxies().nth(index).expect("it is below their count")
    }

    pub fn submit(self, batch: Batch, cx: &mut Context) {
        submit(batch, self.proxy(cx), cx);
    }
}

fn submit(batch: Batch, proxy: NodeId, cx: &mut Context) -> Ticket {
    let ticket = cx.ticket();
    cx.send(proxy, Message::Proxy(ToProxy::Submit { ticket, batch }));
    ticket
}

#[cfg(test)]
mod tests;
