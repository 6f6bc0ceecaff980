//! Changes of membership, and the ones that the leader refuses.

use std::sync::Arc;

use gridlog_protocol::disk::Record;
use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::wire::message::{Envelope, LogInquiry, Message, ToAcceptor, ToLeader};
use gridlog_protocol::{
    Ballot, Context, Effect, Epoch, Membership, NodeId, Note, Placement, Role, Settings, ShardId,
    Slot, Ticket, Time, codec,
};
use gridlog_replica::{Event, Host, Verdict};

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Reply, Sent, Shape, member};

fn add_a_spare(next: &mut Membership) {
    next.nodes.insert(next.next_id, member(Role::Acceptor, 9, None));
    next.next_id.0 += 1;
}

#[track_caller]
fn assert_refused(c: &mut Cluster, reason: &str, edit: impl FnOnce(&mut Membership)) {
    let why = c.reconfigure(edit).expect_err("the change was made");
    assert!(why.contains(reason), "refused because {why}");
    assert_eq!(c.host("l1").cx.membership.epoch, Epoch(0));
    c.commit("the log goes on");
}

/// Replicas that report and never save cannot be told from slow ones, so the leader gives them 30 s.
/// No write may wait for that.
#[track_caller]
fn assert_refused_for_lag(c: &mut Cluster, edit: impl FnOnce(&mut Membership)) {
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    edit(&mut next);
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(Arc::new(next)));
    let change = c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    for _ in 0..31 {
        let write = c.write("the log goes on");
        c.run_ms(1000);
        assert_eq!(c.reply(write), Some(Reply::Result("the log goes on".into())));
    }
    let outcome = c.reply(change);
    let is_for_lag = matches!(&outcome, Some(Reply::Done(Err(why))) if why.contains("lag too far"));
    assert!(is_for_lag, "the change was answered with {outcome:?}");
    assert_eq!(c.host("l1").cx.membership.epoch, Epoch(0));
}

#[test]
fn a_new_grid_takes_over_only_once_it_holds_the_old_ones_votes() {
    let mut c = Cluster::new(Shape { spares: 3, ..MAJORITY });
    c.isolate("r2");
    let (_, vote) = c.propose("x");
    let heirs = vec![c.id("a4"), c.id("a5"), c.id("a6")];
    c.reconfigure(|next| next.grid.columns = vec![heirs]).unwrap();
    ["a1", "a2", "a3", "a4", "r1"].into_iter().for_each(|node| c.crash(node));

    c.heal();
    assert_eq!(c.value_at("r2", vote.slot), vote.value);
}

#[test]
fn a_shard_that_has_been_removed_cannot_come_back() {
    let mut c = Cluster::new(MAJORITY);
    let add_replica = |next: &mut Membership| {
        next.nodes.insert(next.next_id, member(Role::Replica, 9, Some(ShardId(1))));
        next.next_id.0 += 1;
    };
    assert_refused(&mut c, "there is no shard 1", add_replica);
    assert_refused(&mut c, "cannot be reused", |next| next.next_shard = ShardId(0));
    let add_shard = |next: &mut Membership| {
        add_replica(next);
        next.next_shard.0 += 1;
    };
    c.reconfigure(add_shard).unwrap();
    c.commit("with the shard");
    c.reconfigure(|next| next.nodes.retain(|_, it| it.shard != Some(ShardId(1)))).unwrap();
    c.commit("without it");
    assert!(c.reconfigure(add_replica).unwrap_err().contains("there is no shard 1"));
    assert!(c.reconfigure(add_shard).unwrap_err().contains("there is no shard 1"));
}

#[test]
fn a_setting_out_of_range_and_a_change_of_layout_are_refused() {
    let mut c = Cluster::new(MAJORITY);
    assert_refused(&mut c, "session-ttl must be", |next| next.settings.session_ttl_ms = 0);
    assert_refused(&mut c, "plain layout", |next| next.plain = true);
}

