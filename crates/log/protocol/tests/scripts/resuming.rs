//! An acceptor's process restarts, and its machine does not.

use std::sync::Arc;

use gridlog_protocol::disk::{DiskEvent, ResumeRecord};
use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::wire::message::{Message, ToLeader};
use gridlog_protocol::{Epoch, Membership, Note};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Reply, Shape};

fn has_resumed(c: &mut Cluster, acceptor: &str) -> bool {
    c.count(acceptor, Note::VotersResumed) == 1
}

/// Runs until the voters have noticed which acceptors are silent.
fn notice(c: &mut Cluster) {
    c.run_ms(400);
}

/// `a1` and `a2` have chosen a write that `a3` has missed, and `a1` is down. Returns the disk that
/// `a2` had before that write, when it already took `a1` for down and `a3` for its partner.
fn with_a_write_that_only_a2_can_show() -> (Cluster, Disk) {
    let mut c = Cluster::new(MAJORITY);
    c.lose("a1 > l");
    notice(&mut c);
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

#[test]
fn a_process_can_restart_again_before_it_has_been_admitted_or_has_caught_up() {
    for lost in ["l > a2 Probe", "l > a2 Admit", "a > a2 Listing"] {
        let (mut c, _) = with_a_write_that_only_a2_can_show();
        c.lose(lost);
        c.restart_process("a2");
        c.next(lost);
        c.run_ms(10);
        c.restart_process("a2");
        c.heal();
        c.run_until("it votes", |c| c.is_voter("a2"));
        assert_eq!(c.contents(), "x");
    }
}

#[test]
fn a_process_can_crash_again_and_again_at_any_point_of_its_first_write() {
    let (mut c, _) = with_a_write_that_only_a2_can_show();
    for kept_records in [0, 1, 2, 0, 100] {
        c.restart_process("a2");
        c.node("a2").disk_stalled = true;
        c.run_ms(300);
        c.tear_write("a2", kept_records);
    }
    c.restart_process("a2");
    c.run_until("it votes", |c| c.is_voter("a2"));
    assert_eq!(c.contents(), "x");
}

#[test]
fn a_process_replaces_the_record_that_it_was_given_before_it_answers_anybody() {
    for is_believed in [true, false] {
        let mut c = with_a1_down(MAJORITY);
        let given = c.node("a2").resume_record.clone();
        if !is_believed {
            c.node("a2").disk = Disk::default();
        }
        c.restart_process("a2");
        let first = c.host("a2").cx.effects.first();
        let Some(gridlog_protocol::Effect::Resume(own)) = first else { panic!("it is kept") };
        assert!(*own != given && own.is_some() == is_believed);
    }
}

fn with_a1_down(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    c.crash("a1");
    notice(&mut c);
    c
}

#[test]
fn a_word_outlasts_elections_of_which_any_one_acceptor_misses_a_step() {
    for lost in ["l > a2 Believe", "l > a2 Prepare", "l > a3 Prepare", "a2 > l Promise"] {
        for restarted in [&["a2"][..], &["a2", "a3"]] {
            let mut c = with_a1_down(MAJORITY);
            c.lose(lost);
            for _ in 0..3 {
                restarted.iter().for_each(|node| c.restart_process(node));
                c.next(lost);
                c.run_ms(700);
            }
            c.heal();
            c.run_until(lost, |c| c.is_voter("a2") && c.is_voter("a3"));
        }
    }
}

#[test]
fn kills_and_cuts_at_any_time_leave_no_acceptor_waiting_for_one_that_is_long_dead() {
    for (shape, up) in [(MAJORITY, &["a2", "a3"][..]), (GRID, &["a2", "a3", "a4"])] {
        for seed in 0..20 {
            let (mut c, mut rng) = (with_a1_down(shape), SmallRng::seed_from_u64(seed));
            up.iter().for_each(|node| c.node(node).sync_ms = 2);
            c.delay("* > a2", 3);
            c.delay("* > *", 1);
            for _ in 0..10 {
                let victim = up[rng.random_range(0..up.len())];
                c.restart_process(victim);
                c.run_ms(rng.random_range(20..220));
                match rng.random_range(0..4) {
                    0 => c.restart_process("l1"),
                    1 => c.restart_process("l2"),
                    2 => c.isolate(victim),
                    _ => continue,
                }
                c.run_ms(rng.random_range(0..600));
                c.heal();
            }
            c.run_until(&format!("seed {seed}"), |c| up.iter().all(|node| c.is_voter(node)));
        }
    }
}

#[test]
fn a_word_needs_no_partner_in_another_column_if_its_own_has_a_write_quorum() {
    let mut c = with_a1_down(Shape { columns: 2, ..MAJORITY });
    c.crash("a4");
    c.restart_process("a2");
    c.run_until("it votes", |c| c.is_voter("a2"));
}

#[test]
fn an_election_does_not_wait_for_a_process_whose_word_it_does_not_need() {
    let mut c = with_a1_down(Shape { rows: 5, write_quorum: 3, ..MAJORITY });
    c.lose("a2 > l Believed");
    c.restart_process("a2");
    c.next("l > a2 Believe");
    c.commit("x");
    c.run_until("it votes", |c| c.is_voter("a2"));
}

#[test]
fn a_process_that_was_started_with_a_word_leaves_a_record_like_any_other() {
    let mut c = with_a1_down(MAJORITY);
    c.settings.is_disk_trusted = true;
    c.start("a2");
    c.commit("x");
    notice(&mut c);
    c.settings.is_disk_trusted = false;
    c.restart_process("a2");
    c.commit("y");
}

#[test]
fn an_exhausted_disk_records_partners_once() {
    let mut c = Cluster::new(MAJORITY);
    c.host("a2").on_disk(DiskEvent::Full(true));
    c.host("a2").on_disk(DiskEvent::Exhausted(true));
    c.isolate("a1");
    notice(&mut c);
    let partners = c.node("a2").disk.recover().partners;
    c.heal();
    notice(&mut c);
    assert!(partners.is_some() && c.node("a2").disk.recover().partners == partners);
}

#[test]
fn an_exhausted_disk_gives_up_its_partners_with_trust_disks() {
    let mut c = with_a1_down(MAJORITY);
    assert!(c.node("a2").disk.recover().partners.is_some());
    c.host("a2").on_disk(DiskEvent::Full(true));
    c.host("a2").on_disk(DiskEvent::Exhausted(true));
    c.host("a2").cx.settings.trust_disks = true;
    notice(&mut c);
    assert_eq!(c.node("a2").disk.recover().partners, None);
}

/// The change lists the name that `a2` had before its restart.
#[test]
#[should_panic(expected = "restart-during-a-change-waits")]
fn with_one_acceptor_down_a_second_can_restart_while_a_change_is_undecided() {
    let mut c = with_a1_down(MAJORITY);
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    next.settings.session_ttl_ms += 1;
    c.lose("a2 > p Accepted");
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(Arc::new(next)));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    let has_vote = |c: &mut Cluster| {
        c.node("a3").disk.votes.values().any(|it| it.value.membership().is_some())
    };
    c.run_until("the change is proposed", has_vote);
    c.restart_process("a2");
    c.heal();
    c.run_ms(5000);
    assert!(c.is_voter("a2"), "restart-during-a-change-waits");
}

