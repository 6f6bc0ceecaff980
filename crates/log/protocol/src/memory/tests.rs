use super::*;
use crate::{NodeId, ShardId};

const MIB: u64 = 1 << 20;
const LIMIT: u64 = 1024 * MIB;

fn usage(sizes: &[u64]) -> Usage {
    let accounts = (0..).map(PartitionId).zip(sizes.iter().copied()).collect();
    Usage { state_bytes: sizes.iter().sum(), accounts }
}

/// Grows these partitions a mebibyte at a time, in turn, until all of them are stopped.
fn fill(sizes: &mut [u64], growing: std::ops::Range<u16>) -> Restriction {
    let mut in_force = Restriction::None;
    while !growing.clone().all(|id| in_force.stops(PartitionId(id))) {
        for id in growing.clone() {
            sizes[usize::from(id)] += if in_force.stops(PartitionId(id)) { 0 } else { MIB };
            in_force = usage(sizes).restriction(LIMIT, &in_force);
        }
    }
    in_force
}

#[test]
fn one_partition_can_use_nearly_all_of_the_limit_and_leaves_the_rest_to_others() {
    let mut sizes = [0, 0];
    assert!(!fill(&mut sizes, 0..1).stops(PartitionId(1)));
    assert_eq!(sizes[0] * 100 / LIMIT, 94);
    fill(&mut sizes, 1..2);
    assert_eq!(sizes[1] * 100 / LIMIT, 5);
}

#[test]
fn a_partition_that_has_emptied_itself_grows_again_though_the_largest_has_not() {
    let mut sizes = [0, 0];
    fill(&mut sizes, 0..1);
    let in_force = fill(&mut sizes, 1..2);
    let restriction = usage(&[sizes[0], MIB]).restriction(LIMIT, &in_force);
    assert_eq!([0, 1].map(|id| restriction.stops(PartitionId(id))), [true, false]);
}

#[test]
fn the_largest_partition_stops_while_one_half_its_size_still_grows() {
    let mut sizes = [0, 300 * MIB];
    assert!(!fill(&mut sizes, 0..1).stops(PartitionId(1)));
}

#[test]
fn small_partitions_grow_though_a_large_one_has_overshot_the_limit() {
    let restriction = usage(&[LIMIT + 4 * MIB, MIB]).restriction(LIMIT, &Restriction::None);
    assert_eq!([0, 1, 2].map(|id| restriction.stops(PartitionId(id))), [true, false, false]);
}

#[test]
fn no_number_of_small_partitions_can_take_more_than_the_grace() {
    let mut sizes = [0; 2000];
    assert_eq!(fill(&mut sizes, 0..2000), Restriction::All);
    assert!(sizes.iter().sum::<u64>() <= LIMIT + grace_bytes(LIMIT));
}

#[test]
fn an_account_is_judged_by_the_sum_of_its_parts() {
    let (spread, whole) = (PartitionId(1), PartitionId(2));
    let mut accounts = vec![(spread, 2 * MIB); 490];
    accounts.push((whole, 20 * MIB));
    let restriction =
        Usage { state_bytes: 1000 * MIB, accounts }.restriction(LIMIT, &Restriction::None);
    assert_eq!([spread, whole].map(|id| restriction.stops(id)), [true, false]);
}

fn report(replica: u32, measured_ms: u64, restriction: Restriction) -> MemoryReport {
    let (shard, replica) = (ShardId(0), NodeId(replica));
    MemoryReport { shard, replica, measured_ms, limit_bytes: LIMIT, restriction }
}

fn two_replicas() -> ShardMemory {
    let mut memory = ShardMemory::default();
    memory.set_replicas([NodeId(0), NodeId(1)].into_iter());
    memory
}

#[test]
fn a_report_that_took_too_long_to_reach_the_log_is_ignored() {
    let mut memory = two_replicas();
    memory.apply(report(0, 5, Restriction::All), 6 + REPORT_LIFETIME_MS);
    assert_eq!(memory, two_replicas());
}

#[test]
fn a_peer_cannot_lift_a_restriction_until_its_author_has_fallen_silent() {
    let mut memory = two_replicas();
    memory.apply(report(0, 0, Restriction::All), 0);
    for (now_ms, expected) in [(1, Restriction::All), (1 + REPORT_LIFETIME_MS, Restriction::None)] {
        memory.apply(report(1, now_ms, Restriction::None), now_ms);
        assert_eq!(*memory.in_force(), expected);
    }
}

#[test]
fn a_removed_replica_restricts_nothing_even_by_a_report_that_comes_later() {
    let mut memory = two_replicas();
    memory.apply(report(0, 0, Restriction::All), 0);
    memory.set_replicas([NodeId(0), NodeId(1), NodeId(2)].into_iter());
    assert_eq!(*memory.in_force(), Restriction::All);
    memory.set_replicas([NodeId(1), NodeId(2)].into_iter());
    memory.apply(report(0, 1, Restriction::All), 1);
    assert_eq!((memory.in_force(), memory.reports().count()), (&Restriction::None, 0));
}

#[test]
fn a_reservation_beyond_the_limit_stops_its_account_and_no_small_one() {
    let mut usage = Usage { state_bytes: LIMIT / 10 * 8, ..usage(&[LIMIT / 10 * 16, LIMIT / 20]) };
    usage.reserve(LIMIT / 10 * 8, LIMIT);
    let restriction = usage.restriction(LIMIT, &Restriction::None);
    assert_eq!([0, 1].map(|id| restriction.stops(PartitionId(id))), [true, false]);
}

#[test]
fn a_limit_is_agreed_only_while_every_replica_has_reported_one() {
    let mut memory = ShardMemory::default();
    memory.set_replicas([NodeId(1), NodeId(2)].into_iter());
    let agreed = [(1, 9), (2, 7)].map(|(replica, limit_bytes)| {
        let (shard, replica, restriction) = (ShardId(0), NodeId(replica), Restriction::None);
        memory.apply(MemoryReport { shard, replica, measured_ms: 0, limit_bytes, restriction }, 0);
        memory.agreed_limit_bytes()
    });
    assert_eq!(agreed, [None, Some(7)]);
    memory.set_replicas([NodeId(1), NodeId(3)].into_iter());
    assert_eq!(memory.agreed_limit_bytes(), None);
}
