//! Sends the records that a replica itself puts in the log: its votes on cross-partition
//! transactions ("halves"), and reports of its memory. Either may be logged late, or twice.

use gridlog_execution::budget::MAX_ROUNDS;
use gridlog_protocol::memory::MemoryReport;
use gridlog_protocol::wire::message::{Message, ToProxy};
use gridlog_protocol::wire::value::{Batch, Broadcast};
use gridlog_protocol::{Context, NodeId, Note, Role, Time, codec};

#[derive(Default)]
pub(crate) struct Submitter {
    /// Where fresh halves go: to the proxy of the last repeat, or past it if its link has failed.
    fresh: Turn,
    /// Whatever is sent until it is logged takes the proxies in a turn of its own, which nothing
    /// else moves. So it comes to every one of them, whichever are dead.
    repeats: Turn,
    reports: Turn,
    /// Some halves may not have come back through the log.
    votes_pending: bool,
    /// How many more rounds that repeat halves may have begun before the latest were added.
    stale_repeats: usize,
    next_repeat: Time,
}

/// A place in the ring of proxies. Replicas start from different ones.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turn(usize);

impl Submitter {
    /// A restored partition may be waiting for a half that was never sent.
    pub fn on_loaded(&mut self) {
        (self.votes_pending, self.stale_repeats) = (true, MAX_ROUNDS);
    }

    /// Whether the next round should give all unconfirmed halves again.
    pub fn should_repeat(&mut self, cx: &mut Context) -> bool {
        self.votes_pending && cx.every(&mut self.next_repeat, cx.patience())
    }

    /// Takes the halves of one round, which are all that are unconfirmed if it `repeated` them.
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
