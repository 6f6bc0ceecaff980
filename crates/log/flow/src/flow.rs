//! The batcher's half of flow control: it keeps within its windows, and holds the requests that do
//! not fit.

use std::time::Duration;

use crate::time::kept_after;
use crate::{Cost, FairQueue, Overload, Time, Usage};

/// During an overload, a request is refused if it would wait longer than this.
const KEPT_WAIT: Duration = Duration::from_millis(15);

/// How much of a tenant's work one batcher may have in flight at one resource.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub size: Cost,
    /// How long it takes to be finished.
    pub round_trip: Duration,
    /// Whether nothing at all may be sent, because other batchers have the turn.
    pub is_closed: bool,
}

/// One tenant's requests from one batcher to one resource.
///
/// Requests pass straight through while the window has room. The last one may overdraw it, so no
/// request is too large to pass. The others wait in one line for each `K`, so that a tenant's hot spot
/// does not hold up the rest of its work.
///
/// Invariant: `held_cost` is the sum of the costs in `held`.
#[derive(Debug)]
pub struct Flow<K, T> {
    /// There is none until the resource has granted one, or while the resource is down.
    pub window: Option<Window>,
    in_flight: Cost,
    last_sent: Cost,
    /// Whether a closed window has been opened, and nothing has been sent since.
    has_unused_turn: bool,
    held: FairQueue<K, Held<T>>,
    held_cost: Cost,
    overload: Overload,
    /// What has been finished, and what has found no room, since the last report.
    done: Cost,
    offered: Cost,
    /// What has been refused. It fades, so that it counts as if it had waited for as long as it may.
    refused: Cost,
}

#[derive(Debug)]
struct Held<T> {
    since: Time,
    cost: Cost,
    request: T,
}

impl<K, T> Default for Flow<K, T> {
    fn default() -> Self {
        let (window, in_flight, last_sent, held, held_cost, overload, done, offered, refused) =
            Default::default();
        Flow {
            window,
            in_flight,
            last_sent,
            has_unused_turn: false,
            held,
            held_cost,
            overload,
            done,
            offered,
            refused,
        }
    }
}

impl<K: Ord + Copy, T> Flow<K, T> {
    /// Takes the window of a new grant. A turn lasts until it is used, since a write needs room at two
    /// resources at once, and their turns seldom coincide.
    pub fn set_window(&mut self, window: Option<Window>) {
        let is_closed = |window: Option<Window>| window.is_some_and(|it| it.is_closed);
        self.has_unused_turn |= is_closed(self.window) && !is_closed(window);
        self.window =
            window.map(|it| Window { is_closed: it.is_closed && !self.has_unused_turn, ..it });
    }

