//! A second model, in which one seat may have two live processes.
//!
//! The main model keeps one process for each seat, which is what makes it small. This one gives up
//! several slots and the short path instead. Ballot 0 is in office at the start, and the others are
//! tried in any order. Process `i` starts in seat `i`, and second processes take the next numbers.
//!
//! Reads are not steps. A state keeps every answer that could have been given since the slot was
//! chosen and that lacks the chosen vote, and no read quorum may be made of those. That covers any
//! number of rounds for a watermark, and of listings.

pub mod cases;
mod change;
mod election;
mod faults;
mod resuming;
mod reverting;
mod state;
mod system;
mod voting;
mod vouching;

use gridlog_protocol::{Grid, NodeId};

pub use self::system::Action;
use crate::state::{Ballot, Set};

/// The bounds of one run of the checker.
#[derive(Clone, Debug)]
pub struct Scenario {
    grid: Grid,
    ballots: u8,
    /// They strike in this order, each at any time.
    faults: &'static [Fault],
    /// Round 0 of a second epoch.
    opening: Option<Ballot>,
    /// That epoch's grid, if it has another shape. Otherwise the last seat goes to another acceptor.
    reshaped: Option<Grid>,
    /// Whether a ballot begins only once the one before it has won, which makes a large case fit.
    takes_turns: bool,
    /// Whether every fault strikes before anything else happens, which does so too.
    strikes_first: bool,
    /// If set, no other ballot gets votes or enrols anyone, which shortens the search for a known fault.
    busy: Option<Ballot>,
    /// Whether a candidate may hear its reports at different times. Only one at a time does so.
    has_pauses: bool,
    /// If set, a ballot begins only while fewer than this many are going on. Any may be given up at any step.
    /// Reads are then left out, and each leader's value is judged instead.
    at_once: Option<usize>,
    /// If not empty, these ballots begin in this order, and only one that a higher one overtakes may pause.
    /// The last is one step, which tries whether a leader could now overrule what was chosen.
    order: &'static [u8],
    /// Whether a column may have `Q` bad seats. A seat is bad while it has a bad disk or two processes.
    is_beyond_tolerance: bool,
    missing: Option<Defence>,
}

