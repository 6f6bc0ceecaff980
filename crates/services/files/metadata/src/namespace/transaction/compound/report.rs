//! A participant's first vote on a compound write, and the later votes that complete it.
//!
//! A replica holds several copies of each vote until the log has it, and nothing paces first votes. So a first
//! vote only claims the memory for what is large, and the log admits that claim or aborts the transaction.

use std::collections::BTreeSet;

use gridlog_machine::{MAX_LATER_VOTES, MAX_VOTE_BYTES, Moment, Transaction};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::room::Above;
use super::{Compound, Step};
use crate::api::{EndedLeases, MAX_CARRIED_BYTES, Op, partition_of};
use crate::namespace::reaper::FREED_AT_ONCE;
use crate::namespace::rename::Rename;
use crate::namespace::transaction::rename::{ENTRY_BYTES, is_paced};
use crate::namespace::transaction::votes::{End, Fact, STEP_FOOTPRINT_BYTES, Statement};
use crate::namespace::transaction::{extra_work, payload_of};
use crate::namespace::{Namespace, format_4};
use crate::path::Path;
use crate::store::{DirectoryId, Place};

/// The most encoded entries that the legs of one write carry in a first vote. That is about what the
/// two largest records take, which any rename may state there. A larger directory is split instead.
const CARRIED_BYTES: usize = 16 << 10;
/// Leaves room in a vote for the directories above the legs.
const MAX_LEG_BYTES: usize = MAX_VOTE_BYTES / 4 * 3;
/// So many participants can each state their legs in a later vote, and leave one for each home's grant. The
/// footprint of a wider transaction, which every participant counts, covers its records.
const MOST_DEFERRING: usize = MAX_LATER_VOTES - 2;
/// A recursive delete that must examine more entries for leases is a transaction, since only a vote is charged
/// for its work.
const MOST_EXAMINED_ALONE: usize = FREED_AT_ONCE as usize;
/// The [work](Fact::Work) of examining one of those.
const EXAMINED_ENTRY_WORK: usize = 16;

/// The legs of which a participant knows anything, by their numbers, each with an ordinary vote.
pub type Legs<'a> = Vec<(u8, &'a Bytes)>;

#[derive(Default, Serialize, Deserialize)]
pub struct Report<'a> {
    #[serde(borrow)]
    pub(super) legs: Legs<'a>,
    pub(super) above: Above,
    /// From the owner of a `mkdir` with parents: how many directories of its path exist.
    pub(super) existing_depth: Option<usize>,
    /// From the home partition: the log time at which the entry to undelete expires. For a revival it is
    /// from the row's partition, and says when the row is due.
    pub(super) expiry_ms: Option<u64>,
    /// From the home partition: a holder of the volume or its trash is needed, and takes no part.
    pub(super) lacks_holders: bool,
    /// Its legs do not fit in a vote, and are left out.
    pub(super) is_too_large: bool,
    /// It has waited for its locks, so later writes may have overtaken the command.
    pub(super) has_waited: bool,
}

/// What all the legs of one vote have in common.
struct Voter<'a> {
    at: Moment,
    transaction: &'a Transaction<'a>,
    /// How many more bytes of directories it may carry.
    carried_bytes: usize,
    growth_bytes: u64,
    owns_everything: bool,
}

impl<'a> Voter<'a> {
    fn new(at: Moment, transaction: &'a Transaction<'a>) -> Voter<'a> {
        let options = crate::api::decode_command(transaction.command).map(|(_, options)| options);
        let carried_bytes =
            options.map_or(0, |it| CARRIED_BYTES.min(it.most_carried_bytes as usize));
        Voter { at, transaction, carried_bytes, growth_bytes: 0, owns_everything: true }
    }

    fn defers(&self, compound: &Compound<'_>, leg_bytes: usize) -> bool {
        !format_4::governs(self.at)
            && self.transaction.participants.len() <= MOST_DEFERRING
            && leg_bytes > compound.steps.len() * STEP_FOOTPRINT_BYTES
            && is_paced(self.at, leg_bytes as u64)
    }
}

