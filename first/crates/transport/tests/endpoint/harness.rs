use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::message::{Envelope, Message, Replies};
use gridlog_protocol::{
    ClusterId, ConnId, Epoch, Grid, Member, Membership, NodeId, Placement, Slot,
};
use gridlog_transport::handshake::{CallerReader, Greeting, Identity, WireError};
use gridlog_transport::tls::{Holder, Tls};
use gridlog_transport::{Endpoint, Handler, Limits, frame};

pub const CLUSTER: ClusterId = ClusterId(1);

#[derive(Default)]
pub struct Heard {
    pub messages: Vec<(NodeId, Envelope)>,
    pub down: Vec<NodeId>,
    pub opened: Vec<(ConnId, Option<Holder>)>,
    /// Clients in these tests send strings.
    pub said: Vec<(ConnId, String)>,
    pub closed: Vec<ConnId>,
}

impl Handler for Heard {
    fn on_message(&mut self, from: NodeId, envelope: Envelope) {
        self.messages.push((from, envelope));
    }

    fn on_link_down(&mut self, peer: NodeId) {
        self.down.push(peer);
    }

    fn on_client_open(&mut self, conn: ConnId, holder: Option<Holder>) {
        self.opened.push((conn, holder));
    }

    fn on_client_frame(&mut self, conn: ConnId, frame: &[u8]) -> Result<(), Malformed> {
        self.said.push((conn, codec::decode(frame)?));
        Ok(())
    }

    fn on_client_close(&mut self, conn: ConnId) {
        self.closed.push(conn);
    }
}

pub struct Node {
    pub id: NodeId,
    pub address: SocketAddr,
    pub endpoint: Endpoint,
    pub heard: Heard,
}

/// So patient that no timeout fires unless a test shortens it.
pub fn limits() -> Limits {
    Limits { redial: Duration::from_millis(5), ..Limits::new(400, Duration::from_secs(60)) }
}

impl Node {
    pub fn new(id: u32) -> Node {
        Node::with(id, limits(), None)
    }

    pub fn with(id: u32, limits: Limits, tls: Option<Tls>) -> Node {
        let me = Identity { cluster: CLUSTER, node: NodeId(id) };
        let endpoint = Endpoint::bind("127.0.0.1:0".parse().unwrap(), me, limits, tls).unwrap();
        let address = endpoint.local_address().unwrap();
        Node { id: me.node, address, endpoint, heard: Heard::default() }
    }

    /// Makes `peer`, named `node-ID`, the only one in the address book.
    pub fn knows(&mut self, peer: NodeId, address: impl ToString) {
        let member = Member {
            name: format!("node-{peer}"),
            address: address.to_string(),
            http: String::new(),
            zone: String::new(),
            roles: [].into(),
            shard: None,
        };
        self.endpoint.set_membership(&Membership {
            epoch: Epoch(0),
            since: Slot(0),
            nodes: [(peer, member)].into(),
            next_id: NodeId(100),
            grid: Grid::new(Vec::new(), 1),
            placement: Placement::even(1),
            plain: false,
        });
    }

    pub fn turn(&mut self) {
        self.endpoint.wait(Some(Instant::now() + Duration::from_micros(200))).unwrap();
        self.endpoint.receive(&mut self.heard);
        self.endpoint.flush();
    }

    pub fn until(&mut self, mut done: impl FnMut(&mut Node) -> bool) {
        eventually(|| {
            self.turn();
            done(self)
        });
    }

    /// Connects a client, and waits until it is let in.
    pub fn admit(&mut self) -> (Caller, ConnId) {
        let before = self.heard.opened.len();
        let caller = Caller::greet(self.address, Greeting::client(None, None));
        self.until(|node| node.heard.opened.len() > before);
        (caller, self.heard.opened[before].0)
    }
}

#[track_caller]
pub fn eventually(mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !done() {
        assert!(Instant::now() < deadline, "it never happened");
    }
}

#[track_caller]
pub fn both_until(a: &mut Node, b: &mut Node, mut done: impl FnMut(&mut Node, &mut Node) -> bool) {
    eventually(|| {
        a.turn();
        b.turn();
        done(a, b)
    });
}

pub fn urgent(number: u32) -> Envelope {
    Envelope { epoch: Epoch(number), message: Message::Hello }
}

pub fn bulky(number: u32, bytes: usize) -> Envelope {
    let replies = Replies { runs: Vec::new(), bytes: vec![number as u8; bytes].into() };
    Envelope { epoch: Epoch(number), message: Message::Unbatcher(replies) }
}

/// A bare socket, which can misbehave.
pub struct Caller {
    pub socket: TcpStream,
    reader: CallerReader,
    pub received: Vec<u8>,
    pub error: Option<WireError>,
    pub ended: bool,
}

impl Caller {
    pub fn connect(address: SocketAddr) -> Caller {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_nodelay(true).unwrap();
        let reader = CallerReader::default();
        Caller { socket, reader, received: Vec::new(), error: None, ended: false }
    }

    pub fn greet(address: SocketAddr, greeting: Greeting) -> Caller {
        let (mut caller, mut bytes) = (Caller::connect(address), Vec::new());
        greeting.append(&mut bytes);
        caller.write(&bytes);
        caller
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.socket.write_all(bytes).unwrap();
    }

    pub fn say(&mut self, words: &str) {
        self.write(&framed(&codec::encode(words)));
    }

    /// Takes in whatever has come.
    pub fn listen(&mut self) -> &mut Caller {
        self.socket.set_nonblocking(true).unwrap();
        let mut buffer = [0; 16 << 10];
        while !self.ended {
            match self.socket.read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Ok(0) | Err(_) => self.ended = true,
                Ok(count) => {
                    let outcome = self.reader.feed(&buffer[..count], |frame| {
                        self.received.extend_from_slice(frame);
                        Ok(())
                    });
                    self.error = outcome.err();
                }
            }
        }
        self.socket.set_nonblocking(false).unwrap();
        self
    }

    /// Waits to be hung up on, and gives the reason if there was one.
    pub fn fate(&mut self, node: &mut Node) -> Option<WireError> {
        node.until(|_| self.listen().ended);
        self.error.clone()
    }
}

pub fn framed(payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::append(payload, &mut bytes);
    bytes
}
