//! The resource's half of flow control: it divides its capacity between the tenants.
//!
//! Nobody configures a capacity. While a resource has a queue, the rate at which it gets work done is
//! its capacity. It grants a little less than that to shorten its queue, and more to find out whether
//! there is room. A grant is a rate, and each replaces the last. So grants add up alike for three
//! batchers or three hundred, and a lost one does no harm.

mod budget;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::budget::{Budget, LEAST_SHARE};
use crate::time::kept_after;
use crate::{Cost, Time};

/// A tenant that is alone may have a queue this many times the target, since it delays nobody else.
const LONE_TENANT_TARGETS: u32 = 2;
/// Costs are averaged over about this time, in steps of this length.
const COST_MEMORY: Duration = Duration::from_millis(600);
const COST_STEP: Duration = Duration::from_millis(25);
/// A tenant or a batcher is forgotten when it has not been reported for this long.
const TENANT_MEMORY: Duration = Duration::from_secs(10);
const BATCHER_MEMORY: Duration = Duration::from_secs(1);
/// Bounds on what reports can make a resource believe or remember. The rate is in cores.
const MAX_REPORTED_RATE: f32 = 100.0;
const MAX_REPORTED_TENANTS: usize = 4096;
const MAX_TENANTS: usize = 65_536;
/// The cluster's own work has this weight, where a tenant has one.
const BACKGROUND_WEIGHT: f64 = 0.1;

/// Whom work is charged to.
pub trait Tenant: Ord + Copy {
    /// Whether it is the cluster's own work, such as moving data between shards.
    fn is_background(self) -> bool;
}

/// What one tenant has lately asked of a resource through one batcher, as rates at list prices.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage<K> {
    pub tenant: K,
    pub sent: f32,
    /// What was sent, what was refused, and what is still being held.
    pub wanted: f32,
}

/// The rates at which one batcher may send to a resource that has a queue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant<K> {
    /// For each tenant that the batcher reported, in the same order.
    pub rates: Vec<(K, f32)>,
    /// For each other tenant.
    pub others: f32,
}

/// The state of a resource's queue.
#[derive(Clone, Copy, Debug)]
pub struct Queue {
    /// How long ago its oldest unfinished work arrived.
    pub age: Duration,
    /// How much work is in it, from 0 for none to 1 for enough to keep the resource busy.
    pub fill: f32,
    /// The age to aim for.
    pub target: Duration,
    /// No less than this rate is granted in all.
    pub least_rate: f64,
}

impl Queue {
    /// The part of the age that load can explain. On a slow disk, or a machine that is starved of
    /// processors, even a nearly empty queue is old. Granting less would not help, and would never stop.
    fn delay(self) -> Duration {
        self.age.mul_f32(self.fill.min(1.0))
    }
}

/// Computes one resource's grants. `B` names a batcher, and `K` a tenant.
///
/// Batchers count work at list prices, and the resource counts it in bytes. What batchers say that
/// they sent, against the bytes that arrived, gives the price of a byte. Work that batchers cannot
/// price, such as a long answer, is a *surcharge*. A *true cost* includes it.
#[derive(Debug)]
pub struct Allocator<B, K> {
    /// Each batcher's latest report, and when it came.
    reports: BTreeMap<B, (Time, Vec<Usage<K>>)>,
    tenants: BTreeMap<K, Account>,
    /// The list price of all that was sent, in seconds, and the bytes that arrived. Both sums fade.
    priced_secs: f64,
    arrived_bytes: f64,
    /// The same since they last faded. It is left out if nothing arrived, since the batchers were then
    /// sending everything to another node.
    fresh: (f64, f64),
    /// What has been done since the budget was last set.
    done_bytes: usize,
    done_surcharge: Cost,
    budget: Budget,
    faded: Time,
}

/// What a tenant's work has lately cost, in seconds. Both sums fade.
#[derive(Debug, Default)]
struct Account {
    priced_secs: f64,
    surcharge_secs: f64,
    reported: Time,
    faded: Time,
    /// The list price of what was sent too lately to have been done, by when it was reported. Counting
    /// it would make a flood of dear requests look cheap for as long as its queue grows.
    queued: VecDeque<(Time, f64)>,
}

