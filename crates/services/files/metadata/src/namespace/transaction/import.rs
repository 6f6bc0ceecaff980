//! An atomic import, as a transaction of the home partition and the owners of its entries.
//!
//! It locks the whole volume in each of them. So none has room reserved there, and the home partition
//! grants none to anybody else.
//!
//! 1. Each owner votes with its [`Attempt`]: which of its own entries it would create.
//! 2. The home partition puts those in the entries' order, and adds up how much each split directory
//!    grows. It grants that room, and votes with its [`Verdict`]: where the import ends.
//! 3. At the commit point each owner creates its entries up to there.
//!
//! If a directory's room has all been granted, the home partition recalls the escrow and counts. An
//! import that has created something may stop on that count only if all the directory's holders take
//! part. Otherwise one of them could free room before the commit point, where the first entries appear,
//! and no order of the two would explain the answer.

use std::collections::BTreeMap;

use gridlog_machine::{Actions, Growth, Moment, PartitionId, Position, Transaction, Voting};
use serde::{Deserialize, Serialize};

use super::preconditions::require;
use super::rename::is_paced;
use super::votes::{Evidence, Fact, Statement};
use super::{Effect, Halt, Question};
use crate::api::{Answer, Error, Imported, MAX_SPLIT_DEPTH, Redirect, Reply};
use crate::namespace::Namespace;
use crate::namespace::import::{Import, OwnRun, Owners, Run, Trial};
use crate::namespace::quota::{Amounts, Measurement, Shortfall};
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Usage};

/// About the memory that a new entry takes beside its name and details, as the log reckons for a bulk command.
const ENTRY_BYTES: u64 = 64;

/// The entries stay encoded, since a tally does not need them.
pub struct AtomicImport<'a> {
    pub volume: Path<'a>,
    pub count: u32,
    pub items: &'a [u8],
}

/// An owner's [`Trial`], as its vote states it.
#[derive(Serialize, Deserialize)]
pub struct Attempt<'a> {
    /// A bit for each of the first `passed` entries that it owns, which is set if it creates that one.
    #[serde(with = "serde_bytes")]
    creates: &'a [u8],
    passed: u32,
    stopped: Option<Error>,
    /// From the owner of all the entries: escrow with which its next import needs no transaction.
    wishes: Amounts,
}

#[derive(Serialize, Deserialize)]
pub struct Verdict {
    reply: Reply,
    /// An owner, and how much of its wishes is granted.
    escrow: Option<(PartitionId, Amounts)>,
}

pub struct ImportEffect<'a> {
    import: &'a AtomicImport<'a>,
    /// How many entries are created or skipped.
    passed: u32,
    escrow: &'a Option<(PartitionId, Amounts)>,
}

/// The owners' attempts, as the home partition goes through them.
struct Merge<'a> {
    /// Each with how many of its entries have been dealt with.
    attempts: BTreeMap<PartitionId, (&'a Attempt<'a>, Growth, u32)>,
    done: Imported,
    /// How much the entries that are created add to each split directory, and to memory.
    growth: BTreeMap<EntryId, Usage>,
    growth_bytes: u64,
}

/// Why the home partition does not get to the end of the entries.
enum Obstacle {
    Error(Error),
    /// With the next entry, these directories need this much, which is more than it can grant.
    Room(Amounts),
}

impl<'a> AtomicImport<'a> {
    fn parse(&self) -> Result<Import<'a>, Error> {
        Import::parse(self.volume, self.count, self.items)
    }
}

impl Namespace {
    pub(super) fn state_import(&self, import: &AtomicImport<'_>, vote: &mut Statement) {
        let Ok(runs) = self.own_runs(import.volume, import.count, import.items) else { return };
        let trial = self.try_import(&runs);
        let Trial { ref creates, stopped, .. } = trial;
        if creates.is_empty() && stopped.is_none() {
            return;
        }
        let byte = |bits: &[bool]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit));
        let (passed, creates) =
            (creates.len() as u32, &Vec::from_iter(creates.chunks(8).map(byte)));
        let wishes = if passed == import.count { self.wishes_after(&trial) } else { Vec::new() };
        vote.say(Fact::Attempt(Attempt { creates, passed, stopped, wishes }));
    }

    /// There are no more of them than the transaction's [footprint](super::extra_footprint) allows for.
    fn wishes_after(&self, trial: &Trial<'_>) -> Amounts {
        let split = trial.growth.iter().filter(|&(&id, _)| self.layout.get(id).is_some());
        let wishes = split.filter_map(|(_, &(id, need))| {
            let directory = self.store.directory(id);
            Some((directory.id(), self.wish_for_imports(directory, need)?))
        });
        wishes.take(MAX_SPLIT_DEPTH).collect()
    }
}

