//! Passes what the network delivers on to the node's roles.

use std::time::Duration;

use gridlog_protocol::access::Credentials;
use gridlog_protocol::pulses::Pulses;

use gridlog_protocol::wire::message::{Envelope, Message};
use gridlog_protocol::wire::trust::Trust;
use gridlog_protocol::{ConnId, Cost, NodeId, Note, Served, Stage};
use gridlog_replica::Host;
use gridlog_transport::Handler;
use gridlog_transport::tls::{Holder, Introduction, Tls};

use crate::gauges::Gauges;
use crate::heartbeats::Heartbeats;
use crate::introductions::{OwnClients, SidecarsClients};

pub struct Edge {
    pub host: Host,
    pub gauges: Gauges,
    pub heartbeats: Heartbeats,
    pub tls: Option<Tls>,
    pub own_clients: OwnClients,
    pub sidecars_clients: SidecarsClients,
    pub pulses: Pulses,
}

impl Handler for Edge {
    #[inline]
    fn trust_in(&self, from: NodeId, name: Option<&str>) -> Trust {
        self.host.trust_in(from, name)
    }

    fn on_message_denied(&mut self) {
        self.host.cx.note(Note::MessagesDenied);
    }

    fn on_message(&mut self, from: NodeId, envelope: Envelope) {
        if let Message::Pulse { own, echo } = envelope.message {
            return self.pulses.on_pulse(from, own, echo, &self.host.cx);
        }
        self.heartbeats.on_received(from, self.host.cx.now);
        match (&envelope.message, &self.tls) {
            (Message::Introduction(bytes), Some(tls)) => {
                let cx = &mut self.host.cx;
                let outcome = self.sidecars_clients.on_introduction(from, bytes, tls, cx);
                outcome.unwrap_or_else(|| cx.note(Note::MessagesDenied));
            }
            (Message::AskIntroductions, _) => self.own_clients.start_over(from),
            _ => self.host.on_message(from, envelope),
        }
    }

    fn on_link_down(&mut self, peer: NodeId) {
        self.own_clients.start_over(peer);
        self.host.on_link_down(peer);
    }

    fn on_client_open(
        &mut self,
        conn: ConnId,
        holder: Option<Holder>,
        proof: Option<Introduction>,
    ) {
        self.host.cx.process.clients += 1;
        if let Some((proof, holder)) = proof.zip(holder.as_ref()) {
            self.own_clients.on_open(conn, &proof, holder, &mut self.host.cx);
        }
        let credentials = holder.map_or(Credentials::UNAUTHENTICATED, Holder::into_credentials);
        self.host.on_client_open(conn, credentials);
    }

    #[inline]
    fn expect_requests(&self, conn: ConnId) {
        self.host.expect_requests(conn);
    }

    fn on_client_backlog(&mut self, wait: Duration) {
        self.host.cx.time(Stage::SocketWait, wait);
    }

    fn on_read_wait(&mut self, wait: Duration) {
        self.host.read_wait = wait;
    }

    fn on_client_requests(&mut self, conn: ConnId, requests: &mut &[u8], budget: Cost) -> Served {
        self.host.on_client_requests(conn, requests, budget, |cx| {
            self.gauges.read(&mut cx.process);
            cx.process.heard_at_ms = self.heartbeats.heard_at_ms(&cx.membership);
        })
    }

    fn on_client_close(&mut self, conn: ConnId) {
        self.host.cx.process.clients -= 1;
        self.own_clients.on_close(conn);
        self.host.on_client_close(conn);
    }
}
