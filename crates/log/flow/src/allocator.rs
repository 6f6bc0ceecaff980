//! The resource's half of flow control: it decides how much work each tenant may have in flight.
//!
//! Nobody configures a capacity. By Little's law, the work in flight is the rate at which work gets
//! done, times the time that each piece takes. So a resource measures the rate, chooses the time (its
//! *horizon*), and divides their product between the tenants as *windows*. While the resource has
//! room to spare, work takes less than the horizon, and the windows grow faster than they fill.
//!
//! A window bounds the queue whatever happens: when the resource stalls, or a tenant's work turns out
//! to be dearer than its price, the batchers stop sending without being told.

mod flood;
mod horizon;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::flood::Flood;
use self::horizon::Horizon;
use self::turns::Turns;
use crate::time::kept_after;
use crate::{Cost, Time};

/// A tenant is flooding if what it cannot send is this many times the resource's whole capacity.
const FLOOD: f64 = 3.0;
/// Once that is confirmed, it goes on flooding until that is less than this many times. Clients that are refused keep most of a flood to themselves.
const FLOOD_END: f64 = 1.0;
/// While the queue is long, what gets done is the capacity. An older measurement then fades in this time.
const CAPACITY_MEMORY: Duration = Duration::from_millis(500);
/// A tenant is being held back if this share of its work finds no room.
const NOTICEABLE: f64 = 0.05;
/// Rates and costs are averaged over about this time, or over [`Queue::service`] if that is longer.
/// A slow disk finishes its work in bursts, and windows must not close between them.
const MEMORY: Duration = Duration::from_millis(200);
/// A tenant's window is at most this many times what its own work needs, so a flood starts slowly.
const SLOW_START: f64 = 2.0;
/// A tenant may exceed its share by this many times what it has been leaving unused.
const BURST: f64 = 2.0;
/// A tenant's windows have failed to hold it back if it has this many times its share in the queue.
const OVERDRAWN: f64 = 2.0;
/// Up to this many batchers never take turns. One request from each makes only a short queue.
const FEW_BATCHERS: usize = 16;
/// A batcher that has had no work of a tenant counts as wanting this share of the mean.
const LEAST_PART: f64 = 0.125;
/// A tenant or a batcher is forgotten when it has not been reported for this long.
const TENANT_MEMORY: Duration = Duration::from_secs(10);
const BATCHER_MEMORY: Duration = Duration::from_secs(1);
/// Bounds on what reports can make a resource believe or remember.
const MAX_REPORTED_COST: Cost = Cost::from_micros(10_000_000);
const MAX_REPORTED_TENANTS: usize = 4096;
const MAX_TENANTS: usize = 65_536;

/// Whom work is charged to.
pub trait Tenant: Ord + Copy {
    /// Whether it is the cluster's own work, such as moving data between shards. That gets a tenant's share,
    /// since it may be what ends an overload. But it never makes a resource count as shared.
    fn is_background(self) -> bool;
}

/// One tenant's use of a resource through one batcher, at list prices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage<K> {
    pub tenant: K,
    /// What the resource has finished since the batcher's last report.
    pub done: Cost,
    /// What has arrived in that time and found no room.
    pub offered: Cost,
    /// What is in flight, what is held back, and what has lately been refused.
    pub wanted: Cost,
    /// What the next request costs. If none is held for this resource, it is what the last one did.
    pub next: Cost,
    /// Whether any of the tenant's requests is held. One that waits for another resource may need this one too.
    pub is_holding: bool,
}

/// How much one batcher may have in flight at a resource, at list prices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant<K> {
    /// For each tenant that the batcher reported, in the same order.
    pub windows: Vec<(K, Cost)>,
    /// For each other tenant.
    pub others: Cost,
    /// How long the resource expects to take over a full window.
    pub horizon: Duration,
    /// The reported tenants that may send nothing until the next grant, since other batchers have the turn.
    pub closed: Vec<K>,
}

