//! Finds a leased file by its token, wherever renames have taken it.
//!
//! The index is derived from the records, so no checkpoint or digest has it. It names a file's
//! directory by its place in the table, and so the rename of a directory does not touch it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::ControlFlow::{self, Break, Continue};

use gridlog_machine::cache::fetch_span;
use gridlog_machine::checked::checksum;
use gridlog_machine::{alteration, work};
use triomphe::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{DirectoryId, Grant, Packed, Record, Store};

/// A chunk that grows to this is split.
const CHUNK_ENTRIES: usize = 32;

/// What a search for a lease is charged for each directory above its file.
const ANCESTOR_NS: u64 = 30;

/// What [`Store::find_grant_below`] has seen.
pub struct GrantSearch {
    /// The end of the first wanted grant.
    pub ends_ms: Option<u64>,
    pub examined: usize,
    /// Whether it is sure to have seen every grant.
    pub is_complete: bool,
}

/// A token and an ID.
type Key = (u64, u64);

#[derive(Clone)]
struct Leased {
    key: Key,
    parent: DirectoryId,
    name: Box<[u8]>,
    checksum: u32,
}

// It counts towards the state's size, which must be the same in every release.
const _: () = assert!(size_of::<Leased>() == 40);

impl Leased {
    fn new(key: Key, parent: DirectoryId, name: &[u8]) -> Leased {
        let leased = Leased { key, parent, name: name.into(), checksum: 0 };
        Leased { checksum: leased.sum(), ..leased }
    }

    fn sum(&self) -> u32 {
        xxh3_64_with_seed(&self.name, checksum(&(self.key, self.parent.0))) as u32
    }

    fn check(&self) {
        if self.sum() != self.checksum {
            alteration::report("an entry of the index of leases does not match its checksum");
        }
    }

    /// A mismatch of the checksum outlasts this.
    fn move_to(&mut self, parent: DirectoryId) {
        let mismatch = self.checksum ^ self.sum();
        self.parent = parent;
        self.checksum = mismatch ^ self.sum();
    }
}

/// The least key that a chunk may hold, with its checksum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Start(Key, u64);

impl Start {
    fn new(key: Key) -> Start {
        Start(key, checksum(&key))
    }
}

/// Sorted chunks, each under the least key that it may hold. A clone takes constant time, and the first
/// change after it copies the map but only one chunk.
///
/// Invariant: it has one entry for each record that has a grant, even one that has run out.
#[derive(Clone, Default)]
pub struct LeaseIndex {
    chunks: Arc<BTreeMap<Start, Arc<Vec<Leased>>>>,
    count: u64,
    pub bytes: u64,
}

fn key_of(record: &Record) -> Option<Key> {
    record.grant.map(|grant| (grant.token, record.id))
}

fn bytes_with(name: &[u8]) -> u64 {
    (size_of::<Leased>() + name.len()) as u64
}

/// What an entry takes in the index.
#[inline]
pub fn bytes_of(name: &[u8], packed: Packed<'_>) -> u64 {
    if packed.has_grant() { bytes_with(name) } else { 0 }
}

impl LeaseIndex {
    /// Follows the record of one name as it changes from `old` to `new`.
    #[inline]
    pub fn change(
        &mut self,
        parent: DirectoryId,
        name: &[u8],
        old: Option<&Record>,
        new: Option<&Record>,
    ) {
        if old.into_iter().chain(new).any(|record| record.grant.is_some()) {
            self.replace(parent, name, old.and_then(key_of), new.and_then(key_of));
        }
    }

    #[inline]
    pub fn add(&mut self, parent: DirectoryId, name: &[u8], packed: Packed<'_>) {
        if packed.has_grant() {
            self.replace(parent, name, None, key_of(&packed.unpack()));
        }
    }

    #[inline]
    pub fn remove(&mut self, parent: DirectoryId, name: &[u8], packed: Packed<'_>) {
        if packed.has_grant() {
            self.replace(parent, name, key_of(&packed.unpack()), None);
        }
    }

    #[inline(never)]
    fn replace(&mut self, parent: DirectoryId, name: &[u8], old: Option<Key>, new: Option<Key>) {
        if let Some(key) = old.filter(|_| old != new) {
            self.take(key, parent, name);
            self.count -= 1;
            self.bytes -= bytes_with(name);
        }
        if let Some(key) = new.filter(|_| old != new) {
            self.put(Leased::new(key, parent, name));
            self.count += 1;
            self.bytes += bytes_with(name);
        }
    }

