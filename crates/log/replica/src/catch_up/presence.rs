//! Which peers are worth asking for help. A dead one would otherwise be waited for in its turn.

use std::collections::BTreeMap;

use gridlog_protocol::timeouts::STATE_TRANSFER_HOLD;
use gridlog_protocol::{Context, NodeId, Time};

/// A peer that has never been heard is given this many periods of its reports.
const FIRST_REPORT_PERIODS: u32 = 3;

pub(crate) struct PeerPresence {
    started: Time,
    /// When each peer last sent a report, or an answer, behind which its reports may wait.
    heard: BTreeMap<NodeId, Time>,
}

impl PeerPresence {
    pub fn new(started: Time) -> PeerPresence {
        PeerPresence { started, heard: BTreeMap::new() }
    }

    pub fn on_heard(&mut self, peer: NodeId, cx: &Context) {
        self.heard.insert(peer, cx.now);
    }

    /// Whether `peer` is silent while another is heard.
    pub fn has_better_than(&self, peer: NodeId, cx: &Context) -> bool {
        let patience = cx.settings.patience;
        let is_recent = |at: &Time| cx.now.since(*at) < STATE_TRANSFER_HOLD.lifetime(patience);
        let first_due = self.started + STATE_TRANSFER_HOLD.period(patience) * FIRST_REPORT_PERIODS;
        !self.heard.get(&peer).map_or(cx.now < first_due, is_recent)
            && self.heard.values().any(is_recent)
    }
}
