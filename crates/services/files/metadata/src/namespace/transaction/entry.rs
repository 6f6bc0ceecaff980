//! A write to one entry, as a transaction. There are four reasons for one:
//!
//! - The entry is a volume's, which the catalogue must copy.
//! - The write is anchored at a home partition that does not own the entry.
//! - The owner lacks escrow, which the home partition must grant.
//! - It deletes a split directory, and only all its holders can show that it is empty.

use gridlog_machine::{Actions, Moment, PartitionId, Transaction};

use super::votes::{End, Evidence, Fact, Owned, Statement};
use super::{Effect, Halt, Request};
use crate::api::{Error, Imported, Op, ROOT_PARTITION, Redirect, Reply};
use crate::namespace::Namespace;
use crate::namespace::collection::overwrites;
use crate::namespace::entry::{answer, check_is_held, check_space, growth, next_record};
use crate::namespace::import::{FirstEntry, import_reply};
use crate::path::Path;
use crate::store::{DirectoryId, Record};

pub struct EntryEffect<'a> {
    path: Path<'a>,
    owner: PartitionId,
    pub old_id: Option<u64>,
    /// `None` deletes the entry.
    pub record: Option<Record>,
}

impl Namespace {
    /// Returns whether this partition owns the entry.
    pub(super) fn state_entry(
        &self,
        request: &Request<'_>,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) -> bool {
        let path = request.target();
        if let (Request::Import(_), Some(volume)) = (request, path.volume())
            && self.place(DirectoryId::ROOT, volume).is_ok_and(|place| place.occupant.is_none())
        {
            vote.say(Fact::NoVolume);
        }
        let keeps_record = matches!(request, Request::Entry(op, _) if !matches!(op.general(), Op::Make { .. } | Op::Remove { .. }));
        let state = if keeps_record { Self::state_path } else { Self::state_path_in_outline };
        state(self, End::Target, path, transaction, vote).is_some()
    }
}

pub fn judge<'a>(
    at: Moment,
    op: Op<'_>,
    path: Path<'a>,
    evidence: &Evidence<'_>,
) -> Result<(Effect<'a>, Reply), Halt> {
    if let Some(lease) = op.held_lease() {
        check_is_held(lease, evidence.entry(End::Target).map(|owned| owned.found))?;
    }
    let is_volume = path.depth() == 1;
    if is_volume && op.is_copied_to_catalogue() && !evidence.includes(ROOT_PARTITION) {
        return Err(Redirect::Misrouted.into());
    }
    let target = evidence.entry(End::Target)?;
    if is_volume && matches!(op.general(), Op::Remove { .. }) {
        // Its tree is judged below.
        evidence.target_volume().check_may_delete(at, op, Ok(false))?;
    }
    let record = next_record(at, op, is_volume, target.found.as_ref())?;
    let reply = Reply::Ok(answer(op, record.as_ref()));
    Ok((check_limits(path, target, record, evidence)?, reply))
}

/// An import that is not atomic, and is sent as a transaction, carries out only its first entry. That gets
/// the owner escrow for the others, and stops at exactly the right one if a quota is full.
pub fn judge_import<'a>(
    at: Moment,
    first: &'a FirstEntry<'_>,
    evidence: &Evidence<'_>,
) -> Result<(Effect<'a>, Reply), Halt> {
    if evidence.has_no_volume {
        return Err(Error::NotFound.into());
    }
    let none = Imported::default();
    let attempt = || match evidence.entry(End::Target)? {
        Owned { found: Some(_), .. } => Ok((Effect::None, Imported { skipped: 1, ..none })),
        free => check_limits(first.path(), free, Some(first.entry.record(at)), evidence)
            .map(|effect| (effect, Imported { created: 1, ..none })),
    };
    match attempt() {
        Ok((effect, done)) if first.is_last => Ok((effect, import_reply(done, Ok(())))),
        Ok((effect, done)) => Ok((effect, Reply::PartlyImported(done, None))),
        Err(Halt::Refused(why)) => Ok((Effect::None, import_reply(none, Err(why)))),
        Err(question) => Err(question),
    }
}

/// Checks the quotas, and then the memory, that a new record for the entry needs.
fn check_limits<'a>(
    path: Path<'a>,
    Owned { owner, found, .. }: Owned,
    record: Option<Record>,
    evidence: &Evidence<'_>,
) -> Result<Effect<'a>, Halt> {
    let (old, new) = (found.as_ref().map(|found| &found.record), record.as_ref());
    if path.depth() > 1 {
        evidence.check_room(path, owner, growth(old, new))?;
    } else if old.is_none() {
        check_space(evidence.growth(ROOT_PARTITION), old, new)?;
    }
    check_space(evidence.growth(owner), old, new)?;
    if evidence.keeps_overwrites && overwrites(old, new) {
        check_space(evidence.growth(owner), None, new)?;
    }
    Ok(Effect::Entry(EntryEffect { path, owner, old_id: old.map(|old| old.id), record }))
}

impl Namespace {
    pub(super) fn apply_entry(
        &mut self,
        at: Moment,
        effect: &EntryEffect<'_>,
        actions: &mut Actions,
    ) -> Result<(), Error> {
        let &EntryEffect { path, owner, ref record, .. } = effect;
        let is_catalogue = self.partition == ROOT_PARTITION && path.depth() == 1;
        match self.layout.find(path) {
            Some(split) if record.is_none() => {
                self.check_can_remove(split)?;
                self.remove_split(split.row.id, actions);
            }
            _ if self.partition == owner || is_catalogue => {
                self.check_can_set(path, record.as_ref())?;
                // After an uneven restore, the catalogue may still list an earlier volume of that name.
                let old_id = || self.known_place(path).record().map(|old| old.id);
                if is_catalogue
                    && record.as_ref().zip(old_id()).is_some_and(|(it, old)| it.id != old)
                {
                    self.set_entry(path, None);
                }
                let place = self.known_place(path);
                self.store.set(&place, record.as_ref());
                self.collect(at, path, place.record(), record.as_ref());
            }
            _ => {}
        }
        Ok(())
    }
}