    fn put(&mut self, leased: Leased) {
        // Tokens rise, so a new lease belongs in the last chunk.
        let last = self.chunks.last_key_value().map(|(&start, _)| start);
        let last = last.filter(|&start| start.0 <= leased.key && start == Start::new(start.0));
        let start = last.unwrap_or_else(|| self.start_of(leased.key));
        let chunks = Arc::make_mut(&mut self.chunks);
        let chunk = match last {
            Some(_) => chunks.values_mut().next_back(),
            None => chunks.get_mut(&start),
        };
        let Some(chunk) = chunk else {
            chunks.insert(start, Arc::new(vec![leased]));
            return;
        };
        let chunk = Arc::make_mut(chunk);
        // An uneven backup can have one file at two paths. Entries with one key stay in one chunk.
        match chunk.last() {
            Some(last) if last.key < leased.key => chunk.push(leased),
            _ => chunk.insert(chunk.partition_point(|it| it.key < leased.key), leased),
        }
        if chunk.len() >= CHUNK_ENTRIES {
            let start = chunk[CHUNK_ENTRIES / 4 * 3].key;
            let kept = chunk.partition_point(|it| it.key < start);
            if kept > 0 {
                let later = chunk.split_off(kept);
                chunks.insert(Start::new(start), Arc::new(later));
            }
        }
    }

    fn take(&mut self, key: Key, parent: DirectoryId, name: &[u8]) {
        let chunks = Arc::make_mut(&mut self.chunks);
        let found =
            chunks.range_mut(..=Start(key, u64::MAX)).next_back().and_then(|(start, it)| {
                // Each step of the search would wait for memory in turn.
                fetch_span(it.as_ptr(), size_of_val(&it[..]));
                let first = it.partition_point(|it| it.key < key);
                let is_it = |it: &Leased| (it.key, it.parent, &*it.name) == (key, parent, name);
                Some((*start, first + it[first..].iter().position(is_it)?, it))
            });
        // A search that finds its entry was not misled, and so needs no check.
        let Some((start, index, chunk)) = found else {
            self.from(key).next();
            return;
        };
        let chunk = Arc::make_mut(chunk);
        chunk.remove(index);
        // The first chunk stays, since most partitions have one lease at a time.
        if chunk.is_empty() && start.0 != Key::default() {
            chunks.remove(&start);
        } else if chunk.len() < chunk.capacity() / 4 {
            chunk.shrink_to(chunk.len() + 1);
        }
    }

    /// The start of the chunk where `key` belongs. A search that an altered start has misled ends next to
    /// that start, so this checks the neighbours of its own search and of the caller's.
    fn start_of(&self, key: Key) -> Start {
        let search = |sought: Start| {
            let before = self.chunks.range(..=sought).next_back().map(|it| *it.0);
            let after = self.chunks.range((Excluded(sought), Unbounded)).next().map(|it| *it.0);
            if before.into_iter().chain(after).any(|it| it != Start::new(it.0)) {
                alteration::report("a key of the index of leases does not match its checksum");
            }
            before.unwrap_or(Start::new(Key::default()))
        };
        search(search(Start::new(key)))
    }

    fn from(&self, first: Key) -> impl Iterator<Item = &Leased> {
        self.chunks
            .range(self.start_of(first)..)
            .flat_map(|(_, chunk)| chunk.iter())
            .inspect(|it| it.check())
            .skip_while(move |it| it.key < first)
    }
}

impl Store {
    /// The path of the file in `volume` that has this lease. If that is longer than `most_bytes`, it gives
    /// `/{volume}/..`, so that a write to it is refused as invalid, and the lease is not taken for lost.
    pub fn find_lease(
        &self,
        volume: &str,
        token: u64,
        id: Option<u64>,
        most_bytes: usize,
    ) -> Option<String> {
        let (first, last) = ((token, id.unwrap_or(0)), (token, id.unwrap_or(u64::MAX)));
        self.leases.from(first).take_while(|it| it.key <= last).find_map(|leased| {
            let above =
                || self.upwards(leased.parent, DirectoryId::ROOT).map(|it| it.checked().name());
            let (mut bytes, mut top) = (1 + leased.name.len(), None);
            for name in above() {
                work::report(ANCESTOR_NS);
                (bytes, top) = (bytes + 1 + name.len(), Some(name));
            }
            (top == Some(volume.as_bytes())).then(|| match bytes <= most_bytes {
                true => self.path_of_entry(leased.parent, &leased.name),
                false => format!("/{volume}/.."),
            })
        })
    }

