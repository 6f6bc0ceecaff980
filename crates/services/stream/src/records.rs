//! The records of one stream, in chunks that a clone shares.
//!
//! Where a chunk ends depends only on the records, and a checkpoint holds whole chunks. So every
//! replica has the same chunks, and the digest may cover records that are trimmed but still held.
//! A trim then only moves a mark and drops chunks, and never hashes a record again.
//!
//! Each chunk also has a checksum, which is for memory only. Whatever reads a chunk checks it first, and
//! [reports](alteration) a mismatch.

use std::sync::Arc;

use gridlog_machine::alteration;
use gridlog_machine::checked::checksum;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::batch::{Record, unpack};
use crate::blocks::{BLOCK_BYTES, Blocks};

/// A chunk is no larger than this, unless it has one record. A read scans at most two chunks to find
/// its ends, and the first append after a clone copies one. It is part of the stored format.
pub const CHUNK_BYTES: usize = 16 << 10;
/// About what a chunk takes beside its bytes: its fields, and its node in the tree.
const CHUNK_OVERHEAD_BYTES: u64 = 256;
/// A search scans at most this many records, however small they are.
const RECORDS_PER_SHORTCUT: u64 = 256;
const FAULT: &str = "a chunk of a stream does not match its checksum or its key";

/// A place between two records: how many records come before it, and how many packed bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub position: u64,
    pub offset: u64,
}

impl Mark {
    fn after(self, packed_bytes: usize) -> Mark {
        Mark { position: self.position + 1, offset: self.offset + packed_bytes as u64 }
    }
}

#[derive(Clone, PartialEq, Eq)]
struct Chunk {
    start: Mark,
    end: Mark,
    packed: Blocks,
    /// Where each run of [`RECORDS_PER_SHORTCUT`] records ends in `packed`.
    shortcuts: Vec<u16>,
    /// The wrapping sum of its records' hashes, each seeded with its position.
    digest: u64,
    /// A sum over its marks and its blocks, so that an append hashes only the last block again. The digest
    /// would take far longer to check if the records are small.
    checksum: u64,
}

impl Default for Chunk {
    fn default() -> Chunk {
        Chunk::empty(Mark::default())
    }
}

impl Chunk {
    fn empty(at: Mark) -> Chunk {
        let (packed, shortcuts) = Default::default();
        let chunk = Chunk { start: at, end: at, packed, shortcuts, digest: 0, checksum: 0 };
        Chunk { checksum: chunk.sum_from(0), ..chunk }
    }

    /// The part of the checksum that covers the marks, and the blocks from the one with byte `index` on.
    fn sum_from(&self, index: usize) -> u64 {
        let first = index / BLOCK_BYTES;
        let blocks = self.packed.pieces(first * BLOCK_BYTES..self.packed.len()).zip(first as u64..);
        let hashes = blocks.map(|(block, number)| xxh3_64_with_seed(block, number));
        hashes.fold(checksum(&(self.start, self.end, &self.shortcuts)), u64::wrapping_add)
    }

    fn checked(&self) -> &Chunk {
        if self.sum_from(0) != self.checksum {
            alteration::report(FAULT);
        }
        self
    }

    #[inline]
    fn push(&mut self, record: Record<'_>) {
        self.packed.extend(record.packed);
        self.digest = self.digest.wrapping_add(xxh3_64_with_seed(record.packed, self.end.position));
        self.end = self.end.after(record.packed.len());
        if (self.end.position - self.start.position).is_multiple_of(RECORDS_PER_SHORTCUT) {
            self.shortcuts.push(self.packed.len() as u16);
        }
    }

    /// The part of the chunk that lies between two marks, which may be outside it.
    fn between(&self, from: Mark, to: Mark) -> impl Iterator<Item = &[u8]> {
        let index = |mark: Mark| {
            (mark.offset.saturating_sub(self.start.offset) as usize).min(self.packed.len())
        };
        self.packed.pieces(index(from)..index(to))
    }