/// What one tenant wants through all batchers, at true costs.
#[derive(Clone, Copy, Default)]
struct Demand {
    wanted: f64,
    batchers: usize,
}

impl<B, K> Default for Allocator<B, K> {
    fn default() -> Self {
        let (reports, tenants, done_bytes, done_surcharge, budget, faded) = Default::default();
        let (priced_secs, arrived_bytes) = (0.0, 0.0);
        Allocator {
            reports,
            tenants,
            priced_secs,
            arrived_bytes,
            fresh: (0.0, 0.0),
            done_bytes,
            done_surcharge,
            budget,
            faded,
        }
    }
}

impl<B: Ord + Copy, K: Tenant> Allocator<B, K> {
    /// Whether more than one tenant has lately used the resource.
    fn is_shared(&self) -> bool {
        self.tenants.keys().filter(|it| !it.is_background()).nth(1).is_some()
    }

    pub fn on_arrived(&mut self, bytes: usize) {
        self.fresh.1 += bytes as f64;
    }

    pub fn on_done(&mut self, bytes: usize) {
        self.done_bytes += bytes;
    }

    /// Charges for work that has been done, and that a batcher could not price.
    pub fn surcharge(&mut self, tenant: K, cost: Cost) {
        if let Some(account) = self.tenants.get_mut(&tenant) {
            account.surcharge_secs += cost.as_secs();
            self.done_surcharge += cost;
        }
    }

    /// Takes a batcher's report, and returns its grant. `None` means that there is no limit.
    pub fn on_report(
        &mut self,
        from: B,
        usage: &[Usage<K>],
        queue: Queue,
        now: Time,
    ) -> Option<Grant<K>> {
        let usage: Vec<_> = usage.iter().take(MAX_REPORTED_TENANTS).map(Usage::plausible).collect();
        let before = self.reports.insert(from, (now, usage.clone()));
        let interval = before.map_or(Duration::ZERO, |(at, _)| now.since(at));
        for &Usage { tenant, sent, .. } in &usage {
            if self.tenants.len() >= MAX_TENANTS && !self.tenants.contains_key(&tenant) {
                continue;
            }
            let (account, secs) =
                (self.tenants.entry(tenant).or_default(), f64::from(sent) * interval.as_secs_f64());
            account.add(secs, queue.delay().saturating_sub(interval / 2), now);
            self.fresh.0 += secs;
        }
        self.fade(now);
        if self.budget.is_due(queue.target, now) {
            let bytes = std::mem::take(&mut self.done_bytes) as f64;
            let priced_secs = bytes * self.priced_secs / self.arrived_bytes.max(1.0);
            let done_secs = priced_secs + std::mem::take(&mut self.done_surcharge).as_secs();
            let target = queue.target * if self.is_shared() { 1 } else { LONE_TENANT_TARGETS };
            let wanted = self.demands().values().map(|it| it.wanted).sum();
            self.budget.adjust(Queue { target, ..queue }, (done_secs, wanted), interval, now);
        }
        Some(self.divide(self.budget.rate()?, &self.demands(), &usage))
    }

    fn demands(&self) -> BTreeMap<K, Demand> {
        let mut demands = BTreeMap::<K, Demand>::new();
        for &Usage { tenant, wanted, .. } in self.reports.values().flat_map(|(_, usage)| usage) {
            let demand = demands.entry(tenant).or_default();
            demand.wanted += f64::from(wanted) * self.markup(tenant);
            demand.batchers += 1;
        }
        demands
    }

