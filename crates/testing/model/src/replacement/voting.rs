//! Enrolling, voting, and the answers that reads could get.

use gridlog_protocol::grid::Standing;
use gridlog_protocol::{Grid, NodeId};

use super::state::{Process, State, Vote};
use super::{Defence, Scenario};
use crate::Promise;
use crate::state::{Ballot, only_if};

impl Scenario {
    pub(super) fn enrol(&self, state: &mut State, ballot: Ballot, id: usize) -> Option<()> {
        let (process, roster) = (state.processes[id], state[ballot].roster);
        only_if(ballot >= process.disk.promised || !self.has(Defence::EnrolNotBelowPromise))?;
        if process.is_listed_by(&roster) || !self.has(Defence::EnrolOnlyIfListed) {
            state.raise_promise(id, ballot);
            self.store(&mut state.processes[id], ballot, roster);
        } else {
            state.processes[id].demote();
        }
        Some(())
    }

    pub(super) fn may_vote(&self, process: &Process, ballot: Ballot) -> bool {
        process.standing == Standing::Voter
            && process.disk.promised <= ballot
            && process.disk.is_in_later_epoch == self.is_later(ballot)
            && (process.enrolled == Some(ballot) || !self.has(Defence::VoteOnlyIfEnrolled))
    }

    pub(super) fn vote(&self, state: &mut State, ballot: Ballot, id: usize) -> Option<()> {
        let is_slot_later = state.change.is_some_and(|change| change.precedes_slot);
        only_if(
            self.may_vote(&state.processes[id], ballot) && self.is_later(ballot) == is_slot_later,
        )?;
        let (vote, seat) = (Vote { ballot, value: state[ballot].value? }, state.processes[id].seat);
        state.raise_promise(id, ballot);
        state.processes[id].disk.vote = Some(vote);
        state[ballot].voted.insert(seat.into());
        let voted = state[ballot].voted;
        if self.grid_of(ballot).is_write_quorum(|node| voted.has_node(node))
            && state.chosen.get_or_insert(vote).value != vote.value
        {
            state.broken = Some(Promise::OneValueASlot);
        }
        Some(())
    }

    /// No leader may propose another value than a lower ballot has chosen.
    pub(super) fn judge_leaders(&self, state: &mut State) {
        let Some(chosen) = state.chosen else { return };
        let later = self.all_ballots().filter(|&ballot| ballot > chosen.ballot);
        if later.filter_map(|ballot| state[ballot].value).any(|value| value != chosen.value) {
            state.broken = Some(Promise::OneValueASlot);
        }
    }

    /// Notes the answers without the chosen vote that a read could get now, and judges all so far.
    pub(super) fn judge_reads(&self, state: &mut State) {
        let Some(chosen) = state.chosen else { return };
        // A sound design must meet the stronger test. A weakened one must give a truly wrong answer.
        let holds = |vote: Vote| {
            vote.value == chosen.value && (vote.ballot >= chosen.ballot || !self.is_sound())
        };
        let is_slot_later = state.change.is_some_and(|change| change.precedes_slot);
        let is_behind = |it: &Process| {
            it.standing == Standing::Voter
                && !it.disk.vote.is_some_and(holds)
                && it.disk.is_in_later_epoch >= is_slot_later
        };
        for id in state.all(is_behind).members() {
            let Process { enrolled, disk, .. } = state.processes[id];
            let epoch = Some(Ballot(disk.is_in_later_epoch.into()));
            let tag = if self.has(Defence::ReadInOneBallot) { enrolled } else { epoch };
            let Some(tag) = tag else { continue };
            let (grid, tag) = (self.grid_of(tag), usize::from(tag.0));
            state.behind[tag].insert(id);
            let seats = state.seats_of(state.behind[tag]);
            if self.is_read_quorum(grid, |node| seats.has_node(node)) {
                state.broken = Some(Promise::ReadsSeeEarlierWrites);
            }
        }
    }

    fn is_read_quorum(&self, grid: &Grid, has: impl Fn(NodeId) -> bool) -> bool {
        match self.has(Defence::ReadOnWriteQuorum) {
            true => grid.is_read_quorum(has),
            false => grid.meets_every_write_quorum(has),
        }
    }
}
