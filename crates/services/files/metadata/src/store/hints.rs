//! Guesses at which directory a whole path names.
//!
//! Walking down costs three cache misses a level. Checking a guess, by climbing from it and
//! comparing names, costs one. Every guess is checked, so hints are no part of the state: nothing
//! has to tell them of a rename, and they may be dropped at any time. For the same reason
//! readers that race to leave one need no lock.

use std::hash::{BuildHasher, Hasher};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::FixedState;
use gridlog_machine::cache::fetch_line;
use smallvec::SmallVec;

use super::{DirectoryId, Store};
use crate::lines::{Line, line_of};

const WAYS: usize = 4;
/// A directory that is deeper than this gets a hint only when it is used.
const MOST_LEVELS: usize = 32;
/// How many hints have their cache misses overlapped.
const GROUP: usize = 32;

/// Newest first. A hint has half of a path's hash above a directory's place, and zero is no hint.
#[derive(Default)]
#[repr(align(32))]
struct Bucket([AtomicU64; WAYS]);

#[derive(Clone, Copy)]
pub struct PathHash(u64);

impl PathHash {
    #[inline]
    pub fn of(path: &[u8]) -> Self {
        let mut hasher = FixedState::default().build_hasher();
        hasher.write(path);
        PathHash(hasher.finish())
    }

    /// Uses only the half that a hint keeps, so that hints can be moved to a larger table.
    #[inline]
    fn index(self, buckets: usize) -> usize {
        (((self.0 >> 32) * buckets as u64) >> 32) as usize
    }

    #[inline]
    fn matches(self, hint: u64) -> bool {
        self.0 >> 32 == hint >> 32
    }
}

#[derive(Default)]
pub struct Hints(OnceLock<Box<[Bucket]>>);

/// A clone starts without hints, so that it takes constant time.
impl Clone for Hints {
    fn clone(&self) -> Self {
        Hints::default()
    }
}

impl Hints {
    /// A place among so many `directories`, even if the hint has been altered.
    #[inline(always)]
    pub fn guess(&self, path: PathHash, directories: usize) -> Option<DirectoryId> {
        let hints = self.bucket(path)?.0.iter().map(|hint| hint.load(Relaxed));
        // No early exit: which way matches cannot be predicted.
        let hint = hints.fold(0, |found, hint| if path.matches(hint) { hint } else { found });
        (hint != 0 && (hint as u32 as usize) < directories).then_some(DirectoryId(hint as u32))
    }

    /// What [`guess`](Self::guess) will read.
    #[inline(always)]
    pub fn line(&self, path: PathHash) -> Line {
        self.bucket(path).map_or(line_of(self), line_of)
    }

    pub fn remember(&self, path: PathHash, directory: DirectoryId, directories: usize) {
        let empty = || (0..buckets_for(directories)).map(|_| Bucket::default()).collect();
        let buckets = self.0.get_or_init(empty);
        let Bucket(bucket) = &buckets[path.index(buckets.len())];
        let dropped = bucket.iter().position(|hint| path.matches(hint.load(Relaxed)));
        for way in (0..dropped.unwrap_or(WAYS - 1)).rev() {
            bucket[way + 1].store(bucket[way].load(Relaxed), Relaxed);
        }
        bucket[0].store(path.0 >> 32 << 32 | u64::from(directory.0), Relaxed);
    }

    pub fn make_room(&mut self, directories: usize) {
        let count = buckets_for(directories);
        let Some(old) = self.0.get_mut().filter(|old| old.len() < count) else { return };
        // Each new bucket takes its hints from one old bucket, so this is one pass in order.
        let halvings = (count / old.len()).ilog2();
        let bucket_at = |index: usize| {
            let (mut kept, mut ways) = ([0; WAYS + 1], 0);
            for hint in old[index >> halvings].0.iter().map(|hint| hint.load(Relaxed)) {
                let belongs = PathHash(hint).index(count) == index;
                kept[ways] = if belongs { hint } else { 0 };
                ways += usize::from(belongs);
            }
            Bucket(std::array::from_fn(|way| kept[way].into()))
        };
        *old = (0..count).map(bucket_at).collect();
    }

