//! Real partitions of the namespace behind the planner's traits, on tokio's paused clock.
//!
//! Each request takes effect at once, after a random delay. So requests from different callers
//! interleave in every order, but no transaction is ever seen half done.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlog_client::{Failure, Reader};
use gridlog_machine::parts::{Costs, Routing};
use gridlog_machine::{
    Growth, Moment, PartitionId, Position, Route, StateMachine, codec, transact_with_growth,
};
use gridlog_metadata::api::{
    Answer, Op, ROOT_PARTITION, Range, Redirect, Reply, decode_command, decode_reply, partition_of,
};
use gridlog_metadata::{Namespace, check_invariants};
use gridlog_planner::{Observer, Statistics, Writer};
use gridlog_protocol::memory::{Restriction, Usage};
use gridlog_protocol::wire::load::{Load, Loads, Sample};
use gridlog_protocol::wire::planner::PlannerStatus;
use gridlog_protocol::wire::status::{ReplicaStatus, Weight, Weights};
use gridlog_protocol::{AutoSplit, Membership, NodeId, ShardId};
use rand::prelude::*;

pub const VOLUME: &str = "/v";
const WRITE_TIMEOUT: Duration = Duration::from_secs(40);
const MAX_DELAY_MS: u64 = 4;

pub struct World {
    pub partitions: RefCell<BTreeMap<PartitionId, Namespace>>,
    /// The volume's home partition as it would be if nothing were ever split.
    unsplit: RefCell<Namespace>,
    position: Cell<u64>,
    pub membership: RefCell<Membership>,
    pub rng: RefCell<StdRng>,
    /// The share of writes whose answer is lost, half of them before they take effect.
    pub loss: Cell<f64>,
    pub status: RefCell<PlannerStatus>,
    pub shards: RefCell<BTreeMap<ShardId, Memory>>,
    /// No transfer from or to these partitions ever succeeds.
    pub broken: RefCell<BTreeSet<PartitionId>>,
    /// A shard whose replicas report nothing. A write that needs it waits, and then fails.
    pub dead: Cell<Option<ShardId>>,
    /// When the planner last tried to change each volume, by its home.
    pub last_tried: RefCell<BTreeMap<PartitionId, Instant>>,
    /// Samples of a load on the volume's home partition, and the share of a thread that it takes.
    pub samples: RefCell<Vec<Sample>>,
    pub load: Cell<f32>,
    pub backlog: Cell<Duration>,
    reports: Cell<u64>,
    /// Every write holds a clone while it is under way.
    writing: Rc<()>,
    pub most_writes_at_once: Cell<usize>,
}

/// A shard's memory, as of when it was last [weighed](World::weigh).
#[derive(Clone, Debug, Default)]
pub struct Memory {
    pub limit_bytes: u64,
    pub state_bytes: u64,
    pub stopped: Restriction,
}

impl Memory {
    pub fn fill(&self) -> f64 {
        self.state_bytes as f64 / self.limit_bytes as f64
    }
}

impl World {
    pub fn new(seed: u64) -> World {
        World::with_shards(seed, 2)
    }

    pub fn with_shards(seed: u64, shards: u16) -> World {
        let layout = gridlog_cluster::Layout { shards: Some(shards), ..Default::default() };
        let memory = |id| (ShardId(id), Memory { limit_bytes: 16 << 30, ..Memory::default() });
        let world = World {
            partitions: RefCell::default(),
            unsplit: RefCell::new(Namespace::new(partition_of(VOLUME))),
            position: Cell::new(1),
            membership: RefCell::new(layout.membership().unwrap()),
            rng: RefCell::new(StdRng::seed_from_u64(seed)),
            loss: Cell::new(0.0),
            status: RefCell::default(),
            shards: RefCell::new((0..shards).map(memory).collect()),
            broken: RefCell::default(),
            dead: Cell::default(),
            last_tried: RefCell::default(),
            samples: RefCell::default(),
            load: Cell::default(),
            backlog: Cell::default(),
            reports: Cell::default(),
            writing: Rc::default(),
            most_writes_at_once: Cell::default(),
        };
        let mkdir = codec::encode(&Op::Mkdir { path: VOLUME, mode: None, owner: None });
        world.transact(&[partition_of(VOLUME), ROOT_PARTITION], &mkdir);
        world.unsplit.replace(world.partitions.borrow()[&partition_of(VOLUME)].clone());
        world
    }

