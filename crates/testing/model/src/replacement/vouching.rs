//! An operator's word for a disk, and when a candidate stops believing it.

use gridlog_protocol::grid::Standing;

use super::state::{Process, Report, State, Vouch};
use super::{Defence, Scenario};
use crate::state::{Ballot, Set, Stage, only_if};

impl Scenario {
    /// The word of `--never-replaced`. Probes have shown the process either every ballot that has begun,
    /// or none.
    pub(super) fn vouch(&self, state: &mut State, id: usize, was_probed: bool) -> Option<()> {
        let Process { seat, disk, .. } = state.processes[id];
        only_if(state.all(|it| it.seat == seat).len() == 1)?;
        let own = if !self.has(Defence::VouchCoversNameNotVote) {
            disk.vote.map_or(Ballot(0), |vote| vote.ballot)
        } else if !self.has(Defence::VouchCoversOnlyWinners) {
            disk.roster[usize::from(seat)]
        } else {
            disk.voter_name
        };
        let own = Some(own).filter(|&name| self.is_later(name) == disk.is_in_later_epoch);
        let through = own.max(state.listed_name(id))?;
        let known = self.begun(state).filter(|_| was_probed).chain([disk.promised]);
        let ballots = Set::of(known.map(|it| it.0.into()));
        state.give_word(id, through, ballots)
    }

    /// A plain word. Another process may have had the seat, and may still have it.
    pub(super) fn vouch_plainly(&self, state: &mut State, id: usize) -> Option<()> {
        let disk = state.processes[id].disk;
        let listed = state.listed_name(id).filter(|_| !self.has(Defence::PlainWordIgnoresChange));
        let probed = self.begun(state).filter(|_| !self.has(Defence::PlainWordIgnoresProbes));
        let promised = Some(disk.promised).filter(|_| !self.has(Defence::PlainWordIgnoresPromise));
        let ballots = Set::of(probed.chain(promised).map(|it| it.0.into()));
        state.give_word(id, listed.unwrap_or(disk.voter_name), ballots)
    }

    fn begun(&self, state: &State) -> impl Iterator<Item = Ballot> {
        self.all_ballots().filter(|&it| state[it].stage != Stage::Unused)
    }

    /// Whether this report makes a candidate count a vouched process as merely restarted.
    pub(super) fn ends_word(&self, vouch: Vouch, seat: usize, report: Report) -> bool {
        self.has(Defence::VouchEndsWithSeat)
            && report.roster[seat] > vouch.through
            && !vouch.ballots.has(report.promised.0.into())
    }

    /// A ballot that counts the process as vouched is added to the word before it asks for promises.
    pub(super) fn extend_word(&self, state: &mut State, ballot: Ballot, id: usize) -> Option<()> {
        only_if(state[ballot].vouched.has(id))?;
        state[ballot].vouched.remove(id);
        state.processes[id].vouch.as_mut()?.ballots.insert(ballot.0.into());
        Some(())
    }
}

impl State {
    /// The name that the change lists for the process's seat, if the process has learned of the change.
    fn listed_name(&self, id: usize) -> Option<Ballot> {
        let Process { seat, disk, .. } = self.processes[id];
        self.change.filter(|_| disk.is_in_later_epoch).map(|it| it.roster[usize::from(seat)])
    }

    /// An operator never vouches for a disk that was rolled back.
    fn give_word(&mut self, id: usize, through: Ballot, ballots: Set) -> Option<()> {
        let process = &mut self.processes[id];
        only_if(process.standing.relies_on_disk() && !process.has_bad_disk)?;
        let partners =
            if process.partners.len() > 0 { process.partners } else { process.column_of_copy };
        let word = Vouch { through, ballots, partners, is_machines: false };
        (process.standing, process.vouch) = (Standing::Vouched, Some(word));
        Some(())
    }

    /// A word is of no more use once its process has ended or has become a voter.
    pub(super) fn forget_word(&mut self, id: usize) {
        self.processes[id].vouch = None;
        for term in &mut self.terms {
            term.vouched.remove(id);
        }
    }
}
