//! Chooses which thread runs next: at random, with long stalls.
//!
//! Most races need one thread to stop at the wrong place while others get far ahead. A uniform
//! choice almost never does that.

use std::collections::HashMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shuttle::scheduler::{Schedule, Scheduler, Task, TaskId};

/// Each schedule stalls a thread once in about one of these numbers of steps.
const STEPS_BETWEEN_STALLS: [u32; 3] = [10, 50, 250];
/// A stall lasts up to two to this power of steps. Short ones are as likely as long ones.
const LONGEST_STALL_LOG2: u32 = 10;

/// Runs one schedule, which depends only on the seed.
pub struct Stalling {
    /// `None` once the schedule has begun.
    seed: Option<u64>,
    rng: SmallRng,
    steps_between_stalls: u32,
    step: u64,
    stalled_until: HashMap<TaskId, u64>,
}

impl Stalling {
    pub fn new(seed: u64) -> Stalling {
        let mut rng = SmallRng::seed_from_u64(seed);
        let steps_between_stalls = *STEPS_BETWEEN_STALLS.choose(&mut rng).unwrap();
        let stalled_until = HashMap::new();
        Stalling { seed: Some(seed), rng, steps_between_stalls, step: 0, stalled_until }
    }
}

impl Scheduler for Stalling {
    fn new_execution(&mut self) -> Option<Schedule> {
        self.seed.take().map(Schedule::new)
    }

    fn next_task(
        &mut self,
        runnable: &[&Task],
        current: Option<TaskId>,
        is_yielding: bool,
    ) -> Option<TaskId> {
        self.step += 1;
        // A thread that yields is only waiting for time to pass, so stalling it shows little.
        if let Some(current) = current.filter(|_| !is_yielding)
            && self.rng.random_ratio(1, self.steps_between_stalls)
        {
            let steps = 1 << self.rng.random_range(0..=LONGEST_STALL_LOG2);
            self.stalled_until.insert(current, self.step + steps);
        }
        let ready_at = |id: &TaskId| self.stalled_until.get(id).map_or(0, |&until| until);
        let ids = || runnable.iter().map(|task| task.id());
        let ready: Vec<_> = ids().filter(|id| ready_at(id) <= self.step).collect();
        ready.choose(&mut self.rng).copied().or_else(|| ids().min_by_key(ready_at))
    }

    fn next_u64(&mut self) -> u64 {
        self.rng.random()
    }
}
