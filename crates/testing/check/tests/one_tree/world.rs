//! One seeded run: clients, a shuffler and faults, on the toy log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gridlog_check::generator::{Informed, Shuffler};
use gridlog_check::history::{OwnedOp, may_move_a_directory};
use gridlog_client::routing::{CallerNumber, Limits, Operation, RouteCache};
use gridlog_client::{Failure, Identity};
use gridlog_metadata::api::{
    Answer, DeadPage, Kind, MAX_CARRIED_BYTES, MAX_SPLIT_DIRECTORIES, Op, Receipt, Txn,
};
use gridlog_metadata::{Namespace, check_invariants};
use gridlog_protocol::wire::frontend::{NO_FLOOR, Response};
use gridlog_protocol::{ClientId, ConnId, PartitionId, Tag, codec};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::client::{Client, Finished};
use crate::log::{Faults, Log, Request};
use crate::oracle::Oracle;
use crate::shards::Shards;
use crate::spy::{IS_SHORT_OF_MEMORY, OperationId};

/// An operation that has not ended after this long, in the run's own time, makes no progress.
const LONG_TIMEOUT: Duration = Duration::from_secs(60);
/// The shuffler is the first client.
const SHUFFLER: usize = 0;
/// The next one also collects dead files.
const COLLECTOR: usize = 1;

/// What differs from one run to the next.
#[derive(Clone, Debug)]
pub struct Conditions {
    pub shards: u16,
    pub clients: usize,
    pub operations_per_client: usize,
    pub shuffles_at_once: usize,
    pub faults: Faults,
    pub limits: Limits,
    pub sets_quotas: bool,
    pub has_compounds: bool,
    pub is_short_of_memory: bool,
    /// The chance, in each slot, of each of a restart, a restore, a new epoch and a long stall.
    pub upsets: f64,
}

pub struct World {
    pub oracle: Oracle,
    conditions: Conditions,
    log: Log,
    rng: SmallRng,
    clients: Vec<Client>,
    workload: Informed,
    shuffler: Shuffler,
    /// The session that all clients share for anchored writes, and those writes by their numbers.
    shared_session: ClientId,
    anchored: Vec<(OperationId, Option<PartitionId>)>,
    /// The operations that were given little time, and may fail for that reason.
    hurried: BTreeSet<OperationId>,
    has_found_dead_files: bool,
    /// Where each lease was first seen, by its token.
    first_paths: BTreeMap<u64, String>,
}

impl Conditions {
    pub fn random(rng: &mut SmallRng) -> Conditions {
        fn one_of<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
            *choices.choose(rng).expect("there are choices")
        }
        let mut conditions = Conditions {
            shards: rng.random_range(1..=3),
            clients: rng.random_range(1..=6),
            operations_per_client: rng.random_range(1..=4),
            shuffles_at_once: one_of(rng, &[1, 1, 2, 3]),
            faults: Faults {
                loss: one_of(rng, &[0.0, 0.0, 0.01, 0.04]),
                repetition: one_of(rng, &[0.0, 0.05, 0.2]),
                delay_slots: one_of(rng, &[0, 1, 1, 3]),
            },
            limits: Limits {
                most_carried_bytes: one_of(rng, &[0, 60, 200, MAX_CARRIED_BYTES]),
                most_split_directories: one_of(
                    rng,
                    &[3, 12, MAX_SPLIT_DIRECTORIES, MAX_SPLIT_DIRECTORIES],
                ),
                ..Limits::default()
            },
            sets_quotas: rng.random_bool(0.8),
            has_compounds: false,
            is_short_of_memory: rng.random_bool(0.15),
            upsets: one_of(rng, &[0.0, 0.001, 0.005]),
        };
        if conditions.limits.most_split_directories == 12 {
            conditions.limits.most_import_participants = 2;
        }
        conditions
    }

    /// Whether some imports count as too wide for a transaction.
    fn imports_may_be_refused(&self) -> bool {
        self.limits.most_import_participants < Limits::default().most_import_participants
    }
}

