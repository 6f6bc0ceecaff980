//! Faults that chance seldom arranges, arranged on purpose. A seed that happens upon one is led
//! astray by the next change to the protocol, but these take their paths with any seed.

use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::log_format::MIN_SESSIONS;
use gridlog_protocol::{Epoch, Grid, Role, Time};
use gridlog_storage::Fs;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::connections::endpoint;
use crate::env::{Env, PATIENCE};
use crate::faults::Fault;
use crate::network::{Cut, CutEffect};
use crate::node::{Ending, Node};
use crate::oracle::{Violation, require};
use crate::scenario::{Scenario, enrol};
use crate::scripts::ScriptKind;
use crate::world::{Run, World};

/// By then the sessions are open, and the replicas have compacted their journals.
const WARM_UP: Duration = Duration::from_secs(4);
const LENGTH: Duration = Duration::from_secs(14);
/// Longer than a session lives here, and than a replica keeps its files for a silent borrower.
const ABSENCE: Duration = Duration::from_secs(6);
/// Flow control promises that service is normal this long after an overload.
const RECOVERY: Duration = Duration::from_secs(2);
pub const FEW_CLIENTS: usize = 4;
/// Their sessions and results make a checkpoint too large to be asked for all at once.
const MANY_CLIENTS: usize = 64;

/// The clients are cut off, with writes in flight, until their sessions have expired.
pub fn simulate_lapsed_sessions(seed: u64) -> Result<Run, Violation> {
    let mut world = warmed_up(seed, FEW_CLIENTS)?;
    let env = &mut world.env;
    let from = (0..env.scenario.clients).map(endpoint).collect();
    let (to, until) = (env.scenario.first.nodes.keys().copied().collect(), env.now + ABSENCE);
    env.network.cut(Cut { from, to, topic: None, until, effect: CutEffect::Drop }, env.now);
    world.run_to_end()
}

/// There are more clients than sessions, so each must wait for another to close its own.
pub fn simulate_full_session_table(seed: u64) -> Result<Run, Violation> {
    let mut scenario = steady(MIN_SESSIONS as usize + FEW_CLIENTS);
    (scenario.calm_at, scenario.closes_early) = (Time::default() + WARM_UP, true);
    scenario.settings.state_limit_bytes = 64 << 10;
    World::new(Env::new(scenario, SmallRng::seed_from_u64(seed), false)).run_to_end()
}

/// A replica loses its disk, and freezes until the files that a peer has offered it are replaced.
pub fn simulate_overtaken_copy(seed: u64) -> Result<Run, Violation> {
    freeze_a_copy(warmed_up(seed, FEW_CLIENTS)?, &[is_asking_a_peer])
}

/// The same, once some of the files have arrived. So the next attempt finds them on the disk.
pub fn simulate_overtaken_half_copy(seed: u64) -> Result<Run, Violation> {
    freeze_a_copy(warmed_up(seed, MANY_CLIENTS)?, &[has_part_of_a_checkpoint])
}

/// Both, one after the other. The second time, the replica has the slots after its manifest, and keeps that.
pub fn simulate_twice_overtaken_copy(seed: u64) -> Result<Run, Violation> {
    freeze_a_copy(warmed_up(seed, MANY_CLIENTS)?, &[is_asking_a_peer, has_part_of_a_checkpoint])
}

/// Every change of membership that a node learns of sets off another, up to `last_epoch`.
pub fn simulate_runaway_changes(last_epoch: Epoch, seed: u64) -> Result<Run, Violation> {
    let scenario = Scenario {
        faults: vec![(Fault::Reshard, 1)],
        ambush_chance: 0.15,
        last_epoch,
        calm_at: Time::default() + WARM_UP,
        clients: 1,
        think: PATIENCE * 8,
        ..Scenario::large(14, true)
    };
    World::new(Env::new(scenario, SmallRng::seed_from_u64(seed), false)).run_to_end()
}

