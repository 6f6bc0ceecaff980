//! An allocator and its flows together, in front of a model of a resource that serves in order.

use std::collections::VecDeque;
use std::ops::Range;

use super::*;
use crate::{Flow, Window};

const STEP: Duration = Duration::from_millis(1);
const REQUEST: Cost = Cost::from_micros(10);
/// The resource finishes this many requests in a step, at list prices.
const CAPACITY: usize = 100;
/// Each batcher reports once in this many steps, at a moment of its own.
const REPORT_STEPS: u32 = 2;
/// The same in a cluster of 300 batchers, which ping less often.
const SELDOM_REPORT_STEPS: u32 = 40;
const QUEUE: Queue = Queue {
    age: Duration::ZERO,
    service: Duration::ZERO,
    is_uneven: false,
    target: Duration::from_millis(5),
    least_window: Cost::from_micros(100),
};
const PLANNER: char = 'p';

impl Tenant for char {
    fn is_background(self) -> bool {
        self == PLANNER
    }
}

/// A tenant that offers `load` times the capacity through some batchers. Each of its requests
/// costs `markup` times the list price.
#[derive(Clone)]
struct Source {
    tenant: char,
    batchers: Range<usize>,
    load: f64,
    markup: usize,
}

fn source(tenant: char, batchers: Range<usize>, load: f64) -> Source {
    Source { tenant, batchers, load, markup: 1 }
}

/// One tenant at one batcher.
#[derive(Default)]
struct Sender {
    /// Each request is represented by its markup.
    flow: Flow<(), usize>,
    /// The part of the next request that has arrived.
    arrived: f64,
    /// What the resource has finished. The batcher learns of it with its next grant.
    finished: Cost,
}

#[derive(Default)]
struct Model {
    now: Time,
    allocator: Allocator<usize, char>,
    senders: BTreeMap<usize, BTreeMap<char, Sender>>,
    /// When each request was sent, by which batcher and tenant, and its markup.
    queue: VecDeque<(Time, usize, char, usize)>,
    is_stalled: bool,
    reports_seldom: bool,
    /// No request is finished sooner than this after it was sent.
    latency: Duration,
    /// How much of that the resource knows of.
    service: Duration,
    /// The work that has been done on the first request in the queue.
    begun: usize,
    /// In the last run: each tenant's share of the capacity, its refusals, and the longest queue.
    served: BTreeMap<char, f64>,
    refused: BTreeMap<char, usize>,
    longest: Duration,
}

impl Model {
    fn run(&mut self, ms: u32, sources: &[Source]) -> &Model {
        (self.served, self.refused, self.longest) = Default::default();
        for _ in 0..ms {
            self.now = self.now + STEP;
            sources.iter().for_each(|source| self.offer(source));
            self.serve(1.0 / f64::from(ms));
            self.report();
        }
        self
    }

    fn offer(&mut self, &Source { tenant, ref batchers, load, markup }: &Source) {
        for batcher in batchers.clone() {
            let sender = self.senders.entry(batcher).or_default().entry(tenant).or_default();
            let Sender { flow, arrived, .. } = sender;
            flow.window.get_or_insert(Window {
                size: QUEUE.least_window,
                round_trip: STEP * 10,
                is_closed: false,
            });
            *arrived += load * CAPACITY as f64 / (batchers.len() * markup) as f64;
            let mut refused = flow.shed(usize::MAX, self.now, |_| false).len();
            let mut send = |flow: &mut Flow<_, _>, markup| {
                flow.on_sent(REQUEST);
                self.queue.push_back((self.now, batcher, tenant, markup));
            };
            while let Some(markup) = flow.has_room().then(|| flow.release(())).flatten() {
                send(flow, markup);
            }
            while *arrived >= 1.0 {
                *arrived -= 1.0;
                if flow.is_open() {
                    send(flow, markup);
                } else if flow.must_refuse((), self.now) {
                    flow.on_refused(REQUEST);
                    refused += 1;
                } else {
                    flow.hold((), REQUEST, markup, self.now);
                }
            }
            *self.refused.entry(tenant).or_default() += refused;
        }
    }

