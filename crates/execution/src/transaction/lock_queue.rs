//! The lock queue: the commands that wait while a cross-partition transaction has their partition
//! locked.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::log_format::{MAX_LOCK_QUEUE_BYTES, MAX_LOCK_QUEUE_COMMANDS};
use gridlog_protocol::{Position, Principal};
use serde::{Deserialize, Serialize};

use super::vote::Participation;
use crate::partition::Arrival;

/// A waiting command. It has a `participation` if it is itself a transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Queued {
    pub arrival: Arrival,
    #[serde(with = "serde_bytes")]
    pub command: Vec<u8>,
    pub participation: Option<Participation>,
}

/// One partition's waiting commands. The transaction at the front holds the lock.
///
/// Invariant: `commands` is in log order, and `bytes` is the total length of their encodings. The
/// order rules out deadlock: the oldest unfinished transaction is at the front of every queue that
/// it is in, so it can always proceed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LockQueue {
    commands: VecDeque<Queued>,
    bytes: usize,
}

impl Queued {
    fn size_bytes(&self) -> usize {
        size_of::<Queued>()
            + self.command.len()
            + self.participation.as_ref().map_or(0, Participation::read_set_bytes)
    }
}

impl LockQueue {
    pub fn front(&self) -> Option<&Arrival> {
        self.commands.front().map(|queued| &queued.arrival)
    }

    pub fn arrivals(&self) -> impl Iterator<Item = &Arrival> {
        self.commands.iter().map(|queued| &queued.arrival)
    }

    /// The log time between the first command and the last.
    pub fn length(&self) -> Duration {
        let ends = self.front().zip(self.commands.back().map(|queued| &queued.arrival));
        Duration::from_millis(
            ends.map_or(0, |(first, last)| last.at.log_ms.saturating_sub(first.at.log_ms)),
        )
    }

    pub fn is_full(&self) -> bool {
        self.commands.len() >= MAX_LOCK_QUEUE_COMMANDS || self.bytes >= MAX_LOCK_QUEUE_BYTES
    }

    pub fn push_back(&mut self, queued: Queued) {
        self.bytes += queued.command.len();
        self.commands.push_back(queued);
    }

    pub fn push_front(&mut self, queued: Queued) {
        self.bytes += queued.command.len();
        self.commands.push_front(queued);
    }

    pub fn pop_front(&mut self) -> Option<Queued> {
        let queued = self.commands.pop_front();
        queued.inspect(|queued| self.bytes -= queued.command.len())
    }

    pub fn shrink(&mut self) {
        self.commands.shrink_to(2 * self.commands.len());
    }

    /// The commands at the front that can run without waiting for a vote.
    pub fn runnable(&self) -> impl Iterator<Item = &Queued> {
        self.commands
            .iter()
            .take_while(|it| it.participation.as_ref().is_none_or(|it| it.theirs.is_some()))
    }

    /// The progress of the transaction at `position`, if it is still queued.
    pub fn participation_at(&mut self, position: Position) -> Option<&mut Participation> {
        let index = self.commands.partition_point(|queued| queued.arrival.at.position < position);
        let queued = self.commands.get_mut(index)?;
        queued.participation.as_mut().filter(|_| queued.arrival.at.position == position)
    }

    /// The memory of each command, with the tenant that sent it.
    pub fn holdings(&self) -> impl Iterator<Item = (Principal, u64)> {
        self.commands.iter().map(|queued| (queued.arrival.tenant, queued.size_bytes() as u64))
    }

    pub fn size_bytes(&self) -> u64 {
        let spare = (self.commands.capacity() - self.commands.len()) * size_of::<Queued>();
        (spare + self.commands.iter().map(Queued::size_bytes).sum::<usize>()) as u64
    }
}
