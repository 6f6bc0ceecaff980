//! No lane gives out a position beyond its generation.

use gridlog_protocol::{Generation, Position, ShardId, Slot};

use crate::harness::{Cluster, Write, lanes, one};
use crate::probe::Probe;

#[test]
fn a_batch_that_would_pass_the_end_of_the_generation_is_skipped_on_every_shard() {
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let start = Position(Generation(3).last_position().0 - 4);
    let global = cluster.lanes[0].global().clone().reborn(&cluster.membership, Slot(0), start);
    cluster.lanes = (0..2).flat_map(|shard| lanes(ShardId(shard), 2, &global)).collect();
    let (client, partitions) = (cluster.open(), [1, 2, u16::MAX - 1, u16::MAX]);
    let mut seq = 0;
    let mut run_batch = |partitions: &[u16]| {
        for &partition in partitions {
            seq += 1;
            cluster.add(&Write::new(client, seq, one(partition)));
        }
        cluster.tick(1);
    };

    // Three positions are left.
    run_batch(&partitions);
    run_batch(&partitions[1..]);
    run_batch(&partitions[..1]);
    assert_eq!(partitions.map(|partition| cluster.runs(partition)), [0, 1, 1, 1]);
    assert!(cluster.lanes.iter().all(|lane| lane.global().positions_left() == 0));
}