    fn serve(&mut self, weight: f64) {
        let mut left = self.begun + if self.is_stalled { 0 } else { CAPACITY };
        let is_due = |sent| self.now.since(sent) >= self.latency;
        while let Some((_, batcher, tenant, markup)) =
            self.queue.pop_front_if(|it| it.3 <= left && is_due(it.0))
        {
            left -= markup;
            self.senders.entry(batcher).or_default().entry(tenant).or_default().finished += REQUEST;
            self.allocator.surcharge(tenant, REQUEST * (markup - 1));
            *self.served.entry(tenant).or_default() += markup as f64 / CAPACITY as f64 * weight;
        }
        self.begun = self.queue.front().map_or(0, |next| left.min(next.3 - 1));
    }

    fn report(&mut self) {
        let steps = if self.reports_seldom { SELDOM_REPORT_STEPS } else { REPORT_STEPS };
        let (now, interval) = (self.now, STEP * steps);
        let age = self.queue.front().map_or(Duration::ZERO, |it| now.since(it.0));
        self.longest = self.longest.max(age);
        let is_due = |batcher: usize| (batcher as u64 + now.0 / 1000).is_multiple_of(steps.into());
        for (&batcher, senders) in self.senders.iter_mut().filter(|it| is_due(*it.0)) {
            let usage: Vec<_> = senders
                .iter_mut()
                .map(|(&tenant, it)| it.flow.report(tenant, interval, false))
                .collect();
            let queue = Queue { age, service: self.service, ..QUEUE };
            let grant = self.allocator.on_report(batcher, &usage, queue, now);
            for (sender, &(tenant, size)) in senders.values_mut().zip(&grant.windows) {
                sender.flow.on_done(std::mem::take(&mut sender.finished));
                // As a batcher does, it widens the window for the time that news takes.
                let news = interval - STEP * REPORT_STEPS;
                let size =
                    Cost::from_secs(size.as_secs() * (1.0 + news.div_duration_f64(grant.horizon)));
                let is_closed = grant.closed.contains(&tenant);
                sender.flow.set_window(Some(Window { size, round_trip: grant.horizon, is_closed }));
            }
        }
    }

    /// How long the resource would take over the tenant's work in its queue.
    fn queued(&self, tenant: char) -> Duration {
        let work: usize = self.queue.iter().filter(|it| it.2 == tenant).map(|it| it.3).sum();
        STEP * work as u32 / CAPACITY as u32
    }
}

#[track_caller]
fn assert_near(actual: f64, expected: f64) {
    assert!((actual / expected - 1.0).abs() < 0.1, "{actual} is not near {expected}");
}

#[test]
fn a_lone_tenant_keeps_the_resource_busy_through_any_number_of_batchers() {
    for batchers in [1, 3, 300] {
        let (mut model, flood) = (Model::default(), [source('a', 0..batchers, 2.0)]);
        model.run(2000, &flood);
        let model = model.run(2000, &flood);
        assert!(model.served[&'a'] > 0.99, "{batchers}: {:?}", model.served);
        assert!(model.longest < STEP * 100, "{batchers}: {:?}", model.longest);
    }
}

#[test]
fn a_tenant_under_its_share_is_served_promptly_beside_a_flood_on_other_batchers() {
    for markup in [1, 10, 50] {
        let (quiet, mut model) = (source('q', 0..1, 0.4), Model::default());
        model.run(500, std::slice::from_ref(&quiet));
        let both = [quiet, Source { markup, ..source('f', 1..30, 5.0) }];
        assert_eq!(model.run(500, &both).refused[&'q'], 0);
        let model = model.run(3000, &both);
        assert_eq!(model.refused[&'q'], 0);
        assert!(model.longest <= STEP * 30, "{markup}: {:?}", model.longest);
        assert_near(model.served[&'q'], 0.4);
        assert_near(model.served[&'f'], 0.6);
    }
}

/// The quiet tenant's longest wait beside a flood of requests that take 2 ms each.
fn wait_beside_large_requests_through(batchers: usize) -> Duration {
    let (quiet, mut model) = (source('q', 0..1, 0.1), Model::default());
    let both = [quiet, Source { markup: 2 * CAPACITY, ..source('f', 1..1 + batchers, 5.0) }];
    model.run(3000, &both);
    model.run(1000, &both).longest
}

#[test]
fn large_requests_delay_a_quiet_tenant_no_longer_through_hundreds_of_batchers_than_through_few() {
    let [few, many] = [3, 300].map(wait_beside_large_requests_through);
    assert!(few <= STEP * 30, "{few:?}");
    assert!(many <= STEP * 100, "{many:?}, against {few:?}");
}

