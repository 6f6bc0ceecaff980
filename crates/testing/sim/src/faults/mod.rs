//! Everything that goes wrong.

mod budget;
mod disk;
mod operator;
mod replaced_machine;
mod replacement;
mod restored_machine;
mod reverted_machine;
mod revival;
mod sharding;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::{Membership, NodeId, Role};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use strum::VariantArray;

use self::budget::Budget;
use self::disk::DiskImage;
pub use self::disk::damage_in_place;
pub use self::replaced_machine::simulate_word_for_a_replaced_machine;
pub use self::restored_machine::simulate_restore_after_a_word;
pub use self::reverted_machine::{
    simulate_revert, simulate_revert_beside_restarts, simulate_revert_past_a_restart,
    simulate_server_revert,
};
use self::revival::Past;
use crate::agenda::{Event, Packet};
use crate::connections::endpoint;
use crate::env::{Env, PATIENCE};
use crate::network::{Cut, CutEffect, Topic, Weather};
use crate::node::{Ending, Node};
use crate::scenario::pick;
use crate::settings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case", prefix = "fault_")]
pub enum Fault {
    Kill,
    PowerCut,
    /// Every node at once.
    Blackout,
    /// A disk fails between any two of its writes and syncs, or in one sync alone.
    DiskFailure,
    PlannedStop,
    Pause,
    /// One node from the rest, in one direction or both.
    Isolate,
    Partition,
    /// One kind of message, to some of the nodes.
    Censor,
    Weather,
    ResetConnection,
    StepClock,
    FillDisk,
    Wipe,
    /// Bytes, pages or files are lost, or files come from another node.
    Damage,
    /// A whole disk, or one file.
    RollBack,
    Reconfigure,
    /// A step in adding a shard, moving partitions or draining a shard.
    Reshard,
    /// The operator changes one of the settings in the log.
    ChangeSetting,
    Vouch,
    /// An acceptor's disk is wiped, and then formatted as if it had never run.
    Reformat,
    /// An acceptor starts on another machine, and its old process lives on.
    Replace,
}

impl Fault {
    /// Whether it takes several of these together to break anything, so that they need more seeds.
    pub fn is_subtle(self) -> bool {
        use Fault::*;
        matches!(
            self,
            Partition | Censor | Wipe | RollBack | Reformat | Replace | Reconfigure | Reshard
        )
    }
}

pub type Nodes = BTreeMap<NodeId, Node>;

#[derive(Default)]
pub struct Nemesis {
    budget: Budget,
    images: BTreeMap<NodeId, DiskImage>,
    past: Option<Past>,
    /// The replaced acceptors whose old machines have disks that were never rolled back.
    sound_old_disks: BTreeSet<NodeId>,
}

