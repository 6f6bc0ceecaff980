//! Plans for draining and rebalancing.

use std::collections::BTreeSet;

use gridlog_cluster::balance::{Census, Overflow, gather, plan};
use gridlog_protocol::wire::status::Weight;
use gridlog_protocol::{PartitionId, Placement, ShardId, ShardMap};

fn census(heavy: impl IntoIterator<Item = (u16, u64, u64)>) -> Census {
    let weighed = |(partition, bytes, ops)| (PartitionId(partition), Weight { bytes, ops });
    Census { heavy: heavy.into_iter().map(weighed).collect(), ..Census::default() }
}

fn shards(ids: &[u16]) -> BTreeSet<ShardId> {
    ids.iter().copied().map(ShardId).collect()
}

fn moves(steps: &[ShardMap], from: &ShardMap, partition: PartitionId) -> usize {
    let homes: Vec<_> = [from].into_iter().chain(steps).map(|it| it.shard_of(partition)).collect();
    homes.windows(2).filter(|pair| pair[0] != pair[1]).count()
}

#[test]
fn a_new_shard_gets_its_share_of_the_bytes_and_of_the_volumes_to_come() {
    let (now, mut census) = (Placement::even(2).map, census((1..=90).map(|it| (it, 1000, 0))));
    census.rest = [0, 1].map(|it| (ShardId(it), Weight { bytes: 15_000, ops: 0 })).into();
    let steps = plan(&now, &census, &shards(&[0, 1, 2]), true, 10_000);
    assert!(steps.len() >= 3, "40,000 bytes moved in {} steps", steps.len());
    let last = steps.last().unwrap();
    for shard in shards(&[0, 1, 2]) {
        let bytes = census.weight_of(shard, last, &now).bytes;
        assert!((37_000..43_000).contains(&bytes), "shard {shard} has {bytes} bytes");
        assert!((21_000..23_000).contains(&last.held_by(shard).count()));
    }
    assert!(census.heavy.keys().all(|&partition| moves(&steps, &now, partition) <= 1));
}

#[test]
fn busy_volumes_are_parted_though_the_bytes_were_even() {
    let now = Placement::even(2).map;
    let census = census([(2, 10, 50_000), (4, 10, 50_000), (1, 1000, 0), (6, 1000, 0)]);
    let steps = plan(&now, &census, &shards(&[0, 1]), true, u64::MAX);
    let home = |partition| steps[0].shard_of(PartitionId(partition));
    assert!(home(2) != home(4) && home(1) != home(6), "{steps:?}");
}

#[test]
fn a_rebalance_moves_the_smaller_side() {
    let now = Placement::even(1).map;
    for (sizes, least) in [(&[570, 53, 54][..], 107), (&[45, 40, 15], 45), (&[60, 20, 10, 10], 40)]
    {
        let census = census((1..).zip(sizes).map(|(partition, &bytes)| (partition, bytes, 0)));
        let steps = plan(&now, &census, &shards(&[0, 1]), true, 1);
        let moved = |(&it, weight): (_, &Weight)| moves(&steps, &now, it) as u64 * weight.bytes;
        assert_eq!(census.heavy.iter().map(moved).sum::<u64>(), least, "{sizes:?}");
    }
}

#[test]
fn a_balanced_cluster_is_left_alone() {
    let census = census([(1, 1000, 5000), (2, 1010, 5050), (3, 5, 0)]);
    assert_eq!(plan(&Placement::even(2).map, &census, &shards(&[0, 1]), true, u64::MAX), []);
}

#[test]
fn a_drain_empties_its_shard_and_moves_nothing_else() {
    let mut now = Placement::even(3).map;
    now.put(PartitionId(3000), ShardId(1));
    let census = census((1..=60).map(|it| (it, u64::from(it) * 100, 0)));
    let steps = plan(&now, &census, &shards(&[0, 2]), false, 20_000);
    let last = steps.last().unwrap();
    assert_eq!(BTreeSet::from_iter(last.shards()), shards(&[0, 2]));
    for shard in shards(&[0, 2]) {
        assert!(now.held_by(shard).without(&last.held_by(shard)).is_empty());
        assert!((88_000..95_000).contains(&census.weight_of(shard, last, &now).bytes));
    }
}

/// Partitions of these sizes on shard 0, and an empty shard 1. Each has a limit of 1,000 bytes.
fn beside_an_empty_shard(sizes: &[u64]) -> (ShardMap, Census) {
    let mut census = census((1..).zip(sizes).map(|(partition, &bytes)| (partition, bytes, 0)));
    census.limits = [(ShardId(0), 1000), (ShardId(1), 1000)].into();
    (Placement::even(1).map, census)
}

#[test]
fn a_shard_that_is_far_over_its_limit_can_be_relieved() {
    let (now, census) = beside_an_empty_shard(&[150; 10]);
    let one_volume = gather(&now, &census, &[PartitionId(1)].into(), ShardId(1), u64::MAX);
    assert_eq!(census.check(&now, &one_volume), Ok(()));
    for step_bytes in [1, u64::MAX] {
        let steps = plan(&now, &census, &shards(&[0, 1]), true, step_bytes);
        assert_eq!(census.check(&now, &steps), Ok(()));
        assert_eq!(census.weight_of(ShardId(0), steps.last().unwrap(), &now).bytes, 750);
    }
}

#[test]
fn a_partition_that_is_too_large_to_copy_stays_unless_forced_and_holds_back_no_other() {
    let (now, mut census) = beside_an_empty_shard(&[600, 500, 100, 100]);
    let large = gather(&now, &census, &[PartitionId(1)].into(), ShardId(1), u64::MAX);
    let (shard, limit) = (ShardId(0), 1000);
    assert_eq!(census.check(&now, &large), Err(Overflow::InTransit { shard, bytes: 1900, limit }));

    let steps = plan(&now, &census, &shards(&[0, 1]), true, u64::MAX);
    assert_eq!(census.check(&now, &steps), Ok(()));
    assert_eq!(census.weight_of(shard, &steps[0], &now).bytes, 1100);
    assert!(steps[0].spread.contains(&ShardId(1)), "the planner can send pieces there");

    census.has_room_for_copies = true;
    assert_eq!(census.check(&now, &large), Ok(()));
}

#[test]
fn not_even_a_forced_plan_may_fill_a_shard() {
    let (now, mut census) = beside_an_empty_shard(&[600, 500]);
    census.has_room_for_copies = true;
    let steps = plan(&now, &census, &shards(&[1]), false, u64::MAX);
    let full = Overflow::Afterwards { shard: ShardId(1), bytes: 1100, limit: 1000 };
    assert_eq!(census.check(&now, &steps), Err(full));
}

#[test]
fn a_plan_is_refused_from_the_size_at_which_a_volume_would_be_stopped() {
    for (bytes, fits) in [(930, true), (950, false)] {
        let (now, census) = beside_an_empty_shard(&[bytes / 10; 10]);
        let steps = plan(&now, &census, &shards(&[1]), false, u64::MAX);
        assert_eq!(census.check(&now, &steps).is_ok(), fits);
    }
}
