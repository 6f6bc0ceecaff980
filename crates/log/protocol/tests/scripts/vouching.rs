//! A machine is replaced, and later boots on its own disk. An operator who knows that no disk was
//! restored then vouches for it.

use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::wire::message::Message;
use gridlog_protocol::{Epoch, Membership, Note};

use crate::harness::{Cluster, Disk, MAJORITY, Reply};

/// `a1` is started on an empty disk. Returns the disk of its first machine.
fn with_a1_replaced(c: &mut Cluster) -> Disk {
    c.commit("old");
    c.crash("a1");
    let first = c.node("a1").disk.clone();
    c.start_on("a1", Disk::default());
    first
}

/// The successor and `a2` choose a write that `a3` misses, and the successor then dies.
fn write_without_a3(c: &mut Cluster) {
    c.run_until("the successor votes", |c| c.is_voter("a1"));
    c.isolate("a3");
    c.commit("new");
    c.crash("a1");
    c.heal();
}

/// Leaves `a1` and `a3` with a leader that knows nothing, and lets it probe them.
fn lose_a2(c: &mut Cluster) {
    ["a2", "l1", "l2", "p1", "p2"].into_iter().for_each(|node| c.crash(node));
    c.start("l2");
    c.run_ms(1000);
}

#[track_caller]
fn assert_waits_for_a2(mut c: Cluster) {
    c.run_ms(2000);
    assert_eq!(c.count("l2", Note::ElectionsWon), 0, "the replaced disk was believed");
    let waiting = c.host("l2").status().waiting;
    assert!(waiting.iter().any(|why| why.contains("taken the seat of a1")), "{waiting:?}");
    ["a2", "p1", "p2"].into_iter().for_each(|node| c.start(node));
    c.run_until("it has caught up", |c| c.is_voter("a1"));
    assert_eq!(c.contents(), "new");
}

fn vouch_twice(c: &mut Cluster, word: Admin) {
    for _ in 0..2 {
        c.order("a1", word.clone()).unwrap();
        c.run_ms(500);
    }
}

#[test]
fn a_word_does_not_count_for_a_machine_that_has_been_replaced() {
    for word in [Admin::Vouch, Admin::VouchForOnlyCopy] {
        let mut c = Cluster::new(MAJORITY);
        let first = with_a1_replaced(&mut c);
        write_without_a3(&mut c);
        lose_a2(&mut c);
        c.start_on("a1", first);
        c.run_ms(1000);
        vouch_twice(&mut c, word);
        assert_waits_for_a2(c);
    }
}

#[test]
fn a_word_at_the_start_does_not_count_for_a_machine_that_has_been_replaced() {
    let mut c = Cluster::new(MAJORITY);
    let first = with_a1_replaced(&mut c);
    write_without_a3(&mut c);
    lose_a2(&mut c);
    c.settings.is_disk_trusted = true;
    c.start_on("a1", first);
    c.settings.is_disk_trusted = false;
    assert_waits_for_a2(c);
}

#[test]
fn a_peer_that_never_saw_the_successor_vote_still_ends_the_word() {
    let mut c = Cluster::new(MAJORITY);
    let first = with_a1_replaced(&mut c);
    c.lose("l,p > a3 Enrol,Accept");
    write_without_a3(&mut c);
    lose_a2(&mut c);
    c.start("a3");
    c.order("a3", Admin::Vouch).unwrap();
    c.start_on("a1", first);
    c.run_ms(1000);
    vouch_twice(&mut c, Admin::Vouch);
    assert_waits_for_a2(c);
}

/// Its own name is then the latest, and its own promise is the same as its peer's.
#[test]
fn a_word_does_not_count_for_a_replaced_machine_that_was_admitted_but_has_not_caught_up() {
    let mut c = Cluster::new(MAJORITY);
    let first = with_a1_replaced(&mut c);
    write_without_a3(&mut c);
    c.lose("a > a1 Listing");
    c.start_on("a1", first);
    c.next("l > a1 Admit");
    c.run_ms(10);
    assert_eq!(c.acceptor("a1").promised, c.acceptor("a3").promised);
    lose_a2(&mut c);
    c.start("a1");
    c.heal();
    vouch_twice(&mut c, Admin::Vouch);
    assert_waits_for_a2(c);
}

