//! What a store has of one log of one cluster. Everything here reads only the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::{ClusterId, LogId, Slot};

use super::ArchiveError;
use super::plan::{Base, Objects};
use super::segment::{Packed, Segment, time_of};
use crate::manifest::{NAME, ShardCopy};
use crate::place::Object;
use crate::restore::fault;
use crate::{Error, Manifest, Place};

const REQUESTS_AT_ONCE: usize = 32;
/// Parts without a manifest may be of a base that is still being copied, so they are kept this long.
const UNFINISHED_BASE_MS: u64 = 24 * 3_600_000;
/// A segment's state hash may be from after the slot that is restored, so earlier ones are tried too.
const SEGMENTS_WITH_A_HASH: usize = 3;

pub struct Timeline {
    pub name: String,
    /// Why bases or records of memberships cannot be used. No plan relies on those.
    pub faults: Vec<Error>,
    pub(super) place: Place,
    pub(super) objects: Objects,
    /// Those of the bases and of the epochs, by their folders.
    manifests: BTreeMap<String, Manifest>,
    /// The parts of bases, finished or not, by their names in the place.
    parts: BTreeMap<String, Object>,
}

/// Slots that can all be restored, with times in milliseconds since 1970 that are within the window
/// and about a second from its ends.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub first: Slot,
    pub last: Slot,
    pub times_ms: Option<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Pruned {
    pub objects: usize,
    pub bytes: u64,
}

pub(super) fn name_of(cluster: ClusterId, log: LogId) -> String {
    format!("{:016x}-{log}", cluster.0)
}

impl Manifest {
    /// The timeline that it was planned from, unless it is of a plain backup.
    pub(crate) fn timeline(&self) -> Option<&str> {
        Timeline::named_by(&self.id)
    }
}

impl Timeline {
    /// The timeline in the [ID](Manifest::id) of what a cluster was restored from, if that was an archive.
    pub fn named_by(backup: &str) -> Option<&str> {
        Some(backup.split_once('@')?.0)
    }

    /// The timelines in `place`. Fails if there is none.
    pub async fn names_in(place: &Place) -> Result<Vec<String>, Error> {
        let is_id = |text: &str| text.len() == 16 && u64::from_str_radix(text, 16).is_ok();
        let mut names = place.folders().await?;
        names.retain(|it| it.split_once('-').is_some_and(|it| is_id(it.0) && is_id(it.1)));
        names.sort();
        match names.is_empty() {
            true => Err(ArchiveError::Absent(place.to_string()).into()),
            false => Ok(names),
        }
    }

    /// Reads the timeline called `name`, or else the only one.
    pub async fn choose(place: &Place, name: Option<&str>) -> Result<Timeline, Error> {
        let (names, at) = (Timeline::names_in(place).await?, place.to_string());
        match (name, &names[..]) {
            (None, [only]) => Timeline::read(place, only).await,
            (None, _) => Err(ArchiveError::WhichTimeline { place: at, names: names.join(", ") })?,
            (Some(name), _) if names.iter().any(|it| it == name) => {
                Timeline::read(place, name).await
            }
            (Some(name), _) => Err(ArchiveError::NoTimeline { place: at, name: name.into() })?,
        }
    }

    pub async fn read(place: &Place, name: &str) -> Result<Timeline, Error> {
        // Each kind is listed before those that it depends on, which were therefore stored already.
        let list = async |kind: &str| place.child(&format!("{name}/{kind}")).objects().await;
        let (bases, journal) = (list("bases").await?, list("journal").await?);
        let (epochs, parts) = (list("epochs").await?, list("parts").await?);
        let segments = journal.iter().filter_map(Segment::listed).collect();
        let mut timeline = Timeline {
            name: name.into(),
            faults: Vec::new(),
            place: place.clone(),
            objects: Objects { segments, ..Objects::default() },
            manifests: BTreeMap::new(),
            parts: parts.into_iter().map(|it| (format!("{name}/parts/{}", it.name), it)).collect(),
        };
        let mut folders = Vec::new();
        for (kind, objects) in [("bases", bases), ("epochs", epochs)] {
            folders.extend(objects.iter().filter_map(|object| {
                let folder = object.name.strip_suffix(NAME)?.strip_suffix('/')?;
                Some((format!("{name}/{kind}/{folder}"), object.stored_ms))
            }));
        }
        let read = async |it: (String, u64)| (Manifest::read(&place.child(&it.0)).await, it);
        let mut manifests = stream::iter(folders).map(read).buffered(REQUESTS_AT_ONCE);
        while let Some((manifest, (folder, stored_ms))) = manifests.next().await {
            match manifest.and_then(|it| timeline.check(&folder, it)) {
                Ok(manifest) => timeline.add(folder, manifest, stored_ms),
                // A pruner has been quicker.
                Err(Error::NoManifest(_)) => {}
                Err(it @ (Error::Damaged { .. } | Error::Missing(_))) => timeline.faults.push(it),
                Err(error) => return Err(error),
            }
        }
        Ok(timeline)
    }

