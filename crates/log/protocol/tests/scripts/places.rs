//! The leader logs which hosts are one machine, and the zones that an operator has edited.

use gridlog_protocol::{HostId, LogFormat, Membership, Readdressing, Slot};

use crate::harness::{Cluster, MAJORITY, Shape};

/// Each pair is a node and the machine that it runs on.
fn run_on(c: &mut Cluster, machines: &[(&str, &str)]) {
    for (node, machine) in machines {
        c.host(node).host_ids = [(LogFormat::V5, HostId::of(machine))].into();
    }
    c.run_ms(3000);
}

fn are_one_machine(c: &mut Cluster, [one, other]: [&str; 2]) -> bool {
    let membership = &c.host("l1").cx.membership;
    membership.machine_key(one) == membership.machine_key(other)
}

#[test]
fn copies_under_two_names_of_one_machine_count_once() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    run_on(&mut c, &[("r1", "x"), ("r2", "x"), ("r3", "y")]);
    let durable = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.run_ms(25_000);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
    c.checkpoint("r3");
    c.run_ms(25_000);
    assert!(c.acceptor("a1").trimmed >= durable);
    assert_eq!(c.host("l1").cx.membership.epoch.0, 1);
}

#[test]
fn an_alias_outlasts_a_reboot_and_ends_when_the_names_part() {
    let mut c = Cluster::new(MAJORITY);
    run_on(&mut c, &[("a1", "x"), ("r1", "x"), ("a2", "y")]);
    c.crash("r1");
    c.run_ms(3000);
    run_on(&mut c, &[("a1", "x, rebooted")]);
    assert!(are_one_machine(&mut c, ["a1", "r1"]));
    c.start("r1");
    run_on(&mut c, &[("r1", "z")]);
    assert!(!are_one_machine(&mut c, ["a1", "r1"]));
}

#[test]
fn a_cluster_on_one_machine_keeps_its_hosts_apart() {
    let mut c = Cluster::new(MAJORITY);
    run_on(&mut c, &[("a1", "x"), ("a2", "x"), ("a3", "x")]);
    assert!(!are_one_machine(&mut c, ["a1", "a2"]));
}

#[test]
fn no_node_names_its_machine_before_format_5() {
    let mut c = Cluster::new(MAJORITY);
    c.formats.oldest = LogFormat::V4;
    c.restart_all_with(|first| first.format = LogFormat::V4);
    run_on(&mut c, &[("a1", "x"), ("a2", "x"), ("a3", "y")]);
    assert!(c.sent("* > * RunsOn").is_empty());
}

#[test]
fn containers_of_one_machine_are_joined_from_format_6_and_no_alias_is_lost_before() {
    let mut c = Cluster::new(MAJORITY);
    c.formats.oldest = LogFormat::V5;
    c.restart_all_with(|first| first.format = LogFormat::V5);
    // `r1` stands for a node of release 0.3.0, in the container of `a1`.
    run_on(&mut c, &[("a1", "x/1"), ("r1", "x/1"), ("a2", "x/2"), ("a3", "y/1")]);
    let upgrade = |c: &mut Cluster, node, machine| {
        c.host(node).host_ids.insert(LogFormat::V6, HostId::of(machine));
        c.run_ms(3000);
        assert!(are_one_machine(c, ["a1", "r1"]) && !are_one_machine(c, ["a1", "a2"]));
    };
    for (node, machine) in [("a1", "x"), ("a2", "x"), ("a3", "y"), ("r1", "x")] {
        upgrade(&mut c, node, machine);
    }
    c.reconfigure(|next| next.format = LogFormat::V6).unwrap();
    c.run_ms(3000);
    assert!(are_one_machine(&mut c, ["a1", "r1"]) && are_one_machine(&mut c, ["a1", "a2"]));
    assert!(!are_one_machine(&mut c, ["a1", "a3"]));
}

#[test]
fn a_zone_that_was_edited_in_the_file_is_logged_once() {
    let mut c = Cluster::new(MAJORITY);
    let (id, before) = (c.id("a1"), c.host("l1").cx.membership.clone());
    let mut edited = Membership::clone(&before);
    edited.nodes.get_mut(&id).unwrap().zone = "east".into();
    c.host("l1").cx.readdressing = Readdressing::new(&before, &edited, [].into());
    c.reconfigure(|_| {}).unwrap();
    c.run_ms(1000);
    assert_eq!(c.host("r1").cx.membership.nodes[&id].zone, "east");
    c.reconfigure(|next| next.nodes.get_mut(&id).unwrap().zone.clear()).unwrap();
    c.run_ms(1000);
    assert_eq!(c.host("r1").cx.membership.nodes[&id].zone, "");
}

#[test]
fn a_node_that_runs_on_after_a_move_does_not_join_its_two_hosts() {
    let mut c = Cluster::new(MAJORITY);
    run_on(&mut c, &[("a1", "x"), ("p1", "x"), ("a3", "y")]);
    let moved = c.id("p1");
    c.reconfigure(|next| next.nodes.get_mut(&moved).unwrap().address = "a2:9".into()).unwrap();
    c.run_ms(3000);
    assert!(!are_one_machine(&mut c, ["a1", "a2"]));
}
