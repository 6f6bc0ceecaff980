//! Reads and adds many files at once.

use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::codec;

use super::Names;
use crate::store::{DirectoryId, Packed, Record, Store, Summary, Usage};
use crate::tree::PageBuilder;

impl Store {
    /// The records of all but the directories, among these children of `directory` and below them.
    pub fn leaves_in(&self, directory: DirectoryId, names: Names<'_>) -> Vec<Record> {
        let (mut leaves, mut waiting) = (Vec::new(), vec![(directory, names)]);
        while let Some((id, names)) = waiting.pop() {
            _ = self.directory(id).entries.scan_from(names.start.as_bytes(), |name, value| {
                match Packed(value).contents() {
                    _ if names.ends_before(name) => return Break(()),
                    Some(child) => waiting.push((child, Names::range("", None))),
                    None => leaves.push(Packed(value).unpack()),
                }
                Continue(())
            });
        }
        leaves
    }

    /// Adds a file, unless its name is taken. No [`DirectoryId`] becomes stale.
    pub fn add_file(&mut self, directory: DirectoryId, name: &str, record: &Record) {
        let place = self.place(directory, name);
        if place.occupant.is_none() {
            let (before, after) = self.set_uncharged(&place, Some(record));
            self.charge(directory, DirectoryId::ROOT, before, after);
        }
    }

    /// Adds files without leases. Their names must rise, and be free.
    pub fn add_files(&mut self, directory: DirectoryId, files: &[(impl AsRef<[u8]>, Record)]) {
        let (mut packed, mut ends, mut weight) = (Vec::new(), vec![0], Usage::ZERO);
        for (_, record) in files {
            codec::append(record, &mut packed);
            ends.push(packed.len());
            weight = weight + record.weight();
        }
        let values = ends.windows(2).map(|ends| &packed[ends[0]..ends[1]]);
        let entries = Vec::from_iter(files.iter().map(|(name, _)| name.as_ref()).zip(values));
        let mut parent = self.directories[directory.0 as usize].edit();
        for &(name, value) in &entries {
            self.summary.add(Summary::of_entry(parent.id().0, name, Packed(value)));
        }
        parent.entries.insert_sorted(&entries, &mut PageBuilder::default());
        drop(parent);
        self.charge(directory, DirectoryId::ROOT, Usage::ZERO, weight);
    }
}
