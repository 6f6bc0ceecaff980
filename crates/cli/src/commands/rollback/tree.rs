//! A subtree in memory, by its entries' IDs. A rollback has one of the past, and one of the present.

use std::collections::BTreeMap;

use foldhash::HashMap;
use gridlog_metadata::api::{FullEntry, Guard, Kind};

use crate::commands::past::join;

/// Stands for the directory that the subtree's top is in. No entry has this ID.
pub const ANCHOR: u64 = 0;

/// Invariant: each entry's parent is the anchor or another entry, and `children` lists exactly the entries.
pub struct Tree {
    anchor_path: String,
    entries: HashMap<u64, (u64, FullEntry)>,
    children: HashMap<u64, BTreeMap<String, u64>>,
}

impl Tree {
    pub fn below(anchor_path: &str) -> Tree {
        let (entries, children) = Default::default();
        Tree { anchor_path: anchor_path.into(), entries, children }
    }

    /// Returns false if the ID or the name is taken, as a walk can find while entries are renamed.
    pub fn insert(&mut self, parent: u64, entry: FullEntry) -> bool {
        let id = entry.attributes.id;
        if self.contains(id) || self.child(parent, &entry.name).is_some() {
            return false;
        }
        self.children.entry(parent).or_default().insert(entry.name.clone(), id);
        self.entries.insert(id, (parent, entry));
        true
    }

    /// What is below the entry stays, so it must be empty or be inserted again.
    pub fn take(&mut self, id: u64) -> (u64, FullEntry) {
        let (parent, entry) = self.entries.remove(&id).expect("it is in the tree");
        self.children.entry(parent).or_default().remove(&entry.name);
        (parent, entry)
    }

    pub fn contains(&self, id: u64) -> bool {
        self.entries.contains_key(&id)
    }

    pub fn get(&self, id: u64) -> &FullEntry {
        &self.entries[&id].1
    }

    pub fn parent(&self, id: u64) -> u64 {
        self.entries[&id].0
    }

    pub fn kind(&self, id: u64) -> Kind {
        self.get(id).attributes.kind
    }

    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.entries.keys().copied()
    }

    pub fn child(&self, parent: u64, name: &str) -> Option<u64> {
        self.children.get(&parent)?.get(name).copied()
    }

    pub fn children(&self, parent: u64) -> impl Iterator<Item = u64> {
        self.children.get(&parent).into_iter().flat_map(|it| it.values().copied())
    }

    /// The entry, and then each directory above it, but for the anchor.
    pub fn ancestry(&self, id: u64) -> impl Iterator<Item = u64> {
        let unless_anchor = |id| Some(id).filter(|&it| it != ANCHOR);
        std::iter::successors(unless_anchor(id), move |&it| unless_anchor(self.parent(it)))
    }

    pub fn path(&self, id: u64) -> String {
        let names = Vec::from_iter(self.ancestry(id).map(|it| &self.get(it).name));
        names.iter().rfold(self.anchor_path.clone(), |path, name| join(&path, name))
    }

    /// Lets a write change this entry only as it was read.
    pub fn guard(&self, id: u64) -> Guard {
        Guard { if_id: Some(id), if_version: Some(self.get(id).attributes.version), token: None }
    }
}
