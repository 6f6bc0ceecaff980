//! Lists what a store has of one log of one cluster. The [judge](super::judge) says what that can restore.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{ClusterId, LogId, ShardId, Slot};

use super::plan::{Base, Objects};
use super::segment::{Packed, Segment};
use super::{ArchiveError, Shortfall};
use crate::manifest::{NAME, ShardCopy};
use crate::place::Object;
use crate::restore::fault;
use crate::{Error, Manifest, Place};

pub(super) const REQUESTS_AT_ONCE: usize = 32;

pub struct Timeline {
    pub name: String,
    /// The objects that were found to be missing or damaged.
    pub faults: Vec<Error>,
    /// Why the newest slot that can be restored is not the archive's end.
    pub shortfall: Option<Shortfall>,
    pub(super) place: Place,
    pub(super) objects: Objects,
    /// Those of the bases and of the epochs, by their folders.
    pub(super) manifests: BTreeMap<String, Manifest>,
    /// The folders of the manifests that cannot be used.
    pub(super) faulty: Vec<String>,
    /// The records of epochs that the store has lost, made again from the journal.
    pub(super) recovered: Vec<Manifest>,
    /// By a base's folder, the first agreed hash that a replay of that base can be compared with.
    pub(super) first_hashes: BTreeMap<String, StateHash>,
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
    /// Also what has been stored since this time, in milliseconds since 1970, with the bases before it.
    Since(u64),
}

/// Which objects to list.
#[derive(Clone, Copy)]
pub(super) struct Scope {
    pub extent: Extent,
    /// How many of each shard's bases to go back from where the extent begins.
    pub bases: usize,
    /// Every shard, if this is `None`.
    pub shard: Option<ShardId>,
}

/// What a listing has found, by the objects' names in the folder of their kind.
struct Listing {
    bases: Vec<Object>,
    journal: Vec<Object>,
    parts: Vec<Object>,
}

/// The name of a base's folder. A reader chooses bases by their names.
pub(super) fn name_of_base(shard: ShardId, slot: Slot, id: &str) -> String {
    format!("{shard}-{slot}-{id}")
}

pub(super) fn parse_name_of_base(name: &str) -> Option<(ShardId, Slot, &str)> {
    let [shard, slot, id] = Vec::from_iter(name.split('-')).try_into().ok()?;
    Some((ShardId(shard.parse().ok()?), Slot(slot.parse().ok()?), id))
}

fn parse_base(object: &Object) -> Option<(ShardId, Slot, &str)> {
    parse_name_of_base(folder_of(object)?)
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

    /// Lists one shard's newest base and the journal since. It reads no segment, and judges nothing.
    pub async fn of_shard(place: &Place, name: &str, shard: ShardId) -> Result<Self, Error> {
        let scope = Scope { extent: Extent::Newest, bases: 1, shard: Some(shard) };
        Timeline::list(place, name, scope).await
    }

    pub(super) async fn list(place: &Place, name: &str, scope: Scope) -> Result<Timeline, Error> {
        // Each kind is listed before those that it depends on, which were therefore stored already.
        let Listing { bases, journal, parts } = Listing::of(&place.child(name), scope).await?;
        let epochs = place.child(&format!("{name}/epochs")).objects().await?;
        let segments = journal.iter().filter_map(Segment::listed).collect();
        let mut timeline = Timeline {
            name: name.into(),
            faults: Vec::new(),
            shortfall: None,
            place: place.clone(),
            objects: Objects { segments, ..Objects::default() },
            manifests: BTreeMap::new(),
            faulty: Vec::new(),
            recovered: Vec::new(),
            first_hashes: BTreeMap::new(),
            parts: parts.into_iter().map(|it| (format!("{name}/parts/{}", it.name), it)).collect(),
            extent: scope.extent,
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
                Err(it @ Error::Damaged { .. }) => {
                    timeline.faults.push(it);
                    timeline.faulty.push(folder);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(timeline)
    }

    fn check(&self, folder: &str, manifest: Manifest) -> Result<Manifest, Error> {
        let damaged = |fault| {
            Err(Error::Damaged { name: self.place.name_of(&format!("{folder}/{NAME}")), fault })
        };
        if manifest.id != self.name {
            return damaged("is from another archive".into());
        }
        for part in manifest.shards.iter().flat_map(ShardCopy::parts) {
            let fault = match self.parts.get(&part.name) {
                Some(found) if found.bytes == part.bytes => continue,
                Some(found) => format!("has {} bytes, and should have {}", found.bytes, part.bytes),
                None => "is missing".into(),
            };
            return damaged(format!("needs {}, which {fault}", part.name));
        }
        Ok(manifest)
    }

    pub(super) fn add(&mut self, folder: String, manifest: Manifest, stored_ms: u64) {
        self.objects.add(&folder, &manifest, stored_ms);
        self.manifests.insert(folder, manifest);
    }

    /// Each slot of a segment, with its value.
    pub(super) async fn slots_of(&self, segment: &Segment) -> Result<Vec<(Slot, Value)>, Error> {
        let packed = self.get(segment).await?;
        let values = packed.values();
        let values = values.map_err(|bad| fault(&self.place, &segment.part_of(&self.name), bad))?;
        Ok((packed.first.0..).map(Slot).zip(values).collect())
    }

    pub(super) async fn get(&self, segment: &Segment) -> Result<Packed, Error> {
        let part = segment.part_of(&self.name);
        let packed = Packed::decode(&self.place.get_part(&part).await?, &self.name, segment.shard);
        packed.map_err(|bad| fault(&self.place, &part, bad))
    }
}

impl Listing {
    async fn of(timeline: &Place, scope: Scope) -> Result<Listing, Error> {
        let mut bases = timeline.child("bases").objects().await?;
        if scope.extent == Extent::Whole {
            let journal = timeline.child("journal").objects().await?;
            return Ok(Listing { bases, journal, parts: timeline.child("parts").objects().await? });
        }
        let mut by_shard = BTreeMap::<_, BTreeSet<_>>::new();
        for base in &bases {
            let Some((shard, slot, _)) = parse_base(base) else { continue };
            if scope.shard.is_none_or(|it| it == shard) {
                by_shard.entry(shard).or_default().insert((slot, base.stored_ms));
            }
        }
        let is_early = |&&(slot, stored_ms): &&(Slot, u64)| match scope.extent {
            Extent::From(from) => slot <= from,
            Extent::Since(ms) => stored_ms <= ms,
            Extent::Newest | Extent::Whole => true,
        };
        let (mut starts, mut chosen) = (BTreeMap::new(), BTreeSet::new());
        for (&shard, all) in &by_shard {
            let mut early = Vec::from_iter(all.iter().rev().filter(is_early).take(scope.bases));
            // A base is stored some time after its slot.
            if matches!(scope.extent, Extent::Since(_)) {
                early.extend(all.iter().find(|it| !is_early(it)));
            }
            starts.extend(early.iter().map(|it| it.0).min().map(|slot| (shard, slot)));
            // The newest base knows the most places of records of generations.
            chosen.extend(early.into_iter().chain(all.last()).map(|it| (shard, it.0)));
        }
        bases.retain(|it| parse_base(it).is_some_and(|it| chosen.contains(&(it.0, it.1))));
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
