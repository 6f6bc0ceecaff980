//! The control loop that decides how long work may take at a resource.

use std::time::Duration;

use super::{Queue, Sharing};

/// With no queue, the horizon exceeds the wait that it aims for by this many [targets](Queue::target).
/// Bursts and short stalls then hold nothing back. An uneven resource's aim is already long, and a
/// flood would fill any more at once. So it gets that much only while its windows hold work back.
const HEADROOM_TARGETS: u32 = 10;
/// While the queue is short, the horizon grows by the wait that it aims for in this time.
const GROWTH: Duration = Duration::from_millis(50);
const GROWTH_IN_A_FLOOD: Duration = Duration::from_millis(1600);
/// While the queue is long, the horizon shrinks by a factor of e in this time.
const SHRINKING: Duration = Duration::from_millis(50);
/// Unless there is a flood, it shrinks that quickly only if the wait is this many times too long. So it
/// falls only if the queue is long most of the time, and a busy resource is seldom idle.
const FULL_SPEED_EXCESS: f64 = 6.0;

/// How long the work that is in flight should take.
///
/// It grows slowly while the queue is short, and shrinks quickly while it is long. So it also finds the
/// room that a noisy machine needs in order to be kept busy.
#[derive(Debug)]
pub struct Horizon {
    value: Duration,
    /// The wait to aim for, plus the time that work takes without one.
    least_usual: Duration,
    /// Each batcher may send one request whatever its window, so a flood can make a queue that no cut
    /// shortens. The other tenants' windows must then cover most of that wait, which is this.
    forced: Duration,
}

impl Default for Horizon {
    fn default() -> Horizon {
        Horizon { value: Duration::MAX, least_usual: Duration::ZERO, forced: Duration::ZERO }
    }
}

impl Horizon {
    /// The horizon of tenants that are not flooding.
    pub fn usual(&self) -> Duration {
        self.unforced().max(self.forced)
    }

    /// The same if no flood forced a longer wait on them.
    pub fn unforced(&self) -> Duration {
        self.value.max(self.least_usual)
    }

    /// The part of its share that a flooding tenant gets. It is the flood that bears the cost of
    /// keeping the queue short.
    pub fn part_for_a_flood(&self) -> f64 {
        self.value.div_duration_f64(self.usual())
    }

    /// Lets time pass, during which the queue was as it is now.
    pub fn adjust(
        &mut self,
        queue: Queue,
        sharing: Sharing,
        is_holding_back: bool,
        elapsed: Duration,
    ) {
        let (aim, is_flooded) = (queue.aim(sharing), sharing == Sharing::Flooded);
        self.forced = if is_flooded { queue.age * 3 / 4 } else { Duration::ZERO };
        self.least_usual = aim.max(queue.aim(Sharing::Shared)) + queue.service;
        let shortest = if is_flooded { aim / 4 } else { self.least_usual };
        let headroom = if is_holding_back || !queue.is_uneven {
            queue.target * HEADROOM_TARGETS
        } else {
            Duration::ZERO
        };
        let longest = (aim + headroom).max(queue.aim(Sharing::Shared)) + queue.service * 2;
        // A cut takes effect at once, since the probe before it has already let a queue form.
        let longest = if is_flooded { aim * 2 + queue.service } else { longest };
        let (before, step) = (self.value.clamp(shortest, longest), elapsed.min(SHRINKING / 2));
        let after = match queue.excess(sharing) {
            ..=1.0 => {
                let growth = if is_flooded { GROWTH_IN_A_FLOOD } else { GROWTH };
                before + aim.mul_f64(step.div_duration_f64(growth))
            }
            excess => {
                let speed = if is_flooded { 1.0 } else { (excess / FULL_SPEED_EXCESS).min(1.0) };
                before.mul_f64(1.0 - speed * step.div_duration_f64(SHRINKING))
            }
        };
        self.value = after.clamp(shortest, longest);
    }
}