#[test]
fn an_acceptor_counts_as_down_if_its_disk_hangs_or_it_never_catches_up() {
    for has_hung in [true, false] {
        let mut c = Cluster::new(MAJORITY);
        if has_hung {
            c.node("a1").disk_stalled = true;
        } else {
            c.lose("a > a1 Listing");
            c.start("a1");
        }
        c.commit("x");
        c.run_ms(1000);
        c.crash("a1");
        c.restart_process("a2");
        c.run_until("it votes", |c| c.is_voter("a2"));
    }
}

#[test]
fn the_voters_hear_at_once_of_an_acceptor_whose_connection_is_reset() {
    let mut c = Cluster::new(MAJORITY);
    let a1 = c.id("a1");
    c.crash("a1");
    c.host("l1").on_link_down(a1);
    c.run_ms(1);
    c.restart_process("a2");
    c.run_until("it votes", |c| c.is_voter("a2"));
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

/// `a2` and `a3` see what they would if `a2`'s machine had been restored, after it had served with `a1`.
#[test]
#[should_panic(expected = "two-stop-one-returns")]
fn one_of_two_acceptors_that_stopped_together_can_go_on_with_the_third() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("a1");
    c.restart_process("a2");
    c.run_ms(5000);
    assert!(c.is_voter("a2"), "two-stop-one-returns");
}

