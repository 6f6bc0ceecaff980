//! A vector whose clones share their memory.

use std::ops::{Index, IndexMut};

use gridlog_machine::alteration;
use gridlog_machine::cache::fetch_line;
use smallvec::{SmallVec, smallvec};
use triomphe::Arc;

/// With its count of references, a chunk of directories just fits an allocation of 16 KiB.
const CHUNK_ITEMS: usize = 170;
const GROUP_CHUNKS: usize = 512;

type Level<T> = Arc<[T]>;

/// What a table or one of its levels holds.
pub trait Shared: Clone {
    /// Asks for the count of references that a clone will raise.
    fn prefetch_count(&self);
}

impl<T> Shared for Level<T> {
    #[inline]
    fn prefetch_count(&self) {
        fetch_line(self.heap_ptr());
    }
}

/// Three levels, so that neither growing nor the first change after a clone copies more than some
/// kilobytes, even with tens of millions of items.
#[derive(Clone)]
pub struct Table<T> {
    /// Nearly every table has one group, and holding that in place saves a lookup a cache miss.
    groups: SmallVec<[Level<Level<T>>; 1]>,
    /// Three copies of the length. After an alteration a write needs the true one, to end without a panic.
    lens: [u32; 3],
}

impl<T: Shared> Table<T> {
    pub fn of(first: T) -> Self {
        Table { groups: smallvec![single(single(first))], lens: [1; 3] }
    }

    /// It [reports](alteration) if a copy has been altered.
    #[inline]
    pub fn len(&self) -> usize {
        let [first, second, third] = self.lens;
        if first != second || first != third {
            alteration::report("the length of the table of directories does not match its copies");
        }
        (if first == second { first } else { third }) as usize
    }

    pub fn push(&mut self, item: T) {
        let len = self.len();
        match split(len) {
            (_, 0, 0) => self.groups.push(single(single(item))),
            (group, chunk, 0) => extend(&mut self.groups[group], chunk, single(item), GROUP_CHUNKS),
            (group, chunk, offset) => {
                extend(self.chunk_mut(group, chunk), offset, item, CHUNK_ITEMS)
            }
        }
        self.lens = [len as u32 + 1; 3];
    }

    /// Keeps the first `len` items, which must be at least one, and frees the memory of the rest.
    pub fn truncate(&mut self, len: usize) {
        assert!((1..=self.len()).contains(&len), "a table is never empty");
        let (group, chunk, offset) = split(len - 1);
        self.groups.truncate(group + 1);
        cut_after(&mut self.groups[group], chunk);
        cut_after(self.chunk_mut(group, chunk), offset);
        self.lens = [len as u32; 3];
    }

    /// For a caller that looks up several items.
    #[inline(always)]
    pub fn reader(&self) -> TableReader<'_, T> {
        TableReader(&self.groups)
    }

    /// Changes a chain of items, each of which names the next. Returns false if the chain leaves the table,
    /// or is longer than that.
    #[inline(always)]
    pub fn change_chain(
        &mut self,
        mut index: usize,
        mut change: impl FnMut(&mut T) -> Option<usize>,
    ) -> bool {
        let (len, groups) = (self.len(), &mut self.groups[..]);
        for _ in 0..len {
            let (group, chunk, offset) = split(index);
            let chunk = groups.get_mut(group).and_then(|it| unshare(it).get_mut(chunk));
            let Some(item) = chunk.and_then(|it| unshare(it).get_mut(offset)) else { break };
            let Some(next) = change(item) else { return true };
            index = next;
        }
        false
    }

    #[inline(always)]
    fn chunk_mut(&mut self, group: usize, chunk: usize) -> &mut Level<T> {
        &mut unshare(&mut self.groups[group])[chunk]
    }
}

pub struct TableReader<'a, T>(&'a [Level<Level<T>>]);

impl<'a, T> TableReader<'a, T> {
    /// An index that has been altered may lead to a spare place, or nowhere.
    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<&'a T> {
        let (group, chunk, offset) = split(index);
        self.0.get(group)?.get(chunk)?.get(offset)
    }

    /// The same, and asks for the count of references that a change to the item will read.
    #[inline(always)]
    pub fn get_for_change(&self, index: usize) -> Option<&'a T> {
        let (group, chunk, offset) = split(index);
        let chunk = self.0.get(group)?.get(chunk)?;
        fetch_line(chunk.heap_ptr());
        chunk.get(offset)
    }
}

