//! The parts put together, and handed to the checker.

use gridlog_protocol::grid::Standing;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::state::{HEIR, MAX_BALLOTS, MAX_PROCESSES, MAX_SEATS, Process, State, Term};
use super::{Defence, Fault, Scenario};
use crate::state::{Ballot, Set, Stage};
use crate::{Goal, Report};

/// A step, in which processes are named by their numbers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Hear(Ballot, usize),
    Probe { ballot: Ballot, heard: Set },
    Prepare(Ballot, usize),
    Believe(Ballot, usize),
    TakeOffice { ballot: Ballot, heard: Set },
    Admit { ballot: Ballot, process: usize, heard: Set },
    Copy { to: usize, from: usize },
    FinishCopying(usize),
    Enrol(Ballot, usize),
    Vote(Ballot, usize),
    VoteForSecondValue(usize),
    Strike { fault: Fault, is_unseen: bool },
    GiveUp(Ballot),
    Overrule { ballot: Ballot, heard: Set },
    Change { ballot: Ballot, heard: Set },
    LearnChange(usize),
}

const SAFE: &str = "every promise is kept";
const RECOVERED: &str = "after every fault, all seats vote in the last ballot that has votes";

impl Scenario {
    pub fn check(&self, threads: usize) -> Report<Action> {
        let seconds = self.faults.iter().filter(|it| it.starts_second_process()).count();
        let room = if self.new_seat().is_some() { HEIR } else { MAX_PROCESSES };
        assert!(self.seats() <= MAX_SEATS && self.seats() + seconds <= room);
        assert!(usize::from(self.ballots) <= MAX_BALLOTS);
        let builder = self.clone().checker().threads(threads);
        let builder = builder.finish_when(HasDiscoveries::AnyFailures);
        // Breadth first finds short counterexamples, and depth first takes far less memory.
        match self.is_sound() || self.at_once.is_some() {
            true => report(&builder.spawn_dfs().join()),
            false => report(&builder.spawn_bfs().join()),
        }
    }

    fn is_last(&self, ballot: Ballot) -> bool {
        self.order.last() == Some(&ballot.0)
    }

    /// The processes that are in the ballot's epoch.
    fn hearers(&self, state: &State, ballot: Ballot) -> Set {
        state.all(|it| it.disk.is_in_later_epoch == self.is_later(ballot))
    }

    fn election_actions(&self, state: &State, ballot: Ballot, actions: &mut Vec<Action>) {
        let (term, hearers) = (&state[ballot], self.hearers(state, ballot));
        if term.stage == Stage::Unused {
            let below = hearers & state.all(|it| it.disk.promised < ballot);
            let is_paused = state.paused.is_some_and(|it| it.ballot == ballot);
            let earlier = || self.order.iter().map(|&it| Ballot(it)).take_while(|&it| it != ballot);
            let is_overtaken = self.order.is_empty() || earlier().any(|it| it > ballot);
            if self.has_pauses
                && is_overtaken
                && !self.is_last(ballot)
                && (is_paused || state.paused.is_none())
            {
                actions.extend(below.members().map(|id| Action::Hear(ballot, id)));
            }
            let begun = state.terms.iter().filter(|it| it.stage != Stage::Unused).count();
            let is_early = earlier().any(|it| state[it].stage == Stage::Unused);
            if is_early || self.at_once.is_some_and(|most| begun - state.ended.len() >= most) {
                return;
            }
            let is_enough = |heard: &Set| is_paused || heard.len() >= self.grid.write_quorum;
            let probe = |heard| match self.is_last(ballot) {
                true => Action::Overrule { ballot, heard },
                false => Action::Probe { ballot, heard },
            };
            return actions.extend(below.subsets().filter(is_enough).map(probe));
        }
        actions.extend(self.at_once.map(|_| Action::GiveUp(ballot)));
        let asked = (hearers & term.unchanged).members().filter(|_| term.vouched.len() == 0);
        actions.extend(asked.map(|id| Action::Prepare(ballot, id)));
        actions.extend(term.vouched.members().map(|id| Action::Believe(ballot, id)));
        for heard in term.promised.subsets().filter(|&it| self.is_elected(state, ballot, it)) {
            if term.stage == Stage::Campaigning {
                actions.push(Action::TakeOffice { ballot, heard });
            }
            let waiting = (heard & hearers & term.same_run).members();
            let waiting = waiting.filter(|&id| term.reports[id] != Some(Standing::Voter));
            actions.extend(waiting.map(|process| Action::Admit { ballot, process, heard }));
        }
    }

    fn term_actions(&self, state: &State, ballot: Ballot, actions: &mut Vec<Action>) {
        let (stage, hearers) = (state[ballot].stage, self.hearers(state, ballot));
        let is_hasty = stage == Stage::Campaigning && !self.has(Defence::EnrolOnlyAfterWinning);
        if self.has(Defence::Rosters) && (stage == Stage::Leading || is_hasty) {
            actions.extend(hearers.members().map(|id| Action::Enrol(ballot, id)));
        }
        if stage != Stage::Leading {
            return;
        }
        actions.extend(hearers.members().map(|id| Action::Vote(ballot, id)));
        if self.opening.is_some() && state.change.is_none() {
            let names_some = self.reshaped.is_some() || !self.has(Defence::ChangeCarriesRoster);
            let probed = if names_some { state.alive } else { Set(0) };
            let change = |heard| Action::Change { ballot, heard };
            actions.extend(probed.subsets().chain([Set(0)]).map(change));
        }
    }

