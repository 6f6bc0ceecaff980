//! How a transaction gets the room that it needs.
//!
//! 1. The target's owner reserves room under its limits and shares. If it does not yet know what
//!    will arrive, it reserves a little in advance, and is asked again only if that was too little.
//! 2. If it lacks escrow, it states its [`Shortfall`]s, with a wish for more for later writes.
//! 3. The home partition grants them. If it cannot, it [counts](super::counts) first, and then
//!    grants or refuses. A grant takes effect in both partitions at the commit point.

use gridlog_machine::{Actions, Moment, Position};
use serde::{Deserialize, Serialize};

use crate::api::{Error, Redirect};
use crate::layout::Ledger;
use crate::namespace::command::Refusal;
use crate::namespace::{Namespace, format_3};
use crate::store::{Directory, DirectoryId, EntryId, Usage};

/// A reservation in advance takes this fraction of the free room, within these bounds. Hundreds
/// may be outstanding in one directory, and must leave room for other writes.
const ADVANCE_DIVISOR: u64 = 256;
const LEAST_ADVANCE: Usage = Usage { names: 1, bytes: 0 };
const MOST_ADVANCE: Usage = Usage { names: 64, bytes: 1 << 40 };
/// A guess at how many directories such a reservation is in.
const USUAL_LEVELS: usize = 8;

/// A holder wishes for as much escrow as it uses, so one that grows steadily asks a logarithmic
/// number of times, and the granted total stays within about twice the usage. A small holder wishes
/// for this much, or for this many writes like the one that it lacks room for.
const LEAST_WISH: Usage = Usage { names: 4096, bytes: 1 << 30 };
const WRITES_WISHED_FOR: u64 = 1024;

/// If every holder had its wish granted at once, they would get at most this fraction of the room
/// that is left. So grants shrink to nothing as a quota fills.
const GRANT_DIVISOR: u64 = 4;

/// Amounts of room in some directories.
pub type Amounts = Vec<(EntryId, Usage)>;

/// What the target's owner says about room in the directories that a write makes grow.
#[derive(Debug, Serialize, Deserialize)]
pub enum Room {
    /// It has reserved this much in all of them.
    Reserved(Usage),
    /// It has reserved what the write needs, except for what these lack.
    Short(Vec<Shortfall>),
    Refused(Refusal),
    /// It has reserved nothing, since other transactions have an unsplit directory's room. It lacks escrow
    /// too, so the home partition may be able to refuse the write, which would otherwise have to try again.
    Blocked(Vec<Shortfall>),
}

/// What is asked of the home partition for one split directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shortfall {
    pub directory: EntryId,
    /// What the write cannot do without.
    pub lacking: Usage,
    /// Escrow for later writes.
    pub wish: Usage,
}

/// The share of the owner of a directory that has just been split.
pub fn first_share(limits: Usage, used: Usage) -> Usage {
    let room = limits.min(Usage::MOST) - used;
    (used + used.max(LEAST_WISH).min(room / GRANT_DIVISOR)).where_nonzero(room)
}

/// The holder's side.
impl Namespace {
    /// Reserves room for an entry of unknown size, from `parent` up to but not including `stop`.
    pub(in crate::namespace) fn reserve_in_advance(
        &mut self,
        transaction: Position,
        parent: DirectoryId,
        stop: DirectoryId,
    ) -> Usage {
        let mut amounts = Amounts::with_capacity(USUAL_LEVELS);
        let free = self.store.least_room(parent, stop, |directory| {
            amounts.push((directory.id(), Usage::ZERO));
            self.free_room_in(directory)
        });
        let amount = (free / ADVANCE_DIVISOR).max(LEAST_ADVANCE).min(MOST_ADVANCE).min(free);
        amounts.iter_mut().for_each(|(_, reserved)| *reserved = amount);
        self.pending.reserved.add(transaction, amounts);
        amount
    }

