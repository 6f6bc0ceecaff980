//! One checkpoint: rewrites the snapshots of the partitions that changed, a file at a time, and
//! then the manifest, so that the older journal can be deleted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Write};
use std::sync::atomic::Ordering::Relaxed;

use gridlog_execution::{GlobalState, Summing};
use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::{PartitionId, Slot, StateMachine, alteration, codec};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Floors, Manifest, Pace, bundle_of, room_to_grow};
use gridlog_storage::fs::is_out_of_space;

use super::copy_guard::CopyGuard;
use super::journal_writer::JournalWriter;
use super::outgrown::write_outgrown;
use crate::lanes::{Lanes, Survey};

const LEAST_LEAD: u64 = 2;
/// A checkpoint that must outpace the journal by more than this factor is not paced at all.
const MOST_LEAD: u64 = 6;

/// How fast a checkpoint should write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Haste {
    /// At least this many times as fast as the journal grows.
    Leading(u64),
    /// At the usual rate, or under a heavy load more slowly while the disk is slow.
    Yielding,
    Utmost,
}

/// A checkpoint in progress. The manifest is always its last file, so the previous manifest stays
/// in force until every snapshot is durable.
pub(crate) struct Checkpoint {
    /// The contents of the new manifest. Every snapshot is cloned later, and so includes all
    /// changes up to its slot.
    global: GlobalState,
    /// It has every partition that has been used.
    floors: Floors,
    /// The checksum of `global` and `floors`, which may wait for minutes to be written.
    manifest_sum: u64,
    /// The files that remain to be written, each with the memory size of its contents.
    files: VecDeque<(FileId, u64)>,
    state_bytes: u64,
    /// The size of the journal when this checkpoint began.
    journal_bytes: u64,
    is_repair: bool,
    /// It was already due when the replica loaded, so a restart has probably interrupted one.
    is_late: bool,
    /// A file did not fit, so this checkpoint cannot end. It only writes what makes room for the next.
    is_stuck: bool,
    /// The bundles that may hold the newest snapshot of a partition which is to leave them. Such a
    /// bundle must wait for that partition's own file.
    holding_newest: BTreeSet<FileId>,
}

impl Checkpoint {
    /// Plans to write the partitions that the survey found changed, and those in `also`.
    pub fn plan<S: StateMachine, F: Fs>(
        lanes: &Lanes<S>,
        journal_writer: &JournalWriter<F>,
        Survey { global, mut all, changed, state_bytes }: Survey,
        also: Vec<PartitionId>,
    ) -> Checkpoint {
        journal_writer.placed_at.store(global.placed_at().0, Relaxed);
        journal_writer.copy_guard.on_measured(state_bytes);
        // A later change is in the journal, so the manifest does not depend on a snapshot of it.
        all.values_mut().for_each(|changed| *changed = global.slot().min(*changed));
        let manifest_sum = sum_manifest(&global, &all);
        let mut files = BTreeMap::from([(FileId::Manifest, 0)]);
        let mut holding_newest: BTreeSet<_> = also.iter().copied().map(bundle_of).collect();
        for partition in changed.into_iter().chain(also) {
            let (own, bytes) =
                (FileId::Snapshot(partition), lanes.snapshot(partition).size_bytes());
            let has_own_file = journal_writer.files.get(own).is_some();
            let is_large = has_own_file || bytes >= journal_writer.tuning.large_partition_bytes;
            let bundle = bundle_of(partition);
            *files.entry(if is_large { own } else { bundle }).or_default() += bytes;
            // A bundle that the partition leaves is rewritten, or every load would read the old copy.
            if is_large && !has_own_file && journal_writer.files.get(bundle).is_some() {
                files.entry(bundle).or_default();
                holding_newest.insert(bundle);
            }
        }
        let journal_bytes = journal_writer.journal_bytes();
        let files = in_order(files, journal_writer);
        Checkpoint {
            global,
            floors: all,
            manifest_sum,
            files,
            state_bytes,
            journal_bytes,
            is_repair: false,
            is_late: false,
            is_stuck: false,
            holding_newest,
        }
    }

