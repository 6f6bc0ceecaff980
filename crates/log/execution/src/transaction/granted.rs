//! The locks that one partition has granted.
//!
//! Every write beside a transaction looks here, and most transactions are granted their locks at
//! once. Granted locks never overlap, so a sorted map can find them, with far fewer comparisons of
//! keys than an [interval tree](super::interval_tree) needs.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use gridlog_machine::{KeyRange, Locks};
use smallvec::SmallVec;

use super::interval_tree::{Interval, Owner};

/// Invariant: no two of the intervals overlap.
#[derive(Clone, Debug, Default)]
pub(super) struct Granted(BTreeMap<ByStart, Owner>);

#[derive(Clone, Debug)]
struct ByStart(Interval);

impl Granted {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, interval: &Interval, owner: Owner) {
        debug_assert!(self.owners(interval.range()).next().is_none(), "locks are exclusive");
        self.0.insert(ByStart(interval.clone()), owner);
    }

    pub fn remove(&mut self, interval: &Interval) {
        self.0.remove(interval.range().start).expect("the lock was granted");
    }

    /// The owner of each lock that overlaps `range`, from the last key to the first.
    #[inline]
    pub fn owners(&self, range: KeyRange<'_>) -> impl Iterator<Item = Owner> {
        let starting_before =
            self.0.range::<[u8], _>((Unbounded, range.end.map_or(Unbounded, Excluded)));
        let reaches = move |held: &ByStart| held.0.range().end.is_none_or(|end| range.start < end);
        starting_before.rev().take_while(move |(held, _)| reaches(held)).map(|(_, &owner)| owner)
    }
}

/// One command's locks, with those that overlap each other joined.
pub(super) fn disjoint(locks: &Locks) -> SmallVec<[Interval; 2]> {
    let mut ranges: SmallVec<[KeyRange<'_>; 2]> = locks.ranges().collect();
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let overlaps = kept.end.is_none_or(|end| next.start < end);
        if overlaps {
            kept.end = kept.end.zip(next.end).map(|(one, other)| one.max(other));
        }
        overlaps
    });
    ranges.into_iter().map(Interval::new).collect()
}

impl Borrow<[u8]> for ByStart {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self.0.start()
    }
}

impl Ord for ByStart {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.start().cmp(other.0.start())
    }
}

impl PartialOrd for ByStart {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ByStart {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for ByStart {}

#[cfg(test)]
mod tests {
    use gridlog_protocol::Position;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Up to three ranges that are near each other, so that they often overlap.
    fn any_locks(rng: &mut SmallRng) -> Locks {
        let (mut locks, near) = (Locks::default(), rng.random_range(0..240u8));
        for _ in 0..rng.random_range(1..=3) {
            let start = near + rng.random_range(0..4);
            match rng.random_range(0..100) {
                0 => locks.add_all(),
                _ => locks.add_range(&[start], &[start + rng.random_range(1..5)]),
            }
        }
        locks
    }

    #[test]
    fn a_search_agrees_with_a_scan() {
        let (rng, mut granted) = (&mut SmallRng::seed_from_u64(1), Granted::default());
        let mut all: Vec<(Locks, Owner)> = Vec::new();
        for step in 1..20_000 {
            let (new, owner) = (any_locks(rng), Owner { position: Position(step), log_ms: 0 });
            let mut found: Vec<_> = new.ranges().flat_map(|it| granted.owners(it)).collect();
            found.sort();
            found.dedup();
            let conflicting = all.iter().filter(|(held, _)| held.conflicts_with(&new));
            assert!(conflicting.map(|it| &it.1).eq(&found), "step {step}");
            if found.is_empty() {
                disjoint(&new).iter().for_each(|lock| granted.insert(lock, owner));
                all.push((new, owner));
            } else if rng.random_bool(0.3) {
                let (old, _) = all.remove(rng.random_range(0..all.len()));
                disjoint(&old).iter().for_each(|lock| granted.remove(lock));
            }
        }
    }
}
