//! Verifies a backup, replays each of its shards, and distributes their partitions to the replicas
//! of a new cluster.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use gridlog_cluster::Config;
use gridlog_execution::release_0_1::Unfinished;
use gridlog_execution::{GlobalState, Snapshot};
pub use gridlog_protocol::uneven::Disputed;
use gridlog_protocol::uneven::{Comparison, Repairs};
use gridlog_protocol::{
    MachineId, MachineMismatch, Membership, NodeId, PartitionId, Position, ShardId, ShardMap, Slot,
    StateMachine,
};
use gridlog_replica::{Recipients, Setup, SourceShard, Tuning};
use gridlog_storage::checkpoint::{SNAPSHOT_FORMAT, SNAPSHOT_FORMAT_2, claim_for};
use gridlog_storage::frame::{BadFrame, Format};
use gridlog_storage::{Fs, RealFs};
use indicatif::ProgressBar;

use crate::archive::crossing::{Course, Transfer, file_of};
use crate::archive::proof::{Attempt, Pending};
use crate::archive::segment::{Packed, SEGMENT};
use crate::archive::sequel::Sequel;
use crate::lazy_sync::{LazyFs, Syncer};
use crate::manifest::ShardCopy;
use crate::place::Part;
use crate::replay_check::ReplayCheck;
use crate::share::owners_of;
use crate::{Error, Manifest, Place, Uneven, format_2, release_0_1};

const PARTS_AT_ONCE: usize = 8;
/// Each lane has a copy of the session table.
const MOST_LANES: usize = 32;
/// Lanes are unevenly busy, so the cores are kept busy only if there are more lanes than cores.
const LANES_PER_CORE: usize = 4;
/// The lanes wait for each other once in this much of the journal. A shorter stretch often has
/// work for only one or two of them.
const REPLAYED_AT_ONCE_BYTES: u64 = 64 << 20;

/// What the replay of a backup has shown.
#[derive(Debug, Default)]
pub struct Replayed {
    pub disputed: Disputed,
    /// The backup has no ID above this. An uneven one has no such bound.
    pub last_position: Option<Position>,
    /// The commands below that which were undecided, with their widths. It has none of their IDs either.
    pub undecided: BTreeMap<Position, u32>,
    /// Whether some shards were not replayed, so that `undecided` may lack theirs.
    pub is_partial: bool,
    /// Why each base of an archive that failed was passed over for an earlier one.
    pub passed_over: Vec<String>,
    /// What the state machine says of a restore of so old a state.
    pub warnings: Vec<String>,
    /// Whether later commands that the place does not have might have given it more to say.
    pub may_lack_warnings: bool,
    /// Whether it is an archive's newest moment, which no warning stops.
    pub(crate) is_newest: bool,
}

/// Says which format a part should have.
type FormatOf = fn(&[u8]) -> Format;

/// A replica of the new cluster, and the empty folder in which to make its checkpoint.
pub(crate) struct Target {
    pub shard: ShardId,
    pub folder: PathBuf,
}

/// Reads every part, and names the first that is missing, damaged or of an unknown version.
pub async fn verify(
    place: &Place,
    manifest: &Manifest,
    progress: &ProgressBar,
) -> Result<(), Error> {
    // A backup's journal is all of one layout, but its manifest does not say which.
    let journal: FormatOf = match manifest.is_of_release_0_1() {
        true => |_| release_0_1::JOURNAL,
        false => {
            |bytes| if SEGMENT.is_kind_of(bytes) { SEGMENT } else { format_2::format_of(bytes) }
        }
    };
    let snapshot: FormatOf = snapshot_format;
    let parts = manifest.shards.iter().flat_map(|shard| {
        let files = shard.files.iter().flat_map(|file| file.parts.iter().enumerate());
        let files = files.map(|(index, part)| (part, (index == 0).then_some(snapshot)));
        files.chain(shard.journal.iter().map(move |part| (part, Some(journal))))
    });
    let check = async |(part, format_of): (&Part, Option<FormatOf>)| {
        let bytes = place.get_part(part).await?;
        progress.inc(part.bytes);
        format_of
            .map(|format_of| format_of(&bytes))
            .map_or(Ok(()), |it| it.split(&bytes).map(drop).map_err(|bad| fault(place, part, bad)))
    };
    stream::iter(parts).map(check).buffered(PARTS_AT_ONCE).try_collect().await
}

