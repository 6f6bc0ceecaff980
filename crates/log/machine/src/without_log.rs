//! Runs a transaction on partitions that are all in one place, for tests and tools.

use std::collections::BTreeMap;

use crate::{
    Actions, Growth, MAX_LATER_VOTES, Moment, PartitionId, StateMachine, Tally, Transaction, Vote,
    Voting,
};

/// Takes a transaction from its votes to its commit, all at the moment `at`. Partitions that are
/// missing start empty. Messages are not delivered, so a transaction that waits is aborted.
///
/// Returns the result, or `None` if it aborted. Panics if the participants' results differ.
pub fn transact_without_log<S: StateMachine>(
    partitions: &mut BTreeMap<PartitionId, S>,
    at: Moment,
    participants: &[PartitionId],
    command: &[u8],
) -> Option<Vec<u8>> {
    transact_with_growth(partitions, at, participants, command, |_| at.growth)
}

/// The same, where each participant votes with the `growth` of its own shard.
pub fn transact_with_growth<S: StateMachine>(
    partitions: &mut BTreeMap<PartitionId, S>,
    at: Moment,
    participants: &[PartitionId],
    command: &[u8],
    growth: impl Fn(PartitionId) -> Growth,
) -> Option<Vec<u8>> {
    let start = Transaction::begin(at.position, command, participants);
    let (mut votes, actions) = (Vec::new(), &mut Actions::default());
    let (mut voter, mut asked) = (participants[0], 0);
    while votes.len() < participants.len() + MAX_LATER_VOTES {
        let so_far = if votes.len() < participants.len() { &[] } else { &votes[..] };
        let machine = partitions.entry(voter).or_insert_with(|| S::new(voter));
        let at = Moment { growth: growth(voter), ..at };
        asked += 1;
        match (S::PARTS.transactions.vote)(
            machine,
            at,
            &Transaction { votes: so_far, ..start },
            actions,
        ) {
            Voting::Cast(bytes) => {
                votes.push(Vote { voter, position: at.commit, bytes: bytes.into() })
            }
            Voting::Answer(result) if participants.len() == 1 => return Some(result),
            _ => break,
        }
        let transaction = Transaction { votes: &votes, ..start };
        voter = match participants.get(votes.len()).map_or_else(
            || (S::PARTS.transactions.tally)(at, &transaction),
            |&next| Tally::Ask(next),
        ) {
            Tally::Ask(next) => next,
            Tally::Commit => return Some(commit(partitions, at, &transaction)),
        };
    }
    for id in participants.iter().take(asked) {
        let machine = partitions.get_mut(id).expect("it has voted");
        (S::PARTS.transactions.abort)(machine, &start, actions);
    }
    None
}

fn commit<S: StateMachine>(
    partitions: &mut BTreeMap<PartitionId, S>,
    at: Moment,
    transaction: &Transaction<'_>,
) -> Vec<u8> {
    let mut results = transaction.participants.iter().map(|id| {
        let (machine, mut result) = (partitions.get_mut(id).expect("it has voted"), Vec::new());
        (S::PARTS.transactions.commit)(
            machine,
            at,
            transaction,
            &mut result,
            &mut Actions::default(),
        );
        result
    });
    let first = results.next().expect("a transaction has a participant");
    results.for_each(|other| assert_eq!(other, first, "the participants disagree"));
    first
}
