//! Clients' connections: ordered streams that may stall, or be reset.

use std::collections::BTreeMap;

use gridlog_client::core::LinkId;
use gridlog_protocol::{ClusterId, ConnId, NodeId, Time};
use rand::Rng;

use crate::agenda::{Event, Packet};
use crate::env::Env;

pub const CLUSTER: ClusterId = ClusterId(1);

pub type Connections = BTreeMap<ConnId, Connection>;

pub struct Connection {
    pub client: usize,
    pub link: LinkId,
    pub node: NodeId,
    /// When the last bytes arrive, in each direction.
    reaches_node: Time,
    reaches_client: Time,
}

/// Where a client sits in the network, so that it can be cut off like a node.
pub fn endpoint(client: usize) -> NodeId {
    NodeId(u32::MAX - client as u32)
}

impl Env {
    pub fn connect(&mut self, client: usize, link: LinkId, node: NodeId) -> ConnId {
        let (conn, now) = (ConnId(self.rng.random()), self.now);
        let connection = Connection { client, link, node, reaches_node: now, reaches_client: now };
        self.connections.insert(conn, connection);
        conn
    }

    /// `None` hangs up.
    pub fn send_to_node(&mut self, conn: ConnId, bytes: Option<Vec<u8>>) {
        self.absorb(bytes.as_deref().unwrap_or_default());
        let Some(it) = self.connections.get_mut(&conn) else { return };
        let at = self.network.stream_arrival(endpoint(it.client), it.node, self.now, &mut self.rng);
        it.reaches_node = it.reaches_node.max(at);
        let hangs_up = bytes.is_none();
        self.agenda.add(it.reaches_node, Event::Arrival(it.node, Packet::FromClient(conn, bytes)));
        if hangs_up {
            self.connections.remove(&conn);
        }
    }

    /// `None` resets the connection.
    pub fn send_to_client(&mut self, conn: ConnId, bytes: Option<Vec<u8>>) {
        self.absorb(bytes.as_deref().unwrap_or_default());
        let Some(it) = self.connections.get_mut(&conn) else { return };
        let at = self.network.stream_arrival(it.node, endpoint(it.client), self.now, &mut self.rng);
        it.reaches_client = it.reaches_client.max(at);
        self.agenda.add(it.reaches_client, Event::ToClient(conn, bytes));
    }
}