/// Older backups have files that do not say whose they are.
fn snapshot_format(bytes: &[u8]) -> Format {
    match SNAPSHOT_FORMAT_2.split(bytes) {
        Ok(_) => SNAPSHOT_FORMAT_2,
        Err(_) => SNAPSHOT_FORMAT,
    }
}

/// Names the first part that is missing or has the wrong size. It reads only those that a listing
/// does not vouch for, which is all of them if the credentials may not list.
pub(crate) async fn find_parts(place: &Place, manifest: &Manifest) -> Result<(), Error> {
    // An archive's manifest was made from a listing, and its place may have millions of other objects.
    if manifest.timeline().is_some() {
        return Ok(());
    }
    let sizes = place.sizes().await.unwrap_or_default();
    let parts = manifest.shards.iter().flat_map(ShardCopy::parts);
    let doubted = parts.filter(|part| sizes.get(&part.name) != Some(&part.bytes));
    fetch(place, doubted).map_ok(drop).try_collect().await
}

/// Writes the checkpoints of `targets`, which are replicas in `config`. It holds one of the old
/// shards at a time in memory, and its files in the folder `scratch`. From a backup of release 0.1
/// it also holds the partitions that were in the middle of a transaction.
pub(crate) async fn write_checkpoints<S: StateMachine>(
    place: &Place,
    manifest: &Manifest,
    config: &Config,
    targets: &[Target],
    scratch: &Path,
    progress: &ProgressBar,
) -> Result<Replayed, Error> {
    let (scratch, mut syncer) = (LazyFs::scratch(RealFs::new(scratch)?), Syncer::start());
    let folders = targets.iter().map(|target| Ok((target.shard, RealFs::new(&target.folder)?)));
    let folders = folders.collect::<io::Result<Vec<_>>>()?;
    folders.iter().try_for_each(|(_, folder)| claim_for(config.machine, folder))?;
    let recipients = Recipients::new(
        config.cluster,
        config.membership(),
        config.generation(),
        folders.into_iter().map(|(shard, folder)| (shard, syncer.adopt(folder))).collect(),
        scratch.folder("packs")?,
    );
    let (recipients, lanes) = (recipients.on_threads(cores()), lanes_for_cores());
    let replay = Replay { place, manifest, old: &manifest.config(), lanes, progress };
    let replayed = replay.onto::<S, _>(recipients, &scratch.folder("shard")?).await?;
    syncer.finish()?;
    Ok(replayed)
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn lanes_for_cores() -> usize {
    MOST_LANES.min(LANES_PER_CORE * cores())
}

/// Does all that a restore to `S` does with the backup, and keeps nothing. It holds one shard at a
/// time in memory, and its files in the empty folder `scratch`.
pub async fn check<S: StateMachine>(
    place: &Place,
    manifest: &Manifest,
    scratch: &Path,
    progress: &ProgressBar,
) -> Result<Replayed, Error> {
    check_restores::<S>(manifest)?;
    progress.set_length(0);
    find_parts(place, manifest).await?;
    write_checkpoints::<S>(place, manifest, &manifest.config(), &[], scratch, progress).await
}

/// Fails unless `S` can take over the data of the backup's machine.
pub(crate) fn check_restores<S: StateMachine>(manifest: &Manifest) -> Result<(), Error> {
    let (found, wanted) = (manifest.machine(), MachineId::of::<S>());
    if found.name() != wanted.name() || !S::restores(found.version()) {
        return Err(Error::OtherMachine(MachineMismatch { found, wanted }));
    }
    Ok(())
}

/// Fails if a backup from replicas has a shard without the volumes that were moved to it, which no
/// restore could make up for. It replays the shards that [may lack any](Manifest::unproven_shards), in
/// the empty folder `scratch`.
pub async fn check_volumes<S: StateMachine>(
    place: &Place,
    manifest: &Manifest,
    scratch: &Path,
    progress: &ProgressBar,
) -> Result<(), Error> {
    let (unproven, files) = (manifest.unproven_shards(), RealFs::new(scratch)?);
    let owners = manifest.uneven.as_ref().map(|uneven| uneven.owners.clone());
    let owners = &owners.unwrap_or_else(|| manifest.membership().placement.map);
    let replay = Replay { place, manifest, old: &manifest.config(), lanes: 1, progress };
    for copy in manifest.shards.iter().filter(|copy| unproven.contains(&copy.shard)) {
        progress.inc_length(copy.size_bytes());
        let source_shard = load::<S, _>(replay, copy, files.clone()).await?;
        if source_shard.snapshots(owners).is_none() {
            return Err(Error::LacksVolumes(copy.shard));
        }
        files.list()?.iter().try_for_each(|name| files.remove(name))?;
    }
    Ok(())
}

/// A backup that is being restored, on any file system.
#[derive(Clone, Copy)]
pub struct Replay<'a> {
    pub place: &'a Place,
    pub manifest: &'a Manifest,
    /// The configuration of the cluster that was copied.
    pub old: &'a Config,
    pub lanes: usize,
    pub progress: &'a ProgressBar,
}