#[test]
fn a_word_does_not_cover_a_successor_that_the_membership_lists() {
    let mut c = Cluster::new(MAJORITY);
    let first = with_a1_replaced(&mut c);
    c.run_until("the successor votes", |c| c.is_voter("a1"));
    c.reconfigure(|next| next.settings.session_ttl_ms += 1).unwrap();
    write_without_a3(&mut c);
    lose_a2(&mut c);
    c.start_on("a1", first);
    c.run_ms(1000);
    assert_eq!(c.host("a1").cx.membership.epoch, Epoch(1));
    vouch_twice(&mut c, Admin::Vouch);
    assert_waits_for_a2(c);
}

#[test]
fn a_plain_word_counts_for_the_successors_own_disk_after_elections_and_changes_that_it_missed() {
    let mut c = Cluster::new(MAJORITY);
    with_a1_replaced(&mut c);
    c.run_until("the successor votes", |c| c.is_voter("a1"));
    c.crash("a1");
    c.start("a3");
    c.start("a1");
    c.run_until("all vote", |c| c.is_voter("a1") && c.is_voter("a3"));
    c.run_ms(400);
    c.crash("a1");
    c.reconfigure(|next| next.settings.session_ttl_ms += 1).unwrap();
    c.commit("new");
    lose_a2(&mut c);
    ["a1", "p1", "p2"].into_iter().for_each(|node| c.start(node));
    c.run_ms(1000);
    c.order("a1", Admin::Vouch).unwrap();
    c.run_until("it votes", |c| c.is_voter("a1"));
    assert_eq!(c.contents(), "new");
}

#[test]
fn a_disk_that_stopped_before_it_had_caught_up_counts_once_it_is_said_never_to_have_been_replaced()
{
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    c.lose("a > a1 Listing");
    c.start("a1");
    c.next("l > a1 Admit");
    lose_a2(&mut c);
    ["a1", "p1", "p2"].into_iter().for_each(|node| c.start(node));
    c.heal();
    vouch_twice(&mut c, Admin::Vouch);
    let waiting = c.host("l2").status().waiting;
    assert!(waiting.iter().any(|why| why.contains("vouch --never-replaced")), "{waiting:?}");
    c.order("a1", Admin::VouchNeverReplaced).unwrap();
    // A plain word does not take the stronger one back.
    c.order("a1", Admin::Vouch).unwrap();
    c.run_until("it votes", |c| c.is_voter("a1"));
    assert_eq!(c.contents(), "old");
}

/// `o1` has copied the votes for a change that takes `a3`'s seat away, and has then been replaced. Its
/// successor and `a2` have made the change and chosen a write. `o1`, `a3` and `l2` know of neither.
fn replace_an_heir_while_its_change_is_chosen() -> Cluster {
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    c.crash("l2");
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    next.grid.columns[0].pop();
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(next.into()));
    c.lose("p > a1,a3 Accept");
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    c.run_until("a2 votes for the change", |c| {
        c.node("a2").disk.votes.values().any(|vote| vote.value.membership().is_some())
    });
    c.isolate("o");
    c.start_beside("a1", Disk::default());
    c.start("l1");
    c.run_until("the successor votes", |c| c.is_voter("a1"));
    c.heal();
    c.isolate("o,a3");
    c.run_until("the change is made", |c| c.host("l1").cx.membership.epoch == Epoch(1));
    c.commit("new");
    c
}

#[test]
fn a_word_does_not_count_for_a_replaced_machine_that_lost_power_as_it_took_a_new_seat() {
    for kept in 0.. {
        let mut c = replace_an_heir_while_its_change_is_chosen();
        let entry = c.host("l1").cx.membership.clone();
        "a1,a2,l1,p1,p2,b1,b2,r1,r2,u1".split(',').for_each(|node| c.crash(node));
        c.heal();
        c.isolate("a3");
        c.node("o1").disk_stalled = true;
        c.inject("l1", "o1", Message::Membership(entry));
        assert_eq!(c.host("o1").cx.membership.epoch, Epoch(1));
        let is_torn = c.tear_write("o1", kept);
        let first = c.node("o1").disk.clone();
        c.start_on("a1", first);
        c.heal();
        c.start("l2");
        vouch_twice(&mut c, Admin::Vouch);
        c.run_ms(2000);
        assert_eq!(c.count("l2", Note::ElectionsWon), 0, "it was believed with {kept} records");
        if !is_torn {
            break;
        }
    }
}

