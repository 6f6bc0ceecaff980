//! Guesses at which directory a whole path names.
//!
//! Walking down costs three cache misses a level. Checking a guess, by climbing from it and
//! comparing names, costs one. Every guess is checked, so hints are no part of the state: nothing
//! has to tell them of a rename, and they may be dropped at any time.

use std::cell::RefCell;

use xxhash_rust::xxh3::xxh3_64;

use super::DirectoryId;
use super::prefetch::fetch;

const WAYS: usize = 4;

/// Newest first. A hint has half of a path's hash above a directory's place, and zero is no hint.
type Bucket = [u64; WAYS];

#[derive(Clone, Copy)]
pub struct PathHash(u64);

impl PathHash {
    #[inline]
    pub fn of(path: &str) -> Self {
        PathHash(xxh3_64(path.as_bytes()))
    }

    /// `buckets` is a power of two, or zero, and then any index is out of range.
    #[inline]
    fn index(self, buckets: usize) -> usize {
        self.0 as usize & buckets.wrapping_sub(1)
    }

    #[inline]
    fn matches(self, hint: u64) -> bool {
        self.0 >> 32 == hint >> 32
    }
}

#[derive(Default)]
pub struct Hints(RefCell<Vec<Bucket>>);

/// A clone starts without hints, so that it takes constant time.
impl Clone for Hints {
    fn clone(&self) -> Self {
        Hints::default()
    }
}

impl Hints {
    #[inline]
    pub fn guess(&self, path: PathHash) -> Option<DirectoryId> {
        let buckets = self.0.borrow();
        let bucket = buckets.get(path.index(buckets.len()))?;
        // No early exit: which way matches cannot be predicted.
        let hint =
            bucket.iter().fold(0, |found, &hint| if path.matches(hint) { hint } else { found });
        (hint != 0).then_some(DirectoryId(hint as u32))
    }

    #[inline]
    pub fn prefetch(&self, path: PathHash) {
        let buckets = self.0.borrow();
        buckets.get(path.index(buckets.len())).map(fetch);
    }

    /// A table too small for `directories` is dropped rather than rehashed, so there is no pause.
    pub fn remember(&self, path: PathHash, directory: DirectoryId, directories: usize) {
        let mut buckets = self.0.borrow_mut();
        let wanted = (directories * 2 / WAYS).next_power_of_two();
        if buckets.len() < wanted {
            *buckets = vec![[0; WAYS]; wanted];
        }
        let index = path.index(buckets.len());
        let bucket = &mut buckets[index];
        let dropped = bucket.iter().position(|&hint| path.matches(hint)).unwrap_or(WAYS - 1);
        bucket.copy_within(..dropped, 1);
        bucket[0] = path.0 >> 32 << 32 | u64::from(directory.0);
    }
}
