//! How a shard stays within its replicas' memory.
//!
//! Whether a command may add state decides its result, so every replica must decide it alike. But
//! replicas measure slightly different sizes, and may have different limits. So each one works out
//! a [`Restriction`] from its own measurements (`policy`), and puts it in the log as a
//! [`MemoryReport`]. Commands obey what the logged reports add up to (`reports`).
//!
//! What the process may take beside the state is its [`Budget`].

mod budget;
mod policy;
mod reports;

use serde::{Deserialize, Serialize};

pub use self::budget::Budget;
pub use self::policy::{Usage, grace_bytes, is_nearly_full, nearly_full_bytes};
pub use self::reports::{MemoryReport, REPORT_LIFETIME_MS, ShardMemory};
use crate::{PartitionId, PartitionSet};

/// Which [accounts](crate::StateMachine::account_of) are out of memory on a shard, so that commands
/// may add no state for them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restriction {
    #[default]
    None,
    /// The set is never empty.
    Largest(PartitionSet),
    /// Every account, including those that have yet to be used.
    All,
}

impl Restriction {
    #[inline]
    pub fn stops(&self, account: PartitionId) -> bool {
        match self {
            Restriction::None => false,
            Restriction::Largest(stopped) => stopped.contains(account),
            Restriction::All => true,
        }
    }

    /// Whether it stops any account that `other` does not.
    pub fn stops_more_than(&self, other: &Restriction) -> bool {
        self.clone().union(other) != *other
    }

    /// Stops whatever either of the two stops.
    fn union(self, other: &Restriction) -> Restriction {
        match (self, other) {
            (Restriction::All, _) | (_, Restriction::All) => Restriction::All,
            (Restriction::None, other) => other.clone(),
            (this, Restriction::None) => this,
            (Restriction::Largest(ours), Restriction::Largest(theirs)) => {
                Restriction::Largest(ours.union(theirs))
            }
        }
    }
}

#[cfg(test)]
mod tests;
