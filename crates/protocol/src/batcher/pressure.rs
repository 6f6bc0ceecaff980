//! The one scale on which queues, buffers and lagging nodes say that they are full.

use std::time::Duration;

use crate::Context;
use crate::wire::frontend::Refusal;

/// How badly the path that a request would take is backed up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pressure {
    #[default]
    None,
    /// Refuse busy clients of busy partitions.
    Rising,
    /// Refuse busy clients.
    High,
    /// Refuse everyone.
    Overwhelming,
    /// Nothing is getting through at all.
    Stuck,
}

impl Pressure {
    pub fn of_backlog(backlog: Duration, cx: &Context) -> Pressure {
        match cx.patience() {
            patience if backlog > patience * 2 => Pressure::Overwhelming,
            patience if backlog > patience => Pressure::High,
            _ if backlog > Pressure::rising_backlog(cx) => Pressure::Rising,
            _ => Pressure::None,
        }
    }

    /// The backlog above which anything is refused.
    pub fn rising_backlog(cx: &Context) -> Duration {
        cx.patience() / 2
    }

    /// The second half of a buffer is kept for clients that have had little.
    #[inline]
    pub fn of_buffer(bytes: usize, limit: usize) -> Pressure {
        match bytes {
            _ if bytes > limit => Pressure::Overwhelming,
            _ if bytes > limit / 2 => Pressure::High,
            _ => Pressure::None,
        }
    }

    pub fn must_be_below(self, limit: Pressure) -> Result<(), Refusal> {
        match self {
            Pressure::Stuck => Err(Refusal::Unavailable),
            pressure if pressure >= limit => Err(Refusal::Overloaded),
            _ => Ok(()),
        }
    }
}
