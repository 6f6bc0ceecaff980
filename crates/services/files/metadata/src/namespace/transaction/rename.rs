//! A rename as a transaction.
//!
//! A file, or a small directory with everything in it, travels in the vote of the source's owner.
//! The target's owner votes at the same time, so it reserves some room without knowing the need.
//! That is nearly always enough, and the rename then takes one vote from each.
//!
//! The log must pace a rename that adds more than a few kilobytes, or moves a large file. Its entries then
//! travel as a [payload](gridlog_machine::Payload) once it is known that it would succeed. That takes one more
//! vote. The source's first has only a claim, which the log admits or not.
//!
//! A larger directory is split first. Then it is renamed where it is, [directory-wide].
//!
//! [directory-wide]: super::directory_wide

use gridlog_machine::{Actions, LogFormat, Moment, PartitionId, Position, Transaction};

use super::directory_wide::{self, SplitMove};
use super::votes::{End, Evidence, Fact, Statement, is_large_file, large_details_bytes};
use super::{Effect, Halt};
use crate::api::{Error, Kind, MAX_CARRIED_BYTES, Redirect, Reply};
use crate::change::Aftermath;
use crate::namespace::quota::Room;
use crate::namespace::rename::{Move, Rename};
use crate::namespace::{Namespace, format_4};
use crate::path::Path;
use crate::store::{DirectoryId, Names, Place, Record, Subtrees, Usage};

/// A rename may add this much memory without being paced, as any small write may.
const MAX_UNPACED_BYTES: u64 = 4 << 10;
/// About what an empty directory takes beside its encoding. A file takes less.
pub(super) const ENTRY_BYTES: u64 = 200;

/// Whether a transaction that adds this much must do so by a payload.
pub(super) fn is_paced(at: Moment, growth_bytes: u64) -> bool {
    growth_bytes > MAX_UNPACED_BYTES && at.format >= LogFormat::V3
}

pub struct RenameEffect<'a> {
    pub rename: &'a Rename<'a>,
    pub moved: Move,
    source_owner: PartitionId,
    pub target_owner: PartitionId,
    cargo: Cargo<'a>,
    /// See [`Move::renewed`].
    pub renewed: Option<Record>,
    /// The commit point, if it may take a lease to another volume.
    departure: Option<Position>,
}

impl RenameEffect<'_> {
    pub fn aftermath(&self, log_ms: u64) -> Aftermath {
        let old_id = self.moved.replaced.as_ref().map(|old| old.record.id);
        Aftermath::of(log_ms, old_id, self.renewed.as_ref().or(Some(&self.moved.source.record)))
    }
}

