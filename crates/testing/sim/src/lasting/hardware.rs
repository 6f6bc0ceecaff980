//! Disks and links that stay bad. Unlike the storm's network, each connection keeps its order.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::{NodeId, Time};

/// The longest message that fits in one packet.
const PACKET_BYTES: usize = 1400;
/// The transport resets a connection on which nothing has been acknowledged for this long.
const RESET_AFTER: Duration = Duration::from_millis(700);
/// A thin link drops messages while it has this much to send.
const QUEUE_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Debug)]
pub enum DiskFault {
    /// Each sync takes this long.
    Slow(Duration),
    /// No sync ends.
    Stalled,
}

#[derive(Clone, Copy, Debug)]
pub enum LinkFault {
    /// The bulky connection carries so many bytes a second. Pings do not wait behind it.
    Thin(u64),
    /// A message of more than one packet blocks its connection, as with a wrong MTU.
    LosesLarge,
}

/// What becomes of a message.
pub enum Fate {
    Arrives(Time),
    Lost,
    /// It is lost, and the sender then learns that the connection is broken.
    Resets(Time),
}

#[derive(Default)]
pub struct Hardware {
    pub disks: BTreeMap<NodeId, DiskFault>,
    /// By sender and receiver.
    pub links: BTreeMap<(NodeId, NodeId), LinkFault>,
    /// When those faults end.
    until: Time,
    /// The bytes that each node has sent or been sent on bulky connections.
    pub work: BTreeMap<NodeId, usize>,
    /// By sender, receiver and whether it is the bulky one.
    connections: BTreeMap<(NodeId, NodeId, bool), Connection>,
}

#[derive(Default)]
struct Connection {
    last_arrival: Time,
    blocked_until: Time,
}

impl Hardware {
    pub fn new(until: Time) -> Hardware {
        Hardware { until, ..Hardware::default() }
    }

    /// When so many syncs are over, if they begin at `start`.
    pub fn synced_at(&self, node: NodeId, start: Time, syncs: u64) -> Time {
        match self.disks.get(&node).filter(|_| syncs > 0 && start < self.until) {
            Some(DiskFault::Slow(each)) => (start + *each * syncs as u32).min(self.until),
            Some(DiskFault::Stalled) => self.until,
            None => start,
        }
    }

    /// Carries a message that a sound link would deliver `at` that time.
    pub fn carry(
        &mut self,
        link: (NodeId, NodeId),
        is_bulky: bool,
        bytes: usize,
        at: Time,
    ) -> Fate {
        for node in [link.0, link.1].into_iter().filter(|_| is_bulky) {
            *self.work.entry(node).or_default() += bytes;
        }
        let connection = self.connections.entry((link.0, link.1, is_bulky)).or_default();
        if at < connection.blocked_until {
            return Fate::Lost;
        }
        let start = at.max(connection.last_arrival);
        connection.last_arrival = match self.links.get(&link).filter(|_| start < self.until) {
            Some(LinkFault::LosesLarge) if bytes > PACKET_BYTES => {
                connection.blocked_until = at + RESET_AFTER;
                return Fate::Resets(connection.blocked_until);
            }
            Some(&LinkFault::Thin(rate)) if is_bulky => {
                let takes = |bytes: u64| Duration::from_micros(bytes * 1_000_000 / rate);
                if start.since(at) > takes(QUEUE_BYTES) {
                    return Fate::Lost;
                }
                (start + takes(bytes as u64)).min(self.until)
            }
            _ => start,
        };
        Fate::Arrives(connection.last_arrival)
    }
}
