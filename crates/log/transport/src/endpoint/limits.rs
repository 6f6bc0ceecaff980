//! Every bound and timeout of an endpoint.

use std::time::Duration;

use gridlog_protocol::Cost;

use crate::handshake::Class;

#[derive(Clone, Debug)]
pub struct Limits {
    /// Clients and links together. Clients give way to links.
    pub connections: usize,
    /// Clients alone.
    pub clients: usize,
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
    /// The pause between two calls to a node that is down. It grows only while many nodes stay down.
    pub redial: Duration,
    /// What all links of a class may have waiting together. A link takes no more messages while it
    /// has three times as much as is free. So one can take three quarters, and leaves room for others.
    pub urgent_queue_bytes: usize,
    pub bulky_queue_bytes: usize,
    /// When the unfinished frames of all sidecars come to more than this, the link with the largest is
    /// closed. The largest frame that a node accepts fits.
    pub sidecar_frames_bytes: usize,
    /// A client with this many bytes of answers unread is cut off.
    pub client_queue_bytes: usize,
    /// When the buffers of a tenant that may use only some volumes come to this, it loses its
    /// largest connections.
    pub tenant_bytes: usize,
    /// When the buffers of all clients come to this, the tenant with the most loses its largest.
    pub all_clients_bytes: usize,
    /// What clients may cost in one round, all together. The node's other work waits for that long.
    pub client_round: Cost,
    /// After a round, clients wait for this many times what they have cost. That keeps them from using up
    /// a node whose work is for other nodes.
    pub client_rest_factor: usize,
    /// Threads that read and write clients' sockets for the endpoint's own.
    pub io_threads: usize,
    /// The event loop hands sockets to those threads only while it reads clients this often, or is behind.
    pub busy_reads_per_second: u32,
}

impl Limits {
    /// `sockets` is how many file descriptors the endpoint may use. `patience` is how long the
    /// protocol waits for a silent peer.
    pub fn new(sockets: usize, patience: Duration) -> Limits {
        let strangers = (sockets / 8).clamp(1, 512);
        Limits {
            connections: sockets.saturating_sub(strangers),
            clients: usize::MAX,
            strangers,
            handshake: (30 * patience).max(Duration::from_secs(3)),
            connect: 3 * patience,
            // Long enough for TCP to have sent a lost segment again twice.
            stall: (7 * patience).max(Duration::from_millis(700)),
            redial: patience / 2,
            urgent_queue_bytes: 6 << 20,
            bulky_queue_bytes: 32 << 20,
            sidecar_frames_bytes: 24 << 20,
            client_queue_bytes: 64 << 20,
            tenant_bytes: 64 << 20,
            all_clients_bytes: 512 << 20,
            client_round: Cost::from_micros(400),
            client_rest_factor: 0,
            io_threads: 0,
            busy_reads_per_second: 80_000,
        }
    }

    pub(super) fn queue_bytes(&self, class: Class) -> usize {
        match class {
            Class::Urgent => self.urgent_queue_bytes,
            Class::Bulky => self.bulky_queue_bytes,
        }
    }
}
