//! Sums over a split directory and all the split directories below it.

use std::collections::BTreeMap;

use gridlog_machine::{PartitionId, alteration};

use super::Ranges;

/// They are kept up to date so that finding a directory's holders does not visit what is below it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub directories: u32,
    /// How many ranges each holder owns. No count is zero.
    ranges: BTreeMap<PartitionId, u32>,
    /// The sum of all the numbers above, since memory can go bad.
    seal: u64,
}

impl Totals {
    /// The totals of one directory that has these ranges.
    pub fn of(ranges: &Ranges) -> Totals {
        let mut totals = Totals { directories: 1, ranges: BTreeMap::new(), seal: 1 };
        for owner in ranges.iter().filter_map(|range| range.owner) {
            totals.add_ranges(owner, 1);
        }
        totals
    }

    /// The partitions that own a range, in order.
    pub fn holders(&self) -> impl ExactSizeIterator<Item = PartitionId> {
        self.checked().ranges.keys().copied()
    }

    pub fn is_held_by(&self, partition: PartitionId) -> bool {
        self.checked().ranges.contains_key(&partition)
    }

    pub fn ranges(&self) -> u32 {
        self.checked().ranges.values().sum()
    }

    pub fn add(&mut self, other: &Totals) {
        self.directories += other.directories;
        self.seal = self.seal.wrapping_add(other.directories.into());
        for (&holder, &count) in &other.checked().ranges {
            self.add_ranges(holder, count);
        }
    }

    pub fn remove(&mut self, other: &Totals) {
        self.directories -= other.directories;
        self.seal = self.seal.wrapping_sub(other.directories.into());
        for (holder, &count) in &other.checked().ranges {
            let left = self.ranges.get_mut(holder).expect("only what was added is removed");
            *left -= count;
            self.seal = self.seal.wrapping_sub(count.into());
            if *left == 0 {
                self.ranges.remove(holder);
                self.seal = self.seal.wrapping_sub(holder.0.into());
            }
        }
    }

    /// Reports an [`alteration`] if the totals are not as their changes left them.
    pub fn checked(&self) -> &Totals {
        let numbers =
            self.ranges.iter().flat_map(|(holder, &count)| [u64::from(holder.0), count.into()]);
        if numbers.fold(self.directories.into(), u64::wrapping_add) != self.seal {
            alteration::report("a split directory's totals do not match their checksum");
        }
        self
    }

    fn add_ranges(&mut self, holder: PartitionId, count: u32) {
        let held = self.ranges.entry(holder).or_insert_with(|| {
            self.seal = self.seal.wrapping_add(holder.0.into());
            0
        });
        *held += count;
        self.seal = self.seal.wrapping_add(count.into());
    }
}
