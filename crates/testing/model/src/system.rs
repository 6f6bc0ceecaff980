//! The parts put together, and handed to the checker.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::state::{
    Acceptor, AcceptorState, Ballot, Disk, Epoch, Inherited, MAX_ACCEPTORS, MAX_EPOCHS, Set, Slot,
    Stage, State, Value,
};
use crate::{Fault, Scenario, Tolerance};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    OneValueASlot,
    /// A watermark covers every slot that was chosen before the read began.
    ReadsSeeEarlierWrites,
    /// The highest vote that a read quorum holds for a chosen slot is the chosen value.
    GapsAreFilledTruly,
    /// What a replica concludes from the votes that it hears is the chosen value.
    ReplicasLearnWhatIsChosen,
}

/// Something that a scenario should be able to reach, or it proves less than it seems to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// A later ballot proposes a value that was chosen before.
    Recovery,
    /// Every fault has happened, a value is chosen, and all with a seat are voters again.
    Rejoin,
    /// The last grid has chosen a value.
    NewEpoch,
    /// A replica has learned a value by counting votes.
    Learning,
    /// An acceptor whose vote chose the change has lost its seat and then its disk, and one that kept
    /// its seat has a bad disk too.
    ForgottenChange,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Probe(Ballot),
    Prepare(Ballot, Acceptor),
    List(Ballot, Acceptor),
    TakeOffice(Ballot),
    Vote { ballot: Ballot, slot: Slot, by: Acceptor },
    Assign { ballot: Ballot, slot: Slot, to: Acceptor },
    Join { ballot: Ballot, slot: Slot, by: Acceptor, payload: Value },
    Learn { epoch: Epoch, ballot: Ballot, slot: Slot },
    FillInPlace(Ballot, Slot),
    Strike(Fault, Acceptor),
    Admit { ballot: Ballot, witness: Acceptor, heard: Set },
    Copy { to: Acceptor, from: Acceptor },
    BeginRead(Epoch),
    AnswerRead(Acceptor),
    Inherit { to: Acceptor, from: Acceptor },
    InheritAtOnce { to: Acceptor, from: Set },
    EndEpoch(Ballot, Slot),
    LearnMembership(Acceptor, Epoch),
}

#[derive(Debug)]
pub struct Report<Step = Action> {
    /// How many distinct states were visited: all there are, unless a promise was broken.
    pub states: usize,
    /// A broken promise, and a way to break it.
    pub counterexample: Option<(Promise, Vec<Step>)>,
    /// The goals that the scenario calls for, and that were never reached.
    pub unreached: Vec<Goal>,
}

const SAFE: &str = "every promise is kept";

impl Scenario {
    pub fn check(&self, threads: usize) -> Report {
        self.assert_fits();
        let builder = self.clone().checker().threads(threads);
        let builder = builder.finish_when(HasDiscoveries::AnyFailures);
        // Breadth first finds short counterexamples, and depth first takes far less memory.
        match self.is_sound() {
            false => self.report(&builder.spawn_bfs().join()),
            true => self.report(&builder.spawn_dfs().join()),
        }
    }