    /// Plans to rewrite every file, since any of them may be damaged.
    pub fn repair<S: StateMachine, F: Fs>(
        lanes: &Lanes<S>,
        journal_writer: &JournalWriter<F>,
        survey: Survey,
        outdated: Vec<PartitionId>,
    ) -> Checkpoint {
        let checkpoint = Checkpoint::plan(
            lanes,
            journal_writer,
            Survey { changed: survey.all.keys().copied().collect(), ..survey },
            outdated,
        );
        // A bundle is read on a load even if all its partitions have left it, so it is rewritten
        // too.
        let mut files: BTreeMap<_, _> = checkpoint.files.iter().copied().collect();
        for file in journal_writer.files.list() {
            files.entry(file.id).or_insert(file.bytes);
        }
        Checkpoint { files: in_order(files, journal_writer), is_repair: true, ..checkpoint }
    }

    /// Plans to write the snapshot of one large partition, and no manifest. There is no such plan unless
    /// the placement is that of the last checkpoint.
    pub fn of_partition<S: StateMachine, F: Fs>(
        lanes: &Lanes<S>,
        journal_writer: &JournalWriter<F>,
        partition: PartitionId,
    ) -> Option<Checkpoint> {
        let manifest_slot = journal_writer.manifest_slot();
        let survey = lanes.survey(manifest_slot).filter(|it| {
            it.global.reshuffled_at().max(it.global.placed_at()) <= manifest_slot
                && it.changed.contains(&partition)
        })?;
        let survey = Survey { changed: vec![partition], ..survey };
        let mut plan = Checkpoint::plan(lanes, journal_writer, survey, Vec::new());
        plan.files.retain(|&(id, _)| id == FileId::Snapshot(partition));
        Some(plan).filter(|it| !it.is_done())
    }

    /// The partition whose own file the next step writes.
    pub fn next_partition(&self) -> Option<PartitionId> {
        if let Some(&(FileId::Snapshot(it), _)) = self.files.front() { Some(it) } else { None }
    }

    pub fn late(self, is_late: bool) -> Checkpoint {
        Checkpoint { is_late, ..self }
    }

    pub fn is_repair(&self) -> bool {
        self.is_repair
    }

    /// Whether partitions have moved here that no earlier checkpoint has.
    pub fn saves_arrivals<F: Fs>(&self, journal_writer: &JournalWriter<F>) -> bool {
        journal_writer.manifest_slot() < self.global.gained_at()
    }

    /// If it `can_wait`, it need not outpace the journal.
    pub fn haste<F: Fs>(
        &self,
        journal_writer: &JournalWriter<F>,
        can_wait: bool,
    ) -> io::Result<Haste> {
        // Changing a page that has not been written yet copies it. So the longer a partition takes
        // to write, the closer it comes to taking twice its memory.
        let next = self.files.front().map_or(0, |&(_, bytes)| bytes);
        let is_bulky = next > self.state_bytes / 8;
        let could_pass_limit =
            is_bulky && self.state_bytes + next > journal_writer.tuning.state_limit_bytes;
        // The log also cannot be trimmed until partitions that migrated here have been saved.
        if could_pass_limit || self.saves_arrivals(journal_writer) {
            return Ok(Haste::Utmost);
        }
        if can_wait && !self.is_late && !self.is_repair {
            return Ok(Haste::Yielding);
        }
        // Aim to finish when the next checkpoint is about half due, and before the disk fills.
        let in_time = 2 * journal_writer.snapshot_bytes() / self.journal_bytes.max(1);
        let in_time = if self.is_late { MOST_LEAD } else { in_time };
        let remaining: u64 = self.files.iter().map(|&(_, bytes)| bytes).sum();
        let room = journal_writer.room_bytes()?.max(1);
        // The journal that is written meanwhile stays until the next checkpoint ends, so it may
        // take only half of the room.
        let in_half = (self.state_bytes * 7 / 2).div_ceil(room + journal_writer.journal_bytes());
        // The journal lapses once what is left is less than its room to grow, so each byte of it takes three.
        // The files have about two thirds of the bytes that their contents have in memory. It aims to use half of
        // what is spare, since the pace is set only once for each file, and the load may rise meanwhile.
        let spare =
            room.saturating_sub(room_to_grow(journal_writer.unpacked_journal_bytes())).max(1);
        let in_room = in_half.max((remaining * 4).div_ceil(spare));
        Ok(match in_time.clamp(LEAST_LEAD, MOST_LEAD).max(in_room) {
            lead if lead > MOST_LEAD => Haste::Utmost,
            lead => Haste::Leading(lead),
        })
    }

