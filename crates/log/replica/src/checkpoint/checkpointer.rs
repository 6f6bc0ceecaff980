//! The checkpointer does every job that replaces checkpoint files: checkpoints, loads, wipes and
//! state transfers. Because they have a single owner, those jobs never overlap.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use gridlog_execution::{GlobalState, Summing};
use gridlog_protocol::wire::catch_up::{FileId, FileInfo};
use gridlog_protocol::{PartitionId, ShardId, Slot, StateMachine, Ticket, codec};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{
    Files, Floors, Incoming, Manifest, Pace, Stride, Verdict, is_damage, may_pass, room_to_grow,
    spool, state_hash,
};
use gridlog_storage::fs::is_out_of_space;

use super::auditor::Auditor;
use super::busy_partitions::BusyPartitions;
use super::journal_writer::{JournalWriter, Need};
use super::load::Loader;
use super::plan::{Checkpoint, Haste};
use super::preload::Preloader;
use super::scrubber::Scrubber;
use crate::Setup;
use crate::job::{Damage, Event, Job, Unstored};
use crate::lanes::{Lanes, MOST_REPLAY_LANES};
use crate::migration::release_memory::Release;
use crate::migration::{Report, Task};

/// At most one of `checkpoint` and `incoming` makes progress: a state transfer cancels the
/// checkpoint and closes the journal, and no checkpoint starts until a load reopens it.
pub(crate) struct Checkpointer<S, F: Fs> {
    pub lanes: Arc<Lanes<S>>,
    pub journal_writer: Arc<JournalWriter<F>>,
    shard: ShardId,
    genesis: GlobalState,
    parallel: bool,
    /// See [`Loader::load`]. They are kept until a checkpoint has written them all.
    outdated: Vec<PartitionId>,
    checkpoint: Option<Checkpoint>,
    /// How many bytes the busiest thread of a load would replay, of the commands applied since the
    /// last checkpoint began.
    replay_bytes: u64,
    /// The same measure for the commands that the last checkpoint was started to cover.
    earlier_replay_bytes: u64,
    /// The slot at which the last load ended, until a step has seen a later one or begun a checkpoint.
    loaded: Option<Slot>,
    busy: BusyPartitions,
    /// What `busy` had counted when the last checkpoint began.
    counted_at_start: u64,
    /// The last step saved a busy partition, so the next is the checkpoint's.
    has_saved_busy: bool,
    /// What [`Saved::migration_bytes`](crate::Saved::migration_bytes) was when the last checkpoint ended, and
    /// what the present one has written.
    migration_bytes: (u64, u64),
    incoming: Option<(Ticket, Incoming<F>)>,
    preloader: Preloader<S>,
    pub release: Release,
    scrubber: Scrubber,
    auditor: Auditor,
    /// The role has been told of [`Lanes::alteration`].
    has_raised_alarm: bool,
    /// No load has begun in this process yet.
    is_new: bool,
}

/// The result of a call to [`Checkpointer::checkpoint`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Idle,
    Wrote,
    /// Only the manifest is left, and it waits for the journal's next save.
    AwaitsSave,
    DiskFull,
}

impl<S: StateMachine, F: Fs> Checkpointer<S, F> {
    pub fn new(fs: F, setup: &Setup, parallel: bool) -> Self {
        Checkpointer::with_files(fs.clone(), Files::new(fs, setup.owner()), setup, parallel)
    }

    pub fn with_files(fs: F, files: Files<F>, setup: &Setup, parallel: bool) -> Self {
        Checkpointer {
            lanes: Arc::new(Lanes::new(setup)),
            journal_writer: Arc::new(JournalWriter::new(fs, files, setup)),
            shard: setup.shard,
            genesis: GlobalState::genesis(&setup.first),
            parallel,
            outdated: Vec::new(),
            checkpoint: None,
            replay_bytes: 0,
            earlier_replay_bytes: 0,
            loaded: None,
            busy: BusyPartitions::default(),
            counted_at_start: 0,
            has_saved_busy: false,
            migration_bytes: (0, 0),
            incoming: None,
            preloader: Preloader::new(),
            release: Release::default(),
            scrubber: Scrubber::default(),
            auditor: Auditor::default(),
            has_raised_alarm: false,
            is_new: true,
        }
    }