    /// The mark after the record that begins at `mark`. The record's length may lie in two blocks.
    #[inline]
    fn next(&self, mark: Mark) -> Option<Mark> {
        let (index, mut length) = (mark.offset.checked_sub(self.start.offset)? as usize, 0);
        for place in 0..size_of::<u64>() + 2 {
            let byte = self.packed.get(index + place)?;
            length |= usize::from(byte & 0x7f) << (7 * place);
            if byte < 0x80 {
                return (length <= self.packed.len()).then(|| mark.after(place + 1 + length));
            }
        }
        None
    }

    /// The marks from which a search may begin, in order.
    fn starts(&self) -> impl Iterator<Item = Mark> {
        let offsets = [0].into_iter().chain(self.shortcuts.iter().copied());
        offsets.zip(0..).map(|(offset, runs)| Mark {
            position: self.start.position + runs * RECORDS_PER_SHORTCUT,
            offset: self.start.offset + u64::from(offset),
        })
    }

    fn size_bytes(&self) -> u64 {
        CHUNK_OVERHEAD_BYTES + self.packed.size_bytes() + 2 * self.shortcuts.capacity() as u64
    }
}

/// Invariant: the sealed chunks and then the tail follow one another without a gap, and `first` is
/// in the oldest of them. Each has a record that is kept, unless it is an empty tail.
#[derive(Clone, Default)]
pub struct Records {
    first: Mark,
    /// By the position at which each ends.
    sealed: RedBlackTreeMapSync<u64, Chunk>,
    sealed_digest: u64,
    sealed_size_bytes: u64,
    tail: Arc<Chunk>,
}

impl Records {
    pub fn starting_at(start: Mark) -> Records {
        Records { first: start, tail: Arc::new(Chunk::empty(start)), ..Records::default() }
    }

    /// The mark before the oldest record that is kept.
    pub fn first(&self) -> Mark {
        self.first
    }

    pub fn end(&self) -> Mark {
        self.tail.end
    }

    /// The mark before the oldest record that is still in memory.
    pub fn held_from(&self) -> Mark {
        self.sealed.first().map_or(self.tail.start, |(_, chunk)| chunk.start)
    }

    pub fn kept_bytes(&self) -> u64 {
        self.end().offset - self.first.offset
    }

    pub fn append(&mut self, packed: &[u8]) {
        let tail = Arc::make_mut(&mut self.tail);
        // Taking the old sum off, and adding the new one, lets a mismatch outlast the append.
        let mut summed_bytes = tail.packed.len();
        tail.checksum = tail.checksum.wrapping_sub(tail.sum_from(summed_bytes));
        for record in unpack(packed) {
            if tail.packed.len() + record.packed.len() > CHUNK_BYTES && tail.packed.len() > 0 {
                tail.checksum = tail.checksum.wrapping_add(tail.sum_from(summed_bytes));
                let mut full = std::mem::replace(tail, Chunk::empty(tail.end));
                full.packed.shrink_to_fit();
                (tail.checksum, summed_bytes) = (0, 0);
                self.sealed_digest = self.sealed_digest.wrapping_add(full.digest);
                self.sealed_size_bytes += full.size_bytes();
                self.sealed.insert_mut(full.end.position, full);
            }
            tail.push(record);
        }
        tail.checksum = tail.checksum.wrapping_add(tail.sum_from(summed_bytes));
    }

    /// Drops the records before `mark`, which must be from `first` to `end`.
    pub fn trim(&mut self, mark: Mark) {
        self.first = mark;
        while let Some((&end, chunk)) = self.sealed.first().filter(|it| *it.0 <= mark.position) {
            self.sealed_digest = self.sealed_digest.wrapping_sub(chunk.digest);
            self.sealed_size_bytes -= chunk.size_bytes();
            self.sealed.remove_mut(&end);
        }
        if mark == self.end() {
            self.tail = Arc::new(Chunk::empty(mark));
        }
    }

