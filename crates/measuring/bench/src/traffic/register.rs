//! Checks files that many clients share, as they run and without keeping a history.
//!
//! Every write to a file is answered with its version, so the order of the writes is known, and
//! linearizability comes down to three rules. No two writes get one version. A version has one
//! value. And an operation sees every version that was answered to anybody before it was sent: a
//! read gives that version or a later one, and a write a later one.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use gridlog_machine::cache::fetch_line;
use gridlog_metadata::api::Attributes;

use super::page::is_as_made;
use crate::namespace::{FileSeed, SIZE_BITS};

/// A version's value is kept until a later one falls in the same place, which takes about this many
/// writes. It is prime, so that versions at any regular distance use all the places.
const VERSIONS_KEPT: usize = 251;
/// A value is packed with the low bits of its version. A run's versions differ in those.
const VERSION_MASK: u64 = u64::MAX >> (SIZE_BITS + 1);
const RECENT_FILES: usize = 4096;

type Checked = Result<(), &'static str>;

/// What all the threads of a process have been told about one file.
pub struct Register {
    id: AtomicU64,
    version: AtomicU64,
    token: AtomicU64,
    /// Each packs a version, its size, and whether the write that made it has been answered.
    values: [AtomicU64; VERSIONS_KEPT],
}

impl Register {
    pub fn new() -> Register {
        let zero = || AtomicU64::new(0);
        let values = std::array::from_fn(|_| zero());
        Register { id: zero(), version: zero(), token: zero(), values }
    }

    #[inline]
    pub fn prefetch(&self) {
        fetch_line(&self.version);
    }

    pub fn version(&self) -> u64 {
        self.version.load(SeqCst)
    }

    pub fn token(&self) -> u64 {
        self.token.load(SeqCst)
    }

    pub fn leased(&self, token: u64) {
        raise(&self.token, token);
    }

    pub fn wrote(&self, version: u64, size: u64) -> Checked {
        self.note(version, size, true)
    }

    pub fn read(&self, id: u64, version: u64, size: u64) -> Checked {
        let known = raise(&self.id, id);
        if known != 0 && known != id {
            return Err("the file's id changed");
        }
        self.note(version, size, false)
    }

    fn note(&self, version: u64, size: u64, written: bool) -> Checked {
        raise(&self.version, version);
        let slot = &self.values[version as usize % VERSIONS_KEPT];
        let version = version & VERSION_MASK;
        let value = version << SIZE_BITS | size;
        let known = raise(slot, value << 1 | u64::from(written));
        if known >> (SIZE_BITS + 1) != version {
            Ok(())
        } else if written && known & 1 == 1 {
            Err("two writes were given the same version")
        } else if known >> 1 != value {
            Err("one version was seen with two sizes")
        } else {
            Ok(())
        }
    }
}

/// `fetch_max`, but it leaves the cache line shared when there is nothing new.
fn raise(cell: &AtomicU64, value: u64) -> u64 {
    let known = cell.load(SeqCst);
    if known >= value { known } else { cell.fetch_max(value, SeqCst) }
}

/// The versions of files that one thread saw lately, for the files that have no [`Register`].
pub struct Recent(Box<[(FileSeed, u64)]>);

impl Recent {
    pub fn new() -> Recent {
        Recent(vec![(FileSeed(0), 0); RECENT_FILES].into())
    }

    #[inline]
    pub fn version(&self, file: FileSeed) -> u64 {
        let (known, version) = self.0[file.0 as usize % RECENT_FILES];
        if known == file { version } else { 0 }
    }

    #[inline]
    pub fn prefetch(&self, file: FileSeed) {
        fetch_line(&self.0[file.0 as usize % RECENT_FILES]);
    }

    /// No read can show a file older than it was made, so that is not worth a place.
    #[inline]
    pub fn read(&mut self, file: FileSeed, seen: &Attributes) {
        if !is_as_made(seen) {
            self.saw(file, seen.version);
        }
    }

    #[inline]
    pub fn saw(&mut self, file: FileSeed, version: u64) {
        if version > self.version(file) {
            self.0[file.0 as usize % RECENT_FILES] = (file, version);
        }
    }
}
