//! A hash map that clones in constant time, and finds most keys with one cache miss.
//!
//! Each entry has checksums, which are for memory only. The table [reports](alteration) a mismatch in any
//! key that a search passes over, and in any value that it gives out.

use std::hash::BuildHasher;
use std::num::NonZeroU64;

use foldhash::quality::RandomState;
use gridlog_machine::alteration;
use gridlog_machine::cache::fetch_span;
use smallvec::SmallVec;
use triomphe::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Short keys and values live in the map itself, so that writing them allocates nothing.
pub(crate) type Blob = SmallVec<[u8; 16]>;

const PAGES: usize = 64;

/// Clones share pages. A write copies its page if it is shared, so the cost of a checkpoint is
/// spread over many commands, as is the cost of growing.
#[derive(Clone)]
pub(crate) struct Table {
    pages: [Page; PAGES],
    /// Its seed is secret, so that a client cannot choose keys that collide. It differs between
    /// replicas, so nothing that they share may depend on the order of the cells.
    hasher: RandomState,
}

/// An entry lies at or after its home, with no free cell between. The cells are a power of two in
/// number, and at least one is free.
#[derive(Clone)]
struct Page {
    cells: Arc<[Option<Entry>]>,
    len: usize,
}

#[derive(Clone)]
struct Entry {
    hash: NonZeroU64,
    key: Blob,
    value: Blob,
    key_sum: u32,
    value_sum: u32,
}

impl Entry {
    fn new(hash: NonZeroU64, key: &[u8], value: Blob) -> Entry {
        let (key_sum, value_sum) = (checksum(key, hash), checksum(&value, hash));
        Entry { hash, key: Blob::from_slice(key), value, key_sum, value_sum }
    }

    fn key(&self) -> &Blob {
        self.check(&self.key, self.key_sum);
        &self.key
    }

    fn value(&self) -> &Blob {
        self.check(&self.value, self.value_sum);
        &self.value
    }

    fn replace_value(&mut self, value: Blob) -> Blob {
        self.check(&self.value, self.value_sum);
        self.value_sum = checksum(&value, self.hash);
        std::mem::replace(&mut self.value, value)
    }

    fn check(&self, bytes: &[u8], sum: u32) {
        if checksum(bytes, self.hash) != sum {
            alteration::report("an entry does not match its checksum");
        }
    }
}

/// It covers the entry's hash too.
fn checksum(bytes: &[u8], hash: NonZeroU64) -> u32 {
    xxh3_64_with_seed(bytes, hash.get()) as u32
}

impl Table {
    pub fn new() -> Table {
        let empty = Page::with_cells(1);
        Table { pages: std::array::from_fn(|_| empty.clone()), hasher: RandomState::default() }
    }

    pub fn get(&self, key: &[u8]) -> Option<&Blob> {
        let (page, hash) = self.locate(key);
        let page = &self.pages[page];
        page.cells[page.find(hash, key)].as_ref().map(Entry::value)
    }

    pub fn prefetch(&self, key: &[u8]) {
        let (page, hash) = self.locate(key);
        let page = &self.pages[page];
        fetch_span(&page.cells[page.wrap(hash.get() as usize)], 2 * size_of::<Entry>());
    }

    /// Stores or removes a value, and returns the old one.
    pub fn replace(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<Blob> {
        let (page, hash) = self.locate(key);
        let page = &mut self.pages[page];
        let at = page.find(hash, key);
        match (&mut page.cells_mut()[at], value.map(Blob::from_slice)) {
            (Some(entry), Some(value)) => return Some(entry.replace_value(value)),
            (Some(_), None) => return page.remove(at),
            (None, Some(value)) => page.insert(Entry::new(hash, key, value)),
            (None, None) => {}
        }
        None
    }

    pub fn len(&self) -> usize {
        self.pages.iter().map(|page| page.len).sum()
    }

    /// In an order that differs between replicas.
    pub fn unordered(&self) -> impl Iterator<Item = (&Blob, &Blob)> {
        let entries = self.pages.iter().flat_map(|page| page.cells.iter().flatten());
        entries.map(|entry| (&entry.key, &entry.value))
    }

    /// In the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (&Blob, &Blob)> {
        let mut entries = Vec::with_capacity(self.len());
        entries.extend(self.pages.iter().flat_map(|page| page.cells.iter().flatten()));
        entries.sort_unstable_by_key(|&entry: &&Entry| &entry.key);
        entries.into_iter().map(|entry| (entry.key(), entry.value()))
    }

    /// The key's page, and its hash within it.
    fn locate(&self, key: &[u8]) -> (usize, NonZeroU64) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 48) as usize % PAGES, NonZeroU64::new(hash).unwrap_or(NonZeroU64::MIN))
    }
}

impl Page {
    fn with_cells(count: usize) -> Page {
        Page { cells: std::iter::repeat_n(None, count).collect(), len: 0 }
    }

    /// The cell that has `key`, or else the free one that would.
    fn find(&self, hash: NonZeroU64, key: &[u8]) -> usize {
        let mut at = self.wrap(hash.get() as usize);
        let is_other = |it: &&Entry| it.hash != hash || it.key[..] != *key;
        while let Some(other) = self.cells[at].as_ref().filter(is_other) {
            other.check(&other.key, other.key_sum);
            at = self.wrap(at + 1);
        }
        at
    }

