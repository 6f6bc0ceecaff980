//! Acceptors that are replaced while their old processes live on. `o1` is the old process of `a1`.

use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::wire::message::{
    Envelope, Found, Listing, LogInquiry, Message, ToAcceptor, ToBatcher, ToLeader,
};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Ballot, Epoch, Membership, Note, Slot, Ticket};

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Reply, Sent, Shape};

/// Those who are cut off with the old processes. The reads of [`Cluster::read`] go through them.
const BYSTANDERS: &str = "b2,r2,l2,p2";

/// Replaces acceptors that are cut off, as an operator would who takes them for dead.
fn replace(c: &mut Cluster, acceptors: &[&str], disk: impl Fn(&mut Cluster, &str) -> Disk) {
    c.isolate("o");
    for name in acceptors {
        let disk = disk(c, name);
        c.start_beside(name, disk);
    }
    c.run_until("the new processes vote", |c| acceptors.iter().all(|name| c.is_voter(name)));
    c.run_ms(500);
}

fn empty(_: &mut Cluster, _: &str) -> Disk {
    Disk::default()
}

fn copied(c: &mut Cluster, name: &str) -> Disk {
    c.node(name).disk.clone()
}

/// Leaves `acceptors` and the bystanders on one side, and writes `new` on the other. Only the
/// unbatcher is on both.
fn split_and_write(c: &mut Cluster, acceptors: &str, others: &str) {
    let (past, present) = (format!("{acceptors},{BYSTANDERS}"), format!("{others},b1,r1,l1,p1"));
    c.heal();
    c.lose(&format!("{past} > {present}"));
    c.lose(&format!("{present} > {past}"));
    // Were `l2` to probe meanwhile, its side would be in an election and answer nothing anyway.
    c.crash("l2");
    c.run_ms(1000);
    c.commit("new");
}

#[track_caller]
fn assert_no_read_is_answered(c: &mut Cluster) {
    for _ in 0..10 {
        let read = c.read();
        c.run_ms(300);
        assert!(!matches!(c.reply(read), Some(Reply::Result(_))), "{:?}", c.reply(read));
    }
}

#[track_caller]
fn assert_the_old_side_does_nothing(mut c: Cluster) {
    assert_no_read_is_answered(&mut c);
    c.start("l2");
    let client = c.connect("b2", 0);
    let write = c.write_as(client, "lost");
    assert_no_read_is_answered(&mut c);
    assert!(!matches!(c.reply(write), Some(Reply::Result(_))));
    assert_eq!(c.count("l2", Note::ElectionsWon), 0);

    c.crash("b2");
    c.crash("p2");
    c.heal();
    c.isolate("o");
    c.start("b2");
    assert_eq!(c.contents(), "new");
}

fn after_one_write(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    c.commit("old");
    c
}

#[test]
fn an_old_process_makes_no_majority_with_an_acceptor_that_missed_a_write() {
    for disk in [empty, copied] {
        let mut c = after_one_write(MAJORITY);
        replace(&mut c, &["a1"], disk);
        split_and_write(&mut c, "o1,a3", "a1,a2");
        assert_the_old_side_does_nothing(c);
    }
}

#[test]
fn the_old_processes_of_a_whole_row_answer_no_read() {
    let mut c = after_one_write(GRID);
    replace(&mut c, &["a1", "a3"], empty);
    split_and_write(&mut c, "o1,o3", "a1,a2,a3,a4");
    assert_the_old_side_does_nothing(c);
}

#[test]
fn an_old_row_makes_no_quorum_with_the_column_that_missed_a_write() {
    let mut c = after_one_write(GRID);
    replace(&mut c, &["a1", "a3"], empty);
    split_and_write(&mut c, "o1,o3,a4", "a1,a2,a3");
    assert_the_old_side_does_nothing(c);
}

#[test]
fn where_a_write_needs_every_row_all_but_one_may_have_old_processes() {
    let mut c = after_one_write(Shape { write_quorum: 3, ..MAJORITY });
    replace(&mut c, &["a1", "a2"], empty);
    split_and_write(&mut c, "o1,o2", "a1,a2,a3");
    assert_the_old_side_does_nothing(c);
}

#[test]
fn two_old_processes_of_five_make_no_majority() {
    let mut c = after_one_write(Shape { rows: 5, write_quorum: 3, ..MAJORITY });
    replace(&mut c, &["a1", "a2"], copied);
    split_and_write(&mut c, "o1,o2,a5", "a1,a2,a3,a4");
    assert_the_old_side_does_nothing(c);
}

