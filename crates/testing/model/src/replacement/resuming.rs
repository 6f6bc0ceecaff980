//! A machine's word for a disk, and the copies of that disk and machine.
//!
//! A voter's partners are only its guess at who is up, so a fault may name any, whatever has happened.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use super::state::{Process, State, Vouch};
use super::{Defence, Fault, Scenario};
use crate::state::{Ballot, Set, only_if};

impl Scenario {
    /// The word that the record of this process gives to the next, if it leaves one.
    pub(super) fn word_left_by(&self, process: Process, others: &[usize]) -> Option<Vouch> {
        let partners = Set::of(others.iter().copied().chain([process.seat.into()]));
        assert!(self.grid.is_write_quorum(|node| partners.has_node(node)));
        match process.standing {
            Standing::Voter => {
                let (through, ballots) = (process.name?, Set::of([process.enrolled?.0.into()]));
                Some(Vouch { through, ballots, partners, is_machines: true })
            }
            _ => process.vouch.filter(|it| it.is_machines),
        }
    }

    pub(super) fn start_with_word(&self, state: &mut State, id: usize, mut word: Vouch) {
        self.restart(state, id, Standing::Vouched);
        if !self.has(Defence::ResumeNeedsPartners) {
            word.partners = Set(0);
        }
        state.processes[id].vouch = Some(word);
    }

    pub(super) fn resume(
        &self,
        state: &mut State,
        id: usize,
        partners: &[usize],
        is_stale: bool,
    ) -> Option<()> {
        let old = state.processes[id];
        // Only the first processes were voters at the start.
        only_if(
            !is_stale || id < self.seats() && !old.has_bad_disk && !old.disk.is_in_later_epoch,
        )?;
        let first = Process::first_in(old.seat.into());
        let word = self.word_left_by(if is_stale { first } else { old }, partners)?;
        // A stale record is from before the process lost its vote, and not from before it regained it.
        only_if(!is_stale || old.standing != Standing::Voter || old.name == Some(Ballot(0)))?;
        if self.faults.contains(&Fault::Restore(id)) {
            state.snapshot = Some((old.disk, word));
        }
        self.keep_partners(state, id, word, Defence::WordAtHomeNeedsPartners);
        self.start_with_word(state, id, word);
        Some(())
    }

    fn keep_partners(&self, state: &mut State, id: usize, word: Vouch, defence: Defence) {
        state.processes[id].partners = if self.has(defence) { word.partners } else { Set(0) };
    }

    pub(super) fn move_disk(
        &self,
        state: &mut State,
        id: usize,
        copy: usize,
        partners: &[usize],
    ) -> Option<()> {
        let old = state.processes[id];
        let word = self.word_left_by(old, partners)?;
        state.snapshot = Some((old.disk, word));
        state.processes[copy] = old;
        self.keep_partners(state, copy, word, Defence::MovedDiskNeedsPartners);
        [id, copy].into_iter().for_each(|id| self.restart(state, id, Standing::Restarted));
        state.alive.remove(id);
        state.alive.insert(copy)
    }

    pub(super) fn copy_folder(&self, state: &mut State, id: usize, copy: usize) -> Option<()> {
        self.restart(state, id, Standing::Restarted);
        state.processes[copy] = state.processes[id];
        if self.has(Defence::CopiedFolderNeedsColumn) {
            let column = self.grid.column_of(NodeId(state.processes[id].seat.into()))?;
            let seats = self.grid.columns[column].iter().map(|node| node.0 as usize);
            state.processes[copy].column_of_copy = Set::of(seats);
        }
        state.alive.insert(copy)
    }

    pub(super) fn revert(&self, state: &mut State, id: usize) -> Option<()> {
        let (process, word) = state.running_snapshot.take()?;
        state.processes[id] = Process { has_bad_disk: true, ..process };
        if !self.has(Defence::RevertClearsRecord) {
            self.start_with_word(state, id, word);
        } else if self.has(Defence::EchoEndsRevertedProcess) {
            self.restart(state, id, Standing::Restarted);
        }
        Some(())
    }

    pub(super) fn restore(&self, state: &mut State, id: usize) -> Option<()> {
        let (disk, word) = state.snapshot.take()?;
        (state.processes[id].disk, state.processes[id].has_bad_disk) = (disk, true);
        state.alive.insert(id);
        self.keep_partners(state, id, word, Defence::WordAtHomeNeedsPartners);
        self.start_with_word(state, id, word);
        Some(())
    }
}
