//! What a rollback knows of the two trees, and the next write that brings an old entry back. It sends nothing.
//!
//! An entry of the past is *settled* once it is at its old name in a settled directory. If a newer directory has the
//! name, that one *stands in* for the old one, and is settled in its place.
//!
//! **Prepare, then replace.** An old file whose name is taken gets its old data in [staging](super::staging). One
//! guarded move then sends its *successor* to the trash. If the data cannot return, the successor stays.

use gridlog_machine::POSITIONS_PER_GENERATION;
use gridlog_metadata::api::{self, Attributes, DeadFile, DeadRow, FullEntry, Kind};

use super::staging::{Origin, Staged, Staging, top_in_name_of_0_4};
use super::then::Then;
use super::tree::{ANCHOR, STAGING, Tree};
use super::{HashMap, HashSet};

/// A directory of the present, and a name in it.
pub type Name = (u64, String);

/// `id` is that of an entry of the present, or of one that is to return. `past` is that of an entry of the past.
#[derive(Clone, Debug)]
pub enum Write {
    /// `over` is the entry that has the name, and goes to the trash. A directory must be empty.
    Move {
        id: u64,
        to: Name,
        over: Option<u64>,
    },
    /// Gives a directory the name of a file or a link, which no move can replace with a directory.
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
    /// A directory must be empty, so nothing goes that has not been seen.
    Delete {
        id: u64,
    },
    /// Returns a staged entry to the trash that it came from, with all that is below it.
    PutBack {
        id: u64,
    },
}

/// Why an entry is not as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// Only the [report](super::report) can say why, since that depends on what has been read in the end.
    #[error("it has not been found")]
    Missing,
    #[error("it has been moved out of this tree, to {0}")]
    MovedOut(String),
    #[error("its data has changed, and the former contents may have been erased")]
    OtherData,
    #[error(
        "its data has changed, and the volume would not report the present data; give `collect on` --overwrites"
    )]
    WouldLeak,
    #[error(
        "it was leased then and has since left its directory, as an upload does, and a store would \
         delete it there; if it is no upload, move or undelete the ID {0} yourself"
    )]
    Upload(u64),
    #[error("it was moved or deleted while the rollback read the tree")]
    Changed,
    #[error("its name is taken by an entry that has to stay")]
    Taken,
    #[error("it is older than that moment, and was elsewhere then")]
    Foreign,
    #[error("it is newer, and what it replaced cannot return")]
    Replaces,
    #[error(transparent)]
    Refused(#[from] api::Error),
}

/// What an entry of the past needs next.
pub enum Step {
    Settled,
    Write(Write),
    /// This entry has its name, and no move can replace it.
    Blocked(u64),
}

/// A directory in the trash that may have entries of the past. The trash does not show what is inside.
pub struct Deleted {
    pub path: String,
    pub is_above: bool,
    pub refusal: Option<api::Error>,
}

pub struct Plan<'a> {
    pub then: Then,
    /// Whether an ID was given out after the moment.
    pub is_new: &'a dyn Fn(u64) -> bool,
    /// Whether a file may be given its former data by a plain write.
    pub assumes_contents: bool,
    pub staging: Staging,
    /// The subtree and the staged entries as they were read, with the rollback's own writes.
    ///
    /// **Invariant: a version in it is the one first read, or the one that the rollback's own write answered.**
    pub present: Tree,
    pub found: Found,
    /// For a directory or a link of the past, the newer one that stands for it.
    pub stand_ins: HashMap<u64, u64>,
    /// The old directories that have had their chance to take over from a stand-in.
    pub merged: HashSet<u64>,
    /// The successors that an exchange has moved away.
    pub displaced: HashSet<u64>,
    /// By the IDs of the past, or of the present for entries that the past lacks.
    pub obstacles: HashMap<u64, Obstacle>,
    pub settled: HashSet<u64>,
}

/// What has been read of the present, beside its tree.
#[derive(Default)]
pub struct Found {
    /// The entries of the past that the trash lists.
    pub in_trash: HashSet<u64>,
    pub unopened: HashMap<u64, Deleted>,
    /// The rows of the past's files that no collector has heard of yet.
    pub dead: HashMap<u64, Vec<(DeadRow, DeadFile)>>,
    pub are_rows_denied: bool,
    /// Whether the data that a write replaces can be revived for a while.
    pub keeps_overwritten: bool,
    /// The files of the past that were leased, and have left their directories. They are not moved back.
    pub uploads: HashSet<u64>,
    /// The paths of the past's entries that are elsewhere in the volume, once it has been searched.
    pub moved_out: Option<HashMap<u64, String>>,
    /// Whether a directory above the rolled-back path has a staged entry, which has not been read.
    pub is_staged_above: bool,
    /// The directories whose paths are too long for them to be read.
    pub unread: Vec<String>,
}

