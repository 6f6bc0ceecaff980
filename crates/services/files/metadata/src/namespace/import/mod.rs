//! Imports, which create many entries in one command. Each entry takes one of the command's
//! positions as its ID. Names that exist are skipped, and the import stops at the first error.
//!
//! An [atomic](crate::api::Options::is_atomic) import into a split volume begins with a [`Trial`]. If
//! this partition cannot finish it alone, nothing changes, and the client library sends it as a
//! [transaction](super::transaction).
//!
//! Any other import also stops at the first entry that this partition does not own, or has no escrow
//! for. The client library sends none, but older logs have them.

mod share;
mod trial;

use gridlog_machine::{Moment, Position, codec};

pub use self::share::{OwnRun, Owners};
pub use self::trial::Trial;
use super::Namespace;
use super::command::Refusal;
use super::entry::{check_space, new_record};
use crate::api::{Answer, Error, Imported, Reply};
use crate::path::Path;
use crate::store::{DirectoryId, Record, Usage};
use crate::{ImportItem, NewEntry};

/// An import that is well formed.
pub struct Import<'a> {
    pub volume: Path<'a>,
    count: u32,
    items: &'a [u8],
    /// None of them is empty.
    pub runs: Vec<Run<'a>>,
}

/// Consecutive entries for one directory. Its path is resolved, and its ancestors' usage is
/// updated, once for all of them.
pub struct Run<'a> {
    pub directory: Path<'a>,
    pub entries: Vec<NewEntry<'a>>,
}

/// The first entry of an import, which is all that a transaction carries out unless the import is atomic.
pub struct FirstEntry<'a> {
    path: String,
    pub entry: NewEntry<'a>,
    pub is_last: bool,
}

impl<'a> Import<'a> {
    /// Decodes and validates the whole command, so that a malformed one changes nothing.
    pub fn parse(volume: Path<'a>, count: u32, items: &'a [u8]) -> Result<Self, Error> {
        let mut runs = Vec::new();
        let mut run = Run { directory: volume, entries: Vec::new() };
        for item in codec::decode_each(items) {
            match item.map_err(|_| Error::Invalid)? {
                ImportItem::In(directory) => {
                    let directory = Path::parse(directory)?;
                    if directory.volume() != volume.volume() {
                        return Err(Error::Invalid);
                    }
                    runs.push(std::mem::replace(&mut run, Run { directory, entries: Vec::new() }));
                }
                ImportItem::Entry(entry) if is_valid(run.directory, entry) => {
                    run.entries.push(entry);
                }
                ImportItem::Entry(_) => return Err(Error::Invalid),
            }
        }
        runs.push(run);
        runs.retain(|run| !run.entries.is_empty());
        let entries: usize = runs.iter().map(|run| run.entries.len()).sum();
        let is_sound = volume.depth() == 1 && entries == count as usize;
        if is_sound { Ok(Import { volume, count, items, runs }) } else { Err(Error::Invalid) }
    }

    pub fn first(&self) -> Option<FirstEntry<'a>> {
        let Run { directory, entries } = self.runs.first()?;
        let path = format!("{}/{}", directory.as_str(), entries[0].name);
        Some(FirstEntry { path, entry: entries[0], is_last: self.count == 1 })
    }
}

impl FirstEntry<'_> {
    pub fn path(&self) -> Path<'_> {
        Path::of_stored(&self.path)
    }
}

fn is_valid(directory: Path<'_>, entry: NewEntry<'_>) -> bool {
    directory.can_hold(entry.name) && entry.fields().can_make(entry.kind)
}

impl NewEntry<'_> {
    /// What it counts for in the directories above.
    pub(super) fn weight(&self) -> Usage {
        Usage { names: 1, bytes: self.quota_bytes() }
    }

    #[inline]
    pub(super) fn record(&self, at: Moment) -> Record {
        new_record(at, self.kind, &self.fields())
    }
}

/// The reply of an import that made this progress, and then ended in this way.
pub fn import_reply(progress: Imported, ending: Result<(), Refusal>) -> Reply {
    match ending {
        Ok(()) => Reply::Ok(Answer::Imported(progress)),
        Err(Refusal::Error(error)) => {
            Reply::Ok(Answer::Imported(Imported { stopped: Some(error), ..progress }))
        }
        Err(Refusal::Redirect(why)) if progress == Imported::default() => Reply::Redirect(why),
        Err(Refusal::Redirect(why)) => Reply::PartlyImported(progress, Some(why)),
    }
}

impl Namespace {
    pub(super) fn import(&mut self, at: Moment, import: &Import<'_>) -> Result<Reply, Refusal> {
        if import.count > at.width {
            return Err(Error::Invalid.into());
        }
        self.resolve(import.volume)?;
        let mut progress = Imported::default();
        let ending = import.runs.iter().try_for_each(|run| self.import_run(at, run, &mut progress));
        Ok(import_reply(progress, ending))
    }

    fn import_run(&mut self, at: Moment, run: &Run, done: &mut Imported) -> Result<(), Refusal> {
        let parent = self.resolve(run.directory)?;
        let mut room = self.free_room(parent, DirectoryId::ROOT);
        let mut uncharged = Usage::ZERO;
        let ending = run.entries.iter().try_for_each(|&entry| {
            let place = self.place(parent, entry.name)?;
            if place.occupant.is_some() {
                done.skipped += 1;
                return Ok(());
            }
            let position = Position(at.position.0 + u64::from(done.created + done.skipped));
            let record = entry.record(Moment { position, ..at });
            if !record.weight().fits(room) {
                return Err(self.lack_of_room(
                    parent,
                    DirectoryId::ROOT,
                    uncharged + record.weight(),
                ));
            }
            check_space(at.growth, None, Some(&record))?;
            self.store.set_uncharged(&place, Some(&record));
            (uncharged, room) = (uncharged + record.weight(), room - record.weight());
            done.created += 1;
            Ok(())
        });
        self.store.charge(parent, DirectoryId::ROOT, Usage::ZERO, uncharged);
        ending
    }
}
