//! When the acceptors may forget.

use gridlog_protocol::Slot;
use gridlog_protocol::disk::{DiskEvent, RESERVE_BYTES};
use gridlog_protocol::wire::message::{Message, Progress, ToAcceptor, ToLeader};
use gridlog_protocol::wire::vote::Vote;

use crate::harness::{Cluster, MAJORITY, Reply, Shape};

/// Longer than trimming waits for a replica that is behind.
const PAST_THE_SLACK_MS: u64 = 22_000;

#[test]
fn the_log_is_trimmed_only_below_what_enough_replicas_of_every_shard_have_on_disk() {
    let mut c = Cluster::new(Shape { shards: 2, ..MAJORITY });
    c.commit("x");
    let durable = ["r1", "r2", "r3"].map(|replica| c.checkpoint(replica))[0];
    c.run_ms(PAST_THE_SLACK_MS);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));

    c.checkpoint("r4");
    c.run_ms(1000);
    assert_eq!(c.acceptor("a1").trimmed, durable);
}

#[test]
fn one_dead_replica_of_three_delays_trimming_but_does_not_stop_it() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    c.crash("r3");
    let durable = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.run_ms(2000);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
    c.run_ms(PAST_THE_SLACK_MS);
    assert_eq!(c.acceptor("a1").trimmed, durable);
}

#[test]
fn five_rows_trim_without_one_replica_of_three_only_if_two_copies_are_enough() {
    let mut c = Cluster::new(Shape { rows: 5, write_quorum: 3, replicas: 3, ..MAJORITY });
    c.crash("r3");
    let durable = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.run_ms(PAST_THE_SLACK_MS);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
    c.reconfigure(|next| next.copies = Some(2)).unwrap();
    c.run_ms(PAST_THE_SLACK_MS);
    assert_eq!(c.acceptor("a1").trimmed, durable);
    assert!(c.reconfigure(|next| next.copies = None).unwrap_err().contains("needs 3"));
}

#[test]
fn two_copies_in_one_of_three_zones_are_not_enough() {
    let mut c = Cluster::new(Shape { replicas: 4, ..MAJORITY });
    let zones = [("r1", "x"), ("r2", "x"), ("r3", "y"), ("r4", "z")].map(|it| (c.id(it.0), it.1));
    c.reconfigure(|next| {
        zones.iter().for_each(|&(id, zone)| next.nodes.get_mut(&id).unwrap().zone = zone.into());
    })
    .unwrap();
    let durable = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.run_ms(PAST_THE_SLACK_MS);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
    c.checkpoint("r3");
    c.run_ms(PAST_THE_SLACK_MS);
    assert!(c.acceptor("a1").trimmed >= durable);
}

/// The first two replicas, which are in these `places`, save a slot that the others lack.
#[track_caller]
fn assert_two_copies_are_not_enough(places: &[(&str, &str)]) {
    let mut c = Cluster::new(Shape { replicas: places.len(), ..MAJORITY });
    let ids = Vec::from_iter((1..=places.len()).map(|number| c.id(&format!("r{number}"))));
    c.reconfigure(|next| {
        for (id, (host, zone)) in ids.iter().zip(places) {
            let member = next.nodes.get_mut(id).unwrap();
            (member.address, member.zone) = (format!("{host}:{id}"), zone.to_string());
        }
    })
    .unwrap();
    let durable = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.run_ms(PAST_THE_SLACK_MS);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
    c.checkpoint("r3");
    c.run_ms(PAST_THE_SLACK_MS);
    assert!(c.acceptor("a1").trimmed >= durable);
}

#[test]
fn two_copies_on_one_host_are_not_enough() {
    assert_two_copies_are_not_enough(&[("f", ""), ("F", ""), ("g", ""), ("h", "")]);
}

#[test]
fn a_copy_without_a_zone_is_not_in_a_second_zone() {
    for host in ["f", "unknown"] {
        assert_two_copies_are_not_enough(&[("f", "x"), (host, ""), ("g", "y"), ("h", "z")]);
    }
}

#[test]
fn a_replica_and_its_replacement_in_one_of_two_zones_are_not_enough() {
    assert_two_copies_are_not_enough(&[("f", "x"), ("g", "x"), ("h", "y")]);
}

