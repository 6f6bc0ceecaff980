//! Applies [addressed records](gridlog_protocol::wire::addressed) to the recipients that a lane runs.

use std::borrow::Cow;
use std::iter::once;
use std::ops::Range;

use gridlog_protocol::wire::addressed::{Addressed, Envelope, Opened, PartlyPrivateVote};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{ClientId, NodeId, PartitionId, Position, StateMachine, codec};

use super::Lane;
use super::logged_read::LoggedRead;
use crate::index::AddressedRecord;
use crate::migration::pending::Record;
use crate::output::Sink;
use crate::transaction::votes::LoggedVotes;

impl<S: StateMachine> Lane<S> {
    /// `positions` are those that the batch has for its shards' records.
    ///
    /// Invariant: whether the record is applied depends only on what every shard has in common, so
    /// either all its recipients act on it or none does.
    pub(super) fn apply_addressed(
        &mut self,
        &(envelope, Opened { offset, epoch, ref record }): &AddressedRecord<'_>,
        positions: Range<u64>,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let position = positions.start + u64::from(offset);
        if position + u64::from(record.width()) > positions.end {
            return;
        }
        if epoch != self.global.epoch() {
            return self.refuse_misaddressed(envelope, record, responder, sink);
        }
        let (recipients, position) = (envelope.recipients(), Position(position));
        match *record {
            Addressed::Transaction { ref participants, ref command } => {
                let transaction = (participants, command);
                self.apply_transaction(recipients, transaction, position, responder, sink);
            }
            Addressed::Vote { transaction, client, voter, turn, vote } => {
                let votes = &LoggedVotes::one(voter, turn, vote);
                self.apply_votes(recipients, position, (transaction, client), votes, sink);
            }
            Addressed::FirstVotes { transaction, client, votes } => {
                let votes = &LoggedVotes::first(votes);
                self.apply_votes(recipients, position, (transaction, client), votes, sink);
            }
            Addressed::PartlyPrivateVote(vote) => {
                let PartlyPrivateVote { transaction, client, voter, turn, reader, .. } = vote;
                if self.runs(reader) && recipients.clone().any(|id| id == reader) {
                    let whole =
                        &LoggedVotes::one(voter, turn, &[vote.public, vote.private].concat());
                    self.apply_votes(once(reader), position, (transaction, client), whole, sink);
                }
                let public =
                    &LoggedVotes::one(voter, turn, vote.public).without(vote.private_bytes);
                let others = recipients.filter(|&id| id != reader);
                self.apply_votes(others, position, (transaction, client), public, sink);
            }
            Addressed::Abort { transaction } => {
                self.global.on_abort(transaction);
                let record = |now| Record::Abort { now, transaction };
                self.apply_submitted(recipients, position, record, sink);
            }
            Addressed::Message { ref to, number, message } => {
                let record = |now| Record::Message { now, to: to.clone(), number, message };
                self.apply_submitted(recipients, position, record, sink);
            }
            Addressed::Read { ref partitions, principal, reply_to, query } => {
                if sink.speaks_for(responder) {
                    let read = LoggedRead { partitions, principal, reply_to, query };
                    self.answer_logged_read(&read, position, sink);
                }
            }
        }
    }

    /// Applies a message that every shard has been sent, and that therefore holds in any epoch.
    pub(super) fn apply_wide_message(
        &mut self,
        record: &[u8],
        position: Position,
        sink: &mut Sink<'_>,
    ) {
        if let Ok(Addressed::Message { to, number, message }) = codec::decode(record) {
            let record = |now| Record::Message { now, to: to.clone(), number, message };
            self.apply_submitted(to.iter().copied(), position, record, sink);
        }
    }

    /// Answers a logged read once the generation has no position left. No partition changes any more,
    /// but log time goes on, so the slot tells the parts of one answer from those of a repeat.
    pub(super) fn answer_without_position(
        &mut self,
        &(envelope, Opened { epoch, ref record, .. }): &AddressedRecord<'_>,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let Addressed::Read { ref partitions, principal, reply_to, query } = *record else {
            return;
        };
        if epoch != self.global.epoch() || self.global.positions_left() > 0 {
            self.refuse_misaddressed(envelope, record, responder, sink);
        } else if sink.speaks_for(responder) {
            let at = Position(self.global.last_position().0 + self.global.slot().0);
            self.answer_logged_read(
                &LoggedRead { partitions, principal, reply_to, query },
                at,
                sink,
            );
        }
    }

    /// A queued command takes effect at a vote, and must not once its session has ended, or the one
    /// that it acts for, or if it would add too much for now. Nor does it outlast its format, so no
    /// state machine ever judges one format's votes by another's rules.
    fn apply_votes(
        &mut self,
        recipients: impl Iterator<Item = PartitionId>,
        position: Position,
        (transaction, client): (Position, ClientId),
        votes: &LoggedVotes,
        sink: &mut Sink<'_>,
    ) {
        let caller = self.votes_on_behalf.get(&transaction);
        let are_open = self.is_open(client) && caller.is_none_or(|&it| self.is_open(it));
        let is_outdated = self.global.is_of_earlier_format(transaction);
        if are_open && !is_outdated && !self.held_back_votes.contains(&transaction) {
            let record = |now| Record::Vote { now, transaction, votes: Cow::Borrowed(votes) };
            self.apply_submitted(recipients, position, record, sink);
        } else {
            let record = |now| Record::Abort { now, transaction };
            self.apply_submitted(recipients, position, record, sink);
            // Not every lane sees this record, so the ledger needs an abort of its own.
            if let Some(abort) = self.global.footprints().and_then(|it| it.release(transaction)) {
                sink.submit(|| abort);
            }
        }
    }

    fn is_open(&self, session: ClientId) -> bool {
        self.global.sessions.end_ms(session, self.global.log_ms()).is_some()
    }

    /// Tells the client, if the record has one, to send its request again. Only the lane with the
    /// first partition does so. Replicas repeat their own records without being told.
    fn refuse_misaddressed(
        &self,
        envelope: Envelope<'_>,
        record: &Addressed<'_>,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let (partitions, reply_to) = match record {
            Addressed::Transaction { participants, command } => (participants, command.reply_to),
            Addressed::Read { partitions, reply_to, .. } => (partitions, *reply_to),
            Addressed::Vote { .. }
            | Addressed::FirstVotes { .. }
            | Addressed::PartlyPrivateVote(_)
            | Addressed::Abort { .. }
            | Addressed::Message { .. } => return,
        };
        if envelope.recipients().any(|id| partitions.first() == Some(&id) && self.runs(id)) {
            sink.refuse(responder, reply_to, Refusal::Again);
        }
    }
}