/// A quiet tenant, and one that offers `load` through 300 batchers whose requests come at different moments.
fn beside_many_batchers(model: &mut Model, load: f64, markup: usize) -> [Source; 2] {
    for batcher in 1..=300 {
        let sender = Sender { arrived: (batcher * 7 % 300) as f64 / 300.0, ..Sender::default() };
        model.senders.entry(batcher).or_default().insert('f', sender);
    }
    [source('q', 0..1, 0.1), Source { markup, ..source('f', 1..301, load) }]
}

#[test]
fn batchers_that_take_turns_keep_the_queue_short_and_the_resource_busy() {
    for (reports_seldom, least_share) in [(false, 0.85), (true, 0.65)] {
        for (load, markup) in [(1.5, 2 * CAPACITY), (5.0, CAPACITY / 2), (5.0, 10 * CAPACITY)] {
            let mut model = Model { reports_seldom, ..Model::default() };
            let both = beside_many_batchers(&mut model, load, markup);
            model.run(5000, &both);
            let Model { served, longest, refused, .. } = model.run(2000, &both);
            let case = format!("{reports_seldom}, {load}, {markup}: {longest:?}, {served:?}");
            assert!(*longest <= STEP * 100 && refused[&'q'] == 0, "{case}");
            assert!(served[&'f'] > least_share, "{case}");
        }
    }
}

#[test]
fn every_batcher_that_keeps_asking_gets_a_turn_however_seldom_it_asks() {
    let (mut turns, large) = (Turns::new(Time(0)), Cost::from_micros(10_000));
    let mut had_turn = [false; 100];
    for ms in 0..20_000 {
        let now = Time(ms * 1000);
        // The first ten ask all the time, and so are there whenever room is made.
        for batcher in (0..100).filter(|&it| it < 10 || it as u64 == ms % 100) {
            had_turn[batcher] |=
                turns.take(batcher, Some(large), large, now.before(STEP * 10), now);
        }
    }
    assert_eq!(had_turn, [true; 100]);
}

#[test]
fn batchers_stop_taking_turns_once_the_flood_has_ended_and_a_lone_tenants_never_do() {
    let mut model = Model::default();
    let [quiet, flood] = beside_many_batchers(&mut model, 5.0, 2 * CAPACITY);
    assert!(model.run(2000, std::slice::from_ref(&flood)).allocator.turns.is_empty());
    assert!(!model.run(2000, &[quiet.clone(), flood]).allocator.turns.is_empty());
    let light = [quiet, source('f', 1..301, 0.3)];
    assert!(model.run(4000, &light).allocator.turns.is_empty());
    assert_near(model.run(1000, &light).served[&'f'], 0.3);
}

#[test]
fn a_stall_does_not_make_batchers_with_small_requests_take_turns() {
    let mut model = Model::default();
    let both = beside_many_batchers(&mut model, 0.8, 1);
    model.run(1000, &both);
    model.is_stalled = true;
    model.run(400, &both);
    model.is_stalled = false;
    assert!((0..100).all(|_| model.run(10, &both).allocator.turns.is_empty()));
}

#[test]
#[should_panic(expected = "many-batchers-overdraw-a-window")]
fn a_flood_that_begins_at_hundreds_of_batchers_at_once_is_held_back_within_500_ms() {
    let (quiet, mut model) = (source('q', 0..1, 0.1), Model::default());
    model.run(1000, std::slice::from_ref(&quiet));
    let both = [quiet, Source { markup: 10 * CAPACITY, ..source('f', 1..301, 50.0) }];
    model.run(500, &both);
    let longest = model.run(500, &both).longest;
    assert!(longest <= STEP * 100, "many-batchers-overdraw-a-window: {longest:?}");
}

#[test]
fn heavy_tenants_get_equal_shares_at_true_cost_through_any_number_of_batchers() {
    for (batchers, markup) in [(3, 1), (300, 1), (3, 10)] {
        let wide = Source { markup, ..source('b', 1..1 + batchers, 2.0) };
        let (mut model, both) = (Model::default(), [source('a', 0..1, 1.0), wide]);
        model.run(3000, &both);
        let served = &model.run(2000, &both).served;
        assert_near(served[&'a'], 0.5);
        assert_near(served[&'b'], 0.5);
    }
}

