//! The part that gives back the memory of what has been deleted.

use super::Parts;
use crate::StateMachine;

/// Lets a replica take back memory that deletes leave behind. Each replica calls these methods at
/// times of its own, so neither may change the [digest](StateMachine::digest) or any answer.
pub trait Reclaiming: StateMachine {
    /// Whether the partition has no contents, and at most a few notes on what it once held. The replica
    /// then keeps only its checkpoint, and restores the machine from that for each request.
    fn is_dormant(&self) -> bool {
        false
    }

    /// Moves contents to new allocations, so that the allocator can free pages that are nearly empty.
    /// A machine needs this if its allocations have many sizes.
    ///
    /// A pass begins with an empty `cursor`. Each call takes what it moves off `budget_bytes`, and
    /// returns where to go on once that is used up, or `None` at the end.
    fn compact(&mut self, _cursor: &[u8], _budget_bytes: &mut u64) -> Option<Vec<u8>> {
        None
    }
}

/// The methods of [`Reclaiming`], as the log calls them.
#[allow(clippy::type_complexity, reason = "each field has the signature of its method")]
pub struct ReclaimingCalls<S> {
    pub is_dormant: fn(&S) -> bool,
    pub compact: fn(&mut S, &[u8], &mut u64) -> Option<Vec<u8>>,
}

impl<S: StateMachine> ReclaimingCalls<S> {
    pub(super) const ABSENT: Self =
        ReclaimingCalls { is_dormant: |_| false, compact: |_, _, _| None };
}

impl<S: Reclaiming> Parts<S> {
    /// Adds the machine's [`Reclaiming`].
    pub const fn with_reclaiming(mut self) -> Self {
        self.reclaiming = ReclaimingCalls { is_dormant: S::is_dormant, compact: S::compact };
        self
    }
}