pub fn judge<'a>(
    import: &'a AtomicImport<'a>,
    evidence: &'a Evidence<'a>,
) -> Result<(Effect<'a>, Reply), Halt> {
    let home = evidence.home(import.volume)?;
    let Verdict { reply, escrow } =
        evidence.verdict.as_ref().ok_or(Halt::Ask(home, Question::Verdict))?;
    let effect = match *reply {
        Reply::Ok(Answer::Imported(Imported { created: created @ 1.., skipped, .. })) => {
            Effect::Import(ImportEffect { import, passed: created.saturating_add(skipped), escrow })
        }
        _ => Effect::None,
    };
    Ok((effect, reply.clone()))
}

/// The home partition's side.
impl Namespace {
    pub(super) fn give_verdict(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        import: &AtomicImport<'_>,
        evidence: &Evidence<'_>,
        actions: &mut Actions,
    ) -> Voting {
        let mut vote = Statement::default();
        let verdict = match self.merge_attempts(at, transaction, import, evidence, actions) {
            Ok(None) => return Voting::Wait,
            Ok(Some(merge)) => {
                if is_paced(at, merge.growth_bytes) {
                    vote.say(Fact::Payload { growth_bytes: merge.growth_bytes, reader: None });
                }
                self.promise_room(transaction.position, merge)
            }
            Err(reply) => Verdict { reply, escrow: None },
        };
        vote.say(Fact::Verdict(verdict));
        vote.cast()
    }

    /// Finds where the import ends. Returns `None` to wait for a count, or else the reply to an import
    /// that does nothing.
    fn merge_attempts<'a>(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        import: &AtomicImport<'_>,
        evidence: &'a Evidence<'a>,
        actions: &mut Actions,
    ) -> Result<Option<Merge<'a>>, Reply> {
        let import = &import.parse().map_err(Reply::Err)?;
        self.resolve(import.volume)?;
        self.check_has_owners(import, transaction.participants)?;
        let attempts = evidence.attempts.iter();
        let mut merge = Merge {
            attempts: attempts.map(|(id, it)| (*id, (it, evidence.growth(*id), 0))).collect(),
            done: Imported::default(),
            growth: BTreeMap::new(),
            growth_bytes: 0,
        };
        let count = self.counts.take_result(transaction.position);
        match import.runs.iter().try_for_each(|run| self.merge_run(run, &mut merge)) {
            Ok(()) => {}
            Err(Obstacle::Error(error)) => merge.done.stopped = Some(error),
            Err(Obstacle::Room(needs)) => {
                let is_counted =
                    |it: &&(EntryId, _)| count.is_some_and(|count| count.directory == it.0);
                let Some((count, &(_, need))) = count.zip(needs.iter().find(is_counted)) else {
                    self.await_recall(at, transaction.position, needs[0].0, actions);
                    return Ok(None);
                };
                self.check_may_stop(import, transaction.participants, merge.done, count, need)?;
                merge.done.stopped = Some(Error::QuotaExceeded);
            }
        }
        Ok(Some(merge))
    }

    /// Checks that a count justifies `quota_exceeded` for the entry that brings the growth to `need`.
    fn check_may_stop(
        &self,
        import: &Import<'_>,
        participants: &[PartitionId],
        done: Imported,
        count: Measurement,
        need: Usage,
    ) -> Result<(), Reply> {
        if need.fits(count.limits.min(Usage::MOST) - count.used) {
            return Err(Reply::Redirect(Redirect::Busy));
        }
        let holders = || self.layout[count.directory].totals.holders();
        match done.created == 0 || holders().all(|it| participants.contains(&it)) {
            true => Ok(()),
            false => Err(self.ask_for_more(import, participants, holders(), None)),
        }
    }

    fn merge_run(&self, run: &Run<'_>, merge: &mut Merge<'_>) -> Result<(), Obstacle> {
        let owners = Owners::in_directory(&self.layout, run.directory);
        let split = self.layout.along(run.directory).filter(|it| it.row.ledger.is_some());
        let grown = |id| merge.growth.get(&id).copied().unwrap_or_default();
        let above = Vec::from_iter(split.map(|it| (it.row.id, grown(it.row.id))));
        let rooms = above.iter().map(|&(id, grown)| self.ungranted(id) - grown);
        let (room, mut added) = (rooms.fold(Usage::UNLIMITED, Usage::min), Usage::ZERO);
        let ending = run.entries.iter().try_for_each(|entry| {
            let Some(growth) =
                merge.next_of(owners.of(entry.name.as_bytes())).map_err(Obstacle::Error)?
            else {
                merge.done.skipped += 1;
                return Ok(());
            };
            let more = added + entry.weight();
            if !more.fits(room) {
                let needs = above.iter().map(|&(id, grown)| (id, grown + more));
                let short = needs.filter(|&(id, need)| !need.fits(self.ungranted(id)));
                return Err(Obstacle::Room(short.collect()));
            }
            if growth != Growth::Allowed {
                return Err(Obstacle::Error(Error::NoSpace));
            }
            added = more;
            merge.done.created += 1;
            merge.growth_bytes += ENTRY_BYTES + entry.bytes() as u64;
            Ok(())
        });
        merge.growth.extend(above.into_iter().map(|(id, grown)| (id, grown + added)));
        ending
    }

    /// Sets aside the room for the new entries and for a wish. No owner spends its escrow on them.
    fn promise_room(&mut self, transaction: Position, merge: Merge<'_>) -> Verdict {
        let Merge { attempts, done, mut growth, .. } = merge;
        let wisher = attempts.iter().find(|(_, (it, ..))| !it.wishes.is_empty());
        let escrow = wisher.filter(|_| done.created > 0).map(|(&owner, (attempt, ..))| {
            let granted = attempt.wishes.iter().filter_map(|&(directory, wish)| {
                let total = growth.get_mut(&directory)?;
                let lacking = *total;
                *total = self.amount_for(&Shortfall { directory, lacking, wish });
                Some((directory, *total - lacking))
            });
            (owner, granted.collect())
        });
        self.pending.promised.add(transaction, growth.into_iter().collect());
        Verdict { reply: Reply::Ok(Answer::Imported(done)), escrow }
    }
}

