//! Every bound and timeout of an endpoint.

use std::time::Duration;

use crate::handshake::Class;

#[derive(Clone, Debug)]
pub struct Limits {
    /// Clients and links together. Clients give way to links.
    pub connections: usize,
    /// Connections that have not yet said who they are. These come on top of `connections`.
    pub strangers: usize,
    /// How long either side may take over a handshake.
    pub handshake: Duration,
    /// A call that is not picked up in this time is made afresh: TCP would wait a second before
    /// its first retry, and twice as long before each later one.
    pub connect: Duration,
    /// A link whose bytes go unacknowledged for this long is dropped and dialled afresh. Left to
    /// TCP's backoff, it would stay silent after a partition for as long as the partition lasted.
    pub stall: Duration,
    /// The longest pause between two calls to a node that is down.
    pub redial: Duration,
    /// Messages are dropped while a link has this many bytes waiting.
    pub urgent_queue_bytes: usize,
    pub bulky_queue_bytes: usize,
    /// A client with this many bytes of answers unread is cut off.
    pub client_queue_bytes: usize,
    /// When the buffers of all clients come to this, those with the largest are cut off.
    pub all_clients_bytes: usize,
}

impl Limits {
    /// `sockets` is how many file descriptors the endpoint may use. `patience` is how long the
    /// protocol waits for a silent peer.
    pub fn new(sockets: usize, patience: Duration) -> Limits {
        let strangers = (sockets / 8).clamp(1, 512);
        Limits {
            connections: sockets.saturating_sub(strangers),
            strangers,
            handshake: (30 * patience).max(Duration::from_secs(3)),
            connect: 3 * patience,
            // Long enough for TCP to have sent a lost segment again twice.
            stall: (7 * patience).max(Duration::from_millis(700)),
            redial: patience / 2,
            urgent_queue_bytes: 4 << 20,
            bulky_queue_bytes: 32 << 20,
            client_queue_bytes: 64 << 20,
            all_clients_bytes: 512 << 20,
        }
    }

    pub(super) fn queue_bytes(&self, class: Class) -> usize {
        match class {
            Class::Urgent => self.urgent_queue_bytes,
            Class::Bulky => self.bulky_queue_bytes,
        }
    }
}
