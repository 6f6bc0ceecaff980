//! Works out what an import would do in one partition, and changes nothing.
//!
//! A directory that an import makes is not split, so all that goes into it has the same owner. What
//! becomes of an entry therefore depends only on the earlier entries of its own partition, but for the
//! quotas of split directories.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use gridlog_machine::{Participants, PartitionId};

use super::{Import, OwnRun, Owners};
use crate::api::{Error, Kind, Redirect, Reply, partition_of};
use crate::namespace::Namespace;
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Usage};

/// What would become of the entries that this partition owns, if memory and the quotas of split
/// directories were no obstacle.
#[derive(Default)]
pub struct Trial<'a> {
    /// For each of them in order, whether it is created or skipped.
    pub creates: Vec<bool>,
    /// Why the next of them fails.
    pub stopped: Option<Error>,
    /// How much each directory of the store would grow.
    pub growth: BTreeMap<EntryId, (DirectoryId, Usage)>,
    /// The entries that it would create, each with its index in `creates` if it is a directory.
    made: HashMap<(Parent, &'a str), Option<usize>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Parent {
    Stored(EntryId),
    Made(usize),
}

impl Namespace {
    /// The redirect for an atomic import that this partition cannot finish alone.
    pub(in crate::namespace) fn redirect_import(&self, import: &Import<'_>) -> Option<Reply> {
        self.layout.find(import.volume)?;
        let runs = self.own_runs(import.volume, import.count, import.items).ok()?;
        let trial = self.try_import(&runs);
        // The import ends here if this partition owns every entry up to the one at which it stops.
        let passed = trial.creates.len();
        let next = runs.iter().flat_map(|run| &run.entries).nth(passed);
        if next.map_or(import.count, |&(index, _)| index) as usize != passed {
            let is_home = self.partition == partition_of(import.volume.as_str());
            let alone = [self.partition];
            let wider = is_home.then(|| self.check_has_owners(import, &alone).err()).flatten();
            return Some(wider.unwrap_or(Reply::Redirect(Redirect::Misrouted)));
        }
        let fits =
            |&(id, growth): &(_, Usage)| growth.fits(self.free_room_in(self.store.directory(id)));
        (!trial.growth.values().all(fits)).then_some(Reply::Redirect(Redirect::NeedsHome))
    }

    /// Checks, at the home partition, that the owner of every entry takes part.
    pub(in crate::namespace) fn check_has_owners(
        &self,
        import: &Import<'_>,
        participants: &[PartitionId],
    ) -> Result<(), Reply> {
        let (mut known, mut missing) = (participants.to_vec(), Vec::new());
        known.sort_unstable();
        let owners = import.runs.iter().flat_map(|run| {
            let owners = Owners::in_directory(&self.layout, run.directory);
            run.entries.iter().map(move |entry| owners.of(entry.name.as_bytes()))
        });
        let mut misrouted = None;
        for (index, owner) in (0..).zip(owners) {
            if let Some((owner, Err(place))) = owner.map(|it| (it, known.binary_search(&it))) {
                known.insert(place, owner);
                missing.push(owner);
                misrouted.get_or_insert(index);
            }
        }
        match misrouted {
            None => Ok(()),
            Some(_) => Err(self.ask_for_more(import, participants, missing, misrouted)),
        }
    }

    /// Those that took part stay on the list while they hold any of the volume. So the list only grows
    /// from one attempt to the next, however ranges move between its holders.
    pub(in crate::namespace) fn ask_for_more(
        &self,
        import: &Import<'_>,
        former: &[PartitionId],
        more: impl IntoIterator<Item = PartitionId>,
        misrouted: Option<u32>,
    ) -> Reply {
        let volume = self.layout.find(import.volume);
        let holds = |id: &PartitionId| volume.is_some_and(|it| it.totals.is_held_by(*id));
        let all = [self.partition].into_iter().chain(former.iter().copied().filter(holds));
        Reply::NeedsParticipants {
            participants: Participants::distinct(all.chain(more)),
            misrouted,
        }
    }

    /// The caller must have the volume's lock, so that no room in it is reserved.
    pub(in crate::namespace) fn try_import<'a>(&self, runs: &[OwnRun<'a>]) -> Trial<'a> {
        let mut trial = Trial::default();
        trial.stopped = runs.iter().try_for_each(|run| self.try_run(run, &mut trial)).err();
        trial
    }

    fn try_run<'a>(&self, run: &OwnRun<'a>, trial: &mut Trial<'a>) -> Result<(), Error> {
        let (parent, stored) = self.resolve_in_trial(run.directory, trial)?;
        let grown = |id| trial.growth.get(&id).map_or(Usage::ZERO, |&(_, growth)| growth);
        let above = self.store.upwards(stored, DirectoryId::ROOT);
        let unsplit = above.filter(|it| self.layout.of(it).is_none());
        let room = unsplit.map(|it| it.room() - grown(it.id())).fold(Usage::UNLIMITED, Usage::min);
        let mut added = Usage::ZERO;
        let ending = run.entries.iter().try_for_each(|(_, entry)| {
            let is_stored =
                matches!(parent, Parent::Stored(_)) && self.store.get(stored, entry.name).is_some();
            match trial.made.entry((parent, entry.name)) {
                Entry::Vacant(free) if !is_stored => {
                    if !(added + entry.weight()).fits(room) {
                        return Err(Error::QuotaExceeded);
                    }
                    added = added + entry.weight();
                    free.insert((entry.kind == Kind::Directory).then_some(trial.creates.len()));
                    trial.creates.push(true);
                }
                _ => trial.creates.push(false),
            }
            Ok(())
        });
        let mut id = stored;
        while id != DirectoryId::ROOT {
            let directory = self.store.directory(id);
            let (_, growth) = trial.growth.entry(directory.id()).or_insert((id, Usage::ZERO));
            (*growth, id) = (*growth + added, self.store.ancestor(id, 1));
        }
        ending
    }

    /// The directory at `path`, and the last directory on that path that is in the store already.
    fn resolve_in_trial<'a>(
        &self,
        path: Path<'a>,
        trial: &Trial<'a>,
    ) -> Result<(Parent, DirectoryId), Error> {
        let top = (Parent::Stored(EntryId::ROOT), DirectoryId::ROOT);
        path.names().try_fold(top, |(parent, stored), name| {
            if let Parent::Stored(_) = parent
                && let Some(entry) = self.store.get(stored, name)
            {
                let contents = entry.contents().ok_or(Error::NotADirectory)?;
                return Ok((Parent::Stored(self.store.directory(contents).id()), contents));
            }
            let made = trial.made.get(&(parent, name)).ok_or(Error::NotFound)?;
            Ok((Parent::Made(made.ok_or(Error::NotADirectory)?), stored))
        })
    }
}
