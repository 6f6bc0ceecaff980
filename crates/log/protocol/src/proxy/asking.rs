//! How a proxy leader gets a slot for its next payload, and how soon it may get another.
//!
//! | The payload | Leaves | So the slot waits for the proxy |
//! | --- | --- | --- |
//! | Is small, and no host stalls | With the ask, on the [short path](super::short_path) | Hardly at all |
//! | Is any other that the window has room for | First, as a [deposit](super::deposits) | Not at all |
//! | Meets a fault | Once it has the slot, on the relayed path | Until it is chosen |

use super::deposits::Lapse;
use super::short_path::SentAhead;
use super::{Proxy, Submission};
use crate::timeouts::{rendezvous_lifetime, request_resend};
use crate::wire::message::{Message, ToAcceptor, ToLeader, ToReplica};
use crate::wire::value::Batch;
use crate::{Context, LogFormat, Note, Ticket};

const MAX_OPEN_ASKS: usize = 64;
const MAX_ASKED_BYTES: usize = 16 << 20;
/// In a large cluster a proxy pauses for no more active proxies than this, since relays merge their slots.
const MOST_COUNTED_PROXIES: usize = 7;
/// More than this spends its time on the wire, and not in crossings, so an ask would overtake it by far.
const MOST_QUANTA_BESIDE_AN_ASK: usize = 3;

impl Proxy {
    pub(super) fn ask(&mut self, cx: &mut Context) {
        let is_ready = self.pace.is_ready(cx)
            || self.has_transaction_votes && self.pace.is_ready_for_urgent(cx);
        if !is_ready
            || self.must_wait_for_deposits(cx)
            || self.ask_again.is_some_and(|at| !cx.due(at))
        {
            return;
        }
        if self.repeat_ask(cx) {
            return;
        }
        let ticket = cx.ticket();
        // Without a leader that is known to answer, a payload would go out again with every ask.
        let leader = self.leader.filter(|_| self.ask_again.is_none());
        let sent_ahead = leader.and_then(|_| self.send_ahead(ticket, cx));
        if !self.deposits.is_open(ticket) {
            // The leader takes an ask to mean that the deposits before it have been given up.
            if !self.deposits.is_empty() {
                return;
            }
            let column = sent_ahead.as_ref().and_then(SentAhead::column);
            match leader {
                Some(leader) => cx.send(leader, Message::Leader(ToLeader::Ask { ticket, column })),
                None => cx.tell_leaders(ToLeader::Ask { ticket, column }),
            }
            self.asked = Some(cx.now);
            self.grant_waits.on_ask(cx);
            cx.every(self.ask_again.insert(cx.now), request_resend(cx));
        }
        self.forget_old_asks();
        let bytes = size_bytes(&sent_ahead);
        self.asks.push_back((ticket, sent_ahead));
        self.has_transaction_votes = false;
        self.pause_after(bytes, cx);
    }

    /// Asks that are never granted would otherwise keep their payloads for good.
    fn forget_old_asks(&mut self) {
        let mut bytes: usize = self.asks.iter().map(|(_, sent)| size_bytes(sent)).sum();
        while (self.asks.len() >= MAX_OPEN_ASKS || bytes > MAX_ASKED_BYTES)
            && let Some((_, sent)) =
                self.asks.pop_front_if(|(ticket, _)| !self.deposits.is_open(*ticket))
        {
            bytes -= size_bytes(&sent);
        }
    }

    fn pause_after(&mut self, bytes: usize, cx: &mut Context) {
        self.pace.spend(
            2 + 2 * cx.membership.grid.rows() + self.fan_out,
            self.columns.pool.round_trip(),
            cx,
        );
        self.pace.spend_bytes(bytes, cx);
        self.pace.stagger(cx);
        // Every replica gets, and acknowledges, the slots of every active proxy.
        let most = if cx.has_many_members() { MOST_COUNTED_PROXIES } else { usize::MAX };
        self.pace.spend_on_fan_in(2 * self.activity.active_count().min(most), cx);
        // On slow disks, the rounds that it may have would otherwise all begin at once.
        self.pace.pause_for(self.light_round(cx) * 2 / self.most_rounds(cx) as u32, cx);
    }

    /// Each slot costs every replica four messages. So where crossings are slow, deposits follow each other
    /// no faster than asks would, unless a whole slot is waiting. This is no part of the `pace`, since the
    /// window follows that, and would grow with its own queue.
    fn must_wait_for_deposits(&self, cx: &mut Context) -> bool {
        let unsent = self.unsent().map(Submission::size_bytes);
        self.deposits.is_full()
            || !self.deposits.is_next_due(cx) && unsent.sum::<usize>() < self.full_slot_bytes(cx)
    }

