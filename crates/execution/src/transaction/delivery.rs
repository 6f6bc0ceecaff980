//! Takes a transaction's command and votes from the log to the participants that a lane runs.

use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::Command;
use gridlog_protocol::{NodeId, Participant, PartitionId, Position, StateMachine};

use super::vote::Participation;
use crate::lane::Lane;
use crate::migration::pending::Record;
use crate::output::Sink;

const PARTICIPANTS: [Participant; 2] = [Participant::First, Participant::Second];

impl<S: StateMachine> Lane<S> {
    /// Passes a transaction to those of its participants that this lane runs. Both are admitted or
    /// refused from the global state alone, so they agree without communicating.
    pub(crate) fn apply_transaction(
        &mut self,
        partitions: [PartitionId; 2],
        command: &Command<'_>,
        position: Position,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let admitted = self.admit_transaction(partitions, command, position);
        for (id, participant) in partitions.into_iter().zip(PARTICIPANTS) {
            // Only the first participant answers.
            let me = sink.me.filter(|_| participant == Participant::First);
            let voice = &mut Sink { me, out: sink.out, scratch: sink.scratch };
            if !self.runs(id) {
                continue;
            } else if let Err(why) = admitted {
                voice.refuse(responder, command.reply_to, why);
            } else if let Some(arrival) =
                self.receive(id, partitions[0], command, position, responder, voice)
            {
                let participation = Participation::new(partitions, participant);
                self.deliver(id, Record::Transaction(arrival, command.bytes, participation), sink);
            }
        }
    }

    /// Decides whether a transaction may begin, and counts it as undecided. Every lane does this,
    /// even if it runs neither participant, to keep the global state the same everywhere.
    fn admit_transaction(
        &mut self,
        [first, second]: [PartitionId; 2],
        command: &Command<'_>,
        position: Position,
    ) -> Result<(), Refusal> {
        if first == second || command.width == 0 {
            return Err(Refusal::Invalid);
        }
        self.global.sessions.judge(command, first, self.global.log_ms())?;
        let claim = if self.global.release_0_1.is_some() {
            None
        } else {
            let (tenant, shared) = (command.principal, S::SHARED_PARTITION);
            let claim = self.global.undecided.claim(tenant, [first, second], shared);
            Some(claim.ok_or(Refusal::Again)?)
        };
        self.global.undecided.begin(position, claim).then_some(()).ok_or(Refusal::Again)
    }

    pub(crate) fn apply_vote(
        &mut self,
        partitions: [PartitionId; 2],
        position: Position,
        author: Participant,
        vote: &[u8],
        sink: &mut Sink<'_>,
    ) {
        self.global.undecided.on_vote(position, author, vote);
        let slot = self.global.slot();
        for (id, participant) in partitions.into_iter().zip(PARTICIPANTS) {
            if self.runs(id) && self.global.placement().sees(self.config.shard, id) {
                let record = match participant == author {
                    true => Record::OwnVote(slot, position),
                    false => Record::OtherVote(slot, position, vote),
                };
                self.deliver(id, record, sink);
            }
        }
    }
}
