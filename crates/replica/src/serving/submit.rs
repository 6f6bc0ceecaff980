//! Sends the records that a replica itself puts in the log: its partitions' votes, aborts and
//! messages, and reports of its memory. Any of them may be logged late, or twice.
//!
//! Every replica of a shard makes the same votes, but only the one that a batcher has named submits
//! them at once. It may have failed, or its batch may be lost. So while anything is unsettled, every
//! replica looks periodically for what has been missing from the log for a whole period, and repeats it.
//!
//! A record may also be late because the log is congested, and repeats then make that worse. So the
//! period follows how long the log takes over this replica's batches. It also doubles with each repeat that finds something, and shrinks again once none does. Repeats
//! also have a budget, which is a share of what the log delivers.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_execution::Submission;
use gridlog_execution::budget::MAX_ROUNDS;
use gridlog_flow::RetryBudget;
use gridlog_protocol::memory::MemoryReport;
use gridlog_protocol::timeouts::{vote_lateness_memory, vote_repeat};
use gridlog_protocol::wire::message::{Message, ToProxy};
use gridlog_protocol::wire::value::{Batch, Broadcast};
use gridlog_protocol::{Context, NodeId, Note, Role, Slot, Ticket, Time, codec, price};

pub(crate) struct Submitter {
    /// The proxy for new votes: an active one, or else the one that took the last repeat, or the next
    /// if its link failed.
    fresh: Turn,
    /// After a repeat it stays with that proxy for a while, as it may be unable to reach an active one.
    stays_until: Time,
    /// The proxy for repeated votes. Repeats and reports each have a cursor that nothing else
    /// advances, so that their retries visit every proxy, whichever ones are dead.
    repeats: Turn,
    reports: Turn,
    /// Is present while some partition may be waiting for a record to appear in the log.
    next_repeat: Option<Repeat>,
    /// How many more repeats must find nothing unsettled before they can stop. Rounds that were in
    /// flight during a load or an import may not have seen the new partitions.
    stale_repeats: usize,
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
    /// When each later batch was submitted. One that is lost is forgotten when a later one is logged.
    submitted: VecDeque<(Ticket, Time)>,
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
        let (fresh, stays_until, repeats, reports, lateness) = Default::default();
        let budget = RetryBudget::new(cx.settings.resend_burst_bytes());
        Submitter {
            fresh,
            stays_until,
            repeats,
            reports,
            next_repeat: None,
            stale_repeats: 0,
            lateness,
            budget,
        }
    }

    pub fn on_logged(&mut self, ticket: Ticket, cx: &Context) {
        let Lateness { submitted, latency, measured, .. } = &mut self.lateness;
        if let Some(index) = submitted.iter().position(|&(it, _)| it == ticket) {
            (*latency, *measured) = (cx.now.since(submitted[index].1), cx.now);
            submitted.drain(..=index);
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

    /// Also tells the proxy what the large votes cost, since no batcher could price those.
    pub fn submit_fresh(&mut self, records: Vec<Submission>, cx: &mut Context) {
        let large = records.iter().filter_map(Submission::large_vote);
        let surcharges: Vec<_> = large.map(|it| (it.tenant, price::logged(it.bytes))).collect();
        if !surcharges.is_empty() {
            cx.send(self.fresh.proxy(cx), Message::Proxy(ToProxy::Surcharges(surcharges)));
        }
        self.send(address(records, cx), cx);
    }

    /// Aborts and the oldest transaction's votes are outside the budget, so some lock is always freed.
    pub fn submit_late(&mut self, mut records: Vec<Submission>, cx: &mut Context) {
        let oldest = records.iter().filter_map(Submission::transaction).min();
        records.retain(|it| {
            let is_exempt = it.is_abort() || oldest.is_some() && it.transaction() == oldest;
            is_exempt || self.budget.try_spend(it.size_bytes() as usize, cx.now)
        });
        self.repeat(address(records, cx), cx);
    }

    fn repeat(&mut self, batches: Vec<Batch>, cx: &mut Context) {
        self.lateness.on_late(cx);
        if !batches.is_empty() {
            cx.note(Note::TransactionVotesRepeated);
            self.fresh = self.repeats.advance();
            self.stays_until = cx.now + vote_lateness_memory(cx);
            self.send(batches, cx);
        }
    }

    fn send(&mut self, batches: Vec<Batch>, cx: &mut Context) {
        let submitted = &mut self.lateness.submitted;
        while submitted
            .pop_front_if(|(_, at)| cx.now.since(*at) > vote_lateness_memory(cx))
            .is_some()
        {}
        submitted.extend(batches.into_iter().map(|batch| (self.fresh.submit(batch, cx), cx.now)));
    }

    /// Each report goes through the next proxy, so that retries get past any that are dead.
    pub fn report_memory(&mut self, report: &MemoryReport, cx: &mut Context) {
        cx.note(Note::MemoryReported);
        let broadcast = codec::encode(&Broadcast::Memory(&codec::encode(report))).into();
        self.reports.advance().submit(Batch { broadcast, ..Batch::default() }, cx);
    }

    /// A slot at a spare proxy would make every request wait for that machine too.
    pub fn on_active_proxies(&mut self, active: &[NodeId], cx: &Context) {
        let count = cx.membership.with_role(Role::Proxy).count();
        let wanted = active.get(cx.me.0 as usize % active.len().max(1));
        let turn = (0..count).map(Turn).find(|turn| Some(&turn.proxy(cx)) == wanted);
        self.fresh = turn.filter(|_| cx.now >= self.stays_until).unwrap_or(self.fresh);
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &Context) {
        if peer == self.fresh.proxy(cx) {
            self.fresh.advance();
        }
    }
}

/// Addresses records to shards under the newest epoch that this node knows.
fn address(submissions: Vec<Submission>, cx: &Context) -> Vec<Batch> {
    Submission::into_batches(submissions, &cx.membership.placement, cx.membership.epoch, cx.me)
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

    pub fn submit(self, batch: Batch, cx: &mut Context) -> Ticket {
        let ticket = cx.ticket();
        cx.send(self.proxy(cx), Message::Proxy(ToProxy::Submit { ticket, batch }));
        ticket
    }
}

#[cfg(test)]
mod tests;