#[test]
fn folders_without_a_voters_name_count_once_they_are_said_never_to_have_been_replaced() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    for name in ["a1", "a3"] {
        c.node(name).disk.forget_voter_name();
        c.crash(name);
    }
    lose_a2(&mut c);
    ["a1", "a3", "p1", "p2"].into_iter().for_each(|node| c.start(node));
    ["a1", "a3"].into_iter().for_each(|node| c.order(node, Admin::Vouch).unwrap());
    c.run_ms(1000);
    let waiting = c.host("l2").status().waiting;
    assert!(waiting.iter().any(|why| why.contains("an earlier release")), "{waiting:?}");
    ["a1", "a3"].into_iter().for_each(|node| c.order(node, Admin::VouchNeverReplaced).unwrap());
    c.run_until("they vote", |c| c.is_voter("a1") && c.is_voter("a3"));
    assert_eq!(c.contents(), "old");
}

/// The power fails, and `a1` comes back on a copy of its folder, with `a2`. Both get a plain word.
/// Returns the original disk.
fn vouch_for_a_copy(c: &mut Cluster, is_noticed: bool) -> Disk {
    c.commit("old");
    ["a1", "a2", "a3"].into_iter().for_each(|node| c.crash(node));
    let original = c.node("a1").disk.clone();
    c.settings.is_folder_copied = is_noticed;
    c.start("a1");
    c.settings.is_folder_copied = false;
    c.start("a2");
    ["a1", "a2"].into_iter().for_each(|node| c.order(node, Admin::Vouch).unwrap());
    c.run_ms(3000);
    original
}

#[test]
fn a_plain_word_for_a_copied_folder_needs_the_whole_column() {
    for is_only_copy in [false, true] {
        let mut c = Cluster::new(MAJORITY);
        vouch_for_a_copy(&mut c, true);
        assert!(!c.is_voter("a1") && !c.is_voter("a2"));
        assert!(c.host("a1").status().waiting.concat().contains("delete the original"));
        match is_only_copy {
            true => c.order("a1", Admin::VouchForOnlyCopy).unwrap(),
            false => c.start("a3"),
        }
        c.run_until("it votes", |c| c.is_voter("a1"));
        assert_eq!(c.contents(), "old");
    }
}

/// A copy of `a1` gets a word with `a2`. Then every node that saw the copy is lost, and the original
/// gets a word with `a3`. Returns what is read then.
fn vouch_for_a_copy_and_then_its_original(is_noticed: bool) -> (Option<Reply>, String) {
    let mut c = Cluster::new(MAJORITY);
    let original = vouch_for_a_copy(&mut c, is_noticed);
    let write = c.write("new");
    c.run_ms(1000);
    let reply = c.reply(write);
    "a1,b1,b2,r1,r2,u1".split(',').for_each(|node| c.crash(node));
    lose_a2(&mut c);
    ["r1", "r2"].into_iter().for_each(|node| *c.node(node) = Default::default());
    c.start_on("a1", original);
    "a3,b2,p1,p2,r1,r2,u1".split(',').for_each(|node| c.start(node));
    ["a1", "a3"].into_iter().for_each(|node| c.order(node, Admin::Vouch).unwrap());
    c.run_ms(3000);
    (reply, c.contents())
}

/// The limit on an operator's word in `docs/guarantees.md`. The next test is just inside it.
#[test]
fn a_false_word_for_a_machine_whose_exact_clone_has_served_loses_the_clones_write() {
    let (reply, contents) = vouch_for_a_copy_and_then_its_original(false);
    assert_eq!((reply, contents.as_str()), (Some(Reply::Result("new".into())), "old"));
}

#[test]
fn the_same_words_lose_nothing_if_the_copy_can_tell_that_it_is_one() {
    let (reply, contents) = vouch_for_a_copy_and_then_its_original(true);
    assert!(!matches!(reply, Some(Reply::Result(_))), "the copy served");
    assert_eq!(contents, "old");
}
