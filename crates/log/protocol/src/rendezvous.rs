//! Where a payload and its assignment meet. They come from different nodes, in either order, and
//! either may never come.
//!
//! Nothing here is durable or visible, and forgetting any of it is like losing a message: the proxy
//! leader sends an acceptor the whole proposal, and a replica fetches the slot.

use std::collections::BTreeMap;

use crate::timeouts::rendezvous_lifetime;
use crate::wire::assignment::{Assignment, PayloadId};
use crate::wire::value::Batch;
use crate::wire::vote::Vote;
use crate::{Context, NodeId, Note, Time};

/// About what an entry takes, apart from its batches.
const ENTRY_BYTES: usize = 256;

/// Invariant: `bytes` is the size of all that is `waiting`.
#[derive(Default)]
pub(crate) struct Rendezvous {
    waiting: BTreeMap<PayloadId, (Time, Part)>,
    bytes: usize,
    next_sweep: Time,
}

enum Part {
    Payload(Vec<Batch>),
    Assignment(Assignment),
}

impl Rendezvous {
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// Returns the proposal, if the payload's assignment was waiting.
    pub fn on_payload(
        &mut self,
        id: PayloadId,
        batches: Vec<Batch>,
        limit_bytes: usize,
        cx: &Context,
    ) -> Option<(Assignment, Vote)> {
        if let Some(Part::Assignment(assignment)) = self.take(id) {
            return Some((assignment, assignment.with_payload(batches)));
        }
        self.keep(id, Part::Payload(batches), limit_bytes, cx);
        None
    }

    /// Returns the proposal, if the assigned payload was waiting.
    pub fn on_assignment(
        &mut self,
        assignment: Assignment,
        limit_bytes: usize,
        cx: &Context,
    ) -> Option<Vote> {
        if let Some(Part::Payload(batches)) = self.take(assignment.payload) {
            return Some(assignment.with_payload(batches));
        }
        self.keep(assignment.payload, Part::Assignment(assignment), limit_bytes, cx);
        None
    }

    /// When the payload came, if it is waiting for its assignment.
    pub fn arrival_of(&self, id: PayloadId) -> Option<Time> {
        let waiting = self.waiting.get(&id).filter(|(_, it)| matches!(it, Part::Payload(_)));
        waiting.map(|&(since, _)| since)
    }

    /// The proxy of each payload that is waiting for its assignment, in order and with repeats.
    pub fn proxies_of_payloads(&self) -> impl Iterator<Item = NodeId> {
        let payloads = self.waiting.iter().filter(|(_, (_, it))| matches!(it, Part::Payload(_)));
        payloads.map(|(id, _)| id.proxy)
    }

    /// Drops what has waited too long, such as the payloads of a proxy that died before it asked.
    pub fn poll(&mut self, cx: &mut Context) {
        let lifetime = rendezvous_lifetime(cx);
        if self.waiting.is_empty() || !cx.every(&mut self.next_sweep, lifetime / 2) {
            return;
        }
        let now = cx.now;
        let expired = self.waiting.extract_if(.., |_, (since, _)| now.since(*since) > lifetime);
        for (_, (_, part)) in expired {
            self.bytes -= part.size_bytes();
            cx.note_many(Note::PayloadsExpired, u64::from(matches!(part, Part::Payload(_))));
        }
    }

    fn take(&mut self, id: PayloadId) -> Option<Part> {
        let (_, part) = self.waiting.remove(&id)?;
        self.bytes -= part.size_bytes();
        Some(part)
    }

    fn keep(&mut self, id: PayloadId, part: Part, limit_bytes: usize, cx: &Context) {
        if self.bytes + part.size_bytes() <= limit_bytes {
            self.bytes += part.size_bytes();
            self.waiting.insert(id, (cx.now, part));
        }
    }
}

impl Part {
    fn size_bytes(&self) -> usize {
        match self {
            Part::Payload(batches) => {
                ENTRY_BYTES + batches.iter().map(Batch::size_bytes).sum::<usize>()
            }
            Part::Assignment(_) => ENTRY_BYTES,
        }
    }
}
