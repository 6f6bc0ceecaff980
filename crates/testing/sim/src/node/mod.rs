//! A machine: a disk, and at times a process.

mod busy;
mod disks;
mod hearing;
mod process;
mod replaced;
mod reverted;
mod slow;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_protocol::disk::ResumeRecord;
use gridlog_protocol::pulses::Seen;
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{FormatId, Membership, NodeId, Note, Role, Slot, Time};
use gridlog_storage::{Fs, MemFs, VoteLog, VoteLogError};
use rand::Rng;

pub use self::disks::AnyInline;
pub use self::disks::TINY_SEGMENTS;
use self::disks::{owner, vote_log_options};
use self::process::{Exit, Process};
pub use self::replaced::{node_at_old_address, old_address};
pub use self::reverted::Reverts;
use crate::agenda::{Event, Packet, RunNumber};
use crate::env::{Env, PATIENCE};
use crate::oracle::{AcceptorAudit, Promise, ReplicaAudit, Verdict, Violation, require};

/// The folders of a disk.
pub const VOTES: &str = "votes";
pub const REPLICA: &str = "replica";

/// Something that a process does of its own accord.
#[derive(Clone, Copy, Debug)]
pub enum Task {
    Poll,
    SyncVotes,
    Execute,
    Chores,
    /// A slow disk has finished.
    Report,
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
    /// Where the log ended when each earlier run did.
    pub log_ends: BTreeMap<RunNumber, Slot>,
    /// How the process ends if its disk fails, as it has been set to.
    pub doom: Option<Ending>,
    /// It has learned that it was removed.
    pub is_retired: bool,
    /// The machine has no power before this time.
    pub off_until: Time,
    /// What it is configured with, and falls back on when its disk is empty.
    pub configured: Arc<Membership>,
    /// The machine that this one has replaced, for as long as its process may live.
    pub old: Option<Box<Node>>,
    process: Option<Process>,
    last_ending: Ending,
}

pub struct Disk {
    pub fs: MemFs,
    pub membership: Arc<Membership>,
    /// It has been wiped, damaged or rolled back since the last start.
    pub is_harmed: bool,
    /// And what is wrong with it cannot be seen from inside.
    pub is_old: bool,
    /// A start that failed may have ruined the mark of the vote log's last commit.
    pub may_lack_mark: bool,
    /// Folders that have been given another node's files, and have not been read since.
    pub misplaced: BTreeSet<String>,
    /// This is in the machine's memory, so no fault of the disk alone changes it, and no copy has it.
    pub resume_record: Option<ResumeRecord>,
    pulses: Seen,
    audit: AcceptorAudit,
    pub replica_audit: ReplicaAudit,
}

impl Disk {
    fn empty(node: NodeId, membership: Arc<Membership>, env: &Env) -> Disk {
        let fs = MemFs::new();
        fs.make_harsh(env.rng.clone().random());
        Disk {
            fs,
            membership,
            is_harmed: false,
            is_old: false,
            may_lack_mark: false,
            misplaced: BTreeSet::new(),
            resume_record: None,
            pulses: Seen::default(),
            audit: AcceptorAudit::new(node),
            replica_audit: ReplicaAudit::default(),
        }
    }
}

impl Node {
    /// Only the nodes of the first membership are formatted.
    pub fn new(id: NodeId, configured: Arc<Membership>, env: &mut Env) -> Node {
        let disk = Disk::empty(id, configured.clone(), env);
        if env.scenario.first.has_role(id, Role::Acceptor) {
            format(id, &disk.fs, FormatId::default(), env);
        }
        let start = env.soon(PATIENCE * 2);
        env.agenda.add(start, Event::Start(id));
        Node {
            id,
            disk,
            run: 0,
            log_ends: BTreeMap::new(),
            doom: None,
            is_retired: false,
            off_until: Time::default(),
            configured,
            old: None,
            process: None,
            last_ending: Ending::Killed,
        }
    }

    /// Its roles, if it is running.
    pub fn into_host(self) -> Option<gridlog_replica::Host> {
        self.process.map(|process| process.host)
    }

