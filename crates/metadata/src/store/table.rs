//! A vector whose clones share their memory.

use std::ops::{Index, IndexMut};

use triomphe::Arc;

const CHUNK_ITEMS: usize = 32;
const GROUP_CHUNKS: usize = 512;

type Chunk<T> = Arc<[T]>;
type Group<T> = Arc<Vec<Chunk<T>>>;

/// Three levels, so that the first change after a clone copies a few kilobytes at most for tens of
/// millions of items, and growing never moves more than one chunk.
#[derive(Clone)]
pub struct Table<T> {
    groups: Arc<Vec<Group<T>>>,
    len: usize,
}

impl<T: Clone> Table<T> {
    pub fn new() -> Self {
        Table { groups: Arc::default(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        let (group, chunk, offset) = split(self.len);
        let groups = Arc::make_mut(&mut self.groups);
        if group == groups.len() {
            groups.reserve_exact(1);
            groups.push(Arc::default());
        }
        // Spare places hold copies of whatever was pushed. Only the first chunk starts small, for
        // the sake of the many partitions that hold almost nothing.
        let chunks = Arc::make_mut(&mut groups[group]);
        if chunk == chunks.len() {
            let places = if self.len == 0 { 1 } else { CHUNK_ITEMS };
            chunks.push(std::iter::repeat_n(item, places).collect());
        } else if offset == chunks[chunk].len() {
            let spare = std::iter::repeat_n(item, offset);
            chunks[chunk] = chunks[chunk].iter().cloned().chain(spare).collect();
        } else {
            unshare(&mut chunks[chunk])[offset] = item;
        }
        self.len += 1;
    }
}

impl<T> Index<usize> for Table<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        let (group, chunk, offset) = split(index);
        &self.groups[group][chunk][offset]
    }
}

impl<T: Clone> IndexMut<usize> for Table<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        let (group, chunk, offset) = split(index);
        let chunks = Arc::make_mut(&mut Arc::make_mut(&mut self.groups)[group]);
        &mut unshare(&mut chunks[chunk])[offset]
    }
}

#[inline]
fn unshare<T: Clone>(chunk: &mut Chunk<T>) -> &mut [T] {
    if !chunk.is_unique() {
        *chunk = chunk.iter().cloned().collect();
    }
    Arc::get_mut(chunk).expect("it was unshared or has just been copied")
}

#[inline]
fn split(index: usize) -> (usize, usize, usize) {
    let chunk = index / CHUNK_ITEMS;
    (chunk / GROUP_CHUNKS, chunk % GROUP_CHUNKS, index % CHUNK_ITEMS)
}
