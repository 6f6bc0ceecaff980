//! Adds exported subtrees to a store.

use gridlog_machine::codec;

use super::Subtrees;
use crate::store::PackBuffer;
use crate::store::{Directory, DirectoryId, Packed, Record, Store, Summary, Usage};
use crate::tree::PageBuilder;

impl Store {
    /// Makes the subtrees children of `directory`, in which their names must be free, and charges
    /// every directory above them. It checks no quota, and skips the
    /// [split children](Subtrees::split_children).
    pub fn insert_subtrees(&mut self, directory: DirectoryId, subtrees: &Subtrees<'_>) {
        let (ids, packed_directories) = self.allocate_directories(directory, subtrees);
        self.hint_at(ids[1..].iter().copied());
        let mut entries: Vec<_> = subtrees.entries.iter().map(|it| (it.name, it.record)).collect();
        for (parsed, packed) in subtrees.directories[1..].iter().zip(&packed_directories) {
            entries[parsed.entry].1 = packed;
        }
        let mut builder = PageBuilder::default();
        for (parsed, id) in subtrees.directories.iter().zip(ids) {
            let entries = &entries[parsed.entries.clone()];
            let mut parent = self.directories[id.0 as usize].edit();
            for &(name, value) in entries {
                self.summary.add(Summary::of_entry(parent.id().0, name, Packed(value)));
                self.leases.add(id, name, Packed(value));
            }
            parent.entries.insert_sorted(entries, &mut builder);
        }
        self.charge(directory, DirectoryId::ROOT, Usage::ZERO, subtrees.directories[0].used);
    }

    /// Makes the directories, as yet without entries. Returns the place of each, starting with
    /// `top`, and the packed record of each after that.
    fn allocate_directories(
        &mut self,
        top: DirectoryId,
        subtrees: &Subtrees<'_>,
    ) -> (Vec<DirectoryId>, Vec<Vec<u8>>) {
        let (mut ids, mut packed) = (vec![top], Vec::new());
        for parsed in &subtrees.directories[1..] {
            let entry = &subtrees.entries[parsed.entry];
            let record: Record = codec::decode(entry.record).expect("it was parsed");
            let name = str::from_utf8(entry.name).expect("it was parsed");
            let id = self.allocate(Directory::of(&record, ids[parsed.parent], name));
            self.directory_mut(id).used = parsed.used;
            self.set_limits(id, parsed.limits);
            ids.push(id);
            packed.push(record.pack(Some(id), &mut PackBuffer::default()).0.to_vec());
        }
        (ids, packed)
    }
}
