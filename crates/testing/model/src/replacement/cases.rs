//! The scenarios with second processes that are checked. Shapes are written rows, columns, `Q`.

use super::Fault::*;
use super::{Defence, Fault, Scenario};

const ONE: &[Fault] = &[Replace(0)];
const TWO_OF_A_COLUMN: &[Fault] = &[Replace(0), Replace(1)];
/// Of a 2 × 2 grid, as when one host is replaced.
const A_ROW: &[Fault] = &[Replace(0), Replace(2)];
const VOUCHED_THEN_REPLACED: &[Fault] = &[Restart(0), Vouch(0), Replace(0)];
const REPLACED_THEN_VOUCHED: &[Fault] = &[Replace(0), Restart(0), PlainVouch(0)];
const SUCCESSOR_VOUCHED: &[Fault] = &[Replace(0), Restart(3), PlainVouch(3)];
const REPLACED_THEN_TWO_VOUCHED: &[Fault] = &[Replace(0), PowerCut, Vouch(2), PlainVouch(0)];
const REPLACED_ROW_THEN_VOUCHED: &[Fault] = &[Replace(0), Replace(2), Restart(0), PlainVouch(0)];
const VOUCHED_TWICE: &[Fault] = &[Restart(0), Vouch(0), Vouch(0), Replace(0)];
const TWO_VOUCHED: &[Fault] = &[PowerCut, Vouch(1), Vouch(0), Replace(0)];
const VOUCHED_ROW: &[Fault] = &[Restart(0), Vouch(0), Replace(0), Replace(2)];
const MOVED: &[Fault] = &[Move(0, &[1]), Vouch(3), Restore(0)];
const RESTORED: &[Fault] = &[Resume(0, &[1]), Restore(0)];
const MOVED_AND_PARTNER_RESUMES: &[Fault] = &[Move(0, &[1]), Resume(1, &[0]), Vouch(3), Restore(0)];
const MOVED_AND_PEER_VOUCHED: &[Fault] =
    &[Move(0, &[1]), Restart(2), Vouch(2), Vouch(3), Restore(0)];
const RESUMED_TWICE: &[Fault] = &[Resume(0, &[1]), Resume(0, &[2]), Restore(0)];
const RESUMED_THEN_VOUCHED: &[Fault] = &[Resume(0, &[1]), Vouch(0), Replace(0)];
const VOUCHED_THEN_RESTORED: &[Fault] = &[Resume(0, &[1]), Vouch(0), Restore(0)];
const REBOOTED_THEN_VOUCHED: &[Fault] = &[Resume(0, &[1]), Restart(0), Vouch(0), Restore(0)];
const TRUSTED_THEN_RESTORED: &[Fault] = &[Resume(0, &[1]), VouchedRestart(0), Restore(0)];
const VOUCHED_WITH_A_PEER: &[Fault] =
    &[Resume(0, &[1]), Restart(2), Vouch(2), Vouch(0), Restore(0)];
const PARTNER_VOUCHED_TOO: &[Fault] =
    &[Resume(1, &[0]), Resume(0, &[1]), Vouch(1), Vouch(0), Restore(0)];
const VOUCHED_ON_A_GRID: &[Fault] = &[Resume(0, &[2, 3]), Vouch(0), Restore(0)];
const ONLY_COPY_THEN_REPLACED: &[Fault] = &[Resume(0, &[1]), VouchForOnlyCopy(0), Replace(0)];
const ONLY_COPY_THEN_RESTORED: &[Fault] = &[Resume(0, &[1]), VouchForOnlyCopy(0), Restore(0)];
const RESTORED_BESIDE_A_TWIN: &[Fault] = &[Replace(2), Resume(0, &[2, 3]), Restore(0)];
const MOVED_ON_A_GRID: &[Fault] = &[Move(0, &[2, 3]), Vouch(4), Restore(0)];
const REVERTED: &[Fault] = &[Snapshot(0, &[1]), Revert(0)];
const LEADER_REVERTED: &[Fault] = &[RevertWithLeader(0)];
const LEADER_REVERTED_THEN_POWER_CUT: &[Fault] = &[RevertWithLeader(0), PowerCut];
const BOTH_COPIES_VOUCHED: &[Fault] = &[CopyFolder(0), PlainVouch(3), PlainVouch(0)];

fn word(order: &'static [u8]) -> Scenario {
    majority(VOUCHED_THEN_REPLACED).in_order(order).with_pauses()
}