#[test]
fn a_peer_that_restarts_still_knows_that_the_old_process_was_replaced() {
    let mut c = after_one_write(MAJORITY);
    replace(&mut c, &["a1"], empty);
    split_and_write(&mut c, "o1,a3", "a1,a2");
    c.settings.trust_disks = true;
    c.start("a3");
    assert_the_old_side_does_nothing(c);
}

#[test]
fn an_old_process_casts_no_vote_in_a_later_ballot() {
    let mut c = after_one_write(MAJORITY);
    replace(&mut c, &["a1"], empty);
    c.heal();
    c.lose("l > o1");
    c.lose("p > a1,a2 Accept");
    c.forget_sent();
    let write = c.write("x");
    c.run_ms(80);
    assert!(!c.sent("p > o1 Accept").is_empty() && c.sent("o1 > p Accepted").is_empty());
    assert_eq!(c.reply(write), None);
}

#[test]
fn a_replica_fills_no_gap_from_the_listings_of_old_processes() {
    let mut c = after_one_write(MAJORITY);
    c.isolate("r2");
    // Only the old process votes for this, so its slot goes to another value.
    c.lose("p > a2,a3 Accept");
    let (proxy, _) = c.propose("lost");
    [&proxy, "b1"].into_iter().for_each(|node| c.crash(node));
    c.isolate("o");
    c.start_beside("a1", Disk::default());
    c.heal();
    c.isolate("o,r2");
    c.lose("p > a3 Accept");
    c.start("b1");
    c.run_until("the new process votes", |c| c.is_voter("a1"));
    c.commit("new");

    c.heal();
    c.lose("l,p > o1");
    c.lose("r2 > a1,a2,r1");
    c.run_ms(1000);
    assert!(!c.sent("o1 > r2 Listing").is_empty() && !c.sent("a3 > r2 Listing").is_empty());
    assert_eq!(c.writes("r2"), ["old"]);
    c.heal();
    c.isolate("o");
    c.run_until("r2 has the write", |c| c.writes("r2") == ["old", "new"]);
}

#[test]
fn an_old_process_that_hears_the_leader_gives_up_its_vote_and_may_catch_up_again() {
    let mut c = after_one_write(MAJORITY);
    replace(&mut c, &["a1"], empty);
    c.lose("p > a3 Accept");
    let (_, vote) = c.propose("new");
    c.crash("a1");
    c.heal();
    c.lose("l > o1 Admit");
    c.next("l > o1 Enrol");
    assert_eq!(c.acceptor("o1").standing, Standing::Restarted);
    c.heal();
    c.run_until("it votes again", |c| c.is_voter("o1"));
    assert_eq!(c.node("o1").disk.votes[&vote.slot].value, vote.value);
}

#[test]
fn two_processes_that_both_reach_everybody_lose_no_write() {
    let mut c = after_one_write(MAJORITY);
    c.start_beside("a1", Disk::default());
    for text in (0..20).map(|n| n.to_string()) {
        c.commit(&text);
        c.run_ms(130);
        assert_eq!(c.contents(), text);
    }
}

#[test]
fn a_late_admission_does_not_count_for_a_process_that_has_been_named_again() {
    let mut c = after_one_write(MAJORITY);
    c.hold("l > a1 Admit");
    c.start("a1");
    let late = c.next("l > a1 Admit");
    // A second process takes the seat, and the first is then named again but not yet admitted.
    c.heal();
    replace(&mut c, &["a1"], empty);
    c.crash("a1");
    c.heal();
    c.lose("l > o1 Admit");
    c.next("l > o1 Admit");
    c.deliver(Sent::new(&late.from, "o1", late.envelope));
    c.run_ms(50);
    assert!(!c.is_voter("o1"));
}

#[test]
fn a_voter_that_missed_an_election_votes_and_answers_in_its_ballot() {
    let mut c = after_one_write(MAJORITY);
    c.lose("l > a3 Probe,Prepare");
    c.inject("l1", "l2", Message::Leader(ToLeader::TakeOver));
    c.run_until("l2 leads", |c| c.leads("l2"));
    let ballot = c.ballot("l2");
    c.crash("a2");
    c.commit("x");
    assert_eq!((c.contents(), c.ballot("l2")), ("x".into(), ballot));
}

