//! Sums over a split directory and all the split directories below it.

use std::collections::BTreeMap;

use gridlog_machine::PartitionId;

use super::Ranges;

/// They are kept up to date so that finding a directory's holders does not visit what is below it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub directories: u32,
    /// How many ranges each holder owns. No count is zero.
    ranges: BTreeMap<PartitionId, u32>,
}

impl Totals {
    /// The totals of one directory that has these ranges.
    pub fn of(ranges: &Ranges) -> Totals {
        let mut totals = Totals { directories: 1, ranges: BTreeMap::new() };
        for owner in ranges.iter().filter_map(|range| range.owner) {
            *totals.ranges.entry(owner).or_default() += 1;
        }
        totals
    }

    /// The partitions that own a range, in order.
    pub fn holders(&self) -> impl ExactSizeIterator<Item = PartitionId> {
        self.ranges.keys().copied()
    }

    pub fn is_held_by(&self, partition: PartitionId) -> bool {
        self.ranges.contains_key(&partition)
    }

    pub fn ranges(&self) -> u32 {
        self.ranges.values().sum()
    }

    pub fn add(&mut self, other: &Totals) {
        self.directories += other.directories;
        for (&holder, count) in &other.ranges {
            *self.ranges.entry(holder).or_default() += count;
        }
    }

    pub fn remove(&mut self, other: &Totals) {
        self.directories -= other.directories;
        for (holder, count) in &other.ranges {
            let left = self.ranges.get_mut(holder).expect("only what was added is removed");
            *left -= count;
            if *left == 0 {
                self.ranges.remove(holder);
            }
        }
    }
}
