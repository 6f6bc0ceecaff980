//! One partition's recent changes, by topic.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use gridlog_protocol::wire::feed::Entry;
use gridlog_protocol::{PartitionId, Position, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Changes are searched, shared with snapshots and dropped in blocks of about this size.
const BLOCK_BYTES: usize = 4 << 10;

/// Each topic is kept apart, so that a watcher never searches the changes of another.
pub(crate) type ChangesByTopic = BTreeMap<PartitionId, Changes>;

/// The changes of one topic in one partition: a queue of immutable blocks, and one open block for new entries.
///
/// Invariant: entries are in rising order of position, all above `dropped` and none above `last`.
/// `sealed_bytes` is the total size of `sealed`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// The position of the newest change that has been dropped.
    dropped: Position,
    /// Encoded entries, each block with the position of its last.
    sealed: VecDeque<(Position, Bytes)>,
    sealed_bytes: usize,
    #[serde(with = "serde_bytes")]
    open: Vec<u8>,
    last: Position,
    /// The sum of [`checksum`] over the entries, plus `dropped`. Replicas keep different amounts, so it
    /// is not in their state hashes.
    #[serde(skip)]
    checksum: u64,
}

fn checksum(entry: Entry<'_>) -> u64 {
    xxh3_64_with_seed(entry.change, entry.position.0)
}

fn checksum_of_block(block: &[u8]) -> u64 {
    codec::decode_each(block).map_while(Result::ok).map(checksum).fold(0, u64::wrapping_add)
}

impl Changes {
    pub fn push(&mut self, entry: Entry<'_>) {
        debug_assert!(entry.position > self.last, "a partition runs commands in log order");
        codec::append(&entry, &mut self.open);
        self.last = entry.position;
        self.checksum = self.checksum.wrapping_add(checksum(entry));
        if self.open.len() >= BLOCK_BYTES {
            self.sealed_bytes += self.open.len();
            self.sealed.push_back((self.last, Bytes::copy_from_slice(&self.open)));
            self.open = Vec::new();
        }
    }

    /// Must be called after decoding.
    pub fn recount(&mut self) {
        self.checksum = self.recomputed_checksum();
    }

    pub fn is_intact(&self) -> bool {
        let ends_at = |block: &[u8], last: Position| {
            let newest = codec::decode_each::<Entry>(block).map_while(Result::ok).last();
            newest.is_some_and(|entry| entry.position == last)
        };
        let last_sealed = self.sealed.back().map_or(self.dropped, |&(last, _)| last);
        self.checksum == self.recomputed_checksum()
            && self.sealed_bytes == self.sealed.iter().map(|(_, block)| block.len()).sum::<usize>()
            && self.sealed.iter().all(|(last, block)| ends_at(block, *last))
            && (ends_at(&self.open, self.last) || self.open.is_empty() && self.last == last_sealed)
    }

    fn recomputed_checksum(&self) -> u64 {
        let blocks = self.sealed.iter().map(|(_, block)| &block[..]).chain([&self.open[..]]);
        blocks.map(checksum_of_block).fold(self.dropped.0, u64::wrapping_add)
    }

    pub fn dropped(&self) -> Position {
        self.dropped
    }

    pub fn last(&self) -> Position {
        self.last
    }

    pub fn after(&self, position: Position) -> impl Iterator<Item = Entry<'_>> {
        let first = self.sealed.partition_point(|&(last, _)| last <= position);
        let blocks = self.sealed.range(first..).map(|(_, block)| &block[..]);
        let entries = blocks.chain([&self.open[..]]).flat_map(codec::decode_each::<Entry>);
        entries.flatten().skip_while(move |entry| entry.position <= position)
    }

    /// The last position in the oldest block, if there is one.
    pub fn oldest(&self) -> Option<Position> {
        let open = (!self.open.is_empty()).then_some(self.last);
        self.sealed.front().map(|&(last, _)| last).or(open)
    }

    pub fn drop_oldest(&mut self) {
        match self.sealed.pop_front() {
            Some((last, block)) => {
                self.checksum = self.checksum.wrapping_add(last.0.wrapping_sub(self.dropped.0));
                self.dropped = last;
                self.sealed_bytes -= block.len();
                self.checksum = self.checksum.wrapping_sub(checksum_of_block(&block));
            }
            None => {
                let last = self.last;
                *self = Changes { dropped: last, last, checksum: last.0, ..Changes::default() };
            }
        }
    }

    pub fn size_bytes(&self) -> u64 {
        (self.sealed_bytes + self.open.capacity()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Changes {
        /// Changes one bit of the open block, as bad memory would.
        pub fn spoil(&mut self) {
            self.open[50] ^= 1;
        }
    }

    #[test]
    fn a_change_that_is_altered_in_memory_no_longer_matches_the_checksum() {
        let mut changes = Changes::default();
        (1..=100).for_each(|at| changes.push(Entry { position: Position(at), change: &[7; 100] }));
        changes.drop_oldest();
        assert!(changes.is_intact());
        let alterations: [fn(&mut Changes); 5] = [
            Changes::spoil,
            |it| it.dropped.0 ^= 1,
            |it| it.last.0 ^= 1,
            |it| it.sealed[0].0.0 ^= 1,
            |it| it.sealed_bytes ^= 1,
        ];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut altered = changes.clone();
            alter(&mut altered);
            assert!(!altered.is_intact(), "alteration {index}");
        }
    }
}
