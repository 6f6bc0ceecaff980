//! Applies [addressed records](gridlog_protocol::wire::addressed) to the recipients that a lane runs.

use std::ops::Range;

use bytes::Bytes;
use gridlog_protocol::wire::addressed::{Addressed, Envelope, Opened};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{ClientId, NodeId, Position, StateMachine};

use super::Lane;
use super::logged_read::LoggedRead;
use crate::migration::pending::Record;
use crate::output::Sink;

impl<S: StateMachine> Lane<S> {
    /// `positions` are those that the batch has for its shards' records.
    ///
    /// Invariant: whether the record is applied depends only on what every shard has in common, so
    /// either all its recipients act on it or none does.
    pub(super) fn apply_addressed(
        &mut self,
        envelope: Envelope<'_>,
        positions: Range<u64>,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let Some(Opened { offset, epoch, record }) = envelope.open() else { return };
        let position = positions.start + u64::from(offset);
        if position + u64::from(record.width()) > positions.end {
            return;
        }
        if epoch != self.global.epoch() {
            return self.refuse_misaddressed(envelope, &record, responder, sink);
        }
        let (recipients, position) = (envelope.recipients(), Position(position));
        match record {
            Addressed::Transaction { participants, command } => {
                let transaction = (&participants, &command);
                self.apply_transaction(recipients, transaction, position, responder, sink);
            }
            Addressed::Vote { transaction, client, voter, turn, vote } if self.is_open(client) => {
                // A slice of the batch would keep all of it in memory. The recipients share one copy.
                let vote = Bytes::copy_from_slice(vote);
                let record =
                    |now| Record::Vote { now, transaction, voter, turn, vote: vote.clone() };
                self.apply_submitted(recipients, position, record, sink);
            }
            // A queued command takes effect at a vote, and must not once its session has ended.
            Addressed::Vote { transaction, .. } | Addressed::Abort { transaction } => {
                let record = |now| Record::Abort { now, transaction };
                self.apply_submitted(recipients, position, record, sink);
            }
            Addressed::Message { to, number, message } => {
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
            Addressed::Vote { .. } | Addressed::Abort { .. } | Addressed::Message { .. } => return,
        };
        if envelope.recipients().any(|id| partitions.first() == Some(&id) && self.runs(id)) {
            sink.refuse(responder, reply_to, Refusal::Again);
        }
    }
}