/// The state of a resource's queue.
#[derive(Clone, Copy, Debug)]
pub struct Queue {
    /// How long ago its oldest unfinished work arrived.
    pub age: Duration,
    /// How long work takes when there is no queue.
    pub service: Duration,
    /// Whether some work takes far longer than `service`, as a disk's syncs do. Such a resource needs a
    /// long queue to be kept busy, and gives that up only for a flood.
    pub is_uneven: bool,
    /// The wait to aim for beside a flood. Otherwise the aim is a multiple of it.
    pub target: Duration,
    /// A window of this size is granted however little gets done.
    pub least_window: Cost,
}

/// Who is using a resource. That decides how it trades a short queue against being kept busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sharing {
    /// At most one tenant, which delays nobody else. The resource is never left idle.
    #[default]
    Alone,
    /// Several tenants. The queue is short for some of the time.
    Shared,
    /// Several, of which one asks for far more than it can get. The queue is nearly always short.
    Flooded,
}

impl Queue {
    fn aim(self, sharing: Sharing) -> Duration {
        match sharing {
            Sharing::Flooded => self.target,
            Sharing::Shared if !self.is_uneven => self.target * 4,
            Sharing::Shared | Sharing::Alone => self.target * 8,
        }
    }

    /// How many times longer the wait is than it should be.
    fn excess(self, sharing: Sharing) -> f64 {
        self.age.saturating_sub(self.service).div_duration_f64(self.aim(sharing))
    }
}

/// Computes one resource's grants. `B` names a batcher, and `K` a tenant.
///
/// Batchers count work at list prices. Work that they cannot price, such as a long answer, is a
/// *surcharge*, which the resource adds itself. Shares are fair in *true costs*, which include it.
#[derive(Debug)]
pub struct Allocator<B, K> {
    /// Each batcher's latest report, and when it came.
    reports: BTreeMap<B, (Time, Vec<Usage<K>>)>,
    /// How many of those reports name any tenant.
    busy_batchers: usize,
    tenants: BTreeMap<K, Account>,
    /// Of the tenants whose batchers must take turns.
    turns: BTreeMap<K, Turns<B>>,
    horizon: Horizon,
    sharing: Sharing,
    /// What the sums fade over. See [`MEMORY`].
    memory: Duration,
    /// The most work that has lately been done within `memory`, at true costs. It does not fade during a
    /// flood. Otherwise a tenant that was held back for flooding might seem to flood at any rate.
    capacity_secs: f64,
    flood: Flood,
    /// The recent work of the busiest tenant that is not flooding.
    busiest_secs: f64,
    /// The fair share of a tenant.
    level_secs: f64,
    /// When all of this was last brought up to date, and whether any work has been done since.
    reviewed: Time,
    has_progressed: bool,
}

/// One tenant's recent work, in seconds. The sums fade over the allocator's `memory`.
#[derive(Debug, Default)]
struct Account {
    priced_secs: f64,
    surcharge_secs: f64,
    offered_secs: f64,
    is_flooding: bool,
    /// The sum of what the batchers' latest reports want, and how many of them name the tenant.
    wanted: Cost,
    batchers: usize,
    /// The sum of their next requests, by which they could overdraw their windows.
    next: Cost,
    reported: Time,
}

impl<B, K> Default for Allocator<B, K> {
    fn default() -> Self {
        let (reports, tenants, horizon, sharing, flood, reviewed, has_progressed) =
            Default::default();
        let (capacity_secs, busiest_secs, level_secs) = (0.0, 0.0, 0.0);
        Allocator {
            reports,
            busy_batchers: 0,
            tenants,
            turns: BTreeMap::new(),
            horizon,
            sharing,
            memory: MEMORY,
            capacity_secs,
            flood,
            busiest_secs,
            level_secs,
            reviewed,
            has_progressed,
        }
    }
}