    /// Reserves exactly `need`, in place of whatever the transaction reserved in advance.
    ///
    /// A write that lacks escrow in one split directory reserves it in none, and asks for room in all.
    /// Under nested quotas, writes could otherwise each keep the room that the other waits for.
    pub(in crate::namespace) fn reserve(
        &mut self,
        at: Moment,
        parent: DirectoryId,
        stop: DirectoryId,
        need: Usage,
    ) -> Room {
        self.pending.reserved.release(at.position);
        let directories = || self.store.upwards(parent, stop);
        let is_split = |directory: &Directory| self.layout.of(directory).is_some();
        let is_short = match self.check_room(at, parent, stop, need) {
            Ok(()) => false,
            Err(Refusal::Redirect(Redirect::NeedsHome)) => true,
            Err(refusal) => return Room::Refused(refusal),
        };
        let lacking = |directory| match is_short && is_split(directory) {
            true if format_3::governs(at) => self.lacking(directory, need),
            true => need,
            false => Usage::ZERO,
        };
        let shortfall = |it| Shortfall { lacking: lacking(it), ..self.shortfall(it, need) };
        let short = directories().filter(|it| is_short && is_split(it));
        let shortfalls = Vec::from_iter(short.map(shortfall));
        if is_short && self.lack_of_room(parent, stop, need) == Redirect::Busy.into() {
            return Room::Blocked(shortfalls);
        }
        let amounts = directories().map(|it| (it.id(), need - lacking(it))).collect();
        self.pending.reserved.add(at.position, amounts);
        if !is_short {
            return Room::Reserved(need);
        }
        let wishes = shortfalls.iter().map(|it| (it.directory, it.wish)).collect();
        self.pending.wished.add(at.position, wishes);
        Room::Short(shortfalls)
    }

    /// The whole need for names, or for bytes, if it does not fit. Escrow that is too little is
    /// left unreserved, where the home partition can recall it.
    fn lacking(&self, directory: &Directory, need: Usage) -> Usage {
        need.where_nonzero(need - self.free_room_in(directory))
    }

    /// Wishes for more escrow if less than half of what is wanted is here or on its way. So of a
    /// burst of writes that all lack escrow, only the first wishes for more than it needs.
    pub(in crate::namespace) fn shortfall(&self, directory: &Directory, need: Usage) -> Shortfall {
        let bytes = need.bytes.saturating_mul(WRITES_WISHED_FOR);
        let wanted = directory.used.max(LEAST_WISH).max(Usage { names: 0, bytes }).min(Usage::MOST);
        let expected = self.free_room_in(directory) + self.pending.wished.total(directory.id());
        let wish = (wanted - expected).where_nonzero(wanted / 2 - expected);
        Shortfall { directory: directory.id(), lacking: self.lacking(directory, need), wish }
    }

    /// Adds a grant to this partition's shares.
    pub(in crate::namespace) fn receive_grant(&mut self, grant: &Amounts) {
        let directories = self.directories_of(grant.iter().map(|&(id, _)| id));
        for &(id, amount) in grant {
            let id = directories[&id];
            let (share, used) = (self.store.directory(id).limits(), self.store.directory(id).used);
            let share = share.max(used.where_nonzero(amount)) + amount;
            self.store.set_limits(id, share.min(Usage::MOST));
        }
    }

    /// Makes shares follow usage that moves between holders, so that it neither spends nor frees
    /// escrow. `lost` and `gained` apply to each directory from `id` up to but not including `stop`,
    /// all of which are split. A share of zero stays zero.
    pub(in crate::namespace) fn shift_shares(
        &mut self,
        mut id: DirectoryId,
        stop: DirectoryId,
        lost: Usage,
        gained: Usage,
    ) {
        while id != stop {
            let share = self.store.directory(id).limits();
            self.store
                .set_limits(id, (share + gained - lost).min(Usage::MOST).where_nonzero(share));
            id = self.store.ancestor(id, 1);
        }
    }
}