    /// Does any job on the calling thread.
    pub fn run(&mut self, job: Job) -> io::Result<Option<Event>> {
        Ok(Some(match job {
            Job::Unload => self.unload()?,
            Job::Load => self.load()?,
            Job::Run(round) => {
                let outcome = self.lanes.run_all(&round);
                self.journal_writer.offer(&round.slots, &outcome.state_hashes);
                Event::Ran(outcome)
            }
            Job::Wipe => return self.wipe().map(|()| None),
            Job::WipeSnapshots => {
                self.stop();
                return self.journal_writer.files.wipe_snapshots().map(|()| None);
            }
            Job::Plan { attempt, files, placed_at, floors } => {
                self.plan(attempt, files, placed_at, &floors)?
            }
            Job::Store { attempt, bytes } => self.store(attempt, &bytes)?,
            Job::Answer { to, ticket, question } => {
                Event::Answered { to, ticket, answer: self.journal_writer.answer(question)? }
            }
            Job::Migration(task) => return Ok(self.handle(task)?.map(Event::Migration)),
            Job::Spool(job) => return job.run(&self.journal_writer),
            Job::Audit => {
                let JournalWriter { copy_guard, tuning, .. } = &*self.journal_writer;
                _ = Auditor::audit_all(&self.lanes, copy_guard, tuning, self.parallel);
                Event::Audited(self.lanes.alteration())
            }
            Job::ReadVerdict => Event::Verdict(Verdict::read(&self.journal_writer.fs)?),
            Job::WriteVerdict(verdict) => {
                return verdict.write(&self.journal_writer.fs).map(|()| None);
            }
            Job::KeepJournalFor(readers) => {
                *self.journal_writer.readers.lock() = readers;
                return Ok(None);
            }
            Job::Hold(hold) => {
                *self.journal_writer.hold.lock() = hold;
                return Ok(None);
            }
        }))
    }

    /// Reports an alteration that a job or a step has come upon, once.
    pub fn take_alarm(&mut self) -> Option<Event> {
        let fault = self.lanes.alteration()?;
        (!std::mem::replace(&mut self.has_raised_alarm, true)).then_some(Event::Altered(fault))
    }

    fn handle(&mut self, task: Task) -> io::Result<Option<Report>> {
        if matches!(task, Task::Export { .. } | Task::Import(_)) {
            self.release.schedule();
        }
        Ok(Some(match task {
            Task::Review => Report::Needs(self.lanes.needs(self.shard)),
            Task::Export { id, wanted } => Report::Exported {
                id,
                chunk: self.lanes.export(wanted, &self.journal_writer.tuning)?,
            },
            Task::Import(chunk) => match self.lanes.import(&chunk) {
                Ok(()) => Report::Imported,
                Err(error) => Report::Undecodable(error.to_string()),
            },
            Task::TestMemory => {
                self.release.schedule();
                Report::Tested(self.lanes.test(&self.journal_writer.tuning).err())
            }
            Task::StartFrom(chunk) => return self.start_from(&chunk).map(|()| None),
            Task::Weigh => {
                let weights = self.lanes.weigh();
                let heavy_bytes: u64 = weights.heaviest.iter().map(|(_, it)| it.bytes).sum();
                self.release.on_weighed(heavy_bytes + weights.rest.bytes);
                Report::Weighed(weights)
            }
        }))
    }

    /// Replaces everything on disk with a manifest of the global state in `chunk`. If the disk is
    /// full it is left empty, and if the chunk does not decode it is left alone. The replica then
    /// asks again.
    fn start_from(&mut self, chunk: &[u8]) -> io::Result<()> {
        let Some(Ok(global)) = Summing::unseal(chunk).map(codec::decode::<GlobalState>) else {
            tracing::warn!("the global state that another replica sent cannot be decoded");
            return Ok(());
        };
        self.wipe()?;
        let (slot, log, floors) = (global.slot(), global.log(), Floors::new());
        let manifest = Manifest { slot, log, floors, global };
        match self.journal_writer.files.write_manifest(manifest, &mut |_| Ok(())) {
            Err(error) if is_out_of_space(&error) => Ok(()),
            other => other,
        }
    }

    fn unload(&mut self) -> io::Result<Event> {
        self.stop();
        // A command that changed an altered entry has spoiled the hash, and a replay will not.
        if self.lanes.alteration().is_some() {
            state_hash::forget(&self.journal_writer.fs)?;
        }
        self.lanes.reset(&self.genesis);
        (self.auditor, self.has_raised_alarm) = Default::default();
        Ok(Event::Unloaded)
    }

