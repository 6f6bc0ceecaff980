//! What batchers and resources tell each other for [flow control](gridlog_flow). Both ride on the
//! pings that batchers already send.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_flow::{Queue, Tenant};
use serde::{Deserialize, Serialize};

use crate::timeouts::queue_target;
use crate::{Context, NodeId, Principal};

pub type Usage = gridlog_flow::Usage<Principal>;
pub type Grant = gridlog_flow::Grant<Principal>;
pub type Allocator = gridlog_flow::Allocator<NodeId, Principal>;

/// How long ago a replica's oldest unfinished work arrived. A batcher counts all earlier work as done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    /// Of the work that the replica does in order, and that so delays every tenant.
    pub common: Duration,
    /// Of each tenant's deferred reads, which delay only that tenant.
    pub deferred: BTreeMap<Principal, Duration>,
}

impl Unfinished {
    pub fn reads_of(&self, tenant: Principal) -> Duration {
        self.deferred.get(&tenant).map_or(self.common, |&own| own.max(self.common))
    }
}

impl Tenant for Principal {
    fn is_background(self) -> bool {
        self.is_node()
    }
}

/// Describes a queue of this `age`. Work spends `service` in it even when it is alone.
pub fn queue(age: Duration, service: Duration, cx: &Context) -> Queue {
    Queue {
        age,
        service,
        is_uneven: false,
        target: queue_target(cx),
        least_window: cx.settings.quantum,
    }
}