impl Obstacle {
    pub fn is_for_room(&self) -> bool {
        matches!(self, Obstacle::Refused(api::Error::QuotaExceeded | api::Error::NoSpace))
    }
}

impl<'a> Plan<'a> {
    pub fn new(
        top: &str,
        then: Then,
        is_new: &'a dyn Fn(u64) -> bool,
        assumes_contents: bool,
    ) -> Self {
        let (found, stand_ins, merged, displaced, obstacles, settled) = Default::default();
        let (staging, present) = (Staging::of(top), Tree::at(top));
        Plan {
            then,
            is_new,
            assumes_contents,
            staging,
            present,
            found,
            stand_ins,
            merged,
            displaced,
            obstacles,
            settled,
        }
    }

    pub fn past(&self) -> &Tree {
        &self.then.tree
    }

    /// The ID that an entry of the past has now.
    pub fn present_id(&self, past: u64) -> u64 {
        self.stand_ins.get(&past).copied().unwrap_or(past)
    }

    pub fn is_wanted(&self, id: u64) -> bool {
        self.past().contains(id) && !self.found.uploads.contains(&id)
    }

    /// Only what was not alive at the moment may go to the trash.
    pub fn may_go(&self, id: u64) -> bool {
        // An uneven restore may have given an old directory an ID far beyond those of the log.
        let generation = |position| position / POSITIONS_PER_GENERATION;
        let is_new = (self.is_new)(id) && generation(id) == generation(self.then.last_position);
        !self.past().contains(id) && (is_new || self.then.deleted.contains(&id))
    }

    /// An upload has its ID long before its name, so it is a successor although it is older than the moment.
    pub fn may_be_replaced(&self, id: u64) -> bool {
        self.may_go(id) || self.then.leased.contains(&id) && !self.is_wanted(id)
    }

    /// Whether it is known that an entry of the past cannot be settled.
    pub fn is_stuck(&self, past: u64) -> bool {
        let mut unsettled = self.past().ancestry(past).take_while(|it| !self.settled.contains(it));
        unsettled.any(|it| self.obstacles.contains_key(&it))
    }

    /// Whether an old directory is at hand, and may yet take over from its stand-in.
    pub fn awaits_handover(&self, past: u64) -> bool {
        self.stand_ins.contains_key(&past)
            && self.present.contains(past)
            && self.present.is_directory(past)
            && !self.merged.contains(&past)
    }

