//! The scenarios that are checked. Shapes are written rows, columns, `Q`.

use crate::Fault::*;
use crate::Tolerance::*;
use crate::{Defence, Fault, Scenario};

const DISKS: &[Fault] = &[OldDisk, RecentDisk, EmptyDisk];
const ALL: &[Fault] = &[Restart, VouchedRestart, PowerCut, OldDisk, RecentDisk, EmptyDisk];

/// Small enough to run with the tests.
pub fn quick() -> Vec<(&'static str, Scenario)> {
    let grid = Scenario::grid;
    vec![
        ("voting-3x1q2", grid(3, 1, 2).ballots(3)),
        ("voting-2x2q2", grid(2, 2, 2)),
        ("holes-3x1q2", grid(3, 1, 2).slots(2).reads()),
        ("reads-2x2q2", grid(2, 2, 2).reads()),
        ("rejoin-3x1q2", grid(3, 1, 2).faults(1, ALL).reads()),
        ("rejoin-2x1q2", grid(2, 1, 2).faults(2, ALL).reads()),
        ("rejoin-2x2q2", grid(2, 2, 2).faults(1, &[OldDisk])),
        (
            "replace-3x1q2",
            grid(3, 1, 2).ballots(1).then(&[&[0, 1, 3]], 2, 1).faults(1, &[OldDisk]).reads(),
        ),
        ("replace-2x1q2", grid(2, 1, 2).then(&[&[0, 2]], 2, 1).faults(1, &[OldDisk]).reads()),
        ("replace-reformatted-2x1q2", reformatted_heir()),
        ("merge-1x2q1", grid(1, 2, 1).then(&[&[0, 1]], 2, 1).reads()),
        ("short-3x1q2", grid(3, 1, 2).short_path().reads()),
        ("short-2x2q2", grid(2, 2, 2).short_path()),
        ("short-rejoin-2x1q2", grid(2, 1, 2).short_path().faults(1, ALL).reads()),
        ("short-split-2x1q2", split().reads()),
        ("shrink-3x1q2", shrink(1, 0).faults(1, &[OldDisk]).reads()),
        ("shrink-grow-3x1q2", grow(shrink(1, 1), 0).coarse().reads()),
        ("shrink-forgotten-3x1q2", forgotten(shrink(1, 0).coarse(), &[OldDisk]).reads()),
        (
            "shrink-no-revival-3x1q2",
            two_old_disks().faults_after_the_change().tolerating(PresentGrid),
        ),
    ]
}

/// An heir's disk is formatted again, and a second disk is emptied. Neither is old, so the log must stop.
fn reformatted_heir() -> Scenario {
    let replace = Scenario::grid(2, 1, 2).ballots(1).then(&[&[0, 2]], 2, 2).coarse();
    replace.faults(2, &[SecondFormat, EmptyDisk]).faults_after_the_change().tolerating(NoGrid)
}

/// Three rows become two, with so many ballots before and after the change.
fn shrink(before: usize, after: usize) -> Scenario {
    Scenario::grid(3, 1, 2).ballots(before).then(&[&[0, 1]], 2, after)
}

/// The same in each of two columns.
fn shrink_two_columns(before: usize, after: usize) -> Scenario {
    Scenario::grid(3, 2, 2).ballots(before).then(&[&[0, 1], &[3, 4]], 2, after).coarse()
}

/// The unseated acceptor gets its seat back, with the votes that it had.
fn grow(shrunk: Scenario, ballots: usize) -> Scenario {
    shrunk.then(&[&[0, 1, 2]], 2, ballots)
}

/// The unseated acceptor may lose its disk as well as one that kept its seat.
fn forgotten(shrunk: Scenario, kinds: &'static [Fault]) -> Scenario {
    shrunk.faults(2, kinds).tolerating(PresentGrid)
}

/// A column of two becomes two columns of one, in which a single vote chooses.
fn split() -> Scenario {
    Scenario::grid(2, 1, 2).short_path().then(&[&[0], &[1]], 1, 1)
}

