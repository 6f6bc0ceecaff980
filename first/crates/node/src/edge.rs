//! Where the network meets the roles, and where a client's certificate is held against what it asks.

use std::collections::BTreeSet;

use foldhash::HashMap;
use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::frontend::{Refusal, Request, Response};
use gridlog_protocol::message::Envelope;
use gridlog_protocol::{ConnId, Host, NodeId, Route};
use gridlog_transport::Handler;
use gridlog_transport::tls::{Grant, Holder, Kind};

use crate::gauges::Gauges;

/// Says whether a command or query, on this route, stays within the volumes granted. The log knows
/// nothing of volumes, so the service supplies it. It must refuse whatever it cannot decode.
pub type Gate = fn(&BTreeSet<String>, Route, &[u8]) -> bool;

pub struct Edge {
    pub host: Host,
    pub gauges: Gauges,
    pub requests_denied: u64,
    gate: Gate,
    /// Of connections with a client's certificate. The others may do anything.
    grants: HashMap<ConnId, Grant>,
}

impl Edge {
    pub fn new(host: Host, gauges: Gauges, gate: Gate) -> Edge {
        Edge { host, gauges, requests_denied: 0, gate, grants: HashMap::default() }
    }
}

impl Handler for Edge {
    fn on_message(&mut self, from: NodeId, envelope: Envelope) {
        self.host.on_message(from, envelope);
    }

    fn on_link_down(&mut self, peer: NodeId) {
        self.host.on_link_down(peer);
    }

    fn on_client_open(&mut self, conn: ConnId, holder: Option<Holder>) {
        self.host.cx.process.clients += 1;
        self.host.on_client_open(conn, holder.as_ref().map(Holder::principal).unwrap_or_default());
        if let Some(Holder { kind: Kind::Client(grant), .. }) = holder {
            self.grants.insert(conn, grant);
        }
    }

    fn on_client_frame(&mut self, conn: ConnId, frame: &[u8]) -> Result<(), Malformed> {
        let grant = self.grants.get(&conn);
        for request in codec::decode_each(frame) {
            let request: Request<'_> = request?;
            if grant.is_some_and(|grant| !permits(grant, &request, self.gate)) {
                self.requests_denied += 1;
                let tag = request.tag().expect("whatever can be denied has a response");
                self.host.cx.answer(conn, &Response::Refused { tag, why: Refusal::Denied });
                continue;
            }
            if let Request::Admin { .. } = request {
                self.gauges.read(&mut self.host.cx.process);
            }
            self.host.on_request(conn, request);
        }
        Ok(())
    }

    fn on_client_close(&mut self, conn: ConnId) {
        self.host.cx.process.clients -= 1;
        self.grants.remove(&conn);
        self.host.on_client_close(conn);
    }
}

fn permits(grant: &Grant, request: &Request<'_>, gate: Gate) -> bool {
    let (route, bytes) = match *request {
        Request::Write { route, command, .. } => (route, command),
        Request::Read { partition, query, .. } => (Route::One(partition), query),
        Request::Admin { .. } => return false,
        // Replicas check that a session is its principal's own.
        Request::OpenSession { .. } | Request::Renew { .. } => return true,
        Request::Hello { .. } | Request::Attach { .. } | Request::Membership { .. } => return true,
    };
    match grant {
        Grant::All => true,
        Grant::Only(volumes) => gate(volumes, route, bytes),
    }
}
