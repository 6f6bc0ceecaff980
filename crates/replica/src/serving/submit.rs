//! Sends the records that a replica itself puts in the log: its votes on cross-partition
//! transactions, and reports of its memory. Either may be logged late, or twice.

use gridlog_execution::budget::MAX_ROUNDS;
use gridlog_protocol::memory::MemoryReport;
use gridlog_protocol::wire::message::{Message, ToProxy};
use gridlog_protocol::wire::value::{Batch, Broadcast};
use gridlog_protocol::{Context, NodeId, Note, Role, Time, codec};

#[derive(Default)]
pub(crate) struct Submitter {
    /// The proxy for new votes: the one that took the last repeat, or the next if its link failed.
    fresh: Turn,
    /// The proxy for repeated votes. Repeats and reports each have a cursor that nothing else
    /// advances, so that their retries visit every proxy, whichever ones are dead.
    repeats: Turn,
    reports: Turn,
    /// Some votes may not have appeared in the log yet.
    votes_pending: bool,
    /// How many more repeats must find no votes before `votes_pending` can be cleared. Rounds that
    /// were in flight during a load or an import may not have seen the new partitions.
    stale_repeats: usize,
    next_repeat: Time,
}

/// A round-robin cursor over the proxies. It is offset by the node's ID, to spread the load.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turn(usize);

impl Submitter {
    /// Schedules a repeat, since a loaded or imported partition may wait for a vote that was never
    /// sent.
    pub fn on_loaded(&mut self) {
        (self.votes_pending, self.stale_repeats) = (true, MAX_ROUNDS);
    }

    /// Whether the next round should output all unconfirmed votes again.
    pub fn should_repeat(&mut self, cx: &mut Context) -> bool {
        self.votes_pending && cx.every(&mut self.next_repeat, cx.patience())
    }

    /// Handles the votes of one round, and submits them if `send` is set. If `repeated` is set,
    /// they are all the votes that are still unconfirmed.
    pub fn on_votes(&mut self, votes: Vec<Batch>, repeated: bool, send: bool, cx: &mut Context) {
        if votes.is_empty() {
            self.votes_pending &= !repeated || self.stale_repeats > 0;
            self.stale_repeats = self.stale_repeats.saturating_sub(repeated.into());
            return;
        }
        if !std::mem::replace(&mut self.votes_pending, true) {
            self.next_repeat = cx.now + cx.patience();
        }
        if repeated {
            cx.note(Note::TransactionVotesRepeated);
        }
        if send {
            let turn = if repeated { self.repeats.advance() } else { self.fresh };
            votes.into_iter().for_each(|batch| turn.submit(batch, cx));
            self.fresh = turn;
        }
    }

    /// Each report goes through the next proxy, so that retries get past any that are dead.
    pub fn report_memory(&mut self, report: &MemoryReport, cx: &mut Context) {
        cx.note(Note::MemoryReported);
        let broadcast = codec::encode(&Broadcast::Memory(&codec::encode(report))).into();
        self.reports.advance().submit(Batch { broadcast, ..Batch::default() }, cx);
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &Context) {
        if peer == self.fresh.proxy(cx) {
            self.fresh.advance();
        }
    }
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
