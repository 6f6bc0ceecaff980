//! Everything that replaces checkpoint files. Having one owner is what keeps those jobs apart.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use gridlog_execution::CommonState;
use gridlog_protocol::wire::catch_up::{FileId, FileInfo};
use gridlog_protocol::{PartitionId, ShardId, Slot, StateMachine, Ticket, codec};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Incoming, Pace, Stride, is_damage};
use gridlog_storage::fs::is_out_of_space;

use super::journal_writer::{Need, Scribe};
use super::load::Loader;
use super::plan::{Compaction, Haste};
use crate::Setup;
use crate::job::{Event, Job, Unstored};
use crate::lanes::Lanes;
use crate::migration::release_memory::Release;
use crate::migration::{Report, Task};

pub(crate) struct Keeper<S, F: Fs> {
    pub lanes: Arc<Lanes<S>>,
    pub scribe: Arc<Scribe<F>>,
    shard: ShardId,
    genesis: CommonState,
    parallel: bool,
    /// See [`Loader::load`].
    outdated: Vec<PartitionId>,
    compaction: Option<Compaction>,
    /// What the busiest thread of a load would replay, of all since the last compaction began.
    replay_bytes: u64,
    /// The same, of what that compaction was begun for.
    earlier_replay_bytes: u64,
    /// Nothing has asked whether a compaction is due since the last load.
    is_fresh: bool,
    incoming: Option<(Ticket, Incoming<F>)>,
    release: Release,
}

/// What came of a call to [`Keeper::compact`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Idle,
    Wrote,
    DiskFull,
}

impl<S: StateMachine, F: Fs> Keeper<S, F> {
    pub fn new(fs: F, setup: &Setup, parallel: bool) -> Self {
        Keeper {
            lanes: Arc::new(Lanes::new(setup)),
            scribe: Arc::new(Scribe::new(fs, setup.tuning)),
            shard: setup.shard,
            genesis: CommonState::genesis(&setup.first),
            parallel,
            outdated: Vec::new(),
            compaction: None,
            replay_bytes: 0,
            earlier_replay_bytes: 0,
            is_fresh: false,
            incoming: None,
            release: Release::default(),
        }
    }

    /// Does any job on the calling thread.
    pub fn run(&mut self, job: Job) -> io::Result<Option<Event>> {
        Ok(Some(match job {
            Job::Load => self.load()?,
            Job::Run(round) => {
                let outcome = self.lanes.run_all(&round);
                self.scribe.offer(&round.slots, &outcome.marks);
                Event::Ran(outcome)
            }
            Job::Wipe => return self.wipe().map(|()| None),
            Job::WipeImages => {
                self.stop();
                return self.scribe.files.wipe_images().map(|()| None);
            }
            Job::Plan { attempt, files, placed_at } => self.plan(attempt, files, placed_at)?,
            Job::Store { attempt, bytes } => self.store(attempt, &bytes)?,
            Job::Answer { to, ticket, question } => {
                Event::Answered { to, ticket, answer: self.scribe.answer(question)? }
            }
            Job::Freight(task) => return Ok(self.handle(task)?.map(Event::Freight)),
            Job::Hold(hold) => {
                *self.scribe.hold.lock() = hold;
                return Ok(None);
            }
        }))
    }

    fn handle(&mut self, task: Task) -> io::Result<Option<Report>> {
        if matches!(task, Task::Pack { .. } | Task::Unpack(_)) {
            self.release.schedule();
        }
        Ok(Some(match task {
            Task::Review => Report::Needs(self.lanes.needs(self.shard)),
            Task::Pack { id, wanted } => {
                Report::Packed { id, parcel: self.lanes.pack(wanted, &self.scribe.tuning)? }
            }
            Task::Unpack(parcel) => self.lanes.unpack(&parcel).map(|()| Report::Unpacked)?,
            Task::StartFrom(parcel) => return self.start_from(&parcel).map(|()| None),
            Task::Weigh => self.lanes.weigh(),
        }))
    }

    /// On a full disk it leaves nothing, and the replica asks again.
    fn start_from(&mut self, parcel: &[u8]) -> io::Result<()> {
        let common: CommonState = codec::decode(parcel).map_err(io::Error::other)?;
        self.wipe()?;
        match self.scribe.files.write_base(common.slot(), &common, &mut |_| Ok(())) {
            Err(error) if is_out_of_space(&error) => Ok(()),
            other => other,
        }
    }

    fn load(&mut self) -> io::Result<Event> {
        self.stop();
        let Keeper { lanes, scribe, genesis, .. } = &*self;
        match (Loader { lanes, scribe, genesis, parallel: self.parallel }).load() {
            Ok((loaded, outdated)) => {
                tracing::info!(slot = %loaded.slot, "loaded the checkpoint");
                // What images already had was not run, but the next load must read it all again.
                let share = scribe.journal_bytes() / scribe.tuning.load_threads as u64;
                self.replay_bytes = share.max(lanes.take_replay_bytes());
                (self.outdated, self.is_fresh) = (outdated, true);
                Ok(Event::Loaded(loaded))
            }
            Err(error) if is_damage(&error) => Ok(Event::Damaged(error.to_string())),
            Err(error) => Err(error),
        }
    }

