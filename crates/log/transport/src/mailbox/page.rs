//! The memory that a sidecar shares with one client, and the two mailboxes in it.
//!
//! The other process may change any byte at any time. So every access is atomic, a length is bounded
//! before it is used, bytes are copied out before they are looked at, and nothing is retried.

use std::io;
use std::os::fd::BorrowedFd;
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};

use gridlog_machine::cache::{LINE_BYTES, fetch_line, fetch_span};
use rustix::fs::{SealFlags, fcntl_get_seals, fstat};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// A mailbox must hold what a client sends or is sent while the other side is behind. The rest goes by
/// socket, which costs both sides more just when they have no time. Only the parts in use take memory.
pub const PAGE_BYTES: usize = 32 << 10;
/// Each mailbox is its state, followed by its bytes. Both are read and written in words.
const WORD_BYTES: usize = size_of::<u64>();
const REQUESTS_BYTES: usize = 8 << 10;
const ANSWERS_BYTES: usize = 22 << 10;
/// The mailboxes begin at one of this many cache lines. If those of all pages began at the same,
/// they would compete for a few sets of the cache.
pub const COLOURS: u8 = ((PAGE_BYTES - REQUESTS_BYTES - ANSWERS_BYTES) / LINE_BYTES) as u8;
/// Half of the mappings that Linux allows a process by default. The allocator needs the rest.
const MOST_PAGES: usize = 32_000;

static PAGES: AtomicUsize = AtomicUsize::new(0);

/// A mapping of [`PAGE_BYTES`]. Its first byte is the colour.
pub struct Page(NonNull<AtomicU8>);

#[allow(unsafe_code)]
// SAFETY: it is a pointer to atomics, which it owns.
unsafe impl Send for Page {}
#[allow(unsafe_code)]
// SAFETY: as above.
unsafe impl Sync for Page {}

impl Page {
    /// It refuses a file that could be truncated, since touching the lost part would end this process.
    #[allow(unsafe_code)]
    pub fn map(file: BorrowedFd<'_>) -> io::Result<Arc<Page>> {
        let is_sealed = fcntl_get_seals(file)?.contains(SealFlags::SHRINK);
        if !is_sealed || fstat(file)?.st_size != PAGE_BYTES as _ {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        if PAGES.load(Relaxed) >= MOST_PAGES {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses an address that is not in use.
        let start =
            unsafe { mmap(ptr::null_mut(), PAGE_BYTES, access, MapFlags::SHARED, file, 0)? };
        PAGES.fetch_add(1, Relaxed);
        Ok(Arc::new(Page(NonNull::new(start.cast()).expect("no mapping begins at zero"))))
    }

    /// How many this process has.
    pub fn count() -> usize {
        PAGES.load(Relaxed)
    }

    #[allow(unsafe_code)]
    pub fn colour(&self) -> &AtomicU8 {
        // SAFETY: the mapping lives as long as `self`.
        unsafe { self.0.as_ref() }
    }

    /// The mailboxes for requests and for answers.
    #[allow(unsafe_code)]
    pub fn mailboxes(self: Arc<Page>, colour: u8) -> [Mailbox; 2] {
        let first = (1 + usize::from(colour % COLOURS)) * LINE_BYTES;
        [(first, REQUESTS_BYTES), (first + REQUESTS_BYTES, ANSWERS_BYTES)].map(|(offset, bytes)| {
            assert!(offset + bytes <= PAGE_BYTES && offset % WORD_BYTES == 0);
            // SAFETY: that has shown the offset to be within the mapping.
            let state = unsafe { self.0.add(offset) }.cast();
            Mailbox { state, capacity: bytes - WORD_BYTES, _page: self.clone() }
        })
    }
}

impl Drop for Page {
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        // SAFETY: every mailbox keeps its page alive, so nothing points into this one.
        _ = unsafe { munmap(self.0.as_ptr().cast(), PAGE_BYTES) };
        PAGES.fetch_sub(1, Relaxed);
    }
}

/// The parts of a mailbox's state. The upper half counts the socket's bytes that the reader has had.
const LENGTH: u64 = 0xffff;
const OPEN: u64 = 1 << 16;

/// Bytes on their way from one writer to one reader.
#[derive(Clone)]
pub struct Mailbox {
    state: NonNull<AtomicU64>,
    capacity: usize,
    _page: Arc<Page>,
}

#[allow(unsafe_code)]
// SAFETY: it points to atomics in a page that it keeps alive.
unsafe impl Send for Mailbox {}

/// Where a mailbox is, or was. It can be kept where the mailbox itself would be a cache miss away.
#[derive(Clone, Copy)]
pub struct Hint(usize);

impl Hint {
    /// Asks for the memory of a usual request or answer, which the other side's core last wrote.
    #[inline]
    pub fn prefetch(self) {
        fetch_span(ptr::without_provenance::<u8>(self.0), 3 * LINE_BYTES);
    }
}

impl Mailbox {
    #[inline]
    #[allow(unsafe_code)]
    fn parts(&self) -> (&AtomicU64, &[AtomicU64]) {
        // SAFETY: `Page::mailboxes` has checked that both are aligned, and lie apart within the page.
        // Atomics may have any value, and may be changed by others while they are borrowed.
        unsafe {
            let words =
                NonNull::slice_from_raw_parts(self.state.add(1), self.capacity / WORD_BYTES);
            (self.state.as_ref(), words.as_ref())
        }
    }