impl<T> Index<usize> for Table<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: usize) -> &T {
        let (group, chunk, offset) = split(index);
        &self.groups[group][chunk][offset]
    }
}

impl<T: Shared> IndexMut<usize> for Table<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut T {
        let (group, chunk, offset) = split(index);
        &mut unshare(self.chunk_mut(group, chunk))[offset]
    }
}

fn single<T>(item: T) -> Level<T> {
    std::iter::once(item).collect()
}

fn cut_after<T: Shared>(level: &mut Level<T>, last: usize) {
    *level = level[..=last].iter().cloned().collect();
}

/// Puts `item` at `index`, the first unused place. A full level doubles, up to `most`, and its spare
/// places hold copies of `item`.
fn extend<T: Shared>(level: &mut Level<T>, index: usize, item: T, most: usize) {
    if index == level.len() {
        let added = std::iter::repeat_n(item, index.min(most - index));
        *level = level.iter().cloned().chain(added).collect();
    } else {
        unshare(level)[index] = item;
    }
}

#[inline(always)]
fn unshare<T: Shared>(level: &mut Level<T>) -> &mut [T] {
    if !level.is_unique() {
        copy(level);
    }
    Arc::get_mut(level).expect("it was unshared or has just been copied")
}

/// An atomic addition waits for its cache miss alone, so all the counts are asked for first.
#[cold]
#[inline(never)]
fn copy<T: Shared>(level: &mut Level<T>) {
    level.iter().for_each(T::prefetch_count);
    *level = level.iter().cloned().collect();
}

/// Every index fits in 32 bits, and those divide faster.
#[inline(always)]
fn split(index: usize) -> (usize, usize, usize) {
    let chunk = (index as u32 / CHUNK_ITEMS as u32) as usize;
    (chunk / GROUP_CHUNKS, chunk % GROUP_CHUNKS, index - chunk * CHUNK_ITEMS)
}

#[cfg(test)]
mod tests {
    use gridlog_machine::alteration;

    use crate::api::Kind;
    use crate::path::Path;
    use crate::store::{DirectoryId, Record, Store};

    /// It has `/200/d`, and the place of `/200` has come to lead to another directory.
    fn with_a_pointer_to_the_wrong_sound_chunk() -> Store {
        let mut store = Store::new();
        for (id, path) in (1..).zip((0..600).map(|it| format!("/{it}")).chain(["/200/d".into()])) {
            let place = store.locate(Path::of_stored(&path)).unwrap();
            store.set(&place, Some(&Record::blank(Kind::Directory, id)));
        }
        assert_eq!((is_found(&store), store.audit()), (true, Ok(())));
        *store.directories.chunk_mut(0, 1) = store.directories.groups[0][2].clone();
        store
    }

    fn is_found(store: &Store) -> bool {
        store.locate(Path::of_stored("/200/d")).unwrap().occupant.is_some()
    }

    #[test]
    fn an_audit_finds_a_pointer_to_the_wrong_sound_chunk() {
        let audit = with_a_pointer_to_the_wrong_sound_chunk().audit();
        assert_eq!(audit, Err("a directory and its entry disagree"));
    }

    #[test]
    #[should_panic(expected = "altered-memory-is-read-before-its-audit")]
    fn a_pointer_to_the_wrong_sound_chunk_gives_no_wrong_answer() {
        let is_right = is_found(&with_a_pointer_to_the_wrong_sound_chunk());
        assert!(
            is_right || alteration::take().is_some(),
            "altered-memory-is-read-before-its-audit"
        );
    }

    /// Makes a directory, and says whether that has reported an alteration.
    fn write(store: &mut Store) -> bool {
        let place = store.locate(Path::of_stored("/v")).unwrap();
        store.set(&place, Some(&Record::blank(Kind::Directory, 1)));
        alteration::take().is_some()
    }

    #[test]
    fn a_write_reports_an_altered_length_of_the_table_and_does_not_panic() {
        assert!(!write(&mut Store::new()));
        for (copy, bit) in (0..3).flat_map(|copy| (0..u32::BITS).map(move |bit| (copy, bit))) {
            let mut store = Store::new();
            store.directories.lens[copy] ^= 1 << bit;
            assert!(write(&mut store), "bit {bit} of copy {copy}");
        }
    }

    #[test]
    #[should_panic(expected = "altered-memory-panics")]
    fn no_altered_index_makes_a_write_panic() {
        let mut store = Store::new();
        store.free = DirectoryId(1 << 20);
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| write(&mut store)));
        assert!(outcome.is_ok(), "altered-memory-panics");
    }
}
