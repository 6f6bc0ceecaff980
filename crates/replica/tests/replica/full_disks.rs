//! What frees space on a replica's disk must not wait for space, or for a peer that has none.

use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::{Op, partition_of};
use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::value::Body;
use gridlog_protocol::*;

use crate::log::Log;
use crate::shard::Shard;

/// Writes a value that is large enough to make a checkpoint due, and waits for that checkpoint.
fn put_and_checkpoint(shard: &mut Shard, key: &[u8], bytes: usize) {
    let before = shard.count(0, Note::Checkpoints);
    shard.log.write(Op::Put { key, value: &vec![1; bytes] });
    shard.run_until(|shard| shard.count(0, Note::Checkpoints) > before);
}

#[test]
fn a_snapshot_that_has_shrunk_makes_room_for_one_that_did_not_fit() {
    let mut shard = Shard::new(1);
    put_and_checkpoint(&mut shard, b"resident", 8000);
    put_and_checkpoint(&mut shard, b"visitor", 24_000);
    // The replica first lets go of its spare files.
    let fs = shard.nodes[0].fs.clone();
    fs.set_capacity(Some(0));
    shard.run_for(Duration::from_secs(1));
    fs.set_capacity(Some(fs.used_bytes() + 4000));

    shard.log.write(Op::Put { key: b"resident", value: &[2; 8000] });
    shard.run_for(Duration::from_secs(1));
    assert!(shard.replica(0).durable < shard.log.end(), "a second copy must not fit");

    shard.log.write(Op::Delete { key: b"visitor" });
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
    shard.trimmed = shard.log.end();
    shard.restart(0);
    shard.assert_catches_up(0);
}

#[test]
fn a_peer_that_copies_for_ever_does_not_hold_up_the_checkpoint_after_a_move() {
    let mut shard = Shard::new(2);
    for index in 0..2 {
        shard.crash(index);
        shard.nodes[index].fs.wipe();
    }
    let first = Arc::make_mut(&mut shard.first);
    let other =
        Member { name: "other".into(), shard: Some(ShardId(1)), ..first.nodes[&NodeId(0)].clone() };
    first.nodes.insert(NodeId(50), other);
    first.next_shard = ShardId(2);
    let mut next = Membership { epoch: Epoch(1), ..first.clone() };
    next.placement.map.put(partition_of(b"leaving"), ShardId(1));
    shard.log = Log::new(&shard.first);
    shard.start(0);
    put_and_checkpoint(&mut shard, b"leaving", 8000);

    let ask_for_checkpoint = |shard: &mut Shard| {
        let question = ToReplica::Question { ticket: Ticket(1), question: Question::Checkpoint };
        shard.network.push_back((NodeId(1), NodeId(0), Message::Replica(question)));
        shard.tick();
    };
    (0..10).for_each(|_| ask_for_checkpoint(&mut shard));
    let before = shard.count(0, Note::Checkpoints);
    next.since = shard.log.end().next();
    shard.log.push(Body::Reconfigure(Arc::new(next)));
    (0..200).for_each(|_| ask_for_checkpoint(&mut shard));
    assert!(shard.count(0, Note::Checkpoints) > before);
}
