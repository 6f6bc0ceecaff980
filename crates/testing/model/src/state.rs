//! Everything that the model remembers. It is small and flat, for there will be millions.

use std::ops::{BitAnd, Index, IndexMut};

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use crate::Promise;

pub const MAX_ACCEPTORS: usize = 6;
pub const MAX_BALLOTS: usize = 4;
pub const MAX_EPOCHS: usize = 3;
pub const MAX_SLOTS: usize = 3;

pub type Acceptor = usize;
pub type Epoch = u8;
/// Counts from 0.
pub type Slot = usize;

/// Ballots are fixed beforehand and may be tried in any order, which covers every way in which
/// leaders could pick their rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot(pub u8);

/// Each is marked with the ballot that first proposed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Batch(Ballot),
    /// Other commands, sent under the name of that batch.
    Namesake(Ballot),
    NoOp(Ballot),
    Membership(Ballot),
}

/// For each slot. The greater of two votes is the one of the higher ballot.
pub type Votes = [Option<(Ballot, Value)>; MAX_SLOTS];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub acceptors: [AcceptorState; MAX_ACCEPTORS],
    pub terms: [Term; MAX_BALLOTS],
    pub read: Option<Read>,
    pub faults: u8,
    /// What each epoch has chosen, whether or not anyone knows.
    pub chosen: [[Option<Value>; MAX_SLOTS]; MAX_EPOCHS],
    /// The latest epoch that all of its acceptors have had on disk. It is kept only if it is needed.
    pub saved_epoch: Epoch,
    /// Whether a replica has learned a value by counting votes.
    pub has_learned: bool,
    pub broken: Option<Promise>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AcceptorState {
    pub disk: Disk,
    pub standing: Standing,
    pub catch_up: Option<CatchUp>,
    /// For the change that ends each epoch.
    pub inherited: [Inherited; MAX_EPOCHS - 1],
    /// For each epoch, whether it has lost data and not been a voter there since. Only the bound
    /// on faults looks at this.
    pub bad: [bool; MAX_EPOCHS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub epoch: Epoch,
    pub promised: Option<Ballot>,
    pub votes: Votes,
    /// It was formatted after its acceptor had copied votes for a seat.
    pub is_reformatted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CatchUp {
    Rejoin { still_to_copy: Set },
    Inherit { copied: Set },
}

/// Whether the leader has heard that an heir holds the first batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Inherited {
    No,
    ByThisRun,
    ByAnEarlierRun,
}

/// One ballot's leader and proxies. Runs have no numbers: a restart takes the acceptor out of the
/// sets that stand for one run of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Term {
    pub stage: Stage,
    pub reports: [Option<Standing>; MAX_ACCEPTORS],
    /// Those that are still the run that reported.
    pub same_run: Set,
    /// Those that would still promise.
    pub unchanged: Set,
    pub promised: Set,
    pub listed: Set,
    pub highest: Votes,
    pub proposed: [Option<Value>; MAX_SLOTS],
    /// Those that hold an assignment, and wait for its payload.
    pub assigned: [Set; MAX_SLOTS],
    pub voted: [Set; MAX_SLOTS],
    /// Those that are still the run named in this ballot's change of membership.
    pub named: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stage {
    #[default]
    Unused,
    Campaigning,
    Leading,
}

/// A batcher's round for a watermark and a replica's survey for a gap, rolled into one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    pub epoch: Epoch,
    /// The log when it began.
    pub owed: [Option<Value>; MAX_SLOTS],
    pub answered: Set,
    pub highest: Votes,
}

impl Set {
    pub fn of(members: impl IntoIterator<Item = Acceptor>) -> Set {
        Set(members.into_iter().fold(0, |bits, member| bits | 1 << member))
    }

    pub fn has(self, member: Acceptor) -> bool {
        self.0 & 1 << member != 0
    }

    pub fn has_node(self, node: NodeId) -> bool {
        self.has(node.0 as usize)
    }

    pub fn includes(self, other: Set) -> bool {
        self & other == other
    }

    pub fn members(self) -> impl Iterator<Item = Acceptor> {
        (0..u8::BITS as usize).filter(move |&member| self.has(member))
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns `None` if it was there already.
    pub fn insert(&mut self, member: Acceptor) -> Option<()> {
        only_if(!self.has(member))?;
        self.0 |= 1 << member;
        Some(())
    }

    pub fn remove(&mut self, member: Acceptor) {
        self.0 &= !(1 << member);
    }

    pub fn subsets(self) -> impl Iterator<Item = Set> {
        let next = move |subset: &Set| Some(Set(subset.0.wrapping_sub(self.0) & self.0));
        std::iter::successors(next(&Set(0)), next).take_while(|subset| subset.0 != 0)
    }
}

impl BitAnd for Set {
    type Output = Set;

    fn bitand(self, other: Set) -> Set {
        Set(self.0 & other.0)
    }
}

impl Index<Ballot> for State {
    type Output = Term;

    fn index(&self, ballot: Ballot) -> &Term {
        &self.terms[usize::from(ballot.0)]
    }
}

impl IndexMut<Ballot> for State {
    fn index_mut(&mut self, ballot: Ballot) -> &mut Term {
        &mut self.terms[usize::from(ballot.0)]
    }
}

impl State {
    /// The slot that ends the epoch and the ballot that wrote it, once that is chosen.
    pub fn ending(&self, epoch: Epoch) -> Option<(Slot, Ballot)> {
        self.chosen[usize::from(epoch)].iter().enumerate().find_map(|(slot, value)| match value {
            Some(Value::Membership(author)) => Some((slot, *author)),
            _ => None,
        })
    }

    /// The epoch's first slot, once the epoch has begun.
    pub fn start(&self, epoch: Epoch) -> Option<Slot> {
        epoch.checked_sub(1).map_or(Some(0), |before| Some(self.ending(before)?.0 + 1))
    }

    /// What an epoch chose beyond its end is void.
    pub fn log(&self) -> [Option<Value>; MAX_SLOTS] {
        let mut epoch = 0;
        std::array::from_fn(|slot| {
            let value = self.chosen[epoch][slot];
            epoch += usize::from(matches!(value, Some(Value::Membership(_))));
            value
        })
    }

    pub fn first_batch(&self) -> Option<Slot> {
        self.log().iter().position(|value| matches!(value, Some(Value::Batch(_))))
    }
}

pub fn merge(highest: &mut Votes, votes: Votes) {
    for (highest, vote) in highest.iter_mut().zip(votes) {
        *highest = vote.max(*highest);
    }
}

/// A step that returns `None` cannot happen in this state.
pub fn only_if(condition: bool) -> Option<()> {
    condition.then_some(())
}