    fn report(&self, checker: &impl Checker<Scenario>) -> Report {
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
        // Only an election that can follow a fault lets an acceptor back in.
        let mut elections = self.ballots.iter().skip(self.is_coarse.into());
        let has_election = elections.any(|&epoch| epoch > 0 || !self.strikes_late);
        let wanted = [
            (Goal::Recovery, self.ballots.windows(2).any(|pair| pair[0] == pair[1])),
            (Goal::Rejoin, self.faults.0 > 0 && has_election),
            (Goal::NewEpoch, self.last_epoch() > 0 && self.ballots.contains(&self.last_epoch())),
            (Goal::Learning, self.short_path),
            (Goal::ForgottenChange, self.tolerance == Tolerance::PresentGrid),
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
        if self.short_path {
            (0..self.slots).for_each(|slot| self.short_path_actions(ballot, slot, actions));
        }
        if self.grids.len() > 1 {
            actions.extend((0..self.slots).map(|slot| Action::EndEpoch(ballot, slot)));
        }
    }

    fn short_path_actions(&self, ballot: Ballot, slot: Slot, actions: &mut Vec<Action>) {
        for id in self.acceptors() {
            actions.push(Action::Assign { ballot, slot, to: id });
            let payloads = [Value::Batch(ballot), Value::Namesake(ballot)];
            actions.extend(payloads.map(|payload| Action::Join { ballot, slot, by: id, payload }));
        }
        let epochs = 0..self.grids.len() as Epoch;
        actions.extend(epochs.map(|epoch| Action::Learn { epoch, ballot, slot }));
    }

    fn acceptor_actions(&self, state: &State, id: Acceptor, actions: &mut Vec<Action>) {
        actions.extend(self.faults.1.iter().map(|&fault| Action::Strike(fault, id)));
        actions.push(Action::AnswerRead(id));
        if state.acceptors[id].catch_up.is_some() {
            actions.extend(self.acceptors().map(|from| Action::Copy { to: id, from }));
        }
        let epoch = state.acceptors[id].disk.epoch;
        if epoch < self.last_epoch() && self.is_coarse {
            let column = |nodes: &Vec<NodeId>| Set::of(nodes.iter().map(|node| node.0 as usize));
            let sources = self.grid_of(epoch).columns.iter().flat_map(|it| column(it).subsets());
            actions.extend(sources.map(|from| Action::InheritAtOnce { to: id, from }));
        } else if epoch < self.last_epoch() {
            actions.extend(self.acceptors().map(|from| Action::Inherit { to: id, from }));
        }
        actions.extend((epoch + 1..=self.last_epoch()).map(|it| Action::LearnMembership(id, it)));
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
            inherited: [Inherited::No; MAX_EPOCHS - 1],
            bad: [false; MAX_EPOCHS],
        };
        let mut state = State {
            acceptors: std::array::from_fn::<_, MAX_ACCEPTORS, _>(acceptor),
            terms: Default::default(),
            read: None,
            faults: 0,
            chosen: Default::default(),
            saved_epoch: 0,
            has_learned: false,
            broken: None,
        };
        if self.is_coarse {
            let first = Ballot(0);
            let seated = Set::of(self.grid_of(0).acceptors().map(|node| node.0 as usize));
            seated.members().for_each(|id| self.raise_promise(&mut state, id, first));
            (state[first].stage, state[first].same_run) = (Stage::Leading, seated);
        }
        vec![state]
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
            Action::Assign { ballot, slot, to } => self.assign(state, ballot, slot, to),
            Action::Join { ballot, slot, by, payload } => {
                self.join(state, (ballot, slot), by, payload)
            }
            Action::Learn { epoch, ballot, slot } => self.learn(state, epoch, ballot, slot),
            Action::FillInPlace(ballot, slot) => self.fill_in_place(state, ballot, slot),
            Action::Strike(fault, id) => self.strike(state, fault, id),
            Action::Admit { ballot, witness, heard } => self.admit(state, ballot, witness, heard),
            Action::Copy { to, from } => self.copy(state, to, from),
            Action::BeginRead(epoch) => self.begin_read(state, epoch),
            Action::AnswerRead(id) => self.answer_read(state, id),
            Action::Inherit { to, from } => self.inherit(state, to, from),
            Action::InheritAtOnce { to, from } => self.inherit_at_once(state, to, from),
            Action::EndEpoch(ballot, slot) => self.end_epoch(state, ballot, slot),
            Action::LearnMembership(id, epoch) => self.learn_membership(state, id, epoch),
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
            Goal::Learning => "learning",
            Goal::ForgottenChange => "forgotten change",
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
            Goal::NewEpoch => |scenario, state| {
                state.chosen[usize::from(scenario.last_epoch())].iter().any(Option::is_some)
            },
            Goal::Learning => |_, state| state.has_learned,
            Goal::ForgottenChange => |scenario, state| {
                let Some((slot, author)) = state.ending(0) else { return false };
                let (voted, is_bad) =
                    (state[author].voted[slot], |id: Acceptor| state.acceptors[id].bad[1]);
                let is_kept = |id| scenario.column_of(id, 1).is_some();
                voted.len() == scenario.grid_of(0).write_quorum
                    && voted.members().any(|id| !is_kept(id) && is_bad(id))
                    && scenario.acceptors().any(|id| is_kept(id) && is_bad(id))
            },
        };
        Property::sometimes(self.name(), is_reached)
    }
}
