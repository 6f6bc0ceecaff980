//! Reads a shard's journal from its replicas, page by page, and passes the pages on in order.
//!
//! A page's last slot is not known until it has been read, so one reader gets one page for each round trip.
//! From far away that is too slow. The slots that the replicas are known to have are then divided into
//! *stretches*, which are read side by side, each from whichever replica should answer soonest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::future::{Either, FutureExt, LocalBoxFuture, select};
use gridlog_log_client::{Reader, admin};
use gridlog_protocol::wire::catch_up::Answer;
use gridlog_protocol::wire::value::{Batch, Value};
use gridlog_protocol::{NodeId, Slot};
use tokio::sync::SemaphorePermit;

use super::archiver::Event;
use super::follower::{Follower, LOOKS_PER_ROUND};
use crate::Source;

/// A replica ends a page with the slot that takes it past this size.
pub(super) const PAGE_BYTES: usize = 1 << 20;
/// No more memory than this is set aside for one page.
const MOST_PAGE_BYTES: usize = 8 << 20;
/// It reads enough stretches at once for this many pages in a round, up to a limit.
const PAGES_PER_ROUND: u32 = 200;
const MOST_STRETCHES: usize = 16;
/// The stretches are together about this many pages long. Half a page is wasted at the end of each.
const PAGES_AHEAD: u64 = 40;
/// Once a replica has dropped the next slot, the others have this many rounds to supply it.
const GAP_ROUNDS: u32 = 5;
/// A connection that has not been used for this many rounds is closed.
const IDLE_ROUNDS: u32 = 10;

/// The slots that follow `after`. A page without slots marks a gap, which ends with `after`.
pub(super) struct Page<'a> {
    pub after: Slot,
    pub values: Vec<Value>,
    pub bytes: usize,
    /// Its share of the archiver's memory.
    _room: Option<SemaphorePermit<'a>>,
}

/// Slots that are read one page after another, up to the start of the next stretch.
struct Stretch<'f, 'a, C> {
    /// Its first slot follows `start`, and it has been read through `end`.
    start: Slot,
    end: Slot,
    /// What has been read, while an earlier stretch has not.
    pages: Vec<Page<'a>>,
    /// The questions for the slots after `end`. Only the first stretch ever has several.
    asked: Vec<Asked<'f, 'a, C>>,
    /// The replicas that have been found to lack the next slot.
    lacking: BTreeSet<NodeId>,
    /// Once all have, none is asked before this.
    resting_until: Option<Instant>,
    /// When a replica first said that it has dropped the next slot.
    dropped_at: Option<Instant>,
}

struct Asked<'f, 'a, C> {
    node: NodeId,
    since: Instant,
    room: SemaphorePermit<'a>,
    answer: LocalBoxFuture<'f, Answered<C>>,
}

/// The answer, its connection, and how long it took once there was a connection.
type Answered<C> = Result<(Answer, C, Duration), admin::Error>;

pub(super) struct Pages<'f, 'a, S: Source> {
    follower: &'f Follower<'a, S>,
    /// In order, and never empty.
    stretches: VecDeque<Stretch<'f, 'a, S::Connection>>,
    /// Connections that carry no question, each with the time of its last answer.
    idle: Vec<(NodeId, S::Connection, Instant)>,
    /// How long each replica's last page took.
    page_times: BTreeMap<NodeId, Duration>,
    /// The replica that gave the last page.
    last_source: Option<NodeId>,
    /// How many slots the last full page had, and how much memory to set aside for the next.
    page_slots: Option<u64>,
    page_bytes: usize,
    /// It doubles while no replica answers in time.
    answer_wait: Duration,
    /// When the next review is due, and the last slot that the replicas had at the one before.
    next_review: (Instant, Slot),
}

impl<C> Stretch<'_, '_, C> {
    fn after(start: Slot) -> Self {
        let (pages, asked, lacking, resting_until, dropped_at) = Default::default();
        Stretch { start, end: start, pages, asked, lacking, resting_until, dropped_at }
    }
}

impl<'f, 'a, S: Source> Pages<'f, 'a, S> {
    pub fn new(follower: &'f Follower<'a, S>, after: Slot) -> Self {
        Pages {
            follower,
            stretches: VecDeque::from([Stretch::after(after)]),
            idle: Vec::new(),
            page_times: BTreeMap::new(),
            last_source: None,
            page_slots: None,
            page_bytes: PAGE_BYTES,
            answer_wait: follower.answer_wait(),
            next_review: (follower.archiver.source.reader().now(), after),
        }
    }

    pub async fn read(mut self) -> Infallible {
        let clock = self.follower.archiver.source.reader();
        loop {
            self.review();
            self.add_stretches();
            self.ask_for_first().await;
            self.ask_ahead();
            let look = pin!(clock.sleep(self.follower.round / LOOKS_PER_ROUND));
            let answered = match select(pin!(self.next_answer()), look).await {
                Either::Left((answered, _)) => answered,
                Either::Right(_) => continue,
            };
            self.on_answer(answered);
            self.pass_on();
        }
    }

