//! The part that tells an operator what a restore cannot bring back.

use std::time::Duration;

use super::Parts;
use crate::StateMachine;

/// For a machine whose state refers to things outside the cluster, which may have changed since a backup.
pub trait Restoring: StateMachine {
    /// What a restore should print about this partition, if its state is `age` old.
    fn warnings(&self, age: Duration) -> Vec<String>;
}

/// The methods of [`Restoring`], as the log calls them.
pub struct RestoringCalls<S> {
    pub warnings: fn(&S, Duration) -> Vec<String>,
}

impl<S: StateMachine> RestoringCalls<S> {
    pub(super) const ABSENT: Self = RestoringCalls { warnings: |_, _| Vec::new() };
}

impl<S: Restoring> Parts<S> {
    /// Adds the machine's [`Restoring`].
    pub const fn with_restoring(mut self) -> Self {
        self.restoring = RestoringCalls { warnings: S::warnings };
        self
    }
}
