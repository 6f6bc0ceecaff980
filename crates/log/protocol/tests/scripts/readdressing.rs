//! A cluster is stopped while a change is undecided, and gets new addresses.

use std::collections::BTreeSet;
use std::sync::Arc;

use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::{Epoch, Membership, Readdressing};

use crate::harness::{Cluster, MAJORITY};

/// The change moves `p2`.
fn with_an_undecided_move() -> Cluster {
    let mut c = Cluster::new(MAJORITY);
    ["r1", "r2"].into_iter().for_each(|replica| c.keep_disk(replica));
    let (p2, first) = (c.id("p2"), c.host("l1").cx.membership.clone());
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&first) };
    next.nodes.get_mut(&p2).unwrap().address = "elsewhere:1".into();
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(Arc::new(next)));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    c.lose("a > p Accepted");
    c.run_until("the change is proposed", |c| {
        c.node("a3").disk.votes.values().any(|it| it.value.membership().is_some())
    });

    c
}

/// The nodes have no memory of the edit, as after a second start or with empty folders.
#[test]
fn a_change_that_was_undecided_gives_its_addresses_only_to_the_members_that_it_moves() {
    // The leader learns the change from the log, and so does a replica that nobody tells.
    for lost in ["* > r Membership", "r > * Membership"] {
        let mut c = with_an_undecided_move();
        let (p2, first) = (c.id("p2"), c.host("l1").cx.membership.clone());
        c.restart_all_with(|file| file.nodes.values_mut().for_each(|it| it.address += "0"));
        c.heal();
        c.lose(lost);
        let mut expected = c.host("l1").cx.membership.nodes.clone();
        expected.get_mut(&p2).unwrap().address = "elsewhere:1".into();
        for name in first.nodes.values().map(|member| &member.name) {
            c.run_until(name, |c| c.host(name).cx.membership.epoch == Epoch(1));
            assert_eq!(c.host(name).cx.membership.nodes, expected, "{name}");
        }
    }
}

/// The operator cannot tell whether the move was decided, and so lists the member.
#[test]
fn an_undecided_move_gives_no_address_to_a_member_that_is_listed() {
    for lost in ["* > r Membership", "r > * Membership"] {
        let mut c = with_an_undecided_move();
        let mut expected = c.host("l1").cx.membership.nodes.clone();
        expected.values_mut().for_each(|it| it.address += "0");
        let p2 = &expected[&c.id("p2")];
        c.listed.insert("p2".into(), [p2.address.clone(), p2.http.clone()]);
        c.restart_all_with(|file| file.nodes = expected.clone());
        c.heal();
        c.lose(lost);
        for name in expected.values().map(|member| &member.name) {
            c.run_until(name, |c| c.host(name).cx.membership.epoch == Epoch(1));
            assert_eq!(c.host(name).cx.membership.nodes, expected, "{name}");
        }
    }
}

#[test]
fn the_log_stands_if_a_change_was_skipped_or_the_file_disagrees_or_two_addresses_would_clash() {
    let (old, mut file) = (MAJORITY.membership(), MAJORITY.membership());
    file.nodes.values_mut().for_each(|it| it.address += "0");
    let [edited, unedited] = [&file, &old].map(|it| Readdressing::new(it, it, Default::default()));
    let change = |epoch| Arc::new(Membership { epoch: Epoch(epoch), ..old.clone() });
    assert_eq!(edited.carry_over(&file, change(1)).nodes, file.nodes);
    assert_eq!(edited.carry_over(&file, change(2)), change(2));
    assert_eq!(unedited.carry_over(&file, change(1)), change(1));

    let (mut clash, ids) = (change(1), Vec::from_iter(old.nodes.keys().copied()));
    let moving = Arc::make_mut(&mut clash);
    moving.nodes.get_mut(&ids[0]).unwrap().address = file.nodes[&ids[1]].address.clone();
    moving.moved = BTreeSet::from([ids[0]]);
    assert_eq!(edited.carry_over(&file, clash.clone()), clash);
}
