//! The three runs of one log.

use std::collections::BTreeMap;
use std::thread;

use gridlog_machine::{Growth, PartitionId, Route, StateMachine};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::log::Entry;
use crate::replica::{Outcome, Replica, guarded, read};
use crate::{Flaw, Request};

/// After a command that leaves a digest as it was, this many of the partition's latest queries are
/// asked again.
const REPEATED_QUERIES: usize = 8;

/// A flaw comes with the index of the entry at which it showed.
type Checked<T> = Result<T, (usize, Flaw)>;

pub fn all<S: StateMachine>(seed: u64, log: &[Entry]) -> Checked<()> {
    let expected = first::<S>(log)?;
    let second = thread::scope(|scope| scope.spawn(|| second::<S>(log, &expected)).join());
    second.expect("the machine's panics are caught")?;
    crashing::<S>(&mut StdRng::seed_from_u64(seed), log, &expected)
}

fn at<T>(index: usize, work: impl FnOnce() -> Result<T, Flaw>) -> Checked<T> {
    guarded(work).map_err(|flaw| (index, flaw))
}

fn first<S: StateMachine>(log: &[Entry]) -> Checked<Vec<Outcome>> {
    let (mut replica, mut queries) = (Replica::<S>::new(), BTreeMap::new());
    let entries = log.iter().enumerate();
    entries
        .map(|(index, it)| at(index, || run_by_the_rules(&mut replica, it, &mut queries)))
        .collect()
}

fn run_by_the_rules<'a, S: StateMachine>(
    replica: &mut Replica<S>,
    entry: &'a Entry,
    queries: &mut BTreeMap<PartitionId, Vec<&'a [u8]>>,
) -> Result<Outcome, Flaw> {
    let ids = entry.request.partitions();
    if ids.iter().any(|&id| S::new(id).digest() != 0) {
        return Err(Flaw::EmptyDigest);
    }
    let before = ids.iter().map(|&id| {
        let machine = replica.partition(id);
        (id, machine.clone(), machine.digest(), machine.size_bytes())
    });
    let before: Vec<_> = before.collect();
    let outcome = replica.run(entry)?;
    match &entry.request {
        Request::Read { partition, query } => queries.entry(*partition).or_default().push(query),
        Request::Write { route: Route::Many(_), .. }
            if entry.is_intact && !S::PARTS.transactions.is_named =>
        {
            return Err(Flaw::NoTransactions);
        }
        Request::Write { .. } => {}
    }
    for (id, old, digest, size_bytes) in before {
        let (new, log_ms) = (replica.partition(id), entry.at.log_ms);
        if old.digest() != digest {
            return Err(Flaw::SharedClone);
        }
        if entry.at.growth == Growth::Stopped && new.size_bytes() > size_bytes {
            return Err(Flaw::GrewWhileStopped(size_bytes, new.size_bytes()));
        }
        let asked = queries.get(&id).filter(|_| new.digest() == digest);
        for query in asked.into_iter().flatten().rev().take(REPEATED_QUERIES) {
            if read(&old, log_ms, query)? != read(new, log_ms, query)? {
                return Err(Flaw::BlindDigest);
            }
        }
    }
    Ok(outcome)
}

fn second<S: StateMachine>(log: &[Entry], expected: &[Outcome]) -> Checked<()> {
    let mut replica = Replica::<S>::new();
    let flaw = |difference| Flaw::Nondeterministic(format!("one replica {difference}"));
    (0..log.len()).try_for_each(|index| compare(&mut replica, index, log, expected, flaw))
}

/// Takes a clone, goes on for a while, crashes, restores the clone's checkpoint, and so on. Each
/// clone is taken later than the last.
fn crashing<S: StateMachine>(rng: &mut StdRng, log: &[Entry], expected: &[Outcome]) -> Checked<()> {
    let flaw = |difference| Flaw::InexactRestore(format!("a restored replica {difference}"));
    let (mut replica, mut start) = (Replica::<S>::new(), 0);
    while start < log.len() {
        let cloned_at = log.len().min(start + rng.random_range(1..=log.len().div_ceil(10)));
        let crashed_at = log.len().min(cloned_at + rng.random_range(0..50));
        (start..cloned_at).try_for_each(|it| compare(&mut replica, it, log, expected, flaw))?;
        let (clone, digests) = (replica.clone(), replica.digests());
        (cloned_at..crashed_at)
            .try_for_each(|it| compare(&mut replica, it, log, expected, flaw))?;
        replica = at(crashed_at - 1, || match clone.digests() == digests {
            true => clone.restored(),
            false => Err(Flaw::SharedClone),
        })?;
        start = cloned_at;
    }
    Ok(())
}

fn compare<S: StateMachine>(
    replica: &mut Replica<S>,
    index: usize,
    log: &[Entry],
    expected: &[Outcome],
    flaw: impl Fn(String) -> Flaw,
) -> Checked<()> {
    at(index, || {
        replica.run(&log[index])?.difference_from(&expected[index]).map(flaw).map_or(Ok(()), Err)
    })
}
