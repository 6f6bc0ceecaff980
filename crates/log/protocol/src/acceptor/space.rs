//! What an acceptor still writes when its disk is short of space.
//!
//! Only trimming makes room, and a trim must itself be written. So a *full* disk takes only what
//! lets reads and trimming go on, and an *exhausted* one keeps the end of its reserve for promises,
//! trims and the no-ops of elections.

use crate::disk::RESERVE_BYTES;
use crate::timeouts::DISK_FULL_REPORT;
use crate::wire::message::{Message, ToReplica};
use crate::wire::vote::Vote;
use crate::{Context, LogFormat, Role, Slot, Time};

/// How much of its reserve an exhausted disk gives to recovered values and to copies.
const FINISHING_BYTES: usize = RESERVE_BYTES / 4 * 3;
/// Each write is padded to a page.
const PADDING_BYTES: usize = 4096;

#[derive(Default)]
pub(super) struct Space {
    pub is_full: bool,
    pub is_half_full: bool,
    next_warning: Time,
    /// How much of [`FINISHING_BYTES`] is spent, if the disk is exhausted.
    spent_bytes: Option<usize>,
    /// The trim point at which copies did not fit. They are not fetched again until it moves.
    copies_refused_at: Option<Slot>,
}

impl Space {
    pub fn on_exhausted(&mut self, is_exhausted: bool) {
        (self.spent_bytes, self.copies_refused_at) = (is_exhausted.then_some(0), None);
    }

    /// Keeps telling the replicas while the log is half full, so that a [lagging shard](crate::lagging_shard) slows down.
    pub fn warn_replicas(&mut self, trimmed: Slot, cx: &mut Context) {
        let period = DISK_FULL_REPORT.period(cx.patience() * 3);
        let is_seated = || cx.membership.grid.column_of(cx.me).is_some();
        if self.is_half_full
            && cx.membership.format >= LogFormat::V6
            && is_seated()
            && cx.every(&mut self.next_warning, period)
        {
            for replica in cx.membership.clone().with_role(Role::Replica) {
                cx.send(replica, Message::Replica(ToReplica::LogHalfFull { trimmed }));
            }
        }
    }

    /// Whether there is room for a vote that the disk lacks. A full disk refuses new commands and
    /// ticks. It takes the no-ops that fill holes, and changes of membership. It also takes a value
    /// from an earlier ballot: no other can fill its slot, and every read waits behind it.
    pub fn admits(&mut self, Vote { ballot, value, .. }: &Vote) -> bool {
        let is_recovered = value.stamp.ballot < *ballot;
        let is_filler = value.batches().is_empty() && value.stamp.clock.is_none();
        !self.is_full || is_filler || is_recovered && self.try_spend(value.size_bytes())
    }

    /// Whether there is room for these copies of other acceptors' votes.
    pub fn admits_copies<'a>(
        &mut self,
        votes: impl Iterator<Item = &'a Vote>,
        trimmed: Slot,
    ) -> bool {
        let sizes = votes.map(|vote| vote.value.size_bytes());
        let Some(bytes) = sizes.reduce(|sum, bytes| sum + bytes) else { return true };
        let fits = self.try_spend(bytes);
        self.copies_refused_at = (!fits).then_some(trimmed);
        fits
    }

    pub fn is_exhausted(&self) -> bool {
        self.spent_bytes.is_some()
    }

    pub fn has_refused_copies(&self, trimmed: Slot) -> bool {
        self.copies_refused_at == Some(trimmed)
    }

    fn try_spend(&mut self, bytes: usize) -> bool {
        let Some(spent_bytes) = &mut self.spent_bytes else { return true };
        let total_bytes = *spent_bytes + bytes + PADDING_BYTES;
        let fits = total_bytes <= FINISHING_BYTES;
        if fits {
            *spent_bytes = total_bytes;
        }
        fits
    }
}