    fn check(&self, folder: &str, manifest: Manifest) -> Result<Manifest, Error> {
        if manifest.id != self.name {
            let (name, fault) = (self.place.name_of(folder), "is from another archive".into());
            return Err(Error::Damaged { name, fault });
        }
        for part in manifest.shards.iter().flat_map(ShardCopy::parts) {
            let missing = || Error::Missing(self.place.name_of(&part.name));
            self.place.compare_size(part, self.parts.get(&part.name).ok_or_else(missing)?.bytes)?;
        }
        Ok(manifest)
    }

    fn add(&mut self, folder: String, manifest: Manifest, stored_ms: u64) {
        self.objects.add(&folder, &manifest, stored_ms);
        self.manifests.insert(folder, manifest);
    }

    pub fn windows(&self) -> Vec<Window> {
        let window = |range: std::ops::RangeInclusive<Slot>| {
            let (first, last) = (*range.start(), *range.end());
            let timed = || self.objects.segments.iter().filter(|it| it.latest_ms > 0);
            let starts = timed().filter(|it| range.contains(&it.first)).map(|it| it.earliest_ms);
            let ends = timed().filter(|it| range.contains(&it.last)).map(|it| it.latest_ms);
            let times = starts.chain(ends);
            Window { first, last, times_ms: times.clone().min().zip(times.max()) }
        };
        self.objects.windows().into_iter().map(window).collect()
    }

    /// The newest slot that can be restored.
    pub fn newest(&self) -> Option<Slot> {
        self.objects.windows().last().map(|it| *it.end())
    }

    /// Describes `slot` as a backup in this timeline's place. Its `taken_ms` is the time of that slot.
    pub async fn manifest(&self, slot: Slot) -> Result<Manifest, Error> {
        let plan = self.objects.plan(slot).ok_or(ArchiveError::SlotOutside(slot))?;
        let (mut shards, mut time_ms) = (Vec::new(), None);
        for (base, journal) in &plan.shards {
            let mut copy = self.manifests[&base.folder].shards[0].clone();
            copy.journal.extend(journal.iter().map(|it| it.part_of(&self.name)));
            // A replica's hash covers the partitions that it follows, and a replay lacks those.
            let mut epochs = self.objects.epochs.range(base.epoch..=plan.epoch);
            if epochs.all(|(_, (_, placement))| placement.target.is_none()) {
                let hash = self.state_hash(journal, slot).await?;
                copy.state_hash = hash.filter(|it| it.slot >= base.slot);
            }
            if let Some(last) = journal.last().filter(|_| time_ms.is_none()) {
                let slots = self.slots_of(last).await?.into_iter().filter(|it| it.0 <= slot);
                time_ms = slots.filter_map(|(_, time)| time).next_back();
            }
            shards.push(copy);
        }
        let is_in_force = |it: &&Manifest| it.membership().epoch == plan.epoch;
        let record = self.manifests.values().find(is_in_force).expect("each epoch has a manifest");
        let taken_ms = plan.shards.iter().map(|it| self.manifests[&it.0.folder].taken_ms).max();
        Ok(Manifest {
            id: format!("{}@{slot}", self.name),
            slot,
            taken_ms: time_ms.or(taken_ms).unwrap_or_default(),
            shards,
            places: self.manifests.values().flat_map(|it| it.places.clone()).collect(),
            ..record.clone()
        })
    }

    async fn state_hash(
        &self,
        journal: &[&Segment],
        slot: Slot,
    ) -> Result<Option<StateHash>, Error> {
        for segment in journal.iter().rev().take(SEGMENTS_WITH_A_HASH) {
            if let Some(hash) = self.get(segment).await?.state_hash.filter(|it| it.slot <= slot) {
                return Ok(Some(hash));
            }
        }
        Ok(None)
    }

