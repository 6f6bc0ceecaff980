//! The order of a rollback's work: read the present, bring entries back, set their attributes, and delete last.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Stdout, Write as _};

use anyhow::ensure;
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Cluster, Error, Failure, Namespace};
use gridlog_metadata::api::Error::{Invalid, NoSpace, NotADirectory, NotFound, QuotaExceeded};
use gridlog_metadata::api::{FullEntry, Kind, Op, TrashEntry, volume_of};
use indicatif::{ProgressBar, ProgressStyle};

use super::plan::{Obstacle, Plan, Write};
use super::send::{pretend, send};
use super::tree::ANCHOR;
use crate::commands::past::{join, out_of_reach};
use crate::commands::remains;
use crate::common::eprintln;
use crate::{errors, escape};

const WRITES_AT_ONCE: usize = 1024;
const LISTS_AT_ONCE: usize = 64;

pub struct Run<'a> {
    files: &'a Namespace,
    cluster: &'a Cluster,
    top: &'a str,
    volume: String,
    plan: Plan<'a>,
    is_dry: bool,
    /// How many entries have had each kind of write. An entry's further moves do not count.
    counts: BTreeMap<&'static str, u64>,
    /// The paths at which the entries that have been moved were found.
    first_paths: HashMap<u64, Option<String>>,
    progress: ProgressBar,
    out: BufWriter<Stdout>,
}

impl<'a> Run<'a> {
    pub fn new(
        (files, cluster): (&'a Namespace, &'a Cluster),
        top: &'a str,
        plan: Plan<'a>,
        is_dry: bool,
    ) -> Self {
        let style =
            ProgressStyle::with_template("rolling back {bar:30} {human_pos} of {human_len} writes");
        let progress = if is_dry { ProgressBar::hidden() } else { ProgressBar::new(0) };
        let progress = progress.with_style(style.expect("the template is sound"));
        let (volume, out) = (join("/", volume_of(top)), BufWriter::new(io::stdout()));
        let (counts, first_paths) = Default::default();
        Run { files, cluster, top, volume, plan, is_dry, counts, first_paths, progress, out }
    }

    pub async fn finish(mut self) -> anyhow::Result<()> {
        self.check_trash().await?;
        self.read_top().await?;
        let directories = self.read_trash().await?;
        self.read_dead_files().await.map_err(|it| self.explain(it, &self.volume))?;
        self.open_deleted_directories(directories).await?;
        loop {
            let mut waiting = Vec::from_iter(self.plan.past.children(ANCHOR));
            while !waiting.is_empty() {
                let writes = self.plan.next_moves(&mut waiting);
                self.carry_out(writes).await?;
            }
            let writes = self.plan.updates();
            self.carry_out(writes).await?;
            // The deletes may make room for what did not fit.
            let lacks_room =
                |it: &Obstacle| matches!(it, Obstacle::Refused(QuotaExceeded | NoSpace));
            if self.delete_newcomers().await? == 0 || !self.plan.obstacles.values().any(lacks_room)
            {
                return self.report();
            }
            self.plan.obstacles.retain(|_, it| !lacks_room(it) && *it != Obstacle::Replaces);
        }
    }

    fn explain(&self, error: Error, path: &str) -> anyhow::Error {
        errors::about(error, Op::Stat { path }, self.cluster)
    }

    async fn check_trash(&self) -> anyhow::Result<()> {
        let page =
            self.files.trash_list(&self.volume, Some(gridlog_metadata::api::MAX_NUMBER)).await;
        ensure!(
            page.map_err(|it| self.explain(it, &self.volume))?.keep_s > 0,
            "a rollback deletes newer entries, so the volume must keep a trash; see `gridlog trash set`"
        );
        Ok(())
    }

    fn is_volume(&self) -> bool {
        self.top == self.volume
    }

    /// Reads the subtree, and what an earlier rollback of it has left beside it.
    async fn read_top(&mut self) -> anyhow::Result<()> {
        let anchor = &self.plan.present.path(ANCHOR);
        let mut found = match self.is_volume() {
            true => Vec::new(),
            false => self
                .list(anchor, &self.plan.aside_prefix)
                .await
                .map_err(|it| self.explain(it, anchor))?,
        };
        match self.files.stat_full(self.top).await {
            Ok((attributes, details)) => {
                let name = self.top.rsplit('/').next().unwrap_or_default().into();
                found.push(FullEntry { name, attributes, details });
            }
            Err(Error::Rejected(NotFound)) if !self.is_volume() => {}
            Err(error) => return Err(self.explain(error, self.top)),
        }
        let directories = self.add(ANCHOR, found);
        self.read_below(directories).await
    }

    /// Returns the directories among the entries that were new to it.
    fn add(&mut self, parent: u64, entries: Vec<FullEntry>) -> Vec<u64> {
        let directory = |entry: FullEntry| {
            let (id, kind) = (entry.attributes.id, entry.attributes.kind);
            (self.plan.present.insert(parent, entry) && kind == Kind::Directory).then_some(id)
        };
        entries.into_iter().filter_map(directory).collect()
    }

