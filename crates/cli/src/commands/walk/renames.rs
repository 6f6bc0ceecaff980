//! Corrects a walk for the files that are renamed while it runs. This file does no I/O.
//!
//! Each file that is in the tree from start to end is listed once, at the path that it had at the start.
//!
//! Invariant: before an entry is [admitted](Renames::admit), every change that preceded its read has
//! been [noted](Renames::note). So at a file's first rename, the file has been listed exactly if the
//! admitted entries have come as far as its path.

use std::collections::{HashMap, HashSet};

use gridlog_client::{Change, Position, Written};
use gridlog_metadata::api::{Kind, walk_order};

use super::walker::Found;
use crate::escape;

/// The memory for the files that have been renamed.
const MOST_BYTES: usize = 256 << 20;
/// What such a file takes in the tables, beside its paths.
const BYTES_PER_FILE: usize = 200;

/// Why a listing may lack entries, or repeat them.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Flaw {
    #[error("a directory was renamed meanwhile: {}", escape::line(.0))]
    DirectoryRenamed(String),
    #[error("an entry was renamed meanwhile, by an exchange: {}", escape::line(.0))]
    Exchanged(String),
    #[error("an entry was brought back from the trash meanwhile: {}", escape::line(.0))]
    Undeleted(String),
    #[error("files were renamed meanwhile, too many or too often to follow")]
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
    /// The paths at which files are listed that have left them. A newer file there is left out.
    vacated: HashSet<String>,
    bytes: usize,
}

/// How far the admitted entries have come.
enum Progress {
    Start,
    Through(String),
    End,
}

enum Renamed {
    /// It needs nothing more, since it has been listed or has gone.
    Done,
    /// It has yet to be listed at `origin`. It is at `path`, if that has not been looked at since.
    Owed { origin: String, path: Option<String> },
    /// It came from outside the tree, and is listed wherever the walk finds it.
    Arrived,
}

impl Renames {
    pub fn new(top: &str, start: Position) -> Renames {
        let (renamed, vacated) = Default::default();
        Renames { top: top.into(), start, progress: Progress::Start, renamed, vacated, bytes: 0 }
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
        let [from, to] = [from, to].map(|end| end.filter(|path| self.contains(path)));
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
        if self.bytes > MOST_BYTES { Err(Flaw::TooManyRenames) } else { Ok(()) }
    }

    fn contains(&self, path: &str) -> bool {
        let rest = path.strip_prefix(self.top.trim_end_matches('/'));
        rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    fn has_passed(&self, path: &str) -> bool {
        match &self.progress {
            Progress::Start => false,
            Progress::Through(last) => walk_order(path, last).is_le(),
            Progress::End => true,
        }
    }

    /// Takes the walk's next entry, and returns what is to be listed for it.
    pub fn admit(&mut self, found: Found) -> Option<Found> {
        assert!(!self.has_passed(&found.path), "the walk is out of order at {}", found.path);
        match &mut self.progress {
            Progress::Through(last) => last.clone_from(&found.path),
            progress => *progress = Progress::Through(found.path.clone()),
        }
        let Found { path, attributes, .. } = &found;
        match self.renamed.get(&attributes.id) {
            Some(Renamed::Done | Renamed::Owed { .. }) => self.pay(found),
            _ if attributes.kind != Kind::Directory && self.vacated.contains(path) => None,
            _ => Some(found),
        }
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
