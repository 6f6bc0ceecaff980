//! The lanes' unfinished work: which lane may run which round next.
//!
//! Any thread may run any lane, but each lane runs its rounds in order and one at a time. A lane may
//! be ahead of the others, except that all meet before a round that begins with balancing.

use std::collections::VecDeque;

use crate::sync::Instant;

/// Invariant: the first round has a part that is unfinished.
pub(super) struct WorkQueue<R> {
    rounds: VecDeque<Queued<R>>,
    lanes: Vec<LaneState>,
}

struct Queued<R> {
    round: R,
    bytes: usize,
    since: Instant,
    balancing: Balancing,
    /// When a lane finished it whose replies have not been sent yet, if one has.
    replies_since: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Balancing {
    NotNeeded,
    Due,
    Running,
}

#[derive(Clone, Copy, Default)]
struct LaneState {
    /// How many of the queued rounds it has finished.
    finished: usize,
    is_running: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Work<R> {
    /// One lane's part of a round.
    Part {
        lane: usize,
        round: R,
    },
    Balance,
}

impl<R: Clone> WorkQueue<R> {
    pub fn new(lanes: usize) -> Self {
        WorkQueue { rounds: VecDeque::new(), lanes: vec![LaneState::default(); lanes] }
    }

    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }

    pub fn push(&mut self, round: R, bytes: usize, balancing: Balancing, now: Instant) {
        self.rounds.push_back(Queued { round, bytes, since: now, balancing, replies_since: None });
    }

    /// Takes the oldest work that can start. Of lanes that are equally far, `preferred` and then
    /// those after it go first, so that lanes tend to stay with a thread and its caches.
    pub fn take(&mut self, preferred: usize) -> Option<Work<R>> {
        if self.can_balance() {
            self.rounds[0].balancing = Balancing::Running;
            return Some(Work::Balance);
        }
        let in_turn = (preferred..self.lanes.len()).chain(0..preferred);
        let ready = in_turn.filter(|&lane| self.next_for(lane).is_some());
        let lane = ready.min_by_key(|&lane| self.lanes[lane].finished)?;
        let round = self.next_for(lane)?.round.clone();
        self.lanes[lane].is_running = true;
        Some(Work::Part { lane, round })
    }

    pub fn on_balanced(&mut self) {
        self.rounds[0].balancing = Balancing::NotNeeded;
    }

    pub fn on_part_finished(&mut self, lane: usize, now: Instant) {
        let LaneState { finished, is_running } = &mut self.lanes[lane];
        assert!(std::mem::take(is_running), "only a part that was taken can finish");
        self.rounds[*finished].replies_since.get_or_insert(now);
        *finished += 1;
        if self.lanes.iter().all(|lane| lane.finished > 0) {
            self.rounds.pop_front();
            self.lanes.iter_mut().for_each(|lane| lane.finished -= 1);
        }
    }

    /// Takes a round that has held replies since a time which `is_overdue`.
    pub fn take_overdue_replies(&mut self, is_overdue: impl Fn(Instant) -> bool) -> Option<R> {
        self.rounds.iter_mut().find_map(|queued| {
            queued.replies_since.take_if(|since| is_overdue(*since)).map(|_| queued.round.clone())
        })
    }

    /// For each piece of work that could start now, when its round was queued.
    pub fn ready(&self) -> impl Iterator<Item = Instant> {
        let balance = self.rounds.front().filter(|_| self.can_balance());
        let parts = (0..self.lanes.len()).filter_map(|lane| self.next_for(lane));
        parts.chain(balance).map(|queued| queued.since)
    }

    /// The size of the unfinished parts, if each round is spread evenly over the lanes.
    pub fn unfinished_bytes(&self) -> usize {
        let of_lane = |lane: &LaneState| self.rounds.range(lane.finished..).map(|it| it.bytes);
        self.lanes.iter().flat_map(of_lane).sum::<usize>() / self.lanes.len()
    }

    /// The first round's predecessors have all finished, and no lane has begun it.
    fn can_balance(&self) -> bool {
        self.rounds.front().is_some_and(|first| first.balancing == Balancing::Due)
    }

    fn next_for(&self, lane: usize) -> Option<&Queued<R>> {
        let LaneState { finished, is_running } = self.lanes[lane];
        let next = self.rounds.get(finished).filter(|_| !is_running)?;
        (next.balancing == Balancing::NotNeeded).then_some(next)
    }
}
