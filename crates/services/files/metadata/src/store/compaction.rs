//! Gives back the memory of deleted directories, and the allocator's pages that deleted entries leave nearly empty.
//!
//! A deleted directory leaves a free place in the table, for the next directory that is made. Free
//! places are not counted in the store's size. So once they take a noticeable part of it, the last
//! directories are moved into them and the table is cut short. A large table is cut a little at a
//! time, so that its partition never pauses for long. No client can observe this.

use super::PackBuffer;
use super::{Directory, DirectoryId, Packed, Store};

/// Free places may take this fraction of the contents' bytes.
const FREE_BYTES_DIVISOR: u64 = 16;
/// This many free places are never worth a compaction.
const ALWAYS_TOLERATED_PLACES: usize = 16;
/// One compaction cuts off at most this fraction of the table, or this many places if that is more.
/// It visits every place, so its cost is bounded by about as many visits for each deleted directory.
const STEP_DIVISOR: usize = 64;
const LEAST_STEP_PLACES: usize = 4096;

impl Store {
    /// See [`Reclaiming::compact`](gridlog_machine::parts::Reclaiming::compact). The cursor is a place in
    /// the table, and then a name.
    pub fn relocate(&mut self, cursor: &[u8], budget_bytes: &mut u64) -> Option<Vec<u8>> {
        let (first, mut name) = cursor.split_first_chunk().unwrap_or((&[0; 4], &[]));
        (u32::from_le_bytes(*first)..self.directories.len() as u32).find_map(|place| {
            let from = std::mem::take(&mut name);
            let next = match *budget_bytes {
                0 => Some(from.to_vec()),
                _ => self.directory_mut(DirectoryId(place)).entries.relocate(from, budget_bytes),
            };
            *budget_bytes = budget_bytes.saturating_sub(Directory::BYTES as u64);
            next.map(|name| [&place.to_le_bytes(), &name[..]].concat())
        })
    }

    /// After this, every [`DirectoryId`] from before it is stale.
    #[inline]
    pub(super) fn compact_if_sparse(&mut self) {
        if self.free_count > ALWAYS_TOLERATED_PLACES
            && (self.free_count * Directory::BYTES) as u64 > self.summary.bytes / FREE_BYTES_DIVISOR
        {
            self.compact();
        }
    }

    #[cold]
    fn compact(&mut self) {
        let len = self.directories.len();
        let kept = len - self.free_count.min(LEAST_STEP_PLACES.max(len / STEP_DIVISOR));
        let new_places = self.move_into_free_places(kept);
        self.directories.truncate(kept);
        self.hints.forget_from(kept);

        (self.free, self.free_count) = (DirectoryId::ROOT, self.free_count - (len - kept));
        for index in (1..kept).rev() {
            let directory = self.directories[index].checked();
            let parent = if directory.name().is_empty() {
                std::mem::replace(&mut self.free, DirectoryId(index as u32))
            } else if let Some(cut) = (directory.parent.0 as usize).checked_sub(kept) {
                new_places[cut].expect("a parent is not free")
            } else {
                continue;
            };
            // Writing to a place copies its neighbours too, while a snapshot shares them.
            if directory.parent != parent {
                self.directories[index].edit().parent = parent;
            }
        }
        self.move_leases(kept, &new_places);
        new_places.into_iter().flatten().for_each(|id| self.point_entry_at(id));
    }

    /// Copies each directory from the index `kept` on to a free place before it. Returns the new
    /// place for each of those indexes, or `None` if it was free.
    fn move_into_free_places(&mut self, kept: usize) -> Vec<Option<DirectoryId>> {
        let (mut next_free, len) = (self.free, self.directories.len());
        let move_one = |index: usize| {
            if self.directories[index].checked().name().is_empty() {
                return None;
            }
            while next_free.0 as usize >= kept {
                next_free = self.directory(next_free).parent;
            }
            assert_ne!(next_free, DirectoryId::ROOT, "there is a free place for each that moves");
            let (place, moved) = (next_free, self.directories[index].clone());
            next_free = std::mem::replace(&mut *self.directory_mut(place), moved).parent;
            Some(place)
        };
        (kept..len).map(move_one).collect()
    }

    /// Rewrites the entry that names a directory which has moved to `id`.
    fn point_entry_at(&mut self, id: DirectoryId) {
        let (parent, name) = (self.directory(id).parent, self.directory(id).name().to_vec());
        let entries = &mut self.directory_mut(parent).entries;
        let record = Packed(entries.get(&name).expect("its parent names it")).unpack();
        entries.put(&name, record.pack(Some(id), &mut PackBuffer::default()).0);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::api::Kind;
    use crate::path::Path;
    use crate::store::Record;

    fn set(store: &mut Store, path: &str, id: Option<u64>) {
        let record = |id| Record::blank(Kind::Directory, id);
        let place = store.locate(Path::parse(path).unwrap()).unwrap();
        store.set(&place, id.map(record).as_ref());
    }

    fn assert_has(store: &Store, paths: &[(u64, String)]) {
        for (id, path) in paths {
            let path = Path::parse(path).unwrap();
            let found = store.resolve(path).unwrap();
            assert_eq!(store.directory(found).id().0, *id);
            assert!(store.has_path(found, path, path.as_str().len()), "its parents lead elsewhere");
        }
    }

    /// Directories are deleted in random order, so those that stay are all over the table.
    #[test]
    fn the_table_shrinks_as_directories_are_deleted_and_the_rest_stay_as_they_were() {
        let (mut store, mut rng) = (Store::new(), StdRng::seed_from_u64(1));
        let mut paths = vec![(1, "/v".to_owned())];
        for id in 2..100_000 {
            let (_, parent) = paths.choose(&mut rng).unwrap();
            paths.push((id, format!("{parent}/{id:0width$}", width = id as usize % 50)));
        }
        paths.iter().for_each(|(id, path)| set(&mut store, path, Some(*id)));
        let (clone, all) = (store.clone(), paths.clone());

        paths.shuffle(&mut rng);
        paths.sort_by_key(|(_, path)| path.matches('/').count());
        while let Some((_, path)) = paths.pop() {
            set(&mut store, &path, None);
            assert!(store.directories.len() <= paths.len() * 9 / 8 + 1 + ALWAYS_TOLERATED_PLACES);
            if paths.len() % 20_000 == 100 {
                assert_has(&store, &paths);
                let mut refilled = store.clone();
                (0..2000).for_each(|n| set(&mut refilled, &format!("/v/new-{n}"), Some(n << 20)));
                assert_has(&refilled, &paths);
            }
        }
        assert_eq!(store.digest(), 0);
        assert_has(&clone, &all);
    }
}
