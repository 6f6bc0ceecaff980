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

pub const PAGE_BYTES: usize = 8 << 10;
/// Each mailbox is its state, followed by its bytes.
const STATE_BYTES: usize = size_of::<u64>();
const REQUESTS_BYTES: usize = 1 << 10;
const ANSWERS_BYTES: usize = 5 << 10;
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
            assert!(offset + bytes <= PAGE_BYTES && offset % STATE_BYTES == 0);
            // SAFETY: that has shown the offset to be within the mapping.
            let state = unsafe { self.0.add(offset) }.cast();
            Mailbox { state, capacity: bytes - STATE_BYTES, _page: self.clone() }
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
    fn parts(&self) -> (&AtomicU64, &[AtomicU8]) {
        // SAFETY: `Page::mailboxes` has checked that both are aligned, and lie apart within the page.
        // Atomics may have any value, and may be changed by others while they are borrowed.
        unsafe {
            let bytes = NonNull::slice_from_raw_parts(self.state.add(1).cast(), self.capacity);
            (self.state.as_ref(), bytes.as_ref())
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
        let (state, bytes) = self.parts();
        let before = state.load(Acquire);
        let held = (before & LENGTH) as usize;
        let room = bytes.get(held..held + new.len());
        let room = room.filter(|_| before & !LENGTH == u64::from(sent) << 32 | OPEN)?;
        room.iter().zip(new).for_each(|(to, &byte)| to.store(byte, Relaxed));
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
        out.iter_mut().zip(&self.parts().1[from..]).for_each(|(to, byte)| *to = byte.load(Relaxed));
    }

    /// Empties a closed mailbox, whose reader has `received` so many bytes by socket.
    #[inline]
    pub(super) fn reset(&self, received: u32, is_open: bool) {
        self.parts().0.store(u64::from(received) << 32 | if is_open { OPEN } else { 0 }, Release);
    }
}
