//! Steers a run towards the revival of a past grid, which random faults almost never come near.
//!
//! The operator moves the grid onto new acceptors. The old ones and a leader then go back to disks
//! from before the move, and nobody tells them the new membership. Usually some of them do get other
//! messages from the present, and then the guarantees say that the old grid must stay dead.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::wire::message::{Envelope, Message};
use gridlog_protocol::{Epoch, Membership, NodeId, Role, codec};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::disk::DiskImage;
use super::{Nemesis, Nodes};
use crate::agenda::{Event, Packet};
use crate::connections::endpoint;
use crate::env::{Env, PATIENCE};
use crate::network::{Cut, CutEffect, Topic};
use crate::scenario::{enrol, pick};

/// How long the nodes from the past are kept from learning the membership.
const CUT_PATIENCES: u32 = 15;

/// An epoch, and every disk as it was during it.
pub struct Past {
    membership: Arc<Membership>,
    /// One acceptor may have no image. It misses the change instead, and so stays a voter.
    images: BTreeMap<NodeId, DiskImage>,
}

impl Past {
    /// Those of the group that still get messages from the present. One is the hardest case.
    fn draw_hearing(&self, group: &[NodeId], env: &mut Env) -> Vec<NodeId> {
        let left_behind = group.iter().find(|node| !self.images.contains_key(node));
        if let Some(&voter) = left_behind.filter(|_| env.rng.random_bool(0.7)) {
            return vec![voter];
        }
        let count = pick(&mut env.rng, [0, 1, 1, 1, 2, group.len()]);
        group.choose_multiple(&mut env.rng, count).copied().collect()
    }
}

impl Nemesis {
    /// Takes the next step, and schedules the one after it.
    pub fn steer_towards_revival(&mut self, nodes: &mut Nodes, env: &mut Env) {
        // Whoever trusts the disks has given their word that none is rolled back.
        if env.scenario.settings.trust_disks {
            return;
        }
        nodes.values().for_each(|node| self.budget.review(node, &env.oracle.log));
        let present = env.oracle.log.membership().clone();
        let has_left = |past: &Past| {
            past.membership.grid.acceptors().all(|node| present.grid.column_of(node).is_none())
        };
        match self.past.take_if(|past| has_left(past)) {
            Some(past) if env.oracle.log.ballot.epoch > past.membership.epoch => {
                return self.send_back(&past, nodes, env);
            }
            // Until the new grid has chosen something, the old one's disks are still needed.
            Some(past) => self.past = Some(past),
            None => self.move_the_grid(present, nodes, env),
        }
        env.agenda.add(env.now + PATIENCE, Event::SteerTowardsRevival);
    }

    /// Adds spare acceptors until there is one for every seat, and then gives them the seats.
    fn move_the_grid(&mut self, present: Arc<Membership>, nodes: &Nodes, env: &mut Env) {
        let mut next = Membership { epoch: Epoch(present.epoch.0 + 1), ..(*present).clone() };
        let is_spare = |&node: &NodeId| present.grid.column_of(node).is_none();
        let spares: Vec<_> = present.with_role(Role::Acceptor).filter(is_spare).collect();
        let seats = present.grid.acceptors().count();
        if spares.len() < seats {
            (spares.len()..seats).for_each(|_| _ = enrol(&mut next, &[Role::Acceptor], None));
        } else {
            next.grid.columns.iter_mut().flatten().zip(spares).for_each(|(seat, it)| *seat = it);
            if self.past.as_ref().is_none_or(|past| past.membership.epoch < present.epoch) {
                let left_behind = leave_one_behind(&present, &next, env);
                let others = nodes.values().filter(|node| Some(node.id) != left_behind);
                let images = others.map(|node| (node.id, DiskImage::of(node))).collect();
                self.past = Some(Past { membership: present, images });
            }
        }
        self.reconfigure(next, env);
    }

    /// Rolls back the past grid's acceptors, one leader and one proxy, as far as the budget allows.
    /// Now and then an acceptor is emptied instead.
    fn send_back(&mut self, past: &Past, nodes: &mut Nodes, env: &mut Env) {
        let any = |role, env: &mut Env| past.membership.with_role(role).choose(&mut env.rng);
        let mut group: Vec<_> = past.membership.grid.acceptors().collect();
        group.extend([any(Role::Leader, env), any(Role::Proxy, env)].into_iter().flatten());
        group.sort();
        group.dedup();
        for id in &group {
            let Some((node, image)) = nodes.get_mut(id).zip(past.images.get(id)) else { continue };
            if self.budget.allows_harm(*id, &env.oracle.log) {
                let is_emptied =
                    past.membership.grid.column_of(*id).is_some() && env.rng.random_bool(0.15);
                self.replace_disk(node, (!is_emptied).then(|| image.clone()), env);
                let start = env.soon(PATIENCE);
                env.agenda.add(start, Event::Start(*id));
            }
        }
        keep_in_the_past(&group, &past.draw_hearing(&group, env), nodes, env);
        env.count("revivals_attempted", 1);
    }
}

/// At times, keeps one acceptor that the change can do without from voting for it or learning of it.
fn leave_one_behind(present: &Membership, next: &Membership, env: &mut Env) -> Option<NodeId> {
    let can_spare_one = present.grid.rows() > present.grid.write_quorum;
    let is_wanted = can_spare_one && env.rng.random();
    let node = present.grid.acceptors().choose(&mut env.rng).filter(|_| is_wanted)?;
    let until = (env.now + PATIENCE * CUT_PATIENCES).min(env.scenario.calm_at);
    for topic in [Topic::Accept, Topic::Membership].map(Some) {
        let (from, effect) = (next.nodes.keys().copied().collect(), CutEffect::Drop);
        env.network.cut(Cut { from, to: vec![node], topic, until, effect }, env.now);
    }
    Some(node)
}

/// Cuts the group off from everybody else, except that some of it may go on hearing greetings.
fn keep_in_the_past(group: &[NodeId], hearing: &[NodeId], nodes: &Nodes, env: &mut Env) {
    let everyone = nodes.keys().copied().chain((0..env.scenario.actors()).map(endpoint));
    let others: Vec<_> = everyone.filter(|it| !group.contains(it)).collect();
    let until = (env.now + PATIENCE * CUT_PATIENCES).min(env.scenario.calm_at);
    let cut = |to, topic| Cut { from: others.clone(), to, topic, until, effect: CutEffect::Drop };

    let deaf = group.iter().copied().filter(|it| !hearing.contains(it)).collect();
    env.trace(format_args!("{group:?} are sent back in time, and {hearing:?} hear the present"));
    env.network.cut(cut(deaf, None), env.now);
    // A leader that heard everything else would hear its successor too, and never campaign.
    let withheld = pick(&mut env.rng, [Some(Topic::Membership), None, None]);
    env.network.cut(cut(hearing.to_vec(), withheld), env.now);

    // Any member greets its neighbours now and then. These greetings only come more often.
    let present = env.oracle.log.membership().clone();
    let Some(&sender) = present.nodes.keys().find(|it| !group.contains(it)) else { return };
    let hello = codec::encode(&Envelope {
        log: present.log,
        epoch: present.epoch,
        message: Message::Hello,
    });
    let times = (0..).map(|step| env.now + PATIENCE / 2 * step).take_while(|&at| at < until);
    for at in times.collect::<Vec<_>>() {
        for &node in hearing {
            env.agenda.add(at, Event::Arrival(node, Packet::Message(sender, hello.clone(), None)));
        }
    }
}