    /// The files whose leases live at `log_ms`.
    pub fn leased_ids(&self, log_ms: u64) -> impl Iterator<Item = u64> {
        self.leases.from(Key::default()).filter_map(move |leased| {
            let record = self.get(leased.parent, str::from_utf8(&leased.name).ok()?)?.unpack();
            record.live_grant(log_ms).and(Some(record.id))
        })
    }

    /// Looks below a directory for a grant that `is_wanted`, among at most about `most` entries.
    pub fn find_grant_below(
        &self,
        top: DirectoryId,
        most: usize,
        mut is_wanted: impl FnMut(&Grant) -> bool,
    ) -> GrantSearch {
        let (mut examined, mut ends_ms) = (0, None);
        let scan = self.scan_for_leases(top, |_, _, grant| {
            examined += 1;
            ends_ms = ends_ms.max(grant.filter(&mut is_wanted).map(|it| it.ends_ms));
            if ends_ms.is_some() || examined > most { Break(()) } else { Continue(()) }
        });
        GrantSearch { ends_ms, examined, is_complete: scan.is_continue() }
    }

    pub fn end_leases_below(&mut self, top: DirectoryId) {
        let mut leased = Vec::new();
        _ = self.scan_for_leases(top, |parent, name, grant| {
            leased.extend(grant.map(|_| (parent, String::from_utf8_lossy(name).into_owned())));
            Continue(())
        });
        for (parent, name) in leased {
            let place = self.place(parent, &name);
            let ended = place.record().map(|file| Record { grant: None, ..file.clone() });
            self.set_uncharged(&place, ended.as_ref());
        }
    }

