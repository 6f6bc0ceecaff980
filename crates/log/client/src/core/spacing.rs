//! Makes the requests of a session that has lost its sidecar share packets, if they must.
//!
//! Its host's network may have been sized for batches, and then cannot carry a packet for each
//! request. That shows as latency. So once answers are slow, the session leaves a part of their
//! latency between its packets. They then fill up until the network keeps pace.

use std::time::Duration;

use gridlog_protocol::Time;

use super::alarm::Alarm;

/// The gap between packets is the usual latency divided by this.
const GAPS_PER_LATENCY: u32 = 2;
/// A latency of up to this part of the cluster's patience is no sign of congestion.
const CALM_DIVISOR: u32 = 5;
/// The gap is at most this part of the cluster's patience.
const LONGEST_DIVISOR: u32 = 2;

#[derive(Default)]
pub struct Spacing {
    next_packet: Time,
    is_holding: bool,
}

impl Spacing {
    /// Whether a packet may go now. `latency` is `None` for a session that has not lost a sidecar.
    pub fn admits(
        &mut self,
        latency: Option<Duration>,
        patience: Duration,
        alarm: &mut Alarm,
    ) -> bool {
        let slow = latency.filter(|&latency| latency > patience / CALM_DIVISOR);
        self.is_holding = slow.is_some() && !alarm.due(self.next_packet);
        if let Some(latency) = slow.filter(|_| !self.is_holding) {
            self.next_packet =
                alarm.now + (latency / GAPS_PER_LATENCY).min(patience / LONGEST_DIVISOR);
        }
        !self.is_holding
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding
    }
}
