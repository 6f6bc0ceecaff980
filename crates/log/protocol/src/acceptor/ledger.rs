//! What an acceptor has promised and voted, and the replies that wait for that to reach the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::recent_votes::RecentVotes;
use crate::disk::{DiskJob, Record, Recovered, WriteId};
use crate::wire::assignment::Assignment;
use crate::wire::message::{Message, Progress};
use crate::wire::vote::{Vote, VoteHeader};
use crate::{Ballot, Context, Effect, LogId, NodeId, Note, Slot, Ticket, Time, timeouts};

/// Bounds the memory that votes take while the disk is stalled.
const MAX_UNSYNCED_BYTES: usize = 16 << 20;
/// How far the committed slot on disk may trail. After a power cut, Phase 1 starts from there.
const PROGRESS_STEP_SLOTS: u64 = 256;

pub(super) struct Ledger {
    log: Option<LogId>,
    promised: Ballot,
    votes: BTreeMap<Slot, VoteHeader>,
    /// The slots of the votes that this process found above its disk's committed slot, and has not yet
    /// compared with its peers'. If the machine was reverted, a leader on it may have given those slots
    /// out again, with other values. It could not commit them.
    ///
    /// A voter that [loses its seat](Self::uncheck_after) adds its latest votes.
    ///
    /// Invariant: the committed slot on disk does not rise to any of these.
    unchecked: BTreeSet<Slot>,
    recent: RecentVotes,
    progress: Progress,
    recorded_progress: Progress,
    /// The highest slot whose vote is on disk, and so may have been acknowledged.
    highest_synced: Slot,
    records: Vec<Record>,
    /// What waits on `records`.
    open: Write,
    syncing: VecDeque<Write>,
    unsynced_bytes: usize,
    last_sync_took: Duration,
    /// Votes that are on disk and under the watermark, and that the replicas have yet to be told of.
    announcements: Vec<Assignment>,
}

#[derive(Default)]
struct Write {
    ticket: Ticket,
    began: Time,
    bytes: usize,
    highest: Slot,
    replies: Vec<(NodeId, Message)>,
    announcements: Vec<Assignment>,
}

impl Ledger {
    pub fn new(disk: Recovered) -> Ledger {
        let is_unchecked = |&slot: &Slot| slot > disk.progress.committed;
        // A vote for a change of membership is kept, since it may show that this grid has ended.
        let commands = disk.votes.iter().filter(|vote| vote.membership.is_none());
        Ledger {
            unchecked: commands.map(|vote| vote.slot).filter(is_unchecked).collect(),
            log: disk.log,
            promised: disk.promised,
            highest_synced: disk.votes.iter().map(|vote| vote.slot).max().unwrap_or_default(),
            votes: disk.votes.into_iter().map(|vote| (vote.slot, vote)).collect(),
            recent: RecentVotes::default(),
            progress: disk.progress,
            recorded_progress: disk.progress,
            records: Vec::new(),
            open: Write::default(),
            syncing: VecDeque::new(),
            unsynced_bytes: 0,
            last_sync_took: Duration::ZERO,
            announcements: Vec::new(),
        }
    }

    pub fn log(&self) -> Option<LogId> {
        self.log
    }

    /// Makes this a disk of the node's log for good, if the node is in one.
    pub fn hold_log(&mut self, cx: &Context) {
        if let (None, Some(log)) = (self.log, cx.log) {
            self.log = Some(log);
            self.record(Record::Log(log));
        }
    }

