//! The quotas of a compound write, which judge its net effect on each directory.
//!
//! A partition that carries it out alone spends its own escrow, as for any write. In a transaction
//! nobody does. Usage may shift between many holders at once, so each keeps just the escrow that it had,
//! and the home partition grants the net growth of each split directory.
//!
//! Nobody knows that growth before all have voted. So the home is asked afterwards, and so is each owner
//! of an unsplit directory that has limits and would grow.

use std::collections::BTreeSet;

use foldhash::HashMap;
use gridlog_machine::{Actions, MAX_LATER_VOTES, Moment, Position, Transaction, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Compound;
use super::judge::Plan;
use crate::api::{Error, Redirect};
use crate::namespace::Namespace;
use crate::namespace::command::Refusal;
use crate::namespace::quota::{Amounts, Shortfall};
use crate::namespace::transaction::votes::{Evidence, Fact};
use crate::namespace::transaction::{Halt, Question};
use crate::path::Path;
use crate::store::{Directory, DirectoryId, EntryId, Usage};

const USUAL_DIRECTORIES: usize = 24;
const USUAL_PATHS: usize = 8;

/// Every directory above a path that a compound write changes. All participants number them alike, and
/// a parent comes before its children.
#[derive(Default)]
pub struct NetGrowth<'a> {
    directories: Vec<Tally<'a>>,
    last_volume: Option<usize>,
    /// The paths that have been added, each with the number of its parent. A step adds its own several
    /// times, and they are recognized by their addresses.
    paths: SmallVec<[(Path<'a>, Option<usize>); USUAL_PATHS]>,
    /// How many times something has been added to the tree.
    pub gains: usize,
}

struct Tally<'a> {
    parent: Option<usize>,
    /// Children form a list, which is quicker than a map since it has at most two for each step.
    last_child: Option<usize>,
    earlier_sibling: Option<usize>,
    path: Path<'a>,
    gained: Usage,
    lost: Usage,
}

/// What a participant's first vote says about the directories of a [`NetGrowth`], by their numbers.
#[derive(Default, Serialize, Deserialize)]
pub struct Above {
    split: Vec<usize>,
    /// The unsplit ones that it owns, and that have limits. A volume always has.
    limited: Vec<usize>,
    /// From the owner of everything: escrow with which its next such write needs no transaction.
    pub wishes: Amounts,
}

impl<'a> NetGrowth<'a> {
    pub fn above(compound: &'a Compound<'a>) -> NetGrowth<'a> {
        let directories = Vec::with_capacity(USUAL_DIRECTORIES);
        let mut growth = NetGrowth { directories, ..NetGrowth::default() };
        for step in compound.steps.iter().filter(|step| !step.is_check()) {
            for path in [step.path, step.to, Path::of_stored(&step.hidden)] {
                growth.parent_of(path);
            }
        }
        growth
    }

    pub fn gain(&mut self, path: Path<'a>, amount: Usage) {
        self.gains += usize::from(amount != Usage::ZERO);
        self.add(path, amount, Usage::ZERO);
    }

    pub fn gain_in_trash(&mut self, path: Path<'a>, amount: Usage) {
        self.add(path, amount, Usage::ZERO);
    }

    pub fn lose(&mut self, path: Path<'a>, amount: Usage) {
        self.add(path, Usage::ZERO, amount);
    }

    fn add(&mut self, path: Path<'a>, gained: Usage, lost: Usage) {
        let mut above = self.parent_of(path);
        while let Some(tally) = above.map(|number| &mut self.directories[number]) {
            (tally.gained, tally.lost) = (tally.gained + gained, tally.lost + lost);
            above = tally.parent;
        }
    }

    /// The number of the directory that `path` is in, unless that is the root. Adds the new ones above `path`.
    fn parent_of(&mut self, path: Path<'a>) -> Option<usize> {
        let is_same = |other: Path<'_>| std::ptr::eq(other.as_str(), path.as_str());
        if let Some(&(_, parent)) = self.paths.iter().find(|(other, _)| is_same(*other)) {
            return parent;
        }
        let (mut parent, mut end) = (None, 0);
        for name in path.parent().names() {
            end += 1 + name.len();
            parent = Some(self.number_of(parent, Path::of_stored(&path.as_str()[..end]), name));
        }
        self.paths.push((path, parent));
        parent
    }

    /// Adds the directory if it is new. `name` is the last of its path.
    fn number_of(&mut self, parent: Option<usize>, path: Path<'a>, name: &str) -> usize {
        let (all, name_start) = (&mut self.directories, path.as_str().len() - name.len());
        let earlier_sibling = parent.map_or(self.last_volume, |it| all[it].last_child);
        let mut siblings = std::iter::successors(earlier_sibling, |&it| all[it].earlier_sibling);
        if let Some(known) = siblings.find(|&it| all[it].path.as_str()[name_start..] == *name) {
            return known;
        }
        let (number, (last_child, gained, lost)) = (all.len(), Default::default());
        all.push(Tally { parent, last_child, earlier_sibling, path, gained, lost });
        *parent.map_or(&mut self.last_volume, |it| &mut all[it].last_child) = Some(number);
        number
    }

    fn of(&self, number: usize) -> Usage {
        self.directories.get(number).map_or(Usage::ZERO, |it| it.gained - it.lost)
    }
}

