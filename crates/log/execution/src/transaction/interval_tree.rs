//! Finds the commands whose locks overlap a range of keys.
//!
//! This is the usual interval tree: an AVL tree sorted by start, in which each node knows the
//! greatest end below it. A lock queue asks only about the commands that came *before* a given one,
//! and thousands may lock the same key. So each node also knows the oldest and newest command below
//! it, which the libraries do not offer. A search then takes logarithmic time for each *different*
//! range that contains its start. In a hierarchy, those are the start's ancestors.

use std::cmp::Ordering;
use std::sync::Arc;

use gridlog_machine::cache::fetch_line;
use gridlog_machine::{KeyRange, alteration};
use gridlog_protocol::Position;

use crate::summing::word_sum;

/// Once a search has a result, it visits at most this many more nodes for a newer one.
const VISITS_FOR_A_NEWER_OWNER: u32 = 48;

/// A [`KeyRange`] that owns its keys, and is cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Interval {
    /// The start, and then the end if there is one. An end that begins with the start shares those bytes.
    keys: Arc<[u8]>,
    start_len: u32,
    end_offset: u32,
    /// Of the other fields. A search checks the intervals that decide its result.
    checksum: u64,
}

/// The command that an interval belongs to. Both fields rise in log order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Owner {
    pub position: Position,
    pub log_ms: u64,
}

/// A multiset of intervals, each with its owner.
#[derive(Clone, Debug, Default)]
pub(super) struct IntervalTree {
    root: Link,
}

type Link = Option<Box<Node>>;

/// Invariant: the heights of the two children differ by at most one, and the last four fields
/// describe the node together with all that is below it.
#[derive(Clone, Debug)]
struct Node {
    interval: Interval,
    owner: Owner,
    children: [Link; 2],
    height: u8,
    ends_last: Interval,
    oldest: Owner,
    newest: Owner,
}

impl Interval {
    pub fn new(range: KeyRange<'_>) -> Interval {
        let (start_len, end) = (range.start.len() as u32, range.end.unwrap_or_default());
        let (keys, end_offset) = match end.starts_with(range.start) {
            true => (end.into(), 0),
            false => ([range.start, end].concat().into(), start_len),
        };
        let interval = Interval { keys, start_len, end_offset, checksum: 0 };
        Interval { checksum: interval.sum(), ..interval }
    }

    /// The count of references lies just before the keys.
    #[inline]
    pub fn prefetch_for_drop(&self) {
        fetch_line(self.keys.as_ptr().wrapping_sub(size_of::<[usize; 2]>()));
    }

    #[inline]
    fn sum(&self) -> u64 {
        word_sum(&self.keys) ^ (u64::from(self.start_len) << 32 | u64::from(self.end_offset))
    }

    /// [Reports](alteration) if it has been altered in memory.
    #[inline]
    pub fn check(&self) {
        if self.sum() != self.checksum {
            alteration::report("a lock does not match its checksum");
        }
    }

    #[inline]
    pub fn range(&self) -> KeyRange<'_> {
        let (start, end) = (self.start(), &self.keys[self.end_offset as usize..]);
        KeyRange { start, end: (!end.is_empty()).then_some(end) }
    }

    #[inline]
    pub fn start(&self) -> &[u8] {
        &self.keys[..self.start_len as usize]
    }

    /// The length of the start plus that of the end.
    pub fn key_bytes(&self) -> usize {
        self.keys.len() + (self.start_len - self.end_offset) as usize
    }

    fn ends_after(&self, other: &Interval) -> bool {
        other.range().end.is_some_and(|theirs| self.range().end.is_none_or(|ours| ours > theirs))
    }
}

impl IntervalTree {
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    pub fn insert(&mut self, interval: &Interval, owner: Owner) {
        insert(&mut self.root, interval, owner);
    }

    /// Panics unless that interval was inserted for that owner.
    pub fn remove(&mut self, interval: &Interval, owner: Owner) {
        remove(&mut self.root, interval, owner);
    }

    /// An owner that `is_old_enough` and has an interval that overlaps `range`. Whatever is older
    /// than an owner that is old enough must be old enough too.
    ///
    /// Whether there is a result depends only on the contents. *Which* owner it is depends on the
    /// shape of the tree, and is usually the newest.
    #[inline]
    pub fn find(
        &self,
        range: KeyRange<'_>,
        is_old_enough: impl Fn(Owner) -> bool,
    ) -> Option<Owner> {
        let visits_left = VISITS_FOR_A_NEWER_OWNER;
        let mut search = Search { range, is_old_enough, found: None, visits_left };
        search.visit(self.root.as_deref()?);
        search.found
    }

