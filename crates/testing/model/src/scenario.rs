//! The bounds of one run of the checker.

use gridlog_protocol::{Grid, NodeId};

use crate::state::{Acceptor, Ballot, Epoch, MAX_ACCEPTORS, MAX_BALLOTS, MAX_EPOCHS, MAX_SLOTS};

#[derive(Clone, Debug)]
pub struct Scenario {
    /// The grid of each epoch.
    pub(crate) grids: Vec<Grid>,
    /// The epoch of each ballot, lowest first.
    pub(crate) ballots: Vec<Epoch>,
    pub(crate) slots: usize,
    /// How many faults may happen, and of which kinds.
    pub(crate) faults: (u8, &'static [Fault]),
    pub(crate) tolerance: Tolerance,
    /// Whether faults wait until all acceptors of the second grid have saved its epoch.
    pub(crate) strikes_late: bool,
    /// Whether some steps are merged. See [`Scenario::coarse`].
    pub(crate) is_coarse: bool,
    pub(crate) reads: bool,
    pub(crate) short_path: bool,
    pub(crate) missing: Option<Defence>,
}

/// The grids in whose columns at most `Q - 1` acceptors have lost something and not yet been let back in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tolerance {
    EveryGrid,
    /// A grid stops counting once all acceptors of the next one have saved their epoch.
    PresentGrid,
    /// The first grid never counts, which is more than the protocol tolerates.
    LaterGrids,
    NoGrid,
}

/// What may happen to an acceptor, within the scenario's [`Tolerance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It restarts with its disk intact.
    Restart,
    /// The same, and an operator truthfully says so.
    VouchedRestart,
    /// All restart at once.
    PowerCut,
    /// It restarts from an image of its disk as it was formatted.
    OldDisk,
    /// It restarts from an image that has its votes, and no promise made since.
    RecentDisk,
    /// It restarts with an empty disk, and knows it.
    EmptyDisk,
    /// An heir of the first change restarts on a disk that has been formatted again, and so looks whole.
    SecondFormat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    /// An acceptor does not vote below its promise.
    Fencing,
    /// The `Q` votes that choose a value are all of one column.
    VotesOfOneColumn,
    /// An election hears from every column.
    ElectionInEveryColumn,
    /// A hole is filled only in a higher ballot.
    HoleNeedsNewBallot,
    /// A read hears from every column.
    ReadInEveryColumn,
    /// A read never joins a round that is under way, at a batcher or at a proxy.
    ReadAsksAfresh,
    /// An acceptor gives no watermark until it is a voter.
    WitnessAnswersNoRead,
    /// An acceptor starts as a witness.
    StartAsWitness,
    /// A restarted disk counts in an election only when its whole column is present.
    DistrustRestartedDisks,
    /// An acceptor promises only if its promise is still the one that it reported.
    CompareAndSwap,
    /// An election needs a write quorum as well.
    ElectionOnWriteQuorum,
    /// An admitted acceptor copies its column's votes before it votes.
    CopyBeforeVoting,
    /// An acceptor copies the chosen votes before it takes a new seat.
    Inheritance,
    /// Only the run that made that copy takes the seat as a voter.
    HeirIsNamed,
    /// A formatted disk counts as lost once it learns that its seat was given for a copy that it lacks.
    BlankHeirIsLost,
    /// Only a run that is older than the new epoch keeps its seat as a voter.
    KeeperIsNamed,
    /// A replica sends back a read whose watermark is from a past epoch.
    ReadNamesItsEpoch,
    /// A payload's name is never used for other commands, even after a restart.
    NameHasOneContent,
    /// An assignment that has waited for its payload is held against the promise again.
    FencingAtTheVote,
    /// An acceptor tells the replicas of a vote only once it is on disk.
    AnnounceAfterSync,
    /// A replica adds up only the votes of one ballot.
    ReplicaCountsOneBallot,
    /// A replica adds up only the votes of one column.
    ReplicaCountsOneColumn,
    /// A replica counts votes on the grid of their own epoch.
    ReplicaCountsOneEpoch,
    /// A replica counts a vote that a relay has passed on as its acceptor's, and not as the relay's.
    RelayKeepsOrigin,
    /// A batcher takes a gathered watermark only from a proxy of its own epoch.
    GathererSharesEpoch,
}