#[test]
fn a_read_asks_again_those_that_answered_in_an_earlier_ballot() {
    let mut c = after_one_write(MAJORITY);
    c.lose("l > a3");
    c.inject("l1", "l2", Message::Leader(ToLeader::TakeOver));
    c.run_until("l2 leads", |c| c.leads("l2"));
    c.lose("b > a2");
    let read = c.read();
    c.run_ms(50);
    assert!(!c.sent("a3 > b2 Watermark").is_empty() && c.reply(read).is_none());
    c.heal();
    c.lose("b > a2");
    assert_eq!(c.result(read), "old");
}

#[test]
fn an_acceptor_that_is_cut_off_through_two_changes_keeps_its_vote() {
    let mut c = after_one_write(MAJORITY);
    c.isolate("a3");
    for ttl_ms in [5000, 6000] {
        c.reconfigure(|next| next.settings.session_ttl_ms = ttl_ms).unwrap();
        c.commit("x");
    }
    c.crash("a2");
    c.heal();
    c.run_ms(1000);
    c.commit("y");
    assert_eq!(c.contents(), "y");
    assert_eq!(c.count("a3", Note::Rejoins), 1, "it caught up only at its first start");
}

#[test]
fn an_old_process_that_answers_the_probe_of_a_change_does_not_enter_the_epoch_as_a_voter() {
    let mut c = after_one_write(MAJORITY);
    replace(&mut c, &["a1"], empty);
    c.heal();
    c.lose("l > a1 Probe");
    c.lose("l > a,o Enrol,Prepare");
    c.reconfigure(|next| next.settings.session_ttl_ms = 5000).unwrap();
    assert!(!c.sent("o1 > l Report").is_empty());
    assert_eq!(c.host("o1").cx.membership.epoch, Epoch(1));
    assert!(c.is_voter("a1") && !c.is_voter("o1"));
}

fn seat_a4(next: &mut Membership) {
    next.grid.columns[0][2] = next.id_of("a4").expect("it is a spare");
}

/// Asks for a change that would take a few milliseconds if the votes could be copied.
#[track_caller]
fn assert_is_not_made(c: &mut Cluster, edit: impl FnOnce(&mut Membership)) {
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    edit(&mut next);
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(next.into()));
    let tag = c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    c.run_ms(1500);
    assert_eq!((c.reply(tag), c.host("l1").cx.membership.epoch), (None, Epoch(0)));
}

#[test]
fn an_heir_does_not_copy_from_an_old_process_and_an_acceptor_that_missed_a_write() {
    let mut c = after_one_write(Shape { spares: 1, ..MAJORITY });
    replace(&mut c, &["a1"], empty);
    c.lose("p > a3 Accept");
    c.commit("new");
    c.heal();
    c.lose("l,p > o1");
    c.lose("a4 > a1,a2");
    assert_is_not_made(&mut c, seat_a4);
    assert!(!c.sent("o1 > a4 Listing").is_empty());
}

#[test]
fn an_heir_that_keeps_its_seat_must_not_be_an_old_process() {
    let mut c = after_one_write(Shape { rows: 3, ..GRID });
    replace(&mut c, &["a1"], empty);
    c.heal();
    c.lose("l,p > o1 Enrol,Prepare,Probe,Accept");
    c.lose("l > a1 Inherit");
    assert_is_not_made(&mut c, |next| next.grid.columns.truncate(1));
    assert!(!c.sent("o1 > l Inherited").is_empty());
}

#[test]
fn of_an_heir_and_its_twin_on_a_copied_disk_only_one_takes_the_seat() {
    let mut c = after_one_write(Shape { spares: 1, ..MAJORITY });
    c.start_on("a4", Disk::default());
    c.run_until("it has joined the log", |c| c.log_id("a4").is_some());
    // The copy is begun in the name of the first process, and the second finishes it.
    let order = ToAcceptor::Inherit { ticket: Ticket(1), columns: vec![0], through: Slot(3) };
    c.inject("l2", "a4", Message::Acceptor(order));
    let disk = copied(&mut c, "a4");
    c.start_beside("a4", disk);
    c.lose("l > o4 Inherit");
    c.lose("l > a4,o4 Probe,Enrol");
    c.reconfigure(seat_a4).unwrap();
    assert_eq!(c.host("o4").cx.membership.epoch, Epoch(1));
    assert!(c.is_voter("a4") && !c.is_voter("o4"));
}