/// A machine that has been replaced comes back, and gets a plain word.
fn back(order: &'static [u8]) -> Scenario {
    majority(REPLACED_THEN_VOUCHED).in_order(order).with_pauses()
}

fn majority(faults: &'static [Fault]) -> Scenario {
    Scenario::grid(3, 1, 2, faults)
}

fn shrink(before: Scenario) -> Scenario {
    before.then_reshape(&[&[0, 1]], 1)
}

fn grow(faults: &'static [Fault]) -> Scenario {
    Scenario::grid(2, 1, 2, faults).then_reshape(&[&[0, 1, 2]], 1)
}

fn shrink_two_columns(faults: &'static [Fault]) -> Scenario {
    Scenario::grid(3, 2, 2, faults).ballots(1).then_reshape(&[&[0, 1], &[3, 4]], 1)
}

/// Small enough to run with the tests.
pub fn quick() -> Vec<(&'static str, Scenario)> {
    let grid = Scenario::grid;
    vec![
        ("twin-3x1q2", majority(ONE).ballots(3)),
        ("twin-2x1q2", grid(2, 1, 2, ONE).ballots(4)),
        ("twin-power-cut-3x1q2", majority(&[Replace(0), PowerCut])),
        ("twin-power-cut-2x1q2", grid(2, 1, 2, &[Replace(0), PowerCut]).ballots(3)),
        ("twin-row-2x2q2", grid(2, 2, 2, A_ROW)),
        ("twins-3x1q3", grid(3, 1, 3, TWO_OF_A_COLUMN)),
        ("twins-4x1q3", grid(4, 1, 3, TWO_OF_A_COLUMN)),
        ("twin-resume-3x1q2", majority(&[Replace(0), Resume(0, &[1])])),
        (
            "twin-resume-2x1q2",
            grid(2, 1, 2, &[Replace(0), Resume(0, &[1]), Resume(1, &[0])]).ballots(3),
        ),
        ("twin-resume-beside-3x1q2", majority(&[ResumeBeside(0, &[1]), Resume(1, &[2])])),
        ("twin-resume-old-disk-3x1q2", majority(&[Resume(1, &[2]), ResumeOnOldDisk(0, &[1])])),
        ("twin-change-3x1q2", majority(ONE).then_change(1)),
        ("twin-shrink-3x1q2", shrink(majority(ONE))),
        ("twin-shrink-resume-3x1q2", shrink(majority(&[Resume(0, &[2])]))),
        ("twin-grow-2x1q2", grow(ONE)),
        ("twin-word-213-3x1q2", word(&[2, 1, 3])),
        ("twin-back-213-3x1q2", back(&[2, 1, 3])),
        ("twin-moved-3x1q2", majority(MOVED).ballots(3).in_turns()),
        ("twin-restored-3x1q2", majority(RESTORED).ballots(3).in_turns()),
        ("twin-reverted-3x1q2", majority(REVERTED)),
        ("reverted-leader-3x1q2", majority(LEADER_REVERTED).ballots(3)),
        ("reverted-leader-2x2q2", grid(2, 2, 2, LEADER_REVERTED)),
        ("reverted-leader-power-cut-3x1q2", majority(LEADER_REVERTED_THEN_POWER_CUT)),
        ("reverted-leader-power-cut-2x2q2", grid(2, 2, 2, LEADER_REVERTED_THEN_POWER_CUT)),
        ("twin-copied-3x1q2", majority(BOTH_COPIES_VOUCHED).ballots(3).in_turns()),
        ("twin-home-3x1q2", majority(VOUCHED_THEN_RESTORED).ballots(3).in_turns()),
    ]
}

