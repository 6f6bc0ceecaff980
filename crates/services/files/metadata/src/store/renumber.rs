//! Finds entries by their IDs, and gives them new ones. Only a restore does this.

use std::convert::Infallible;
use std::ops::ControlFlow::Continue;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{DirectoryId, EntryId, Packed, Record, Store, Summary};

impl Store {
    /// Every directory but the root.
    pub fn all_directories(&self) -> impl Iterator<Item = DirectoryId> {
        let places = (0..self.directories.len() as u32).map(DirectoryId);
        places.filter(|&place| !self.directory(place).name().is_empty())
    }

    /// Visits the entry with this top-level name and all below it, each with its parent and its name.
    pub fn for_each_entry_in(&self, top: &str, mut visit: impl FnMut(DirectoryId, &[u8], Record)) {
        let Some(entry) = self.get(DirectoryId::ROOT, top) else { return };
        visit(DirectoryId::ROOT, top.as_bytes(), entry.unpack());
        if let Some(contents) = entry.contents() {
            self.for_each_entry_below(contents, visit);
        }
    }

    pub(super) fn for_each_entry_below(
        &self,
        top: DirectoryId,
        mut visit: impl FnMut(DirectoryId, &[u8], Record),
    ) {
        let mut waiting = vec![top];
        while let Some(parent) = waiting.pop() {
            let Continue(()) =
                self.directory(parent).entries.scan_from::<Infallible>(b"", |name, value| {
                    waiting.extend(Packed(value).contents());
                    visit(parent, name, Packed(value).unpack());
                    Continue(())
                });
        }
    }

    pub fn path_of_directory(&self, directory: DirectoryId) -> String {
        let names = Vec::from_iter(self.upwards(directory, DirectoryId::ROOT).map(|it| it.name()));
        names.iter().rev().flat_map(|name| ["/".into(), String::from_utf8_lossy(name)]).collect()
    }

    pub fn path_of_entry(&self, parent: DirectoryId, name: &[u8]) -> String {
        format!("{}/{}", self.path_of_directory(parent), String::from_utf8_lossy(name))
    }

    /// A hash of a directory's path, which is the same in every partition.
    pub fn hash_of_path(&self, directory: DirectoryId) -> u64 {
        let upwards = self.upwards(directory, DirectoryId::ROOT);
        upwards.fold(0, |hash, directory| xxh3_64_with_seed(directory.name(), hash))
    }

    pub fn renumber(&mut self, contents: DirectoryId, EntryId(id): EntryId) {
        let directory = self.directory(contents).clone();
        let name =
            str::from_utf8(directory.name()).expect("names are checked before they are kept");
        let place = self.place(directory.parent, name);
        let record = Record { id, ..place.record().expect("its parent names it").clone() };
        self.write(&place, Some((&record, Some(contents))));

        // The ID is in the digest of each of its entries, and of its limits.
        self.directory_mut(contents).set_id(id);
        self.summary.remove(Summary::of_limits(&directory));
        self.summary.add(Summary::of_limits(self.directory(contents)));
        let Continue(()) = directory.entries.scan_from::<Infallible>(b"", |name, value| {
            self.summary.remove(Summary::of_entry(directory.id().0, name, Packed(value)));
            self.summary.add(Summary::of_entry(id, name, Packed(value)));
            Continue(())
        });
    }
}
