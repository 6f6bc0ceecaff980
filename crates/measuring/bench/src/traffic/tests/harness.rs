//! Runs several generators with scenarios against a [`Service`], over a network that reorders.

use gridlog_metadata::api::{Op, Outcome};
use gridlog_protocol::codec;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::service::Service;
use crate::tally::Tally;
use crate::traffic::scenario::Expectation;
use crate::traffic::{
    Action, Fate, MILLISECOND, Nanos, Request, ScenarioTraffic, Shared, ThreadInfo, Traffic, Via,
};
use crate::workload::Workload;

const GENERATORS: usize = 3;
/// The simulated time between two requests, on average.
const STEP: Nanos = 50_000;
/// The longest that a request or an answer is on its way.
const MAX_DELAY: Nanos = 2 * MILLISECOND;

/// How a service answers: the correct one is [`Service::execute`].
pub type Behaviour<'a> = &'a mut dyn FnMut(&mut Service, Op<'_>) -> Outcome;

#[derive(Clone, Copy)]
pub struct Conditions {
    pub requests: u64,
    /// The share of the requests, and of the answers, that never arrive.
    pub loss: f64,
    /// Whether the generators vanish at the end with their scripts half done.
    pub is_interrupted: bool,
}

impl Conditions {
    pub const CALM: Conditions = Conditions { requests: 40_000, loss: 0.0, is_interrupted: false };
}

pub struct Run {
    pub tally: Tally,
    /// All of them, where the tally keeps only the first few.
    pub wrong: Vec<String>,
    /// The numbers of the short-lived clients that sent a request, and of those that were closed.
    pub opened: Vec<(usize, u64)>,
    pub closed: Vec<(usize, u64)>,
    generators: Vec<ScenarioTraffic>,
    network: Vec<Message>,
    rng: SmallRng,
}

struct Message {
    generator: usize,
    arrives: Nanos,
    request: Request<Expectation>,
    leg: Leg,
}

enum Leg {
    Command(Vec<u8>),
    Answer(Vec<u8>),
}

/// The generators share nothing but the service, as on separate machines.
pub fn run(
    service: &mut Service,
    workload: &Workload,
    conditions: Conditions,
    behaviour: Behaviour<'_>,
) -> Run {
    let mut rng = SmallRng::seed_from_u64(service.now);
    let generator = |_| {
        let (seed, names, fraction) = (rng.random(), rng.random(), 1.0 / GENERATORS as f64);
        let thread = ThreadInfo { seed, names, fraction, origin_unix_time: 0 };
        ScenarioTraffic::new(Shared::new(workload), thread)
    };
    let generators = (0..GENERATORS).map(generator).collect();
    let (wrong, opened, closed, network) = Default::default();
    let mut run = Run { tally: Tally::new(1), wrong, opened, closed, generators, network, rng };
    for step in 0.. {
        service.now += STEP;
        if step < conditions.requests {
            run.arrive(step as usize % GENERATORS, service.now);
        } else if conditions.is_interrupted || run.is_idle() {
            break;
        }
        run.deliver(service, conditions.loss, behaviour);
        (0..GENERATORS).for_each(|generator| run.act(generator, service.now));
    }
    run
}

impl Run {
    fn is_idle(&self) -> bool {
        self.network.is_empty() && !self.generators.iter().any(Traffic::has_scripts)
    }

    fn send(&mut self, generator: usize, now: Nanos, request: Request<Expectation>, leg: Leg) {
        let arrives = now + self.rng.random_range(0..MAX_DELAY);
        self.network.push(Message { generator, arrives, request, leg });
    }

    fn arrive(&mut self, generator: usize, now: Nanos) {
        let traffic = &mut self.generators[generator];
        if self.rng.random_bool(traffic.arrivals_per_request().min(1.0))
            && !traffic.start_script(now)
        {
            let mut command = Vec::new();
            let request = traffic.next(now, &mut command);
            self.send(generator, now, request, Leg::Command(command));
        }
    }

    fn act(&mut self, generator: usize, now: Nanos) {
        while let Some(action) = self.generators[generator].next_action(now) {
            match action {
                Action::Send { due, via, request, command } => {
                    assert!(due <= now && now - due <= STEP, "a step is due when its cause came");
                    if let Via::NewClient(id) = via {
                        self.opened.push((generator, id));
                    }
                    self.send(generator, now, request, Leg::Command(command));
                }
                Action::CloseClient(id) => self.closed.push((generator, id)),
                Action::Record { name, began, ended } => {
                    self.tally.on_timed(name, 0, ended.map(|ended| (ended - began) as i64));
                }
                Action::Report(wrong) => self.wrong.push(wrong.0),
            }
        }
    }

    fn deliver(&mut self, service: &mut Service, loss: f64, behaviour: Behaviour<'_>) {
        let now = service.now;
        let arrived: Vec<_> = self.network.extract_if(.., |it| it.arrives <= now).collect();
        for Message { generator, request, leg, .. } in arrived {
            let traffic = &mut self.generators[generator];
            match leg {
                _ if self.rng.random_bool(loss) => {
                    traffic.withdraw(request.expectation, now, Fate::Unknown);
                }
                Leg::Command(command) => {
                    let outcome = behaviour(service, codec::decode(&command).unwrap());
                    self.send(generator, now, request, Leg::Answer(codec::encode(&outcome)));
                }
                Leg::Answer(result) => match traffic.judge(request.expectation, now, &result) {
                    Ok(verdict) => self.tally.on_answer(request.verb, 0, 0, Ok(verdict)),
                    Err(wrong) => self.wrong.push(wrong.0),
                },
            }
        }
    }
}