impl World {
    pub fn new(seed: u64, conditions: Conditions) -> World {
        let mut rng = SmallRng::seed_from_u64(!seed);
        let mut log = Log::new(Shards::new(conditions.shards), SmallRng::from_rng(&mut rng));
        let mut client = |number| {
            // One cache keeps next to nothing.
            let cache =
                if number == 3 { RouteCache::with_capacity(600) } else { RouteCache::default() };
            Client::new(ConnId(number as u64), open_session(&mut log), cache)
        };
        let clients = (0..=conditions.clients).map(&mut client).collect();
        let shared_session = open_session(&mut log);
        log.faults = conditions.faults;
        IS_SHORT_OF_MEMORY.set(conditions.is_short_of_memory);
        let workload = Informed::new("g", rng.random(), conditions.sets_quotas);
        World {
            oracle: Oracle::new(),
            workload: if conditions.has_compounds { workload.with_compounds() } else { workload },
            shuffler: Shuffler::new(rng.random(), conditions.limits.most_split_directories),
            conditions,
            log,
            rng,
            clients,
            shared_session,
            anchored: Vec::new(),
            hurried: BTreeSet::new(),
            has_found_dead_files: false,
            first_paths: BTreeMap::new(),
        }
    }

    /// Keeps every client and the shuffler busy for this many slots, and then lets them finish.
    pub fn storm(&mut self, slots: u64) {
        for _ in 0..slots {
            for client in SHUFFLER + 1..self.clients.len() {
                if self.clients[client].in_flight() < self.conditions.operations_per_client {
                    self.start_random(client);
                }
            }
            if self.conditions.has_compounds && self.rng.random_ratio(1, 150) {
                self.start_collecting();
            }
            self.stir();
        }
        self.drain();
    }

    /// Reads back the whole tree and every directory's usage.
    pub fn finish(mut self) -> BTreeSet<String> {
        let paths: Vec<_> =
            self.oracle.model().paths().map(|(path, kind)| (path.to_owned(), kind)).collect();
        for (path, _) in paths.iter().filter(|(_, kind)| *kind == Kind::Directory) {
            for op in [Op::List { path, after: None, limit: None }, Op::QuotaGet { path }] {
                let id = self.oracle.begin(op.into());
                self.start(1, id, None, LONG_TIMEOUT);
            }
        }
        self.drain();
        self.collect_the_rest();
        self.check_invariants();
        for counts in self.clients.iter().map(|client| client.cache.counts()) {
            let met = counts.redirected.into_iter().filter(|&(_, count)| count > 0);
            met.for_each(|(kind, _)| self.oracle.reach(format!("redirect {kind}")));
        }
        self.oracle.reached
    }

    fn start_for_collector(&mut self, op: Op<'_>) {
        let id = self.oracle.begin(op.into());
        self.start(COLLECTOR, id, None, LONG_TIMEOUT);
    }

    fn start_collecting(&mut self) {
        for path in &self.oracle.model().collecting_volumes() {
            self.start_for_collector(dead_page(path, None));
        }
    }

    /// Every dead file must be reported once the trash has been emptied, and then be forgotten.
    fn collect_the_rest(&mut self) {
        for path in &self.oracle.model().collecting_volumes() {
            self.start_for_collector(Op::TrashSet { path, keep_s: 0 });
        }
        for _ in 0..2 {
            self.drain();
            self.wait_until_idle();
            self.has_found_dead_files = false;
            self.start_collecting();
        }
        self.drain();
        assert_eq!(self.oracle.deaths.owed().first(), None, "it has leaked");
        assert!(!self.has_found_dead_files, "a page was not forgotten");
    }

    fn drain(&mut self) {
        while self.clients.iter().any(|client| client.in_flight() > 0) {
            self.turn(2);
        }
    }

