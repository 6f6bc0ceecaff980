//! Bytes in blocks of one size.
//!
//! An allocator rounds each request up, by as much as half for a large one, and keeps each size in pages
//! of its own. With one size it takes what is counted, and what one stream frees any other can use.

use std::ops::Range;

pub const BLOCK_BYTES: usize = 1 << 10;
/// A block with its pointer, and its share of the allocator's headers.
const COUNTED_BLOCK_BYTES: usize = BLOCK_BYTES + BLOCK_BYTES / 32;

/// Invariant: `rest` is shorter than a block.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Blocks {
    #[allow(clippy::vec_box, reason = "each block must be an allocation of its own")]
    full: Vec<Box<[u8; BLOCK_BYTES]>>,
    rest: Vec<u8>,
}

impl Blocks {
    #[inline]
    pub fn len(&self) -> usize {
        self.full.len() * BLOCK_BYTES + self.rest.len()
    }

    #[inline]
    pub fn extend(&mut self, mut bytes: &[u8]) {
        while let Some((head, later)) = bytes.split_at_checked(BLOCK_BYTES - self.rest.len()) {
            let block = [&self.rest, head].concat().into_boxed_slice();
            self.full.push(block.try_into().expect("the two make a block"));
            self.rest.clear();
            bytes = later;
        }
        self.rest.extend_from_slice(bytes);
    }

    /// The bytes of a range, in one piece for each block.
    pub fn pieces(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)).map(move |number| {
            let (block, start) = (self.block(number), number * BLOCK_BYTES);
            &block[range.start.saturating_sub(start)..block.len().min(range.end - start)]
        })
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<u8> {
        self.block(index / BLOCK_BYTES).get(index % BLOCK_BYTES).copied()
    }

    pub fn shrink_to_fit(&mut self) {
        // The allocator would leave a vector that shrinks where it is.
        self.full = self.full.drain(..).collect();
        self.rest = self.rest.clone();
    }

    pub fn size_bytes(&self) -> u64 {
        (self.full.len() * COUNTED_BLOCK_BYTES + self.rest.capacity() * 5 / 4) as u64
    }

    #[inline]
    fn block(&self, number: usize) -> &[u8] {
        match self.full.get(number) {
            Some(block) => &block[..],
            None if number == self.full.len() => &self.rest,
            None => &[],
        }
    }
}

#[cfg(test)]
impl Blocks {
    /// Changes one byte, as bad memory would.
    pub fn flip(&mut self, index: usize, bits: u8) {
        let block =
            self.full.get_mut(index / BLOCK_BYTES).map_or(&mut self.rest[..], |it| &mut it[..]);
        block[index % BLOCK_BYTES] ^= bits;
    }
}
