//! Reads the present into a plan: the tree, the staged entries, the trash and the dead files.

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Error, Failure};
use gridlog_metadata::api::Error::{Invalid, NotADirectory, NotFound};
use gridlog_metadata::api::{Answer, DeadRow, FullEntry, Kind, Op, Scan, TrashEntry, TrashPage};

use super::plan::{Deleted, Obstacle, Plan};
use super::send::Files;
use super::staging::{ANY_PREFIX, Staged, top_in_name_of_0_4};
use super::tree::{ANCHOR, STAGING, Tree};
use crate::commands::past::join;
use crate::escape;

const LISTS_AT_ONCE: usize = 256;

pub struct Reader<'a, 'p, F> {
    pub files: &'a F,
    pub top: &'a str,
    pub plan: &'a mut Plan<'p>,
}

impl<F: Files> Reader<'_, '_, F> {
    /// A deleted entry goes from the tree to the trash, and then to the dead files. So in this order none is missed.
    pub async fn read_all(&mut self) -> anyhow::Result<()> {
        let volume = &self.plan.staging.volume.clone();
        self.read_tree(volume).await?;
        self.read_trash(volume).await.map_err(|it| self.files.explain(it, volume))?;
        self.read_dead_files(volume).await.map_err(|it| self.files.explain(it, volume))
    }

    async fn read_tree(&mut self, volume: &str) -> anyhow::Result<()> {
        let anchor = &self.plan.present.path(ANCHOR);
        let mut beside = match self.top == volume {
            true => Vec::new(),
            false => self.list(anchor, ANY_PREFIX).await.map_err(|it| {
                let is_absent = matches!(it, Error::Rejected(NotFound | NotADirectory));
                let advice = "bring back the directory above first, or roll that one back";
                let error = self.files.explain(it, anchor);
                if is_absent { error.context(advice) } else { error }
            })?,
        };
        let is_staged = |entry: &FullEntry| Staged::parse(&entry.name).is_some();
        beside.retain(|it| is_staged(it) || top_in_name_of_0_4(&it.name).is_some());
        for (end, _) in anchor.match_indices('/').skip(2) {
            let listed = self.list(&anchor[..end], ANY_PREFIX).await;
            let listed = listed.map_err(|it| self.files.explain(it, &anchor[..end]))?;
            self.plan.found.is_staged_above |= listed.iter().any(is_staged);
        }
        match self.files.stat(self.top).await {
            Ok(top) => beside.push(top),
            Err(Error::Rejected(NotFound)) if self.top != volume => {}
            Err(error) => return Err(self.files.explain(error, self.top)),
        }
        let staged = self.list(volume, ANY_PREFIX).await;
        let mut staged = staged.map_err(|it| self.files.explain(it, volume))?;
        staged.retain(is_staged);
        let directories = [self.add(ANCHOR, beside), self.add(STAGING, staged)].concat();
        self.read_below(directories).await
    }

    /// Returns the directories among the entries that were new to the plan.
    pub fn add(&mut self, parent: u64, entries: Vec<FullEntry>) -> Vec<u64> {
        let mut directories = Vec::new();
        let is_volume = self.plan.present.path(parent) == self.plan.staging.volume;
        for entry in entries {
            let (id, kind) = (entry.attributes.id, entry.attributes.kind);
            let is_listed_apart =
                is_volume && parent != STAGING && Staged::parse(&entry.name).is_some();
            if is_listed_apart || !self.plan.present.insert(parent, entry) {
                continue;
            }
            directories.extend(Some(id).filter(|_| kind == Kind::Directory));
            if self.was_leased(id) && parent != self.plan.past().parent(id) {
                self.note_place(id, &self.plan.present.path(id));
            }
        }
        directories
    }

    fn was_leased(&self, id: u64) -> bool {
        self.plan.then.leased.contains(&id) && self.plan.past().contains(id)
    }

