//! Builds a [`Batch`]. Batchers use this for clients' requests, and replicas for votes and messages.

use bytes::Bytes;

use super::addressed::{Addressed, BODY_ELSEWHERE, Envelope, Head, PartlyPrivateVote};
use super::message::MAX_MESSAGE_BYTES;
use super::record::{Sender, append_envelope};
use super::value::{Batch, Broadcast, Command, Placed, ShardRecords};
use crate::{Epoch, LogFormat, NodeId, PartitionId, Placement, ShardId, codec};

/// The limit on all the copies of one addressed record. Its batch has to fit in one message.
pub const MAX_COPIES_BYTES: usize = MAX_MESSAGE_BYTES / 2;

/// A batch that is being filled. Its buffers are kept from one batch to the next.
#[derive(Debug, Default)]
pub struct BatchBuilder {
    broadcast: Vec<u8>,
    broadcast_width: u32,
    /// Indexed by shard.
    shards: Vec<ShardBuffer>,
    /// The positions and bytes that the shards' records take.
    shards_width: u32,
    shards_bytes: usize,
    /// For the addressed record that is being added: its encoding, and the shards that get it.
    encoded: Vec<u8>,
    addressees: Vec<ShardId>,
    /// See [`Broadcast::Bodies`].
    bodies: Vec<u8>,
    may_broadcast_bodies: bool,
}

#[derive(Debug, Default)]
struct ShardBuffer {
    records: Vec<u8>,
    /// What the last command and the last addressed record had, which the next need not repeat.
    last_sender: Option<Sender>,
    last_recipients: Vec<u8>,
    /// Those of the addressed record that is being added.
    recipients: Vec<u8>,
}

/// Whether a record of so many bytes, for so many shards, can be logged in `format`.
pub fn can_address(bytes: usize, copies: usize, format: LogFormat) -> bool {
    format >= LogFormat::V7 || bytes * copies <= MAX_COPIES_BYTES
}

impl BatchBuilder {
    /// Lets it write what `format` has. Without this call, it writes only what every format has.
    pub fn follow(&mut self, format: LogFormat) {
        self.may_broadcast_bodies = format >= LogFormat::V7;
    }