    fn now(&self) -> Instant {
        self.follower.archiver.source.reader().now()
    }

    /// Once a round, closes idle connections. If it is over a round behind, it also begins to forget which
    /// replicas were slow, since the one that it reads may by now be the slowest.
    fn review(&mut self) {
        let (now, round, (due, present)) = (self.now(), self.follower.round, self.next_review);
        if now < due {
            return;
        }
        self.idle.retain(|&(.., used)| now - used < IDLE_ROUNDS * round);
        if self.stretches[0].end < present {
            self.page_times.values_mut().for_each(|time| *time /= 2);
        }
        self.next_review = (now + round, self.follower.furthest().unwrap_or_default());
    }

    fn add_stretches(&mut self) {
        let (replicas, round) = (self.follower.replicas.borrow(), self.follower.round);
        let source = self.last_source.and_then(|node| replicas.get(&node));
        let Some((source, page_slots)) = source.zip(self.page_slots) else { return };
        let wanted = (source.round_trip * PAGES_PER_ROUND).div_duration_f64(round).ceil() as usize;
        let wanted = wanted.clamp(1, MOST_STRETCHES);
        let slots = (page_slots * PAGES_AHEAD).div_ceil(wanted as u64);
        while self.stretches.len() < wanted
            && let Some(start) = self.stretches.back().map(|last| last.end.plus(slots))
            && Some(start) < self.follower.furthest()
        {
            self.stretches.push_back(Stretch::after(start));
        }
    }

    /// Everything waits for the first stretch. So it waits its turn for memory, and if its answer is overdue,
    /// another replica is asked as well.
    async fn ask_for_first(&mut self) {
        let (memory, bytes) = (&self.follower.archiver.memory, self.page_bytes as u32);
        let Some(node) = self.choose(0) else { return self.rest_or_skip() };
        let room = match self.stretches[0].asked.last().map(|it| self.now() - it.since) {
            None => memory.acquire_many(bytes).await.ok(),
            Some(waited) if waited > self.follower.round / 2 + 2 * self.expected_wait(node) => {
                memory.try_acquire_many(bytes).ok()
            }
            Some(_) => None,
        };
        room.into_iter().for_each(|room| self.ask(0, node, room));
    }

    /// Later stretches leave some memory free, or they could wait for ever for a first one that has none.
    fn ask_ahead(&mut self) {
        let archiver = self.follower.archiver;
        for index in 1..self.stretches.len() {
            if !self.stretches[index].asked.is_empty() || self.is_read(index) {
                continue;
            }
            let Some(node) = self.choose(index) else {
                self.rest(index);
                continue;
            };
            match archiver.memory.try_acquire_many(self.page_bytes as u32) {
                Ok(room) if !archiver.is_short_of_memory() => self.ask(index, node, room),
                _ => return,
            }
        }
    }

    /// The quickest of the replicas that should have the stretch's next slot. If none is known to have it,
    /// that is the last one read, or else the furthest.
    fn choose(&self, index: usize) -> Option<NodeId> {
        let Stretch { end, asked, lacking, resting_until, .. } = &self.stretches[index];
        if resting_until.is_some_and(|until| self.now() < until) {
            return None;
        }
        let replicas = self.follower.replicas.borrow();
        let untried = replicas.iter().filter(|(node, _)| {
            !lacking.contains(node) && asked.iter().all(|it| it.node != **node)
        });
        let likely =
            untried.clone().filter(|it| it.1.end > *end || Some(*it.0) == self.last_source);
        let is_first_try = lacking.is_empty() && asked.is_empty();
        let furthest = untried.filter(|_| is_first_try).max_by_key(|it| it.1.end);
        Some(*likely.min_by_key(|it| self.expected_wait(*it.0)).or(furthest)?.0)
    }

    fn expected_wait(&self, node: NodeId) -> Duration {
        let asked = self.stretches.iter().flat_map(|it| &it.asked).filter(|it| it.node == node);
        let last = self.page_times.get(&node).copied().unwrap_or_default();
        let longest = asked.clone().map(|it| self.now() - it.since).fold(last, Duration::max);
        longest.max(Duration::from_micros(1)) * (asked.count() as u32 + 1)
    }

    /// No replica is left to ask for the stretch's next slot, so all are asked again a little later.
    fn rest(&mut self, index: usize) {
        let until = self.now() + self.follower.round / LOOKS_PER_ROUND;
        let stretch = &mut self.stretches[index];
        if !stretch.lacking.is_empty() {
            (stretch.lacking, stretch.resting_until) = (BTreeSet::new(), Some(until));
        }
    }

