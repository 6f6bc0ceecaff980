//! How the healer's attempts share the leader with the log and with an operator.

use gridlog_protocol::membership::HealingDelays;

use crate::harness::{Cluster, MAJORITY, Shape};

/// The healer is about to pass the seat of `a3` to `a4`.
fn losing_an_acceptor() -> Cluster {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    c.reconfigure(|next| next.healing.delays = Some(HealingDelays::DEFAULT)).unwrap();
    c.run_ms(3000);
    c.crash("a3");
    c.run_ms(9000);
    c
}

/// The attempt cannot get on with copying the votes.
fn copying_slowly() -> Cluster {
    let mut c = losing_an_acceptor();
    c.lose("a4 > a List");
    c.run_ms(4000);
    assert!(!c.sent("l > a4 Inherit").is_empty());
    c
}

fn is_seated(c: &mut Cluster, acceptor: &str) -> bool {
    let acceptor = c.id(acceptor);
    c.host("l1").cx.membership.grid.column_of(acceptor).is_some()
}

#[test]
fn a_repair_pauses_the_log_once_and_for_longer_only_after_a_wait() {
    let mut c = losing_an_acceptor();
    c.delay("a4 > l Inherited", 300);
    c.run_ms(9000);
    assert!(!is_seated(&mut c, "a4"));
    c.run_ms(40_000);
    assert!(is_seated(&mut c, "a4"));
}

#[test]
fn an_operators_change_cancels_a_repair_that_is_still_copying() {
    assert_eq!(copying_slowly().reconfigure(|next| next.healing.delays = None), Ok(()));
}

#[test]
fn a_repair_that_is_still_copying_ends_if_its_acceptor_returns() {
    let mut c = copying_slowly();
    c.start("a3");
    c.run_ms(4000);
    c.heal();
    c.run_ms(20_000);
    assert!(is_seated(&mut c, "a3"));
}
