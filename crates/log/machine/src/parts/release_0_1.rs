//! The part that replays the backups of release 0.1.

use serde::{Deserialize, Serialize};

use super::Parts;
use crate::{Moment, StateMachine};

/// Which of the partitions in a [`Route::Many`](crate::Route::Many) this one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Participant {
    First,
    Second,
}

/// Runs a command for two partitions in the way of release 0.1. A newer machine never needs this part.
pub trait Release01Replay: StateMachine {
    /// The first phase of a command for two partitions, as release 0.1 ran it. Returns whatever
    /// the other participant needs to know about this partition to decide the outcome. Only a
    /// restore calls this, and only for a state machine that was part of that release.
    fn read_set_in_release_0_1(
        &self,
        at: Moment,
        participant: Participant,
        command: &[u8],
    ) -> Vec<u8>;

    /// The second phase of such a command, which applies this participant's part of it. Both
    /// participants get the same `read_sets`, the first's and then the second's.
    fn commit_in_release_0_1(
        &mut self,
        at: Moment,
        participant: Participant,
        command: &[u8],
        read_sets: [&[u8]; 2],
        result: &mut Vec<u8>,
    );
}

/// The methods of [`Release01Replay`], as the log calls them.
#[allow(clippy::type_complexity, reason = "each field has the signature of its method")]
pub struct ReplayCalls<S> {
    pub read_set_in_release_0_1: fn(&S, Moment, Participant, &[u8]) -> Vec<u8>,
    pub commit_in_release_0_1: fn(&mut S, Moment, Participant, &[u8], [&[u8]; 2], &mut Vec<u8>),
}

impl<S: StateMachine> ReplayCalls<S> {
    pub(super) const ABSENT: Self = ReplayCalls {
        read_set_in_release_0_1: |_, _, _, _| Vec::new(),
        commit_in_release_0_1: |_, _, _, _, _, _| {},
    };
}

impl<S: Release01Replay> Parts<S> {
    /// Adds the machine's [`Release01Replay`].
    pub const fn with_release_0_1_replay(mut self) -> Self {
        self.release_0_1_replay = ReplayCalls {
            read_set_in_release_0_1: S::read_set_in_release_0_1,
            commit_in_release_0_1: S::commit_in_release_0_1,
        };
        self
    }
}
