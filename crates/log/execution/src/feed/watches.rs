//! Which topics have their changes recorded, and since when.

use std::sync::Arc;

use gridlog_machine::checked::CheckedMap;
use gridlog_protocol::wire::feed::{LINGER, Scope};
use gridlog_protocol::{PartitionId, Position};
use serde::{Deserialize, Serialize};

/// The active watches, which are part of the global state. A watch expires unless a log record
/// renews it. A clone shares their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watches(Arc<CheckedMap<Scope, Watch>>);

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
        Arc::make_mut(&mut self.0)
            .insert(scope.watched(), Watch { after, until_ms: now_ms + LINGER.as_millis() as u64 });
    }

    pub fn expire(&mut self, now_ms: u64) {
        if self.0.values().any(|watch| now_ms > watch.until_ms) {
            Arc::make_mut(&mut self.0).retain(|_, watch| now_ms <= watch.until_ms);
        }
    }

    pub fn are_intact(&self) -> bool {
        self.0.is_intact()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn covers(&self, topic: PartitionId) -> bool {
        self.recorded_after(Scope::One(topic)).is_some()
    }

    /// The position after which every change in `scope` has been recorded, if it is being watched.
    pub fn recorded_after(&self, scope: Scope) -> Option<Position> {
        [scope.watched(), Scope::All]
            .iter()
            .filter_map(|scope| Some(self.0.get(scope)?.after))
            .min()
    }
}

#[cfg(test)]
impl Watches {
    pub fn spoil(&mut self) {
        Arc::make_mut(&mut self.0).spoil().values_mut().for_each(|watch| watch.after.0 ^= 4);
    }
}
