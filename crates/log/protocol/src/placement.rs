//! Which shard holds which partition, and which partitions are on their way to another.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{PartitionId, ShardId};

/// A move is two changes of membership. The first sets `target`: from then on the shard that a
/// partition is bound for *follows* it, running its commands too. The second makes `target` the
/// map, or drops it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub map: ShardMap,
    pub target: Option<ShardMap>,
}

/// A shard for every partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    /// Partitions are dealt over these shards in turn...
    #[serde(deserialize_with = "at_least_one")]
    pub spread: Vec<ShardId>,
    /// ...except for these.
    pub pinned: BTreeMap<PartitionId, ShardId>,
}

/// Every lookup divides by the length.
fn at_least_one<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<ShardId>, D::Error> {
    let shards = Vec::deserialize(from)?;
    (!shards.is_empty()).then_some(shards).ok_or_else(|| serde::de::Error::custom("no shards"))
}

impl Placement {
    pub fn even(shards: u16) -> Placement {
        let map = ShardMap { spread: (0..shards).map(ShardId).collect(), pinned: BTreeMap::new() };
        Placement { map, target: None }
    }

    /// The shards that hold or follow partitions. Any other is *vacant*.
    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.maps().flat_map(ShardMap::shards).collect()
    }

    pub fn is_vacant(&self, shard: ShardId) -> bool {
        !self.maps().flat_map(ShardMap::shards).any(|used| used == shard)
    }

    #[inline]
    pub fn shard_of(&self, partition: PartitionId) -> ShardId {
        self.map.shard_of(partition)
    }

    #[inline]
    pub fn is_moving(&self, partition: PartitionId) -> bool {
        self.target.as_ref().is_some_and(|to| to.shard_of(partition) != self.shard_of(partition))
    }

    /// Whether `shard` holds or follows `partition`.
    #[inline]
    pub fn sees(&self, shard: ShardId, partition: PartitionId) -> bool {
        self.maps().any(|map| map.shard_of(partition) == shard)
    }

    /// The shard that holds `partition`, and then the one that follows it, if there is one.
    #[inline]
    pub fn shards_seeing(&self, partition: PartitionId) -> impl Iterator<Item = ShardId> + use<> {
        let holder = self.shard_of(partition);
        let target = self.target.as_ref().map(|target| target.shard_of(partition));
        std::iter::once(holder).chain(target.filter(|&shard| shard != holder))
    }

    /// How many shards hold or follow any of `partitions`.
    pub fn count_shards_seeing(&self, partitions: &[PartitionId]) -> usize {
        let seeing = partitions.iter().flat_map(|&it| self.shards_seeing(it));
        let mut shards: SmallVec<[ShardId; 8]> = seeing.collect();
        shards.sort_unstable();
        shards.dedup();
        shards.len()
    }

    /// All that `shard` holds or follows.
    pub fn seen_by(&self, shard: ShardId) -> PartitionSet {
        self.maps().fold(PartitionSet::default(), |seen, map| seen.union(&map.held_by(shard)))
    }

    /// The shards that follow partitions.
    pub fn followers(&self) -> BTreeSet<ShardId> {
        let follows = |&shard: &ShardId| self.seen_by(shard) != self.map.held_by(shard);
        self.shards().into_iter().filter(follows).collect()
    }

    /// The placement that ends the move, if one is under way.
    pub fn finished(&self) -> Placement {
        Placement { map: self.target.as_ref().unwrap_or(&self.map).clone(), target: None }
    }

    #[inline]
    pub fn maps(&self) -> impl Iterator<Item = &ShardMap> {
        std::iter::once(&self.map).chain(&self.target)
    }
}

impl ShardMap {
    #[inline]
    pub fn shard_of(&self, partition: PartitionId) -> ShardId {
        self.pinned.get(&partition).copied().unwrap_or_else(|| self.dealt_to(partition))
    }

    /// The entry of `spread` that `partition` falls to.
    #[inline]
    pub fn turn_of(&self, partition: PartitionId) -> usize {
        usize::from(partition.0) % self.spread.len()
    }

    /// Puts `partition` on `shard`, with a pin if that takes one.
    pub fn put(&mut self, partition: PartitionId, shard: ShardId) {
        match self.dealt_to(partition) == shard {
            true => self.pinned.remove(&partition),
            false => self.pinned.insert(partition, shard),
        };
    }

    /// May name a shard more than once.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.spread.iter().chain(self.pinned.values()).copied()
    }

    pub fn held_by(&self, shard: ShardId) -> PartitionSet {
        let mut held = PartitionSet::default();
        for (turn, _) in self.spread.iter().enumerate().filter(|&(_, &to)| to == shard) {
            let dealt = (turn..=usize::from(u16::MAX)).step_by(self.spread.len());
            dealt.for_each(|partition| held.set(PartitionId(partition as u16), true));
        }
        self.pinned.iter().for_each(|(&partition, &to)| held.set(partition, to == shard));
        held
    }

    #[inline]
    fn dealt_to(&self, partition: PartitionId) -> ShardId {
        self.spread[self.turn_of(partition)]
    }
}

const WORDS: usize = (u16::MAX as usize + 1) / 64;

/// A bit for each partition. Most of those in a large move have never been used.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>")]
pub struct PartitionSet(Vec<u64>);

impl PartitionSet {
    #[inline]
    pub fn contains(&self, partition: PartitionId) -> bool {
        self.0[usize::from(partition.0 / 64)] >> (partition.0 % 64) & 1 == 1
    }

    #[inline]
    pub fn set(&mut self, partition: PartitionId, is_in: bool) {
        let (word, bit) = (&mut self.0[usize::from(partition.0 / 64)], 1 << (partition.0 % 64));
        *word = if is_in { *word | bit } else { *word & !bit };
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    pub fn union(&self, other: &PartitionSet) -> PartitionSet {
        self.combine(other, |ours, theirs| ours | theirs)
    }

    pub fn intersection(&self, other: &PartitionSet) -> PartitionSet {
        self.combine(other, |ours, theirs| ours & theirs)
    }

    pub fn without(&self, other: &PartitionSet) -> PartitionSet {
        self.combine(other, |ours, theirs| ours & !theirs)
    }

    fn combine(&self, other: &PartitionSet, rule: impl Fn(u64, u64) -> u64) -> PartitionSet {
        PartitionSet(std::iter::zip(&self.0, &other.0).map(|(&a, &b)| rule(a, b)).collect())
    }
}

impl Default for PartitionSet {
    fn default() -> PartitionSet {
        PartitionSet(vec![0; WORDS])
    }
}

impl From<Vec<u64>> for PartitionSet {
    fn from(mut words: Vec<u64>) -> PartitionSet {
        words.resize(WORDS, 0);
        PartitionSet(words)
    }
}

impl fmt::Debug for PartitionSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} partitions", self.count())
    }
}
