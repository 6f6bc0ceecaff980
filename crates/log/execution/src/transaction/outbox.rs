//! The records that partitions want logged: votes, aborts and messages.
//!
//! A submission can be lost, so a partition remembers each until the log delivers it. A vote is
//! remembered with its [`Queued`](super::queued::Queued) command, and the rest in the [`Outbox`].

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridlog_machine::checked::{Checked, CheckedMap};
use gridlog_machine::{MAX_PARTICIPANTS, MAX_VOTE_BYTES, Message, Participants, Payload};
use gridlog_protocol::wire::addressed::{Addressed, FirstVote, PartlyPrivateVote};
use gridlog_protocol::wire::builder::{BatchBuilder, MAX_COPIES_BYTES};
use gridlog_protocol::wire::value::{Batch, Broadcast, VoteGrowth};
use gridlog_protocol::{
    ClientId, Epoch, LogFormat, Membership, NodeId, PartitionId, Placement, Position, Principal,
    Slot, alteration, codec,
};
use serde::{Deserialize, Serialize};

use super::votes::FEW_PARTICIPANTS;
use crate::output::MESSAGE_BYTES;

/// A partition remembers aborts of at most this total size. One that is forgotten is still submitted
/// once. If it is then lost, the transaction's other participants wait for their timeout.
const MAX_REMEMBERED_ABORT_BYTES: u64 = 1 << 20;
/// About what a [`Submission`] takes in a map, apart from its recipients and payload.
const SUBMISSION_BYTES: usize = 160;
/// A vote is combined with others if it is no larger than this,
const MOST_COMBINED_VOTE_BYTES: usize = 256;
/// in records of about this size at most. Each shard gets a copy, and all must fit in a batch.
const MOST_COMBINED_BYTES: usize = 6 << 10;

/// A record that a replica should put in the log. It is addressed to shards only when it is sent,
/// since the placement may change before that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// For a message, the sender comes first.
    recipients: Participants,
    body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Body {
    Vote {
        transaction: Position,
        client: ClientId,
        /// The session that the command acts for, if any.
        caller: Option<ClientId>,
        voter: u16,
        turn: u8,
        vote: Bytes,
        charge: Option<VoteCharge>,
        /// With the account that grows, and the log time at which the vote was cast.
        payload: Option<(Payload, PartitionId, u64)>,
        /// The command's [`late_width`](gridlog_machine::Moment::late_width).
        late_width: u32,
    },
    Abort {
        transaction: Position,
    },
    Message {
        number: u64,
        message: Bytes,
    },
    FirstVotes {
        transaction: Position,
        client: ClientId,
        caller: Option<ClientId>,
        votes: Vec<u8>,
        late_width: u32,
    },
}

/// Who pays for a large vote, and its size together with the
/// [work](gridlog_machine::parts::Costs::extra_work) that it stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteCharge {
    pub tenant: Principal,
    pub bytes: usize,
}

/// A partition's messages and aborts that have yet to appear in the log, each with the slot during
/// which it was made.
///
/// Invariant: `abort_bytes` is the size of `aborts`, and no message's number is ever used again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    messages: CheckedMap<u64, (Slot, Submission)>,
    next_number: Checked<u64>,
    /// For the transactions that this partition has refused, and has no other trace of.
    aborts: CheckedMap<Position, (Slot, Submission)>,
    abort_bytes: Checked<u64>,
}

impl Submission {
    pub(super) fn vote(
        participants: &Participants,
        (transaction, client, caller): (Position, ClientId, Option<ClientId>),
        voter: u16,
        turn: u8,
        vote: &Bytes,
        charge: Option<VoteCharge>,
        late_width: u32,
    ) -> Submission {
        let vote = vote.clone();
        let body = Body::Vote {
            transaction,
            client,
            caller,
            voter,
            turn,
            vote,
            charge,
            payload: None,
            late_width,
        };
        Submission { recipients: participants.clone(), body }
    }

    pub(super) fn with_payload(
        mut self,
        described: Payload,
        account: impl FnOnce() -> PartitionId,
        cast_ms: u64,
    ) -> Submission {
        if let Body::Vote { payload, .. } = &mut self.body {
            *payload = (described != Payload::default()).then(|| (described, account(), cast_ms));
        }
        self
    }

    /// The one reader of a vote's end, the rest of the vote, and that end.
    fn private_part(&self) -> Option<(PartitionId, &[u8], &[u8])> {
        let Body::Vote { vote, payload: Some((payload, ..)), .. } = &self.body else { return None };
        let (reader, start) = payload.private?;
        vote.split_at_checked(start).map(|(public, private)| (reader, public, private))
    }

    pub(super) fn abort(participants: &Participants, transaction: Position) -> Submission {
        Submission { recipients: participants.clone(), body: Body::Abort { transaction } }
    }

    pub fn recipients(&self) -> &[PartitionId] {
        &self.recipients
    }