impl Merge<'_> {
    /// What `owner` does with its next entry. If it would create that, returns whether it has memory.
    fn next_of(&mut self, owner: Option<PartitionId>) -> Result<Option<Growth>, Error> {
        let (attempt, growth, next) =
            owner.and_then(|it| self.attempts.get_mut(&it)).ok_or(Error::Invalid)?;
        if *next == attempt.passed {
            return Err(attempt.stopped.unwrap_or(Error::Invalid));
        }
        let bits = attempt.creates.get(*next as usize / 8).ok_or(Error::Invalid)?;
        let creates = bits >> (*next % 8) & 1 == 1;
        *next += 1;
        Ok(creates.then_some(*growth))
    }
}

impl Namespace {
    pub(super) fn apply_import(
        &mut self,
        at: Moment,
        &ImportEffect { import, passed, escrow }: &ImportEffect<'_>,
        promised: Option<Amounts>,
    ) -> Result<(), Error> {
        if let Some(grant) = promised.filter(|it| it.iter().all(|&(id, _)| self.has_ledger(id))) {
            self.record_grant(&grant);
        }
        for run in self.own_runs(import.volume, passed.min(import.count), import.items)? {
            self.create_own(at, run)?;
        }
        if let Some((_, grant)) = escrow.as_ref().filter(|(owner, _)| *owner == self.partition)
            && grant.iter().all(|&(id, _)| self.layout.get(id).is_some())
        {
            self.receive_grant(grant);
        }
        Ok(())
    }

    /// Creates those of `entries` that this partition lacks. Its shares grow with its usage,
    /// since the home partition has granted all that room.
    fn create_own(
        &mut self,
        at: Moment,
        OwnRun { directory, entries }: OwnRun<'_>,
    ) -> Result<(), Error> {
        let Ok(parent) = self.resolve(directory) else { return Ok(()) };
        let is_free =
            |it: &Self, name| it.place(parent, name).ok().filter(|it| it.occupant.is_none());
        let volume = self.store.upwards(parent, DirectoryId::ROOT).last();
        let room = Usage::MOST - volume.map_or(Usage::ZERO, |it| it.used);
        let mut added = Usage::ZERO;
        let ending = entries.iter().try_for_each(|&(index, entry)| {
            let Some(place) = is_free(self, entry.name) else { return Ok(()) };
            require((added + entry.weight()).fits(room))?;
            let position = Position(at.position.0 + u64::from(index));
            let record = entry.record(Moment { position, ..at });
            self.store.set_uncharged(&place, Some(&record));
            added = added + entry.weight();
            Ok(())
        });
        if added != Usage::ZERO {
            self.store.charge(parent, DirectoryId::ROOT, Usage::ZERO, added);
            let unsplit = directory.depth() - self.layout.along(directory).count();
            let lowest_split = self.store.ancestor(parent, unsplit);
            self.shift_shares(lowest_split, DirectoryId::ROOT, Usage::ZERO, added);
        }
        ending
    }
}