    pub fn set(&self, mode: AutoSplit) {
        self.membership.borrow_mut().settings.auto_split = mode as u64;
    }

    /// Runs a user's write as a transaction of all partitions, and checks it against the unsplit copy.
    pub fn execute(&self, op: Op<'_>) {
        let (command, mut expected) = (codec::encode(&op), Vec::new());
        let mut result = self.transact_everywhere(&command);
        if let (Op::Rename { from, to, .. }, Ok(Reply::Redirect(Redirect::NeedsSplit))) =
            (op, decode_reply(&result))
        {
            self.split_down_to(from);
            self.split_down_to(to.rsplit_once('/').unwrap().0);
            result = self.transact_everywhere(&command);
        }
        self.unsplit.borrow_mut().apply(self.moment(), &command, &mut expected);
        assert_eq!(decode_reply(&result), decode_reply(&expected), "{op:?}");
    }

    pub fn split_down_to(&self, path: &str) {
        for end in path.match_indices('/').map(|(slash, _)| slash).skip(1).chain([path.len()]) {
            let split = Op::Split { path: &path[..end], most_split_directories: u32::MAX };
            self.transact_everywhere(&codec::encode(&split));
        }
    }

    /// Each split directory, with the starts of its ranges.
    pub fn table(&self) -> Vec<(String, Vec<String>)> {
        let result = self
            .query(partition_of(VOLUME), &codec::encode(&Op::Table { path: VOLUME, after: None }));
        let Ok(Reply::Ok(Answer::Table { directories, more: false })) = decode_reply(&result)
        else {
            panic!("the table takes more than a page");
        };
        let starts = |ranges: Vec<Range>| ranges.into_iter().map(|it| it.start).collect();
        directories.into_iter().map(|it| (it.path, starts(it.ranges))).collect()
    }

    pub fn assert_holds_the_true_tree(&self) {
        assert_eq!(self.checked_digest(), self.unsplit.borrow().logical_digest());
    }

    /// A hash of all the volumes' contents, wherever they are.
    pub fn checked_digest(&self) -> u64 {
        let partitions = self.partitions.borrow();
        check_invariants(partitions.values()).unwrap();
        let parts = partitions.iter().filter(|(id, _)| **id != ROOT_PARTITION);
        parts.fold(0, |sum, (_, it)| sum.wrapping_add(it.logical_digest()))
    }

    pub fn shard_of(&self, partition: PartitionId) -> ShardId {
        self.membership.borrow().placement.shard_of(partition)
    }

    /// Measures the shards, and stops the volumes that replicas would stop.
    pub fn weigh(&self) {
        let mut usages = BTreeMap::<ShardId, Usage>::new();
        for (&id, partition) in self.partitions.borrow().iter() {
            let (usage, guests) =
                (usages.entry(self.shard_of(id)).or_default(), partition.bytes_of_other_accounts());
            let own = partition.size_bytes() - guests.iter().map(|it| it.1).sum::<u64>();
            usage.state_bytes += partition.size_bytes();
            usage.accounts.extend(guests.into_iter().chain([(id, own)]));
        }
        for (id, memory) in self.shards.borrow_mut().iter_mut() {
            let usage = usages.remove(id).unwrap_or_default();
            memory.stopped = usage.restriction(memory.limit_bytes, &memory.stopped);
            memory.state_bytes = usage.state_bytes;
        }
    }

    fn moment(&self) -> Moment {
        Moment::new(Position(self.position.get()), 1, 0, 0)
    }

    pub fn query(&self, id: PartitionId, query: &[u8]) -> Vec<u8> {
        let (mut result, partitions) = (Vec::new(), self.partitions.borrow());
        partitions.get(&id).unwrap_or(&Namespace::new(id)).read(0, query, &mut result);
        result
    }

    fn transact_everywhere(&self, command: &[u8]) -> Vec<u8> {
        let is_used = |(&id, it): (&_, &Namespace)| {
            (it.size_bytes() > 0 && id != ROOT_PARTITION).then_some(id)
        };
        let all: Vec<_> = self.partitions.borrow().iter().filter_map(is_used).collect();
        self.transact(&all, command)
    }

