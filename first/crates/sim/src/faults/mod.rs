//! Everything that goes wrong.

mod budget;
mod disk;
mod operator;

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::frontend::Admin;
use gridlog_protocol::{Membership, NodeId, Role};
use gridlog_storage::fs::Snapshot;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use strum::VariantArray;

use self::budget::Budget;
use crate::agenda::{Event, Packet};
use crate::connections::endpoint;
use crate::env::{Env, PATIENCE};
use crate::network::{Cut, CutEffect, Weather};
use crate::node::{Ending, Node};
use crate::scenario::pick;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case", prefix = "fault_")]
pub enum Fault {
    Kill,
    PowerCut,
    /// Every node at once.
    Blackout,
    /// A disk fails between any two of its writes and syncs.
    DiskFailure,
    PlannedStop,
    Pause,
    /// One node from the rest, in one direction or both.
    Isolate,
    Partition,
    Weather,
    ResetConnection,
    StepClock,
    FillDisk,
    Wipe,
    Damage,
    RollBack,
    Reconfigure,
    Vouch,
}

impl Fault {
    /// Whether it takes several of these together to break anything, so that they need more seeds.
    pub fn is_subtle(self) -> bool {
        use Fault::*;
        matches!(self, Partition | Wipe | RollBack | Reconfigure)
    }
}

pub type Nodes = BTreeMap<NodeId, Node>;

#[derive(Default)]
pub struct Nemesis {
    budget: Budget,
    backups: BTreeMap<NodeId, (Snapshot, Arc<Membership>)>,
}

impl Nemesis {
    pub fn strike(&mut self, target: Option<NodeId>, nodes: &mut Nodes, env: &mut Env) {
        nodes.values().for_each(|node| self.budget.review(node));
        let choice = env.scenario.faults.choose_weighted(&mut env.rng, |&(_, weight)| weight);
        let Ok(&(fault, _)) = choice else { return };
        let victim = target.unwrap_or_else(|| victim(fault, nodes, env));
        self.back_up(nodes, env);
        env.trace(format_args!("FAULT {fault:?} at {victim}"));
        let happened = match fault {
            Fault::Blackout => blackout(nodes, env),
            Fault::Isolate | Fault::Partition => cut(fault, victim, nodes, env),
            Fault::Reconfigure => self.reconfigure(env),
            _ => nodes.get_mut(&victim).is_some_and(|node| self.strike_node(fault, node, env)),
        };
        env.count(fault.into(), happened.into());
    }

    fn strike_node(&mut self, fault: Fault, node: &mut Node, env: &mut Env) -> bool {
        let ending = pick(&mut env.rng, [Ending::Killed, Ending::PowerCut]);
        match fault {
            Fault::Wipe | Fault::Damage | Fault::RollBack => return self.harm(fault, node, env),
            Fault::Kill => node.stop(Ending::Killed, env),
            Fault::PowerCut => node.stop(Ending::PowerCut, env),
            Fault::DiskFailure => {
                // Half the time, it is the recovery that is cut short.
                if env.rng.random() {
                    node.stop(ending, env);
                }
                node.doom = Some(ending);
                node.disk.fs.fail_after(Some(env.rng.random_range(0..16)));
            }
            Fault::PlannedStop if node.is_up() => {
                node.drain(env);
                let at = (env.now + PATIENCE * 2).min(env.scenario.calm_at);
                env.agenda.add(at, Event::Stop(node.id, node.run, Ending::Killed));
            }
            Fault::Pause => node.pause(env.fault_end()),
            Fault::StepClock => node.step_wall_clock(env.rng.random_range(0..1 << 41)),
            Fault::FillDisk => {
                let room_bytes = pick(&mut env.rng, [0, 500, 6_000]);
                node.disk.fs.set_capacity(Some(node.disk.fs.used_bytes() + room_bytes));
                let until = env.fault_end().max(env.fault_end());
                env.agenda.add(until, Event::FreeSpace(node.id));
            }
            Fault::Vouch if !self.budget.has_bad_votes(node.id) && node.is_up() => {
                env.agenda.add(env.now, Event::Arrival(node.id, Packet::Order(Admin::Vouch)));
            }
            Fault::Weather => env.network.weather = Weather::draw(&mut env.rng),
            Fault::ResetConnection => {
                let conn = env.connections.keys().copied().choose(&mut env.rng);
                conn.into_iter().for_each(|conn| env.send_to_client(conn, None));
            }
            _ => return false,
        }
        true
    }

    fn reconfigure(&mut self, env: &mut Env) -> bool {
        let log = &env.oracle.log;
        let next = Arc::new(operator::draw_change(log.membership(), &mut env.rng));
        let allowed = next.check().is_ok() && self.budget.allows_change(&next, log);
        if allowed {
            env.trace(format_args!("the operator asks for {next:?}"));
            let order = Packet::Order(Admin::Reconfigure(next));
            env.agenda.add(env.now, Event::Arrival(log.ballot.leader, order));
        }
        allowed
    }
}

/// Picks a role first, so that the few leaders get their share.
fn victim(fault: Fault, nodes: &Nodes, env: &mut Env) -> NodeId {
    let roles = match fault {
        Fault::Vouch => &[Role::Acceptor][..],
        Fault::DiskFailure | Fault::FillDisk | Fault::Wipe | Fault::Damage | Fault::RollBack => {
            &[Role::Acceptor, Role::Acceptor, Role::Replica]
        }
        _ if env.rng.random_bool(0.2) => return env.oracle.log.ballot.leader,
        _ => Role::VARIANTS,
    };
    let role = *roles.choose(&mut env.rng).expect("there are roles");
    let fits = |node: &&Node| !node.is_retired && node.configured.has_role(node.id, role);
    nodes.values().filter(fits).choose(&mut env.rng).map_or(NodeId::default(), |node| node.id)
}

fn blackout(nodes: &mut Nodes, env: &mut Env) -> bool {
    nodes.values_mut().for_each(|node| node.stop(Ending::PowerCut, env));
    true
}

fn cut(fault: Fault, victim: NodeId, nodes: &Nodes, env: &mut Env) -> bool {
    let everyone = nodes.keys().copied().chain((0..env.scenario.clients).map(endpoint));
    let is_inside =
        |&it: &NodeId| if fault == Fault::Isolate { it == victim } else { env.rng.random() };
    let (inside, outside): (Vec<_>, Vec<_>) = everyone.partition(is_inside);
    let slow = CutEffect::Slow(PATIENCE.mul_f64(env.rng.random_range(0.1..2.0)));
    let effect = pick(&mut env.rng, [CutEffect::Drop, CutEffect::Drop, CutEffect::Hold, slow]);
    let (until, ways) = (env.fault_end(), [(&inside, &outside), (&outside, &inside)]);
    let count = env.rng.random_range(1..=2);
    for (from, to) in ways.into_iter().choose_multiple(&mut env.rng, count) {
        let cut = Cut { from: from.clone(), to: to.clone(), until, effect };
        env.trace(format_args!("{cut:?}"));
        env.network.cut(cut, env.now);
    }
    true
}