    /// Formats the empty disk of an acceptor that has run before, as an operator might by mistake.
    pub fn format_again(&mut self, env: &mut Env) {
        self.disk.fs.set_capacity(None);
        format(self.id, &self.disk.fs, FormatId(env.rng.random()), env);
        self.disk.is_old = true;
    }

    /// Cuts the power, and empties the disk but for the files that `keeps` names.
    pub fn wipe_except(&mut self, keeps: impl Fn(&str) -> bool, env: &mut Env) {
        self.stop(Ending::PowerCut, env);
        let mut files = self.disk.fs.snapshot();
        files.0.retain(|path, _| keeps(path));
        if !files.0.keys().any(|path| folder_of(path) == REPLICA) {
            self.disk.replica_audit = ReplicaAudit::default();
        }
        self.disk.fs.restore(files);
        self.disk.membership = self.configured.clone();
    }

    /// Formats the acceptor of a wiped disk for a new log, in which it owes nothing yet.
    pub fn format_for_new_log(&mut self, env: &mut Env) {
        format(self.id, &self.disk.fs, FormatId(env.rng.random()), env);
        self.disk.audit = AcceptorAudit::new(self.id);
    }

    pub fn remembers(&self, acceptor: NodeId) -> bool {
        self.disk.audit.remembers(acceptor)
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    /// Whether its process has found the log to be in a format that it does not serve.
    pub fn is_left_behind(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.host.unserved_format.is_some())
    }

    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.host.status())
    }

    pub fn start(&mut self, env: &mut Env) -> Verdict {
        if self.is_up() || self.is_retired || env.now < self.off_until {
            return Ok(());
        }
        self.run += 1;
        env.trace(format_args!("{} starts", self.id));
        let started = Process::start(self.id, self.run, &mut self.disk, env);
        match started {
            Ok(process) => self.process = Some(process),
            // No damage may keep a node from starting, since every later start would meet it too.
            Err(Exit::Disk(VoteLogError::Io(error))) if self.doom.is_none() => {
                let detail = format!("node {} cannot start: {error}", self.id);
                return Err(Violation { promise: Promise::Survival, detail });
            }
            Err(exit) => self.exit(exit, env)?,
        }
        Ok(())
    }

    /// Stops the process, and has it started again later.
    pub fn stop(&mut self, ending: Ending, env: &mut Env) {
        // A member that has been removed ends alone.
        if !self.is_retired && env.scenario.siblings_of(self.id).next().is_some() {
            env.agenda.add(env.now, Event::StopSiblings(self.id, ending));
        }
        self.stop_alone(ending, env);
    }

    pub fn stop_alone(&mut self, ending: Ending, env: &mut Env) {
        env.trace(format_args!("{} stops: {ending:?}", self.id));
        if let Some(mut process) = self.process.take() {
            if ending != Ending::PowerCut {
                self.disk.pulses = std::mem::take(&mut process.saved_pulses.1);
            }
            process.end(ending, env);
            self.log_ends.insert(self.run, env.oracle.log.end());
        }
        env.reverts.on_stopped(self.id);
        if ending == Ending::PowerCut {
            self.disk.fs.crash(&mut env.rng);
        }
        // Only the disk may have lost power, and a process may have been killed by a reboot.
        let keeps_memory =
            env.rng.clone().random_ratio(1, if ending == Ending::Killed { 2 } else { 4 });
        self.disk.resume_record.take_if(|_| !keeps_memory);
        self.disk.may_lack_mark |= self.doom.is_some();
        self.lift_doom();
        self.last_ending = ending;
        let restart = env.fault_end();
        env.agenda.add(restart, Event::Start(self.id));
    }

    /// Has the disk work again, if it was set to fail.
    pub fn lift_doom(&mut self) {
        self.disk.fs.fail_after(None);
        self.disk.fs.fail_sync_after(None);
        self.doom = None;
    }

    pub fn pause(&mut self, until: Time) {
        self.process.iter_mut().for_each(|process| process.paused_until = until);
    }

    pub fn paused_until(&self) -> Option<Time> {
        self.process.as_ref().map(|process| process.paused_until)
    }

    /// Pauses the process after it has read its clocks, and before it reads its sockets.
    pub fn pause_within_round(&mut self, until: Time, env: &Env) {
        self.process.iter_mut().for_each(|process| process.begin_round(env));
        self.pause(until);
    }

    pub fn step_wall_clock(&mut self, wall_offset_ms: u64) {
        self.process.iter_mut().for_each(|process| process.wall_offset_ms = wall_offset_ms);
    }

    pub fn drain(&mut self, env: &mut Env) {
        self.process.iter_mut().for_each(|process| process.drain(env));
    }

    /// What it would answer as a seed, if it is a running server. A change that is chosen, but that
    /// no server has learned of, is for the protocol to find.
    pub fn membership_as_seed(&self) -> Option<&Arc<Membership>> {
        let own = &self.process.as_ref()?.host.cx.membership;
        own.nodes.get(&self.id)?.is_trusted().then_some(own)
    }

    pub fn follow_seeds(&mut self, present: &Arc<Membership>, env: &mut Env) {
        self.process.iter_mut().for_each(|process| process.follow_seeds(present, env));
    }

    pub fn count(&self, note: Note) -> u64 {
        self.process.as_ref().map_or(0, |process| process.host.cx.count(note))
    }

    pub fn count_notes(&self, env: &mut Env) {
        self.process.iter().for_each(|process| process.count_notes(env));
    }

    pub fn on_packet(&mut self, packet: Packet, env: &mut Env) -> Verdict {
        let Some(process) = &mut self.process else {
            self.refuse(packet, env);
            return Ok(());
        };
        let outcome = process.on_packet(packet, &mut self.disk, env);
        outcome.or_else(|exit| self.exit(exit, env))
    }

    pub fn on_task(&mut self, run: RunNumber, task: Task, env: &mut Env) -> Verdict {
        if let Some(old) = self.old.as_mut().filter(|old| old.run == run) {
            return old.on_task(run, task, env);
        }
        let Some(process) = self.process.as_mut().filter(|_| run == self.run) else {
            return Ok(());
        };
        let outcome = process.on_task(task, &mut self.disk, env);
        outcome.or_else(|exit| self.exit(exit, env))
    }

    /// A machine that is on refuses connections to a process that is not.
    fn refuse(&self, packet: Packet, env: &mut Env) {
        match packet {
            _ if self.last_ending == Ending::PowerCut => {}
            Packet::FromClient(conn, Some(_)) => env.send_to_client(conn, None),
            Packet::Message(from, ..) if env.rng.random_bool(0.2) => {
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
            Exit::GivenAShard => env.agenda.add(env.now + PATIENCE, Event::Start(self.id)),
            Exit::Reverted(peer) => return self.on_told_of_revert(peer, env),
            Exit::Refused(folder) => {
                env.trace(format_args!("{} refuses its folder {folder}", self.id));
                env.count("misplaced_files_refused", 1);
                // The operator moves the folder aside.
                let files = self.disk.fs.snapshot().0;
                let inside = files.keys().filter(|path| folder_of(path) == folder);
                inside.for_each(|path| self.disk.fs.put_file(path, None));
                self.disk.is_harmed = true;
            }
            // Even the newest segment has no room to prove its last commit in. A real node waits.
            Exit::Disk(VoteLogError::NoRoom)
                if self.disk.fs.free_bytes().is_ok_and(|it| it == 0) =>
            {
                env.count("starts_waited_for_room", 1);
            }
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

pub fn folder_of(path: &str) -> &str {
    path.split_once('/').map_or("", |(folder, _)| folder)
}

fn format(node: NodeId, fs: &MemFs, id: FormatId, env: &Env) {
    VoteLog::format_after(env.scenario.restored_at, id, fs, owner(node), vote_log_options(env))
        .expect("an empty disk takes a format");
}
