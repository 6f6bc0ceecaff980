//! One run of a node: the production host, and a driver for it.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use gridlog_protocol::disk::{DiskEvent, DiskJob};
use gridlog_protocol::frontend::{MAX_REQUEST_FRAME_BYTES, Request, Response};
use gridlog_protocol::message::{Envelope, Message, ToReplica};
use gridlog_protocol::{
    ConnId, Context, Effect, Host, NodeId, Principal, Role, Tag, Time, codec, replica,
};
use gridlog_storage::VoteLogError;
use gridlog_transport::frame;
use gridlog_transport::handshake::{Greeting, Identity, Reply};
use rand::Rng;

use super::disks::{Executor, Votes};
use super::{Disk, Ending, Task};
use crate::agenda::{Event, Packet, RunNumber};
use crate::connections::CLUSTER;
use crate::env::{Env, PATIENCE};
use crate::oracle::{AcceptorAudit, Violation};

/// The operator's orders skip the network.
const OPERATOR: ConnId = ConnId(0);

/// Why a process cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Exit {
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error(transparent)]
    Disk(#[from] VoteLogError),
    #[error("it has been removed")]
    Removed,
}

impl From<io::Error> for Exit {
    fn from(error: io::Error) -> Exit {
        Exit::Disk(error.into())
    }
}

enum Input {
    Packet(Packet),
    Disk(DiskEvent),
    Replica(replica::Event),
}

pub struct Process {
    pub host: Host,
    pub paused_until: Time,
    pub wall_offset_ms: u64,
    run: RunNumber,
    /// Its monotonic clock starts anywhere.
    clock_offset: Duration,
    inbox: VecDeque<Input>,
    next_poll: Time,
    clients: BTreeSet<ConnId>,
    votes: Option<Votes>,
    executor: Option<Executor>,
}

impl Process {
    pub fn start(
        me: NodeId,
        run: RunNumber,
        disk: &mut Disk,
        audit: &mut AcceptorAudit,
        env: &mut Env,
    ) -> Result<Process, Exit> {
        let member = &disk.membership.nodes[&me];
        let is_acceptor = member.roles.contains(&Role::Acceptor);
        let (votes, recovered) =
            is_acceptor.then(|| Votes::open(&disk.fs, env)).transpose()?.unzip();
        if let Some(recovered) = &recovered {
            audit.on_start(recovered, disk.is_harmed, disk.is_old)?;
        }
        let executor = member.shard.map(|it| Executor::new(me, it, &disk.fs, env)).transpose()?;
        (disk.is_harmed, disk.is_old) = (false, false);
        let clock_offset = Duration::from_micros(env.rng.random_range(0..1 << 26));
        let settings = env.scenario.settings.clone();
        let mut cx = Context::new(me, disk.membership.clone(), settings, env.rng.random());
        cx.now = env.now + clock_offset;
        let mut process = Process {
            host: Host::new(cx, recovered),
            paused_until: env.now,
            wall_offset_ms: 1 << 40,
            run,
            clock_offset,
            inbox: VecDeque::new(),
            next_poll: Time::NEVER,
            clients: BTreeSet::new(),
            votes,
            executor,
        };
        process.poll_at(env.now, env);
        if process.votes.is_some() || process.executor.is_some() {
            process.schedule(env.now, Task::Chores, env);
        }
        Ok(process)
    }

    pub fn end(self, ending: Ending, env: &mut Env) {
        self.count_notes(env);
        if ending == Ending::Killed {
            self.clients.iter().for_each(|&conn| env.send_to_client(conn, None));
            for &peer in self.host.cx.membership.nodes.keys().filter(|&&it| it != self.me()) {
                let at = env.soon(PATIENCE);
                env.agenda.add(at, Event::Arrival(peer, Packet::LinkDown(self.me())));
            }
        }
    }

    pub fn count_notes(&self, env: &mut Env) {
        self.host.cx.counts().for_each(|(note, times)| env.count(note.into(), times));
    }

    pub fn drain(&mut self, env: &mut Env) {
        self.set_clocks(env);
        self.host.drain();
        self.poll_at(env.now, env);
    }

    pub fn on_packet(
        &mut self,
        packet: Packet,
        disk: &mut Disk,
        audit: &mut AcceptorAudit,
        env: &mut Env,
    ) -> Result<(), Exit> {
        self.inbox.push_back(Input::Packet(packet));
        self.react(disk, audit, env)
    }