impl Replay<'_> {
    /// Replays each old shard that the recipients need in the empty folder `scratch`, and hands out
    /// its partitions. Each part is verified as it is read.
    pub async fn onto<S: StateMachine, F: Fs>(
        self,
        mut recipients: Recipients<F>,
        scratch: &F,
    ) -> Result<Replayed, Error> {
        let (Replay { place, manifest, .. }, mut global) = (self, None);
        let mut repairs = self.find_repairs::<S, F>(scratch).await?;
        let mut reconciled = |mut snapshot: Snapshot<S>| {
            repairs
                .iter_mut()
                .for_each(|it| it.apply(snapshot.partition(), snapshot.machine_mut()));
            snapshot
        };
        let (mut unfinished, mut undecided) = (Unfinished::default(), BTreeMap::new());
        let mut sequel = Sequel::of::<S>(place, manifest, |id| recipients.wants(id)).await?;
        let mut warnings = Vec::new();
        let share = manifest.share(|id| recipients.wants(id));
        let (is_partial, mut passed_over) = (share.len() < manifest.shards.len(), Vec::new());
        self.progress.inc_length(share.iter().map(|copy| copy.size_bytes()).sum());
        for copy in &share {
            let (at, mut snapshots) = self.shard::<S, F>(copy, scratch, &mut passed_over).await?;
            // The share was chosen by the manifest's placement, and this one is the log's.
            let is_in_share = |shard: &ShardId| share.iter().any(|copy| copy.shard == *shard);
            let owners = || owners_of(&at.placement().map, |id| recipients.wants(id));
            if is_partial && !owners().iter().all(is_in_share) {
                return Err(incoherent(place, "has another placement than its manifest".into()));
            }
            // A repair may take away what the warnings go by.
            let warn = |it: &mut Snapshot<S>| sequel.warnings(it.partition(), it.machine_mut());
            warnings.extend(snapshots.iter_mut().flat_map(warn));
            let snapshots = snapshots.into_iter().map(&mut reconciled);
            let snapshots: Vec<_> = snapshots.filter_map(|it| unfinished.sift(it)).collect();
            undecided.extend(snapshots.iter().flat_map(Snapshot::undecided));
            recipients.give(snapshots)?;
            global = global.into_iter().chain([at]).max_by_key(GlobalState::slot);
        }
        let stuck = |id| incoherent(place, format!("lacks a vote that partition {id} waits for"));
        recipients.give(unfinished.finish().map_err(stuck)?)?;
        let global = global.ok_or_else(|| incoherent(place, "has no shards".into()))?;
        if global.generation() != self.old.generation() {
            let fault =
                format!("is of generation {}, and its cluster.toml is not", global.generation());
            return Err(incoherent(place, fault));
        }
        let repaired = lost_partitions(manifest).map(|id| reconciled(Snapshot::empty(id, &global)));
        recipients.give(repaired.filter(|it| !it.is_blank()))?;
        let last_position = manifest.uneven.is_none().then(|| global.last_position());
        recipients.finish(global, manifest.slot)?;
        let disputed = repairs.map(Repairs::into_report).unwrap_or_default();
        warnings.extend(sequel.remaining_warnings::<S>());
        Ok(Replayed {
            disputed,
            last_position,
            undecided,
            is_partial,
            passed_over,
            warnings,
            may_lack_warnings: sequel.is_incomplete,
            is_newest: sequel.is_newest,
        })
    }

    /// Replays one shard, and returns its global state and the partitions that it owns. Nothing else of it is
    /// kept, so each partition is freed by the thread that drops it, and `scratch` has room for other files.
    ///
    /// If an archive's base is damaged or gives a wrong state, it tries the one before, and adds to `passed_over`.
    pub(crate) async fn shard<S: StateMachine, F: Fs>(
        self,
        copy: &ShardCopy,
        scratch: &F,
        passed_over: &mut Vec<String>,
    ) -> Result<(GlobalState, Vec<Snapshot<S>>), Error> {
        let (files, moved) = (scratch.folder(&copy.shard.to_string())?, scratch.folder("moved")?);
        let is_comparable =
            self.old.machine.version() == S::VERSION && !self.manifest.is_any_state_accepted;
        let attempts = self.manifest.attempts.get(&copy.shard);
        let only = [attempts.map_or_else(|| Attempt::of(copy), |it| it[0].unchecked())];
        let attempts = attempts.filter(|_| is_comparable);
        let mut failures = Vec::new();
        for attempt in attempts.map_or(&only[..], |it| it) {
            if !failures.is_empty() {
                self.progress.inc_length(attempt.copy.size_bytes());
            }
            let outcome = self.attempt(attempt, files.clone(), &moved).await;
            for folder in [&files, &moved] {
                folder.list()?.iter().try_for_each(|name| folder.remove(name))?;
            }
            match outcome {
                Ok(replayed) => {
                    let warning = |error: &Error| {
                        let why = error.to_string();
                        let why = why.split("; ").next().unwrap_or_default();
                        format!(
                            "shard {} is restored from an earlier base, since {why}",
                            copy.shard
                        )
                    };
                    passed_over.extend(failures.iter().map(warning));
                    return Ok(replayed);
                }
                Err(Error::Disk(cause)) if cause.kind() != io::ErrorKind::InvalidData => {
                    return Err(cause.into());
                }
                Err(error @ Error::Store { .. }) => return Err(error),
                Err(error) => failures.push(error),
            }
        }
        Err(failures.swap_remove(0))
    }

    async fn attempt<S: StateMachine, F: Fs>(
        self,
        attempt @ Attempt { copy, onward, transfers, .. }: &Attempt,
        files: F,
        moved: &F,
    ) -> Result<(GlobalState, Vec<Snapshot<S>>), Error> {
        let Replay { place, manifest, .. } = self;
        let mut pending = attempt.pending(manifest.slot);
        self.export::<S, F>(transfers, &files, moved).await?;
        let course = Course::across(manifest.slot, attempt, transfers, moved);
        let mut source_shard = load_along::<S, F>(self, copy, course, &mut pending, files).await?;
        let at = source_shard.global();
        let owners = manifest.uneven.as_ref().map_or(&at.placement().map, |it| &it.owners);
        check_whole(place, manifest, owners, copy.shard, at.slot())?;
        if manifest.timeline().is_some() && at.epoch() != manifest.membership().epoch {
            return Err(incoherent(place, format!("lacks the record of epoch {}", at.epoch())));
        }
        let lacking = || incoherent(place, format!("lacks volumes of shard {}", copy.shard));
        let snapshots = source_shard.snapshots(owners).ok_or_else(lacking)?.collect();
        // The snapshots stay as they are while the replay goes on to the hash that proves them.
        let mut parts = pin!(fetch(place, onward.iter()));
        while let Some((part, bytes)) = parts.try_next().await? {
            let timeline = manifest.timeline().unwrap_or_default();
            let values = Packed::decode(&bytes, timeline, copy.shard)
                .and_then(|it| it.values_between(source_shard.global().slot(), pending.last_slot()))
                .map_err(|bad| fault(place, part, bad))?;
            pending.compare(&source_shard.replay(vec![values]))?;
        }
        pending.finish()?;
        Ok((at, snapshots))
    }

    /// Replays the source of each transfer in the empty folder `files`, and writes its partitions to `moved`.
    async fn export<S: StateMachine, F: Fs>(
        self,
        transfers: &[Transfer],
        files: &F,
        moved: &F,
    ) -> Result<(), Error> {
        for (index, Transfer { slot, epoch, partitions, source, .. }) in
            transfers.iter().enumerate()
        {
            self.progress.inc_length(source.copy.size_bytes());
            let (course, mut pending) =
                (Course::across(*slot, source, transfers, moved), source.pending(*slot));
            let replayed =
                load_along::<S, F>(self, &source.copy, course, &mut pending, files.clone()).await?;
            pending.finish()?;
            let at = replayed.global();
            let chunk = replayed
                .export(partitions.clone())?
                .filter(|_| (at.slot(), at.epoch()) == (*slot, *epoch));
            let lacking =
                || format!("lacks volumes that left shard {} after slot {slot}", source.copy.shard);
            let chunk = chunk.ok_or_else(|| incoherent(self.place, lacking()))?;
            drop(replayed);
            files.list()?.iter().try_for_each(|name| files.remove(name))?;
            moved.replace_file(&file_of(index), &chunk)?;
        }
        Ok(())
    }

    /// Replays an uneven backup beforehand to compare its shards, and once more if they disagree. Gives
    /// `None` for any other.
    async fn find_repairs<S: StateMachine, F: Fs>(
        self,
        scratch: &F,
    ) -> Result<Option<Repairs>, Error> {
        let Some(Uneven { owners, .. }) = &self.manifest.uneven else { return Ok(None) };
        let mut comparison = Comparison::default();
        self.visit::<S, F>(owners, scratch, |id, end, it| comparison.add(id, end, it)).await?;
        let mut settlement = comparison.finish();
        if settlement.has_disputes() {
            self.visit::<S, F>(owners, scratch, |id, end, it| settlement.add(id, end, it)).await?;
        }
        Ok(Some(settlement.finish(self.old.generation().last_position())))
    }

    /// Replays each shard, and shows `visit` a copy of each partition with the position at which it ends.
    async fn visit<S: StateMachine, F: Fs>(
        self,
        owners: &ShardMap,
        scratch: &F,
        mut visit: impl FnMut(PartitionId, Position, &mut S),
    ) -> Result<(), Error> {
        self.progress.inc_length(self.manifest.size_bytes());
        for copy in &self.manifest.shards {
            let files = scratch.folder(&copy.shard.to_string())?;
            let source_shard = load::<S, F>(self, copy, files.clone()).await?;
            let end = source_shard.global().last_position();
            for mut snapshot in source_shard.snapshots(owners).into_iter().flatten() {
                visit(snapshot.partition(), end, snapshot.machine_mut());
            }
            files.list()?.iter().try_for_each(|name| files.remove(name))?;
        }
        Ok(())
    }
}

