//! A machine: a disk, and at times a process.

mod disks;
mod process;

use std::sync::Arc;

use gridlog_protocol::status::Status;
use gridlog_protocol::{Membership, NodeId, Role, Time};
use gridlog_storage::{MemFs, VoteLog};
use rand::Rng;

use self::disks::VOTE_LOG;
use self::process::{Exit, Process};
use crate::agenda::{Event, Packet, RunNumber};
use crate::env::{Env, PATIENCE};
use crate::oracle::{AcceptorAudit, Verdict, require};

/// Something that a process does of its own accord.
#[derive(Clone, Copy, Debug)]
pub enum Task {
    Poll,
    SyncVotes,
    Execute,
    Chores,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Its connections are reset, and the kernel keeps its unsynced writes.
    Killed,
    /// It falls silent, and its unsynced writes are torn.
    PowerCut,
}

pub struct Node {
    pub id: NodeId,
    pub disk: Disk,
    pub run: RunNumber,
    /// How the process ends if its disk fails, as it has been set to.
    pub doom: Option<Ending>,
    /// It has learned that it was removed.
    pub is_retired: bool,
    /// What it is configured with, and falls back on when its disk is empty.
    pub configured: Arc<Membership>,
    process: Option<Process>,
    last_ending: Ending,
    audit: AcceptorAudit,
}

pub struct Disk {
    pub fs: MemFs,
    pub membership: Arc<Membership>,
    /// It has been wiped, damaged or rolled back since the last start.
    pub is_harmed: bool,
    /// And what is wrong with it cannot be seen from inside.
    pub is_old: bool,
}

impl Node {
    /// Only the nodes of the first membership are formatted.
    pub fn new(id: NodeId, configured: Arc<Membership>, env: &mut Env) -> Node {
        let fs = MemFs::new();
        if env.scenario.first.has_role(id, Role::Acceptor) {
            VoteLog::format(&fs, VOTE_LOG).expect("a new disk takes a format");
        }
        let start = env.soon(PATIENCE * 2);
        env.agenda.add(start, Event::Start(id));
        Node {
            id,
            disk: Disk { fs, membership: configured.clone(), is_harmed: false, is_old: false },
            run: 0,
            doom: None,
            is_retired: false,
            configured,
            process: None,
            last_ending: Ending::Killed,
            audit: AcceptorAudit::new(id),
        }
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.host.status())
    }

    pub fn start(&mut self, env: &mut Env) -> Verdict {
        if self.is_up() || self.is_retired {
            return Ok(());
        }
        self.run += 1;
        env.trace(format_args!("{} starts", self.id));
        let started = Process::start(self.id, self.run, &mut self.disk, &mut self.audit, env);
        match started {
            Ok(process) => self.process = Some(process),
            Err(exit) => self.exit(exit, env)?,
        }
        Ok(())
    }

    /// Stops the process, and has it started again later.
    pub fn stop(&mut self, ending: Ending, env: &mut Env) {
        env.trace(format_args!("{} stops: {ending:?}", self.id));
        if let Some(process) = self.process.take() {
            process.end(ending, env);
        }
        if ending == Ending::PowerCut {
            self.disk.fs.crash(&mut env.rng);
        }
        self.disk.fs.fail_after(None);
        (self.doom, self.last_ending) = (None, ending);
        let restart = env.fault_end();
        env.agenda.add(restart, Event::Start(self.id));
    }

    pub fn pause(&mut self, until: Time) {
        self.process.iter_mut().for_each(|process| process.paused_until = until);
    }

    pub fn step_wall_clock(&mut self, wall_offset_ms: u64) {
        self.process.iter_mut().for_each(|process| process.wall_offset_ms = wall_offset_ms);
    }

    pub fn drain(&mut self, env: &mut Env) {
        self.process.iter_mut().for_each(|process| process.drain(env));
    }

    pub fn count_notes(&self, env: &mut Env) {
        self.process.iter().for_each(|process| process.count_notes(env));
    }

    pub fn on_packet(&mut self, packet: Packet, env: &mut Env) -> Verdict {
        let Some(process) = &mut self.process else {
            self.refuse(packet, env);
            return Ok(());
        };
        let outcome = process.on_packet(packet, &mut self.disk, &mut self.audit, env);
        outcome.or_else(|exit| self.exit(exit, env))
    }

    pub fn on_task(&mut self, run: RunNumber, task: Task, env: &mut Env) -> Verdict {
        let Some(process) = self.process.as_mut().filter(|_| run == self.run) else {
            return Ok(());
        };
        let outcome = process.on_task(task, &mut self.disk, &mut self.audit, env);
        outcome.or_else(|exit| self.exit(exit, env))
    }

    /// A machine that is on refuses connections to a process that is not.
    fn refuse(&self, packet: Packet, env: &mut Env) {
        match packet {
            _ if self.last_ending == Ending::PowerCut => {}
            Packet::FromClient(conn, Some(_)) => env.send_to_client(conn, None),
            Packet::Message(from, _) if env.rng.random_bool(0.2) => {
                let at = env.soon(PATIENCE / 10);
                env.agenda.add(at, Event::Arrival(from, Packet::LinkDown(self.id)));
            }
            _ => {}
        }
    }

    fn exit(&mut self, exit: Exit, env: &mut Env) -> Verdict {
        match exit {
            Exit::Violation(violation) => return Err(violation),
            Exit::Removed => self.is_retired = true,
            Exit::Disk(error) => {
                let has_cause = self.doom.is_some() || self.disk.is_harmed;
                require!(
                    Survival,
                    has_cause,
                    "node {} stopped with a sound disk: {error}",
                    self.id
                );
                env.trace(format_args!("{} fails: {error}", self.id));
                env.count("stopped_by_disk", 1);
            }
        }
        self.stop(self.doom.unwrap_or(Ending::Killed), env);
        Ok(())
    }
}