    /// Counts every copy of an addressed record.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.broadcast.len() + self.bodies.len() + self.shards_bytes
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.size_bytes() == 0
    }

    pub fn push_broadcast(&mut self, record: &Broadcast<'_>) {
        codec::append(record, &mut self.broadcast);
        self.broadcast_width += record.width();
    }

    /// Adds a command for one partition, which `shard` holds.
    #[inline]
    pub fn push_command(&mut self, shard: ShardId, partition: PartitionId, command: Command<'_>) {
        let placed = Placed { partition, offset: self.shards_width, command };
        let buffer = buffer_of(&mut self.shards, shard);
        let before = buffer.records.len();
        placed.append_after(&mut buffer.last_sender, &mut buffer.records);
        self.shards_bytes += buffer.records.len() - before;
        self.shards_width += command.width;
    }

    /// Leaves positions free before the next command or addressed record.
    pub fn skip_positions(&mut self, count: u32) {
        self.shards_width += count;
    }

    /// Adds one copy of `record` for each shard that holds or follows any of `recipients`, which
    /// must all differ. `placement` must be that of `epoch`.
    ///
    /// Consecutive records for the same recipients share one list of them. So the votes that a lane
    /// casts for a large transaction should be added together.
    pub fn push_addressed(
        &mut self,
        recipients: &[PartitionId],
        record: &Addressed<'_>,
        placement: &Placement,
        epoch: Epoch,
    ) {
        self.address(recipients, placement);
        self.encoded.clear();
        codec::append(&Head { offset: self.shards_width, epoch }, &mut self.encoded);
        let head_bytes = self.encoded.len();
        if let Addressed::PartlyPrivateVote(vote) = *record {
            codec::append(record, &mut self.encoded);
            let (head, body) = self.encoded.split_at(head_bytes);
            let has_reader = |shard: &mut ShardId| placement.sees(*shard, vote.reader);
            for shard in self.addressees.extract_if(.., has_reader) {
                self.shards_bytes +=
                    buffer_of(&mut self.shards, shard).append_addressed(head, body);
            }
            self.encoded.truncate(head_bytes);
            let public = Addressed::PartlyPrivateVote(PartlyPrivateVote { private: &[], ..vote });
            codec::append(&public, &mut self.encoded);
        } else {
            codec::append(record, &mut self.encoded);
        }
        let copies_bytes = (self.encoded.len() - head_bytes) * self.addressees.len();
        if self.may_broadcast_bodies && copies_bytes > MAX_COPIES_BYTES {
            let start = self.bodies.len();
            self.bodies.extend(self.encoded.drain(head_bytes..));
            codec::append(&(BODY_ELSEWHERE, start..self.bodies.len()), &mut self.encoded);
        }
        let (head, body) = self.encoded.split_at(head_bytes);
        for shard in self.addressees.drain(..) {
            self.shards_bytes += buffer_of(&mut self.shards, shard).append_addressed(head, body);
        }
        self.shards_width += record.width();
    }

    /// Sorts the recipients among the shards that see them.
    fn address(&mut self, recipients: &[PartitionId], placement: &Placement) {
        for &partition in recipients {
            for shard in placement.shards_seeing(partition) {
                let listed = &mut buffer_of(&mut self.shards, shard).recipients;
                if listed.is_empty() {
                    self.addressees.push(shard);
                }
                listed.extend_from_slice(&partition.0.to_le_bytes());
            }
        }
    }

    /// Takes the batch, and leaves the builder empty. `responder` names the replica of each shard
    /// that is to answer. No shard's records are ever left out, since either every recipient of an
    /// addressed record must get it, or none.
    pub fn seal(&mut self, mut responder: impl FnMut(ShardId) -> NodeId) -> Batch {
        let buffers = (0..=u16::MAX).map(ShardId).zip(&mut self.shards);
        let by_shard = buffers.filter(|(_, it)| !it.records.is_empty()).map(|(shard, buffer)| {
            ShardRecords { shard, responder: responder(shard), commands: buffer.take() }
        });
        self.shards_bytes = 0;
        if !self.bodies.is_empty() {
            let first = codec::encode(&Broadcast::Bodies(&std::mem::take(&mut self.bodies)));
            self.broadcast.splice(..0, first);
        }
        let broadcast_width = std::mem::take(&mut self.broadcast_width);
        Batch {
            width: broadcast_width + std::mem::take(&mut self.shards_width),
            broadcast_width,
            broadcast: std::mem::take(&mut self.broadcast).into(),
            by_shard: by_shard.collect(),
        }
    }
}

#[inline]
fn buffer_of(shards: &mut Vec<ShardBuffer>, shard: ShardId) -> &mut ShardBuffer {
    let index = usize::from(shard.0);
    if index >= shards.len() {
        shards.resize_with(index + 1, ShardBuffer::default);
    }
    &mut shards[index]
}

impl ShardBuffer {
    /// Appends a record for `self.recipients`, and returns its length.
    fn append_addressed(&mut self, head: &[u8], body: &[u8]) -> usize {
        let before = self.records.len();
        let is_repeat = self.recipients == self.last_recipients;
        let recipients = if is_repeat { &[] } else { &self.recipients[..] };
        append_envelope(Envelope { recipients, head, body }, &mut self.records);
        std::mem::swap(&mut self.recipients, &mut self.last_recipients);
        self.recipients.clear();
        self.records.len() - before
    }

    fn take(&mut self) -> Bytes {
        let records = Bytes::copy_from_slice(&self.records);
        self.records.clear();
        self.last_recipients.clear();
        self.last_sender = None;
        records
    }
}

#[cfg(test)]
mod tests;
