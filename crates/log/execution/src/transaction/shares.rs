//! Divides the room in one partition's lock queue between tenants.
//!
//! A tenant may hold no more than is still free. So one that is alone gets half, several greedy ones
//! end up with equal parts, and as much again is always left for a newcomer. The figures are
//! computed from the log alone, since they decide which commands are refused.

use std::collections::BTreeMap;

use gridlog_protocol::Principal;
use gridlog_protocol::log_format::{MAX_LOCK_QUEUE_BYTES, MAX_LOCK_QUEUE_COMMANDS};

/// Invariant: `total` is the sum over `tenants`, each of which has at least one command.
#[derive(Clone, Debug, Default)]
pub(super) struct Shares {
    total: Usage,
    tenants: BTreeMap<Principal, Usage>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    commands: usize,
    bytes: usize,
}

impl Shares {
    /// New commands stop at half of the free bytes, which leaves room for their votes.
    pub fn has_room_for_command(&self, tenant: Principal) -> bool {
        let held = self.held_by(tenant);
        held.commands + self.total.commands < MAX_LOCK_QUEUE_COMMANDS
            && 2 * held.bytes + self.total.bytes < MAX_LOCK_QUEUE_BYTES
    }

    pub fn has_room_for_votes(&self, tenant: Principal) -> bool {
        self.held_by(tenant).bytes + self.total.bytes < MAX_LOCK_QUEUE_BYTES
    }

    pub fn add(&mut self, tenant: Principal, bytes: usize) {
        for usage in [&mut self.total, self.tenants.entry(tenant).or_default()] {
            *usage = Usage { commands: usage.commands + 1, bytes: usage.bytes + bytes };
        }
    }

    pub fn remove(&mut self, tenant: Principal, bytes: usize) {
        let held = self.tenants.get_mut(&tenant).expect("the command was added");
        for usage in [&mut self.total, held] {
            *usage = Usage { commands: usage.commands - 1, bytes: usage.bytes - bytes };
        }
        if held.commands == 0 {
            self.tenants.remove(&tenant);
        }
    }

    pub fn resize(&mut self, tenant: Principal, old_bytes: usize, new_bytes: usize) {
        let held = self.tenants.get_mut(&tenant).expect("the command was added");
        for usage in [&mut self.total, held] {
            usage.bytes = usage.bytes - old_bytes + new_bytes;
        }
    }

    pub fn holdings(&self) -> impl Iterator<Item = (Principal, u64)> {
        self.tenants.iter().map(|(&tenant, usage)| (tenant, usage.bytes as u64))
    }

    fn held_by(&self, tenant: Principal) -> Usage {
        self.tenants.get(&tenant).copied().unwrap_or_default()
    }
}