impl<B: Ord + Copy, K: Tenant> Allocator<B, K> {
    pub fn sharing(&self) -> Sharing {
        self.sharing
    }

    /// About how much work the resource has done in the last `span`, as far as it remembers.
    pub fn done_within(&self, span: Duration) -> Cost {
        let done_secs = self.tenants.values().map(Account::true_secs).sum::<f64>();
        Cost::from_secs(done_secs * span.div_duration_f64(self.memory).min(1.0))
    }

    /// How many batchers had any work in their latest reports.
    pub fn busy_batchers(&self) -> usize {
        self.busy_batchers
    }

    /// Charges for work that has been done, and that a batcher could not price.
    pub fn surcharge(&mut self, tenant: K, cost: Cost) {
        if let Some(account) = self.tenants.get_mut(&tenant) {
            account.surcharge_secs += cost.as_secs();
        }
    }

    /// Takes a batcher's report, and returns its grant.
    pub fn on_report(&mut self, from: B, usage: &[Usage<K>], queue: Queue, now: Time) -> Grant<K> {
        self.forget(from);
        let mut usage: Vec<_> =
            usage.iter().take(MAX_REPORTED_TENANTS).map(Usage::bounded).collect();
        usage.retain(|it| self.record(it, now));
        // A review visits every tenant, so it is not done for every report.
        if self.level_secs == 0.0 || now.since(self.reviewed) >= queue.target / 4 {
            self.review(queue, now);
        }
        let mut grant = self.divide(&usage, queue.least_window.as_secs());
        let waiting = usage.iter().filter(|it| !self.has_turn(from, it, queue, now));
        grant.closed = waiting.map(|it| it.tenant).collect();
        self.busy_batchers += usize::from(!usage.is_empty());
        self.reports.insert(from, (now, usage));
        grant
    }

    /// Returns false if there is no room for another tenant.
    fn record(&mut self, usage: &Usage<K>, now: Time) -> bool {
        if self.tenants.len() >= MAX_TENANTS && !self.tenants.contains_key(&usage.tenant) {
            return false;
        }
        let account = self.tenants.entry(usage.tenant).or_default();
        account.priced_secs += usage.done.as_secs();
        account.offered_secs += usage.offered.as_secs();

        account.wanted += usage.wanted;
        account.next += usage.next;
        (account.batchers, account.reported) = (account.batchers + 1, now);
        self.has_progressed |= usage.done > Cost::ZERO;
        true
    }

    fn forget(&mut self, batcher: B) {
        let Some((_, report)) = self.reports.remove(&batcher) else { return };
        self.busy_batchers -= usize::from(!report.is_empty());
        for usage in report {
            let account = self.tenants.get_mut(&usage.tenant).expect("a reported tenant is known");
            account.wanted -= usage.wanted;
            account.next -= usage.next;
            account.batchers -= 1;
        }
    }

    /// Adjusts the horizon, and works out the fair share of the work that may then be in flight.
    ///
    /// A resource that has stalled shows nothing of its capacity, and load is not the reason for its
    /// queue. So time passes only once something gets done, and a long stall counts as a short one.
    fn review(&mut self, queue: Queue, now: Time) {
        let is_stalled =
            !std::mem::take(&mut self.has_progressed) && queue.excess(self.sharing) > 1.0;
        let before = if is_stalled { now } else { std::mem::replace(&mut self.reviewed, now) };
        let elapsed = now.since(before).min(MEMORY);
        self.fade(elapsed, MEMORY.max(queue.service), now);
        let done_secs = self.tenants.values().map(Account::true_secs).sum::<f64>();
        self.find_floods(done_secs, queue, elapsed);
        let mut tenants = self.tenants.iter().filter(|(it, _)| !it.is_background());
        let is_shared = tenants.clone().nth(1).is_some();
        let seems_flooded = is_shared && tenants.any(|(_, it)| it.is_flooding);
        let is_full = queue.excess(Sharing::Shared) > 1.0;
        self.sharing = match self.flood.must_cut(seems_flooded, is_full, now) {
            true => Sharing::Flooded,
            false if is_shared => Sharing::Shared,
            false => Sharing::Alone,
        };
        let others = self.tenants.values().filter(|it| !it.is_flooding);
        self.busiest_secs = others.map(Account::true_secs).fold(0.0, f64::max);
        let is_holding_back =
            self.tenants.values().any(|it| it.offered_secs > it.priced_secs * NOTICEABLE);
        self.horizon.adjust(queue, self.sharing, is_holding_back, elapsed);
        let total_secs = queue.least_window.as_secs() + self.in_flight_for(done_secs);
        let demands = self.tenants.values().map(Account::demand_secs);
        self.level_secs = fair_level(total_secs, demands);
        self.review_turns(queue, now);
    }