/// A backup's storage is so slow that replicas replace the files which it is copying.
pub fn simulate_overtaken_backup(seed: u64) -> Result<Run, Violation> {
    let mut scenario = Scenario {
        scripts: vec![ScriptKind::Backup],
        slow_upload_chance: 0.5,
        calm_at: Time::default() + LENGTH * 2,
        tiny_share: 1.0,
        clients: FEW_CLIENTS,
        think: PATIENCE,
        read_share: 0.2,
        ..Scenario::large(14, true)
    };
    scenario.settings.trim_slack = Duration::ZERO;
    World::new(Env::new(scenario, SmallRng::seed_from_u64(seed), false)).run_to_end()
}

/// The cluster and the clients of [`simulate_transaction_overload`].
#[derive(Clone, Copy, Debug)]
pub struct TransactionOverload {
    /// What each node may send, which makes the log slow.
    pub messages_per_second: u32,
    /// The few requests that a batcher always admits from each of them add up to an overload.
    pub clients: usize,
    pub partitions: u16,
    pub has_one_tenant: bool,
}

/// Clients send more cross-partition transactions than a slow log can carry, though none is busy.
/// When the calm begins, they repeat each one that times out until it is answered.
pub fn simulate_transaction_overload(
    load: TransactionOverload,
    seed: u64,
) -> Result<Run, Violation> {
    overloaded(load, seed).run_to_end()
}

/// Commands that need the same locks run one for each trip through the log. So the backlog of
/// [`simulate_transaction_overload`] must be gone within that time and 2 s.
pub fn simulate_draining_of_transactions(
    load: TransactionOverload,
    seed: u64,
) -> Result<Run, Violation> {
    let mut world = overloaded(load, seed);
    let usual_limit = world.time_to_settle;
    world.time_to_settle *= 2;
    while !world.actors.iter().all(|actor| actor.is_finished()) {
        world.run_until(world.env.now + PATIENCE)?;
    }
    let took = world.env.now.since(world.env.scenario.calm_at);
    let writes = world.env.counts["writes_answered_in_calm"];
    // A proxy leader pauses for this many messages after each slot.
    let first = &world.env.scenario.first;
    let messages = 2 + 2 * first.grid.rows() + first.with_role(Role::Replica).count();
    let trip = Duration::from_secs(messages as u64) / load.messages_per_second;
    let limit = RECOVERY + trip * writes as u32;
    require!(Progress, took <= limit, "{writes} writes took {took:?}, at {trip:?} a trip");
    world.time_to_settle = usual_limit.max(took + RECOVERY);
    world.run_to_end()
}

/// The clients fall silent at the height of the overload. No transaction may be left 2 s later.
pub fn simulate_end_of_transaction_overload(
    load: TransactionOverload,
    seed: u64,
) -> Result<(), Violation> {
    let mut world = overloaded(load, seed);
    world.run_until(Time::default() + WARM_UP)?;
    let env = &mut world.env;
    let from = (0..env.scenario.clients).map(endpoint).collect();
    let (to, until) = (env.scenario.first.nodes.keys().copied().collect(), env.now + RECOVERY);
    env.network.cut(Cut { from, to, topic: None, until, effect: CutEffect::Drop }, env.now);
    world.run_until(until)?;
    let left = world.env.oracle.unfinished();
    require!(Progress, left.is_none(), "the lock queues have not drained: {left:?}");
    Ok(())
}

fn overloaded(load: TransactionOverload, seed: u64) -> World {
    let TransactionOverload { messages_per_second, clients, partitions, has_one_tenant } = load;
    let mut scenario = Scenario {
        calm_at: Time::default() + WARM_UP / 2,
        clients,
        has_one_tenant,
        think: PATIENCE,
        read_share: 0.0,
        pair_share: 1.0,
        partitions,
        ..Scenario::large(14, true)
    };
    scenario.settings.messages_per_second = messages_per_second;
    World::new(Env::new(scenario, SmallRng::seed_from_u64(seed), false))
}