#[test]
fn floods_get_equal_shares_whatever_their_size_and_so_does_the_planner() {
    let floods = [source('a', 0..1, 1.0), source('b', 1..20, 4.0), source(PLANNER, 0..1, 1.0)];
    let mut model = Model::default();
    model.run(2000, &floods);
    let served = &model.run(2000, &floods).served;
    for tenant in ['a', 'b', PLANNER] {
        assert_near(served[&tenant], 1.0 / 3.0);
    }
}

#[test]
fn background_work_gets_a_tenants_share_and_whatever_tenants_leave() {
    for (load, share) in [(2.0, 0.5), (0.3, 0.7)] {
        let both = [source('a', 0..3, load), source(PLANNER, 0..1, 1.0)];
        let mut model = Model::default();
        model.run(3000, &both);
        assert_near(model.run(2000, &both).served[&PLANNER], share);
        assert_eq!(model.allocator.sharing(), Sharing::Alone, "it is not a second tenant");
    }
}

/// The queue is as long as a lone tenant's may be, since the planner never counts as a flood.
#[test]
fn a_light_tenant_is_served_in_full_beside_a_busy_planner_whichever_came_first() {
    for (load, markup) in [(0.02, 1), (0.2, 1), (0.02, 50), (0.2, 50)] {
        let both = [source('q', 0..3, load), Source { markup, ..source(PLANNER, 0..1, 5.0) }];
        for first in both.chunks(1) {
            let mut model = Model::default();
            model.run(2000, first);
            let case = format!("{load}, {markup}, {} first", first[0].tenant);
            assert_eq!(model.run(2000, &both).refused[&'q'], 0, "{case}");
            let model = model.run(2000, &both);
            assert_eq!(model.refused[&'q'], 0, "{case}");
            assert!(model.longest <= STEP * 100, "{case}: {:?}", model.longest);
            assert_near(model.served[&'q'], load);
            assert_near(model.served[&PLANNER], 1.0 - load);
        }
    }
}

#[test]
#[should_panic(expected = "flow-promise-is-not-kept")]
fn a_tenant_of_two_fifths_is_served_in_full_when_it_begins_beside_a_busy_planner() {
    let both = [source('q', 0..3, 0.4), source(PLANNER, 0..1, 5.0)];
    let mut model = Model::default();
    model.run(2000, &both[1..]);
    assert_eq!(model.run(2000, &both).refused[&'q'], 0, "flow-promise-is-not-kept");
}

#[test]
fn a_flood_is_recognised_although_the_resource_was_far_quicker_a_moment_ago() {
    let (quiet, mut model) = (source('q', 0..1, 0.1), Model::default());
    model.run(1000, std::slice::from_ref(&quiet));
    model.allocator.capacity_secs = MEMORY.as_secs_f64() * 3.0;
    model.run(1500, &[quiet, source('f', 1..4, 5.0)]);
    assert_eq!(model.allocator.sharing(), Sharing::Flooded);
}

#[test]
fn a_flood_stays_one_while_its_clients_pause_and_a_mere_overload_never_becomes_one() {
    let beside_quiet = |load| [source('q', 0..1, 0.1), source('f', 1..4, load)];
    let mut model = Model::default();
    assert_eq!(model.run(2000, &beside_quiet(2.5)).allocator.sharing(), Sharing::Shared);
    assert_eq!(model.run(1000, &beside_quiet(5.0)).allocator.sharing(), Sharing::Flooded);
    assert_eq!(model.run(1500, &beside_quiet(2.5)).allocator.sharing(), Sharing::Flooded);
    assert_eq!(model.run(2000, &beside_quiet(0.7)).allocator.sharing(), Sharing::Shared);
}

#[test]
fn a_flood_starts_slowly() {
    let (quiet, mut model) = (source('q', 0..1, 0.2), Model::default());
    model.run(1000, std::slice::from_ref(&quiet));
    let both = [quiet, source('f', 1..4, 50.0)];
    let first = model.run(10, &both);
    assert!(first.longest <= QUEUE.target, "{:?}", first.longest);
    assert!(model.run(490, &both).served[&'f'] > 0.1, "it does start");
}

