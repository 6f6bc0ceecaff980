//! Hashes that tell cheaply that two commands' locks do not meet.
//!
//! Most locks are on one key or one subtree of a hierarchy whose levels are separated by the byte 0. Two
//! such locks can meet only if their keys are the same, or if one is above the other. So an outline
//! hashes a key, and each key above it.
//!
//! Invariant: if two commands' locks overlap and both have outlines, then one of the
//! [probes](Outline::probes) of either is among the [marks](Outline::marks) of the other. The hashes are for
//! memory only, and decide no result.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::FixedState;
use wide::u8x16;

use crate::KeyRange;

/// Locks that need more hashes than this have no outline.
const MOST_HASHES: usize = 48;
const WINDOW_BYTES: usize = 64;
/// Set in a probe that looks for a key above or below. Its mark differs from it in one bit, so
/// that two commands do not meet merely because they are below the same key.
const IS_RELATIVE: u64 = 1;
const LOOKS_BELOW: u64 = 1 << Outline::LOWEST_MIXED_BIT;

/// The outline of one command's locks.
#[derive(Clone, Debug)]
pub struct Outline {
    probes: [u64; MOST_HASHES],
    /// It is beyond `probes` if a lock has been left out, so that the outline shows nothing.
    count: usize,
}

impl Outline {
    /// A table should choose its word by the bits of a hash from this one up.
    pub const LOWEST_MIXED_BIT: u32 = 29;

    /// What to look for among the marks of other commands, or `None` if the locks have no outline.
    #[inline]
    pub fn probes(&self) -> Option<&[u64]> {
        self.probes.get(..self.count)
    }

    /// What later commands will look for.
    #[inline]
    pub fn marks(&self) -> Option<impl Iterator<Item = u64>> {
        Some(self.probes()?.iter().map(|probe| probe ^ ((probe & IS_RELATIVE) * LOOKS_BELOW)))
    }

    #[inline]
    pub fn add_range(&mut self, KeyRange { start, end }: KeyRange<'_>) {
        match end.and_then(<[u8]>::split_last) {
            Some((0 | 1, key)) if std::ptr::eq(key, start) || key == start => {
                self.add_path(start, 0)
            }
            _ => self.count = MOST_HASHES + 1,
        }
    }

    /// Adds the subtree whose key is `path`, with the byte 0 in place of each `separator`.
    pub(crate) fn add_path(&mut self, path: &[u8], separator: u8) {
        let (mut count, mut hash, mut start, mut offset) = (self.count, 0, 0, 0);
        while offset < path.len() {
            let mut places = places_of(separator, path, offset);
            while places != 0 {
                let end = offset + places.trailing_zeros() as usize;
                let Some(probe) = self.probes.get_mut(count) else {
                    return self.count = MOST_HASHES + 1;
                };
                hash = descend(hash, path, start, end);
                (*probe, count) = (hash | IS_RELATIVE, count + 1);
                (start, places) = (end + 1, places & (places - 1));
            }
            offset += WINDOW_BYTES;
        }
        let hash = descend(hash, path, start, path.len());
        // Names in one directory often end alike, so a probe for the same key takes all of the last name.
        let mut whole = FixedState::with_seed(hash).build_hasher();
        whole.write(&path[start..]);
        if let Some(last) = self.probes.get_mut(count..count + 2) {
            last.copy_from_slice(&[
                (hash | IS_RELATIVE) ^ LOOKS_BELOW,
                whole.finish() & !IS_RELATIVE,
            ]);
        }
        self.count = count + 2;
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        self.count = 0;
    }
}

impl Default for Outline {
    fn default() -> Outline {
        Outline { probes: [0; MOST_HASHES], count: 0 }
    }
}

impl PartialEq for Outline {
    fn eq(&self, other: &Outline) -> bool {
        self.probes() == other.probes()
    }
}

impl Eq for Outline {}

/// The hash of `path[..end]`, from that of its parent and from the end of its last name, which begins at `start`.
#[inline(always)]
fn descend(parent: u64, path: &[u8], start: usize, end: usize) -> u64 {
    let last = match path[start..end].last_chunk() {
        Some(&last) => u64::from_le_bytes(last),
        None => path[start..end].iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    (parent.rotate_left(29) ^ last ^ last >> 32)
        .wrapping_add(!end as u64)
        .wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// A bit for each of the next 64 places, from `offset`, that holds `byte`.
#[inline]
fn places_of(byte: u8, path: &[u8], offset: usize) -> u64 {
    let start = offset.min(path.len().saturating_sub(WINDOW_BYTES));
    let mut padded;
    let window = match path[start..].first_chunk::<WINDOW_BYTES>() {
        Some(window) => window,
        None => {
            padded = [!byte; WINDOW_BYTES];
            padded[..path.len()].copy_from_slice(path);
            &padded
        }
    };
    let in_part =
        |part: &[u8; 16]| u8x16::from_array(*part).simd_eq(u8x16::splat(byte)).to_bitmask();
    let places = window
        .as_chunks()
        .0
        .iter()
        .rev()
        .fold(0, |later, part| later << 16 | u64::from(in_part(part)));
    places >> (offset - start)
}

#[cfg(test)]
mod tests {
    use crate::Locks;

    /// Every path of up to three names, which are empty, short, or long enough to cross a window.
    fn paths() -> Vec<Vec<u8>> {
        let names =
            ["", "a", "ab", "1-same-ending", "2-same-ending", &"n".repeat(63), &"n".repeat(64)]
                .map(String::from);
        let below = |paths: &[String]| {
            Vec::from_iter(
                paths
                    .iter()
                    .flat_map(|path| names.iter().map(move |name| format!("{path}/{name}"))),
            )
        };
        let second = below(&names);
        [names.to_vec(), below(&second), second].concat().into_iter().map(Vec::from).collect()
    }

    #[test]
    fn outlines_meet_if_subtrees_do_and_seldom_otherwise() {
        let subtree = |path: &Vec<u8>| {
            let (mut exact, mut estimate) = (Locks::default(), Locks::default());
            let key = path.iter().map(|&byte| if byte == b'/' { 0 } else { byte });
            exact.add_up_to_suffix_with(|to| to.extend(key), &[1]);
            estimate.clear_for_estimate();
            estimate.estimate_subtree(path, b'/');
            assert_eq!(exact.outline(), estimate.outline());
            exact
        };
        let (all, mut false_alarms) = (Vec::from_iter(paths().iter().map(subtree)), 0);
        for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            let probes = other.outline().probes().unwrap();
            let meet = one.outline().marks().unwrap().any(|mark| probes.contains(&mark));
            assert!(meet || !one.conflicts_with(other), "{one:?} {other:?}");
            false_alarms += usize::from(meet && !one.conflicts_with(other));
        }
        assert!(false_alarms < all.len() * all.len() / 100, "{false_alarms}");
    }

    #[test]
    fn other_ranges_and_very_deep_keys_have_no_outline() {
        let irregular: [fn(&mut Locks); 4] = [
            Locks::add_all,
            |it| it.add_range(b"a", b"b\0"),
            |it| it.add_up_to_suffix_with(|key| key.push(b'a'), &[2]),
            |it| it.add_key(&[0; 100]),
        ];
        for add in irregular {
            let mut locks = Locks::default();
            locks.add_key(b"k");
            assert!(locks.outline().probes().is_some());
            add(&mut locks);
            locks.add_key(b"k");
            assert!(locks.outline().probes().is_none());
        }
    }
}
