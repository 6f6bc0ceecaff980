//! One run of a node: the production host, and a driver for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use gridlog_metadata::stays_within;
use gridlog_protocol::access::{Credentials, Gate};
use gridlog_protocol::disk::{DiskEvent, DiskJob};
use gridlog_protocol::pulses::{Pulses, Seen};
use gridlog_protocol::wire::fan_out::FanOut;
use gridlog_protocol::wire::frontend::{Admin, MAX_REQUEST_FRAME_BYTES, Request, Response};
use gridlog_protocol::wire::message::{Envelope, Message, ToLeader};
use gridlog_protocol::{
    ConnId, Context, Effect, Membership, NodeId, Role, Tag, Time, codec, price,
};
use gridlog_replica::{Host, Job};
use gridlog_storage::VoteLogError;
use gridlog_transport::frame;
use gridlog_transport::handshake::{Greeting, Identity, Reply};
use rand::Rng;

use super::busy::Busy;
use super::disks::{Executor, Votes};
use super::hearing::Hearing;
use super::reverted::count_second_values;
use super::slow::{Reports, Thread};
use super::{Disk, Ending, REPLICA, Task};
use crate::agenda::{Event, Packet, RunNumber};
use crate::connections::CLUSTER;
use crate::env::{Env, PATIENCE};
use crate::machine;
use crate::oracle::{Verdict, Violation, require};
use crate::settings::draw_settings;

/// The operator's orders skip the network.
const OPERATOR: ConnId = ConnId(0);
/// The tag of an order that is not a change of membership.
const OTHER_ORDER: Tag = Tag(u64::MAX);

