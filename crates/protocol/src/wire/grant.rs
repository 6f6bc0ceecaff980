//! What batchers and resources tell each other for [flow control](gridlog_flow). Both ride on the
//! pings that batchers already send.

use std::time::Duration;

use gridlog_flow::{Queue, Tenant};

use crate::timeouts::{least_grant_period, queue_target};
use crate::{Context, NodeId, Principal};

pub type Usage = gridlog_flow::Usage<Principal>;
pub type Grant = gridlog_flow::Grant<Principal>;
pub type Allocator = gridlog_flow::Allocator<NodeId, Principal>;

impl Tenant for Principal {
    fn is_background(self) -> bool {
        self.is_node()
    }
}

/// A queue with this many quanta of records in it keeps a resource busy.
const BUSY_QUANTA: usize = 3;

/// Describes a queue of this `age` and size. Work spends `service` in it even when it is alone.
pub fn queue(age: Duration, bytes: usize, service: Duration, cx: &Context) -> Queue {
    let fill = bytes as f32 / (BUSY_QUANTA * cx.settings.quantum_bytes()) as f32;
    let least_rate = cx.settings.quantum.per(least_grant_period(cx));
    Queue { age, fill, target: queue_target(cx) + service, least_rate }
}
