//! One cluster, and the steps of which the oracles' runs are made.

use std::ops::Range;
use std::time::Duration;

use gridlog_protocol::{Membership, Note, Role, Time};
use rand::rngs::SmallRng;
use strum::VariantArray;

use super::costs::Costs;
use super::frontends::{Frontend, Pace};
use super::meter::Summary;
use super::traffic::Mix;
use super::{Service, TENANTS, draw, rng_for, start};
use crate::env::Env;
use crate::oracle::{Verdict, Violation};
use crate::scenario::pick;
use crate::world::{Run, World};

pub const SECOND: Duration = Duration::from_secs(1);
/// Each tenant has this many frontends at each batcher.
const FRONTENDS_EACH: usize = 2;
/// A closed loop that holds this much of the capacity keeps the narrowest resource busy.
const SATURATING_QUEUE: Duration = Duration::from_millis(80);

pub struct Trial {
    pub world: World,
    pub rng: SmallRng,
    /// What the main tenant sends.
    pub mix: Mix,
    /// The requests a second that each of its frontends got answered when the cluster was full.
    pub capacity: Vec<f64>,
    pub is_tracing: bool,
}

/// What happened in one second.
#[derive(Clone, Debug)]
pub struct Second {
    pub span: Range<Time>,
    pub messages: u64,
    pub bytes: u64,
}

impl Trial {
    /// The same seed always gives the same cluster, with its files created and no load.
    pub fn new(seed: u64, is_tracing: bool) -> Result<Trial, Violation> {
        let mut rng = rng_for(seed, 2);
        // Dearer mixes get quicker machines, so that all are carried at a few thousand requests a second.
        let usual = (Mix::Usual, 200.0);
        let (mix, slowdown) =
            pick(&mut rng, [usual, usual, (Mix::LongPages, 130.0), (Mix::Renames, 100.0)]);
        let (scenario, costs) = (draw(slowdown, &mut rng), Costs::draw(slowdown, &mut rng));
        let mut world = World::new(Env::new(scenario, rng_for(seed, 3), false));
        start(&mut world)?;
        let mut trial = Trial { world, rng, mix, capacity: Vec::new(), is_tracing };
        trial.service().costs = costs;
        trial.add_frontends();
        let roles = trial.membership().nodes.iter().map(|(id, it)| (id.0, it.roles.clone()));
        trial.trace(format!(
            "{mix:?}, narrowest {:?}, {:?}",
            costs.narrowest,
            roles.collect::<Vec<_>>()
        ));
        Ok(trial)
    }

    fn add_frontends(&mut self) {
        let count = |role| self.membership().with_role(role).count() * FRONTENDS_EACH;
        let (all, remote) = (count(Role::Batcher), count(Role::Batcher) - count(Role::Sidecar));
        let World { env, actors, .. } = &mut self.world;
        for (tenant, rank) in (0..TENANTS).flat_map(|it| (0..all).map(move |rank| (it, rank))) {
            let home =
                (rank < remote).then(|| u32::MAX / (2 * remote as u32) * (2 * rank as u32 + 1));
            actors.push(Box::new(Frontend::new(actors.len(), (tenant, rank), home, env)));
        }
        self.capacity = vec![0.0; all];
    }

    pub fn service(&mut self) -> &mut Service {
        self.world.env.service()
    }

    pub fn membership(&self) -> &Membership {
        &self.world.env.scenario.first
    }

    pub fn now(&self) -> Time {
        self.world.env.now
    }

    pub fn trace(&self, line: String) {
        if self.is_tracing {
            println!("{:>8.3} s: {line}", self.now().0 as f64 / 1e6);
        }
    }

    pub fn run(&mut self, span: Duration) -> Verdict {
        let end = self.now() + span;
        while self.now() < end {
            let (began, noted) = (self.now(), self.notes());
            self.world.run_until(end.min(began + SECOND / 10))?;
            if self.is_tracing && !self.capacity.is_empty() {
                self.trace_step(began, &noted);
            }
        }
        Ok(())
    }

    fn notes(&self) -> Vec<u64> {
        Note::VARIANTS
            .iter()
            .filter(|_| self.is_tracing)
            .map(|&note| self.world.total(note))
            .collect()
    }