    /// Notes where a file that was leased has been found. One that is renamed within its directory, as a log is when
    /// it is rotated, is no upload.
    fn note_place(&mut self, id: u64, path: &str) {
        let (past, present) = (self.plan.past(), &self.plan.present);
        // The trash has only a path, and the directory may have been renamed before the delete.
        let (directory, name) = (past.parent(id), path.rsplit('/').next().unwrap_or_default());
        let is_in = |tree: &Tree| join(&tree.path(directory), name) == path;
        let has_stayed = match Staged::parse(name) {
            Some(staged) => self.plan.staging.was_beside(&staged, &past.path(id)),
            None => is_in(past) || present.contains(directory) && is_in(present),
        };
        if !has_stayed {
            self.plan.found.uploads.insert(id);
        }
    }

    pub async fn read_below(&mut self, mut directories: Vec<u64>) -> anyhow::Result<()> {
        while !directories.is_empty() {
            let read = async |id| {
                let path = &self.plan.present.path(id);
                match self.list_directory(id, path).await {
                    Ok(entries) => Ok((id, Ok(entries))),
                    Err(Error::Rejected(refusal)) => Ok((id, Err(refusal))),
                    Err(error) => Err(self.files.explain(error, path)),
                }
            };
            let lists = stream::iter(directories).map(read).buffer_unordered(LISTS_AT_ONCE);
            let lists: Vec<_> = lists.try_collect().await?;
            directories = Vec::new();
            for (id, entries) in lists {
                match entries {
                    Ok(entries) => directories.extend(self.add(id, entries)),
                    Err(Invalid) => self.plan.found.unread.push(self.plan.present.path(id)),
                    Err(_) => self.note_change(id),
                }
            }
        }
        Ok(())
    }

    /// What a rollback of another path has staged comes and goes, and that is no concern of this one.
    fn note_change(&mut self, id: u64) {
        let plan = &mut *self.plan;
        let staged = plan.present.ancestry(id).last().and_then(|top| plan.staged(top));
        if plan.past().contains(id) || staged.is_none_or(|it| plan.staging.owns(&it)) {
            plan.obstacles.insert(id, Obstacle::Changed);
        }
    }

    /// A list takes no guard, and the tenant may have put another directory at the path.
    async fn list_directory(&self, id: u64, path: &str) -> Result<Vec<FullEntry>, Error> {
        let entries = self.list(path, "").await?;
        let is_same = self.files.stat(path).await?.attributes.id == id;
        if is_same { Ok(entries) } else { Err(NotFound.into()) }
    }

    /// The entries of a directory whose names go on after `prefix`.
    async fn list(&self, path: &str, prefix: &str) -> Result<Vec<FullEntry>, Error> {
        let mut entries: Vec<FullEntry> = Vec::new();
        loop {
            let after = Some(entries.last().map_or(prefix, |last| &last.name));
            let listed = self.files.execute(Op::ListFull { path, after, limit: None }).await?;
            let Answer::FullPage { entries: page, more } = listed else {
                return Err(Error::Unreadable);
            };
            let ends = !more || page.last().is_none_or(|last| !last.name.starts_with(prefix));
            entries.extend(page.into_iter().filter(|it| it.name.starts_with(prefix)));
            if ends {
                return Ok(entries);
            }
        }
    }

    async fn read_trash(&mut self, volume: &str) -> Result<(), Error> {
        let (mut after, mut has_more) = (None, true);
        while has_more {
            let page = trash_page(self.files, volume, after).await?;
            (after, has_more) = (page.entries.last().map(|it| it.id), page.more);
            page.entries.into_iter().for_each(|it| self.add_deleted(it));
        }
        Ok(())
    }

