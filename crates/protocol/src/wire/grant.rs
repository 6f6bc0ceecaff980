//! What batchers and resources tell each other for [flow control](gridlog_flow). Both ride on the
//! pings that batchers already send.

use std::time::Duration;

use gridlog_flow::{Queue, Tenant};

use crate::timeouts::queue_target;
use crate::{Context, NodeId, Principal};

pub type Usage = gridlog_flow::Usage<Principal>;
pub type Grant = gridlog_flow::Grant<Principal>;
pub type Allocator = gridlog_flow::Allocator<NodeId, Principal>;

impl Tenant for Principal {
    fn is_background(self) -> bool {
        self.is_node()
    }
}

/// Describes a queue of this `age`. Work spends `service` in it even when it is alone.
pub fn queue(age: Duration, service: Duration, cx: &Context) -> Queue {
    Queue { age, service, target: queue_target(cx), least_window: cx.settings.quantum }
}
