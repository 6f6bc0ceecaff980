//! What a peer can do at all, and if it can do its job, how promptly.

use std::ops::{Add, Mul};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// From the best to the worst, so peers and quorums are compared by it. A sum is as bad as its worst part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub enum Delay {
    Up(Duration),
    /// An acceptor has no room for votes, or a proxy leader reaches no write quorum that has.
    Full,
    /// A link is cut, or a peer that answers is cut off from nodes that it needs.
    CutOff,
    /// It answers, but is about to stop and wants no work.
    Draining,
    /// It has stopped answering, or so have the peers that it needs.
    Down,
}

impl Delay {
    pub const ZERO: Delay = Delay::Up(Duration::ZERO);

    pub fn if_up(self) -> Option<Duration> {
        match self {
            Delay::Up(delay) => Some(delay),
            _ => None,
        }
    }

    pub fn is_up(self) -> bool {
        self.if_up().is_some()
    }

    /// Whether it answers, and can or will do no work.
    pub fn is_refusing(self) -> bool {
        !self.is_up() && self != Delay::Down
    }

    /// How long to reckon with, which is the `most` for a peer that is not up.
    pub fn at_most(self, most: Duration) -> Duration {
        self.if_up().map_or(most, |delay| delay.min(most))
    }
}

impl Default for Delay {
    fn default() -> Delay {
        Delay::ZERO
    }
}

impl Add for Delay {
    type Output = Delay;

    fn add(self, other: Delay) -> Delay {
        match (self, other) {
            (Delay::Up(one), Delay::Up(other)) => Delay::Up(one.saturating_add(other)),
            _ => self.max(other),
        }
    }
}

impl Add<Duration> for Delay {
    type Output = Delay;

    fn add(self, more: Duration) -> Delay {
        self + Delay::Up(more)
    }
}

impl Mul<u32> for Delay {
    type Output = Delay;

    fn mul(self, times: u32) -> Delay {
        self.if_up().map_or(self, |delay| Delay::Up(delay.saturating_mul(times)))
    }
}

impl PartialEq<Duration> for Delay {
    fn eq(&self, limit: &Duration) -> bool {
        *self == Delay::Up(*limit)
    }
}

impl PartialOrd<Duration> for Delay {
    fn partial_cmp(&self, limit: &Duration) -> Option<std::cmp::Ordering> {
        Some(self.cmp(&Delay::Up(*limit)))
    }
}

/// A delay on the wire, where each state has a quarter of an hour. Release 0.3.0 reads it too, and takes a
/// draining peer for one that is cut off. Nothing else knows these numbers.
#[derive(Serialize, Deserialize)]
struct Encoded(Duration);

const STATE_SPAN: Duration = Duration::from_secs(900);
const STATES: [Delay; 4] = [Delay::Full, Delay::CutOff, Delay::Draining, Delay::Down];

impl From<Encoded> for Delay {
    fn from(Encoded(sent): Encoded) -> Delay {
        let reached =
            STATES.into_iter().zip(1..).take_while(|&(_, spans)| sent >= STATE_SPAN * spans);
        reached.last().map_or(Delay::Up(sent), |(state, _)| state)
    }
}

impl From<Delay> for Encoded {
    fn from(delay: Delay) -> Encoded {
        let spans = STATES.into_iter().filter(|&state| state <= delay).count() as u32;
        Encoded(delay.if_up().map_or(STATE_SPAN * spans, |it| it.min(STATE_SPAN / 2)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn each_state_is_sent_as_the_previous_release_expects_and_read_as_it_sends_it() {
        let states = [Delay::Up(Duration::from_secs(7))].into_iter().chain(STATES);
        for (delay, secs) in states.zip([7, 900, 1800, 2700, 3600]) {
            let sent = Duration::from_secs(secs);
            assert_eq!(codec::encode(&delay), codec::encode(&sent));
            let late = Duration::from_millis(3);
            assert_eq!(
                codec::decode::<Delay>(&codec::encode(&(sent + late))).unwrap(),
                delay + late
            );
        }
    }

    #[test]
    fn no_delay_is_so_long_that_it_arrives_as_a_state() {
        let sent = codec::encode(&(Delay::Up(Duration::MAX) * 2));
        assert!(codec::decode::<Delay>(&sent).unwrap().is_up());
    }
}
