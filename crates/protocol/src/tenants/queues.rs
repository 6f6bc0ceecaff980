//! Where a batcher has seen requests wait, during one window.

use super::Paths;
use crate::Principal;

#[derive(Default)]
pub(crate) struct Queues {
    /// Longer than a flooding tenant may make others wait, if only for a moment.
    pub short: Queued,
    /// So long that admission control would refuse even a tenant that is alone.
    pub long: Queued,
}

#[derive(Default)]
pub(crate) struct Queued {
    /// Queues that all tenants share.
    pub paths: Paths,
    /// The tenants whose reads wait at some replica, because they are over their read budget.
    pub deferred: Vec<Principal>,
}

impl Queued {
    pub(super) fn defers(&self, tenant: Principal) -> bool {
        self.deferred.contains(&tenant)
    }
}
