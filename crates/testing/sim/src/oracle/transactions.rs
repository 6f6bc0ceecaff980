//! Checks that nothing which a transaction or a message begins is left unfinished.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_protocol::{PartitionId, Position};

use super::{History, Verdict, require};
use crate::machine::MessageId;

/// Every replica reports each step, and again whenever it replays its journal.
#[derive(Default)]
pub struct Transactions {
    /// How each transaction has ended on each partition that was asked to vote on it.
    asked: BTreeMap<(Position, PartitionId), Option<Ending>>,
    /// Whether each message has reached its sender.
    sent: BTreeMap<MessageId, bool>,
    /// For each position that held a message, the recipients that have not been seen to get it.
    missing: BTreeMap<Position, BTreeSet<PartitionId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Committed,
    Aborted,
}

impl Transactions {
    pub fn on_asked(&mut self, partition: PartitionId, transaction: Position) {
        self.asked.entry((transaction, partition)).or_default();
    }

    pub fn on_ended(&mut self, partition: PartitionId, at: Position, ending: Ending) -> Verdict {
        let own = self.asked.get_mut(&(at, partition)).map(|it| it.replace(ending));
        require!(Atomicity, own.is_some(), "partition {partition} ended {at} without a vote");
        let all = self.asked.range((at, PartitionId(0))..=(at, PartitionId(u16::MAX)));
        let mut endings = all.filter_map(|(_, it)| *it).chain(own.flatten());
        require!(Atomicity, endings.all(|it| it == ending), "{at} both committed and aborted");
        Ok(())
    }

    pub fn on_sent(&mut self, message: MessageId) {
        self.sent.entry(message).or_default();
    }

    pub fn on_received(
        &mut self,
        by: PartitionId,
        id: MessageId,
        at: Position,
        to: &[PartitionId],
    ) {
        *self.sent.entry(id).or_default() |= by == id.0;
        self.missing.entry(at).or_insert_with(|| to.iter().copied().collect()).remove(&by);
    }

    /// A transaction that still holds its locks, or a message that has not arrived.
    pub fn unfinished(&self) -> Option<String> {
        let open = self.asked.iter().find(|(_, ending)| ending.is_none());
        let lost = self.sent.iter().find(|(_, has_arrived)| !**has_arrived);
        let open = open.map(|((at, partition), _)| format!("{at} is undecided on {partition}"));
        open.or(lost.map(|(message, _)| format!("the message {message:?} has not arrived")))
    }

    /// No recipient may have gone past a message that another one got.
    pub fn check_messages(&self, history: &History) -> Verdict {
        for (&at, missing) in &self.missing {
            let passed = missing.iter().find(|&&partition| history.has_passed(partition, at));
            require!(Atomicity, passed.is_none(), "{passed:?} missed the message at {at}");
        }
        Ok(())
    }
}
