//! A tree that is split, moved and merged all the time gives the answers of one that never is.
//!
//! The client library's operations run on real lanes, through a toy log that loses and repeats
//! records. The oracle judges every result against the reference model.
//!
//! `SEEDS=1000..50000` runs other seeds, on `THREADS` threads. A single seed, as in `SEEDS=7..8`,
//! prints every execution.

mod client;
mod log;
mod oracle;
mod shards;
mod spy;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::{LazyLock, Mutex};

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::world::{Conditions, World};

const USUAL_SEEDS: Range<u64> = 0..200;
const USUAL_THREADS: usize = 2;
/// After each storm every operation must end, which shows any that succeeds only if others help it.
const STORMS: usize = 12;
const STORM_SLOTS: u64 = 100;

/// What the runs must reach between them, or they prove little.
const MUST_REACH: &[&str] = &[
    "a write fails as ImportTooWide",
    "an import withdrawn",
    "a repeat of a withdrawn import",
    "redirect misrouted",
    "redirect needs_home",
    "redirect needs_holders",
    "redirect needs_split",
    "redirect spans_ranges",
    "redirect busy",
    "redirect table_full",
    "1 later votes",
    "2 later votes",
    "a vote that waits",
    "an answer without a vote",
    "an abort",
    "a message",
    "a local write that waited",
    "a refusal for quota that was right earlier",
    "a full directory renamed within volumes by 1",
    "a full directory renamed within volumes by 2",
    "a full directory renamed within volumes by 5",
    "a full directory renamed between volumes by 1",
    "a full directory renamed between volumes by 2",
    "a full directory renamed between volumes by 5",
    "a read fails as Unavailable",
    "a write fails as Unavailable",
    "a write fails as Overloaded",
    "a write fails as Unknown",
    "local import Misrouted",
    "local import NeedsHome",
    "local import needs owners",
    "local lease LeaseLost",
    "local quota_set NeedsHolders",
    "transaction create Busy",
    "transaction create QuotaExceeded",
    "transaction delete NeedsHolders",
    "transaction delete Ok",
    "transaction import needs holders",
    "transaction import needs owners",
    "transaction import Ok",
    "transaction import stopped by QuotaExceeded",
    "transaction lease Ok",
    "transaction merge Ok",
    "transaction quota_set Ok",
    "transaction rename LeaseLost",
    "transaction rename NoSpace",
    "transaction rename QuotaExceeded",
    "transaction split NeedsSplit",
    "transaction transfer Misrouted",
    "transaction transfer NoSpace",
    "transaction transfer Ok",
];

/// The same for the runs that have compound writes.
const COMPOUNDS_MUST_REACH: &[&str] = &[
    "redirect keeps_trash",
    "local txn Ok",
    "local exchange Ok",
    "local delete_all Ok",
    "local mkdir_all Ok",
    "local trash_set Ok",
    "local undelete Ok",
    "transaction txn Ok",
    "transaction exchange Ok",
    "transaction delete_all Ok",
    "transaction mkdir_all Ok",
    "transaction trash_set Ok",
    "transaction undelete Ok",
    "transaction txn NeedsSplit",
    "transaction exchange NeedsSplit",
    "transaction delete_all NeedsSplit",
    "transaction undelete NeedsSplit",
    "transaction txn NeedsHolders",
    "transaction exchange NeedsHolders",
    "transaction delete_all NeedsHolders",
    "transaction undelete NeedsHolders",
    "transaction txn QuotaExceeded",
    "transaction exchange QuotaExceeded",
    "transaction mkdir_all QuotaExceeded",
    "transaction undelete QuotaExceeded",
    "transaction txn Busy",
    "transaction collect_set NeedsHolders",
    "local collect_forget Ok",
    "transaction collect_forget Ok",
    "a lease followed to another volume",
];

static SEEDS: LazyLock<Range<u64>> = LazyLock::new(|| {
    let Ok(seeds) = std::env::var("SEEDS") else { return USUAL_SEEDS };
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range, such as 0..1000");
    first.parse().unwrap()..end.parse().unwrap()
});

fn is_tracing() -> bool {
    SEEDS.end - SEEDS.start == 1
}

fn run(seed: u64, has_compounds: bool) -> impl IntoIterator<Item = String> {
    let conditions =
        Conditions { has_compounds, ..Conditions::random(&mut SmallRng::seed_from_u64(seed)) };
    if is_tracing() {
        println!("{conditions:?}");
    }
    let mut world = World::new(seed, conditions);
    (0..STORMS).for_each(|_| world.storm(STORM_SLOTS));
    world.finish()
}

#[test]
fn concurrent_clients_of_a_splitting_tree_get_the_answers_of_an_unsplit_one() {
    run_seeds(false, MUST_REACH);
}

#[test]
fn compound_writes_in_a_splitting_tree_get_the_answers_of_an_unsplit_one() {
    run_seeds(true, COMPOUNDS_MUST_REACH);
}

fn run_seeds(has_compounds: bool, must_reach: &[&str]) {
    let threads = std::env::var("THREADS").map_or(USUAL_THREADS, |it| it.parse().unwrap());
    let (seeds, failed) = (Mutex::new(SEEDS.clone()), Mutex::new(Vec::new()));
    let reached = Mutex::new(BTreeMap::<String, u64>::new());
    let next_seed = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next_seed() {
            match catch_unwind(|| run(seed, has_compounds)) {
                Ok(paths) => {
                    let mut reached = reached.lock().unwrap();
                    paths.into_iter().for_each(|path| *reached.entry(path).or_default() += 1);
                }
                Err(_) => {
                    eprintln!("seed {seed} failed");
                    spy::take_reports();
                    failed.lock().unwrap().push(seed);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let reached = reached.into_inner().unwrap();
    reached.iter().for_each(|(path, runs)| println!("{runs:>7} runs reached {path}"));
    assert_eq!(failed.into_inner().unwrap(), [0; 0], "these seeds failed");
    let missed: Vec<_> = must_reach.iter().filter(|&&path| !reached.contains_key(path)).collect();
    assert!(is_tracing() || missed.is_empty(), "no run reached {missed:?}");
}
