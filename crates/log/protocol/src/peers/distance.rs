//! A batcher's distance from all the parts of a cluster that its clients need: the log and each shard.

use std::time::Duration;

use super::Delay;

/// What each lost part adds to the duration that a client is sent.
pub const OUT_OF_REACH: Duration = Duration::from_secs(1800);

/// It is sent as one duration: [`OUT_OF_REACH`] for each part that is lost, plus the distance of the
/// furthest other. So a shard that is down for all batchers hides no difference between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Distance {
    pub lost_parts: u32,
    pub furthest: Duration,
}

impl Distance {
    /// A client looks for another batcher if its own is further than this.
    pub fn near(patience: Duration) -> Duration {
        patience / 4
    }

    pub(crate) fn to_all(parts: impl Iterator<Item = Delay>) -> Distance {
        parts.fold(Distance::default(), |all, part| match part.if_up() {
            None => Distance { lost_parts: all.lost_parts + 1, ..all },
            Some(part) => Distance { furthest: all.furthest.max(part), ..all },
        })
    }

    /// Whether a client would be better off at the `other` distance. Up to `near`, all are as good.
    pub fn is_much_further_than(self, other: Distance, near: Duration) -> bool {
        (self.lost_parts, self.furthest) > (other.lost_parts, near.max(other.furthest * 2))
    }
}

impl From<Duration> for Distance {
    fn from(sent: Duration) -> Distance {
        let lost_parts = (sent.as_secs() / OUT_OF_REACH.as_secs()).try_into().unwrap_or(u32::MAX);
        let furthest = Duration::new(sent.as_secs() % OUT_OF_REACH.as_secs(), sent.subsec_nanos());
        Distance { lost_parts, furthest }
    }
}

impl From<Distance> for Duration {
    fn from(distance: Distance) -> Duration {
        OUT_OF_REACH * distance.lost_parts + distance.furthest
    }
}
