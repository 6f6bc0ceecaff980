//! Counts, which find the exact usage of split directories.
//!
//! The home partition logs a message to the directories' holders. All get it at one position, and
//! each reports its usage and its claim as of there. So the sums are exact for that position,
//! though no write ever pauses. A count may also *recall* the holders' escrow.
//!
//! Counts run on demand. A `quota_get`, or a write for which there seems to be no room, waits for
//! the first count that is positioned after it began to wait. All who wait share one round of
//! messages, and rounds are spaced by how many reports they cost.
//!
//! Messages may come late or twice. That is harmless, because every delivery of a count is a true
//! count at its own position, and a report names the position that it is for.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::checked::{Checked, CheckedMap};
use gridlog_machine::{
    Actions, MAX_PARTICIPANTS, Moment, PartitionId, Position, Voting, alteration, codec,
};
use serde::{Deserialize, Serialize};

use super::{Pauses, quota_answer};
use crate::api::{Redirect, Reply};
use crate::layout::Ledger;
use crate::namespace::command::reply;
use crate::namespace::{Namespace, format_3};
use crate::path::Path;
use crate::store::{EntryId, Usage};

/// After a round, the next waits a millisecond for each so many holders that this one asked.
const REPORTS_PER_MS: usize = 8;
/// The most directories in one round, which keeps a report well within one message.
const MAX_ROUND_DIRECTORIES: usize = 4096;
/// Waiters take room in the lock queue, which those of a count that cannot end would soon fill. So
/// once there are this many, a `quota_get` is refused if its directory's count is stalled.
const MANY_WAITERS: usize = 4096;

#[derive(Serialize, Deserialize)]
enum CountMessage {
    /// From the home partition to the holders of these directories.
    Count(BTreeMap<EntryId, Purpose>),
    /// From a holder to the home partition, about the count that it got at `position`.
    Report { position: Position, parts: Vec<Part> },
    /// From the home partition to itself. A state machine has no timers, so this is how it waits.
    Tick { sent_ms: u64 },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Purpose {
    Measure,
    /// Also take back all escrow that is not reserved.
    Recall,
    /// Also [pause](super::pauses) the writes that free room.
    Pause,
}

/// One holder's part of a directory.
#[derive(Serialize, Deserialize)]
struct Part {
    directory: EntryId,
    used: Usage,
    claim: Usage,
}

/// A split directory's true usage and limits, as of a count's position.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Measurement {
    pub directory: EntryId,
    pub used: Usage,
    pub limits: Usage,
    /// Whether a grant has committed since. A snapshot has this in [`Count::Overtaken`], and a result
    /// is used within the record that gives it.
    #[serde(skip)]
    pub is_overtaken: bool,
}

/// The home partition's counts, and the transactions that wait for them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counts {
    /// At most one for each directory. One that waits for a dead holder delays no other.
    running: CheckedMap<EntryId, Count>,
    waiters: CheckedMap<Position, Waiter>,
    /// The results for transactions that have been woken.
    results: CheckedMap<Position, Checked<Measurement>>,
    next_round_ms: Checked<u64>,
    is_ticking: Checked<bool>,
    /// Format 3 had none, so a checkpoint has them in a place of their own.
    #[serde(skip)]
    pub pauses: Pauses,
}

#[derive(Clone, Serialize, Deserialize)]
enum Count {
    Sent(Purpose),
    Delivered(Sums),
    /// It has been delivered, and a grant has committed since.
    Overtaken(Sums),
}

/// What the reports so far add up to.
#[derive(Clone, Serialize, Deserialize)]
struct Sums {
    position: Position,
    purpose: Purpose,
    /// The holders that have yet to report, in order.
    awaited: Vec<PartitionId>,
    measured: Measurement,
    /// The claims that were reported, and the grants that have committed since `position`.
    granted: Usage,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Waiter {
    directory: EntryId,
    purpose: Purpose,
    since: Position,
}

impl Counts {
    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
            && self.waiters.is_empty()
            && self.results.is_empty()
            && self.pauses.is_empty()
    }

    pub fn are_intact(&self) -> bool {
        let Counts { running, waiters, results, next_round_ms, is_ticking, pauses } = self;
        running.is_intact()
            && waiters.is_intact()
            && results.is_intact()
            && next_round_ms.is_intact()
            && is_ticking.is_intact()
            && pauses.are_intact()
    }

    #[cfg(test)]
    pub fn spoil(&mut self) {
        *self.next_round_ms.spoil() ^= 4;
    }

