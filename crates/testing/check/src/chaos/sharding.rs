//! Random steps with the shards. A few in a row add one, fill it, or drain and remove one.

use std::io;

use gridlog_cluster::Ports;
use gridlog_protocol::{Epoch, Member, Membership};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::changes::add;

const MAX_SHARDS: usize = 4;

/// The next membership, and what it changes in words.
pub fn next(
    now: &Membership,
    ports: &mut Ports,
    rng: &mut impl Rng,
) -> io::Result<(Membership, String)> {
    let mut next = Membership { epoch: Epoch(now.epoch.0 + 1), ..now.clone() };
    let (shards, placement) = (Vec::from_iter(now.shards()), &now.placement);
    let unused = (shards.len() < MAX_SHARDS).then_some(now.next_shard);
    let vacant = shards.iter().copied().filter(|&shard| placement.is_vacant(shard)).choose(rng);
    let mut target = placement.map.clone();
    let what = match (rng.random_range(0..10), unused, vacant) {
        (0, ..) if placement.target.is_some() => {
            next.placement.target = None;
            "cancel the move".into()
        }
        _ if placement.target.is_some() => {
            next.placement = placement.finished();
            "finish the move".into()
        }
        (choice, Some(shard), None) if choice < 2 || shards.len() == 1 => {
            next.next_shard.0 += 1;
            for like in now.replicas_of(shards[0]) {
                add(&mut next, &Member { shard: Some(shard), ..now.nodes[&like].clone() }, ports)?;
            }
            format!("add shard {shard}")
        }
        (0..3, _, Some(shard)) => {
            next.nodes.retain(|_, member| member.shard != Some(shard));
            format!("remove shard {shard}")
        }
        (3..5, _, None) => {
            let pair: Vec<_> = shards.choose_multiple(rng, 2).copied().collect();
            target.spread.iter_mut().filter(|it| **it == pair[0]).for_each(|it| *it = pair[1]);
            next.placement.target = Some(target);
            format!("drain shard {} into shard {}", pair[0], pair[1])
        }
        _ => {
            target.spread = (0..7).filter_map(|_| shards.choose(rng).copied()).collect();
            let what = format!("deal the partitions over {:?}", target.spread);
            next.placement.target = Some(target);
            what
        }
    };
    Ok((next, what))
}