    /// The charge for a vote that costs more than a batcher has charged for.
    pub fn large_vote(&self) -> Option<VoteCharge> {
        match &self.body {
            Body::Vote { charge, .. } => *charge,
            Body::FirstVotes { .. } | Body::Abort { .. } | Body::Message { .. } => None,
        }
    }

    /// The transaction that it votes in. `None` for an abort or a message.
    pub fn transaction(&self) -> Option<Position> {
        match self.body {
            Body::Vote { transaction, .. } | Body::FirstVotes { transaction, .. } => {
                Some(transaction)
            }
            Body::Abort { .. } | Body::Message { .. } => None,
        }
    }

    pub fn is_abort(&self) -> bool {
        matches!(self.body, Body::Abort { .. })
    }

    pub fn record(&self) -> Addressed<'_> {
        match self.body {
            Body::Vote { transaction, client, voter, turn, ref vote, .. } => {
                let Some((reader, public, private)) = self.private_part() else {
                    return Addressed::Vote { transaction, client, voter, turn, vote };
                };
                Addressed::PartlyPrivateVote(PartlyPrivateVote {
                    transaction,
                    client,
                    voter,
                    turn,
                    public,
                    reader,
                    private_bytes: private.len() as u32,
                    private,
                })
            }
            Body::FirstVotes { transaction, client, ref votes, .. } => {
                Addressed::FirstVotes { transaction, client, votes }
            }
            Body::Abort { transaction } => Addressed::Abort { transaction },
            Body::Message { number, ref message } => {
                Addressed::Message { to: self.recipients.clone(), number, message }
            }
        }
    }

    /// Adds the record to a batch, with the notices of a vote's growth and of its caller's session.
    /// `placement` must be that of `epoch`.
    pub fn push_into(&self, batch: &mut BatchBuilder, placement: &Placement, epoch: Epoch) {
        if let Body::Vote { transaction, voter, turn, payload: Some(payload), .. } = self.body {
            let (Payload { growth_bytes: bytes, .. }, account, cast_ms) = payload;
            let growth = VoteGrowth { transaction, account, bytes, voter, turn, cast_ms };
            batch.push_broadcast(&Broadcast::Growth(growth));
        }
        if let Body::Vote { transaction, caller: Some(session), .. }
        | Body::FirstVotes { transaction, caller: Some(session), .. } = self.body
        {
            batch.push_broadcast(&Broadcast::OnBehalf { transaction, session });
        }
        if let Body::Vote { late_width, .. } | Body::FirstVotes { late_width, .. } = self.body {
            batch.skip_positions(late_width);
        }
        batch.push_addressed(&self.recipients, &self.record(), placement, epoch);
    }

    /// Roughly how much memory it takes.
    pub fn size_bytes(&self) -> u64 {
        let payload = match &self.body {
            Body::Vote { vote: bytes, .. } | Body::Message { message: bytes, .. } => bytes.len(),
            Body::FirstVotes { votes, .. } => votes.len(),
            Body::Abort { .. } => 0,
        };
        (SUBMISSION_BYTES + size_of_val(self.recipients()) + payload) as u64
    }

    /// Puts a wide transaction's small first votes in one record, and keeps just one of its aborts.
    /// Every participant gets each record, so one for each voter would cost the square of their number.
    pub fn combine(submissions: impl IntoIterator<Item = Submission>) -> Vec<Submission> {
        let (mut records, mut aborted) = (Vec::<Submission>::new(), BTreeSet::new());
        // For each transaction, the index of the record that takes its next vote.
        let mut filling = BTreeMap::new();
        for Submission { recipients, body } in submissions {
            let is_wide = recipients.len() > FEW_PARTICIPANTS;
            match body {
                Body::Vote {
                    transaction,
                    client,
                    caller,
                    voter,
                    turn: 0,
                    vote,
                    payload: None,
                    late_width,
                    ..
                } if is_wide && vote.len() <= MOST_COMBINED_VOTE_BYTES => {
                    let index = *filling.entry(transaction).or_insert_with(|| {
                        let body = Body::FirstVotes {
                            transaction,
                            client,
                            caller,
                            votes: Vec::new(),
                            late_width,
                        };
                        records.push(Submission { recipients, body });
                        records.len() - 1
                    });
                    let Body::FirstVotes { votes, .. } = &mut records[index].body else {
                        unreachable!("it was made to take votes")
                    };
                    codec::append(&FirstVote { voter, vote: &vote }, votes);
                    if votes.len() >= MOST_COMBINED_BYTES {
                        filling.remove(&transaction);
                    }
                }
                Body::Abort { transaction } if is_wide && !aborted.insert(transaction) => {}
                body => records.push(Submission { recipients, body }),
            }
        }
        records
    }

    /// Packs records into batches of bounded size.
    pub fn into_batches(
        submissions: impl IntoIterator<Item = Submission>,
        &Membership { ref placement, epoch, format, .. }: &Membership,
        sender: NodeId,
    ) -> Vec<Batch> {
        let (mut builder, mut batches) = (BatchBuilder::default(), Vec::new());
        builder.follow(format);
        for submission in Submission::combine(submissions) {
            if format >= LogFormat::V7 || submission.fits_in_a_batch(placement) {
                submission.push_into(&mut builder, placement, epoch);
            } else if matches!(submission.body, Body::Message { .. }) && format >= LogFormat::V5 {
                builder.push_broadcast(&Broadcast::Message(&codec::encode(&submission.record())));
            }
            if builder.size_bytes() >= MESSAGE_BYTES {
                batches.push(builder.seal(|_| sender));
            }
        }
        batches.extend((!builder.is_empty()).then(|| builder.seal(|_| sender)));
        batches
    }

    /// Before format 7 each shard gets a copy, so a large vote for very many shards may be more than a link can
    /// carry, unless most of it is private. It is left out, and its transaction times out. Such a
    /// message is broadcast instead. Before format 5, it waits in its outbox.
    fn fits_in_a_batch(&self, placement: &Placement) -> bool {
        let shards = || self.recipients.iter().flat_map(|&it| placement.shards_seeing(it));
        let private = self.private_part().map_or(0, |(_, _, private)| private.len());
        let public = self.size_bytes() as usize - private;
        let fits = |copies: usize| copies * public + 2 * private <= MAX_COPIES_BYTES;
        fits(2 * self.recipients.len()) || fits(shards().collect::<BTreeSet<_>>().len())
    }
}