/// The partitions of the shards that a salvage gave up. A repair may fill one from the others' claims.
fn lost_partitions(manifest: &Manifest) -> impl Iterator<Item = PartitionId> {
    manifest.uneven.iter().flat_map(|Uneven { owners, .. }| {
        let is_lost = |&id: &PartitionId| manifest.end_of(owners.shard_of(id)) == Uneven::LOST;
        (0..=u16::MAX).map(PartitionId).filter(is_lost)
    })
}

/// Replays a shard of a plain backup, which crosses no move and has no agreed hashes.
async fn load<S: StateMachine, F: Fs>(
    replay: Replay<'_>,
    copy: &ShardCopy,
    scratch: F,
) -> Result<SourceShard<S, F>, Error> {
    let course = Course::to(replay.manifest.slot);
    load_along(replay, copy, course, &mut Pending::default(), scratch).await
}

async fn load_along<S: StateMachine, F: Fs>(
    Replay { place, manifest, old, lanes, progress }: Replay<'_>,
    copy: &ShardCopy,
    mut course: Course<F>,
    pending: &mut Pending,
    scratch: F,
) -> Result<SourceShard<S, F>, Error> {
    let upgrade = manifest.is_of_release_0_1().then(|| release_0_1::Upgrade::new(old));
    let settings = upgrade.map_or(old.first.settings, |upgrade| upgrade.settings);
    let setup = Setup {
        cluster: old.cluster,
        me: NodeId::default(),
        shard: copy.shard,
        first: Arc::new(Membership { settings, ..Membership::clone(&old.first) }),
        lanes,
        tuning: Tuning::default(),
    };
    let mut source_shard =
        SourceShard::new(scratch, &setup, copy.files.iter().map(|file| file.info).collect());
    let mut parts = pin!(fetch(place, copy.files.iter().flat_map(|file| &file.parts)));
    while let Some((part, bytes)) = parts.try_next().await? {
        if copy.files.iter().any(|file| file.parts.first() == Some(part)) {
            snapshot_format(&bytes).split(&bytes).map_err(|bad| fault(place, part, bad))?;
        }
        source_shard.receive(&bytes)?;
        progress.inc(part.bytes);
    }
    let first = pin!(fetch(place, copy.journal.iter().take(1))).try_next().await?;
    if let Some(upgrade) = upgrade {
        upgrade.checkpoint(&mut source_shard, &setup.first)?;
    } else if first.as_ref().is_some_and(|(_, bytes)| format_2::is_format_of(bytes)) {
        let genesis = GlobalState::genesis(&setup.first).under_format_2();
        source_shard.upgrade_manifest(genesis, GlobalState::under_format_2)?;
    }
    source_shard.load()?;
    let later = fetch(place, copy.journal.iter().skip(1));
    let mut parts = pin!(stream::iter(first.map(Ok)).chain(later).peekable());
    let (mut stretch, mut stretch_bytes) = (Vec::new(), 0);
    let mut read_through = source_shard.global().slot();
    // What the source of a move gives is checked in its destination.
    let is_other_version = old.machine.version() != S::VERSION && course.end == manifest.slot;
    let mut check = ReplayCheck::new(copy, is_other_version && !manifest.is_any_state_accepted);
    while let Some((part, bytes)) = parts.try_next().await? {
        let values = match (upgrade, manifest.timeline()) {
            (Some(upgrade), _) => upgrade.journal(&bytes),
            (_, Some(timeline)) if SEGMENT.is_kind_of(&bytes) => {
                let segment = Packed::decode(&bytes, timeline, copy.shard);
                segment.and_then(|it| it.values_between(read_through, course.end))
            }
            _ => format_2::journal(&bytes),
        };
        let values = values.map_err(|bad| fault(place, part, bad))?;
        read_through = read_through.plus(values.len() as u64);
        progress.inc(part.bytes);
        // A segment is compressed, so its own size says little of the memory that it takes.
        stretch_bytes += part.bytes.max(values.iter().map(|it| it.size_bytes() as u64).sum());
        stretch.push(values);
        if stretch_bytes < REPLAYED_AT_ONCE_BYTES && parts.as_mut().peek().await.is_some() {
            continue;
        }
        check.on_slots(source_shard.global().slot(), stretch.iter().flatten());
        let hashes = course.replay(&mut source_shard, std::mem::take(&mut stretch))?;
        check.on_hashes(&hashes).and_then(|()| pending.compare(&hashes))?;
        stretch_bytes = 0;
    }
    check.finish(|| source_shard.digest())?;
    if let Some(upgrade) = upgrade.filter(|_| !manifest.is_ttl_confirmed) {
        upgrade.check_ttl_refused_nothing(copy.shard, &source_shard.global())?;
    }
    Ok(source_shard)
}