impl Plan<'_> {
    /// Checks that all who must agree to the growth have done so. Returns the wishes that were granted.
    pub(super) fn check_room(
        &self,
        transaction: &Transaction,
        evidence: &Evidence,
    ) -> Result<Amounts, Halt> {
        let (mut needed, grows) =
            (BTreeSet::new(), |&it: &usize| self.growth.of(it) != Usage::ZERO);
        let mut split = BTreeSet::new();
        for (voter, report) in &evidence.reports {
            needed.extend(report.above.limited.iter().any(grows).then_some(*voter));
            split.extend(report.above.split.iter().copied().filter(grows));
        }
        for number in split {
            needed.insert(evidence.home(self.growth.directories[number].path)?);
        }
        let later = transaction.votes.get(transaction.participants.len()..).unwrap_or_default();
        // The votes that complete the legs come before those about room.
        let (for_legs, later) =
            later.split_at(later.len().min(evidence.later_legs.len() + evidence.payloads.len()));
        // Once the limited directories are split, the home partition speaks for them all.
        if for_legs.len() + needed.len() > MAX_LATER_VOTES {
            return Err(Redirect::NeedsSplit.into());
        }
        let mut granted = Amounts::new();
        for participant in needed {
            let vote = later.iter().find(|vote| vote.voter == participant);
            match codec::decode(&vote.ok_or(Halt::Ask(participant, Question::NetGrowth))?.bytes) {
                Ok(Fact::Grant(room)) => granted.extend(room?),
                _ => return Err(Error::Invalid.into()),
            }
        }
        Ok(granted)
    }
}

impl Namespace {
    /// Those of the directories that this partition has, with their numbers.
    fn own_directories(&self, growth: &NetGrowth<'_>) -> impl Iterator<Item = (usize, &Directory)> {
        let mut found: Vec<Option<DirectoryId>> = vec![None; growth.directories.len()];
        // Climbing from a hint touches only what the write will. Walking down waits for a page at each level.
        for &(path, parent) in &growth.paths {
            let is_new = |&number: &usize| found[number].is_none();
            let mut next =
                parent.filter(is_new).and_then(|it| Some((it, self.store.hinted_parent(path)?)));
            while let Some((number, id)) = next.filter(|&(number, _)| found[number].is_none()) {
                found[number] = Some(id);
                next = growth.directories[number].parent.zip(Some(self.store.ancestor(id, 1)));
            }
        }
        for (number, Tally { parent, path, .. }) in growth.directories.iter().enumerate() {
            let parent = parent.map_or(Some(DirectoryId::ROOT), |number| found[number]);
            let walk = || self.store.get(parent?, path.name())?.contents();
            found[number] = found[number].or_else(walk);
        }
        found
            .into_iter()
            .enumerate()
            .filter_map(|(number, id)| Some((number, self.store.directory(id?))))
    }

