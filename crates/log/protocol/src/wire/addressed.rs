//! Addressed records: those that are for several partitions, which may be on different shards.
//!
//! Such a record takes one place in the log. A copy of it is put among the commands of each shard
//! that holds or follows one of its recipients, and every copy has the same offset. So all the
//! recipients meet it at the same position, and no other shard is sent it.
//!
//! The sender chooses those shards by the placement that it knows, and the record names the epoch
//! of that placement. If the record is logged under another epoch, some recipients may not have been
//! sent it. So then all of them ignore it, and it is sent again.
//!
//! If the copies would not fit in a batch, the record's body is logged once, in [`Broadcast::Bodies`].
//! Each copy then has only its place there, and is otherwise like any other.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::value::{Broadcast, Command, ReplyTo};
use crate::{ClientId, Epoch, Participants, PartitionId, Position, Principal, codec};

/// Begins a body that is only a range of its batch's [`Broadcast::Bodies`]. No [`Addressed`] begins so.
pub(super) const BODY_ELSEWHERE: u8 = 0x7f;

/// What an addressed record says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Addressed<'a> {
    /// The command of a transaction, for all its participants. Its position names the transaction.
    Transaction {
        participants: Participants,
        #[serde(borrow)]
        command: Command<'a>,
    },
    /// One participant's vote, for all the participants. Each casts a first vote in turn 0, and
    /// later votes are numbered from 1. `voter` is an index into the participants.
    Vote {
        transaction: Position,
        /// The session of the transaction's command. Once it has ended, the vote counts as an abort.
        client: ClientId,
        voter: u16,
        turn: u8,
        #[serde(borrow, with = "serde_bytes")]
        vote: &'a [u8],
    },
    /// Ends a transaction that is still undecided, for all its participants. One also follows the
    /// commit point of a large transaction, to tell their shards that its memory is free.
    Abort {
        transaction: Position,
    },
    /// From one state machine to others, and to itself. The sender comes first in `to`, and
    /// `number` tells it which message has arrived.
    Message {
        to: Participants,
        number: u64,
        #[serde(borrow, with = "serde_bytes")]
        message: &'a [u8],
    },
    /// A logged read, which each of the partitions answers as of the record's position.
    Read {
        partitions: Participants,
        principal: Principal,
        reply_to: ReplyTo,
        #[serde(borrow, with = "serde_bytes")]
        query: &'a [u8],
    },
    /// The first votes of several participants, which are all logged at this record's position.
    FirstVotes {
        transaction: Position,
        client: ClientId,
        /// A sequence of [`FirstVote`]s.
        #[serde(borrow, with = "serde_bytes")]
        votes: &'a [u8],
    },
    PartlyPrivateVote(#[serde(borrow)] PartlyPrivateVote<'a>),
}

/// An [`Addressed::Vote`] whose end is only for the participant `reader`. The copies for shards that
/// do not run the reader have an empty `private`, so a large vote fits in a batch however many
/// shards there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartlyPrivateVote<'a> {
    pub transaction: Position,
    pub client: ClientId,
    pub voter: u16,
    pub turn: u8,
    #[serde(borrow, with = "serde_bytes")]
    pub public: &'a [u8],
    pub reader: PartitionId,
    /// Every participant counts it against the limits on votes, so that all decide alike.
    pub private_bytes: u32,
    #[serde(borrow, with = "serde_bytes")]
    pub private: &'a [u8],
}

/// One of [`Addressed::FirstVotes`]. `voter` is an index into the participants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstVote<'a> {
    pub voter: u16,
    #[serde(borrow, with = "serde_bytes")]
    pub vote: &'a [u8],
}

impl Addressed<'_> {
    /// How many positions the record takes.
    pub fn width(&self) -> u32 {
        match self {
            Addressed::Transaction { command, .. } => command.width.max(1),
            Addressed::Vote { .. }
            | Addressed::FirstVotes { .. }
            | Addressed::PartlyPrivateVote(_)
            | Addressed::Abort { .. }
            | Addressed::Message { .. }
            | Addressed::Read { .. } => 1,
        }
    }
}

/// One shard's copy of an addressed record, of which only the recipients can be read without
/// decoding.
#[derive(Clone, Copy, Debug)]
pub struct Envelope<'a> {
    /// Two bytes for each, least significant first.
    pub(super) recipients: &'a [u8],
    /// An encoded [`Head`].
    pub(super) head: &'a [u8],
    /// An encoded [`Addressed`], or [where that is](BODY_ELSEWHERE).
    pub(super) body: &'a [u8],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    pub offset: u32,
    pub epoch: Epoch,
}

/// A decoded [`Envelope`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened<'a> {
    /// Its place in the batch, as for a [`Placed`](super::value::Placed) command.
    pub offset: u32,
    /// The epoch under which it was addressed. Under any other, it must have no effect.
    pub epoch: Epoch,
    pub record: Addressed<'a>,
}

impl Opened<'_> {
    /// The offsets of all the positions that it takes.
    #[inline]
    pub fn offsets(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.record.width())
    }
}

impl<'a> Envelope<'a> {
    /// The recipients that this shard held or followed in the record's epoch, in the sender's order.
    #[inline]
    pub fn recipients(&self) -> impl Iterator<Item = PartitionId> + Clone + use<'a> {
        self.recipients.chunks_exact(2).map(|it| PartitionId(u16::from_le_bytes([it[0], it[1]])))
    }

    /// `broadcast` has the broadcast records of its batch. Returns `None` if the record is garbled.
    pub fn open(&self, mut broadcast: &'a [u8]) -> Option<Opened<'a>> {
        let Head { offset, epoch } = codec::decode(self.head).ok()?;
        let body = match self.body {
            [BODY_ELSEWHERE, range @ ..] => match codec::take(&mut broadcast).ok()? {
                Broadcast::Bodies(all) => all.get(codec::decode::<Range<usize>>(range).ok()?)?,
                _ => return None,
            },
            body => body,
        };
        Some(Opened { offset, epoch, record: codec::decode(body).ok()? })
    }
}
