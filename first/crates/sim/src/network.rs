//! When packets arrive, if they do.

use std::time::Duration;

use gridlog_protocol::{NodeId, Time};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::env::PATIENCE;

#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// Each packet takes between half of this and all of it, so packets overtake each other.
    pub delay: Duration,
    pub loss: f64,
    pub duplication: f64,
    /// The share of packets that linger for long enough to outlive an election or a restart.
    pub lingering: f64,
}

/// Stops or slows what `from` sends to `to`, but not the other way.
#[derive(Debug)]
pub struct Cut {
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    pub until: Time,
    pub effect: CutEffect,
}

#[derive(Clone, Copy, Debug)]
pub enum CutEffect {
    Drop,
    /// Everything comes through at once when the cut ends, as it does with TCP.
    Hold,
    Slow(Duration),
}

pub struct Network {
    pub weather: Weather,
    cuts: Vec<Cut>,
}

impl Weather {
    pub const FAIR: Weather =
        Weather { delay: Duration::from_micros(500), loss: 0.0, duplication: 0.0, lingering: 0.0 };

    pub fn draw(rng: &mut SmallRng) -> Weather {
        let delay = Duration::from_micros([200, 1_000, 4_000, 15_000][rng.random_range(0..4)]);
        let mut share = |most: f64| most * [0.0, 0.0, 0.02, 0.1, 0.3, 1.0][rng.random_range(0..6)];
        Weather { delay, loss: share(0.3), duplication: share(0.2), lingering: share(0.1) }
    }
}

impl Network {
    pub fn new(weather: Weather) -> Network {
        Network { weather, cuts: Vec::new() }
    }

    pub fn cut(&mut self, cut: Cut, now: Time) {
        self.cuts.retain(|cut| cut.until > now);
        self.cuts.push(cut);
    }

    /// When a message and its duplicate arrive.
    pub fn arrivals(
        &self,
        from: NodeId,
        to: NodeId,
        now: Time,
        rng: &mut SmallRng,
    ) -> [Option<Time>; 2] {
        let (leaves, is_dropped) = self.departure(from, to, now);
        if is_dropped || rng.random_bool(self.weather.loss) {
            return [None, None];
        }
        let is_duplicated = rng.random_bool(self.weather.duplication);
        [Some(leaves + self.transit(rng)), is_duplicated.then(|| leaves + self.transit(rng))]
    }

    /// When bytes of a stream arrive. Whatever is lost is sent again.
    pub fn stream_arrival(&self, from: NodeId, to: NodeId, now: Time, rng: &mut SmallRng) -> Time {
        let resent = if rng.random_bool(self.weather.loss) { PATIENCE / 2 } else { Duration::ZERO };
        self.departure(from, to, now).0 + resent + self.weather.delay.mul_f64(rng.random())
    }

    /// When the way is clear, and whether a message would be dropped until then.
    fn departure(&self, from: NodeId, to: NodeId, now: Time) -> (Time, bool) {
        let applies =
            |cut: &&Cut| cut.until > now && cut.from.contains(&from) && cut.to.contains(&to);
        self.cuts.iter().filter(applies).fold((now, false), |(at, dropped), cut| match cut.effect {
            CutEffect::Drop => (at.max(cut.until), true),
            CutEffect::Hold => (at.max(cut.until), dropped),
            CutEffect::Slow(by) => (at + by, dropped),
        })
    }

    fn transit(&self, rng: &mut SmallRng) -> Duration {
        if rng.random_bool(self.weather.lingering) {
            return (PATIENCE * (1 << rng.random_range(0..5))).mul_f64(rng.random());
        }
        let most = self.weather.delay.as_micros() as u64;
        Duration::from_micros(rng.random_range(most / 2..=most))
    }
}