impl Nemesis {
    pub fn strike(&mut self, target: Option<NodeId>, nodes: &mut Nodes, env: &mut Env) {
        nodes.values().for_each(|node| self.budget.review(node, &env.oracle.log));
        let choice = env.scenario.faults.choose_weighted(&mut env.rng, |&(_, weight)| weight);
        let Ok(&(fault, _)) = choice else { return };
        let victim = target.unwrap_or_else(|| victim(fault, nodes, env));
        if env.rng.random_bool(0.1) {
            // That is no fault: the kernel may evict a clean page whenever it likes.
            nodes.values().for_each(|node| node.disk.fs.drop_cache());
        }
        self.take_images(nodes, env);
        env.trace(format_args!("FAULT {fault:?} at {victim}"));
        let happened = match fault {
            Fault::Blackout => blackout(nodes, env),
            Fault::Isolate | Fault::Partition => cut(fault, victim, nodes, env),
            Fault::Censor => {
                let topic = *Topic::VARIANTS.choose(&mut env.rng).expect("there are topics");
                censor(topic, nodes, env)
            }
            Fault::Reconfigure => {
                if env.rng.random_bool(0.3) {
                    censor(Topic::Membership, nodes, env);
                }
                let next = operator::draw_change(env.oracle.log.membership(), &mut env.rng);
                self.reconfigure(next, env)
            }
            Fault::Reformat => self.reformat(victim, nodes, env),
            Fault::Replace => self.replace(victim, nodes, env),
            Fault::Reshard => self.reshard(env),
            Fault::ChangeSetting => self.change_setting(env),
            _ => nodes.get_mut(&victim).is_some_and(|node| self.strike_node(fault, node, env)),
        };
        env.count(fault.into(), happened.into());
        if happened {
            strike_siblings(fault, victim, nodes, env);
        }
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
                match env.rng.random() {
                    true => node.disk.fs.fail_after(Some(env.rng.random_range(0..16))),
                    false => node.disk.fs.fail_sync_after(Some(env.rng.random_range(0..6))),
                }
            }
            Fault::PlannedStop if node.is_up() => {
                node.drain(env);
                let at = (env.now + PATIENCE * 2).min(env.scenario.calm_at);
                env.agenda.add(at, Event::Stop(node.id, node.run, Ending::Killed));
            }
            Fault::Pause => match env.fault_end() {
                until if until.0.is_multiple_of(2) => node.pause_within_round(until, env),
                until => node.pause(until),
            },
            Fault::StepClock => node.step_wall_clock(env.rng.random_range(0..1 << 41)),
            Fault::FillDisk => {
                let room_bytes = pick(&mut env.rng, [0, 500, 6_000]);
                node.disk.fs.set_capacity(Some(node.disk.fs.used_bytes() + room_bytes));
                let until = env.fault_end().max(env.fault_end());
                env.agenda.add(until, Event::FreeSpace(node.id));
            }
            Fault::Vouch if self.budget.allows_vouching(node) && node.is_up() => {
                let is_only_copy = env.rng.clone().random();
                if is_only_copy {
                    // That word would be false if this machine's memory went back to before it.
                    self.images.entry(node.id).and_modify(|image| image.resume_record = None);
                }
                let word = if is_only_copy { Admin::VouchForOnlyCopy } else { Admin::Vouch };
                env.agenda.add(env.now, Event::Arrival(node.id, Packet::Order(word)));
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

    /// A move takes several steps, and the operator keeps pressing for the next, wisely or not.
    pub fn reshard(&mut self, env: &mut Env) -> bool {
        let mut used = env.oracle.used_partitions();
        used.extend(env.scenario.guest.iter().flat_map(|guest| guest.partitions()));
        let next = sharding::draw_step(env.oracle.log.membership(), &used, &mut env.rng);
        if env.rng.random_bool(0.9) {
            let at = env.soon(PATIENCE * 4);
            env.agenda.add(at, Event::Reshard);
        }
        self.reconfigure(next, env)
    }

    fn change_setting(&mut self, env: &mut Env) -> bool {
        let mut next = Membership::clone(env.oracle.log.membership());
        next.epoch.0 += 1;
        settings::change_logged(&mut next.settings, &mut env.rng);
        self.reconfigure(next, env)
    }

    fn reconfigure(&mut self, next: Membership, env: &mut Env) -> bool {
        let (log, next) = (&env.oracle.log, Arc::new(next));
        let allowed = next.epoch <= env.scenario.last_epoch
            && next.check().is_ok()
            && self.budget.allows_change(&next, log);
        if allowed {
            env.trace(format_args!("the operator asks for {next:?}"));
            let order = Packet::Order(Admin::Reconfigure(next));
            env.agenda.add(env.now, Event::Arrival(log.ballot.leader, order));
        }
        allowed
    }
}

/// A signal and a pause are for the whole process. Its end is [`Event::StopSiblings`].
fn strike_siblings(fault: Fault, victim: NodeId, nodes: &mut Nodes, env: &mut Env) {
    let paused_until = nodes.get(&victim).and_then(Node::paused_until);
    for id in Vec::from_iter(env.scenario.siblings_of(victim)) {
        match (fault, nodes.get_mut(&id), paused_until) {
            (Fault::PlannedStop, Some(sibling), _) => sibling.drain(env),
            (Fault::Pause, Some(sibling), Some(until)) => {
                sibling.pause(until);
                env.count("paused_with_a_sibling", 1);
            }
            _ => {}
        }
    }
}

/// Picks a role first, so that the few leaders get their share.
fn victim(fault: Fault, nodes: &Nodes, env: &mut Env) -> NodeId {
    let roles = match fault {
        Fault::Vouch | Fault::Reformat | Fault::Replace => &[Role::Acceptor][..],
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

fn censor(topic: Topic, nodes: &Nodes, env: &mut Env) -> bool {
    let share = pick(&mut env.rng, [0.3, 0.6, 1.0]);
    let to = nodes.keys().copied().filter(|_| env.rng.random_bool(share)).collect();
    let (from, until) = (nodes.keys().copied().collect(), env.fault_end().max(env.fault_end()));
    let effect = pick(&mut env.rng, [CutEffect::Drop, CutEffect::Hold]);
    let cut = Cut { from, to, topic: Some(topic), until, effect };
    env.trace(format_args!("{cut:?}"));
    env.network.cut(cut, env.now);
    true
}

fn cut(fault: Fault, victim: NodeId, nodes: &Nodes, env: &mut Env) -> bool {
    let everyone = nodes.keys().copied().chain((0..env.scenario.actors()).map(endpoint));
    let is_inside =
        |&it: &NodeId| if fault == Fault::Isolate { it == victim } else { env.rng.random() };
    let (inside, outside): (Vec<_>, Vec<_>) = everyone.partition(is_inside);
    let slow = CutEffect::Slow(PATIENCE.mul_f64(env.rng.random_range(0.1..2.0)));
    let effect = pick(&mut env.rng, [CutEffect::Drop, CutEffect::Drop, CutEffect::Hold, slow]);
    let (until, ways) = (env.fault_end(), [(&inside, &outside), (&outside, &inside)]);
    let count = env.rng.random_range(1..=2);
    for (from, to) in ways.into_iter().choose_multiple(&mut env.rng, count) {
        let cut = Cut { from: from.clone(), to: to.clone(), topic: None, until, effect };
        env.trace(format_args!("{cut:?}"));
        env.network.cut(cut, env.now);
    }
    true
}