    #[inline]
    pub fn hint(&self) -> Hint {
        Hint(self.state.addr().get())
    }

    /// Adds all of `new`, if the mailbox is open and has room, and the reader has had all the bytes
    /// that were `sent` by socket. Returns how many bytes it held before.
    #[inline]
    pub(super) fn post(&self, new: &[u8], sent: u32) -> Option<usize> {
        let (state, words) = self.parts();
        let before = state.load(Acquire);
        let held = (before & LENGTH) as usize;
        if held + new.len() > self.capacity || before & !LENGTH != u64::from(sent) << 32 | OPEN {
            return None;
        }
        store(words, held, new);
        state.compare_exchange(before, before + new.len() as u64, Release, Relaxed).ok()?;
        Some(held)
    }

    #[inline]
    pub fn prefetch_state(&self) {
        fetch_line(self.state.as_ptr());
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.parts().0.load(Relaxed) & LENGTH == 0
    }

    /// Lets no more be posted, and returns how many bytes it holds.
    #[inline]
    pub fn close(&self) -> usize {
        ((self.parts().0.fetch_and(!OPEN, AcqRel) & LENGTH) as usize).min(self.capacity)
    }

    /// Fills `out` with bytes that it held when it was [closed](Self::close).
    #[inline]
    pub(super) fn copy(&self, from: usize, out: &mut [u8]) {
        load(self.parts().1, from, out);
    }

    /// Empties a closed mailbox, whose reader has `received` so many bytes by socket.
    #[inline]
    pub(super) fn reset(&self, received: u32, is_open: bool) {
        self.parts().0.store(u64::from(received) << 32 | if is_open { OPEN } else { 0 }, Release);
    }
}

/// Writes `bytes` from the byte offset `at`. Those before it keep their values, since a reader may be
/// copying them. The rest of the last word is overwritten.
#[inline]
fn store(words: &[AtomicU64], at: usize, bytes: &[u8]) {
    let skew = at % WORD_BYTES;
    let (head, rest) = bytes.split_at(bytes_to_word_boundary(at).min(bytes.len()));
    if !head.is_empty() {
        let first = &words[at / WORD_BYTES];
        let mut word = first.load(Relaxed).to_ne_bytes();
        word[skew..skew + head.len()].copy_from_slice(head);
        first.store(u64::from_ne_bytes(word), Relaxed);
    }
    let (words, (whole, tail)) = (&words[at.div_ceil(WORD_BYTES)..], rest.as_chunks());
    words.iter().zip(whole).for_each(|(to, &word)| to.store(u64::from_ne_bytes(word), Relaxed));
    if !tail.is_empty() {
        let mut word = [0; WORD_BYTES];
        word[..tail.len()].copy_from_slice(tail);
        words[whole.len()].store(u64::from_ne_bytes(word), Relaxed);
    }
}

/// Fills `out` from the byte offset `at`.
#[inline]
fn load(words: &[AtomicU64], at: usize, out: &mut [u8]) {
    let bytes_of = |word: &AtomicU64| word.load(Relaxed).to_ne_bytes();
    let (head, rest) = out.split_at_mut(bytes_to_word_boundary(at).min(out.len()));
    if !head.is_empty() {
        head.copy_from_slice(&bytes_of(&words[at / WORD_BYTES])[at % WORD_BYTES..][..head.len()]);
    }
    let (words, (whole, tail)) = (&words[at.div_ceil(WORD_BYTES)..], rest.as_chunks_mut());
    whole.iter_mut().zip(words).for_each(|(to, word)| *to = bytes_of(word));
    if !tail.is_empty() {
        tail.copy_from_slice(&bytes_of(&words[whole.len()])[..tail.len()]);
    }
}

#[inline]
fn bytes_to_word_boundary(at: usize) -> usize {
    at.next_multiple_of(WORD_BYTES) - at
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_come_out_as_they_went_in_however_both_are_split() {
        let bytes: Vec<u8> = (1..=32).collect();
        for length in 0..=bytes.len() {
            for (stored, loaded) in (0..=length).flat_map(|a| (0..=length).map(move |b| (a, b))) {
                let words = [u64::MAX; 4].map(AtomicU64::new);
                store(&words, 0, &bytes[..stored]);
                store(&words, stored, &bytes[stored..length]);
                let mut out = vec![0; length];
                load(&words, 0, &mut out[..loaded]);
                load(&words, loaded, &mut out[loaded..]);
                assert_eq!(out, bytes[..length]);
            }
        }
    }
}
