//! Values and maps that carry a checksum, so that a bit which changes in memory is noticed.
//!
//! They suit state that no digest covers. A change costs two passes over the changed value's
//! encoding, so put a large collection in a [`CheckedMap`] and not in one [`Checked`].
//!
//! Invariant: a change subtracts the old contents' checksum and adds the new one's. So a mismatch
//! outlasts later changes, and an [audit](crate::StateMachine::audit) still finds it.
//!
//! Both types are encoded exactly as their contents are.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::alteration;
use crate::summing::Summing;

const FAULT: &str = "a value does not match its checksum";

/// A checksum of all that the value's encoding has. It is for memory only, and may differ between releases.
#[inline]
pub fn checksum<T: Serialize + ?Sized>(value: &T) -> u64 {
    checksum_after(0, value)
}

#[inline]
fn checksum_after<T: Serialize + ?Sized>(seed: u64, value: &T) -> u64 {
    let mut sum = Summing(seed);
    value.serialize(&mut sum).expect("a checksum takes any value");
    sum.0
}

/// A value with its checksum. Reading it through `Deref` checks nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked<T> {
    value: T,
    sum: u64,
}

impl<T: Serialize> Checked<T> {
    #[inline]
    pub fn new(value: T) -> Self {
        Checked { sum: checksum(&value), value }
    }

    #[inline]
    pub fn is_intact(&self) -> bool {
        checksum(&self.value) == self.sum
    }

    /// Reads the value, and [reports](alteration) if it has been altered.
    #[inline]
    pub fn checked(&self) -> &T {
        if !self.is_intact() {
            alteration::report(FAULT);
        }
        &self.value
    }

    /// Lends the value for a change, and [reports](alteration) if it has been altered.
    #[inline]
    pub fn edit(&mut self) -> Edit<'_, T> {
        let edit = Edit::begin(&mut self.value, 0, &mut self.sum);
        if *edit.sum != 0 {
            alteration::report(FAULT);
        }
        edit
    }

    #[inline]
    pub fn set(&mut self, value: T) {
        *self.edit() = value;
    }

    /// Lends the value without updating the checksum, so that a test can act as bad memory.
    pub fn spoil(&mut self) -> &mut T {
        &mut self.value
    }
}

/// An ordered map with one running checksum of its keys and values.
///
/// It [reports](alteration) a mismatch when it becomes empty, so an empty map may be dropped unaudited.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckedMap<K, V> {
    map: BTreeMap<K, V>,
    sum: u64,
}

impl<K: Ord + Serialize, V: Serialize> CheckedMap<K, V> {
    pub fn is_intact(&self) -> bool {
        sum_of_entries(&self.map) == self.sum
    }

    pub fn insert(&mut self, key: K, value: V) {
        let seed = checksum(&key);
        let new = checksum_after(seed, &value);
        let old = self.map.insert(key, value).map_or(0, |old| checksum_after(seed, &old));
        self.sum = self.sum.wrapping_add(new).wrapping_sub(old);
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.map.remove(key)?;
        self.sum = self.sum.wrapping_sub(checksum(&(key, &value)));
        self.check_if_empty();
        Some(value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<Edit<'_, V>> {
        Some(Edit::begin(self.map.get_mut(key)?, checksum(key), &mut self.sum))
    }

    pub fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> Edit<'_, V> {
        let seed = checksum(&key);
        let value = self.map.entry(key).or_insert_with(|| {
            let value = new();
            self.sum = self.sum.wrapping_add(checksum_after(seed, &value));
            value
        });
        Edit::begin(value, seed, &mut self.sum)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        self.sum = self.sum.wrapping_sub(sum_of_entries(&self.map));
        self.map.retain(&mut keep);
        self.sum = self.sum.wrapping_add(sum_of_entries(&self.map));
        self.check_if_empty();
    }

    pub fn clear(&mut self) {
        self.retain(|_, _| false);
    }

    /// As [`Checked::spoil`].
    pub fn spoil(&mut self) -> &mut BTreeMap<K, V> {
        &mut self.map
    }

    fn check_if_empty(&self) {
        if self.map.is_empty() && self.sum != 0 {
            alteration::report(FAULT);
        }
    }
}

