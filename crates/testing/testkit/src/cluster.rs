//! The run of one log's requests on a whole simulated cluster.

use std::thread;

use gridlog_machine::{Route, StateMachine};
use gridlog_sim::{GuestRequest, Promise, Violation, simulate_guest};

use crate::log::Entry;
use crate::replica::guarded;
use crate::{Finding, Flaw, Request};

/// Runs a cluster for each seed and log, one on each core, and gives the first seed's finding.
pub fn run_all<S: StateMachine>(
    logs: impl Iterator<Item = (u64, Vec<Entry>)>,
) -> Result<(), Box<Finding>> {
    let (mut logs, cores) =
        (logs.peekable(), thread::available_parallelism().map_or(1, usize::from));
    while logs.peek().is_some() {
        thread::scope(|scope| {
            let start = |(seed, log)| (seed, scope.spawn(move || run::<S>(seed, log)));
            let running = Vec::from_iter(logs.by_ref().take(cores).map(start));
            running.into_iter().try_for_each(|(seed, thread)| {
                let outcome = thread.join().expect("the machine's panics are caught");
                outcome.map_err(|flaw| Box::new(Finding { flaw, seed, request: None }))
            })
        })?;
    }
    Ok(())
}

fn run<S: StateMachine>(seed: u64, log: Vec<Entry>) -> Result<(), Flaw> {
    let requests = log.into_iter().map(|entry| match entry.request {
        Request::Write { route, command } => GuestRequest { route, is_read: false, bytes: command },
        Request::Read { partition, query } => {
            GuestRequest { route: Route::One(partition), is_read: true, bytes: query }
        }
    });
    guarded(|| match simulate_guest::<S>(seed, requests.collect()) {
        Ok(_) => Ok(()),
        Err(Violation { promise: Promise::Agreement, detail }) => Err(Flaw::Diverged(detail)),
        Err(violation) => Err(Flaw::BrokenPromise(violation.to_string())),
    })
}
