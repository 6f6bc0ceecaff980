//! What clients ask for.

use std::collections::BTreeSet;

use gridlog_check::generator::Generator;
use gridlog_protocol::{PartitionId, Route};
use rand::Rng;

use crate::env::Env;
use crate::oracle::Request;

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

    /// A request, and the operation on the namespace that it carries.
    pub fn next(&mut self, env: &mut Env) -> Option<(Request, Vec<u8>)> {
        if env.is_calm() {
            let finale = self.finale.get_or_insert_with(|| {
                let used: BTreeSet<_> =
                    env.oracle.history.written().chain([PartitionId(1)]).collect();
                used.iter()
                    .flat_map(|&it| [Request::Read(it), Request::Write(Route::One(it))])
                    .collect()
            });
            return finale.pop().map(|request| (request, Vec::new()));
        }
        let Env { rng, scenario, .. } = env;
        if scenario.uses_namespace {
            let op = self.generator.next_op();
            let request = match op.get().route() {
                Route::One(partition) if op.get().is_read() => Request::Read(partition),
                route => Request::Write(route),
            };
            return Some((request, op.bytes().to_vec()));
        }
        let [one, other] = [(); 2].map(|()| PartitionId(rng.random_range(1..=scenario.partitions)));
        let request = if rng.random_bool(scenario.read_share) {
            Request::Read(one)
        } else if one != other && rng.random_bool(scenario.pair_share) {
            Request::Write(Route::Two(one, other))
        } else {
            Request::Write(Route::One(one))
        };
        Some((request, Vec::new()))
    }

    pub fn on_failed(&mut self, request: Request) {
        self.finale.iter_mut().for_each(|finale| finale.push(request));
    }

    pub fn is_spent(&self) -> bool {
        self.finale.as_ref().is_some_and(Vec::is_empty)
    }
}