/// The home partition's side.
impl Namespace {
    /// Decides a request for room, or returns `None` to wait for a count.
    ///
    /// The granted total cannot justify an error, since it may include room that is not used. Only
    /// a count can, and only one that began after all participants had their locks. At its position
    /// the write was otherwise allowed, and would have gone over the limit.
    pub(in crate::namespace) fn grant(
        &mut self,
        at: Moment,
        transaction: Position,
        shortfalls: &[Shortfall],
        actions: &mut Actions,
    ) -> Option<Result<Amounts, Refusal>> {
        let count = self.counts.take_result(transaction);
        let count_of = |it: &Shortfall| count.filter(|count| count.directory == it.directory);
        let exceeds = |it: &Shortfall| {
            count_of(it)
                .is_some_and(|count| !it.lacking.fits(count.limits.min(Usage::MOST) - count.used))
        };
        if shortfalls.iter().any(exceeds) {
            return Some(Err(Error::QuotaExceeded.into()));
        }
        // Earlier writes have been given the room that the count found. They wait for nothing more,
        // so this one keeps its place in line, where a retry would go to the back.
        let is_being_granted = |it: &Shortfall| {
            let is_promised = self.pending.promised.total(it.directory) != Usage::ZERO;
            !format_3::governs(at) && (is_promised || count.is_some_and(|it| it.is_overtaken))
        };
        match shortfalls.iter().find(|it| !it.lacking.fits(self.ungranted(it.directory))) {
            Some(short) if count_of(short).is_some() && !is_being_granted(short) => {
                Some(Err(Redirect::Busy.into()))
            }
            Some(short) if count.is_some() && !format_3::governs(at) => {
                self.await_pause(at, transaction, short.directory, actions);
                None
            }
            Some(short) => {
                self.await_recall(at, transaction, short.directory, actions);
                None
            }
            None => {
                let grant: Amounts =
                    shortfalls.iter().map(|it| (it.directory, self.amount_for(it))).collect();
                self.pending.promised.add(transaction, grant.clone());
                Some(Ok(grant))
            }
        }
    }

    /// As [`grant`](Self::grant), for a write that is [blocked](Room::Blocked) and so can only be refused.
    pub(in crate::namespace) fn refuse(
        &mut self,
        at: Moment,
        shortfalls: &[Shortfall],
        actions: &mut Actions,
    ) -> Option<Refusal> {
        let grant = self.grant(at, at.position, shortfalls, actions)?;
        self.pending.promised.release(at.position);
        Some(grant.err().unwrap_or(Redirect::Busy.into()))
    }

    /// Wishes are not granted while escrow is being recalled, or a large write could starve.
    pub(in crate::namespace) fn amount_for(
        &self,
        &Shortfall { directory, lacking, wish }: &Shortfall,
    ) -> Usage {
        if self.counts.is_recalling(directory) {
            return lacking;
        }
        let holders = self.layout[directory].totals.holders().len() as u64;
        lacking + wish.min((self.ungranted(directory) - lacking) / (GRANT_DIVISOR * holders))
    }

    pub(in crate::namespace) fn ungranted(&self, directory: EntryId) -> Usage {
        let Ledger { limits, granted } = self.ledger(directory);
        limits.min(Usage::MOST) - granted - self.pending.promised.total(directory)
    }

    /// Adds a grant that has committed to the granted totals.
    pub(in crate::namespace) fn record_grant(&mut self, grant: &Amounts) {
        for &(directory, amount) in grant {
            let Ledger { limits, granted } = self.ledger(directory);
            self.layout.set_ledger(directory, Some(Ledger { limits, granted: granted + amount }));
            self.counts.add_grant(directory, amount);
        }
    }

    pub(super) fn ledger(&self, directory: EntryId) -> Ledger {
        self.layout[directory].row.ledger.expect("this is the directory's home")
    }
}
