//! Worlds in which the cluster runs the namespace, and its tree splits and merges all the time.
//!
//! They have the layouts and faults of the ordinary worlds, with watchers and backups. Their clients
//! use the production routing code, with limits so low that a tree of a few dozen entries takes every
//! slow path. The production planner and a random shuffler change the layout beneath them.

mod caller;
mod layout;
mod pipeline;
mod revivals;
mod workload;

use std::sync::Arc;
use std::time::Duration;

use gridlog_client::routing::Limits;
use gridlog_metadata::api::{MAX_CARRIED_BYTES, MAX_SPLIT_DIRECTORIES};
use gridlog_protocol::access::Rights;
use gridlog_protocol::{AutoSplit, Membership, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::caller::call;
pub use self::layout::{Simulated, plan, shuffle};
pub use self::pipeline::Pipeline;
pub use self::revivals::simulate_revived_files;
use crate::env::{Env, PATIENCE};
use crate::machine;
use crate::network::Weather;
use crate::oracle::Violation;
use crate::scenario::{Scenario, pick};
use crate::scripts::ScriptKind;
use crate::world::{Run, World};

/// Upkeep takes long and has little to do with the tree, so only one seed in this many ends with it.
const UPKEEP_PERIOD: u64 = 4;

/// The volumes that a workload uses.
#[derive(Debug)]
struct Group {
    prefix: &'static str,
    /// The first two get most of the entries.
    volumes: [&'static str; 3],
    /// Directories to watch, which come and go.
    directories: [&'static str; 2],
}

macro_rules! group {
    ($prefix:literal) => {
        Group {
            prefix: $prefix,
            volumes: [
                concat!("/", $prefix, "u"),
                concat!("/", $prefix, "v"),
                concat!("/", $prefix, "w"),
            ],
            directories: [concat!("/", $prefix, "u/a"), concat!("/", $prefix, "v/b")],
        }
    };
}

const SEPARATE_HOMES: Group = group!("g");
/// Its first two volumes hash to the same partition.
const SHARED_HOME: Group = group!("g141875");

#[derive(Clone, Copy, Debug)]
pub struct TreeScenario {
    pub limits: Limits,
    group: &'static Group,
    /// Whether the clients and watchers have rights only to the group's volumes, and not to `/`.
    is_tenant: bool,
    sets_quotas: bool,
    /// Whether the clients set floors, and revive dead files.
    revives: bool,
    /// The most operations that a client has in flight.
    window: usize,
    /// The longest that a client waits between operations.
    think: Duration,
}

/// Runs the splitting world that `seed` stands for. With `trace`, it prints every event.
pub fn simulate_tree(seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(!seed);
    let scenario = draw(&mut rng);
    let world = if seed.is_multiple_of(UPKEEP_PERIOD) { World::with_upkeep } else { World::new };
    world(Env::new(scenario, rng, trace)).run_to_end()
}

pub(crate) fn draw(rng: &mut SmallRng) -> Scenario {
    let usual = Scenario::draw(rng);
    let mut first = Membership::clone(&usual.first);
    let mode = pick(rng, [AutoSplit::Stress, AutoSplit::Stress, AutoSplit::Stress, AutoSplit::On]);
    first.settings.auto_split = mode as u64;
    let mut limits = Limits {
        most_carried_bytes: pick(rng, [0, 60, 200, MAX_CARRIED_BYTES]),
        most_split_directories: pick(rng, [3, 12, MAX_SPLIT_DIRECTORIES, MAX_SPLIT_DIRECTORIES]),
        most_owners_without_counts: pick(rng, [1, 2, usize::MAX]),
        ..Limits::default()
    };
    if limits.most_split_directories == 12 {
        limits.most_import_participants = 2;
    }
    let tree = TreeScenario {
        limits,
        group: if rng.random_bool(0.25) { &SHARED_HOME } else { &SEPARATE_HOMES },
        is_tenant: rng.random_bool(0.3),
        sets_quotas: rng.random_bool(0.8),
        revives: false,
        window: pick(rng, [1, 2, 4]),
        think: PATIENCE / pick(rng, [1, 2, 5]),
    };
    Scenario {
        first: Arc::new(first),
        // A split or a rename takes many trips through the log, so in most runs the cluster must
        // serve for some time between faults.
        weather: if rng.random() { Weather::FAIR } else { usual.weather },
        disk_delay: usual.disk_delay / pick(rng, [1, 4]),
        fault_gap: usual.fault_gap * pick(rng, [1, 2, 4]),
        calm_at: Time::default() + PATIENCE * pick(rng, [20, 30, 50]),
        strands_votes: rng.random_bool(0.15),
        steers_towards_revival: false,
        clients: 0,
        tree: Some(tree),
        scripts: draw_scripts(mode, rng),
        ..usual
    }
}

/// Something always changes the layout, and often several things fight over it.
fn draw_scripts(mode: AutoSplit, rng: &mut SmallRng) -> Vec<ScriptKind> {
    use ScriptKind::*;
    let arranger = if mode == AutoSplit::Stress && rng.random() { Planner } else { Shuffler };
    let chances = [
        (TreeCaller, 1.0),
        (TreeCaller, 0.7),
        (TreePipeline, 0.5),
        (arranger, 1.0),
        (Shuffler, 0.3),
        (Planner, 0.2),
        (Watcher, 0.4),
        (Watcher, 0.1),
        (Backup, 0.2),
    ];
    chances.into_iter().filter(|&(_, chance)| rng.random_bool(chance)).map(|(it, _)| it).collect()
}

impl TreeScenario {
    /// About a quarter of the runs send transactions and use the trash, which no tenant may set.
    fn has_compounds(&self) -> bool {
        !self.is_tenant && self.window == 2
    }

    /// Those of the clients and the watchers.
    pub fn rights(&self) -> Rights {
        let names = self.group.volumes.iter().map(|path| path[1..].to_owned());
        if self.is_tenant { Rights::Volumes(Arc::new(names.collect())) } else { Rights::AllVolumes }
    }

    pub fn draw_watched_path(&self, rng: &mut SmallRng) -> &'static str {
        let Group { volumes: [first, second, _], directories: [one, other], .. } = *self.group;
        let widest = if self.is_tenant { first } else { "/" };
        pick(rng, [widest, first, first, second, one, other])
    }
}

impl Env {
    fn tree(&self) -> TreeScenario {
        self.scenario.tree.expect("this world splits a tree")
    }
}

#[cfg(test)]
mod tests {
    use gridlog_metadata::api::partition_of;

    use super::*;

    #[test]
    fn two_volumes_share_a_home_in_only_one_of_the_groups() {
        let shares = |it: Group| partition_of(it.volumes[0]) == partition_of(it.volumes[1]);
        assert_eq!([SEPARATE_HOMES, SHARED_HOME].map(shares), [false, true]);
    }
}