    fn load(&mut self) -> io::Result<Event> {
        self.stop();
        let parsed = self.preloader.take(&self.journal_writer);
        let logs = self.journal_writer.files.check_headers()?;
        if std::mem::take(&mut self.is_new) {
            spool::clear(&self.journal_writer.fs)?;
        }
        let Checkpointer { lanes, journal_writer, genesis, .. } = &*self;
        let parallel = self.parallel;
        match (Loader { lanes, journal_writer, genesis, logs: &logs, parallel }).load(parsed) {
            Ok((loaded, outdated)) => {
                tracing::info!(slot = %loaded.slot, "loaded the checkpoint");
                Verdict::reserve(&journal_writer.fs)?;
                // Replay skipped the commands that snapshots already included, but the next load
                // must still read the whole journal.
                let share =
                    journal_writer.journal_bytes() / journal_writer.tuning.load_threads as u64;
                self.replay_bytes = share.max(self.take_replay_bytes());
                (self.outdated, self.loaded) = (outdated, Some(loaded.slot));
                Ok(Event::Loaded(loaded))
            }
            Err(error) if is_damage(&error) => {
                let (why, met_unreadable) = (error.to_string(), may_pass(&error));
                Ok(Event::Damaged(Damage { why, logs, met_unreadable }))
            }
            Err(error) => Err(error),
        }
    }

    fn wipe(&mut self) -> io::Result<()> {
        self.stop();
        self.journal_writer.files.wipe()
    }

    fn plan(
        &mut self,
        attempt: Ticket,
        files: Vec<FileInfo>,
        placed_at: Slot,
        floors: &Floors,
    ) -> io::Result<Event> {
        let earlier = self.incoming.take();
        self.stop();
        // If our manifest is from an earlier placement, it needs partitions that the peer's bundles
        // may lack. Replacing files one at a time would then leave an incomplete checkpoint.
        if self
            .journal_writer
            .files
            .get(FileId::Manifest)
            .is_some_and(|manifest| manifest.slot < placed_at)
        {
            self.wipe()?;
        }
        self.journal_writer.files.set_recycling(false, &mut |_| Ok(()))?;
        match self.journal_writer.files.lower_floors_for(&files, floors) {
            Err(error) if is_out_of_space(&error) => {
                return Ok(Event::Stored { attempt, result: Err(Unstored::DiskFull) });
            }
            Err(error) if is_damage(&error) => self.journal_writer.files.wipe_snapshots()?,
            other => other?,
        }
        let mut incoming = self.journal_writer.files.expect(files);
        self.journal_writer.files.resume(&mut incoming, earlier.map(|(_, it)| it))?;
        let (files, offset) = (incoming.files(), incoming.offset());
        self.incoming = Some((attempt, incoming));
        Ok(Event::Planned { attempt, files, offset })
    }

    fn store(&mut self, attempt: Ticket, bytes: &[u8]) -> io::Result<Event> {
        let result = match self.incoming.as_mut().filter(|(planned, _)| *planned == attempt) {
            None => Err(Unstored::Spoiled),
            Some((_, incoming)) => match self.journal_writer.files.receive(incoming, bytes) {
                Ok(Some(file)) if self.parallel => {
                    self.preloader.on_stored(file, &self.journal_writer);
                    Ok(())
                }
                Ok(_) => Ok(()),
                Err(error) if is_damage(&error) => Err(Unstored::Spoiled),
                Err(error) if is_out_of_space(&error) => Err(Unstored::DiskFull),
                Err(error) => return Err(error),
            },
        };
        Ok(Event::Stored { attempt, result })
    }

