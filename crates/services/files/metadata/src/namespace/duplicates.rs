//! Separates the copies of an entry that an [uneven](super::uneven) backup has in two places.
//!
//! - The newest copy that is in the tree keeps its ID, its version and its lease. One in a disputed volume
//!   does so only if there is no other, and one that no request can reach does not count at all.
//! - Any other in the tree becomes an entry of its own, so that no guard matches both. The operator is told,
//!   since a store may name contents by the ID.
//! - A file's copy in a trash is dropped. It would be reported dead when it expires, though the file lives.

use std::collections::BTreeMap;

use gridlog_machine::Actions;
use gridlog_machine::uneven::{Duplicate, Items};

use super::Namespace;
use super::trash::{NOTE_VERSION, id_in_trash};
use crate::api::ROOT_PARTITION;
use crate::hidden::{TRASH, is_hidden};
use crate::path::Path;
use crate::store::{DirectoryId, Record};

fn is_entry(record: &Record) -> bool {
    !record.is_placeholder() && record.version != NOTE_VERSION
}

impl Namespace {
    /// The top-level names of the volumes and trashes of which anything is here.
    pub(super) fn volumes_and_trashes(&self) -> Vec<String> {
        let names = self.hidden_paths("", usize::MAX).into_iter().map(|path| path[1..].to_owned());
        names.filter(|name| name.starts_with(TRASH) || !is_hidden(name.as_bytes())).collect()
    }

    /// A partition of a disputed volume may have names in a range that has been settled on another.
    fn for_each_entry_in_reach(
        &self,
        top: &str,
        mut visit: impl FnMut(DirectoryId, &[u8], Record),
    ) {
        let is_disputed = self.is_disputed(Path::of_stored(&format!("/{top}")));
        self.store.for_each_entry_in(top, |parent, name, record| {
            let owner =
                || self.layout.owner(Path::of_stored(&self.store.path_of_entry(parent, name)));
            if is_entry(&record) && (!is_disputed || owner() == Some(self.partition)) {
                visit(parent, name, record);
            }
        });
    }

    pub(super) fn entry_ids(&self) -> Vec<Items> {
        let items_in = |top: &String| {
            let mut ids = Vec::new();
            self.for_each_entry_in_reach(top, |_, _, record| ids.push(record.id));
            Items { group: top.as_str().into(), are_live: !top.starts_with(TRASH), ids }
        };
        // The catalogue's entries are copies by design.
        let tops = self.volumes_and_trashes();
        tops.iter().filter(|_| self.partition != ROOT_PARTITION).map(items_in).collect()
    }

    pub(super) fn separate_duplicates(&mut self, duplicates: &[Duplicate], told: &mut Vec<String>) {
        for (text, old, duplicate) in self.find_duplicates(duplicates) {
            let (path, new) = (Path::of_stored(&text), duplicate.unused.0);
            let renewed = Record { version: new, grant: None, is_format_3: false, ..old.clone() };
            if old.is_directory() {
                self.set_entry(path, Some(&renewed));
            } else if duplicate.is_live {
                self.set_entry(path, Some(&Record { id: new, ..renewed }));
                let age = if duplicate.is_newer { "a newer" } else { "an older" };
                told.push(format!("{age} copy of file {} has the new ID {new}: {text}", old.id));
            } else {
                self.discard(path, &mut Actions::default());
                id_in_trash(path).inspect(|&id| self.remove_notes(path.parent().as_str(), id));
            }
        }
    }

    /// The path and the record of each.
    fn find_duplicates<'a>(
        &self,
        duplicates: &'a [Duplicate],
    ) -> Vec<(String, Record, &'a Duplicate)> {
        let (mut wanted, mut found) = (BTreeMap::<_, BTreeMap<_, Vec<_>>>::new(), Vec::new());
        for it in duplicates {
            let in_top = wanted.entry(&*it.group).or_default();
            in_top.entry(it.id).or_default().push(it);
        }
        for top in self.volumes_and_trashes() {
            let Some(mut by_id) = wanted.remove(top.as_str()) else {
                continue;
            };
            self.for_each_entry_in_reach(&top, |parent, name, record| {
                let duplicate = by_id.get_mut(&record.id).and_then(Vec::pop);
                found.extend(
                    duplicate.map(|it| (self.store.path_of_entry(parent, name), record, it)),
                );
            });
        }
        found
    }
}