    /// Drops the oldest records until no more than `max_bytes` are kept.
    pub fn trim_to_fit(&mut self, max_bytes: u64) {
        let least = self.end().offset.saturating_sub(max_bytes);
        let fits = |mark: Mark| mark.offset >= least;
        if !fits(self.first) {
            self.trim(self.search(self.first, fits)[1]);
        }
    }

    /// The mark before a position, which must be from `first` to `end`.
    pub fn mark_at(&self, position: u64) -> Mark {
        if position == self.end().position {
            return self.end();
        }
        let chunk = self.chunks_from(position).next().unwrap_or(&self.tail);
        self.search(chunk.start, |mark| mark.position > position)[0]
    }

    /// Where a page that begins at `from` ends: after as many records as fit, but at least one.
    pub fn end_of_page(&self, from: Mark, max_bytes: u64) -> Mark {
        let [fitting, over] = self.search(from, |mark| mark.offset - from.offset > max_bytes);
        if fitting == from { over } else { fitting }
    }

    /// The packed records between two marks, in pieces.
    pub fn between(&self, from: Mark, to: Mark) -> impl Iterator<Item = &[u8]> {
        let chunks = self.chunks_from(from.position);
        let chunks = chunks.take_while(move |chunk| chunk.start.position < to.position);
        chunks.flat_map(move |chunk| chunk.checked().between(from, to))
    }

    /// The bytes of each chunk that has a record.
    pub fn chunks(&self) -> impl Iterator<Item = &Blocks> {
        let chunks = self.chunks_from(self.held_from().position);
        chunks.map(|chunk| &chunk.checked().packed).filter(|packed| packed.len() > 0)
    }

    pub fn digest(&self) -> u64 {
        self.sealed_digest.wrapping_add(self.tail.digest)
    }

    pub fn size_bytes(&self) -> u64 {
        self.sealed_size_bytes + self.tail.size_bytes()
    }

    /// Copies the chunks from the one with `position` on to new allocations, and takes their sizes off the
    /// budget. Returns the position from which to go on if the budget ends first.
    pub fn relocate(&mut self, mut position: u64, budget_bytes: &mut u64) -> Option<u64> {
        // While a clone shares the map, a change copies the chunk and each node on its way.
        let old = self.sealed.clone();
        let mut chunks = old.range(position + 1..);
        while *budget_bytes > 0 {
            let Some((end, before)) = chunks.next() else {
                self.tail = Arc::new(Chunk::clone(&self.tail));
                *budget_bytes = budget_bytes.saturating_sub(self.tail.size_bytes());
                return None;
            };
            let bytes = self.sealed.get_mut(end)?.size_bytes();
            self.sealed_size_bytes = self.sealed_size_bytes - before.size_bytes() + bytes;
            (position, *budget_bytes) = (*end, budget_bytes.saturating_sub(bytes));
        }
        Some(position)
    }

    /// Whether every chunk, and each total over them, is what the records' bytes make it.
    pub fn is_sound(&self) -> bool {
        let (mut again, mut digest) = (Chunk::empty(self.held_from()), 0u64);
        for chunk in self.sealed.values().chain([&*self.tail]) {
            again = Chunk::empty(again.end);
            let packed = Vec::from_iter(chunk.packed.pieces(0..chunk.packed.len())).concat();
            unpack(&packed).for_each(|record| again.push(record));
            again.checksum = again.sum_from(0);
            if again != *chunk {
                return false;
            }
            digest = digest.wrapping_add(again.digest);
        }
        digest == self.digest() && self.sealed.iter().all(|(&end, it)| end == it.end.position)
    }

    /// The chunk that has `position`, and all later ones. A gap is reported, since an altered key or mark
    /// could otherwise have a chunk passed over unchecked.
    fn chunks_from(&self, mut position: u64) -> impl Iterator<Item = &Chunk> {
        let chunks = self.sealed.range(position + 1..).map(|(_, chunk)| chunk).chain([&*self.tail]);
        chunks.inspect(move |chunk| {
            if !(chunk.start.position..=chunk.end.position).contains(&position) {
                alteration::report(FAULT);
            }
            position = chunk.end.position;
        })
    }

