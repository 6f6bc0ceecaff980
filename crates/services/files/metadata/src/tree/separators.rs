//! The names that divide a branch's children.
//!
//! A search is right if the two separators that it ends between are sound, whatever it met on its way.
//! So each key has a parity bit, and a search checks only those two.

use std::cmp::Ordering;

use gridlog_machine::alteration;

use super::{LONG_SEPARATOR_BYTES, Page};

/// A prefix is left out of the keys if it is at least this long, and as much of it as this.
const LEAST_PREFIX_BYTES: usize = 4;
const MOST_PREFIX_BYTES: usize = 31;

/// Separator `i` is above every name in child `i`, and at or below every name in child `i + 1`.
#[derive(Clone)]
pub struct Separators {
    names: Page,
    /// How each name goes on after `prefix`, as a number. These settle most searches, with no branch
    /// to mispredict.
    keys: Box<[u64]>,
    prefix: Prefix,
    /// Whether any name is long enough to be shortened. No answer depends on it.
    has_long: bool,
}

/// What all the names begin with, as do those that have a date or a sequence number.
#[derive(Clone, Copy)]
struct Prefix {
    length: u8,
    /// The exclusive or of the length and the bytes.
    seal: u8,
    bytes: [u8; MOST_PREFIX_BYTES],
}

impl Separators {
    fn of(names: Page) -> Separators {
        let prefix = Prefix::of(&names);
        let keys = names.all().map(|(name, _)| key_of(&name[prefix.length.into()..])).collect();
        let has_long = names.all().any(|(name, _)| name.len() > LONG_SEPARATOR_BYTES);
        Separators { names, keys, prefix, has_long }
    }

    /// It is empty if the names have been altered.
    pub fn get(&self, index: usize) -> &[u8] {
        let names = self.names.checked();
        if index < names.len() { names.entry(index).0 } else { &[] }
    }

    pub fn all(&self) -> impl Iterator<Item = &[u8]> {
        self.names.checked().all().map(|(name, _)| name)
    }

    #[inline]
    pub fn keys(&self) -> &[u64] {
        &self.keys
    }

    #[inline]
    pub fn has_long(&self) -> bool {
        self.has_long
    }

    /// How many are less than or equal to `name`.
    #[inline]
    pub fn rank(&self, name: &[u8]) -> usize {
        if self.prefix.checksum() != self.prefix.seal {
            alteration::report("a branch's prefix does not match its checksum");
            return 0;
        }
        let rest = match self.prefix.strip_from(name) {
            Ok(rest) => rest,
            Err(Ordering::Less) => return 0,
            Err(_) => return self.keys.len(),
        };
        let key = key_of(rest);
        let below = self.keys.partition_point(|&other| other < key);
        let is_altered = |index| self.keys.get(index).is_some_and(|&key: &u64| parity(key) != 0);
        if is_altered(below.wrapping_sub(1)) || is_altered(below) {
            alteration::report("a branch's key has the wrong parity");
        }
        if self.keys.get(below) == Some(&key) { self.names.checked().rank(name) } else { below }
    }

    pub fn insert(&mut self, index: usize, name: &[u8]) {
        if self.names.if_sound().is_some_and(|it| index <= it.len()) {
            self.names.insert(index, name, &[]);
            *self = Separators::of(self.names.clone());
        }
    }

    pub fn remove(&mut self, index: usize) {
        if index < self.names.checked().len() {
            self.names.remove(index);
            *self = Separators::of(self.names.clone());
        }
    }
}

impl<'a> FromIterator<&'a [u8]> for Separators {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(names: I) -> Self {
        Separators::of(names.into_iter().map(|name| (name, &[][..])).collect())
    }
}

impl Prefix {
    fn of(names: &Page) -> Prefix {
        let mut prefix = Prefix { length: 0, seal: 0, bytes: [0; MOST_PREFIX_BYTES] };
        let Some(last) = names.len().checked_sub(1) else { return prefix };
        let (first, last) = (names.entry(0).0, names.entry(last).0);
        let shared = first.iter().zip(last).take_while(|(one, other)| one == other);
        let length = shared.count().min(MOST_PREFIX_BYTES);
        if length >= LEAST_PREFIX_BYTES {
            prefix.bytes[..length].copy_from_slice(&first[..length]);
            prefix.length = length as u8;
            prefix.seal = prefix.checksum();
        }
        prefix
    }

    #[inline]
    fn checksum(&self) -> u8 {
        self.bytes.iter().fold(self.length, |sum, byte| sum ^ byte)
    }

    /// The rest of `name`, or else how `name` compares with all that have the prefix.
    #[inline]
    fn strip_from<'a>(&self, name: &'a [u8]) -> Result<&'a [u8], Ordering> {
        if self.length == 0 {
            return Ok(name);
        }
        let prefix = &self.bytes[..usize::from(self.length)];
        name.strip_prefix(prefix).ok_or_else(|| name.cmp(prefix))
    }
}

/// Names with different keys are in the order of their keys. The lowest bit makes the parity even.
#[inline]
fn key_of(name: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| name.get(at).copied().unwrap_or(0));
    let key = u64::from_be_bytes(name.first_chunk().copied().unwrap_or_else(padded));
    key ^ parity(key)
}

#[inline]
fn parity(key: u64) -> u64 {
    u64::from(key.count_ones() % 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_wrong_bit_changes_a_rank_without_a_report() {
        let name = |number: usize| format!("part-{:03}-of-{}", number / 4, number % 4).into_bytes();
        let names: Vec<_> = (1..40).map(|it| name(3 * it)).collect();
        let sound: Separators = names.iter().map(Vec::as_slice).collect();
        type Flip = fn(&mut Separators, usize);
        let flips: [(usize, Flip); 4] = [
            (64 * names.len(), |it, bit| it.keys[bit / 64] ^= 1 << (bit % 64)),
            (8 * MOST_PREFIX_BYTES, |it, bit| it.prefix.bytes[bit / 8] ^= 1 << (bit % 8)),
            (8, |it, bit| it.prefix.length ^= 1 << bit),
            (8 * names[0].len(), |it, bit| {
                let start = it.get(20).as_ptr().addr() - it.names.as_bytes().as_ptr().addr();
                it.names.flip(8 * start + bit);
            }),
        ];
        for (bits, flip) in flips {
            let mut wrong = 0;
            for bit in 0..bits {
                let mut altered = sound.clone();
                flip(&mut altered, bit);
                for asked in (0..125).map(name) {
                    let right = sound.rank(&asked);
                    assert_eq!(alteration::take(), None);
                    let is_wrong = altered.rank(&asked) != right;
                    assert!(alteration::take().is_some() || !is_wrong, "bit {bit} of {bits}");
                    wrong += usize::from(is_wrong);
                }
            }
            assert!(wrong > 0, "none of {bits} bits mattered");
        }
    }

    #[test]
    fn a_rank_is_right_whatever_the_names_have_in_common() {
        for shared in 0..MOST_PREFIX_BYTES + 12 {
            let name = |rest: &str| ("m".repeat(shared) + rest).into_bytes();
            let names = ["", "b", "b12345678", "b12345679", "x"].map(name);
            let separators: Separators = names.iter().map(Vec::as_slice).collect();
            let shorter = (0..shared).flat_map(|length| {
                ["", "a", "z"].map(|rest| ("m".repeat(length) + rest).into_bytes())
            });
            for asked in shorter.chain(["", "a", "b", "b1234567", "b12345678", "y"].map(name)) {
                let expected = names.partition_point(|it| *it <= asked);
                assert_eq!(separators.rank(&asked), expected, "{shared} {asked:?}");
            }
        }
    }
}