    pub fn promised(&self) -> Ballot {
        self.promised
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// No acknowledged vote lies above this, trimmed or not.
    pub fn watermark(&self) -> Slot {
        self.highest_synced.max(self.progress.trimmed)
    }

    pub fn votes_from(&self, slot: Slot) -> impl Iterator<Item = &VoteHeader> {
        self.votes.range(slot..).map(|(_, vote)| vote)
    }

    pub fn recent_votes(&self) -> &RecentVotes {
        &self.recent
    }

    pub fn vote_count(&self) -> usize {
        self.votes.len()
    }

    /// Whether a vote in `ballot` would be news.
    pub fn lacks(&self, slot: Slot, ballot: Ballot) -> bool {
        slot > self.progress.trimmed && self.votes.get(&slot).is_none_or(|own| own.ballot < ballot)
    }

    /// Whether it is known to hold another value for the same slot and ballot.
    pub fn contradicts(&self, vote: &Vote) -> bool {
        self.recent.get(vote.slot).is_some_and(|own| own.ballot == vote.ballot && own != vote)
    }

    pub fn is_unchecked(&self, slot: Slot) -> bool {
        self.unchecked.contains(&slot)
    }

    pub fn unchecked_votes(&self) -> impl Iterator<Item = &VoteHeader> {
        self.unchecked.iter().map(|slot| &self.votes[slot])
    }

    /// Whether a voter's vote in `ballot` should take the place of an unchecked one of that ballot.
    pub fn has_unchecked(&self, slot: Slot, ballot: Ballot) -> bool {
        self.is_unchecked(slot) && self.votes[&slot].ballot == ballot
    }

    /// Treats the votes after `slot` as a process that starts would.
    pub fn uncheck_after(&mut self, slot: Slot) {
        let commands =
            self.votes.range(slot.next()..).filter(|(_, vote)| vote.membership.is_none());
        for (&slot, _) in commands {
            self.unchecked.insert(slot);
            self.recent.forget(slot);
        }
    }

    /// Deletes the unchecked votes for the slots that are `unwanted`.
    pub fn retract_unchecked(&mut self, unwanted: impl Fn(Slot) -> bool) {
        for slot in self.unchecked.extract_if(.., |&slot| unwanted(slot)) {
            self.votes.remove(&slot);
            self.records.push(Record::Retract(slot));
        }
    }

    /// Ends the check of a vote that the disk has been found to hold.
    pub fn confirm(&mut self, vote: &Vote) {
        if self.unchecked.remove(&vote.slot) {
            self.recent.on_vote(vote);
        }
    }

    /// Ends the check of the votes up to `through`.
    pub fn keep_unchecked(&mut self, through: Slot) {
        self.unchecked.retain(|&slot| slot > through);
    }

    pub fn is_congested(&self) -> bool {
        self.unsynced_bytes > MAX_UNSYNCED_BYTES
    }

    pub fn has_unsynced_votes(&self) -> bool {
        self.unsynced_bytes > 0
    }

    /// About how long a vote would wait for the disk.
    pub fn sync_delay(&self, cx: &Context) -> Duration {
        let oldest = self.syncing.front().map(|write| cx.now.since(write.began));
        oldest.unwrap_or_default().max(self.last_sync_took)
    }

    /// Whether a write has waited far longer than the last one took.
    pub fn is_stalled(&self, cx: &Context) -> bool {
        self.sync_delay(cx) > self.last_sync_took * 2 + timeouts::peer_silence(cx)
    }

    pub fn promise(&mut self, ballot: Ballot) {
        if ballot > self.promised {
            self.promised = ballot;
            self.record(Record::Promise(ballot));
        }
    }

    /// Stores a vote that is news, or that takes the place of an unchecked one.
    pub fn vote(&mut self, vote: Vote) {
        if !self.unchecked.remove(&vote.slot) && !self.lacks(vote.slot, vote.ballot) {
            return self.promise(vote.ballot);
        }
        self.promised = self.promised.max(vote.ballot);
        self.votes.insert(vote.slot, vote.header());
        self.recent.on_vote(&vote);
        self.open.highest = self.open.highest.max(vote.slot);
        self.open.bytes += vote.value.size_bytes();
        self.unsynced_bytes += vote.value.size_bytes();
        self.record(Record::Vote(vote));
    }

    pub fn advance(&mut self, to: Progress, cx: &mut Context) {
        self.progress.advance(to);
        let trimmed = self.progress.trimmed;
        let trims = trimmed > self.recorded_progress.trimmed;
        if trims {
            cx.note(Note::Trims);
            self.votes = self.votes.split_off(&trimmed.next());
            self.recent.trim(trimmed);
            self.keep_unchecked(trimmed);
        }
        // An acceptor that casts no votes, as on a full disk, spends no room on this.
        let trails =
            self.recordable_commit().since(self.recorded_progress.committed) >= PROGRESS_STEP_SLOTS;
        if trims || trails && self.has_votes_past(self.recorded_progress.committed) {
            self.record_progress();
        }
    }

    /// Records the committed slot as soon as it covers more of this disk's votes. After a power
    /// cut those votes would otherwise be cast again, and a full disk may have no room for that.
    pub fn record_commits_of_own_votes(&mut self) {
        let first = self.votes_from(self.recorded_progress.committed.next()).next();
        if first.is_some_and(|vote| vote.slot <= self.recordable_commit()) {
            self.record_progress();
        }
    }

    fn has_votes_past(&self, slot: Slot) -> bool {
        self.votes.last_key_value().is_some_and(|(&last, _)| last > slot)
    }

    pub fn record_progress(&mut self) {
        self.recorded_progress = Progress { committed: self.recordable_commit(), ..self.progress };
        self.record(Record::Progress(self.recorded_progress));
    }

    fn recordable_commit(&self) -> Slot {
        let checked = self.unchecked.first().map_or(Slot::MAX, |first| first.previous());
        self.progress.committed.min(checked)
    }

    pub fn record(&mut self, record: Record) {
        self.records.push(record);
    }

    /// Sends a reply once everything recorded so far is on disk.
    pub fn reply_once_synced(&mut self, to: NodeId, reply: Message) {
        self.open.replies.push((to, reply));
    }

    /// Queues a vote for the replicas once everything recorded so far is on disk.
    pub fn announce_once_synced(&mut self, vote: Assignment) {
        self.open.announcements.push(vote);
    }

    pub fn has_announcements(&self) -> bool {
        !self.announcements.is_empty()
    }

    pub fn take_announcements(&mut self) -> Vec<Assignment> {
        std::mem::take(&mut self.announcements)
    }

    /// Hands the open records to the disk. Returns the last write that is not yet synced, if any.
    pub fn flush(&mut self, cx: &mut Context) -> Option<Ticket> {
        let write = std::mem::take(&mut self.open);
        if !self.records.is_empty() {
            let ticket = cx.ticket();
            self.record(Record::EndOfWrite(WriteId { incarnation: cx.incarnation, ticket }));
            cx.effects
                .push(Effect::Disk(DiskJob::Write(ticket, std::mem::take(&mut self.records))));
            self.syncing.push_back(Write { ticket, began: cx.now, ..write });
        } else if let Some(last) = self.syncing.back_mut() {
            last.replies.extend(write.replies);
            last.announcements.extend(write.announcements);
        } else {
            self.release(write, cx);
        }
        self.syncing.back().map(|write| write.ticket)
    }

    pub fn is_synced(&self, ticket: Ticket) -> bool {
        self.syncing.front().is_none_or(|oldest| oldest.ticket > ticket)
    }

    pub fn on_synced(&mut self, ticket: Ticket, cx: &mut Context) {
        while let Some(write) = self.syncing.pop_front_if(|write| write.ticket <= ticket) {
            self.unsynced_bytes -= write.bytes;
            self.highest_synced = self.highest_synced.max(write.highest);
            self.last_sync_took = cx.now.since(write.began);
            self.release(write, cx);
        }
    }

    fn release(&mut self, synced: Write, cx: &mut Context) {
        synced.replies.into_iter().for_each(|(to, reply)| cx.send(to, reply));
        self.announcements.extend(synced.announcements);
    }
}
