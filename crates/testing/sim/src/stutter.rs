//! A cluster whose processes all keep freezing, as on a machine that is starved of CPU, while its
//! nodes are restarted in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::{NodeId, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::env::{Env, PATIENCE};
use crate::node::Ending;
use crate::oracle::Violation;
use crate::scenario::Scenario;
use crate::world::World;

/// How long a process runs between freezes.
const SPELL: Duration = Duration::from_millis(20);
/// The first election is over by then.
const WARM_UP: Duration = Duration::from_secs(2);

/// What came of it. Every promise was kept.
#[derive(Debug, Default)]
pub struct Stutter {
    pub longest_gap_in_log: Duration,
    pub longest_gap_in_writes: Duration,
    pub restarts: usize,
    pub counts: BTreeMap<&'static str, u64>,
}

/// Each freeze lasts up to `freeze`. A node is restarted once all are whole and a write has passed.
pub fn simulate_stutter(
    freeze: Duration,
    length: Duration,
    seed: u64,
) -> Result<Stutter, Violation> {
    let scenario = Scenario { think: PATIENCE * 2, read_share: 0.0, ..Scenario::large(14, true) };
    let mut world = World::new(Env::new(scenario, SmallRng::seed_from_u64(seed), false));
    let begin = Time::default() + WARM_UP;
    let members: Vec<NodeId> = world.env.scenario.first.nodes.keys().copied().collect();
    let mut next_freeze = vec![begin; members.len()];
    let (mut log, mut writes) = (Gaps::new(begin), Gaps::new(begin));
    let (mut restarts, mut writes_at_restart) = (0, 0);
    for now in (0..length.as_millis() as u64).map(|ms| begin + Duration::from_millis(ms)) {
        world.run_until(now)?;
        log.observe(world.env.oracle.log.end().0, now);
        writes.observe(world.env.counts.get("client_answered").copied().unwrap_or(0), now);
        for (id, next) in members.iter().zip(&mut next_freeze).filter(|(_, next)| **next <= now) {
            let thaw = now + freeze.mul_f64(world.env.rng.random());
            world.nodes.get_mut(id).expect("a member has a machine").pause(thaw);
            *next = thaw + SPELL;
        }
        if !members.iter().all(|&id| world.is_mended(id, Default::default())) {
            writes_at_restart = writes.count;
        } else if writes.count > writes_at_restart {
            let node = world.nodes.get_mut(&members[restarts % members.len()]).expect("as above");
            node.stop(Ending::Killed, &mut world.env);
            restarts += 1;
        }
    }
    let counts = world.finish().counts;
    let (longest_gap_in_log, longest_gap_in_writes) = (log.longest, writes.longest);
    Ok(Stutter { longest_gap_in_log, longest_gap_in_writes, restarts, counts })
}

/// The longest that a count has stood still.
struct Gaps {
    count: u64,
    moved: Time,
    longest: Duration,
}

impl Gaps {
    fn new(now: Time) -> Gaps {
        Gaps { count: 0, moved: now, longest: Duration::ZERO }
    }

    fn observe(&mut self, count: u64, now: Time) {
        self.longest = self.longest.max(now.since(self.moved));
        if count > self.count {
            (self.count, self.moved) = (count, now);
        }
    }
}
