use bytes::Bytes;

use super::*;
use crate::Ballot;
use crate::testing::two_proxies;
use crate::wire::value::{Batch, Body, ShardRecords, Stamp, Value};

const SHARDS: u16 = 4;
/// The disk reads eight votes in a load.
const RECORD_BYTES: usize = LOAD_LIMIT_BYTES / 8 / SHARDS as usize;

fn vote(slot: Slot) -> Vote {
    let commands = Bytes::from_static(&[0; RECORD_BYTES]);
    let records =
        |id| ShardRecords { shard: ShardId(id), responder: NodeId(0), commands: commands.clone() };
    let batch = Batch { by_shard: (0..SHARDS).map(records).collect(), ..Batch::default() };
    let value = Value { stamp: Stamp::default(), body: Body::Batches(vec![batch]) };
    Vote { slot, ballot: Ballot::default(), value }
}

fn ask(fetches: &mut Fetches, replica: u32, ticket: u64, slots: u64, cx: &mut Context) {
    let requester =
        Requester { node: NodeId(replica), role: Role::Replica, ticket: Ticket(ticket) };
    fetches.on_fetch(requester, (1..=slots).map(Slot).collect(), Some(ShardId(0)), cx);
}

/// Does the disk's work, which must come one load at a time. Returns each answer's recipient and
/// number of votes.
fn run(fetches: &mut Fetches, cx: &mut Context) -> Vec<(u32, usize)> {
    let mut answers = Vec::new();
    while !cx.effects.is_empty() {
        assert!(cx.effects.iter().filter(|it| matches!(it, Effect::Disk(_))).count() <= 1);
        match cx.effects.remove(0) {
            Effect::Disk(DiskJob::Load(job, slots)) => {
                fetches.on_loaded(job, slots.into_iter().take(8).map(vote).collect(), cx);
            }
            Effect::Send(to, sent) => {
                let Message::Found(_, Found::Votes { votes, .. }) = sent.message else { panic!() };
                assert!(votes.iter().zip(1..).all(|(vote, slot)| vote.slot == Slot(slot)));
                answers.push((to.0, votes.len()));
            }
            other => panic!("{other:?}"),
        }
    }
    answers
}

#[test]
fn only_the_askers_shard_counts_towards_the_size_of_an_answer() {
    let (mut fetches, cx) = (Fetches::default(), &mut two_proxies());
    ask(&mut fetches, 10, 1, 30, cx);
    ask(&mut fetches, 10, 2, 100, cx);
    assert_eq!(run(&mut fetches, cx), [(10, 30), (10, 32)]);
}

#[test]
fn replicas_take_turns_at_the_disk_and_a_repeated_fetch_is_answered_once() {
    let (mut fetches, cx) = (Fetches::default(), &mut two_proxies());
    for (replica, ticket) in [(10, 1), (10, 2), (10, 3), (10, 4), (10, 1), (10, 4), (11, 1)] {
        ask(&mut fetches, replica, ticket, 1, cx);
    }
    assert_eq!(run(&mut fetches, cx), [10, 10, 11, 10, 10].map(|replica| (replica, 1)));
}

#[test]
fn a_fetch_for_an_election_does_not_wait_for_replicas() {
    let (mut fetches, cx) = (Fetches::default(), &mut two_proxies());
    (1..10).for_each(|ticket| ask(&mut fetches, 10, ticket, 1, cx));
    let proxy = Requester { node: NodeId(11), role: Role::Proxy, ticket: Ticket(1) };
    fetches.on_fetch(proxy, vec![Slot(7)], None, cx);
    assert!(matches!(&cx.effects[1], Effect::Disk(DiskJob::Load(_, slots)) if slots == &[Slot(7)]));
}

#[test]
fn a_disk_whose_syncs_are_slow_gets_several_loads_together() {
    let (mut fetches, cx) = (Fetches::default(), &mut two_proxies());
    fetches.sync_delay = Duration::from_millis(60);
    (1..10).for_each(|ticket| ask(&mut fetches, 10, ticket, 1, cx));
    let Effect::Disk(DiskJob::Load(job, _)) = cx.effects.remove(0) else { panic!() };
    fetches.on_loaded(job, vec![vote(Slot(1))], cx);
    assert_eq!(cx.effects.iter().filter(|it| matches!(it, Effect::Disk(_))).count(), 3);
}

#[test]
fn a_fetch_that_has_waited_long_is_answered_with_one_load() {
    let (mut fetches, cx) = (Fetches::default(), &mut two_proxies());
    ask(&mut fetches, 10, 1, 30, cx);
    cx.now = cx.now + Duration::from_millis(500);
    assert_eq!(run(&mut fetches, cx), [(10, 8)]);
}
