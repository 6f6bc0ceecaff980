//! The replicas of one shard, on simulated disks and simulated time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::Store;
use gridlog_protocol::wire::message::*;
use gridlog_protocol::wire::status::{ReplicaStatus, Status};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::*;
use gridlog_replica::{Event, Host, Inline, Job, Report, Task, Tuning};
use gridlog_storage::MemFs;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::log::{HUB, Log, membership, setup};

pub const TICK: Duration = Duration::from_millis(10);

pub struct Shard {
    pub first: Arc<Membership>,
    pub log: Log,
    pub trimmed: Slot,
    pub nodes: Vec<Node>,
    pub settings: Settings,
    /// The share of the messages between replicas that are lost.
    pub loss: f64,
    /// If it is set, each link between replicas carries only this many bytes a second, in order.
    pub link_rate: Option<usize>,
    /// How many bytes those links have been given.
    pub carried_bytes: usize,
    /// What is on each of them, with the time at which it arrives.
    thin_links: BTreeMap<(NodeId, NodeId), VecDeque<(Time, Message)>>,
    /// Changes each message between replicas on its way.
    pub tamper: fn(&mut Message),
    /// If it is set, only this replica's messages are changed.
    pub tamper_from: Option<NodeId>,
    /// Whether the acceptor sends votes. It lists them in any case.
    pub answers_fetches: bool,
    /// What the replicas have sent to the other roles, and to which node.
    pub outbox: Vec<(NodeId, Message)>,
    /// The last answer to an operator's question.
    pub answer: Option<wire::catch_up::Answer>,
    /// The replicas that have sent anything to an unbatcher.
    pub repliers: BTreeSet<NodeId>,
    announced: Slot,
    pub network: VecDeque<(NodeId, NodeId, Message)>,
    now: Time,
    rng: SmallRng,
}

pub struct Node {
    pub fs: MemFs,
    pub tuning: Tuning,
    /// Keeps its jobs waiting, as lanes do that cannot keep up.
    pub stalled: bool,
    /// Hears only from its peers, and so has no news of the log.
    pub is_cut_off: bool,
    /// Until then the jobs that need its disk wait. Loads and rounds do not.
    pub disk_free_at: Time,
    /// After it has done those that were waiting, it is busy again for this long.
    pub sync_time: Duration,
    pub saves: bool,
    pub checkpoints: bool,
    /// Fails every test of its state in memory.
    pub has_bad_memory: bool,
    /// How often it has loaded its disk.
    pub loads: u32,
    /// What it last told the leader was durable.
    pub reported: Slot,
    pub dispute: Option<Dispute>,
    process: Option<Process>,
}

struct Process {
    host: Host,
    executor: Inline<Store, MemFs>,
    jobs: VecDeque<Job>,
    disk_jobs: Vec<Job>,
}

impl Shard {
    pub fn new(replicas: u32) -> Shard {
        let first = Arc::new(membership(replicas));
        let node = |_| Node {
            fs: MemFs::new(),
            tuning: Tuning::tiny(),
            stalled: false,
            is_cut_off: false,
            disk_free_at: Time(0),
            sync_time: Duration::ZERO,
            saves: true,
            checkpoints: true,
            has_bad_memory: false,
            loads: 0,
            reported: Slot(0),
            dispute: None,
            process: None,
        };
        let mut shard = Shard {
            log: Log::new(&first),
            first,
            trimmed: Slot(0),
            nodes: (0..replicas).map(node).collect(),
            settings: Settings::default(),
            loss: 0.0,
            link_rate: None,
            carried_bytes: 0,
            thin_links: BTreeMap::new(),
            tamper: |_| {},
            tamper_from: None,
            answers_fetches: true,
            outbox: Vec::new(),
            answer: None,
            repliers: BTreeSet::new(),
            announced: Slot(0),
            network: VecDeque::new(),
            now: Time(0),
            rng: SmallRng::seed_from_u64(1),
        };
        (0..replicas as usize).for_each(|index| shard.start(index));
        shard.run_until(|shard| (0..shard.nodes.len()).all(|index| shard.replica(index).serving));
        assert!(shard.now <= Time(0) + shard.settings.patience, "new replicas were slow to serve");
        shard
    }

