//! The parts put together, and handed to the checker.

use gridlog_protocol::grid::Standing;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::state::{
    Acceptor, AcceptorState, Ballot, Disk, Epoch, Inherited, MAX_ACCEPTORS, Set, Slot, State,
};
use crate::{Fault, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    OneValueASlot,
    /// A watermark covers every slot that was chosen before the read began.
    ReadsSeeEarlierWrites,
    /// The highest vote that a read quorum holds for a chosen slot is the chosen value.
    GapsAreFilledTruly,
}

/// Something that a scenario should be able to reach, or it proves less than it seems to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// A later ballot proposes a value that was chosen before.
    Recovery,
    /// Every fault has happened, a value is chosen, and all with a seat are voters again.
    Rejoin,
    /// The new grid has chosen a value.
    NewEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Probe(Ballot),
    Prepare(Ballot, Acceptor),
    List(Ballot, Acceptor),
    TakeOffice(Ballot),
    Vote { ballot: Ballot, slot: Slot, by: Acceptor },
    FillInPlace(Ballot, Slot),
    Strike(Fault, Acceptor),
    Admit { ballot: Ballot, witness: Acceptor, heard: Set },
    Copy { to: Acceptor, from: Acceptor },
    BeginRead(Epoch),
    AnswerRead(Acceptor),
    Inherit { to: Acceptor, from: Acceptor },
    EndEpoch(Ballot, Slot),
    LearnMembership(Acceptor),
}

#[derive(Debug)]
pub struct Report {
    /// How many distinct states were visited: all there are, unless a promise was broken.
    pub states: usize,
    /// A broken promise, and a short way to break it.
    pub counterexample: Option<(Promise, Vec<Action>)>,
    /// The goals that the scenario calls for, and that were never reached.
    pub unreached: Vec<Goal>,
}

const SAFE: &str = "every promise is kept";

impl Scenario {
    pub fn check(&self, threads: usize) -> Report {
        self.assert_fits();
        let builder = self.clone().checker().threads(threads);
        let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let counterexample = checker.discovery(SAFE).map(|path| {
            (path.last_state().broken.expect("it is a counterexample"), path.into_actions())
        });
        let unreached = self.goals().filter(|goal| checker.discovery(goal.name()).is_none());
        Report {
            states: checker.unique_state_count(),
            counterexample,
            unreached: unreached.collect(),
        }
    }

    fn goals(&self) -> impl Iterator<Item = Goal> {
        let wanted = [
            (Goal::Recovery, self.ballots.windows(2).any(|pair| pair[0] == pair[1])),
            (Goal::Rejoin, self.faults.0 > 0),
            (Goal::NewEpoch, self.ballots.contains(&1)),
        ];
        wanted.into_iter().filter_map(|(goal, is_wanted)| is_wanted.then_some(goal))
    }

    fn ballot_actions(&self, state: &State, ballot: Ballot, actions: &mut Vec<Action>) {
        let term = &state[ballot];
        actions.extend([Action::Probe(ballot), Action::TakeOffice(ballot)]);
        for id in self.acceptors() {
            actions.extend([Action::Prepare(ballot, id), Action::List(ballot, id)]);
            actions.extend((0..self.slots).map(|slot| Action::Vote { ballot, slot, by: id }));
            let is_witness = |standing| standing != Standing::Voter;
            if term.reports[id].is_some_and(is_witness) && is_witness(state.acceptors[id].standing)
            {
                let admit = |heard| Action::Admit { ballot, witness: id, heard };
                actions.extend(term.promised.subsets().map(admit));
            }
        }
        actions.extend((0..self.slots).map(|slot| Action::FillInPlace(ballot, slot)));
        if self.grids.len() > 1 {
            actions.extend((0..self.slots).map(|slot| Action::EndEpoch(ballot, slot)));
        }
    }

    fn acceptor_actions(&self, state: &State, id: Acceptor, actions: &mut Vec<Action>) {
        actions.extend(self.faults.1.iter().map(|&fault| Action::Strike(fault, id)));
        actions.push(Action::AnswerRead(id));
        if state.acceptors[id].catch_up.is_some() {
            actions.extend(self.acceptors().map(|from| Action::Copy { to: id, from }));
        }
        if self.grids.len() > 1 {
            actions.extend(self.acceptors().map(|from| Action::Inherit { to: id, from }));
            actions.push(Action::LearnMembership(id));
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let acceptor = |id| AcceptorState {
            disk: Disk::default(),
            standing: self.column_of(id, 0).map_or(Standing::Restarted, |_| Standing::Voter),
            catch_up: None,
            inherited: Inherited::No,
            bad: [false; 2],
        };
        vec![State {
            acceptors: std::array::from_fn::<_, MAX_ACCEPTORS, _>(acceptor),
            terms: Default::default(),
            read: None,
            faults: 0,
            chosen: Default::default(),
            broken: None,
        }]
    }

    /// Offers more than is possible. Each step checks its own conditions.
    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.all_ballots().for_each(|ballot| self.ballot_actions(state, ballot, actions));
        self.acceptors().for_each(|id| self.acceptor_actions(state, id, actions));
        if self.reads {
            actions.extend((0..self.grids.len() as Epoch).map(Action::BeginRead));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut after = *before;
        let state = &mut after;
        match action {
            Action::Probe(ballot) => self.probe(state, ballot),
            Action::Prepare(ballot, id) => self.prepare(state, ballot, id),
            Action::List(ballot, id) => self.list(state, ballot, id),
            Action::TakeOffice(ballot) => self.take_office(state, ballot),
            Action::Vote { ballot, slot, by } => self.vote(state, ballot, slot, by),
            Action::FillInPlace(ballot, slot) => self.fill_in_place(state, ballot, slot),
            Action::Strike(fault, id) => self.strike(state, fault, id),
            Action::Admit { ballot, witness, heard } => self.admit(state, ballot, witness, heard),
            Action::Copy { to, from } => self.copy(state, to, from),
            Action::BeginRead(epoch) => self.begin_read(state, epoch),
            Action::AnswerRead(id) => self.answer_read(state, id),
            Action::Inherit { to, from } => self.inherit(state, to, from),
            Action::EndEpoch(ballot, slot) => self.end_epoch(state, ballot, slot),
            Action::LearnMembership(id) => self.learn_membership(state, id),
        }?;
        Some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::<Self>::always(SAFE, |_, state| state.broken.is_none());
        self.goals().map(Goal::property).chain([safe]).collect()
    }
}

impl Goal {
    fn name(self) -> &'static str {
        match self {
            Goal::Recovery => "recovery",
            Goal::Rejoin => "rejoin",
            Goal::NewEpoch => "new epoch",
        }
    }

    fn property(self) -> Property<Scenario> {
        let is_reached: fn(&Scenario, &State) -> bool = match self {
            Goal::Recovery => |scenario, state| {
                (0..scenario.slots).zip(state.log()).any(|(slot, value)| {
                    let proposers = state.terms.iter().filter(|term| term.proposed[slot] == value);
                    value.is_some() && proposers.count() > 1
                })
            },
            Goal::Rejoin => |scenario, state| {
                let is_back = |(id, acceptor): (Acceptor, &AcceptorState)| {
                    acceptor.standing == Standing::Voter
                        || scenario.column_of(id, acceptor.disk.epoch).is_none()
                };
                let all_back = scenario.acceptors().zip(&state.acceptors).all(is_back);
                state.faults == scenario.faults.0 && state.log()[0].is_some() && all_back
            },
            Goal::NewEpoch => |_, state| state.chosen[1].iter().any(Option::is_some),
        };
        Property::sometimes(self.name(), is_reached)
    }
}
