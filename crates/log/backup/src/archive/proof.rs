//! Describes a slot as a backup, with the state hashes that its replay must give.
//!
//! A base and a segment are each read from one replica, which may be wrong. Only a hash on which two
//! replicas agreed can show that. So a replay is compared with the first such hash after its base, and
//! then goes on beyond the restored slot to the next one.

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::{Epoch, ShardId, Slot};

use super::crossing::Transfer;
use super::judge::SEGMENTS_AT_ONCE;
use super::plan::{Base, Handover};
use super::segment::Segment;
use super::{ArchiveError, Timeline};
use crate::manifest::ShardCopy;
use crate::place::Part;
use crate::{Error, Manifest};

/// A hash is stored a second or two after its slot, and nearly every segment has one. A search reads this
/// many segments in a row, and further on takes ever longer steps.
const SEGMENTS_IN_A_ROW: usize = 4;
/// Each base that is tried costs a longer replay.
const MOST_ATTEMPTS: usize = 3;

/// One way to replay a shard.
#[derive(Clone, Debug)]
pub(crate) struct Attempt {
    pub copy: ShardCopy,
    /// The agreed hashes that the replay must give, in the order of their slots.
    hashes: Vec<StateHash>,
    /// The segments from the restored slot to the last of those hashes.
    pub onward: Vec<Part>,
    /// The slot of the base, and in order the moves since then that the replay depends on.
    pub base_slot: Slot,
    pub transfers: Vec<Transfer>,
}

/// The hashes that a replay has yet to give.
#[derive(Default)]
pub(crate) struct Pending {
    shard: ShardId,
    restored: Slot,
    hashes: Vec<StateHash>,
}

impl Attempt {
    /// Replays `copy`, and demands no agreed hash.
    pub fn of(copy: &ShardCopy) -> Attempt {
        let (hashes, onward, base_slot, transfers) = Default::default();
        Attempt { copy: copy.clone(), hashes, onward, base_slot, transfers }
    }

    /// The same replay, which demands no agreed hash.
    pub fn unchecked(&self) -> Attempt {
        let transfers = self.transfers.iter();
        let transfers =
            transfers.map(|it| Transfer { source: it.source.unchecked(), ..it.clone() });
        Attempt {
            base_slot: self.base_slot,
            transfers: transfers.collect(),
            ..Attempt::of(&self.copy)
        }
    }

    pub fn pending(&self, restored: Slot) -> Pending {
        Pending { shard: self.copy.shard, restored, hashes: self.hashes.clone() }
    }
}

impl Pending {
    pub fn last_slot(&self) -> Slot {
        self.hashes.last().map(|it| it.slot).unwrap_or_default()
    }

    pub fn compare(&mut self, replayed: &[StateHash]) -> Result<(), Error> {
        for hash in replayed {
            let Some(agreed) = self.hashes.first().filter(|it| it.slot == hash.slot) else {
                continue;
            };
            // Beyond the restored slot, a later write can hide what a wrong command did to the state.
            if agreed.state != hash.state || (hash.slot > self.restored && agreed.log != hash.log) {
                return Err(Error::OtherState { shard: self.shard, slot: hash.slot });
            }
            self.hashes.remove(0);
        }
        Ok(())
    }

    /// A replay that gave no hash where the replicas did has not matched them.
    pub fn finish(self) -> Result<(), Error> {
        let missed = self.hashes.first();
        missed.map_or(Ok(()), |it| Err(Error::OtherState { shard: self.shard, slot: it.slot }))
    }
}

impl Manifest {
    /// Whether a restore of this moment of an archive replays some shard across a move to it.
    pub fn crosses_a_move(&self) -> bool {
        self.attempts.values().any(|it| !it[0].transfers.is_empty())
    }

    /// The shards of an archive's moment that no agreed hash covers to the end, each with the last
    /// slot that one does cover.
    pub fn unproven_ends(&self) -> impl Iterator<Item = (ShardId, Option<Slot>)> {
        let ends = self.attempts.iter().map(|(&shard, attempts)| {
            (shard, attempts.first().and_then(|it| it.hashes.last()).map(|it| it.slot))
        });
        ends.filter(|it| it.1 < Some(self.slot))
    }
}

