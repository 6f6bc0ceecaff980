//! Allocators and flows together, in front of a model of a resource that serves in order.

use std::collections::VecDeque;

use super::*;
use crate::Flow;

const STEP: Duration = Duration::from_millis(1);
const REQUEST: Cost = Cost::from_micros(10);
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
    batchers: std::ops::Range<usize>,
    load: f64,
    markup: usize,
}

fn source(tenant: char, batchers: std::ops::Range<usize>, load: f64) -> Source {
    Source { tenant, batchers, load, markup: 1 }
}

#[derive(Default)]
struct Model {
    now: Time,
    allocator: Allocator<usize, char>,
    /// Each with the part of a request that has arrived.
    flows: BTreeMap<(usize, char), (Flow<(), usize>, f64)>,
    queue: VecDeque<(Time, char, usize)>,
    is_stalled: bool,
    /// No request is finished sooner than this after it was sent.
    latency: Duration,
    /// The work that has been done on the first request in the queue.
    begun: usize,
    /// Since the last run: each tenant's share of the capacity, its refusals, and the longest queue.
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

    fn offer(&mut self, Source { tenant, batchers, load, markup }: &Source) {
        for batcher in batchers.clone() {
            let (flow, due) = self.flows.entry((batcher, *tenant)).or_default();
            *due += load / batchers.len() as f64 / (REQUEST * *markup).per(STEP);
            let mut refused = flow.shed(self.now).len();
            while *due >= 1.0 {
                *due -= 1.0;
                if flow.must_refuse((), self.now) {
                    flow.on_refused(REQUEST);
                    refused += 1;
                } else {
                    flow.hold((), REQUEST, *markup, self.now);
                }
            }
            *self.refused.entry(*tenant).or_default() += refused;
            while let Some(markup) = flow.release(|_| true, self.now) {
                flow.on_sent(REQUEST, self.now);
                self.allocator.on_arrived(100);
                self.queue.push_back((self.now, *tenant, markup));
            }
        }
    }

    fn serve(&mut self, weight: f64) {
        let mut left =
            self.begun + if self.is_stalled { 0 } else { Cost::from_micros(1000) / REQUEST };
        let is_due = |sent| self.now.since(sent) >= self.latency;
        while let Some((_, tenant, markup)) =
            self.queue.pop_front_if(|it| it.2 <= left && is_due(it.0))
        {
            left -= markup;
            self.allocator.on_done(100);
            self.allocator.surcharge(tenant, REQUEST * (markup - 1));
            *self.served.entry(tenant).or_default() += (REQUEST * markup).per(STEP) * weight;
        }
        self.begun = self.queue.front().map_or(0, |next| left.min(next.2 - 1));
    }

    /// Each batcher reports every 25 ms, at a moment of its own.
    fn report(&mut self) {
        let (now, interval) = (self.now, STEP * 25);
        let age = self.queue.front().map_or(Duration::ZERO, |it| now.since(it.0));
        self.longest = self.longest.max(age);
        for batcher in (now.0 as usize / 1000 % 25..300).step_by(25) {
            let own = (batcher, char::MIN)..(batcher, char::MAX);
            let flows = self.flows.range_mut(own.clone());
            let usage: Vec<_> = flows.map(|(id, (flow, _))| flow.report(id.1, interval)).collect();
            let queue = Queue {
                age,
                fill: self.queue.iter().map(|it| it.2).take(800).sum::<usize>() as f32 / 800.0,
                target: STEP * 10,
                least_rate: 0.002,
            };
            let grant = self.allocator.on_report(batcher, &usage, queue, now);
            for (index, (_, (flow, _))) in self.flows.range_mut(own).enumerate() {
                flow.set_rate(grant.as_ref().map(|it| it.rates[index].1.into()), now);
            }
        }
    }
}

#[track_caller]
fn assert_near(actual: f64, expected: f64) {
    assert!((actual / expected - 1.0).abs() < 0.1, "{actual} is not near {expected}");
}

#[test]
fn a_lone_tenant_gets_the_whole_capacity_through_any_number_of_batchers() {
    for batchers in [1, 3, 300] {
        let (mut model, flood) = (Model::default(), [source('a', 0..batchers, 2.0)]);
        model.run(2000, &flood);
        let model = model.run(2000, &flood);
        assert!(model.served[&'a'] > 0.99 && model.longest < STEP * 100, "{:?}", model.longest);
    }
}

#[test]
fn a_tenant_under_its_share_is_served_promptly_beside_a_flood_on_other_batchers() {
    for markup in [1, 50] {
        let (quiet, mut model) = (source('q', 0..1, 0.4), Model::default());
        model.run(500, std::slice::from_ref(&quiet));
        let both = [quiet, Source { markup, ..source('f', 1..30, 5.0) }];
        assert_eq!(model.run(500, &both).refused[&'q'], 0);
        let model = model.run(3000, &both);
        assert_eq!(model.refused[&'q'], 0);
        assert!(model.longest <= STEP * 30, "{:?}", model.longest);
        assert_near(model.served[&'q'], 0.4);
        assert_near(model.served[&'f'], 0.6);
    }
}

#[test]
fn floods_get_equal_shares_whatever_their_size_and_the_planner_a_tenth_of_one() {
    let floods = [source('a', 0..1, 1.0), source('b', 1..20, 4.0), source(PLANNER, 0..1, 1.0)];
    let mut model = Model::default();
    model.run(2000, &floods);
    let served = &model.run(2000, &floods).served;
    for (tenant, weight) in [('a', 1.0), ('b', 1.0), (PLANNER, 0.1)] {
        assert_near(served[&tenant], weight / 2.1);
    }
}

#[test]
fn the_backlog_of_a_stall_is_served_and_not_refused() {
    let (load, mut model) = ([source('a', 0..3, 0.6), source('b', 0..1, 0.01)], Model::default());
    model.run(500, &load);
    model.is_stalled = true;
    assert_eq!(model.run(500, &load).refused[&'a'], 0);
    model.is_stalled = false;
    assert_eq!(model.run(1000, &load).refused[&'a'], 0);
    assert!(model.run(500, &load).longest <= STEP);
}

#[test]
fn no_limit_outlives_a_flood() {
    let mut model = Model::default();
    model.run(3000, &[source('a', 0..3, 5.0)]);
    model.run(1500, &[source('a', 0..3, 0.5)]);
    assert!(model.allocator.budget.rate().is_none());
}

#[test]
fn a_delay_that_load_does_not_cause_gets_nobody_refused() {
    let load = [source('a', 0..3, 0.04), source('b', 0..1, 0.001)];
    let mut model = Model { latency: STEP * 40, ..Model::default() };
    let model = model.run(30_000, &load);
    assert_eq!(model.refused[&'a'], 0);
    assert_near(model.served[&'a'], 0.04);
}

#[test]
fn a_report_of_impossible_rates_does_no_lasting_harm() {
    for rate in [f32::NAN, f32::INFINITY, -1e30, 1e30] {
        let (mut model, flood) = (Model::default(), [source('a', 0..3, 2.0)]);
        for _ in 0..3 {
            model.run(100, &flood);
            let queue = Queue { age: STEP, fill: 1.0, target: STEP * 10, least_rate: 0.002 };
            let usage = [Usage { tenant: 'a', sent: rate, wanted: rate }];
            model.allocator.on_report(1000, &usage, queue, model.now);
        }
        model.run(5000, &flood);
        assert!(model.run(1000, &flood).served[&'a'] > 0.95, "{rate}");
    }
}
