//! The two background threads of a process: the vote log's, and the replica's executor.

use std::collections::VecDeque;

use gridlog_executor::{Inline, Setup, Tuning};
use gridlog_protocol::disk::{DiskEvent, DiskJob, Recovered};
use gridlog_protocol::replica::{Event, Job};
use gridlog_protocol::{NodeId, ShardId, Slot};
use gridlog_storage::{Fs, MemFs, VoteLog, VoteLogOptions};
use rand::Rng;

use super::process::Exit;
use crate::env::Env;
use crate::machine::{self, Chain};

/// Small, so that every run goes through many segments.
pub const VOTE_LOG: VoteLogOptions = VoteLogOptions {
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
    inline: Inline<Chain, MemFs>,
    pub jobs: VecDeque<Job>,
    /// Marks before this slot are not of one moment.
    whole_at: Slot,
}

impl Votes {
    pub fn open(fs: &MemFs, env: &mut Env) -> Result<(Votes, Recovered), Exit> {
        let (log, recovered) = VoteLog::open(fs, VOTE_LOG, env.rng.random())?;
        Ok((Votes { log, jobs: Vec::new() }, recovered))
    }

    pub fn run(&mut self) -> Result<Vec<DiskEvent>, Exit> {
        Ok(self.log.run(self.jobs.drain(..))?)
    }

    pub fn tend(&mut self) -> Result<Vec<DiskEvent>, Exit> {
        Ok(self.log.tend()?)
    }
}

impl Executor {
    pub fn new(me: NodeId, shard: ShardId, fs: &MemFs, env: &mut Env) -> Result<Executor, Exit> {
        let setup = Setup {
            me,
            shard,
            first: env.scenario.first.clone(),
            session_ttl: env.scenario.settings.session_ttl,
            lanes: env.rng.random_range(1..=3),
            tuning: if env.rng.random_bool(0.8) { Tuning::tiny() } else { Tuning::default() },
        };
        let inline = Inline::new(fs.folder("replica")?, setup);
        Ok(Executor { shard, inline, jobs: VecDeque::new(), whole_at: Slot::default() })
    }

    pub fn run_one(&mut self, env: &mut Env) -> Result<Vec<Event>, Exit> {
        let Some(job) = self.jobs.pop_front() else { return Ok(Vec::new()) };
        if let Job::Run(round) = &job {
            for (slot, value) in &round.slots {
                env.oracle.log.on_applied(*slot, self.shard, value)?;
            }
        }
        let events = self.inline.run(job);
        for execution in machine::take_witnessed() {
            env.oracle.history.on_execution(execution, env.now)?;
        }
        let events = events?;
        for event in &events {
            match event {
                Event::Loaded(loaded) => self.whole_at = loaded.whole_at,
                Event::Ran(outcome) => {
                    for mark in outcome.marks.iter().filter(|mark| mark.slot >= self.whole_at) {
                        env.oracle.log.on_mark(self.shard, *mark)?;
                    }
                }
                _ => {}
            }
        }
        Ok(events)
    }

    /// Takes a compaction a few steps on, so that crashes and copies find one half done.
    pub fn checkpoint(&mut self, env: &mut Env) -> Result<Vec<Event>, Exit> {
        while env.rng.random_bool(0.7) && self.inline.compact()? {}
        Ok(self.inline.save()?)
    }
}
