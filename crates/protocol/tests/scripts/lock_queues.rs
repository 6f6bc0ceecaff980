//! A batcher refuses transactions for the partitions whose lock queues a replica reports as long.

use std::time::Duration;

use gridlog_protocol::wire::frontend::{NO_FLOOR, Refusal, Request};
use gridlog_protocol::wire::message::{Message, ToBatcher};
use gridlog_protocol::{ClientId, PartitionId, Role, Route, Seq};

use crate::harness::{Cluster, MAJORITY, Reply, Shape};

const LONG: PartitionId = PartitionId(5);
const SHORT: [PartitionId; 2] = [PartitionId(6), PartitionId(7)];

fn report(c: &mut Cluster, long_lock_queues: Vec<PartitionId>) {
    let (sent, backlog, over_budget) = (c.host("b1").cx.now, Duration::ZERO, Vec::new());
    let pong = ToBatcher::Pong {
        role: Role::Replica,
        sent,
        backlog,
        over_budget,
        long_lock_queues,
        deferred: None,
    };
    c.inject("r1", "b1", Message::Batcher(pong));
}

fn is_refused(c: &mut Cluster, route: Route) -> bool {
    reply_to_write(c, route) == Some(Reply::Refused(Refusal::Overloaded))
}

fn reply_to_write(c: &mut Cluster, route: Route) -> Option<Reply> {
    let (connection, client, floor) = (c.connect("b1", 0), ClientId(1), NO_FLOOR);
    let tag = c.request(connection, |tag| Request::Write {
        tag,
        client,
        seq: Seq(tag.0),
        floor,
        route: route.clone(),
        width: 1,
        command: b"x",
    });
    c.run_ms(20);
    c.reply(tag)
}

#[test]
fn only_transactions_that_would_join_a_long_queue_are_refused() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("r1 > b1 Pong");
    report(&mut c, vec![PartitionId(9), LONG]);
    assert!(is_refused(&mut c, Route::two(LONG, SHORT[0])));
    assert!(is_refused(&mut c, Route::two(SHORT[0], LONG)));
    assert!(!is_refused(&mut c, Route::two(SHORT[0], SHORT[1])));
    assert!(!is_refused(&mut c, Route::One(LONG)));

    report(&mut c, Vec::new());
    assert!(!is_refused(&mut c, Route::two(LONG, SHORT[0])));
}

#[test]
fn the_report_of_a_replica_that_has_died_lapses() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("r1");
    report(&mut c, vec![LONG]);
    assert!(is_refused(&mut c, Route::two(LONG, SHORT[0])));
    c.run_ms(500);
    assert!(!is_refused(&mut c, Route::two(LONG, SHORT[0])));
}

#[test]
fn a_transaction_for_a_dead_shard_is_unavailable_even_if_its_other_queue_is_long() {
    let mut c = Cluster::new(Shape { replicas: 1, shards: 2, ..MAJORITY });
    let placement = c.host("b1").cx.membership.placement.clone();
    let on = |shard| (1..).map(PartitionId).find(|&it| placement.shard_of(it).0 == shard).unwrap();
    c.crash("r2");
    c.run_ms(2000);
    c.lose("r1 > b1 Pong");
    report(&mut c, vec![on(0)]);
    let reply = reply_to_write(&mut c, Route::two(on(0), on(1)));
    assert_eq!(reply, Some(Reply::Refused(Refusal::Unavailable)));
}
