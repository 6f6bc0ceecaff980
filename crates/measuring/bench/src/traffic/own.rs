//! The names that a thread made. Nobody else changes them, so it knows every answer about them.

use std::collections::VecDeque;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::namespace::{Folder, Model};
use crate::random::hash;

/// The most names that a pool remembers. Those that it forgets stay in the namespace.
const POOL_ENTRIES: usize = 1 << 16;
/// How many recently removed names are remembered, to check that they are missing.
const GONE_ENTRIES: usize = 64;

/// Where a name is. Every create and rename draws a new `name`, so none is ever used twice.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub folder: Folder,
    pub name: u64,
}

impl Place {
    #[inline]
    pub fn path(&self, model: &Model, path: &mut Vec<u8>) {
        model.folder_path(self.folder, path);
        model.names.push_made(self.name, path);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sort {
    File,
    /// A directory that will be deleted.
    Empty,
    /// A directory that will be given a file.
    AwaitingFile,
    /// A directory with a file in it, which must follow it through its renames.
    WithFile,
    /// A name that a write with an unknown outcome may have left behind. It is only ever deleted.
    Uncertain,
}

#[derive(Clone, Copy, Debug)]
pub struct Own {
    pub sort: Sort,
    pub place: Place,
    /// The id and size of the file: for a directory with a file, of the one inside.
    pub id: u64,
    pub size: u32,
}

impl Own {
    /// The path of the file: for a directory, of the one that is, or will be, inside.
    #[inline]
    pub fn file_path(&self, model: &Model, path: &mut Vec<u8>) {
        self.place.path(model, path);
        if self.sort != Sort::File {
            model.names.push_made(hash(0, self.size.into()), path);
        }
    }
}

/// A thread's names that have no request outstanding, by [`Sort`].
///
/// A name leaves its pool while a request about it is outstanding, so it has one at a time. It must
/// be put back whatever the outcome, or it would never be deleted.
pub struct Pools {
    idle: [Vec<Own>; 5],
    gone: VecDeque<Place>,
    names: u64,
    drawn: u64,
}

impl Pools {
    pub fn new(names: u64) -> Pools {
        Pools { idle: Default::default(), gone: VecDeque::new(), names, drawn: 0 }
    }

    #[inline]
    pub fn fresh_name(&mut self) -> u64 {
        self.drawn += 1;
        hash(self.names, self.drawn)
    }

    #[inline]
    pub fn put(&mut self, own: Own) {
        let pool = &mut self.idle[own.sort as usize];
        if pool.len() == POOL_ENTRIES {
            pool.swap_remove(own.place.name as usize % POOL_ENTRIES);
        }
        pool.push(own);
    }

    /// Schedules the deletion of a name that may or may not exist. A directory with a file in it
    /// cannot be deleted, so it is forgotten.
    pub fn put_uncertain(&mut self, own: Own) {
        if own.sort != Sort::WithFile {
            self.put(Own { sort: Sort::Uncertain, ..own });
        }
    }

    #[inline]
    pub fn take(&mut self, sort: Sort, rng: &mut SmallRng) -> Option<Own> {
        let pool = &mut self.idle[sort as usize];
        (!pool.is_empty()).then(|| pool.swap_remove(rng.random_range(0..pool.len())))
    }

    /// The one that was last answered about, which a stale read is likeliest to get wrong.
    #[inline]
    pub fn take_newest(&mut self, sort: Sort) -> Option<Own> {
        self.idle[sort as usize].pop()
    }

    #[inline]
    pub fn note_removed(&mut self, place: Place) {
        if self.gone.len() == GONE_ENTRIES {
            self.gone.pop_front();
        }
        self.gone.push_back(place);
    }

    /// A name that was deleted or renamed away just now.
    #[inline]
    pub fn take_gone(&mut self) -> Option<Place> {
        self.gone.pop_back()
    }
}