#[test]
fn a_change_that_was_chosen_takes_effect_though_its_leader_never_heard() {
    let mut c = Cluster::new(MAJORITY);
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    add_a_spare(&mut next);
    c.lose("a > p Accepted");
    let operator = c.connect("l1", 0);
    c.request(operator, |tag| Request::Admin {
        tag,
        order: Admin::Reconfigure(Arc::new(next.clone())),
    });
    let entry = c.next("p > a Accept").proposal().unwrap().clone();
    assert!(entry.value.membership().is_some());
    ["l1", "p1", "p2"].into_iter().for_each(|node| c.crash(node));
    c.heal();
    c.start("p1");

    assert_eq!(c.value_at("r1", entry.slot), entry.value);
    c.commit("x");
    assert_eq!(c.ballot("l2").epoch, Epoch(1));
}

#[test]
fn an_acceptor_that_the_entry_does_not_name_enters_the_epoch_as_a_witness() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("* > a1 Membership");
    c.reconfigure(add_a_spare).unwrap();
    let mut entry = Membership::clone(&c.host("l1").cx.membership);
    let name = entry.grid.roster.name_of(c.id("a1")).unwrap();
    entry.grid.roster.enter(c.id("a1"), Ballot { round: name.round + 1, ..name });
    c.isolate("a1");
    assert!(c.is_voter("a1"));
    c.inject("l1", "a1", Message::Membership(Arc::new(entry)));
    assert!(!c.is_voter("a1"));
}

#[test]
fn bad_disks_do_not_revive_a_past_grid_while_they_hear_from_a_later_epoch() {
    let mut c = Cluster::new(Shape { columns: 1, spares: 1, ..GRID });
    let (image, a3) = (c.node("a1").disk.clone(), c.id("a3"));
    c.commit("x");
    c.reconfigure(|next| next.grid.columns[0][1] = a3).unwrap();
    c.run_ms(500);

    c.lose("* > a1,a2,l2 Membership");
    c.start_on("a1", image);
    c.start_on("a2", Disk::default());
    c.crash("l1");
    c.next("p > a1 Ping");
    c.start("l2");
    c.next("l2 > a1 Probe");
    c.run_ms(3000);
    assert!(!c.is_voter("a1") && !c.is_voter("a2"));

    c.heal();
    assert_eq!(c.contents(), "x");
}

/// `a1` and `a2` choose a change that `a3` misses, and are then rolled back. All three and `l2` are
/// cut off from the present, except that `hearer` gets greetings from it.
fn tempt_a_past_grid(hearer: Option<&str>) -> Cluster {
    tempt_a_past_grid_with(&["a1", "a2"], Message::Hello, hearer)
}

fn tempt_a_past_grid_with(old_disks: &[&str], greeting: Message, hearer: Option<&str>) -> Cluster {
    let mut c = Cluster::new(Shape { spares: 3, ..MAJORITY });
    c.commit("x");
    let images = Vec::from_iter(old_disks.iter().map(|&node| (node, c.node(node).disk.clone())));
    let successors = ["a4", "a5", "a6"].map(|node| c.id(node));
    c.lose("* > a3 Accept");
    c.lose("* > a3,l2 Membership");
    c.reconfigure(|next| next.grid.columns[0] = successors.into()).unwrap();
    c.commit("y");

    c.lose("l1,p,b,r,u,a4,a5,a6 > a1,a2,a3,l2");
    c.lose("a1,a2,a3,l2 > l1,p,b,r,u,a4,a5,a6");
    c.run_ms(1500);
    images.into_iter().for_each(|(node, image)| c.start_on(node, image));
    for _ in 0..60 {
        let hello = Envelope { log: c.log_id("a1"), epoch: Epoch(1), message: greeting.clone() };
        hearer.into_iter().for_each(|node| c.deliver(Sent::new("l1", node, hello.clone())));
        c.run_ms(50);
    }
    c
}

