//! Finds the partitions whose snapshots should be rewritten between checkpoints.
//!
//! One thread replays all the commands of a partition, so the busiest partition sets the time of a restart,
//! and of a rebuild from this replica's files. Replay skips the commands that a snapshot includes. A disk
//! with one newer snapshot is like that of an interrupted checkpoint, so it needs no new manifest.

use std::collections::BTreeMap;

use gridlog_protocol::PartitionId;

/// A snapshot is rewritten once its size is at most this many times that of the commands since. That bounds
/// the extra writing.
const SNAPSHOT_BYTES_PER_COMMAND_BYTE: u64 = 2;

#[derive(Default)]
pub(super) struct BusyPartitions {
    /// The size of all the commands that have been counted.
    total_bytes: u64,
    unsaved: BTreeMap<PartitionId, Unsaved>,
}

/// The commands that a partition's snapshot lacks.
struct Unsaved {
    bytes: u64,
    /// What `total_bytes` was before the first of them.
    total_before: u64,
}

impl BusyPartitions {
    pub fn count(&mut self, run_bytes: &[(PartitionId, u64)]) {
        let total_before = self.total_bytes;
        for &(partition, bytes) in run_bytes {
            self.unsaved.entry(partition).or_insert(Unsaved { bytes: 0, total_before }).bytes +=
                bytes;
            self.total_bytes += bytes;
        }
    }

    pub fn on_saved(&mut self, partition: PartitionId) {
        self.unsaved.remove(&partition);
    }

    /// The size of all the commands that have been counted so far.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// A checkpoint has ended, which began at that [`total_bytes`](Self::total_bytes). It has saved the
    /// partitions that share a file too.
    pub fn on_checkpointed(&mut self, total_bytes: u64) {
        self.unsaved.retain(|_, it| it.total_before >= total_bytes);
    }

    /// What the busiest of so many `threads` would have to replay.
    pub fn replay_bytes(&self, threads: usize) -> u64 {
        let sizes = self.unsaved.values().map(|it| it.bytes);
        let share = sizes.clone().sum::<u64>() / threads as u64;
        sizes.fold(share, u64::max)
    }

