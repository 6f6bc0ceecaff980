//! The scenarios that are checked. Shapes are written rows, columns, `Q`.

use crate::Fault::*;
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
        ("merge-1x2q1", grid(1, 2, 1).then(&[&[0, 1]], 2, 1).reads()),
    ]
}

/// These take minutes on many cores.
pub fn large() -> Vec<(&'static str, Scenario)> {
    let grid = Scenario::grid;
    vec![
        ("three-ballots-two-faults-2x1q2", grid(2, 1, 2).ballots(3).faults(2, ALL).reads()),
        ("voting-3x2q2", grid(3, 2, 2).reads()),
        ("voting-2x3q2", grid(2, 3, 2).reads()),
        ("holes-2x2q2", grid(2, 2, 2).slots(2).reads()),
        ("three-ballots-2x2q2", grid(2, 2, 2).ballots(3)),
        ("three-ballots-two-disks-3x1q2", grid(3, 1, 2).ballots(3).faults(2, &[OldDisk])),
        ("three-faults-3x1q2", grid(3, 1, 2).faults(3, ALL).reads()),
        ("two-disks-3x1q3", grid(3, 1, 3).ballots(3).faults(2, DISKS).reads()),
        ("two-disks-2x2q2", grid(2, 2, 2).faults(2, &[OldDisk]).reads()),
        ("two-disks-4x1q3", grid(4, 1, 3).faults(2, &[OldDisk]).reads()),
        (
            "replace-with-rivals-3x1q2",
            grid(3, 1, 2).then(&[&[0, 1, 3]], 2, 1).faults(1, &[OldDisk]).reads(),
        ),
        (
            "grow-2x1q2-to-3x1q2",
            grid(2, 1, 2).then(&[&[0, 1, 2]], 2, 2).faults(1, &[OldDisk]).reads(),
        ),
        (
            "split-2x1q2-to-2x2q2",
            grid(2, 1, 2).then(&[&[0, 2], &[1, 3]], 2, 1).faults(1, &[OldDisk]).reads(),
        ),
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
        (HeirIsNamed, replace().faults(1, &[OldDisk])),
        (KeeperIsNamed, grid(2, 1, 2).then(&[&[0, 2]], 2, 1).faults(1, &[OldDisk]).reads()),
        (ReadNamesItsEpoch, grid(3, 1, 2).ballots(1).then(&[&[0, 3, 4]], 2, 1).reads()),
    ]
}