/// What may happen to a process, by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A second process starts in its seat, on an empty disk or on a copy of its own.
    Replace(usize),
    /// It restarts on an empty disk, or on an image from the start.
    BadDisk(usize),
    Restart(usize),
    /// It restarts on a whole disk, which is trusted for all time, as with `trust_disks`.
    /// If the disk has partners, that is only an operator's word.
    VouchedRestart(usize),
    /// An operator runs `gridlog vouch` for it, and knows only that its disk was not rolled back.
    PlainVouch(usize),
    /// The same with `--never-replaced`, truthfully, while its seat has no other process. This word
    /// covers all that a plain one does, so a case that survives it would survive a plain one.
    Vouch(usize),
    /// The same with `--only-copy`. That word is false if a `Restore` follows.
    VouchForOnlyCopy(usize),
    /// It restarts with its machine's record, and these other seats as its partners. The record may be from
    /// before it lost its vote. A snapshot of the machine is taken between the two processes.
    Resume(usize, &'static [usize]),
    /// It restarts with that record, but on an image from the start.
    ResumeOnOldDisk(usize, &'static [usize]),
    /// A second process starts on its machine and a copy of its disk, and looks for that record.
    ResumeBeside(usize, &'static [usize]),
    /// It stops with these partners, and a second process starts elsewhere on a copy of its disk.
    Move(usize, &'static [usize]),
    /// Its machine starts a process from the disk and the record that it had at the last `Resume` or `Move`.
    Restore(usize),
    /// It stops with no partners, and is started both on its folder and on a copy of that.
    CopyFolder(usize),
    /// A snapshot is taken of its machine while it runs, with these partners.
    Snapshot(usize, &'static [usize]),
    /// Its machine goes back to that snapshot. The first peer that it meets has heard from it since.
    Revert(usize),
    /// Its machine goes back to the start together with the leader of ballot 0, and it votes for a second
    /// value in that ballot. It then finds out from a peer, or is rebooted before it can.
    RevertWithLeader(usize),
    /// It ends for good, once its replacement is a voter.
    Retire(usize),
    /// All restart at once, except perhaps process 0, whose machine may keep its power.
    PowerCut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    /// All of the rules below. Without them, quorums count seats.
    Rosters,
    /// A prepare carries the whole roster, and not only the names that its ballot gives.
    WholeRosterIsPassedOn,
    /// An acceptor keeps the roster on disk.
    RosterIsOnDisk,
    /// A candidate does not believe a voter whose name is out of date.
    ReplacedVoterIsDistrusted,
    /// A process that is given a new name stops voting.
    NewNameEndsVote,
    /// It also drops the catching up that it began under its old name.
    NewNameEndsCopy,
    /// A process ignores an admission by a ballot below its name.
    AdmissionKnowsName,
    /// An election needs a write quorum of trusted acceptors, or else most columns in full.
    ElectionsMeetInOneProcess,
    /// A voter votes only in the ballot that it is enrolled in.
    VoteOnlyIfEnrolled,
    /// A process enrols only if the roster lists it.
    EnrolOnlyIfListed,
    /// A leader enrols voters only once it has won.
    EnrolOnlyAfterWinning,
    /// A process does not enrol below its promise.
    EnrolNotBelowPromise,
    /// The answers of a read quorum are all of one ballot.
    ReadInOneBallot,
    /// A read quorum contains a write quorum.
    ReadOnWriteQuorum,
    /// A change carries its ballot's roster, and does not name whoever answered a probe.
    ChangeCarriesRoster,
    /// A process with a later name than the change lists gives up its vote too.
    ChangeListsExactName,
    /// A process resumes only on a disk that has its last process's last write.
    ResumeChecksDisk,
    /// A process cannot take the record of one that is alive.
    ResumeOnce,
    /// A machine's word counts only together with its partners.
    ResumeNeedsPartners,
    /// So does an operator's word for a disk that has moved.
    MovedDiskNeedsPartners,
    /// And one for a disk that has not, since its machine may be restored with its memory.
    WordAtHomeNeedsPartners,
    /// The partners must promise, and not only report.
    PartnersMustPromise,
    /// A word that needs partners ends when the membership changes.
    PartnersEndWithEpoch,
    /// A candidate does not believe a vouched process if the change lists a later name for its seat.
    ChangeEndsVouch,
    /// A candidate does not believe a vouched process whose seat has had a later name.
    VouchEndsWithSeat,
    /// A word does not cover a name that only a failed election may have given.
    VouchCoversOnlyWinners,
    /// A word covers the name that its last vote was cast under, and not all names below that vote.
    VouchCoversNameNotVote,
    /// A plain word does not cover the names that ballots had given before it.
    PlainWordIgnoresProbes,
    /// That includes the ballot that the disk has promised, which may have named it after a successor.
    PlainWordIgnoresPromise,
    /// Nor does it cover the name that a change lists, which may be a successor's.
    PlainWordIgnoresChange,
    /// A word for a name of the first epoch counts in the second only if the change lists that name.
    ChangeListsVouchedName,
    /// A plain word for a copy of a folder counts only together with the whole column.
    CopiedFolderNeedsColumn,
    /// A process ends when a peer echoes a pulse that it has yet to send.
    EchoEndsRevertedProcess,
    /// It first clears its machine's record.
    RevertClearsRecord,
    /// It also sets its votes aside, and so has an empty disk.
    RevertEmptiesDisk,
    /// A sound voter takes a late proposal only once the leader has answered for it.
    LateProposalNeedsLeader,
    /// A voter's vote wins a tie, and a candidate takes no other in a column that has enough voters.
    VotersComeFirst,
    /// Between processes that are not voters, the one on the leader's machine loses a tie.
    LeadersMachineComesLast,
    /// A process that catches up from enough voters keeps no vote of its own.
    RejoinRetracts,
    /// It does keep its vote if it has heard from fewer.
    RetractionNeedsVoters,
    /// A process copies the chosen votes before it keeps its seat in a grid of another shape.
    Inheritance,
}

impl Fault {
    fn gives_word(self) -> bool {
        use Fault::*;
        matches!(self, PlainVouch(_) | Vouch(_) | VouchForOnlyCopy(_) | VouchedRestart(_))
    }

    fn starts_second_process(self) -> bool {
        use Fault::*;
        matches!(self, Replace(_) | ResumeBeside(..) | Move(..) | CopyFolder(_))
    }
}

impl Scenario {
    /// Two ballots on a grid of this shape, with these faults.
    pub fn grid(
        rows: u32,
        columns: u32,
        write_quorum: usize,
        faults: &'static [Fault],
    ) -> Scenario {
        let column = |column| (column * rows..(column + 1) * rows).map(NodeId).collect();
        Scenario {
            grid: Grid::new((0..columns).map(column).collect(), write_quorum),
            ballots: 2,
            faults,
            opening: None,
            reshaped: None,
            takes_turns: false,
            strikes_first: false,
            busy: None,
            has_pauses: false,
            at_once: None,
            order: &[],
            is_beyond_tolerance: false,
            missing: None,
        }
    }

    pub fn ballots(self, ballots: u8) -> Scenario {
        Scenario { ballots, ..self }
    }

    /// Lets leaders give the last seat to another acceptor. The new epoch gets `ballots` of its own.
    pub fn then_change(self, ballots: u8) -> Scenario {
        Scenario {
            opening: Some(Ballot(self.ballots)),
            ballots: self.ballots + 1 + ballots,
            ..self
        }
    }

    /// Lets leaders change to these columns of seats, of which at most one is new. The new epoch gets
    /// `ballots` of its own.
    pub fn then_reshape(self, columns: &[&[u32]], ballots: u8) -> Scenario {
        let columns = columns.iter().map(|column| column.iter().copied().map(NodeId).collect());
        let reshaped = Some(Grid::new(columns.collect(), self.grid.write_quorum));
        Scenario { reshaped, ..self.then_change(ballots) }
    }

    pub fn in_turns(self) -> Scenario {
        Scenario { takes_turns: true, ..self }
    }

    pub fn faults_first(self) -> Scenario {
        Scenario { strikes_first: true, ..self }
    }

    pub fn voting_only_in(self, ballot: u8) -> Scenario {
        Scenario { busy: Some(Ballot(ballot)), ..self }
    }

    pub fn with_pauses(self) -> Scenario {
        Scenario { has_pauses: true, ..self }
    }

    pub fn at_once(self, ballots: usize) -> Scenario {
        Scenario { at_once: Some(ballots), ..self }
    }

    /// One election at a time, in this order of ballots.
    pub fn in_order(self, order: &'static [u8]) -> Scenario {
        Scenario { order, ..self.ballots(order.len() as u8 + 1).at_once(1) }
    }

    pub fn beyond_tolerance(self) -> Scenario {
        Scenario { is_beyond_tolerance: true, ..self }
    }

    pub fn without(self, defence: Defence) -> Scenario {
        Scenario { missing: Some(defence), ..self }
    }

    fn has(&self, defence: Defence) -> bool {
        self.missing != Some(defence) && self.missing != Some(Defence::Rosters)
    }

    /// Whether no promise should be broken.
    fn is_sound(&self) -> bool {
        self.missing.is_none() && !self.is_beyond_tolerance
    }

    fn seats(&self) -> usize {
        self.grid.columns.len() * self.grid.rows()
    }

    fn grid_of(&self, ballot: Ballot) -> &Grid {
        self.reshaped.as_ref().filter(|_| self.is_later(ballot)).unwrap_or(&self.grid)
    }

    /// The seat that the change gives to another acceptor, if there is one.
    fn new_seat(&self) -> Option<usize> {
        match &self.reshaped {
            Some(grid) => grid.column_of(NodeId(self.seats() as u32)).map(|_| self.seats()),
            None => self.opening.map(|_| self.seats() - 1),
        }
    }

    /// The seats whose acceptors sit in both epochs.
    fn kept_seats(&self) -> Set {
        let seats = self.reshaped.as_ref().unwrap_or(&self.grid).acceptors();
        Set::of(seats.map(|node| node.0 as usize).filter(|&seat| Some(seat) != self.new_seat()))
    }

    /// Whether the ballot is of the second epoch.
    fn is_later(&self, ballot: Ballot) -> bool {
        self.opening.is_some_and(|opening| ballot >= opening)
    }

    /// The ballots that have leaders.
    fn all_ballots(&self) -> impl Iterator<Item = Ballot> {
        (0..self.ballots).map(Ballot).filter(|&ballot| Some(ballot) != self.opening)
    }
}
