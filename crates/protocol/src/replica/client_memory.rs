//! What a replica does about the memory that tenants hold on it. See [`crate::client_memory`].

use std::time::Duration;

use super::submit::Turn;
use crate::client_memory::{self, Holdings};
use crate::wire::status::TenantUsage;
use crate::wire::value::{Batch, Common};
use crate::{Context, Note, Time, codec};

/// Between reports of the session capacity, for as long as the log has another.
const CAPACITY_REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// What some lanes hold for clients.
#[derive(Clone, Debug, Default)]
pub struct ClientMemory {
    pub lanes: usize,
    pub holdings: Holdings,
    pub sessions: SessionTable,
}

impl ClientMemory {
    /// Adds the part of other lanes of the same replica.
    pub fn add(&mut self, other: ClientMemory) {
        self.lanes += other.lanes;
        self.holdings = client_memory::add_up(self.holdings.drain(..).chain(other.holdings));
    }
}

/// The state of the session table, which is the same on every lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionTable {
    pub open: u32,
    /// The least that any replica has room for, which is the limit in force.
    pub capacity: u32,
    /// What the log says that this replica has room for, if it knows of this replica.
    pub own_capacity: Option<u32>,
    /// How many opens have been refused since the log began.
    pub refused: u64,
}

#[derive(Default)]
pub(super) struct TenantMemory {
    /// As of the last measurement.
    pub usage: TenantUsage,
    reports: Turn,
    next_report: Time,
}

impl TenantMemory {
    pub fn on_measured(&mut self, memory: &ClientMemory, cx: &Context) {
        let ClientMemory { holdings, sessions: table, .. } = memory;
        self.usage = TenantUsage {
            sessions: table.open,
            session_capacity: table.capacity,
            sessions_refused: table.refused,
            result_bytes: holdings.iter().map(|&(_, bytes)| bytes).sum(),
            over_budget: client_memory::over_budget(holdings, cx.settings.state_limit_bytes),
        };
    }

    /// Logs how many sessions this replica has room for, unless the log already says so. A report
    /// that arrives late, from before a restart, is corrected in the same way.
    pub fn report_capacity(&mut self, memory: &ClientMemory, cx: &mut Context) {
        let sessions = client_memory::session_capacity(cx.settings.state_limit_bytes, memory.lanes);
        let is_wrong = memory.sessions.own_capacity.is_some_and(|logged| logged != sessions);
        if is_wrong && cx.now >= self.next_report {
            self.next_report = cx.now + CAPACITY_REPORT_INTERVAL;
            cx.note(Note::SessionCapacitiesReported);
            let common =
                codec::encode(&Common::SessionCapacity { replica: cx.me, sessions }).into();
            self.reports.advance().submit(Batch { common, ..Batch::default() }, cx);
        }
    }
}