/// The limit on bad disks in `docs/guarantees.md`. The next test is just inside it.
#[test]
fn a_past_grid_that_has_forgotten_the_change_and_hears_from_nobody_comes_back_to_life() {
    let mut c = tempt_a_past_grid(None);
    assert!(c.is_voter("a1") && c.count("l2", Note::ElectionsWon) > 0);
    assert_eq!(["a1", "a4"].map(|node| c.host(node).cx.membership.epoch), [Epoch(0), Epoch(1)]);
}

#[test]
fn a_past_grid_with_only_one_old_disk_stays_dead_though_it_hears_from_nobody() {
    let mut c = tempt_a_past_grid_with(&["a1"], Message::Hello, None);
    assert!(!c.is_voter("a1"));
    assert_eq!(c.host("a1").cx.membership.epoch, Epoch(1));
}

#[test]
fn a_past_grid_stays_dead_if_its_leader_or_any_one_acceptor_hears_from_a_later_epoch() {
    let is_revived = |hearer| (hearer, tempt_a_past_grid(Some(hearer)).is_voter("a1"));
    assert_eq!(["a1", "a3", "l2"].map(is_revived), [("a1", false), ("a3", false), ("l2", false)]);
}

/// Has a node that is in nobody's membership tell `hearer` of a later epoch, for `ms`.
fn dispute_the_epoch(c: &mut Cluster, hearer: &str, ms: u64) {
    dispute_the_epoch_with(c, hearer, Message::Hello, ms);
}

fn dispute_the_epoch_with(c: &mut Cluster, hearer: &str, message: Message, ms: u64) {
    for _ in 0..ms / 50 {
        let hello = Envelope { log: c.log_id(hearer), epoch: Epoch(1), message: message.clone() };
        c.host(hearer).on_message(NodeId(999), hello);
        c.run_ms(50);
    }
}

#[test]
fn a_past_grid_stays_dead_for_as_long_as_it_hears_from_a_member_that_it_does_not_know() {
    for hearer in ["a1", "a3", "l2"] {
        let mut c = tempt_a_past_grid(Some(hearer));
        dispute_the_epoch(&mut c, hearer, 12_000);
        assert!(!c.is_voter("a1"), "it was {hearer} that heard");
        c.run_until("nobody disputes the epoch", |c| c.is_voter("a1"));
    }
}

#[test]
fn a_past_grid_with_a_vote_for_a_change_that_lost_stays_dead_while_a_new_member_disputes_it() {
    let mut c = Cluster::new(Shape { spares: 3, ..MAJORITY });
    let mut lost = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    add_a_spare(&mut lost);
    c.crash("l2");
    c.lose("p > a1,a2 Accept");
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(Arc::new(lost)));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    assert!(c.next("p > a3 Accept").proposal().is_some_and(|it| it.value.membership().is_some()));
    let images = ["a1", "a2", "a3"].map(|node| (node, c.node(node).disk.clone()));

    c.heal();
    c.crash("a3");
    c.crash("p2");
    ["p1", "l1"].into_iter().for_each(|node| c.start(node));
    c.run_ms(1000);
    let successors = ["a4", "a5", "a6"].map(|node| c.id(node));
    c.reconfigure(|next| next.grid.columns[0] = successors.into()).unwrap();
    c.commit("y");

    c.lose("l1,p1,b,r,u,a4,a5,a6 > a1,a2,a3,l2,p2");
    c.lose("a1,a2,a3,l2,p2 > l1,p1,b,r,u,a4,a5,a6");
    images.into_iter().for_each(|(node, image)| c.start_on(node, image));
    c.start("p2");
    dispute_the_epoch(&mut c, "a1", 500);
    c.start("l2");
    dispute_the_epoch(&mut c, "a1", 4000);
    assert!(!c.is_voter("a1"), "the first 5 s");
    dispute_the_epoch(&mut c, "a1", 8000);
    let present = c.sent("* > a4 Fingerprint").pop().expect("every member shows it");
    dispute_the_epoch_with(&mut c, "a1", present.message().clone(), 8000);
    assert_eq!(c.host("a1").cx.membership.epoch, Epoch(0));
    assert!(!c.is_voter("a1"));
}