/// A past grid is sent back to before its end, with no other fault to get in the way.
pub fn simulate_revival(seed: u64) -> Result<Run, Violation> {
    let scenario = Scenario {
        steers_towards_revival: true,
        calm_at: Time::default() + WARM_UP,
        clients: 1,
        think: PATIENCE * 4,
        ..Scenario::large(14, true)
    };
    World::new(Env::new(scenario, SmallRng::seed_from_u64(seed), false)).run_to_end()
}

/// Acceptors are replaced again and again while their old processes live on, with no other fault.
/// The seed chooses among grids whose quorums meet in different ways.
pub fn simulate_replacements(seed: u64, trace: bool) -> Result<Run, Violation> {
    let (rows, columns, write_quorum) = [(3, 1, 2), (2, 2, 2), (3, 1, 3)][seed as usize % 3];
    let mut scenario = Scenario {
        faults: vec![(Fault::Replace, 1)],
        fault_gap: PATIENCE * 2,
        calm_at: Time::default() + WARM_UP * 2,
        clients: FEW_CLIENTS,
        think: PATIENCE,
        read_share: 0.6,
        ..Scenario::large(16, true)
    };
    let first = Arc::make_mut(&mut scenario.first);
    (3..rows * columns).for_each(|_| _ = enrol(first, &[Role::Acceptor], None));
    let acceptors: Vec<_> = first.with_role(Role::Acceptor).collect();
    first.grid = Grid::new(acceptors.chunks(rows).map(Vec::from).collect(), write_quorum);
    World::new(Env::new(scenario, SmallRng::seed_from_u64(seed), trace)).run_to_end()
}

fn freeze_a_copy(mut world: World, moments: &[fn(&Node) -> bool]) -> Result<Run, Violation> {
    let id = world.env.scenario.first.with_role(Role::Replica).next().expect("there are replicas");
    let node = world.nodes.get_mut(&id).expect("a member has a machine");
    node.stop(Ending::PowerCut, &mut world.env);
    node.disk.fs.restore(Default::default());
    node.disk.is_harmed = true;
    for is_time in moments {
        while !is_time(&world.nodes[&id]) {
            require!(Progress, !world.env.is_calm(), "the copy never got that far");
            world.run_until(world.env.now + Duration::from_micros(100))?;
        }
        world.nodes.get_mut(&id).expect("as above").pause(world.env.now + ABSENCE);
    }
    world.run_to_end()
}

pub fn warmed_up(seed: u64, clients: usize) -> Result<World, Violation> {
    let mut world = World::new(Env::new(steady(clients), SmallRng::seed_from_u64(seed), false));
    world.run_until(Time::default() + WARM_UP)?;
    Ok(world)
}

/// Busy clients, and no faults.
fn steady(clients: usize) -> Scenario {
    let mut scenario = Scenario {
        calm_at: Time::default() + LENGTH,
        tiny_share: 1.0,
        clients,
        think: PATIENCE / 2,
        read_share: 0.2,
        ..Scenario::large(14, true)
    };
    Arc::make_mut(&mut scenario.first).settings.session_ttl_ms = ABSENCE.as_millis() as u64 / 2;
    scenario.settings.trim_slack = Duration::ZERO;
    scenario
}

fn is_asking_a_peer(replica: &Node) -> bool {
    let waiting = replica.status().map(|status| status.waiting).unwrap_or_default();
    waiting.iter().any(|what| what.ends_with("for help"))
}

fn has_part_of_a_checkpoint(replica: &Node) -> bool {
    let names = replica.disk.fs.folder("replica").and_then(|it| it.list()).unwrap_or_default();
    let has = |prefix| names.iter().any(|name| name.starts_with(prefix));
    (has("image-") || has("pack-")) && !has("base")
}
