//! The replicas of one shard, on simulated disks and simulated time.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use gridlog_executor::{Inline, Tuning};
use gridlog_kv::Store;
use gridlog_protocol::disk::Vote;
use gridlog_protocol::grid::Standing;
use gridlog_protocol::message::*;
use gridlog_protocol::replica::Job;
use gridlog_protocol::status::{ReplicaStatus, Status};
use gridlog_protocol::*;
use gridlog_storage::MemFs;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::log::{HUB, Log, membership, setup};

const TICK: Duration = Duration::from_millis(10);

pub struct Shard {
    pub first: Arc<Membership>,
    pub log: Log,
    pub trimmed: Slot,
    pub nodes: Vec<Node>,
    pub settings: Settings,
    /// The share of the messages between replicas that are lost.
    pub loss: f64,
    /// What the replicas have sent to the other roles, and to which node.
    pub outbox: Vec<(NodeId, Message)>,
    announced: Slot,
    network: VecDeque<(NodeId, NodeId, Message)>,
    now: Time,
    rng: SmallRng,
}

pub struct Node {
    pub fs: MemFs,
    pub tuning: Tuning,
    /// Keeps its jobs waiting, as lanes do that cannot keep up.
    pub stalled: bool,
    pub saves: bool,
    pub compacts: bool,
    /// What it last told the leader was durable.
    pub reported: Slot,
    process: Option<Process>,
}

struct Process {
    host: Host,
    executor: Inline<Store, MemFs>,
    jobs: VecDeque<Job>,
}

impl Shard {
    pub fn new(replicas: u32) -> Shard {
        let first = Arc::new(membership(replicas));
        let node = |_| Node {
            fs: MemFs::new(),
            tuning: Tuning::tiny(),
            stalled: false,
            saves: true,
            compacts: true,
            reported: Slot(0),
            process: None,
        };
        let mut shard = Shard {
            log: Log::new(&first),
            first,
            trimmed: Slot(0),
            nodes: (0..replicas).map(node).collect(),
            settings: Settings::default(),
            loss: 0.0,
            outbox: Vec::new(),
            announced: Slot(0),
            network: VecDeque::new(),
            now: Time(0),
            rng: SmallRng::seed_from_u64(1),
        };
        (0..replicas as usize).for_each(|index| shard.start(index));
        shard.tick();
        shard
    }

    pub fn reseed(&mut self, seed: u64) {
        self.rng = SmallRng::seed_from_u64(seed);
    }

    pub fn start(&mut self, index: usize) {
        let (me, node) = (NodeId(index as u32), &mut self.nodes[index]);
        let mut cx = Context::new(me, self.first.clone(), self.settings.clone(), self.rng.random());
        cx.now = self.now;
        let executor = Inline::new(node.fs.clone(), setup(me, &self.first, node.tuning));
        node.process = Some(Process { host: Host::new(cx, None), executor, jobs: VecDeque::new() });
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

    pub fn tell(&mut self, index: usize, message: ToReplica) {
        self.network.push_back((HUB, NodeId(index as u32), Message::Replica(message)));
    }

    /// Writes one slot a tick.
    pub fn churn(&mut self, slots: u64) {
        for _ in 0..slots {
            self.log.churn(1);
            self.tick();
        }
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
        let marks = self.replica(index).marks;
        assert_eq!(marks.last(), self.log.marks.last());
        assert!(marks.iter().all(|mark| self.log.marks.contains(mark)));
    }

    pub fn tick(&mut self) {
        self.now = self.now + TICK;
        let committed = self.log.end();
        for index in 0..self.nodes.len() {
            for slot in (self.announced.0 + 1..=committed.0).map(Slot) {
                let value = self.log.value(slot);
                self.tell(index, ToReplica::Chosen { epoch: Epoch(0), slot, value, committed });
            }
            self.tell(index, ToReplica::Committed(committed));
        }
        self.announced = committed;
        for (from, to, message) in std::mem::take(&mut self.network) {
            self.deliver(from, to, message);
        }
        for index in 0..self.nodes.len() {
            if self.step(index).is_err() {
                self.crash(index);
            }
        }
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, message: Message) {
        match (self.nodes.get_mut(to.0 as usize), message) {
            (Some(_), _) if from != HUB && self.rng.random_bool(self.loss) => {}
            (Some(node), message) => {
                if let Some(Process { host, .. }) = &mut node.process {
                    host.on_message(from, Envelope { epoch: host.cx.membership.epoch, message });
                }
            }
            (None, Message::Acceptor(question)) => {
                let found = Message::Found(Role::Replica, self.find(question));
                self.network.push_back((HUB, from, found));
            }
            (None, Message::Leader(ToLeader::Checkpointed { durable })) => {
                self.nodes[from.0 as usize].reported = durable;
            }
            (None, message) => self.outbox.push((to, message)),
        }
    }

    fn find(&self, question: ToAcceptor) -> Found {
        let kept = |slot: &Slot| (self.trimmed.next()..=self.log.end()).contains(slot);
        let vote = |slot| Vote { slot, ballot: Ballot::default(), value: self.log.value(slot) };
        match question {
            ToAcceptor::List { ticket, from, through, .. } => {
                let slots = (from.0..=through.0).map(Slot).filter(kept);
                let votes = slots.map(|slot| vote(slot).header()).collect();
                let (incarnation, standing, trimmed) =
                    (Incarnation(1), Standing::Voter, self.trimmed);
                Found::Listing(Listing {
                    ticket,
                    incarnation,
                    standing,
                    trimmed,
                    from,
                    through,
                    votes,
                })
            }
            ToAcceptor::Fetch { ticket, slots, .. } => {
                Found::Votes { ticket, votes: slots.into_iter().filter(kept).map(vote).collect() }
            }
            other => panic!("a replica does not ask {other:?}"),
        }
    }

    fn step(&mut self, index: usize) -> io::Result<()> {
        let node = &mut self.nodes[index];
        let Some(Process { host, executor, jobs }) = &mut node.process else { return Ok(()) };
        host.cx.now = self.now;
        host.poll();
        for effect in host.cx.effects.drain(..) {
            match effect {
                Effect::Send(to, sent) => self.network.push_back((host.cx.me, to, sent.message)),
                Effect::Replica(job) => jobs.push_back(job),
                _ => {}
            }
        }
        while let Some(job) = jobs.pop_front_if(|_| !node.stalled) {
            executor.run(job)?.into_iter().for_each(|event| host.on_replica(event));
        }
        if node.saves && self.rng.random_ratio(1, 3) {
            executor.save()?.into_iter().for_each(|event| host.on_replica(event));
        }
        if node.compacts {
            executor.compact()?;
        }
        Ok(())
    }
}