    /// How many intervals overlap `range`. It stops counting at `most`, which bounds its work.
    pub fn count(&self, range: KeyRange<'_>, most: usize) -> usize {
        count(&self.root, range, most)
    }
}

struct Search<'a, F> {
    range: KeyRange<'a>,
    is_old_enough: F,
    found: Option<Owner>,
    visits_left: u32,
}

impl<F: Fn(Owner) -> bool> Search<'_, F> {
    fn visit(&mut self, node: &Node) {
        let is_of_use = self.visits_left > 0
            && self.found < Some(node.newest)
            && (self.is_old_enough)(node.oldest)
            && node.reaches(self.range);
        if !is_of_use {
            return;
        }
        self.visits_left -= u32::from(self.found.is_some());
        node.interval.check();
        let own = node.interval.range();
        if (self.is_old_enough)(node.owner) && own.overlaps(&self.range) {
            self.found = self.found.max(Some(node.owner));
        }
        let [left, right] = node.children.each_ref().map(Option::as_deref);
        let right = right.filter(|_| self.range.end.is_none_or(|end| own.start < end));
        let is_left_newer = left.map(|it| it.newest) > right.map(|it| it.newest);
        let newer_first = if is_left_newer { [left, right] } else { [right, left] };
        newer_first.into_iter().flatten().for_each(|child| self.visit(child));
    }
}

fn count(link: &Link, range: KeyRange<'_>, most: usize) -> usize {
    let Some(node) = link.as_ref().filter(|it| most > 0 && it.reaches(range)) else { return 0 };
    node.interval.check();
    let (own, [left, right]) = (node.interval.range(), &node.children);
    let mut found = usize::from(own.overlaps(&range));
    found += count(left, range, most - found);
    if range.end.is_none_or(|end| own.start < end) {
        found += count(right, range, most - found);
    }
    found
}

fn insert(link: &mut Link, interval: &Interval, owner: Owner) {
    let Some(node) = link else { return *link = Some(Node::leaf(interval, owner)) };
    let side = usize::from(node.place_of(interval, owner).is_ge());
    insert(&mut node.children[side], interval, owner);
    rebalance(node);
}

fn remove(link: &mut Link, interval: &Interval, owner: Owner) {
    let node = link.as_mut().expect("the interval is in the tree");
    match node.place_of(interval, owner) {
        Ordering::Less => remove(&mut node.children[0], interval, owner),
        Ordering::Greater => remove(&mut node.children[1], interval, owner),
        Ordering::Equal if node.children[1].is_none() => return *link = node.children[0].take(),
        Ordering::Equal => (node.interval, node.owner) = remove_first(&mut node.children[1]),
    }
    rebalance(node);
}

fn remove_first(link: &mut Link) -> (Interval, Owner) {
    let mut node = link.take().expect("the subtree is not empty");
    if node.children[0].is_none() {
        *link = node.children[1].take();
        return (node.interval, node.owner);
    }
    let first = remove_first(&mut node.children[0]);
    rebalance(link.insert(node));
    first
}

/// Restores a node's invariant after one insertion or removal below it.
fn rebalance(node: &mut Box<Node>) {
    let [left, right] = node.heights();
    if left.abs_diff(right) <= 1 {
        return node.summarize();
    }
    let tall = usize::from(right > left);
    let child = node.children[tall].as_mut().expect("the taller side is not empty");
    if child.heights()[1 - tall] > child.heights()[tall] {
        rotate(child, 1 - tall);
    }
    rotate(node, tall);
}

/// Lifts the child on `side` into the node's place.
fn rotate(node: &mut Box<Node>, side: usize) {
    let mut child = node.children[side].take().expect("there is a child to lift");
    node.children[side] = child.children[1 - side].take();
    node.summarize();
    let lowered = std::mem::replace(node, child);
    node.children[1 - side] = Some(lowered);
    node.summarize();
}

impl Node {
    fn leaf(interval: &Interval, owner: Owner) -> Box<Node> {
        let (interval, ends_last, children) = (interval.clone(), interval.clone(), [None, None]);
        Box::new(Node {
            interval,
            owner,
            children,
            height: 1,
            ends_last,
            oldest: owner,
            newest: owner,
        })
    }

    /// Where an interval belongs relative to this node. Equal ranges lie together, in log order.
    fn place_of(&self, interval: &Interval, owner: Owner) -> Ordering {
        let (theirs, ours) = (interval.range(), self.interval.range());
        (theirs.start, theirs.end, owner).cmp(&(ours.start, ours.end, self.owner))
    }

    /// Whether anything here or below ends after `range` starts.
    fn reaches(&self, range: KeyRange<'_>) -> bool {
        self.ends_last.check();
        self.ends_last.range().end.is_none_or(|end| range.start < end)
    }

