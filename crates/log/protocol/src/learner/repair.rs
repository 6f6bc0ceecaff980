//! Fetches the slots that a replica has missed from the acceptors.
//!
//! Acceptors hold votes, not decisions. So a missing slot is fetched only once the leader has said
//! that it is chosen, and then the highest vote in a read quorum is the chosen value. A repair has
//! two steps: a *survey* lists the vote headers of a read quorum, and a download fetches the shard's
//! part of the values.
//!
//! A long gap is pipelined, since one answer for each round trip is slower than a busy log grows.
//! The next range is listed while the last is downloaded, and many fetches are open at once.

use crate::survey::{Download, Expect, ReadAhead, Survey};
use crate::wire::message::Found;
use crate::wire::vote::Vote;
use crate::{Context, NodeId, Role, ShardId, Slot};

pub(super) const SLOTS_PER_SURVEY: u64 = 4096;
/// A gap of this many slots is not just a few messages that are late.
const LONG_GAP_SLOTS: u64 = SLOTS_PER_SURVEY / 4;
/// The most that is fetched ahead of the replica. It is half of what a link queues.
const MAX_READ_AHEAD_BYTES: usize = 16 << 20;

/// Invariant: every slot that is being listed or downloaded was committed before its survey began.
pub(super) struct Repair {
    survey: Option<Survey>,
    download: Download,
    /// Where the repair last began, and the last slot that its surveys cover.
    began_at: Slot,
    listed_through: Slot,
    /// The average size of the slots in the latest answer.
    slot_bytes: Option<usize>,
    /// The furthest that an acceptor is known to have trimmed.
    pub trimmed: Slot,
}

impl Repair {
    pub fn new(shard: ShardId) -> Repair {
        Repair {
            survey: None,
            download: Download::new(Role::Replica, Some(shard)),
            began_at: Slot::default(),
            listed_through: Slot::default(),
            slot_bytes: None,
            trimmed: Slot::default(),
        }
    }

    /// Whether the repair may yet supply `slot`.
    pub fn covers(&self, slot: Slot) -> bool {
        self.survey.is_some() || self.download.wants(slot)
    }

    /// Whether to begin at `next` without waiting for it to arrive by itself. That is so in a long
    /// gap, unless the last repair began there too and made no progress.
    pub fn is_urgent(&self, next: Slot, committed: Slot) -> bool {
        committed.since(next) > LONG_GAP_SLOTS && self.began_at != next
    }

    pub fn restart_at(&mut self, next: Slot, committed: Slot, cx: &mut Context) {
        self.cancel();
        self.began_at = next;
        self.begin_survey(next, committed, cx);
    }

    pub fn cancel(&mut self) {
        self.survey = None;
        self.download.clear();
        self.slot_bytes = None;
    }

    /// Returns the chosen votes that the answer has, if any.
    pub fn on_found(&mut self, from: NodeId, found: Found, cx: &Context) -> Vec<Vote> {
        match found {
            Found::Listing(page) => {
                if let Some(survey) = &mut self.survey {
                    survey.on_listing(from, page, cx);
                }
                Vec::new()
            }
            Found::Votes { ticket, votes } => {
                let votes = self.download.on_votes(from, ticket, votes, |_| true, cx);
                let bytes: usize = votes.iter().map(|vote| vote.value.size_bytes()).sum();
                self.slot_bytes = bytes.checked_div(votes.len()).or(self.slot_bytes);
                votes
            }
        }
    }

    pub fn poll(
        &mut self,
        delivered: Slot,
        committed: Slot,
        is_buffered: impl Fn(Slot) -> bool,
        cx: &mut Context,
    ) {
        self.poll_survey(is_buffered, cx);
        self.download.skip_through(delivered);
        if self.download.is_complete() {
            return self.download.clear();
        }
        // Half of the buffer is left for the log's tail, and for slots that are larger than the last.
        let bytes = (super::limit_bytes(cx) / 2).min(MAX_READ_AHEAD_BYTES);
        let ahead = self.slot_bytes.map(|each| ReadAhead::of_bytes(bytes, delivered, each));
        self.download.poll(ahead.unwrap_or(ReadAhead::ONE_FETCH), cx);
        if self.download.has_failed() {
            self.cancel();
        } else if self.survey.is_none()
            && committed.since(self.listed_through) > LONG_GAP_SLOTS
            && self.listed_through.since(delivered) <= 2 * SLOTS_PER_SURVEY
        {
            self.begin_survey(self.listed_through.next(), committed, cx);
        }
    }

    fn begin_survey(&mut self, from: Slot, committed: Slot, cx: &mut Context) {
        self.listed_through = committed.min(from.plus(SLOTS_PER_SURVEY));
        let mut survey = Survey::new(Role::Replica, from, self.listed_through, cx);
        cx.membership.grid.acceptors().for_each(|node| survey.include(node, Expect::AnyVoter));
        survey.poll(cx);
        self.survey = Some(survey);
    }

    fn poll_survey(&mut self, is_buffered: impl Fn(Slot) -> bool, cx: &mut Context) {
        let Some(survey) = &mut self.survey else { return };
        survey.poll(cx);
        if survey.read_quorums(&cx.membership.grid).next().is_some() {
            self.trimmed = self.trimmed.max(survey.trimmed);
            let sighted = survey.highest.split_off(&survey.trimmed.next()).into_values();
            self.download.extend(sighted.filter(|seen| !is_buffered(seen.vote.slot)));
            self.survey = None;
        }
    }
}