    pub fn on_task(
        &mut self,
        task: Task,
        disk: &mut Disk,
        audit: &mut AcceptorAudit,
        env: &mut Env,
    ) -> Result<(), Exit> {
        match task {
            Task::Poll if env.now < self.next_poll => return Ok(()),
            _ if env.now < self.paused_until => {
                self.schedule(self.paused_until, task, env);
                return Ok(());
            }
            Task::Poll => {
                self.next_poll = Time::NEVER;
                return self.round(disk, audit, env);
            }
            Task::SyncVotes => {
                self.use_votes(Votes::run)?;
                self.use_votes(Votes::tend)?;
            }
            Task::Execute => self.execute(env)?,
            Task::Chores => {
                self.use_votes(Votes::tend)?;
                if let Some(executor) = &mut self.executor {
                    self.inbox.extend(executor.checkpoint(env)?.into_iter().map(Input::Replica));
                }
                let next = env.now + PATIENCE.mul_f64(env.rng.random_range(0.5..1.5));
                self.schedule(next, Task::Chores, env);
            }
        }
        self.react(disk, audit, env)
    }

    fn use_votes(
        &mut self,
        work: fn(&mut Votes) -> Result<Vec<DiskEvent>, Exit>,
    ) -> Result<(), Exit> {
        let events = self.votes.as_mut().map_or(Ok(Vec::new()), work)?;
        self.inbox.extend(events.into_iter().map(Input::Disk));
        Ok(())
    }

    fn execute(&mut self, env: &mut Env) -> Result<(), Exit> {
        let executor = self.executor.as_mut().expect("only a replica has such jobs");
        self.inbox.extend(executor.run_one(env)?.into_iter().map(Input::Replica));
        if !executor.jobs.is_empty() {
            self.schedule_work(Task::Execute, env);
        }
        Ok(())
    }

    /// Takes in what has arrived, or now and then lets more gather first.
    fn react(
        &mut self,
        disk: &mut Disk,
        audit: &mut AcceptorAudit,
        env: &mut Env,
    ) -> Result<(), Exit> {
        if self.inbox.is_empty() {
            return Ok(());
        }
        if env.now >= self.paused_until && env.rng.random_ratio(7, 8) {
            return self.round(disk, audit, env);
        }
        let at = env.soon(PATIENCE / 50);
        self.poll_at(at, env);
        Ok(())
    }

    fn round(
        &mut self,
        disk: &mut Disk,
        audit: &mut AcceptorAudit,
        env: &mut Env,
    ) -> Result<(), Exit> {
        self.set_clocks(env);
        while let Some(input) = self.inbox.pop_front() {
            if let Input::Disk(DiskEvent::Synced(ticket)) = input {
                // What the host has said so far is judged by what it knew to be synced then.
                self.flush(disk, audit, env)?;
                audit.on_synced(ticket, &mut env.oracle.log)?;
            }
            self.take_in(input, env);
        }
        let wake = self.host.poll();
        self.poll_at(Time(env.now.0 + 1) + wake.since(self.host.cx.now), env);
        self.flush(disk, audit, env)?;
        if disk.membership.nodes.contains_key(&self.me()) { Ok(()) } else { Err(Exit::Removed) }
    }

    fn flush(
        &mut self,
        disk: &mut Disk,
        audit: &mut AcceptorAudit,
        env: &mut Env,
    ) -> Result<(), Exit> {
        let mut effects = std::mem::take(&mut self.host.cx.effects);
        for effect in effects.drain(..) {
            self.carry_out(effect, disk, audit, env)?;
        }
        self.host.cx.effects = effects;
        Ok(())
    }

    fn take_in(&mut self, input: Input, env: &mut Env) {
        let me = self.me();
        match input {
            Input::Packet(Packet::Message(from, bytes)) => {
                let envelope = codec::decode(&bytes).expect("what was encoded can be decoded");
                env.trace(format_args!("{from} -> {me} {envelope:?}"));
                self.host.on_message(from, envelope);
            }
            Input::Packet(Packet::LinkDown(peer)) => self.host.on_link_down(peer),
            Input::Packet(Packet::FromClient(conn, Some(bytes))) => self.serve(conn, &bytes, env),
            Input::Packet(Packet::FromClient(conn, None)) => {
                if self.clients.remove(&conn) {
                    self.host.on_client_close(conn);
                }
            }
            Input::Packet(Packet::Order(order)) => {
                self.host.on_request(OPERATOR, Request::Admin { tag: Tag(0), order });
            }
            Input::Disk(event) => {
                env.trace(format_args!("{me} disk {event:?}"));
                self.host.on_disk(event);
            }
            Input::Replica(event) => {
                env.trace(format_args!("{me} executor {event:?}"));
                self.host.on_replica(event);
            }
        }
    }

