//! Commands that wait while their partition is in the middle of a spanning command.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::log_format::{MAX_HELD_BYTES, MAX_HELD_COMMANDS};
use gridlog_protocol::{Position, Principal};
use serde::{Deserialize, Serialize};

use super::vote::Span;
use crate::partition::Arrival;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Held {
    pub arrival: Arrival,
    #[serde(with = "serde_bytes")]
    pub command: Vec<u8>,
    pub span: Option<Span>,
}

/// In log order, so the oldest spanning command anywhere is at the front of both its queues, and
/// holds cannot form a cycle.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Queue {
    commands: VecDeque<Held>,
    bytes: usize,
}

impl Held {
    fn size_bytes(&self) -> usize {
        size_of::<Held>() + self.command.len() + self.span.as_ref().map_or(0, Span::facts_bytes)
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