    /// Gives each tenant its max-min fair share. One that wants more has that share divided between
    /// its batchers, in proportion to what each wants. Any other may use a whole share at each.
    ///
    /// The budget is less than the capacity while the queue is being shortened. That cut falls on
    /// those who caused the queue: a tenant bears it as far as it wants more than its share.
    fn divide(&self, budget: f64, demands: &BTreeMap<K, Demand>, usage: &[Usage<K>]) -> Grant<K> {
        let weighted = demands.iter().map(|(&it, demand)| (demand.wanted, weight(it)));
        let (level, capacity) = (fair_level(budget, weighted.clone()), self.budget.capacity());
        // A tenant that uses most of the capacity has caused the queue, even if it wants no more.
        let uncut = fair_level(capacity, weighted).min(capacity / 2.0);
        let rate = |&Usage { tenant, wanted, .. }: &Usage<K>| {
            let Demand { wanted: total, batchers } = demands[&tenant];
            let (uncut, markup) = (uncut * weight(tenant), self.markup(tenant));
            let share = (level * weight(tenant)).max(uncut * (uncut / total).min(1.0).powi(2));
            // A batcher that has only just been asked for work must be able to send some.
            let least = total / batchers as f64 * LEAST_SHARE;
            let part = (f64::from(wanted) * markup + least) / (total + least * batchers as f64);
            (tenant, (share / markup * if total > share { part } else { 1.0 }) as f32)
        };
        Grant { rates: usage.iter().map(rate).collect(), others: level as f32 }
    }

    /// How many times its list price the tenant's work really costs.
    fn markup(&self, tenant: K) -> f64 {
        let account = self.tenants.get(&tenant).filter(|it| it.priced_secs > 0.0);
        account.map_or(1.0, |it| 1.0 + it.surcharge_secs / it.priced_secs)
    }

    fn fade(&mut self, now: Time) {
        if now.since(self.faded) >= COST_STEP {
            let kept = kept_after(now.since(std::mem::replace(&mut self.faded, now)), COST_MEMORY);
            let (priced_secs, bytes) = std::mem::take(&mut self.fresh);
            if bytes > 0.0 {
                self.priced_secs = self.priced_secs * kept + priced_secs;
                self.arrived_bytes = self.arrived_bytes * kept + bytes;
            }
            self.reports.retain(|_, (reported, _)| now.since(*reported) < BATCHER_MEMORY);
            self.tenants.retain(|_, account| now.since(account.reported) < TENANT_MEMORY);
        }
    }
}

impl<K: Copy> Usage<K> {
    /// A report may come from a sidecar, which is not trusted.
    fn plausible(&self) -> Usage<K> {
        let bound = |rate: f32| if rate > 0.0 { rate.min(MAX_REPORTED_RATE) } else { 0.0 };
        Usage { tenant: self.tenant, sent: bound(self.sent), wanted: bound(self.wanted) }
    }
}

impl Account {
    /// The sums fade only when work is added. So a tenant's markup stays while it is held back.
    fn add(&mut self, priced_secs: f64, delay: Duration, now: Time) {
        match self.queued.back_mut() {
            Some((at, sum)) if now.since(*at) < COST_STEP => *sum += priced_secs,
            _ => self.queued.push_back((now, priced_secs)),
        }
        while let Some((at, secs)) =
            self.queued.pop_front_if(|it| now.since(it.0) >= delay.min(COST_MEMORY))
        {
            let elapsed = at.since(std::mem::replace(&mut self.faded, at));
            let kept =
                if secs > 0.0 { kept_after(elapsed.min(COST_MEMORY), COST_MEMORY) } else { 1.0 };
            self.priced_secs = self.priced_secs * kept + secs;
            self.surcharge_secs *= kept;
        }
        self.reported = now;
    }
}

fn weight(tenant: impl Tenant) -> f64 {
    if tenant.is_background() { BACKGROUND_WEIGHT } else { 1.0 }
}

/// The most that a tenant of weight one may have, if `budget` is divided fairly between these
/// demands, each with its weight. Whatever nobody wants is added to the largest.
fn fair_level(mut budget: f64, demands: impl Iterator<Item = (f64, f64)>) -> f64 {
    let mut demands: Vec<_> = demands.collect();
    demands.sort_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));
    let (mut weights, mut level) = (demands.iter().map(|it| it.1).sum::<f64>(), budget);
    for (wanted, weight) in demands {
        level = budget / weights;
        if wanted >= level * weight {
            break;
        }
        (budget, weights) = (budget - wanted, weights - weight);
    }
    level
}
