//! Queries waiting to leave, grouped by shard.

use bytes::Bytes;

use crate::ShardId;
use crate::wire::value::Query;

#[derive(Default)]
pub(super) struct Outbox {
    /// Indexed by shard. The buffers are kept between batches.
    buffers: Vec<Vec<u8>>,
    bytes: usize,
}

impl Outbox {
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn push(&mut self, shard: ShardId, query: &Query) {
        let index = usize::from(shard.0);
        if index >= self.buffers.len() {
            self.buffers.resize_with(index + 1, Vec::new);
        }
        let buffer = &mut self.buffers[index];
        let before = buffer.len();
        query.append(buffer);
        self.bytes += buffer.len() - before;
    }

    pub fn take(&mut self) -> Vec<(ShardId, Bytes)> {
        self.bytes = 0;
        let filled = self.buffers.iter_mut().enumerate().filter(|(_, buffer)| !buffer.is_empty());
        let taken = filled.map(|(index, buffer)| {
            let records = Bytes::copy_from_slice(buffer);
            buffer.clear();
            (ShardId(index as u16), records)
        });
        taken.collect()
    }
}
