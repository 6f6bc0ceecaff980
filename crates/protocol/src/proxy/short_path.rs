//! The proxy leader's part in the short path: it sends a payload out while it asks for the slot.
//!
//! The leader then assigns the slot at the acceptors, and they announce their votes to the replicas,
//! so the write does not come back through the proxy. The proxy still counts the votes, to tell the
//! leader and the batchers, and it relays the whole value if they are late.

use super::{Proxy, Submission};
use crate::wire::message::{Message, ToAcceptor, ToReplica};
use crate::wire::value::Batch;
use crate::{Context, Ticket};

/// A larger payload spends its time on the wire, and not in crossings. Its votes would overtake it,
/// and replicas would fetch what is already on its way to them.
const MAX_PAYLOAD_BYTES: usize = 256 << 10;

/// A payload that has gone out under the ticket of an ask. That ticket can never carry another.
pub(super) struct SentAhead {
    pub batches: Vec<Batch>,
    /// The `order` of each submission in it. They stay queued until they have a slot.
    pub orders: Vec<Ticket>,
    /// The column that has it, unless the membership has changed since.
    pub column: Option<usize>,
}

impl Proxy {
    /// Sends what the ask with this `ticket` is for to a column and to the replicas, if that is
    /// worth while. All of it is here before the ask, so none of it is later than the slot's stamp.
    pub(super) fn send_ahead(&mut self, ticket: Ticket, cx: &mut Context) -> Option<SentAhead> {
        // Plain MultiPaxos has its leader, proxy and answering replica in one process.
        if !cx.settings.short_path || cx.membership.plain || cx.log.is_none() {
            return None;
        }
        let payload = self.queue.range(..self.count_for(ticket));
        if payload.clone().map(Submission::size_bytes).sum::<usize>() > MAX_PAYLOAD_BYTES {
            return None;
        }
        let (orders, batches): (_, Vec<_>) = payload.map(|it| (it.order, it.batch.clone())).unzip();
        let column = self.columns.next(None, cx);
        for &acceptor in &cx.membership.clone().grid.columns[column] {
            let batches = batches.clone();
            cx.send(acceptor, Message::Acceptor(ToAcceptor::Payload { ticket, batches }));
        }
        for (&shard, replicas) in &self.shards {
            let batches = batches.iter().map(|batch| batch.for_shard(shard)).collect();
            let payload = Message::Replica(ToReplica::Payload { ticket, batches });
            replicas.iter().for_each(|&replica| cx.send(replica, payload.clone()));
        }
        Some(SentAhead { batches, orders, column: Some(column) })
    }
}