#[test]
fn a_false_claim_of_a_later_epoch_stops_restarted_acceptors_until_an_operator_vouches_for_them() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.crash("l2");
    ["a1", "a2", "a3", "l1"].into_iter().for_each(|node| c.start(node));
    c.lose("l > a Probe");
    c.run_ms(500);
    dispute_the_epoch(&mut c, "a1", 500);
    c.heal();
    dispute_the_epoch(&mut c, "a1", 20_000);
    let waiting = c.host("l1").status().waiting;
    assert!(waiting.iter().any(|why| why.contains("revoke that node's key")), "{waiting:?}");
    ["a1", "a2"].into_iter().for_each(|node| c.order(node, Admin::Vouch).unwrap());
    dispute_the_epoch(&mut c, "a1", 1000);
    assert!(c.leads("l1"));
}

/// A stolen sidecar's key can make the claim as well as an outsider's.
#[test]
#[should_panic(expected = "sidecar-key-stops-the-cluster")]
fn restarted_acceptors_elect_a_leader_despite_a_false_claim_of_a_later_epoch() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.crash("l2");
    ["a1", "a2", "a3", "l1"].into_iter().for_each(|node| c.start(node));
    c.lose("l > a Probe");
    c.run_ms(500);
    dispute_the_epoch(&mut c, "a1", 500);
    c.heal();
    dispute_the_epoch(&mut c, "a1", 60_000);
    assert!(c.leads("l1"), "sidecar-key-stops-the-cluster");
}

#[test]
fn status_says_which_word_overcomes_a_false_claim_once_a_plain_one_has_not_counted() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.crash("l2");
    ["a1", "a2", "a3"].into_iter().for_each(|node| c.node(node).disk.forget_voter_name());
    ["a1", "a2", "a3", "l1"].into_iter().for_each(|node| c.start(node));
    c.lose("l > a Probe");
    c.run_ms(500);
    dispute_the_epoch(&mut c, "a1", 500);
    c.heal();
    ["a1", "a2"].into_iter().for_each(|node| c.order(node, Admin::Vouch).unwrap());
    dispute_the_epoch(&mut c, "a1", 8000);
    let waiting = c.host("l1").status().waiting;
    assert!(waiting.iter().any(|why| why.contains("vouch --never-replaced")), "{waiting:?}");
    ["a1", "a2"].into_iter().for_each(|node| c.order(node, Admin::VouchNeverReplaced).unwrap());
    dispute_the_epoch(&mut c, "a1", 1000);
    assert!(c.leads("l1"));
}

/// The power fails just as a change is chosen, and only a new member has heard of it.
#[test]
fn a_change_that_only_a_new_member_knows_of_is_found_after_a_power_cut() {
    let mut c = Cluster::new(MAJORITY);
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    add_a_spare(&mut next);
    c.lose("a > p Accepted");
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(Arc::new(next)));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    let entry = c.next("p > a Accept").proposal().unwrap().value.clone();
    let shown = Message::Fingerprint(entry.membership().unwrap().fingerprint());
    c.lose("l > a Probe");
    ["a1", "a2", "a3", "l1", "l2", "p1", "p2"].into_iter().for_each(|node| c.start(node));
    c.run_ms(500);
    dispute_the_epoch_with(&mut c, "a1", shown, 500);
    c.heal();
    dispute_the_epoch(&mut c, "a1", 7000);
    assert_eq!(c.host("a1").cx.membership.epoch, Epoch(1));
}