fn numbered(legs: &[Statement]) -> Legs<'_> {
    let all = (0..).zip(legs.iter().map(|leg| Bytes::new(leg.bytes())));
    all.filter(|(_, leg)| !leg.is_empty()).collect()
}

/// About the memory that a `mkdir` with parents adds, which can be a hundred times its command.
pub fn directories_bytes(path: Path<'_>, existing_depth: usize) -> u64 {
    ENTRY_BYTES * (path.depth() - existing_depth) as u64
}

impl Namespace {
    pub(in crate::namespace) fn state_compound(
        &mut self,
        at: Moment,
        compound: &Compound<'_>,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) {
        let mut voter = Voter::new(at, transaction);
        let mut report = Report { has_waited: at.commit != at.position, ..Report::default() };
        let mut legs = Vec::new();
        for step in &compound.steps {
            legs.extend(self.state_step(step, &mut voter));
            self.report_on_step(step, &compound.trash, &voter, &mut report);
        }
        if compound.steps.iter().any(|step| self.would_trash(&step.op)) {
            vote.say(Fact::WouldTrash);
        }
        self.state_trash_expiry(at, &compound.steps[0], vote);
        report.legs = numbered(&legs);
        if !transaction.participants.is_empty() {
            let leg_bytes: usize = report.legs.iter().map(|(_, leg)| leg.len()).sum();
            if leg_bytes > MAX_LEG_BYTES {
                return vote.say(Fact::Report(Report { is_too_large: true, ..Report::default() }));
            }
            voter.growth_bytes +=
                report.existing_depth.map_or(0, |it| directories_bytes(compound.steps[0].path, it));
            report.above = self.state_above(transaction.position, compound, voter.owns_everything);
            let legs = || report.legs.iter().map(|(_, leg)| &leg[..]);
            vote.say(Fact::Work(legs().map(extra_work).sum()));
            let large_bytes: u64 = legs().map(|leg| payload_of(leg).growth_bytes).sum();
            let own_bytes = transaction.command.len() / transaction.participants.len();
            let growth_bytes = voter.growth_bytes + large_bytes + own_bytes as u64;
            if voter.defers(compound, leg_bytes) {
                report.legs.clear();
                vote.say(Fact::DefersLegs);
                vote.say(Fact::Work(leg_bytes));
                vote.say(Fact::LargeEntry(growth_bytes.max(leg_bytes as u64)));
            } else if large_bytes > 0 || is_paced(at, growth_bytes) {
                vote.say(Fact::LargeEntry(growth_bytes));
            }
        }
        vote.say(Fact::Report(report));
    }

    /// The later vote that follows [`Fact::DefersLegs`]. The locks have kept the entries as they were.
    pub(super) fn deferred_legs(
        &mut self,
        at: Moment,
        compound: &Compound<'_>,
        transaction: &Transaction<'_>,
    ) -> Statement {
        let (mut voter, mut vote) = (Voter::new(at, transaction), Statement::default());
        let legs = compound.steps.iter().flat_map(|step| self.state_step(step, &mut voter));
        vote.say(Fact::Legs(numbered(&Vec::from_iter(legs))));
        vote
    }

    /// The later vote in which this home partition sends a split directory's routes to the other.
    pub(super) fn departing_routes(&self, compound: &Compound<'_>) -> Option<Statement> {
        let is_home = |path: Path<'_>| partition_of(path.as_str()) == self.partition;
        let mut moves = compound.steps[0].moves_before_commit().into_iter().flatten();
        self.payload_of_split_directory(&moves.find(|it| is_home(it.from) && !is_home(it.to))?)
    }