    async fn read_below(&mut self, mut directories: Vec<u64>) -> anyhow::Result<()> {
        while !directories.is_empty() {
            let read = async |id| {
                let path = &self.plan.present.path(id);
                match self.list(path, "").await {
                    // It has moved or gone meanwhile.
                    Err(Error::Rejected(NotFound | NotADirectory)) => Ok((id, Some(Vec::new()))),
                    Err(Error::Rejected(Invalid)) => Ok((id, None)),
                    listed => listed.map(|it| (id, Some(it))).map_err(|it| self.explain(it, path)),
                }
            };
            let lists = stream::iter(directories).map(read).buffer_unordered(LISTS_AT_ONCE);
            let lists: Vec<_> = lists.try_collect().await?;
            directories = Vec::new();
            for (id, entries) in lists {
                match entries {
                    Some(entries) => directories.extend(self.add(id, entries)),
                    None => self.plan.unread.push(self.plan.present.path(id)),
                }
            }
        }
        Ok(())
    }

    /// The entries of a directory whose names go on after `prefix`.
    async fn list(&self, path: &str, prefix: &str) -> Result<Vec<FullEntry>, Error> {
        let mut entries: Vec<FullEntry> = Vec::new();
        loop {
            let after = entries.last().map_or(prefix, |last| &last.name);
            let (page, more) = self.files.list_full(path, Some(after)).await?;
            let ends = !more || page.last().is_none_or(|last| !last.name.starts_with(prefix));
            entries.extend(page.into_iter().filter(|it| it.name.starts_with(prefix)));
            if ends {
                return Ok(entries);
            }
        }
    }

    /// Notes the entries of the past that are in the trash, and returns the trash's directories.
    async fn read_trash(&mut self) -> anyhow::Result<Vec<TrashEntry>> {
        let (mut directories, mut after, mut has_more) = (Vec::new(), None, true);
        while has_more {
            let page = self.files.trash_list(&self.volume, after).await;
            let page = page.map_err(|it| self.explain(it, &self.volume))?;
            (after, has_more) = (page.entries.last().map(|it| it.id), page.more);
            let ids = page.entries.iter().map(|it| it.id);
            self.plan.in_trash.extend(ids.filter(|&id| self.plan.past.contains(id)));
            directories.extend(page.entries.into_iter().filter(|it| it.kind == Kind::Directory));
        }
        Ok(directories)
    }

    async fn read_dead_files(&mut self) -> Result<(), Error> {
        let mut pages = remains::queues_of(self.files, &self.volume, self.plan.since).await?;
        while let Some(from) = pages.pop() {
            let page = match remains::page(self.files, &self.volume, from, u32::MAX).await {
                // A tenant may roll its own volume back through the trash, and an old cluster has no floor.
                Err(Error::Failed(Failure::Denied) | Error::Rejected(Invalid)) => return Ok(()),
                page => page?,
            };
            let Some(collection) = page.collection.filter(|it| it.floor_s() > 0) else { continue };
            self.plan.keeps_overwritten = collection.has_overwrites();
            pages.extend(page.next);
            for row in page.young.into_iter().filter(|(row, _)| self.plan.past.contains(row.id)) {
                self.plan.dead.entry(row.0.id).or_default().push(row);
            }
        }
        Ok(())
    }

    /// The trash does not show what is below a deleted directory, so those that may matter return first.
    async fn open_deleted_directories(&mut self, deleted: Vec<TrashEntry>) -> anyhow::Result<()> {
        let (old, mut others): (Vec<_>, _) =
            deleted.into_iter().partition(|it| self.plan.past.contains(it.id));
        self.open_directories(&old).await?;
        // Old files may have been moved into a new directory, which was then deleted.
        let below = join(self.top, "");
        others.retain(|it| {
            (self.plan.is_new)(it.id) && (it.path.starts_with(&below) || it.path == self.top)
        });
        if !self.is_dry && self.plan.lacks_files() {
            self.open_directories(&others).await?;
            others.iter().for_each(|it| _ = self.plan.obstacles.remove(&it.id));
        }
        Ok(())
    }

    async fn open_directories(&mut self, deleted: &[TrashEntry]) -> anyhow::Result<()> {
        // Nothing but a volume can be in `/`.
        let top = self.plan.present.children(ANCHOR).next().filter(|_| self.is_volume());
        let ids = || deleted.iter().map(|it| it.id);
        let undelete =
            |id| (id, Write::Undelete { id, to: self.plan.aside(top.unwrap_or(ANCHOR), id) });
        let writes = ids().filter(|&id| !self.plan.present.contains(id)).map(undelete).collect();
        self.carry_out(writes).await?;
        let mut opened = Vec::from_iter(ids().filter(|&id| self.plan.present.contains(id)));
        if !self.is_dry {
            return self.read_below(opened).await;
        }
        // A dry run assumes that each has all its old entries that are nowhere else.
        while let Some(id) = opened.pop() {
            let entries = self.plan.past.children(id).filter(|&it| !self.plan.is_at_hand(it));
            let entries = entries.map(|it| self.plan.past.get(it).clone()).collect();
            opened.extend(self.add(id, entries));
        }
        Ok(())
    }

