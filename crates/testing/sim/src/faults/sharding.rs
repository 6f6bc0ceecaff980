//! The steps by which an operator adds a shard, moves partitions and drains a shard.

use gridlog_protocol::{Epoch, Membership, PartitionId, Role, ShardId, ShardMap};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::scenario::{enrol, pick};

const MAX_SHARDS: usize = 5;

/// It never looks whether the replicas are ready. That is for the leader to do.
pub fn draw_step(now: &Membership, used: &[PartitionId], rng: &mut SmallRng) -> Membership {
    let mut next = Membership { epoch: Epoch(now.epoch.0 + 1), ..now.clone() };
    let shards = Vec::from_iter(now.shards());
    let unused = (shards.len() < MAX_SHARDS).then_some(now.next_shard);
    let vacant = shards.iter().copied().filter(|&shard| now.placement.is_vacant(shard)).choose(rng);
    match (rng.random_range(0..16), unused, vacant) {
        (0, ..) if now.placement.target.is_some() => next.placement.target = None,
        _ if now.placement.target.is_some() => next.placement = now.placement.finished(),
        (choice, Some(shard), _) if choice < 2 || shards.len() == 1 => {
            next.next_shard.0 += 1;
            for _ in 0..pick(rng, [1, 2, 3, 3]) {
                enrol(&mut next, &[Role::Replica], Some(shard));
            }
        }
        (2..5, _, Some(shard)) => next.nodes.retain(|_, member| member.shard != Some(shard)),
        _ => next.placement.target = Some(draw_target(&now.placement.map, &shards, used, rng)),
    }
    next
}

fn draw_target(
    map: &ShardMap,
    shards: &[ShardId],
    used: &[PartitionId],
    rng: &mut SmallRng,
) -> ShardMap {
    let any_shard = |rng: &mut SmallRng| *shards.choose(rng).expect("there is a shard");
    let mut target = map.clone();
    match rng.random_range(0..4) {
        0 => target.spread = (0..rng.random_range(1..=4)).map(|_| any_shard(rng)).collect(),
        1 => {
            let (drained, heir) = (any_shard(rng), any_shard(rng));
            let all = target.spread.iter_mut().chain(target.pinned.values_mut());
            all.filter(|shard| **shard == drained).for_each(|shard| *shard = heir);
        }
        _ => {
            for _ in 0..rng.random_range(1..=3) {
                let partition = used.choose(rng).copied().unwrap_or(PartitionId(1));
                target.put(partition, any_shard(rng));
            }
        }
    }
    target
}