    /// As [`rest`](Self::rest) for the first stretch, unless its next slot is gone. It then skips to the present.
    fn rest_or_skip(&mut self) {
        let (follower, first) = (self.follower, &self.stretches[0]);
        let is_gone =
            first.dropped_at.is_some_and(|it| self.now() - it > GAP_ROUNDS * follower.round);
        match follower.furthest().filter(|&present| present > first.end) {
            Some(after) if is_gone && first.asked.is_empty() && !first.lacking.is_empty() => {
                (follower.archiver.task.report)(Event::Gap(follower.shard, first.end));
                let gap = Page { after, values: Vec::new(), bytes: 0, _room: None };
                follower.unstored.borrow_mut().push_back(gap);
                self.stretches = VecDeque::from([Stretch::after(after)]);
            }
            _ => self.rest(0),
        }
    }

    fn ask(&mut self, index: usize, node: NodeId, room: SemaphorePermit<'a>) {
        let (follower, after, wait) = (self.follower, self.stretches[index].end, self.answer_wait);
        // The connection that was used last has the widest window.
        let idle = self.idle.iter().rposition(|it| it.0 == node).map(|at| self.idle.remove(at).1);
        let answer = async move {
            let source = follower.archiver.source;
            let mut connection = match idle {
                Some(connection) => connection,
                None => follower.connect(node).await?,
            };
            let began = source.reader().now();
            let answer = source.ask(&mut connection, follower.question(Some(after)), wait).await?;
            Ok((answer, connection, source.reader().now() - began))
        };
        let asked = Asked { node, since: self.now(), room, answer: answer.boxed_local() };
        self.stretches[index].asked.push(asked);
    }

    /// The next question to be answered, with the index of its stretch.
    async fn next_answer(
        &mut self,
    ) -> (usize, Asked<'f, 'a, S::Connection>, Answered<S::Connection>) {
        poll_fn(|cx| {
            for (index, Stretch { asked, .. }) in self.stretches.iter_mut().enumerate() {
                for at in 0..asked.len() {
                    if let Poll::Ready(answered) = asked[at].answer.poll_unpin(cx) {
                        return Poll::Ready((index, asked.remove(at), answered));
                    }
                }
            }
            Poll::Pending
        })
        .await
    }

    fn on_answer(
        &mut self,
        (index, asked, answered): (usize, Asked<'f, 'a, S::Connection>, Answered<S::Connection>),
    ) {
        let (follower, now, Asked { node, since, room, .. }) = (self.follower, self.now(), asked);
        let (answer, connection, took) = match answered {
            Ok(answered) => answered,
            Err(error) => {
                if matches!(error, admin::Error::TimedOut) {
                    self.answer_wait = follower.archiver.task.patience.min(2 * self.answer_wait);
                }
                self.idle.retain(|it| it.0 != node);
                self.page_times.insert(node, follower.round.max(now - since));
                follower.replicas.borrow_mut().remove(&node);
                return;
            }
        };
        self.idle.push((node, connection, now));
        match answer {
            Answer::Slots { values, more } if !values.is_empty() => {
                self.answer_wait = follower.answer_wait().max(self.answer_wait / 2);
                self.page_times.insert(node, took);
                self.last_source = Some(node);
                if more {
                    self.page_slots = Some(values.len() as u64);
                }
                self.on_slots(index, values, room);
                // The next slot may be on its way to this replica, or that may lag and hold the archive back.
                self.stretches[index].lacking.extend((!more).then_some(node));
            }
            answer => {
                let stretch = &mut self.stretches[index];
                stretch.lacking.insert(node);
                if answer == Answer::Replaced {
                    stretch.dropped_at.get_or_insert(now);
                }
            }
        }
    }

    fn on_slots(&mut self, index: usize, mut values: Vec<Value>, mut room: SemaphorePermit<'a>) {
        let (now, limit) = (self.now(), self.stretches.get(index + 1).map(|next| next.start));
        let stretch = &mut self.stretches[index];
        self.page_bytes = memory_of(&values).clamp(PAGE_BYTES, MOST_PAGE_BYTES);
        values.truncate(limit.map_or(usize::MAX, |limit| limit.since(stretch.end) as usize));
        let (after, bytes) = (stretch.end, memory_of(&values));
        stretch.end = after.plus(values.len() as u64);
        let _room = room.split(bytes).or(Some(room));
        stretch.pages.push(Page { after, values, bytes, _room });
        (stretch.lacking, stretch.dropped_at) = Default::default();
        for overtaken in stretch.asked.drain(..) {
            let time = self.page_times.entry(overtaken.node).or_default();
            *time = (*time).max(now - overtaken.since);
        }
    }

    fn is_read(&self, index: usize) -> bool {
        self.stretches.get(index + 1).is_some_and(|next| next.start == self.stretches[index].end)
    }

    fn pass_on(&mut self) {
        loop {
            self.follower.unstored.borrow_mut().extend(self.stretches[0].pages.drain(..));
            if !self.is_read(0) {
                return;
            }
            self.stretches.pop_front();
        }
    }
}

fn memory_of(values: &[Value]) -> usize {
    let batches = values.iter().flat_map(Value::batches);
    size_of_val(values) + batches.map(|it| size_of::<Batch>() + it.wire_bytes()).sum::<usize>()
}
