//! Worlds with one fault that lasts: a bad disk, a bad link, or a cut that leaves a working path.
//!
//! ```text
//! warm-up ─▶ the fault begins ─▶ grace ─▶ judged ─▶ the fault ends ─▶ calm, as in any world
//! ```
//!
//! In half of the seeds the leader is killed too. Every oracle of safety runs throughout.
//! While the fault is still there, each client must be served
//! in time, elections must have ended, the log must be trimmed, and restarted nodes must be back.
//! The nodes have the default settings. Each of three hosts has one disk for an acceptor and a replica.

mod faults;
mod hardware;
mod requests;
mod storm;

use std::sync::Arc;
use std::time::Duration;

use gridlog_client::Options;
use gridlog_protocol::{NodeId, Note, Role, Settings, ShardId, Slot, Time};
use gridlog_storage::VoteLogOptions;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::faults::{Fault, KINDS};
use self::hardware::Hardware;
pub use self::hardware::{DiskFault, Fate};
use self::requests::Requests;
use crate::env::{Env, PATIENCE};
use crate::machine::{self, Plan};
use crate::node::Ending;
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::{Scenario, enrol, pick, unstaffed};
use crate::world::{Run, World};

const SECOND: Duration = Duration::from_secs(1);
/// So many seeds are [storms](storm) for each round of the kinds of fault.
const STORMS: u64 = 5;
const HOSTS: usize = 3;
const LARGE_WRITE_BYTES: usize = 250_000;
const WARM_UP: Duration = Duration::from_secs(2);
/// How long a request may take where a sound path exists.
const PROMPT: Duration = Duration::from_millis(500);
/// Requests are judged for this many time limits.
const JUDGED_LIMITS: u32 = 10;
/// How many elections may be won meanwhile.
const MOST_ELECTIONS: u64 = 1;

/// The clients of a judged world give up so late that only the oracle's limit counts.
const CLIENT_OPTIONS: Options =
    Options { window: 64, timeout: Duration::from_secs(30), retry_refusals: true, home: None };

/// As on a node, a segment holds many commits.
const LARGE_SEGMENTS: VoteLogOptions = VoteLogOptions {
    min_segment_bytes: 1 << 20,
    max_segment_bytes: 2 << 20,
    reserve_bytes: 64 << 10,
    low_space_bytes: 2 << 20,
};
/// As on a node, a disk counts as full while it has room for all the writes that may be in flight.
const SMALL_SEGMENTS: VoteLogOptions = VoteLogOptions {
    min_segment_bytes: 16 << 10,
    max_segment_bytes: 64 << 10,
    reserve_bytes: 16 << 10,
    low_space_bytes: 512 << 10,
};

/// What such a world has besides the usual.
pub struct Lasting {
    pub hardware: Hardware,
    pub requests: Requests,
    pub vote_log: VoteLogOptions,
    /// `None` lets each client draw its own.
    pub client_options: Option<Options>,
    padding_bytes: usize,
    /// How many of the next writes are as large as a write may be.
    large_writes: usize,
}

impl Lasting {
    fn new(until: Time, vote_log: VoteLogOptions, padding_bytes: usize) -> Lasting {
        let (hardware, requests) = (Hardware::new(until), Requests::default());
        Lasting {
            hardware,
            requests,
            vote_log,
            client_options: None,
            padding_bytes,
            large_writes: 0,
        }
    }

    /// For a world that has sound hardware, and only judges its requests' times.
    pub fn timing_requests(until: Time) -> Lasting {
        Lasting { client_options: Some(CLIENT_OPTIONS), ..Lasting::new(until, LARGE_SEGMENTS, 0) }
    }

    /// Adds to the next write what it carries besides its command. Large writes grow the state.
    pub fn pad(&mut self, plan: &mut Plan) {
        let Some(left) = self.large_writes.checked_sub(1) else {
            return plan.pad(self.padding_bytes);
        };
        self.large_writes = left;
        plan.pad_state(LARGE_WRITE_BYTES);
    }
}

/// Consecutive seeds go through the kinds of fault in turn.
pub fn simulate_lasting(seed: u64, trace: bool) -> Result<Run, Violation> {
    in_turn(Settings::default().fan_out, seed, trace)
}

/// The same with home replicas and gathered watermarks.
pub fn simulate_large_lasting(seed: u64, trace: bool) -> Result<Run, Violation> {
    in_turn(0, seed, trace)
}

fn in_turn(fan_out: usize, seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let kind = seed % (KINDS + STORMS);
    if kind >= KINDS {
        return storm::simulate(fan_out, rng, trace);
    }
    let counts = if kind == KINDS - 1 { [4, 5, 7, 7] } else { [2, 2, 3, 5] };
    let proxies = pick(&mut rng, counts);
    let fault = Fault::draw(kind, proxies, &mut rng);
    run(fault, world(fault, proxies, fan_out, rng, trace)).map_err(
        |Violation { promise, detail }| Violation {
            promise,
            detail: format!("{fault:?} with {proxies} proxy leaders: {detail}"),
        },
    )
}

/// The log fills disks on which its share is hardly more than the clients have in flight.
pub fn simulate_small_disks(seed: u64, trace: bool) -> Result<Run, Violation> {
    let fault = Fault::LogFillsDisks { free_bytes: 2 << 20, ends_in_power_cut: false };
    run(fault, world(fault, 5, Settings::default().fan_out, SmallRng::seed_from_u64(seed), trace))
}