    /// The busiest partition that has over `least_bytes` to replay, and more than a fair share for one of
    /// so many `threads`. Its count begins again.
    pub fn take_due(
        &mut self,
        least_bytes: u64,
        threads: usize,
        snapshot_bytes: impl Fn(PartitionId) -> u64,
    ) -> Option<PartitionId> {
        let due = self.unsaved.iter().filter(|&(&partition, it)| {
            it.bytes >= least_bytes
                && it.bytes * threads as u64 > self.total_bytes - it.total_before
                && it.bytes * SNAPSHOT_BYTES_PER_COMMAND_BYTE >= snapshot_bytes(partition)
        });
        let (&partition, _) = due.max_by_key(|(_, it)| it.bytes)?;
        self.on_saved(partition);
        Some(partition)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gridlog_kv::{Op, Store, partition_of};
    use gridlog_protocol::{NodeId, Slot};
    use gridlog_storage::MemFs;

    use super::*;
    use crate::checkpoint::checkpointer::Checkpointer;
    use crate::runtime::schedules::log::{Log, membership, setup};
    use crate::{Job, Round, Tuning};

    /// How many files there are a few steps after a partition was busy, and then `job` was done.
    fn files_after(job: Job) -> usize {
        let first = Arc::new(membership(1));
        let tuning = Tuning {
            journal_floor_bytes: 1 << 20,
            busy_partition_bytes: 128 << 10,
            ..Tuning::tiny()
        };
        let setup = setup(NodeId(0), &first, tuning);
        let mut checkpointer = Checkpointer::<Store, _>::new(MemFs::new(), &setup, false);
        let mut log = Log::new(&first);
        (0..40).for_each(|turn| log.write(Op::Put { key: b"busy", value: &[turn; 4000] }));
        let round = Round { slots: (1..).map(Slot).zip(log.values).collect(), ..Round::default() };
        for job in [Job::Load, Job::Run(Arc::new(round)), job] {
            checkpointer.run(job).unwrap();
        }
        (0..4).for_each(|_| _ = checkpointer.checkpoint(&mut |_, _| Ok(())).unwrap());
        checkpointer.journal_writer.files.list().len()
    }

    #[test]
    fn a_busy_partition_is_not_saved_to_a_disk_that_has_been_wiped() {
        shuttle::check_random(|| assert_eq!(files_after(Job::ReadVerdict), 1), 1);
        shuttle::check_random(|| assert_eq!(files_after(Job::Wipe), 0), 1);
    }

    /// An import begins `lead` slots before its partition is saved, and fills the journal during that save.
    fn import_outruns_a_save(lead: usize) {
        let first = Arc::new(membership(1));
        let tuning = Tuning {
            journal_floor_bytes: 1 << 20,
            busy_partition_bytes: 16 << 10,
            ..Tuning::tiny()
        };
        let (fs, setup) = (MemFs::new(), setup(NodeId(0), &first, tuning));
        fs.set_capacity(Some(1 << 20));
        let mut checkpointer = Checkpointer::<Store, _>::new(fs, &setup, false);
        checkpointer.run(Job::Load).unwrap();
        let (lanes, disk) = (checkpointer.lanes.clone(), checkpointer.journal_writer.clone());
        let mut log = Log::new(&first);
        let keys = (0..).map(u64::to_le_bytes).filter(|it| partition_of(it) == PartitionId(0));
        keys.take(64).for_each(|key| log.write(Op::Put { key: &key, value: &[1; 10_000] }));
        let mut slots = (1..).map(Slot).zip(log.values);
        let mut import_one = || {
            let round = Round { slots: vec![slots.next().unwrap()], ..Round::default() };
            disk.offer(&round.slots, &lanes.run_all(&round).state_hashes);
            disk.save().unwrap();
        };
        (0..lead).for_each(|_| import_one());
        for _ in 0..20 {
            let is_first_file = disk.files.list().is_empty();
            let pace = &mut |_, _| {
                while is_first_file && !disk.has_lapsed() {
                    import_one();
                }
                Ok(())
            };
            checkpointer.checkpoint(pace).unwrap();
        }
        assert!(disk.has_lapsed(), "the import must fill the journal");
        assert!(!disk.save().unwrap().unwrap().lapsed, "no checkpoint fits, with a lead of {lead}");
    }

    #[test]
    fn a_checkpoint_fits_after_a_busy_partition_has_grown_and_freed_no_journal() {
        for lead in [5, 10, 15, 20, 25, 30] {
            shuttle::check_random(move || import_outruns_a_save(lead), 1);
        }
    }

    #[test]
    fn a_replay_counts_only_what_no_snapshot_has() {
        let mut busy = BusyPartitions::default();
        busy.count(&[(PartitionId(0), 900), (PartitionId(1), 200), (PartitionId(2), 100)]);
        assert_eq!([1, 4].map(|threads| busy.replay_bytes(threads)), [1200, 900]);
        let began = busy.total_bytes();
        busy.on_saved(PartitionId(0));
        busy.count(&[(PartitionId(0), 50)]);
        assert_eq!(busy.replay_bytes(1), 350);
        busy.on_checkpointed(began);
        assert_eq!(busy.replay_bytes(1), 50);
    }

    fn due_among(run_bytes: &[u64], snapshot_bytes: u64) -> Option<PartitionId> {
        let mut busy = BusyPartitions::default();
        busy.count(&Vec::from_iter((0..).map(PartitionId).zip(run_bytes.iter().copied())));
        busy.take_due(100, 4, |_| snapshot_bytes)
    }

    #[test]
    fn a_snapshot_is_due_only_if_that_shortens_a_replay_and_is_worth_the_writing() {
        assert_eq!(due_among(&[100, 100, 500, 100], 1000), Some(PartitionId(2)));
        assert_eq!(due_among(&[100, 100, 500, 100], 1001), None);
        assert_eq!(due_among(&[500, 500, 500, 500], 1000), None);
        assert_eq!(due_among(&[99], 0), None);
    }
}