#[test]
fn an_heir_that_misses_its_first_epoch_keeps_its_seat_only_if_nobody_has_taken_it() {
    for is_replaced in [false, true] {
        let mut c = after_one_write(Shape { spares: 1, ..MAJORITY });
        c.lose("* > a4 Membership");
        c.reconfigure(seat_a4).unwrap();
        if is_replaced {
            c.heal();
            replace(&mut c, &["a4"], empty);
        }
        c.commit("x");
        c.reconfigure(|next| next.settings.session_ttl_ms = 5000).unwrap();
        let heir = if is_replaced { "o4" } else { "a4" };
        let entry = c.host("l1").cx.membership.clone();
        assert_eq!(c.host(heir).cx.membership.epoch, Epoch(0));
        c.inject("l1", heir, Message::Membership(entry));
        assert_eq!(c.is_voter(heir), !is_replaced);
    }
}

/// Starts new processes for two acceptors, with the network split from the start. Each side has one
/// of the old processes, the other's new one, and one more acceptor.
fn assert_only_one_side_elects(shape: Shape, replaced: [&str; 2], sides: [&str; 2]) {
    let mut c = after_one_write(shape);
    let (one, other) = (format!("{},l1,p1,r1,b1", sides[0]), format!("{},{BYSTANDERS}", sides[1]));
    c.lose(&format!("{one} > {other}"));
    c.lose(&format!("{other} > {one}"));
    replaced.into_iter().for_each(|name| c.start_beside(name, Disk::default()));
    let before = c.count("l1", Note::ElectionsWon);
    c.write("x");
    c.run_ms(3000);
    let won = [c.count("l1", Note::ElectionsWon) - before, c.count("l2", Note::ElectionsWon)];
    assert!(won.contains(&0), "the two sides won {won:?} elections");

    c.heal();
    c.isolate("o");
    c.run_ms(2000);
    c.commit("y");
}

#[test]
fn two_elections_do_not_both_win_with_half_of_an_old_row_and_half_of_a_new_one() {
    assert_only_one_side_elects(GRID, ["a1", "a3"], ["a1,a2,o3", "o1,a3,a4"]);
}

#[test]
fn two_elections_in_one_column_do_not_both_make_up_their_write_quorums_with_new_processes() {
    let shape = Shape { rows: 4, write_quorum: 3, ..MAJORITY };
    assert_only_one_side_elects(shape, ["a1", "a2"], ["a1,o2,a3", "o1,a2,a4"]);
}

#[test]
fn an_old_process_that_is_given_a_new_name_answers_nothing_until_it_has_caught_up() {
    let mut c = after_one_write(MAJORITY);
    replace(&mut c, &["a1"], empty);
    c.crash("a1");
    c.heal();
    c.lose("l > o1 Enrol,Admit");
    c.inject("l1", "l2", Message::Leader(ToLeader::TakeOver));
    c.run_until("l2 leads", |c| c.leads("l2"));
    assert_eq!(c.acceptor("o1").promised, c.ballot("l2"));
    c.forget_sent();
    c.inject("b2", "o1", Message::Acceptor(ToAcceptor::Watermark { ticket: Ticket(1) }));
    c.commit("x");
    assert!(c.sent("o1 > b,p Watermark,Accepted").is_empty());
}

/// Has the answer of `a1` come from a ballot that never won, as that of a process which then dies may.
fn answer_in_a_lost_ballot(c: &mut Cluster, pattern: &str) {
    let mut answer = c.next(pattern);
    match &mut answer.envelope.message {
        Message::Batcher(ToBatcher::Watermark { ballot, .. })
        | Message::Found(_, Found::Listing(Listing { ballot: Some(ballot), .. })) => {
            ballot.round += 1
        }
        other => panic!("{other:?} has no ballot"),
    }
    c.deliver(answer);
}

#[test]
fn a_read_asks_again_an_acceptor_whose_earlier_process_answered_in_a_later_ballot() {
    let mut c = after_one_write(MAJORITY);
    c.crash("a3");
    c.lose("a1 > b2 Watermark");
    let read = c.read();
    answer_in_a_lost_ballot(&mut c, "a1 > b2 Watermark");
    c.heal();
    assert_eq!(c.result(read), "old");
}