    /// Each slot of a segment, with its time.
    pub(super) async fn slots_of(
        &self,
        segment: &Segment,
    ) -> Result<Vec<(Slot, Option<u64>)>, Error> {
        let packed = self.get(segment).await?;
        let values = packed.values();
        let values = values.map_err(|bad| fault(&self.place, &segment.part_of(&self.name), bad))?;
        Ok((packed.first.0..).map(Slot).zip(values.iter().map(time_of)).collect())
    }

    async fn get(&self, segment: &Segment) -> Result<Packed, Error> {
        let part = segment.part_of(&self.name);
        let packed = Packed::decode(&self.place.get_part(&part).await?, &self.name, segment.shard);
        packed.map_err(|bad| fault(&self.place, &part, bad))
    }

    /// Deletes what is needed only for slots that were stored more than `keep` before the newest that can
    /// be restored. Counting back from the present would erase the archive of a site that has died.
    pub async fn prune(&self, keep: Duration) -> Result<Pruned, Error> {
        let (windows, segments) = (self.objects.windows(), &self.objects.segments);
        let Some(newest) = self.newest().and_then(|slot| self.objects.plan(slot)) else {
            return Ok(Pruned::default());
        };
        let ends = newest.shards.iter().map(|(base, journal)| match journal.last() {
            Some(segment) => segment.stored_ms,
            None => base.stored_ms,
        });
        let newest_ms = ends.min().unwrap_or_default();
        let cut_ms = newest_ms.saturating_sub(keep.as_millis().try_into().unwrap_or(u64::MAX));
        let old = segments.iter().filter(|it| it.stored_ms <= cut_ms).map(|it| it.last).max();
        let before = windows.iter().rfind(|it| Some(*it.start()) <= old);
        let Some(cut) = before.map(|it| *it.end()).min(old) else { return Ok(Pruned::default()) };
        let kept = self.objects.kept_from(cut);

        let is_kept = |folder: &String, manifest: &Manifest| match manifest.shards.is_empty() {
            true => kept.epochs.contains_key(&manifest.membership().epoch),
            false => kept.bases.iter().any(|base| base.folder == *folder),
        };
        let (staying, going): (Vec<_>, Vec<_>) =
            self.manifests.iter().partition(|(folder, manifest)| is_kept(folder, manifest));
        let (bases, epochs): (Vec<_>, Vec<_>) =
            going.iter().partition(|it| !it.1.shards.is_empty());
        let (needed, freed) = (names_of_parts(&staying), names_of_parts(&bases));
        let is_abandoned = |it: &Object| it.stored_ms + UNFINISHED_BASE_MS < cut_ms;
        let parts = self.parts.iter().filter(|&(name, object)| {
            !needed.contains(name) && (freed.contains(name) || is_abandoned(object))
        });
        let segments = segments.difference(&kept.segments).map(|it| it.part_of(&self.name));
        let manifest_in = |(folder, _): &(&String, _)| (format!("{folder}/{NAME}"), 0);

        // Each kind goes before those that it depends on, so an interruption leaves a sound archive.
        let mut pruned = Pruned::default();
        for kind in [
            Vec::from_iter(bases.iter().map(manifest_in)),
            parts.map(|(name, object)| (name.clone(), object.bytes)).collect(),
            segments.map(|part| (part.name, part.bytes)).collect(),
            epochs.iter().map(manifest_in).collect(),
        ] {
            let deletes = stream::iter(&kind).map(|(name, _)| self.place.delete(name));
            deletes.buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
            pruned.objects += kind.len();
            pruned.bytes += kind.iter().map(|(_, bytes)| bytes).sum::<u64>();
        }
        Ok(pruned)
    }
}

fn names_of_parts<'a>(manifests: &[(&String, &'a Manifest)]) -> BTreeSet<&'a String> {
    let shards = manifests.iter().flat_map(|(_, manifest)| &manifest.shards);
    shards.flat_map(ShardCopy::parts).map(|part| &part.name).collect()
}

impl Objects {
    /// Adds a base, or the record of an epoch.
    pub fn add(&mut self, folder: &str, manifest: &Manifest, stored_ms: u64) {
        let (membership, slot) = (manifest.membership(), manifest.slot);
        let epoch = membership.epoch;
        self.epochs.insert(epoch, (membership.since, membership.placement));
        self.bases.extend(manifest.shards.first().map(|copy| {
            let (folder, shard, bytes) = (folder.into(), copy.shard, copy.size_bytes());
            Base { folder, shard, slot, epoch, bytes, stored_ms }
        }));
    }
}
