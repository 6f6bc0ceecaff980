//! Worlds whose few nodes behave as those of a large cluster do, because their `fan_out` is zero.

use gridlog_protocol::wire::fan_out::FanOut;
use gridlog_protocol::wire::message::{Message, ToBatcher};
use rand::rngs::SmallRng;

use crate::oracle::Violation;
use crate::scenario::Scenario;
use crate::world::{Run, simulate_drawn};

/// Has the same faults and checks as [`simulate`](crate::simulate).
pub fn simulate_large(seed: u64, trace: bool) -> Result<Run, Violation> {
    simulate_drawn(draw, seed, trace)
}

/// A relay's group has replicas of different shards, so there must be several.
fn draw(rng: &mut SmallRng) -> Scenario {
    let mut all = std::iter::repeat_with(|| Scenario::draw(rng));
    let mut scenario = all.find(|it| it.first.shards().len() > 1).expect("layouts vary");
    scenario.settings.fan_out = 0;
    scenario
}

/// The name under which to count a message that only a large cluster sends.
pub fn counted_as(message: &Message) -> Option<&'static str> {
    match message {
        Message::FanOut(FanOut::Forwarded(_)) => Some("news_forwarded"),
        Message::FanOut(FanOut::Unreachable(_)) => Some("relays_bypassed"),
        Message::FanOut(FanOut::Hurry { .. }) => Some("relays_hurried"),
        Message::Batcher(ToBatcher::Gathered { .. }) => Some("watermarks_gathered"),
        Message::BulkyPong(_) => Some("reports_to_homes"),
        _ => None,
    }
}