    pub fn staged(&self, id: u64) -> Option<Staged<'_>> {
        let is_staged = self.present.contains(id) && self.present.parent(id) == STAGING;
        is_staged.then(|| Staged::parse(&self.present.get(id).name)).flatten()
    }

    pub fn origin(&self, id: u64) -> Origin {
        let top = self.present.ancestry(id).last();
        top.and_then(|it| self.staged(it)).map_or(Origin::Alive, |it| it.origin)
    }

    /// Whether the entry itself has been staged from the trash, by a rollback of this path.
    pub fn may_be_put_back(&self, id: u64) -> bool {
        self.staged(id).is_some_and(|it| it.origin == Origin::Trash && self.staging.owns(&it))
    }

    /// The entries outside the rolled-back path that rollbacks of it have left.
    pub fn own_leftovers(&self) -> impl Iterator<Item = u64> {
        let is_top =
            |id| self.past().children(ANCHOR).any(|it| it == id) || self.present.contains(id);
        let is_own = move |&id: &u64| {
            let name = &self.present.get(id).name;
            Staged::parse(name).is_some_and(|it| self.staging.owns(&it))
                || top_in_name_of_0_4(name).is_some_and(is_top)
        };
        self.present.children(STAGING).chain(self.present.children(ANCHOR)).filter(is_own)
    }

    /// A free name in `directory`, for the entry that is known by `path`.
    pub fn staged_name(&self, directory: u64, origin: Origin, id: u64, path: &str) -> Name {
        let mut names = (id..).map(|number| self.staging.name(origin, number, path));
        let name = names.find(|it| self.present.child(directory, it).is_none());
        (directory, name.expect("the numbers do not run out"))
    }

    /// Moves an entry of the past out of the way.
    pub fn stage(&self, id: u64, directory: u64, origin: Origin) -> Write {
        let to = self.staged_name(directory, origin, id, &self.past().path(id));
        Write::Move { id, to, over: None }
    }

    pub fn is_at_hand(&self, id: u64) -> bool {
        self.present.contains(id)
            || self.found.in_trash.contains(&id)
            || self.row_of(id, None).is_some()
    }

    /// The row of the file's death, or with `data` that of its loss of that data.
    fn row_of(&self, id: u64, data: Option<&[u8]>) -> Option<usize> {
        let is_meant = |it: &DeadFile| it.is_overwrite.then_some(&it.details.data[..]) == data;
        self.found.dead.get(&id)?.iter().rposition(|(_, file)| is_meant(file))
    }

    /// The entry's directory must be settled.
    pub fn next_step(&mut self, past: u64) -> Result<Step, Obstacle> {
        // A link may turn up in a directory that was opened late. Its stand-in is then a mere successor.
        if self.stand_ins.contains_key(&past)
            && self.present.contains(past)
            && !self.present.is_directory(past)
        {
            self.stand_ins.remove(&past);
        }
        let (id, old) = (self.present_id(past), self.past().get(past));
        let directory = self.present_id(self.past().parent(past));
        let occupant = self.present.child(directory, &old.name);
        if occupant == Some(id) {
            return Ok(Step::Settled);
        }
        if let Some(other) = occupant.filter(|&it| id == past && self.can_stand_for(it, past)) {
            self.stand_ins.insert(past, other);
            return Ok(Step::Settled);
        }
        self.check_can_return(past)?;
        match occupant {
            None => Ok(Step::Write(self.bring(past, (directory, old.name.clone())))),
            Some(other) if self.is_wanted(other) => Ok(Step::Blocked(other)),
            Some(other) if self.may_be_replaced(other) => self.replace(past, other),
            Some(_) => Err(Obstacle::Taken),
        }
    }

    fn can_stand_for(&self, other: u64, past: u64) -> bool {
        let (new, old) = (self.present.get(other), self.past().get(past));
        let is_equivalent = match old.attributes.kind {
            Kind::Directory => true,
            Kind::Symlink => !self.is_at_hand(past) && new.details.data == old.details.data,
            Kind::File => false,
        };
        is_equivalent && new.attributes.kind == old.attributes.kind && self.may_go(other)
    }

    fn check_can_return(&self, past: u64) -> Result<(), Obstacle> {
        let Found { uploads, unopened, moved_out, .. } = &self.found;
        if let Some(obstacle) = self.obstacles.get(&past) {
            return Err(obstacle.clone());
        }
        if uploads.contains(&past) {
            return Err(Obstacle::Upload(past));
        }
        if let Some(deleted) = unopened.get(&past) {
            return Err(deleted.refusal.map_or(Obstacle::Missing, Obstacle::Refused));
        }
        let is_all_opened = || unopened.values().all(|it| it.is_above);
        match moved_out.as_ref().map(|it| it.get(&past)) {
            _ if self.is_at_hand(self.present_id(past)) => Ok(()),
            Some(Some(path)) => Err(Obstacle::MovedOut(path.clone())),
            // It is made again only if it cannot be in a deleted directory of this tree.
            Some(None) if self.past().kind(past) != Kind::File && is_all_opened() => Ok(()),
            _ => Err(Obstacle::Missing),
        }
    }

    /// The write that gives an entry which can return a free name.
    fn bring(&self, past: u64, to: Name) -> Write {
        match (self.present_id(past), self.row_of(past, None)) {
            (id, _) if self.present.contains(id) => Write::Move { id, to, over: None },
            (id, _) if self.found.in_trash.contains(&id) => Write::Undelete { id, to },
            (id, Some(row)) => Write::Revive { id, row, to: Some(to) },
            (_, None) => Write::Make { past, to },
        }
    }

    fn replace(&self, past: u64, successor: u64) -> Result<Step, Obstacle> {
        let id = self.present_id(past);
        if !self.present.contains(id) {
            let write = self.bring(
                past,
                self.staged_name(STAGING, Origin::Trash, past, &self.past().path(past)),
            );
            if let Write::Revive { row, .. } = write {
                self.data_write(past, &self.found.dead[&past][row].1.details.data)?;
            }
            return Ok(Step::Write(write));
        }
        let name = (self.present.parent(successor), self.past().get(past).name.clone());
        Ok(match (self.present.is_directory(id), self.present.is_directory(successor)) {
            (true, false) if self.may_go(successor) => {
                Step::Write(Write::Exchange { id, other: successor })
            }
            (true, _) => return Err(Obstacle::Taken),
            (false, is_directory) => match self.update(past)? {
                Some(write) => Step::Write(write),
                None if is_directory => Step::Blocked(successor),
                None => Step::Write(Write::Move { id, to: name, over: Some(successor) }),
            },
        })
    }

    /// The write that gives an entry of the present its old attributes, if it needs one.
    pub fn update(&self, past: u64) -> Result<Option<Write>, Obstacle> {
        let id = self.present_id(past);
        let now = self.present.get(id);
        let needs_one = !is_alike(self.past().get(past), now);
        needs_one.then(|| self.data_write(past, &now.details.data)).transpose()
    }

    /// The same, for an entry that has this data now.
    fn data_write(&self, past: u64, now: &[u8]) -> Result<Write, Obstacle> {
        let (id, old) = (self.present_id(past), self.past().get(past));
        let (data, keeps_overwritten) = (&old.details.data, self.found.keeps_overwritten);
        if old.attributes.kind != Kind::File || data == now {
            return Ok(Write::Update { id, past });
        }
        // A file without data had no contents that could have been erased.
        let is_safe = self.assumes_contents || keeps_overwritten && data.is_empty();
        // The present data must become a row in its turn. Otherwise its contents would stay in the store for ever.
        let may_replace = keeps_overwritten || now.is_empty();
        match self.row_of(id, Some(data)) {
            Some(row) if may_replace => Ok(Write::Revive { id, row, to: None }),
            Some(_) => Err(Obstacle::WouldLeak),
            None if is_safe => Ok(Write::Update { id, past }),
            None => Err(Obstacle::OtherData),
        }
    }

    /// Takes up a write that has succeeded. `entry` is what it has brought, moved or changed.
    pub fn note(&mut self, write: Write, entry: Option<FullEntry>) {
        let present = &mut self.present;
        let put = |present: &mut Tree, (directory, name): Name, entry| {
            present.insert(directory, FullEntry { name, ..entry });
        };
        let take = |present: &mut Tree, id| {
            let (directory, entry) = present.take(id);
            ((directory, entry.name.clone()), entry)
        };
        match (write, entry) {
            (Write::Undelete { id, to } | Write::Revive { id, to: Some(to), .. }, Some(entry)) => {
                self.found.in_trash.remove(&id);
                self.found.unopened.remove(&id);
                put(present, to, entry);
            }
            (Write::Make { past, to }, Some(entry)) => {
                self.stand_ins.insert(past, entry.attributes.id);
                put(present, to, entry);
            }
            (Write::Update { id, .. } | Write::Revive { id, to: None, .. }, Some(entry)) => {
                let (name, _) = take(present, id);
                put(present, name, entry);
            }
            (Write::Move { id, to, over }, Some(entry)) => {
                over.into_iter().chain([id]).for_each(|it| _ = present.take(it));
                if over.is_some() && self.stand_ins.get(&id) == over.as_ref() {
                    self.stand_ins.remove(&id);
                }
                put(present, to, entry);
            }
            (Write::Exchange { id, other }, Some(entry)) => {
                let [(here, _), (there, successor)] = [id, other].map(|it| take(present, it));
                put(present, there, entry);
                put(present, here, successor);
                self.displaced.insert(other);
            }
            (Write::Delete { id }, _) => _ = present.take(id),
            (Write::PutBack { id }, _) => {
                present.subtree(id).into_iter().for_each(|it| _ = present.take(it));
                self.found.in_trash.extend(Some(id).filter(|&it| self.then.tree.contains(it)));
            }
            (write, None) => unreachable!("{write:?} leaves an entry"),
        }
    }
}

fn is_alike(one: &FullEntry, other: &FullEntry) -> bool {
    let settable = |it: &Attributes| (it.size, it.mode, it.owner, it.group, it.mtime_ms);
    settable(&one.attributes) == settable(&other.attributes) && one.details == other.details
}
