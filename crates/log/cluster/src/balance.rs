//! Planning where partitions should go, by their size and their load.
//!
//! The heavy partitions, which replicas report by name, are placed one by one and pinned. The rest,
//! and those yet to be made, go with their turn of the spread.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_protocol::memory::{Restriction, Usage};
use gridlog_protocol::wire::status::{Weight, Weights};
use gridlog_protocol::{PartitionId, ShardId, ShardMap};

/// The spread is lengthened until each shard can have this many turns.
const TURNS_PER_SHARD: usize = 16;
/// A rebalance leaves alone a difference of less than this much of a shard's fair share.
const TOLERANCE: f64 = 0.05;
/// Load on a cluster this quiet is noise.
const MIN_OPS: u64 = 1000;

/// What the shards hold, as their replicas have weighed it.
#[derive(Clone, Debug, Default)]
pub struct Census {
    pub heavy: BTreeMap<PartitionId, Weight>,
    pub rest: BTreeMap<ShardId, Weight>,
    /// The memory limits that plans must respect. A shard that is not here has none.
    pub limits: BTreeMap<ShardId, u64>,
    /// The operator says that the machines have memory for the copy of any partition that moves.
    pub has_room_for_copies: bool,
}

/// Why a shard has too little memory for a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overflow {
    /// It would be left with no room to grow.
    Afterwards { shard: ShardId, bytes: u64, limit: u64 },
    /// It has no room for the copy that it makes of a partition while that moves.
    InTransit { shard: ShardId, bytes: u64, limit: u64 },
}

impl Census {
    /// Takes the mean over the `replicas` of a shard, which share its reads.
    pub fn add(&mut self, shard: ShardId, replicas: &[&Weights]) {
        let count = replicas.len() as u64;
        let add_share = |to: &mut Weight, it: Weight| {
            (to.bytes, to.ops) = (to.bytes + it.bytes / count, to.ops + it.ops / count);
        };
        for weights in replicas {
            add_share(self.rest.entry(shard).or_default(), weights.rest);
            for &(partition, weight) in &weights.heaviest {
                add_share(self.heavy.entry(partition).or_default(), weight);
            }
        }
    }

    /// About what `shard` would hold under `map`, if the census was taken under `now`.
    pub fn weight_of(&self, shard: ShardId, map: &ShardMap, now: &ShardMap) -> Weight {
        let heavy = self.heavy.iter().filter(|&(&partition, _)| map.shard_of(partition) == shard);
        let held = map.held_by(shard);
        let rest = self.rest.iter().map(|(&from, rest)| {
            let before = now.held_by(from);
            let (kept, all) = (before.intersection(&held).count(), before.count().max(1));
            let share = |amount: u64| amount * u64::from(kept) / u64::from(all);
            Weight { bytes: share(rest.bytes), ops: share(rest.ops) }
        });
        heavy.map(|(_, &weight)| weight).chain(rest).sum()
    }

    /// Whether every shard has the memory for the `steps` that lead from `now`.
    pub fn check(&self, now: &ShardMap, steps: &[ShardMap]) -> Result<(), Overflow> {
        for (previous, step) in std::iter::once(now).chain(steps).zip(steps) {
            for (&shard, &limit) in &self.limits {
                let [first, before, after] =
                    [now, previous, step].map(|map| self.weight_of(shard, map, now).bytes);
                if after > first && is_full(after, limit) {
                    return Err(Overflow::Afterwards { shard, bytes: after, limit });
                }
                let (held, moving) = (before.max(after), self.largest_move(shard, previous, step));
                if !self.can_copy(shard, held, moving) {
                    return Err(Overflow::InTransit { shard, bytes: held + moving, limit });
                }
            }
        }
        Ok(())
    }

    /// Either end of a move holds a copy of the partition, and may pass its limit by a quarter for
    /// that. A shard that is over its limit has that quarter too, or nothing could ever leave it.
    fn can_copy(&self, shard: ShardId, held: u64, moving: u64) -> bool {
        let has_room =
            |&limit: &u64| moving.saturating_sub(limit / 4) <= limit.saturating_sub(held);
        self.has_room_for_copies || self.limits.get(&shard).is_none_or(has_room)
    }

    /// The size of the largest partition that enters or leaves `shard` between two maps.
    fn largest_move(&self, shard: ShardId, from: &ShardMap, to: &ShardMap) -> u64 {
        let moves = |id| (from.shard_of(id) == shard) != (to.shard_of(id) == shard);
        let moving = self.heavy.iter().filter(|&(&partition, _)| moves(partition));
        moving.map(|(_, weight)| weight.bytes).max().unwrap_or(0)
    }
}

/// Whether a shard of this size may stop a volume. A census does not say which partitions belong to one
/// volume, so this supposes that all do.
fn is_full(state_bytes: u64, limit_bytes: u64) -> bool {
    let mut usage = Usage { state_bytes, ..Usage::default() };
    usage.accounts.push((PartitionId(0), state_bytes));
    usage.restriction(limit_bytes, &Restriction::None) != Restriction::None
}