    /// Sends what the ask with this `ticket` is for to a column and to the replicas, if that is
    /// worth while. All of it is here before the ask, so none of it is later than the slot's stamp.
    fn send_ahead(&mut self, ticket: Ticket, cx: &mut Context) -> Option<SentAhead> {
        // Plain MultiPaxos has its leader, proxy and answering replica in one process.
        if !cx.settings.short_path || cx.membership.plain || cx.log.is_none() {
            return None;
        }
        let bytes = self.submissions_for(ticket, cx).map(Submission::size_bytes).sum();
        let is_deposit = self.should_deposit(bytes, cx);
        let is_too_large = !is_deposit && bytes > most_bytes_beside_an_ask(cx);
        // On a link that has not shown that it is quick enough, the assignment could expire first.
        if is_too_large || bytes > self.window_bytes(cx) || self.columns.are_lagging(cx) {
            return None;
        }
        let SentAhead { batches, orders, .. } = self.payload_for(ticket, cx).packed(cx);
        self.count_loads();
        let column = self.columns.next(None, cx);
        let for_replicas = ToReplica::Payload { ticket, batches: batches.clone() };
        if is_deposit {
            // The replicas go first, so that their parts have left once the acceptors have theirs.
            self.fan_out = cx.tell_replicas(&for_replicas);
            tell_column(column, ToAcceptor::Deposit { ticket, batches: batches.clone() }, cx);
            cx.note(Note::PayloadsDeposited);
            self.deposits.on_sent(ticket, column, bytes, cx);
            self.columns.pool.touch(cx);
            let deposited = self.queue.iter_mut().filter(|it| orders.contains(&it.order));
            deposited.for_each(|it| it.deposit = Some(ticket));
        } else {
            tell_column(column, ToAcceptor::Payload { ticket, batches: batches.clone() }, cx);
            self.fan_out = cx.tell_replicas(&for_replicas);
        }
        Some(SentAhead { batches, orders, route: Some((column, self.columns.path_to(column))) })
    }

    /// Whether a payload of this size may be slow to leave, because of the bytes before it or a stall.
    fn should_deposit(&self, bytes: usize, cx: &Context) -> bool {
        let may_be_slow = !self.deposits.is_empty()
            || self.bytes_in_flight() + bytes > most_bytes_beside_an_ask(cx)
            || !self.columns.pool.stall_time(cx).is_zero();
        may_be_slow && cx.membership.format >= LogFormat::V6 && !self.deposits.is_suspended(cx)
    }

    pub(super) fn poll_deposits(&mut self, cx: &mut Context) {
        let Some(lapse) = self.deposits.poll(&self.columns, cx) else { return };
        cx.note(Note::DepositsLapsed);
        if lapse == Lapse::NoGrant {
            (self.ask_again, self.asked) = (Some(cx.now), None);
        }
    }

    /// Sends the last ask again, if the leader has been silent since and its payload still waits at the
    /// acceptors, and says whether it has. A leader that was only stalled would answer a new ask instead, on
    /// the relayed path. But one that is running may have answered already, and ignores a ticket that it knows.
    fn repeat_ask(&mut self, cx: &mut Context) -> bool {
        let is_waiting =
            self.asked.is_some_and(|at| cx.now.since(at) < rendezvous_lifetime(cx) / 2);
        let (Some((ticket, Some(sent))), Some(next), true) =
            (self.asks.back(), &mut self.ask_again, is_waiting)
        else {
            return false;
        };
        cx.tell_leaders(ToLeader::Ask { ticket: *ticket, column: sent.column() });
        cx.every(next, request_resend(cx))
    }
}

fn size_bytes(sent_ahead: &Option<SentAhead>) -> usize {
    sent_ahead.iter().flat_map(|it| &it.batches).map(Batch::size_bytes).sum()
}

fn tell_column(column: usize, payload: ToAcceptor, cx: &mut Context) {
    for &acceptor in &cx.membership.clone().grid.columns[column] {
        cx.send(acceptor, Message::Acceptor(payload.clone()));
    }
}

fn most_bytes_beside_an_ask(cx: &Context) -> usize {
    cx.settings.quantum_bytes() * MOST_QUANTA_BESIDE_AN_ASK
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::two_proxies;

    #[test]
    fn payloads_that_never_get_a_slot_take_bounded_memory() {
        let mut proxy = Proxy::new(&two_proxies());
        let batch = Batch { broadcast: vec![0; 4 << 20].into(), ..Batch::default() };
        for ticket in (0..100).map(Ticket) {
            proxy.forget_old_asks();
            let sent = SentAhead { batches: vec![batch.clone()], orders: Vec::new(), route: None };
            proxy.asks.push_back((ticket, Some(sent)));
        }
        assert_eq!(Vec::from_iter(proxy.asks.iter().map(|it| it.0.0)), [96, 97, 98, 99]);
    }
}
