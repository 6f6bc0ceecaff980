//! The names that divide a branch's children.

use super::Page;

/// Separator `i` is above every name in child `i`, and at or below every name in child `i + 1`.
#[derive(Clone)]
pub struct Separators {
    names: Page,
    /// How each name begins, as a number. These settle most searches, with no branch to mispredict.
    keys: Box<[u64]>,
}

impl Separators {
    pub fn get(&self, index: usize) -> &[u8] {
        self.names.entry(index).0
    }

    pub fn all(&self) -> impl Iterator<Item = &[u8]> {
        self.names.all().map(|(name, _)| name)
    }

    #[inline]
    pub fn keys(&self) -> &[u64] {
        &self.keys
    }

    /// How many are less than or equal to `name`.
    #[inline]
    pub fn rank(&self, name: &[u8]) -> usize {
        let key = key_of(name);
        let below = self.keys.partition_point(|&other| other < key);
        if self.keys.get(below) == Some(&key) { self.names.rank(name) } else { below }
    }

    pub fn insert(&mut self, index: usize, name: &[u8]) {
        self.names.insert(index, name, &[]);
        self.keys = keys_of(&self.names);
    }

    pub fn remove(&mut self, index: usize) {
        self.names.remove(index);
        self.keys = keys_of(&self.names);
    }
}

impl<'a> FromIterator<&'a [u8]> for Separators {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(names: I) -> Self {
        let names = names.into_iter().map(|name| (name, &[][..])).collect();
        Separators { keys: keys_of(&names), names }
    }
}

fn keys_of(names: &Page) -> Box<[u64]> {
    names.all().map(|(name, _)| key_of(name)).collect()
}

/// Names with different keys are in the order of their keys.
#[inline]
fn key_of(name: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| name.get(at).copied().unwrap_or(0));
    u64::from_be_bytes(name.first_chunk().copied().unwrap_or_else(padded))
}