#[test]
fn a_dead_replica_no_longer_delays_trimming_once_it_has_been_passed() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    c.run_ms(2000);
    c.crash("r3");
    for wait_ms in [PAST_THE_SLACK_MS, 2000] {
        let durable = c.checkpoint("r1").min(c.checkpoint("r2"));
        c.run_ms(wait_ms);
        assert_eq!(c.acceptor("a1").trimmed, durable);
    }
}

#[test]
fn a_new_leader_never_fills_a_slot_that_was_trimmed_while_it_campaigned() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("l > l");
    c.hold("l2 > a Prepare");
    c.inject("l1", "l2", take_over());
    (0..10).for_each(|_| c.commit("x"));
    let trimmed = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.inject("p1", "a1", trim(trimmed));
    c.inject("p1", "a2", trim(trimmed));
    c.crash("l1");
    c.crash("a3");
    c.heal();
    c.forget_sent();
    c.release("l2 > a Prepare");

    assert!(c.leads("l2"));
    let accepts = c.sent("p > a Accept");
    assert!(accepts.iter().all(|accept| accept.proposal().unwrap().slot > trimmed));
}

#[test]
fn full_disks_take_no_write_and_lose_none() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    report_full(&mut c, true);
    let write = c.write("new");
    c.run_ms(2000);
    assert_eq!((c.reply(write), c.contents()), (None, "old".into()));
    report_full(&mut c, false);
    assert_eq!(c.result(write), "new");
}

#[test]
fn reads_go_on_without_a_pause_while_writes_wait_for_full_disks() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    report_full(&mut c, true);
    let write = c.write("new");
    c.run_ms(1500);
    assert_every_read_is_answered_at_once(&mut c, "old");
    report_full(&mut c, false);
    c.run_ms(50);
    assert_eq!(c.reply(write), Some(Reply::Result("new".into())));
}

#[test]
fn a_write_that_one_disk_took_before_all_filled_does_not_hold_up_reads() {
    let mut c = Cluster::new(MAJORITY);
    ["a2", "a3"].into_iter().for_each(|node| c.host(node).on_disk(DiskEvent::Full(true)));
    c.propose("x");
    report_full(&mut c, true);
    c.run_ms(1500);
    assert_every_read_is_answered_at_once(&mut c, "x");
}

#[test]
fn an_exhausted_disk_keeps_part_of_its_reserve_however_much_is_left_to_finish() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a Accept");
    let (proxy, mut vote) = c.propose(&"x".repeat(200 << 10));
    report_full(&mut c, true);
    c.host("a1").on_disk(DiskEvent::Exhausted(true));
    vote.ballot.round += 1;
    let (ballot, roster) = (vote.ballot, c.node("a1").disk.recover().roster);
    let enrol =
        ToAcceptor::Enrol { ballot, roster, committed: Default::default(), voters: Vec::new() };
    c.inject("l1", "a1", Message::Acceptor(enrol));
    for slot in 0..30 {
        let vote = Vote { slot: vote.slot.plus(slot), ..vote.clone() };
        let accept =
            ToAcceptor::Accept { vote, progress: Progress::default(), age: Default::default() };
        c.inject(&proxy, "a1", Message::Acceptor(accept));
    }
    let taken: usize = c.node("a1").disk.votes.values().map(|vote| vote.value.size_bytes()).sum();
    assert!((RESERVE_BYTES / 2..RESERVE_BYTES).contains(&taken), "it took {taken} bytes");
}

fn assert_every_read_is_answered_at_once(c: &mut Cluster, contents: &str) {
    for _ in 0..100 {
        let read = c.read();
        c.run_ms(20);
        assert_eq!(c.reply(read), Some(Reply::Result(contents.into())));
    }
}

#[test]
fn full_disks_are_trimmed_though_nobody_is_writing() {
    let mut c = Cluster::new(Shape { leaders: 1, ..MAJORITY });
    c.commit("x");
    report_full(&mut c, true);
    c.run_ms(2000);
    let durable = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.run_until("a1 has trimmed", |c| c.acceptor("a1").trimmed == durable);
}

fn report_full(c: &mut Cluster, full: bool) {
    ["a1", "a2", "a3"].into_iter().for_each(|node| c.host(node).on_disk(DiskEvent::Full(full)));
}

fn take_over() -> Message {
    Message::Leader(ToLeader::TakeOver)
}

fn trim(through: Slot) -> Message {
    Message::Acceptor(ToAcceptor::Progress(Progress { committed: through, trimmed: through }))
}
