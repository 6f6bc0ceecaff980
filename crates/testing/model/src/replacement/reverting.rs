//! A leader that is reverted, and so proposes a second value in its ballot.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use super::state::{Process, State, Vote};
use super::{Defence, Fault, Scenario};
use crate::Promise;
use crate::state::{Ballot, Set, only_if};

/// No ballot has this number, and the vote wins any tie that no rule decides.
const SECOND: Vote = Vote { ballot: Ballot(0), value: Ballot(u8::MAX) };

impl Scenario {
    pub(super) fn revert_with_leader(
        &self,
        state: &mut State,
        id: usize,
        is_rebooted: bool,
    ) -> Option<()> {
        state.processes[id] = Process { has_bad_disk: true, ..Process::first_in(id) };
        // The leader has forgotten its first value. A proxy leader may still be sending that.
        state.reverted_with_leader = Some(id as u8);
        let keeps_votes = is_rebooted || !self.has(Defence::RevertEmptiesDisk);
        state.processes[id].disk.vote = keeps_votes.then_some(SECOND);
        self.restart(state, id, if keeps_votes { Standing::Restarted } else { Standing::Lost });
        // The model does not ask other columns, which a column with no voters needs after such a revert.
        only_if(
            !is_rebooted
                || self.faults.len() == 1
                || self.grid_of(SECOND.ballot).columns.len() == 1,
        )
    }

    /// A proxy leader that has restarted carries the second value to a sound voter. The leader would not
    /// answer for it.
    pub(super) fn vote_for_second_value(&self, state: &mut State, id: usize) -> Option<()> {
        only_if(!self.has(Defence::LateProposalNeedsLeader))?;
        only_if(self.may_vote(&state.processes[id], SECOND.ballot))?;
        state.processes[id].disk.vote.get_or_insert(SECOND);
        Some(())
    }

    /// A replica that repairs a gap may fetch from any voter that lists the highest ballot.
    pub(super) fn judge_voters(&self, state: &mut State) {
        let Some(chosen) = state.chosen else { return };
        let differs = |vote: Vote| vote.ballot >= chosen.ballot && vote.value != chosen.value;
        let misleads =
            |it: &Process| it.standing == Standing::Voter && it.disk.vote.is_some_and(differs);
        if state.all(misleads).len() > 0 {
            state.broken = Some(Promise::OneValueASlot);
        }
    }

    /// The higher of a voter's vote and that of a process which is not one.
    pub(super) fn higher(&self, of_voter: Option<Vote>, other: Option<Vote>) -> Option<Vote> {
        let is_tie = of_voter.map(|it| it.ballot) == other.map(|it| it.ballot);
        if is_tie && self.has(Defence::VotersComeFirst) { of_voter } else { of_voter.max(other) }
    }

    /// Whether this process's vote loses a tie. Cases with no power cut do without that rule, to show that
    /// voters suffice even where the membership does not say who shares the leader's machine.
    pub(super) fn is_doubted(&self, state: &State, id: usize) -> bool {
        self.has(Defence::LeadersMachineComesLast)
            && self.faults.iter().any(|it| matches!(it, Fault::PowerCut))
            && state.reverted_with_leader == Some(id as u8)
    }

    /// Copies the vote of a source, which the leader's machine is only after all others.
    pub(super) fn copy_vote(&self, state: &mut State, id: usize, source: usize) -> Option<()> {
        let [own, theirs] = [id, source].map(|it| state.processes[it].disk.vote);
        let is_doubted =
            self.is_doubted(state, source) && state.processes[source].standing != Standing::Voter;
        only_if(!is_doubted || state.processes[id].sources?.len() == 1)?;
        state.take_vote(id, theirs);
        if own.map(|it| it.ballot) == theirs.map(|it| it.ballot) {
            if is_doubted {
                state.processes[id].disk.vote = own;
            } else if self.is_doubted(state, id) {
                state.processes[id].disk.vote = theirs;
            }
        }
        Some(())
    }

    /// The vote that a leader recovers from the listings of `heard`.
    pub(super) fn recovered_vote(&self, state: &State, ballot: Ballot, heard: Set) -> Option<Vote> {
        let (term, grid) = (&state[ballot], self.grid_of(ballot));
        let column = |id: usize| grid.column_of(NodeId(state.processes[id].seat.into()));
        let voters = || (heard & term.listed_as_voters).members();
        let is_needed = |&id: &usize| {
            voters().filter(|&it| column(it) == column(id)).count() < grid.read_quorum()
                || !self.has(Defence::VotersComeFirst)
        };
        let of_voters = voters().filter_map(|id| term.listings[id]).max();
        let rank = |&(id, vote): &(usize, Vote)| (vote.ballot, !self.is_doubted(state, id), vote);
        let listed =
            heard.members().filter(is_needed).filter_map(|id| Some((id, term.listings[id]?)));
        self.higher(of_voters, listed.max_by_key(rank).map(|it| it.1))
    }

    /// A process that has copied from enough voters ends with their highest vote, or with none.
    pub(super) fn check_own_vote(&self, process: &mut Process) {
        let (count, highest) = std::mem::take(&mut process.copied_voters);
        let needed = match self.has(Defence::RetractionNeedsVoters) {
            true => self.grid_of(process.disk.promised).read_quorum(),
            false => 1,
        };
        if usize::from(count) >= needed && self.has(Defence::RejoinRetracts) {
            process.disk.vote = highest;
        }
    }
}
