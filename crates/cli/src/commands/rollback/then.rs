//! What a rollback knows of the moment that it goes back to.

use anyhow::ensure;
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{FullEntry, volume_of};

use super::HashSet;
use super::staging::Staging;
use super::tree::{ANCHOR, Tree};
use crate::commands::past::PastTree;

pub struct Then {
    pub tree: Tree,
    /// The directories whose paths are too long for them to be read.
    pub unread: Vec<String>,
    /// The directories above the rolled-back path.
    pub ancestors: Vec<u64>,
    /// The volume's entries that were in its trash, at any depth, or dead.
    pub deleted: HashSet<u64>,
    /// The files that were leased, outside the rolled-back path too.
    pub leased: HashSet<u64>,
    pub last_position: u64,
    pub wall_ms: u64,
    staging: Staging,
    /// While entries are added: the directories above the last one, with their depths.
    above: Vec<(usize, u64)>,
}

impl Then {
    pub fn read(past: &PastTree, top: &str) -> anyhow::Result<Then> {
        let (position, wall_ms) = (past.past.last_position().0, past.past.manifest().taken_ms);
        let mut then = Then::new(top, position, wall_ms);
        then.unread = past.walk(top, &mut |path, entry| then.add(path, entry))?;
        for (end, _) in top.match_indices('/').skip(1) {
            then.ancestors.push(past.stat(&top[..end])?.attributes.id);
        }
        past.holders().for_each(|it| then.add_holder(it, past.past.log_ms()));
        Ok(then)
    }

    pub fn new(top: &str, last_position: u64, wall_ms: u64) -> Then {
        let (unread, ancestors, deleted, leased) = Default::default();
        let (tree, staging, above) = (Tree::at(top), Staging::of(top), vec![(0, ANCHOR)]);
        Then { tree, unread, ancestors, deleted, leased, last_position, wall_ms, staging, above }
    }

    /// Each directory must be followed by all that is below it. What a rollback had staged is left out.
    pub fn add(&mut self, path: &str, entry: FullEntry) -> anyhow::Result<()> {
        if self.staging.split(path).is_some() {
            return Ok(());
        }
        let (depth, id) = (path.matches('/').count(), entry.attributes.id);
        self.above.retain(|it| it.0 < depth);
        let is_unique = self.tree.insert(self.above[self.above.len() - 1].1, entry);
        ensure!(
            is_unique,
            "two entries had the ID {id} then, so a rollback cannot tell them apart"
        );
        self.above.push((depth, id));
        Ok(())
    }

    pub fn add_holder(&mut self, holder: &Namespace, log_ms: u64) {
        self.deleted.extend(holder.deleted_ids(volume_of(&self.staging.volume)));
        self.leased.extend(holder.leased_ids(log_ms));
    }
}
