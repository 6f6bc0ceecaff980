//! Which partitions record their changes, and since when.

use std::collections::BTreeMap;

use gridlog_protocol::wire::feed::{LINGER, Scope};
use gridlog_protocol::{PartitionId, Position};
use serde::{Deserialize, Serialize};

/// The active watches, which are part of the global state. A watch expires unless a log record
/// renews it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watches(BTreeMap<Scope, Watch>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Watch {
    /// Every change after this position has been recorded.
    after: Position,
    until_ms: u64,
}

impl Watches {
    /// Starts or renews a watch. `last` is the position just before the record that asks for this.
    pub fn renew(&mut self, scope: Scope, last: Position, now_ms: u64) {
        let after = self.recorded_after(scope).unwrap_or(last);
        self.0.insert(scope, Watch { after, until_ms: now_ms + LINGER.as_millis() as u64 });
    }

    pub fn expire(&mut self, now_ms: u64) {
        self.0.retain(|_, watch| now_ms <= watch.until_ms);
    }

    #[inline]
    pub fn covers(&self, partition: PartitionId) -> bool {
        !self.0.is_empty() && self.recorded_after(Scope::One(partition)).is_some()
    }

    /// The position after which every change in `scope` has been recorded, if it is being watched.
    pub fn recorded_after(&self, scope: Scope) -> Option<Position> {
        [scope, Scope::All].iter().filter_map(|scope| Some(self.0.get(scope)?.after)).min()
    }
}