/// These take minutes on many cores.
pub fn large() -> Vec<(&'static str, Scenario)> {
    let grid = Scenario::grid;
    // With votes in every ballot, these do not fit.
    let two_elections = |it: Scenario| it.ballots(3).faults_first().in_turns().voting_only_in(1);
    vec![
        ("twin-restart-3x1q2", majority(&[Replace(0), Restart(1)]).ballots(3)),
        ("twin-old-resumes-3x1q2", majority(&[Replace(0), Resume(0, &[1])]).ballots(3)),
        ("twin-new-resumes-3x1q2", majority(&[Replace(0), Resume(3, &[1])]).ballots(3)),
        ("twin-peer-resumes-3x1q2", majority(&[Replace(0), Resume(1, &[2])]).ballots(3)),
        (
            "twin-resume-and-disk-3x1q2",
            majority(&[Resume(0, &[1]), BadDisk(1), Resume(2, &[0])]).ballots(3),
        ),
        ("twin-resume-change-3x1q2", majority(&[Replace(0), Resume(1, &[2])]).then_change(1)),
        ("twin-row-resumes-2x2q2", grid(2, 2, 2, &[Replace(0), Replace(2), Resume(0, &[1])])),
        ("twin-vouch-3x1q2", majority(&[Replace(0), VouchedRestart(1)]).ballots(3)),
        ("twin-word-3x1q2", majority(VOUCHED_THEN_REPLACED).ballots(3).with_pauses()),
        ("twin-word-1234-3x1q2", word(&[1, 2, 3, 4])),
        ("twin-word-1324-3x1q2", word(&[1, 3, 2, 4])),
        ("twin-word-2134-3x1q2", word(&[2, 1, 3, 4])),
        ("twin-word-2314-3x1q2", word(&[2, 3, 1, 4])),
        ("twin-word-3124-3x1q2", word(&[3, 1, 2, 4])),
        ("twin-word-3214-3x1q2", word(&[3, 2, 1, 4])),
        ("twin-word-overlap-123-3x1q2", word(&[1, 2, 3]).at_once(2)),
        ("twin-word-twice-123-3x1q2", majority(VOUCHED_TWICE).in_order(&[1, 2, 3]).with_pauses()),
        ("twin-word-peer-123-3x1q2", majority(TWO_VOUCHED).in_order(&[1, 2, 3]).with_pauses()),
        ("twin-word-overlap-213-3x1q2", word(&[2, 1, 3]).at_once(2)),
        ("twin-word-twice-213-3x1q2", majority(VOUCHED_TWICE).in_order(&[2, 1, 3]).with_pauses()),
        ("twin-word-peer-213-3x1q2", majority(TWO_VOUCHED).in_order(&[2, 1, 3]).with_pauses()),
        ("twin-word-row-2x2q2", grid(2, 2, 2, VOUCHED_ROW).in_order(&[1, 2])),
        ("twin-word-row-213-2x2q2", grid(2, 2, 2, VOUCHED_ROW).in_order(&[2, 1, 3])),
        ("twin-word-overlap-2134-3x1q2", word(&[2, 1, 3, 4]).at_once(2)),
        ("twin-back-any-order-3x1q2", majority(REPLACED_THEN_VOUCHED).ballots(3).with_pauses()),
        ("twin-back-123-3x1q2", back(&[1, 2, 3])),
        ("twin-back-1234-3x1q2", back(&[1, 2, 3, 4])),
        ("twin-back-2134-3x1q2", back(&[2, 1, 3, 4])),
        ("twin-back-peer-3x1q2", majority(REPLACED_THEN_TWO_VOUCHED).in_order(&[1, 2])),
        ("twin-back-row-2x2q2", grid(2, 2, 2, REPLACED_ROW_THEN_VOUCHED).in_order(&[1, 2])),
        ("twin-back-change-3x1q2", majority(REPLACED_THEN_VOUCHED).then_change(1)),
        ("twin-back-successor-3x1q2", majority(SUCCESSOR_VOUCHED).then_change(1)),
        ("twin-reverted-any-order-3x1q2", majority(REVERTED).ballots(3)),
        ("twin-copied-any-order-3x1q2", majority(BOTH_COPIES_VOUCHED).ballots(3)),
        ("twin-copied-change-3x1q2", majority(BOTH_COPIES_VOUCHED).then_change(1)),
        ("twin-moved-any-order-3x1q2", majority(MOVED).ballots(3).with_pauses()),
        ("twin-moved-1234-3x1q2", majority(MOVED).in_order(&[1, 2, 3, 4])),
        ("twin-moved-213-3x1q2", majority(MOVED).in_order(&[2, 1, 3]).with_pauses().at_once(2)),
        ("twin-moved-partner-3x1q2", majority(MOVED_AND_PARTNER_RESUMES).ballots(3)),
        ("twin-moved-peer-3x1q2", majority(MOVED_AND_PEER_VOUCHED).ballots(3).in_turns()),
        (
            "twin-moved-2x2q2",
            grid(2, 2, 2, MOVED_ON_A_GRID).ballots(3).in_turns().voting_only_in(1),
        ),
        ("twin-restored-any-order-3x1q2", majority(RESTORED).ballots(3).with_pauses()),
        ("twin-restored-four-ballots-3x1q2", majority(RESTORED).ballots(4).in_turns()),
        ("twin-restored-twice-3x1q2", majority(RESUMED_TWICE).ballots(3)),
        ("twin-resumed-word-3x1q2", majority(RESUMED_THEN_VOUCHED).ballots(3)),
        ("twin-home-any-order-3x1q2", majority(VOUCHED_THEN_RESTORED).ballots(3).with_pauses()),
        ("twin-home-1234-3x1q2", majority(VOUCHED_THEN_RESTORED).in_order(&[1, 2, 3, 4])),
        ("twin-home-rebooted-3x1q2", majority(REBOOTED_THEN_VOUCHED).ballots(3)),
        ("twin-home-rebooted-1234-3x1q2", majority(REBOOTED_THEN_VOUCHED).in_order(&[1, 2, 3, 4])),
        ("twin-home-trusted-3x1q2", majority(TRUSTED_THEN_RESTORED).ballots(3)),
        ("twin-home-peer-3x1q2", majority(VOUCHED_WITH_A_PEER).ballots(3).in_turns()),
        ("twin-home-partner-3x1q2", majority(PARTNER_VOUCHED_TOO).ballots(3).in_turns()),
        ("twin-home-change-3x1q2", majority(VOUCHED_THEN_RESTORED).then_change(1)),
        ("twin-home-after-change-3x1q2", majority(VOUCHED_THEN_RESTORED).ballots(1).then_change(2)),
        (
            "twin-home-2x2q2",
            grid(2, 2, 2, VOUCHED_ON_A_GRID).ballots(3).in_turns().voting_only_in(1),
        ),
        ("twin-home-only-copy-3x1q2", majority(ONLY_COPY_THEN_REPLACED).ballots(3)),
        ("twin-change-moved-3x1q2", majority(MOVED).then_change(1)),
        ("twin-change-then-moved-3x1q2", majority(MOVED).ballots(1).then_change(2)),
        ("twin-change-restored-3x1q2", majority(RESTORED).then_change(1)),
        ("twin-change-then-restored-3x1q2", majority(RESTORED).ballots(1).then_change(2)),
        ("twin-change-word-3x1q2", majority(VOUCHED_THEN_REPLACED).then_change(1)),
        ("twin-change-then-word-3x1q2", majority(VOUCHED_THEN_REPLACED).ballots(1).then_change(2)),
        ("twin-change-resumed-word-3x1q2", majority(RESUMED_THEN_VOUCHED).then_change(1)),
        ("twin-changes-moved-3x1q2", majority(MOVED).then_change(2).in_turns()),
        ("twin-changes-restored-3x1q2", majority(RESTORED).ballots(3).then_change(1).in_turns()),
        (
            "twin-restored-row-2x2q2",
            grid(2, 2, 2, RESTORED_BESIDE_A_TWIN).ballots(3).in_turns().voting_only_in(1),
        ),
        ("twin-shrink-unseated-3x1q2", shrink(majority(&[Replace(2), Resume(0, &[1])]))),
        ("twin-shrink-peer-resumes-3x1q2", shrink(majority(&[Replace(0), Resume(1, &[2])]))),
        ("twin-shrink-restored-3x1q2", shrink(majority(RESTORED))),
        ("twin-shrink-moved-3x1q2", shrink(majority(MOVED))),
        ("twin-shrink-word-3x1q2", shrink(majority(VOUCHED_THEN_REPLACED))),
        ("twin-shrink-back-3x1q2", shrink(majority(REPLACED_THEN_VOUCHED))),
        ("twin-shrink-then-two-3x1q2", majority(RESTORED).ballots(1).then_reshape(&[&[0, 1]], 2)),
        ("twin-shrink-3x2q2", shrink_two_columns(ONE)),
        ("twin-shrink-resume-3x2q2", shrink_two_columns(&[Resume(0, &[1])])),
        ("twin-grow-resume-2x1q2", grow(&[Replace(0), Resume(1, &[0])])),
        ("twin-grow-restored-2x1q2", grow(RESTORED)),
        ("twin-then-disk-3x1q2", majority(&[Replace(0), Retire(0), BadDisk(1)]).ballots(3)),
        ("twin-and-disk-2x2q2", grid(2, 2, 2, &[Replace(0), BadDisk(2)])),
        ("twin-row-three-ballots-2x2q2", two_elections(grid(2, 2, 2, A_ROW))),
        ("twins-three-ballots-4x1q3", two_elections(grid(4, 1, 3, TWO_OF_A_COLUMN))),
    ]
}