    /// No reservation, count or transaction may outlive the requests that caused it.
    fn wait_until_idle(&mut self) {
        let deadline = self.log.now() + LONG_TIMEOUT;
        while self.log.shards.is_unsettled()
            || !self.log.shards.copies().iter().all(Namespace::is_idle)
        {
            assert!(self.log.now() < deadline, "the partitions never became idle");
            self.turn(10);
        }
    }

    fn start_random(&mut self, client: usize) {
        let timeout = if self.rng.random_ratio(1, 20) {
            Duration::from_millis(self.rng.random_range(1..60))
        } else {
            LONG_TIMEOUT
        };
        // A repeat is most often of a write that is still in flight elsewhere.
        if !self.anchored.is_empty() && self.rng.random_ratio(1, 8) {
            let age =
                if self.rng.random() { 1 } else { self.rng.random_range(1..=self.anchored.len()) };
            let index = self.anchored.len() - age;
            return self.start(client, self.anchored[index].0, Some(index), timeout);
        }
        let is_holder = self.conditions.has_compounds && self.rng.random_ratio(1, 8);
        let op = is_holder.then(|| self.next_of_holder()).flatten();
        let op = op.unwrap_or_else(|| self.workload.next(self.oracle.model()));
        let is_anchored = !op.get().is_read() && self.rng.random_ratio(1, 4);
        let anchor = self.next_anchor(client, op.get());
        let id = self.oracle.begin(op);
        self.anchored.extend(is_anchored.then_some((id, anchor)));
        self.start(client, id, is_anchored.then(|| self.anchored.len() - 1), timeout);
    }

    /// Leases two files at once, or renews a lease by the path at which it was first seen.
    fn next_of_holder(&mut self) -> Option<OwnedOp> {
        const TTL_MS: u64 = 2000;
        let model = self.oracle.model();
        let leases = model.leases(self.log.shards.log_ms());
        let Some((path, token)) =
            leases.choose(&mut self.rng).filter(|_| self.rng.random_ratio(4, 5))
        else {
            let files = model
                .paths()
                .filter(|&(_, kind)| kind == Kind::File)
                .choose_multiple(&mut self.rng, 2);
            let steps = files.iter().map(|&(path, _)| Op::LeaseAcquire { path, ttl_ms: TTL_MS });
            return (files.len() == 2).then(|| Txn::from_iter(steps).op().into());
        };
        let path = self.first_paths.entry(token).or_insert_with(|| path.into());
        Op::LeaseRenew { path, token, ttl_ms: Some(TTL_MS) }.following(None).map(OwnedOp::from)
    }

    /// In turn: the owner by the client's routes, the home, the owner of another path, and a stranger.
    fn next_anchor(&self, client: usize, op: Op<'_>) -> Option<PartitionId> {
        match self.anchored.len() % 4 {
            0 => self.clients[client].cache.better_anchor(op, None)?.anchor,
            1 => None,
            2 => self.anchored[self.anchored.len() - 2].1,
            _ => Some(PartitionId(self.anchored.len() as u16)),
        }
    }

    fn start(
        &mut self,
        client: usize,
        id: OperationId,
        anchored: Option<usize>,
        timeout: Duration,
    ) {
        let session = ClientId(self.shared_session.0 | Identity::ANCHORED_SESSION);
        let number = anchored.map(|index| CallerNumber {
            identity: Identity::anchored(session, index as u64 + 1, self.anchored[index].1),
            floor: NO_FLOOR,
        });
        self.oracle.add_caller(id);
        self.hurried.extend((timeout < LONG_TIMEOUT).then_some(id));
        let (op, deadline) = (self.oracle.op(id).get(), self.log.now() + timeout);
        let operation = Operation::new(op, number, self.conditions.limits, deadline);
        self.clients[client].start(id, operation);
    }

