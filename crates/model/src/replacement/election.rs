//! Phase 1 with rosters, and admitting a process to its seat.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use super::state::{MAX_PROCESSES, MAX_SEATS, Process, Roster, State, Term, merge};
use super::{Defence, Scenario};
use crate::state::{Ballot, Set, Stage, only_if};

impl Scenario {
    /// One step stands for the whole probe, as in the main model. One process answers for each seat.
    pub(super) fn probe(&self, state: &mut State, ballot: Ballot, heard: Set) -> Option<()> {
        only_if(state.seats_of(heard).len() == heard.len())?;
        let mut term = Term { stage: Stage::Campaigning, ..Term::UNUSED };
        (term.same_run, term.unchanged) = (heard, heard);
        heard.members().for_each(|id| merge(&mut term.roster, state.processes[id].disk.roster));
        if self.is_later(ballot) {
            merge(&mut term.roster, state.change?.roster);
        }
        for id in heard.members() {
            let mut process = state.processes[id];
            let is_believed = process.standing == Standing::Voter
                && !self.has(Defence::ReplacedVoterIsDistrusted);
            if !process.is_listed_by(&term.roster) && !is_believed {
                term.roster[usize::from(process.seat)] = ballot;
                process.demote();
            }
            term.reports[id] = Some(process.standing);
        }
        state[ballot] = term;
        only_if(self.is_elected(state, ballot, heard))
    }

    pub(super) fn prepare(&self, state: &mut State, ballot: Ballot, id: usize) -> Option<()> {
        let (roster, before) = (state[ballot].roster, state.processes[id]);
        state[ballot].promised.insert(id)?;
        state.raise_promise(id, ballot);
        if state[ballot].stage == Stage::Campaigning {
            state[ballot].listings[id] = before.disk.vote;
        }
        let process = &mut state.processes[id];
        if roster[usize::from(process.seat)] == ballot {
            if before.standing != Standing::Voter || self.has(Defence::NewNameEndsVote) {
                process.demote();
            }
            if !self.has(Defence::NewNameEndsCopy) {
                process.sources = before.sources;
            }
            process.name = Some(ballot);
        }
        self.store(process, ballot, roster);
        Some(())
    }

    /// Enrols a process that has promised `ballot`.
    pub(super) fn store(&self, process: &mut Process, ballot: Ballot, roster: Roster) {
        let is_sent = |name| name == ballot || self.has(Defence::WholeRosterIsPassedOn);
        merge(
            &mut process.disk.roster,
            roster.map(|name| if is_sent(name) { name } else { Ballot(0) }),
        );
        process.enrolled = Some(ballot);
    }

    /// The leader has the promises and the listings of `heard`.
    pub(super) fn take_office(&self, state: &mut State, ballot: Ballot, heard: Set) -> Option<()> {
        let term = &mut state[ballot];
        let highest = heard.members().filter_map(|id| term.listings[id]).max();
        term.value = Some(highest.map_or(ballot, |vote| vote.value));
        (term.stage, term.listings) = (Stage::Leading, [None; MAX_PROCESSES]);
        Some(())
    }

    pub(super) fn is_elected(&self, state: &State, ballot: Ballot, present: Set) -> bool {
        let mut standings = [None; MAX_SEATS];
        for id in present.members() {
            standings[usize::from(state.processes[id].seat)] = state[ballot].reports[id];
        }
        let standing = |node: NodeId| standings[node.0 as usize];
        if self.has(Defence::ElectionsMeetInOneProcess) {
            return self.grid.is_election_quorum(standing);
        }
        self.grid.columns.iter().all(|column| self.grid.accounts_for(column, standing))
            && self.grid.is_write_quorum(|node| standing(node).is_some())
    }

    /// The leader has heard the promises of `heard`, and perhaps not yet of others.
    pub(super) fn admit(
        &self,
        state: &mut State,
        ballot: Ballot,
        id: usize,
        heard: Set,
    ) -> Option<()> {
        let process = state.processes[id];
        only_if(process.standing != Standing::Voter && process.sources.is_none())?;
        let knows_name = process.name.is_some_and(|name| name <= ballot);
        only_if(knows_name || !self.has(Defence::AdmissionKnowsName))?;
        let column = |id: usize| usize::from(state.processes[id].seat) / self.grid.rows();
        let sources = Set::of(heard.members().filter(|&it| it != id && column(it) == column(id)));
        only_if(state[ballot].same_run.includes(sources))?;
        state.processes[id].sources = Some(sources);
        Some(())
    }

    /// A copied vote promises its ballot, like any other.
    pub(super) fn copy(&self, state: &mut State, id: usize, source: usize) -> Option<()> {
        let disk = state.processes[source].disk;
        only_if(disk.is_in_later_epoch == state.processes[id].disk.is_in_later_epoch)?;
        disk.vote.into_iter().for_each(|vote| state.raise_promise(id, vote.ballot));
        let process = &mut state.processes[id];
        process.disk.vote = process.disk.vote.max(disk.vote);
        process.sources.as_mut()?.remove(source);
        Some(())
    }

    pub(super) fn finish_copying(&self, state: &mut State, id: usize) -> Option<()> {
        let process = &mut state.processes[id];
        (process.standing, process.sources, process.has_bad_disk) = (Standing::Voter, None, false);
        Some(())
    }
}
