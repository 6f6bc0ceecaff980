//! A participant's vote, and its progress through one transaction.

use gridlog_protocol::wire::value::{Batch, Common};
use gridlog_protocol::{PartitionId, Position, Side, codec};
use serde::{Deserialize, Serialize};

use crate::output::MESSAGE_BYTES;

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

impl Statement {
    /// Looks at an encoded one, without copying any facts.
    pub fn is_pass(encoded: &[u8]) -> bool {
        encoded.len() == 1 && matches!(codec::decode(encoded), Ok(Statement::Pass))
    }
}

impl Span {
    pub fn new(partitions: [PartitionId; 2], side: Side) -> Span {
        Span { partitions, side, ours: None, theirs: None }
    }

    pub fn facts_bytes(&self) -> usize {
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

/// Encoded halves, packed into batches of bounded size.
#[derive(Debug, Default)]
pub(crate) struct Halves(Vec<Vec<u8>>);

impl Halves {
    pub fn push(&mut self, half: &[u8]) {
        match self.0.last_mut() {
            Some(records) if records.len() < MESSAGE_BYTES => records.extend_from_slice(half),
            _ => self.0.push(half.to_vec()),
        }
    }

    pub fn into_batches(self) -> Vec<Batch> {
        let batch = |records: Vec<u8>| Batch { common: records.into(), ..Batch::default() };
        self.0.into_iter().map(batch).collect()
    }
}
