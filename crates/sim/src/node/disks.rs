//! The two background threads of a process: the vote log's, and the replica's executor.

use std::collections::VecDeque;

use gridlog_protocol::disk::{DiskEvent, DiskJob, Recovered};
use gridlog_protocol::{LogId, NodeId, ShardId, Slot};
use gridlog_replica::{Event, Inline, Job, Setup};
use gridlog_storage::{Fs, MemFs, VoteLog, VoteLogOptions};
use rand::Rng;

use super::process::Exit;
use crate::env::Env;
use crate::machine::{self, Chain};
use crate::settings::draw_tuning;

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
            lanes: env.rng.random_range(1..=3),
            tuning: draw_tuning(env),
        };
        let inline = Inline::new(fs.folder("replica")?, setup);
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

fn loaded_log(event: &Event) -> Option<LogId> {
    let Event::Loaded(loaded) = event else { return None };
    loaded.log
}
