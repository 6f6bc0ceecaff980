//! The faults of such a world: triggers that end, and faults that last but leave a working core.

use std::collections::BTreeSet;
use std::time::Duration;

use gridlog_protocol::{NodeId, Role, Time};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use strum::VariantArray;

use super::trial::{SECOND, Trial};
use crate::agenda::Event;
use crate::network::{Cut, CutEffect};
use crate::node::{Ending, Node};
use crate::oracle::{Verdict, require};
use crate::scenario::pick;

const ROLES: [Role; 6] =
    [Role::Batcher, Role::Leader, Role::Proxy, Role::Acceptor, Role::Replica, Role::Unbatcher];

/// The roles between which the relayed path, elections and repairs send messages.
const LINKED: [(Role, Role); 10] = [
    (Role::Batcher, Role::Proxy),
    (Role::Batcher, Role::Acceptor),
    (Role::Batcher, Role::Replica),
    (Role::Proxy, Role::Leader),
    (Role::Proxy, Role::Acceptor),
    (Role::Proxy, Role::Replica),
    (Role::Leader, Role::Acceptor),
    (Role::Replica, Role::Unbatcher),
    (Role::Replica, Role::Leader),
    (Role::Replica, Role::Acceptor),
];

#[derive(Clone, Copy, Debug, strum::VariantArray, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "trigger_")]
pub enum Trigger {
    /// The load stops, and then its backlog comes at once.
    Pause,
    FreezeNode,
    FreezeRole,
    /// The main tenant offers twice the capacity.
    Burst,
    /// Another tenant offers five times the capacity.
    Flood,
    CutLink,
    Restart,
    Move,
}

/// The triggers of `gridlog drill triggers`, with each role for those that strike one.
pub fn drilled() -> Vec<(Trigger, Role)> {
    use Trigger::*;
    let of_roles = [FreezeNode, FreezeRole, Restart].map(|it| ROLES.map(|role| (it, role)));
    let others = [Pause, Burst, CutLink, Move].map(|it| (it, ROLES[0]));
    others.into_iter().chain(of_roles.into_iter().flatten()).collect()
}

impl Trial {
    /// Applies a trigger, and returns once it has ended. The main tenant was offering `load`.
    pub fn apply_trigger(&mut self, load: f64) -> Verdict {
        let trigger = *Trigger::VARIANTS.choose(&mut self.rng).expect("there are triggers");
        let span = pick(&mut self.rng, [SECOND / 20, SECOND / 3, SECOND, SECOND]);
        let role = pick(&mut self.rng, ROLES);
        self.disturb(trigger, role, span, load)
    }

    /// The same for a given trigger, which lasts for `span`. A freeze or a restart strikes `role`.
    pub fn disturb(&mut self, trigger: Trigger, role: Role, span: Duration, load: f64) -> Verdict {
        let (one, other) = self.any_link();
        let (node, end) = (self.any(role), self.now() + span);
        self.trace(format!("{trigger:?} for {span:?}: {role}, {node}, or {one} to {other}"));
        self.world.env.count(trigger.into(), 1);
        match trigger {
            Trigger::Pause => self.service().offers[0].paused_until = end,
            Trigger::FreezeNode => self.freeze(&[node], end),
            Trigger::FreezeRole => self.freeze(&self.all(role), end),
            Trigger::Burst => self.offer(0, 2.0),
            Trigger::Flood => self.offer(1, 5.0),
            Trigger::CutLink => self.cut(&[one], &[other], true, CutEffect::Hold, end),
            Trigger::Restart => self.crash(node),
            Trigger::Move => self.service().wants_move = true,
        }
        self.run(if matches!(trigger, Trigger::Burst | Trigger::Flood) { span * 2 } else { span })?;
        match trigger {
            Trigger::Burst => self.offer(0, load),
            Trigger::Flood => self.offer(1, 0.0),
            Trigger::Restart => self.restart(node),
            _ => {}
        }
        while self.service().wants_move {
            require!(Recovery, self.now() < end + SECOND * 10, "a range could not be moved");
            self.run(SECOND / 10)?;
        }
        Ok(())
    }

    /// Keeps one replica down for this long, and returns as it starts again.
    pub fn keep_replica_down(&mut self, span: Duration) -> Verdict {
        let replica = self.any(Role::Replica);
        self.crash(replica);
        self.run(span)?;
        self.restart(replica);
        Ok(())
    }