/// Why a process cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Exit {
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error(transparent)]
    Disk(#[from] VoteLogError),
    /// This folder has another node's files.
    #[error("it has refused its folder {0}")]
    Refused(&'static str),
    #[error("it has been removed")]
    Removed,
    #[error("it has been made a replica")]
    GivenAShard,
    #[error("node {0} has known it at a later time")]
    Reverted(NodeId),
}

impl From<io::Error> for Exit {
    fn from(error: io::Error) -> Exit {
        Exit::Disk(error.into())
    }
}

pub enum Input {
    Packet(Packet),
    Disk(DiskEvent),
    Replica(Box<gridlog_replica::Event>),
}

pub struct Process {
    pub host: Host,
    /// Where it sits in the network: at its node's ID, until its machine is replaced.
    pub address: NodeId,
    pub paused_until: Time,
    /// It was paused within a round, after it had read its clocks and before it read its sockets.
    has_read_clocks: bool,
    pub wall_offset_ms: u64,
    pub(super) run: RunNumber,
    /// Its monotonic clock starts anywhere.
    pub(super) clock_offset: Duration,
    pub(super) inbox: VecDeque<Input>,
    pub(super) next_poll: Time,
    pub(super) clients: BTreeSet<ConnId>,
    hearing: Hearing,
    pub(super) pulses: Pulses,
    /// When it last saved them, and what it saved.
    pub(super) saved_pulses: (Time, Seen),
    /// What each peer is sent first on a new connection.
    pub(super) openings: BTreeMap<NodeId, Vec<Envelope>>,
    pub(super) votes: Option<Votes>,
    pub(super) executor: Option<Executor>,
    pub(super) busy: Busy,
    /// One for each [`Thread`].
    pub(super) reports: [Reports; 2],
}

impl Process {
    pub fn start(
        me: NodeId,
        run: RunNumber,
        disk: &mut Disk,
        env: &mut Env,
    ) -> Result<Process, Exit> {
        let member = disk.membership.nodes[&me].clone();
        let is_acceptor = member.roles.contains(&Role::Acceptor);
        let (votes, mut recovered) =
            is_acceptor.then(|| Votes::open(me, disk, env)).transpose()?.unzip();
        if let Some(recovered) = &mut recovered {
            recovered.resume = disk.resume_record.take();
            recovered.can_keep_record = true;
            disk.audit.on_start(recovered, disk.is_harmed, disk.is_old, &mut env.oracle.log)?;
        }
        let executor = member.shard.map(|it| Executor::new(me, it, &disk.fs, env)).transpose()?;
        disk.replica_audit.was_harmed |= disk.is_harmed;
        (disk.is_harmed, disk.is_old, disk.may_lack_mark) = (false, false, false);
        let clock_offset = Duration::from_micros(env.rng.random_range(0..1 << 26));
        let settings = draw_settings(env);
        let mut cx = Context::new(me, disk.membership.clone(), settings, env.rng.random());
        cx.now = env.now + clock_offset;
        cx.formats = env.releases.installed.get(&me).copied().unwrap_or(env.formats);
        // The simulated tenants also set their volumes' limits, which takes an administrator on a node.
        let gate: Gate = match env.scenario.tree {
            Some(_) => |only, route, bytes| only.is_none_or(|it| stays_within(it, route, bytes)),
            None => |only, route, bytes| only.is_none_or(|it| machine::gate(it, route, bytes)),
        };
        let mut pulses = Pulses::resume(disk.pulses.clone(), &cx);
        let (openings, saved_pulses) =
            (pulses.take_openings(&cx).collect(), (cx.now, pulses.seen(&cx)));
        let mut process = Process {
            host: Host::new(cx, recovered).with_gate(gate),
            address: me,
            paused_until: env.now,
            has_read_clocks: false,
            wall_offset_ms: 1 << 40,
            run,
            clock_offset,
            inbox: VecDeque::new(),
            next_poll: Time::NEVER,
            clients: BTreeSet::new(),
            hearing: Hearing::default(),
            pulses,
            saved_pulses,
            openings,
            votes,
            executor,
            busy: Busy::default(),
            reports: Default::default(),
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

    /// Begins a round and reads the clocks, so that a pause from now on falls within that round.
    pub fn begin_round(&mut self, env: &Env) {
        if env.now >= self.paused_until {
            self.set_clocks(env);
            self.has_read_clocks = true;
        }
    }

    pub fn drain(&mut self, env: &mut Env) {
        self.set_clocks(env);
        self.host.drain();
        self.poll_at(env.now, env);
    }

    /// As the operator's seeds would, gives `present` to a member that has outlived all its servers.
    pub fn follow_seeds(&mut self, present: &Arc<Membership>, env: &mut Env) {
        let (me, own) = (self.me(), &self.host.cx.membership);
        let mut servers = own.nodes.iter().filter(|&(&id, it)| id != me && it.is_trusted());
        if own.epoch < present.epoch
            && present.nodes.contains_key(&me)
            && !servers.any(|(id, _)| present.nodes.contains_key(id))
        {
            env.trace(format_args!("{me} finds the membership at a seed"));
            self.set_clocks(env);
            self.host.on_membership_found(present.clone());
            self.poll_at(env.now, env);
        }
    }

    pub fn on_packet(
        &mut self,
        packet: Packet,
        disk: &mut Disk,
        env: &mut Env,
    ) -> Result<(), Exit> {
        if env.service.is_some() {
            self.receive_busily(packet, env);
            return Ok(());
        }
        self.inbox.push_back(Input::Packet(packet));
        self.react(disk, env)
    }

    pub fn on_task(&mut self, task: Task, disk: &mut Disk, env: &mut Env) -> Result<(), Exit> {
        match task {
            Task::Poll if env.now < self.next_poll => return Ok(()),
            _ if env.now < self.paused_until => {
                self.schedule(self.paused_until, task, env);
                return Ok(());
            }
            Task::Poll => {
                self.next_poll = Time::NEVER;
                return if env.service.is_some() {
                    self.busy_round(disk, env)
                } else {
                    self.round(disk, env)
                };
            }
            Task::SyncVotes if env.service.is_some() => self.sync_busily(env)?,
            Task::Execute if env.service.is_some() => self.execute_busily(env)?,
            Task::SyncVotes if env.now < self.free_at(Thread::VoteLog) => {
                self.schedule(self.free_at(Thread::VoteLog), task, env);
            }
            Task::SyncVotes => {
                self.work_on(Thread::VoteLog, disk, env, |it, _, _| it.use_votes(Votes::run))?;
                self.work_on(Thread::VoteLog, disk, env, |it, _, _| it.use_votes(Votes::tend))?;
                if self.votes.as_ref().is_some_and(Votes::has_work) {
                    self.schedule_work(task, env);
                }
            }
            Task::Execute => self.work_on(Thread::Checkpointer, disk, env, Process::execute)?,
            Task::Report => self.release_reports(env.now),
            Task::Chores => {
                let me = self.me();
                if let Some((votes, lasting)) = self.votes.as_mut().zip(env.lasting.as_ref()) {
                    let sync = lasting.hardware.synced_at(me, env.now, 1).since(env.now);
                    votes.observe(sync, &disk.fs)?;
                }
                if env.now >= self.free_at(Thread::VoteLog) {
                    self.work_on(Thread::VoteLog, disk, env, |it, _, _| it.use_votes(Votes::tend))?;
                }
                if env.now >= self.free_at(Thread::Checkpointer) {
                    self.work_on(Thread::Checkpointer, disk, env, |it, _, env| it.checkpoint(env))?;
                }
                let next = env.now + PATIENCE.mul_f64(env.rng.random_range(0.5..1.5));
                self.schedule(next, Task::Chores, env);
            }
        }
        self.react(disk, env)
    }

    fn use_votes(
        &mut self,
        work: fn(&mut Votes) -> Result<Vec<DiskEvent>, Exit>,
    ) -> Result<(), Exit> {
        let events = self.votes.as_mut().map_or(Ok(Vec::new()), work)?;
        self.inbox.extend(events.into_iter().map(Input::Disk));
        Ok(())
    }

    fn checkpoint(&mut self, env: &mut Env) -> Result<(), Exit> {
        let Some(executor) = &mut self.executor else { return Ok(()) };
        self.inbox.extend(executor.checkpoint(env)?.into_iter().map(Box::new).map(Input::Replica));
        Ok(())
    }

    fn execute(&mut self, disk: &mut Disk, env: &mut Env) -> Result<(), Exit> {
        let (me, log) = (self.me(), self.host.replica_log());
        let executor = self.executor.as_mut().expect("only a replica has such jobs");
        let is_load = matches!(executor.jobs.front(), Some(Job::Load));
        let before = (is_load && disk.misplaced.contains(REPLICA)).then(|| disk.fs.snapshot());
        let events = match executor.run_one(log, env) {
            Err(Exit::Disk(error)) if error.to_string().contains("belongs to shard") => {
                return Err(disk.refusal(me, REPLICA, before, error));
            }
            events => events?,
        };
        if is_load {
            disk.misplaced.remove(REPLICA);
        }
        self.inbox.extend(events.into_iter().map(Box::new).map(Input::Replica));
        if !executor.jobs.is_empty() {
            self.schedule_work(Task::Execute, env);
        }
        Ok(())
    }

    /// Takes in what has arrived, or now and then lets more gather first.
    fn react(&mut self, disk: &mut Disk, env: &mut Env) -> Result<(), Exit> {
        if self.inbox.is_empty() {
            return Ok(());
        }
        if env.now < self.next_beat() {
            env.count("news_slept_through", 1);
            self.poll_at(self.next_beat(), env);
            return Ok(());
        }
        if env.service.is_some() {
            self.poll_at(env.now, env);
            return Ok(());
        }
        if env.now >= self.paused_until && env.rng.random_ratio(7, 8) {
            return self.round(disk, env);
        }
        let at = env.soon(PATIENCE / 50);
        self.poll_at(at, env);
        Ok(())
    }

    /// No round begins before this time.
    pub(super) fn next_beat(&self) -> Time {
        self.host.cx.beat.next_round().before(self.clock_offset)
    }

    fn round(&mut self, disk: &mut Disk, env: &mut Env) -> Result<(), Exit> {
        if !std::mem::take(&mut self.has_read_clocks) {
            self.set_clocks(env);
        }
        while let Some(input) = self.inbox.pop_front() {
            self.audit_and_take_in(input, disk, env)?;
        }
        let wake = self.poll_host(env);
        self.poll_at(wake, env);
        self.flush(disk, env)?;
        self.hearing.end_round(env.now);
        match disk.membership.nodes.get(&self.me()) {
            None => Err(Exit::Removed),
            Some(member) if member.shard.is_some() && self.executor.is_none() => {
                Err(Exit::GivenAShard)
            }
            Some(_) => Ok(()),
        }
    }

    /// Ends a round, and returns when the next is due.
    pub(super) fn poll_host(&mut self, env: &Env) -> Time {
        let now = env.now + self.clock_offset;
        Time(env.now.0 + 1) + self.host.poll(|| now).since(now)
    }

    pub(super) fn flush(&mut self, disk: &mut Disk, env: &mut Env) -> Result<(), Exit> {
        if !env.reverts.has(self.me()) {
            disk.audit.on_voter_in(self.host.voter_in(), &mut env.oracle.log)?;
        }
        let mut effects = std::mem::take(&mut self.host.cx.effects);
        for effect in effects.drain(..) {
            self.carry_out(effect, disk, env)?;
        }
        self.host.cx.effects = effects;
        Ok(())
    }

    pub(super) fn audit_and_take_in(
        &mut self,
        input: Input,
        disk: &mut Disk,
        env: &mut Env,
    ) -> Result<(), Exit> {
        if let Input::Disk(DiskEvent::Synced(ticket)) = input
            && !env.reverts.has(self.me())
        {
            // What the host has said so far is judged by what it knew to be synced then.
            self.flush(disk, env)?;
            disk.audit.on_synced(ticket, &mut env.oracle.log)?;
        }
        if let Input::Replica(event) = &input
            && let gridlog_replica::Event::Altered(fault) = &**event
        {
            panic!("node {} failed an audit, though no memory goes bad here: {fault}", self.me());
        }
        if let Input::Replica(event) = &input
            && !disk.is_harmed
        {
            disk.replica_audit.on_event(self.me(), event)?;
        }
        self.take_in(input, disk, env)?;
        self.act_on_pulses()
    }

    fn take_in(&mut self, input: Input, disk: &mut Disk, env: &mut Env) -> Result<(), Violation> {
        let me = self.me();
        match input {
            Input::Packet(Packet::Message(from, ..)) if !env.reverts.links(from, me) => {}
            Input::Packet(Packet::Message(from, bytes, pulse)) => {
                let envelope: Envelope =
                    codec::decode(&bytes).expect("what was encoded can be decoded");
                if !env.releases.can_read(me, self.host.cx.formats, &envelope.message) {
                    env.count("messages_of_a_later_format", 1);
                    return Ok(());
                }
                env.trace(format_args!("{from} -> {me} {envelope:?}"));
                env.reverts.on_message(from, me, &envelope.message, env.now);
                self.read_pulse(from, pulse.as_deref());
                disk.audit.on_received(&envelope.message, self.host.cx.membership.epoch);
                self.hearing.on_message(&envelope, &self.host.cx);
                // A deposed leader may hold a wrong belief for long before anyone asks for it.
                let is_overtaken =
                    matches!(envelope.message, Message::Leader(ToLeader::AlreadyCommitted { .. }));
                let log = self.host.cx.log;
                let is_misled = env.completes_retired_quorum(from, me, &envelope)
                    && self.host.cx.membership.grid.columns == env.scenario.first.grid.columns;
                let may_follow_to = is_misled.then_some(envelope.log);
                self.host.on_message(from, envelope);
                let may_leave = log.is_none()
                    || env.earlier.is_some()
                    || may_follow_to == Some(self.host.cx.log);
                require!(Progress, may_leave || self.host.cx.log == log, "{me} left the only log");
                if is_overtaken && let Some(leader) = self.host.status().leader {
                    env.count("recoveries_overtaken", 1);
                    env.oracle_of(self.host.cx.log).log.on_progress(leader.progress)?;
                }
            }
            Input::Packet(Packet::LinkDown(peer)) => self.host.on_link_down(peer),
            Input::Packet(Packet::FromClient(conn, Some(bytes))) => self.serve(conn, &bytes, env),
            Input::Packet(Packet::FromClient(conn, None)) => {
                if self.clients.remove(&conn) {
                    self.host.on_client_close(conn);
                }
            }
            Input::Packet(Packet::Order(order)) => {
                let tag = match &order {
                    Admin::Reconfigure(next) => env.oracle.changes.on_asked(next.clone()),
                    _ => OTHER_ORDER,
                };
                self.host.on_client_open(OPERATOR, Credentials::UNAUTHENTICATED);
                self.host.on_request(OPERATOR, Request::Admin { tag, order });
                self.host.on_client_close(OPERATOR);
            }
            Input::Disk(event) => {
                env.trace(format_args!("{me} disk {event:?}"));
                self.host.on_disk(event);
            }
            Input::Replica(event) => {
                env.trace(format_args!("{me} executor {event:?}"));
                self.host.on_replica(*event);
            }
        }
        Ok(())
    }

    pub(super) fn serve(&mut self, conn: ConnId, mut bytes: &[u8], env: &mut Env) {
        if !self.clients.contains(&conn) {
            // Without a greeting, it is a connection to an earlier run.
            if Greeting::take(&mut bytes).is_err() {
                return env.send_to_client(conn, None);
            }
            let mut reply = Vec::new();
            let machine = env.scenario.machine();
            Reply(Ok(Identity {
                cluster: CLUSTER,
                machine,
                genesis: Default::default(),
                node: self.me(),
            }))
            .append(&mut reply);
            env.send_to_client(conn, Some(reply));
            self.clients.insert(conn);
            let credentials = env.credentials.remove(&conn).expect("a client greets once");
            self.host.on_client_open(conn, credentials);
        }
        while let Some(payload) = frame::take(&mut bytes, MAX_REQUEST_FRAME_BYTES).expect("sound") {
            for request in codec::decode_each::<Request>(payload).take_while(|_| env.is_tracing) {
                env.trace(format_args!("{} from client {conn}: {request:?}", self.me()));
            }
            self.serve_frame(conn, payload);
        }
    }

    /// Serves a frame in the shortest turns that a node could give.
    fn serve_frame(&mut self, conn: ConnId, mut requests: &[u8]) {
        while !requests.is_empty() {
            let served = self.host.on_client_requests(conn, &mut requests, price::REQUEST, |_| {});
            served.outcome.expect("what was encoded can be decoded");
        }
    }

    fn carry_out(&mut self, effect: Effect, disk: &mut Disk, env: &mut Env) -> Result<(), Exit> {
        match env.reverts.has(self.me()) {
            true => count_second_values(&effect, env),
            false => self.audit(&effect, disk, env)?,
        }
        match effect {
            Effect::Send(to, _) if !env.reverts.links(self.me(), to) => {}
            Effect::Send(to, mut envelope) => {
                env.service.iter().for_each(|it| it.tamper_with(&mut envelope.message));
                let pulse = self.pulses.on_sent(to, &envelope.message, &self.host.cx);
                env.send(self.address, to, &envelope, pulse);
            }
            Effect::Answer(conn, payload) => self.answer(conn, &payload, env),
            Effect::Disk(job) => {
                env.trace(format_args!("{} disk {job:?}", self.me()));
                let jobs = &mut self.votes.as_mut().expect("only an acceptor votes").jobs;
                jobs.push(job);
                if jobs.len() == 1 {
                    self.schedule_work(Task::SyncVotes, env);
                }
            }
            Effect::Resume(record) => disk.resume_record = record,
            Effect::Replica => {
                let job = self.host.take_job();
                disk.replica_audit.on_job(self.me(), &job, env.is_earlier(self.host.cx.log))?;
                let jobs = &mut self.executor.as_mut().expect("only a replica executes").jobs;
                jobs.push_back(job);
                if jobs.len() == 1 {
                    self.schedule_work(Task::Execute, env);
                }
            }
            Effect::Membership(membership) => {
                env.oracle_of(self.host.cx.log).log.on_adopted(&membership)?;
                disk.membership = membership;
                env.consider_ambush(self.me(), 2.0);
            }
        }
        Ok(())
    }

    fn audit(&self, effect: &Effect, disk: &mut Disk, env: &mut Env) -> Verdict {
        self.hearing.audit(effect, &self.host.cx, &disk.audit, env)?;
        match effect {
            Effect::Send(to, envelope) => self.audit_sent(*to, envelope, disk, env),
            Effect::Disk(DiskJob::Write(ticket, records)) => {
                disk.audit.on_write(*ticket, records, &mut env.oracle.log)
            }
            _ => Ok(()),
        }
    }

    /// What is sent to a relay is judged as if its first recipient had been sent its part. What a
    /// relay passes on must be true of the log that it names.
    fn audit_sent(
        &self,
        to: NodeId,
        envelope: &Envelope,
        disk: &mut Disk,
        env: &mut Env,
    ) -> Verdict {
        match &envelope.message {
            Message::FanOut(FanOut::Forward { to: recipients, news }) => {
                let to = recipients[0];
                let shard = env.oracle_of(envelope.log).log.shard_of(to);
                let message = Message::Replica(news.for_shards(|it| it == shard));
                self.audit_sent(to, &Envelope { message, ..*envelope }, disk, env)
            }
            Message::FanOut(FanOut::Forwarded(all)) => all.iter().try_for_each(|it| {
                env.oracle_of(it.log).log.on_envelope(to, &it.clone().into_envelope())
            }),
            message => {
                disk.audit.on_send(envelope, &mut env.oracle.log)?;
                disk.replica_audit.on_send(message);
                let oracle = env.oracle_of(envelope.log);
                if let Message::Leader(ToLeader::Checkpointed { .. }) = message {
                    oracle.changes.on_report(self.me(), &oracle.log);
                }
                oracle.log.on_envelope(to, envelope)?;
                oracle.payloads.on_send(self.me(), to, message, &oracle.log)
            }
        }
    }

    fn answer(&self, conn: ConnId, payload: &[u8], env: &mut Env) {
        if conn == OPERATOR {
            let response = codec::decode::<Response>(payload);
            env.trace(format_args!("{} tells the operator {response:?}", self.me()));
            if let Ok(Response::Done { tag, outcome: Err(_) }) = response
                && tag != OTHER_ORDER
            {
                env.oracle.changes.on_refused(tag);
            }
        } else if self.clients.contains(&conn) {
            let mut bytes = Vec::new();
            frame::append(payload, &mut bytes);
            env.service.iter_mut().for_each(|service| service.meter.on_sent(bytes.len()));
            env.send_to_client(conn, Some(bytes));
        }
    }

    pub(super) fn me(&self) -> NodeId {
        self.host.cx.me
    }

    pub(super) fn set_clocks(&mut self, env: &Env) {
        self.host.cx.now = env.now + self.clock_offset;
        self.host.cx.wall_ms = env.now.0 / 1000 + self.wall_offset_ms;
    }

    pub(super) fn poll_at(&mut self, at: Time, env: &mut Env) {
        if at < self.next_poll {
            self.next_poll = at;
            self.schedule(at, Task::Poll, env);
        }
    }

    fn schedule_work(&self, task: Task, env: &mut Env) {
        if env.service.is_none() {
            let at = env.soon(if env.is_calm() { PATIENCE / 50 } else { env.scenario.disk_delay });
            self.schedule(at, task, env);
        } else if !self.is_working_on(task) {
            self.schedule(env.now, task, env);
        }
    }

    pub(super) fn schedule(&self, at: Time, task: Task, env: &mut Env) {
        env.agenda.add(at, Event::Task(self.me(), self.run, task));
    }
}