/// The acceptors had shown the sidecar that they were in its epoch, and have lost that in a power cut.
#[test]
fn a_change_that_only_a_sidecar_still_knows_of_is_found_after_a_power_cut() {
    let mut c = Cluster::new(Shape { has_sidecar: true, ..MAJORITY });
    let acceptors = ["a1", "a2", "a3"];
    c.hold("l > * Membership");
    c.lose("* > a Membership");
    c.reconfigure(add_a_spare).unwrap();
    acceptors.into_iter().for_each(|node| c.node(node).disk_stalled = true);
    c.heal();
    c.release("l > a,b2");
    c.run_ms(1500);
    assert_eq!(c.host("b2").cx.membership.epoch, Epoch(1));
    let servers = ["l1", "l2", "p1", "p2", "b1", "r1", "r2", "u1"];
    acceptors.iter().chain(&servers).for_each(|node| c.crash(node));
    c.lose("l > a Probe");
    acceptors.iter().chain(&servers).for_each(|node| c.start(node));
    c.run_ms(1000);
    assert_eq!(c.host("a1").cx.membership.epoch, Epoch(0));
    c.heal();
    c.run_until("the change is found", |c| c.host("a1").cx.membership.epoch == Epoch(1));
}

/// A node reads no more than the first message of a frame from one that it does not know.
#[test]
fn a_fingerprint_goes_ahead_of_the_other_messages_of_its_round() {
    let mut c = Cluster::new(MAJORITY);
    c.reconfigure(add_a_spare).unwrap();
    c.run_ms(100);
    let next = c.host("l1").cx.membership.clone();
    let mut host = Host::new(Context::new(c.id("b1"), next, Settings::default(), 1), None);
    host.poll(Time::default);
    let mut to_a1 = host.cx.effects.iter().filter_map(|effect| match effect {
        Effect::Send(to, envelope) if *to == c.id("a1") => Some(&envelope.message),
        _ => None,
    });
    assert!(matches!(to_a1.next(), Some(Message::Fingerprint(_))) && to_a1.next().is_some());
}

#[test]
fn an_inquiry_about_the_log_is_word_of_a_later_epoch_too() {
    let inquiry = Message::Log(LogInquiry::Ask { ticket: Ticket(1) });
    assert!(!tempt_a_past_grid_with(&["a1", "a2"], inquiry, Some("a1")).is_voter("a1"));
}

#[test]
fn word_of_a_later_epoch_that_never_comes_only_delays_reads() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    for batcher in ["b1", "b2"] {
        let hello = Envelope { log: c.log_id("a1"), epoch: Epoch(1), message: Message::Hello };
        c.deliver(Sent::new("r1", batcher, hello));
    }
    let read = c.read();
    assert_eq!(c.result(read), "x");
}

#[test]
fn word_of_a_later_epoch_from_a_node_that_then_dies_only_delays_an_election() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.crash("p2");
    ["a1", "a2", "a3"].into_iter().for_each(|node| c.start(node));
    let hello = Envelope { log: c.log_id("a1"), epoch: Epoch(1), message: Message::Hello };
    c.deliver(Sent::new("p2", "a1", hello));
    assert_eq!(c.contents(), "x");
}

#[test]
fn a_change_does_not_unseat_a_voter_that_merely_missed_the_last_election() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("a3 > l Report");
    c.inject("l2", "l1", Message::Leader(ToLeader::TakeOver));
    c.run_ms(100);
    c.heal();
    c.crash("a2");
    c.commit("before");

    // The first step in replacing a2.
    c.reconfigure(add_a_spare).unwrap();
    c.commit("after");
}

#[test]
fn a_change_is_refused_if_the_next_epoch_could_elect_no_leader() {
    let mut c = Cluster::new(Shape { rows: 3, ..GRID });
    c.crash("a1");
    c.crash("a2");
    c.run_ms(1000);
    assert_refused(&mut c, "a1, a2", add_a_spare);
}

#[test]
fn a_change_is_refused_if_it_is_out_of_date_or_unsound_or_reuses_an_identity() {
    let mut c = Cluster::new(MAJORITY);
    let (b2, u1) = (c.id("b2"), c.id("u1"));
    assert_refused(&mut c, "now at epoch 0", |next| next.epoch = Epoch(2));
    assert_refused(&mut c, "at least one unbatcher", |next| _ = next.nodes.remove(&u1));
    assert_refused(&mut c, "write quorum of 4", |next| next.grid.write_quorum = 4);
    assert_refused(&mut c, "cannot change name", |next| {
        next.nodes.insert(b2, member(Role::Proxy, 9, None));
    });
    assert_refused(&mut c, "never been used", |next| {
        next.nodes.insert(NodeId(0), member(Role::Proxy, 9, None));
    });
    let next = c.host("l2").cx.membership.clone();
    assert_eq!(c.order("l2", Admin::Reconfigure(next)), Err("this node is not leading".into()));
}