/// Each part with its bytes, in order.
fn fetch<'a>(
    place: &'a Place,
    parts: impl Iterator<Item = &'a Part>,
) -> impl Stream<Item = Result<(&'a Part, Bytes), Error>> {
    let get = move |part| async move { Ok((part, place.get_part(part).await?)) };
    stream::iter(parts).map(get).buffered(PARTS_AT_ONCE)
}

/// Makes sure that `shard` has been replayed to its end, and that no owner of partitions is absent.
fn check_whole(
    place: &Place,
    manifest: &Manifest,
    owners: &ShardMap,
    shard: ShardId,
    reached: Slot,
) -> Result<(), Error> {
    let is_absent = |&shard: &ShardId| manifest.shards.iter().all(|copy| copy.shard != shard);
    let is_kept = |&shard: &ShardId| manifest.end_of(shard) != Uneven::LOST;
    if let Some(shard) = owners.shards().filter(is_kept).find(is_absent) {
        return Err(incoherent(place, format!("lacks shard {shard}")));
    }
    if reached != manifest.end_of(shard) {
        return Err(incoherent(place, format!("has a shard that ends at slot {reached}")));
    }
    Ok(())
}

fn incoherent(place: &Place, fault: String) -> Error {
    Error::Damaged { name: place.to_string(), fault }
}

