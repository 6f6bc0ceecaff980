//! Everything that the model of replacements remembers.

use std::ops::{Index, IndexMut};

use gridlog_protocol::grid::Standing;

use crate::Promise;
use crate::state::{Ballot, Set, Stage};

pub const MAX_SEATS: usize = 6;
pub const MAX_PROCESSES: usize = 7;
pub const MAX_BALLOTS: usize = 5;
/// The process that a change gives a seat to.
pub const HEIR: usize = MAX_PROCESSES - 1;

/// The name that holds each seat.
pub type Roster = [Ballot; MAX_SEATS];
pub const FIRST_ROSTER: Roster = [Ballot(0); MAX_SEATS];

/// The greater of two is the one of the higher ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Vote {
    pub ballot: Ballot,
    /// A value is known by the ballot that first proposed it.
    pub value: Ballot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub processes: [Process; MAX_PROCESSES],
    pub alive: Set,
    pub terms: [Term; MAX_BALLOTS],
    pub faults: u8,
    /// The first vote that a write quorum cast.
    pub chosen: Option<Vote>,
    /// For each ballot, the processes that may have answered a read in it without the chosen vote.
    pub behind: [Set; MAX_BALLOTS],
    pub change: Option<Change>,
    pub paused: Option<Paused>,
    /// A stopped machine's disk, and the word that its record gives. It is kept only if it is needed.
    pub snapshot: Option<(Disk, Vouch)>,
    /// The same for a machine whose process was running.
    pub running_snapshot: Option<(Process, Vouch)>,
    pub reverted_with_leader: Option<u8>,
    /// The ballots that have been given up, and of which no message is still on its way.
    pub ended: Set,
    pub broken: Option<Promise>,
}

/// A candidate that has some of its reports, and has not yet chosen its ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Paused {
    pub ballot: Ballot,
    pub reports: [Option<Report>; MAX_PROCESSES],
}

/// What a process tells a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Report {
    pub standing: Standing,
    pub name: Option<Ballot>,
    pub vouch: Option<Vouch>,
    pub promised: Ballot,
    pub roster: Roster,
}

/// An operator's or a machine's word, as the acceptor records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Vouch {
    pub through: Ballot,
    pub ballots: Set,
    /// The seats without which it does not count.
    pub partners: Set,
    pub is_machines: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub seat: u8,
    pub disk: Disk,
    pub standing: Standing,
    pub vouch: Option<Vouch>,
    pub name: Option<Ballot>,
    pub enrolled: Option<Ballot>,
    /// Those whose votes it has still to copy, once it is admitted.
    pub sources: Option<Set>,
    /// How many of those that it has copied from were voters, and the highest vote of these.
    pub copied_voters: (u8, Option<Vote>),
    /// The partners on its disk, until it is a voter again and so may take others.
    pub partners: Set,
    /// The seats of its column, if its folder is a copy on which no process has yet been a voter.
    pub column_of_copy: Set,
    /// Only the bound on faults looks at this.
    pub has_bad_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub is_in_later_epoch: bool,
    pub promised: Ballot,
    pub vote: Option<Vote>,
    pub roster: Roster,
    /// The name under which a process last became a voter on it. It is kept only if it is needed.
    pub voter_name: Ballot,
}

/// One ballot's leader and proxies. A restart takes a process out of the sets that stand for one run of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Term {
    pub stage: Stage,
    pub roster: Roster,
    /// What the leader takes each process that reported for.
    pub reports: [Option<Standing>; MAX_PROCESSES],
    /// The seats without which it does not take each one's word.
    pub partners: [Set; MAX_PROCESSES],
    pub same_run: Set,
    /// Those that would still promise.
    pub unchanged: Set,
    pub promised: Set,
    /// Those whose word it has taken, and that it has not yet told so.
    pub vouched: Set,
    /// What each had voted for when it promised, until the leader has won.
    pub listings: [Option<Vote>; MAX_PROCESSES],
    pub listed_as_voters: Set,
    pub value: Option<Ballot>,
    /// Seats, and not processes: a proxy cannot tell those apart.
    pub voted: Set,
}

