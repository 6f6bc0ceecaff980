//! A grid that has been retired, has lost votes since, and still remembers the change that ended it.

use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::{Epoch, Membership, Note, Role};

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Shape, member};

/// `a1` and `a2` choose the write `x`, which `others` and `r2` miss, as they miss whatever
/// `beforehand` does. `choosers` then choose the change that retires the grid, and `a3` never forgets
/// that. The retired acceptors, `l2`, `p2` and `r2` are cut off together and restart, `a1` on an old
/// disk and `a2` on an empty one.
fn forget_a_write_but_not_the_change(
    shape: Shape,
    (choosers, others): (&str, &str),
    beforehand: impl FnOnce(&mut Cluster),
) -> Cluster {
    let seats = shape.rows * shape.columns;
    let mut c = Cluster::new(Shape { spares: seats, ..shape });
    let names = |first: usize| (first..first + seats).map(|n| format!("a{n}")).collect::<Vec<_>>();
    let (retired, heirs) = (names(1), names(seats + 1));
    let past = format!("{},l2,p2,r2", retired.join(","));
    let present = format!("{},l1,p1,r1,b,u", heirs.join(","));
    ["l2", "p2"].into_iter().for_each(|node| c.crash(node));
    c.run_ms(1000);
    c.commit("old");
    let image = c.node("a1").disk.clone();

    c.isolate("r2");
    beforehand(&mut c);
    c.lose(&format!("* > {others} Accept"));
    c.run_ms(1000);
    c.commit("x");
    c.heal();
    c.isolate("r2");
    c.lose(&format!("* > {} Membership", retired.join(",")));
    let silent = retired.iter().filter(|name| !choosers.contains(*name));
    silent.for_each(|name| c.lose(&format!("* > {name} Accept")));
    c.run_ms(1000);
    let seated: Vec<_> = heirs.iter().map(|name| c.id(name)).collect();
    let columns = seated.chunks(shape.rows).map(Vec::from).collect();
    c.reconfigure(|next| next.grid.columns = columns).unwrap();

    c.heal();
    c.lose(&format!("{past} > {present}"));
    c.lose(&format!("{present} > {past}"));
    c.run_ms(1000);
    assert_eq!(c.contents(), "x", "the new grid has the write");
    c.node("a1").disk = image;
    c.node("a2").disk = Disk::default();
    retired.iter().map(String::as_str).chain(["l2", "p2"]).for_each(|node| c.start(node));
    c
}

#[track_caller]
fn assert_r2_has_the_write(mut c: Cluster) {
    c.run_ms(3000);
    assert!(c.count("l2", Note::ElectionsWon) > 0, "the retired grid held no election");
    c.heal();
    c.run_ms(1000);
    c.crash("r1");
    c.run_ms(1000);
    assert_eq!(c.contents(), "x", "a read misses an acknowledged write");
    assert_eq!(c.writes("r2"), ["old", "x"]);
}

#[test]
fn a_retired_column_that_remembers_the_change_fills_no_earlier_slot_anew() {
    assert_r2_has_the_write(forget_a_write_but_not_the_change(MAJORITY, ("a2,a3", "a3"), |_| {}));
}

#[test]
fn a_retired_grid_whose_other_column_chose_the_change_fills_no_earlier_slot_anew() {
    assert_r2_has_the_write(forget_a_write_but_not_the_change(GRID, ("a3,a4", "a3,a4"), |_| {}));
}

/// Only `a3` has voted for what was last proposed. Another ballot gives the slot to a no-op.
fn leave_a3_with_a_losing_vote(c: &mut Cluster) {
    c.heal();
    c.isolate("r2,a3");
    ["p1", "b1", "l1"].into_iter().for_each(|node| c.start(node));
    c.run_ms(1000);
    assert!(c.leads("l1"));
    c.heal();
    c.isolate("r2");
}

#[test]
fn a_replica_does_not_fetch_a_losing_vote_from_a_retired_grid() {
    let mut c = forget_a_write_but_not_the_change(MAJORITY, ("a2,a3", "a3"), |c| {
        c.lose("p > a1,a2 Accept");
        c.propose("lost");
        leave_a3_with_a_losing_vote(c);
    });
    // The retired grid is slow to choose the change again, so the replica has time to ask it.
    c.lose("p2 > a Accept");
    c.start("r2");
    c.forget_sent();
    c.run_ms(2000);
    assert!(c.is_voter("a1") && !c.sent("a1 > r2 Listing").is_empty());
    assert_r2_has_the_write(c);
}

/// Leaves `a3` with the only vote for a change that is never made.
fn lose_a_change(c: &mut Cluster) {
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    next.nodes.insert(next.next_id, member(Role::Acceptor, 9, None));
    next.next_id.0 += 1;
    c.lose("p > a1,a2 Accept");
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(next.into()));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    assert!(c.next("p > a3 Accept").proposal().is_some_and(|it| it.value.membership().is_some()));
    leave_a3_with_a_losing_vote(c);
}

#[test]
fn a_retired_grid_does_not_make_an_earlier_change_that_lost_its_slot() {
    let c = forget_a_write_but_not_the_change(MAJORITY, ("a2,a3", "a3"), lose_a_change);
    assert_r2_has_the_write(c);
}

#[test]
fn a_vote_for_a_change_that_lost_its_slot_does_not_keep_replicas_from_filling_gaps() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("l2");
    c.crash("p2");
    c.run_ms(1000);
    c.commit("old");
    c.isolate("r2");
    lose_a_change(&mut c);
    c.commit("x");
    c.heal();
    c.lose("p > a3");
    c.lose("r2 > a1,r1");
    c.run_until("r2 has the write", |c| c.writes("r2") == ["old", "x"]);
}