    /// Notes a wish in each unsplit directory too. That makes a `quota_set` there wait for the outcome.
    pub(super) fn state_above(
        &mut self,
        transaction: Position,
        compound: &Compound,
        may_wish: bool,
    ) -> Above {
        let (growth, mut above, mut wished) =
            (NetGrowth::above(compound), Above::default(), Vec::new());
        if self.partition == crate::api::ROOT_PARTITION {
            return above;
        }
        for (number, directory) in self.own_directories(&growth) {
            if let Some(split) = self.layout.of(directory) {
                above.split.push(number);
                let wish = self.shortfall(directory, Usage::ZERO).wish;
                if may_wish && wish != Usage::ZERO && split.totals.is_held_by(self.partition) {
                    above.wishes.push((directory.id(), wish));
                }
            } else {
                let is_volume = growth.directories[number].parent.is_none();
                above.limited.extend(
                    (is_volume || directory.limits() != Usage::UNLIMITED).then_some(number),
                );
                wished.push((directory.id(), Usage { names: 1, bytes: 0 }));
            }
        }
        wished.extend(&above.wishes);
        self.pending.wished.add(transaction, wished);
        above
    }

    /// Checks that the growth fits this partition's limits and escrow.
    pub(super) fn check_own_room(&self, growth: &NetGrowth<'_>) -> Result<(), Refusal> {
        let mut refusal = None;
        for (number, directory) in self.own_directories(growth) {
            match growth.of(number) {
                need if need.fits(self.free_room_in(directory)) => {}
                _ if self.layout.of(directory).is_some() => {
                    refusal = refusal.or(Some(Redirect::NeedsHome))
                }
                need if need.fits(directory.room()) => refusal = Some(Redirect::Busy),
                _ => return Err(Error::QuotaExceeded.into()),
            }
        }
        refusal.map_or(Ok(()), |redirect| Err(redirect.into()))
    }

    /// Reserves the growth of this partition's unsplit directories, and grants that of the split ones
    /// whose home it is. Returns the wishes that it grants, or `None` to wait for a count.
    pub(super) fn make_room(
        &mut self,
        at: Moment,
        transaction: Position,
        Plan { growth, wishes, .. }: &Plan<'_>,
        actions: &mut Actions,
    ) -> Option<Result<Amounts, Refusal>> {
        self.pending.reserved.release(transaction);
        match self.check_own_room(growth) {
            Ok(()) | Err(Refusal::Redirect(Redirect::NeedsHome)) => {}
            Err(refusal) => return Some(Err(refusal)),
        }
        let wishes = HashMap::from_iter(wishes.iter().flat_map(|(_, it)| it.iter().copied()));
        let (mut reserved, mut shortfalls) = (Amounts::new(), Vec::new());
        for (number, directory) in self.own_directories(growth) {
            let (id, lacking) = (directory.id(), growth.of(number));
            if self.layout.of(directory).is_none() {
                reserved.push((id, lacking));
            } else if lacking != Usage::ZERO && self.has_ledger(id) {
                let wish = wishes.get(&id).copied().unwrap_or_default();
                shortfalls.push(Shortfall { directory: id, lacking, wish });
            }
        }
        self.pending.reserved.add(transaction, reserved);
        let granted = self.grant(at, transaction, &shortfalls, actions)?;
        Some(granted.map(|granted| {
            let extra =
                granted.iter().zip(&shortfalls).map(|(&(id, all), it)| (id, all - it.lacking));
            extra.filter(|&(_, amount)| amount != Usage::ZERO).collect()
        }))
    }

    /// This partition's share and usage in each split directory that the write concerns.
    pub(super) fn escrow_in(&self, growth: &NetGrowth<'_>) -> Vec<(EntryId, Usage, Usage)> {
        let split = self.own_directories(growth).filter(|(_, it)| self.layout.of(it).is_some());
        split.map(|(_, it)| (it.id(), it.limits(), it.used)).collect()
    }

    /// Leaves this partition with the escrow that it had, wherever it is still a holder.
    pub(super) fn restore_escrow(&mut self, before: &[(EntryId, Usage, Usage)]) {
        let directories = self.directories_of(before.iter().map(|&(id, ..)| id));
        for &(id, share, used) in before {
            if self.layout.get(id).is_some_and(|split| split.totals.is_held_by(self.partition)) {
                let new = self.store.directory(directories[&id]).used + (share - used);
                self.store.set_limits(directories[&id], new.min(Usage::MOST).where_nonzero(share));
            }
        }
    }
}