/// For each defence, a scenario in which a promise is broken without it.
pub fn weakened() -> Vec<(Defence, Scenario)> {
    use Defence::*;
    let grid = Scenario::grid;
    let twin = |ballots| majority(ONE).ballots(ballots).faults_first();
    vec![
        (Rosters, twin(2)),
        (WholeRosterIsPassedOn, twin(4).voting_only_in(2)),
        (
            RosterIsOnDisk,
            majority(&[Replace(0), VouchedRestart(1)]).ballots(3).in_turns().voting_only_in(1),
        ),
        (ReplacedVoterIsDistrusted, twin(3).voting_only_in(1)),
        (NewNameEndsVote, twin(3).voting_only_in(1)),
        (NewNameEndsCopy, twin(4).in_turns().voting_only_in(2)),
        (AdmissionKnowsName, twin(4).in_turns().voting_only_in(2)),
        (
            ElectionsMeetInOneProcess,
            grid(2, 2, 2, A_ROW).ballots(3).faults_first().in_turns().voting_only_in(1),
        ),
        (VoteOnlyIfEnrolled, twin(2)),
        (EnrolOnlyIfListed, twin(2)),
        (EnrolOnlyAfterWinning, twin(3)),
        (EnrolNotBelowPromise, twin(2)),
        (ReadInOneBallot, twin(2)),
        (ReadOnWriteQuorum, grid(2, 2, 2, A_ROW).faults_first()),
        (ChangeCarriesRoster, twin(2).then_change(0).voting_only_in(1)),
        (ChangeListsExactName, twin(2).then_change(1)),
        (ResumeChecksDisk, majority(&[ResumeOnOldDisk(0, &[1])])),
        (ResumeOnce, majority(&[ResumeBeside(0, &[1])])),
        (ResumeNeedsPartners, majority(RESTORED).ballots(3).in_turns()),
        (MovedDiskNeedsPartners, majority(MOVED).ballots(3).in_turns()),
        (WordAtHomeNeedsPartners, majority(VOUCHED_THEN_RESTORED).ballots(3).in_turns()),
        (PartnersMustPromise, majority(MOVED).ballots(3)),
        (PartnersEndWithEpoch, majority(MOVED).ballots(1).then_change(2)),
        (ChangeEndsVouch, majority(VOUCHED_THEN_REPLACED).then_change(1)),
        (VouchEndsWithSeat, word(&[1, 2])),
        (VouchCoversOnlyWinners, word(&[2, 1, 3])),
        (VouchCoversNameNotVote, word(&[2, 1, 3, 4])),
        (PlainWordIgnoresProbes, back(&[1, 2])),
        (PlainWordIgnoresPromise, back(&[1, 2, 3])),
        (PlainWordIgnoresChange, majority(REPLACED_THEN_VOUCHED).then_change(1).in_turns()),
        (ChangeListsVouchedName, majority(SUCCESSOR_VOUCHED).then_change(1)),
        (CopiedFolderNeedsColumn, majority(BOTH_COPIES_VOUCHED).ballots(3).in_turns()),
        (EchoEndsRevertedProcess, majority(REVERTED)),
        (RevertClearsRecord, majority(REVERTED)),
        (RevertEmptiesDisk, grid(2, 2, 2, LEADER_REVERTED_THEN_POWER_CUT)),
        (LeadersMachineComesLast, majority(LEADER_REVERTED_THEN_POWER_CUT)),
        (LateProposalNeedsLeader, majority(LEADER_REVERTED)),
        (VotersComeFirst, grid(2, 2, 2, LEADER_REVERTED)),
        (RejoinRetracts, grid(2, 2, 2, LEADER_REVERTED)),
        (RetractionNeedsVoters, majority(&[Restart(0), Restart(1)])),
        (Inheritance, shrink(majority(&[BadDisk(0)]))),
    ]
}

/// Columns with `Q` bad seats, and a machine that is restored after a word that it never would be. No
/// protocol survives these. They show that the bound is tight.
pub fn beyond_tolerance() -> Vec<(&'static str, Scenario)> {
    let grid = Scenario::grid;
    let cases = [
        ("too-many-twins-3x1q2", majority(TWO_OF_A_COLUMN)),
        ("too-many-twin-and-disk-2x1q2", grid(2, 1, 2, &[Replace(0), BadDisk(1)]).ballots(3)),
        ("too-many-twins-3x1q1", grid(3, 1, 1, ONE)),
        (
            "too-many-only-copy-then-restored-3x1q2",
            majority(ONLY_COPY_THEN_RESTORED).ballots(3).in_turns(),
        ),
    ];
    cases.map(|(name, scenario)| (name, scenario.beyond_tolerance())).into()
}
