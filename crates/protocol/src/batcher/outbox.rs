//! Records waiting to leave, grouped by shard.

use bytes::Bytes;
use serde::Serialize;

use crate::wire::record::Sender;
use crate::wire::value::Placed;
use crate::{ShardId, codec};

#[derive(Default)]
pub(super) struct Outbox {
    /// Indexed by shard. The buffers are kept between batches.
    buffers: Vec<Vec<u8>>,
    /// That of the last command in each buffer.
    senders: Vec<Option<Sender>>,
    bytes: usize,
}

impl Outbox {
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn push(&mut self, shard: ShardId, record: &impl Serialize) {
        let index = usize::from(shard.0);
        if index >= self.buffers.len() {
            self.buffers.resize_with(index + 1, Vec::new);
        }
        let buffer = &mut self.buffers[index];
        let before = buffer.len();
        codec::append(record, buffer);
        self.bytes += buffer.len() - before;
    }

    #[inline]
    pub fn push_command(&mut self, shard: ShardId, placed: Placed<'_>) {
        let index = usize::from(shard.0);
        if index >= self.senders.len() {
            self.senders.resize(index + 1, None);
        }
        let record = placed.after(&mut self.senders[index]);
        self.push(shard, &record);
    }

    pub fn take(&mut self) -> Vec<(ShardId, Bytes)> {
        self.bytes = 0;
        self.senders.clear();
        let filled = self.buffers.iter_mut().enumerate().filter(|(_, buffer)| !buffer.is_empty());
        let taken = filled.map(|(index, buffer)| {
            let records = Bytes::copy_from_slice(buffer);
            buffer.clear();
            (ShardId(index as u16), records)
        });
        taken.collect()
    }
}
