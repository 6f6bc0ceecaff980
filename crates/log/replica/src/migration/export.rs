//! The source's side of a migration: has chunks built, and sends them a piece at a time.

use bytes::Bytes;
use gridlog_protocol::timeouts::MIGRATION_REQUEST;
use gridlog_protocol::wire::migration::{Label, Migration, Wanted};
use gridlog_protocol::{Context, NodeId, Note, Ticket, Time};

use super::{Chunk, Task, send};
use crate::job::Job;
use crate::role::JobContext;

/// How many chunks may exist at once. Each takes memory until it has been fetched.
const MAX_EXPORTS: usize = 2;

#[derive(Default)]
pub(crate) struct Exporter {
    exports: Vec<Export>,
}

struct Export {
    id: Ticket,
    destination: NodeId,
    order: Ticket,
    /// `None` while the executor is building it.
    chunk: Option<Chunk>,
    last_asked: Time,
}

impl Exporter {
    pub fn on_order(
        &mut self,
        destination: NodeId,
        order: Ticket,
        wanted: Wanted,
        cx: &mut JobContext,
    ) {
        // A destination has one request open at a time, so its earlier chunks can be dropped.
        self.exports
            .retain(|it| it.destination != destination || it.order == order || it.chunk.is_none());
        if self.find(destination, order).is_none() && self.exports.len() < MAX_EXPORTS {
            let (id, last_asked) = (cx.ticket(), cx.now);
            self.exports.push(Export { id, destination, order, chunk: None, last_asked });
            cx.assign(Job::Migration(Task::Export { id, wanted }));
        }
        self.answer(destination, order, None, cx);
    }

    pub fn on_pull(&mut self, destination: NodeId, order: Ticket, offset: u64, cx: &mut Context) {
        self.answer(destination, order, Some(offset), cx);
    }

    /// Sends the piece at the offset that has been `pulled`, or else an empty one.
    fn answer(
        &mut self,
        destination: NodeId,
        order: Ticket,
        pulled: Option<u64>,
        cx: &mut Context,
    ) {
        let Some(index) = self.find(destination, order) else {
            return send(destination, Migration::Unable { order }, cx);
        };
        let export = &mut self.exports[index];
        export.last_asked = cx.now;
        let Some(Chunk { through, bytes, piece_bytes }) = &export.chunk else {
            return send(destination, Migration::Exporting { order }, cx);
        };
        let label = Label { id: export.id, through: *through, bytes: bytes.len() as u64 };
        let Some(offset) = pulled else {
            let empty = Migration::Piece { order, label, offset: 0, bytes: Bytes::new() };
            return send(destination, empty, cx);
        };
        if offset >= label.bytes {
            self.exports.remove(index);
            return;
        }
        let end = label.bytes.min(offset + u64::from(*piece_bytes));
        let bytes = bytes.slice(offset as usize..end as usize);
        send(destination, Migration::Piece { order, label, offset, bytes }, cx);
    }

    pub fn on_exported(&mut self, id: Ticket, chunk: Option<Chunk>, cx: &mut Context) {
        let index = self.exports.iter().position(|it| it.id == id);
        let export = self.exports.remove(index.expect("it is kept until it is packed"));
        let Export { destination, order, .. } = export;
        if chunk.is_some() {
            cx.note(Note::MigrationChunksExported);
            self.exports.push(Export { chunk, ..export });
        }
        self.answer(destination, order, None, cx);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let lifetime = MIGRATION_REQUEST.lifetime(cx.patience());
        let is_forsaken = |it: &Export| cx.now.since(it.last_asked) > lifetime;
        self.exports.retain(|it| it.chunk.is_none() || !is_forsaken(it));
    }

    fn find(&self, destination: NodeId, order: Ticket) -> Option<usize> {
        self.exports.iter().position(|it| (it.destination, it.order) == (destination, order))
    }
}