#[test]
fn the_acceptors_that_are_up_elect_a_leader_after_every_process_has_restarted() {
    for shape in [MAJORITY, GRID] {
        let mut c = Cluster::new(shape);
        c.commit("x");
        c.crash("a1");
        notice(&mut c);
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
        elsewhere.crash("a1");
        notice(&mut elsewhere);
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
    let (mut c, image) = with_a_write_that_only_a2_can_show();
    c.lose("a > a2 Listing");
    c.start("a1");
    c.start_on("a2", image);
    c.next("l > a2 Admit");
    c.restart_process("a2");
    assert!(!has_resumed(&mut c, "a2"));
}

#[test]
fn a_process_leaves_nothing_to_resume_while_a_copy_of_its_disk_could_name_other_partners() {
    let (mut c, _) = with_a_write_that_only_a2_can_show();
    c.start("a1");
    c.run_until("it votes", |c| c.is_voter("a1"));
    c.lose("a3 > l");
    let a3 = c.id("a3");
    c.host("l1").on_link_down(a3);
    assert!(c.node("a2").resume_record.is_some());
    c.lose("l > a2 Enrol");
    c.run_ms(100);
    c.node("a2").disk_stalled = true;
    c.deliver(c.sent("l1 > a2 Enrol").pop().expect("it is sent again and again"));
    assert_eq!(c.node("a2").resume_record, None);
    c.node("a2").disk_stalled = false;
    c.run_ms(1);
    assert!(c.node("a2").resume_record.is_some());
}

#[test]
fn a_process_that_resumes_after_it_was_replaced_neither_votes_nor_answers() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("a3 > l Enrolled");
    notice(&mut c);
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
    let mut c = Cluster::new(Shape { rows: 5, write_quorum: 3, spares: 1, ..MAJORITY });
    c.crash("a1");
    notice(&mut c);
    assert!(c.node("a2").resume_record.is_some());
    c.node("a2").disk_stalled = true;
    let a6 = c.id("a6");
    c.reconfigure(|next| next.grid.columns[0][0] = a6).unwrap();
    c.run_ms(10);
    c.restart_process("a2");
    assert!(!has_resumed(&mut c, "a2"));
}

/// `a3` is cut off, and `a1` is stopped. It has had time to notice if it `has_partners`, and `a2` is then
/// its partner. Returns what its machine holds.
fn with_a1_stopped(has_partners: bool) -> (Cluster, (Disk, Option<ResumeRecord>)) {
    let mut c = Cluster::new(MAJORITY);
    c.isolate("a3");
    if has_partners {
        notice(&mut c);
    }
    c.crash("a1");
    let machine = (c.node("a1").disk.clone(), c.node("a1").resume_record.clone());
    assert_eq!(machine.1.is_some(), has_partners);
    (c, machine)
}

/// Only the standby and `acceptors` are left, and they must not elect it.
#[track_caller]
fn assert_no_election_with(c: &mut Cluster, acceptors: [&str; 2], bug: &str) {
    c.heal();
    c.crash("l1");
    let others = ["a1", "o1", "a2", "a3"].into_iter().filter(|it| !acceptors.contains(it));
    others.for_each(|node| c.isolate(node));
    c.start("l2");
    c.run_ms(3000);
    assert_eq!(c.count("l2", Note::ElectionsWon), 0, "{bug}");
}

#[test]
fn a_word_for_a_moved_folder_holds_if_its_old_machine_starts_the_acceptor_again() {
    for (has_partners, peer) in [(false, "a3"), (true, "a3"), (true, "a2")] {
        let (mut c, (folder, _)) = with_a1_stopped(has_partners);
        c.start_beside("a1", folder);
        c.order("a1", Admin::Vouch).unwrap();
        c.run_until("it votes", |c| c.is_voter("a1"));
        c.commit("x");

        c.restart_process("o1");
        assert_eq!(has_resumed(&mut c, "o1"), has_partners);
        assert_no_election_with(&mut c, ["o1", peer], "the old machine was believed");
    }
}

