//! Says where a piece can go, and keeps count of what the shards will hold.
//!
//! The shares of a shard's memory limit below are in rising order, and each rule that adds to a
//! shard stops short of the rule that would take the same bytes away again. So moves come to an end.

use std::collections::BTreeMap;
use std::ops::Index;

use gridlog_metadata::api::MAX_HOLDERS;
use gridlog_protocol::{PartitionId, ShardId};

use super::packing::{fair_load, pieces_per_lane};
use super::{Destination, Facts};
use crate::view::{Shard, View, Volume};

/// Parts of spread volumes leave a shard that is fuller than this, so none is merged into it.
pub(super) const CROWDED_FILL: f32 = 0.6;
/// What is too small to even out shards with is merged into a shard up to this.
pub(super) const TIDY_FILL: f32 = 0.75;
/// A shard below this has room. Pieces of any volume leave one that is fuller.
pub const MOST_FILL: f32 = 0.8;
/// Those pieces may fill a shard that has room up to this. No volume stays stopped below it.
pub(super) const RELIEF_FILL: f32 = 0.845;

/// A piece joins a part for load only if the two then have less than this share of a lane's fair load.
const JOINED_LOAD: f32 = 0.9;

/// What a piece is moved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Rate,
    Room,
}

/// What a piece takes from the shard of its source partition to another, or to the same.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Flow {
    pub source: PartitionId,
    pub from: ShardId,
    pub to: ShardId,
    pub bytes: u64,
    pub load: f32,
}

/// The shards, allowing for the pieces that have been placed so far and have not moved yet.
///
/// Those may never move. So a shard's room counts what is coming and not what is leaving, and its
/// need to give counts what is leaving and not what is coming. Indexing gives the first.
#[derive(Clone)]
pub struct Shards {
    takers: BTreeMap<ShardId, Shard>,
    givers: BTreeMap<ShardId, Shard>,
}

impl Shards {
    pub fn of(view: &View) -> Shards {
        Shards { takers: view.shards.clone(), givers: view.shards.clone() }
    }

    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &Shard)> {
        self.takers.iter().map(|(&id, shard)| (id, shard))
    }

    pub(super) fn giver(&self, id: ShardId) -> &Shard {
        &self.givers[&id]
    }

    pub fn shift(&mut self, Flow { from, to, bytes, load, .. }: Flow) {
        if from != to {
            self.givers.entry(from).and_modify(|shard| *shard = shard.without(bytes, load));
            self.add(to, bytes, load);
        }
    }

    pub(super) fn add(&mut self, shard: ShardId, bytes: u64, load: f32) {
        self.takers.entry(shard).and_modify(|shard| *shard = shard.with(bytes, load));
    }

    pub(super) fn remove(&mut self, shard: ShardId, bytes: u64, load: f32) {
        self.takers.entry(shard).and_modify(|shard| *shard = shard.without(bytes, load));
    }

    /// Counts entries that are about to be added to a shard, and will stay there.
    pub fn expect(&mut self, shard: ShardId, bytes: u64) {
        self.add(shard, bytes, 0.0);
    }

    /// Places up to `count` pieces that are yet to be filled, each on the shard that then has least.
    /// Those that fit nowhere stay on `source`, and are left out if that has no partition for them.
    pub fn place_new(&mut self, source: ShardId, count: usize, bytes: u64) -> Vec<ShardId> {
        let place_one = |_| {
            let best = self.emptiest(bytes, |id, fill| id == source || fill <= MOST_FILL);
            self.expect(best.unwrap_or(source), bytes);
            best
        };
        (0..count).filter_map(place_one).collect()
    }

    /// The emptiest other shard that has room and an unused partition, or else `source` itself.
    pub fn beside(&self, source: ShardId) -> Option<ShardId> {
        self.emptiest(0, |id, fill| id != source && fill <= MOST_FILL)
            .or_else(|| self.emptiest(0, |id, _| id == source))
    }

    fn emptiest(&self, bytes: u64, may_take: impl Fn(ShardId, f32) -> bool) -> Option<ShardId> {
        let open = self.iter().filter(|(_, shard)| shard.is_open);
        let fills = open.map(|(id, shard)| (id, shard.with(bytes, 0.0).fill()));
        let best =
            fills.filter(|&(id, fill)| may_take(id, fill)).min_by(|a, b| a.1.total_cmp(&b.1));
        best.map(|(id, _)| id)
    }
}

impl Index<ShardId> for Shards {
    type Output = Shard;

    fn index(&self, id: ShardId) -> &Shard {
        &self.takers[&id]
    }
}

impl Purpose {
    pub(super) fn of(self, shard: &Shard) -> f32 {
        match self {
            Purpose::Rate => shard.load_per_lane(),
            Purpose::Room => shard.fill(),
        }
    }
}

/// The partitions of one volume, as they will be once the pieces placed so far have moved.
pub(super) struct Holders<'a> {
    facts: Facts<'a>,
    volume: &'a Volume,
    partition_bytes: u64,
    count: usize,
    /// The size of each that can take part in a move.
    by_shard: BTreeMap<ShardId, BTreeMap<PartitionId, u64>>,
    /// The load that has been placed on each.
    added_loads: BTreeMap<PartitionId, f32>,
}