    /// With no quotas set, no vote waits for a message.
    pub fn transact(&self, participants: &[PartitionId], command: &[u8]) -> Vec<u8> {
        self.position.update(|position| position + 1);
        let growth = |id| {
            let stopped = &self.shards.borrow()[&self.shard_of(id)].stopped;
            if stopped.stops(Namespace::account_of(id, command)) {
                Growth::Stopped
            } else {
                Growth::Allowed
            }
        };
        let partitions = &mut self.partitions.borrow_mut();
        transact_with_growth(partitions, self.moment(), participants, command, growth).unwrap()
    }

    async fn delay(&self) {
        let ms = self.rng.borrow_mut().random_range(1..=MAX_DELAY_MS);
        self.sleep(Duration::from_millis(ms)).await;
    }

    fn is_lost(&self) -> bool {
        self.rng.borrow_mut().random_bool(self.loss.get() / 2.0)
    }
}

impl Reader for World {
    async fn read(&self, partition: PartitionId, query: &[u8]) -> Result<Vec<u8>, Failure> {
        self.delay().await;
        Ok(self.query(partition, query))
    }

    fn timeout(&self) -> Duration {
        Duration::MAX
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }

    async fn sleep_until(&self, deadline: Instant) {
        tokio::time::sleep_until(deadline.into()).await;
    }
}

impl Writer for World {
    async fn write(&self, route: Route, command: &[u8]) -> Result<Vec<u8>, Failure> {
        self.most_writes_at_once.update(|most| most.max(Rc::strong_count(&self.writing)));
        let _writing = self.writing.clone();
        self.delay().await;
        let (op, broken) = (decode_command(command).unwrap().0, self.broken.borrow().clone());
        let home = partition_of(op.path());
        self.last_tried.borrow_mut().insert(home, self.now());
        if route.partitions().iter().any(|&it| Some(self.shard_of(it)) == self.dead.get()) {
            self.sleep(WRITE_TIMEOUT).await;
            return Err(Failure::Unknown);
        }
        if matches!(op, Op::Transfer { .. })
            && route.partitions().iter().any(|it| broken.contains(it))
        {
            return Err(Failure::Overloaded);
        }
        let result = (!self.is_lost()).then(|| self.transact(route.partitions(), command));
        self.delay().await;
        result.filter(|_| !self.is_lost()).ok_or(Failure::Unknown)
    }
}

impl Observer for World {
    async fn statistics(&self) -> Option<Statistics> {
        self.weigh();
        self.reports.update(|count| count + 1);
        let (membership, partitions) =
            (Arc::new(self.membership.borrow().clone()), self.partitions.borrow());
        let status = |shard| {
            let held =
                || partitions.iter().filter(|(id, _)| membership.placement.shard_of(**id) == shard);
            let weights = Weights {
                heaviest: held()
                    .map(|(&id, it)| (id, Weight { bytes: it.size_bytes(), ops: 0 }))
                    .collect(),
                with_routes: held().filter(|(_, it)| it.has_routes()).map(|(&id, _)| id).collect(),
                ..Weights::default()
            };
            let Memory { limit_bytes, state_bytes, stopped } = self.shards.borrow()[&shard].clone();
            let home = (partition_of(VOLUME), Load { writes: 0.0, reads: self.load.get() });
            let is_busy = self.shard_of(home.0) == shard && !self.samples.borrow().is_empty();
            let busiest = Vec::from_iter(is_busy.then_some(home));
            ReplicaStatus {
                backlog: self.backlog.get(),
                serving: true,
                state_bytes,
                state_limit_bytes: limit_bytes,
                is_shard_full: stopped != Restriction::None,
                weights,
                loads: Loads {
                    lanes: 2,
                    cores: 2.0,
                    serial: self.reports.get(),
                    total: busiest.iter().map(|it| it.1).sum(),
                    busiest,
                },
                ..Default::default()
            }
        };
        let live = membership.nodes.iter().filter(|(_, it)| it.shard != self.dead.get());
        let replicas = live.filter_map(|(&id, it)| Some((id, status(it.shard?))));
        Some(Statistics { replicas: replicas.collect(), ..Statistics::of(membership.clone(), []) })
    }

    async fn samples(&self, _: NodeId, _: PartitionId) -> Vec<Sample> {
        self.samples.borrow().clone()
    }

    fn report(&self, status: &PlannerStatus) {
        self.status.replace(status.clone());
    }
}
