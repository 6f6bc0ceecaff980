//! An acceptor's process restarts, and its machine does not.

use gridlog_protocol::Note;
use gridlog_protocol::wire::frontend::Admin;

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Shape};

fn has_resumed(c: &mut Cluster, acceptor: &str) -> bool {
    c.count(acceptor, Note::VotersResumed) == 1
}

/// `a1` and `a2` have chosen a write that `a3` has missed, and `a1` is down. Returns the disk that
/// `a2` had before that write.
fn with_a_write_that_only_a2_can_show() -> (Cluster, Disk) {
    let mut c = Cluster::new(MAJORITY);
    let image = c.node("a2").disk.clone();
    c.lose("p > a3 Accept");
    c.commit("x");
    c.crash("a1");
    c.heal();
    (c, image)
}

#[track_caller]
fn assert_waits_for_a1(mut c: Cluster) {
    assert!(!has_resumed(&mut c, "a2"));
    c.run_ms(2000);
    assert!(!c.is_voter("a2"));
    c.start("a1");
    c.run_until("it votes", |c| c.is_voter("a2"));
    assert_eq!(c.contents(), "x");
}

#[test]
fn with_one_acceptor_down_a_second_can_restart_again_and_again() {
    let (mut c, _) = with_a_write_that_only_a2_can_show();
    for text in ["a", "b", "c"] {
        c.crash("a2");
        c.run_ms(1000);
        c.restart_process("a2");
        c.run_until("it votes", |c| c.is_voter("a2"));
        c.commit(text);
    }
}

/// `a2` and `a3` see what they would if `a2` had an old disk and `x` had never been written.
#[test]
#[should_panic(expected = "one-down-one-rebooted")]
fn with_one_acceptor_down_the_machine_of_a_second_can_reboot() {
    let (mut c, _) = with_a_write_that_only_a2_can_show();
    c.start("a2");
    c.run_ms(5000);
    assert!(c.is_voter("a2"), "one-down-one-rebooted");
}

#[test]
fn the_acceptors_that_are_up_elect_a_leader_after_every_process_has_restarted() {
    for shape in [MAJORITY, GRID] {
        let mut c = Cluster::new(shape);
        c.commit("x");
        c.crash("a1");
        let acceptors = &["a2", "a3", "a4"][..shape.rows * shape.columns - 1];
        acceptors.iter().chain(&["l1", "l2", "p1", "p2"]).for_each(|node| c.restart_process(node));
        c.leader();
        assert_eq!(c.contents(), "x");
    }
}

#[test]
fn a_process_does_not_resume_on_a_disk_that_lacks_one_acknowledged_write() {
    let (mut c, image) = with_a_write_that_only_a2_can_show();
    c.node("a2").disk = image;
    c.restart_process("a2");
    assert_waits_for_a1(c);
}

#[test]
fn a_process_does_not_resume_on_an_old_disk_that_another_process_has_since_written_to() {
    // Tickets begin at random, so some of these processes have higher ones than the voter had.
    for starts in 1..10 {
        let mut elsewhere = Cluster::new(MAJORITY);
        (0..starts).for_each(|_| elsewhere.start("a2"));
        elsewhere.run_until("it has written", |c| c.is_voter("a2"));
        let (mut c, _) = with_a_write_that_only_a2_can_show();
        c.node("a2").disk = elsewhere.node("a2").disk.clone();
        c.restart_process("a2");
        assert!(!has_resumed(&mut c, "a2"));
    }
}

#[test]
fn a_process_that_was_no_voter_leaves_nothing_to_resume() {
    let (mut c, image) = with_a_write_that_only_a2_can_show();
    c.start_on("a2", image);
    c.run_ms(1000);
    c.restart_process("a2");
    assert_waits_for_a1(c);
}

#[test]
fn a_process_that_was_still_copying_leaves_nothing_to_resume() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("a > a2 Listing");
    c.start("a2");
    c.next("l > a2 Admit");
    c.restart_process("a2");
    assert!(!has_resumed(&mut c, "a2"));
}

#[test]
fn a_process_that_resumes_after_it_was_replaced_neither_votes_nor_answers() {
    let mut c = Cluster::new(MAJORITY);
    c.isolate("o1");
    c.start_beside("a1", Disk::default());
    c.run_until("its successor votes", |c| c.is_voter("a1"));
    c.lose("p > a2 Accept");
    c.commit("x");
    c.restart_process("o1");
    assert!(has_resumed(&mut c, "o1"));

    c.heal();
    c.isolate("a1,a3");
    c.crash("l1");
    c.forget_sent();
    let read = c.read();
    c.run_ms(900);
    assert_eq!(c.reply(read), None);
    assert!(c.sent("o1 > * Watermark,Accepted").is_empty());
    assert!(!c.leads("l2"));
}

#[test]
fn a_process_does_not_resume_if_its_disk_missed_a_change_that_it_had_acted_on() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    c.node("a2").disk_stalled = true;
    let a4 = c.id("a4");
    c.reconfigure(|next| next.grid.columns[0][0] = a4).unwrap();
    c.run_ms(10);
    c.restart_process("a2");
    assert!(!has_resumed(&mut c, "a2"));
}

/// `a1`'s folder has been moved and vouched for, and has helped to choose a write that `a3` lacks. The old
/// machine, `o1`, reaches only `a3` and the standby.
fn with_a_moved_folder() -> Cluster {
    let mut c = Cluster::new(MAJORITY);
    c.isolate("a3");
    c.crash("a1");
    let folder = c.node("a1").disk.clone();
    c.start_beside("a1", folder);
    c.order("a1", Admin::Vouch).unwrap();
    c.commit("x");

    c.heal();
    c.isolate("a1,a2,l1");
    c
}

#[test]
fn a_word_for_a_moved_folder_holds_once_its_old_machine_has_rebooted() {
    let mut c = with_a_moved_folder();
    c.start("o1");
    c.run_ms(3000);
    assert_eq!(c.count("l2", Note::ElectionsWon), 0);
}

/// `o1` and `a3` see what they would if the folder had never been moved, and `a2` were down.
#[test]
#[should_panic(expected = "moved-folder-resumes-on-its-old-machine")]
fn a_word_for_a_moved_folder_holds_if_its_old_machine_starts_the_acceptor_again() {
    let mut c = with_a_moved_folder();
    c.restart_process("o1");
    c.run_ms(3000);
    assert_eq!(c.count("l2", Note::ElectionsWon), 0, "moved-folder-resumes-on-its-old-machine");
}
