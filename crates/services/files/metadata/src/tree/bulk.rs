//! Operations on many neighbouring names, which rebuild each leaf once rather than once per name.

use std::ops::ControlFlow;

use super::{FILLED_VALUE_BYTES, LeafBuilder, MAX_FANOUT, PageBuilder, Tree};

impl Tree {
    /// Visits the entries in order, from the first whose name is at least `start`.
    #[inline]
    pub fn scan_from<B>(
        &self,
        start: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        self.scan_leaves(start, &mut |page, above| {
            let has_start = above > 0 && page.entry(above - 1).0 == start;
            let mut entries = page.entries(above - usize::from(has_start)..page.len());
            entries.try_for_each(|(name, value)| visit(name, value))
        })
    }

    /// Adds entries whose names rise and are not in the tree yet.
    pub fn insert_sorted(&mut self, mut entries: &[(&[u8], &[u8])], builder: &mut PageBuilder) {
        while let [(first, _), ..] = entries {
            let (held, limit) = self.leaf_of(first);
            // A leaf that is given this many splits into two that are filled as loading fills them.
            let room = 2 * LeafBuilder::fill(entries.len()) - held;
            let belongs = |(name, _): &(&[u8], _)| limit.is_none_or(|limit| *name < limit);
            let count = entries[..room.min(entries.len())].partition_point(belongs);
            let mut bytes = 0;
            let has_room = |(_, value): &&(&[u8], &[u8])| {
                let before = bytes;
                bytes += value.len();
                before < FILLED_VALUE_BYTES
            };
            let count = entries[..count].iter().take_while(has_room).count();
            let added = entries.split_off(..count).expect("it was counted among them");
            self.edit(first, |page| {
                merge(page.all(), added, builder);
                *page = builder.finish();
            });
        }
    }

    /// Offers every entry from `start` on to `judge`, in order, until it answers
    /// [`Removal::Stop`], and removes those for which it answers [`Removal::Remove`].
    pub fn remove_from(&mut self, start: &[u8], mut judge: impl FnMut(&[u8], &[u8]) -> Removal) {
        let (mut next, mut kept) = (Some(start.to_vec()), PageBuilder::default());
        while let Some(from) = next {
            next = self.leaf_of(&from).1.map(<[u8]>::to_vec);
            self.edit(&from, |page| {
                let mut removal = Removal::Keep;
                for (name, value) in page.all() {
                    if removal != Removal::Stop && name >= &from[..] {
                        removal = judge(name, value);
                    }
                    if removal != Removal::Remove {
                        kept.push(name, value);
                    }
                }
                *page = kept.finish();
                next.take_if(|_| removal == Removal::Stop);
            });
            if from == start || next.is_none() {
                self.shorten_separators_near(&from);
            }
        }
    }

    /// The number of entries in the leaf where `name` belongs, and the name at which the next leaf
    /// begins.
    fn leaf_of(&self, name: &[u8]) -> (usize, Option<&[u8]>) {
        let (mut node, mut limit) = (self, None);
        while let Tree::Branch(branch) = node {
            let index = branch.index_of(name);
            if index + 1 < branch.children.len() {
                limit = Some(branch.separators.get(index));
            }
            node = branch.children[index].get();
        }
        // The leaf has not been checked yet.
        (node.fanout().min(MAX_FANOUT), limit)
    }
}

/// What [`Tree::remove_from`] is to do with an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Removal {
    Remove,
    Keep,
    /// Keep this entry and all later ones.
    Stop,
}

fn merge<'a>(
    old: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    new: &[(&[u8], &[u8])],
    merged: &mut PageBuilder,
) {
    let mut new = new.iter().peekable();
    for (name, value) in old {
        while let Some((new_name, new_value)) = new.next_if(|(new_name, _)| *new_name <= name) {
            assert_ne!(*new_name, name, "only free names are inserted");
            merged.push(new_name, new_value);
        }
        merged.push(name, value);
    }
    new.for_each(|(name, value)| merged.push(name, value));
}