impl Timeline {
    /// Describes `slot` as a backup in this timeline's place. Its `taken_ms` is the time of that slot.
    pub async fn manifest(&self, slot: Slot) -> Result<Manifest, Error> {
        let plan = self.objects.plan(slot).ok_or(ArchiveError::SlotOutside(slot))?;
        let attempts = stream::iter(&plan.shards).map(|it| self.attempts(it.0.shard, slot));
        let attempts: Vec<_> = attempts.buffered(SEGMENTS_AT_ONCE).try_collect().await?;
        let mut time_ms = None;
        for last in plan.shards.iter().filter_map(|it| it.1.last()) {
            if time_ms.is_none() {
                time_ms = self.times_in(last).await?.iter().rfind(|it| it.0 <= slot).map(|it| it.1);
            }
        }
        let taken_ms = plan.shards.iter().map(|it| self.manifests[&it.0.folder].taken_ms).max();
        Ok(Manifest {
            id: format!("{}@{slot}", self.name),
            slot,
            taken_ms: time_ms.or(taken_ms).unwrap_or_default(),
            shards: attempts.iter().map(|it| it[0].copy.clone()).collect(),
            attempts: attempts.into_iter().map(|it| (it[0].copy.shard, it)).collect(),
            places: self.manifests.values().flat_map(|it| it.places.clone()).collect(),
            ..self.record_of(plan.epoch).clone()
        })
    }

    /// The newest bases that reach `slot`, which must have a plan. If a hash can show that one of them is
    /// wrong, none that lacks such a hash may take its place.
    async fn attempts(&self, shard: ShardId, slot: Slot) -> Result<Vec<Attempt>, Error> {
        let objects = &self.objects;
        let own = objects.bases.iter().filter(|it| it.shard == shard && it.slot <= slot);
        let mut bases = Vec::from_iter(own.filter(|it| !objects.unproven.contains(&it.folder)));
        bases.sort_by_key(|it| std::cmp::Reverse(it.slot));
        let reaches = objects.reaches();
        bases.retain(|it| reaches[&it.folder] >= slot);
        let has_hash = |base: &&Base| self.first_hashes.contains_key(&base.folder);
        let is_alone = |base: &&Base| self.replicas_at(base) == 1;
        if bases.iter().any(|it| has_hash(it) || is_alone(it)) {
            bases.retain(|it| has_hash(it) || is_alone(it));
        }
        // The journal around the slot is the same for all of them.
        let (before, after) = self.hashes_around(bases[0], slot).await?;
        let mut attempts = Vec::new();
        for base in bases.into_iter().take(MOST_ATTEMPTS) {
            let first = self.first_hashes.get(&base.folder).copied();
            let first = first.filter(|first| after.is_none_or(|it| first.slot <= it.slot));
            let attempt = self.attempt(base, slot, [first, before, after]);
            attempts.push(Attempt { transfers: self.transfers(base, slot).await?, ..attempt });
        }
        Ok(attempts)
    }

    /// Replays `base` to `slot`, and compares it with those of `hashes` that it can give.
    fn attempt(&self, base: &Base, slot: Slot, hashes: [Option<StateHash>; 3]) -> Attempt {
        let objects = &self.objects;
        let mut copy = self.manifests[&base.folder].shards[0].clone();
        copy.journal.extend(objects.journal(base, slot).map(|it| it.part_of(&self.name)));
        let mut hashes = Vec::from_iter(hashes.into_iter().flatten());
        hashes.retain(self.comparable_with(base, slot));
        hashes.sort_by_key(|it| it.slot);
        hashes.dedup_by_key(|it| it.slot);
        copy.state_hash = hashes.iter().rfind(|it| it.slot <= slot).copied();
        let end = hashes.last().map(|it| it.slot).unwrap_or_default();
        let onward = objects.journal(base, end).filter(|it| end > slot && it.last > slot);
        let onward = onward.map(|it| it.part_of(&self.name)).collect();
        Attempt { copy, hashes, onward, base_slot: base.slot, transfers: Vec::new() }
    }