    /// Writes one file of a checkpoint, if one is under way or due. Otherwise it checks a little of
    /// the memory and of the disk.
    pub fn checkpoint(
        &mut self,
        pace: &mut dyn FnMut(u64, Haste) -> io::Result<()>,
    ) -> io::Result<Step> {
        if self.lanes.alteration().is_some() {
            return Ok(Step::Idle);
        }
        if self.lanes.free_departed() {
            self.release.schedule();
        }
        let has_room = self.journal_writer.has_room_for_spares()?;
        self.journal_writer
            .files
            .set_recycling(has_room, &mut |bytes| pace(bytes, Haste::Leading(0)))?;
        self.journal_writer.fit_retained(false, &mut |_| pace(0, Haste::Utmost))?;
        self.has_saved_busy = !self.has_saved_busy && self.save_busy_partition(pace)?;
        if self.has_saved_busy {
            return Ok(Step::Wrote);
        }
        let Some(mut checkpoint) = self.take_due_checkpoint()? else {
            return self.scrub().map(|()| Step::Idle);
        };
        if checkpoint.awaits_save(&self.journal_writer) {
            self.checkpoint = Some(checkpoint);
            return Ok(Step::AwaitsSave);
        }
        let haste = match self.is_overdue() {
            true => Haste::Utmost,
            false => checkpoint.haste(&self.journal_writer, self.can_wait()?)?,
        };
        let stride = if haste == Haste::Utmost { Stride::LONG } else { Stride::SHORT };
        self.journal_writer.files.set_stride(stride);
        let is_for_move = checkpoint.saves_arrivals(&self.journal_writer);
        let pace: Pace = &mut |bytes| {
            if is_for_move {
                let (before, written) = &mut self.migration_bytes;
                *written += bytes;
                self.journal_writer.migration_bytes.fetch_max(*before + *written, Relaxed);
            }
            // A gap in the journal blocks trimming of the log, and may open while a file is
            // written.
            pace(bytes, if self.journal_writer.has_lapsed() { Haste::Utmost } else { haste })
        };
        checkpoint.next_partition().into_iter().for_each(|it| self.busy.on_saved(it));
        match checkpoint.step(&self.lanes, &self.journal_writer, pace) {
            Ok(()) if checkpoint.is_done() => {
                self.outdated.clear();
                self.migration_bytes.0 = self.journal_writer.migration_bytes.load(Relaxed);
                self.busy.on_checkpointed(self.counted_at_start);
            }
            Ok(()) => self.checkpoint = Some(checkpoint),
            Err(_) if self.lanes.alteration().is_some() => return Ok(Step::Idle),
            // The next step plans afresh, since a partition may shrink or leave meanwhile, and
            // writing that one first makes room.
            Err(error) if is_out_of_space(&error) => {
                self.replay_bytes += std::mem::take(&mut self.earlier_replay_bytes);
                self.journal_writer.fit_retained(true, pace)?;
                return self.scrub().map(|()| Step::DiskFull);
            }
            Err(error) => return Err(error),
        }
        Ok(Step::Wrote)
    }

    /// See [`JournalWriter::replay_in_floors`]. Unlike the rule for when a checkpoint is due, it allows for
    /// all the cores, and for the snapshots that a checkpoint has written so far.
    fn replay_in_floors(&self) -> u64 {
        let cores = self.journal_writer.tuning.load_cores.min(MOST_REPLAY_LANES);
        let threads = self.lanes.load_threads().max(cores);
        self.journal_writer.replay_in_floors(self.busy.replay_bytes(threads))
    }

    /// Whether a restart would be quick even without this checkpoint. Under a heavy load, a small shard's
    /// checkpoints would otherwise write more than its votes do, and the votes would wait behind them.
    fn can_wait(&self) -> io::Result<bool> {
        let reshuffled_at = self.lanes.lock(0).global().reshuffled_at();
        Ok(self.replay_in_floors() == 0 && self.journal_writer.can_wait(reshuffled_at)?)
    }

    /// Whether no slot has been applied since the load. The log may then be gone for good, and a backup from
    /// replicas needs a slot that all shards have. Files cannot be wound back to it, so none is written that
    /// would only shorten a restart.
    fn is_as_loaded(&self) -> bool {
        self.loaded == Some(self.lanes.lock(0).global().slot())
    }

    fn is_overdue(&self) -> bool {
        self.journal_writer.is_overdue(self.earlier_replay_bytes + self.replay_bytes)
            && self.replay_in_floors() >= 2
    }

    /// Estimates how many bytes of the commands run since the last call the busiest thread of a
    /// load would replay. One partition's commands cannot be split between threads.
    fn take_replay_bytes(&mut self) -> u64 {
        let run_bytes = self.lanes.take_run_bytes();
        self.busy.count(&run_bytes);
        let sizes = run_bytes.iter().map(|&(_, bytes)| bytes);
        let share = sizes.clone().sum::<u64>() / self.journal_writer.tuning.load_threads as u64;
        sizes.fold(share, u64::max)
    }

