//! The queries that say where entries live. Clients route by them, and the planner plans by them.

use std::collections::VecDeque;
use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::StateMachine;

use super::Namespace;
use super::command::Refusal;
use super::trash::entry_path;
use crate::api::{
    Answer, DirectoryRoutes, Error, Holding, MAX_EXTRA_ROUTE_BYTES, MAX_TRANSFER_BYTES,
    ROOT_PARTITION, Range, Redirect, Survey, partition_of,
};
use crate::hidden::trash_of;
use crate::layout::SplitDirectory;
use crate::path::Path;
use crate::store::{DirectoryId, Extent, Names};

/// An answer about routes has at most one range of each directory for this many extra bytes.
const EXTRA_BYTES_PER_RANGE: usize = 64;
/// A page of the table, or of a partition's holdings, ends once it has roughly this many bytes.
const PAGE_BYTES: usize = 128 << 10;
/// The bytes that a range takes in an answer, beside its start.
const RANGE_BYTES: usize = 4;

impl Namespace {
    /// Answers with the ranges round `path` in each split directory on it. It adds their
    /// neighbours and children, so that one miss teaches a client many routes.
    pub(super) fn routes(
        &self,
        path: Path<'_>,
        after: &str,
        extra_bytes: u32,
    ) -> Result<Answer, Refusal> {
        self.check_is_home(path)?;
        let extra_bytes = extra_bytes.min(MAX_EXTRA_ROUTE_BYTES) as usize;
        let most_ranges = (extra_bytes / EXTRA_BYTES_PER_RANGE).max(1);
        let (mut routes, mut bytes) = (Vec::new(), 0);
        // The directories whose children are still to be added, the deepest on the path first.
        let mut parents = VecDeque::new();
        for (directory, name) in self.layout.along(path).zip(path.names().skip(1).chain([after])) {
            let (most, path) = match bytes < MAX_EXTRA_ROUTE_BYTES as usize {
                true => (most_ranges, self.layout.path_of(directory.row.id)),
                false => (1, directory.row.name.clone()),
            };
            let first = directory.row.ranges.index_of(name).saturating_sub(most / 4);
            routes.push(routes_of(directory, path, first, most, &mut bytes));
            parents.push_front((directory, name));
        }
        let on_path: Vec<_> = parents.iter().rev().map(|(directory, _)| directory.row.id).collect();
        while let Some((parent, name)) = parents.pop_front() {
            let (earlier, later) = (..name.to_owned(), name.to_owned()..);
            for (_, id) in parent.children.range(later).chain(parent.children.range(earlier)) {
                if bytes >= extra_bytes {
                    return Ok(Answer::Routes(routes));
                }
                if !on_path.contains(id) {
                    let path = self.layout.path_of(*id);
                    routes.push(routes_of(&self.layout[*id], path, 0, most_ranges, &mut bytes));
                    parents.push_back((&self.layout[*id], ""));
                }
            }
        }
        Ok(Answer::Routes(routes))
    }

    pub(super) fn holders(&self, path: Path<'_>) -> Result<Answer, Refusal> {
        self.check_is_home(path)?;
        let below = self.layout.find(path).into_iter().flat_map(|split| split.totals.holders());
        let mut all: Vec<_> = below.chain(self.layout.owner(path)).collect();
        if path.depth() == 1 {
            all.extend(self.holders_with_trash(path.name()));
            all.extend(self.sources_of(path.name()));
        }
        all.push(self.partition);
        all.sort_unstable();
        all.dedup();
        Ok(Answer::Holders(all))
    }

    pub(super) fn holders_in_trash(&self, volume: Path<'_>, id: u64) -> Result<Answer, Refusal> {
        let trash = trash_of(volume.volume().ok_or(Error::Invalid)?);
        self.holders(Path::of_stored(&entry_path(&trash, id)))
    }

    pub(super) fn table(&self, volume: Path<'_>, after: Option<&str>) -> Result<Answer, Refusal> {
        self.check_is_home(volume)?;
        let after = after.map(Path::of_stored);
        if volume.depth() != 1 || after.is_some_and(|after| after.volume() != volume.volume()) {
            return Err(Error::Invalid.into());
        }
        let mut next =
            after.map_or(self.layout.find(volume), |after| self.layout.next_after(after));
        let (mut directories, mut bytes) = (Vec::new(), 0);
        while let Some(directory) = next.filter(|_| bytes < PAGE_BYTES) {
            let path = self.layout.path_of(directory.row.id);
            let routes = routes_of(directory, path, 0, usize::MAX, &mut bytes);
            next = self.layout.next_after(Path::of_stored(&routes.path));
            directories.push(routes);
        }
        Ok(Answer::Table { directories, more: next.is_some() })
    }

