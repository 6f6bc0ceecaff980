//! A participant's first vote on a compound write.

use std::collections::BTreeSet;

use gridlog_machine::{MAX_VOTE_BYTES, Moment, Transaction};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::room::Above;
use super::{Compound, Step};
use crate::api::{MAX_CARRIED_BYTES, Op};
use crate::namespace::Namespace;
use crate::namespace::rename::Rename;
use crate::namespace::transaction::rename::{ENTRY_BYTES, is_paced};
use crate::namespace::transaction::votes::{End, Fact, Statement, extra_work, payload_of};
use crate::path::Path;
use crate::store::DirectoryId;

/// The most encoded entries that the legs of one write carry in a first vote. That is about what the
/// two largest records take, which any rename may state there. A larger directory is split instead.
const CARRIED_BYTES: usize = 16 << 10;
/// Leaves room in a vote for the directories above the legs.
const MAX_LEG_BYTES: usize = MAX_VOTE_BYTES / 4 * 3;

#[derive(Default, Serialize, Deserialize)]
pub struct Report<'a> {
    /// The legs of which the participant knows anything, by their numbers, each with an ordinary vote.
    #[serde(borrow)]
    pub(super) legs: Vec<(u8, &'a Bytes)>,
    pub(super) above: Above,
    /// From the owner of a `mkdir` with parents: how many directories of its path exist.
    pub(super) existing_depth: Option<usize>,
    /// From the home partition: the log time at which the entry to undelete expires.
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
        let options = crate::api::decode_command(transaction.command).map(|(_, options)| options);
        let carried_bytes =
            options.map_or(0, |it| CARRIED_BYTES.min(it.most_carried_bytes as usize));
        let mut voter =
            Voter { at, transaction, carried_bytes, growth_bytes: 0, owns_everything: true };
        let mut report = Report { has_waited: at.commit != at.position, ..Report::default() };
        let mut legs = Vec::new();
        for step in &compound.steps {
            legs.extend(self.state_step(step, &mut voter));
            self.report_on_step(step, &compound.trash, transaction, &mut report);
        }
        if compound.steps.iter().any(|step| self.would_trash(&step.op)) {
            vote.say(Fact::WouldTrash);
        }
        let legs = (0..).zip(legs.iter().map(|leg| Bytes::new(leg.bytes())));
        report.legs = legs.filter(|(_, leg)| !leg.is_empty()).collect();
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
            if large_bytes > 0 || is_paced(at, growth_bytes) {
                vote.say(Fact::LargeEntry(growth_bytes));
            }
        }
        vote.say(Fact::Report(report));
    }

    fn state_step(&mut self, step: &Step<'_>, voter: &mut Voter<'_>) -> [Statement; 2] {
        let (transaction, [first_move, second_move]) = (voter.transaction, step.moves());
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
            (None, _) => {
                let place = self.state_path(End::Target, step.path, transaction, &mut first);
                voter.owns_everything &= place.is_some() || step.is_check();
            }
        }
        let is_exchange = matches!(step.op, Op::Exchange { .. });
        let mut second = Statement::default();
        if let Some(mut rename) =
            second_move.filter(|_| is_exchange || self.keeps_trash(step.to.as_str()))
        {
            // Nothing has been set aside yet.
            (rename.from, second) = (step.to, Statement::new(voter.at.growth));
            self.state_move(&rename, voter, &mut second);
        }
        [first, second]
    }

    /// As an ordinary rename's first vote, but with its payload. There may be more legs than later votes.
    fn state_move(&self, rename: &Rename<'_>, voter: &mut Voter<'_>, leg: &mut Statement) {
        let from = self.state_path(End::Source, rename.from, voter.transaction, leg);
        let to = self.state_path(End::Target, rename.to, voter.transaction, leg);
        voter.owns_everything &= from.is_some() && to.is_some();
        self.state_table_for_rename(voter.at, rename, voter.transaction, leg);
        self.state_leases(voter.at, rename, leg);
        if leg.claims_payload()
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
        transaction: &Transaction,
        report: &mut Report,
    ) {
        match step.op {
            Op::Undelete { id, .. } => report.expiry_ms = self.expiry_of(trash, id),
            Op::MakeAll { .. } if self.layout.owner(step.path) == Some(self.partition) => {
                let directories = step.path.names().scan(DirectoryId::ROOT, |parent, name| {
                    *parent = self.store.get(*parent, name)?.contents()?;
                    Some(())
                });
                report.existing_depth = Some(directories.count());
            }
            _ if step.needs_whole_trash() => {
                let present =
                    BTreeSet::from_iter(transaction.participants.iter().chain([&self.partition]));
                let mut needed = self.holders_with_trash(step.path.name());
                if let Op::CollectSet { .. } = step.op {
                    needed.extend(self.sources_of(step.path.name()));
                }
                report.lacks_holders = needed.iter().any(|holder| !present.contains(holder));
            }
            _ => {}
        }
    }
}
