//! The part of a membership that says whether the cluster heals itself, and what is left to do.
//!
//! It is in the log, so that any leader can finish what another began.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Member, Membership, NodeId, Role};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Healing {
    /// Healing is off without these.
    pub delays: Option<HealingDelays>,
    /// While the grid is shrunk, a node in the place that each column has left. At first it is the
    /// acceptor that gave up its seat. The leader [keeps it up to date](Membership::carry_unseated).
    pub unseated: Vec<NodeId>,
    /// Each replica that is being replaced, with its successor.
    pub successors: BTreeMap<NodeId, NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HealingDelays {
    /// A node is absent once it has been silent for this long. The healer's other times are multiples.
    pub absence_ms: u64,
    /// An absent replica is replaced after this long, or at once if the log cannot be trimmed without it.
    pub rebuild_ms: u64,
}

impl HealingDelays {
    pub const DEFAULT: HealingDelays = HealingDelays { absence_ms: 10_000, rebuild_ms: 300_000 };
    pub const ALLOWED_MS: RangeInclusive<u64> = 100..=24 * 3_600_000;
}

/// One change of membership that the healer, or an operator who drains a machine, may propose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repair {
    /// A blank node becomes a replica of the old one's shard.
    Rebuild {
        old: NodeId,
        spare: NodeId,
    },
    PassSeat {
        old: NodeId,
        spare: NodeId,
    },
    /// These acceptors, one of each column, give up their seats.
    Shrink(Vec<NodeId>),
    /// These spares are seated, one in each column.
    Grow(Vec<NodeId>),
    /// A replica that has been replaced, or a successor that is not needed, leaves the cluster.
    Remove(NodeId),
}

impl Healing {
    pub fn is_unset(&self) -> bool {
        *self == Healing::default()
    }
}

impl Member {
    /// A blank node has no role, and waits to be made a replica.
    pub fn is_blank(&self) -> bool {
        self.roles.is_empty()
    }
}

impl Membership {
    /// Whether the healer has taken a row from the grid, and should give it back.
    pub fn is_shrunk(&self) -> bool {
        (self.grid.rows(), self.grid.write_quorum) == (2, 2)
            && self.healing.unseated.len() == self.grid.columns.len()
    }

    /// Each replica that is being replaced, and its successor. An operator may have removed either.
    pub fn replacements(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        let pairs = self.healing.successors.iter().map(|(&old, &new)| (old, new));
        pairs.filter(|(old, new)| self.nodes.contains_key(old) && self.nodes.contains_key(new))
    }

    /// Gives `spare` the seat that `old` has, if it has one.
    pub fn pass_seat(&mut self, old: NodeId, spare: NodeId) {
        let seats = self.grid.columns.iter_mut().flatten();
        seats.filter(|seat| **seat == old).for_each(|seat| *seat = spare);
    }

    /// Works out the place into which each shrunk column may grow, from the membership `before` this.
    ///
    /// If a seat has passed into that place, the one that the seat has left takes over. If the node
    /// that marks the place has been removed, its nearest neighbour marks it.
    pub fn carry_unseated(&mut self, before: &Membership) {
        let is_as_wide = self.grid.columns.len() == before.grid.columns.len();
        if !(self.is_shrunk() && before.is_shrunk() && is_as_wide) {
            return;
        }
        let mut both = before.clone();
        both.nodes.extend(self.nodes.clone());
        let sets = both.fault_sets();
        for (index, (was, is)) in before.grid.columns.iter().zip(&self.grid.columns).enumerate() {
            let mut place = before.healing.unseated[index];
            let leaving = was.iter().filter(|it| !is.contains(it));
            for (&old, &new) in leaving.zip(is.iter().filter(|it| !was.contains(it))) {
                if new == place || sets.with(new).any(|set| set.has(place) && !set.has(old)) {
                    place = old;
                }
            }
            if !self.nodes.contains_key(&place) {
                let nearness = |it| sets.crowding(it, &[place]);
                let neighbours = self.nodes.keys().copied().filter(|&it| {
                    nearness(it) != [0, 0] && !is.contains(&it) && sets.may_replace(it, place, is)
                });
                let worth = |&it: &NodeId| (self.has_role(it, Role::Acceptor), nearness(it));
                place = neighbours.max_by_key(worth).unwrap_or(place);
            }
            self.healing.unseated[index] = place;
        }
    }
}

impl Repair {
    /// Edits `next`, which must have the nodes that the repair names.
    pub fn apply(&self, next: &mut Membership) {
        let columns = next.grid.columns.iter_mut();
        match self {
            Repair::Rebuild { old, spare } => {
                let (roles, shard) = ([Role::Replica].into(), next.nodes[old].shard);
                next.nodes.insert(*spare, Member { roles, shard, ..next.nodes[spare].clone() });
                next.healing.successors.insert(*old, *spare);
            }
            Repair::PassSeat { old, spare } => next.pass_seat(*old, *spare),
            Repair::Shrink(leaving) => {
                columns.for_each(|column| column.retain(|seat| !leaving.contains(seat)));
                next.healing.unseated.clone_from(leaving);
            }
            Repair::Grow(spares) => {
                columns.zip(spares).for_each(|(column, &spare)| column.push(spare));
                next.healing.unseated.clear();
            }
            Repair::Remove(node) => drop(next.nodes.remove(node)),
        }
        next.healing.successors = next.replacements().collect();
    }

    /// The membership that follows `now` if this repair is made.
    pub fn after(&self, now: &Membership) -> Membership {
        let mut next = now.clone();
        next.epoch.0 += 1;
        self.apply(&mut next);
        next.carry_unseated(now);
        next
    }

    pub fn describe(&self, now: &Membership) -> String {
        let name = |node: &NodeId| now.name_of(*node);
        let names = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(name)).join(", ");
        match self {
            Repair::Rebuild { old, spare } => {
                format!("rebuilding {} on {}", name(old), name(spare))
            }
            Repair::PassSeat { old, spare } => {
                format!("passing the seat of {} to {}", name(old), name(spare))
            }
            Repair::Shrink(leaving) => {
                format!("shrinking the grid by unseating {}", names(leaving))
            }
            Repair::Grow(spares) => format!("growing the grid by seating {}", names(spares)),
            Repair::Remove(node) => format!("removing {}", name(node)),
        }
    }
}