    /// Brings the capacity up to date, and compares each tenant's excess with it.
    fn find_floods(&mut self, done_secs: f64, queue: Queue, elapsed: Duration) {
        if self.sharing != Sharing::Flooded && queue.excess(self.sharing) > 1.0 {
            self.capacity_secs *= kept_after(elapsed, CAPACITY_MEMORY);
        }
        self.capacity_secs = self.capacity_secs.max(done_secs);
        for account in self.tenants.values_mut() {
            let times =
                if account.is_flooding && self.flood.is_confirmed() { FLOOD_END } else { FLOOD };
            account.is_flooding =
                account.offered_secs * account.markup() > self.capacity_secs * times;
        }
    }

    /// Finds the tenants whose batchers must take turns. A lone tenant's queue delays nobody else.
    ///
    /// Turns slow a tenant down. So a long queue is no ground for them unless one request from each
    /// of its batchers could explain that queue.
    fn review_turns(&mut self, queue: Queue, now: Time) {
        let most_secs = self.unforced_level_secs() * OVERDRAWN;
        let can_overdraw = |account: &Account| {
            self.sharing != Sharing::Alone
                && account.batchers > FEW_BATCHERS
                && account.next.as_secs() * account.markup() > most_secs
        };
        self.turns.retain(|tenant, turns| {
            turns.are_needed(now) && self.tenants.get(tenant).is_some_and(can_overdraw)
        });
        for (&tenant, account) in self.tenants.iter().filter(|(_, it)| can_overdraw(it)) {
            if account.true_secs() * queue.age.div_duration_f64(self.memory) > most_secs {
                self.turns.entry(tenant).or_insert_with(|| Turns::new(now));
            }
        }
    }

    /// The fair share, without the longer horizon that a flood may force on the other tenants.
    fn unforced_level_secs(&self) -> f64 {
        self.level_secs * self.horizon.unforced().div_duration_f64(self.horizon.usual())
    }

    /// Whether the batcher may use its window until its next report.
    fn has_turn(&mut self, from: B, usage: &Usage<K>, queue: Queue, now: Time) -> bool {
        let share = Cost::from_secs(self.unforced_level_secs());
        let Some(turns) = self.turns.get_mut(&usage.tenant) else { return true };
        let cost = Cost::from_secs(usage.next.as_secs() * self.tenants[&usage.tenant].markup());
        let unfinished = now.before(queue.age + queue.target);
        turns.take(from, usage.is_holding.then_some(cost), share, unfinished, now)
    }

    /// The sums are also scaled to the new `memory`, so that they stand for the same rates.
    fn fade(&mut self, elapsed: Duration, memory: Duration, now: Time) {
        let scale = memory.div_duration_f64(std::mem::replace(&mut self.memory, memory));
        self.capacity_secs *= scale;
        let is_silent = |(_, (at, _)): &(&B, &(Time, _))| now.since(*at) > BATCHER_MEMORY;
        let silent: Vec<B> = self.reports.iter().filter(is_silent).map(|(&it, _)| it).collect();
        silent.into_iter().for_each(|batcher| self.forget(batcher));
        if self.sharing != Sharing::Flooded {
            self.capacity_secs *= kept_after(elapsed, TENANT_MEMORY);
        }
        let kept = kept_after(elapsed, memory) * scale;
        self.tenants.retain(|_, account| {
            account.priced_secs *= kept;
            account.surcharge_secs *= kept;
            account.offered_secs *= kept;
            account.batchers > 0 || now.since(account.reported) < TENANT_MEMORY
        });
    }

