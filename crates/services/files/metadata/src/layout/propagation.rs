//! Carries changes of the [totals](super::Totals) up to the ancestors.
//!
//! That takes a step for each ancestor. A rename may add or remove thousands of directories at a
//! depth of thousands, so it collects its changes in a *batch*, and they climb together.

use foldhash::{HashMap, HashSet};

use super::{Layout, Totals};
use crate::store::EntryId;

/// What has yet to be applied to the totals of each directory, and of those above it.
pub type Batch = HashMap<EntryId, Change>;

#[derive(Clone, Default)]
pub struct Change {
    pub added: Totals,
    pub removed: Totals,
}

impl Change {
    fn include(&mut self, added: &Totals, removed: &Totals) {
        self.added.add(added);
        self.removed.add(removed);
    }
}

impl Layout {
    /// Until [`end_batch`](Self::end_batch), the totals are out of date, and nothing may be renamed.
    pub fn begin_batch(&mut self) {
        self.index().batch = Some(Batch::default());
    }

    pub fn end_batch(&mut self) {
        let Some(mut batch) = self.index().batch.take() else { return };
        for id in self.with_ancestors(batch.keys().copied()).into_iter().rev() {
            let Change { added, removed } = batch.remove(&id).unwrap_or_default();
            let directory = self.directory_mut(id);
            directory.totals.add(&added);
            directory.totals.remove(&removed);
            batch.entry(directory.row.parent).or_default().include(&added, &removed);
        }
        if self.is_empty() {
            *self = Layout::default();
        }
    }

    /// Changes the totals of `id` and of each directory above it.
    pub(super) fn change_totals(&mut self, mut id: EntryId, added: &Totals, removed: &Totals) {
        if let Some(batch) = &mut self.index().batch {
            return batch.entry(id).or_default().include(added, removed);
        }
        while id != EntryId::ROOT {
            let directory = self.directory_mut(id);
            directory.totals.add(added);
            directory.totals.remove(removed);
            id = directory.row.parent;
        }
    }

    /// Those of `ids` that are known here, and all above them. Parents come before their children.
    pub fn with_ancestors(&self, ids: impl IntoIterator<Item = EntryId>) -> Vec<EntryId> {
        let (mut all, mut seen) = (Vec::new(), HashSet::default());
        for id in ids {
            let start = all.len();
            all.extend(self.upwards(id).map(|it| it.row.id).take_while(|&it| seen.insert(it)));
            all[start..].reverse();
        }
        all
    }
}
