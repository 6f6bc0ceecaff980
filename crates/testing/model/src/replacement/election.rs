//! Phase 1 with rosters, and admitting a process to its seat.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use super::state::{
    FIRST_ROSTER, MAX_PROCESSES, MAX_SEATS, Paused, Process, Report, Roster, State, Term, merge,
};
use super::{Defence, Scenario};
use crate::state::{Ballot, Set, Stage, only_if};

impl Scenario {
    /// The candidate gets one report ahead of the others.
    pub(super) fn hear(&self, state: &mut State, ballot: Ballot, id: usize) -> Option<()> {
        let report = state.processes[id].report();
        let paused = state.paused.get_or_insert(Paused { ballot, reports: [None; MAX_PROCESSES] });
        only_if(paused.ballot == ballot && paused.reports[id].replace(report).is_none())?;
        state[ballot].same_run.insert(id);
        state[ballot].unchanged.insert(id)
    }

    /// One step stands for the rest of the probe, in which `fresh` report. One process answers for each seat.
    pub(super) fn probe(&self, state: &mut State, ballot: Ballot, fresh: Set) -> Option<()> {
        let early =
            Set::of((0..MAX_PROCESSES).filter(|&id| state.early_report(ballot, id).is_some()));
        let heard = Set(fresh.0 | early.0);
        only_if(state.seats_of(heard).len() == fresh.len() + early.len())?;
        let report = |id| {
            let report = state.early_report(ballot, id).unwrap_or(state.processes[id].report());
            let is_current = |name| self.is_later(name) == self.is_later(ballot);
            let roster = report.roster.map(|name| if is_current(name) { name } else { Ballot(0) });
            Report { roster, ..report }
        };
        let mut term = Term { stage: Stage::Campaigning, ..Term::UNUSED };
        term.same_run = Set(fresh.0 | state[ballot].same_run.0);
        term.unchanged = Set(fresh.0 | state[ballot].unchanged.0);
        heard.members().for_each(|id| merge(&mut term.roster, report(id).roster));
        let listed = if self.is_later(ballot) { state.change?.roster } else { FIRST_ROSTER };
        merge(&mut term.roster, listed);
        for id in heard.members() {
            let Report { mut standing, name, vouch, .. } = report(id);
            let seat = usize::from(state.processes[id].seat);
            let is_believed =
                standing == Standing::Voter && !self.has(Defence::ReplacedVoterIsDistrusted);
            if name != Some(term.roster[seat]) && !is_believed {
                term.roster[seat] = ballot;
                if standing == Standing::Voter {
                    standing = Standing::Restarted;
                }
            }
            if let Some(vouch) = vouch {
                let was_left_behind = self.is_later(ballot)
                    && !self.is_later(vouch.through)
                    && listed[seat] < vouch.through;
                let is_ended = listed[seat] > vouch.through && self.has(Defence::ChangeEndsVouch)
                    || was_left_behind && self.has(Defence::ChangeListsVouchedName)
                    || heard.members().any(|other| self.ends_word(vouch, seat, report(other)));
                if is_ended || !state.seats_of(heard).includes(vouch.partners) {
                    standing = Standing::Restarted;
                } else if state.processes[id].vouch.is_some() {
                    term.vouched.insert(id);
                }
                if standing == Standing::Vouched && self.has(Defence::PartnersMustPromise) {
                    term.partners[id] = vouch.partners;
                }
            }
            term.reports[id] = Some(standing);
        }
        state[ballot] = term;
        only_if(self.is_elected(state, ballot, heard))?;
        early
            .members()
            .filter(|&id| !term.unchanged.has(id))
            .for_each(|id| state[ballot].withdraw(id));
        state.paused.take_if(|it| it.ballot == ballot);
        Some(())
    }

    pub(super) fn prepare(&self, state: &mut State, ballot: Ballot, id: usize) -> Option<()> {
        let (roster, before) = (state[ballot].roster, state.processes[id]);
        state[ballot].promised.insert(id)?;
        state.raise_promise(id, ballot);
        if state[ballot].stage == Stage::Campaigning {
            state[ballot].listings[id] = before.disk.vote;
            if before.standing == Standing::Voter && roster[usize::from(before.seat)] != ballot {
                state[ballot].listed_as_voters.insert(id);
            }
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
        let highest = self.recovered_vote(state, ballot, heard);
        let term = &mut state[ballot];
        term.listed_as_voters = Set(0);
        term.value = Some(highest.map_or(ballot, |vote| vote.value));
        (term.stage, term.listings) = (Stage::Leading, [None; MAX_PROCESSES]);
        Some(())
    }

    /// A whole election in one step, which is taken only if it breaks a promise.
    pub(super) fn overrule(&self, state: &mut State, ballot: Ballot, heard: Set) -> Option<()> {
        self.probe(state, ballot, heard)?;
        heard.members().try_for_each(|id| self.prepare(state, ballot, id))?;
        self.take_office(state, ballot, heard)?;
        self.judge_leaders(state);
        only_if(state.broken.is_some())
    }

    pub(super) fn is_elected(&self, state: &State, ballot: Ballot, present: Set) -> bool {
        let mut standings = [None; MAX_SEATS];
        for id in present.members() {
            let has_partners = state.seats_of(present).includes(state[ballot].partners[id]);
            let standing =
                if has_partners { state[ballot].reports[id] } else { Some(Standing::Restarted) };
            standings[usize::from(state.processes[id].seat)] = standing;
        }
        let standing = |node: NodeId| standings[node.0 as usize];
        let grid = self.grid_of(ballot);
        if self.has(Defence::ElectionsMeetInOneProcess) {
            return grid.is_election_quorum(standing);
        }
        grid.columns.iter().all(|column| grid.accounts_for(column, standing))
            && grid.is_write_quorum(|node| standing(node).is_some())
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
        let column =
            |id: usize| self.grid_of(ballot).column_of(NodeId(state.processes[id].seat.into()));
        let sources = Set::of(heard.members().filter(|&it| it != id && column(it) == column(id)));
        only_if(state[ballot].same_run.includes(sources))?;
        state.processes[id].sources = Some(sources);
        Some(())
    }

    pub(super) fn copy(&self, state: &mut State, id: usize, source: usize) -> Option<()> {
        let disk = state.processes[source].disk;
        only_if(disk.is_in_later_epoch == state.processes[id].disk.is_in_later_epoch)?;
        let is_voter = state.processes[source].standing == Standing::Voter;
        self.copy_vote(state, id, source)?;
        let Process { copied_voters: (count, of_voters), disk: own, .. } = &mut state.processes[id];
        if is_voter {
            (*count, *of_voters) = (*count + 1, disk.vote.max(*of_voters));
        }
        own.vote = self.higher(*of_voters, own.vote);
        state.processes[id].sources.as_mut()?.remove(source);
        Some(())
    }

    pub(super) fn finish_copying(&self, state: &mut State, id: usize) -> Option<()> {
        let process = &mut state.processes[id];
        self.check_own_vote(process);
        (process.standing, process.sources, process.has_bad_disk) = (Standing::Voter, None, false);
        (process.partners, process.column_of_copy) = Default::default();
        if self.faults.iter().any(|it| it.gives_word()) {
            process.disk.voter_name = process.name.unwrap_or(process.disk.voter_name);
        }
        state.forget_word(id);
        Some(())
    }
}
