//! A copy of one volume's routing table, or of a window of it.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_metadata::api::{DirectoryRoutes, MAX_PATH_BYTES, Range, partition_of};
use gridlog_protocol::PartitionId;

use crate::interval::{Interval, Names, ancestors, join, name_in, split_last, tree_order, upwards};

/// What the planner takes for a split directory, in the view, in a job and in the job's passes. That
/// is this many bytes, and this many copies of its path.
const ROW_BYTES: usize = 450;
const COPIES_OF_PATH: usize = 5;
/// The same for each further range, beside one more copy of the path.
const RANGE_BYTES: usize = 300;
const COPIES_OF_START: usize = 5;

/// It is read in pages while the volume changes, so it is only ever a good guess.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    pub home: PartitionId,
    /// The ranges of each split directory. Empty for a volume that is not split.
    pub directories: BTreeMap<String, Vec<Range>>,
    /// Those of `directories` below which something is not known, so that they cannot be merged.
    /// It may lie outside the window, or a rename may have taken it beyond the reach of any path.
    pub incomplete: BTreeSet<String>,
    pub scope: Scope,
    /// The first split directory after the window, if there is any.
    pub next: Option<String>,
    /// What it counts for against `scope`.
    pub size_bytes: usize,
}

/// A window of a table: the directories from `from` on in tree order, as many as fit, and those above.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope {
    pub from: Option<String>,
    pub most_bytes: usize,
}

impl Scope {
    pub const WHOLE: Scope = Scope { from: None, most_bytes: usize::MAX };

    /// Whether `path` comes before the window, as the directories above it do.
    fn begins_after(&self, path: &str) -> bool {
        self.from.as_ref().is_some_and(|from| tree_order(path, from).is_lt())
    }

    fn is_above(&self, path: &str) -> bool {
        self.from.as_ref().is_some_and(|from| name_in(path, from).is_some())
    }

    /// The `after` of the page that follows one which ended with `last`. It skips what comes before
    /// the window, and what is beyond the reach of any path.
    pub fn resume_after(&self, last: &str) -> String {
        let mut wanted = self.from.iter().flat_map(|from| ancestors(from).chain([&**from]));
        if let Some(next) = wanted.find(|it| tree_order(last, it).is_lt()) {
            return just_before(next);
        }
        let too_long = ancestors(last).chain([last]).find(|it| it.len() > MAX_PATH_BYTES);
        too_long.map_or_else(|| last.into(), just_beyond)
    }
}

/// No path lies between this and `path`. No name is longer than 63 of the last character.
fn just_before(path: &str) -> String {
    let mut start = path.chars();
    let last = start.next_back().expect("a path is not empty");
    let lower = ('\0'..last).rfind(|&it| it != '/').expect("a name has no NUL");
    format!("{}{lower}{}", start.as_str(), String::from(char::MAX).repeat(64))
}

/// It comes after all that is below `path`, and before the next sibling.
pub fn just_beyond(path: &str) -> String {
    format!("{path}\0")
}

/// Some names of a split directory that one partition owns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    pub directory: String,
    pub names: Names,
    pub owner: PartitionId,
}

impl Table {
    pub fn unsplit(volume: &str) -> Table {
        let (directories, incomplete, next, size_bytes) = Default::default();
        let (home, scope) = (partition_of(volume), Scope::WHOLE);
        Table { home, directories, incomplete, scope, next, size_bytes }
    }

    /// Whether it is only a window of the volume's table.
    pub fn is_partial(&self) -> bool {
        self.scope.from.is_some() || self.next.is_some()
    }

    /// Takes the next rows, in tree order, until the window is full.
    pub fn extend(&mut self, page: Vec<DirectoryRoutes>) {
        for DirectoryRoutes { path, ranges, .. } in page {
            let is_skipped = self.scope.begins_after(&path) && !self.scope.is_above(&path);
            if is_skipped || split_last(&path).0.len() > MAX_PATH_BYTES {
                continue;
            }
            let each = |it: &Range| RANGE_BYTES + path.len() + COPIES_OF_START * it.start.len();
            let ranges_bytes: usize = ranges.iter().skip(1).map(each).sum();
            let bytes = self.size_bytes + ROW_BYTES + COPIES_OF_PATH * path.len() + ranges_bytes;
            // A window has at least one directory of its own, so that the next begins later.
            let has_own = || {
                self.scope
                    .from
                    .as_ref()
                    .map_or(self.size_bytes > 0, |from| tree_order(from, &path).is_lt())
            };
            if bytes > self.scope.most_bytes && has_own() {
                self.note_unknown(&path);
                return self.next = Some(path);
            }
            self.size_bytes = bytes;
            if self.scope.is_above(&path) {
                // Those above an incomplete directory cannot be merged either.
                self.incomplete = [path.clone()].into();
            }
            if path.len() > MAX_PATH_BYTES {
                self.note_unknown(&path);
            } else {
                self.directories.insert(path, ranges);
            }
        }
    }

    fn note_unknown(&mut self, path: &str) {
        self.incomplete.insert(split_last(path).0.into());
    }

    /// Notes a split that has just been made.
    pub fn add_split(&mut self, path: &str) {
        let range = Range { start: String::new(), owner: self.owner_of(path) };
        self.directories.insert(path.into(), vec![range]);
    }

    /// The partition that holds the entry at `path`.
    pub fn owner_of(&self, path: &str) -> PartitionId {
        let owner_in = |directory: &str| {
            let (ranges, name) = (self.directories.get(directory)?, name_in(directory, path)?);
            Some(ranges[..ranges.partition_point(|range| *range.start <= *name)].last()?.owner)
        };
        upwards(path).find_map(owner_in).unwrap_or(self.home)
    }

    /// The home partition, and every partition that owns a range.
    pub fn holders(&self) -> BTreeSet<PartitionId> {
        self.directories.values().flatten().map(|range| range.owner).chain([self.home]).collect()
    }

    /// The split directories at and below `path`, each after its parent.
    pub fn subtree<'a>(
        &'a self,
        path: &str,
    ) -> impl Iterator<Item = (&'a String, &'a Vec<Range>)> + use<'a> {
        // `0` is the byte after `/`.
        let below = self.directories.range(join(path, "")..format!("{path}0"));
        self.directories.get_key_value(path).into_iter().chain(below)
    }

    /// The parts of the ranges that lie in an interval.
    pub fn spans(&self, interval: &Interval) -> Vec<Span> {
        let mut spans = Vec::new();
        for (directory, ranges) in self.subtree(&interval.directory) {
            let Some(wanted) = interval.names_of(directory) else { continue };
            for (index, Range { start, owner }) in ranges.iter().enumerate() {
                let end = ranges.get(index + 1).map(|next| next.start.clone());
                let names = wanted.intersection(&Names { start: start.clone(), end });
                let span = |names| Span { directory: directory.clone(), names, owner: *owner };
                spans.extend(names.map(span));
            }
        }
        spans
    }
}
