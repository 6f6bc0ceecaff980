//! Chooses the writes that make the present subtree like the past one. It sends nothing.
//!
//! An entry of the past is *settled* once it is at its old name in a settled directory. A settled entry never
//! moves again. If the name is taken, the entry comes beside it first, and the two are then exchanged. So nothing
//! leaves a name until what belongs there is at hand.

use foldhash::{HashMap, HashSet};
use gridlog_metadata::api::{self, Attributes, DeadFile, DeadRow, FullEntry, Kind};

use super::tree::{ANCHOR, Tree};

/// A directory of the present, and a name in it.
pub type Name = (u64, String);

/// `id` is that of an entry of the present, or of one that is to return. `past` is that of an entry of the past.
#[derive(Clone, Debug)]
pub enum Write {
    Move {
        id: u64,
        to: Name,
    },
    Exchange {
        id: u64,
        other: u64,
    },
    Undelete {
        id: u64,
        to: Name,
    },
    /// Makes a directory or a link again, with a new ID. Those have no contents.
    Make {
        past: u64,
        to: Name,
    },
    Update {
        id: u64,
        past: u64,
    },
    /// Brings back a dead file, or without `to` the former data of a live one. `row` is an index in [`Plan::dead`].
    Revive {
        id: u64,
        row: usize,
        to: Option<Name>,
    },
    Delete {
        id: u64,
    },
}

/// Why an entry is not as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("it has gone for good, or has been moved out of this tree")]
    Gone,
    #[error("its data has changed, and the former contents may have been erased")]
    OtherData,
    #[error(
        "its data has changed, and the volume would not report the present data; give `collect on` --overwrites"
    )]
    WouldLeak,
    #[error("it is older than that moment, and was elsewhere then")]
    Foreign,
    #[error("it is newer, and what it replaced cannot return")]
    Replaces,
    #[error(transparent)]
    Refused(#[from] api::Error),
}

pub struct Plan<'a> {
    pub past: Tree,
    /// The subtree as it was read, with the rollback's own writes.
    pub present: Tree,
    pub in_trash: HashSet<u64>,
    /// The rows of the past's files that no collector has heard of yet.
    pub dead: HashMap<u64, Vec<(DeadRow, DeadFile)>>,
    /// Whether the data that a write replaces can be revived for a while.
    pub keeps_overwritten: bool,
    /// The moment's last position.
    pub since: u64,
    /// Whether an ID was given out after the moment.
    pub is_new: &'a dyn Fn(u64) -> bool,
    /// Whether a file may be given its former data by a plain write.
    pub assumes_contents: bool,
    /// Begins the names that entries have on their way.
    pub aside_prefix: String,
    /// For a directory or a link of the past that has gone, the one that stands for it.
    pub stand_ins: HashMap<u64, u64>,
    /// By the IDs of the past, or of the present for entries that the past lacks.
    pub obstacles: HashMap<u64, Obstacle>,
    pub settled: HashSet<u64>,
    /// The directories of either tree whose paths are too long for them to be read.
    pub unread: Vec<String>,
}

impl Write {
    /// The entries of the present that it moves.
    fn moved(&self) -> impl Iterator<Item = u64> + use<> {
        let ids = match *self {
            Write::Move { id, .. } => [Some(id), None],
            Write::Exchange { id, other } => [Some(id), Some(other)],
            _ => [None, None],
        };
        ids.into_iter().flatten()
    }
}

