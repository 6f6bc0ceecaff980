//! How a state machine says that a query took more work than its bytes and its answer's show.
//!
//! [`Costs::lookups`](crate::parts::Costs::lookups) sees only the query, and so cannot tell what the state
//! made it cost. The report belongs to the calling thread, as an [alteration](crate::alteration)'s does.

use std::cell::Cell;

thread_local! {
    static NANOSECONDS: Cell<u64> = const { Cell::new(0) };
}

/// Charges the sender of the query that is being answered. It must follow from the state, not from a clock.
pub fn report(nanoseconds: u64) {
    NANOSECONDS.set(NANOSECONDS.get().saturating_add(nanoseconds));
}

/// What this thread has reported since it last asked. It is for whoever runs the state machine.
#[inline]
pub fn take() -> u64 {
    NANOSECONDS.take()
}