    pub fn is_done(&self) -> bool {
        self.files.is_empty()
    }

    /// Whether the next file is the manifest, and some of its slots have yet to be saved. The journal takes no
    /// slot that a manifest covers, so an archiver or a peer would never get those.
    pub fn awaits_save<F: Fs>(&self, journal_writer: &JournalWriter<F>) -> bool {
        matches!(self.files.front(), Some((FileId::Manifest, _)))
            && !self.is_stuck
            && journal_writer.has_yet_to_save(self.global.slot())
    }

    /// Writes the next file, or passes over it for lack of room. After that the manifest gives the error of
    /// a full disk.
    pub fn step<S: StateMachine, F: Fs>(
        &mut self,
        lanes: &Lanes<S>,
        journal_writer: &JournalWriter<F>,
        pace: Pace,
    ) -> io::Result<()> {
        match self.files.pop_front() {
            None => Ok(()),
            Some((FileId::Manifest, _)) if self.is_stuck => Err(io::ErrorKind::StorageFull.into()),
            Some((FileId::Manifest, _)) => self.write_manifest(lanes, journal_writer, pace),
            Some(file) => match self.write_if_it_fits(file, lanes, journal_writer, pace) {
                Err(error) if is_out_of_space(&error) => {
                    self.is_stuck = true;
                    Ok(())
                }
                written => written,
            },
        }
    }