    /// Drops the hints at places that the table of directories no longer has. If most of the table
    /// has gone, it drops all, to free their memory.
    pub fn forget_from(&mut self, directories: usize) {
        if self.0.get().is_some_and(|buckets| buckets.len() > 2 * buckets_for(directories)) {
            self.0.take();
        }
        let buckets = self.0.get_mut().into_iter().flatten();
        let hints = buckets.flat_map(|Bucket(bucket)| bucket).map(AtomicU64::get_mut);
        hints.filter(|hint| **hint as u32 as usize >= directories).for_each(|hint| *hint = 0);
    }

    #[inline]
    fn bucket(&self, path: PathHash) -> Option<&Bucket> {
        self.0.get().map(|buckets| &buckets[path.index(buckets.len())])
    }
}

impl Store {
    /// For a store that has just been restored, in which no place is free.
    pub(super) fn hint_at_every_directory(&self) {
        self.hint_at((1..self.directories.len() as u32).map(DirectoryId));
    }

    /// For directories that have just got their paths. It is quickest if siblings are neighbours.
    ///
    /// Without a hint nothing can be prefetched, and most directories of a large tree are used rarely.
    #[inline(never)]
    pub(super) fn hint_at(&self, directories: impl IntoIterator<Item = DirectoryId>) {
        let count = self.directories.len();
        let (mut parent, mut path) = (DirectoryId::ROOT, Some(Vec::new()));
        let mut hints = directories.into_iter().filter_map(|id| {
            let directory = self.directory(id);
            if directory.parent != parent {
                (parent, path) = (directory.parent, self.path_of(directory.parent, MOST_LEVELS));
            }
            let path = path.as_mut()?;
            let above = path.len();
            push_name(path, directory.name());
            let hash = PathHash::of(path);
            path.truncate(above);
            fetch_line(self.hints.line(hash));
            Some((hash, id))
        });
        let mut group = SmallVec::<[_; GROUP]>::new();
        while let Some(first) = hints.next() {
            group.extend(std::iter::once(first).chain(hints.by_ref().take(GROUP - 1)));
            group.drain(..).for_each(|(hash, id)| self.hints.remember(hash, id, count));
        }
    }

    fn path_of(&self, id: DirectoryId, most_levels: usize) -> Option<Vec<u8>> {
        if id == DirectoryId::ROOT {
            return Some(Vec::with_capacity(256));
        }
        let directory = self.directory(id);
        let mut path = self.path_of(directory.parent, most_levels.checked_sub(1)?)?;
        push_name(&mut path, directory.name());
        Some(path)
    }
}

fn push_name(path: &mut Vec<u8>, name: &[u8]) {
    path.push(b'/');
    path.extend_from_slice(name);
}

fn buckets_for(directories: usize) -> usize {
    (directories * 2 / WAYS).next_power_of_two()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Error, Kind};
    use crate::path::Path;
    use crate::store::Record;

    #[test]
    fn nearly_every_directory_has_a_hint_before_it_is_used_and_after_the_table_has_grown() {
        let (mut store, volume) = (Store::new(), "/v".to_owned());
        let paths =
            Vec::from_iter([volume].into_iter().chain((0..5000).map(|it| format!("/v/{it}"))));
        for (id, path) in (1..).zip(&paths) {
            let place = store.locate(Path::of_stored(path)).unwrap();
            store.set(&place, Some(&Record::blank(Kind::Directory, id)));
        }
        let is_hinted = |it: &&String| {
            store.hinted(PathHash::of(it.as_bytes()), Path::of_stored(it), it.len()).is_some()
        };
        assert!(paths.iter().filter(is_hinted).count() > paths.len() * 9 / 10);
    }

    #[test]
    fn a_hint_that_has_come_to_lead_beyond_the_table_is_passed_over() {
        let store = Store::new();
        store.hints.remember(PathHash::of(b"/v"), DirectoryId(1 << 20), 1);
        assert_eq!(store.resolve(Path::of_stored("/v")), Err(Error::NotFound));
    }
}
