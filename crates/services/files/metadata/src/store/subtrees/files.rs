//! Visits the files in subtrees.

use std::ops::ControlFlow::{Break, Continue};

use super::Names;
use crate::store::{DirectoryId, Packed, Record, Store};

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
}
