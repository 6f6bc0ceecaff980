//! What a store has of one log of one cluster. Everything here reads only the store.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::{ClusterId, LogId, ShardId, Slot};

use super::ArchiveError;
use super::plan::{Base, Objects};
use super::segment::{Packed, Segment, time_of};
use crate::manifest::{NAME, ShardCopy};
use crate::place::Object;
use crate::restore::fault;
use crate::{Error, Manifest, Place};

pub(super) const REQUESTS_AT_ONCE: usize = 32;
/// A segment's state hash may be from after the slot that is restored, so earlier ones are tried too.
const SEGMENTS_WITH_A_HASH: usize = 3;

pub struct Timeline {
    pub name: String,
    /// Why bases or records of memberships cannot be used. No plan relies on those.
    pub faults: Vec<Error>,
    pub(super) place: Place,
    pub(super) objects: Objects,
    /// Those of the bases and of the epochs, by their folders.
    pub(super) manifests: BTreeMap<String, Manifest>,
    /// The parts of bases, finished or not, by their names in the place.
    pub(super) parts: BTreeMap<String, Object>,
    pub(super) extent: Extent,
}

/// How much of a timeline to read. Two days of a large cluster are millions of objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    Whole,
    /// Each shard's newest base, and the journal since. That shows how far the archive has come.
    Newest,
    /// Also what is needed to restore this slot.
    From(Slot),
}

/// What a listing has found, by the objects' names in the folder of their kind.
struct Listing {
    bases: Vec<Object>,
    journal: Vec<Object>,
    parts: Vec<Object>,
}

/// Slots that can all be restored, with times in milliseconds since 1970 that are within the window
/// and about a second from its ends.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub first: Slot,
    pub last: Slot,
    pub times_ms: Option<(u64, u64)>,
}

/// The name of a base's folder. A reader chooses bases by their names.
pub(super) fn name_of_base(shard: ShardId, slot: Slot, id: &str) -> String {
    format!("{shard}-{slot}-{id}")
}

fn parse_base(object: &Object) -> Option<(ShardId, Slot, &str)> {
    let [shard, slot, id] = Vec::from_iter(folder_of(object)?.split('-')).try_into().ok()?;
    Some((ShardId(shard.parse().ok()?), Slot(slot.parse().ok()?), id))
}

