//! The bytes of unfinished requests, kept end to end in the order in which they came.
//!
//! A buffer for each request would be a few cache misses for each. These are written and read in
//! order, which the processor sees coming.

use gridlog_machine::cache::fetch_span;

use super::USUAL_REQUEST_BYTES;

/// A chunk takes no more once it has this much, and a request this large gets a chunk to itself. So
/// one slow request keeps less than twice this much of other requests from being freed.
const CHUNK_BYTES: usize = 8 << 10;

/// Where one request's bytes are.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    chunk: u32,
    start: u32,
    end: u32,
}

impl Span {
    pub fn size_bytes(self) -> u32 {
        self.end - self.start
    }
}

#[derive(Default)]
pub struct Shelf {
    chunks: Vec<Chunk>,
    /// The chunks with room. The last is being filled, and the others are empty.
    open: Vec<u32>,
}

#[derive(Default)]
struct Chunk {
    bytes: Vec<u8>,
    spans: u32,
}

impl Shelf {
    #[inline]
    pub fn put(&mut self, bytes: &[u8]) -> Span {
        if self.open.is_empty() || bytes.len() >= CHUNK_BYTES {
            self.open_empty_chunk();
        }
        let number = self.open[self.open.len() - 1];
        let chunk = &mut self.chunks[number as usize];
        let start = chunk.bytes.len() as u32;
        chunk.bytes.extend_from_slice(bytes);
        chunk.spans += 1;
        if chunk.bytes.len() >= CHUNK_BYTES {
            self.open.pop();
        }
        Span { chunk: number, start, end: chunk.bytes.len() as u32 }
    }

    /// Asks for the memory that the next [`put`](Self::put) will probably fill.
    #[inline]
    pub fn prefetch_end(&self) {
        if let Some(&number) = self.open.last() {
            let end = self.chunks[number as usize].bytes.as_ptr_range().end;
            fetch_span(end, USUAL_REQUEST_BYTES);
        }
    }

    #[inline]
    pub fn get(&self, span: Span) -> &[u8] {
        &self.chunks[span.chunk as usize].bytes[span.start as usize..span.end as usize]
    }

    #[inline]
    pub fn release(&mut self, span: Span) {
        let chunk = &mut self.chunks[span.chunk as usize];
        chunk.spans -= 1;
        if chunk.spans == 0 {
            if chunk.bytes.len() >= CHUNK_BYTES {
                self.open.insert(self.open.len().saturating_sub(1), span.chunk);
            }
            chunk.bytes.clear();
            chunk.bytes.shrink_to(2 * CHUNK_BYTES);
        }
    }

    /// Puts an empty chunk last in `open`. If one was being filled, the caller must fill the empty
    /// one at once, so that the other is last again.
    #[cold]
    fn open_empty_chunk(&mut self) {
        if let [.., empty, being_filled] = &mut self.open[..] {
            std::mem::swap(empty, being_filled);
        } else {
            self.open.push(self.chunks.len() as u32);
            self.chunks.push(Chunk::default());
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn bytes_last_until_they_are_released_and_chunks_are_used_again() {
        const MOST_KEPT: usize = 50;
        let (mut shelf, mut rng) = (Shelf::default(), SmallRng::seed_from_u64(1));
        let mut kept = Vec::new();
        for number in 0..20_000 {
            let length = [0, 100, 700, 3 * CHUNK_BYTES][rng.random_range(0..4)];
            let bytes = vec![number as u8; rng.random_range(0..=length)];
            kept.push((shelf.put(&bytes), bytes));
            while kept.len() > rng.random_range(MOST_KEPT / 2..MOST_KEPT) {
                let (span, bytes) = kept.swap_remove(rng.random_range(0..kept.len()));
                assert_eq!(shelf.get(span), bytes);
                shelf.release(span);
            }
        }
        assert!(shelf.chunks.len() <= MOST_KEPT, "{}", shelf.chunks.len());
    }

    /// A gateway charges for a request only until it finishes, so nothing of it may stay.
    #[test]
    fn a_small_request_does_not_keep_the_memory_of_a_large_one_that_has_finished() {
        const SMALL_REQUESTS: usize = 100;
        let (mut shelf, large) = (Shelf::default(), vec![0; 32 * CHUNK_BYTES]);
        for _ in 0..SMALL_REQUESTS {
            shelf.put(b"slow");
            let span = shelf.put(&large);
            shelf.release(span);
        }
        let held_bytes: usize = shelf.chunks.iter().map(|chunk| chunk.bytes.capacity()).sum();
        assert!(held_bytes < large.len(), "{held_bytes} bytes");
    }
}
