//! What an acceptor has promised and voted, and the replies that wait for that to reach the disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::disk::{DiskJob, Record, Recovered, Vote, VoteHeader};
use crate::message::{Message, Progress};
use crate::{Ballot, Context, Effect, NodeId, Note, Slot, Ticket, Time};

const MAX_UNSYNCED_BYTES: usize = 64 << 20;
/// How far the committed slot on disk may trail. After a power cut, Phase 1 starts from there.
const PROGRESS_STEP_SLOTS: u64 = 256;

pub(super) struct Ledger {
    promised: Ballot,
    votes: BTreeMap<Slot, VoteHeader>,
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
}

#[derive(Default)]
struct Write {
    ticket: Ticket,
    began: Time,
    bytes: usize,
    highest: Slot,
    replies: Vec<(NodeId, Message)>,
}

impl Ledger {
    pub fn new(disk: Recovered) -> Ledger {
        Ledger {
            promised: disk.promised,
            highest_synced: disk.votes.iter().map(|vote| vote.slot).max().unwrap_or_default(),
            votes: disk.votes.into_iter().map(|vote| (vote.slot, vote)).collect(),
            progress: disk.progress,
            recorded_progress: disk.progress,
            records: Vec::new(),
            open: Write::default(),
            syncing: VecDeque::new(),
            unsynced_bytes: 0,
            last_sync_took: Duration::ZERO,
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

    pub fn vote_count(&self) -> usize {
        self.votes.len()
    }

    /// Whether a vote in `ballot` would be news.
    pub fn lacks(&self, slot: Slot, ballot: Ballot) -> bool {
        slot > self.progress.trimmed && self.votes.get(&slot).is_none_or(|own| own.ballot < ballot)
    }

    pub fn is_congested(&self) -> bool {
        self.unsynced_bytes > MAX_UNSYNCED_BYTES
    }

    /// About how long a vote would wait for the disk.
    pub fn sync_delay(&self, cx: &Context) -> Duration {
        let oldest = self.syncing.front().map(|write| cx.now.since(write.began));
        oldest.unwrap_or_default().max(self.last_sync_took)
    }

    pub fn promise(&mut self, ballot: Ballot) {
        if ballot > self.promised {
            self.promised = ballot;
            self.record(Record::Promise(ballot));
        }
    }

    pub fn vote(&mut self, vote: Vote) {
        if !self.lacks(vote.slot, vote.ballot) {
            return self.promise(vote.ballot);
        }
        self.promised = self.promised.max(vote.ballot);
        self.votes.insert(vote.slot, vote.header());
        self.open.highest = self.open.highest.max(vote.slot);
        self.open.bytes += vote.value.size_bytes();
        self.unsynced_bytes += vote.value.size_bytes();
        self.record(Record::Vote(vote));
    }

    pub fn advance(&mut self, to: Progress, cx: &mut Context) {
        self.progress.advance(to);
        let Progress { committed, trimmed } = self.progress;
        let trims = trimmed > self.recorded_progress.trimmed;
        if trims {
            cx.note(Note::Trims);
            self.votes = self.votes.split_off(&trimmed.next());
        }
        if trims || committed.since(self.recorded_progress.committed) >= PROGRESS_STEP_SLOTS {
            self.recorded_progress = self.progress;
            self.record(Record::Progress(self.progress));
        }
    }

    pub fn record(&mut self, record: Record) {
        self.records.push(record);
    }

    /// Sends a reply once everything recorded so far is on disk.
    pub fn reply_once_synced(&mut self, to: NodeId, reply: Message) {
        self.open.replies.push((to, reply));
    }

    /// Hands the open records to the disk. Returns the last write that is not yet synced, if any.
    pub fn flush(&mut self, cx: &mut Context) -> Option<Ticket> {
        let write = std::mem::take(&mut self.open);
        if !self.records.is_empty() {
            let ticket = cx.ticket();
            cx.effects
                .push(Effect::Disk(DiskJob::Write(ticket, std::mem::take(&mut self.records))));
            self.syncing.push_back(Write { ticket, began: cx.now, ..write });
        } else if let Some(last) = self.syncing.back_mut() {
            last.replies.extend(write.replies);
        } else {
            write.replies.into_iter().for_each(|(to, reply)| cx.send(to, reply));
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
            write.replies.into_iter().for_each(|(to, reply)| cx.send(to, reply));
        }
    }
}
