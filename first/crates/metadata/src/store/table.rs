//! A vector whose clones share their memory.

use std::ops::{Index, IndexMut};

use triomphe::Arc;

const CHUNK_ITEMS: usize = 32;
const GROUP_CHUNKS: usize = 512;

type Level<T> = Arc<[T]>;

/// Three levels, so that neither growing nor the first change after a clone copies more than some
/// kilobytes, even with tens of millions of items.
#[derive(Clone)]
pub struct Table<T> {
    groups: Level<Level<Level<T>>>,
    len: usize,
}

impl<T: Clone> Table<T> {
    pub fn of(first: T) -> Self {
        Table { groups: single(single(single(first))), len: 1 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        match split(self.len) {
            (group, 0, 0) => extend(&mut self.groups, group, single(single(item))),
            (group, chunk, 0) => extend(&mut unshare(&mut self.groups)[group], chunk, single(item)),
            (group, chunk, offset) => extend(self.chunk_mut(group, chunk), offset, item),
        }
        self.len += 1;
    }

    #[inline]
    fn chunk_mut(&mut self, group: usize, chunk: usize) -> &mut Level<T> {
        &mut unshare(&mut unshare(&mut self.groups)[group])[chunk]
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
        &mut unshare(self.chunk_mut(group, chunk))[offset]
    }
}

fn single<T>(item: T) -> Level<T> {
    std::iter::once(item).collect()
}

/// Puts `item` at `index`, the first unused place. A full level doubles, and its spare places hold
/// copies of `item`.
fn extend<T: Clone>(level: &mut Level<T>, index: usize, item: T) {
    if index == level.len() {
        *level = level.iter().cloned().chain(std::iter::repeat_n(item, index)).collect();
    } else {
        unshare(level)[index] = item;
    }
}

#[inline]
fn unshare<T: Clone>(level: &mut Level<T>) -> &mut [T] {
    if !level.is_unique() {
        copy(level);
    }
    Arc::get_mut(level).expect("it was unshared or has just been copied")
}

#[cold]
fn copy<T: Clone>(level: &mut Level<T>) {
    *level = level.iter().cloned().collect();
}

#[inline]
fn split(index: usize) -> (usize, usize, usize) {
    let chunk = index / CHUNK_ITEMS;
    (chunk / GROUP_CHUNKS, chunk % GROUP_CHUNKS, index % CHUNK_ITEMS)
}
