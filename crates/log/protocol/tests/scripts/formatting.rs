//! Acceptors whose disks were formatted: at the cluster's first start, late, or a second time.

use gridlog_protocol::FormatId;
use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::frontend::Admin;

use crate::harness::{Cluster, Disk, MAJORITY, Shape};

const ALL_BUT_ACCEPTORS: [&str; 9] = ["b1", "b2", "l1", "l2", "p1", "p2", "r1", "r2", "u1"];

fn reformat(c: &mut Cluster, name: &str) {
    c.start_on(name, Disk::formatted_as(FormatId(2)));
}

/// Has `x` chosen by `a1` and `a3` alone, and restarts the leaders so that they remember nothing.
fn choose_without_a2(c: &mut Cluster) {
    c.lose("p > a2 Accept");
    c.commit("x");
    ["l1", "l2", "p1", "p2"].into_iter().for_each(|name| c.start(name));
    c.heal();
}

fn assert_no_leader(c: &mut Cluster) {
    c.run_ms(2000);
    assert!(!c.leads("l1") && !c.leads("l2"));
}

#[test]
fn a_reformatted_disk_makes_no_majority_with_an_acceptor_that_missed_a_write() {
    let mut c = Cluster::new(MAJORITY);
    choose_without_a2(&mut c);
    c.isolate("a3");
    reformat(&mut c, "a1");
    c.order("a1", Admin::Vouch).unwrap();
    assert_no_leader(&mut c);
    assert_eq!(c.acceptor("a1").standing, Standing::Lost);

    c.heal();
    c.run_until("a1 votes again", |c| c.is_voter("a1"));
    c.start("r1");
    c.crash("r2");
    assert_eq!(c.contents(), "x");

    // Having caught up, its disk is as good as any.
    c.start("a1");
    assert_eq!(c.acceptor("a1").standing, Standing::Restarted);
}

#[test]
fn a_reformatted_write_quorum_stops_the_log_even_after_the_acceptor_that_knew_has_gone() {
    let mut c = Cluster::new(MAJORITY);
    choose_without_a2(&mut c);
    ["a1", "a3"].into_iter().for_each(|name| reformat(&mut c, name));
    assert_no_leader(&mut c);
    assert!(c.host("l1").status().waiting[0].ends_with("empty or damaged disks: a1, a3"));

    c.crash("a2");
    ["a1", "a3", "l1", "l2"].into_iter().for_each(|name| c.start(name));
    assert!(c.order("a1", Admin::Vouch).is_err() && c.order("a3", Admin::Vouch).is_err());
    assert_no_leader(&mut c);
}

#[test]
fn a_leader_that_stayed_up_does_not_begin_again_on_a_wholly_reformatted_grid() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.crash("l2");
    ["a1", "a2", "a3"].into_iter().for_each(|name| reformat(&mut c, name));
    c.run_ms(3000);
    assert!(["a1", "a2", "a3"].iter().all(|name| c.acceptor(name).standing == Standing::Lost));
}

#[test]
fn an_acceptor_that_first_starts_late_is_believed_and_then_remembered() {
    let mut c = Cluster::formatted(MAJORITY);
    ALL_BUT_ACCEPTORS.into_iter().chain(["a1", "a2"]).for_each(|name| c.start(name));
    ["a1", "a2"].into_iter().for_each(|name| c.order(name, Admin::Vouch).unwrap());
    c.run_ms(1500);
    c.commit("x");
    assert!(!c.acceptor("a1").acceptors_seen.contains(&c.id("a3")));

    // Only a disk that is believed makes a quorum with a1.
    c.crash("a2");
    c.start("a3");
    c.order("a3", Admin::Vouch).unwrap();
    c.run_until("a3 votes", |c| c.is_voter("a3"));
    assert!(c.acceptor("a1").acceptors_seen.contains(&c.id("a3")));
}

