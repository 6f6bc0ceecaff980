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
use std::time::Duration;

use gridlog_execution::budget::{Congestion, Sent};
use gridlog_protocol::wire::message::Message;
use gridlog_protocol::wire::receipt::{Channel, Receipt};
use gridlog_protocol::{Context, NodeId, Note, Time};

/// A tenant that is alone gets one configured window for each this many bytes of the replica's
/// buffer limit. By default that makes its window an eighth of the limit.
const BUFFER_BYTES_PER_WINDOW: u64 = 4 << 20;
/// A receipt is asked for this many times a window.
const RECEIPTS_PER_WINDOW: u64 = 4;
/// A request for a receipt may be lost, so it is repeated this often while the window is full.
const REPEATS_PER_PATIENCE: u32 = 2;
/// A channel is forgotten when it has carried nothing for this long.
const IDLE_LIMIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Windows {
    all: BTreeMap<Channel, Window>,
    /// When each channel that is or has lately been congested was last seen to be full.
    last_full: BTreeMap<Channel, Time>,
    /// A receipt has arrived for a channel in `last_full` since the lanes were last told of
    /// congestion.
    has_cleared: bool,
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
    /// Charges answers to a channel's window. Call it after sending them, so that a request for a
    /// receipt follows the answers that it covers.
    pub fn on_sent(&mut self, sent: Sent, is_contended: bool, cx: &mut Context) {
        let Sent { channel, window_bytes } = sent;
        // Clients name their own unbatchers, and answers to an unknown node use no link.
        if !cx.membership.nodes.contains_key(&channel.unbatcher) {
            return;
        }
        let (window, limit) = (self.all.entry(channel).or_default(), limit(is_contended, cx));
        (window.sent, window.last_used) = (window.sent + window_bytes, cx.now);
        if window.sent - window.asked >= limit / RECEIPTS_PER_WINDOW {
            window.ask(channel, cx);
        }
        if window.unconfirmed() >= limit {
            cx.note(Note::AnswerWindowsFilled);
            self.last_full.insert(channel, cx.now);
        }
    }

    pub fn on_receipt(&mut self, unbatcher: NodeId, Receipt { principal, through_bytes }: Receipt) {
        let channel = Channel { principal, unbatcher };
        if let Some(window) = self.all.get_mut(&channel) {
            // It may be for an earlier window of the same channel, which has been forgotten.
            window.confirmed = through_bytes.clamp(window.confirmed, window.sent);
            self.has_cleared |= self.last_full.contains_key(&channel);
        }
    }

    /// Whether a congested channel may have room again.
    pub fn has_cleared(&self) -> bool {
        self.has_cleared
    }

    /// The channels that are full or were recently full, for the budget of the next round.
    pub fn take_congestion(
        &mut self,
        is_contended: bool,
        cx: &Context,
    ) -> Vec<(Channel, Congestion)> {
        self.has_cleared = false;
        let (limit, mut congestion) = (limit(is_contended, cx), Vec::new());
        self.last_full.retain(|&channel, last_full| {
            if self.all.get(&channel).is_some_and(|window| window.unconfirmed() >= limit) {
                *last_full = cx.now;
                congestion.push((channel, Congestion::Full));
                return true;
            }
            let is_recent = is_contended && cx.now.since(*last_full) < cx.patience();
            congestion.extend(is_recent.then_some((channel, Congestion::Recent)));
            is_recent
        });
        congestion
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let period = cx.patience() / REPEATS_PER_PATIENCE;
        if self.all.is_empty() || !cx.every(&mut self.next_sweep, period) {
            return;
        }
        self.all.retain(|_, window| cx.now.since(window.last_used) < IDLE_LIMIT);
        for channel in self.last_full.keys() {
            if let Some(window) = self.all.get_mut(channel).filter(|it| it.unconfirmed() > 0) {
                window.ask(*channel, cx);
            }
        }
    }
}

impl Window {
    fn unconfirmed(&self) -> u64 {
        self.sent - self.confirmed
    }

    fn ask(&mut self, Channel { principal, unbatcher }: Channel, cx: &mut Context) {
        self.asked = self.sent;
        cx.send(unbatcher, Message::AskReceipt(Receipt { principal, through_bytes: self.sent }));
    }
}

/// The size of every window.
pub(crate) fn limit(is_contended: bool, cx: &Context) -> u64 {
    let windows = cx.settings.buffer_limit_bytes() as u64 / BUFFER_BYTES_PER_WINDOW;
    cx.settings.answer_window_bytes * if is_contended { 1 } else { windows.max(1) }
}