    fn serve(&mut self, conn: ConnId, mut bytes: &[u8], env: &mut Env) {
        if !self.clients.contains(&conn) {
            // Without a greeting, it is a connection to an earlier run.
            if Greeting::take(&mut bytes).is_err() {
                return env.send_to_client(conn, None);
            }
            let mut reply = Vec::new();
            Reply(Ok(Identity { cluster: CLUSTER, node: self.me() })).append(&mut reply);
            env.send_to_client(conn, Some(reply));
            self.clients.insert(conn);
            self.host.on_client_open(conn, Principal::default());
        }
        while let Some(payload) = frame::take(&mut bytes, MAX_REQUEST_FRAME_BYTES).expect("sound") {
            for request in codec::decode_each::<Request>(payload) {
                env.trace(format_args!("{} from client {conn}: {request:?}", self.me()));
                self.host.on_request(conn, request.expect("what was encoded can be decoded"));
            }
        }
    }

    fn carry_out(
        &mut self,
        effect: Effect,
        disk: &mut Disk,
        audit: &mut AcceptorAudit,
        env: &mut Env,
    ) -> Result<(), Exit> {
        match effect {
            Effect::Send(to, envelope) => {
                audit.on_send(&envelope, &env.oracle.log)?;
                self.audit_announcement(to, &envelope, env)?;
                env.send(self.me(), to, &envelope);
            }
            Effect::Answer(conn, payload) => self.answer(conn, &payload, env),
            Effect::Disk(job) => {
                env.trace(format_args!("{} disk {job:?}", self.me()));
                if let DiskJob::Write(ticket, records) = &job {
                    audit.on_write(*ticket, records, &mut env.oracle.log)?;
                }
                let jobs = &mut self.votes.as_mut().expect("only an acceptor votes").jobs;
                jobs.push(job);
                if jobs.len() == 1 {
                    self.schedule_work(Task::SyncVotes, env);
                }
            }
            Effect::Replica(job) => {
                let jobs = &mut self.executor.as_mut().expect("only a replica executes").jobs;
                jobs.push_back(job);
                if jobs.len() == 1 {
                    self.schedule_work(Task::Execute, env);
                }
            }
            Effect::Membership(membership) => {
                disk.membership = membership;
                env.consider_ambush(self.me(), 2.0);
            }
        }
        Ok(())
    }

    fn audit_announcement(
        &self,
        to: NodeId,
        envelope: &Envelope,
        env: &Env,
    ) -> Result<(), Violation> {
        let Message::Replica(ToReplica::Chosen { epoch, slot, value, .. }) = &envelope.message
        else {
            return Ok(());
        };
        let log = &env.oracle.log;
        let shard = log.memberships().iter().find_map(|it| it.nodes.get(&to)?.shard);
        log.on_announced(*epoch, *slot, shard.expect("it goes to a replica"), value)
    }

    fn answer(&self, conn: ConnId, payload: &[u8], env: &mut Env) {
        if conn == OPERATOR {
            let response = codec::decode::<Response>(payload);
            env.trace(format_args!("{} tells the operator {response:?}", self.me()));
        } else if self.clients.contains(&conn) {
            let mut bytes = Vec::new();
            frame::append(payload, &mut bytes);
            env.send_to_client(conn, Some(bytes));
        }
    }

    fn me(&self) -> NodeId {
        self.host.cx.me
    }

    fn set_clocks(&mut self, env: &Env) {
        self.host.cx.now = env.now + self.clock_offset;
        self.host.cx.wall_ms = env.now.0 / 1000 + self.wall_offset_ms;
    }

    fn poll_at(&mut self, at: Time, env: &mut Env) {
        if at < self.next_poll {
            self.next_poll = at;
            self.schedule(at, Task::Poll, env);
        }
    }

    fn schedule_work(&self, task: Task, env: &mut Env) {
        let at = env.soon(if env.is_calm() { PATIENCE / 50 } else { env.scenario.disk_delay });
        self.schedule(at, task, env);
    }

    fn schedule(&self, at: Time, task: Task, env: &mut Env) {
        env.agenda.add(at, Event::Task(self.me(), self.run, task));
    }
}
