//! The chain's part in a transaction that follows a [`Plan`].

use gridlog_machine::{Actions, Tally, Transaction, Voting};
use gridlog_protocol::{Moment, PartitionId, Position, codec};
use serde::{Deserialize, Serialize};

use super::plan::{Plan, Quirk};
use super::{Chain, Event, decode, witness};

/// Tells the chain's own messages from the namespace's.
pub const MESSAGE_PREFIX: &[u8] = b"\xffchain";

/// Where a transaction that has been asked to vote here is with its wait for a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiting {
    No,
    ForMessage { sent_at: Position },
    Woken,
}

impl Chain {
    /// A vote is the version of the keys that the transaction has locked.
    pub(super) fn vote_by_plan(
        &mut self,
        plan: &Plan,
        at: Moment,
        transaction: &Transaction<'_>,
        actions: &mut Actions,
    ) -> Voting {
        let (own, position) = (self.index_in(transaction), transaction.position);
        let turn = (transaction.votes.len() + 1).saturating_sub(transaction.participants.len());
        let turn = if transaction.votes.is_empty() { 0 } else { turn };
        match plan.quirk_of(own) {
            Some(Quirk::MayAbort) if plan.fails(own, turn, position) => return Voting::Abort,
            Some(Quirk::MayStall) if plan.fails(own, turn, position) => return Voting::Wait,
            Some(Quirk::WaitsForMessage) => {
                let waiting = Waiting::ForMessage { sent_at: at.commit };
                if self.open.insert(position, Waiting::No) != Some(Waiting::Woken) {
                    self.open.insert(position, waiting);
                    self.send(at, transaction, actions);
                    return Voting::Wait;
                }
            }
            _ => {}
        }
        Voting::Cast(codec::encode(&self.version_of(plan)))
    }

    pub(super) fn tally_by_plan(plan: &Plan, transaction: &Transaction<'_>) -> Tally {
        let turn = transaction.votes.len() - transaction.participants.len();
        let next = plan.later_voters.get(turn);
        next.map_or(Tally::Commit, |&voter| Tally::Ask(transaction.participants[voter]))
    }

    /// Returns whether the votes are those that the plan asks for, and whether the locked keys are
    /// still as they were when this partition first voted.
    pub(super) fn commit_by_plan(
        &mut self,
        plan: &Plan,
        at: Moment,
        transaction: &Transaction<'_>,
        actions: &mut Actions,
    ) -> bool {
        let Transaction { participants, votes, .. } = *transaction;
        let later = plan.later_voters.iter().map(|&voter| &participants[voter]);
        let is_complete = votes.iter().map(|it| &it.voter).eq(participants.iter().chain(later))
            && votes.iter().map(|it| it.position).max() == Some(at.commit);
        let mut own = votes.iter().filter(|vote| vote.voter == self.partition);
        let is_unchanged = own.all(|vote| decode::<u64>(&vote.bytes) == self.version_of(plan));
        self.change_keys(plan);
        if plan.quirk_of(self.index_in(transaction)) == Some(Quirk::SendsMessage) {
            self.send(at, transaction, actions);
        }
        is_complete && is_unchanged
    }

    pub(super) fn on_own_message(
        &mut self,
        at: Moment,
        to: &[PartitionId],
        message: &[u8],
        actions: &mut Actions,
    ) {
        let (transaction, sent_at) = decode::<(Position, Position)>(message);
        self.messages += 1;
        let (partition, message) = (self.partition, (to[0], transaction, sent_at));
        witness(Event::Received { partition, message, at: at.commit, to: to.to_vec() });
        if to[0] == partition
            && self.open.get(&transaction) == Some(&Waiting::ForMessage { sent_at })
        {
            self.open.insert(transaction, Waiting::Woken);
            actions.wake(transaction);
        }
    }

    pub(super) fn change_keys(&mut self, plan: &Plan) {
        plan.keys.clone().for_each(|key| self.versions[usize::from(key)] += 1);
    }

    fn version_of(&self, plan: &Plan) -> u64 {
        plan.keys.clone().map(|key| self.versions[usize::from(key)]).sum()
    }

    fn send(&self, at: Moment, transaction: &Transaction<'_>, actions: &mut Actions) {
        let mut message = MESSAGE_PREFIX.to_vec();
        codec::append(&(transaction.position, at.commit), &mut message);
        actions.send(transaction.participants, message);
        witness(Event::Sent((self.partition, transaction.position, at.commit)));
    }

    fn index_in(&self, transaction: &Transaction<'_>) -> usize {
        let own = transaction.participants.iter().position(|&it| it == self.partition);
        own.expect("only participants are asked")
    }
}