/// The maps that lead from `now` to one that uses exactly `shards`, and uses them evenly.
///
/// Each moves about `step_bytes`, or one partition. With `even_out` off, only what is on other
/// shards is moved. Evening out adds nothing to a shard that is over its limit, and leaves in place
/// a partition that either end has no memory to copy.
pub fn plan(
    now: &ShardMap,
    census: &Census,
    shards: &BTreeSet<ShardId>,
    even_out: bool,
    step_bytes: u64,
) -> Vec<ShardMap> {
    let mut planner = Planner::new(now, census, shards, step_bytes);
    planner.deal_turns(even_out);
    planner.evacuate();
    if even_out {
        planner = planner.evened_out();
    }
    let Planner { map, mut steps, .. } = planner;
    let last = steps.last().unwrap_or(now);
    if shards.iter().any(|&shard| map.held_by(shard) != last.held_by(shard)) {
        steps.push(map);
    }
    steps
}

/// The maps that lead from `now` to one that has all of `partitions` on `shard`. Each moves about
/// `step_bytes`, or one partition.
pub fn gather(
    now: &ShardMap,
    census: &Census,
    partitions: &BTreeSet<PartitionId>,
    shard: ShardId,
    step_bytes: u64,
) -> Vec<ShardMap> {
    let (mut map, mut steps, mut bytes) = (now.clone(), Vec::new(), 0);
    for partition in partitions {
        map.put(*partition, shard);
        bytes += census.heavy.get(partition).map_or(0, |weight| weight.bytes);
        if bytes >= step_bytes || partitions.last() == Some(partition) {
            steps.push(map.clone());
            bytes = 0;
        }
    }
    steps
}

/// Shares of the cluster's bytes and of its operations.
type Shares = [f64; 2];

#[derive(Clone)]
struct Planner<'a> {
    census: &'a Census,
    total: Weight,
    map: ShardMap,
    /// The shards that are to be used.
    loads: BTreeMap<ShardId, Shares>,
    /// What goes with each turn of the spread.
    turns: Vec<Weight>,
    /// What each shard held when the census was taken.
    held_bytes: BTreeMap<ShardId, u64>,
    steps: Vec<ShardMap>,
    step_bytes: u64,
    unstepped_bytes: u64,
    moved_bytes: u64,
}

impl<'a> Planner<'a> {
    fn new(
        now: &ShardMap,
        census: &'a Census,
        shards: &BTreeSet<ShardId>,
        step_bytes: u64,
    ) -> Self {
        let repeats = (TURNS_PER_SHARD * shards.len()).div_ceil(now.spread.len());
        let map = ShardMap { spread: now.spread.repeat(repeats), pinned: now.pinned.clone() };
        let turn = |shard: &ShardId| {
            let rest = census.rest.get(shard).copied().unwrap_or_default();
            let count = map.spread.iter().filter(|&it| it == shard).count() as u64;
            Weight { bytes: rest.bytes / count, ops: rest.ops / count }
        };
        let mut planner = Planner {
            census,
            total: census.heavy.values().chain(census.rest.values()).copied().sum(),
            turns: map.spread.iter().map(turn).collect(),
            map,
            loads: BTreeMap::new(),
            held_bytes: shards
                .iter()
                .map(|&it| (it, census.weight_of(it, now, now).bytes))
                .collect(),
            steps: Vec::new(),
            step_bytes,
            unstepped_bytes: 0,
            moved_bytes: 0,
        };
        let load = |&shard| (shard, planner.shares(census.weight_of(shard, now, now)));
        planner.loads = shards.iter().map(load).collect();
        planner
    }

    /// Heavy partitions are pinned where they are, so that none moves twice.
    fn deal_turns(&mut self, even_out: bool) {
        loop {
            let spread = &self.map.spread;
            let count = |&shard: &ShardId| spread.iter().filter(|&&it| it == shard).count();
            let shards = || self.loads.keys().copied();
            let (Some(poorest), Some(richest)) =
                (shards().min_by_key(count), shards().max_by_key(count))
            else {
                return;
            };
            let is_uneven = even_out && count(&richest) > count(&poorest) + 1;
            let orphan = spread.iter().position(|shard| !self.loads.contains_key(shard));
            let surplus = spread.iter().rposition(|&shard| is_uneven && shard == richest);
            let Some(turn) = orphan.or(surplus) else { return };
            let heavy = self.census.heavy.keys().filter(|&&it| self.map.turn_of(it) == turn);
            let homes: Vec<_> = heavy.map(|&it| (it, self.map.shard_of(it))).collect();
            let from = std::mem::replace(&mut self.map.spread[turn], poorest);
            homes.into_iter().for_each(|(partition, home)| self.map.put(partition, home));
            self.account(self.turns[turn], from, poorest);
        }
    }

