//! The stamps from which log time is made. A lease is as safe as they are.

use crate::harness::{Cluster, MAJORITY, Shape, writes};

#[test]
fn a_batch_is_never_given_a_stamp_from_before_it_was_sent() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.hold("l1 > p1 Grant");
    c.write("early");
    c.next("l1 > p1 Grant");
    c.run_ms(20);
    let sent_at = c.host("b1").cx.now;
    let late = c.write("late");
    c.next("b1 > p1 Submit");
    c.heal();
    c.release("l1 > p1 Grant");
    c.result(late);

    let value = c.log("r1").iter().find(|value| writes(value).contains(&"late".into())).unwrap();
    assert!(value.stamp.clock >= Some(sent_at));
}

#[test]
fn a_leader_that_was_paused_within_a_round_stamps_no_batch_with_the_time_before_the_pause() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    let paused_at = c.host("l1").cx.now;
    c.lose("* > l1");
    c.run_ms(20);
    let sent_at = c.host("b1").cx.now;
    let write = c.write("lease");
    let ask = c.next("p1 > l1 Ask");
    c.heal();
    c.deliver_within_round(ask, paused_at);
    c.result(write);

    let value = c.log("r1").iter().find(|value| writes(value).contains(&"lease".into())).unwrap();
    assert!(value.stamp.clock >= Some(sent_at));
}

#[test]
fn a_new_leader_gives_out_no_clock_reading_until_its_recovery_is_chosen() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("l1");
    c.forget_sent();
    c.hold("a > p Accepted");
    let write = c.write("x");
    c.next("l2 > p Propose");
    c.run_ms(80);
    let accepts = c.sent("p > a Accept");
    let stamps = accepts.iter().map(|accept| accept.proposal().unwrap().value.stamp);
    let ballot = c.ballot("l2");
    assert!(stamps.filter(|stamp| stamp.ballot == ballot).all(|stamp| stamp.clock.is_none()));

    c.heal();
    c.release("a > p Accepted");
    assert_eq!(c.result(write), "x");
}

#[test]
fn an_idle_leader_ticks() {
    let mut c = Cluster::new(MAJORITY);
    let reading = |c: &Cluster| c.log("r1").last().unwrap().stamp.clock.unwrap();
    let before = reading(&c);
    c.run_ms(1000);
    assert!((900..=1000).contains(&reading(&c).since(before).as_millis()));
}
