//! Replaces acceptors whose processes are only frozen or cut off, and lets those wake.
//!
//! The old processes miss the admission of the new ones. The network then splits several times, each
//! time with the old processes on one side and the new ones on the other, or not at all.

use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::{NodeId, Time};
use rand::Rng;

use super::{Nemesis, Nodes};
use crate::agenda::{Event, Packet};
use crate::connections::endpoint;
use crate::env::{Env, PATIENCE};
use crate::network::{Cut, CutEffect};
use crate::node::old_address;
use crate::scenario::pick;

impl Nemesis {
    /// Replaces the victim, and often the rest of its row or more of its column, as far as the budget
    /// allows. Says whether the fault happened.
    pub(super) fn replace(&mut self, victim: NodeId, nodes: &mut Nodes, env: &mut Env) -> bool {
        // Whoever trusts the disks has given their word that no disk misses its seat's votes.
        if env.scenario.settings.trust_disks || !env.replaced.is_empty() {
            return false;
        }
        let grid = &env.oracle.log.membership().grid;
        let (others, share): (Vec<_>, _) =
            (grid.acceptors().collect(), pick(&mut env.rng, [0.0, 0.5, 1.0]));
        self.replace_one(victim, nodes, env);
        for other in others {
            if env.rng.random_bool(share) {
                self.replace_one(other, nodes, env);
            }
        }
        if env.replaced.is_empty() {
            return false;
        }
        let wakes = env.now + PATIENCE * pick(&mut env.rng, [0, 3, 6, 6, 10]);
        let wakes = wakes.min(env.scenario.calm_at);
        if env.rng.random() {
            let old = nodes.values_mut().filter_map(|node| node.old.as_mut());
            old.for_each(|old| old.pause(wakes));
        }
        let old: Vec<_> = env.replaced.iter().copied().map(old_address).collect();
        separate(&old, &everyone(nodes, env), wakes, env);
        env.agenda.add(wakes, Event::OldProcessesStir);
        true
    }

    fn replace_one(&mut self, id: NodeId, nodes: &mut Nodes, env: &mut Env) {
        let Some(node) = nodes.get_mut(&id).filter(|node| node.old.is_none()) else { return };
        let standing = node.status().and_then(|status| status.acceptor).map(|it| it.standing);
        // The word that was given for its disk would become false.
        if standing.is_some_and(|it| it != Standing::Vouched)
            && self.budget.allows_harm(id, &env.oracle.log)
        {
            env.trace(format_args!("{id} is replaced, and its old process lives on"));
            if env.oracle.log.membership().grid.column_of(id).is_none() {
                env.replaced_when_retired.insert(id);
            }
            self.sound_old_disks.extend((!self.budget.has_bad_votes(id)).then_some(id));
            // A word for one of two exact clones would not hold, but no bad disk gets a word.
            match node.disk.resume_record.is_some() && env.rng.random_bool(0.7) {
                true => node.clone_with_memory(env),
                false => node.replace(env.rng.random(), env),
            }
            self.on_harmed(node, env);
        }
    }

    /// Splits the network anew, or ends the old processes. None outlives the storm.
    pub fn stir_old_processes(&mut self, nodes: &mut Nodes, env: &mut Env) {
        if env.is_calm() || env.rng.random_bool(0.15) {
            for node in nodes.values_mut() {
                if let Some(old) = node.end_old_process(env) {
                    env.trace(format_args!("the old process of {} ends", node.id));
                    self.budget.on_old_process_ended(&old, &env.oracle.log);
                }
            }
            return self.sound_old_disks.clear();
        }
        // A machine vouches for its disk, whether or not its last process still held the seat.
        let share = pick(&mut env.rng, [0.0, 0.0, 0.3]);
        for id in env.oracle.log.membership().clone().grid.acceptors() {
            for is_old in [false, true] {
                if let Some(node) = nodes.get_mut(&id).filter(|_| env.rng.random_bool(share)) {
                    node.restart_process(is_old, env);
                }
            }
        }
        let until = env.now + PATIENCE * pick(&mut env.rng, [2, 8, 8, 15]);
        let until = until.min(env.scenario.calm_at);
        // An operator who does not know of the replacement may vouch for the old machine.
        for &id in &self.sound_old_disks {
            if env.rng.random_bool(0.3) {
                let at = env.soon(PATIENCE * 6).min(until);
                env.agenda.add(at, Event::Arrival(old_address(id), Packet::Order(Admin::Vouch)));
                env.count("old_machines_vouched_for", 1);
            }
        }
        if env.rng.random_bool(0.8) {
            let (old, new) = draw_sides(nodes, env);
            separate(&old, &new, until, env);
            env.count("old_processes_split_off", 1);
        }
        env.agenda.add(until, Event::OldProcessesStir);
    }
}

fn everyone(nodes: &Nodes, env: &Env) -> Vec<NodeId> {
    nodes.keys().copied().chain((0..env.scenario.actors()).map(endpoint)).collect()
}

/// The side of the old processes, and that of the new. Clients and some nodes may be on neither, and
/// reach both, so that what one side acknowledges can be read on the other.
fn draw_sides(nodes: &Nodes, env: &mut Env) -> (Vec<NodeId>, Vec<NodeId>) {
    let mut new: Vec<_> = env.replaced.iter().copied().collect();
    let mut old: Vec<_> = new.iter().copied().map(old_address).collect();
    let share_on_neither = pick(&mut env.rng, [0.0, 0.0, 0.3]);
    for &node in nodes.keys().filter(|node| !env.replaced.contains(node)) {
        if !env.rng.random_bool(share_on_neither) {
            if env.rng.random() { &mut old } else { &mut new }.push(node);
        }
    }
    (old, new)
}

fn separate(one: &[NodeId], other: &[NodeId], until: Time, env: &mut Env) {
    for (from, to) in [(one, other), (other, one)] {
        let (from, to) = (from.to_vec(), to.to_vec());
        let cut = Cut { from, to, topic: None, until, effect: CutEffect::Drop };
        env.trace(format_args!("{cut:?}"));
        env.network.cut(cut, env.now);
    }
}