    /// A file that cannot fit is not begun, since each try would take the room of an acceptor on the same
    /// disk. A file is seldom larger than its contents in memory, so few need to be measured.
    fn write_if_it_fits<S: StateMachine, F: Fs>(
        &self,
        (id, memory_bytes): (FileId, u64),
        lanes: &Lanes<S>,
        JournalWriter { fs, files, copy_guard, .. }: &JournalWriter<F>,
        pace: Pace,
    ) -> io::Result<()> {
        let fill = |to: &mut dyn Write| match id {
            FileId::Snapshot(only) => write_snapshots(lanes, copy_guard, [only], to),
            _ => {
                let in_range = self.floors.keys().copied().filter(|&it| bundle_of(it) == id);
                let (members, outgrown): (Vec<_>, Vec<_>) =
                    in_range.partition(|&it| files.get(FileId::Snapshot(it)).is_none());
                write_outgrown(&outgrown, to)?;
                write_snapshots(lanes, copy_guard, members, to)
            }
        };
        let (log, old_bytes) = (self.global.log(), files.get(id).map_or(0, |old| old.bytes));
        let free_bytes = fs.free_bytes()?.saturating_add(files.spare_bytes());
        let fits = if self.is_stuck {
            old_bytes > 0
                && !self.holding_newest.contains(&id)
                && files.measure(id, log, fill)? <= free_bytes.min(old_bytes - 1)
        } else {
            memory_bytes + old_bytes <= free_bytes || files.measure(id, log, fill)? <= free_bytes
        };
        if fits { files.write(id, log, pace, fill) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn write_manifest<S: StateMachine, F: Fs>(
        &self,
        lanes: &Lanes<S>,
        journal_writer: &JournalWriter<F>,
        pace: Pace,
    ) -> io::Result<()> {
        let (slot, log, floors) = (self.global.slot(), self.global.log(), self.floors.clone());
        lanes.encode_global(&self.global)?;
        if sum_manifest(&self.global, &floors) != self.manifest_sum {
            alteration::report("a manifest changed while its snapshots were written");
        }
        lanes.check_unaltered()?;
        let manifest = Manifest { slot, log, floors, global: &self.global };
        journal_writer.files.write_manifest(manifest, pace)?;
        tracing::debug!(manifest_slot = %slot, "compacted");
        if self.is_repair {
            journal_writer.spoiled.store(false, Relaxed);
        }
        journal_writer.on_checkpointed(slot, pace)
    }
}

fn sum_manifest(global: &GlobalState, floors: &Floors) -> u64 {
    let mut summing = Summing::new(io::sink());
    summing.write_all(&codec::encode(&(global, floors))).expect("a sink takes everything");
    summing.sum()
}

/// Orders the files: snapshots, then bundles, then the manifest. Snapshots that have shrunk to
/// under half go first, from the smallest up, since they make room for the others. Then the oldest
/// go first, so that a checkpoint interrupted by a restart resumes where it stopped.
fn in_order<F: Fs>(
    files: BTreeMap<FileId, u64>,
    journal_writer: &JournalWriter<F>,
) -> VecDeque<(FileId, u64)> {
    let mut files = Vec::from_iter(files);
    let snapshots = files.partition_point(|(id, _)| matches!(id, FileId::Snapshot(_)));
    files[..snapshots].sort_by_cached_key(|&(id, bytes)| {
        let old = journal_writer.files.get(id);
        let has_shrunk = old.is_some_and(|old| bytes < old.bytes / 2);
        (if has_shrunk { bytes } else { u64::MAX }, old.map(|old| old.slot))
    });
    files.into()
}

/// Writes snapshots and returns the latest of their slots. It holds one clone at a time, which
/// bounds the memory that copy-on-write can take.
fn write_snapshots<S: StateMachine>(
    lanes: &Lanes<S>,
    copy_guard: &CopyGuard,
    partitions: impl IntoIterator<Item = PartitionId>,
    to: &mut dyn Write,
) -> io::Result<Slot> {
    let latest = partitions.into_iter().try_fold(Slot::default(), |latest, partition| {
        let snapshot = lanes.snapshot(partition);
        let _counted = copy_guard.count_clone(snapshot.size_bytes());
        let slot = latest.max(snapshot.slot());
        lanes.write_audited(snapshot, to).map(|()| slot)
    })?;
    lanes.check_sessions().map(|()| latest)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gridlog_kv::Store;
    use gridlog_protocol::NodeId;
    use gridlog_storage::MemFs;

    use super::*;
    use crate::Tuning;
    use crate::checkpoint::checkpointer::Checkpointer;
    use crate::runtime::schedules::log::{membership, setup};

    /// A load would take that floor to show that a snapshot is missing.
    #[test]
    fn a_manifest_that_is_altered_while_it_waits_for_its_snapshots_is_not_written() {
        let test = || {
            let setup = setup(NodeId(0), &Arc::new(membership(1)), Tuning::tiny());
            let Checkpointer { lanes, journal_writer, .. } =
                Checkpointer::<Store, _>::new(MemFs::new(), &setup, false);
            let survey = lanes.survey(Slot(0)).unwrap();
            let mut checkpoint = Checkpoint::plan(&lanes, &journal_writer, survey, Vec::new());
            checkpoint.floors.insert(PartitionId(1), Slot(1));
            assert!(checkpoint.step(&lanes, &journal_writer, &mut |_| Ok(())).is_err());
            assert!(lanes.alteration().is_some() && journal_writer.files.list().is_empty());
        };
        shuttle::check_random(test, 1);
    }
}
