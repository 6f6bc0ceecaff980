//! The locks that one partition has granted, in the order of their keys.
//!
//! A command looks here if the [filter](super::filter) cannot rule out a conflict. Granted locks never
//! overlap, so a sorted list can find them, with far fewer comparisons of keys than an
//! [interval tree](super::interval_tree) needs.

use gridlog_machine::{KeyRange, Locks};
use smallvec::SmallVec;

use super::interval_tree::{Interval, Owner};

/// A run that grows longer than this is halved, which bounds what an insertion moves.
const LONGEST_RUN: usize = 32;

/// The locks in the order of their keys, in sorted runs. There is usually just one run, and a binary
/// search of it compares far fewer keys than the standard map does.
///
/// Invariant: no two of the intervals overlap, and no run is empty.
#[derive(Clone, Debug, Default)]
pub(super) struct Granted(Vec<Vec<(Interval, Owner)>>);

impl Granted {
    pub fn insert(&mut self, interval: &Interval, owner: Owner) {
        interval.check();
        debug_assert!(!self.overlaps(interval.range()), "locks are exclusive");
        let (index, before) = self.partition_point(|start| start < interval.start());
        let Some(run) = self.0.get_mut(index) else {
            return self.0.push(vec![(interval.clone(), owner)]);
        };
        run.insert(before, (interval.clone(), owner));
        if run.len() > LONGEST_RUN {
            let upper = run.split_off(LONGEST_RUN / 2);
            self.0.insert(index + 1, upper);
        }
    }

    /// It scans a run for the owner, which is quicker than fetching other locks' keys for a search.
    pub fn remove(&mut self, interval: &Interval, owner: Owner) {
        let index = self.0[1..].partition_point(|run| run[0].0.start() <= interval.start());
        let run = &mut self.0[index];
        let found = run.iter().position(|held| held.1 == owner && held.0 == *interval);
        run.remove(found.expect("the lock was granted"));
        if run.is_empty() {
            self.0.remove(index);
        }
    }

    /// Whether any lock overlaps `range`.
    #[inline]
    pub fn overlaps(&self, range: KeyRange<'_>) -> bool {
        let (index, before) = self.partition_point(|start| range.end.is_none_or(|end| start < end));
        before > 0 && self.0[index][before - 1].0.range().end.is_none_or(|end| range.start < end)
    }

    /// The owner of each lock that overlaps `range`, from the last key to the first.
    #[inline]
    pub fn owners(&self, range: KeyRange<'_>) -> impl Iterator<Item = Owner> {
        let (index, before) = self.partition_point(|start| range.end.is_none_or(|end| start < end));
        let last = self.0.get(index).map_or(&[][..], |run| &run[..before]);
        let starting_before = self.0[..index].iter().flatten().chain(last);
        let reaches = move |held: &Interval| held.range().end.is_none_or(|end| range.start < end);
        let checked = starting_before.rev().inspect(|(held, _)| held.check());
        checked.take_while(move |(held, _)| reaches(held)).map(|&(_, owner)| owner)
    }

    /// The run that has the last lock whose start `is_before`, and how many of its locks do. If no lock
    /// does, that is the first run.
    #[inline]
    fn partition_point(&self, is_before: impl Fn(&[u8]) -> bool) -> (usize, usize) {
        let Some((_, later)) = self.0.split_first() else { return (0, 0) };
        let index = later.partition_point(|run| is_before(run[0].0.start()));
        let before = self.0[index].partition_point(|(held, _)| is_before(held.start()));
        // A search that an altered key has misled ends next to that key.
        let neighbours = self.0[index..].iter().flatten().skip(before.saturating_sub(1)).take(2);
        neighbours.for_each(|(held, _)| held.check());
        (index, before)
    }
}

/// One command's locks, with those that overlap each other joined.
pub(super) fn disjoint(locks: &Locks) -> SmallVec<[Interval; 2]> {
    let mut all = locks.ranges();
    if let (Some(one), Some(other), None) = (all.next(), all.next(), all.next())
        && !one.overlaps(&other)
    {
        return SmallVec::from_buf([Interval::new(one), Interval::new(other)]);
    }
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
    fn a_search_finds_every_lock_while_runs_are_halved_and_emptied() {
        let lock = |key: u16| {
            let (start, end) = (key.to_be_bytes(), (key + 1).to_be_bytes());
            Interval::new(KeyRange { start: &start, end: Some(&end) })
        };
        let owner = |key: u16| Owner { position: Position(key.into()), log_ms: 0 };
        let (mut granted, mut held) = (Granted::default(), std::collections::BTreeSet::new());
        for key in (0..1000).map(|step| step * 37 % 500) {
            if held.remove(&key) {
                granted.remove(&lock(key), owner(key));
            } else {
                held.insert(key);
                granted.insert(&lock(key), owner(key));
            }
            assert!(granted.owners(lock(key).range()).eq(held.get(&key).copied().map(owner)));
            let all = granted.owners(KeyRange { start: &[], end: None });
            assert!(all.eq(held.iter().rev().copied().map(owner)));
        }
        assert!(granted.0.is_empty());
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
            assert_eq!(new.ranges().any(|it| granted.overlaps(it)), !found.is_empty());
            if found.is_empty() {
                disjoint(&new).iter().for_each(|lock| granted.insert(lock, owner));
                all.push((new, owner));
            } else if rng.random_bool(0.3) {
                let (old, owner) = all.remove(rng.random_range(0..all.len()));
                disjoint(&old).iter().for_each(|lock| granted.remove(lock, owner));
            }
        }
    }
}