    fn state_trash_expiry(&self, at: Moment, step: &Step<'_>, vote: &mut Statement) {
        if !format_4::governs(at)
            && step.path.depth() == 1
            && matches!(step.op.general(), Op::Remove { .. })
            && let Some(expiry_ms) = self.last_expiry_ms(step.path.name())
        {
            vote.say(Fact::TrashExpiry(expiry_ms));
        }
    }

    /// States what the step would destroy here without having asked to.
    fn state_objections(&self, step: &Step<'_>, voter: &Voter<'_>, leg: &mut Statement) {
        match (step.op, step.op.ended_leases()) {
            (_, EndedLeases::All) => {}
            (Op::RemoveAll { .. } | Op::RemoveLeased { .. }, ended) => {
                let Ok(top) = self.store.resolve(step.path) else { return };
                let is_alone = voter.transaction.participants.is_empty();
                let most = if is_alone { MOST_EXAMINED_ALONE } else { usize::MAX };
                let (is_ended, expected, mut ends) =
                    (ended.matcher(), ended.expected(), Vec::new());
                let search = self.store.find_grant_below(top, most, |grant| {
                    ends.extend(expected.contains(&grant.token).then_some(grant.ends_ms));
                    grant.ends_ms >= voter.at.log_ms && !is_ended(grant.token)
                });
                if let Some(&until_ms) = ends.iter().min() {
                    leg.say(Fact::HasExpectedLeases { count: ends.len(), until_ms });
                }
                leg.say(Fact::Work(EXAMINED_ENTRY_WORK * search.examined));
                search.ends_ms.inspect(|&it| leg.say(Fact::LeasedUntil(it)));
                if !search.is_complete {
                    leg.say(Fact::UnreadLeases);
                }
            }
            (Op::CollectSet { collection: None, .. }, _) if self.owes_files(step.path.name()) => {
                leg.say(Fact::OwesFiles);
            }
            (Op::CollectSet { collection: Some(_), .. }, _) => {
                self.kept_floor(step.path.name()).inspect(|&it| leg.say(Fact::KeptFloor(it)));
            }
            _ => {}
        }
    }

