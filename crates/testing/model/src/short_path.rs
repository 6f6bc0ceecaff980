//! The short path: acceptors join a payload to the slot that the leader assigns it, and replicas
//! count the votes themselves.
//!
//! A payload is sent before its slot is asked for, so in a model with no network it is on offer to
//! everyone from the start. What is new is an assignment that waits at an acceptor for its payload,
//! and a replica that decides from whichever votes it happens to have heard. A relay can only lose,
//! delay or repeat those votes, which that already covers.

use gridlog_protocol::grid::Standing;

use crate::state::{Acceptor, Ballot, Epoch, Set, Slot, Stage, State, Value, only_if};
use crate::{Defence, Promise, Scenario};

impl Scenario {
    /// The leader's assignment reaches an acceptor that does not have the payload yet.
    pub(crate) fn assign(
        &self,
        state: &mut State,
        ballot: Ballot,
        slot: Slot,
        id: Acceptor,
    ) -> Option<()> {
        only_if(state[ballot].stage == Stage::Leading && self.may_give_out(state, ballot, slot))?;
        only_if(self.hears(state, ballot, id) && !state[ballot].voted[slot].has(id))?;
        // One that fails now would fail again at the vote, so it need not be kept.
        only_if(state.acceptors[id].disk.promised <= Some(ballot))?;
        let value = *state[ballot].proposed[slot].get_or_insert(Value::Batch(ballot));
        only_if(value == Value::Batch(ballot))?;
        state[ballot].assigned[slot].insert(id)
    }

    /// The acceptor has both halves, and votes for `payload`.
    pub(crate) fn join(
        &self,
        state: &mut State,
        (ballot, slot): (Ballot, Slot),
        id: Acceptor,
        payload: Value,
    ) -> Option<()> {
        let acceptor = state.acceptors[id];
        only_if(state[ballot].assigned[slot].has(id) && acceptor.standing == Standing::Voter)?;
        only_if(payload == Value::Batch(ballot) || !self.has(Defence::NameHasOneContent))?;
        only_if(acceptor.disk.promised <= Some(ballot) || !self.has(Defence::FencingAtTheVote))?;
        only_if(self.hears(state, ballot, id))?;
        state[ballot].assigned[slot].remove(id);
        self.cast(state, (ballot, slot), id, payload)
    }

    /// A replica that is in `epoch` takes the payload that `ballot` assigned to `slot` for chosen.
    /// It may have heard any of the votes so far, so this needs no state of its own.
    pub(crate) fn learn(
        &self,
        state: &mut State,
        epoch: Epoch,
        ballot: Ballot,
        slot: Slot,
    ) -> Option<()> {
        state.start(epoch)?;
        only_if(epoch == self.epoch_of(ballot) || !self.has(Defence::ReplicaCountsOneEpoch))?;
        only_if(self.announced(state, ballot, slot).len() > 0)?;
        let counted = self
            .all_ballots()
            .filter(|&other| other == ballot || !self.has(Defence::ReplicaCountsOneBallot));
        let mut heard = Set(counted.fold(0, |all, it| all | self.announced(state, it, slot).0));
        if !self.has(Defence::RelayKeepsOrigin) {
            // The relay shares its node with the first acceptor, and a vote has also come directly.
            heard.insert(0);
        }
        let grid = self.grid_of(epoch);
        only_if(match self.has(Defence::ReplicaCountsOneColumn) {
            true => grid.is_write_quorum(|node| heard.has_node(node)),
            false => heard.len() >= grid.write_quorum,
        })?;

        let chosen = state.chosen[usize::from(self.epoch_of(ballot))][slot];
        state.has_learned = true;
        if chosen != Some(Value::Batch(ballot)) {
            state.broken = Some(Promise::ReplicasLearnWhatIsChosen);
        }
        Some(())
    }

    /// The acceptors that have told the replicas of a vote. A recovered value has no assignment, so
    /// votes for it go only to its proxy.
    fn announced(&self, state: &State, ballot: Ballot, slot: Slot) -> Set {
        let term = &state[ballot];
        match term.proposed[slot] == Some(Value::Batch(ballot)) {
            true if self.has(Defence::AnnounceAfterSync) => term.voted[slot],
            true => Set(term.voted[slot].0 | term.assigned[slot].0),
            false => Set::default(),
        }
    }
}