    fn process_actions(&self, state: &State, id: usize, actions: &mut Vec<Action>) {
        if let Some(sources) = state.processes[id].sources {
            actions.extend(sources.members().map(|from| Action::Copy { to: id, from }));
            actions.extend((sources.len() == 0).then_some(Action::FinishCopying(id)));
        }
        actions.extend(state.reverted_with_leader.and(Some(Action::VoteForSecondValue(id))));
        actions.extend(state.change.map(|_| Action::LearnChange(id)));
    }
}

fn report(checker: &impl Checker<Scenario>) -> Report<Action> {
    let counterexample = checker.discovery(SAFE).map(|path| {
        (path.last_state().broken.expect("it is a counterexample"), path.into_actions())
    });
    Report {
        states: checker.unique_state_count(),
        counterexample,
        unreached: Vec::from_iter(checker.discovery(RECOVERED).is_none().then_some(Goal::Rejoin)),
    }
}

/// A leader with nobody left to admit has no use for its reports. Forgetting them merges states.
fn forget_finished_election(term: &mut Term) {
    let is_voter = |id: usize| term.reports[id] == Some(Standing::Voter);
    if term.stage == Stage::Leading && term.same_run.members().all(is_voter) {
        // A late prepare does no more to a voter than an enrolment does.
        (term.reports, term.same_run, term.unchanged, term.promised) = Default::default();
        term.partners = Default::default();
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut terms = [Term::UNUSED; MAX_BALLOTS];
        (terms[0].stage, terms[0].value) = (Stage::Leading, Some(Ballot(0)));
        vec![State {
            processes: std::array::from_fn(|id| Process::first_in(id % self.seats())),
            alive: Set::of(0..self.seats()),
            terms,
            faults: 0,
            chosen: None,
            behind: Default::default(),
            change: None,
            paused: None,
            snapshot: None,
            running_snapshot: None,
            reverted_with_leader: None,
            ended: Set(0),
            broken: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if let Some(&fault) = self.faults.get(usize::from(state.faults)) {
            actions.extend([false, true].map(|is_unseen| Action::Strike { fault, is_unseen }));
            if self.strikes_first {
                return;
            }
        }
        for ballot in self.all_ballots() {
            self.election_actions(state, ballot, actions);
            if self.busy.is_none_or(|busy| busy == ballot) {
                self.term_actions(state, ballot, actions);
            }
            if self.takes_turns && state[ballot].stage != Stage::Leading {
                break;
            }
        }
        state.alive.members().for_each(|id| self.process_actions(state, id, actions));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut after = *before;
        let state = &mut after;
        match action {
            Action::Hear(ballot, id) => self.hear(state, ballot, id),
            Action::Believe(ballot, id) => self.extend_word(state, ballot, id),
            Action::Probe { ballot, heard } => self.probe(state, ballot, heard),
            Action::Prepare(ballot, id) => self.prepare(state, ballot, id),
            Action::TakeOffice { ballot, heard } => self.take_office(state, ballot, heard),
            Action::Admit { ballot, process, heard } => self.admit(state, ballot, process, heard),
            Action::Copy { to, from } => self.copy(state, to, from),
            Action::FinishCopying(id) => self.finish_copying(state, id),
            Action::Enrol(ballot, id) => self.enrol(state, ballot, id),
            Action::Vote(ballot, id) => self.vote(state, ballot, id),
            Action::VoteForSecondValue(id) => self.vote_for_second_value(state, id),
            Action::Strike { fault, is_unseen } => self.strike(state, fault, is_unseen),
            Action::Overrule { ballot, heard } => self.overrule(state, ballot, heard),
            Action::GiveUp(ballot) => state.give_up(ballot),
            Action::Change { ballot, heard } => self.change(state, ballot, heard),
            Action::LearnChange(id) => self.learn_change(state, id),
        }?;
        state.terms.iter_mut().for_each(forget_finished_election);
        for process in state.processes.iter_mut().filter(|it| it.sources.is_none()) {
            process.copied_voters = (0, None);
        }
        if state.reverted_with_leader.is_some() {
            self.judge_voters(state);
        }
        match self.at_once {
            Some(_) => self.judge_leaders(state),
            None => self.judge_reads(state),
        }
        (after != *before).then_some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFE, |_, state| state.broken.is_none()),
            // This guards against a design that is safe because it does nothing.
            Property::<Self>::sometimes(RECOVERED, |scenario, state| {
                let last = scenario.busy.unwrap_or(Ballot(scenario.ballots - 1));
                let has_second = scenario.faults.iter().any(|it| it.starts_second_process());
                let first_new = if has_second { scenario.seats() } else { 0 };
                let is_done = match scenario.order.is_empty() {
                    // The last ballot of an order gets no votes, so a new process must have some.
                    false => state.alive.members().skip(first_new).any(|id| {
                        let Process { disk, name, .. } = state.processes[id];
                        name > Some(Ballot(0)) && disk.vote.map(|vote| vote.ballot) >= name
                    }),
                    true => state[last].voted.len() == scenario.grid_of(last).acceptors().count(),
                };
                usize::from(state.faults) == scenario.faults.len() && is_done
            }),
        ]
    }
}