#[test]
fn a_stall_bounds_what_is_sent_and_its_backlog_is_then_served_and_not_refused() {
    let (load, mut model) = ([source('a', 0..3, 0.6), source('b', 0..1, 0.01)], Model::default());
    model.run(1000, &load);
    model.is_stalled = true;
    assert_eq!(model.run(400, &load).refused[&'a'], 0);
    assert!(model.queued('a') < STEP * 80, "240 ms were offered: {:?}", model.queued('a'));
    model.is_stalled = false;
    assert_eq!(model.run(1000, &load).refused[&'a'], 0);
    assert!(model.run(500, &load).longest <= STEP);
}

#[test]
fn a_long_stall_does_not_shrink_the_windows_for_good() {
    let (load, mut model) = ([source('a', 0..3, 0.8), source('b', 0..1, 0.01)], Model::default());
    model.run(1000, &load);
    model.is_stalled = true;
    model.run(10_000, &load);
    model.is_stalled = false;
    model.run(2000, &load);
    let model = model.run(1000, &load);
    assert_eq!(model.refused[&'a'], 0);
    assert_near(model.served[&'a'], 0.8);
}

#[test]
fn a_tenant_that_has_stopped_flooding_gets_all_that_it_asks_for_again() {
    let (quiet, mut model) = (source('q', 0..1, 0.01), Model::default());
    model.run(5000, &[source('a', 0..3, 10.0), quiet.clone()]);
    assert_eq!(model.allocator.sharing(), Sharing::Flooded);
    let load = [source('a', 0..3, 0.8), quiet];
    model.run(2000, &load);
    let model = model.run(1000, &load);
    assert_eq!((model.refused[&'a'], model.allocator.sharing()), (0, Sharing::Shared));
    assert!(model.served[&'a'] > 0.79, "{:?}", model.served);
}

#[test]
fn a_delay_that_load_does_not_cause_gets_nobody_refused() {
    let load = [source('a', 0..3, 0.04), source('b', 0..1, 0.001)];
    let mut model = Model { latency: STEP * 40, service: STEP * 40, ..Model::default() };
    let model = model.run(30_000, &load);
    assert_eq!(model.refused[&'a'], 0);
    assert_near(model.served[&'a'], 0.04);
}

#[test]
fn a_tenant_that_grows_suddenly_is_not_taken_for_a_flood_on_a_machine_with_a_hidden_delay() {
    for latency in [0, 8, 15, 18, 19] {
        let mut model = Model { latency: STEP * latency, ..Model::default() };
        let load = |load| [source('a', 0..3, load), source('b', 0..1, 0.001)];
        model.run(30_000, &load(0.005));
        model.run(6000, &load(0.7));
        let model = model.run(1000, &load(0.7));
        assert_eq!(model.refused[&'a'], 0, "{latency} ms");
        assert_near(model.served[&'a'], 0.7);
    }
}

#[test]
fn impossible_reports_do_no_lasting_harm() {
    let extremes = [Cost::ZERO, Cost::MAX];
    for bits in 0..8 {
        let [done, offered, wanted] = [0, 1, 2].map(|bit| extremes[bits >> bit & 1]);
        let (mut model, flood) = (Model::default(), [source('a', 0..3, 2.0)]);
        for _ in 0..3 {
            model.run(100, &flood);
            let usage = ['a', 'a', 'z'].map(|tenant| Usage {
                tenant,
                done,
                offered,
                wanted,
                next: wanted,
                is_holding: true,
            });
            model.allocator.on_report(1000, &usage, QUEUE, model.now);
        }
        model.run(5000, &flood);
        let model = model.run(1000, &flood);
        assert!(model.served[&'a'] > 0.95 && model.longest < STEP * 100, "{bits:03b}");
    }
}

