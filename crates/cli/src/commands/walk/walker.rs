//! Reads a tree one page at a time. Each page is of its own moment.

use std::vec;

use anyhow::ensure;
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_metadata::api::{
    Attributes, Details, FullEntry, Kind, Op, PAST_SUBTREE, Scan, ScanPage, is_in_reach,
};
use gridlog_protocol::LogFormat;
use tokio::task::JoinHandle;

use crate::common::eprintln;
use crate::errors;

/// An entry, with its whole path.
pub struct Found {
    pub path: String,
    pub attributes: Attributes,
    pub details: Details,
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
    /// Whether its pages have all that is below it. Otherwise each directory in it gets a level too.
    is_scanned: bool,
    unvisited: vec::IntoIter<FullEntry>,
    /// The next page, if there is one. It is read while the last is being printed.
    coming: Option<Coming>,
}

struct Coming {
    cursor: String,
    page: JoinHandle<Result<ScanPage<FullEntry>, Error>>,
}

impl<'a> Walker<'a> {
    pub fn new(tree: Tree<'a>) -> Self {
        Walker { tree, has_begun: false, levels: Vec::new(), missed: 0 }
    }

    /// The next entry in [`walk_order`](gridlog_metadata::api::walk_order). As find(1) does, it reports
    /// a directory that cannot be read, goes on, and fails at the end.
    pub async fn next(&mut self) -> anyhow::Result<Option<Found>> {
        let tree = self.tree;
        if !std::mem::replace(&mut self.has_begun, true) {
            let top = tree.stat(tree.top).await.map_err(|it| tree.explain(it, tree.top))?;
            return Ok(Some(self.enter(top)));
        }
        while let Some(level) = self.levels.last_mut() {
            if let Some(FullEntry { name, attributes, details }) = level.unvisited.next() {
                let found = Found { path: level.path_of(&name), attributes, details };
                return Ok(Some(if level.is_scanned { found } else { self.enter(found) }));
            }
            let Some(Coming { cursor, page }) = level.coming.take() else {
                self.levels.pop();
                continue;
            };
            match page.await? {
                Ok(ScanPage { entries, next }) => {
                    level.unvisited = entries.into_iter();
                    next.into_iter().for_each(|next| level.ask(tree.files, next));
                }
                Err(error @ Error::Rejected(_)) => {
                    let too_deep = cursor.strip_suffix('/');
                    let too_deep = too_deep.filter(|it| !is_in_reach(&level.path, it.len()));
                    let path = too_deep.map_or(level.path.clone(), |it| level.path_of(it));
                    eprintln!("{}", tree.explain(error, &path));
                    self.missed += 1;
                    if let Some(directory) = too_deep {
                        level.ask(tree.files, format!("{directory}{PAST_SUBTREE}"));
                    }
                }
                Err(error) => return Err(tree.explain(error, &level.path)),
            }
        }
        let missed = self.missed;
        ensure!(missed == 0, "{missed} of the directories could not be read, as listed above");
        Ok(None)
    }

    /// Whether it has been through the whole tree, as far as that could be read.
    pub fn has_ended(&self) -> bool {
        self.has_begun && self.levels.is_empty()
    }

    fn enter(&mut self, found: Found) -> Found {
        if found.attributes.kind == Kind::Directory {
            let (files, path) = (self.tree.files, found.path.clone());
            // In format 5 a replica may be of release 0.3. That test can go with that format.
            let is_scanned = path != "/" && files.client().format() >= Some(LogFormat::V6);
            let mut level = Level { path, is_scanned, unvisited: Default::default(), coming: None };
            level.ask(files, String::new());
            self.levels.push(level);
        }
        found
    }
}

impl Level {
    fn path_of(&self, relative: &str) -> String {
        [self.path.trim_end_matches('/'), "/", relative].concat()
    }

    /// Begins to read a page. The cursor of a plain list is the name after which it starts.
    fn ask(&mut self, files: &Namespace, cursor: String) {
        let (files, path, start) = (files.clone(), self.path.clone(), cursor.clone());
        let is_scanned = self.is_scanned;
        let page = tokio::spawn(async move {
            if is_scanned {
                return files
                    .scan_full(Scan { path: &path, start: &start, ..Scan::default() })
                    .await;
            }
            let (entries, more) = files.list_full(&path, Some(&start)).await?;
            let next = entries.last().filter(|_| more).map(|last| last.name.clone());
            Ok(ScanPage { entries, next })
        });
        self.coming = Some(Coming { cursor, page });
    }
}
