//! The division of one directory's names into ranges.

use gridlog_machine::{PartitionId, alteration};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The start of each range, with its owner if that is known. A range ends where the next starts.
///
/// Invariant: the first starts at `""`, the starts rise, and neighbours have different owners.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges(Vec<Boundary>);

/// The start of one range. A search is right if the two boundaries that it ends between are sound,
/// so each has a checksum of its own, which is neither stored nor sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(Box<str>, Option<PartitionId>)")]
struct Boundary {
    start: Box<str>,
    owner: Option<PartitionId>,
    #[serde(skip)]
    seal: u64,
}

impl From<(Box<str>, Option<PartitionId>)> for Boundary {
    fn from((start, owner): (Box<str>, Option<PartitionId>)) -> Self {
        Boundary { seal: checksum(&start, owner), start, owner }
    }
}

impl Boundary {
    #[inline]
    fn checked(&self) -> &Boundary {
        if checksum(&self.start, self.owner) != self.seal {
            alteration::report("a route does not match its checksum");
        }
        self
    }
}

#[inline]
fn checksum(start: &str, owner: Option<PartitionId>) -> u64 {
    let hash = xxh3_64_with_seed(start.as_bytes(), owner.map_or(0, |owner| owner.0.into()));
    hash ^ u64::from(owner.is_some())
}

/// The names from `start` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NameRange<'a> {
    pub start: &'a str,
    /// `None` for a directory's last range.
    pub end: Option<&'a str>,
    pub owner: Option<PartitionId>,
}

impl NameRange<'_> {
    /// Whether it ends no earlier than `end`.
    pub fn reaches(&self, end: Option<&str>) -> bool {
        self.end.is_none_or(|limit| end.is_some_and(|end| end <= limit))
    }
}

impl Ranges {
    /// One range of all names.
    pub fn whole(owner: Option<PartitionId>) -> Ranges {
        Ranges(vec![("".into(), owner).into()])
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The index of the range that contains `name`.
    #[inline]
    pub fn index_of(&self, name: &str) -> usize {
        self.0.partition_point(|it| *it.start <= *name) - 1
    }

    #[inline]
    pub fn get(&self, index: usize) -> NameRange<'_> {
        let Boundary { start, owner, .. } = self.0[index].checked();
        NameRange {
            start,
            end: self.0.get(index + 1).map(|next| &*next.checked().start),
            owner: *owner,
        }
    }

    #[inline]
    pub fn containing(&self, name: &str) -> NameRange<'_> {
        self.get(self.index_of(name))
    }

    /// The owner of a name that may not be valid. A holder knows only a few ranges, and their first
    /// bytes mostly settle it, so this compares in line.
    #[inline]
    pub fn owner_of(&self, name: &[u8]) -> Option<PartitionId> {
        self.get(self.0.partition_point(|it| it.start.bytes().le(name.iter().copied())) - 1).owner
    }

    /// The owner of all the names `start..end`, if they lie in one range.
    pub fn owner_of_all(&self, start: &str, end: Option<&str>) -> Option<PartitionId> {
        let range = self.containing(start);
        range.owner.filter(|_| range.reaches(end))
    }

    /// Whether ranges that came from outside keep the invariant, and all have owners.
    pub fn are_complete(&self) -> bool {
        self.0.first().is_some_and(|first| first.start.is_empty())
            && self.0.is_sorted_by(|one, next| one.start < next.start && one.owner != next.owner)
            && self.0.iter().all(|it| it.owner.is_some())
    }

    pub fn iter(&self) -> impl Iterator<Item = NameRange<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// These ranges, with the names `start..end` given to `owner`. `start` must be before `end`.
    pub fn with(&self, start: &str, end: Option<&str>, owner: Option<PartitionId>) -> Ranges {
        let all = || self.iter().map(|range| (range.start, range.owner));
        let before = all().take_while(|&(other, _)| other < start);
        let resumed = end.map(|end| (end, self.containing(end).owner));
        let after = all().filter(|&(other, _)| end.is_some_and(|end| other > end));
        Ranges::coalesced(before.chain([(start, owner)]).chain(resumed).chain(after))
    }

    /// These ranges as a partition other than the home knows them: it knows only its own.
    pub fn known_to(&self, partition: PartitionId) -> Ranges {
        let own = |owner: Option<PartitionId>| owner.filter(|&owner| owner == partition);
        Ranges::coalesced(self.iter().map(|range| (range.start, own(range.owner))))
    }

    /// The starts must rise from `""`.
    pub fn coalesced<'a>(ranges: impl Iterator<Item = (&'a str, Option<PartitionId>)>) -> Ranges {
        let mut ranges: Vec<_> = ranges.collect();
        ranges.dedup_by_key(|(_, owner)| *owner);
        Ranges(ranges.into_iter().map(|(start, owner)| (start.into(), owner).into()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Option<PartitionId> = Some(PartitionId(1));
    const B: Option<PartitionId> = Some(PartitionId(2));

    #[test]
    fn no_wrong_bit_changes_an_owner_without_a_report() {
        let sound = Ranges::whole(A).with("d", Some("h"), B).with("l", Some("p"), B);
        for (index, bit) in (1..sound.len()).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
            let mut altered = sound.clone();
            let Boundary { start, owner, .. } = &mut altered.0[index];
            match bit {
                7 => *owner = owner.map(|it| PartitionId(it.0 ^ 4)),
                _ => *start = char::from(start.as_bytes()[0] ^ 1 << bit).to_string().into(),
            }
            for name in b'a'..=b'z' {
                let is_right = altered.owner_of(&[name]) == sound.owner_of(&[name]);
                assert!(alteration::take().is_some() || is_right, "bit {bit} of range {index}");
            }
        }
    }

    #[test]
    fn a_range_is_cut_out_and_coalesces_when_it_is_given_back() {
        let ranges = Ranges::whole(A).with("g", Some("p"), B);
        let owners = ["", "fz", "g", "oz", "p"].map(|name| ranges.containing(name).owner);
        assert_eq!(owners, [A, A, B, B, A]);
        assert_eq!(ranges.with("g", Some("p"), A), Ranges::whole(A));
        assert_eq!(ranges.with("", Some("g"), B).with("p", None, B), Ranges::whole(B));
    }

    #[test]
    fn names_that_cross_a_boundary_have_no_one_owner() {
        let ranges = Ranges::whole(A).with("g", Some("p"), B);
        assert_eq!(ranges.owner_of_all("g", Some("p")), B);
        assert_eq!(ranges.owner_of_all("q", None), A);
        assert_eq!(ranges.owner_of_all("g", Some("pa")), None);
        assert_eq!(ranges.owner_of_all("g", None), None);
    }
}
