//! What a lane has to say.

use std::mem::take;

use gridlog_protocol::frontend::{Refusal, Response};
use gridlog_protocol::message::Replies;
use gridlog_protocol::status::Mark;
use gridlog_protocol::value::{Batch, ReplyTo};
use gridlog_protocol::{ConnId, NodeId, codec};
use indexmap::IndexMap;

use crate::Hasher;
use crate::held::Arrival;

/// A message is closed once it is this large.
const MESSAGE_BYTES: usize = 512 << 10;

/// Collects over any number of calls, so that replies share messages. Keep one and reuse it.
#[derive(Debug, Default)]
pub struct Output {
    open: IndexMap<NodeId, Draft, Hasher>,
    closed: Vec<(NodeId, Replies)>,
    pub(crate) halves: Halves,
    pub(crate) marks: Vec<Mark>,
}

#[derive(Debug, Default)]
struct Draft {
    runs: Vec<(ConnId, u32)>,
    bytes: Vec<u8>,
}

/// Encoded halves, packed into batches of bounded size.
#[derive(Debug, Default)]
pub(crate) struct Halves(Vec<Vec<u8>>);

/// Where a slot's answers go.
pub(crate) struct Sink<'a> {
    /// `None` during a replay, when nobody is listening.
    pub me: Option<NodeId>,
    pub out: &'a mut Output,
    /// Room for a state machine to write one result in.
    pub scratch: &'a mut Vec<u8>,
}

impl Output {
    /// The replies, each with the unbatcher to send it to.
    pub fn take_replies(&mut self) -> Vec<(NodeId, Replies)> {
        let open = self.open.drain(..).filter(|(_, draft)| !draft.runs.is_empty());
        self.closed.extend(open.map(|(unbatcher, draft)| (unbatcher, draft.close())));
        take(&mut self.closed)
    }

    /// Batches of halves, to submit to a proxy at once: partitions are held until they are logged.
    pub fn take_halves(&mut self) -> Vec<Batch> {
        take(&mut self.halves).into_batches()
    }

    /// This lane's part of each mark. A replica's `state` is the wrapping sum over its lanes.
    pub fn take_marks(&mut self) -> Vec<Mark> {
        take(&mut self.marks)
    }

    #[inline]
    pub(crate) fn answer(&mut self, to: ReplyTo, outcome: Result<&[u8], Refusal>) {
        match outcome {
            Ok(result) => self.respond(to, &Response::Result { tag: to.tag, result }),
            Err(why) => self.respond(to, &Response::Refused { tag: to.tag, why }),
        }
    }

    pub(crate) fn respond(&mut self, to: ReplyTo, response: &Response<'_>) {
        let draft = self.open.entry(to.unbatcher).or_default();
        let start = draft.bytes.len();
        codec::append(response, &mut draft.bytes);
        let length = (draft.bytes.len() - start) as u32;
        match draft.runs.last_mut() {
            Some((conn, run)) if *conn == to.conn => *run += length,
            _ => draft.runs.push((to.conn, length)),
        }
        if draft.bytes.len() >= MESSAGE_BYTES {
            self.closed.push((to.unbatcher, take(draft).close()));
        }
    }
}

impl Draft {
    fn close(self) -> Replies {
        Replies { runs: self.runs, bytes: self.bytes.into() }
    }
}

impl Halves {
    pub fn push(&mut self, half: &[u8]) {
        match self.0.last_mut() {
            Some(records) if records.len() < MESSAGE_BYTES => records.extend_from_slice(half),
            _ => self.0.push(half.to_vec()),
        }
    }

    pub fn into_batches(self) -> Vec<Batch> {
        let batch = |records: Vec<u8>| Batch { common: records.into(), ..Batch::default() };
        self.0.into_iter().map(batch).collect()
    }
}

impl Sink<'_> {
    pub fn speaks_for(&self, responder: NodeId) -> bool {
        self.me == Some(responder)
    }

    #[inline]
    pub fn answer(&mut self, arrival: &Arrival, outcome: Result<&[u8], Refusal>) {
        if self.speaks_for(arrival.responder) {
            self.out.answer(arrival.reply_to, outcome);
        }
    }

    pub fn refuse(&mut self, responder: NodeId, to: ReplyTo, why: Refusal) {
        if self.speaks_for(responder) {
            self.out.answer(to, Err(why));
        }
    }

    /// Every replica submits every half, so that a dead one does not lengthen a hold.
    pub fn submit(&mut self, half: &[u8]) {
        if self.me.is_some() {
            self.out.halves.push(half);
        }
    }
}
