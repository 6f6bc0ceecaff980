//! Reads, pings and the votes of cross-partition transactions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::{Answer, Op};
use gridlog_protocol::peers::Delay;
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::wire::message::*;
use gridlog_protocol::wire::value::{Batch, Body};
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
        self.tell(
            0,
            ToReplica::Read {
                epoch: Epoch(0),
                watermark,
                queries: get(READ, b"key"),
                hedging: Hedging::None,
            },
        );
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
        self.tell(0, ToReplica::Ping { sent: Time(0), usage: Vec::new() });
        self.run_for(PATIENCE / 4);
        self.outbox.iter().find_map(|(_, message)| match message {
            Message::Batcher(ToBatcher::Pong { backlog, .. }) => backlog.if_up(),
            _ => None,
        })
    }

    pub fn take_submitted(&mut self) -> Vec<(NodeId, Batch)> {
        let submitted = |(proxy, message)| match message {
            Message::Proxy(ToProxy::Submit { batch, .. }) => Some((proxy, batch)),
            _ => None,
        };
        self.outbox.drain(..).filter_map(submitted).collect()
    }

    pub fn log_submitted(&mut self) {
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
fn a_read_waits_for_as_long_as_slow_disks_need_to_choose_its_watermark_but_not_for_ever() {
    let sync = Duration::from_millis(2500);
    let run_with_slow_votes = |shard: &mut Shard, span: Duration| {
        let end = shard.now() + span;
        while shard.now() < end {
            let (sent, onward) = (shard.now(), Delay::ZERO);
            for proxy in PROXIES {
                let pong = ToReplica::Pong { sent, backlog: Delay::Up(sync), onward, active: None };
                shard.network.push_back((proxy, NodeId(0), Message::Replica(pong)));
            }
            shard.tick();
        }
    };
    let mut shard = Shard::new(1);
    shard.read(shard.log.end().next());
    run_with_slow_votes(&mut shard, sync * 2);
    assert_eq!(shard.outcome_of_read(), None);
    shard.log.write(Op::Put { key: b"key", value: b"new" });
    shard.run_for(PATIENCE);
    assert_eq!(shard.outcome_of_read(), Some(Ok(Answer::Value(Some(b"new")))));

    shard.outbox.clear();
    shard.read(Slot(1000));
    run_with_slow_votes(&mut shard, sync * 4);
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
fn a_replica_that_cannot_keep_up_shows_its_backlog_and_then_falls_silent_and_refuses_reads() {
    let mut shard = Shard::new(1);
    assert_eq!(shard.ping(), Some(Duration::ZERO));
    shard.nodes[0].stalled = true;
    shard.churn(20);
    assert!(shard.ping() > Some(PATIENCE));
    shard.read(Slot(1));
    shard.run_for(PATIENCE);
    assert_eq!(shard.outcome_of_read(), None, "a read waits out a short stall");
    shard.churn(200);
    assert_eq!(shard.ping(), None);
    shard.read(Slot(1));
    shard.run_for(PATIENCE);
    assert_eq!(shard.outcome_of_read(), Some(Err(Refusal::Again)));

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
fn votes_go_to_one_proxy_after_another_until_they_are_logged_even_across_a_restart() {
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
fn a_long_lock_queue_is_no_reason_to_shed_the_shards_other_requests() {
    let mut shard = Shard::new(1);
    (0..40).for_each(|_| shard.log.write(Op::Swap { first: b"a", second: b"b" }));
    for _ in 0..20 {
        shard.run_for(PATIENCE / 4);
        shard.log_submitted();
        assert_eq!(shard.ping(), Some(Duration::ZERO));
    }
}

#[test]
fn one_replica_submits_a_vote_and_its_peers_repeat_it_within_a_timeout() {
    let mut shard = Shard::new(3);
    shard.run_for(PATIENCE * 5);
    shard.take_submitted();
    shard.log.write(Op::Swap { first: b"key", second: b"other" });
    shard.run_until(|shard| (0..3).all(|it| shard.replica(it).applied == shard.log.end()));
    shard.run_for(PATIENCE / 4);
    assert_eq!(shard.take_submitted().len(), 1);
    shard.run_for(PATIENCE);
    let senders = shard.take_submitted().into_iter().map(|(_, batch)| batch.by_shard[0].responder);
    assert_eq!(senders.collect::<BTreeSet<_>>().len(), 3);
}

#[test]
fn one_peer_answers_the_responders_writes_too_and_gives_the_same_results() {
    let mut shard = Shard::new(3);
    shard.churn(1);
    shard.run_for(PATIENCE);
    let [first, second] = &shard.replies()[..] else { panic!("{:?}", shard.replies()) };
    assert_eq!(first, second);
    assert_eq!(shard.repliers, [NodeId(0), NodeId(2)].into());
}

#[test]
fn a_replica_that_cannot_serve_refuses_a_read_but_drops_its_copy() {
    let mut shard = Shard::new(1);
    shard.nodes[0].stalled = true;
    shard.restart(0);
    for (hedging, is_refused) in [(Hedging::Copy, false), (Hedging::Original(Ticket(1)), true)] {
        let (epoch, watermark, queries) = (Epoch(0), Slot(0), get(READ, b"key"));
        shard.tell(0, ToReplica::Read { epoch, watermark, queries, hedging });
        shard.run_for(PATIENCE);
        assert_eq!(shard.outcome_of_read().is_some_and(|it| it.is_err()), is_refused);
    }
}