    /// Ends a transaction's wait, and returns the result if it has come.
    pub fn take_result(&mut self, transaction: Position) -> Option<Measurement> {
        self.waiters.remove(&transaction);
        self.results.remove(&transaction).map(|result| *result.checked())
    }

    pub(super) fn is_recalling(&self, directory: EntryId) -> bool {
        self.running.get(&directory).is_some_and(|count| match count {
            Count::Sent(purpose)
            | Count::Delivered(Sums { purpose, .. })
            | Count::Overtaken(Sums { purpose, .. }) => *purpose >= Purpose::Recall,
        })
    }

    /// A grant that commits after a count's position is in none of its reports.
    pub(super) fn add_grant(&mut self, directory: EntryId, amount: Usage) {
        if let Some(mut count) = self.running.get_mut(&directory)
            && let Count::Delivered(sums) | Count::Overtaken(sums) = &*count
        {
            *count = Count::Overtaken(Sums { granted: sums.granted + amount, ..sums.clone() });
        }
    }

    /// Whether many wait, and the directory's count has been running for as long as any of them.
    fn is_stalled(&self, directory: EntryId) -> bool {
        let oldest = self.waiters.values().next().filter(|_| self.waiters.len() >= MANY_WAITERS);
        match (oldest, self.running.get(&directory)) {
            (Some(oldest), Some(Count::Delivered(sums) | Count::Overtaken(sums))) => {
                oldest.directory == directory || sums.position < oldest.since
            }
            _ => false,
        }
    }

    /// The directories that somebody waits for or that are `paused`, and that are not being counted.
    fn wanted(&self, paused: impl Iterator<Item = EntryId>) -> BTreeMap<EntryId, Purpose> {
        let uncounted = paused.filter(|id| !self.running.contains_key(id));
        let mut wanted = BTreeMap::from_iter(uncounted.map(|id| (id, Purpose::Measure)));
        for waiter in self.waiters.values().filter(|it| !self.running.contains_key(&it.directory)) {
            let purpose = wanted.entry(waiter.directory).or_insert(waiter.purpose);
            *purpose = waiter.purpose.max(*purpose);
        }
        wanted
    }
}

/// Waiting for a count.
impl Namespace {
    /// The vote on a `quota_get` that was sent to this partition as a transaction.
    pub(in crate::namespace) fn vote_on_quota_get(
        &mut self,
        at: Moment,
        transaction: Position,
        path: Path<'_>,
        actions: &mut Actions,
    ) -> Voting {
        let answer = match self.counts.take_result(transaction) {
            Some(count) => Ok(quota_answer(count.limits, count.used)),
            None => self.quota(path),
        };
        let reply = reply(answer);
        if reply == Reply::Redirect(Redirect::NeedsHome)
            && let Some(split) = self.layout.find(path).filter(|split| split.row.ledger.is_some())
        {
            if self.counts.is_stalled(split.row.id) {
                return Voting::Answer(codec::encode(&Reply::Redirect(Redirect::TableFull)));
            }
            self.wait(at, transaction, split.row.id, Purpose::Measure, actions);
            return Voting::Wait;
        }
        Voting::Answer(codec::encode(&reply))
    }

    pub(in crate::namespace) fn await_recall(
        &mut self,
        at: Moment,
        transaction: Position,
        directory: EntryId,
        actions: &mut Actions,
    ) {
        self.wait(at, transaction, directory, Purpose::Recall, actions);
    }

    /// As [`await_recall`](Self::await_recall), for a write that has lost the room which a count found.
    pub(super) fn await_pause(
        &mut self,
        at: Moment,
        transaction: Position,
        directory: EntryId,
        actions: &mut Actions,
    ) {
        self.wait(at, transaction, directory, Purpose::Pause, actions);
    }

    /// Runs `vote`. If that was the last of the votes which a count has woken, the next round starts.
    /// So its message follows their grants in the log, and finds the room used.
    pub(in crate::namespace) fn before_next_round(
        &mut self,
        at: Moment,
        actions: &mut Actions,
        vote: impl FnOnce(&mut Namespace, &mut Actions) -> Voting,
    ) -> Voting {
        let was_woken = self.counts.results.contains_key(&at.position) && !format_3::governs(at);
        let voting = vote(self, actions);
        if was_woken {
            self.counts.results.remove(&at.position);
            self.start_round(at, actions);
        }
        voting
    }

    fn wait(
        &mut self,
        at: Moment,
        transaction: Position,
        directory: EntryId,
        purpose: Purpose,
        actions: &mut Actions,
    ) {
        self.counts.waiters.insert(transaction, Waiter { directory, purpose, since: at.commit });
        if !self.counts.running.contains_key(&directory) {
            self.start_round(at, actions);
        }
    }