#[test]
fn a_power_cut_during_the_first_election_costs_no_acceptor_its_format() {
    let mut c = Cluster::formatted(MAJORITY);
    c.lose("l > a2,a3 Prepare");
    let start_all = |c: &mut Cluster| {
        ALL_BUT_ACCEPTORS.into_iter().chain(["a1", "a2", "a3"]).for_each(|name| c.start(name));
    };
    start_all(&mut c);
    c.next("a1 > l Promise");
    assert_eq!(c.acceptor("a1").acceptors_seen.len(), 3);

    start_all(&mut c);
    c.heal();
    c.run_until("all vote", |c| ["a1", "a2", "a3"].iter().all(|name| c.is_voter(name)));
}

#[test]
fn a_reformatted_spare_that_has_copied_its_seats_votes_keeps_them_over_a_restart() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    let seat_last = |c: &mut Cluster, name| {
        let acceptor = c.id(name);
        c.reconfigure(|next| next.grid.columns[0][2] = acceptor).unwrap();
        c.commit(name);
    };
    seat_last(&mut c, "a4");
    reformat(&mut c, "a3");
    c.run_ms(1000);
    seat_last(&mut c, "a3");
    assert!(c.is_voter("a3"));

    c.start("a3");
    assert_eq!(c.acceptor("a3").standing, Standing::Restarted);
}

#[test]
fn an_unformatted_acceptor_that_stopped_before_there_was_a_quorum_may_still_be_formatted() {
    for trust_disks in [false, true] {
        let mut c = Cluster::formatted(MAJORITY);
        c.settings.trust_disks = trust_disks;
        ALL_BUT_ACCEPTORS.into_iter().chain(["a1"]).for_each(|name| c.start(name));
        c.start_on("a3", Disk::default());
        c.next("a3 > l Report");
        c.crash("a3");

        // The probe that a3 has answered is still open, and a2 completes its quorum.
        c.start("a2");
        c.run_ms(1500);
        assert!(!c.acceptor("a1").acceptors_seen.contains(&c.id("a3")), "{trust_disks}");

        c.start_on("a3", Disk::formatted());
        assert_ne!(c.acceptor("a3").standing, Standing::Lost);
        c.run_until("all vote", |c| ["a1", "a2", "a3"].iter().all(|name| c.is_voter(name)));
    }
}

#[test]
fn an_unformatted_acceptor_that_stays_up_is_remembered_and_catches_up() {
    let mut c = Cluster::formatted(MAJORITY);
    ALL_BUT_ACCEPTORS.into_iter().chain(["a1", "a2"]).for_each(|name| c.start(name));
    c.start_on("a3", Disk::default());
    c.run_until("a3 votes", |c| c.is_voter("a3"));
    assert!(c.acceptor("a1").acceptors_seen.contains(&c.id("a3")));
}

#[test]
fn a_power_cut_just_after_a_spare_takes_its_seat_does_not_make_it_a_second_format() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    let spare = c.id("a4");
    c.hold("* > a4 Membership");
    c.reconfigure(|next| next.grid.columns[0][2] = spare).unwrap();
    c.node("a4").disk_stalled = true;
    c.heal();
    c.release("* > a4 Membership");
    assert!(c.is_voter("a4"));
    c.crash("l1");
    c.run_until("l2 is elected", |c| c.leads("l2"));

    c.lose("l > a4 Admit");
    c.start("a4");
    c.run_ms(1000);
    assert_eq!(c.acceptor("a4").standing, Standing::Restarted);
}

#[test]
fn a_spare_that_is_formatted_after_it_took_a_seat_is_lost_though_no_election_has_seen_it() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    let spare = c.id("a4");
    c.lose("a4 > l Report");
    c.reconfigure(|next| next.grid.columns[0][2] = spare).unwrap();
    c.lose("p > a2 Accept");
    c.commit("x");
    assert!(!c.acceptor("a2").acceptors_seen.contains(&spare));

    ["l1", "l2", "p1", "p2"].into_iter().for_each(|name| c.start(name));
    c.heal();
    c.start_on("a1", Disk::default());
    reformat(&mut c, "a4");
    assert_no_leader(&mut c);
    assert!(c.host("l1").status().waiting[0].ends_with("empty or damaged disks: a1, a4"));
    c.start("a4");
    assert_eq!(c.acceptor("a4").standing, Standing::Lost);
}
