//! What a command is told about its place in the log.

use serde::{Deserialize, Serialize};

use crate::{LogFormat, Position};

/// The context in which a command runs: its position in the log, the time, and whether it may take
/// memory. All of it comes from the log, so it is the same on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The command's position in the log. Positions are unique, rise in log order and stay below
    /// 2^53, so they can serve as identifiers.
    pub position: Position,
    /// The command owns this many positions, from `position` up. At least 1.
    pub width: u32,
    /// The position at which the command takes effect. It is `position`, unless the command is a
    /// transaction or has waited for a lock. Effects happen in this order, so take fencing tokens
    /// from here. The times below are as of this position too.
    pub commit: Position,
    /// Log time. It never runs backwards or faster than real time, so it can end a lease.
    pub log_ms: u64,
    /// The leader's wall clock, in milliseconds since 1970. It may jump, so use it only for
    /// display.
    pub wall_ms: u64,
    /// Whether the command may take more memory in this partition, as of `position`.
    pub growth: Growth,
    /// The log's format. A command must have the effect and the result that it had in the release
    /// which logged it, so a rule that has changed since depends on this. A command that is still
    /// waiting when the format rises is aborted.
    #[serde(with = "crate::log_format::in_moment")]
    pub format: LogFormat,
}

impl Moment {
    /// The most [late positions](Self::first_late_position) that a command gets.
    pub const MAX_LATE_WIDTH: u32 = 129;

    /// How many positions the log leaves free before each vote on the command. One that is a single
    /// position wide needs none, since it has `commit`.
    pub fn late_width(&self) -> u32 {
        let has_any = self.format >= LogFormat::V5 && self.width > 1;
        if has_any { self.width.min(Self::MAX_LATE_WIDTH) } else { 0 }
    }

    /// The first of [`late_width`](Self::late_width) positions that the command owns, and that are above
    /// those of all that took effect before it. Take several versions or fencing tokens from these.
    /// They lie just before `commit`, unless the command takes effect at its own position.
    pub fn first_late_position(&self) -> Position {
        match self.late_width() {
            0 => self.position,
            width => self.position.max(Position(self.commit.0.saturating_sub(width.into()))),
        }
    }

    /// The moment of a command that does not wait, in a partition that may grow. It is for tests
    /// and tools that run a state machine without a log.
    pub const fn new(position: Position, width: u32, log_ms: u64, wall_ms: u64) -> Moment {
        let (growth, format) = (Growth::Allowed, LogFormat::LATEST);
        Moment { position, width, commit: position, log_ms, wall_ms, growth, format }
    }
}

/// Whether a partition may take more memory. It comes from the log, so every replica sees the same.
///
/// The first two variants are encoded as the `false` and `true` that release 0.1 had in this place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Growth {
    /// The partition is out of memory in a journal of release 0.1, which a restore is replaying.
    /// A state machine that was part of that release must refuse exactly what it refused then.
    StoppedInRelease01,
    Allowed,
    /// The partition is out of memory. Refuse every command that would raise
    /// [`size_bytes`](crate::StateMachine::size_bytes), even if it only changes or moves what is there:
    /// a client can repeat it for every entry. Decide from the logical contents alone, and never
    /// from their layout in memory, which differs between replicas.
    Stopped,
}