fn run(fault: Fault, mut world: World) -> Result<Run, Violation> {
    world.run_until(Time::default() + WARM_UP)?;
    world.env.trace(format_args!("FAULT {fault:?}"));
    world.env.count(fault.into(), 1);
    let (start, limit) = (world.env.now + fault.grace(), fault.time_limit());
    let judged = start..start + limit * JUDGED_LIMITS;
    let excused = fault.begin(&mut world)?;
    if world.env.rng.random() {
        kill_the_leader(&mut world)?;
    }

    world.run_until(judged.start)?;
    world.env.trace(format_args!("JUDGED"));
    let (slot, elections) = (world.env.oracle.log.end(), world.total(Note::ElectionsWon));
    world.run_until(judged.end + limit)?;
    let clients = world.env.scenario.clients;
    world.env.lasting().requests.judge(clients, &judged, limit)?;
    let elections = world.total(Note::ElectionsWon) - elections;
    require!(Liveness, elections <= MOST_ELECTIONS, "{elections} more elections were won");
    require_upkeep(slot, &excused, &world)?;
    world.run_to_end()
}

/// Causes an election under the fault. The node is soon started again.
fn kill_the_leader(world: &mut World) -> Verdict {
    let at = world.env.now + SECOND.mul_f64(world.env.rng.random());
    world.run_until(at)?;
    let leader = world.nodes.get_mut(&world.env.oracle.log.ballot.leader).expect("one has led");
    leader.stop(Ending::Killed, &mut world.env);
    Ok(())
}

/// Every sound node does its job, and a majority of the acceptors has forgotten `slot`.
fn require_upkeep(slot: Slot, excused: &[NodeId], world: &World) -> Verdict {
    for (id, node) in world.nodes.iter().filter(|(id, _)| !excused.contains(id)) {
        let is_mended = world.is_mended(*id, Slot::default());
        require!(
            Liveness,
            is_mended,
            "node {id} is not back: {:?}",
            node.status().map(|it| it.waiting)
        );
    }
    let acceptors = world.nodes.values().filter_map(|node| node.status()?.acceptor);
    let trimmed = Vec::from_iter(acceptors.map(|it| it.trimmed));
    let is_trimmed = 2 * trimmed.iter().filter(|it| **it >= slot).count() > HOSTS;
    require!(Liveness, is_trimmed, "the log is trimmed to {trimmed:?}, and not to {slot}");
    Ok(())
}

fn world(fault: Fault, proxies: usize, fan_out: usize, rng: SmallRng, trace: bool) -> World {
    let fills_disks = matches!(fault, Fault::FullDisk { .. } | Fault::LogFillsDisks { .. });
    let length = WARM_UP + fault.grace() + fault.time_limit() * (JUDGED_LIMITS + 1);
    let mut scenario = Scenario {
        calm_at: Time::default() + length,
        tiny_share: if fills_disks { 1.0 } else { 0.0 },
        // As on a node, it holds all that is written between two saves. The tiny one holds 16 writes.
        backlog_bytes: fills_disks.then_some(1 << 20),
        clients: 3,
        think: PATIENCE.max(fault.time_limit() / 10),
        read_share: 0.5,
        // A queue for a lock would multiply the time of a log that is rightly slow.
        pair_share: if fault.time_limit() == PROMPT { 0.1 } else { 0.0 },
        partitions: 16,
        ..Scenario::large(1, false)
    };
    scenario.settings.trim_slack = 5 * PATIENCE;
    scenario.settings.fan_out = fan_out;
    let mut first = unstaffed(1, 2, false);
    first.grid.columns =
        vec![(0..HOSTS).map(|_| enrol(&mut first, &[Role::Acceptor], None)).collect()];
    (0..HOSTS).for_each(|_| _ = enrol(&mut first, &[Role::Replica], Some(ShardId(0))));
    (0..2).for_each(|_| _ = enrol(&mut first, &[Role::Leader], None));
    (0..2).for_each(|_| _ = enrol(&mut first, &[Role::Batcher, Role::Unbatcher], None));
    (0..proxies).for_each(|_| _ = enrol(&mut first, &[Role::Proxy], None));
    scenario.first = Arc::new(first);

    let mut env = Env::new(scenario, rng, trace);
    let vote_log = if fills_disks { SMALL_SEGMENTS } else { LARGE_SEGMENTS };
    env.lasting = Some(Lasting::new(env.scenario.calm_at, vote_log, fault.padding_bytes()));
    env.lasting().client_options = Some(CLIENT_OPTIONS);
    let mut world = World::new(env);
    world.provision();
    for index in 0..HOSTS {
        let [acceptor, replica] = host(index, &world.env);
        let fs = world.nodes[&acceptor].disk.fs.clone();
        world.nodes.get_mut(&replica).expect("a member has a machine").disk.fs = fs;
    }
    world
}

/// The acceptor and the replica that share a disk.
fn host(index: usize, env: &Env) -> [NodeId; 2] {
    [Role::Acceptor, Role::Replica].map(|role| with_role(role, env)[index])
}

fn with_role(role: Role, env: &Env) -> Vec<NodeId> {
    env.scenario.first.with_role(role).collect()
}