    /// Reads a subtree or the index, whichever is smaller. It gives `visit` the parent and the name of each
    /// entry that it examines, and its grant if it is below `top`.
    ///
    /// Every replica visits the same entries before it stops. The index is read from its newest lease,
    /// which is the likeliest to live.
    fn scan_for_leases(
        &self,
        top: DirectoryId,
        mut visit: impl FnMut(DirectoryId, &[u8], Option<Grant>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let grant_of = |it: Packed<'_>| it.has_grant().then(|| it.unpack().grant).flatten();
        if self.directory(top).used.names < self.leases.count {
            let mut waiting = vec![top];
            while let Some(parent) = waiting.pop() {
                self.directory(parent).entries.scan_from(b"", |name, value| {
                    waiting.extend(Packed(value).contents());
                    visit(parent, name, grant_of(Packed(value)))
                })?;
            }
            return Continue(());
        }
        // Remembering each directory keeps many leases in a deep tree from costing their product.
        let mut known = foldhash::HashMap::from_iter([(DirectoryId::ROOT.0, false), (top.0, true)]);
        let mut is_below = |leased: &Leased| {
            let (mut id, mut passed) = (leased.parent, Vec::new());
            for directory in self.upwards(id, DirectoryId::ROOT) {
                if known.contains_key(&id.0) {
                    break;
                }
                passed.push(std::mem::replace(&mut id, directory.parent).0);
            }
            let is_below = known.get(&id.0) == Some(&true);
            known.extend(passed.into_iter().map(|id| (id, is_below)));
            is_below
        };
        // Entries with one key are in no order, so the scan does not stop among them.
        let chunks = self.leases.chunks.values();
        for namesakes in chunks.flat_map(|it| it.chunk_by(|a, b| a.key == b.key)).rev() {
            let mut has_stopped = false;
            for leased @ Leased { parent, name, .. } in namesakes {
                leased.check();
                let stored = is_below(leased).then(|| self.directory(*parent).entries.get(name));
                let grant = stored.flatten().and_then(|it| grant_of(Packed(it)));
                has_stopped |= visit(*parent, name, grant).is_break();
            }
            if has_stopped {
                return Break(());
            }
        }
        Continue(())
    }

    /// Follows a compaction, which has moved the directories from the index `kept` on to `new_places`.
    pub(super) fn move_leases(&mut self, kept: usize, new_places: &[Option<DirectoryId>]) {
        let new_place = |it: &Leased| new_places[(it.parent.0 as usize).checked_sub(kept)?];
        for chunk in Arc::make_mut(&mut self.leases.chunks).values_mut() {
            if chunk.iter().any(|it| new_place(it).is_some()) {
                Arc::make_mut(chunk)
                    .iter_mut()
                    .for_each(|it| it.move_to(new_place(it).unwrap_or(it.parent)));
            }
        }
    }

    /// Whether each entry of the index leads to its record.
    pub(super) fn are_leases_sound(&self) -> bool {
        let mut all = self.leases.chunks.values().flat_map(|chunk| chunk.iter());
        all.clone().count() as u64 == self.leases.count
            && all.all(|&Leased { key, parent, ref name, .. }| {
                let directory =
                    ((parent.0 as usize) < self.directories.len()).then(|| self.directory(parent));
                directory.and_then(|it| key_of(&Packed(it.entries.get(name)?).unpack()))
                    == Some(key)
            })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::api::Kind;
    use crate::path::Path;
    use crate::store::{Grant, Names};

    #[test]
    fn every_lease_is_found_while_chunks_split_and_the_table_is_compacted() {
        let (mut store, mut ids) = (Store::new(), Vec::from_iter(2..2000));
        let mut set = |path: &str, record| {
            store.set(&store.locate(Path::of_stored(path)).unwrap(), Some(&record))
        };
        set("/v", Record::blank(Kind::Directory, 1));
        ids.shuffle(&mut StdRng::seed_from_u64(0));
        for &id in &ids {
            let grant = Some(Grant { token: id / 2, ends_ms: 1, term_ms: 1 });
            set(&format!("/v/{id}"), Record::blank(Kind::Directory, 2000 + id));
            set(&format!("/v/{id}/f"), Record { grant, ..Record::blank(Kind::File, id) });
        }
        let stays = |id: u64| id % 100 < 10;
        for &id in ids.iter().filter(|&&id| !stays(id)) {
            let volume = store.resolve(Path::of_stored("/v")).unwrap();
            store.remove_subtrees(volume, Names::only(&id.to_string()), |_| false);
        }
        assert!(store.directories.len() < 1000 && store.audit().is_ok());
        for id in ids {
            let path = stays(id).then(|| format!("/v/{id}/f"));
            assert_eq!(store.find_lease("v", id / 2, Some(id), 100), path);
            assert_eq!(store.find_lease("v", id / 2, Some(id), 5), path.map(|_| "/v/..".into()));
            assert_eq!(store.find_lease("w", id / 2, None, 100), None);
        }
    }

    /// Whether the lease with token 20 of 100 is found, unless an alteration was reported.
    fn is_found_after(alter: fn(&mut BTreeMap<Start, Arc<Vec<Leased>>>)) -> Option<bool> {
        let mut index = LeaseIndex::default();
        (0..100).for_each(|token| index.put(Leased::new((token, 1), DirectoryId::ROOT, b"f")));
        alter(Arc::make_mut(&mut index.chunks));
        let is_found = index.from((20, 0)).next().is_some_and(|it| it.key.0 == 20);
        alteration::take().is_none().then_some(is_found)
    }

    #[test]
    fn a_search_reports_an_altered_entry_of_the_index() {
        fn entry(chunks: &mut BTreeMap<Start, Arc<Vec<Leased>>>) -> &mut Leased {
            &mut Arc::make_mut(chunks.values_mut().next().unwrap())[20]
        }
        assert_eq!(is_found_after(|_| {}), Some(true));
        assert_eq!(is_found_after(|it| entry(it).key.0 ^= 16), None);
        assert_eq!(is_found_after(|it| entry(it).key.0 ^= 1 << 40), None);
        assert_eq!(is_found_after(|it| entry(it).name[0] ^= 1), None);
        assert_eq!(is_found_after(|it| entry(it).parent.0 ^= 1), None);
    }

    #[test]
    fn no_search_relies_on_an_altered_key_of_the_map_of_chunks() {
        let mut sound = LeaseIndex::default();
        (0..600).for_each(|token| sound.put(Leased::new((token, 1), DirectoryId::ROOT, b"f")));
        for (&start, bit) in sound.chunks.keys().flat_map(|it| (0..11).map(move |bit| (it, bit))) {
            let (mut index, mut altered) = (sound.clone(), start);
            altered.0.0 ^= 1 << bit;
            let chunks = Arc::make_mut(&mut index.chunks);
            let chunk = chunks.remove(&start).unwrap();
            // Bad memory leaves a key in its place, and an insertion does so only if the order is the same.
            if chunks.range(start.min(altered)..=start.max(altered)).next().is_some() {
                continue;
            }
            chunks.insert(altered, chunk);
            for token in 0..600 {
                let is_found = index.from((token, 1)).next().is_some_and(|it| it.key.0 == token);
                assert!(alteration::take().is_some() || is_found, "token {token}, bit {bit}");
            }
        }
    }
}
