//! Sends the records that a replica itself puts in the log: its partitions' votes, aborts and
//! messages, and reports of its memory. Any of them may be logged late, or twice.
//!
//! Every replica of a shard makes the same votes, but only the one that a batcher has named submits
//! them at once. It may have failed, or its batch may be lost. So while anything is unsettled, every
//! replica looks periodically for what has been missing from the log for a whole period, and repeats it.
//!
//! A record may also be late because the log is congested, and repeats then make that worse. So the
//! period doubles with each repeat that finds something, and shrinks again once none does.

use std::time::Duration;

use gridlog_execution::Submission;
use gridlog_execution::budget::MAX_ROUNDS;
use gridlog_protocol::memory::MemoryReport;
use gridlog_protocol::wire::message::{Message, ToProxy};
use gridlog_protocol::wire::value::{Batch, Broadcast};
use gridlog_protocol::{Context, NodeId, Note, Role, Slot, Time, codec};

use super::vote_pacing::VotePacer;

/// A record is repeated between one and two periods after it was made.
const REPEAT_PERIODS_PER_TIMEOUT: u32 = 2;
const STAY_IN_PATIENCES: u32 = 10;
/// The longest period still allows two repeats before a transaction times out.
const MOST_DOUBLINGS: u32 = 2;
/// The period is halved after this long without a late record.
const CALM_IN_PATIENCES: u32 = 10;

#[derive(Default)]
pub(crate) struct Submitter {
    pub pacer: VotePacer,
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
    backoff: Backoff,
}

/// Lengthens the period of repeats while records keep being late.
#[derive(Default)]
struct Backoff {
    /// How often the period had been doubled when a record was last late.
    doublings: u32,
    last_late: Time,
}

impl Backoff {
    fn doublings_now(&self, cx: &Context) -> u32 {
        let calm = cx.now.since(self.last_late).div_duration_f32(cx.patience() * CALM_IN_PATIENCES);
        self.doublings.saturating_sub(calm as u32)
    }

    fn on_late(&mut self, cx: &Context) {
        let doublings = (self.doublings_now(cx) + 1).min(MOST_DOUBLINGS);
        *self = Backoff { doublings, last_late: cx.now };
    }

    fn period(&self, cx: &Context) -> Duration {
        cx.patience() / REPEAT_PERIODS_PER_TIMEOUT * (1 << self.doublings_now(cx))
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
        cx.every(due, self.backoff.period(cx)).then(|| std::mem::replace(through, dispatched))
    }

    /// Starts or stops the repeats after a round that ended at the slot `applied`. Only a round that
    /// was a repeat has looked at every partition.
    pub fn on_round(&mut self, applied: Slot, has_unsettled: bool, was_repeat: bool, cx: &Context) {
        if has_unsettled {
            self.next_repeat.get_or_insert(Repeat {
                due: cx.now + self.backoff.period(cx),
                through: applied,
                after: None,
            });
        } else if was_repeat && self.stale_repeats == 0 {
            self.next_repeat = None;
        }
        self.stale_repeats = self.stale_repeats.saturating_sub(was_repeat.into());
    }

    pub fn submit_fresh(&mut self, batches: Vec<Batch>, cx: &mut Context) {
        batches.into_iter().for_each(|batch| self.fresh.submit(batch, cx));
    }

    /// Lengthens the period of repeats, since a record has been slow to reach the log.
    pub fn back_off(&mut self, cx: &Context) {
        self.backoff.on_late(cx);
    }

    pub fn submit_late(&mut self, batches: Vec<Batch>, cx: &mut Context) {
        if !batches.is_empty() {
            cx.note(Note::TransactionVotesRepeated);
            self.fresh = self.repeats.advance();
            self.stays_until = cx.now + cx.patience() * STAY_IN_PATIENCES;
            self.submit_fresh(batches, cx);
        }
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
pub(crate) fn address(submissions: Vec<Submission>, cx: &Context) -> Vec<Batch> {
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

    pub fn submit(self, batch: Batch, cx: &mut Context) {
        let ticket = cx.ticket();
        cx.send(self.proxy(cx), Message::Proxy(ToProxy::Submit { ticket, batch }));
    }
}

#[cfg(test)]
mod tests;
