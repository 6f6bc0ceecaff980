//! A list of recent changes.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use gridlog_protocol::wire::feed::Entry;
use gridlog_protocol::{Position, alteration, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::partition::pieces::Pieces;
use crate::summing::byte_sum;

/// Changes are searched, shared with snapshots and dropped in blocks of about this size.
const BLOCK_BYTES: usize = 4 << 10;

/// The changes of one subtopic in one partition: a queue of immutable blocks, and one open block for new entries.
///
/// Invariant: entries are in rising order of position, all above `dropped` and none above `last`.
/// `sealed_bytes` is the total size of `sealed`.
///
/// Whatever answers a watcher checks the memory that it reads, and [reports](alteration) any change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// The position of the newest change that has been dropped.
    dropped: Position,
    sealed: VecDeque<Block>,
    sealed_bytes: usize,
    #[serde(with = "serde_bytes")]
    open: Vec<u8>,
    last: Position,
    /// The sum of [`checksum`] over the entries, plus `dropped`. Replicas keep different amounts, so it
    /// is not in their state hashes.
    #[serde(skip)]
    checksum: u64,
    /// The [`byte_sum`] of `open`.
    #[serde(skip)]
    open_sum: u32,
    /// `dropped` and `last`, combined by exclusive or.
    #[serde(skip)]
    bounds_parity: u64,
}

/// Encoded entries, and the position of the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Block {
    last: Position,
    bytes: Bytes,
    #[serde(skip)]
    copy_of_last: Position,
    /// The [`byte_sum`] of `bytes`.
    #[serde(skip)]
    sum: u32,
}

impl Block {
    fn checked_last(&self) -> Position {
        report_unless(self.last == self.copy_of_last);
        self.last
    }
}

