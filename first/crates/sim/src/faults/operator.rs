//! Changes of membership that an operator might ask for, wise or not.

use gridlog_protocol::{Epoch, Membership, NodeId, Role};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use strum::VariantArray;

use crate::scenario::{enrol, write_quorum};

pub fn draw_change(now: &Membership, rng: &mut SmallRng) -> Membership {
    let mut next = Membership { epoch: Epoch(now.epoch.0 + 1), ..now.clone() };
    match rng.random_range(0..8) {
        0 => add(&mut next, rng),
        1 => remove(&mut next, rng),
        2 => replace(&mut next, rng),
        3 | 4 => reseat(&mut next, rng),
        5 | 6 => reshape(&mut next, rng),
        _ => {
            reseat(&mut next, rng);
            replace(&mut next, rng);
        }
    }
    next
}

fn add(next: &mut Membership, rng: &mut SmallRng) {
    let role = *Role::VARIANTS.choose(rng).expect("there are roles");
    let roles = if next.plain { Role::VARIANTS } else { &[role] };
    let shard = next.shards().into_iter().choose(rng).filter(|_| roles.contains(&Role::Replica));
    enrol(next, roles, shard);
}

fn remove(next: &mut Membership, rng: &mut SmallRng) {
    if let Some(node) = unseated(next).choose(rng) {
        next.nodes.remove(&node);
    }
}

fn replace(next: &mut Membership, rng: &mut SmallRng) {
    if let Some(old) = unseated(next).choose(rng).and_then(|node| next.nodes.remove(&node)) {
        enrol(next, &Vec::from_iter(old.roles), old.shard);
    }
}

/// Gives one seat to a spare, or else adds a spare.
fn reseat(next: &mut Membership, rng: &mut SmallRng) {
    let spare = unseated(next).filter(|&node| next.has_role(node, Role::Acceptor)).choose(rng);
    match spare.zip(next.grid.columns.iter_mut().flatten().choose(rng)) {
        Some((spare, seat)) => *seat = spare,
        None if next.plain => add(next, rng),
        None => drop(enrol(next, &[Role::Acceptor], None)),
    }
}

fn reshape(next: &mut Membership, rng: &mut SmallRng) {
    let mut acceptors: Vec<_> = next.with_role(Role::Acceptor).collect();
    if rng.random() {
        acceptors.shuffle(rng);
    }
    let rows = rng.random_range(1..=acceptors.len().min(5));
    let columns = rng.random_range(1..=(acceptors.len() / rows).min(3));
    next.grid.columns = acceptors.chunks(rows).take(columns).map(Vec::from).collect();
    next.grid.write_quorum = write_quorum(rows, rng);
}

fn unseated(membership: &Membership) -> impl Iterator<Item = NodeId> {
    membership.nodes.keys().copied().filter(|&node| membership.grid.column_of(node).is_none())
}
