//! What the replicas run: one register. A write sets it, and is answered with its own bytes.

use gridlog_protocol::frontend::Response;
use gridlog_protocol::message::Replies;
use gridlog_protocol::record::Record;
use gridlog_protocol::replica::{Answer, Event, Job, Loaded, Outcome, Round};
use gridlog_protocol::value::{Placed, Query, ReplyTo, Value};
use gridlog_protocol::{NodeId, codec};

#[derive(Default)]
pub struct Register {
    /// Every slot applied, from the first.
    pub log: Vec<Value>,
    contents: Vec<u8>,
}

impl Register {
    pub fn run(&mut self, job: Job, me: NodeId) -> Option<Event> {
        match job {
            Job::Load => {
                *self = Register::default();
                Some(Event::Loaded(Loaded::default()))
            }
            Job::Run(round) => Some(Event::Ran(self.run_round(&round, me))),
            Job::Answer { to, ticket, .. } => {
                Some(Event::Answered { to, ticket, answer: Answer::Unable })
            }
            _ => None,
        }
    }

    fn run_round(&mut self, round: &Round, me: NodeId) -> Outcome {
        let mut outcome = Outcome::default();
        for (_, value) in &round.slots {
            for (responder, Placed { command, .. }) in commands(value) {
                self.contents = command.bytes.to_vec();
                outcome.replies.extend((responder == me).then(|| self.reply(command.reply_to)));
            }
            self.log.push(value.clone());
        }
        let queries = round.reads.iter().flat_map(|(_, queries)| codec::decode_each(queries));
        for Query { reply_to, .. } in queries.map(Result::unwrap) {
            outcome.replies.push(self.reply(reply_to));
        }
        outcome
    }

    fn reply(&self, ReplyTo { unbatcher, conn, tag }: ReplyTo) -> (NodeId, Replies) {
        let bytes = codec::encode(&Response::Result { tag, result: &self.contents });
        (unbatcher, Replies { runs: vec![(conn, bytes.len() as u32)], bytes: bytes.into() })
    }
}

/// The writes in a value, as text.
pub fn writes(value: &Value) -> Vec<String> {
    commands(value)
        .map(|(_, placed)| String::from_utf8_lossy(placed.command.bytes).into())
        .collect()
}

fn commands(value: &Value) -> impl Iterator<Item = (NodeId, Placed<'_>)> {
    value.batches().iter().flat_map(|batch| &batch.slices).flat_map(|slice| {
        Record::commands(Record::each(&slice.commands)).map(|placed| (slice.responder, placed))
    })
}
