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

/// Stops these nodes at once, as on one machine, and starts them again when the last has gone.
fn restart_machine(c: &mut Cluster, names: &[&str]) {
    names.iter().for_each(|name| c.host(name).drain());
    let mut running = names.to_vec();
    for _ in 0..2000 {
        if !running.is_empty() {
            c.run_ms(1);
        }
        let drained = Vec::from_iter(running.extract_if(.., |name| c.host(name).is_drained()));
        drained.into_iter().for_each(|name| c.crash(name));
    }
    names.iter().for_each(|name| c.restart_process(name));
}

#[test]
fn a_machine_that_is_stopped_just_as_that_of_the_other_leader_node_dies_is_believed_afterwards() {
    for [dead, stopped] in [["l2", "l1"], ["l1", "l2"]] {
        for ms in (0..600).step_by(25) {
            let mut c = Cluster::new(MAJORITY);
            c.commit("x");
            ["a1", "p1", dead].into_iter().for_each(|name| c.crash(name));
            c.run_ms(ms);
            restart_machine(&mut c, &["a2", "p2", stopped]);
            c.run_until(&format!("a2 votes, {ms} ms after {dead}"), |c| c.is_voter("a2"));
            assert_eq!(c.contents(), "x");
        }
    }
}

#[test]
fn the_last_leaders_machine_can_be_stopped_at_any_point_of_a_change() {
    for ms in (0..400).step_by(5) {
        let mut c = begin_change_with_a1_down(MAJORITY);
        c.crash("l2");
        ["a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = 40);
        c.run_ms(ms);
        restart_machine(&mut c, &["a2", "p1", "p2", "l1"]);
        c.run_until(&format!("a2 votes, after a stop at {ms} ms"), |c| c.is_voter("a2"));
        c.commit("x");
    }
}

#[test]
fn a_leader_node_stays_only_while_it_can_help() {
    for (down, most_ms) in [(&[][..], 101), (&["l2", "a1"], 101), (&["l2", "a1", "a2", "a3"], 1000)]
    {
        let mut c = Cluster::new(MAJORITY);
        down.iter().for_each(|name| c.crash(name));
        c.run_ms(500);
        c.host("l1").drain();
        c.run_ms(most_ms);
        assert!(c.host("l1").is_drained(), "{down:?}");
    }
}

#[test]
fn a_leader_that_stops_passes_over_a_standby_that_has_just_died() {
    for [dead, alive] in [["l2", "l3"], ["l3", "l2"]] {
        let mut c = Cluster::new(Shape { leaders: 3, ..MAJORITY });
        c.crash(dead);
        c.host("l1").drain();
        c.run_ms(20);
        assert!(c.leads(alive));
    }
}
