//! The list of what a backup holds. It is written last, so a backup without one is unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gridlog_cluster::{Config, Restored};
use gridlog_protocol::membership::Healing;
use gridlog_protocol::wire::catch_up::FileInfo;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::{
    ClusterSettings, Draft, Generation, LogFormat, MachineId, MachineMismatch, Member, Membership,
    Placement, ShardId, ShardMap, Slot, codec, log_format,
};
use gridlog_storage::frame::Format;
use serde::{Deserialize, Serialize};

use crate::archive::proof::Attempt;
use crate::place::{Part, checksum};
use crate::{Error, Place, format_2, release_0_1};

pub(crate) const NAME: &str = "manifest.json";
/// The newest that this release reads. From 4 on, a version is the latest log format that the backup
/// may hold. Version 3 has the same fields.
const VERSION: u32 = LogFormat::LATEST.0 as u32;
/// The manifest version of release 0.1.
const OLDEST_VERSION: u32 = 1;
/// The format of a journal part, which is one list of log values.
pub(crate) const JOURNAL: Format = Format { kind: *b"glbackup", version: log_format::VERSION };

/// The description of a finished backup, stored as `manifest.json`. It is distinct from the
/// manifest of a replica's checkpoint, which is one of the files that a backup copies.
///
/// Invariant: `config` is valid, and each of `shards` can be replayed to exactly
/// [`end_of`](Self::end_of) that shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The backup's random ID.
    pub id: String,
    /// The backup has no slot after this one. Unless it is uneven, it has every slot up to it.
    pub slot: Slot,
    /// When it was begun, in milliseconds since 1970.
    pub taken_ms: u64,
    /// The release of gridlog that made it.
    pub release: String,
    /// The cluster's `cluster.toml`, without which its journal could not be replayed.
    pub(crate) config: String,
    pub(crate) shards: Vec<ShardCopy>,
    /// The settings in the log when the backup was taken. Only those of release 0.1 lack them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) settings: Option<ClusterSettings>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uneven: Option<Uneven>,
    /// The membership when the backup was taken. Older backups lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) membership: Option<format_2::Membership>,
    /// The addresses of the records of generations: those beside this backup, and those beside the
    /// earlier ones that the cluster knew of. The first is missing if the cluster could not be told of it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) places: BTreeSet<String>,
    /// The part of the membership that is stored beside the manifest. See [`Sealed::healing`].
    #[serde(skip)]
    pub(crate) healing: Option<Healing>,
    /// Whether the operator has said what session TTL the replicas of release 0.1 ran with.
    #[serde(skip)]
    pub(crate) is_ttl_confirmed: bool,
    /// Whether the operator accepts whatever state the replay gives.
    #[serde(skip)]
    pub(crate) is_any_state_accepted: bool,
    /// Whether the operator has said that what the state refers to outside the cluster is still there.
    #[serde(skip)]
    pub are_contents_assumed: bool,
    /// The log's format when the backup was taken. It is stored as the manifest's version, so that
    /// the previous release can restore a backup from before an upgrade was finished.
    #[serde(skip)]
    pub(crate) format: LogFormat,
    /// For a moment of an archive: the ways to replay each shard, in the order in which to try them.
    #[serde(skip)]
    pub(crate) attempts: BTreeMap<ShardId, Vec<Attempt>>,
}

/// Describes a backup whose shards end at different slots, because no common one could be had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Uneven {
    /// Where each shard's journal ends. Some of its snapshots may be of later slots.
    pub ends: BTreeMap<ShardId, Slot>,
    /// The shard from which each partition is restored. Shards that end on either side of a
    /// migration disagree about that.
    pub(crate) owners: ShardMap,
}

impl Uneven {
    /// The end of a shard of which the backup has nothing.
    pub const LOST: Slot = Slot(0);
}

/// One shard's checkpoint files, and the journal that brings them to the backup's slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ShardCopy {
    pub shard: ShardId,
    pub files: Vec<FileCopy>,
    /// The slots after that of the checkpoint's manifest, in order.
    pub journal: Vec<Part>,
    /// The newest hash that a replica had of its own state, at or before the backup's slot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_hash: Option<StateHash>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileCopy {
    pub info: FileInfo,
    pub parts: Vec<Part>,
}

/// The outer form of `manifest.json`, which adds a version and a checksum.
#[derive(Serialize, Deserialize)]
struct Sealed<T> {
    version: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    draft: Option<Draft>,
    checksum: String,
    backup: T,
    /// Release 0.2.0 ignores a field here, but would take a new one in `backup` for damage.
    healing: Option<SealedHealing>,
}

#[derive(Serialize, Deserialize)]
struct SealedHealing {
    checksum: String,
    state: Healing,
}

/// What every version of the manifest has. It is read first, so that an unknown version or draft is
/// reported as such and not as damage.
#[derive(Deserialize)]
struct Versioned {
    version: u32,
    #[serde(default)]
    draft: Draft,
}

