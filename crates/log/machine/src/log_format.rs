//! The number that says how a cluster's log is laid out and what its commands do.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The format of a log, from some slot on. A release that changes stored bytes, a command's effect or
/// what a state hash covers does so under a new format, and keeps the old rule for the old slots.
///
/// The format is part of the membership, so all replicas change rules at the same slot. It never falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogFormat(pub u8);

impl LogFormat {
    /// Release 0.1. It is in force only while a restore replays a journal.
    pub const V1: LogFormat = LogFormat(1);
    /// The memory that transactions take and add was not limited. It too is only for a restore.
    pub const V2: LogFormat = LogFormat(2);
    /// The development build `766c1b1c`. Its log is replayed up to the slot that raises the format.
    pub const V3: LogFormat = LogFormat(3);
    /// Release 0.2. It too is only replayed.
    pub const V4: LogFormat = LogFormat(4);
    /// Release 0.3. It too is only replayed.
    pub const V5: LogFormat = LogFormat(5);
    /// Release 0.4.
    pub const V6: LogFormat = LogFormat(6);
    /// Release 0.5. An older cluster reaches it at `gridlog upgrade finish`.
    pub const V7: LogFormat = LogFormat(7);
    /// The format of new clusters.
    pub const LATEST: LogFormat = LogFormat::V7;

    /// The format of a membership or a configuration that names none.
    pub const fn unnumbered() -> LogFormat {
        LogFormat::V3
    }

    pub fn is_unnumbered(&self) -> bool {
        *self == LogFormat::unnumbered()
    }
}

impl Default for LogFormat {
    fn default() -> LogFormat {
        LogFormat::LATEST
    }
}

impl fmt::Display for LogFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Which draft of the latest format a build has. Builds between two releases may lay that format out
/// differently, so folders, backups, memberships and the handshake name the draft beside the format.
/// The numbers go on from one format to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft(pub u8);

impl Draft {
    /// Release 0.4.0 has this draft, so it never changes.
    const OF_FORMAT_6: Draft = Draft(4);
    /// Raise this with each change to format 7, until that is released.
    pub const OURS: Draft = Draft(6);

    /// The draft in which this build writes `format`. Earlier formats have no drafts.
    pub fn of(format: LogFormat) -> Option<Draft> {
        match format {
            LogFormat::V6 => Some(Draft::OF_FORMAT_6),
            _ => (format > LogFormat::V6).then_some(Draft::OURS),
        }
    }

    /// Whether this build can use what a build of this draft has stored or sent in `format`. A build
    /// with a draft of a later format writes a released one as the release does.
    pub fn check(self, format: LogFormat) -> Result<(), OtherDraft> {
        let is_released = format < LogFormat::LATEST;
        if Draft::of(format).is_none_or(|ours| self == ours || is_released && self.0 > ours.0) {
            Ok(())
        } else {
            Err(OtherDraft(self))
        }
    }
}

impl fmt::Display for Draft {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Worded to follow "it is in".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "another draft of its log format: draft {0}, and this program has draft {ours}; run a build of \
     draft {0}",
    ours = Draft::OURS
)]
pub struct OtherDraft(pub Draft);

/// The formats in which a build can serve clients and talk to other nodes, from `oldest` to `newest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    pub oldest: LogFormat,
    pub newest: LogFormat,
}

impl Formats {
    /// Those of this build. It also replays formats 3 to 5, but raises those to 6 before it serves.
    pub const SERVED: Formats = Formats { oldest: LogFormat::V6, newest: LogFormat::LATEST };

    pub const fn only(format: LogFormat) -> Formats {
        Formats { oldest: format, newest: format }
    }

    pub fn overlaps(self, other: Formats) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl Default for Formats {
    fn default() -> Formats {
        Formats::SERVED
    }
}

/// Such as `format 5` or `formats 5 to 6`.
impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "format {}", self.oldest),
            false => write!(f, "formats {} to {}", self.oldest, self.newest),
        }
    }
}

/// The encoding of a [`Moment`](crate::Moment)'s format. Snapshots hold the moments of queued commands,
/// and format 3 wrote a zero for itself.
pub(crate) mod in_moment {
    use super::*;

    pub fn serialize<S: Serializer>(format: &LogFormat, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u8(if *format == LogFormat::V3 { 0 } else { format.0 })
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<LogFormat, D::Error> {
        u8::deserialize(from).map(|it| if it == 0 { LogFormat::V3 } else { LogFormat(it) })
    }
}
