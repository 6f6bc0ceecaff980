//! Phase 2, in any columns at once.

use gridlog_protocol::grid::Standing;

use crate::state::{Acceptor, Ballot, Set, Slot, Stage, State, Value, only_if};
use crate::{Defence, Promise, Scenario};

impl Scenario {
    /// A slot that Phase 1 left free gets a value of the ballot's own when it is first voted on.
    pub(crate) fn vote(
        &self,
        state: &mut State,
        ballot: Ballot,
        slot: Slot,
        id: Acceptor,
    ) -> Option<()> {
        let (epoch, acceptor) = (self.epoch_of(ballot), state.acceptors[id]);
        only_if(state[ballot].stage == Stage::Leading && self.may_give_out(state, ballot, slot))?;
        only_if(acceptor.standing == Standing::Voter && self.hears(state, ballot, id))?;
        only_if(acceptor.disk.promised <= Some(ballot) || !self.has(Defence::Fencing))?;
        self.column_of(id, epoch)?;

        state[ballot].voted[slot].insert(id)?;
        let value = *state[ballot].proposed[slot].get_or_insert(Value::Batch(ballot));
        let held = &mut state.acceptors[id].disk.votes[slot];
        if held.is_none_or(|(voted, _)| voted < ballot) {
            *held = Some((ballot, value));
        }
        self.raise_promise(state, id, ballot);

        if self.is_chosen(ballot, state[ballot].voted[slot]) {
            let first = *state.chosen[usize::from(epoch)][slot].get_or_insert(value);
            if first != value {
                state.broken = Some(Promise::OneValueASlot);
            }
        }
        Some(())
    }

    /// The tempting way to repair a hole. The real one is a higher ballot, which is always on offer.
    pub(crate) fn fill_in_place(
        &self,
        state: &mut State,
        ballot: Ballot,
        slot: Slot,
    ) -> Option<()> {
        let term = &mut state[ballot];
        only_if(!self.has(Defence::HoleNeedsNewBallot))?;
        only_if(term.proposed[slot] == Some(Value::Batch(ballot)))?;
        (term.proposed[slot], term.voted[slot]) = (Some(Value::NoOp(ballot)), Set::default());
        Some(())
    }

    fn may_give_out(&self, state: &State, ballot: Ballot, slot: Slot) -> bool {
        let ends = |value: &Option<Value>| matches!(value, Some(Value::Membership(_)));
        match self.epoch_of(ballot) {
            0 => !state[ballot].proposed[..slot].iter().any(ends),
            _ => state.ending().is_some_and(|(end, _)| slot > end),
        }
    }

    fn is_chosen(&self, ballot: Ballot, voters: Set) -> bool {
        let grid = self.grid_of(self.epoch_of(ballot));
        if self.has(Defence::VotesOfOneColumn) {
            grid.is_write_quorum(|node| voters.has_node(node))
        } else {
            voters.len() >= grid.write_quorum
        }
    }
}