    /// Stops every replica and begins a new log, as if the acceptors had been formatted again.
    pub fn begin_log(&mut self, round: u64) {
        (0..self.nodes.len()).for_each(|index| self.crash(index));
        let ballot = Ballot { round, ..Ballot::default() };
        Arc::make_mut(&mut self.first).log = Some(LogId::begun_by(ballot));
        self.log = Log::begun_by(ballot, &self.first);
        (self.trimmed, self.announced, self.network) = Default::default();
    }

    /// Makes a node that is up believe that the acceptors are in this log.
    pub fn move_to_log(&mut self, index: usize, log: Option<LogId>) {
        let cx = &mut self.nodes[index].process.as_mut().expect("the node is up").host.cx;
        (cx.log, cx.acceptors_log) = (log, log);
    }

    /// Tells a node that is up of a new membership.
    pub fn change_membership(&mut self, index: usize, edit: impl FnOnce(&mut Membership)) {
        let host = &self.nodes[index].process.as_ref().expect("the node is up").host;
        let mut next = Membership::clone(&host.cx.membership);
        next.epoch.0 += 1;
        edit(&mut next);
        self.network.push_back((HUB, NodeId(index as u32), Message::Membership(next.into())));
        self.tick();
    }

    pub fn reseed(&mut self, seed: u64) {
        self.rng = SmallRng::seed_from_u64(seed);
    }

