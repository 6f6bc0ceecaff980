//! A change of membership that gives the last seat to another acceptor, or changes the number of rows.

use gridlog_protocol::grid::Standing;

use super::state::{Change, HEIR, Process, State};
use super::{Defence, Scenario};
use crate::state::{Ballot, Set, only_if};

impl Scenario {
    /// The entry is chosen in one step, either after the slot or before any vote for it. Each heir has
    /// the chosen vote, since its copying begins with a read. In a grid of another shape, any one
    /// process of each kept seat is an heir, even one that has been replaced.
    pub(super) fn change(&self, state: &mut State, ballot: Ballot, heard: Set) -> Option<()> {
        let opening = self.opening?;
        let voters = state.seats_of(state.all(|it| self.may_vote(it, ballot)));
        only_if(self.grid.is_write_quorum(|node| voters.has_node(node)))?;
        only_if(state.seats_of(heard).len() == heard.len())?;
        only_if(match state.chosen {
            Some(chosen) => chosen.ballot <= ballot,
            None => state.processes.iter().all(|it| it.disk.vote.is_none()),
        })?;
        let mut roster = state[ballot].roster;
        state
            .seats_of(heard)
            .members()
            .chain(self.new_seat())
            .for_each(|seat| roster[seat] = opening);
        state.change = Some(Change { roster, heard, precedes_slot: state.chosen.is_none() });

        if self.reshaped.is_some() {
            only_if(state.seats_of(heard) == self.kept_seats())?;
            for id in heard.members().filter(|_| self.has(Defence::Inheritance)) {
                state.take_vote(id, state.chosen);
            }
        }
        let Some(seat) = self.new_seat() else { return Some(()) };
        let mut heir = Process::first_in(seat);
        (heir.name, heir.enrolled) = (Some(opening), Some(opening));
        (heir.disk.is_in_later_epoch, heir.disk.vote) = (true, state.chosen);
        heir.disk.voter_name = opening;
        state.processes[HEIR] = heir;
        state.alive.insert(HEIR)
    }

    pub(super) fn learn_change(&self, state: &mut State, id: usize) -> Option<()> {
        let (Change { roster, heard, .. }, process) = (state.change?, &mut state.processes[id]);
        only_if(!process.disk.is_in_later_epoch && self.kept_seats().has(process.seat.into()))?;
        let is_heir = heard.has(id) && self.reshaped.is_some();
        if is_heir {
            (process.standing, process.vouch) = (Standing::Voter, None);
            (process.has_bad_disk, process.disk.voter_name) = (false, self.opening?);
        }
        if heard.has(id) && process.standing == Standing::Voter {
            process.name = self.opening;
        }
        let is_newer = process.name > Some(roster[usize::from(process.seat)]);
        if process.is_listed_by(&roster) || is_newer && !self.has(Defence::ChangeListsExactName) {
            process.enrolled = self.opening;
        } else {
            process.demote();
        }
        (process.disk.is_in_later_epoch, process.sources) = (true, None);
        process.partners = Set(0);
        let has_partners = process.vouch.is_some_and(|it| it.partners.len() > 0);
        if has_partners && self.has(Defence::PartnersEndWithEpoch) {
            process.standing = Standing::Restarted;
            state.forget_word(id);
        }
        if is_heir {
            state.forget_word(id);
        }
        state.terms.iter_mut().for_each(|term| term.withdraw(id));
        Some(())
    }
}
