//! Reads a tree one page at a time. Each page is of its own moment.

use std::cmp::Ordering;
use std::vec;

use anyhow::ensure;
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_metadata::api::{Attributes, Details, FullEntry, Kind, Op};

use crate::common::eprintln;
use crate::errors;

/// An entry, with its whole path.
pub struct Found {
    pub path: String,
    pub attributes: Attributes,
    pub details: Details,
}

/// The order of a walk: each directory before its entries, and those in the order of their names.
pub fn walk_order(one: &str, other: &str) -> Ordering {
    one.split('/').cmp(other.split('/'))
}

#[derive(Clone, Copy)]
pub struct Tree<'a> {
    pub files: &'a Namespace,
    pub cluster: &'a Cluster,
    pub top: &'a str,
}

impl Tree<'_> {
    pub async fn stat(&self, path: &str) -> Result<Found, Error> {
        let (attributes, details) = self.files.stat_full(path).await?;
        Ok(Found { path: path.into(), attributes, details })
    }

    pub fn explain(&self, error: Error, path: &str) -> anyhow::Error {
        errors::about(error, Op::List { path, after: None, limit: None }, self.cluster)
    }
}

pub struct Walker<'a> {
    tree: Tree<'a>,
    has_begun: bool,
    levels: Vec<Level>,
    /// How many directories could not be read.
    missed: usize,
}

/// A directory whose entries are being visited.
struct Level {
    path: String,
    unvisited: vec::IntoIter<FullEntry>,
    /// The name after which the next page starts, if there is another.
    after: Option<String>,
}

impl<'a> Walker<'a> {
    pub fn new(tree: Tree<'a>) -> Self {
        Walker { tree, has_begun: false, levels: Vec::new(), missed: 0 }
    }

    /// The next entry in [`walk_order`]. As find(1) does, it reports a directory that has gone
    /// meanwhile, goes on, and fails at the end.
    pub async fn next(&mut self) -> anyhow::Result<Option<Found>> {
        let tree = self.tree;
        if !std::mem::replace(&mut self.has_begun, true) {
            let top = tree.stat(tree.top).await.map_err(|it| tree.explain(it, tree.top))?;
            return Ok(Some(self.enter(top)));
        }
        while let Some(Level { path, unvisited, after }) = self.levels.last_mut() {
            if let Some(FullEntry { name, attributes, details }) = unvisited.next() {
                let path = format!("{}/{name}", path.trim_end_matches('/'));
                return Ok(Some(self.enter(Found { path, attributes, details })));
            } else if let Some(name) = after.take() {
                match tree.files.list_full(path, Some(&name)).await {
                    Ok((entries, more)) => {
                        *after = entries.last().filter(|_| more).map(|last| last.name.clone());
                        *unvisited = entries.into_iter();
                    }
                    Err(error @ Error::Rejected(_)) => {
                        eprintln!("{}", tree.explain(error, path));
                        self.missed += 1;
                    }
                    Err(error) => return Err(tree.explain(error, path)),
                }
            } else {
                self.levels.pop();
            }
        }
        let missed = self.missed;
        ensure!(missed == 0, "{missed} of the directories could not be read, as listed above");
        Ok(None)
    }

    fn enter(&mut self, found: Found) -> Found {
        if found.attributes.kind == Kind::Directory {
            let (path, after) = (found.path.clone(), Some(String::new()));
            self.levels.push(Level { path, unvisited: Default::default(), after });
        }
        found
    }
}
