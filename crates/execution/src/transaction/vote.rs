//! A participant's vote, and its progress through one transaction.

use gridlog_protocol::wire::value::{Batch, Broadcast};
use gridlog_protocol::{Participant, PartitionId, Position, codec};
use serde::{Deserialize, Serialize};

use crate::output::MESSAGE_BYTES;

/// One participant's progress through a transaction.
///
/// Invariant: `ours` and `theirs` are each set at most once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Participation {
    pub partitions: [PartitionId; 2],
    pub participant: Participant,
    /// This participant's read set, which is taken when the transaction reaches the front of the
    /// queue.
    pub ours: Option<Vec<u8>>,
    /// The other participant's vote, which may arrive before that.
    pub theirs: Option<Vote>,
}

/// The content of a [`Broadcast::TransactionVote`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Vote {
    ReadSet(#[serde(with = "serde_bytes")] Vec<u8>),
    /// This participant will not run the command, and is not waiting for the other's vote.
    Abort,
}

impl Vote {
    /// Whether an encoded vote is an abort. It avoids decoding, and so copying, a read set.
    pub fn is_abort(encoded: &[u8]) -> bool {
        encoded.len() == 1 && matches!(codec::decode(encoded), Ok(Vote::Abort))
    }
}

impl Participation {
    pub fn own_partition(&self) -> PartitionId {
        self.partitions[usize::from(self.participant == Participant::Second)]
    }

    pub fn new(partitions: [PartitionId; 2], participant: Participant) -> Participation {
        Participation { partitions, participant, ours: None, theirs: None }
    }

    pub fn read_set_bytes(&self) -> usize {
        let theirs = match &self.theirs {
            Some(Vote::ReadSet(read_set)) => read_set.len(),
            Some(Vote::Abort) | None => 0,
        };
        self.ours.as_ref().map_or(0, Vec::len) + theirs
    }

    /// The record that carries this participant's `vote` through the log.
    pub fn vote_record(&self, position: Position, vote: &Vote) -> Vec<u8> {
        let (partitions, participant) = (self.partitions, self.participant);
        codec::encode(&Broadcast::TransactionVote {
            partitions,
            position,
            participant,
            vote: &codec::encode(vote),
        })
    }
}

/// Encoded votes, packed into batches of bounded size.
#[derive(Debug, Default)]
pub(crate) struct TransactionVotes(Vec<Vec<u8>>);

impl TransactionVotes {
    pub fn push(&mut self, vote_record: &[u8]) {
        match self.0.last_mut() {
            Some(records) if records.len() < MESSAGE_BYTES => {
                records.extend_from_slice(vote_record)
            }
            _ => self.0.push(vote_record.to_vec()),
        }
    }

    pub fn into_batches(self) -> Vec<Batch> {
        let batch = |records: Vec<u8>| Batch { broadcast: records.into(), ..Batch::default() };
        self.0.into_iter().map(batch).collect()
    }
}