    /// Drops the counts of a directory and of those below it, which is about to be renamed, merged
    /// or deleted. Their waiters wake to look at their paths again.
    pub(in crate::namespace) fn forget_counts(&mut self, top: EntryId, actions: &mut Actions) {
        let waited_for = self.counts.waiters.values().map(|waiter| waiter.directory);
        let mut affected = BTreeSet::from([top]);
        for id in self.layout.with_ancestors(self.counts.running.keys().copied().chain(waited_for))
        {
            if affected.contains(&self.layout[id].row.parent) {
                affected.insert(id);
            }
        }
        let is_affected = |id| affected.contains(&id);
        self.counts.running.retain(|&directory, _| !is_affected(directory));
        self.counts.waiters.retain(|&transaction, waiter| {
            let is_woken = is_affected(waiter.directory);
            if is_woken {
                actions.wake(transaction);
            }
            !is_woken
        });
    }
}

/// The exchange of messages.
impl Namespace {
    pub(in crate::namespace) fn on_count_message(
        &mut self,
        at: Moment,
        from: PartitionId,
        to: &[PartitionId],
        message: &[u8],
        actions: &mut Actions,
    ) {
        let Ok(message) = codec::decode(message) else { return };
        match message {
            CountMessage::Count(directories) => {
                for (&directory, &purpose) in &directories {
                    match purpose {
                        Purpose::Pause => self.counts.pauses.begin(directory, at.log_ms),
                        _ => self.counts.pauses.end(directory, actions),
                    }
                }
                self.end_stray_pauses(actions);
                self.report(at, from, &directories, actions);
                if from == self.partition {
                    self.await_reports(at, to, &directories);
                    self.start_round(at, actions);
                }
            }
            CountMessage::Report { position, parts } => {
                let finished: BTreeMap<_, _> =
                    parts.iter().filter_map(|part| self.add_part(from, position, part)).collect();
                if !finished.is_empty() {
                    self.finish(&finished, actions);
                    self.start_round(at, actions);
                }
            }
            CountMessage::Tick { sent_ms } => {
                // A tick counts as at least a millisecond, so a wait takes a bounded number of them.
                let lag_ms = u64::from(at.log_ms == sent_ms);
                self.counts.next_round_ms.set(self.counts.next_round_ms.saturating_sub(lag_ms));
                self.counts.is_ticking.set(false);
                self.start_round(at, actions);
            }
        }
    }

    /// Starts the counts that are wanted, or if it is too soon, arranges to be called again.
    fn start_round(&mut self, at: Moment, actions: &mut Actions) {
        let is_too_soon = at.log_ms < *self.counts.next_round_ms;
        let awaits_votes = !self.counts.results.is_empty() && !format_3::governs(at);
        if awaits_votes || is_too_soon && *self.counts.is_ticking {
            return;
        }
        let (directories, holders) = self.next_round();
        if directories.is_empty() {
            return;
        }
        if is_too_soon {
            self.counts.is_ticking.set(true);
            return actions.send(&[], codec::encode(&CountMessage::Tick { sent_ms: at.log_ms }));
        }
        for (&directory, &purpose) in &directories {
            self.counts.running.insert(directory, Count::Sent(purpose));
        }
        self.counts.next_round_ms.set(at.log_ms + holders.len().div_ceil(REPORTS_PER_MS) as u64);
        actions.send(&Vec::from_iter(holders), codec::encode(&CountMessage::Count(directories)));
    }

    /// As many of the wanted directories as one message can count, and their holders.
    fn next_round(&self) -> (BTreeMap<EntryId, Purpose>, BTreeSet<PartitionId>) {
        let (mut directories, mut holders) = (BTreeMap::new(), BTreeSet::new());
        let paused = self.counts.pauses.directories().filter(|&id| self.has_ledger(id));
        for (directory, purpose) in
            self.counts.wanted(paused).into_iter().take(MAX_ROUND_DIRECTORIES)
        {
            let more = self.layout[directory].totals.holders();
            if holders.len() + more.len() < MAX_PARTICIPANTS {
                holders.extend(more);
                directories.insert(directory, purpose);
            }
        }
        (directories, holders)
    }

