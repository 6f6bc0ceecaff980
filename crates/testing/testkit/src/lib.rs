//! Checks that a state machine is fit to be replicated, by simulating its replicas from a seed.
//!
//! You supply a function that makes one random request. The kit makes a log from such requests,
//! with damaged and misrouted ones among them, a clock that jumps, and spells without memory.
//! Three replicas then run that log, and must agree on every result and digest:
//!
//! 1. The first is held to the rules that one replica can break alone.
//! 2. The second runs on another thread, and shows whether the machine is deterministic.
//! 3. The third keeps crashing. It comes back from a checkpoint that was written from a clone while
//!    commands went on, and replays the log from there.
//!
//! The kit then runs the machine in gridlog's own simulator: a whole cluster of the production code,
//! through crashes, lost disks, partitions, moves between shards, backups and restores. There
//! transactions wait for locks and are aborted, and messages are delivered.

mod cluster;
mod finding;
mod log;
mod replica;
mod runs;

use std::ops::Range;

use gridlog_machine::StateMachine;
pub use rand;
use rand::rngs::StdRng;

pub use self::finding::{Finding, Flaw};
pub use self::log::Request;

/// Runs the default [`Kit`] in a test, and panics with what it finds.
#[track_caller]
pub fn check<S: StateMachine>(request: impl FnMut(&mut StdRng) -> Request) {
    if let Err(finding) = Kit::default().run::<S>(request) {
        panic!("{finding}");
    }
}

/// How much to simulate.
#[derive(Clone, Debug)]
pub struct Kit {
    pub seeds: Range<u64>,
    /// The seeds of whole clusters, which take much longer.
    pub cluster_seeds: Range<u64>,
    /// The length of each seed's log.
    pub requests: usize,
}

impl Default for Kit {
    fn default() -> Kit {
        Kit { seeds: 0..16, cluster_seeds: 0..8, requests: 1000 }
    }
}

impl Kit {
    /// Stops at the first flaw. `request` should draw on few keys, so that requests meet, and it
    /// should make queries that show all of the state.
    pub fn run<S: StateMachine>(
        &self,
        mut request: impl FnMut(&mut StdRng) -> Request,
    ) -> Result<(), Box<Finding>> {
        self.seeds.clone().try_for_each(|seed| {
            let log = log::make(seed, self.requests, &mut request);
            runs::all::<S>(seed, &log).map_err(|(index, flaw)| {
                Box::new(Finding { flaw, seed, request: Some((index, log[index].request.clone())) })
            })
        })?;
        let logs = self.cluster_seeds.clone();
        cluster::run_all::<S>(logs.map(|seed| (seed, log::make(seed, self.requests, &mut request))))
    }
}