#[test]
fn a_replica_asks_again_an_acceptor_whose_earlier_process_answered_in_a_later_ballot() {
    let mut c = after_one_write(MAJORITY);
    c.crash("a3");
    c.lose("p > r2");
    c.commit("new");
    c.heal();
    c.lose("a1 > r2 Listing");
    c.lose("r1 > r2");
    answer_in_a_lost_ballot(&mut c, "a1 > r2 Listing");
    c.heal();
    c.lose("r1 > r2");
    c.run_until("r2 has the write", |c| c.writes("r2") == ["old", "new"]);
}

/// An acceptor that missed the log's beginning, and an old process from before it, are in no log.
#[test]
fn an_old_process_does_not_help_to_lead_a_node_out_of_its_log() {
    for is_replaced in [false, true] {
        let mut c = after_one_write(MAJORITY);
        c.hold("a > p1 Log");
        let in_no_log = |message| Envelope { log: None, epoch: Epoch(0), message };
        c.deliver(Sent::new("b1", "p1", in_no_log(Message::Hello)));
        let (a1, asked) = (c.id("a1"), c.sent("a1,a3 > p1 Log"));
        for Sent { from, envelope: Envelope { mut message, .. }, .. } in asked {
            let Message::Log(LogInquiry::Answer { roster, .. }) = &mut message else { panic!() };
            if is_replaced && from == "a3" {
                roster.enter(a1, Ballot { round: 99, ..Ballot::default() });
            }
            c.deliver(Sent::new(&from, "p1", in_no_log(message)));
        }
        assert_eq!(c.log_id("p1").is_some(), is_replaced);
    }
}

/// The entry lists the old process, since it was proposed before the new one was named. So the old
/// one holds the seat in the next epoch, although the peers' disks have a higher name for it.
/// Returns a vote that the old one has then cast.
fn name_a_process_while_a_change_is_chosen() -> (Cluster, Vote) {
    let mut c = after_one_write(Shape { spares: 1, ..MAJORITY });
    c.crash("l2");
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    seat_a4(&mut next);
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(next.into()));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    c.hold("a4 > l Inherited");
    c.run_ms(5);
    c.heal();
    c.hold("a > p Accepted");
    c.release("a4 > l Inherited");
    c.run_until("a2 votes for the change", |c| {
        c.node("a2").disk.votes.values().any(|vote| vote.value.membership().is_some())
    });
    c.start("l1");
    replace(&mut c, &["a1"], empty);

    c.heal();
    c.isolate("o,a1");
    c.lose("l > a2 Probe");
    c.run_until("the change is made", |c| c.host("a4").cx.membership.epoch == Epoch(1));
    c.heal();
    c.isolate("a1,a2");
    c.run_ms(1000);
    let (_, vote) = c.propose("new");
    c.value_at("r1", vote.slot);
    c.run_ms(500);
    c.crash("o1");
    (c, vote)
}

#[test]
fn a_word_does_not_count_for_a_process_that_was_named_while_a_change_was_chosen() {
    let (mut c, _) = name_a_process_while_a_change_is_chosen();
    c.heal();
    c.crash("a4");
    c.start("l1");
    c.run_until("it is in the next epoch", |c| c.host("a1").cx.membership.epoch == Epoch(1));
    c.order("a1", Admin::Vouch).unwrap();
    c.run_ms(2000);
    assert_eq!(c.count("l1", Note::ElectionsWon), 0);
}

#[test]
fn a_process_that_was_named_while_a_change_was_chosen_does_not_return_by_skipping_that_epoch() {
    let (mut c, vote) = name_a_process_while_a_change_is_chosen();
    c.heal();
    c.isolate("a1");
    c.start("l1");
    c.reconfigure(|next| next.settings.session_ttl_ms = 5000).unwrap();
    assert_eq!(c.host("a1").cx.membership.epoch, Epoch(0));
    let entry = c.host("l1").cx.membership.clone();
    c.inject("l1", "a1", Message::Membership(entry));
    assert!(!c.is_voter("a1"), "it votes without the write that its seat helped to choose");
    c.heal();
    c.run_until("it votes again", |c| c.is_voter("a1"));
    assert_eq!(c.node("a1").disk.votes[&vote.slot].value, vote.value);
}

#[test]
fn a_vouched_process_is_not_believed_once_another_has_taken_its_seat() {
    let mut c = after_one_write(MAJORITY);
    c.isolate("a1");
    c.start("a1");
    c.order("a1", Admin::VouchNeverReplaced).unwrap();
    c.heal();
    replace(&mut c, &["a1"], empty);
    split_and_write(&mut c, "o1,a3", "a1,a2");
    assert_the_old_side_does_nothing(c);
}

