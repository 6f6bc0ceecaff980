//! A proxy leader's payloads that get their slots only once they have reached the acceptors.
//!
//! Every later slot, and every read, waits for a slot that has been given out. So a payload that may be
//! slow to leave its proxy is *deposited* at a column. The acceptors tell the leader that they have it,
//! and that takes the place of the ask. It costs one crossing more, and from then on the slot needs
//! nothing of the proxy. A full link or a stall here thus delays only this proxy's own batches.

use std::collections::VecDeque;
use std::time::Duration;

use super::columns::Columns;
use crate::timeouts::{rendezvous_lifetime, request_resend};
use crate::{Context, Mark, Ticket, Time};

/// So many may wait for their slots at once. One can then be on the link while the last gets its slot.
const MAX_OPEN: usize = 4;
/// A payload that has arrived is given up once the leader has pinged so often and not granted it.
const PINGS_IN_VAIN: u32 = 2;
/// The mean wait is over about so many deposits.
const MEMORY: u32 = 8;

#[derive(Default)]
pub(super) struct Deposits {
    /// Those that wait for their slots, oldest first. Their batches go in no other payload meanwhile.
    open: VecDeque<Deposit>,
    /// How long one has lately waited for its slot.
    mean_wait: Duration,
    /// Until then the proxy asks for its slots itself, since the acceptors' reports did not get one.
    suspended_until: Time,
}

struct Deposit {
    ticket: Ticket,
    column: usize,
    bytes: usize,
    sent: Time,
    /// Behind its copies.
    mark: Mark,
    /// How often the leader has pinged since it was known to have reached a write quorum.
    pings: Option<u32>,
}

/// Why the open deposits have been given up.
#[derive(PartialEq)]
pub(super) enum Lapse {
    /// Another column would be quicker.
    SlowColumn,
    /// The leader is silent, or has not heard from the acceptors.
    NoGrant,
}

impl Deposits {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.open.len() >= MAX_OPEN
    }

    pub fn is_suspended(&self, cx: &Context) -> bool {
        cx.now < self.suspended_until
    }

    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.open.iter().any(|it| it.ticket == ticket)
    }

    /// The column and the size of each.
    pub fn loads(&self) -> impl Iterator<Item = (usize, usize)> {
        self.open.iter().map(|it| (it.column, it.bytes))
    }

    /// Whether the last has its slot, or has waited for as long as that usually takes.
    pub fn is_next_due(&self, cx: &mut Context) -> bool {
        self.open.back().is_none_or(|last| cx.due(last.sent + self.mean_wait))
    }

    /// Call this once the payload has been sent.
    pub fn on_sent(&mut self, ticket: Ticket, column: usize, bytes: usize, cx: &mut Context) {
        let (sent, mark) = (cx.now, cx.mark());
        self.open.push_back(Deposit { ticket, column, bytes, sent, mark, pings: None });
    }

    /// Returns how long the deposit has waited, and its size, if it was open.
    pub fn on_grant(&mut self, ticket: Ticket, cx: &Context) -> Option<(Duration, usize)> {
        let index = self.open.iter().position(|it| it.ticket == ticket)?;
        let Deposit { sent, bytes, .. } = self.open.remove(index)?;
        let wait = cx.now.since(sent);
        self.mean_wait = (self.mean_wait * (MEMORY - 1) + wait.min(request_resend(cx))) / MEMORY;
        Some((wait, bytes))
    }

    pub fn on_leaders_ping(&mut self) {
        self.open.iter_mut().flat_map(|it| &mut it.pings).for_each(|pings| *pings += 1);
    }

    /// Frees their batches for other payloads. A deposit may still get its slot, and is then logged twice.
    pub fn give_up(&mut self) {
        self.open.clear();
    }

    /// Gives all up if the oldest will probably get no slot. While it is only on its way, or the leader
    /// has stalled, a second copy would be no quicker.
    pub fn poll(&mut self, columns: &Columns, cx: &mut Context) -> Option<Lapse> {
        let oldest = self.open.front_mut()?;
        if !cx.due(oldest.sent + request_resend(cx)) {
            return None;
        }
        let membership = cx.membership.clone();
        let column = membership.grid.columns[oldest.column].iter();
        if column.filter(|&&it| cx.has_passed(it, oldest.mark)).count()
            >= membership.grid.write_quorum
        {
            oldest.pings.get_or_insert(0);
        }
        let lapse = if oldest.pings >= Some(PINGS_IN_VAIN) {
            self.suspended_until = cx.now + rendezvous_lifetime(cx);
            Lapse::NoGrant
        } else if cx.due(oldest.sent + rendezvous_lifetime(cx) / 2) {
            Lapse::NoGrant
        } else if oldest.pings.is_none() && !columns.is_fit(oldest.column, cx) {
            Lapse::SlowColumn
        } else {
            return None;
        };
        self.give_up();
        Some(lapse)
    }
}
