//! Answers fetches from the vote log.
//!
//! A replica that is catching up keeps many fetches open, and wants only its own shard's records.
//! The thread that reads them also writes the votes. So replicas' fetches wait here, and the disk
//! gets one load at a time, from each replica in turn: a vote waits behind no more than one. But each
//! load also waits for a sync. So a disk whose syncs are slow gets several loads together, which delays
//! a vote by only a small part of a sync. The [latest votes](super::recent_votes) need no load there.
//!
//! A fetch of whole votes, for an election or for another acceptor, goes to the disk at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::disk::{DiskJob, LOAD_LIMIT_BYTES};
use crate::survey::MAX_OPEN_FETCHES;
use crate::wire::message::{Found, Message};
use crate::wire::vote::Vote;
use crate::{Context, Effect, NodeId, Role, ShardId, Slot, Ticket, Time, timeouts};

const MAX_WHOLE_LOADS: usize = 16;
/// A fetch is answered after this many loads, even if its shard has few records in them.
const MAX_LOADS_PER_FETCH: usize = 8;
/// The disk gets one more load at a time for each such part of a sync, up to the limit.
pub(super) const SYNC_DELAY_PER_LOAD: Duration = Duration::from_millis(25);
const MAX_LOADS_TOGETHER: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Requester {
    pub node: NodeId,
    pub role: Role,
    pub ticket: Ticket,
}

/// Invariant: if a replica's fetch is waiting, then some are `loading`. No queue is empty.
#[derive(Default)]
pub(super) struct Fetches {
    /// The fetches of whole votes that the disk is working on, by the ticket of their job.
    whole: BTreeMap<Ticket, Requester>,
    /// The replicas' fetches. The replica at the front has the next turn.
    waiting: VecDeque<VecDeque<ShardFetch>>,
    /// By the ticket of their job. They began together, so that no write lies between their loads.
    loading: BTreeMap<Ticket, ShardFetch>,
    /// How long a vote has lately waited for the disk.
    pub sync_delay: Duration,
}

struct ShardFetch {
    requester: Requester,
    shard: ShardId,
    /// The slots that have not been loaded yet, in order.
    slots: Vec<Slot>,
    /// The answer so far, and its size.
    votes: Vec<Vote>,
    bytes: usize,
    loads: usize,
    arrived: Time,
}

impl Fetches {
    /// Takes a fetch, unless it is a repeat of one that is still unanswered. The caller must have
    /// given the disk every vote that it has listed, so that the load finds them.
    pub fn on_fetch(
        &mut self,
        requester: Requester,
        slots: Vec<Slot>,
        shard: Option<ShardId>,
        cx: &mut Context,
    ) {
        if self.requesters().any(|other| other == requester) {
            return;
        }
        let Some(shard) = shard else {
            // The leader may have heard of a delay that includes the wait for an earlier sync.
            let factor = timeouts::recovery_factor(self.sync_delay * 2, cx);
            if self.whole.len() < MAX_WHOLE_LOADS * if slots.len() == 1 { factor } else { 1 } {
                self.whole.insert(load(slots, cx), requester);
            }
            return;
        };
        let (votes, arrived) = (Vec::new(), cx.now);
        let fetch = ShardFetch { requester, shard, slots, votes, bytes: 0, loads: 0, arrived };
        let queue = self.queue_of(requester.node);
        queue.push_back(fetch);
        // A replica that has more open than it may has given up on the oldest.
        if queue.len() > MAX_OPEN_FETCHES {
            queue.pop_front();
        }
        self.start_next_loads(cx);
    }

    pub fn on_loaded(&mut self, job: Ticket, votes: Vec<Vote>, cx: &mut Context) {
        if let Some(requester) = self.whole.remove(&job) {
            requester.answer(votes, cx);
        } else if let Some(mut fetch) = self.loading.remove(&job) {
            fetch.add(votes);
            if fetch.is_finished(cx) {
                fetch.requester.answer(fetch.votes, cx);
            } else {
                let queue = self.queue_of(fetch.requester.node);
                let is_older = |it: &&ShardFetch| it.requester.ticket < fetch.requester.ticket;
                queue.insert(queue.iter().take_while(is_older).count(), fetch);
            }
            self.start_next_loads(cx);
        }
    }

    fn requesters(&self) -> impl Iterator<Item = Requester> {
        let of_shards = self.waiting.iter().flatten().chain(self.loading.values());
        of_shards.map(|fetch| fetch.requester).chain(self.whole.values().copied())
    }

    /// The caller must add a fetch to the queue, which may be new.
    fn queue_of(&mut self, replica: NodeId) -> &mut VecDeque<ShardFetch> {
        let index = self.waiting.iter().position(|queue| queue[0].requester.node == replica);
        let index = index.unwrap_or_else(|| {
            self.waiting.push_back(VecDeque::new());
            self.waiting.len() - 1
        });
        &mut self.waiting[index]
    }

    fn start_next_loads(&mut self, cx: &mut Context) {
        if !self.loading.is_empty() {
            return;
        }
        let count = 1 + self.sync_delay.div_duration_f32(SYNC_DELAY_PER_LOAD) as usize;
        while self.loading.len() < count.min(MAX_LOADS_TOGETHER)
            && let Some(mut queue) = self.waiting.pop_front()
        {
            let fetch = queue.pop_front().expect("no queue is empty");
            self.loading.insert(load(fetch.slots.clone(), cx), fetch);
            if !queue.is_empty() {
                self.waiting.push_back(queue);
            }
        }
    }
}

impl ShardFetch {
    /// Adds the shard's part of one load to the answer. Only that part counts towards its size.
    fn add(&mut self, loaded: Vec<Vote>) {
        let last = loaded.last().map_or(Slot::MAX, |vote| vote.slot);
        self.slots.retain(|&slot| slot > last);
        self.loads += 1;
        for vote in loaded {
            if self.bytes <= LOAD_LIMIT_BYTES {
                let value = vote.value.for_shard(self.shard);
                self.bytes += value.size_bytes();
                self.votes.push(Vote { value, ..vote });
            }
        }
    }

    fn is_finished(&self, cx: &Context) -> bool {
        self.slots.is_empty()
            || self.bytes > LOAD_LIMIT_BYTES
            || self.loads == MAX_LOADS_PER_FETCH
            || cx.now.since(self.arrived) >= timeouts::partial_answer(cx)
    }
}

impl Requester {
    /// Answers with as many of these votes as fit, or with one `shard`'s part of them.
    /// The rest are asked for again.
    pub fn answer_from_memory<'a>(
        self,
        votes: impl Iterator<Item = &'a Vote>,
        shard: Option<ShardId>,
        cx: &mut Context,
    ) {
        let parts = votes.map(|vote| match shard {
            Some(shard) => Vote { value: vote.value.for_shard(shard), ..*vote },
            None => vote.clone(),
        });
        let mut bytes = 0;
        let fits = |vote: &Vote| {
            let fits = bytes <= LOAD_LIMIT_BYTES;
            bytes += vote.value.size_bytes();
            fits
        };
        self.answer(parts.take_while(fits).collect(), cx);
    }

    pub fn answer(self, votes: Vec<Vote>, cx: &mut Context) {
        cx.send(self.node, Message::Found(self.role, Found::Votes { ticket: self.ticket, votes }));
    }
}

fn load(slots: Vec<Slot>, cx: &mut Context) -> Ticket {
    let job = cx.ticket();
    cx.effects.push(Effect::Disk(DiskJob::Load(job, slots)));
    job
}

#[cfg(test)]
mod tests;
