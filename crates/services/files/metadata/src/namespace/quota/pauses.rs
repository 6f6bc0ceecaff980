//! Short pauses of the writes that free room under a full quota.
//!
//! A write may be refused only by a [count](super::counts) that finds its quota full. But room that one
//! holder frees takes several trips through the log to reach a write that waits in another, and more is
//! freed meanwhile. So under steady deletes no count would find the quota full, and the surplus
//! writes would be neither granted nor refused.
//!
//! Once a write has lost the room that a count found, the next count therefore also pauses the writes
//! that may free room in that directory. The waiting writes then use up what is left, and a further count
//! refuses the rest. The first count that does not ask for a pause ends it.
//!
//! No answer depends on a pause: it only delays writes. Each waits as a transaction that has not voted.

use gridlog_machine::checked::CheckedMap;
use gridlog_machine::{Actions, Moment, Position};
use serde::{Deserialize, Serialize};

use crate::api::Op;
use crate::namespace::command::Command;
use crate::namespace::{Namespace, format_4};
use crate::path::Path;
use crate::store::EntryId;

/// A pause delays no new write after this much log time, in case a dead shard keeps the counts from ending it.
const LONGEST_PAUSE_MS: u64 = 1000;

/// One partition's paused directories. The home partition knows them too, so that it can end the pauses.
///
/// Invariant: the directory of each waiting transaction is in `ends_ms`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pauses {
    ends_ms: CheckedMap<EntryId, u64>,
    waiting: CheckedMap<Position, EntryId>,
}

impl Pauses {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.ends_ms.is_empty()
    }

    pub(super) fn are_intact(&self) -> bool {
        self.ends_ms.is_intact() && self.waiting.is_intact()
    }

    pub(super) fn directories(&self) -> impl Iterator<Item = EntryId> {
        self.ends_ms.keys().copied()
    }

    pub(super) fn begin(&mut self, directory: EntryId, now_ms: u64) {
        self.ends_ms.insert(directory, now_ms + LONGEST_PAUSE_MS);
    }

    pub(super) fn end(&mut self, directory: EntryId, actions: &mut Actions) {
        if self.ends_ms.remove(&directory).is_some() {
            let woken = self.waiting.iter().filter(|&(_, &it)| it == directory);
            woken.for_each(|(&transaction, _)| actions.wake(transaction));
            self.waiting.retain(|_, it| *it != directory);
        }
    }

    pub fn release(&mut self, transaction: Position) {
        self.waiting.remove(&transaction);
    }
}

impl Namespace {
    /// Whether a write for this partition alone must be sent again as a transaction, which can wait.
    #[inline]
    pub(in crate::namespace) fn is_paused(&self, at: Moment, command: &[u8]) -> bool {
        !self.counts.pauses.is_empty() && self.paused_directory(at, command).is_some()
    }

    /// Whether a transaction must put off its first vote. If so, it will be woken.
    pub(in crate::namespace) fn waits_for_pause(&mut self, at: Moment, command: &[u8]) -> bool {
        if !self.counts.pauses.is_empty()
            && let Some(directory) = self.paused_directory(at, command)
        {
            self.counts.pauses.waiting.insert(at.position, directory);
            return true;
        }
        false
    }

    /// Ends the pauses of directories that have left this partition, which no count would reach now.
    pub(in crate::namespace) fn end_stray_pauses(&mut self, actions: &mut Actions) {
        if self.counts.pauses.is_empty() {
            return;
        }
        let is_counted_here = |&id: &EntryId| {
            let split = self.layout.get(id);
            split.is_some_and(|it| it.row.ledger.is_some() || it.totals.is_held_by(self.partition))
        };
        let stray =
            Vec::from_iter(self.counts.pauses.directories().filter(|id| !is_counted_here(id)));
        stray.into_iter().for_each(|id| self.counts.pauses.end(id, actions));
    }

    /// A paused directory in which the command may free room.
    #[cold]
    fn paused_directory(&self, at: Moment, command: &[u8]) -> Option<EntryId> {
        let is_paused =
            |id: &EntryId| self.counts.pauses.ends_ms.get(id).is_some_and(|&end| at.log_ms < end);
        let steps = Command::parse(command).ok()?.op.steps();
        let steps = steps.take_while(|step| format_4::check_is_known(at.format, step).is_ok());
        steps.flat_map(|step| self.shrinking_paths(step)).flatten().find_map(
            |(path, unchanged_depth)| {
                let above = self.layout.along(path.parent());
                above.skip(unchanged_depth).map(|split| split.row.id).find(is_paused)
            },
        )
    }

    /// The paths above which a step may free room, each with how many of its top directories keep their usage.
    fn shrinking_paths<'a>(&self, step: Op<'a>) -> [Option<(Path<'a>, usize)>; 2] {
        let path = Command::path_of(&step).ok();
        let to = step.destination().and_then(|to| Path::parse(to).ok());
        let common_depth =
            path.zip(to).map_or(0, |(from, to)| from.parent().shared_depth(to.parent()));
        let size_here = || Some(self.locate(path?).ok()?.record()?.size);
        match step.general() {
            Op::Remove { .. } | Op::RemoveAll { .. } => [path.zip(Some(0)), None],
            Op::Update { fields, .. } if fields.size.is_some() && fields.size < size_here() => {
                [path.zip(Some(0)), None]
            }
            Op::Move { replace, .. } => {
                [path.zip(Some(common_depth)), to.zip(replace.then_some(0))]
            }
            Op::Exchange { .. } => [path, to].map(|end| end.zip(Some(common_depth))),
            _ => [None; 2],
        }
    }
}