    pub fn start(&mut self, index: usize) {
        let (me, node) = (NodeId(index as u32), &mut self.nodes[index]);
        let mut cx = Context::new(me, self.first.clone(), self.settings.clone(), self.rng.random());
        cx.now = self.now;
        let executor = Inline::new(node.fs.clone(), setup(me, &self.first, node.tuning));
        let (host, jobs) = (Host::new(cx, None), VecDeque::new());
        node.process = Some(Process { host, executor, jobs, disk_jobs: Vec::new() });
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// Loses what is on the thin links, and tells a node that its links to the others have broken.
    pub fn break_links(&mut self, index: usize) {
        self.thin_links.clear();
        let peers = (0..self.nodes.len() as u32).map(NodeId);
        let host = &mut self.nodes[index].process.as_mut().expect("the node is up").host;
        peers.for_each(|peer| host.on_link_down(peer));
    }

    /// Cuts the node's power.
    pub fn crash(&mut self, index: usize) {
        self.nodes[index].process = None;
        self.nodes[index].fs.crash(&mut self.rng);
    }

    pub fn restart(&mut self, index: usize) {
        self.crash(index);
        self.start(index);
    }

    pub fn is_up(&self, index: usize) -> bool {
        self.nodes[index].process.is_some()
    }

    pub fn status(&self, index: usize) -> Status {
        self.nodes[index].process.as_ref().expect("the node is up").host.status()
    }

    pub fn replica(&self, index: usize) -> ReplicaStatus {
        self.status(index).replica.expect("the node is a replica")
    }

    pub fn count(&self, index: usize, note: Note) -> u64 {
        self.status(index).counts[<&str>::from(note)]
    }

    /// Gives a replica an event, as if its executor had reported that.
    pub fn report(&mut self, index: usize, event: Event) {
        self.nodes[index].process.as_mut().expect("the node is up").host.on_replica(event);
    }

    pub fn tell(&mut self, index: usize, message: ToReplica) {
        self.network.push_back((HUB, NodeId(index as u32), Message::Replica(message)));
    }

    /// Asks a question as an operator does.
    pub fn ask(&mut self, index: usize, question: wire::catch_up::Question) {
        let host = &mut self.nodes[index].process.as_mut().expect("the node is up").host;
        let (conn, order) = (ConnId(1), wire::frontend::Admin::AskReplica(question));
        host.on_client_open(conn, access::Credentials::UNAUTHENTICATED);
        host.on_request(conn, wire::frontend::Request::Admin { tag: Tag(0), order });
    }

    /// Writes one slot a tick.
    pub fn churn(&mut self, slots: u64) {
        for _ in 0..slots {
            self.log.churn(1);
            self.tick();
        }
    }

    /// Lets time pass in which nothing runs.
    pub fn skip(&mut self, span: Duration) {
        self.now = self.now + span;
    }

    pub fn run_for(&mut self, span: Duration) {
        (0..span.as_millis() / TICK.as_millis()).for_each(|_| self.tick());
    }

    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Shard) -> bool) {
        for _ in 0..20_000 {
            if condition(self) {
                return;
            }
            self.tick();
        }
        let up = (0..self.nodes.len()).filter(|&index| self.is_up(index));
        panic!("stuck: {:?}", up.map(|index| self.status(index).waiting).collect::<Vec<_>>());
    }

    /// Waits for the node to serve the whole log, and checks its state against the reference.
    #[track_caller]
    pub fn assert_catches_up(&mut self, index: usize) {
        let is_current = |shard: &Shard| {
            let replica = shard.replica(index);
            replica.serving && replica.applied == shard.log.end()
        };
        self.churn(1);
        self.run_until(is_current);
        self.churn(6);
        self.run_until(is_current);
        let state_hashes = self.replica(index).state_hashes;
        assert_eq!(state_hashes.last(), self.log.state_hashes.last());
        assert!(state_hashes.iter().all(|state_hash| self.log.state_hashes.contains(state_hash)));
    }

    pub fn tick(&mut self) {
        self.now = self.now + TICK;
        let committed = self.log.end();
        for index in 0..self.nodes.len() {
            for slot in (self.announced.0 + 1..=committed.0).map(Slot) {
                let value = self.log.value(slot);
                self.tell(index, ToReplica::Chosen { epoch: Epoch(0), slot, value, committed });
            }
            self.tell(index, ToReplica::Committed { slot: committed });
        }
        self.announced = committed;
        for (from, to, message) in std::mem::take(&mut self.network) {
            let is_replica = |node: NodeId| (node.0 as usize) < self.nodes.len();
            match self.link_rate.filter(|_| from != to && is_replica(from) && is_replica(to)) {
                Some(rate) => self.queue_on_thin_link((from, to), message, rate),
                None => self.deliver(from, to, message),
            }
        }
        for (from, to) in Vec::from_iter(self.thin_links.keys().copied()) {
            while let Some(link) = self.thin_links.get_mut(&(from, to))
                && let Some((_, message)) = link.pop_front_if(|(arrival, _)| *arrival <= self.now)
            {
                self.deliver(from, to, message);
            }
        }
        for index in 0..self.nodes.len() {
            if self.step(index).is_err() {
                self.crash(index);
            }
        }
    }

    fn queue_on_thin_link(&mut self, ends: (NodeId, NodeId), message: Message, rate: usize) {
        let (link, bytes) =
            (self.thin_links.entry(ends).or_default(), codec::encode(&message).len());
        let start = link.back().map_or(self.now, |&(last, _)| last.max(self.now));
        link.push_back((start + Duration::from_secs_f64(bytes as f64 / rate as f64), message));
        self.carried_bytes += bytes;
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, message: Message) {
        match (self.nodes.get_mut(to.0 as usize), message) {
            (Some(_), _) if from != HUB && self.rng.random_bool(self.loss) => {}
            (Some(node), _) if from == HUB && node.is_cut_off => {}
            (Some(node), mut message) => {
                if self.tamper_from.is_none_or(|only| only == from) {
                    (self.tamper)(&mut message);
                }
                if let Some(Process { host, .. }) = &mut node.process {
                    let (log, epoch) = (host.cx.log, host.cx.membership.epoch);
                    host.on_message(from, Envelope { log, epoch, message });
                }
            }
            (None, Message::Acceptor(ToAcceptor::Fetch { .. })) if !self.answers_fetches => {}
            (None, Message::Acceptor(question)) => {
                let found = Message::Found(Role::Replica, self.find(question));
                self.network.push_back((HUB, from, found));
            }
            (None, Message::Leader(ToLeader::Checkpointed { durable, dispute })) => {
                let node = &mut self.nodes[from.0 as usize];
                (node.reported, node.dispute) = (durable, dispute);
            }
            (None, message) => {
                self.repliers.extend(matches!(message, Message::Unbatcher(_)).then_some(from));
                self.outbox.push((to, message));
            }
        }
    }

    fn find(&self, question: ToAcceptor) -> Found {
        let kept = |slot: &Slot| (self.trimmed.next()..=self.log.end()).contains(slot);
        let vote = |slot| Vote { slot, ballot: Ballot::default(), value: self.log.value(slot) };
        match question {
            ToAcceptor::List { ticket, from, through, .. } => {
                let slots = (from.0..=through.0).map(Slot).filter(kept);
                let votes = slots.map(|slot| vote(slot).header()).collect();
                let (incarnation, ballot, trimmed) =
                    (Incarnation(1), Some(Ballot::default()), self.trimmed);
                Found::Listing(Listing {
                    ticket,
                    incarnation,
                    ballot,
                    trimmed,
                    from,
                    through,
                    votes,
                })
            }
            ToAcceptor::Fetch { ticket, slots, .. } => {
                let mut bytes = 0;
                let fits = |vote: &Vote| {
                    let has_room = bytes <= disk::LOAD_LIMIT_BYTES;
                    bytes += vote.value.size_bytes();
                    has_room
                };
                let votes = slots.into_iter().filter(kept).map(vote).take_while(fits).collect();
                Found::Votes { ticket, votes }
            }
            other => panic!("a replica does not ask {other:?}"),
        }
    }

    fn step(&mut self, index: usize) -> io::Result<()> {
        let node = &mut self.nodes[index];
        let Some(Process { host, executor, jobs, disk_jobs }) = &mut node.process else {
            return Ok(());
        };
        host.cx.now = self.now;
        host.poll(|| self.now);
        for effect in std::mem::take(&mut host.cx.effects) {
            match effect {
                Effect::Send(to, sent) => self.network.push_back((host.cx.me, to, sent.message)),
                Effect::Answer(_, bytes) => {
                    if let Ok(wire::frontend::Response::ReplicaAnswer { answer, .. }) =
                        codec::decode(&bytes)
                    {
                        self.answer = Some(answer);
                    }
                }
                Effect::Replica => jobs.push_back(host.take_job()),
                _ => {}
            }
        }
        let is_disk_free = self.now >= node.disk_free_at;
        if is_disk_free {
            node.disk_free_at = self.now + node.sync_time;
            disk_jobs.drain(..).rev().for_each(|job| jobs.push_front(job));
        }
        while let Some(job) = jobs.pop_front_if(|_| !node.stalled) {
            let needs_disk =
                matches!(job, Job::Answer { .. } | Job::Store { .. } | Job::Migration(_));
            if needs_disk && !is_disk_free {
                disk_jobs.push(job);
                continue;
            }
            node.loads += u32::from(matches!(job, Job::Load));
            if node.has_bad_memory && matches!(job, Job::Migration(Task::TestMemory)) {
                host.on_replica(Event::Migration(Report::Tested(Some("a bad bit".into()))));
                continue;
            }
            executor.run(job)?.into_iter().for_each(|event| host.on_replica(event));
        }
        if node.saves && self.rng.random_ratio(1, 3) {
            executor.save()?.into_iter().for_each(|event| host.on_replica(event));
        }
        if node.checkpoints {
            executor.checkpoint()?;
        }
        Ok(())
    }
}