    /// One slot, with the shuffler at work and perhaps an upset.
    fn stir(&mut self) {
        if self.rng.random_ratio(1, 200) {
            self.shuffler.is_gathering = self.rng.random_ratio(1, 3);
        }
        if self.clients[SHUFFLER].in_flight() < self.conditions.shuffles_at_once
            && let Some(op) = self.shuffler.next(self.oracle.model())
        {
            let id = self.oracle.begin(op);
            self.start(SHUFFLER, id, None, LONG_TIMEOUT);
        }
        let [restarts, restores, reconfigures, stalls] = [4.0, 1.0, 1.0, 1.0]
            .map(|weight| self.rng.random_bool(weight * self.conditions.upsets));
        if restarts {
            let shard = self.rng.random_range(0..self.log.shards.count());
            self.log.shards.restart(shard, self.rng.random_range(1..=3));
        }
        if restores {
            self.log.shards.restore_backup();
        }
        if reconfigures {
            self.log.reconfigure();
        }
        // A stall outlasts a transaction's timeout, and most leases.
        let elapsed_ms = if stalls { 1100 } else { self.rng.random_range(0..4) };
        self.turn(elapsed_ms);
    }

    fn turn(&mut self, elapsed_ms: u64) {
        let turn = self.log.turn(elapsed_ms);
        let has_committed = turn.reports.executions.iter().any(|it| it.is_transaction);
        self.oracle.on_slot(turn.reports.executions, self.log.shards.log_ms());
        turn.reports.events.into_iter().for_each(|event| self.oracle.reach(event));
        if self.rng.random_ratio(1, if has_committed { 3 } else { 20 }) || crate::is_tracing() {
            self.check_invariants();
        }
        for (conn, bytes) in turn.replies {
            self.clients[conn.0 as usize].on_replies(&bytes, self.log.now());
        }
        for client in 0..self.clients.len() {
            for finished in self.clients[client].poll(&mut self.log, self.oracle.clock()) {
                self.on_finished(finished);
            }
        }
    }

    fn on_finished(&mut self, finished: Finished) {
        let (id, op): (_, OwnedOp) = (finished.id, self.oracle.op(finished.id).clone());
        if let Err(failure) = finished.outcome {
            let may_find_table_full = may_move_a_directory(op.get())
                && self.conditions.limits.most_split_directories < MAX_SPLIT_DIRECTORIES
                && matches!(failure, Failure::Overloaded | Failure::Unknown)
                && !finished.is_late;
            let is_too_wide = failure == Failure::ImportTooWide
                && matches!(op.get(), Op::Import { .. })
                && self.conditions.imports_may_be_refused();
            let may_fail = self.hurried.contains(&id) || may_find_table_full || is_too_wide;
            assert!(may_fail, "#{id} {op:?}: {failure:?}");
        }
        if let Some(outcome) = &self.oracle.on_finished(finished) {
            self.workload.learn(op.get(), outcome);
            self.shuffler.learn(op.get(), outcome);
            if let &Ok(Answer::Dead(DeadPage { receipt: Some(receipt), .. })) = outcome {
                let path = op.get().path();
                self.has_found_dead_files = true;
                self.start_for_collector(Op::CollectForget { path, receipt });
                self.start_for_collector(dead_page(path, Some(receipt)));
            }
        }
    }

    fn check_invariants(&mut self) {
        check_invariants(&self.log.shards.copies()).unwrap();
    }
}

fn dead_page(path: &str, after: Option<Receipt>) -> Op<'_> {
    Op::CollectList { path, after, min_age_s: 0, limit: Some(3) }
}

fn open_session(log: &mut Log) -> ClientId {
    log.send(ConnId(0), Tag(0), Request::OpenSession);
    log.turn(1);
    match codec::decode(&log.turn(1).replies[0].1) {
        Ok(Response::SessionOpened { client, .. }) => client,
        other => panic!("no session: {other:?}"),
    }
}
