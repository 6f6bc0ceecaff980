//! The keys that a command locks.

use std::ops::Range;

use crate::{LogFormat, Outline};

/// A half-open range of byte strings, in lexicographic order. It is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyRange<'a> {
    pub start: &'a [u8],
    /// The first key after the range, or `None` if the range has no end.
    pub end: Option<&'a [u8]>,
}

impl KeyRange<'_> {
    #[inline]
    pub fn overlaps(&self, other: &KeyRange<'_>) -> bool {
        self.end.is_none_or(|end| other.start < end) && other.end.is_none_or(|end| self.start < end)
    }
}

/// The ranges of keys that one command locks. Two commands conflict if any of their ranges
/// overlap. What a key means is up to the state machine.
///
/// This is a buffer that the replica reuses, so adding to it rarely allocates. The methods that end
/// in `_with` build a key in place. They pass a vector to which the key must be *appended*.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Locks {
    keys: Vec<u8>,
    /// Where each range's start and end are in `keys`. An empty end means that there is none.
    ranges: Vec<(Range<usize>, Range<usize>)>,
    outline: Outline,
    is_estimate: bool,
    insists: bool,
    format: Option<LogFormat>,
}

impl Locks {
    /// Locks every key.
    pub fn add_all(&mut self) {
        self.push(0..0, 0..0);
    }

    /// Locks exactly one key.
    pub fn add_key(&mut self, key: &[u8]) {
        self.add_key_with(|keys| keys.extend_from_slice(key));
    }

    /// Locks the keys from `start` up to, but not including, `end`.
    pub fn add_range(&mut self, start: &[u8], end: &[u8]) {
        self.add_range_with(|to| to.extend_from_slice(start), |to| to.extend_from_slice(end));
    }

    #[inline]
    pub fn add_key_with(&mut self, key: impl FnOnce(&mut Vec<u8>)) {
        self.add_up_to_suffix_with(key, &[0]);
    }

    /// Locks the keys from `key` up to, but not including, `key` followed by `suffix`. If the
    /// levels of a hierarchy are separated by the byte 0, then the suffix `[1]` locks a subtree.
    #[inline]
    pub fn add_up_to_suffix_with(&mut self, key: impl FnOnce(&mut Vec<u8>), suffix: &[u8]) {
        let start = self.append(key);
        self.keys.extend_from_slice(suffix);
        let end = start.start..self.keys.len();
        if !suffix.is_empty() {
            self.push(start, end);
        }
    }

    #[inline]
    pub fn add_range_with(
        &mut self,
        start: impl FnOnce(&mut Vec<u8>),
        end: impl FnOnce(&mut Vec<u8>),
    ) {
        let (start, end) = (self.append(start), self.append(end));
        if self.keys[start.clone()] < self.keys[end.clone()] {
            self.push(start, end);
        }
    }

    /// Adds a subtree to an [estimate](Self::is_estimate), more cheaply than by building its key. That
    /// key would be `path`, with the byte 0 in place of each `separator`.
    #[inline]
    pub fn estimate_subtree(&mut self, path: &[u8], separator: u8) {
        assert!(self.is_estimate, "it locks nothing");
        self.outline.add_path(path, separator);
    }

    #[inline]
    fn push(&mut self, start: Range<usize>, end: Range<usize>) {
        self.outline.add_range(range_in(&self.keys, &start, &end));
        self.ranges.push((start, end));
    }

    /// For the replica, which first compares these.
    #[inline]
    pub fn outline(&self) -> &Outline {
        &self.outline
    }

    #[inline]
    fn append(&mut self, key: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
        let from = self.keys.len();
        key(&mut self.keys);
        from..self.keys.len()
    }

    /// The ranges, in the order in which they were added. They may overlap each other.
    #[inline]
    pub fn ranges(&self) -> impl ExactSizeIterator<Item = KeyRange<'_>> {
        self.ranges.iter().map(|(start, end)| range_in(&self.keys, start, end))
    }

    pub fn conflicts_with(&self, other: &Locks) -> bool {
        self.ranges().any(|ours| other.ranges().any(|theirs| ours.overlaps(&theirs)))
    }

    #[inline]
    pub fn clear(&mut self) {
        self.keys.clear();
        self.ranges.clear();
        self.outline.clear();
        (self.is_estimate, self.insists) = (false, false);
    }

    /// Makes a transaction join the queue for its locks, however long that is. Any other is refused if several
    /// wait for any of its keys, which is always so in a wide range of busy ones. Later transactions wait behind
    /// it, so use this only for rare ones, such as those that relieve a partition.
    pub fn insist(&mut self) {
        self.insists = true;
    }

    #[inline]
    pub fn insists(&self) -> bool {
        self.insists
    }

    /// Empties the buffer, and makes it one for an [estimate](Self::is_estimate).
    #[inline]
    pub fn clear_for_estimate(&mut self) {
        self.clear();
        self.is_estimate = true;
    }

    /// Whether a state machine may add more keys than the command needs, as it would by not validating
    /// the command. The replica asks again for the exact keys if these may meet a lock.
    #[inline]
    pub fn is_estimate(&self) -> bool {
        self.is_estimate
    }

    /// The format in which the command was logged. A command must keep the keys that it had in each
    /// format, since they decide what waits. It is the latest unless one has been set.
    #[inline]
    pub fn format(&self) -> LogFormat {
        self.format.unwrap_or(LogFormat::LATEST)
    }

    /// Clearing the buffer keeps the format.
    #[inline]
    pub fn set_format(&mut self, format: LogFormat) {
        self.format = Some(format);
    }
}

#[inline]
fn range_in<'a>(keys: &'a [u8], start: &Range<usize>, end: &Range<usize>) -> KeyRange<'a> {
    KeyRange { start: &keys[start.clone()], end: (!end.is_empty()).then(|| &keys[end.clone()]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn locks(add: impl FnOnce(&mut Locks)) -> Locks {
        let mut locks = Locks::default();
        add(&mut locks);
        locks
    }

    #[test]
    fn a_key_conflicts_with_the_ranges_that_contain_it() {
        let key = locks(|it| it.add_key(b"b"));
        assert!(key.conflicts_with(&key));
        assert!(key.conflicts_with(&locks(Locks::add_all)));
        assert!(key.conflicts_with(&locks(|it| it.add_range(b"b", b"c"))));
        assert!(!key.conflicts_with(&locks(|it| it.add_range(b"a", b"b"))));
        assert!(!key.conflicts_with(&locks(|it| it.add_key(b"b\0"))));
    }

    #[test]
    fn a_subtree_excludes_siblings_with_longer_names() {
        let subtree = locks(|it| it.add_up_to_suffix_with(|key| key.push(b'a'), &[1]));
        assert!(subtree.conflicts_with(&locks(|it| it.add_key(b"a\0child"))));
        assert!(!subtree.conflicts_with(&locks(|it| it.add_key(b"ab"))));
    }

    #[test]
    fn an_empty_range_locks_nothing() {
        assert_eq!(locks(|it| it.add_range(b"b", b"a")).ranges().len(), 0);
        assert_eq!(locks(|it| it.add_range(b"b", b"")).ranges().len(), 0);
    }
}