impl<'a> Holders<'a> {
    pub fn of(facts: Facts<'a>, volume: &'a Volume) -> Holders<'a> {
        let Facts { view, limits, .. } = facts;
        let mut by_shard = BTreeMap::<_, BTreeMap<_, _>>::new();
        for &id in volume.parts.keys() {
            if let Some((shard, _)) = view.shard_of(id) {
                by_shard.entry(shard).or_default().insert(id, view.size_of(id));
            }
        }
        let partition_bytes = view.partition_bytes(limits);
        let (count, added_loads) = (volume.parts.len(), BTreeMap::new());
        Holders { facts, volume, partition_bytes, count, by_shard, added_loads }
    }

    pub fn has_any_on(&self, shard: ShardId) -> bool {
        self.by_shard.contains_key(&shard)
    }

    /// A part that a busy piece can join, if the volume has as many on `shard` as its lanes need.
    pub fn idlest_on(&self, shard: ShardId, piece: Flow) -> Option<Destination> {
        let Facts { view, history, limits, .. } = self.facts;
        let (there, lanes) = (self.by_shard.get(&shard)?, view.shards[&shard].lanes);
        let load = |id| view.load_of(id) + self.added_loads.get(&id).unwrap_or(&0.0) + piece.load;
        let most_load = fair_load(view, limits, shard) * JOINED_LOAD;
        let fitting = there.iter().filter(|&(&id, &bytes)| {
            there.len() >= (lanes * pieces_per_lane(lanes)) as usize
                && (id != piece.source && load(id) <= most_load)
                && bytes + piece.bytes <= self.partition_bytes
                && history.last_failure(Destination::Partition(id)).is_none()
        });
        let idlest = fitting.map(|(&id, _)| id).min_by(|&a, &b| load(a).total_cmp(&load(b)));
        idlest.map(Destination::Partition)
    }

    /// How many more partitions the volume should get.
    pub fn spare(&self) -> usize {
        self.facts.limits.most_holders.saturating_sub(self.count)
    }

    /// Where on `shard` a piece of `source` can go. That is an unused partition if the shard has one
    /// and the volume may have more. Otherwise a piece that is moved for room joins the volume's
    /// smallest partition there, unless that would be too large.
    pub fn place_for(
        &self,
        source: PartitionId,
        shard: ShardId,
        bytes: u64,
        purpose: Purpose,
    ) -> Option<Destination> {
        let is_open = self.facts.view.shards[&shard].is_open;
        // The namespace allows a few more, which give each new shard its first.
        let is_first = !self.by_shard.contains_key(&shard) && self.count < MAX_HOLDERS;
        match purpose {
            _ if is_open && self.spare() > 0 => Some(Destination::UnusedOn(shard)),
            Purpose::Rate => None,
            Purpose::Room if is_open && is_first => Some(Destination::UnusedOn(shard)),
            Purpose::Room => {
                // The size of a cut piece is only a guess from its entries, and can be far out. It
                // joins no part that has more entries than it leaves, so that it is not sent back.
                let part = |id| &self.volume.parts[&id];
                let left = 1.0 - bytes as f64 / part(source).bytes.max(1) as f64;
                let fits = |id, size| {
                    size + bytes <= self.partition_bytes
                        && (left <= 0.0
                            || (part(id).entries as f64) < part(source).entries as f64 * left)
                };
                self.smallest_on(shard, source, fits).map(Destination::Partition)
            }
        }
    }

    /// The same for a piece that must leave its shard, however large a partition that makes. If the
    /// volume has no partition there, or moves have failed with all that it has, it gets another.
    pub fn any_place_for(&self, source: PartitionId, shard: ShardId) -> Option<Destination> {
        let Facts { view, history, .. } = self.facts;
        let is_open = view.shards[&shard].is_open;
        if is_open && self.spare() > 0 {
            return Some(Destination::UnusedOn(shard));
        }
        let own = self.smallest_on(shard, source, |_, _| true).map(Destination::Partition);
        let another = match is_open {
            _ if self.count >= MAX_HOLDERS => None,
            true => Some(Destination::UnusedOn(shard)),
            false => self.shared_on(shard, source).map(Destination::Partition),
        };
        own.into_iter().chain(another).min_by_key(|&it| history.suspicion(source, it))
    }

    /// A shard that has only pinned volumes has no unused partition, so a piece must share one of theirs.
    fn shared_on(&self, shard: ShardId, source: PartitionId) -> Option<PartitionId> {
        let Facts { view, history, .. } = self.facts;
        let others = view.pinned_to(shard).filter(|id| !self.volume.parts.contains_key(id));
        others.min_by_key(|&id| {
            (history.suspicion(source, Destination::Partition(id)), view.size_of(id))
        })
    }

    /// The smallest that `fits` with its size, but those with which a move has failed come last.
    pub fn smallest_on(
        &self,
        shard: ShardId,
        beside: PartitionId,
        fits: impl Fn(PartitionId, u64) -> bool,
    ) -> Option<PartitionId> {
        let all = self.by_shard.get(&shard)?.iter();
        let others = all.filter(|&(&id, &size)| id != beside && fits(id, size));
        let suspicion = |id| self.facts.history.suspicion(beside, Destination::Partition(id));
        others.min_by_key(|&(&id, &size)| (suspicion(id), size)).map(|(&id, _)| id)
    }

    pub fn add(&mut self, shard: ShardId, to: Destination, piece: Flow) {
        let there = self.by_shard.entry(shard).or_default();
        match to {
            Destination::Partition(id) => {
                *there.entry(id).or_default() += piece.bytes;
                *self.added_loads.entry(id).or_default() += piece.load;
            }
            Destination::UnusedOn(_) => self.count += 1,
        }
    }
}