    fn add_deleted(&mut self, TrashEntry { id, path, kind, deleted_ms, .. }: TrashEntry) {
        if self.plan.present.contains(id) {
            return self.note_change(id);
        }
        if self.was_leased(id) {
            self.note_place(id, &path);
        }
        let Plan { then, staging, found, present, .. } = &mut *self.plan;
        let is_old = then.tree.contains(id);
        found.in_trash.extend(Some(id).filter(|_| is_old));
        let has_stayed = then.deleted.contains(&id) && deleted_ms < then.wall_ms;
        if kind != Kind::Directory || has_stayed {
            return;
        }
        let is_in = |path: &str, top: &str| join(path, "").starts_with(&join(top, ""));
        let staged = staging.split(&path).map(|it| it.0);
        let is_within = is_old
            || is_in(&path, self.top)
            || path.starts_with(&join(&present.path(ANCHOR), ANY_PREFIX)) && staged.is_none()
            || staged.as_ref().is_some_and(|it| staging.owns(it));
        let is_above = then.ancestors.contains(&id)
            || is_in(self.top, &path)
            || staged.is_some_and(|it| staging.is_within(&it));
        if is_within || is_above {
            found.unopened.insert(id, Deleted { path, is_above: !is_within, refusal: None });
        }
    }

    async fn read_dead_files(&mut self, path: &str) -> Result<(), Error> {
        let Answer::Holders(holders) = self.files.execute(Op::Holders { path }).await? else {
            return Err(Error::Unreadable);
        };
        let Plan { then, found, .. } = &mut *self.plan;
        let start = |queue| DeadRow { queue, position: then.last_position, id: 0 };
        let mut pages = Vec::from_iter(holders.into_iter().map(start));
        while let Some(from) = pages.pop() {
            let page = match self.files.execute(Op::Remains { path, from, limit: u32::MAX }).await {
                Ok(Answer::Remains(page)) => page,
                // A tenant may roll its own volume back through the trash.
                Err(Error::Failed(Failure::Denied)) => {
                    found.are_rows_denied = true;
                    return Ok(());
                }
                // An old cluster has no floor.
                Err(Error::Rejected(Invalid)) => return Ok(()),
                other => return other.and(Err(Error::Unreadable)),
            };
            let Some(collection) = page.collection.filter(|it| it.floor_s() > 0) else { continue };
            found.keeps_overwritten = collection.has_overwrites();
            pages.extend(page.next);
            for row in page.young.into_iter().filter(|(row, _)| then.tree.contains(row.id)) {
                found.dead.entry(row.0.id).or_default().push(row);
            }
        }
        // A volume shows the floor that it had even while collection is off.
        found.keeps_overwritten = found.keeps_overwritten && self.files.collects(path).await?;
        Ok(())
    }

    /// Looks in the rest of the volume for the entries that have not been found.
    pub async fn search_volume(&mut self) -> anyhow::Result<()> {
        let (path, plan) = (&self.plan.staging.volume, &*self.plan);
        let mut next = (self.top != path).then(String::new);
        let mut moved_out = super::HashMap::default();
        while let Some(start) = &next {
            let op = Op::Scan { scan: Scan { path, start, ..Scan::default() }, is_full: false };
            let page = match self.files.execute(op).await {
                Ok(Answer::Scanned(page)) => page,
                // The scan has come to a directory whose path is too long.
                Err(Error::Rejected(Invalid)) => break,
                other => {
                    return Err(self.files.explain(other.err().unwrap_or(Error::Unreadable), path));
                }
            };
            for entry in page.entries {
                let id = entry.attributes.id;
                if plan.past().contains(id) && !plan.is_at_hand(id) {
                    moved_out.insert(id, escape::line(join(path, &entry.name)));
                }
            }
            next = page.next;
        }
        self.plan.found.moved_out = Some(moved_out);
        Ok(())
    }
}

pub async fn trash_page(
    files: &impl Files,
    path: &str,
    after: Option<u64>,
) -> Result<TrashPage, Error> {
    match files.execute(Op::TrashList { path, after, limit: None }).await? {
        Answer::Trash(page) => Ok(page),
        _ => Err(Error::Unreadable),
    }
}