impl Plan<'_> {
    /// The ID that an entry of the past has now.
    pub fn present_id(&self, past: u64) -> u64 {
        self.stand_ins.get(&past).copied().unwrap_or(past)
    }

    /// A free name in `directory`, for an entry that is on its way.
    pub fn aside(&self, directory: u64, id: u64) -> Name {
        let mut names = (0..).map(|number| format!("{}{id}-{number}", self.aside_prefix));
        let name = names.find(|it| self.present.child(directory, it).is_none());
        (directory, name.expect("the numbers do not run out"))
    }

    pub fn lacks_files(&self) -> bool {
        self.past.ids().any(|id| self.past.kind(id) == Kind::File && !self.is_at_hand(id))
    }

    pub fn is_at_hand(&self, id: u64) -> bool {
        self.present.contains(id) || self.in_trash.contains(&id) || self.row_of(id, None).is_some()
    }

    /// The row of the file's death, or with `data` that of its loss of that data.
    fn row_of(&self, id: u64, data: Option<&[u8]>) -> Option<usize> {
        let is_meant = |it: &DeadFile| it.is_overwrite.then_some(&it.details.data[..]) == data;
        self.dead.get(&id)?.iter().rposition(|(_, file)| is_meant(file))
    }

    /// The next writes for the `waiting` entries, each with the entry that it is for. They may be sent at once.
    /// An entry that is settled or stuck stops waiting, and the entries of a settled directory begin to.
    pub fn next_moves(&mut self, waiting: &mut Vec<u64>) -> Vec<(u64, Write)> {
        let (mut unseen, mut writes, mut moved) =
            (std::mem::take(waiting), vec![], HashSet::default());
        while let Some(past) = unseen.pop() {
            match self.next_move(past) {
                Ok(None) => {
                    self.settled.insert(past);
                    unseen.extend(self.past.children(past));
                }
                Ok(Some(write)) => {
                    waiting.push(past);
                    if write.moved().all(|id| !moved.contains(&id)) {
                        moved.extend(write.moved());
                        writes.push((past, write));
                    }
                }
                Err(obstacle) => _ = self.obstacles.insert(past, obstacle),
            }
        }
        // A path would be out of date if a directory on it moved at the same time.
        let is_carried = |id| self.present.ancestry(id).skip(1).any(|it| moved.contains(&it));
        writes.retain(|(_, write)| !write.moved().any(is_carried));
        writes
    }

    /// `None` if the entry is settled. Its directory must be.
    fn next_move(&mut self, past: u64) -> Result<Option<Write>, Obstacle> {
        self.obstacles.get(&past).map_or(Ok(()), |&it| Err(it))?;
        let (id, entry) = (self.present_id(past), self.past.get(past));
        let directory = self.present_id(self.past.parent(past));
        let occupant = self.present.child(directory, &entry.name);
        let to = match occupant {
            Some(other) if other == id => return Ok(None),
            Some(_) => self.aside(directory, past),
            None => (directory, entry.name.clone()),
        };
        let is_beside = |id| {
            self.present.parent(id) == directory
                && self.present.get(id).name.starts_with(&self.aside_prefix)
        };
        Ok(Some(match occupant {
            Some(other) if self.present.contains(id) && is_beside(id) => {
                Write::Exchange { id, other }
            }
            _ if self.present.contains(id) => Write::Move { id, to },
            _ if self.in_trash.contains(&id) => Write::Undelete { id, to },
            _ if entry.attributes.kind == Kind::File => Write::Revive {
                id,
                row: self.row_of(id, None).ok_or(Obstacle::Gone)?,
                to: Some(to),
            },
            Some(other)
                if (self.is_new)(other) && can_stand_for(self.present.get(other), entry) =>
            {
                self.stand_ins.insert(past, other);
                return Ok(None);
            }
            _ => Write::Make { past, to },
        }))
    }

    /// The writes that give the settled entries their old attributes.
    pub fn updates(&mut self) -> Vec<(u64, Write)> {
        let mut writes = Vec::new();
        for &past in &self.settled {
            let id = self.present_id(past);
            let (old, now) = (self.past.get(past), self.present.get(id));
            if self.obstacles.contains_key(&past) || is_alike(old, now) {
                continue;
            }
            let has_other_data =
                old.attributes.kind == Kind::File && old.details.data != now.details.data;
            // A file without data had no contents that could have been erased.
            let is_safe =
                self.assumes_contents || self.keeps_overwritten && old.details.data.is_empty();
            // The present data must become a row in its turn. Otherwise its contents would stay in the store for ever.
            let may_replace = self.keeps_overwritten || now.details.data.is_empty();
            match self.row_of(id, Some(&old.details.data)) {
                Some(_) if has_other_data && !may_replace => {
                    self.obstacles.insert(past, Obstacle::WouldLeak);
                }
                Some(row) if has_other_data => {
                    writes.push((past, Write::Revive { id, row, to: None }))
                }
                None if has_other_data && !is_safe => {
                    _ = self.obstacles.insert(past, Obstacle::OtherData)
                }
                _ => writes.push((past, Write::Update { id, past })),
            }
        }
        writes
    }

    /// The entries that were made after the moment and may go, by their depth below a settled directory.
    pub fn newcomers(&mut self) -> Vec<Vec<u64>> {
        let mut level = Vec::new();
        let wanted = HashSet::from_iter(self.past.ids().map(|it| self.present_id(it)));
        for past in self.settled.iter().copied().chain([ANCHOR]) {
            for id in self.present.children(self.present_id(past)).filter(|it| !wanted.contains(it))
            {
                match self.past.child(past, &self.present.get(id).name) {
                    Some(_) if (self.is_new)(id) => {
                        _ = self.obstacles.insert(id, Obstacle::Replaces)
                    }
                    _ => level.push(id),
                }
            }
        }
        let mut levels = Vec::new();
        while !level.is_empty() {
            let foreign = level.extract_if(.., |&mut id| !(self.is_new)(id));
            self.obstacles.extend(foreign.map(|id| (id, Obstacle::Foreign)));
            let below = level.iter().flat_map(|&id| self.present.children(id));
            let below = below.filter(|id| !wanted.contains(id)).collect();
            levels.push(std::mem::replace(&mut level, below));
        }
        levels
    }

    /// Takes up a write that has succeeded. `entry` is what it has brought or changed, if it is not a move.
    pub fn note(&mut self, write: Write, entry: Option<FullEntry>) {
        let mut put = |(directory, name): Name, entry| {
            self.present.insert(directory, FullEntry { name, ..entry });
        };
        match (write, entry) {
            (Write::Undelete { id, to } | Write::Revive { id, to: Some(to), .. }, Some(entry)) => {
                self.in_trash.remove(&id);
                put(to, entry);
            }
            (Write::Make { past, to }, Some(entry)) => {
                self.stand_ins.insert(past, entry.attributes.id);
                put(to, entry);
            }
            (Write::Update { id, .. } | Write::Revive { id, to: None, .. }, Some(entry)) => {
                let (directory, FullEntry { name, .. }) = self.present.take(id);
                self.present.insert(directory, FullEntry { name, ..entry });
            }
            (Write::Move { id, to: (directory, name) }, _) => {
                let (_, entry) = self.present.take(id);
                self.present.insert(directory, FullEntry { name, ..entry });
            }
            (Write::Exchange { id, other }, _) => {
                let [(here, mut one), (there, mut other)] =
                    [id, other].map(|it| self.present.take(it));
                std::mem::swap(&mut one.name, &mut other.name);
                self.present.insert(there, one);
                self.present.insert(here, other);
            }
            (Write::Delete { id }, _) => _ = self.present.take(id),
            (write, None) => unreachable!("{write:?} leaves an entry"),
        }
    }
}

fn can_stand_for(new: &FullEntry, old: &FullEntry) -> bool {
    let kind = old.attributes.kind;
    new.attributes.kind == kind && new.details.target(kind) == old.details.target(kind)
}

fn is_alike(one: &FullEntry, other: &FullEntry) -> bool {
    let settable = |it: &Attributes| (it.size, it.mode, it.owner, it.group, it.mtime_ms);
    settable(&one.attributes) == settable(&other.attributes) && one.details == other.details
}
