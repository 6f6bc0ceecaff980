//! What a peer can do at all, apart from how promptly.
//!
//! A pong has only a delay, in which very long ones stand for states. That also sorts the peers and the
//! quorums from the best to the worst. Only this module knows those delays.

use std::time::Duration;

/// The delay of a peer that has stopped answering.
pub(super) const DOWN: Duration = Duration::from_secs(3600);
/// The distance over a link that is cut. A peer that reports it still answers.
pub const OUT_OF_REACH: Duration = Duration::from_secs(DOWN.as_secs() / 2);
const FULL: Duration = Duration::from_secs(DOWN.as_secs() / 4);

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum State {
    Up,
    /// An acceptor has no room for votes, or a proxy leader reaches no write quorum that has.
    Full,
    /// It answers, but wants no work: it is cut off from nodes that it needs, or is draining.
    OutOfReach,
    Down,
}

impl State {
    pub fn of(delay: Duration) -> State {
        let worst_first = [State::Down, State::OutOfReach, State::Full];
        worst_first.into_iter().find(|it| delay >= it.delay()).unwrap_or(State::Up)
    }

    /// Whether `delay` is a real one.
    pub fn is_up(delay: Duration) -> bool {
        State::of(delay) == State::Up
    }

    /// The least delay that stands for this state.
    pub const fn delay(self) -> Duration {
        match self {
            State::Up => Duration::ZERO,
            State::Full => FULL,
            State::OutOfReach => OUT_OF_REACH,
            State::Down => DOWN,
        }
    }
}
