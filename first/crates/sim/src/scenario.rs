//! The layout, settings, load and mix of faults that a seed stands for.
//!
//! Each seed leaves out some kinds of fault and overdoes others, because a run with a little of
//! everything seldom stays in one odd state for long enough to go wrong there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::{
    Epoch, Grid, Member, Membership, NodeId, Placement, Role, Settings, ShardId, Slot, Time,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use strum::VariantArray;

use crate::env::PATIENCE;
use crate::faults::Fault;
use crate::network::Weather;

const STATELESS: [Role; 4] = [Role::Batcher, Role::Leader, Role::Proxy, Role::Unbatcher];

#[derive(Debug)]
pub struct Scenario {
    pub first: Arc<Membership>,
    pub settings: Settings,
    pub weather: Weather,
    /// The longest that a disk or a round of execution takes.
    pub disk_delay: Duration,
    /// Each with its weight.
    pub faults: Vec<(Fault, u32)>,
    pub fault_gap: Duration,
    /// How often a fault follows hard on a step of an election or of a change of membership.
    pub ambush_chance: f64,
    /// When the faults end.
    pub calm_at: Time,
    pub clients: usize,
    /// The longest that a client waits between bursts.
    pub think: Duration,
    pub read_share: f64,
    pub pair_share: f64,
    pub partitions: u16,
    /// Whether the commands also carry operations on the namespace.
    pub uses_namespace: bool,
}

impl Scenario {
    pub fn draw(rng: &mut SmallRng) -> Scenario {
        let variety = pick(rng, [0.2, 0.4, 0.7]);
        let faults = Fault::VARIANTS.iter().map(|&fault| {
            let chance = if fault.is_subtle() { variety + 0.25 } else { variety };
            (fault, u32::from(rng.random_bool(chance)) * pick(rng, [1, 2, 6]))
        });
        Scenario {
            faults: faults.collect(),
            first: Arc::new(layout(rng)),
            settings: Settings {
                patience: PATIENCE,
                messages_per_second: pick(rng, [2_000, 20_000]),
                session_ttl: PATIENCE * pick(rng, [30, 900, 900]),
                trim_slack: PATIENCE * pick(rng, [0, 0, 5, 200]),
                trust_disks: rng.random_bool(0.25),
                state_limit_bytes: if rng.random_bool(0.1) { 2_000 } else { u64::MAX },
            },
            weather: if rng.random_bool(0.3) { Weather::FAIR } else { Weather::draw(rng) },
            disk_delay: Duration::from_millis(pick(rng, [1, 10, 60])),
            fault_gap: PATIENCE * pick(rng, [1, 3, 3, 8]),
            ambush_chance: pick(rng, [0.0, 0.03, 0.15]),
            calm_at: Time::default() + PATIENCE * pick(rng, [15, 30, 30, 50, 100]),
            clients: rng.random_range(1..=4),
            think: PATIENCE * pick(rng, [1, 2, 2, 8]),
            read_share: pick(rng, [0.1, 0.5, 0.8]),
            pair_share: pick(rng, [0.0, 0.1, 0.5]),
            partitions: rng.random_range(2..=6),
            uses_namespace: rng.random_bool(0.15),
        }
    }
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

fn layout(rng: &mut SmallRng) -> Membership {
    let plain = rng.random_bool(0.1);
    let rows = pick(rng, [1, 2, 2, 3, 3, 3, 3, 4, 5]);
    let columns = if plain { 1 } else { pick(rng, [1, 1, 1, 2, 2, 3]) };
    let shards = if plain { 1 } else { pick(rng, [1, 1, 1, 2, 2, 3, 4]) };
    let mut membership = Membership {
        epoch: Epoch::default(),
        since: Slot::default(),
        nodes: BTreeMap::new(),
        next_id: NodeId(1),
        grid: Grid::new(Vec::new(), write_quorum(rows, rng)),
        placement: Placement::even(shards),
        plain,
    };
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
