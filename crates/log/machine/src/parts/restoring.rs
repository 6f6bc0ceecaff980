//! The part that tells an operator what a restore cannot bring back.

use std::time::Duration;

use super::Parts;
use crate::{PartitionId, StateMachine};

/// For a machine whose state refers to things outside the cluster, which may have changed since a backup.
///
/// A restore prints the warnings, and is refused if there are any, unless it has `--assume-contents`.
pub trait Restoring: StateMachine {
    /// What this partition may have lost outside the cluster, if the old cluster went on for `age`.
    fn warnings(&self, age: Duration) -> Vec<String>;

    /// The partition whose [`later_warnings`](Self::later_warnings) must see this command, if any.
    fn concerned(_command: &[u8]) -> Option<PartitionId> {
        None
    }

    /// What it may also have lost because of these commands, which an archive has from after the restored
    /// moment. They are in the log's order, and any of them may have been refused, or be a repeat.
    fn later_warnings(&self, _age: Duration, _commands: &[&[u8]]) -> Vec<String> {
        Vec::new()
    }
}

/// The methods of [`Restoring`], as the log calls them.
pub struct RestoringCalls<S> {
    pub warnings: fn(&S, Duration) -> Vec<String>,
    pub concerned: fn(&[u8]) -> Option<PartitionId>,
    pub later_warnings: fn(&S, Duration, &[&[u8]]) -> Vec<String>,
}

impl<S: Restoring> Parts<S> {
    /// Adds the machine's [`Restoring`].
    pub const fn with_restoring(mut self) -> Self {
        self.restoring = Some(RestoringCalls {
            warnings: S::warnings,
            concerned: S::concerned,
            later_warnings: S::later_warnings,
        });
        self
    }
}
