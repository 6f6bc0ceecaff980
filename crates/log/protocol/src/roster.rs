//! Telling apart the processes that have held one acceptor's seat.
//!
//! A machine that was frozen or cut off may wake after another has taken its place. Nothing tells
//! it so, and it would go on voting beside its successor. So each ballot lists one incarnation for
//! each seat, and every quorum is drawn from the incarnations that one ballot lists.
//!
//! An incarnation's *name* is the ballot that first listed it. It keeps the name in memory only,
//! so no other process can ever have it. `journal/bugs/replaced-host-wakes.md` has the argument.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Ballot, Epoch, Grid, NodeId};

/// The name of the incarnation that holds each seat.
///
/// Invariant: a seat's name only rises. So rosters can be merged in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(BTreeMap<NodeId, Ballot>);

impl Roster {
    pub fn name_of(&self, acceptor: NodeId) -> Option<Ballot> {
        self.0.get(&acceptor).copied()
    }

    /// Whether the incarnation with this name holds the seat. One that has no name never does.
    pub fn lists(&self, acceptor: NodeId, name: Option<Ballot>) -> bool {
        name.is_some() && self.name_of(acceptor) == name
    }

    /// Gives the seat to the incarnation with this name, unless a later one has it.
    pub fn enter(&mut self, acceptor: NodeId, name: Ballot) {
        let entry = self.0.entry(acceptor).or_insert(name);
        *entry = name.max(*entry);
    }

    pub fn merge(&mut self, other: &Roster) {
        other.0.iter().for_each(|(&acceptor, &name)| self.enter(acceptor, name));
    }

    /// The same for only those names of `other` that were given in `epoch`.
    pub fn merge_from_epoch(&mut self, other: &Roster, epoch: Epoch) {
        let given = other.0.iter().filter(|(_, name)| name.epoch == epoch);
        given.for_each(|(&acceptor, &name)| self.enter(acceptor, name));
    }

    pub fn names(&self) -> impl Iterator<Item = Ballot> + '_ {
        self.0.values().copied()
    }

    /// Drops the acceptors that have no seat in `grid`.
    pub fn keep_seats_of(&mut self, grid: &Grid) {
        self.0.retain(|&acceptor, _| grid.column_of(acceptor).is_some());
    }
}
