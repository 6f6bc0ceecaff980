//! The payloads that proxy leaders have [deposited](crate::wire::message::ToAcceptor::Deposit) at the
//! acceptors. Each gets a slot once a write quorum has it, so no slot waits for a proxy or for its link.
//!
//! No vote depends on this count. A wrong one gives out a slot that its proxy must relay, or a hole.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use super::term::Ask;
use crate::timeouts::rendezvous_lifetime;
use crate::wire::assignment::PayloadId;
use crate::{Context, NodeId, Time};

/// Invariant: a payload joins `ready` at most once while it is in `holders`.
#[derive(Default)]
pub(super) struct Deposits {
    holders: BTreeMap<PayloadId, SmallVec<[NodeId; 4]>>,
    /// The keys of `holders`, each with the time of its first report, oldest first.
    reported: VecDeque<(Time, PayloadId)>,
    /// Those that wait for a slot, each with its column and the time at which it had a quorum.
    ready: VecDeque<(Time, PayloadId, usize)>,
}

impl Deposits {
    pub fn on_deposited(&mut self, acceptor: NodeId, payload: PayloadId, cx: &Context) {
        let is_stale = |(at, _): &mut (Time, _)| cx.now.since(*at) > rendezvous_lifetime(cx);
        while let Some((_, stale)) = self.reported.pop_front_if(is_stale) {
            self.holders.remove(&stale);
        }
        let grid = &cx.membership.grid;
        let Some(column) = grid.column_of(acceptor) else { return };
        let holders = self.holders.entry(payload).or_insert_with(|| {
            self.reported.push_back((cx.now, payload));
            SmallVec::new()
        });
        if holders.contains(&acceptor) || grid.is_write_quorum(|it| holders.contains(&it)) {
            return;
        }
        holders.push(acceptor);
        if grid.is_write_quorum(|it| holders.contains(&it)) {
            self.ready.push_back((cx.now, payload, column));
        }
    }

    /// Gives no slot to those that have a quorum now, since their `proxies` will send the batches again.
    pub fn abandon(&mut self, proxies: impl Fn(NodeId) -> bool) {
        self.ready.retain(|(_, payload, _)| !proxies(payload.proxy));
    }

    /// The next that should get a slot, and its proxy. One that its acceptors may soon forget gets none.
    pub fn pop(&mut self, cx: &Context) -> Option<(NodeId, Ask)> {
        let mut ready = std::iter::from_fn(|| self.ready.pop_front());
        let (_, PayloadId { proxy, ticket }, column) =
            ready.find(|&(at, ..)| cx.now.since(at) < rendezvous_lifetime(cx) / 2)?;
        Some((proxy, Ask { ticket, column: Some(column), is_deposited: true }))
    }
}