impl Scenario {
    /// One slot and two ballots on a grid of this shape, with no faults or reads.
    pub fn grid(rows: u32, columns: u32, write_quorum: usize) -> Scenario {
        let column = |column| (column * rows..(column + 1) * rows).map(NodeId).collect();
        Scenario {
            grids: vec![Grid::new((0..columns).map(column).collect(), write_quorum)],
            ballots: vec![0; 2],
            slots: 1,
            faults: (0, &[]),
            tolerance: Tolerance::EveryGrid,
            strikes_late: false,
            is_coarse: false,
            reads: false,
            short_path: false,
            missing: None,
        }
    }

    pub fn ballots(self, count: usize) -> Scenario {
        Scenario { ballots: vec![0; count], ..self }
    }

    pub fn slots(self, slots: usize) -> Scenario {
        Scenario { slots, ..self }
    }

    pub fn faults(self, count: u8, kinds: &'static [Fault]) -> Scenario {
        Scenario { faults: (count, kinds), ..self }
    }

    pub fn tolerating(self, tolerance: Tolerance) -> Scenario {
        Scenario { tolerance, ..self }
    }

    pub fn faults_after_the_change(self) -> Scenario {
        Scenario { strikes_late: true, ..self }
    }

    /// Makes a large case fit. The first ballot is in office at the start, a ballot sends each slot
    /// to one column, and an heir copies in one step.
    pub fn coarse(self) -> Scenario {
        Scenario { is_coarse: true, ..self }
    }

    pub fn reads(self) -> Scenario {
        Scenario { reads: true, ..self }
    }

    /// Lets slots take the short path as well as the relayed one.
    pub fn short_path(self) -> Scenario {
        Scenario { short_path: true, ..self }
    }

    /// Lets leaders change to this grid, which gets `ballots` of its own.
    pub fn then(mut self, columns: &[&[u32]], write_quorum: usize, ballots: usize) -> Scenario {
        let columns = columns.iter().map(|column| column.iter().copied().map(NodeId).collect());
        self.grids.push(Grid::new(columns.collect(), write_quorum));
        self.ballots.extend(vec![self.last_epoch(); ballots]);
        Scenario { slots: self.grids.len(), ..self }
    }

    pub fn without(self, defence: Defence) -> Scenario {
        Scenario { missing: Some(defence), ..self }
    }

    pub(crate) fn assert_fits(&self) {
        assert!(self.acceptors().len() <= MAX_ACCEPTORS && self.grids.len() <= MAX_EPOCHS);
        assert!(self.ballots.len() <= MAX_BALLOTS && self.slots <= MAX_SLOTS);
    }

    pub(crate) fn has(&self, defence: Defence) -> bool {
        self.missing != Some(defence)
    }

    /// Whether no promise should be broken.
    pub(crate) fn is_sound(&self) -> bool {
        self.missing.is_none()
            && matches!(self.tolerance, Tolerance::EveryGrid | Tolerance::PresentGrid)
    }

    pub(crate) fn minds_saved_epoch(&self) -> bool {
        self.strikes_late || self.tolerance == Tolerance::PresentGrid
    }

    pub(crate) fn last_epoch(&self) -> Epoch {
        self.grids.len() as Epoch - 1
    }

    pub(crate) fn acceptors(&self) -> std::ops::Range<Acceptor> {
        let highest = self.grids.iter().flat_map(Grid::acceptors).max();
        0..highest.map_or(0, |node| node.0 as usize + 1)
    }

    pub(crate) fn all_ballots(&self) -> impl Iterator<Item = Ballot> + use<> {
        (0..self.ballots.len() as u8).map(Ballot)
    }

    pub(crate) fn epoch_of(&self, ballot: Ballot) -> Epoch {
        self.ballots[usize::from(ballot.0)]
    }

    pub(crate) fn grid_of(&self, epoch: Epoch) -> &Grid {
        &self.grids[usize::from(epoch)]
    }

    pub(crate) fn column_of(&self, acceptor: Acceptor, epoch: Epoch) -> Option<usize> {
        self.grid_of(epoch).column_of(NodeId(acceptor as u32))
    }
}