/// A write needs room at the log and at a shard in the same moment. Returns the share of the capacity
/// that a tenant gets whose writes cost the same at both, beside a quiet tenant, and the longest queue.
fn share_through_two_resources(
    batchers: usize,
    report_steps: u64,
    [first_load, load]: [f64; 2],
    cost: Cost,
) -> (f64, Duration) {
    let mut allocators: [Allocator<usize, char>; 2] = Default::default();
    let mut queues: [VecDeque<(Time, usize, Cost)>; 2] = Default::default();
    let mut flows: Vec<[Flow<(), ()>; 2]> = (0..batchers).map(|_| Default::default()).collect();
    let mut finished = vec![[Cost::ZERO; 2]; batchers];
    let mut arrived: Vec<_> = (0..batchers).map(|it| it as f64 / batchers as f64).collect();
    let (mut served, mut random) = (Cost::ZERO, 1u64);
    let mut longest = Duration::ZERO;
    let mut next_report = vec![[0; 2]; batchers];
    for ms in 1..=10_000 {
        let now = Time(ms * 1000);
        for (batcher, both) in flows.iter_mut().enumerate() {
            let load = if ms < 2000 { first_load } else { load };
            arrived[batcher] += load * 0.001 / cost.as_secs() / batchers as f64;
            while arrived[batcher] >= 1.0 {
                arrived[batcher] -= 1.0;
                let at = usize::from(both[1].wait() > both[0].wait());
                if both.iter().all(Flow::is_open) {
                    for (flow, queue) in both.iter_mut().zip(&mut queues) {
                        flow.on_sent(cost);
                        queue.push_back((now, batcher, cost));
                    }
                    continue;
                }
                both[1 - at].on_held_elsewhere(cost);
                match both[at].must_refuse((), now) {
                    true => both[at].on_refused(cost),
                    false => both[at].hold((), cost, (), now),
                }
            }
            for at in 0..2 {
                both[at].shed(usize::MAX, now, |_| false);
                while both.iter().all(Flow::has_room) && both[at].release(()).is_some() {
                    for (flow, queue) in both.iter_mut().zip(&mut queues) {
                        flow.on_sent(cost);
                        queue.push_back((now, batcher, cost));
                    }
                }
            }
        }
        for at in 0..2 {
            let mut left = Cost::from_micros(1000);
            while let Some((_, batcher, rest)) =
                queues[at].front_mut().filter(|_| left > Cost::ZERO)
            {
                let part = left.min(*rest);
                (left, *rest) = (left.saturating_sub(part), rest.saturating_sub(part));
                if *rest == Cost::ZERO {
                    finished[*batcher][at] += cost;
                    served += if at == 1 && ms > 5000 { cost } else { Cost::ZERO };
                    queues[at].pop_front();
                }
            }
            let age = queues[at].front().map_or(Duration::ZERO, |it| now.since(it.0));
            longest = if ms > 5000 { longest.max(age) } else { longest };
            let (queue, interval) = (Queue { age, ..QUEUE }, STEP * report_steps as u32);
            for (batcher, both) in flows.iter_mut().enumerate() {
                if next_report[batcher][at] > ms {
                    continue;
                }
                random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                let phase = if ms == 1 { (random >> 33) % report_steps } else { 0 };
                next_report[batcher][at] = ms + report_steps + phase;
                let is_holding = both.iter().any(Flow::is_holding);
                let mut usage = vec![both[at].report('f', interval, is_holding)];
                if batcher == 0 {
                    usage.push(Usage {
                        tenant: 'q',
                        done: REQUEST,
                        offered: Cost::ZERO,
                        wanted: REQUEST,
                        next: REQUEST,
                        is_holding: false,
                    });
                }
                let grant = allocators[at].on_report(batcher, &usage, queue, now);
                both[at].on_done(std::mem::take(&mut finished[batcher][at]));
                let news = interval - STEP * REPORT_STEPS;
                let widened = 1.0 + news.div_duration_f64(grant.horizon);
                let size = Cost::from_secs(grant.windows[0].1.as_secs() * widened);
                let is_closed = grant.closed.contains(&'f');
                both[at].set_window(Some(Window { size, round_trip: grant.horizon, is_closed }));
            }
        }
    }
    (served.as_secs() / 5.0, longest)
}

#[test]
fn writes_that_need_turns_at_two_resources_keep_them_busy() {
    for (batchers, report_steps) in [(32, 4), (300, 40)] {
        for (load, micros) in [([5.0, 5.0], 2000), ([5.0, 5.0], 10_000), ([5.0, 2.0], 2000)] {
            let cost = Cost::from_micros(micros);
            let (share, longest) = share_through_two_resources(batchers, report_steps, load, cost);
            assert!(
                share > 0.9 && longest <= STEP * 100,
                "{batchers}, {micros}: {share}, {longest:?}"
            );
        }
    }
}
