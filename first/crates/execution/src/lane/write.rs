//! A batch's records, taken to the sessions and the partitions.

use gridlog_protocol::frontend::{Refusal, Response};
use gridlog_protocol::value::{Batch, Command, Common, Placed, ReplyTo};
use gridlog_protocol::{
    ClientId, NodeId, PartitionId, Position, Principal, Side, StateMachine, codec,
};

use super::Lane;
use crate::held::{Arrival, Span};
use crate::output::Sink;
use crate::partition::Partition;

const SIDES: [Side; 2] = [Side::First, Side::Second];

impl<S: StateMachine> Lane<S> {
    /// A record that would take positions beyond its batch's is passed over, so that no two
    /// commands share one.
    pub(super) fn apply_batch(&mut self, batch: &Batch, sink: &mut Sink<'_>) {
        let start = self.common.take_positions(batch.width).0;
        let end = start + u64::from(batch.width);
        let common_end = end.min(start + u64::from(batch.common_width));

        let mut next = start;
        for record in codec::decode_each::<Common>(&batch.common).map_while(Result::ok) {
            let after = next + u64::from(record.width());
            if after <= common_end {
                self.apply_common(record, Position(next), sink);
                next = after;
            }
        }

        let shard = self.config.shard;
        for slice in batch.slices.iter().filter(|slice| slice.shard == shard) {
            self.for_each_own(
                &slice.commands,
                |placed: &Placed| (placed.partition, placed.command.bytes),
                |lane, placed| {
                    let position = common_end + u64::from(placed.offset);
                    if position + u64::from(placed.command.width) <= end {
                        lane.apply_placed(placed, Position(position), slice.responder, sink);
                    }
                },
            );
        }
    }

    fn apply_common(&mut self, record: Common<'_>, position: Position, sink: &mut Sink<'_>) {
        match record {
            Common::OpenSession { reply_to, responder, principal } => {
                self.open_session(ClientId(position.0), principal, responder, reply_to, sink);
            }
            Common::Renew { principal, client, floor } => {
                let (now_ms, until_ms) = (self.common.log_ms(), self.session_until_ms());
                self.common.sessions.renew(client, principal, floor, now_ms, until_ms);
            }
            Common::Spanning { partitions, responder, command } => {
                self.apply_spanning(partitions, &command, position, responder, sink);
            }
            Common::Half { partitions, position, side, statement } => {
                self.apply_half(partitions, position, side, statement, sink);
            }
            Common::Room { shard, may_grow } => self.common.set_room(shard, may_grow),
        }
    }

    fn open_session(
        &mut self,
        client: ClientId,
        principal: Principal,
        responder: NodeId,
        reply_to: ReplyTo,
        sink: &mut Sink<'_>,
    ) {
        let (tag, until_ms) = (reply_to.tag, self.session_until_ms());
        let response = if self.common.sessions.open(client, principal, until_ms) {
            Response::SessionOpened { tag, client }
        } else {
            Response::Refused { tag, why: Refusal::Again }
        };
        if self.config.index == 0 && sink.speaks_for(responder) {
            sink.out.respond(reply_to, &response);
        }
    }

    #[inline]
    fn apply_placed(
        &mut self,
        placed: &Placed<'_>,
        position: Position,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let Placed { partition, command, .. } = placed;
        if !self.common.holds(self.config.shard, *partition) {
            return sink.refuse(responder, command.reply_to, Refusal::Again);
        }
        match self.judge(command, position, responder) {
            Err(why) => sink.refuse(responder, command.reply_to, why),
            Ok(arrival) => {
                if let Some(partition) = self.enter(*partition) {
                    partition.on_command(&arrival, command.bytes, sink);
                }
            }
        }
    }

    /// Both sides judge the command from the common state, so they agree without a word.
    fn apply_spanning(
        &mut self,
        partitions: [PartitionId; 2],
        command: &Command<'_>,
        position: Position,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        for (id, side) in partitions.into_iter().zip(SIDES) {
            if !self.owns(id) {
                continue;
            }
            let distinct = partitions[0] != partitions[1];
            let judged = if distinct {
                self.judge(command, position, responder)
            } else {
                Err(Refusal::Invalid)
            };
            match (judged, side) {
                (Err(why), Side::First) => sink.refuse(responder, command.reply_to, why),
                (Err(_), Side::Second) => {}
                (Ok(arrival), _) => {
                    if let Some(partition) = self.enter(id) {
                        partition.on_spanning(
                            arrival,
                            command.bytes,
                            Span::new(partitions, side),
                            sink,
                        );
                    }
                }
            }
        }
    }

    fn apply_half(
        &mut self,
        partitions: [PartitionId; 2],
        position: Position,
        author: Side,
        statement: &[u8],
        sink: &mut Sink<'_>,
    ) {
        let slot = self.common.slot();
        for (id, side) in partitions.into_iter().zip(SIDES) {
            if self.owns(id)
                && let Some(partition) = self.partitions.get_mut(&id).and_then(|p| p.enter(slot))
            {
                if side == author {
                    partition.on_own_half(position);
                } else {
                    partition.on_other_half(position, statement, sink);
                }
            }
        }
    }

    #[inline]
    fn judge(
        &self,
        command: &Command<'_>,
        position: Position,
        responder: NodeId,
    ) -> Result<Arrival, Refusal> {
        let Command { reply_to, client, seq, width, .. } = *command;
        if width == 0 {
            return Err(Refusal::Invalid);
        }
        let at = self.common.moment(self.config.shard, position, width);
        let floor = self.common.sessions.judge(command, at.log_ms)?;
        Ok(Arrival { slot: self.common.slot(), at, client, seq, floor, responder, reply_to })
    }

    /// The partition, made if need be, unless its image already had this slot.
    #[inline]
    fn enter(&mut self, id: PartitionId) -> Option<&mut Partition<S>> {
        self.partitions.entry(id).or_insert_with(|| Partition::new(id)).enter(self.common.slot())
    }

    fn owns(&self, partition: PartitionId) -> bool {
        self.runs(partition) && self.common.holds(self.config.shard, partition)
    }

    fn session_until_ms(&self) -> u64 {
        let ttl_ms = u64::try_from(self.config.session_ttl.as_millis()).unwrap_or(u64::MAX);
        self.common.log_ms().saturating_add(ttl_ms)
    }
}
