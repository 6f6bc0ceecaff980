//! What the replicas run: one register. A write sets it, and is answered with its own bytes.

use gridlog_protocol::wire::catch_up::Answer;
use gridlog_protocol::wire::catch_up::Question::{After, QuickestAfter, Rebuild};
use gridlog_protocol::wire::frontend::Response;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::record::Record;
use gridlog_protocol::wire::value::{Body, Placed, Query, ReplyTo, Value};
use gridlog_protocol::{LogId, NodeId, ShardId, Slot, codec};
use gridlog_replica::{Event, Job, Loaded, Outcome, Round};

#[derive(Default)]
pub struct Register {
    /// Every slot applied, from the first.
    pub log: Vec<Value>,
    contents: Vec<u8>,
    /// Whether a restart finds all that was applied. Otherwise it finds an empty disk.
    pub is_durable: bool,
}

impl Register {
    pub fn run(&mut self, job: Job, me: NodeId) -> Option<Event> {
        match job {
            Job::Unload => Some(Event::Unloaded),
            Job::Load if self.is_durable => {
                let log = self.log.first().and_then(|value| LogId::beginning_with(value.stamp));
                let slot = Slot(self.log.len() as u64);
                Some(Event::Loaded(Loaded { slot, log, ..Loaded::default() }))
            }
            Job::Wipe | Job::WipeSnapshots | Job::Plan { .. } if self.is_durable => {
                panic!("the replica gave up its disk")
            }
            Job::Load => {
                *self = Register::default();
                Some(Event::Loaded(Loaded::default()))
            }
            Job::Run(round) => Some(Event::Ran(self.run_round(&round, me))),
            Job::Answer {
                to,
                ticket,
                question: After(after) | QuickestAfter(after) | Rebuild { after, .. },
            } if self.is_durable => {
                let values = self.log.iter().skip(after.0 as usize).cloned().collect();
                let answer = Answer::Slots { values, more: false };
                Some(Event::Answered { to, ticket, answer })
            }
            Job::Answer { to, ticket, .. } => {
                Some(Event::Answered { to, ticket, answer: Answer::Unable })
            }
            _ => None,
        }
    }

    fn run_round(&mut self, round: &Round, me: NodeId) -> Outcome {
        let mut outcome = Outcome::default();
        for (_, value) in &round.slots {
            let value = &unpacked(value);
            for (responder, Placed { command, .. }) in commands(value) {
                self.contents = command.bytes.to_vec();
                let answers = responder == me || round.also_answers_for == Some(responder);
                outcome.replies.extend(answers.then(|| self.reply(command.reply_to)));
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
    commands(&unpacked(value))
        .map(|(_, placed)| String::from_utf8_lossy(placed.command.bytes).into())
        .collect()
}

/// A replica is sent only one shard's records.
fn unpacked(value: &Value) -> Value {
    let slice = value.batches().iter().flat_map(|batch| &batch.by_shard).next();
    let batches = value.unpack(slice.map_or(ShardId(0), |it| it.shard));
    batches.map_or(value.clone(), |it| Value { stamp: value.stamp, body: Body::Batches(it) })
}

fn commands(value: &Value) -> impl Iterator<Item = (NodeId, Placed<'_>)> {
    value.batches().iter().flat_map(|batch| &batch.by_shard).flat_map(|shard_records| {
        Record::commands(Record::each(&shard_records.commands))
            .map(|placed| (shard_records.responder, placed))
    })
}
