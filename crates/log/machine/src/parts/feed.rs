//! The part that gives a service a change feed.

use super::Parts;
use crate::{Participants, PartitionId, Position, StateMachine};

/// Says what the [change feed](crate::feed) records and shows. The feed of a machine without this
/// part is empty.
pub trait ChangeFeed: StateMachine {
    /// Appends what the change feed should say of a command that has just given `result`, or nothing if it
    /// changed nothing. Called only while somebody watches one of its [topics](Self::topics).
    ///
    /// The participants of a transaction may each describe their own part. A watcher gets each different
    /// description once.
    fn describe_change(&self, command: &[u8], result: &[u8], change: &mut Vec<u8>);

    /// The [topics](crate::feed) under which to record a command that has just run in this
    /// partition, `here`. Called for every command while anything is watched, so it must be quick.
    ///
    /// Any topic but `here` must be named by all the participants of a transaction alike.
    fn topics(&self, here: PartitionId, _command: &[u8]) -> Participants {
        [here].into()
    }

    /// Whose change this is, if several tenants share `topic`. Each subtopic has its own share of the
    /// feed's memory. Zero stands for a change that any watcher of the topic may see.
    fn subtopic_of_command(_command: &[u8], _topic: PartitionId) -> u32 {
        0
    }

    /// The one subtopic, beside zero, of which `filter` shows changes. Zero stands for all.
    fn subtopic_of_filter(_filter: &[u8]) -> u32 {
        0
    }

    /// Asked of a topic's home: the last position at which a change that `filter` shows could have
    /// been made without this partition taking part. [`STILL_SPREAD`](crate::feed::STILL_SPREAD) if
    /// one still could. Too high an answer only makes watchers ask more questions.
    fn spread_until(&self, _filter: &[u8]) -> Position {
        Position(0)
    }

    /// Appends as much of a change as a watcher with this `filter` should see, which may be nothing.
    fn show_change(_filter: &[u8], change: &[u8], shown: &mut Vec<u8>) {
        shown.extend_from_slice(change);
    }
}

/// The methods of [`ChangeFeed`], as the log calls them.
#[allow(clippy::type_complexity, reason = "each field has the signature of its method")]
pub struct FeedCalls<S> {
    pub describe_change: fn(&S, &[u8], &[u8], &mut Vec<u8>),
    pub topics: fn(&S, PartitionId, &[u8]) -> Participants,
    pub subtopic_of_command: fn(&[u8], PartitionId) -> u32,
    pub subtopic_of_filter: fn(&[u8]) -> u32,
    pub spread_until: fn(&S, &[u8]) -> Position,
    pub show_change: fn(&[u8], &[u8], &mut Vec<u8>),
}

impl<S: StateMachine> FeedCalls<S> {
    pub(super) const ABSENT: Self = FeedCalls {
        describe_change: |_, _, _, _| {},
        topics: |_, here, _| [here].into(),
        subtopic_of_command: |_, _| 0,
        subtopic_of_filter: |_| 0,
        spread_until: |_, _| Position(0),
        show_change: |_, _, _| {},
    };
}

impl<S: ChangeFeed> Parts<S> {
    /// Adds the machine's [`ChangeFeed`].
    pub const fn with_feed(mut self) -> Self {
        self.feed = FeedCalls {
            describe_change: S::describe_change,
            topics: S::topics,
            subtopic_of_command: S::subtopic_of_command,
            subtopic_of_filter: S::subtopic_of_filter,
            spread_until: S::spread_until,
            show_change: S::show_change,
        };
        self
    }
}