    /// Whether a new request may pass straight through.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.held.is_empty() && self.has_room()
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.window.is_none_or(|window| self.in_flight <= window.size && !window.is_closed)
    }

    /// Whether its window is full, or soon will be unless it hears what the resource has finished.
    #[inline]
    pub fn is_pressed(&self) -> bool {
        let is_half_full = |window: Window| (self.in_flight + self.held_cost) * 2 > window.size;
        self.window.is_some_and(|it| is_half_full(it) || it.is_closed && self.is_holding())
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// What is in flight, what is held back, and what has lately been refused.
    pub fn wanted(&self) -> Cost {
        self.in_flight + self.held_cost + self.refused
    }

    /// Whether it has nothing to report.
    pub fn is_idle(&self) -> bool {
        self.in_flight + self.done + self.refused + self.held_cost == Cost::ZERO
    }

    /// About how long a request would wait for room if it joined the end of the queue.
    pub fn wait(&self) -> Duration {
        self.window.map_or(Duration::ZERO, |Window { size, round_trip, is_closed }| {
            let ahead = (self.in_flight + self.held_cost).saturating_sub(size);
            let trips = ahead.as_secs() / size.max(self.in_flight).as_secs().max(1e-9);
            let trips = trips + f64::from(is_closed);
            Duration::try_from_secs_f64(round_trip.as_secs_f64() * trips).unwrap_or(Duration::MAX)
        })
    }

    /// Counts a request that has been sent. It may have waited in another flow.
    #[inline]
    pub fn on_sent(&mut self, cost: Cost) {
        self.in_flight += cost;
        (self.last_sent, self.has_unused_turn) = (cost, false);
    }

    /// The resource has finished some of what was sent.
    pub fn on_done(&mut self, cost: Cost) {
        self.in_flight -= cost;
        self.done += cost;
    }

    /// Stops counting up to this much of what is in flight, whether or not it will be finished.
    pub fn forget(&mut self, cost: Cost) {
        self.in_flight = self.in_flight.saturating_sub(cost);
    }

    /// Counts a request that is held or refused by another flow, if it would have found no room here either.
    pub fn on_held_elsewhere(&mut self, cost: Cost) {
        if !self.is_open() {
            self.offered += cost;
        }
    }

    pub fn on_refused(&mut self, cost: Cost) {
        self.refused += cost;
        self.offered += cost;
    }

    /// Whether a new request for this line must be refused. In an overload the longer lines lose.
    pub fn must_refuse(&mut self, line: K, now: Time) -> bool {
        self.overload.is_standing(now)
            && self.overload.must_shed(self.wait(), KEPT_WAIT, now)
            && self.held.len_of(line) * self.held.width() >= self.held.len().max(1)
    }

    pub fn hold(&mut self, line: K, cost: Cost, request: T, now: Time) {
        self.held_cost += cost;
        self.offered += cost;
        self.held.push(line, Held { since: now, cost, request });
    }

    /// The first request of each line, in the order of their turns.
    pub fn fronts(&self) -> impl Iterator<Item = (K, &T)> {
        self.held.keys().filter_map(|line| Some((line, &self.held.front(line)?.request)))
    }

    /// Takes the next request of a line. The caller must
    /// [count](Self::on_sent) it.
    pub fn release(&mut self, line: K) -> Option<T> {
        let Held { cost, request, .. } = self.held.pop_from(line)?;
        self.held.charge(line, cost);
        self.held_cost -= cost;
        Some(request)
    }

    /// Looks for an overload, and returns at `most` so many of the requests that have then waited too long. Those that
    /// joined a short queue are given the whole tolerated wait, since the window may have shrunk.
    ///
    /// Without an overload of its own, it returns only those that `is_refused_elsewhere`.
    pub fn shed(
        &mut self,
        most: usize,
        now: Time,
        mut is_refused_elsewhere: impl FnMut(&T) -> bool,
    ) -> Vec<T> {
        let lines: Vec<K> = self.held.keys().collect();
        let oldest =
            lines.iter().filter_map(|&line| self.held.front(line)).map(|it| it.since).min();
        // The estimate can show that the queue is long, but not that it has been so for long.
        let estimate = self.wait().min(Overload::TOLERATED_WAIT * 2);
        let wait = now.since(oldest.unwrap_or(now)).max(estimate);
        let mut shed = Vec::new();
        let must_shed = self.overload.must_shed(wait, KEPT_WAIT, now);
        let mut must_go = |held: &Held<T>| {
            now.since(held.since) > Overload::TOLERATED_WAIT
                && (must_shed || is_refused_elsewhere(&held.request))
        };
        for line in lines {
            while shed.len() < most
                && let Some(held) = self.held.remove_front_if(line, &mut must_go)
            {
                self.held_cost -= held.cost;
                shed.push(held.request);
            }
        }
        shed
    }

    /// Whether it must refuse a request that needs its resource too, and has waited too long in
    /// another flow. That refusal keeps its overload going.
    pub fn must_refuse_late(&mut self, now: Time) -> bool {
        self.overload.is_standing(now)
            && self.overload.must_shed(Overload::TOLERATED_WAIT, KEPT_WAIT, now)
    }

    /// Ends an `interval`, and says what to tell the resource about it.
    pub fn report<N>(
        &mut self,
        tenant: N,
        interval: Duration,
        is_held_elsewhere: bool,
    ) -> Usage<N> {
        let next = self.held.keys().next().and_then(|line| self.held.front(line));
        let next = next.map_or(self.last_sent, |it| it.cost);
        let kept = kept_after(interval, Overload::TOLERATED_WAIT);
        self.refused = Cost::from_secs(self.refused.as_secs() * kept);
        let wanted = self.wanted();
        Usage {
            tenant,
            done: std::mem::take(&mut self.done),
            offered: std::mem::take(&mut self.offered),
            wanted,
            next,
            is_holding: self.is_holding() || is_held_elsewhere,
        }
    }
}
