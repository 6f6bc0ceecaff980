//! Many seeds, on all cores.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::{fmt, panic, thread};

use crate::oracle::{Promise, Violation};
use crate::world::{Run, simulate};

thread_local! {
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Debug, Default)]
pub struct Campaign {
    pub passed: u64,
    pub failed: Vec<Failed>,
    /// Over the seeds that passed.
    pub reach: BTreeMap<&'static str, Reach>,
}

#[derive(Debug)]
pub struct Failed {
    pub seed: u64,
    pub violation: Violation,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Reach {
    pub seeds: u64,
    pub times: u64,
}

/// The seed that this thread is running, for a panic to name.
pub fn current_seed() -> Option<u64> {
    CURRENT_SEED.get()
}

/// `on_progress` is called after each seed.
pub fn run_seeds(
    seeds: Range<u64>,
    threads: usize,
    on_progress: impl Fn(&Campaign) + Sync,
) -> Campaign {
    let state = Mutex::new((seeds, Campaign::default()));
    let lock = || state.lock().expect("a seed's panic is caught");
    let next_seed = || lock().0.next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let outcome = run_seed(seed);
                    let campaign = &mut lock().1;
                    campaign.add(seed, outcome);
                    on_progress(campaign);
                }
            });
        }
    });
    let mut campaign = std::mem::take(&mut lock().1);
    campaign.failed.sort_by_key(|failed| failed.seed);
    campaign
}

fn run_seed(seed: u64) -> Result<Run, Violation> {
    CURRENT_SEED.set(Some(seed));
    panic::catch_unwind(|| simulate(seed, false)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Err(Violation { promise: Promise::Survival, detail: format!("panic: {text}") })
    })
}

impl Campaign {
    fn add(&mut self, seed: u64, outcome: Result<Run, Violation>) {
        match outcome {
            Ok(run) => {
                self.passed += 1;
                for (what, times) in run.counts {
                    let reach = self.reach.entry(what).or_default();
                    reach.seeds += u64::from(times > 0);
                    reach.times += times;
                }
            }
            Err(violation) => self.failed.push(Failed { seed, violation }),
        }
    }
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<28}{:>10}{:>16}", "reached", "seeds", "times")?;
        for (what, Reach { seeds, times }) in &self.reach {
            writeln!(f, "{what:<28}{seeds:>10}{times:>16}")?;
        }
        for Failed { seed, violation } in &self.failed {
            writeln!(
                f,
                "seed {seed}: {}",
                violation.to_string().lines().next().unwrap_or_default()
            )?;
        }
        write!(f, "{} seeds passed and {} failed", self.passed, self.failed.len())
    }
}