    /// Reports on those of the directories that this partition holds a part of.
    fn report(
        &mut self,
        at: Moment,
        home: PartitionId,
        directories: &BTreeMap<EntryId, Purpose>,
        actions: &mut Actions,
    ) {
        let (mut parts, places) = (Vec::new(), self.directories_of(directories.keys().copied()));
        for (&directory, &purpose) in directories {
            if !self.layout.get(directory).is_some_and(|it| it.totals.is_held_by(self.partition)) {
                continue;
            }
            let id = places[&directory];
            let (mut share, used) =
                (self.store.directory(id).limits(), self.store.directory(id).used);
            if purpose >= Purpose::Recall {
                share = share.min(used + self.pending.reserved.total(directory));
                self.store.set_limits(id, share);
            }
            parts.push(Part { directory, used, claim: share.max(used) });
        }
        if !parts.is_empty() {
            actions
                .send(&[home], codec::encode(&CountMessage::Report { position: at.commit, parts }));
        }
    }

    /// Notes the position of a count that this partition sent. If a range has meanwhile moved to a
    /// partition that the count does not reach, the directory is left for the next round.
    fn await_reports(
        &mut self,
        at: Moment,
        recipients: &[PartitionId],
        directories: &BTreeMap<EntryId, Purpose>,
    ) {
        let recipients = BTreeSet::from_iter(recipients);
        for (&directory, &purpose) in directories {
            if !matches!(self.counts.running.get(&directory), Some(Count::Sent(_))) {
                continue;
            }
            self.counts.running.remove(&directory);
            let awaited: Vec<_> = self.layout[directory].totals.holders().collect();
            if awaited.iter().all(|holder| recipients.contains(holder)) {
                let limits = self.ledger(directory).limits;
                let measured =
                    Measurement { directory, used: Usage::ZERO, limits, is_overtaken: false };
                let (position, granted) = (at.commit, Usage::ZERO);
                let sums = Sums { position, purpose, awaited, measured, granted };
                self.counts.running.insert(directory, Count::Delivered(sums));
            }
        }
    }

    /// Adds a holder's part to its count, and returns the count if that completes it.
    fn add_part(
        &mut self,
        holder: PartitionId,
        position: Position,
        part: &Part,
    ) -> Option<(EntryId, Sums)> {
        let mut count = self.counts.running.get_mut(&part.directory)?;
        let is_overtaken = matches!(*count, Count::Overtaken(_));
        let (Count::Delivered(sums) | Count::Overtaken(sums)) = &mut *count else {
            return None;
        };
        let index =
            sums.awaited.binary_search(&holder).ok().filter(|_| sums.position == position)?;
        sums.awaited.remove(index);
        sums.measured.is_overtaken = is_overtaken;
        sums.measured.used = sums.measured.used + part.used;
        sums.granted = sums.granted + part.claim;
        let finished = sums.awaited.is_empty().then(|| sums.clone())?;
        drop(count);
        self.counts.running.remove(&part.directory);
        Some((part.directory, finished))
    }

    /// Tightens the granted totals, and wakes the transactions that these counts serve.
    fn finish(&mut self, finished: &BTreeMap<EntryId, Sums>, actions: &mut Actions) {
        for (&directory, sums) in finished {
            let Ledger { limits, granted } = self.ledger(directory);
            let granted = granted.min(sums.granted);
            self.layout.set_ledger(directory, Some(Ledger { limits, granted }));
        }
        let Counts { running, waiters, results, .. } = &mut self.counts;
        // A mismatch outlasts the removal of the count that had it.
        if !running.is_intact() || !waiters.is_intact() {
            alteration::report("a count does not match its checksum");
        }
        waiters.retain(|&transaction, waiter| {
            let serves = |it: &&Sums| it.position > waiter.since && it.purpose >= waiter.purpose;
            let Some(sums) = finished.get(&waiter.directory).filter(serves) else { return true };
            results.insert(transaction, Checked::new(sums.measured));
            actions.wake(transaction);
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use gridlog_machine::StateMachine;

    use super::*;

    #[test]
    fn nobody_gets_an_altered_count_without_a_report() {
        let (directory, used) = (EntryId(1), Usage::ZERO);
        let mut namespace = Namespace::new(PartitionId(1));
        namespace.counts.running.insert(directory, Count::Sent(Purpose::Measure));
        namespace.finish(&BTreeMap::new(), &mut Actions::default());
        assert_eq!(alteration::take(), None);
        namespace.counts.running.spoil().insert(directory, Count::Sent(Purpose::Recall));
        namespace.finish(&BTreeMap::new(), &mut Actions::default());
        assert!(alteration::take().is_some());

        let result = Measurement { directory, used, limits: used, is_overtaken: false };
        let results = &mut namespace.counts.results;
        (1..=2).for_each(|it| results.insert(Position(it), Checked::new(result)));
        results.spoil().values_mut().for_each(|it| it.spoil().used.bytes ^= 4);
        namespace.counts.take_result(Position(1));
        assert!(alteration::take().is_some());
    }
}
