//! Plans for draining and rebalancing.

use std::collections::BTreeSet;

use gridlog_cluster::balance::{Census, plan};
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
