//! The names that a thread made. Nobody else changes them, so it knows every answer about them.

use std::collections::VecDeque;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::namespace::{Folder, Model};
use crate::random::hash;

/// Beyond this many in a pool, some are left in the namespace for good.
const POOL_ENTRIES: usize = 1 << 16;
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
    Unfurnished,
    /// A directory with a file in it, which must follow it through its renames.
    Furnished,
}

#[derive(Clone, Copy, Debug)]
pub struct Own {
    pub sort: Sort,
    pub place: Place,
    /// The id and size of the file: for a furnished directory, of the one inside.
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

/// A name is taken out while a request about it is under way, so there is only one at a time. If
/// the outcome is unknown it never comes back.
pub struct Pools {
    idle: [Vec<Own>; 4],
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
    pub fn bury(&mut self, place: Place) {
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