/// These take minutes on many cores.
pub fn large() -> Vec<(&'static str, Scenario)> {
    let grid = Scenario::grid;
    vec![
        ("three-ballots-two-faults-2x1q2", grid(2, 1, 2).ballots(3).faults(2, ALL).reads()),
        ("voting-3x2q2", grid(3, 2, 2)),
        ("voting-2x3q2", grid(2, 3, 2)),
        ("holes-2x2q2", grid(2, 2, 2).slots(2).reads()),
        ("three-ballots-2x2q2", grid(2, 2, 2).ballots(3)),
        ("three-ballots-two-disks-3x1q2", grid(3, 1, 2).ballots(3).faults(2, &[OldDisk])),
        ("two-faults-3x1q2", grid(3, 1, 2).faults(2, ALL).reads()),
        ("two-disks-3x1q3", grid(3, 1, 3).faults(2, DISKS).reads()),
        ("two-disks-2x2q2", grid(2, 2, 2).faults(2, &[OldDisk]).reads()),
        ("short-three-ballots-3x1q2", grid(3, 1, 2).short_path().ballots(3)),
        ("short-holes-3x1q2", grid(3, 1, 2).short_path().slots(2).reads()),
        ("short-rejoin-3x1q2", grid(3, 1, 2).short_path().faults(1, ALL).reads()),
        ("short-rejoin-2x2q2", grid(2, 2, 2).short_path().faults(1, &[OldDisk])),
        (
            "short-replace-2x1q2",
            grid(2, 1, 2).short_path().then(&[&[0, 2]], 2, 1).faults(1, &[OldDisk]).reads(),
        ),
        ("two-disks-4x1q3", grid(4, 1, 3).faults(2, &[OldDisk])),
        (
            "grow-2x1q2-to-3x1q2",
            grid(2, 1, 2).then(&[&[0, 1, 2]], 2, 1).faults(1, &[OldDisk]).reads(),
        ),
        (
            "split-2x1q2-to-2x2q2",
            grid(2, 1, 2).then(&[&[0, 2], &[1, 3]], 2, 1).faults(1, &[OldDisk]).reads(),
        ),
        ("shrink-any-fault-3x1q2", shrink(1, 1).faults(1, ALL).reads()),
        ("shrink-rivals-3x1q2", shrink(2, 1).coarse().faults(1, &[OldDisk]).reads()),
        (
            "shrink-forgotten-rivals-3x1q2",
            forgotten(shrink(2, 0).coarse(), &[OldDisk, EmptyDisk]).reads(),
        ),
        (
            "shrink-forgotten-rejoin-3x1q2",
            forgotten(shrink(1, 1).coarse(), &[OldDisk, EmptyDisk]).reads(),
        ),
        (
            "shrink-grow-old-disk-3x1q2",
            grow(shrink(1, 1), 1).coarse().faults(1, &[OldDisk]).reads(),
        ),
        ("shrink-3x2q2", shrink_two_columns(1, 1).reads()),
        ("shrink-old-disk-3x2q2", shrink_two_columns(1, 0).faults(1, &[OldDisk]).reads()),
    ]
}

/// For each defence, a scenario in which a promise is broken without it.
pub fn weakened() -> Vec<(Defence, Scenario)> {
    use Defence::*;
    let grid = Scenario::grid;
    let old_disk = || grid(3, 1, 2).faults(1, &[OldDisk]);
    let replace = || grid(3, 1, 2).ballots(1).then(&[&[0, 1, 3]], 2, 1).reads();
    vec![
        (Fencing, grid(3, 1, 2)),
        (VotesOfOneColumn, grid(2, 2, 2).reads()),
        (ElectionInEveryColumn, grid(2, 2, 2)),
        (HoleNeedsNewBallot, grid(3, 1, 2)),
        (ReadInEveryColumn, grid(2, 2, 2).reads()),
        (ReadAsksAfresh, grid(3, 1, 2).reads()),
        (WitnessAnswersNoRead, old_disk().reads()),
        (StartAsWitness, grid(3, 1, 2).faults(1, &[EmptyDisk])),
        (DistrustRestartedDisks, old_disk()),
        (CompareAndSwap, old_disk()),
        (ElectionOnWriteQuorum, grid(2, 1, 2).faults(1, &[OldDisk])),
        (CopyBeforeVoting, old_disk().reads()),
        (Inheritance, replace()),
        (Inheritance, shrink(1, 0).reads()),
        (Inheritance, grow(shrink(1, 1), 0).coarse().reads()),
        (HeirIsNamed, shrink(1, 0).faults(1, &[OldDisk]).reads()),
        (HeirIsNamed, replace().faults(1, &[OldDisk])),
        (BlankHeirIsLost, reformatted_heir()),
        (KeeperIsNamed, grid(2, 1, 2).then(&[&[0, 2]], 2, 1).faults(1, &[OldDisk]).reads()),
        (ReadNamesItsEpoch, grid(3, 1, 2).ballots(1).then(&[&[0, 3, 4]], 2, 1).reads()),
        (GathererSharesEpoch, grid(3, 1, 2).ballots(1).then(&[&[0, 3, 4]], 2, 1).reads()),
        (NameHasOneContent, grid(3, 1, 2).short_path()),
        (FencingAtTheVote, grid(3, 1, 2).short_path()),
        (AnnounceAfterSync, grid(3, 1, 2).short_path()),
        (ReplicaCountsOneBallot, grid(3, 1, 2).short_path()),
        (RelayKeepsOrigin, grid(3, 1, 2).short_path()),
        (ReplicaCountsOneColumn, grid(2, 2, 2).short_path()),
        (ReplicaCountsOneEpoch, grid(3, 1, 2).short_path().then(&[&[0]], 1, 1)),
    ]
}

fn two_old_disks() -> Scenario {
    shrink(2, 0).coarse().faults(2, &[OldDisk])
}

/// One more bad disk than a shrinking grid tolerates. This shows that the bound is tight.
pub fn beyond_tolerance() -> Vec<(&'static str, Scenario)> {
    vec![("too-many-keepers-3x1q2", two_old_disks().faults_after_the_change().tolerating(NoGrid))]
}

/// These break a promise too, but only after a longer search.
pub fn large_broken() -> Vec<(&'static str, Scenario)> {
    let uncopied = shrink_two_columns(1, 0).reads().without(Defence::Inheritance);
    vec![
        ("too-many-before-saving-3x1q2", two_old_disks().tolerating(LaterGrids)),
        ("shrink-uncopied-3x2q2", uncopied),
    ]
}
