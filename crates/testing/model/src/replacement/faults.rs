//! Second processes, restarts and bad disks, and the bound on them.

use gridlog_protocol::grid::Standing;

use super::state::{FIRST_ROSTER, HEIR, Process, State};
use super::{Defence, Fault, Scenario};
use crate::state::{Ballot, Set, only_if};

impl Scenario {
    /// Strikes with the next fault. Most can happen in two ways, of which `is_unseen` picks the one
    /// that cannot be seen from inside: a copied or old disk, or a machine that keeps its power.
    pub(super) fn strike(&self, state: &mut State, fault: Fault, is_unseen: bool) -> Option<()> {
        let earlier = self.faults[..usize::from(state.faults)].iter();
        let second = self.seats() + earlier.filter(|it| it.starts_second_process()).count();
        state.faults += 1;
        let standing = if is_unseen { Standing::Restarted } else { Standing::Lost };
        let from_the_start = |it: Process| Process::first_in(it.seat.into());
        match fault {
            Fault::Replace(id) => {
                let old = state.processes[id];
                let new = if is_unseen { old } else { from_the_start(old) };
                state.processes[second] = Process { has_bad_disk: true, ..new };
                state.alive.insert(second);
                self.restart(state, second, standing);
            }
            Fault::BadDisk(id) => {
                let new = from_the_start(state.processes[id]);
                state.processes[id] = Process { has_bad_disk: true, ..new };
                self.restart(state, id, standing);
            }
            Fault::Restart(id) => self.restart(state, id, Standing::Restarted),
            Fault::VouchedRestart(id) => {
                only_if(!state.processes[id].has_bad_disk)?;
                self.restart(state, id, Standing::Vouched);
                if state.processes[id].partners.len() > 0 {
                    self.vouch(state, id, false)?;
                }
            }
            Fault::PlainVouch(id) => self.vouch_plainly(state, id)?,
            Fault::Vouch(id) => self.vouch(state, id, is_unseen)?,
            Fault::VouchForOnlyCopy(id) => {
                state.processes[id].partners = Set(0);
                self.vouch(state, id, is_unseen)?;
            }
            Fault::Resume(id, partners) => self.resume(state, id, partners, is_unseen)?,
            Fault::ResumeOnOldDisk(id, partners) | Fault::ResumeBeside(id, partners) => {
                let old = state.processes[id];
                let word = self.word_left_by(old, partners)?;
                let (id, new, defence) = match fault {
                    Fault::ResumeBeside(..) => (second, old, Defence::ResumeOnce),
                    _ => (id, from_the_start(old), Defence::ResumeChecksDisk),
                };
                state.processes[id] = Process { has_bad_disk: true, ..new };
                state.alive.insert(id);
                match self.has(defence) {
                    true => self.restart(state, id, Standing::Restarted),
                    false => self.start_with_word(state, id, word),
                }
            }
            Fault::Move(id, partners) => self.move_disk(state, id, second, partners)?,
            Fault::Restore(id) => self.restore(state, id)?,
            Fault::CopyFolder(id) => self.copy_folder(state, id, second)?,
            Fault::Snapshot(id, partners) => {
                let process = state.processes[id];
                state.running_snapshot = Some((process, self.word_left_by(process, partners)?));
            }
            Fault::Revert(id) => self.revert(state, id)?,
            Fault::RevertWithLeader(id) => self.revert_with_leader(state, id, is_unseen)?,
            Fault::Retire(id) => {
                let old = state.processes[id];
                let succeeds = |it: &Process| it.standing == Standing::Voter && it.seat == old.seat;
                let successors = state.all(|it| succeeds(it) && it.name > old.name);
                only_if(old.name == Some(Ballot(0)) && successors.len() > 0)?;
                self.restart(state, id, Standing::Restarted);
                state.alive.remove(id);
            }
            Fault::PowerCut => {
                for id in state.alive.members().filter(|&id| id != 0 || !is_unseen) {
                    self.restart(state, id, Standing::Restarted);
                }
            }
        }
        only_if(self.is_beyond_tolerance || self.is_within_tolerance(state))
    }

    pub(super) fn restart(&self, state: &mut State, id: usize, standing: Standing) {
        state.forget_word(id);
        let process = &mut state.processes[id];
        process.demote();
        if process.standing != Standing::Lost {
            process.standing = standing;
        }
        if !self.has(Defence::RosterIsOnDisk) {
            process.disk.roster = FIRST_ROSTER;
        }
        for term in &mut state.terms {
            term.withdraw(id);
            term.same_run.remove(id);
        }
        for other in &mut state.processes {
            other.sources.take_if(|sources| sources.has(id));
        }
        state.change.iter_mut().for_each(|change| change.heard.remove(id));
    }

    fn is_within_tolerance(&self, state: &State) -> bool {
        let is_new = |id| id == HEIR && self.new_seat().is_some();
        let others = |id| Set::of(state.alive.members().filter(move |&it| it != id && !is_new(it)));
        let is_bad = |&id: &usize| {
            let Process { seat, has_bad_disk, .. } = state.processes[id];
            !is_new(id) && (has_bad_disk || state.seats_of(others(id)).has(seat.into()))
        };
        let bad = state.seats_of(Set::of(state.alive.members().filter(is_bad)));
        !self.grid.is_write_quorum(|node| bad.has_node(node))
    }
}