    /// The last mark that is not past something, and the first that is, looking on from `from`.
    /// Both are the end if no mark is past it.
    fn search(&self, from: Mark, is_past: impl Fn(Mark) -> bool) -> [Mark; 2] {
        if let Some(chunk) = self.chunks_from(from.position).find(|chunk| is_past(chunk.end)) {
            let start = chunk
                .checked()
                .starts()
                .take_while(|&it| it.position <= from.position || !is_past(it))
                .last();
            let start = start.unwrap_or(chunk.start);
            let mut mark = if from.position > start.position { from } else { start };
            while let Some(next) = chunk.next(mark) {
                if is_past(next) {
                    return [mark, next];
                }
                mark = next;
            }
        }
        [self.end(); 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Batch;

    fn records(count: usize) -> Records {
        let mut records = Records::default();
        records.append(Batch::of(vec![[7; 63]; count]).unwrap().packed());
        records
    }

    #[test]
    fn a_record_that_is_altered_in_memory_is_noticed() {
        let sound = records(1000);
        assert!(sound.is_sound());
        let [mut in_tail, mut in_sealed] = [sound.clone(), sound];
        Arc::make_mut(&mut in_tail.tail).packed.flip(5, 1);
        in_sealed.sealed.get_mut(&512).unwrap().packed.flip(64, 1);
        assert!(!in_tail.is_sound() && !in_sealed.is_sound());
    }

    /// The whole stream from position 300 on, unless an alteration was reported.
    fn page(records: &Records) -> Option<Vec<u8>> {
        let from = records.mark_at(300);
        let pieces = records.between(from, records.end_of_page(from, 1 << 20));
        let page = Vec::from_iter(pieces).concat();
        alteration::take().is_none().then_some(page)
    }

    #[test]
    fn no_page_is_read_from_an_altered_chunk_without_a_report_even_after_an_append() {
        let alterations: [fn(&mut Records); 5] = [
            |it| Arc::make_mut(&mut it.tail).packed.flip((1000 - 768) * 64 - 1, 1),
            |it| it.sealed.get_mut(&512).unwrap().packed.flip(0, 64),
            |it| it.sealed.get_mut(&768).unwrap().packed.flip(70, 1),
            |it| it.sealed.get_mut(&768).unwrap().start.position ^= 1 << 20,
            |it| {
                let chunk = it.sealed[&512].clone();
                it.sealed = it.sealed.remove(&512).insert(0, chunk);
            },
        ];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut records = records(1000);
            assert_eq!(page(&records).unwrap().len(), 700 * 64);
            alter(&mut records);
            assert_eq!(page(&records), None, "alteration {index}");
            records.append(Batch::of(vec![[8; 63]; 100]).unwrap().packed());
            assert_eq!(page(&records), None, "alteration {index}, after an append");
        }
    }

    #[test]
    fn a_search_among_tiny_records_begins_near_its_goal() {
        let mut records = Records::default();
        records.append(Batch::of(vec![[]; 40_000]).unwrap().packed());
        for position in (0..40_000).step_by(51) {
            assert_eq!(records.mark_at(position), Mark { position, offset: position });
            let mut starts = records.chunks_from(position).next().unwrap().starts();
            assert!(starts.any(|it| (it.position..it.position + 256).contains(&position)));
        }
    }

    #[test]
    fn a_clone_shares_its_sealed_chunks_after_the_original_has_changed() {
        let mut original = records(1000);
        let clone = original.clone();
        original.append(Batch::of(vec![[8; 63]; 1000]).unwrap().packed());
        original.trim(original.mark_at(300));
        assert!(std::ptr::eq(&original.sealed[&512], &clone.sealed[&512]));
        assert_eq!((clone.first().position, clone.end().position), (0, 1000));
    }
}