#[test]
fn a_word_for_a_moved_folder_counts_only_with_the_partners_that_its_old_machine_needs() {
    let (mut c, (folder, _)) = with_a1_stopped(true);
    c.start_beside("a1", folder);
    c.order("a1", Admin::Vouch).unwrap();
    assert_no_election_with(&mut c, ["a1", "a3"], "the copy was believed without a2");
    let waiting = c.host("a1").status().waiting;
    assert!(waiting.iter().any(|why| why.contains("served with a2")), "{waiting:?}");

    c.settings.trust_disks = true;
    c.start("a1");
    assert_no_election_with(&mut c, ["a1", "a3"], "a trusted copy was believed without a2");

    c.settings.is_only_copy = true;
    c.start("a1");
    c.commit("x");
}

/// Both machines have held a record for this disk, and both records have the same partners.
#[test]
fn a_word_holds_for_a_folder_that_is_moved_back_before_it_has_taken_new_partners() {
    let (mut c, (folder, _)) = with_a1_stopped(true);
    c.lose("l > a1 Enrol");
    c.start_beside("a1", folder);
    c.order("a1", Admin::Vouch).unwrap();
    c.run_until("it votes", |c| c.is_voter("a1"));
    c.crash("a1");

    c.heal();
    c.isolate("a2");
    c.node("o1").disk = c.node("a1").disk.clone();
    c.restart_process("o1");
    c.order("o1", Admin::Vouch).unwrap();
    let written = try_to_write(&mut c);

    c.restart_process("a1");
    assert_is_kept(c, written, "o1,a3");
}

#[test]
fn an_exhausted_disk_that_has_moved_leaves_a_record_on_its_new_machine() {
    let (mut c, (folder, _)) = with_a1_stopped(true);
    c.lose("l > a1 Enrol");
    c.start_beside("a1", folder);
    c.order("a1", Admin::Vouch).unwrap();
    c.run_until("it votes", |c| c.is_voter("a1"));
    c.host("a1").on_disk(DiskEvent::Full(true));
    c.host("a1").on_disk(DiskEvent::Exhausted(true));
    c.heal();
    c.isolate("a3");
    notice(&mut c);
    c.restart_process("a1");
    assert!(has_resumed(&mut c, "a1"));
}

#[test]
fn a_word_counts_without_a_partner_that_is_gone_once_the_disk_is_said_to_be_the_only_copy() {
    for has_rebooted in [false, true] {
        let (mut c, _) = with_a1_stopped(true);
        c.crash("a2");
        c.heal();
        if has_rebooted {
            c.start("a1")
        } else {
            c.restart_process("a1")
        }
        c.order("a1", Admin::Vouch).unwrap();
        c.run_ms(3000);
        assert!(!c.is_voter("a1"));
        for node in ["a1", "l1"] {
            let waiting = c.host(node).status().waiting;
            assert!(waiting.iter().any(|why| why.contains("vouch --only-copy")), "{waiting:?}");
        }
        c.order("a1", Admin::VouchForOnlyCopy).unwrap();
        // A plain word does not take the stronger one back.
        c.order("a1", Admin::Vouch).unwrap();
        c.commit("x");
    }
}

#[test]
fn a_plain_word_counts_with_the_partners_or_with_any_peer_if_there_are_none() {
    for (has_partners, gone) in [(true, "a3"), (false, "a2"), (false, "a3")] {
        let (mut c, _) = with_a1_stopped(has_partners);
        c.crash(gone);
        c.heal();
        c.start("a1");
        c.order("a1", Admin::Vouch).unwrap();
        c.commit("x");
    }
}

#[test]
fn an_acceptor_gives_up_its_partners_once_all_are_up_again() {
    let mut c = with_a1_down(MAJORITY);
    c.start("a1");
    c.run_until("it votes", |c| c.is_voter("a1"));
    notice(&mut c);
    c.crash("a3");
    c.start("a2");
    c.order("a2", Admin::Vouch).unwrap();
    c.commit("x");
}

#[test]
fn with_trust_disks_an_acceptor_keeps_no_record_and_goes_on_with_any_peer() {
    let (mut c, _) = with_a1_stopped(true);
    c.settings.trust_disks = true;
    c.start("a1");
    c.commit("x");
    notice(&mut c);
    assert_eq!(c.node("a1").resume_record, None);

    c.crash("a2");
    c.start("a1");
    c.heal();
    c.commit("y");
}

