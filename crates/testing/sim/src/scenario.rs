//! The layout, settings, load and mix of faults that a seed stands for.
//!
//! Each seed leaves out some kinds of fault and overdoes others, because a run with a little of
//! everything seldom stays in one odd state for long enough to go wrong there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gridlog_metadata::Namespace;
use gridlog_protocol::{
    Epoch, Grid, LogFormat, MachineId, Member, Membership, NodeId, Placement, Role, Settings,
    ShardId, Slot, Time,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use strum::VariantArray;

use crate::env::PATIENCE;
use crate::faults::Fault;
use crate::guest::Guest;
use crate::machine::{Chain, MachineKind, Spy};
use crate::network::Weather;
use crate::scripts::ScriptKind;
use crate::settings::TINY_STATE_LIMIT_BYTES;
use crate::tree::TreeScenario;

const STATELESS: [Role; 4] = [Role::Batcher, Role::Leader, Role::Proxy, Role::Unbatcher];
const TINY_SHARE: f64 = 0.8;
/// The share of the seeds in which nodes may take the short write path. The rest relay every slot.
const SHORT_PATH_SHARE: f64 = 0.7;
/// The share of the seeds that try to bring a past grid back to life.
const REVIVAL_SHARE: f64 = 0.15;
/// That takes two changes of membership first, so their storms last at least this long.
const REVIVAL_PATIENCES: u32 = 60;
const LAST_EPOCH: Epoch = Epoch(500);
/// The share of the seeds in which each script runs.
const SCRIPT_SHARE: f64 = 0.25;

pub type Draw = fn(&mut SmallRng) -> Scenario;

#[derive(Debug)]
pub struct Scenario {
    pub first: Arc<Membership>,
    /// The first members that share a process. See [`crate::servers`].
    pub processes: Vec<Vec<NodeId>>,
    pub settings: Settings,
    /// Whether each start of a node or a client departs from those settings in its own way.
    pub mixes_settings: bool,
    pub weather: Weather,
    /// The longest that a disk or a round of execution takes.
    pub disk_delay: Duration,
    /// How often a replica starts with sizes so small that it soon compacts.
    pub tiny_share: f64,
    /// Each with its weight.
    pub faults: Vec<(Fault, u32)>,
    pub fault_gap: Duration,
    /// How often a fault follows hard on a step of an election or of a change of membership.
    pub ambush_chance: f64,
    /// The operator asks for no later epoch. Each new epoch draws ambushes, which may change the
    /// membership again, so without a limit some runs would never finish.
    pub last_epoch: Epoch,
    pub steers_towards_revival: bool,
    /// Whether to strand votes, and delay their recovery. See [`crate::stranding`].
    pub strands_votes: bool,
    /// When the faults end.
    pub calm_at: Time,
    pub clients: usize,
    /// Whether the clients all have the same principal, instead of one each.
    pub has_one_tenant: bool,
    /// Whether they have the library's default options, instead of random ones.
    pub has_default_clients: bool,
    /// The longest that a client waits between bursts.
    pub think: Duration,
    /// Whether clients now and then close their sessions with requests in flight. They always close
    /// them when they are done.
    pub closes_early: bool,
    pub read_share: f64,
    pub pair_share: f64,
    /// Whether commands lock only some keys, and transactions have any number of participants, later
    /// votes, messages and aborts. Otherwise each locks everything, and a transaction has two.
    pub varies_commands: bool,
    pub partitions: u16,
    /// Whether the commands also carry operations on the namespace.
    pub uses_namespace: bool,
    /// Set if the cluster runs the namespace itself, and splits its tree. See [`crate::tree`].
    pub tree: Option<TreeScenario>,
    /// Set if the cluster runs somebody else's state machine. See [`crate::guest`].
    pub guest: Option<Guest>,
    /// Whether its machines have finite capacity. See [`crate::service`].
    pub judges_service: bool,
    /// The actors besides the ordinary clients.
    pub scripts: Vec<ScriptKind>,
    /// The most memory that a replica gives to the change feed. `None` is enough for every change.
    pub feed_bytes: Option<u64>,
    /// How much a replica may queue for its journal, in place of what its tuning allows.
    pub backlog_bytes: Option<usize>,
    /// How often a backup stalls before a question, as if its storage were slow.
    pub slow_upload_chance: f64,
    /// The slot of the backup that the cluster begins from, or else zero.
    pub restored_at: Slot,
}

impl Scenario {
    pub fn draw(rng: &mut SmallRng) -> Scenario {
        let variety = pick(rng, [0.2, 0.4, 0.7]);
        let faults = Fault::VARIANTS.iter().map(|&fault| {
            let chance = if fault.is_subtle() { variety + 0.25 } else { variety };
            (fault, u32::from(rng.random_bool(chance)) * pick(rng, [1, 2, 6]))
        });
        let (faults, mut first) = (faults.collect(), layout(rng));
        let messages_per_second = pick(rng, [2_000, 20_000]);
        first.settings.session_ttl_ms = pick(rng, [3_000, 90_000, 90_000]);
        let steers_towards_revival = rng.random_bool(REVIVAL_SHARE);
        let least_storm = if steers_towards_revival { REVIVAL_PATIENCES } else { 0 };
        Scenario {
            faults,
            first: Arc::new(first),
            processes: Vec::new(),
            settings: Settings {
                patience: PATIENCE,
                messages_per_second,
                short_path: rng.random_bool(SHORT_PATH_SHARE),
                trim_slack: PATIENCE * pick(rng, [0, 0, 5, 200]),
                trust_disks: rng.random_bool(0.25),
                state_limit_bytes: if rng.random_bool(0.1) {
                    TINY_STATE_LIMIT_BYTES
                } else {
                    u64::MAX
                },
                // The runs with large batches have windows that a few answers fill.
                answer_window_bytes: if messages_per_second == 2_000 { 16 } else { 512 << 10 },
                ..Settings::default()
            },
            mixes_settings: rng.random_bool(0.6),
            weather: if rng.random_bool(0.3) { Weather::FAIR } else { Weather::draw(rng) },
            disk_delay: Duration::from_millis(pick(rng, [1, 10, 60])),
            tiny_share: TINY_SHARE,
            fault_gap: PATIENCE * pick(rng, [1, 3, 3, 8]),
            ambush_chance: pick(rng, [0.0, 0.03, 0.15]),
            last_epoch: LAST_EPOCH,
            steers_towards_revival,
            strands_votes: false,
            calm_at: Time::default() + PATIENCE * pick(rng, [15, 30, 30, 50, 100]).max(least_storm),
            clients: rng.random_range(1..=4),
            has_one_tenant: false,
            has_default_clients: false,
            think: PATIENCE * pick(rng, [1, 2, 2, 8]),
            closes_early: true,
            read_share: pick(rng, [0.1, 0.5, 0.8]),
            pair_share: pick(rng, [0.0, 0.1, 0.5]),
            varies_commands: true,
            partitions: rng.random_range(2..=6),
            uses_namespace: rng.random_bool(0.15),
            tree: None,
            guest: None,
            judges_service: false,
            scripts: draw_scripts(rng),
            feed_bytes: pick(rng, [None, None, Some(600), Some(12_000)]),
            backlog_bytes: None,
            slow_upload_chance: 0.05,
            restored_at: Slot::default(),
        }
    }

    /// No faults, and roles in the proportions that many frontends need: mostly batchers.
    pub fn large(nodes: usize, loaded: bool) -> Scenario {
        let (shards, columns) = (nodes.div_ceil(16) as u16, nodes.div_ceil(250));
        let mut first = unstaffed(shards, 2, false);
        let mut hire = |roles, shard| enrol(&mut first, roles, shard);
        let mut column = || (0..3).map(|_| hire(&[Role::Acceptor], None)).collect();
        let columns = (0..columns).map(|_| column()).collect();
        (0..3).for_each(|_| _ = hire(&[Role::Leader], None));
        (0..2 + nodes / 100).for_each(|_| _ = hire(&[Role::Proxy], None));
        (0..3 * shards).for_each(|copy| _ = hire(&[Role::Replica], Some(ShardId(copy / 3))));
        first.grid.columns = columns;
        let batchers = nodes.saturating_sub(first.nodes.len()).max(1);
        (0..batchers).for_each(|_| _ = enrol(&mut first, &[Role::Batcher, Role::Unbatcher], None));
        Scenario {
            first: Arc::new(first),
            processes: Vec::new(),
            settings: Settings::default(),
            mixes_settings: false,
            weather: Weather::FAIR,
            disk_delay: Duration::from_millis(1),
            tiny_share: TINY_SHARE,
            faults: Vec::new(),
            fault_gap: PATIENCE * 1000,
            ambush_chance: 0.0,
            last_epoch: LAST_EPOCH,
            steers_towards_revival: false,
            strands_votes: false,
            calm_at: Time::NEVER,
            clients: if loaded { 4 * batchers } else { 0 },
            has_one_tenant: false,
            has_default_clients: false,
            think: PATIENCE / 10,
            closes_early: false,
            read_share: 0.77,
            pair_share: 0.0,
            varies_commands: false,
            partitions: 4 * shards,
            uses_namespace: false,
            tree: None,
            guest: None,
            judges_service: false,
            scripts: Vec::new(),
            feed_bytes: None,
            backlog_bytes: None,
            slow_upload_chance: 0.0,
            restored_at: Slot::default(),
        }
    }

    /// No faults and no clients, on another number of shards than the `old` cluster had.
    pub fn restored(at: Slot, old: &Membership, rng: &mut SmallRng) -> Scenario {
        let differs = |new: &Membership| new.shards().len() != old.placement.shards().len();
        let first = std::iter::repeat_with(|| layout(rng)).find(differs).expect("layouts vary");
        let quiet = Scenario::large(1, false);
        Scenario { first: Arc::new(first), calm_at: Time::default(), restored_at: at, ..quiet }
    }

    pub fn machine(&self) -> MachineId {
        self.machine_kind().id
    }

    pub fn machine_kind(&self) -> MachineKind {
        match &self.guest {
            Some(guest) => guest.kind,
            None if self.tree.is_some() => MachineKind::of::<Spy>(),
            None if self.judges_service => MachineKind::of::<Namespace>(),
            None => MachineKind::of::<Chain>(),
        }
    }

    /// How many clients and scripts there are.
    pub fn actors(&self) -> usize {
        self.clients + self.scripts.len()
    }
}

fn draw_scripts(rng: &mut SmallRng) -> Vec<ScriptKind> {
    use ScriptKind::*;
    [Watcher, Watcher, Tenant, Backup]
        .into_iter()
        .filter(|_| rng.random_bool(SCRIPT_SHARE))
        .collect()
}

pub fn pick<T: Copy, const N: usize>(rng: &mut SmallRng, choices: [T; N]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// Mostly a majority, as most clusters have.
pub fn write_quorum(rows: usize, rng: &mut SmallRng) -> usize {
    if rng.random() { rows / 2 + 1 } else { rng.random_range(1..=rows) }
}

/// Adds a member, whose address is its ID.
pub fn enrol(membership: &mut Membership, roles: &[Role], shard: Option<ShardId>) -> NodeId {
    let id = membership.next_id;
    let (name, address, http) = (format!("node-{id}"), id.to_string(), format!("http-{id}"));
    let roles = roles.iter().copied().collect();
    membership.nodes.insert(id, Member { name, address, http, zone: String::new(), roles, shard });
    membership.next_id.0 += 1;
    id
}

pub fn unstaffed(shards: u16, write_quorum: usize, plain: bool) -> Membership {
    Membership {
        format: LogFormat::LATEST,
        log: None,
        epoch: Epoch::default(),
        since: Slot::default(),
        nodes: BTreeMap::new(),
        next_id: NodeId(1),
        grid: Grid::new(Vec::new(), write_quorum),
        next_shard: ShardId(shards),
        placement: Placement::even(shards),
        plain,
        settings: Default::default(),
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    }
}

fn layout(rng: &mut SmallRng) -> Membership {
    let plain = rng.random_bool(0.1);
    let rows = pick(rng, [1, 2, 2, 3, 3, 3, 3, 4, 5]);
    let columns = if plain { 1 } else { pick(rng, [1, 1, 1, 2, 2, 3]) };
    let shards = if plain { 1 } else { pick(rng, [1, 1, 1, 2, 2, 3, 4]) };
    let mut membership = unstaffed(shards, write_quorum(rows, rng), plain);
    let acceptors = rows * columns + pick(rng, [0, 0, 1, 2]);
    if plain {
        for _ in 0..acceptors {
            enrol(&mut membership, Role::VARIANTS, Some(ShardId(0)));
        }
    } else {
        let mut jobs = vec![(Role::Acceptor, None); acceptors];
        for role in STATELESS {
            jobs.extend(vec![(role, None); pick(rng, [1, 2, 2, 3])]);
        }
        for shard in (0..shards).map(ShardId) {
            jobs.extend(vec![(Role::Replica, Some(shard)); pick(rng, [1, 2, 2, 3, 3, 4])]);
        }
        staff(&mut membership, jobs, rng);
    }
    let acceptors: Vec<_> = membership.with_role(Role::Acceptor).collect();
    membership.grid.columns = acceptors.chunks(rows).take(columns).map(Vec::from).collect();
    membership
}

/// Gives each job a node of its own, or one to share with other roles.
fn staff(membership: &mut Membership, mut jobs: Vec<(Role, Option<ShardId>)>, rng: &mut SmallRng) {
    let sharing = pick(rng, [0.0, 0.0, 0.5, 1.0]);
    jobs.shuffle(rng);
    for (role, shard) in jobs {
        let host = membership.nodes.values_mut().find(|node| !node.roles.contains(&role));
        match host.filter(|_| rng.random_bool(sharing)) {
            Some(host) => {
                host.roles.insert(role);
                host.shard = host.shard.or(shard);
            }
            None => drop(enrol(membership, &[role], shard)),
        }
    }
}
