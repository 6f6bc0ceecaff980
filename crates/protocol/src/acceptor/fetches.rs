//! Answers fetches from the vote log.
//!
//! A replica that is catching up keeps many fetches open, and wants only its own shard's records.
//! The thread that reads them also writes the votes. So replicas' fetches wait here, and the disk
//! gets one load at a time, from each replica in turn: a vote never waits behind more than one.
//!
//! A fetch of whole votes, for an election or for another acceptor, goes to the disk at once.

use std::collections::{BTreeMap, VecDeque};

use crate::disk::{DiskJob, LOAD_LIMIT_BYTES};
use crate::survey::MAX_OPEN_FETCHES;
use crate::wire::message::{Found, Message};
use crate::wire::vote::Vote;
use crate::{Context, Effect, NodeId, Role, ShardId, Slot, Ticket};

const MAX_WHOLE_LOADS: usize = 16;
/// A fetch is answered after this many loads, even if its shard has few records in them. The
/// replica would take a longer silence for a failure.
const MAX_LOADS_PER_FETCH: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Requester {
    pub node: NodeId,
    pub role: Role,
    pub ticket: Ticket,
}

/// Invariant: if a replica's fetch is waiting, then one is `loading`. No queue is empty.
#[derive(Default)]
pub(super) struct Fetches {
    /// The fetches of whole votes that the disk is working on, by the ticket of their job.
    whole: BTreeMap<Ticket, Requester>,
    /// The replicas' fetches. The replica at the front has the next turn.
    waiting: VecDeque<VecDeque<ShardFetch>>,
    loading: Option<(Ticket, ShardFetch)>,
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
            if self.whole.len() < MAX_WHOLE_LOADS {
                self.whole.insert(load(slots, cx), requester);
            }
            return;
        };
        let fetch = ShardFetch { requester, shard, slots, votes: Vec::new(), bytes: 0, loads: 0 };
        let queue = self.queue_of(requester.node);
        queue.push_back(fetch);
        // A replica that has more open than it may has given up on the oldest.
        if queue.len() > MAX_OPEN_FETCHES {
            queue.pop_front();
        }
        self.start_next_load(cx);
    }

    pub fn on_loaded(&mut self, job: Ticket, votes: Vec<Vote>, cx: &mut Context) {
        if let Some(requester) = self.whole.remove(&job) {
            requester.answer(votes, cx);
        } else if let Some((_, mut fetch)) = self.loading.take_if(|(loading, _)| *loading == job) {
            fetch.add(votes);
            match fetch.is_finished() {
                true => fetch.requester.answer(fetch.votes, cx),
                false => self.queue_of(fetch.requester.node).push_front(fetch),
            }
            self.start_next_load(cx);
        }
    }

    fn requesters(&self) -> impl Iterator<Item = Requester> {
        let of_shards = self.waiting.iter().flatten().chain(self.loading.iter().map(|(_, it)| it));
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

    fn start_next_load(&mut self, cx: &mut Context) {
        if self.loading.is_none()
            && let Some(mut queue) = self.waiting.pop_front()
        {
            self.loading = queue.pop_front().map(|fetch| (load(fetch.slots.clone(), cx), fetch));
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

    fn is_finished(&self) -> bool {
        self.slots.is_empty() || self.bytes > LOAD_LIMIT_BYTES || self.loads == MAX_LOADS_PER_FETCH
    }
}

impl Requester {
    fn answer(self, votes: Vec<Vote>, cx: &mut Context) {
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