/// What passes from the source to the target.
enum Cargo<'a> {
    /// One partition owns both.
    Nothing,
    File,
    /// A directory with all that is in it, or a large file.
    Exported(&'a [u8]),
    SplitDirectory(SplitMove<'a>),
}

impl Namespace {
    /// Returns whether this partition owns both ends.
    pub(super) fn state_rename(
        &mut self,
        at: Moment,
        rename: &Rename<'_>,
        most_carried_bytes: usize,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) -> bool {
        let from = self.state_path_in_outline(End::Source, rename.from, transaction, vote);
        let to = self.state_path_in_outline(End::Target, rename.to, transaction, vote);
        self.state_table_for_rename(at, rename, transaction, vote);
        self.state_side_effects(at, rename, vote);
        match (&from, &to) {
            (Some(from), None) if is_large_file(from) => {
                vote.say(Fact::Claim { growth_bytes: large_details_bytes(from).unwrap_or(0) });
            }
            (Some(from), None) => match self.export_small_directory(from, most_carried_bytes) {
                Some((exported, growth_bytes)) if is_paced(at, growth_bytes) => {
                    vote.say(Fact::Work(exported.len()));
                    vote.say(Fact::Claim { growth_bytes });
                }
                Some((exported, _)) => vote.say(Fact::Subtrees(&exported)),
                None => {}
            },
            (None, Some(to)) => {
                let common = self.ancestor_at(rename.common_depth(), rename.to, to);
                let room = self.reserve_in_advance(transaction.position, to.parent, common);
                vote.say(Fact::Room(Room::Reserved(room)));
            }
            _ => {}
        }
        from.is_some() && to.is_some()
    }

    /// States what the rename would do here beside moving its entry.
    pub(super) fn state_side_effects(&self, at: Moment, rename: &Rename<'_>, vote: &mut Statement) {
        if self.may_send_lease(at, rename) {
            vote.say(Fact::SendsLease);
        }
        if self.keeps_replaced(at, rename) {
            vote.say(Fact::KeepsReplaced);
        }
    }

    /// An unsplit directory with all that is in it, and about how much memory that takes.
    pub(super) fn export_small_directory(
        &self,
        place: &Place,
        most_bytes: usize,
    ) -> Option<(Vec<u8>, u64)> {
        let contents = place.contents().filter(|&it| self.split(it).is_none())?;
        let names = Names::only(place.name);
        let exported = self.store.export_subtrees(place.parent, names, most_bytes, |_| false)?;
        let entries = self.store.directory(contents).used.names;
        let growth_bytes = exported.len() as u64 + ENTRY_BYTES * entries;
        Some((exported, growth_bytes))
    }

    /// The vote that delivers the payload. The locks have kept the source as it was.
    pub(super) fn payload(&self, rename: &Rename<'_>, evidence: &Evidence) -> Option<Statement> {
        if evidence.entry(End::Source).ok()?.is_split {
            return self.payload_of_split_directory(rename);
        }
        let (place, mut vote) = (self.locate(rename.from).ok()?, Statement::default());
        let (names, most_bytes) = (Names::only(place.name), MAX_CARRIED_BYTES as usize);
        let exported = self.store.export_subtrees(place.parent, names, most_bytes, |_| false)?;
        let reader = Some(evidence.entry(End::Target).ok()?.owner);
        vote.say(Fact::Payload { growth_bytes: 0, reader });
        vote.say(Fact::Subtrees(&exported));
        Some(vote)
    }
}

pub fn judge<'a>(
    at: Moment,
    rename: &'a Rename<'a>,
    evidence: &'a Evidence<'a>,
) -> Result<(Effect<'a>, Reply), Halt> {
    let (source, target) = (evidence.entry(End::Source)?, evidence.entry(End::Target)?);
    let version = source.found.as_ref().map_or(0, |found| found.record.version);
    // Leases are judged now, and not as of a vote, since a reader may have seen one end meanwhile.
    let Some(moved) = rename.check(at.log_ms, at.format, source.found, target.found)? else {
        return Ok((Effect::None, Reply::Ok(rename.answer(version))));
    };
    if evidence.sends_lease {
        evidence.home(rename.from)?;
    }
    let cargo = match moved.source.record.kind {
        _ if source.is_split => {
            Cargo::SplitDirectory(directory_wide::judge(at, rename, &moved, evidence)?)
        }
        _ if source.owner == target.owner => Cargo::Nothing,
        Kind::File | Kind::Symlink if moved.source.omitted_bytes == 0 => Cargo::File,
        _ => match evidence.or_payload(evidence.subtrees) {
            Some(subtrees) => Cargo::Exported(subtrees),
            None => return Err(Redirect::NeedsSplit.into()),
        },
    };
    if !source.is_split && rename.common_depth() < rename.to.depth() - 1 {
        evidence.check_room(rename.to, target.owner, moved.growth)?;
    }
    let travels = matches!(cargo, Cargo::File | Cargo::Exported(_));
    let is_arriving = travels || rename.crosses_volumes();
    let exchanged = evidence.exchanged.as_ref().filter(|_| !format_4::governs(at));
    let freed = moved.replaced.as_ref().filter(|_| !(is_arriving && evidence.keeps_replaced));
    let displaced = freed.or(exchanged);
    rename.check_space(evidence.growth(target.owner), &moved.source, displaced, is_arriving)?;
    evidence.check_payload()?;
    let (source_owner, target_owner) = (source.owner, target.owner);
    let renewed = moved.renewed(at);
    let answer = rename.answer(renewed.as_ref().map_or(version, |record| record.version));
    let departure = evidence.sends_lease.then_some(at.commit);
    let effect =
        RenameEffect { rename, moved, source_owner, target_owner, cargo, renewed, departure };
    Ok((Effect::Rename(effect.into()), Reply::Ok(answer)))
}

impl Namespace {
    pub(super) fn apply_rename(
        &mut self,
        effect: &RenameEffect<'_>,
        actions: &mut Actions,
    ) -> Result<(), Error> {
        let RenameEffect { rename, moved, source_owner, target_owner, cargo, renewed, .. } = effect;
        let (subtrees, rows) = match cargo {
            Cargo::SplitDirectory(it) => {
                (None, self.check_can_move_split(effect, it.ancestors, it.rows)?)
            }
            _ => (self.check_rename(effect)?, None),
        };
        if moved.replaced.as_ref().is_some_and(|replaced| replaced.record.is_directory()) {
            match self.layout.find(rename.to) {
                Some(split) => {
                    self.check_can_remove(split)?;
                    self.remove_split(split.row.id, actions);
                }
                None if self.partition == *target_owner => {
                    self.check_can_set(rename.to, None)?;
                    self.set_entry(rename.to, None);
                }
                None => {}
            }
        }
        match cargo {
            Cargo::SplitDirectory(split) => self.move_split_directory(effect, split, rows, actions),
            Cargo::Nothing if self.partition == *source_owner => {
                let (from, to) = (self.known_place(rename.from), self.known_place(rename.to));
                self.store.rename(&from, &to, self.common_ancestor(rename, &from, &to));
            }
            _ if self.partition == *source_owner => self.send_entry(effect),
            _ if self.partition == *target_owner => self.receive_entry(effect, subtrees),
            _ => {}
        }
        if let Some(renewed) = renewed.as_ref().filter(|_| self.partition == *target_owner) {
            let renewed = &self.with_omitted_details(renewed, moved, rename.to);
            self.check_can_set(rename.to, Some(renewed))?;
            self.set_entry(rename.to, Some(renewed));
        } else if let (Some(renewed), Cargo::SplitDirectory(_)) = (renewed, cargo) {
            self.note_move(rename.to, renewed.moved_at);
        }
        effect.departure.inspect(|&at| self.note_departure(rename, at));
        Ok(())
    }

