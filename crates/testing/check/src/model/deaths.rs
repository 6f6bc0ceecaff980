//! Judges what collectors are told, from nothing but the files that each state of the model has.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_metadata::api::{Collection, DeadFile, DeadPage, Details};

use super::paths::volume;
use super::{Namespace, Node};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contents {
    volume: String,
    id: u64,
    size: u64,
    is_overwrite: bool,
    details: Details,
}

/// A file's ID, whether only its data has died, and that data. It is all by which a store erases.
pub type Corpse = (u64, bool, Vec<u8>);

#[derive(Default)]
pub struct Deaths {
    /// The files that were in the tree, or could be brought back, in the latest state.
    alive: BTreeMap<u64, Contents>,
    /// What the volumes collected then.
    collecting: BTreeMap<String, Collection>,
    dead: BTreeSet<Contents>,
    /// What has died while its volume collected, and no page has had yet.
    owed: BTreeSet<Contents>,
    /// The files that have been in a trash.
    trashed: BTreeSet<u64>,
    /// How often each has died, less how often it has been revived.
    unrevived: BTreeMap<Corpse, u32>,
    /// The most of those deaths that one listing has had.
    listed: BTreeMap<Corpse, u32>,
}

impl Contents {
    fn corpse(&self) -> Corpse {
        (self.id, self.is_overwrite, self.details.data.clone())
    }
}

impl Deaths {
    /// Must be given each state, both before and after a write, with that write's log time.
    pub fn observe(&mut self, model: &Namespace, log_ms: u64) {
        let in_tree = model.nodes.iter().map(|(path, node)| (volume(path), node));
        let files = in_tree.chain(model.trashed(log_ms));
        let files = files.filter(|(_, node)| !node.is_directory && !node.is_symlink);
        let alive = files.map(|(volume, &Node { id, size, ref details, .. })| {
            let (volume, details) = (volume.into(), details.clone());
            (id, Contents { volume, id, size, is_overwrite: false, details })
        });
        for (id, old) in std::mem::replace(&mut self.alive, alive.collect()) {
            let (new, data) = (self.alive.get(&id), &old.details.data);
            if new.is_none_or(|new| !data.is_empty() && *data != new.details.data) {
                let mut dead = Contents { is_overwrite: new.is_some(), ..old };
                dead.details.xattrs.retain(|_, _| new.is_none());
                let collection = self.collecting.get(&dead.volume);
                if collection.is_some_and(|it| it.has_overwrites() || !dead.is_overwrite) {
                    self.owed.insert(dead.clone());
                }
                *self.unrevived.entry(dead.corpse()).or_default() += 1;
                self.dead.insert(dead);
            }
        }
        self.trashed.extend(model.trashed(log_ms).map(|(_, node)| node.id));
        self.collecting.clone_from(&model.collecting);
        self.owed.retain(|it| model.collecting.contains_key(&it.volume));
    }

    /// Fails with an entry that has not died in the volume at `path`.
    pub fn on_page(&mut self, path: &str, page: &DeadPage) -> Result<(), Contents> {
        for &DeadFile { id, size, is_overwrite, ref details, .. } in &page.entries {
            let (volume, details) = (volume(path).into(), details.clone());
            let told = Contents { volume, id, size, is_overwrite, details };
            self.owed.remove(&told);
            if !self.dead.contains(&told) {
                return Err(told);
            }
        }
        Ok(())
    }

    /// Takes all that collectors could be told at one moment. Fails with what is not dead.
    pub fn on_listing(&mut self, pages: &[DeadPage]) -> Result<(), Corpse> {
        let mut counts = BTreeMap::<Corpse, u32>::new();
        for it in pages.iter().flat_map(|page| &page.entries) {
            *counts.entry((it.id, it.is_overwrite, it.details.data.clone())).or_default() += 1;
        }
        for (corpse, count) in counts {
            if self.unrevived.get(&corpse) < Some(&count) {
                return Err(corpse);
            }
            let most = self.listed.entry(corpse).or_default();
            *most = count.max(*most);
        }
        Ok(())
    }

    /// Says whether it had a death of which no collector can have heard.
    pub fn on_revival(&mut self, corpse: Corpse) -> bool {
        self.owed.retain(|it| it.corpse() != corpse);
        let listed = self.listed.get(&corpse).copied().unwrap_or_default();
        let unrevived = self.unrevived.get_mut(&corpse).filter(|it| **it > listed);
        unrevived.map(|it| *it -= 1).is_some()
    }

    /// The part of [`owed`](Self::owed) that does not wait for an expired trash to be freed.
    pub fn owed_at_once(&self) -> impl Iterator<Item = &Contents> {
        self.owed.iter().filter(|it| !self.trashed.contains(&it.id))
    }

    /// What would leak, if the collectors had found every queue empty.
    pub fn owed(&self) -> &BTreeSet<Contents> {
        &self.owed
    }
}