    /// Returns whether it wrote a snapshot. That frees no journal, so it gives way to all that is pressing.
    fn save_busy_partition(
        &mut self,
        pace: &mut dyn FnMut(u64, Haste) -> io::Result<()>,
    ) -> io::Result<bool> {
        let (lanes, writer) = (&*self.lanes, &*self.journal_writer);
        // The lanes' state does not belong on a disk that has been wiped, or is taking a peer's files.
        if writer.are_snapshots_held() || writer.durable_unless_damaged().is_none() {
            return Ok(false);
        }
        if self.is_as_loaded() {
            return Ok(false);
        }
        // A checkpoint that is under way will soon reach the partition, and shares its pace with this.
        let least_bytes = match self.checkpoint.is_some() && self.can_wait()? {
            true => writer.tuning.busy_partition_bytes.max(writer.tuning.journal_floor_bytes / 2),
            false => writer.tuning.busy_partition_bytes,
        };
        let is_overdue = self.is_overdue();
        let file_bytes = |it| writer.files.get(FileId::Snapshot(it)).map_or(0, |file| file.bytes);
        let Some(partition) = self.busy.take_due(least_bytes, lanes.load_threads(), file_bytes)
        else {
            return Ok(false);
        };
        let is_pressed = writer.has_lapsed()
            || is_overdue && self.checkpoint.is_some()
            || writer.room_bytes()? < 2 * room_to_grow(writer.unpacked_journal_bytes());
        let plan = (!is_pressed).then(|| Checkpoint::of_partition(lanes, writer, partition));
        let Some(mut plan) = plan.flatten() else { return Ok(false) };
        writer.files.set_stride(Stride::SHORT);
        let haste = || if writer.has_lapsed() { Haste::Utmost } else { Haste::Leading(0) };
        match plan.step(lanes, writer, &mut |bytes| pace(bytes, haste())) {
            Err(_) if lanes.alteration().is_some() => Ok(true),
            written => written.map(|()| true),
        }
    }

    fn scrub(&mut self) -> io::Result<()> {
        let JournalWriter { copy_guard, tuning, .. } = &*self.journal_writer;
        _ = self.auditor.step(&self.lanes, copy_guard, tuning);
        self.scrubber.step(&self.journal_writer)
    }

    /// Returns the checkpoint under way or starts one, unless none is needed or it must wait.
    fn take_due_checkpoint(&mut self) -> io::Result<Option<Checkpoint>> {
        let reshuffled_at = self.lanes.lock(0).global().reshuffled_at();
        self.replay_bytes += self.take_replay_bytes();
        let need = self.journal_writer.need(reshuffled_at, self.replay_bytes)?;
        if matches!(need, Need::None | Need::Routine) && self.is_as_loaded() {
            return Ok(None);
        }
        let is_late = self.loaded.take().is_some();
        // Continuing would replace files that a peer is copying.
        let may_wait = need == Need::None && self.journal_writer.are_snapshots_held();
        if may_wait && !self.checkpoint.as_ref().is_some_and(Checkpoint::is_repair) {
            return Ok(None);
        }
        Ok(match self.checkpoint.take() {
            None if need != Need::None => {
                self.start_checkpoint().map(|checkpoint| checkpoint.late(is_late))
            }
            under_way => under_way,
        })
    }

    fn start_checkpoint(&mut self) -> Option<Checkpoint> {
        let (lanes, journal_writer) = (&*self.lanes, &*self.journal_writer);
        let survey = lanes.survey(journal_writer.manifest_slot())?;
        self.earlier_replay_bytes = std::mem::take(&mut self.replay_bytes);
        (self.counted_at_start, self.migration_bytes.1) = (self.busy.total_bytes(), 0);
        if !journal_writer.spoiled.load(Relaxed) {
            return Some(Checkpoint::plan(lanes, journal_writer, survey, self.outdated.clone()));
        }
        Some(Checkpoint::repair(lanes, journal_writer, survey, self.outdated.clone()))
    }

    fn stop(&mut self) {
        self.preloader.settle(&self.journal_writer);
        self.journal_writer.close();
        self.checkpoint = None;
        self.replay_bytes = 0;
        self.busy = BusyPartitions::default();
        self.incoming = None;
        self.scrubber = Scrubber::default();
    }
}
