//! A real client session joined to a [`Node`], with no sockets or clock between them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use gridlog_client::core::{Call, Directory, Failure, LinkId, Options, Session};
use gridlog_protocol::access::Credentials;
use gridlog_protocol::{ClientId, ClusterId, ConnId, Settings, codec};
use gridlog_transport::frame::{self, Deframer, FrameError};
use gridlog_transport::handshake::{Greeting, Identity, Reply};

use crate::node::{self, CONN, ME, Node};

const STEP: Duration = Duration::from_millis(1);

pub struct Backend {
    node: Node,
    session: Session,
    connections: HashMap<LinkId, ConnId>,
}

impl Backend {
    pub fn start() -> Backend {
        let directory = Directory::new(None, Vec::new(), Settings::default());
        directory.learn(node::membership());
        let session = Session::new(Arc::new(directory), Options::default(), 1);
        Backend { node: Node::start().0, session, connections: HashMap::new() }
    }

    /// The session of the writes that bring no identity, once there has been one.
    pub fn own_session(&self) -> Option<ClientId> {
        self.session.client()
    }

    /// Runs the client and the node until the call has an outcome, which may be a timeout.
    pub fn call(&mut self, call: Call<'_>) -> Result<Vec<u8>, Failure> {
        self.session.submit(call, 0).expect("no other call is in flight");
        let mut outcome = None;
        while outcome.is_none() {
            self.step(&mut |_, result| outcome = Some(result.map(<[u8]>::to_vec)));
        }
        outcome.expect("the loop has ended")
    }

    fn step(&mut self, on_done: &mut impl FnMut(u64, Result<&[u8], Failure>)) {
        let now = self.node.host.cx.now;
        self.session.poll(now, &mut *on_done);
        let sent: Vec<_> = self.session.links().map(|it| (it.id(), take_output(it))).collect();
        for (link, bytes) in sent.iter().filter(|(_, bytes)| !bytes.is_empty()) {
            let reply = self.deliver(*link, bytes);
            self.session.on_bytes(now, *link, &reply, &mut *on_done);
        }
        self.node.run(1, STEP);
        for (conn, payload) in self.node.answers.drain(..) {
            if let Some((&link, _)) = self.connections.iter().find(|&(_, &its)| its == conn) {
                let mut bytes = Vec::new();
                frame::append(&payload, &mut bytes);
                self.session.on_bytes(now, link, &bytes, &mut *on_done);
            }
        }
    }

    /// Gives the node what a link has sent. Returns the handshake's reply, if the link is new.
    fn deliver(&mut self, link: LinkId, mut bytes: &[u8]) -> Vec<u8> {
        let (host, mut reply) = (&mut self.node.host, Vec::new());
        let unused = ConnId(CONN.0 + 1 + self.connections.len() as u64);
        let conn = *self.connections.entry(link).or_insert_with(|| {
            Greeting::take(&mut bytes).unwrap().expect("a link begins with its greeting");
            let (machine, genesis) = (gridlog_cluster::stock::METADATA, Default::default());
            let identity = Identity { cluster: ClusterId(1), machine, genesis, node: ME };
            Reply(Ok(identity)).append(&mut reply);
            host.on_client_open(unused, Credentials::UNAUTHENTICATED);
            unused
        });
        let on_frame = |payload: &[u8]| {
            codec::decode_each(payload).for_each(|request| host.on_request(conn, request.unwrap()));
            Ok::<_, FrameError>(())
        };
        Deframer::new(usize::MAX).feed(bytes, on_frame).unwrap();
        reply
    }
}

fn take_output(link: &mut gridlog_client::core::Link) -> Vec<u8> {
    let bytes = link.output().to_vec();
    link.advance(bytes.len());
    bytes
}