#[test]
fn a_name_from_a_failed_election_does_not_hide_that_a_vouched_process_was_replaced() {
    for is_vouched_first in [true, false] {
        let mut c = after_one_write(MAJORITY);
        c.lose("a1 > l1");
        c.start("a1");
        if is_vouched_first {
            c.order("a1", Admin::VouchNeverReplaced).unwrap();
        }
        c.lose("l2 > a2,a3 Prepare");
        c.inject("l1", "l2", Message::Leader(ToLeader::TakeOver));
        c.run_until("it has a name", |c| c.acceptor("a1").promised.leader == c.id("l2"));
        c.crash("l2");
        if !is_vouched_first {
            c.order("a1", Admin::VouchNeverReplaced).unwrap();
        }
        c.heal();
        replace(&mut c, &["a1"], empty);
        assert!(c.ballot("l1") < c.acceptor("o1").promised);
        split_and_write(&mut c, "o1,a3", "a1,a2");
        assert_the_old_side_does_nothing(c);
    }
}

/// The successor's name is then below the last ballot in which the vouched disk voted.
#[test]
fn a_name_from_a_paused_candidate_does_not_hide_that_a_vouched_process_was_replaced() {
    let mut c = after_one_write(MAJORITY);
    c.hold("l2 > a1 Probe");
    c.inject("l1", "l2", Message::Leader(ToLeader::TakeOver));
    let paused = std::mem::take(c.node("l2"));
    for text in ["x", "old"] {
        c.inject("l2", "l1", Message::Leader(ToLeader::TakeOver));
        c.commit(text);
    }
    c.lose("a1 > l1");
    c.start("a1");
    c.order("a1", Admin::VouchNeverReplaced).unwrap();
    c.isolate("o");
    c.start_beside("a1", Disk::default());
    c.hold("a1 > l2 Report");
    c.release("l2 > a1 Probe");
    *c.node("l2") = paused;
    c.release("a1 > l2 Report");
    let name = c.acceptor("a1").promised;
    assert!(name.leader == c.id("l2") && name < c.acceptor("o1").promised);
    c.crash("l2");

    c.heal();
    c.isolate("o");
    c.lose("l > a1 Enrol");
    c.run_until("the new process votes", |c| c.is_voter("a1"));
    split_and_write(&mut c, "o1,a3", "a1,a2");
    assert_the_old_side_does_nothing(c);
}

#[test]
fn two_candidates_that_each_get_one_promise_do_not_undo_an_operators_word() {
    let mut c = after_one_write(MAJORITY);
    c.crash("a2");
    c.isolate("l");
    ["a1", "a3", "l1", "l2"].into_iter().for_each(|node| c.start(node));
    ["a1", "a3"].into_iter().for_each(|node| c.order(node, Admin::Vouch).unwrap());
    c.heal();
    c.lose("l > l");
    c.hold("l > a Prepare");
    c.forget_sent();
    c.run_until("both stand", |c| {
        ["l1 > a Prepare", "l2 > a Prepare"].map(|it| c.sent(it).is_empty()) == [false; 2]
    });
    ["l1 > a1", "l2 > a3", "l > a"].into_iter().for_each(|link| c.release(link));
    assert_ne!(c.acceptor("a1").promised, c.acceptor("a3").promised);
    c.heal();
    assert_eq!(c.contents(), "old");
}

#[test]
fn an_operator_can_vouch_for_a_disk_that_missed_the_election_that_named_its_last_process() {
    let mut c = after_one_write(MAJORITY);
    c.lose("l > a1 Prepare");
    c.start("a1");
    c.next("l > a1 Prepare");
    c.run_ms(10);
    c.crash("a2");
    c.start("a1");
    c.heal();
    c.run_ms(2000);
    assert!(!c.is_voter("a1"));
    c.order("a1", Admin::VouchNeverReplaced).unwrap();
    c.run_until("it votes", |c| c.is_voter("a1"));
    c.commit("new");
}

#[test]
fn an_election_that_stops_half_way_does_not_undo_an_operators_word() {
    let mut c = after_one_write(MAJORITY);
    c.crash("a2");
    c.start("a1");
    c.run_ms(1000);
    c.lose("l > a Admit");
    c.order("a1", Admin::Vouch).unwrap();
    c.next("l > a1 Admit");
    c.heal();
    c.run_until("it votes", |c| c.is_voter("a1"));
    c.commit("new");
}