fn report_unless(is_intact: bool) {
    if !is_intact {
        alteration::report("recorded changes do not match their checksum");
    }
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
        let start = self.open.len();
        codec::append(&entry, &mut self.open);
        self.open_sum = self.open_sum.wrapping_add(byte_sum(&self.open[start..]));
        self.bounds_parity ^= self.last.0 ^ entry.position.0;
        self.last = entry.position;
        self.checksum = self.checksum.wrapping_add(checksum(entry));
        if self.open.len() >= BLOCK_BYTES {
            self.sealed_bytes += self.open.len();
            let (last, bytes) = (self.last, Bytes::copy_from_slice(&self.open));
            self.sealed.push_back(Block { last, bytes, copy_of_last: last, sum: self.open_sum });
            (self.open, self.open_sum) = (Vec::new(), 0);
        }
    }

    /// Decodes the fields in their order, a block at a time. One topic may have half of a replica's memory.
    pub fn read_from(from: &mut Pieces<'_>) -> io::Result<Changes> {
        let (dropped, blocks): (_, usize) = from.take()?;
        let sealed = (0..blocks).map(|_| from.take()).collect::<io::Result<_>>()?;
        let (sealed_bytes, open, last): (_, serde_bytes::ByteBuf, _) = from.take()?;
        let open = open.into_vec();
        Ok(Changes { dropped, sealed, sealed_bytes, open, last, ..Changes::default() })
    }

    /// Must be called after decoding.
    pub fn recount(&mut self) {
        self.checksum = self.recomputed_checksum();
        (self.open_sum, self.bounds_parity) = (byte_sum(&self.open), self.dropped.0 ^ self.last.0);
        for block in &mut self.sealed {
            (block.copy_of_last, block.sum) = (block.last, byte_sum(&block.bytes));
        }
    }

    pub fn is_intact(&self) -> bool {
        let ends_at = |block: &[u8], last: Position| {
            let newest = codec::decode_each::<Entry>(block).map_while(Result::ok).last();
            newest.is_some_and(|entry| entry.position == last)
        };
        let last_sealed = self.sealed.back().map_or(self.dropped, |block| block.last);
        self.checksum == self.recomputed_checksum()
            && self.sealed_bytes == self.sealed.iter().map(|it| it.bytes.len()).sum::<usize>()
            && self.sealed.iter().all(|block| ends_at(&block.bytes, block.last))
            && (ends_at(&self.open, self.last) || self.open.is_empty() && self.last == last_sealed)
    }

    fn recomputed_checksum(&self) -> u64 {
        let blocks = self.sealed.iter().map(|block| &block.bytes[..]).chain([&self.open[..]]);
        blocks.map(checksum_of_block).fold(self.dropped.0, u64::wrapping_add)
    }

    pub fn dropped(&self) -> Position {
        self.dropped
    }

    /// The position of the newest change. This checks [`dropped`](Self::dropped) too.
    pub fn last(&self) -> Position {
        report_unless(self.bounds_parity == self.dropped.0 ^ self.last.0);
        self.last
    }

    pub fn after(&self, position: Position) -> impl Iterator<Item = Entry<'_>> {
        let first = self.sealed.partition_point(|block| block.checked_last() <= position);
        let blocks = self.sealed.range(first..).map(|block| (&block.bytes[..], block.sum));
        let entries = blocks.chain([(&self.open[..], self.open_sum)]).flat_map(|(bytes, sum)| {
            let is_intact = byte_sum(bytes) == sum;
            report_unless(is_intact);
            // A state machine's filter need not expect a garbled change.
            codec::decode_each::<Entry>(if is_intact { bytes } else { &[] })
        });
        entries.flatten().skip_while(move |entry| entry.position <= position)
    }

    /// The last position in the oldest block, if there is one.
    pub fn oldest(&self) -> Option<Position> {
        let open = (!self.open.is_empty()).then_some(self.last);
        self.sealed.front().map(|block| block.last).or(open)
    }

    pub fn drop_oldest(&mut self) {
        match self.sealed.pop_front() {
            Some(block) => {
                let (last, block) = (block.checked_last(), block.bytes);
                self.checksum = self.checksum.wrapping_add(last.0.wrapping_sub(self.dropped.0));
                self.bounds_parity ^= self.dropped.0 ^ last.0;
                self.dropped = last;
                self.sealed_bytes -= block.len();
                self.checksum = self.checksum.wrapping_sub(checksum_of_block(&block));
                if self.sealed.capacity() > 4 * self.sealed.len() {
                    self.sealed.shrink_to(2 * self.sealed.len());
                }
            }
            None => {
                let last = self.last();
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

    /// What a watcher at `position` is answered from.
    fn read(changes: &Changes, position: u64) -> impl PartialEq + use<> {
        let entries = changes.after(Position(position)).map(|it| (it.position, it.change.to_vec()));
        (changes.last(), changes.dropped(), entries.collect::<Vec<_>>())
    }

    #[test]
    fn no_watcher_is_given_an_altered_change_or_misses_one_without_a_report() {
        let mut sound = Changes::default();
        (1..=150).for_each(|at| sound.push(Entry { position: Position(at), change: &[7; 100] }));
        sound.drop_oldest();
        let mut decoded: Changes = codec::decode(&codec::encode(&sound)).unwrap();
        decoded.recount();
        assert!(read(&decoded, 50) == read(&sound, 50));
        assert_eq!(alteration::take(), None);
        let alterations: [fn(&mut Changes); 5] = [
            Changes::spoil,
            |it| {
                it.sealed[1].bytes =
                    [&it.sealed[1].bytes[..50], &[6], &it.sealed[1].bytes[51..]].concat().into()
            },
            |it| it.sealed[0].last.0 ^= 64,
            |it| it.dropped.0 ^= 32,
            |it| it.last.0 ^= 128,
        ];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut altered = sound.clone();
            alter(&mut altered);
            read(&altered, 50);
            assert!(alteration::take().is_some(), "alteration {index}");
            // Sealing the open block must not hide it.
            altered.push(Entry { position: Position(151), change: &[7; BLOCK_BYTES] });
            read(&altered, 50);
            assert!(alteration::take().is_some(), "alteration {index}, after another change");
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
            |it| it.sealed[0].last.0 ^= 1,
            |it| it.sealed_bytes ^= 1,
        ];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut altered = changes.clone();
            alter(&mut altered);
            assert!(!altered.is_intact(), "alteration {index}");
        }
    }
}
