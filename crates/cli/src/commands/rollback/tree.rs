//! A subtree in memory, by its entries' IDs. A rollback has one of the past, and one of the present.

use std::collections::BTreeMap;

use gridlog_metadata::api::{FullEntry, Guard, Kind, volume_of};

use super::HashMap;
use crate::commands::past::join;

/// Stands for the directory that the subtree's top is in. No entry has this ID.
pub const ANCHOR: u64 = 0;
/// Stands for the volume's top, as the parent of the [staged](super::staging) entries. No entry has this ID either.
pub const STAGING: u64 = u64::MAX;

/// Invariant: each entry's parent is one of those two or another entry, and `children` lists exactly the entries.
pub struct Tree {
    anchor_path: String,
    volume_path: String,
    entries: HashMap<u64, (u64, FullEntry)>,
    children: HashMap<u64, BTreeMap<String, u64>>,
}

impl Tree {
    /// An empty tree, for the entry at `top`.
    pub fn at(top: &str) -> Tree {
        let anchor_path = top[..top.rfind('/').unwrap_or_default().max(1)].into();
        let (entries, children) = Default::default();
        Tree { anchor_path, volume_path: join("/", volume_of(top)), entries, children }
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

    pub fn is_directory(&self, id: u64) -> bool {
        self.kind(id) == Kind::Directory
    }

    pub fn is_empty(&self, id: u64) -> bool {
        self.children(id).next().is_none()
    }

    /// The entry, and all that is below it.
    pub fn subtree(&self, id: u64) -> Vec<u64> {
        let (mut ids, mut seen) = (vec![id], 0);
        while let Some(&id) = ids.get(seen) {
            ids.extend(self.children(id));
            seen += 1;
        }
        ids
    }

    pub fn child(&self, parent: u64, name: &str) -> Option<u64> {
        self.children.get(&parent)?.get(name).copied()
    }

    pub fn children(&self, parent: u64) -> impl Iterator<Item = u64> {
        self.children.get(&parent).into_iter().flat_map(|it| it.values().copied())
    }

    /// The entry, and then each entry above it.
    pub fn ancestry(&self, id: u64) -> impl Iterator<Item = u64> {
        let if_entry = |id| Some(id).filter(|&it| it != ANCHOR && it != STAGING);
        std::iter::successors(if_entry(id), move |&it| if_entry(self.parent(it)))
    }

    pub fn path(&self, mut id: u64) -> String {
        let mut names = Vec::new();
        while let Some((parent, entry)) = self.entries.get(&id) {
            names.push(entry.name.as_str());
            id = *parent;
        }
        let root = if id == STAGING { &self.volume_path } else { &self.anchor_path };
        names.iter().rfold(root.clone(), |path, name| join(&path, name))
    }

    /// Lets a write change this entry only as it was read.
    pub fn guard(&self, id: u64) -> Guard {
        Guard { if_id: Some(id), if_version: Some(self.get(id).attributes.version), token: None }
    }
}
