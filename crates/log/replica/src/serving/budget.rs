//! The replica's part in flow control: it sets each round's read [`Budget`], and tells the
//! [`Allocator`] what the lanes have found tenants' work to cost.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_execution::budget::{Budget, Charges, MAX_ROUNDS};
use gridlog_flow::Queue;
use gridlog_protocol::timeouts::deferred_read_check;
use gridlog_protocol::wire::grant::{Allocator, Grant, Usage};
use gridlog_protocol::wire::receipt::Channel;
use gridlog_protocol::{Context, Cost, NodeId, Note, Principal, Time, price};

use super::windows::Windows;

#[derive(Default)]
pub(crate) struct Budgets {
    pub windows: Windows,
    pub allocator: Allocator,
    /// As of the last round. See [`Charges::deferred`].
    deferred: Vec<(Channel, Time)>,
    next_check: Time,
}

impl Budgets {
    /// The budget for a round that is about to start. It grows with the round's slots, or a backlog of
    /// writes would starve the reads.
    pub fn for_round(&self, slot_bytes: usize, cx: &Context) -> Budget {
        Budget {
            per_tenant: (cx.settings.quantum + price::WIRE_BYTE * slot_bytes).as_nanos(),
            per_channel_bytes: self.windows.size_bytes(cx) / MAX_ROUNDS as u64,
            full: self.windows.full(cx).collect(),
            now: cx.now,
        }
    }

    /// Takes the charges of a round that has just ended.
    pub fn on_charges(&mut self, charges: Charges, cx: &mut Context) {
        self.deferred = charges.deferred;

        cx.note_many(Note::ReadsRefused, charges.reads_refused);
        cx.note_many(Note::RoundsOverBudget, self.has_deferred_reads().into());
        for (tenant, nanos) in charges.spent {
            self.allocator.surcharge(tenant, Cost::from_nanos(nanos));
        }
        for (channel, bytes) in charges.sent {
            self.windows.on_sent(channel, bytes, cx);
        }
    }

    /// Answers a batcher's report.
    pub fn grant(&mut self, batcher: NodeId, usage: &[Usage], queue: Queue, cx: &Context) -> Grant {
        let grant = self.allocator.on_report(batcher, usage, queue, cx.now);
        self.windows.sharing = self.allocator.sharing();
        grant
    }

    /// How long each tenant's oldest deferred read has waited. A read that waits for an unbatcher counts
    /// only if all of its tenant's unbatchers are slow, or one of them could stop the tenant everywhere.
    pub fn deferred_by_tenant(&self, cx: &Context) -> BTreeMap<Principal, Duration> {
        let mut waits = BTreeMap::new();
        for &(channel, since) in &self.deferred {
            if !self.windows.is_congested(channel)
                || self.windows.are_all_congested(channel.principal)
            {
                let wait = waits.entry(channel.principal).or_default();
                *wait = cx.now.since(since).max(*wait);
            }
        }
        waits
    }

    pub fn has_deferred_reads(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// How long reads have been waiting for the lanes. Those that wait for an unbatcher do not count,
    /// since one slow unbatcher or client must not make the replica turn others away.
    pub fn delay(&self, cx: &Context) -> Duration {
        let waiting = self.deferred.iter().filter(|(it, _)| !self.windows.is_congested(*it));
        waiting.map(|&(_, since)| cx.now.since(since)).max().unwrap_or_default()
    }

    /// Whether idle lanes should be given a round just for their deferred reads. If all of those wait
    /// for full windows, the round is only to refuse the ones that have waited too long.
    pub fn needs_round(&mut self, cx: &mut Context) -> bool {
        self.deferred.iter().any(|&(channel, _)| !self.windows.is_full(channel, cx))
            || self.has_deferred_reads() && cx.every(&mut self.next_check, deferred_read_check(cx))
    }
}
