//! An operator's word for a disk, and when a candidate stops believing it.

use gridlog_protocol::grid::Standing;

use super::state::{FIRST_ROSTER, Report, State, Vouch};
use super::{Defence, Scenario};
use crate::state::{Ballot, Set, Stage, only_if};

impl Scenario {
    /// Probes have shown the process either every ballot that has begun, or none.
    pub(super) fn vouch(&self, state: &mut State, id: usize, was_probed: bool) -> Option<()> {
        let process = state.processes[id];
        only_if(matches!(process.standing, Standing::Restarted | Standing::Vouched))?;
        only_if(!process.has_bad_disk && state.all(|it| it.seat == process.seat).len() == 1)?;

        let seat = usize::from(process.seat);
        let (stored, voted) = (process.disk.roster[seat], process.disk.vote.map(|it| it.ballot));
        let through = if !self.has(Defence::VouchCoversNameNotVote) {
            voted
        } else {
            (Some(stored) <= voted || !self.has(Defence::VouchCoversOnlyWinners)).then_some(stored)
        };
        let listed = state.change.filter(|_| process.disk.is_in_later_epoch);
        let through = through.max(listed.map(|change| change.roster[seat]));
        let is_known = |&it: &Ballot| was_probed && state[it].stage != Stage::Unused;
        let known = self.all_ballots().filter(is_known).chain([process.disk.promised]);
        let ballots = Set::of(known.map(|it| it.0.into()));
        let process = &mut state.processes[id];
        process.standing = Standing::Vouched;
        let (through, partners) = (through.unwrap_or(FIRST_ROSTER[seat]), process.partners);
        process.vouch = Some(Vouch { through, ballots, partners, is_machines: false });
        Some(())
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
    /// A word is of no more use once its process has ended or has become a voter.
    pub(super) fn forget_word(&mut self, id: usize) {
        self.processes[id].vouch = None;
        for term in &mut self.terms {
            term.vouched.remove(id);
        }
    }
}
