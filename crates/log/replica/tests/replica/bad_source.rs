//! State that has gone bad in one replica's memory, so that its snapshots cannot be decoded.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::Op;
use gridlog_protocol::wire::catch_up::Answer;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::migration::{Label, Migration};
use gridlog_protocol::wire::value::Body;
use gridlog_protocol::*;
use gridlog_replica::{Event, Inline, Job, Report, Round, Task, Tuning};
use gridlog_storage::MemFs;

use crate::log::{Log, membership, setup};
use crate::shard::Shard;

fn sent(shard: &Shard, is_wanted: impl Fn(&Migration) -> bool) -> Vec<(NodeId, Migration)> {
    let migration = |(to, message): &(NodeId, Message)| match message {
        Message::Replica(ToReplica::Migration(it)) if is_wanted(it) => Some((*to, it.clone())),
        _ => None,
    };
    shard.outbox.iter().filter_map(migration).collect()
}

/// One replica, to which all the partitions of a second shard with two replicas are moving.
fn destination() -> Shard {
    let mut shard = Shard::new(1);
    shard.crash(0);
    shard.nodes[0].fs.wipe();
    let first = Arc::make_mut(&mut shard.first);
    for id in [NodeId(50), NodeId(51)] {
        let name = format!("source-{id}");
        let member = Member { name, shard: Some(ShardId(1)), ..first.nodes[&NodeId(0)].clone() };
        first.nodes.insert(id, member);
    }
    (first.placement, first.next_shard) = (Placement::even(2), ShardId(2));
    let mut next = Membership { epoch: Epoch(1), since: Slot(2), ..first.clone() };
    next.placement.target = Some(Placement::even(1).map);
    shard.log = Log::new(&shard.first);
    shard.log.push(Body::Reconfigure(Arc::new(next)));
    shard.start(0);
    shard
}

#[test]
fn a_chunk_that_cannot_be_decoded_is_asked_of_another_replica_and_its_source_is_told() {
    let mut shard = destination();
    let orders = |shard: &Shard| sent(shard, |it| matches!(it, Migration::Order { .. }));
    shard.run_until(|shard| !orders(shard).is_empty());
    let (bad, Migration::Order { order, .. }) = orders(&shard).remove(0) else { unreachable!() };
    let label = Label { id: order, through: Slot(2), bytes: 3 };
    let piece = Migration::Piece { order, label, offset: 0, bytes: vec![9; 3].into() };
    shard.network.push_back((bad, NodeId(0), Message::Replica(ToReplica::Migration(piece))));

    shard.run_until(|shard| !shard.is_up(0) || orders(shard).iter().any(|(to, _)| *to != bad));
    assert!(shard.is_up(0));
    assert_eq!(sent(&shard, |it| *it == Migration::Undecodable), [(bad, Migration::Undecodable)]);
    assert!(shard.status(0).waiting.concat().contains("copying the partitions"));
}

/// The peer that is asked first leaves a file out of its checkpoint.
#[test]
fn a_checkpoint_that_does_not_load_is_followed_by_that_of_another_peer() {
    let mut shard = Shard::new(3);
    shard.churn(200);
    shard.run_for(Duration::from_secs(1));
    shard.trimmed = shard.log.end();
    shard.crash(0);
    shard.nodes[0].fs.wipe();
    shard.tamper_from = Some(NodeId(1));
    shard.tamper = |message| {
        if let Message::Replica(ToReplica::Answer { answer: Answer::Files { files, .. }, .. }) =
            message
        {
            files.remove(0);
        }
    };
    shard.start(0);
    shard.assert_catches_up(0);
    assert_eq!((shard.count(0, Note::Rebuilds), shard.count(0, Note::CheckpointsDamaged)), (2, 1));
    assert_eq!(shard.nodes[1].loads, 1, "its state passes the test, so it has no reason to stop");
}

#[test]
fn a_source_whose_state_fails_its_test_loads_its_disk_once_and_then_says_so() {
    let mut shard = Shard::new(2);
    shard.churn(50);
    shard.nodes[1].has_bad_memory = true;
    for _ in 0..3 {
        let complaint = Message::Replica(ToReplica::Migration(Migration::Undecodable));
        shard.network.push_back((NodeId(0), NodeId(1), complaint));
        shard.churn(10);
        shard.assert_catches_up(1);
        assert_eq!(shard.nodes[1].loads, 2);
    }
    assert!(shard.status(1).waiting.concat().contains("memory"));
}

/// A command that is longer than usual leaves a state that cannot be restored.
#[derive(Clone)]
struct Fickle(bool);

impl StateMachine for Fickle {
    const NAME: &'static str = "fickle";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Self {
        Fickle(false)
    }

    fn apply(&mut self, _: Moment, command: &[u8], _: &mut Vec<u8>) {
        self.0 = command.len() > 100;
    }

    fn read(&self, _: u64, _: &[u8], _: &mut Vec<u8>) {}

    fn digest(&self) -> u64 {
        0
    }

    fn size_bytes(&self) -> u64 {
        1
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&[self.0.into()])
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self> {
        let mut byte = [0];
        from.read_exact(&mut byte)?;
        if byte == [0] { Ok(Fickle(false)) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

#[test]
fn the_test_of_memory_fails_only_if_a_snapshot_cannot_be_decoded() {
    for is_bad in [false, true] {
        let first = Arc::new(membership(1));
        let mut log = Log::new(&first);
        log.write(Op::Put { key: b"key", value: if is_bad { &[0; 200] } else { &[] } });
        let setup = setup(NodeId(0), &first, Tuning::tiny());
        let mut executor = Inline::<Fickle, _>::new(MemFs::new(), setup);
        let slots = (1..).map(Slot).zip(log.values).collect();
        executor.run(Job::Load).unwrap();
        executor.run(Job::Run(Arc::new(Round { slots, ..Round::default() }))).unwrap();
        let events = executor.run(Job::Migration(Task::TestMemory)).unwrap();
        let [Event::Migration(Report::Tested(fault))] = &events[..] else { panic!("{events:?}") };
        assert_eq!(fault.is_some(), is_bad);
    }
}
