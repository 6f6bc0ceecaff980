//! Flow control for answers, from a replica to the unbatchers.
//!
//! A lane can make answers faster than a link can carry them. All tenants share the link, so one
//! tenant's answers would delay the others', and then have them dropped. Each tenant therefore has
//! a window on each link: a bound on the bytes that the unbatcher has not yet confirmed. While the
//! window is full, the lanes defer that tenant's reads for that unbatcher.
//!
//! The replica asks for a [`Receipt`] behind the answers, on the same connection, and the unbatcher
//! sends it straight back. So a window also covers the kernel's buffers and a busy unbatcher.

use std::collections::BTreeMap;

use gridlog_flow::Sharing;
use gridlog_protocol::timeouts::{idle_channel_lifetime, receipt_repeat};
use gridlog_protocol::wire::message::Message;
use gridlog_protocol::wire::receipt::{Channel, Receipt};
use gridlog_protocol::{Context, NodeId, Note, Principal, Time};

/// A receipt is asked for this many times a window.
const RECEIPTS_PER_WINDOW: u64 = 4;
/// A window is this many times the configured one for a tenant that is alone, and this many times
/// smaller beside a flood.
const SHARING_FACTOR: u64 = 4;

#[derive(Default)]
pub(crate) struct Windows {
    pub sharing: Sharing,
    all: BTreeMap<Channel, Window>,
    /// The channels that are full or have lately been, and when each was last seen to be.
    congested: BTreeMap<Channel, Time>,
    next_sweep: Time,
}

/// Cumulative byte counts for one channel. Neither `confirmed` nor `asked` ever exceeds `sent`.
#[derive(Default)]
struct Window {
    sent: u64,
    asked: u64,
    confirmed: u64,
    last_used: Time,
}

impl Windows {
    /// The size of every window.
    pub fn size_bytes(&self, cx: &Context) -> u64 {
        let usual = cx.settings.answer_window_bytes;
        match self.sharing {
            Sharing::Alone => usual * SHARING_FACTOR,
            Sharing::Shared => usual,
            Sharing::Flooded => usual / SHARING_FACTOR,
        }
    }

    /// Charges answers to a channel's window. Call it after sending them, so that a request for a
    /// receipt follows the answers that it covers.
    pub fn on_sent(&mut self, channel: Channel, bytes: u64, cx: &mut Context) {
        // Clients name their own unbatchers, and answers to an unknown node use no link.
        if bytes == 0 || !cx.membership.nodes.contains_key(&channel.unbatcher) {
            return;
        }
        let (size_bytes, window) = (self.size_bytes(cx), self.all.entry(channel).or_default());
        (window.sent, window.last_used) = (window.sent + bytes, cx.now);
        if window.sent - window.asked
            >= size_bytes.min(cx.settings.answer_window_bytes) / RECEIPTS_PER_WINDOW
        {
            window.ask(channel, cx);
        }
        if window.is_full(size_bytes) {
            cx.note(Note::AnswerWindowsFilled);
            self.congested.insert(channel, cx.now);
        }
    }

    pub fn on_receipt(&mut self, unbatcher: NodeId, Receipt { principal, through_bytes }: Receipt) {
        if let Some(window) = self.all.get_mut(&Channel { principal, unbatcher }) {
            // It may be for an earlier window of the same channel, which has been forgotten.
            window.confirmed = through_bytes.clamp(window.confirmed, window.sent);
        }
    }

    pub fn is_full(&self, channel: Channel, cx: &Context) -> bool {
        self.all.get(&channel).is_some_and(|window| window.is_full(self.size_bytes(cx)))
    }

    pub fn is_congested(&self, channel: Channel) -> bool {
        self.congested.contains_key(&channel)
    }

    pub fn are_all_congested(&self, principal: Principal) -> bool {
        let from = self.all.range(Channel { principal, unbatcher: NodeId(0) }..).map(|(&it, _)| it);
        from.take_while(|it| it.principal == principal).all(|it| self.is_congested(it))
    }

    /// The channels whose windows are full, in order.
    pub fn full(&self, cx: &Context) -> impl Iterator<Item = Channel> {
        self.congested.keys().copied().filter(|&channel| self.is_full(channel, cx))
    }

    /// Asks again for the receipts of full windows, since a request may have been lost.
    pub fn poll(&mut self, cx: &mut Context) {
        let (period, size_bytes) = (receipt_repeat(cx), self.size_bytes(cx));
        if self.all.is_empty() || !cx.every(&mut self.next_sweep, period) {
            return;
        }
        self.all.retain(|_, window| cx.now.since(window.last_used) < idle_channel_lifetime(cx));
        self.congested.retain(|&channel, last_full| {
            if let Some(window) = self.all.get_mut(&channel).filter(|it| it.is_full(size_bytes)) {
                window.ask(channel, cx);
                *last_full = cx.now;
            }
            cx.now.since(*last_full) < period * 2
        });
    }
}

impl Window {
    fn is_full(&self, size_bytes: u64) -> bool {
        self.sent - self.confirmed >= size_bytes
    }

    fn ask(&mut self, Channel { principal, unbatcher }: Channel, cx: &mut Context) {
        self.asked = self.sent;
        cx.send(unbatcher, Message::AskReceipt(Receipt { principal, through_bytes: self.sent }));
    }
}
