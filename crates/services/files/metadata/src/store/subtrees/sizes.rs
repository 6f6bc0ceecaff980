//! Tells how the entries below a directory are distributed over its names, without descending.

use std::ops::ControlFlow::{Break, Continue};

use super::{Names, to_name};
use crate::api::{SizeGroup, Sizes};
use crate::store::{Directory, DirectoryId, Store};

/// These bound the time that one call takes, and the size of its answer.
const MAX_CHILDREN: usize = 128 << 10;
const MAX_GROUPS: usize = 256;

impl Store {
    /// Groups the children that have these names, so that each group has about `stride` entries at
    /// any depth. A split child counts as one entry.
    pub fn group_subtrees(
        &self,
        directory: DirectoryId,
        names: Names<'_>,
        stride: u64,
        is_split: impl Fn(&Directory) -> bool,
    ) -> Sizes {
        let (mut groups, mut children) = (Vec::<SizeGroup>::new(), 0);
        let scanned = self.scan_children(directory, names, |name, packed| {
            if children == MAX_CHILDREN || groups.len() == MAX_GROUPS {
                return Break(to_name(name));
            }
            children += 1;
            let contents =
                packed.contents().map(|id| self.directory(id)).filter(|it| !is_split(it));
            let below = contents.map_or(0, |it| it.used.names);
            let (entries, is_one_large_directory) = (1 + below, below > stride);
            match groups.last_mut() {
                Some(last) if last.entries < stride && !is_one_large_directory => {
                    last.entries += entries
                }
                _ => {
                    groups.push(SizeGroup { first: to_name(name), entries, is_one_large_directory })
                }
            }
            Continue(())
        });
        Sizes { groups, next: scanned.break_value() }
    }
}