    /// Puts what is pinned to other shards where it weighs least, the largest first.
    fn evacuate(&mut self) {
        let pins = self.map.pinned.iter().filter(|(_, shard)| !self.loads.contains_key(shard));
        let mut orphans: Vec<_> = pins.map(|(&partition, _)| partition).collect();
        orphans.sort_by_key(|&partition| std::cmp::Reverse(self.weight(partition).bytes));
        for partition in orphans {
            let shares = self.shares(self.weight(partition));
            let dealt = self.map.spread[self.map.turn_of(partition)];
            let cost = |&shard: &ShardId| (dot(shares, self.loads[&shard]), shard != dealt);
            let order = |a: &ShardId, b: &ShardId| {
                cost(a).partial_cmp(&cost(b)).expect("shares are numbers")
            };
            if let Some(shard) = self.loads.keys().copied().min_by(order) {
                self.put(partition, shard);
            }
        }
    }

    /// Plans in two ways, and takes the one that moves fewer bytes unless it ends less even.
    ///
    /// The greatest gain first packs best, but may move one large partition where a few small ones
    /// would do. The greatest gain for each byte finds those.
    fn evened_out(self) -> Self {
        let plan_by = |rank: fn(f64, u64) -> f64| {
            let mut plan = self.clone();
            while let Some((partition, shard)) = plan.best_move(rank) {
                plan.put(partition, shard);
            }
            plan
        };
        let mut plans =
            [plan_by(|gain, _| gain), plan_by(|gain, bytes| gain / bytes.max(1) as f64)];
        plans.sort_by_key(|plan| plan.moved_bytes);
        let [cheap, dear] = plans;
        let is_as_even = |it| cheap.largest_share(it) <= dear.largest_share(it) + self.slack();
        if [0, 1].into_iter().all(is_as_even) { cheap } else { dear }
    }

    fn largest_share(&self, index: usize) -> f64 {
        self.loads.values().map(|shares| shares[index]).fold(0.0, f64::max)
    }

    fn slack(&self) -> f64 {
        TOLERANCE / self.loads.len() as f64
    }

    /// Of the moves that lower the sum of the squares of the shards' shares, the one that `rank`
    /// puts first, given that gain and the partition's bytes.
    fn best_move(&self, rank: fn(f64, u64) -> f64) -> Option<(PartitionId, ShardId)> {
        let slack = self.slack();
        let moves = self.census.heavy.iter().flat_map(|(&partition, &weight)| {
            let (shares, from) = (self.shares(weight), self.loads[&self.map.shard_of(partition)]);
            self.loads.iter().map(move |(&shard, to)| {
                let gap = [0, 1].map(|it| from[it] - to[it] - shares[it] - slack);
                (rank(dot(shares, gap), weight.bytes), partition, shard)
            })
        });
        let moves =
            moves.filter(|&(gain, partition, to)| gain > 0.0 && self.can_move(partition, to));
        moves.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, partition, shard)| (partition, shard))
    }

    /// One move that would be refused must not keep the rest of a plan from being carried out.
    fn can_move(&self, partition: PartitionId, to: ShardId) -> bool {
        let (from, bytes) = (self.map.shard_of(partition), self.weight(partition).bytes);
        let filled = (self.loads[&to][0] * self.total.bytes as f64) as u64 + bytes;
        self.census
            .limits
            .get(&to)
            .is_none_or(|&limit| self.held_bytes[&to] < limit && !is_full(filled, limit))
            && self.census.can_copy(to, filled, bytes)
            && self.census.can_copy(from, self.held_bytes[&from], bytes)
    }

    fn put(&mut self, partition: PartitionId, shard: ShardId) {
        let from = self.map.shard_of(partition);
        self.map.put(partition, shard);
        self.account(self.weight(partition), from, shard);
    }

    fn account(&mut self, weight: Weight, from: ShardId, to: ShardId) {
        let shares = self.shares(weight);
        for (shard, sign) in [(from, -1.0), (to, 1.0)] {
            self.loads
                .entry(shard)
                .and_modify(|load| *load = [0, 1].map(|it| load[it] + sign * shares[it]));
        }
        self.moved_bytes += weight.bytes;
        self.unstepped_bytes += weight.bytes;
        if self.unstepped_bytes >= self.step_bytes {
            self.steps.push(self.map.clone());
            self.unstepped_bytes = 0;
        }
    }

    fn weight(&self, partition: PartitionId) -> Weight {
        self.census.heavy.get(&partition).copied().unwrap_or_default()
    }

    fn shares(&self, Weight { bytes, ops }: Weight) -> Shares {
        let ops = if self.total.ops < MIN_OPS { 0 } else { ops };
        [(bytes, self.total.bytes), (ops, self.total.ops)]
            .map(|(part, whole)| part as f64 / whole.max(1) as f64)
    }
}

fn dot(a: Shares, b: Shares) -> f64 {
    a[0] * b[0] + a[1] * b[1]
}