    /// States one end of a leg. An entry's large details are left out unless the leg needs them.
    fn state_end<'a>(
        &self,
        (end, path): (End, Path<'a>),
        needs_details: bool,
        voter: &Voter<'_>,
        leg: &mut Statement,
    ) -> Option<Place<'a>> {
        // A directory that is not split travels as an export, which has its details.
        let is_exported = |place: &Place<'_>| {
            matches!(end, End::Source)
                && place.contents().is_some_and(|it| self.split(it).is_none())
        };
        let may_omit = |place: &Place<'a>| {
            !format_4::governs(voter.at) && (!needs_details || is_exported(place))
        };
        self.state_place((end, path), may_omit, voter.transaction, leg)
    }

    fn state_step(&mut self, step: &Step<'_>, voter: &mut Voter<'_>) -> [Statement; 2] {
        let (transaction, [first_move, second_move]) =
            (voter.transaction, step.moves_before_commit());
        let mut first = Statement::new(voter.at.growth);
        match (&first_move, step.op.general()) {
            (Some(rename), Op::Undelete { .. }) => {
                self.prepare_undelete(rename, voter);
                self.state_move(rename, voter, &mut first);
            }
            (Some(rename), _) => self.state_move(rename, voter, &mut first),
            (None, Op::Limit { .. }) => {
                self.state_directory(step.path, transaction, &mut first);
                voter.owns_everything &= self.locate(step.path).is_ok();
            }
            (None, op) => {
                let keeps_record = matches!(op.as_ordinary(), Op::Update { .. } | Op::Lease { .. });
                let place =
                    self.state_end((End::Target, step.path), keeps_record, voter, &mut first);
                voter.owns_everything &= place.is_some() || step.is_check();
                if !format_4::governs(voter.at) {
                    self.state_objections(step, voter, &mut first);
                }
            }
        }
        let is_exchange = matches!(step.op, Op::Exchange { .. });
        let mut second = Statement::default();
        if let Some(rename) =
            second_move.filter(|_| is_exchange || self.keeps_trash(step.to.as_str()))
        {
            second = Statement::new(voter.at.growth);
            self.state_move(&rename, voter, &mut second);
        }
        [first, second]
    }

    /// As an ordinary rename's first vote, but with the entries that move. There may be more legs than later votes.
    fn state_move(&self, rename: &Rename<'_>, voter: &mut Voter<'_>, leg: &mut Statement) {
        let travels = self.locate(rename.to).is_err();
        let from = self.state_end((End::Source, rename.from), travels, voter, leg);
        let to = self.state_end((End::Target, rename.to), false, voter, leg);
        voter.owns_everything &= from.is_some() && to.is_some();
        self.state_table_for_rename(voter.at, rename, voter.transaction, leg);
        self.state_side_effects(voter.at, rename, leg);
        let has_routes = partition_of(rename.from.as_str()) != partition_of(rename.to.as_str());
        if leg.claims_payload()
            && (!has_routes || format_4::governs(voter.at))
            && let Some(payload) = self.payload_of_split_directory(rename)
            && payload.bytes().len() <= MAX_CARRIED_BYTES as usize
        {
            voter.growth_bytes += payload_of(payload.bytes()).growth_bytes;
            leg.append(&payload);
        }
        // An empty directory is no larger than its record, which the vote has anyway.
        let is_full = from.iter().flat_map(|it| &it.occupant).any(|it| it.has_entries());
        let most_bytes = if is_full { voter.carried_bytes } else { CARRIED_BYTES };
        if let (Some(from), None) = (&from, &to)
            && let Some((exported, growth_bytes)) = self.export_small_directory(from, most_bytes)
        {
            voter.carried_bytes = voter.carried_bytes.saturating_sub(exported.len());
            voter.growth_bytes += growth_bytes;
            leg.say(Fact::Subtrees(&exported));
        }
    }

    /// Splits a directory in the trash that is too large to be carried. No client can name it to do so.
    fn prepare_undelete(&mut self, rename: &Rename<'_>, voter: &Voter<'_>) {
        let is_elsewhere =
            |owner| owner != self.partition && voter.transaction.participants.contains(&owner);
        if let Ok(place) = self.locate(rename.from)
            && place.contents().is_some_and(|contents| self.split(contents).is_none())
            && self.layout.owner(rename.to).is_some_and(is_elsewhere)
            && self.export_small_directory(&place, voter.carried_bytes).is_none()
        {
            self.split_hidden(rename.from, Default::default());
        }
    }

    fn report_on_step(
        &self,
        step: &Step<'_>,
        trash: &str,
        &Voter { at, transaction, .. }: &Voter<'_>,
        report: &mut Report,
    ) {
        match step.op {
            Op::Undelete { id, .. } => report.expiry_ms = self.expiry_of(trash, id),
            Op::Revive { .. } => report.expiry_ms = self.revivable_until_ms(at, step.op),
            Op::MakeAll { .. } if self.layout.owner(step.path) == Some(self.partition) => {
                let directories = step.path.names().scan(DirectoryId::ROOT, |parent, name| {
                    *parent = self.store.get(*parent, name)?.contents()?;
                    Some(())
                });
                report.existing_depth = Some(directories.count());
            }
            // Only the home partition knows the term, so even the widest trash can be made to expire.
            Op::TrashSet { keep_s: 1.., .. }
                if !format_4::governs(at) && self.hidden_record(trash).is_some() => {}
            _ if step.needs_whole_trash() => {
                let present =
                    BTreeSet::from_iter(transaction.participants.iter().chain([&self.partition]));
                let mut needed = self.holders_with_trash(step.path.name());
                if let Op::CollectSet { .. } = step.op.general() {
                    needed.extend(self.sources_of(step.path.name()));
                }
                report.lacks_holders = needed.iter().any(|holder| !present.contains(holder));
            }
            _ => {}
        }
    }
}
