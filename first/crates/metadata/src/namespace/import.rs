//! Many new entries in one command.

use gridlog_protocol::{Moment, Position, codec};

use super::Namespace;
use super::entry::new_record;
use crate::api::{Answer, Error, Imported, Kind, MAX_NUMBER, Outcome};
use crate::path::Path;
use crate::store::{DirectoryId, Usage};
use crate::{ImportItem, NewEntry};

/// Consecutive entries for one directory, which share one walk down and one climb back.
struct Run<'a> {
    directory: Path<'a>,
    entries: Vec<NewEntry<'a>>,
}

impl Namespace {
    pub(super) fn import(&mut self, at: Moment, volume: Path, count: u32, items: &[u8]) -> Outcome {
        let runs = parse_runs(volume, items)?;
        let entries: usize = runs.iter().map(|run| run.entries.len()).sum();
        if entries != count as usize || count > at.width {
            return Err(Error::Invalid);
        }
        self.store.resolve(volume)?;
        let mut progress = Imported::default();
        let mut runs = runs.iter().filter(|run| !run.entries.is_empty());
        let stopped = runs.try_for_each(|run| self.import_run(at, run, &mut progress)).err();
        Ok(Answer::Imported(Imported { stopped, ..progress }))
    }

    fn import_run(&mut self, at: Moment, run: &Run, progress: &mut Imported) -> Result<(), Error> {
        let parent = self.store.resolve(run.directory)?;
        let room = self.store.room(parent, DirectoryId::ROOT);
        let mut added = Usage::ZERO;
        let finished = run.entries.iter().try_for_each(|&entry| {
            let place = self.store.place(parent, entry.name);
            if place.occupant.is_some() {
                progress.skipped += 1;
                return Ok(());
            }
            let position = Position(at.position.0 + u64::from(progress.created + progress.skipped));
            let record = new_record(Moment { position, ..at }, entry, room - added)?;
            added = added + self.store.set_uncharged(&place, Some(&record)).1;
            progress.created += 1;
            Ok(())
        });
        self.store.charge(parent, DirectoryId::ROOT, Usage::ZERO, added);
        finished
    }
}

/// Checks the whole command before any of it is done.
fn parse_runs<'a>(volume: Path<'a>, items: &'a [u8]) -> Result<Vec<Run<'a>>, Error> {
    if volume.depth() != 1 {
        return Err(Error::Invalid);
    }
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
            ImportItem::Entry(entry) if is_valid(run.directory, entry) => run.entries.push(entry),
            ImportItem::Entry(_) => return Err(Error::Invalid),
        }
    }
    runs.push(run);
    Ok(runs)
}

fn is_valid(directory: Path<'_>, entry: NewEntry<'_>) -> bool {
    let max_size = if entry.kind == Kind::File { MAX_NUMBER } else { 0 };
    directory.can_hold(entry.name) && entry.size <= max_size && entry.mtime_ms <= Some(MAX_NUMBER)
}