fn sum_of_entries<K: Serialize, V: Serialize>(map: &BTreeMap<K, V>) -> u64 {
    map.iter().map(|entry| checksum(&entry)).fold(0, u64::wrapping_add)
}

/// A value that is being changed. Its checksum is out of the sum until this is dropped.
pub struct Edit<'a, T: Serialize> {
    value: &'a mut T,
    seed: u64,
    sum: &'a mut u64,
}

impl<'a, T: Serialize> Edit<'a, T> {
    #[inline]
    fn begin(value: &'a mut T, seed: u64, sum: &'a mut u64) -> Self {
        *sum = sum.wrapping_sub(checksum_after(seed, value));
        Edit { value, seed, sum }
    }
}

impl<T: Serialize> Drop for Edit<'_, T> {
    #[inline]
    fn drop(&mut self) {
        *self.sum = self.sum.wrapping_add(checksum_after(self.seed, self.value));
    }
}

impl<T: Serialize> Deref for Edit<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value
    }
}

impl<T: Serialize> DerefMut for Edit<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.value
    }
}

impl<T> Deref for Checked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Default + Serialize> Default for Checked<T> {
    fn default() -> Self {
        Checked::new(T::default())
    }
}

impl<T: Serialize> Serialize for Checked<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.value.serialize(to)
    }
}

impl<'de, T: Serialize + Deserialize<'de>> Deserialize<'de> for Checked<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        T::deserialize(from).map(Checked::new)
    }
}

impl<K, V> Deref for CheckedMap<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &BTreeMap<K, V> {
        &self.map
    }
}

impl<K, V> Default for CheckedMap<K, V> {
    fn default() -> Self {
        CheckedMap { map: BTreeMap::new(), sum: 0 }
    }
}

impl<K: Serialize, V: Serialize> From<BTreeMap<K, V>> for CheckedMap<K, V> {
    fn from(map: BTreeMap<K, V>) -> Self {
        CheckedMap { sum: sum_of_entries(&map), map }
    }
}

impl<K: Serialize, V: Serialize> Serialize for CheckedMap<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.map.serialize(to)
    }
}

impl<'de, K, V> Deserialize<'de> for CheckedMap<K, V>
where
    K: Ord + Serialize + Deserialize<'de>,
    V: Serialize + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(from).map(CheckedMap::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn any_bit_that_changes_in_a_value_is_reported_and_outlasts_a_change() {
        for bit in 0..u64::BITS {
            let mut value = Checked::new((7u8, 1000u64, [3u8; 20].to_vec()));
            value.edit().0 += 1;
            assert!(value.is_intact() && alteration::take().is_none());
            value.spoil().1 ^= 1 << bit;
            value.edit().1 = 0;
            assert!(!value.is_intact() && alteration::take().is_some(), "bit {bit}");
        }
    }

    #[test]
    fn a_map_stays_intact_through_its_changes_unless_a_value_was_altered() {
        let changes: [fn(&mut CheckedMap<u64, u64>); 6] = [
            |it| it.insert(1, 5),
            |it| assert!(it.remove(&1).is_some()),
            |it| *it.get_mut(&1).unwrap() = 5,
            |it| *it.get_or_insert_with(1, || 9) = 5,
            |it| *it.get_or_insert_with(3, || 9) += 5,
            |it| it.retain(|&key, value| std::mem::take(value) > 0 && key == 2),
        ];
        for (change, is_altered) in changes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut map = CheckedMap::from(BTreeMap::from([(1, 10), (2, 20)]));
            *map.spoil().get_mut(&1).unwrap() ^= u64::from(is_altered);
            change(&mut map);
            assert_eq!(map.is_intact(), !is_altered);
            map.clear();
            assert_eq!(alteration::take().is_some(), is_altered);
        }
    }

    #[test]
    fn the_checksums_are_not_encoded() {
        let plain = (300u64, BTreeMap::from([(1u8, 2u8)]));
        let checked = (Checked::new(plain.0), CheckedMap::from(plain.1.clone()));
        assert_eq!(codec::encode(&checked), codec::encode(&plain));
        assert_eq!(codec::decode(&codec::encode(&plain)), Ok(checked));
    }
}