impl Outbox {
    pub fn numbering_from(next_number: u64) -> Outbox {
        Outbox { next_number: Checked::new(next_number), ..Outbox::default() }
    }

    pub fn next_number(&self) -> u64 {
        *self.next_number.checked()
    }

    /// Numbers a message and remembers it. Returns the record to submit.
    ///
    /// One that the log cannot carry is dropped, since a panic would stop every replica for good.
    pub fn add_message(
        &mut self,
        from: PartitionId,
        message: Message,
        slot: Slot,
    ) -> Option<Submission> {
        let recipients = Participants::distinct([from].into_iter().chain(message.to));
        let fits = recipients.len() <= MAX_PARTICIPANTS && message.bytes.len() <= MAX_VOTE_BYTES;
        debug_assert!(fits, "a message is too large, or has too many recipients");
        if !fits {
            return None;
        }
        let number = *self.next_number;
        self.next_number.set(number.wrapping_add(1));
        let body = Body::Message { number, message: message.bytes };
        let submission = Submission { recipients, body };
        self.messages.insert(number, (slot, submission.clone()));
        Some(submission)
    }

    pub fn confirm_message(&mut self, number: u64) {
        self.messages.remove(&number);
    }

    pub fn add_abort(&mut self, transaction: Position, abort: &Submission, slot: Slot) {
        if *self.abort_bytes < MAX_REMEMBERED_ABORT_BYTES {
            *self.abort_bytes.edit() += abort.size_bytes();
            self.aborts.insert(transaction, (slot, abort.clone()));
        }
    }

    /// Any participant's abort will do.
    pub fn confirm_abort(&mut self, transaction: Position) {
        if let Some((_, abort)) = self.aborts.remove(&transaction) {
            self.abort_bytes.set(self.abort_bytes.saturating_sub(abort.size_bytes()));
        }
    }

    pub fn forget_aborts(&mut self) {
        self.aborts.clear();
        self.abort_bytes.set(0);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.aborts.is_empty()
    }

    /// The records to submit again. It [reports](alteration) if one has been altered, since every replica
    /// would run that.
    pub fn checked(&self) -> impl Iterator<Item = &(Slot, Submission)> {
        if !(self.messages.is_intact() && self.aborts.is_intact()) {
            alteration::report("an unconfirmed record does not match its checksum");
        }
        self.iter()
    }

    fn iter(&self) -> impl Iterator<Item = &(Slot, Submission)> {
        self.aborts.values().chain(self.messages.values())
    }

    pub fn size_bytes(&self) -> u64 {
        self.iter().map(|(_, submission)| submission.size_bytes()).sum()
    }

    pub fn is_intact(&self) -> bool {
        let Outbox { messages, next_number, aborts, abort_bytes } = self;
        messages.is_intact()
            && next_number.is_intact()
            && aborts.is_intact()
            && abort_bytes.is_intact()
    }

    #[cfg(test)]
    pub fn spoil(&mut self) {
        *self.next_number.spoil() ^= 4;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_altered_record_is_not_submitted_again_without_a_report() {
        let (mut outbox, to) = (Outbox::default(), [PartitionId(1)].into());
        outbox.add_abort(Position(4), &Submission::abort(&to, Position(4)), Slot(1));
        assert_eq!((outbox.checked().count(), alteration::take()), (1, None));
        outbox.aborts.spoil().insert(Position(4), (Slot(1), Submission::abort(&to, Position(5))));
        assert!(outbox.checked().count() == 1 && alteration::take().is_some());
    }
}