    /// How much must be in flight for this much to get done in each `memory`.
    fn in_flight_for(&self, done_secs: f64) -> f64 {
        done_secs * self.horizon.usual().div_duration_f64(self.memory)
    }

    /// A tenant that wants more than its share has that share divided between its batchers, in proportion
    /// to what each wants. Any other may use a whole share at each.
    fn divide(&self, usage: &[Usage<K>], least_secs: f64) -> Grant<K> {
        let window = |&Usage { tenant, wanted, .. }: &Usage<K>| {
            let account = &self.tenants[&tenant];
            let share = self.share_of(account, least_secs);
            let part = if account.demand_secs() > share { account.part_for(wanted) } else { 1.0 };
            (tenant, Cost::from_secs(share * part / account.markup()))
        };
        let others = Cost::from_secs(self.level_secs.min(least_secs));
        let windows = usage.iter().map(window).collect();
        Grant { windows, others, horizon: self.horizon.usual(), closed: Vec::new() }
    }

    /// What a tenant may have in flight through all batchers, at true costs.
    fn share_of(&self, account: &Account, least_secs: f64) -> f64 {
        let (fair, used) = (self.level_secs, self.in_flight_for(account.true_secs()));
        let share =
            match account.is_flooding {
                // A cut below what another tenant uses would only hand that one the flood's share.
                true => (fair * self.horizon.part_for_a_flood()).max(fair.min(least_secs.max(
                    self.busiest_secs * self.horizon.unforced().div_duration_f64(self.memory),
                ))),
                // Shares are fair over time, so a tenant that has been using less may have a burst.
                false => fair + (fair - used).max(0.0) * BURST,
            };
        share.min(least_secs + used * SLOW_START)
    }
}

impl<K: Copy> Usage<K> {
    /// Keeps a faulty sidecar's report from doing lasting harm.
    fn bounded(&self) -> Usage<K> {
        let [done, offered, wanted, next] =
            [self.done, self.offered, self.wanted, self.next].map(|it| it.min(MAX_REPORTED_COST));
        Usage { done, offered, wanted, next, ..*self }
    }
}

impl Account {
    /// How many times its list price the tenant's work really costs.
    fn markup(&self) -> f64 {
        1.0 + self.surcharge_secs / self.priced_secs.max(Cost::from_micros(1).as_secs())
    }

    fn true_secs(&self) -> f64 {
        self.priced_secs + self.surcharge_secs
    }

    fn demand_secs(&self) -> f64 {
        self.wanted.as_secs() * self.markup()
    }

    /// The part of the tenant's share that goes to a batcher which wants this much.
    fn part_for(&self, wanted: Cost) -> f64 {
        (wanted.as_secs() / self.wanted.as_secs() + LEAST_PART / self.batchers as f64)
            / (1.0 + LEAST_PART)
    }
}

/// The most that a tenant may have, if `budget` is divided fairly between these demands. Whatever nobody
/// wants is added to the largest.
pub fn fair_level(mut budget: f64, demands: impl Iterator<Item = f64>) -> f64 {
    let mut demands: Vec<_> = demands.filter(|&it| it > 0.0).collect();
    demands.sort_by(f64::total_cmp);
    let mut level = budget;
    for (sharers, &wanted) in (1..=demands.len()).rev().zip(&demands) {
        level = budget / sharers as f64;
        if wanted >= level {
            break;
        }
        budget -= wanted;
    }
    level
}
