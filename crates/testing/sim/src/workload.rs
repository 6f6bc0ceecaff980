//! What clients ask for.

use std::collections::BTreeSet;

use gridlog_check::generator::Generator;
use gridlog_protocol::{Participants, PartitionId, Route};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::env::Env;
use crate::machine::Plan;
use crate::oracle::Request;
use crate::scenario::Scenario;

/// A logged read is of one partition and at most this many others.
const MOST_OTHER_PARTS: usize = 4;

const MOST_PARTICIPANTS: usize = 5;

/// Random requests during the storm. Then the finale: a write and a read of every partition that
/// was used, each repeated until it is answered.
pub struct Workload {
    generator: Generator,
    /// What is still to be sent, once the finale has begun.
    finale: Option<Vec<Request>>,
}

impl Workload {
    pub fn new(seed: u64) -> Workload {
        Workload { generator: Generator::new("g", seed), finale: None }
    }

    /// A request, with the operation on the namespace that it carries or else its plan.
    pub fn next(&mut self, env: &mut Env) -> Option<(Request, Vec<u8>, Plan)> {
        if env.is_calm() {
            let finale = self.finale.get_or_insert_with(|| {
                let used: BTreeSet<_> =
                    env.oracle.history.written().chain([PartitionId(1)]).collect();
                used.iter()
                    .flat_map(|&it| [Request::Read(it), Request::Write(Route::One(it))])
                    .collect()
            });
            return finale.pop().map(|request| (request, Vec::new(), Plan::default()));
        }
        let Env { rng, scenario, .. } = env;
        if scenario.uses_namespace {
            let op = self.generator.next_op();
            let request = match op.get().route() {
                Route::One(partition) if op.get().is_read() => Request::Read(partition),
                route => Request::Write(route),
            };
            return Some((request, op.bytes().to_vec(), Plan::default()));
        }
        let [one, other] = [(); 2].map(|()| PartitionId(rng.random_range(1..=scenario.partitions)));
        let request = if rng.random_bool(scenario.read_share) {
            read_of(one, scenario, rng)
        } else if one != other && rng.random_bool(scenario.pair_share) {
            Request::Write(Route::two(one, other))
        } else {
            Request::Write(Route::One(one))
        };
        Some(match request {
            Request::Write(route) if scenario.varies_commands => {
                vary(route, scenario.partitions, rng)
            }
            _ => (request, Vec::new(), Plan::default()),
        })
    }

    pub fn on_failed(&mut self, request: Request) {
        self.finale.iter_mut().for_each(|finale| finale.push(request.clone()));
    }

    pub fn is_spent(&self) -> bool {
        self.finale.as_ref().is_some_and(Vec::is_empty)
    }
}

/// Reads span several partitions as often as writes do.
fn read_of(first: PartitionId, scenario: &Scenario, rng: &mut impl Rng) -> Request {
    if scenario.pair_share == 0.0 || !rng.random_bool(scenario.pair_share) {
        return Request::Read(first);
    }
    let mut partitions = Participants::from([first]);
    for _ in 0..rng.random_range(1..=MOST_OTHER_PARTS) {
        partitions.add(PartitionId(rng.random_range(1..=scenario.partitions)));
    }
    Request::ReadMany(partitions)
}

/// Gives a write a plan of its own, and gives half of the transactions other participants.
fn vary(mut route: Route, partitions: u16, rng: &mut impl Rng) -> (Request, Vec<u8>, Plan) {
    if matches!(route, Route::Many(_)) && rng.random() {
        let mut all: Vec<_> = (1..=partitions).map(PartitionId).collect();
        all.shuffle(rng);
        route = Route::many(all.into_iter().take(rng.random_range(1..=MOST_PARTICIPANTS)));
    }
    let plan = Plan::draw(route.partitions().len(), rng);
    (Request::Write(route), Vec::new(), plan)
}
