//! How far earlier searches for leased files have come, so that short attempts add up.
//!
//! A hint decides no answer. A write to a hinted path names its lease, and a search that finds nothing begins
//! again from the path that its caller gave.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};

use xxhash_rust::xxh3::xxh3_64;

/// All are forgotten when their text would pass this.
const CAPACITY_BYTES: usize = 4 << 20;
/// About what a hint, or one more name in it, takes beside its text.
const OVERHEAD_BYTES: usize = 64;

/// A lease's token, and a hash of the path that its holder gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sought(u64, u64);

impl Sought {
    pub fn new(token: u64, path: &str) -> Sought {
        Sought(token, xxh3_64(path.as_bytes()))
    }
}

#[derive(Clone, Debug)]
pub enum LeaseHint {
    /// A write ran out of time after it had found the file here. The next uses this once, since the path's shard may die.
    Found(String),
    /// A search had these volumes left.
    Unsearched(Vec<String>),
    /// A search of all volumes had come as far as this one.
    Listed(String),
}

impl LeaseHint {
    fn size_bytes(&self) -> usize {
        match self {
            LeaseHint::Found(text) | LeaseHint::Listed(text) => OVERHEAD_BYTES + text.len(),
            LeaseHint::Unsearched(all) => all.iter().map(|it| OVERHEAD_BYTES + it.len()).sum(),
        }
    }
}

/// The hints, and the sum of their sizes.
#[derive(Default)]
pub struct LeaseHints(Mutex<(HashMap<Sought, LeaseHint>, usize)>);

impl LeaseHints {
    pub fn get(&self, sought: Sought) -> Option<LeaseHint> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).0.get(&sought).cloned()
    }

    pub fn set(&self, sought: Sought, hint: Option<LeaseHint>) {
        let (all, bytes) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *bytes -= all.remove(&sought).map_or(0, |old| old.size_bytes());
        let Some(hint) = hint else { return };
        if *bytes + hint.size_bytes() > CAPACITY_BYTES {
            (*all, *bytes) = Default::default();
        }
        *bytes += hint.size_bytes();
        all.insert(sought, hint);
    }
}
