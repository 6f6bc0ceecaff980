//! Corrects a walk for the files that are renamed while it runs. This file does no I/O.
//!
//! Each file that is in the tree from start to end is listed once, at the path that it had at the start.
//! A *newcomer* is an entry that has been made or moved into the tree since. It is listed where the walk first
//! finds it, unless that would repeat a path or put an entry below a file. So the listing is always a tree.
//!
//! Invariant: before an entry is [admitted](Renames::admit), every change that preceded its read has
//! been [noted](Renames::note). So at a file's first rename, the file has been listed exactly if the
//! admitted entries have come as far as its path.

use std::collections::{BTreeSet, HashMap, HashSet};

use gridlog_client::{Change, Position, Written};
use gridlog_metadata::api::{Attributes, Kind, walk_order};

use super::walker::Found;
use crate::commands::import::is_within;
use crate::escape;

/// The memory for the files that have been renamed, and for the newcomers.
const MOST_BYTES: usize = 256 << 20;
/// What such a file takes in the tables, beside its paths.
const BYTES_PER_FILE: usize = 200;
const BYTES_PER_NEWCOMER: usize = 20;

/// Why a listing may lack entries, or repeat them.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Flaw {
    #[error("a directory was renamed meanwhile: {}", escape::line(.0))]
    DirectoryRenamed(String),
    #[error("an entry was renamed meanwhile, by an exchange: {}", escape::line(.0))]
    Exchanged(String),
    #[error("an entry was brought back from the trash meanwhile: {}", escape::line(.0))]
    Undeleted(String),
    #[error("files were renamed or made meanwhile, too many or too often to follow")]
    TooManyRenames,
    #[error("the change feed cannot show whether a directory was renamed meanwhile ({0})")]
    Unwatched(String),
}

pub struct Renames {
    top: String,
    /// An entry with a higher ID has been made since the start.
    start: Position,
    progress: Progress,
    /// The older files that have been renamed, by ID.
    renamed: HashMap<u64, Renamed>,
    /// The paths at which files are listed that have left them.
    vacated: BTreeSet<String>,
    /// The IDs of the newcomers that have been listed, other than directories.
    newcomers: HashSet<u64>,
    bytes: usize,
}

/// How far the admitted entries have come.
enum Progress {
    Start,
    /// The last entry's path, and its kind.
    Through(String, Kind),
    End,
}

enum Renamed {
    /// It needs nothing more, since it has been listed or has gone.
    Done,
    /// It has yet to be listed at `origin`. It is at `path`, if that has not been looked at since.
    Owed { origin: String, path: Option<String> },
    /// It came from outside the tree, and so is a newcomer.
    Arrived,
}

impl Renames {
    pub fn new(top: &str, start: Position) -> Renames {
        let (renamed, vacated, newcomers, bytes) = Default::default();
        let (top, progress) = (top.into(), Progress::Start);
        Renames { top, start, progress, renamed, vacated, newcomers, bytes }
    }

    /// Takes the next change that a watch of the top gives.
    pub fn note(&mut self, change: &Change, written: &Written) -> Result<(), Flaw> {
        let either = |from: &Option<String>, to: &Option<String>| {
            from.as_ref().or(to.as_ref()).cloned().unwrap_or_default()
        };
        match change {
            Change::Rename { from, to } | Change::Exchange { from, to } if from == to => Ok(()),
            Change::Rename { from, to } => match written.aftermath.entry {
                Some(entry) if entry.kind != Kind::Directory => {
                    self.note_rename(entry.id, from.as_deref(), to.as_deref())
                }
                _ => Err(Flaw::DirectoryRenamed(either(from, to))),
            },
            Change::Exchange { from, to } => Err(Flaw::Exchanged(either(from, to))),
            Change::Undelete { path, .. } => Err(Flaw::Undeleted(path.clone())),
            Change::Txn { steps, .. } => steps.iter().try_for_each(|it| self.note(&it.0, &it.1)),
            // These move nothing. There is no wildcard, so that a new change has to be judged.
            Change::Mkdir { .. }
            | Change::MkdirAll { .. }
            | Change::Create { .. }
            | Change::Symlink { .. }
            | Change::Import { .. }
            | Change::SetAttr { .. }
            | Change::Delete { .. }
            | Change::DeleteAll { .. }
            | Change::LeaseAcquire { .. }
            | Change::LeaseRenew { .. }
            | Change::LeaseRelease { .. }
            | Change::QuotaSet { .. }
            | Change::TrashSet { .. } => Ok(()),
        }
    }

