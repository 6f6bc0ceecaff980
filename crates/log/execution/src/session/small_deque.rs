//! A deque that holds one element without an allocation.
//!
//! A frontend seldom has two results in one partition. Its window then needs no memory beside its place
//! in the table, and a write or a sweep misses the cache only there.

use std::collections::VecDeque;
use std::ops::Index;

use serde::{Serialize, Serializer};

/// The methods are those of [`VecDeque`]. It is encoded as one too.
#[derive(Clone, Debug)]
pub(super) enum SmallDeque<T> {
    Inline(Option<T>),
    #[allow(clippy::box_collection, reason = "the box makes the other variant no larger")]
    Allocated(Box<VecDeque<T>>),
}

use SmallDeque::{Allocated, Inline};

impl<T> SmallDeque<T> {
    #[inline]
    pub fn as_slices(&self) -> (&[T], &[T]) {
        match self {
            Inline(one) => (one.as_slice(), &[]),
            Allocated(all) => all.as_slices(),
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        let (front, back) = self.as_slices();
        front.iter().chain(back)
    }

    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Inline(one) => one.is_some().into(),
            Allocated(all) => all.len(),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many elements it has allocated room for.
    #[inline]
    pub fn capacity(&self) -> usize {
        if let Allocated(all) = self { all.capacity() } else { 0 }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match self {
            Inline(_) => 0,
            Allocated(all) => size_of::<VecDeque<T>>() + all.capacity() * size_of::<T>(),
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        match self {
            Inline(one) => one.as_ref().filter(|_| index == 0),
            Allocated(all) => all.get(index),
        }
    }

    #[inline]
    pub fn front(&self) -> Option<&T> {
        self.get(0)
    }

    #[inline]
    pub fn back(&self) -> Option<&T> {
        match self {
            Inline(one) => one.as_ref(),
            Allocated(all) => all.back(),
        }
    }

    pub fn binary_search_by_key<K: Ord>(
        &self,
        key: &K,
        of: impl Fn(&T) -> K,
    ) -> Result<usize, usize> {
        match self {
            Inline(one) => one.as_slice().binary_search_by_key(key, of),
            Allocated(all) => all.binary_search_by_key(key, of),
        }
    }

    #[inline]
    pub fn insert(&mut self, index: usize, element: T) {
        match self {
            Inline(one @ None) => *one = Some(element),
            Allocated(all) if index == all.len() => all.push_back(element),
            _ => self.allocated().insert(index, element),
        }
    }

    #[inline]
    pub fn pop_front_if(&mut self, is_wanted: impl FnOnce(&mut T) -> bool) -> Option<T> {
        match self {
            Inline(one) => one.take_if(is_wanted),
            Allocated(all) => all.pop_front_if(is_wanted),
        }
    }

    pub fn remove(&mut self, index: usize) -> Option<T> {
        self.allocated().remove(index)
    }

    pub fn reserve_exact(&mut self, more: usize) {
        self.allocated().reserve_exact(more);
    }

    /// Frees the allocation if one element or none is left, and otherwise keeps room for `least`.
    #[inline]
    pub fn shrink_to(&mut self, least: usize) {
        match self {
            Inline(_) => {}
            Allocated(all) if all.len() <= 1 => *self = Inline(all.pop_front()),
            Allocated(all) => all.shrink_to(least),
        }
    }

    pub fn allocated(&mut self) -> &mut VecDeque<T> {
        if let Inline(one) = self {
            let mut all = VecDeque::with_capacity(2);
            all.extend(one.take());
            *self = Allocated(all.into());
        }
        let Allocated(all) = self else { unreachable!("it has just been allocated") };
        all
    }
}

impl<T> Index<usize> for SmallDeque<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the index is within the deque")
    }
}

impl<T> From<VecDeque<T>> for SmallDeque<T> {
    fn from(mut all: VecDeque<T>) -> Self {
        if all.len() <= 1 { Inline(all.pop_front()) } else { Allocated(all.into()) }
    }
}

impl<T: Serialize> Serialize for SmallDeque<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Inline(one) => one.as_slice().serialize(to),
            Allocated(all) => all.serialize(to),
        }
    }
}
