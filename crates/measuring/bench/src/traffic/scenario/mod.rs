//! Traffic whose requests depend on earlier answers.
//!
//! Each kind is a [`Scenario`], in a module of its own. Arrivals start its *scripts*, open loop. A
//! script is an async function that sends requests through a [`Client`] and checks their answers.
//! Scripts have no sockets and no clock: [`ScenarioTraffic`] polls them when it is given an answer
//! or the time, and hands out what they ask for as [`Action`]s.

mod abandoned_leases;
mod choices;
mod client;
mod large_directories;
mod quota_churn;
mod quota_fills;
mod rising_names;
mod sequences;
mod store;

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker};

use futures_util::StreamExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use gridlog_metadata::api::{Answer, Error, decode_outcome};

use self::choices::Choices;
use self::client::{Client, Reply, Stop};
use super::hot_set::HotPlace;
use super::{Action, Fate, FileTraffic, Nanos, Request, Shared, Traffic, Verdict, Wrong};
use crate::random::hash;

type Script = LocalBoxFuture<'static, Result<(), Stop>>;

/// One kind of traffic, with all that one thread knows about it.
trait Scenario {
    /// How many requests a script sends on average. It turns a share of the operations into a rate
    /// of scripts.
    fn requests_per_script(&self) -> f64;

    fn script(self: Rc<Self>, client: Client) -> Script;
}

/// What distinguishes one generator thread from the others.
#[derive(Clone, Copy, Debug)]
pub struct ThreadInfo {
    pub seed: u64,
    /// Seeds the names that it creates, so it must differ from that of every other thread and run.
    pub names: u64,
    /// Its fraction of the whole run, over all generators.
    pub fraction: f64,
    /// The time since 1970 at which its own clock read zero.
    pub origin_unix_time: Nanos,
}

pub enum Expectation {
    Mix(super::expectation::Expectation),
    Script(Reply),
}

/// A workload's mix together with its scenarios.
pub struct ScenarioTraffic {
    shared: Arc<Shared>,
    thread: ThreadInfo,
    mix: FileTraffic,
    /// Each with how many of its scripts start for one operation of the whole workload.
    scenarios: Vec<(f64, Rc<dyn Scenario>)>,
    /// The sum of those, and of the mix's requests, for one operation of the whole workload.
    arrivals_per_request: f64,
    scripts: FuturesUnordered<Script>,
    client: Client,
    woken: Arc<Woken>,
    waker: Waker,
}

/// Set if the set of scripts asks to be polled again, which it may do before it has polled them all.
#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// The workload's scenarios, each with its percentage of the operations.
fn scenarios(shared: &Shared, thread: ThreadInfo) -> Vec<(f64, Rc<dyn Scenario>)> {
    let Shared { workload, model, .. } = shared;
    let mut all = Vec::<(f64, Rc<dyn Scenario>)>::new();
    if let Some(section) = &workload.large_directories {
        all.push((
            section.share,
            Rc::new(large_directories::Renames::new(shared, section, thread)),
        ));
    }
    if let Some(section) = &workload.rising_names {
        all.push((section.share, Rc::new(rising_names::Appends::new(model, section, thread))));
    }
    if let Some(section) = &workload.quota_fills {
        all.push((section.share, Rc::new(section.clone())));
    }
    if let Some(section) = &workload.quota_churn {
        all.push((section.share, Rc::new(quota_churn::Churn::new(section))));
    }
    if let Some(section) = &workload.abandoned_leases {
        all.push((section.share, Rc::new(section.clone())));
    }
    if let Some(section) = &workload.store {
        all.push((section.share, Rc::new(store::Store::new(model, thread))));
    }
    for section in &workload.sequences {
        all.push((section.share, Rc::new(section.clone())));
    }
    all
}

impl ScenarioTraffic {
    pub fn new(shared: Arc<Shared>, thread: ThreadInfo) -> ScenarioTraffic {
        let mut scenarios = scenarios(&shared, thread);
        for (weight, scenario) in &mut scenarios {
            *weight /= 100.0 * scenario.requests_per_script();
        }
        let scripts_per_request: f64 = scenarios.iter().map(|(weight, _)| weight).sum();
        let choices = Choices::new(shared.clone(), hash(thread.seed, 1), hash(thread.names, 0));
        let woken = Arc::new(Woken::default());
        ScenarioTraffic {
            mix: FileTraffic::new(shared.clone(), thread.seed, thread.names),
            scenarios,
            arrivals_per_request: scripts_per_request + shared.workload.mix_share() / 100.0,
            scripts: FuturesUnordered::new(),
            client: Client::new(choices),
            waker: woken.clone().into(),
            woken,
            shared,
            thread,
        }
    }

