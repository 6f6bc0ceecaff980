//! The batcher's half of flow control: it obeys grants, and holds the requests that have no credit.

use std::time::Duration;

use crate::time::kept_after;
use crate::{Bucket, Cost, FairQueue, Overload, Time, Usage};

/// A flow may save up its rate for this long. That covers the time between a batcher's rounds.
const BURST: Duration = Duration::from_millis(10);

/// During an overload, a request is refused if it would wait longer than this. Requests that come in
/// pulses may wait for the pause between them too, or the resource would be idle then.
const KEPT_WAIT: Duration = Duration::from_millis(15);

/// Refusing a whole queue at once would hold up every other tenant of the batcher.
const MAX_SHED_AT_ONCE: usize = 4096;

/// Demand includes the rate that would clear the held requests in this time.
const DEMAND_HORIZON: Duration = Duration::from_millis(100);

/// One tenant's requests from one batcher to one resource.
///
/// Requests pass straight through until the resource grants a rate. Those beyond the rate wait in
/// one line for each `K`, so that a tenant's hot spot does not hold up the rest of its work.
///
/// Invariant: `held_cost` is the sum of the costs in `held`.
#[derive(Debug)]
pub struct Flow<K, T> {
    credit: Option<Bucket>,
    held: FairQueue<K, Held<T>>,
    held_cost: Cost,
    overload: Overload,
    /// What has been sent, and what has been refused, since the last report.
    sent: Cost,
    refused: Cost,
    /// The rate that was last reported as wanted.
    wanted: f64,
    /// When it last sent, and the longest pause in its sending that has lately wasted credit.
    last_sent: Time,
    pause: Duration,
}

#[derive(Debug)]
struct Held<T> {
    since: Time,
    cost: Cost,
    request: T,
}

impl<K, T> Default for Flow<K, T> {
    fn default() -> Self {
        let (held, overload, held_cost, sent, refused, last_sent, pause) = Default::default();
        Flow {
            credit: None,
            held,
            held_cost,
            overload,
            sent,
            refused,
            wanted: 0.0,
            last_sent,
            pause,
        }
    }
}

impl<K: Ord + Copy, T> Flow<K, T> {
    /// Takes the rate that the resource has granted. `None` lifts the limit.
    pub fn set_rate(&mut self, rate: Option<f64>, now: Time) {
        self.credit = rate.map(|rate| {
            let capacity = rate * BURST.as_secs_f64();
            let mut credit = self.credit.unwrap_or(Bucket::full(rate, capacity, now));
            credit.resize(rate, capacity, now);
            credit
        });
    }

    /// Whether a new request may pass straight through.
    #[inline]
    pub fn is_open(&self, now: Time) -> bool {
        self.held.is_empty() && self.has_credit(now)
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// Whether it has nothing to report.
    pub fn is_idle(&self) -> bool {
        self.sent + self.refused + self.held_cost == Cost::ZERO
    }

    /// About how long a request would wait for credit if it joined the end of the queue.
    pub fn wait(&self, now: Time) -> Duration {
        self.credit.map_or(Duration::ZERO, |it| it.wait_after(self.held_cost.as_secs(), now))
    }

    /// When there will next be credit.
    pub fn ready_at(&self, now: Time) -> Time {
        now + self.credit.map_or(Duration::ZERO, |it| it.wait_after(0.0, now))
    }

    /// Charges for a request that has been sent. It may have waited in another flow.
    #[inline]
    pub fn on_sent(&mut self, cost: Cost, now: Time) {
        self.sent += cost;
        if let Some(credit) = &mut self.credit {
            credit.spend(cost.as_secs(), now);
            let pause = now.since(std::mem::replace(&mut self.last_sent, now));
            if self.held.is_empty() && self.overload.is_standing(now) {
                self.pause = (self.pause + pause.saturating_sub(BURST)).min(DEMAND_HORIZON);
            }
        }
    }

    pub fn on_refused(&mut self, cost: Cost) {
        self.refused += cost;
    }

    /// Whether a new request for this line must be refused. In an overload the longer lines lose.
    pub fn must_refuse(&mut self, line: K, now: Time) -> bool {
        self.overload.is_standing(now)
            && self.overload.must_shed(self.wait(now), KEPT_WAIT + self.pause, now)
            && self.held.len_of(line) * self.held.width() >= self.held.len().max(1)
    }

    pub fn hold(&mut self, line: K, cost: Cost, request: T, now: Time) {
        self.held_cost += cost;
        self.held.push(line, Held { since: now, cost, request });
    }

    /// The next request of a line that `is_ready`, if there is credit. The caller must
    /// [charge](Self::on_sent) for it.
    pub fn release(&mut self, is_ready: impl FnMut(K) -> bool, now: Time) -> Option<T> {
        if !self.has_credit(now) {
            return None;
        }
        let (line, Held { cost, request, .. }) = self.held.pop(is_ready)?;
        self.held.charge(line, cost);
        self.held_cost -= cost;
        Some(request)
    }

    /// Looks for an overload, and returns the requests that have then waited too long. Those that
    /// joined a short queue are given the whole tolerated wait, since the rate may have fallen.
    pub fn shed(&mut self, now: Time) -> Vec<T> {
        let lines: Vec<K> = self.held.keys().collect();
        let oldest =
            lines.iter().filter_map(|&line| self.held.front(line)).map(|it| it.since).min();
        let mut shed = Vec::new();
        if self.overload.must_shed(
            now.since(oldest.unwrap_or(now)).max(self.wait(now)),
            KEPT_WAIT,
            now,
        ) {
            let is_late =
                |held: &Held<T>| now.since(held.since) > Overload::TOLERATED_WAIT + self.pause;
            for line in lines {
                while shed.len() < MAX_SHED_AT_ONCE
                    && let Some(held) = self.held.remove_front_if(line, is_late)
                {
                    self.held_cost -= held.cost;
                    shed.push(held.request);
                }
            }
        }
        shed
    }

    /// Ends an `interval`, and says what to tell the resource about it.
    pub fn report<N>(&mut self, tenant: N, interval: Duration) -> Usage<N> {
        let (sent, refused) = (std::mem::take(&mut self.sent), std::mem::take(&mut self.refused));
        let wanted = (sent + refused).per(interval) + self.held_cost.per(DEMAND_HORIZON);
        self.wanted = wanted + (self.wanted - wanted) * kept_after(interval, DEMAND_HORIZON / 2);
        self.pause = self.pause.mul_f64(kept_after(interval, DEMAND_HORIZON * 5));
        Usage { tenant, sent: sent.per(interval) as f32, wanted: self.wanted as f32 }
    }

    #[inline]
    fn has_credit(&self, now: Time) -> bool {
        self.credit.as_ref().is_none_or(|credit| credit.has_credit(now))
    }
}