    fn wipe(&mut self) -> io::Result<()> {
        self.stop();
        self.scribe.files.wipe()
    }

    fn plan(
        &mut self,
        attempt: Ticket,
        files: Vec<FileInfo>,
        placed_at: Slot,
    ) -> io::Result<Event> {
        self.stop();
        // The peer's packs need not have the partitions that a base of another placement rests on.
        if self.scribe.files.get(FileId::Base).is_some_and(|base| base.slot < placed_at) {
            self.wipe()?;
        }
        self.scribe.files.set_recycling(false, &mut |_| Ok(()))?;
        let incoming = self.scribe.files.expect(files);
        let files = incoming.files();
        self.incoming = Some((attempt, incoming));
        Ok(Event::Planned { attempt, files })
    }

    fn store(&mut self, attempt: Ticket, bytes: &[u8]) -> io::Result<Event> {
        let result = match self.incoming.as_mut().filter(|(planned, _)| *planned == attempt) {
            None => Err(Unstored::Spoiled),
            Some((_, incoming)) => match self.scribe.files.receive(incoming, bytes) {
                Ok(()) => Ok(()),
                Err(error) if is_damage(&error) => Err(Unstored::Spoiled),
                Err(error) if is_out_of_space(&error) => Err(Unstored::DiskFull),
                Err(error) => return Err(error),
            },
        };
        Ok(Event::Stored { attempt, result })
    }

    /// Writes one file of a compaction, if one is under way or due.
    pub fn compact(
        &mut self,
        pace: &mut dyn FnMut(u64, Haste) -> io::Result<()>,
    ) -> io::Result<Step> {
        if self.lanes.free_departed() {
            self.release.schedule();
        }
        if self.parallel {
            self.release.tick();
        }
        let has_room = self.scribe.has_room_for_spares()?;
        self.scribe.files.set_recycling(has_room, &mut |bytes| pace(bytes, Haste::Leading(0)))?;
        let Some(mut compaction) = self.take_due_compaction()? else { return Ok(Step::Idle) };
        let haste = match self.scribe.is_overdue(self.earlier_replay_bytes + self.replay_bytes) {
            true => Haste::Utmost,
            false => compaction.haste(&self.scribe)?,
        };
        let stride = if haste == Haste::Utmost { Stride::LONG } else { Stride::SHORT };
        self.scribe.files.set_stride(stride);
        let pace: Pace = &mut |bytes| {
            // The log is not trimmed past a lapse, which may come in the middle of a long file.
            pace(bytes, if self.scribe.has_lapsed() { Haste::Utmost } else { haste })
        };
        let step = match compaction.step(&self.lanes, &self.scribe, pace) {
            Ok(()) => Step::Wrote,
            Err(error) if is_out_of_space(&error) => Step::DiskFull,
            Err(error) => return Err(error),
        };
        self.compaction = Some(compaction).filter(|compaction| !compaction.is_done());
        Ok(step)
    }

    /// The compaction under way or a new one, unless none is needed or it should wait.
    fn take_due_compaction(&mut self) -> io::Result<Option<Compaction>> {
        let reshuffled_at = self.lanes.lock(0).common().reshuffled_at();
        self.replay_bytes += self.lanes.take_replay_bytes();
        let need = self.scribe.need(reshuffled_at, self.replay_bytes)?;
        let is_late = std::mem::take(&mut self.is_fresh);
        // Going on would replace the files that a peer is copying.
        let may_wait = need == Need::None && self.scribe.are_images_held();
        if may_wait && !self.compaction.as_ref().is_some_and(Compaction::is_repair) {
            return Ok(None);
        }
        Ok(match self.compaction.take() {
            None if need != Need::None => {
                self.start_compaction().map(|compaction| compaction.late(is_late))
            }
            under_way => under_way,
        })
    }

    fn start_compaction(&mut self) -> Option<Compaction> {
        let (lanes, scribe) = (&*self.lanes, &*self.scribe);
        let survey = lanes.survey(scribe.base())?;
        self.earlier_replay_bytes = std::mem::take(&mut self.replay_bytes);
        let outdated = std::mem::take(&mut self.outdated);
        if !scribe.spoiled.swap(false, Relaxed) {
            return Some(Compaction::plan(lanes, scribe, survey, outdated));
        }
        Some(Compaction::repair(lanes, scribe, survey))
    }

    fn stop(&mut self) {
        self.scribe.close();
        self.compaction = None;
        self.replay_bytes = 0;
        self.incoming = None;
    }
}