/// `None` unless the object is a manifest.
fn folder_of(object: &Object) -> Option<&str> {
    object.name.strip_suffix(NAME)?.strip_suffix('/')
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
    pub async fn choose(place: &Place, name: Option<&str>, extent: Extent) -> Result<Self, Error> {
        let (names, at) = (Timeline::names_in(place).await?, place.to_string());
        let name = match (name, &names[..]) {
            (None, [only]) => only,
            (None, _) => Err(ArchiveError::WhichTimeline { place: at, names: names.join(", ") })?,
            (Some(name), _) if names.iter().any(|it| it == name) => name,
            (Some(name), _) => Err(ArchiveError::NoTimeline { place: at, name: name.into() })?,
        };
        Timeline::read(place, name, extent).await
    }

    /// It reads the whole timeline if the bases that `extent` suggests do not serve.
    pub async fn read(place: &Place, name: &str, extent: Extent) -> Result<Timeline, Error> {
        let timeline = Timeline::read_only(place, name, extent).await?;
        let serves = match extent {
            Extent::Whole => true,
            Extent::Newest => timeline.newest_ms().is_some(),
            Extent::From(slot) => timeline.objects.plan(slot).is_some(),
        };
        if serves { Ok(timeline) } else { Timeline::read_only(place, name, Extent::Whole).await }
    }

    async fn read_only(place: &Place, name: &str, extent: Extent) -> Result<Timeline, Error> {
        // Each kind is listed before those that it depends on, which were therefore stored already.
        let Listing { bases, journal, parts } = Listing::of(&place.child(name), extent).await?;
        let epochs = place.child(&format!("{name}/epochs")).objects().await?;
        let segments = journal.iter().filter_map(Segment::listed).collect();
        let mut timeline = Timeline {
            name: name.into(),
            faults: Vec::new(),
            place: place.clone(),
            objects: Objects { segments, ..Objects::default() },
            manifests: BTreeMap::new(),
            parts: parts.into_iter().map(|it| (format!("{name}/parts/{}", it.name), it)).collect(),
            extent,
        };
        let mut folders = Vec::new();
        for (kind, objects) in [("bases", bases), ("epochs", epochs)] {
            folders.extend(objects.iter().filter_map(|object| {
                Some((format!("{name}/{kind}/{}", folder_of(object)?), object.stored_ms))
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
            let start = timed().filter(|it| range.contains(&it.first)).min_by_key(|it| it.first);
            let end = timed().filter(|it| range.contains(&it.last)).max_by_key(|it| it.last);
            // A leader's clock may have been ahead, which must not make an archive look fresh.
            let to = end.map(|it| it.latest_ms.min(it.stored_ms));
            let from = start.map(|it| it.earliest_ms).or(to);
            Window { first, last, times_ms: from.zip(to) }
        };
        self.objects.windows().into_iter().map(window).collect()
    }

    /// About when the newest slot that can be restored was written, in milliseconds since 1970.
    pub fn newest_ms(&self) -> Option<u64> {
        self.windows().iter().rev().find_map(|it| Some(it.times_ms?.1))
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
            let is_comparable = |hash: &StateHash| {
                let placement = self.objects.epoch_at(hash.slot).map(|it| it.1);
                hash.slot >= base.slot
                    && placement.is_some_and(|it| !it.followers().contains(&base.shard))
            };
            copy.state_hash = self.state_hash(journal, slot).await?.filter(is_comparable);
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
}

impl Listing {
    async fn of(timeline: &Place, extent: Extent) -> Result<Listing, Error> {
        let mut bases = timeline.child("bases").objects().await?;
        let from = match extent {
            Extent::Newest => Slot::MAX,
            Extent::From(slot) => slot,
            Extent::Whole => {
                let journal = timeline.child("journal").objects().await?;
                return Ok(Listing {
                    bases,
                    journal,
                    parts: timeline.child("parts").objects().await?,
                });
            }
        };
        // A shard's newest base is kept too, since it knows the most places of records of generations.
        let (mut starts, mut ends) = (BTreeMap::new(), BTreeMap::new());
        for (shard, slot, _) in BTreeSet::from_iter(bases.iter().filter_map(parse_base)) {
            starts.extend((slot <= from).then_some((shard, slot)));
            ends.insert(shard, slot);
        }
        let is_chosen = |(shard, slot, _): (ShardId, Slot, &str)| {
            starts.get(&shard) == Some(&slot) || ends[&shard] == slot
        };
        bases.retain(|it| parse_base(it).is_some_and(is_chosen));
        let journals = starts.iter().map(async |(shard, &slot)| {
            let folder = timeline.child(&format!("journal/{shard}"));
            Ok(in_folder(shard, folder.objects_after(&Segment::name_before(slot)).await?))
        });
        let parts = bases.iter().filter_map(parse_base).map(async |(.., id)| {
            Ok(in_folder(id, timeline.child(&format!("parts/{id}")).objects().await?))
        });
        let journal: Result<_, Error> = try_join_all(journals).await;
        let parts: Result<_, Error> = try_join_all(parts).await;
        Ok(Listing { journal: journal?.concat(), parts: parts?.concat(), bases })
    }
}

fn in_folder(folder: impl std::fmt::Display, objects: Vec<Object>) -> Vec<Object> {
    objects.into_iter().map(|it| Object { name: format!("{folder}/{}", it.name), ..it }).collect()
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

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use gridlog_cluster::{Config, Layout};
    use gridlog_protocol::wire::value::{Stamp, Value};
    use gridlog_protocol::{Epoch, MachineId, PartitionId};
    use indicatif::ProgressBar;

    use super::*;

    #[tokio::test]
    async fn a_state_hash_is_compared_unless_its_shard_was_following_a_partition() {
        let (place, shards) = (&Place::in_memory(), [ShardId(0), ShardId(1)]);
        for (shard, first) in shards.into_iter().flat_map(|it| [(it, 2), (it, 4)]) {
            let hash = Some(StateHash { slot: Slot(first + 1), log: 0, state: 0 });
            let values = vec![Value::no_op(Stamp::default()); 2];
            let (segment, bytes) = Segment::pack(("t", shard), Slot(first), &values, hash);
            place.put_part(segment.part_of("t").name, bytes).await.unwrap();
        }
        let mut timeline = Timeline::read(place, "t", Extent::Whole).await.unwrap();

        let mut membership = Layout { shards: Some(2), ..Layout::default() }.membership().unwrap();
        membership.placement.map.pinned.insert(PartitionId(1), shards[0]);
        let config = &Config::new(membership.clone(), MachineId::constant("kv", 1));
        let (began, patience, progress) =
            (SystemTime::now(), Duration::ZERO, &ProgressBar::hidden());
        let plan = crate::Plan { id: 1, began, config, place, patience, progress };
        for shard in shards {
            let copy =
                ShardCopy { shard, files: Vec::new(), journal: Vec::new(), state_hash: None };
            timeline.add(
                format!("base {shard}"),
                plan.manifest(Slot(1), vec![copy], &membership),
                0,
            );
        }
        let mut target = membership.placement.map.clone();
        target.pinned.insert(PartitionId(1), shards[1]);
        (membership.epoch, membership.since) = (Epoch(membership.epoch.0 + 1), Slot(4));
        membership.placement.target = Some(target);
        timeline.add("move".into(), plan.manifest(Slot(4), Vec::new(), &membership), 0);

        for (slot, wanted) in [(3, [Some(3), Some(3)]), (5, [Some(5), None])] {
            let copies = timeline.manifest(Slot(slot)).await.unwrap().shards;
            let hashed = copies.iter().map(|it| it.state_hash.map(|hash| hash.slot.0));
            assert_eq!(Vec::from_iter(hashed), wanted);
        }
    }
}
