//! Reads, pings, halves and room.

use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::{Answer, Op};
use gridlog_protocol::frontend::{Refusal, Response};
use gridlog_protocol::message::*;
use gridlog_protocol::value::{Batch, Body, Common};
use gridlog_protocol::*;

use crate::log::{PROXIES, get};
use crate::shard::Shard;

const READ: u64 = 1 << 40;
const PATIENCE: Duration = Duration::from_millis(100);

impl Shard {
    pub fn replies(&self) -> Vec<Response<'_>> {
        let bytes = self.outbox.iter().filter_map(|(_, message)| match message {
            Message::Unbatcher(replies) => Some(&replies.bytes),
            _ => None,
        });
        bytes.flat_map(|bytes| codec::decode_each(bytes).map(Result::unwrap)).collect()
    }

    fn read(&mut self, watermark: Slot) {
        self.tell(0, ToReplica::Read { epoch: Epoch(0), watermark, queries: get(READ, b"key") });
    }

    fn outcome_of_read(&self) -> Option<Result<Answer<'_>, Refusal>> {
        self.replies().into_iter().find_map(|response| match response {
            Response::Result { tag: Tag(READ), result } => Some(Ok(codec::decode(result).unwrap())),
            Response::Refused { tag: Tag(READ), why } => Some(Err(why)),
            _ => None,
        })
    }

    fn ping(&mut self) -> Option<Duration> {
        self.outbox.clear();
        self.tell(0, ToReplica::Ping { sent: Time(0) });
        self.run_for(PATIENCE / 4);
        self.outbox.iter().find_map(|(_, message)| match message {
            Message::Batcher(ToBatcher::Pong { backlog, .. }) => Some(*backlog),
            _ => None,
        })
    }

    fn take_submitted(&mut self) -> Vec<(NodeId, Batch)> {
        let submitted = |(proxy, message)| match message {
            Message::Proxy(ToProxy::Submit { batch, .. }) => Some((proxy, batch)),
            _ => None,
        };
        self.outbox.drain(..).filter_map(submitted).collect()
    }

    fn log_submitted(&mut self) {
        let batches = self.take_submitted().into_iter().map(|(_, batch)| batch).collect();
        self.log.push(Body::Batches(batches));
    }
}

#[test]
fn a_read_waits_for_its_watermark_and_has_the_leader_fill_up_to_it() {
    let mut shard = Shard::new(1);
    let watermark = shard.log.end().next();
    shard.read(watermark);
    shard.run_for(PATIENCE * 3);
    assert_eq!(shard.outcome_of_read(), None);
    let need = Message::Leader(ToLeader::Need { slot: watermark });
    assert!(shard.outbox.iter().any(|(_, message)| *message == need));

    shard.log.write(Op::Put { key: b"key", value: b"new" });
    shard.run_for(PATIENCE);
    assert_eq!(shard.outcome_of_read(), Some(Ok(Answer::Value(Some(b"new")))));
}

#[test]
fn a_read_whose_watermark_never_comes_is_given_up() {
    let mut shard = Shard::new(1);
    shard.read(Slot(1000));
    shard.run_until(|shard| shard.outcome_of_read().is_some());
    assert_eq!(shard.outcome_of_read(), Some(Err(Refusal::Again)));
}

#[test]
fn a_read_from_an_epoch_that_ends_while_it_waits_is_sent_back() {
    let mut shard = Shard::new(1);
    let since = shard.log.end().next();
    shard.read(since);
    shard.tick();
    let next = Membership { epoch: Epoch(1), since, ..(*shard.first).clone() };
    shard.log.push(Body::Reconfigure(Arc::new(next)));
    shard.run_for(PATIENCE);
    let returned = Message::Batcher(ToBatcher::Returned { queries: get(READ, b"key") });
    assert!(shard.outbox.iter().any(|(_, message)| *message == returned));
    assert_eq!((shard.outcome_of_read(), shard.status(0).epoch), (None, Epoch(1)));
}

#[test]
fn a_replica_that_cannot_keep_up_shows_its_backlog_then_refuses_reads_then_falls_silent() {
    let mut shard = Shard::new(1);
    assert_eq!(shard.ping(), Some(Duration::ZERO));
    shard.nodes[0].stalled = true;
    shard.churn(20);
    assert!(shard.ping() > Some(PATIENCE));
    shard.read(Slot(1));
    shard.run_for(PATIENCE);
    assert_eq!(shard.outcome_of_read(), Some(Err(Refusal::Overloaded)));
    shard.churn(200);
    assert_eq!(shard.ping(), None);

    shard.nodes[0].stalled = false;
    shard.assert_catches_up(0);
}

#[test]
fn a_replica_that_is_loading_answers_neither_pings_nor_reads() {
    let mut shard = Shard::new(1);
    shard.nodes[0].stalled = true;
    shard.restart(0);
    assert_eq!(shard.ping(), None);
    shard.read(Slot(0));
    shard.run_for(PATIENCE);
    assert_eq!(shard.outcome_of_read(), Some(Err(Refusal::Again)));
}

#[test]
fn halves_go_to_one_proxy_after_another_until_they_are_logged_even_across_a_restart() {
    let mut shard = Shard::new(1);
    shard.log.write(Op::Swap { first: b"key", second: b"other" });
    shard.run_for(PATIENCE * 10);
    shard.restart(0);
    shard.outbox.clear();
    shard.run_for(PATIENCE * 5);
    let tried = |proxy| shard.outbox.iter().any(|&(to, _)| to == proxy);
    assert!(PROXIES.into_iter().all(tried));

    shard.log_submitted();
    shard.run_until(|shard| !shard.replies().is_empty());
    shard.outbox.clear();
    shard.run_for(PATIENCE * 5);
    assert_eq!(shard.take_submitted(), []);
}

#[test]
fn growth_stops_at_the_limit_and_resumes_only_well_below_it() {
    let mut shard = Shard::new(1);
    shard.settings.state_limit_bytes = 100_000;
    shard.restart(0);
    let mut after = |op| {
        shard.log.write(op);
        (0..6).for_each(|_| shard.log.push(Body::Batches(Vec::new())));
        shard.run_for(PATIENCE * 2);
        let (_, batch) = shard.take_submitted().pop()?;
        let record = codec::decode(&batch.common).unwrap();
        shard.log.common(&record);
        let Common::Room { may_grow, .. } = record else { panic!("{record:?} is not about room") };
        Some(may_grow)
    };
    assert_eq!(after(Op::Put { key: b"large", value: &[0; 94_000] }), None);
    assert_eq!(after(Op::Put { key: b"small", value: &[0; 7000] }), Some(false));
    assert_eq!(after(Op::Delete { key: b"small" }), None);
    assert_eq!(after(Op::Delete { key: b"large" }), Some(true));
}
