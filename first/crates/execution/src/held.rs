//! Commands that wait while their partition is in the middle of a spanning command.

use std::collections::VecDeque;

use gridlog_protocol::value::{Common, ReplyTo};
use gridlog_protocol::{ClientId, Moment, NodeId, PartitionId, Position, Seq, Side, Slot, codec};
use serde::{Deserialize, Serialize};

/// No more commands than this wait for one partition. The bounds are per partition because a
/// bound per lane or shard would let placement show in the answers.
pub const MAX_HELD_COMMANDS: usize = 1 << 13;
const MAX_HELD_BYTES: usize = 2 << 20;

/// All that was settled about a command at its own slot, however much later it runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub slot: Slot,
    pub at: Moment,
    pub client: ClientId,
    pub seq: Seq,
    /// The higher of the session's floor and the command's. Never above `seq`.
    pub floor: Seq,
    pub responder: NodeId,
    pub reply_to: ReplyTo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Held {
    pub arrival: Arrival,
    #[serde(with = "serde_bytes")]
    pub command: Vec<u8>,
    pub span: Option<Span>,
}

/// How far one side of a spanning command has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Span {
    pub partitions: [PartitionId; 2],
    pub side: Side,
    /// Stated once the command is at the front of the queue.
    pub ours: Option<Vec<u8>>,
    /// May arrive before that.
    pub theirs: Option<Statement>,
}

/// What a [`Common::Half`] says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Statement {
    Facts(#[serde(with = "serde_bytes")] Vec<u8>),
    /// This side will not run the command, and is not waiting for the other's half.
    Pass,
}

/// In log order, so the oldest spanning command anywhere is at the front of both its queues, and
/// holds cannot form a cycle.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Queue {
    commands: VecDeque<Held>,
    bytes: usize,
}

impl Span {
    pub fn new(partitions: [PartitionId; 2], side: Side) -> Span {
        Span { partitions, side, ours: None, theirs: None }
    }

    /// The record that carries this side's `statement` through the log.
    pub fn half(&self, position: Position, statement: &Statement) -> Vec<u8> {
        let (partitions, side) = (self.partitions, self.side);
        codec::encode(&Common::Half {
            partitions,
            position,
            side,
            statement: &codec::encode(statement),
        })
    }
}

impl Queue {
    pub fn front(&self) -> Option<&Arrival> {
        self.commands.front().map(|held| &held.arrival)
    }

    pub fn is_full(&self) -> bool {
        self.commands.len() >= MAX_HELD_COMMANDS || self.bytes >= MAX_HELD_BYTES
    }

    pub fn push_back(&mut self, held: Held) {
        self.bytes += held.command.len();
        self.commands.push_back(held);
    }

    pub fn push_front(&mut self, held: Held) {
        self.bytes += held.command.len();
        self.commands.push_front(held);
    }

    pub fn pop_front(&mut self) -> Option<Held> {
        let held = self.commands.pop_front();
        match &held {
            Some(held) => self.bytes -= held.command.len(),
            None => self.commands.shrink_to(4),
        }
        held
    }

    /// The spanning command at `position`, if it is still here.
    pub fn span_at(&mut self, position: Position) -> Option<&mut Span> {
        let index = self.commands.partition_point(|held| held.arrival.at.position < position);
        let held = self.commands.get_mut(index)?;
        held.span.as_mut().filter(|_| held.arrival.at.position == position)
    }

    pub fn size_bytes(&self) -> u64 {
        (self.bytes + self.commands.len() * size_of::<Held>()) as u64
    }
}
