//! Changing the grid: heirs copy, the old grid chooses the entry, and acceptors learn of it.
//!
//! Epoch `e` may use the slots up to `e + 1`, so at most one batch comes before any change.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use crate::state::{
    Acceptor, Ballot, CatchUp, Epoch, Inherited, Set, Slot, Stage, State, Value, Votes, only_if,
};
use crate::{Defence, Scenario};

impl Scenario {
    /// An heir copies the first batch, which is chosen, from one voter of a column that it inherits.
    pub(crate) fn inherit(&self, state: &mut State, id: Acceptor, source: Acceptor) -> Option<()> {
        let (heir, from) = (state.acceptors[id], state.acceptors[source]);
        let (epoch, slot) = (heir.disk.epoch, state.first_batch()?);
        only_if(self.has_successor(epoch) && self.may_inherit(state, id, epoch))?;
        only_if(slot <= usize::from(epoch))?;
        only_if(heir.inherited[usize::from(epoch)] != Inherited::ByThisRun)?;
        only_if(from.standing == Standing::Voter && from.disk.epoch == epoch)?;
        let columns = self.inheritance(id, epoch);
        only_if(columns.contains(&self.column_of(source, epoch)?))?;

        let mut copied = match heir.catch_up {
            Some(CatchUp::Inherit { copied }) => copied,
            _ => Set::default(),
        };
        copied.insert(source)?;
        if self.has(Defence::Inheritance) {
            let mut votes = Votes::default();
            votes[slot] = from.disk.votes[slot];
            self.take_votes(state, id, votes);
        }
        let grid = self.grid_of(epoch);
        let heard =
            |column: usize| grid.columns[column].iter().filter(|&&n| copied.has_node(n)).count();
        let heir = &mut state.acceptors[id];
        heir.catch_up = Some(CatchUp::Inherit { copied });
        if columns.into_iter().all(|column| heard(column) >= grid.read_quorum()) {
            (heir.catch_up, heir.inherited[usize::from(epoch)]) = (None, Inherited::ByThisRun);
        }
        Some(())
    }

    /// The whole of an heir's copying, in one step.
    pub(crate) fn inherit_at_once(&self, state: &mut State, id: Acceptor, from: Set) -> Option<()> {
        from.members().try_for_each(|source| self.inherit(state, id, source))?;
        only_if(state.acceptors[id].catch_up.is_none())
    }

    /// The leader proposes the new membership, once all before it is chosen and copied.
    pub(crate) fn end_epoch(&self, state: &mut State, ballot: Ballot, slot: Slot) -> Option<()> {
        let (term, epoch) = (&state[ballot], self.epoch_of(ballot));
        only_if(self.has_successor(epoch) && term.stage == Stage::Leading)?;
        only_if(self.may_give_out(state, ballot, slot))?;
        only_if(term.proposed[slot..].iter().all(Option::is_none))?;
        let earlier = &state.chosen[usize::from(epoch)][state.start(epoch)?..slot];
        only_if(earlier.iter().all(|value| matches!(value, Some(Value::Batch(_)))))?;
        let follows_batch = state.first_batch().is_some_and(|batch| batch < slot);
        let mut named = term.same_run;
        for id in self.acceptors().filter(|&id| self.is_heir(id, epoch)) {
            named.remove(id);
            let has_nothing_to_copy = !follows_batch || self.inheritance(id, epoch).is_empty();
            match state.acceptors[id].inherited[usize::from(epoch)] {
                _ if has_nothing_to_copy && self.may_inherit(state, id, epoch) => {
                    named.insert(id)?
                }
                Inherited::ByThisRun => named.insert(id)?,
                Inherited::ByAnEarlierRun => {}
                Inherited::No => return None,
            }
        }
        (state[ballot].proposed[slot], state[ballot].named) =
            (Some(Value::Membership(ballot)), named);
        Some(())
    }

    /// An acceptor may skip an epoch. One without a seat learns only if it is to have one again, since
    /// learning would otherwise just silence it.
    pub(crate) fn learn_membership(
        &self,
        state: &mut State,
        id: Acceptor,
        epoch: Epoch,
    ) -> Option<()> {
        let (_, author) = state.ending(epoch - 1)?;
        let is_named = state[author].named.has(id);
        let is_seated = self.column_of(id, epoch).is_some();
        only_if(is_seated || self.has_successor(epoch) && self.is_heir(id, epoch))?;
        let acceptor = &mut state.acceptors[id];
        only_if(acceptor.disk.epoch < epoch)?;
        (acceptor.disk.epoch, acceptor.catch_up) = (epoch, None);
        let is_voter = match self.is_heir(id, epoch - 1) {
            true => is_named || !self.has(Defence::HeirIsNamed),
            false => {
                is_seated
                    && acceptor.standing == Standing::Voter
                    && (is_named || !self.has(Defence::KeeperIsNamed))
            }
        };
        if is_voter {
            acceptor.standing = Standing::Voter;
            acceptor.bad[..=usize::from(epoch)].fill(false);
        } else if acceptor.disk.is_reformatted && self.has(Defence::BlankHeirIsLost) {
            acceptor.standing = Standing::Lost;
        } else if acceptor.standing == Standing::Voter {
            acceptor.standing = Standing::Restarted;
        }
        let has_saved = |node: NodeId| state.acceptors[node.0 as usize].disk.epoch >= epoch;
        if self.minds_saved_epoch() && self.grid_of(epoch).acceptors().all(has_saved) {
            state.saved_epoch = state.saved_epoch.max(epoch);
        }
        Some(())
    }

    fn has_successor(&self, epoch: Epoch) -> bool {
        epoch < self.last_epoch()
    }

    /// The columns that the acceptor copies in the change that ends `epoch`.
    fn inheritance(&self, id: Acceptor, epoch: Epoch) -> Vec<usize> {
        self.grid_of(epoch).inheritance(self.grid_of(epoch + 1), NodeId(id as u32))
    }

    pub(crate) fn is_heir(&self, id: Acceptor, epoch: Epoch) -> bool {
        let seat = self.column_of(id, epoch + 1);
        seat.is_some()
            && (seat != self.column_of(id, epoch) || !self.inheritance(id, epoch).is_empty())
    }

    /// A spare may. One that has a seat must be a voter.
    fn may_inherit(&self, state: &State, id: Acceptor, epoch: Epoch) -> bool {
        let acceptor = &state.acceptors[id];
        acceptor.disk.epoch == epoch
            && (acceptor.standing == Standing::Voter || self.column_of(id, epoch).is_none())
    }
}
