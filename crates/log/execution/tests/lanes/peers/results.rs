//! Stored results, and the hash of them.

use std::cell::Cell;
use std::io;

use gridlog_execution::{Snapshot, lane_of};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{ClientId, Moment, PartitionId, Seq, StateMachine};

use super::world::{Replica, World};
use crate::harness::OWNER;

const A: PartitionId = PartitionId(1);
const B: PartitionId = PartitionId(2);

thread_local! {
    /// Makes results wrong, and leaves the state right.
    static IS_FAULTY: Cell<bool> = const { Cell::new(false) };
}

/// It counts its commands. The result of an empty one has 64 KiB.
#[derive(Clone)]
struct Counter(u64);

impl StateMachine for Counter {
    const NAME: &'static str = "counter";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Counter {
        Counter(0)
    }

    fn apply(&mut self, _: Moment, command: &[u8], result: &mut Vec<u8>) {
        self.0 += 1;
        result.resize(if command.is_empty() { 64 << 10 } else { 1 }, IS_FAULTY.get().into());
    }

    fn read(&self, _: u64, _: &[u8], _: &mut Vec<u8>) {}

    fn digest(&self) -> u64 {
        self.0
    }

    fn size_bytes(&self) -> u64 {
        0
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&self.0.to_le_bytes())
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Counter> {
        let mut runs = [0; 8];
        from.read_exact(&mut runs).map(|()| Counter(u64::from_le_bytes(runs)))
    }
}

#[test]
fn the_limit_on_results_holds_when_a_write_for_another_lane_has_overtaken() {
    assert_ne!(lane_of(A, 2), lane_of(B, 2));
    let mut it = World::<Counter>::new(&[1, 2]);
    (1..=64).for_each(|seq| _ = it.send_as(seq, &[A], &[]));
    it.send_as(101, &[B], &[]);
    let tag = it.send_as(100, &[A], &[]);
    it.tick(0);
    assert_eq!(it.agreed(tag), Some(&Err(Refusal::Again)));
}

#[test]
fn a_restart_between_two_state_hashes_does_not_change_the_next() {
    let mut it = World::<Counter>::new(&[1, 1]);
    let tag = it.send(&[A], b"short");
    it.tick(100);
    it.replicas[1].restart();
    it.tick(450);
    assert_eq!(it.replicas[1].hashes.len(), 1);
    assert!(it.agreed(tag).is_some());
}

#[test]
fn one_wrong_result_in_a_busy_partition_shows_in_every_later_hash() {
    let (mut it, mut faulty) = (World::<Counter>::new(&[1]), Replica::<Counter>::new(1));
    for _ in 0..20 {
        it.send(&[A], b"short");
        it.tick(100);
    }
    for (index, slot) in it.log.iter().enumerate() {
        IS_FAULTY.set(index == 2);
        faulty.apply(slot);
    }
    assert_eq!(faulty.hashes.len(), 4);
    assert!(faulty.hashes.iter().all(|(slot, hash)| it.replicas[0].hashes[slot] != *hash));
}

/// A write that fails leaves its partition empty, and each replica frees that at a time of its own.
#[test]
fn hashes_agree_while_results_and_their_partitions_are_freed() {
    let mut it = World::<gridlog_kv::Store>::new(&[1, 2, 3]);
    let tags = Vec::from_iter((1..=8).map(|id| it.send(&[PartitionId(id)], b"no command")));
    it.tick(0);
    let collected = Broadcast::Renew { principal: OWNER, client: ClientId(1), floor: Seq(99) };
    it.batch.push_broadcast(&collected);
    for step in 0..30 {
        it.tick(100);
        it.replicas[1].restart();
        assert!(it.agreed(tags[step % 8]).is_some());
    }
    let disk = it.replicas[2].save();
    let snapshots =
        disk.files.values().map(|it| Snapshot::<gridlog_kv::Store>::read_from(&mut &it[..]));
    assert_eq!(snapshots.filter(|it| it.as_ref().unwrap().is_blank()).count(), 8);
}
