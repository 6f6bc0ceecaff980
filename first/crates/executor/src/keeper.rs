//! Everything that replaces checkpoint files. Having one owner is what keeps those jobs apart.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use gridlog_execution::CommonState;
use gridlog_protocol::replica::{Event, FileInfo, Job, Unstored};
use gridlog_protocol::{PartitionId, StateMachine, Ticket};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Incoming, Pace, is_damage};
use gridlog_storage::fs::is_out_of_space;

use crate::Setup;
use crate::compaction::Compaction;
use crate::lanes::Lanes;
use crate::load::Loader;
use crate::scribe::{Need, Scribe};

pub(crate) struct Keeper<S, F: Fs> {
    pub lanes: Arc<Lanes<S>>,
    pub scribe: Arc<Scribe<F>>,
    genesis: CommonState,
    parallel: bool,
    /// See [`Loader::load`].
    outdated: Vec<PartitionId>,
    compaction: Option<Compaction>,
    incoming: Option<(Ticket, Incoming<F>)>,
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
            genesis: CommonState::genesis(&setup.first),
            parallel,
            outdated: Vec::new(),
            compaction: None,
            incoming: None,
        }
    }

    /// Does any job on the calling thread.
    pub fn run(&mut self, job: Job) -> io::Result<Option<Event>> {
        Ok(Some(match job {
            Job::Load => self.load()?,
            Job::Run(round) => {
                let outcome = self.lanes.run_all(&round);
                self.scribe.offer(&round.slots);
                Event::Ran(outcome)
            }
            Job::Wipe => return self.wipe().map(|()| None),
            Job::Plan { attempt, files } => self.plan(attempt, files),
            Job::Store { attempt, bytes } => self.store(attempt, &bytes)?,
            Job::Answer { to, ticket, question } => {
                Event::Answered { to, ticket, answer: self.scribe.answer(question)? }
            }
            Job::Hold(held) => {
                self.scribe.held.store(held, Relaxed);
                return Ok(None);
            }
        }))
    }

    fn load(&mut self) -> io::Result<Event> {
        self.stop();
        let Keeper { lanes, scribe, genesis, .. } = &*self;
        match (Loader { lanes, scribe, genesis, parallel: self.parallel }).load() {
            Ok((loaded, outdated)) => {
                tracing::info!(slot = %loaded.slot, "loaded the checkpoint");
                self.outdated = outdated;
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

    fn plan(&mut self, attempt: Ticket, files: Vec<FileInfo>) -> Event {
        self.stop();
        let incoming = self.scribe.files.expect(files);
        let files = incoming.files();
        self.incoming = Some((attempt, incoming));
        Event::Planned { attempt, files }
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
        pace: &mut dyn FnMut(u64, Need) -> io::Result<()>,
    ) -> io::Result<Step> {
        let need = self.scribe.need()?;
        // Going on would replace the files that a peer is copying, and the journal that it needs next.
        let may_wait = need == Need::None && self.scribe.held.load(Relaxed);
        if may_wait && !self.compaction.as_ref().is_some_and(Compaction::is_repair) {
            return Ok(Step::Idle);
        }
        let mut compaction = match self.compaction.take() {
            Some(compaction) => compaction,
            None if need == Need::None => return Ok(Step::Idle),
            None => self.start_compaction(),
        };
        let pace: Pace = &mut |bytes| pace(bytes, need);
        let step = match compaction.step(&self.lanes, &self.scribe, pace) {
            Ok(()) => Step::Wrote,
            Err(error) if is_out_of_space(&error) => Step::DiskFull,
            Err(error) => return Err(error),
        };
        self.compaction = Some(compaction).filter(|compaction| !compaction.is_done());
        Ok(step)
    }

    fn start_compaction(&mut self) -> Compaction {
        let (lanes, scribe) = (&*self.lanes, &*self.scribe);
        let outdated = std::mem::take(&mut self.outdated);
        if !scribe.spoiled.swap(false, Relaxed) {
            return Compaction::plan(lanes, scribe, scribe.base(), outdated);
        }
        Compaction::repair(lanes, scribe)
    }

    fn stop(&mut self) {
        self.scribe.close();
        self.compaction = None;
        self.incoming = None;
    }
}