    fn note_rename(&mut self, id: u64, from: Option<&str>, to: Option<&str>) -> Result<(), Flaw> {
        if id > self.start.0 {
            return Ok(());
        }
        let [from, to] = [from, to]
            .map(|end| end.filter(|path| is_within(path, self.top.trim_end_matches('/'))));
        if !self.renamed.contains_key(&id) {
            let renamed = match from {
                None => Renamed::Arrived,
                Some(from) if self.has_passed(from) => Renamed::Done,
                Some(from) => {
                    self.bytes += 2 * from.len();
                    self.vacated.insert(from.into());
                    Renamed::Owed { origin: from.into(), path: None }
                }
            };
            self.bytes += BYTES_PER_FILE;
            self.renamed.insert(id, renamed);
        }
        if let Some(Renamed::Owed { path, .. }) = self.renamed.get_mut(&id) {
            self.bytes += to.map_or(0, str::len);
            self.bytes -= std::mem::replace(path, to.map(String::from)).map_or(0, |it| it.len());
        }
        self.check_memory()
    }

    pub fn check_memory(&self) -> Result<(), Flaw> {
        if self.bytes > MOST_BYTES { Err(Flaw::TooManyRenames) } else { Ok(()) }
    }

    fn has_passed(&self, path: &str) -> bool {
        match &self.progress {
            Progress::Start => false,
            Progress::Through(last, _) => walk_order(path, last).is_le(),
            Progress::End => true,
        }
    }

    /// Takes the walk's next entry, and returns what is to be listed for it.
    pub fn admit(&mut self, found: Found) -> Option<Found> {
        assert!(!self.has_passed(&found.path), "the walk is out of order at {}", found.path);
        self.pass(&found);
        let Found { path, attributes, .. } = &found;
        match self.renamed.get(&attributes.id) {
            Some(Renamed::Done | Renamed::Owed { .. }) => self.pay(found),
            None if attributes.id <= self.start.0 => Some(found),
            None | Some(Renamed::Arrived) => self.take_newcomer(path, attributes).then_some(found),
        }
    }

    fn pass(&mut self, Found { path, attributes, .. }: &Found) {
        let Progress::Through(last, kind) = &mut self.progress else {
            self.progress = Progress::Through(path.clone(), attributes.kind);
            return;
        };
        // A directory has taken that file's place between two reads.
        if *kind != Kind::Directory && is_within(path, last) {
            self.bytes += BYTES_PER_FILE + last.len();
            self.vacated.insert(last.clone());
        }
        last.clone_from(path);
        *kind = attributes.kind;
    }

    /// Returns whether the newcomer is to be listed at `path`.
    fn take_newcomer(&mut self, path: &str, attributes: &Attributes) -> bool {
        let above = path.match_indices('/').map(|(end, _)| &path[..end]);
        if above.chain([path]).any(|it| self.vacated.contains(it)) {
            return false;
        } else if attributes.kind == Kind::Directory {
            return true;
        }
        let next = self.vacated.range(format!("{path}/")..).next();
        let is_listed =
            !next.is_some_and(|it| is_within(it, path)) && self.newcomers.insert(attributes.id);
        self.bytes += usize::from(is_listed) * BYTES_PER_NEWCOMER;
        is_listed
    }

    /// Says that the walk has no more entries.
    pub fn end_walk(&mut self) {
        self.progress = Progress::End;
    }

    /// The paths at which to look for the files that the walk has missed. A file that is not there is
    /// named again if it has been renamed since, and has otherwise been deleted.
    pub fn take_missed(&mut self) -> Vec<String> {
        let paths = self.renamed.values_mut().filter_map(|it| match it {
            Renamed::Owed { path, .. } => path.take(),
            Renamed::Done | Renamed::Arrived => None,
        });
        paths.collect()
    }

    /// If this file has yet to be listed, returns it with the path that it had at the start.
    pub fn pay(&mut self, found: Found) -> Option<Found> {
        let renamed = self.renamed.get_mut(&found.attributes.id)?;
        let Renamed::Owed { origin, .. } = renamed else { return None };
        let path = std::mem::take(origin);
        *renamed = Renamed::Done;
        Some(Found { path, ..found })
    }
}

#[cfg(test)]
mod tests;
