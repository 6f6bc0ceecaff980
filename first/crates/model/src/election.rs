//! Phase 1: probe, prepare, survey.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use crate::state::{Acceptor, Ballot, Set, Stage, State, Term, Value, merge, only_if};
use crate::{Defence, Scenario};

impl Scenario {
    /// One step stands for the whole probe. A report counts only if the acceptor is unchanged when
    /// the prepare comes, so it might as well have been given at the instant the probe ended.
    pub(crate) fn probe(&self, state: &mut State, ballot: Ballot) -> Option<()> {
        let epoch = self.epoch_of(ballot);
        only_if(state[ballot].stage == Stage::Unused)?;
        let mut term = Term { stage: Stage::Campaigning, ..Term::default() };
        for (id, acceptor) in self.acceptors().zip(&state.acceptors) {
            let is_seated = acceptor.disk.epoch == epoch && self.column_of(id, epoch).is_some();
            if is_seated && acceptor.disk.promised < Some(ballot) {
                term.reports[id] = Some(acceptor.standing);
                term.same_run.insert(id);
            }
        }
        state[ballot] = Term { unchanged: term.same_run, ..term };
        only_if(term.same_run.len() > 0)
    }

    pub(crate) fn prepare(&self, state: &mut State, ballot: Ballot, id: Acceptor) -> Option<()> {
        only_if(state[ballot].unchanged.has(id) && self.hears(state, ballot, id))?;
        state[ballot].unchanged.remove(id);
        state[ballot].promised.insert(id)?;
        self.raise_promise(state, id, ballot);
        Some(())
    }

    pub(crate) fn list(&self, state: &mut State, ballot: Ballot, id: Acceptor) -> Option<()> {
        only_if(self.hears(state, ballot, id))?;
        let votes = state.acceptors[id].disk.votes;
        let term = &mut state[ballot];
        only_if(term.stage == Stage::Campaigning && (term.promised & term.same_run).has(id))?;
        merge(&mut term.highest, votes);
        term.listed.insert(id)
    }

    /// Keeps whatever this epoch may have chosen, up to a change of membership.
    pub(crate) fn take_office(&self, state: &mut State, ballot: Ballot) -> Option<()> {
        let term = &mut state[ballot];
        only_if(term.stage == Stage::Campaigning && self.is_elected(term, ballot, term.listed))?;
        only_if(term.highest.iter().flatten().all(|&(voted, _)| voted < ballot))?;
        for (slot, vote) in std::mem::take(&mut term.highest).into_iter().enumerate() {
            let vote = vote.filter(|&(voted, _)| self.epoch_of(voted) == self.epoch_of(ballot));
            term.proposed[slot] = vote.map(|(_, value)| value);
            if let Some(Value::Membership(_)) = term.proposed[slot] {
                break;
            }
        }
        (term.stage, term.listed) = (Stage::Leading, Set::default());
        // With nobody to admit, a late promise could only rule steps out. Forgetting merges states.
        if term.reports.iter().flatten().all(|&standing| standing == Standing::Voter) {
            (term.reports, term.unchanged, term.promised) = Default::default();
            if self.grids.len() == 1 {
                term.same_run = Set::default();
            }
        }
        Some(())
    }

    pub(crate) fn is_elected(&self, term: &Term, ballot: Ballot, present: Set) -> bool {
        let grid = self.grid_of(self.epoch_of(ballot));
        let standing = |node: NodeId| match term.reports[node.0 as usize] {
            _ if !present.has_node(node) => None,
            Some(Standing::Restarted) if !self.has(Defence::DistrustRestartedDisks) => {
                Some(Standing::Vouched)
            }
            reported => reported,
        };
        let accounted = |column: &Vec<NodeId>| grid.accounts_for(column, standing);
        match self.missing {
            Some(Defence::ElectionOnWriteQuorum) => grid.columns.iter().all(accounted),
            Some(Defence::ElectionInEveryColumn) => {
                grid.columns.iter().any(accounted) && grid.is_write_quorum(|n| present.has_node(n))
            }
            _ => grid.is_election_quorum(standing),
        }
    }

    /// Any change of promise spoils the reports that other ballots hold.
    pub(crate) fn raise_promise(&self, state: &mut State, id: Acceptor, ballot: Ballot) {
        if state.acceptors[id].disk.promised >= Some(ballot) {
            return;
        }
        state.acceptors[id].disk.promised = Some(ballot);
        for other in self.all_ballots() {
            if other < ballot || (other > ballot && self.has(Defence::CompareAndSwap)) {
                state[other].withdraw(id);
            }
        }
    }

    /// Acceptors speak only within their own epoch.
    pub(crate) fn hears(&self, state: &State, ballot: Ballot, id: Acceptor) -> bool {
        state.acceptors[id].disk.epoch == self.epoch_of(ballot)
    }
}

impl Term {
    /// The acceptor will not promise this ballot now, if it has not already.
    pub(crate) fn withdraw(&mut self, id: Acceptor) {
        self.unchanged.remove(id);
        if !self.promised.has(id) {
            self.reports[id] = None;
        }
    }
}