    /// `None` stands for the mix.
    fn draw_scenario(&self) -> Option<Rc<dyn Scenario>> {
        let mut draw = self.client.choose().fraction() * self.arrivals_per_request;
        let drawn = self.scenarios.iter().find(|(weight, _)| {
            draw -= weight;
            draw < 0.0
        });
        drawn.map(|(_, scenario)| Rc::clone(scenario))
    }

    /// Runs every script that has been woken, until each waits again. `now` is the time of the
    /// event that woke them, and so the time at which their next requests are due.
    fn run_scripts(&mut self, now: Nanos) {
        self.client.set_time(now);
        let mut context = Context::from_waker(&self.waker);
        loop {
            self.woken.0.store(false, Relaxed);
            match self.scripts.poll_next_unpin(&mut context) {
                Poll::Ready(Some(Err(Stop::Wrong(wrong)))) => {
                    self.client.push(Action::Report(wrong))
                }
                Poll::Ready(Some(_)) => {}
                Poll::Pending if self.woken.0.load(Relaxed) => {}
                Poll::Pending | Poll::Ready(None) => return,
            }
        }
    }

    /// Gives an answer to the script that waits for it. Only the script can tell whether it is
    /// right, and a wrong one is reported later, as an action.
    fn deliver(&mut self, reply: Reply, now: Nanos, result: &[u8]) -> Result<Verdict, Wrong> {
        let outcome = decode_outcome(result);
        let verdict = match &outcome {
            Ok(Ok(Answer::Page { entries, .. })) => Ok(Verdict::Listed(entries.len() as u32)),
            Ok(Err(Error::NoSpace)) => Ok(Verdict::NoSpace),
            Ok(Err(_)) if !reply.is_read => Ok(Verdict::Declined),
            Ok(_) => Ok(Verdict::Succeeded),
            Err(_) => Err(Wrong(format!("an answer does not decode: {result:02x?}"))),
        };
        reply.resolve(outcome.ok().filter(|outcome| *outcome != Err(Error::NoSpace)));
        self.run_scripts(now);
        verdict
    }
}

impl Traffic for ScenarioTraffic {
    type Expectation = Expectation;

    fn next(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Expectation> {
        let Request { verb, route, expectation } = self.mix.next(now, command);
        Request { verb, route, expectation: Expectation::Mix(expectation) }
    }

    fn judge(&mut self, sent: Expectation, now: Nanos, result: &[u8]) -> Result<Verdict, Wrong> {
        match sent {
            Expectation::Mix(expectation) => self.mix.judge(expectation, now, result),
            Expectation::Script(reply) => self.deliver(reply, now, result),
        }
    }

    fn withdraw(&mut self, sent: Expectation, now: Nanos, fate: Fate) {
        match sent {
            Expectation::Mix(expectation) => self.mix.withdraw(expectation, now, fate),
            Expectation::Script(reply) => {
                reply.resolve(None);
                self.run_scripts(now);
            }
        }
    }

    fn skip(&mut self) -> bool {
        self.draw_scenario().is_none() && self.mix.skip()
    }

    fn arrivals_per_request(&self) -> f64 {
        self.arrivals_per_request
    }

    fn start_script(&mut self, due: Nanos) -> bool {
        let hot = HotPlace::at(&self.shared.workload, self.thread.origin_unix_time + due);
        self.mix.move_hot_set(hot);
        self.client.choose().move_hot_set(hot);
        let Some(scenario) = self.draw_scenario() else { return false };
        self.scripts.push(scenario.script(self.client.clone()));
        self.run_scripts(due);
        true
    }

    fn has_scripts(&self) -> bool {
        !self.scripts.is_empty() || self.client.has_actions()
    }

    fn next_action(&mut self, now: Nanos) -> Option<Action<Expectation>> {
        while let Some(deadline) = self.client.fire_timer(now) {
            self.run_scripts(deadline);
        }
        self.client.pop()
    }
}
