//! Losing a process or a disk, and coming back: admit, copy, vote.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use crate::state::{Acceptor, Ballot, CatchUp, Disk, Inherited, Set, State, Votes, merge, only_if};
use crate::{Defence, Fault, Scenario, Tolerance};

impl Scenario {
    pub(crate) fn strike(&self, state: &mut State, fault: Fault, id: Acceptor) -> Option<()> {
        only_if(state.faults < self.faults.0 && (!self.strikes_late || state.saved_epoch > 0))?;
        state.faults += 1;
        let acceptor = &mut state.acceptors[id];
        let last_vote = acceptor.disk.votes.iter().flatten().map(|&(ballot, _)| ballot).max();
        let (standing, disk) = match fault {
            Fault::PowerCut => {
                self.acceptors().for_each(|id| self.restart(state, id, Standing::Restarted));
                return only_if(id == 0);
            }
            Fault::Restart => (Standing::Restarted, None),
            Fault::VouchedRestart => {
                only_if(!acceptor.bad.contains(&true)).map(|()| (Standing::Vouched, None))?
            }
            Fault::OldDisk => (Standing::Restarted, Some(Disk::default())),
            Fault::RecentDisk => {
                (Standing::Restarted, Some(Disk { promised: last_vote, ..acceptor.disk }))
            }
            Fault::SecondFormat => {
                only_if(acceptor.disk.epoch > 0 && self.is_heir(id, 0))?;
                (Standing::Restarted, Some(Disk { is_reformatted: true, ..Disk::default() }))
            }
            Fault::EmptyDisk => (Standing::Lost, Some(Disk::default())),
        };
        if let Some(disk) = disk {
            acceptor.disk = disk;
            acceptor.bad[..self.grids.len()].fill(true);
        }
        self.restart(state, id, standing);
        only_if(self.is_within_tolerance(state))
    }

    fn restart(&self, state: &mut State, id: Acceptor, standing: Standing) {
        let acceptor = &mut state.acceptors[id];
        acceptor.standing =
            if self.has(Defence::StartAsWitness) { standing } else { Standing::Voter };
        acceptor.catch_up = None;
        for inherited in acceptor.inherited.iter_mut().filter(|it| **it == Inherited::ByThisRun) {
            *inherited = Inherited::ByAnEarlierRun;
        }
        for term in &mut state.terms {
            term.withdraw(id);
            term.same_run.remove(id);
            term.named.remove(id);
            term.assigned.iter_mut().for_each(|waiting| waiting.remove(id));
        }
        for other in &mut state.acceptors {
            other.catch_up.take_if(
                |c| matches!(c, CatchUp::Rejoin { still_to_copy } if still_to_copy.has(id)),
            );
        }
    }

    fn is_within_tolerance(&self, state: &State) -> bool {
        let first = match self.tolerance {
            Tolerance::EveryGrid => 0,
            Tolerance::PresentGrid => state.saved_epoch.into(),
            Tolerance::LaterGrids => 1,
            Tolerance::NoGrid => self.grids.len(),
        };
        self.grids.iter().enumerate().skip(first).all(|(epoch, grid)| {
            let is_bad = |node: &&NodeId| state.acceptors[node.0 as usize].bad[epoch];
            grid.columns
                .iter()
                .all(|column| column.iter().filter(is_bad).count() < grid.write_quorum)
        })
    }

    /// The leader has heard the promises of `heard`, and perhaps not yet of others.
    pub(crate) fn admit(
        &self,
        state: &mut State,
        ballot: Ballot,
        id: Acceptor,
        heard: Set,
    ) -> Option<()> {
        let (term, epoch) = (&state[ballot], self.epoch_of(ballot));
        only_if(
            heard.has(id) && self.hears(state, ballot, id) && self.is_elected(term, ballot, heard),
        )?;
        let is_source = |&other: &Acceptor| {
            other != id
                && heard.has(other)
                && self.column_of(other, epoch) == self.column_of(id, epoch)
        };
        let sources = Set::of(self.acceptors().filter(is_source));
        only_if(term.same_run.has(id) && term.same_run.includes(sources))?;
        let still_to_copy =
            if self.has(Defence::CopyBeforeVoting) { sources } else { Set::default() };
        continue_rejoin(state, id, still_to_copy);
        Some(())
    }

    pub(crate) fn copy(&self, state: &mut State, id: Acceptor, source: Acceptor) -> Option<()> {
        let Some(CatchUp::Rejoin { mut still_to_copy }) = state.acceptors[id].catch_up else {
            return None;
        };
        let Disk { epoch, votes, .. } = state.acceptors[source].disk;
        only_if(still_to_copy.has(source) && epoch == state.acceptors[id].disk.epoch)?;
        self.take_votes(state, id, votes);
        still_to_copy.remove(source);
        continue_rejoin(state, id, still_to_copy);
        Some(())
    }

    /// A copied vote promises its ballot, like any other.
    pub(crate) fn take_votes(&self, state: &mut State, id: Acceptor, votes: Votes) {
        merge(&mut state.acceptors[id].disk.votes, votes);
        for (ballot, _) in votes.into_iter().flatten() {
            self.raise_promise(state, id, ballot);
        }
    }
}

fn continue_rejoin(state: &mut State, id: Acceptor, still_to_copy: Set) {
    let acceptor = &mut state.acceptors[id];
    acceptor.catch_up = (still_to_copy.len() > 0).then_some(CatchUp::Rejoin { still_to_copy });
    if acceptor.catch_up.is_none() {
        acceptor.standing = Standing::Voter;
        acceptor.bad[..=usize::from(acceptor.disk.epoch)].fill(false);
    }
}
