//! Takes a transaction's command and votes from the log to the participants that a lane runs.

use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::Command;
use gridlog_protocol::{NodeId, PartitionId, Position, Side, StateMachine};

use super::vote::Span;
use crate::lane::Lane;
use crate::migration::pending::Record;
use crate::output::Sink;

const SIDES: [Side; 2] = [Side::First, Side::Second];

impl<S: StateMachine> Lane<S> {
    /// Both sides judge the command from the common state, so they agree without a word.
    pub(crate) fn apply_spanning(
        &mut self,
        partitions: [PartitionId; 2],
        command: &Command<'_>,
        position: Position,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let admitted = self.admit_spanning(partitions, command, position);
        for (id, side) in partitions.into_iter().zip(SIDES) {
            // Only the first side answers.
            let me = sink.me.filter(|_| side == Side::First);
            let voice = &mut Sink { me, out: sink.out, scratch: sink.scratch };
            if !self.runs(id) {
                continue;
            } else if let Err(why) = admitted {
                voice.refuse(responder, command.reply_to, why);
            } else if let Some(arrival) =
                self.receive(id, partitions[0], command, position, responder, voice)
            {
                let span = Span::new(partitions, side);
                self.deliver(id, Record::Spanning(arrival, command.bytes, span), sink);
            }
        }
    }

    /// Every lane does this, whether or not it runs a side. What it lets in, both sides will take.
    fn admit_spanning(
        &mut self,
        [first, second]: [PartitionId; 2],
        command: &Command<'_>,
        position: Position,
    ) -> Result<(), Refusal> {
        if first == second || command.width == 0 {
            return Err(Refusal::Invalid);
        }
        self.common.sessions.judge(command, first, self.common.log_ms())?;
        self.common.unsettled.begin(position).then_some(()).ok_or(Refusal::Again)
    }

    pub(crate) fn apply_half(
        &mut self,
        partitions: [PartitionId; 2],
        position: Position,
        author: Side,
        statement: &[u8],
        sink: &mut Sink<'_>,
    ) {
        self.common.unsettled.on_half(position, author, statement);
        let slot = self.common.slot();
        for (id, side) in partitions.into_iter().zip(SIDES) {
            if self.runs(id) && self.common.placement().sees(self.config.shard, id) {
                let record = match side == author {
                    true => Record::OwnHalf(slot, position),
                    false => Record::OtherHalf(slot, position, statement),
                };
                self.deliver(id, record, sink);
            }
        }
    }
}