/// The partner reports, and then promises too late: the old machine has been admitted meanwhile.
#[test]
fn a_partner_must_promise_and_not_only_report() {
    let (mut c, (folder, _)) = with_a1_stopped(true);
    c.heal();
    c.crash("l1");
    c.lose("l2 > a2 Prepare");
    c.start_beside("a1", folder);
    c.order("a1", Admin::Vouch).unwrap();
    c.next("l2 > a2 Prepare");
    c.run_ms(50);
    assert_eq!(c.count("l2", Note::ElectionsWon), 0);
}

fn restore(c: &mut Cluster, node: &str, (disk, record): (Disk, Option<ResumeRecord>)) {
    (c.node(node).disk, c.node(node).resume_record) = (disk, record);
    c.restart_process(node);
}

#[test]
fn a_machine_that_is_restored_with_its_memory_is_not_believed_a_second_time() {
    for peer in ["a2", "a3"] {
        let (mut c, snapshot) = with_a1_stopped(true);
        c.restart_process("a1");
        c.run_until("it votes", |c| c.is_voter("a1"));
        c.heal();
        c.lose(&format!("p > {peer} Accept"));
        c.commit("x");

        restore(&mut c, "a1", snapshot);
        assert!(has_resumed(&mut c, "a1"));
        assert_no_election_with(&mut c, ["a1", peer], "the old disk was believed");
        c.heal();
        c.run_until("it has caught up", |c| c.is_voter("a1"));
        assert_eq!(c.contents(), "x");
    }
}

/// The partner of an old epoch may take no part in the election that believes a copy in the next.
#[test]
fn a_machines_word_ends_with_its_epoch() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("a3 > l Enrolled");
    notice(&mut c);
    c.lose("* > a1 Membership");
    c.reconfigure(|next| next.settings.session_ttl_ms += 1).unwrap();
    c.isolate("l,a3");
    c.restart_process("a1");
    assert!(has_resumed(&mut c, "a1"));
    let next = c.host("l1").cx.membership.clone();
    c.inject("l1", "a1", Message::Membership(next));
    assert_no_election_with(&mut c, ["a1", "a2"], "the word outlived its epoch");
}

/// Gives the cluster time to elect a leader and to choose `x`, and says whether it has.
fn try_to_write(c: &mut Cluster) -> bool {
    c.inject("l2", "l1", Message::Leader(ToLeader::TakeOver));
    c.run_ms(2000);
    let write = c.write("x");
    c.run_ms(2000);
    matches!(c.reply(write), Some(Reply::Result(_)))
}

/// The acceptor that was away returns, and the `writers` are cut off in its place.
/// Only if nothing was written may the others elect a leader, and then they must.
#[track_caller]
fn assert_is_kept(mut c: Cluster, written: bool, writers: &str) {
    // No value must reach the replicas, or the harness would fail before the verdict.
    c.crash("p1");
    c.crash("p2");
    c.heal();
    c.crash("l1");
    c.isolate(writers);
    c.start("l2");
    c.run_ms(3000);
    assert_eq!(c.count("l2", Note::ElectionsWon) > 0, !written, "x was written: {written}");
}

/// `a1` and `a2` see what they would if `a1` had only now been started. So `a1` must not have served with
/// `a3` on a word that says nothing of saved images.
#[test]
fn a_word_holds_if_its_machine_is_then_restored_with_its_memory() {
    let words: [fn(&mut Cluster); 4] = [
        |c| c.restart_process("a1"),
        |c| c.start("a1"),
        |c| {
            c.settings.is_disk_trusted = true;
            c.start("a1");
        },
        |c| {
            c.settings.trust_disks = true;
            c.start("a1");
        },
    ];
    for start in words {
        let (mut c, snapshot) = with_a1_stopped(true);
        let settings = c.settings.clone();
        c.heal();
        c.isolate("a2");
        start(&mut c);
        if !c.settings.trusts_own_disk() {
            c.order("a1", Admin::Vouch).unwrap();
        }
        let written = try_to_write(&mut c);

        c.settings = settings;
        restore(&mut c, "a1", snapshot);
        assert_is_kept(c, written, "a3");
    }
}
