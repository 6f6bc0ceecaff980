//! Changing the grid: heirs copy, the old grid chooses the entry, and acceptors learn of it.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use crate::state::{Acceptor, Ballot, CatchUp, Inherited, Set, Slot, Stage, State, Value, only_if};
use crate::{Defence, Scenario};

impl Scenario {
    /// An heir copies the first slot, which is chosen, from one voter of a column that it inherits.
    pub(crate) fn inherit(&self, state: &mut State, id: Acceptor, source: Acceptor) -> Option<()> {
        let (heir, from) = (state.acceptors[id], state.acceptors[source]);
        only_if(matches!(state.chosen[0][0], Some(Value::Batch(_))))?;
        only_if(self.may_inherit(state, id) && heir.inherited != Inherited::ByThisRun)?;
        only_if(from.standing == Standing::Voter && from.disk.epoch == 0)?;
        let columns = self.inheritance(id);
        only_if(columns.contains(&self.column_of(source, 0)?))?;

        let mut copied = match heir.catch_up {
            Some(CatchUp::Inherit { copied }) => copied,
            _ => Set::default(),
        };
        copied.insert(source)?;
        if self.has(Defence::Inheritance) {
            self.take_votes(state, id, [from.disk.votes[0], None]);
        }
        let grid = self.grid_of(0);
        let heard =
            |column: usize| grid.columns[column].iter().filter(|&&n| copied.has_node(n)).count();
        let heir = &mut state.acceptors[id];
        heir.catch_up = Some(CatchUp::Inherit { copied });
        if columns.into_iter().all(|column| heard(column) >= grid.read_quorum()) {
            (heir.catch_up, heir.inherited) = (None, Inherited::ByThisRun);
        }
        Some(())
    }

    /// The leader proposes the new membership, once all before it is chosen and copied.
    pub(crate) fn end_epoch(&self, state: &mut State, ballot: Ballot, slot: Slot) -> Option<()> {
        let term = &state[ballot];
        only_if(self.epoch_of(ballot) == 0 && term.stage == Stage::Leading)?;
        only_if(term.proposed[slot..].iter().all(Option::is_none))?;
        only_if(
            state.chosen[0][..slot].iter().all(|value| matches!(value, Some(Value::Batch(_)))),
        )?;
        let mut named = term.same_run;
        for id in self.acceptors().filter(|&id| self.is_heir(id)) {
            named.remove(id);
            let has_nothing_to_copy = slot == 0 || self.inheritance(id).is_empty();
            match state.acceptors[id].inherited {
                _ if has_nothing_to_copy && self.may_inherit(state, id) => named.insert(id)?,
                Inherited::ByThisRun => named.insert(id)?,
                Inherited::ByAnEarlierRun => {}
                Inherited::No => return None,
            }
        }
        (state[ballot].proposed[slot], state[ballot].named) =
            (Some(Value::Membership(ballot)), named);
        Some(())
    }

    pub(crate) fn learn_membership(&self, state: &mut State, id: Acceptor) -> Option<()> {
        let (_, author) = state.ending()?;
        let is_named = state[author].named.has(id);
        let acceptor = &mut state.acceptors[id];
        only_if(acceptor.disk.epoch == 0 && self.column_of(id, 1).is_some())?;
        (acceptor.disk.epoch, acceptor.catch_up) = (1, None);
        let is_voter = match self.is_heir(id) {
            true => is_named || !self.has(Defence::HeirIsNamed),
            false => {
                acceptor.standing == Standing::Voter
                    && (is_named || !self.has(Defence::KeeperIsNamed))
            }
        };
        if is_voter {
            (acceptor.standing, acceptor.bad) = (Standing::Voter, [false; 2]);
        } else if acceptor.standing == Standing::Voter {
            acceptor.standing = Standing::Restarted;
        }
        Some(())
    }

    fn inheritance(&self, id: Acceptor) -> Vec<usize> {
        self.grid_of(0).inheritance(self.grid_of(1), NodeId(id as u32))
    }

    fn is_heir(&self, id: Acceptor) -> bool {
        let seat = self.column_of(id, 1);
        seat.is_some() && (seat != self.column_of(id, 0) || !self.inheritance(id).is_empty())
    }

    /// A spare may. One that has a seat must be a voter.
    fn may_inherit(&self, state: &State, id: Acceptor) -> bool {
        let acceptor = &state.acceptors[id];
        acceptor.disk.epoch == 0
            && (acceptor.standing == Standing::Voter || self.column_of(id, 0).is_none())
    }
}