    /// The fewest nodes that can serve: a quorum of each column, a replica of each shard, and one
    /// node of each other role. A sidecar serves only its own host, so it is not among them.
    pub fn draw_core(&mut self) -> BTreeSet<NodeId> {
        let (membership, rng) = (self.world.env.scenario.first.clone(), &mut self.rng);
        let mut core = BTreeSet::new();
        for column in &membership.grid.columns {
            core.extend(column.choose_multiple(rng, membership.grid.write_quorum));
        }
        for replicas in membership.replicas_by_shard().values() {
            core.extend(replicas.choose(rng));
        }
        for role in [Role::Leader, Role::Proxy, Role::Batcher, Role::Unbatcher] {
            if !core.iter().any(|&node| membership.has_role(node, role)) {
                core.extend(membership.servers_with_role(role).choose(rng));
            }
        }
        core
    }

    /// Crashes a node outside the core, or cuts or slows its links to a node or a role, for good.
    pub fn add_lasting_fault(&mut self, core: &BTreeSet<NodeId>) {
        let (node, peer) = loop {
            let (one, other) = self.any_link();
            if !core.contains(&one) {
                break (one, other);
            }
        };
        let role = *self.membership().nodes[&peer].roles.first().expect("a node has a role");
        let peers = if self.rng.random() { vec![peer] } else { self.all(role) };
        let (kind, never) = (self.rng.random_range(0..5), Time::NEVER);
        self.trace(format!("lasting fault {kind} at {node}, towards {peers:?}"));
        match kind {
            0 => self.crash(node),
            1 => self.cut(&[node], &peers, true, CutEffect::Drop, never),
            2 => self.cut(&[node], &peers, false, CutEffect::Drop, never),
            3 => self.cut(&peers, &[node], false, CutEffect::Drop, never),
            _ => self.cut(&[node], &peers, true, CutEffect::Slow(Duration::from_millis(60)), never),
        }
    }

    /// Cuts the node that leads off from every acceptor, for good, unless it is in the core. Chance
    /// alone seldom draws this, since it needs one node, one role and one direction.
    pub fn cut_off_leader(&mut self, core: &BTreeSet<NodeId>) {
        if let Some(leader) = self.leader().filter(|it| !core.contains(it)) {
            let acceptors = self.all(Role::Acceptor);
            self.trace(format!("lasting fault 1 at {leader}, towards {acceptors:?}"));
            self.world.env.count("leaders_cut_off", 1);
            self.cut(&[leader], &acceptors, true, CutEffect::Drop, Time::NEVER);
        }
    }

    fn leader(&self) -> Option<NodeId> {
        let leads =
            |node: &&Node| node.status().and_then(|it| it.leader).is_some_and(|it| it.leading);
        self.world.nodes.values().find(leads).map(|node| node.id)
    }

    /// Of how many shards the cuts let the leader hear as many replicas as a trim needs.
    pub fn shards_heard_by_leader(&self) -> Option<usize> {
        let (leader, membership) = (self.leader()?, self.membership());
        let is_heard = |&replica: &NodeId| {
            self.world.nodes[&replica].is_up()
                && !self.world.env.network.drops_all(replica, leader, self.now())
        };
        let is_enough = |&shard: &_| {
            membership.replicas_of(shard).filter(is_heard).count()
                >= membership.copies_to_trim(shard)
        };
        Some(membership.shards().into_iter().filter(is_enough).count())
    }

    pub fn crash(&mut self, node: NodeId) {
        let machine = self.world.nodes.get_mut(&node).expect("a member has a machine");
        machine.is_retired = true;
        machine.stop(Ending::Killed, &mut self.world.env);
    }

    pub fn restart(&mut self, node: NodeId) {
        self.world.nodes.get_mut(&node).expect("a member has a machine").is_retired = false;
        self.world.env.agenda.add(self.world.env.now, Event::Start(node));
    }

    fn freeze(&mut self, nodes: &[NodeId], until: Time) {
        let frozen = self.world.nodes.values_mut().filter(|node| nodes.contains(&node.id));
        frozen.for_each(|node| node.pause(until));
    }

    fn cut(
        &mut self,
        from: &[NodeId],
        to: &[NodeId],
        both_ways: bool,
        effect: CutEffect,
        until: Time,
    ) {
        for (from, to) in [(from, to), (to, from)].into_iter().take(1 + usize::from(both_ways)) {
            let cut = Cut { from: from.into(), to: to.into(), topic: None, until, effect };
            self.world.env.network.cut(cut, self.world.env.now);
        }
    }

    fn all(&self, role: Role) -> Vec<NodeId> {
        self.membership().with_role(role).collect()
    }

    pub fn any(&mut self, role: Role) -> NodeId {
        *self.all(role).choose(&mut self.rng).expect("every role has nodes")
    }

    /// Two nodes that talk to each other, in either order.
    fn any_link(&mut self) -> (NodeId, NodeId) {
        let (one, other) = pick(&mut self.rng, LINKED);
        let (one, other) = (self.any(one), self.any(other));
        if self.rng.random() { (one, other) } else { (other, one) }
    }
}