    /// A source's replay ends before its handover. The destination's hashes after that check what it has given.
    async fn transfers(&self, base: &Base, slot: Slot) -> Result<Vec<Transfer>, Error> {
        let mut transfers = Vec::new();
        for (Handover { slot, epoch, from, to }, base) in self.objects.crossings(base, slot) {
            let (slot, map) = (slot.previous(), &self.objects.epochs[&epoch].1.map);
            let epoch = Epoch(epoch.0 - 1);
            let had = self.objects.epochs[&epoch].1.map.held_by(from);
            let first = self.first_hashes.get(&base.folder).copied().filter(|it| it.slot <= slot);
            let (before, _) = self.hashes_around(base, slot).await?;
            let mut source = self.attempt(base, slot, [first, before, None]);
            source.copy.state_hash = None;
            transfers.push(Transfer {
                slot,
                epoch,
                to,
                partitions: had.intersection(&map.held_by(to)),
                source,
            });
        }
        Ok(transfers)
    }

    /// How many replicas the shard had when this base was copied.
    pub(super) fn replicas_at(&self, base: &Base) -> usize {
        self.manifests[&base.folder].membership().replicas_of(base.shard).count()
    }

    /// An agreed hash from shortly before `slot`, and the first that is found from `slot` on.
    async fn hashes_around(
        &self,
        base: &Base,
        slot: Slot,
    ) -> Result<(Option<StateHash>, Option<StateHash>), Error> {
        let (mut earlier, is_comparable) =
            (Vec::from_iter(self.objects.journal(base, slot)), self.comparable_with(base, slot));
        earlier.reverse();
        earlier.truncate(SEGMENTS_IN_A_ROW);
        let before = self.search(&earlier, |it| it.slot <= slot && is_comparable(it)).await?;
        let later = self.objects.journal(base, self.objects.reach_after(base, slot));
        let later = Vec::from_iter(later.filter(|it| it.last >= slot));
        Ok((before, self.search(&later, |it| it.slot >= slot && is_comparable(it)).await?))
    }

    /// The first agreed hash that is found for a base, in its manifest or in the journal that follows.
    pub(super) async fn first_hash(&self, base: &Base) -> Result<Option<StateHash>, Error> {
        let own = self.manifests[&base.folder].shards[0].state_hash;
        if own.is_some_and(|it| it.slot <= base.slot && self.is_replayed(base, &it)) {
            return Ok(own);
        }
        if self.replicas_at(base) == 1 {
            return Ok(None);
        }
        let journal = Vec::from_iter(self.objects.journal(base, self.objects.reach(base)));
        self.search(&journal, self.comparable_with(base, base.slot)).await
    }

    /// Tells whether a replay of `base` to `slot` can be compared with a hash. Beyond `slot` it crosses no move.
    fn comparable_with(&self, base: &Base, slot: Slot) -> impl Fn(&StateHash) -> bool {
        let reach = self.objects.reach_after(base, slot);
        move |hash| hash.slot <= reach && self.is_replayed(base, hash)
    }

    /// Whether a replay of `base` has all its partitions at the hash's slot, once it gets there.
    fn is_replayed(&self, base: &Base, hash: &StateHash) -> bool {
        let mut files = self.manifests[&base.folder].shards[0].files.iter();
        files.all(|file| file.info.slot < hash.slot)
            && self.objects.epochs[&base.epoch].0 <= hash.slot
    }

    /// Looks in some of `segments`, which include the first few and the last. No replay passes a damaged
    /// segment, so the search ends at one.
    async fn search(
        &self,
        segments: &[&Segment],
        is_wanted: impl Fn(&StateHash) -> bool,
    ) -> Result<Option<StateHash>, Error> {
        let is_read = |index: usize| {
            index < SEGMENTS_IN_A_ROW || index.is_power_of_two() || index + 1 == segments.len()
        };
        for (_, segment) in segments.iter().enumerate().filter(|it| is_read(it.0)) {
            match self.get(segment).await {
                Ok(packed) if packed.state_hash.as_ref().is_some_and(&is_wanted) => {
                    return Ok(packed.state_hash);
                }
                Ok(_) => {}
                Err(Error::Damaged { .. } | Error::Missing(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
