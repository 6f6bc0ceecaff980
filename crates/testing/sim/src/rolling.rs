//! A world whose nodes go back and forth between two releases during its storm, while an operator
//! tries to finish the upgrade.
//!
//! The old release serves only format 6, and the new one formats 6 and 7. The operator is careless, and
//! gives the order whichever nodes are still old. So old nodes meet each step of the change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::wire::message::Message;
use gridlog_protocol::{Epoch, Formats, LogFormat, Membership, NodeId, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::agenda::{Event, Packet};
use crate::env::{Env, PATIENCE};
use crate::machine;
use crate::node::{Ending, Node};
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::{Scenario, pick};
use crate::world::{Run, World};

const OLD: Formats = Formats::only(LogFormat::V6);
const NEW: Formats = Formats { oldest: LogFormat::V6, newest: LogFormat::V7 };

/// Which release each machine has.
#[derive(Default)]
pub struct Releases {
    /// A machine that is not listed has [`Env::formats`].
    pub installed: BTreeMap<NodeId, Formats>,
    is_finish_ordered: bool,
    /// The nodes that may have stored something of the new format, and so cannot go back.
    marked: BTreeSet<NodeId>,
}

impl Releases {
    /// Whether a node that serves `formats` could decode the message. Of a new membership that is
    /// sent alone, an old node reads enough to know that it must exit.
    pub fn can_read(&mut self, node: NodeId, formats: Formats, message: &Message) -> bool {
        // A membership can be in a vote, in many kinds of message, and the text shows them all.
        if !self.is_finish_ordered || !format!("{message:?}").contains(&format!("{:?}", NEW.newest))
        {
            return true;
        }
        self.marked.extend((formats == NEW).then_some(node));
        formats == NEW || matches!(message, Message::Membership(_))
    }
}

pub fn simulate_rolling_upgrade(seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut scenario = Scenario::draw(&mut rng);
    Arc::make_mut(&mut scenario.first).format = LogFormat::V6;
    scenario.pair_share = pick(&mut rng, [0.1, 0.5]);
    let calm_at = scenario.calm_at;
    let finish_from = Time(rng.random_range(calm_at.0 / 3..calm_at.0));
    // Each node changes its release about twice in the storm.
    let restart_chance = (2.0 * PATIENCE.div_duration_f64(calm_at.since(Time(0)))).min(1.0);

    let mut env = Env::new(scenario, rng, trace);
    env.formats = NEW;
    env.releases.installed = env.scenario.first.nodes.keys().map(|&node| (node, OLD)).collect();
    let mut world = World::with_upkeep(env);
    while !world.env.oracle.revivals.is_beyond_the_guarantees {
        let World { env, nodes, time_to_settle, .. } = &mut world;
        nodes.values_mut().try_for_each(|node| roll(node, restart_chance, env))?;
        let is_raised = env.oracle.log.membership().format == NEW.newest;
        if is_raised && env.is_calm() {
            break;
        }
        require!(Progress, env.now < calm_at + *time_to_settle, "the format was never raised");
        if !is_raised && env.now >= finish_from {
            order_finish(env);
        }
        world.run_within_guarantees(world.env.now + PATIENCE)?;
    }
    world.run_to_end()
}

/// Perhaps restarts the node with the other release. One that has been left behind gets the new one.
fn roll(node: &mut Node, chance: f64, env: &mut Env) -> Verdict {
    if let Some(status) = node.status() {
        let is_served = status.format <= status.formats.newest;
        require!(Agreement, is_served, "node {} is in a format that it lacks", node.id);
    }
    let (is_old, is_left_behind) =
        (env.releases.installed.get(&node.id) == Some(&OLD), node.is_left_behind());
    env.count("old_nodes_left_behind", is_left_behind.into());
    if is_old && (env.is_calm() || is_left_behind || env.rng.random_bool(chance)) {
        env.releases.installed.insert(node.id, NEW);
    } else if !(is_old || env.is_calm() || env.releases.marked.contains(&node.id))
        && node.configured.format.max(node.disk.membership.format) == OLD.newest
        && env.rng.random_bool(chance / 3.0)
    {
        env.count("nodes_rolled_back", 1);
        env.releases.installed.insert(node.id, OLD);
    } else {
        return Ok(());
    }
    node.stop(Ending::Killed, env);
    Ok(())
}

fn order_finish(env: &mut Env) {
    let log = &env.oracle.log;
    let (format, epoch) = (NEW.newest, Epoch(log.membership().epoch.0 + 1));
    let next = Arc::new(Membership { format, epoch, ..Membership::clone(log.membership()) });
    let order = Packet::Order(Admin::Reconfigure(next));
    env.agenda.add(env.now, Event::Arrival(log.ballot.leader, order));
    // A leader's node may vote for its own proposal without any message.
    env.releases.marked.insert(log.ballot.leader);
    env.releases.is_finish_ordered = true;
}