impl Manifest {
    pub async fn read(place: &Place) -> Result<Manifest, Error> {
        let name = place.name_of(NAME);
        let text = place.get(NAME).await?.ok_or_else(|| Error::NoManifest(name.clone()))?;
        let damaged = |fault: String| Error::Damaged { name: name.clone(), fault };
        let unreadable = |error| damaged(format!("cannot be read ({error})"));
        let Versioned { version, draft } = serde_json::from_slice(&text).map_err(unreadable)?;
        if !(OLDEST_VERSION..=VERSION).contains(&version) {
            return Err(Error::UnknownVersion { name, found: version, known: VERSION });
        }
        if let Err(other) = draft.check(LogFormat(version as u8)) {
            return Err(Error::OtherDraft { name, other });
        }
        let sealed: Sealed<Manifest> = serde_json::from_slice(&text).map_err(unreadable)?;
        let is_altered = |it: &SealedHealing| it.checksum != checksum(&codec::encode(&it.state));
        if sealed.checksum != checksum(&codec::encode(&sealed.backup))
            || sealed.healing.as_ref().is_some_and(is_altered)
        {
            return Err(damaged("does not match its checksum".into()));
        }
        let usable = Config::from_toml(&sealed.backup.config);
        usable.map_err(|fault| damaged(format!("has a bad configuration ({fault})")))?;
        Ok(Manifest { healing: sealed.healing.map(|it| it.state), ..sealed.backup })
    }

    /// Finishes the backup, unless another has been finished in `place` since this one began.
    pub(crate) async fn write(&self, place: &Place) -> Result<(), Error> {
        let seal = |state| SealedHealing { checksum: checksum(&codec::encode(&state)), state };
        let (healing, checksum) = (self.healing.clone().map(seal), checksum(&codec::encode(self)));
        let version = self.format.max(LogFormat::V4).0.into();
        let sealed =
            Sealed { version, draft: Draft::of(self.format), checksum, backup: self, healing };
        let text = serde_json::to_vec_pretty(&sealed).expect("it is plain data");
        if place.create(NAME, text).await? {
            return Ok(());
        }
        for part in self.shards.iter().flat_map(ShardCopy::parts) {
            place.discard(&part.name).await;
        }
        Err(Error::Occupied(place.to_string()))
    }

    /// The configuration of the cluster that was copied.
    pub fn config(&self) -> Config {
        Config::from_toml(&self.config).expect("it was checked when the manifest was read")
    }

    /// The state machine whose data this is.
    pub fn machine(&self) -> MachineId {
        self.config().machine
    }

    /// Says which state machine made a backup of release 0.1.0, whose configurations could name
    /// only `metadata` or `kv`. A later backup names its own, which cannot be overruled.
    pub fn assume_machine(&mut self, machine: MachineId) -> Result<(), MachineMismatch> {
        if !self.is_of_release_0_1() {
            return self.machine().must_be(machine);
        }
        self.config = Config { machine, ..self.config() }.to_toml();
        Ok(())
    }

    /// The session TTL that the journal will be replayed with, if the backup is of release 0.1.0.
    /// Later ones have the TTL in their logs.
    pub fn assumed_session_ttl(&self) -> Option<Duration> {
        let upgrade = || release_0_1::Upgrade::new(&self.config());
        self.is_of_release_0_1().then(|| upgrade().settings.session_ttl())
    }

    /// Says what `session_ttl_s` the replicas had, which a backup of release 0.1.0 does not know.
    pub fn confirm_session_ttl(&mut self, seconds: u64) -> Result<(), Error> {
        if !self.is_of_release_0_1() {
            return Err(Error::TtlInLog);
        }
        let mut config = self.config();
        config.tuning.session_ttl_s = Some(seconds);
        (self.config, self.is_ttl_confirmed) = (config.to_toml(), true);
        Ok(())
    }

    /// Lets a restore accept a replay that gives another state than the replicas had.
    pub fn ignore_state_hashes(&mut self) {
        self.shards.iter_mut().for_each(|shard| shard.state_hash = None);
        self.is_any_state_accepted = true;
    }

    /// The latest membership that is known of the cluster that was copied.
    pub fn membership(&self) -> Membership {
        let first = Arc::unwrap_or_clone(self.config().first);
        let Some(recorded) = self.membership.clone() else { return first };
        let healing = self.healing.clone().unwrap_or(first.healing);
        Membership { copies: first.copies, healing, ..recorded.upgrade() }
    }

    /// The placement of that membership, and the slot from which it holds.
    pub(crate) fn placement(&self) -> (Slot, Placement) {
        let recorded = self.membership.clone().map(format_2::Membership::upgrade);
        let Membership { since, placement, .. } = recorded.unwrap_or_else(|| self.membership());
        (since, placement)
    }

    /// The generation of the cluster that was copied.
    pub fn generation(&self) -> Generation {
        self.config().generation()
    }

    /// The ID of the original cluster, from which the one that was copied may have been restored.
    pub(crate) fn origin(&self) -> String {
        self.config().origin()
    }

