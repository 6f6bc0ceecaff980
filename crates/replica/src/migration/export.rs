//! Packing parcels for other replicas, and handing them out a piece at a time.

use gridlog_protocol::wire::migration::{Freight, Label, Wanted};
use gridlog_protocol::{Context, NodeId, Note, Ticket, Time};

use super::{Parcel, Task, send};
use crate::job::Job;
use crate::role::JobContext;

/// Each takes memory until it has been fetched.
const MAX_CONSIGNMENTS: usize = 2;

#[derive(Default)]
pub(crate) struct Exporter {
    consignments: Vec<Consignment>,
}

struct Consignment {
    id: Ticket,
    customer: NodeId,
    order: Ticket,
    /// `None` while it is being packed.
    parcel: Option<Parcel>,
    last_asked: Time,
}

impl Exporter {
    pub fn on_order(
        &mut self,
        customer: NodeId,
        order: Ticket,
        wanted: Wanted,
        cx: &mut JobContext,
    ) {
        // A replica has one order out at a time.
        self.consignments
            .retain(|it| it.customer != customer || it.order == order || it.parcel.is_none());
        if self.find(customer, order).is_none() && self.consignments.len() < MAX_CONSIGNMENTS {
            let (id, last_asked) = (cx.ticket(), cx.now);
            self.consignments.push(Consignment { id, customer, order, parcel: None, last_asked });
            cx.assign(Job::Freight(Task::Pack { id, wanted }));
        }
        self.on_pull(customer, order, 0, cx);
    }

    pub fn on_pull(&mut self, customer: NodeId, order: Ticket, offset: u64, cx: &mut Context) {
        let Some(index) = self.find(customer, order) else {
            return send(customer, Freight::Unable { order }, cx);
        };
        let consignment = &mut self.consignments[index];
        consignment.last_asked = cx.now;
        let Some(Parcel { through, bytes, piece_bytes }) = &consignment.parcel else {
            return send(customer, Freight::Packing { order }, cx);
        };
        let label = Label { id: consignment.id, through: *through, bytes: bytes.len() as u64 };
        if offset >= label.bytes {
            self.consignments.remove(index);
            return;
        }
        let end = label.bytes.min(offset + u64::from(*piece_bytes));
        let bytes = bytes.slice(offset as usize..end as usize);
        send(customer, Freight::Piece { order, label, offset, bytes }, cx);
    }

    pub fn on_packed(&mut self, id: Ticket, parcel: Option<Parcel>, cx: &mut Context) {
        let index = self.consignments.iter().position(|it| it.id == id);
        let consignment = self.consignments.remove(index.expect("it is kept until it is packed"));
        let Consignment { customer, order, .. } = consignment;
        if parcel.is_some() {
            cx.note(Note::ParcelsPacked);
            self.consignments.push(Consignment { parcel, ..consignment });
        }
        self.on_pull(customer, order, 0, cx);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let is_forsaken = |it: &Consignment| cx.now.since(it.last_asked) > cx.patience() * 20;
        self.consignments.retain(|it| it.parcel.is_none() || !is_forsaken(it));
    }

    fn find(&self, customer: NodeId, order: Ticket) -> Option<usize> {
        self.consignments.iter().position(|it| (it.customer, it.order) == (customer, order))
    }
}
