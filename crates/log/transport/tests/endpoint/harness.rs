use std::collections::BTreeMap;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use gridlog_protocol::wire::message::{Envelope, Message, Replies};
use gridlog_protocol::wire::trust::Trust;
use gridlog_protocol::{
    ClusterId, ConnId, Cost, Epoch, Grid, LogFormat, MachineId, Member, Membership, NodeId,
    Placement, Principal, Served, ShardId, Slot, codec,
};
use gridlog_transport::handshake::{CallerReader, Greeting, Identity, WireError};
use gridlog_transport::tls::{Holder, Introduction, Tls};
use gridlog_transport::{Endpoint, Handler, Limits, frame};

pub const CLUSTER: ClusterId = ClusterId(1);
pub const MACHINE: MachineId = MachineId::constant("test", 1);

/// What it costs to say one thing.
pub const SAYING: Cost = Cost::from_micros(1);

#[derive(Default)]
pub struct Heard {
    pub messages: Vec<(NodeId, Envelope)>,
    /// The ID and the membership by which senders are judged. Without them, all are servers.
    pub host: Option<(NodeId, Membership)>,
    pub denied: usize,
    pub down: Vec<NodeId>,
    pub opened: Vec<(ConnId, Option<Holder>)>,
    /// Clients in these tests send strings.
    pub said: Vec<(ConnId, String)>,
    pub closed: Vec<ConnId>,
    /// For each thing said, how long its socket last waited to be read.
    pub waits: Vec<Duration>,
    backlog: Duration,
    /// The last that was reported.
    pub read_wait: Duration,
    /// What a saying costs these tenants, in place of [`SAYING`].
    pub prices: BTreeMap<Principal, Cost>,
    /// Whom each connection acts for.
    pub tenants: BTreeMap<ConnId, Principal>,
}

impl Handler for Heard {
    fn trust_in(&self, from: NodeId, name: Option<&str>) -> Trust {
        let host = self.host.as_ref();
        host.map_or(Trust::Server, |(me, membership)| Trust::of(from, name, *me, membership))
    }

    fn on_message_denied(&mut self) {
        self.denied += 1;
    }

    fn on_message(&mut self, from: NodeId, envelope: Envelope) {
        self.messages.push((from, envelope));
    }

    fn on_link_down(&mut self, peer: NodeId) {
        self.down.push(peer);
    }

    fn on_client_open(&mut self, conn: ConnId, holder: Option<Holder>, _: Option<Introduction>) {
        self.tenants.insert(conn, holder.as_ref().map(Holder::principal).unwrap_or_default());
        self.opened.push((conn, holder));
    }

    fn on_client_backlog(&mut self, wait: Duration) {
        self.backlog = wait;
    }

    fn on_read_wait(&mut self, wait: Duration) {
        self.read_wait = wait;
    }

    fn on_client_requests(&mut self, conn: ConnId, requests: &mut &[u8], budget: Cost) -> Served {
        let mut served = Served { cost: Cost::ZERO, tenant: self.tenants[&conn], outcome: Ok(()) };
        while !requests.is_empty() && served.cost < budget && served.outcome.is_ok() {
            served.cost += self.prices.get(&served.tenant).copied().unwrap_or(SAYING);
            served.outcome = codec::take(requests).map(|words| {
                self.said.push((conn, words));
                self.waits.push(self.backlog);
            });
        }
        served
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
        let me = Identity {
            cluster: CLUSTER,
            machine: MACHINE,
            genesis: Default::default(),
            node: NodeId(id),
        };
        let endpoint = Endpoint::bind("127.0.0.1:0".parse().unwrap(), me, limits, tls).unwrap();
        let address = endpoint.local_address().unwrap();
        Node { id: me.node, address, endpoint, heard: Heard::default() }
    }

    /// Makes `peer`, named `node-ID`, the only one in the address book.
    pub fn knows(&mut self, peer: NodeId, address: impl ToString) {
        self.endpoint.set_membership(&membership_of(peer, address));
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

/// Its only member is `peer`, named `node-ID`.
pub fn membership_of(peer: NodeId, address: impl ToString) -> Membership {
    let member = Member {
        name: format!("node-{peer}"),
        address: address.to_string(),
        http: String::new(),
        zone: String::new(),
        roles: [].into(),
        shard: None,
    };
    Membership {
        format: LogFormat::LATEST,
        log: None,
        epoch: Epoch(0),
        since: Slot(0),
        nodes: [(peer, member)].into(),
        next_id: NodeId(100),
        grid: Grid::new(Vec::new(), 1),
        next_shard: ShardId(1),
        placement: Placement::even(1),
        plain: false,
        settings: Default::default(),
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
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
    Envelope { log: None, epoch: Epoch(number), message: Message::Hello }
}

pub fn bulky(number: u32, bytes: usize) -> Envelope {
    let replies = Replies { runs: Vec::new(), bytes: vec![number as u8; bytes].into() };
    Envelope { log: None, epoch: Epoch(number), message: Message::Unbatcher(replies) }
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