#[test]
fn a_seat_goes_only_to_a_running_spare_and_is_given_up_before_its_holder_leaves() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    let (a1, a4) = (c.id("a1"), c.id("a4"));
    assert_refused(&mut c, "as a spare and start it first", |next| {
        next.grid.columns[0][0] = next.next_id;
        add_a_spare(next);
    });
    assert_refused(&mut c, "a1 has a seat", |next| {
        next.grid.columns[0][0] = a4;
        next.nodes.remove(&a1);
    });
    c.crash("a4");
    assert_refused(&mut c, "a4 must be running", |next| next.grid.columns[0][0] = a4);
}

#[test]
fn the_last_running_leader_or_proxy_cannot_be_removed() {
    let mut c = Cluster::new(MAJORITY);
    let (l1, p1) = (c.id("l1"), c.id("p1"));
    c.crash("l2");
    c.crash("p2");
    c.run_ms(1000);
    assert_refused(&mut c, "no running leader", |next| _ = next.nodes.remove(&l1));
    assert_refused(&mut c, "no running proxy", |next| _ = next.nodes.remove(&p1));
}

#[test]
fn a_replica_cannot_be_removed_while_the_others_are_down_or_have_less_on_disk() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    let r1 = c.id("r1");
    assert_refused_for_lag(&mut c, |next| _ = next.nodes.remove(&r1));
    c.crash("r3");
    c.run_ms(3000);
    assert_refused(&mut c, "1 caught-up replicas and needs 2", |next| _ = next.nodes.remove(&r1));
}

#[test]
fn the_write_quorum_rises_only_once_that_many_replicas_hold_every_slot() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    let raise = |next: &mut Membership| next.grid.write_quorum = 3;
    ["r1", "r2"].into_iter().for_each(|replica| c.save_at_once(replica));
    assert_refused_for_lag(&mut c, raise);
    c.crash("r3");
    c.run_ms(3000);
    assert_refused(&mut c, "2 caught-up replicas and needs 3", raise);

    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    ["r1", "r2", "r3"].into_iter().for_each(|replica| c.save_at_once(replica));
    c.commit("x");
    assert_eq!(c.reconfigure(raise), Ok(()));
}

#[test]
fn a_disputed_replica_counts_as_a_copy_only_for_a_change_that_removes_its_opponent() {
    for replicas in [2, 3] {
        let mut c = Cluster::new(Shape { replicas, ..MAJORITY });
        let (r1, r2, b2) = (c.id("r1"), c.id("r2"), c.id("b2"));
        c.save_at_once("r1");
        c.crash("r2");
        if replicas == 3 {
            c.crash("r3");
        }
        c.host("r1").on_replica(Event::Verdict(Verdict::Disputed(Slot(1), r2)));
        c.run_ms(3000);
        if replicas == 3 {
            let r3 = c.id("r3");
            let why = c.reconfigure(|next| _ = next.nodes.remove(&r3)).unwrap_err();
            assert!(why.contains("needs 2"), "{why}");
        }
        assert!(c.reconfigure(|next| _ = next.nodes.remove(&r1)).is_err());
        assert_eq!(c.acceptor("a1").trimmed, Slot(0));
        c.reconfigure(|next| _ = next.nodes.remove(&b2)).unwrap();
        c.run_ms(1000);
        assert!(c.host("r1").status().replica.unwrap().diverged);

        assert_eq!(c.reconfigure(|next| _ = next.nodes.remove(&r2)), Ok(()));
        c.commit("the shard serves again");
    }
}

#[test]
fn partitions_cannot_be_placed_away_from_their_data() {
    let mut c = Cluster::new(Shape { shards: 2, ..MAJORITY });
    assert_refused(&mut c, "without their data", |next| next.placement = Placement::even(1));
}