/// The chosen change of membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Change {
    pub roster: Roster,
    /// Those that copied votes to keep their seats in a grid of another shape, or that a weakened
    /// change names only because they answered its probe.
    pub heard: Set,
    /// Whether the model's one slot comes after it.
    pub precedes_slot: bool,
}

impl Process {
    /// As it is at the start, when it votes in ballot 0.
    pub fn first_in(seat: usize) -> Process {
        let first = Ballot(0);
        Process {
            seat: seat as u8,
            disk: Disk {
                is_in_later_epoch: false,
                promised: first,
                vote: None,
                roster: FIRST_ROSTER,
                voter_name: first,
            },
            standing: Standing::Voter,
            vouch: None,
            name: Some(first),
            enrolled: Some(first),
            sources: None,
            copied_voters: (0, None),
            partners: Set(0),
            column_of_copy: Set(0),
            has_bad_disk: false,
        }
    }

    pub fn is_listed_by(&self, roster: &Roster) -> bool {
        self.name == Some(roster[usize::from(self.seat)])
    }

    pub fn report(&self) -> Report {
        let Process { standing, name, vouch, disk: Disk { promised, roster, .. }, .. } = *self;
        Report { standing, name, vouch, promised, roster }
    }

    pub fn demote(&mut self) {
        if self.standing == Standing::Voter {
            self.standing = Standing::Restarted;
        }
        (self.name, self.enrolled, self.sources) = (None, None, None);
    }
}

impl Term {
    pub const UNUSED: Term = Term {
        stage: Stage::Unused,
        roster: FIRST_ROSTER,
        reports: [None; MAX_PROCESSES],
        partners: [Set(0); MAX_PROCESSES],
        same_run: Set(0),
        unchanged: Set(0),
        promised: Set(0),
        vouched: Set(0),
        listings: [None; MAX_PROCESSES],
        listed_as_voters: Set(0),
        value: None,
        voted: Set(0),
    };

    /// The process will not promise this ballot now, if it has not already.
    pub fn withdraw(&mut self, id: usize) {
        self.unchanged.remove(id);
        if !self.promised.has(id) {
            self.same_run.remove(id);
            (self.reports[id], self.partners[id]) = (None, Set(0));
        }
    }
}

impl State {
    /// Forgets all about a ballot but that it has begun, which merges many states.
    pub fn give_up(&mut self, ballot: Ballot) -> Option<()> {
        self[ballot] = Term { stage: Stage::Campaigning, ..Term::UNUSED };
        for process in &mut self.processes {
            process.enrolled.take_if(|it| *it == ballot);
        }
        self.ended.insert(ballot.0.into())
    }

    /// The report that the ballot's candidate had from this process before it paused.
    pub fn early_report(&self, ballot: Ballot, id: usize) -> Option<Report> {
        self.paused.filter(|it| it.ballot == ballot)?.reports[id]
    }

    /// The live processes that pass a test.
    pub fn all(&self, test: impl Fn(&Process) -> bool) -> Set {
        Set::of(self.alive.members().filter(|&id| test(&self.processes[id])))
    }

    pub fn seats_of(&self, processes: Set) -> Set {
        Set::of(processes.members().map(|id| self.processes[id].seat.into()))
    }

    /// A copied vote promises its ballot, like any other.
    pub fn take_vote(&mut self, id: usize, vote: Option<Vote>) {
        vote.into_iter().for_each(|vote| self.raise_promise(id, vote.ballot));
        let held = &mut self.processes[id].disk.vote;
        *held = vote.max(*held);
    }

    /// Any change of promise spoils the reports that other ballots hold.
    pub fn raise_promise(&mut self, id: usize, ballot: Ballot) {
        if ballot > self.processes[id].disk.promised {
            self.processes[id].disk.promised = ballot;
            self.terms.iter_mut().for_each(|term| term.withdraw(id));
        }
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

pub fn merge(roster: &mut Roster, other: Roster) {
    roster.iter_mut().zip(other).for_each(|(name, other)| *name = other.max(*name));
}
