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

/// A chunk is no larger than this, unless it has one record. A read scans at most two chunks to find
/// its ends, and the first append after a clone copies one. It is part of the stored format.
pub const CHUNK_BYTES: usize = 16 << 10;
/// About what a chunk takes beside its bytes: its fields, and its node in the tree.
const CHUNK_OVERHEAD_BYTES: u64 = 160;
/// A chunk's checksum is a sum over blocks of this size, so that an append hashes only the last again.
const BLOCK_BYTES: usize = 1 << 10;
const FAULT: &str = "a chunk of a stream does not match its checksum or its key";

/// A place between two records: how many records come before it, and how many packed bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub position: u64,
    pub offset: u64,
}

impl Mark {
    fn after(self, record: Record<'_>) -> Mark {
        Mark { position: self.position + 1, offset: self.offset + record.packed.len() as u64 }
    }
}

#[derive(Clone, PartialEq, Eq)]
struct Chunk {
    start: Mark,
    end: Mark,
    packed: Vec<u8>,
    /// The wrapping sum of its records' hashes, each seeded with its position.
    digest: u64,
    /// Of its marks and its bytes. The digest would take far longer to check if the records are small.
    checksum: u64,
}

impl Default for Chunk {
    fn default() -> Chunk {
        Chunk::empty(Mark::default())
    }
}

impl Chunk {
    fn empty(at: Mark) -> Chunk {
        Chunk { start: at, end: at, packed: Vec::new(), digest: 0, checksum: checksum(&(at, at)) }
    }

    /// The part of the checksum that covers the marks, and the blocks from the one with byte `index` on.
    fn sum_from(&self, index: usize) -> u64 {
        let first = index / BLOCK_BYTES;
        let blocks = self.packed[first * BLOCK_BYTES..].chunks(BLOCK_BYTES).zip(first as u64..);
        let hashes = blocks.map(|(block, number)| xxh3_64_with_seed(block, number));
        hashes.fold(checksum(&(self.start, self.end)), u64::wrapping_add)
    }

    fn checked(&self) -> &Chunk {
        if self.sum_from(0) != self.checksum {
            alteration::report(FAULT);
        }
        self
    }

    #[inline]
    fn push(&mut self, record: Record<'_>) {
        self.packed.extend_from_slice(record.packed);
        self.digest = self.digest.wrapping_add(xxh3_64_with_seed(record.packed, self.end.position));
        self.end = self.end.after(record);
    }

    /// The part of the chunk that lies between two marks, which may be outside it.
    fn between(&self, from: Mark, to: Mark) -> &[u8] {
        let index = |mark: Mark| {
            (mark.offset.saturating_sub(self.start.offset) as usize).min(self.packed.len())
        };
        &self.packed[index(from)..index(to)]
    }

    fn size_bytes(&self) -> u64 {
        CHUNK_OVERHEAD_BYTES + self.packed.capacity() as u64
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
            if tail.packed.len() + record.packed.len() > CHUNK_BYTES && !tail.packed.is_empty() {
                tail.checksum = tail.checksum.wrapping_add(tail.sum_from(summed_bytes));
                // The copy takes no more memory than it needs, and the tail's buffer stays in the cache.
                let full = tail.clone();
                tail.packed.clear();
                tail.packed.shrink_to(2 * CHUNK_BYTES);
                (tail.start, tail.digest, tail.checksum, summed_bytes) = (tail.end, 0, 0, 0);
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
        chunks.map(move |chunk| chunk.checked().between(from, to))
    }

    pub fn digest(&self) -> u64 {
        self.sealed_digest.wrapping_add(self.tail.digest)
    }

    pub fn size_bytes(&self) -> u64 {
        self.sealed_size_bytes + self.tail.size_bytes()
    }

    /// Whether every chunk, and each total over them, is what the records' bytes make it.
    pub fn is_sound(&self) -> bool {
        let (mut again, mut digest) = (Chunk::empty(self.held_from()), 0u64);
        for chunk in self.sealed.values().chain([&*self.tail]) {
            again.packed.clear();
            (again.start, again.digest) = (again.end, 0);
            unpack(&chunk.packed).for_each(|record| again.push(record));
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
            let mut mark = if from.position > chunk.start.position { from } else { chunk.start };
            for record in unpack(chunk.checked().between(mark, chunk.end)) {
                if is_past(mark.after(record)) {
                    return [mark, mark.after(record)];
                }
                mark = mark.after(record);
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
        Arc::make_mut(&mut in_tail.tail).packed[5] ^= 1;
        in_sealed.sealed.get_mut(&512).unwrap().packed[64] ^= 1;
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
            |it| *Arc::make_mut(&mut it.tail).packed.last_mut().unwrap() ^= 1,
            |it| it.sealed.get_mut(&512).unwrap().packed[0] ^= 64,
            |it| it.sealed.get_mut(&768).unwrap().packed[70] ^= 1,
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
    fn a_clone_shares_its_sealed_chunks_after_the_original_has_changed() {
        let mut original = records(1000);
        let clone = original.clone();
        original.append(Batch::of(vec![[8; 63]; 1000]).unwrap().packed());
        original.trim(original.mark_at(300));
        assert!(std::ptr::eq(&original.sealed[&512], &clone.sealed[&512]));
        assert_eq!((clone.first().position, clone.end().position), (0, 1000));
    }
}