    fn insert(&mut self, entry: Entry) {
        if (self.len + 1) * 3 > self.cells.len() * 2 {
            self.resize(self.cells.len() * 2);
        }
        let at = self.find(entry.hash, entry.key());
        self.cells_mut()[at] = Some(entry);
        self.len += 1;
    }

    /// The entries that follow move up, where they would otherwise be cut off from their homes.
    fn remove(&mut self, at: usize) -> Option<Blob> {
        let removed = self.cells_mut()[at].take()?;
        removed.check(&removed.value, removed.value_sum);
        self.len -= 1;
        let mut next = self.wrap(at + 1);
        while let Some(entry) = self.cells_mut()[next].take() {
            let nearer = self.find(entry.hash, entry.key());
            self.cells_mut()[nearer] = Some(entry);
            next = self.wrap(next + 1);
        }
        // Free cells are not counted in the store's size, so deletes must not leave many.
        if self.len * 5 < self.cells.len() {
            self.resize(self.cells.len() / 2);
        }
        Some(removed.value)
    }

    fn resize(&mut self, cells: usize) {
        let mut old = std::mem::replace(self, Page::with_cells(cells));
        old.cells_mut().iter_mut().filter_map(Option::take).for_each(|it| self.insert(it));
    }

    fn wrap(&self, index: usize) -> usize {
        index & (self.cells.len() - 1)
    }

    fn cells_mut(&mut self) -> &mut [Option<Entry>] {
        if !self.cells.is_unique() {
            self.cells = self.cells.iter().cloned().collect();
        }
        Arc::get_mut(&mut self.cells).expect("it was unshared or has just been copied")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use foldhash::quality::FixedState;

    use super::*;

    impl Table {
        /// Changes one bit of the count of entries, as bad memory would.
        pub fn spoil_count(&mut self) {
            self.pages[0].len ^= 1;
        }
    }

    #[test]
    fn keys_that_collide_in_one_table_do_not_in_another_and_both_list_them_alike() {
        let (mut known, mut other) = (Table::new(), Table::new());
        let collides =
            |key: &[u8; 4]| matches!(known.locate(key), (0, hash) if hash.get() % 256 == 0);
        let keys: Vec<_> = (0u32..).map(u32::to_le_bytes).filter(collides).take(200).collect();
        for key in &keys {
            [&mut known, &mut other].into_iter().for_each(|it| _ = it.replace(key, Some(b"")));
        }
        assert!(other.pages.iter().all(|page| page.len < keys.len() / 2));
        assert!(known.iter().eq(other.iter()));
    }

    #[test]
    fn it_agrees_with_a_plain_map_and_leaves_its_clones_alone() {
        let (mut table, mut plain) = (Table::new(), BTreeMap::new());
        let mut clones = Vec::new();
        for step in 0..100_000u32 {
            let draw = FixedState::with_seed(7).hash_one(step);
            let key = Blob::from_slice(&(draw % 3000).to_le_bytes());
            let value = (draw >> 63 == 0).then(|| Blob::from_slice(&step.to_le_bytes()));
            let old = match &value {
                Some(value) => plain.insert(key.clone(), value.clone()),
                None => plain.remove(&key),
            };
            assert_eq!(table.replace(&key, value.as_deref()), old);
            if step % 9999 == 0 {
                clones.push((table.clone(), plain.clone()));
            }
        }
        for (table, plain) in clones {
            assert_eq!((table.len(), table.iter().count()), (plain.len(), plain.len()));
            assert!(plain.iter().all(|(key, value)| table.get(key) == Some(value)));
        }
    }

    #[test]
    fn whatever_uses_an_altered_entry_reports_it() {
        let alterations: [fn(&mut Entry); 3] = [
            |it| it.value[0] ^= 1,
            |it| it.key[0] ^= 1,
            |it| it.hash = NonZeroU64::new(it.hash.get() ^ 2).unwrap(),
        ];
        let uses: [fn(&mut Table); 4] = [
            |it| _ = it.get(b"key"),
            |it| _ = it.replace(b"key", Some(b"other")),
            |it| _ = it.replace(b"key", None),
            |it| it.iter().for_each(drop),
        ];
        for (alter, use_it) in alterations.into_iter().flat_map(|it| uses.map(|other| (it, other)))
        {
            let mut table = Table::new();
            table.replace(b"key", Some(b"value"));
            use_it(&mut table.clone());
            assert_eq!(alteration::take(), None);
            table.pages.iter_mut().flat_map(Page::cells_mut).flatten().for_each(alter);
            use_it(&mut table);
            assert!(alteration::take().is_some());
        }
    }

    #[test]
    fn deletes_give_cells_back() {
        let (mut table, keys) = (Table::new(), (0..20_000u32).map(u32::to_le_bytes));
        keys.clone().for_each(|key| _ = table.replace(&key, Some(b"")));
        keys.skip(500).for_each(|key| assert!(table.replace(&key, None).is_some()));
        assert!(table.pages.iter().all(|page| page.cells.len() <= 5 * page.len.max(1)));
    }
}