    fn heights(&self) -> [u8; 2] {
        self.children.each_ref().map(|child| child.as_ref().map_or(0, |it| it.height))
    }

    fn summarize(&mut self) {
        let mut ends_last = &self.interval;
        (self.height, self.oldest, self.newest) = (1, self.owner, self.owner);
        for child in self.children.iter().flatten() {
            self.height = self.height.max(child.height + 1);
            self.oldest = self.oldest.min(child.oldest);
            self.newest = self.newest.max(child.newest);
            if child.ends_last.ends_after(ends_last) {
                ends_last = &child.ends_last;
            }
        }
        if !Arc::ptr_eq(&self.ends_last.keys, &ends_last.keys) {
            self.ends_last = ends_last.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn owner(position: u64) -> Owner {
        Owner { position: Position(position), log_ms: 0 }
    }

    fn interval(start: u16, end: Option<u16>) -> Interval {
        let end = end.map(u16::to_be_bytes);
        Interval::new(KeyRange { start: &start.to_be_bytes(), end: end.as_ref().map(|it| &it[..]) })
    }

    fn any_interval(rng: &mut SmallRng) -> Interval {
        let (start, most) = (rng.random_range(0..300), [1, 3, 40][rng.random_range(0..3)]);
        interval(start, rng.random_bool(0.99).then(|| start + rng.random_range(1..=most)))
    }

    #[test]
    fn a_search_agrees_with_a_scan() {
        let (rng, mut tree) = (&mut SmallRng::seed_from_u64(1), IntervalTree::default());
        let mut all: Vec<(Interval, Owner)> = Vec::new();
        for step in 1..20_000 {
            if rng.random_range(0..200) < all.len() {
                let (interval, owner) = all.swap_remove(rng.random_range(0..all.len()));
                tree.remove(&interval, owner);
            } else {
                let new = (any_interval(rng), owner(step));
                // A command may lock the same range twice.
                for _ in 0..rng.random_range(1..=2) {
                    tree.insert(&new.0, new.1);
                    all.push(new.clone());
                }
            }
            let (asked, before) =
                (any_interval(rng), step.saturating_sub(rng.random_range(0..300)));
            let is_match = |(it, by): &&(Interval, Owner)| {
                *by < owner(before) && it.range().overlaps(&asked.range())
            };
            let matches: Vec<_> = all.iter().filter(is_match).map(|it| it.1).collect();
            let found = tree.find(asked.range(), |it| it < owner(before));
            assert!(found.map_or(matches.is_empty(), |it| matches.contains(&it)), "step {step}");
            let overlapping = all.iter().filter(|it| it.0.range().overlaps(&asked.range())).count();
            assert_eq!(tree.count(asked.range(), 8), overlapping.min(8), "step {step}");
        }
    }

    #[test]
    fn a_search_among_thousands_of_conflicts_visits_few_and_finds_the_one_just_ahead() {
        let mut tree = IntervalTree::default();
        let (wide, hot) = (interval(0, None), interval(500, Some(501)));
        for position in 1..=8000 {
            let own = interval(position as u16, Some(position as u16 + 1));
            tree.insert([&hot, &own, &hot, &wide][position as usize % 4], owner(position));
        }
        for before in (1..=8000).step_by(2) {
            let questions = Cell::new(0);
            let found = tree.find(hot.range(), |it| {
                questions.set(questions.get() + 1);
                it < owner(before)
            });
            assert_eq!(found.is_some(), before > 1);
            assert!(questions.get() < 300, "{questions:?} before {before}");
        }
        assert_eq!(tree.find(hot.range(), |_| true), Some(owner(8000)));
    }

    #[test]
    fn a_search_that_an_altered_lock_misleads_reports_it() {
        let keys = Vec::from_iter((0..100).map(|key| [key * 2, 1]));
        let range = |index: usize| KeyRange { start: &keys[index][..1], end: Some(&keys[index]) };
        for (victim, flipped) in (0..100).flat_map(|it| [0, 1].map(|bit| (it, bit))) {
            let mut granted = crate::transaction::granted::Granted::default();
            let mut tree = IntervalTree::default();
            for index in 0..100 {
                let mut interval = Interval::new(range(index));
                Arc::make_mut(&mut interval.keys)[0] ^= if index == victim { flipped } else { 0 };
                let owner = Owner { position: Position(index as u64), log_ms: 0 };
                granted.insert(&interval, owner);
                tree.insert(&interval, owner);
            }
            let judge = |is_found| assert_ne!(is_found, alteration::take().is_some(), "{victim}");
            judge(granted.overlaps(range(victim)));
            judge(tree.find(range(victim), |_| true).is_some());
            judge(tree.count(range(victim), 9) == 1);
        }
    }
}