    /// A record of the entry that moves. If the votes left its details out, this partition has them at `path`.
    pub(super) fn with_omitted_details(
        &self,
        record: &Record,
        moved: &Move,
        path: Path<'_>,
    ) -> Record {
        let place =
            (moved.source.omitted_bytes > 0).then(|| self.store.locate(path).ok()).flatten();
        let whole = place.as_ref().and_then(Place::record).unwrap_or(record);
        Record { details: whole.details.clone(), ..record.clone() }
    }

    /// As [`apply_rename`](Self::apply_rename), for one whose replaced file goes to no trash.
    pub(super) fn apply_plain_rename(
        &mut self,
        at: Moment,
        effect: &RenameEffect<'_>,
        actions: &mut Actions,
    ) -> Result<(), Error> {
        let (Move { source, replaced, .. }, to) = (&effect.moved, effect.rename.to);
        let place = replaced.as_ref().and_then(|_| self.locate(to).ok());
        self.apply_rename(effect, actions)?;
        self.collect(at, to, place.as_ref().and_then(Place::record), Some(&source.record));
        Ok(())
    }

    /// Checks the [preconditions](super::preconditions). Returns the directory that arrives here.
    fn check_rename<'a>(&self, effect: &RenameEffect<'a>) -> Result<Option<Subtrees<'a>>, Error> {
        let RenameEffect { rename, moved, source_owner, target_owner, cargo, .. } = effect;
        if source_owner != target_owner && [source_owner, target_owner].contains(&&self.partition) {
            self.check_can_shift_shares(rename)?;
        }
        if self.partition == *source_owner {
            self.check_can_send(effect)?;
        }
        if self.partition != *target_owner {
            return Ok(None);
        }
        let (subtrees, arriving) = match *cargo {
            Cargo::Exported(bytes) => {
                let parsed = Subtrees::parse(bytes).and_then(|it| it.renamed(rename.to.name()));
                let subtrees = parsed.filter(|it| it.split_children().is_empty());
                let subtrees = subtrees.ok_or(Error::Invalid)?;
                let weight = subtrees.weight();
                (Some(subtrees), weight)
            }
            Cargo::File => (None, moved.source.record.weight()),
            _ if rename.crosses_volumes() => (None, moved.weight),
            _ => (None, Usage::ZERO),
        };
        self.check_can_receive(effect, arriving).map(|()| subtrees)
    }

    /// The directories above both ends keep their usage, so there the share goes with the entry.
    /// In the others that the entry leaves, its room becomes escrow.
    fn send_entry(&mut self, RenameEffect { rename, moved, cargo, .. }: &RenameEffect<'_>) {
        let place = self.known_place(rename.from);
        let common = self.ancestor_at(rename.common_depth(), rename.from, &place);
        self.shift_shares(common, DirectoryId::ROOT, moved.weight, Usage::ZERO);
        match cargo {
            Cargo::File => self.store.set(&place, None),
            _ => _ = self.store.remove_subtrees(place.parent, Names::only(place.name), |_| false),
        }
    }

    fn receive_entry(
        &mut self,
        RenameEffect { rename, moved, .. }: &RenameEffect<'_>,
        subtrees: Option<Subtrees<'_>>,
    ) {
        let place = self.known_place(rename.to);
        let common = self.ancestor_at(rename.common_depth(), rename.to, &place);
        self.shift_shares(common, DirectoryId::ROOT, Usage::ZERO, moved.weight);
        if let Some(subtrees) = subtrees {
            if place.occupant.is_some() {
                self.store.set(&place, None);
            }
            self.store.insert_subtrees(self.known_directory(rename.to.parent()), &subtrees);
        } else {
            self.store.set(&place, Some(&moved.source.record));
        }
    }
}