#[test]
fn a_node_that_finds_its_own_removal_in_its_vote_log_starts_and_says_so() {
    let (mut first, me) = (MAJORITY.membership(), NodeId(99));
    let removed = Arc::new(Membership { epoch: Epoch(1), ..first.clone() });
    let mut both = member(Role::Replica, 9, Some(ShardId(0)));
    both.roles.insert(Role::Acceptor);
    first.nodes.insert(me, both);
    let mut disk = Disk::formatted();
    disk.write(Record::Membership(removed.clone()));

    let cx = Context::new(me, Arc::new(first), Settings::default(), 1);
    let mut host = Host::new(cx, Some(disk.recover()));
    host.poll(Time::default);
    assert!(matches!(&host.cx.effects[0], Effect::Membership(told) if *told == removed));
}

#[test]
fn an_empty_disk_is_not_made_whole_by_copying_for_a_change_that_does_not_name_that_run() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    c.start_on("a4", Disk::default());
    c.run_until("it has joined the log", |c| c.log_id("a4").is_some());
    let stale = ToAcceptor::Inherit { ticket: Ticket(1), columns: vec![0], through: Slot(3) };
    c.inject("l2", "a4", Message::Acceptor(stale));
    assert_eq!(c.node("a4").disk.votes.len(), 3);
    c.start("a4");
    assert_eq!(c.acceptor("a4").standing, Standing::Lost);
}

#[test]
fn heirs_that_began_empty_and_restart_before_they_hear_of_their_seats_can_still_take_them() {
    let mut c = Cluster::new(Shape { spares: 3, ..MAJORITY });
    let names = ["a4", "a5", "a6"];
    names.into_iter().for_each(|heir| c.start_on(heir, Disk::default()));
    c.commit("x");
    c.lose("* > a4,a5,a6 Membership");
    let heirs = names.map(|heir| c.id(heir)).to_vec();
    c.reconfigure(|next| next.grid.columns = vec![heirs]).unwrap();
    names.into_iter().for_each(|heir| c.start(heir));
    c.heal();
    assert_eq!(c.contents(), "x");
}

#[test]
fn heirs_that_copy_again_for_a_late_order_and_restart_again_can_still_take_their_seats() {
    let mut c = Cluster::new(Shape { spares: 3, ..MAJORITY });
    let names = ["a4", "a5", "a6"];
    names.into_iter().for_each(|heir| c.start_on(heir, Disk::default()));
    c.commit("x");
    c.lose("* > a Membership");
    let heirs = names.map(|heir| c.id(heir)).to_vec();
    c.reconfigure(|next| next.grid.columns = vec![heirs]).unwrap();
    for heir in names {
        let late = c.sent(&format!("l1 > {heir} Inherit")).pop().expect("it was told to copy");
        c.start(heir);
        c.run_until("it has joined the log", |c| c.log_id(heir).is_some());
        c.deliver(late);
        c.start(heir);
    }
    c.heal();
    assert_eq!(c.contents(), "x");
}

#[test]
fn a_run_that_finishes_the_copying_of_an_earlier_one_votes_at_once() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    c.start_on("a4", Disk::default());
    c.run_until("it has joined the log", |c| c.log_id("a4").is_some());
    let earlier = ToAcceptor::Inherit { ticket: Ticket(1), columns: vec![0], through: Slot(3) };
    c.inject("l2", "a4", Message::Acceptor(earlier));
    c.start("a4");
    c.lose("l > a4 Admit");
    let heir = c.id("a4");
    c.reconfigure(|next| next.grid.columns[0][2] = heir).unwrap();
    assert!(c.is_voter("a4"));
}

#[test]
fn a_membership_that_deals_partitions_to_no_shard_does_not_decode() {
    let empty = Membership { placement: Placement::even(0), ..MAJORITY.membership() };
    assert!(codec::decode::<Membership>(&codec::encode(&empty)).is_err());
}
