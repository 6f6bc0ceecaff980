//! Fetches the votes that a new leader must propose again.

use std::collections::BTreeMap;

use crate::peers::{Delay, Pool};
use crate::survey::fetch_whole;
use crate::wire::message::Message;
use crate::{Ballot, Context, Mark, NodeId, Role, Slot, Ticket, Time, timeouts};

/// A vote that is being fetched, to be proposed again in `ballot`.
pub(super) struct Recovery {
    pub ballot: Ballot,
    pub voted: Ballot,
    pub ticket: Ticket,
    holder: NodeId,
    resend: Time,
    /// The answer may be large, so an acceptor is asked again only once its mark has passed.
    asked: BTreeMap<NodeId, Mark>,
}

impl Recovery {
    pub fn new(ballot: Ballot, voted: Ballot, holder: NodeId, cx: &mut Context) -> Recovery {
        let (ticket, resend, asked) = (cx.ticket(), cx.now, BTreeMap::new());
        Recovery { ballot, voted, ticket, holder, resend, asked }
    }

    pub fn poll(&mut self, slot: Slot, acceptors: &Pool, cx: &mut Context) {
        if !cx.every(&mut self.resend, timeouts::request_resend(cx)) {
            return;
        }
        // The leader chose a holder that it can hear. Others may have the same vote.
        let is_prompt = acceptors.is_fit(self.holder, cx);
        let membership = cx.membership.clone();
        for to in membership.grid.acceptors().filter(|&it| it == self.holder || !is_prompt) {
            if self.asked.get(&to).is_none_or(|&mark| cx.has_passed(to, mark)) {
                let fetch = fetch_whole((Role::Proxy, self.ticket), vec![slot], to == self.holder);
                cx.send(to, Message::Acceptor(fetch));
                self.asked.insert(to, cx.mark());
            }
        }
    }

    /// Whether the holder is there to answer.
    pub fn is_in_hand(&self, acceptors: &Pool, cx: &Context) -> bool {
        acceptors.is_fit(self.holder, cx) || self.is_in_transit(acceptors, cx)
    }

    /// Whether the answer may be crossing a slow link.
    pub fn is_in_transit(&self, acceptors: &Pool, cx: &Context) -> bool {
        cx.lags(self.holder) && acceptors.delay(self.holder, cx) != Delay::Down
    }
}