pub(crate) fn fault(place: &Place, part: &Part, bad: BadFrame) -> Error {
    let name = place.name_of(&part.name);
    match bad {
        BadFrame::UnknownVersion { found, known } => Error::UnknownVersion { name, found, known },
        _ => Error::Damaged { name, fault: format!("cannot be read ({bad})") },
    }
}

#[cfg(test)]
mod tests {
    use gridlog_kv::Store;
    use gridlog_metadata::Namespace;

    use super::*;

    /// The backup does not name its machine, so its snapshots can be given to one that rejects them.
    #[tokio::test]
    async fn a_check_fails_if_a_snapshot_does_not_load_though_every_checksum_is_right() {
        let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/samples/0.1.0/backup");
        let (place, progress) = (&Place::new(sample).unwrap(), &ProgressBar::hidden());
        let [right, wrong] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut manifest = Manifest::read(place).await.unwrap();
        manifest.confirm_session_ttl(4).unwrap();
        check::<Namespace>(place, &manifest, right.path(), progress).await.unwrap();

        manifest.assume_machine(MachineId::of::<Store>()).unwrap();
        verify(place, &manifest, progress).await.unwrap();
        let error = check::<Store>(place, &manifest, wrong.path(), progress).await.unwrap_err();
        assert!(error.to_string().contains("cannot read the file"), "{error}");
    }
}