    /// Makes `config` that of a cluster which begins where this backup ends, in the generation of a
    /// [`Reservation`](crate::Reservation). It leaves `config.machine` to the caller, since a later
    /// version of the machine may take over.
    pub fn bequeath(&self, config: &mut Config, generation: Generation) {
        let old = self.config();
        let settings =
            self.settings.unwrap_or_else(|| release_0_1::Upgrade::new(&old).settings.clamped());
        config.tuning = gridlog_cluster::Tuning {
            // These go with the machines, and the new ones may differ.
            lanes: config.tuning.lanes,
            memory_limit_mib: config.tuning.memory_limit_mib,
            trust_disks: config.tuning.trust_disks,
            session_ttl_s: None,
            // A flag may have asked for these.
            share_process: config.tuning.share_process || old.tuning.share_process,
            pin_lanes: config.tuning.pin_lanes || old.tuning.pin_lanes,
            ..old.tuning
        };
        let first = Arc::make_mut(&mut config.first);
        first.settings = settings;
        // Nothing tells who chose the setting of healing, so it always carries over. But spares that the
        // original lacked ask for healing, and a write quorum of one cannot have it.
        let has_spares = |it: &Membership| it.nodes.values().any(Member::is_blank);
        if self.healing.is_some() {
            let is_asked_for = has_spares(first) && !has_spares(&old.first);
            let delays = self.membership().healing.delays;
            let delays = delays.or(first.healing.delays.filter(|_| is_asked_for));
            first.healing.delays = delays.filter(|_| first.grid.write_quorum > 1);
        }
        let (backup, origin) = (self.id.clone(), Some(self.origin()));
        config.restored = Some(Restored { backup, slot: self.slot, generation, origin });
    }

    /// The shards that may lack volumes which were moved to them: those that end before the last change
    /// of membership, and those to which a move was under way. The latter are copied to the end of
    /// their journals, whether or not they had saved earlier moves.
    pub fn unproven_shards(&self) -> BTreeSet<ShardId> {
        let (since, placement) = self.placement();
        let followers = placement.followers();
        let shards = self.shards.iter().map(|copy| copy.shard);
        shards.filter(|shard| self.end_of(*shard) < since || followers.contains(shard)).collect()
    }

    /// The last slot that the backup has of `shard`.
    pub(crate) fn end_of(&self, shard: ShardId) -> Slot {
        self.uneven.as_ref().and_then(|it| it.ends.get(&shard).copied()).unwrap_or(self.slot)
    }

    pub(crate) fn is_of_release_0_1(&self) -> bool {
        self.settings.is_none()
    }

    pub fn size_bytes(&self) -> u64 {
        self.shards.iter().map(ShardCopy::size_bytes).sum()
    }
}

impl ShardCopy {
    pub fn size_bytes(&self) -> u64 {
        self.parts().map(|part| part.bytes).sum()
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.files.iter().flat_map(|file| &file.parts).chain(&self.journal)
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use gridlog_cluster::Layout;
    use gridlog_protocol::membership::{HealingDelays, Repair};
    use indicatif::ProgressBar;

    use super::*;
    use crate::Plan;

    #[tokio::test]
    async fn a_restore_gives_back_the_full_grid_the_copies_and_the_healing() {
        let first = Layout { copies: Some(2), ..Layout::default() }.membership().unwrap();
        let mut shrunk = first.clone();
        Repair::Shrink(first.grid.columns.iter().map(|column| column[2]).collect())
            .apply(&mut shrunk);
        shrunk.healing.delays = Some(HealingDelays { absence_ms: 700, rebuild_ms: 900 });
        let config = &Config::new(first.clone(), MachineId::constant("test", 1));
        let (place, progress) = (&Place::in_memory(), &ProgressBar::hidden());
        let (began, patience) = (SystemTime::UNIX_EPOCH, Duration::ZERO);
        let plan = Plan { id: 1, began, config, place, patience, progress };
        plan.manifest(Slot(1), Vec::new(), &shrunk).write(place).await.unwrap();

        let manifest = Manifest::read(place).await.unwrap();
        let new = Layout::default().or_as_in(&manifest.membership()).membership().unwrap();
        assert_eq!((new.grid.rows(), new.copies), (3, first.copies));
        let mut restored = Config::new(new, config.machine);
        manifest.bequeath(&mut restored, Generation(1));
        assert_eq!(restored.first.healing.delays, shrunk.healing.delays);

        let second =
            Plan { config: &restored, ..plan }.manifest(Slot(2), Vec::new(), &restored.first);
        let mut again = config.clone();
        second.bequeath(&mut again, Generation(2));
        assert_eq!(again.first.healing.delays, shrunk.healing.delays);

        let grid = Some(gridlog_cluster::Shape { rows: 1, columns: 1 });
        let mut tiny =
            Config::new(Layout { grid, ..Layout::default() }.membership().unwrap(), config.machine);
        (tiny.tuning.share_process, tiny.tuning.pin_lanes) = (true, true);
        manifest.bequeath(&mut tiny, Generation(3));
        assert_eq!(tiny.first.healing.delays, None);
        assert!(tiny.tuning.share_process && tiny.tuning.pin_lanes);
    }
}