    /// Deletes one entry at a time, so that nothing goes which has not been seen. Returns how many went.
    async fn delete_newcomers(&mut self) -> anyhow::Result<usize> {
        self.check_trash().await?;
        let mut deleted = 0;
        for level in self.plan.newcomers().into_iter().rev() {
            let Plan { present, obstacles, .. } = &self.plan;
            let may_go =
                |id: &u64| present.children(*id).next().is_none() && !obstacles.contains_key(id);
            let writes = level.into_iter().filter(may_go).map(|id| (id, Write::Delete { id }));
            deleted += self.carry_out(writes.collect()).await?;
        }
        Ok(deleted)
    }

    /// Each write comes with the entry that is stuck if it is refused. Returns how many succeeded.
    async fn carry_out(&mut self, writes: Vec<(u64, Write)>) -> anyhow::Result<usize> {
        self.progress.inc_length(writes.len() as u64);
        let attempt = async |(subject, write): (u64, Write)| {
            let outcome = match self.is_dry {
                true => Ok(pretend(&self.plan, &write, u64::MAX - subject)),
                false => send(self.files, &self.plan, &write).await,
            };
            self.progress.inc(1);
            match outcome {
                Ok(entry) => Ok((subject, Ok((write, entry)))),
                Err(Error::Rejected(refusal)) => Ok((subject, Err(refusal))),
                Err(error) => Err(self
                    .explain(error, self.top)
                    .context("the rollback is unfinished, so run it again")),
            }
        };
        let outcomes = stream::iter(writes).map(attempt).buffer_unordered(WRITES_AT_ONCE);
        let (outcomes, mut done): (Vec<_>, _) = (outcomes.try_collect().await?, 0);
        for (subject, outcome) in outcomes {
            match outcome {
                Ok((write, entry)) => {
                    self.count(subject, &write)?;
                    self.plan.note(write, entry);
                    done += 1;
                }
                Err(refusal) => _ = self.plan.obstacles.insert(subject, refusal.into()),
            }
        }
        Ok(done)
    }

    /// Counts a write, and in a dry run prints it, by the paths that an operator knows.
    fn count(&mut self, subject: u64, write: &Write) -> io::Result<()> {
        let Plan { past, present, .. } = &self.plan;
        let verb = match *write {
            Write::Undelete { .. } => "undelete",
            Write::Revive { .. } => "revive",
            Write::Make { .. } => "make",
            Write::Move { .. } | Write::Exchange { .. } => "move",
            Write::Update { .. } => "set",
            Write::Delete { .. } => "delete",
        };
        if let Write::Exchange { other, .. } = *write
            && self.is_dry
            && !past.contains(other)
        {
            self.first_paths.insert(other, Some(present.path(other)));
        }
        let is_first = self.first_paths.entry(subject).or_default().is_none();
        if verb == "move" && !is_first {
            return Ok(());
        }
        *self.counts.entry(verb).or_default() += 1;
        let known = self.first_paths.insert(subject, Some(String::new())).flatten();
        if !self.is_dry {
            return Ok(());
        }
        let path = match past.contains(subject) {
            true => past.path(subject),
            false => known.unwrap_or_else(|| present.path(subject)),
        };
        writeln!(self.out, "{verb} {}", escape::line(path))
    }

    fn report(mut self) -> anyhow::Result<()> {
        self.progress.finish_and_clear();
        self.out.flush()?;
        let Plan { past, present, obstacles, .. } = &self.plan;
        let describe = |(&id, why): (&u64, &Obstacle)| match past.contains(id) {
            true => format!("cannot bring back {}: {why}", escape::line(past.path(id))),
            false => format!("left {}: {why}", escape::line(present.path(id))),
        };
        let mut lines = Vec::from_iter(obstacles.iter().map(describe));
        lines.extend(self.plan.unread.iter().map(|path| out_of_reach(path)));
        lines.sort_unstable();
        lines.dedup();
        lines.iter().for_each(|line| eprintln!("{line}"));
        let counts =
            Vec::from_iter(self.counts.iter().map(|(verb, count)| format!("{verb} {count}")));
        let counts = if counts.is_empty() { "nothing".into() } else { counts.join(", ") };
        eprintln!("{}: {counts}", if self.is_dry { "To do" } else { "Done" });
        ensure!(lines.is_empty(), "{} entries are not as they were, as listed above", lines.len());
        Ok(())
    }
}
