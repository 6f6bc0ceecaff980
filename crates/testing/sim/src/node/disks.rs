//! The two background threads of a process: the vote log's, and the replica's executor.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use gridlog_protocol::disk::{DiskEvent, DiskJob, Recovered};
use gridlog_protocol::{LogId, NodeId, ShardId, Slot, StateMachine};
use gridlog_replica::{Event, Inline, Job, Setup};
use gridlog_storage::checkpoint::room_to_checkpoint;
use gridlog_storage::fs::Snapshot;
use gridlog_storage::{Fs, MemFs, VoteLog, VoteLogError, VoteLogOptions, VoteLogOwner};
use rand::Rng;

use super::process::Exit;
use super::{Disk, REPLICA, VOTES};
use crate::connections::CLUSTER;
use crate::env::Env;
use crate::machine;
use crate::oracle::{Promise, Violation};
use crate::settings::draw_tuning;

/// Small, so that every run goes through many segments.
pub const TINY_SEGMENTS: VoteLogOptions = VoteLogOptions {
    min_segment_bytes: 2 << 10,
    max_segment_bytes: 8 << 10,
    reserve_bytes: 2 << 10,
    low_space_bytes: 4 << 10,
};

pub struct Votes {
    log: VoteLog<MemFs>,
    pub jobs: Vec<DiskJob>,
}

pub struct Executor {
    shard: ShardId,
    inline: Box<dyn AnyInline>,
    pub jobs: VecDeque<Job>,
    /// Marks before this slot are not of one moment.
    whole_at: Slot,
}

/// An executor of any state machine.
pub trait AnyInline {
    fn run(&mut self, job: Job) -> io::Result<Vec<Event>>;
    fn save(&mut self) -> io::Result<Vec<Event>>;
    fn checkpoint(&mut self) -> io::Result<bool>;
}

impl<S: StateMachine> AnyInline for Inline<S, MemFs> {
    fn run(&mut self, job: Job) -> io::Result<Vec<Event>> {
        Inline::run(self, job)
    }

    fn save(&mut self) -> io::Result<Vec<Event>> {
        Inline::save(self)
    }

    fn checkpoint(&mut self) -> io::Result<bool> {
        Inline::checkpoint(self)
    }
}

impl Disk {
    /// Judges a process that refuses a folder as another node's. `before` is what the disk held, if
    /// files had been misplaced there.
    pub(super) fn refusal(
        &mut self,
        me: NodeId,
        folder: &'static str,
        before: Option<Snapshot>,
        why: VoteLogError,
    ) -> Exit {
        if self.misplaced.remove(folder) && before == Some(self.fs.snapshot()) {
            return Exit::Refused(folder);
        }
        let detail = format!("node {me} refused files that are its own, or changed them: {why}");
        Violation { promise: Promise::Durability, detail }.into()
    }
}

impl Votes {
    pub fn open(me: NodeId, disk: &mut Disk, env: &mut Env) -> Result<(Votes, Recovered), Exit> {
        let (before, seed) =
            (disk.misplaced.contains(VOTES).then(|| disk.fs.snapshot()), env.rng.random());
        // A few read errors that pass must cost nothing.
        disk.fs.fail_reads(seed % 4);
        let opened = VoteLog::open(&disk.fs, owner(me), vote_log_options(env), seed);
        disk.fs.fail_reads(0);
        let (log, recovered) = opened.map_err(|error| match error {
            VoteLogError::OtherOwner { .. } => disk.refusal(me, VOTES, before, error),
            _ => error.into(),
        })?;
        disk.misplaced.remove(VOTES);
        Ok((Votes { log, jobs: Vec::new() }, recovered))
    }

    /// Commits the waiting writes, or else syncs the last commit's mark.
    pub fn run(&mut self) -> Result<Vec<DiskEvent>, Exit> {
        Ok(match self.jobs.iter().any(DiskJob::is_write) {
            true => self.log.run_pipelined(self.jobs.drain(..))?,
            false => self.log.run(self.jobs.drain(..))?,
        })
    }

    pub fn has_work(&self) -> bool {
        !self.jobs.is_empty() || self.log.has_unmarked_write()
    }

    /// Tells the log what a node finds out about its disk, and about a replica on it.
    pub fn observe(&mut self, sync: Duration, fs: &MemFs) -> Result<(), Exit> {
        self.log.observe_commit_time(sync);
        self.log.leave_room_for_file(room_to_checkpoint(&fs.folder(REPLICA)?)?);
        Ok(())
    }

    pub fn tend(&mut self) -> Result<Vec<DiskEvent>, Exit> {
        Ok(self.log.tend()?)
    }
}

impl Executor {
    pub fn new(me: NodeId, shard: ShardId, fs: &MemFs, env: &mut Env) -> Result<Executor, Exit> {
        let setup = Setup {
            cluster: CLUSTER,
            me,
            shard,
            first: env.scenario.first.clone(),
            lanes: if env.scenario.judges_service { 1 } else { env.rng.random_range(1..=3) },
            tuning: draw_tuning(env),
        };
        let inline = (env.scenario.machine_kind().executor)(fs.folder(REPLICA)?, setup);
        Ok(Executor { shard, inline, jobs: VecDeque::new(), whole_at: Slot::default() })
    }

    /// `log` is the one that the replica says it follows. All that it runs must be of that log.
    pub fn run_one(&mut self, log: Option<LogId>, env: &mut Env) -> Result<Vec<Event>, Exit> {
        let Some(job) = self.jobs.pop_front() else { return Ok(Vec::new()) };
        if let Job::Run(round) = &job {
            for (slot, value) in &round.slots {
                env.oracle_of(log).log.on_applied(*slot, self.shard, value)?;
            }
        }
        let events = self.inline.run(job);
        let (log, now) = (log.or(events.iter().flatten().find_map(loaded_log)), env.now);
        for event in machine::take_witnessed() {
            env.count(event.name(), 1);
            env.oracle_of(log).on_event(event, now)?;
        }
        let events = events?;
        for event in &events {
            match event {
                Event::Loaded(loaded) => {
                    env.oracle_of(log).log.on_named(loaded.log)?;
                    self.whole_at = loaded.whole_at;
                }
                Event::Ran(outcome) => {
                    for state_hash in outcome
                        .state_hashes
                        .iter()
                        .filter(|state_hash| state_hash.slot >= self.whole_at)
                    {
                        env.oracle_of(log).log.on_state_hash(self.shard, *state_hash)?;
                    }
                }
                _ => {}
            }
        }
        Ok(events)
    }

    /// Takes a compaction a few steps on, so that crashes and copies find one half done.
    pub fn checkpoint(&mut self, env: &mut Env) -> Result<Vec<Event>, Exit> {
        while env.rng.random_bool(0.7) && self.inline.checkpoint()? {}
        Ok(self.inline.save()?)
    }
}

pub fn vote_log_options(env: &Env) -> VoteLogOptions {
    env.lasting.as_ref().map_or(TINY_SEGMENTS, |lasting| lasting.vote_log.clone())
}

pub fn owner(node: NodeId) -> VoteLogOwner {
    VoteLogOwner { cluster: CLUSTER, node }
}

fn loaded_log(event: &Event) -> Option<LogId> {
    let Event::Loaded(loaded) = event else { return None };
    loaded.log
}
