//! An acceptor's planned stop, while another is down.

use std::sync::Arc;

use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::{Epoch, Membership};

use crate::harness::{Cluster, GRID, MAJORITY, Shape};

/// Stops `a2` as the driver would. Returns how many milliseconds that took.
fn stop_a2(c: &mut Cluster) -> usize {
    c.host("a2").drain();
    let stays = |_: &_| {
        c.run_ms(1);
        !c.host("a2").is_drained()
    };
    (0..2000).take_while(stays).count()
}

fn restart_a2(c: &mut Cluster) {
    c.restart_process("a2");
    c.run_until("it votes again", |c| c.is_voter("a2"));
}

fn begin_change_with_a1_down(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    c.crash("a1");
    c.run_ms(500);
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    next.settings.session_ttl_ms += 1;
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(Arc::new(next)));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    c
}

#[test]
fn an_acceptor_that_is_stopped_just_as_a_peer_dies_is_believed_afterwards() {
    for shape in [MAJORITY, GRID] {
        let mut c = Cluster::new(shape);
        c.commit("x");
        c.crash("a1");
        assert!(stop_a2(&mut c) < 500);
        restart_a2(&mut c);
        assert_eq!(c.contents(), "x");
    }
}

#[test]
fn an_acceptor_that_is_stopped_at_any_point_of_a_change_is_believed_afterwards() {
    for ms in (0..400).step_by(10) {
        let mut c = begin_change_with_a1_down(MAJORITY);
        ["a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = 40);
        c.run_ms(ms);
        stop_a2(&mut c);
        restart_a2(&mut c);
        c.commit("x");
    }
}

#[test]
fn the_first_enrolment_of_an_epoch_gives_a_voter_its_partners() {
    let mut c = begin_change_with_a1_down(MAJORITY);
    c.run_until("the change is made", |c| c.host("a2").cx.membership.epoch == Epoch(1));
    c.leader();
    restart_a2(&mut c);
}

#[test]
fn a_stop_waits_neither_for_a_sound_grid_nor_for_a_leader_that_is_gone() {
    for down in [&[][..], &["a1"], &["a1", "l1", "l2"]] {
        let mut c = Cluster::new(MAJORITY);
        down.iter().for_each(|name| c.crash(name));
        c.run_ms(500);
        assert_eq!(stop_a2(&mut c), 100, "{down:?}");
    }
}