    /// Prints the answers of a step, the requests of the step before, the queues and the events.
    fn trace_step(&mut self, began: Time, noted: &[u64]) {
        let [main, other] = [0, 1].map(|it| self.summary(it, began.before(SECOND / 10)..began));
        let answers = self.answers(began..self.now());
        let replicas = self.world.nodes.values().filter_map(|node| node.status()?.replica);
        let backlogs: Vec<_> = replicas.map(|it| it.backlog.as_millis()).collect();
        let counts =
            self.notes().into_iter().zip(noted).map(|(now, then)| now.saturating_sub(*then));
        let events = Note::VARIANTS.iter().zip(counts).filter(|&(_, count)| count > 0);
        let events: Vec<_> = events.map(|(note, count)| format!("{note:?} {count}")).collect();
        self.trace(format!(
            "{answers} answers | {main} | {other} | {backlogs:?} | {}",
            events.join(", ")
        ));
    }

    /// Has a tenant send the main mix at this share of the capacity.
    pub fn offer(&mut self, tenant: usize, share: f64) {
        self.offer_mix(tenant, self.mix, share);
    }

    pub fn offer_mix(&mut self, tenant: usize, mix: Mix, share: f64) {
        self.trace(format!("tenant {tenant} offers {share} of {mix:?}"));
        let pace = Pace::Open(self.capacity.iter().map(|rate| rate * share).collect());
        let offer = &mut self.service().offers[tenant];
        (offer.mix, offer.pace) = (mix, pace);
    }

    /// Has a tenant send as much as the cluster will answer, as a patient bulk job does.
    pub fn fill(&mut self, tenant: usize) {
        let mean = self.capacity.iter().sum::<f64>() / self.capacity.len() as f64;
        let (mix, each) = (self.mix, (mean * SATURATING_QUEUE.as_secs_f64()).ceil() as usize);
        let offer = &mut self.service().offers[tenant];
        (offer.mix, offer.pace) = (mix, Pace::Closed(each));
    }

    /// Measures the capacity, and returns the share of its time that the narrowest resource was busy.
    pub fn measure_capacity(&mut self) -> Result<f64, Violation> {
        self.capacity.fill(400.0);
        self.run_full(SECOND / 4)?;
        self.run_full(SECOND / 2)?;
        self.run_full(SECOND * 2)
    }

    fn run_full(&mut self, span: Duration) -> Result<f64, Violation> {
        self.fill(0);
        self.service().meter.busy.clear();

        let began = self.now();
        self.run(span)?;
        self.capacity.fill(0.0);
        let (now, meter) = (self.now(), &self.world.env.service().meter);
        meter.answers(began..now).for_each(|it| self.capacity[it] += 1.0 / span.as_secs_f64());
        let (&narrowest, busy) = meter.busy.iter().max_by_key(|it| it.1).expect("there was work");
        let busy = busy.div_duration_f64(span);
        self.trace(format!("capacity {:?}; {narrowest:?} is busy {busy:.2}", self.capacity));
        Ok(busy)
    }

    /// Runs a second in which every frontend sends the same requests as in the last such second.
    pub fn replay_second(&mut self) -> Result<Second, Violation> {
        let (began, service) = (self.now(), self.service());
        service.offers.iter_mut().for_each(|offer| offer.replay += 1);
        let (messages, bytes) = (service.meter.messages, service.meter.bytes);
        self.run(SECOND)?;
        let (span, meter) = (began..self.now(), &self.service().meter);
        Ok(Second { span, messages: meter.messages - messages, bytes: meter.bytes - bytes })
    }

    /// A request that is unanswered counts as failed, so let some time pass after the span.
    pub fn summary(&mut self, tenant: usize, span: Range<Time>) -> Summary {
        self.service().meter.summary(tenant, span)
    }

    pub fn answers(&mut self, span: Range<Time>) -> usize {
        self.service().meter.answers(span).count()
    }

    pub fn finish(self, oracle: &'static str) -> Run {
        let mut env = self.world.finish();
        env.count(oracle, 1);
        Run { counts: env.counts, fingerprint: env.fingerprint }
    }
}
