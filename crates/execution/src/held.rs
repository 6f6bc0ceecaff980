//! Commands that wait while their partition is in the middle of a spanning command.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::log_format::{MAX_HELD_BYTES, MAX_HELD_COMMANDS};
use gridlog_protocol::wire::value::{Common, ReplyTo};
use gridlog_protocol::{
    ClientId, Moment, NodeId, PartitionId, Position, Principal, Seq, Side, Slot, codec,
};
use serde::{Deserialize, Serialize};

use crate::results::ResultLimit;

/// All that was settled about a command at its own slot, however much later it runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub slot: Slot,
    pub at: Moment,
    pub client: ClientId,
    /// The owner of the session, who is charged for the command's memory and for a long result.
    pub tenant: Principal,
    pub seq: Seq,
    /// The higher of the session's floor and the command's. Never above `seq`.
    pub floor: Seq,
    pub responder: NodeId,
    pub reply_to: ReplyTo,
    /// Whether the change feed wants to hear of it.
    pub watched: bool,
    pub result_limit: ResultLimit,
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

impl Statement {
    /// Looks at an encoded one, without copying any facts.
    pub fn is_pass(encoded: &[u8]) -> bool {
        encoded.len() == 1 && matches!(codec::decode(encoded), Ok(Statement::Pass))
    }
}

impl Held {
    fn size_bytes(&self) -> usize {
        size_of::<Held>() + self.command.len() + self.span.as_ref().map_or(0, Span::facts_bytes)
    }
}

impl Span {
    pub fn new(partitions: [PartitionId; 2], side: Side) -> Span {
        Span { partitions, side, ours: None, theirs: None }
    }

    fn facts_bytes(&self) -> usize {
        let theirs = match &self.theirs {
            Some(Statement::Facts(facts)) => facts.len(),
            Some(Statement::Pass) | None => 0,
        };
        self.ours.as_ref().map_or(0, Vec::len) + theirs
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

    pub fn arrivals(&self) -> impl Iterator<Item = &Arrival> {
        self.commands.iter().map(|held| &held.arrival)
    }

    /// The log time between the first command and the last.
    pub fn length(&self) -> Duration {
        let ends = self.front().zip(self.commands.back().map(|held| &held.arrival));
        Duration::from_millis(
            ends.map_or(0, |(first, last)| last.at.log_ms.saturating_sub(first.at.log_ms)),
        )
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
        held.inspect(|held| self.bytes -= held.command.len())
    }

    pub fn shrink(&mut self) {
        self.commands.shrink_to(2 * self.commands.len());
    }

    /// The commands that can run without waiting for a half.
    pub fn runnable(&self) -> impl Iterator<Item = &Held> {
        self.commands.iter().take_while(|it| it.span.as_ref().is_none_or(|it| it.theirs.is_some()))
    }

    /// The spanning command at `position`, if it is still here.
    pub fn span_at(&mut self, position: Position) -> Option<&mut Span> {
        let index = self.commands.partition_point(|held| held.arrival.at.position < position);
        let held = self.commands.get_mut(index)?;
        held.span.as_mut().filter(|_| held.arrival.at.position == position)
    }

    /// The memory of each command, with the tenant that sent it.
    pub fn holdings(&self) -> impl Iterator<Item = (Principal, u64)> {
        self.commands.iter().map(|held| (held.arrival.tenant, held.size_bytes() as u64))
    }

    pub fn size_bytes(&self) -> u64 {
        let spare = (self.commands.capacity() - self.commands.len()) * size_of::<Held>();
        (spare + self.commands.iter().map(Held::size_bytes).sum::<usize>()) as u64
    }
}