    pub(super) fn survey(
        &self,
        path: Path<'_>,
        start: &str,
        end: Option<&str>,
        most_bytes: u32,
    ) -> Result<Answer, Refusal> {
        let directory = self.resolve_owned_range(path, start, end)?;
        let (names, most) = (Names::range(start, end), MAX_TRANSFER_BYTES.min(most_bytes as usize));
        let Extent { end, bytes, entries, first_is_too_large } =
            self.store.survey_subtrees(directory, names, most, |it| self.layout.of(it).is_some());
        Ok(Answer::Survey(Survey { end, bytes, entries, first_is_too_large }))
    }

    pub(super) fn sizes(
        &self,
        path: Path<'_>,
        start: &str,
        end: Option<&str>,
        stride: u64,
    ) -> Result<Answer, Refusal> {
        let (directory, names) =
            (self.resolve_owned_range(path, start, end)?, Names::range(start, end));
        let sizes =
            self.store.group_subtrees(directory, names, stride, |it| self.layout.of(it).is_some());
        Ok(Answer::Sizes(sizes))
    }

    /// The directory at `path`, provided that this partition owns its names `start..end`.
    fn resolve_owned_range(
        &self,
        path: Path<'_>,
        start: &str,
        end: Option<&str>,
    ) -> Result<DirectoryId, Refusal> {
        let directory = self.resolve_below_root(path)?;
        match self.split(directory).map(|split| split.row.ranges.owner_of_all(start, end)) {
            Some(owner) if owner != Some(self.partition) => Err(Redirect::Misrouted.into()),
            _ => Ok(directory),
        }
    }

    /// Lists every volume of which this partition has a part, and the split directories it knows.
    pub(super) fn holdings(&self, after: Option<&str>) -> Answer {
        let (mut holdings, mut bytes) = (Vec::new(), 0);
        let mut next = self.next_holding(Path::of_stored(after.unwrap_or("")));
        while let Some(holding) = next.take_if(|_| bytes < PAGE_BYTES) {
            let ranges = holding.ranges.iter().flatten();
            bytes += holding.path.len() + RANGE_BYTES;
            bytes += ranges.map(|(start, _)| 2 * start.len() + RANGE_BYTES).sum::<usize>();
            next = self.next_holding(Path::of_stored(&holding.path));
            holdings.push(holding);
        }
        Answer::Holdings { holdings, size_bytes: self.size_bytes(), more: next.is_some() }
    }

    fn next_holding(&self, after: Path<'_>) -> Option<Holding> {
        let path = match self.layout.next_after(after) {
            Some(directory) => self.layout.path_of(directory.row.id),
            None => self.next_volume(after.volume().unwrap_or(""))?,
        };
        let directory = self.known_directory(Path::of_stored(&path));
        let ranges = self.split(directory).map(|split| {
            let own = split.row.ranges.iter().filter(|range| range.owner == Some(self.partition));
            own.map(|range| (range.start.into(), range.end.map(Into::into))).collect()
        });
        Some(Holding { path, ranges, entries: self.store.directory(directory).used.names })
    }

    /// The path of the first volume here whose name is greater than `after`.
    fn next_volume(&self, after: &str) -> Option<String> {
        let volumes = &self.store.directory(DirectoryId::ROOT).entries;
        // Hidden names begin with NUL.
        let next = volumes.scan_from(after.max("\u{1}").as_bytes(), |name, _| {
            match name == after.as_bytes() {
                true => Continue(()),
                false => Break(format!("/{}", String::from_utf8_lossy(name))),
            }
        });
        next.break_value().filter(|_| self.partition != ROOT_PARTITION)
    }

    fn check_is_home(&self, path: Path<'_>) -> Result<(), Refusal> {
        match path.volume() {
            None => Err(Error::Invalid.into()),
            Some(volume) if partition_of(volume) == self.partition => Ok(()),
            Some(_) => Err(Redirect::Misrouted.into()),
        }
    }
}

/// At most `most` of a directory's ranges, from the one at `first`. Adds their size to `bytes`.
fn routes_of(
    SplitDirectory { row, .. }: &SplitDirectory,
    path: String,
    first: usize,
    most: usize,
    bytes: &mut usize,
) -> DirectoryRoutes {
    let ranges: Vec<_> = (first..row.ranges.len())
        .take(most)
        .map(|index| row.ranges.get(index))
        .map(|it| Range { start: it.start.into(), owner: it.owner.expect("home knows all") })
        .collect();
    let end = row.ranges.get(first + ranges.len() - 1).end.map(Into::into);
    *bytes += path.len() + ranges.iter().map(|it| RANGE_BYTES + it.start.len()).sum::<usize>();
    DirectoryRoutes { path, ranges, end }
}
