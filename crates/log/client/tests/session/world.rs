//! Scripted nodes, and a driver that polls the session only when it must.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use gridlog_cluster::Layout;
use gridlog_log_client::core::{Directory, LinkId, Session};
use gridlog_log_client::{Call, Failure, Options, Token};
use gridlog_protocol::wire::frontend::{
    MAX_REQUEST_FRAME_BYTES, Refusal, Request, Response, Welcome,
};
use gridlog_protocol::*;
use gridlog_transport::frame;
use gridlog_transport::handshake::{Greeting, Identity, Reply};

const CLUSTER: ClusterId = ClusterId(7);
pub const READ: Call = Call::Read { partition: PartitionId(1), query: b"query" };
/// Its result has 200,000 bytes.
pub const LARGE_READ: Call = Call::Read { partition: PartitionId(1), query: b"large" };
pub const WRITE: Call =
    Call::Write { route: Route::One(PartitionId(1)), width: 1, command: b"command" };

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Health {
    #[default]
    Well,
    Dead,
    Frozen,
    /// It answers nothing before this millisecond, and then all that it has been sent.
    PausedUntil(u64),
    /// It answers pings, but hears nothing from the rest of the cluster.
    CutOff,
    Leaving,
    Slow(u64),
    /// It answers pings at once, but its links to the rest of the cluster take this many milliseconds.
    Distant(u64),
    /// It is cut off from large messages, so no result comes. Batchers report it as a second away.
    Lagging,
    /// It serves, but reports that this many shards are out of its reach.
    Lacking(u32),
}

/// What becomes of a read or a write.
#[derive(Clone, Copy)]
pub enum Fate {
    /// After this many milliseconds.
    Answered(u64),
    Refused(Refusal, u64),
    Lost,
}

/// A read or a write, as a batcher got it.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub at_ms: u64,
    pub batcher: NodeId,
    pub client: ClientId,
    /// These two are counts, if the session has numbered the write.
    pub seq: u64,
    pub floor: u64,
    /// The sequence number and the floor as they were sent.
    pub sent: (Seq, Seq),
}

struct Conn {
    node: NodeId,
    results_to: Option<LinkId>,
    /// The one that its last hello named.
    unbatcher: Option<NodeId>,
    /// When the node will have read all that has been sent on it.
    read_at_us: u64,
}

pub struct World {
    pub session: Session,
    /// The one that its nodes belong to.
    pub cluster: ClusterId,
    log: Option<LogId>,
    pub membership: Arc<Membership>,
    pub health: BTreeMap<NodeId, Health>,
    pub redirect: Option<NodeId>,
    /// The fates of the next attempts, and of those after them.
    pub script: VecDeque<Fate>,
    pub otherwise: Fate,
    /// The fate of every attempt at this partition.
    pub down: Option<(PartitionId, Fate)>,
    /// Every attempt at this write is lost.
    pub stuck: Option<(ClientId, Seq)>,
    /// How long a batcher takes to read each request from a connection.
    pub reading_us: u64,
    /// Its requests queue in the network instead, and the batcher reads each as it comes.
    pub is_way_narrow: bool,
    /// How long each request also waits at the batcher behind those of other sessions.
    pub crowd_ms: u64,
    /// What the batchers say that a write takes to be logged.
    pub log_delay_ms: u64,
    /// What each connection to the session carries, if that is limited, and when it will have carried all.
    pub bytes_per_ms: Option<usize>,
    links_free_at_ms: BTreeMap<LinkId, u64>,
    /// That limit is only on the link from this node.
    pub thin_node: Option<NodeId>,
    pub now_ms: u64,
    pub attempts: Vec<Attempt>,
    pub outcomes: BTreeMap<Token, Result<Vec<u8>, Failure>>,
    pub dials: usize,
    pub pings: usize,
    pub polls: usize,
    pub renewals: usize,
    pub sessions: u64,
    /// The sessions that have been given their whole TTL without a write.
    pub confirmed: Vec<ClientId>,
    /// How many more answers to opens are lost.
    pub opens_to_lose: u32,
    pub closed: Vec<ClientId>,
    pub is_out_of_sessions: bool,
    conns: BTreeMap<LinkId, Conn>,
    /// By when they arrive, and then in the order sent.
    deliveries: BTreeMap<(u64, usize), (LinkId, Vec<u8>)>,
    sent: usize,
    wake: Time,
    tokens: Token,
}

pub fn directory(membership: &Membership) -> Arc<Directory> {
    let seeds = membership.nodes.values().map(|node| node.address.clone()).collect();
    Arc::new(Directory::new(Some(CLUSTER), seeds, Settings::default()).staying_with_one_log())
}

impl World {
    /// The default cluster, with the session attached.
    pub fn new() -> World {
        World::with(Layout::default(), Options::default(), 0)
    }

    pub fn with(layout: Layout, options: Options, seed: u64) -> World {
        let membership = layout.membership().unwrap();
        let mut world = World::sharing(directory(&membership), membership.into(), options, seed);
        world.run_until(|world| world.session.attachment().is_some());
        world
    }

    pub fn sharing(
        directory: Arc<Directory>,
        membership: Arc<Membership>,
        options: Options,
        seed: u64,
    ) -> World {
        World {
            session: Session::new(directory, options, seed),
            cluster: CLUSTER,
            log: Some(LogId(1)),
            membership,
            health: BTreeMap::new(),
            redirect: None,
            script: VecDeque::new(),
            otherwise: Fate::Answered(1),
            down: None,
            stuck: None,
            reading_us: 0,
            is_way_narrow: false,
            crowd_ms: 0,
            log_delay_ms: 0,
            bytes_per_ms: None,
            links_free_at_ms: BTreeMap::new(),
            thin_node: None,
            now_ms: 0,
            attempts: Vec::new(),
            outcomes: BTreeMap::new(),
            dials: 0,
            pings: 0,
            polls: 0,
            renewals: 0,
            sessions: 0,
            confirmed: Vec::new(),
            opens_to_lose: 0,
            closed: Vec::new(),
            is_out_of_sessions: false,
            conns: BTreeMap::new(),
            deliveries: BTreeMap::new(),
            sent: 0,
            wake: Time(0),
            tokens: 0,
        }
    }

    pub fn batcher(&self) -> NodeId {
        self.session.attachment().unwrap().0
    }

    pub fn unbatcher(&self) -> NodeId {
        self.session.attachment().unwrap().1
    }

    pub fn set_all(&mut self, health: Health) {
        self.health = self.membership.nodes.keys().map(|&node| (node, health)).collect();
    }

    /// Brings every node back from the dead. A dial that was made before that has been refused.
    pub fn restart_all(&mut self, health: Health) {
        self.conns.keys().for_each(|&link| self.session.on_closed(link, "connection refused"));
        self.wake = Time(0);
        self.set_all(health);
    }

    /// Makes a node leave, and say so unasked.
    pub fn drain(&mut self, node: NodeId) {
        self.health.insert(node, Health::Leaving);
        let links: Vec<_> =
            self.conns.iter().filter(|(_, conn)| conn.node == node).map(|(&id, _)| id).collect();
        links.into_iter().for_each(|link| self.welcome(link, Tag::UNASKED));
    }

    /// Makes every node that the session is connected to send `membership` unasked.
    pub fn push_membership(&mut self, membership: Arc<Membership>) {
        let response = Response::Membership { tag: Tag::UNASKED, membership };
        let links: Vec<_> = self.conns.keys().copied().collect();
        links.into_iter().for_each(|link| self.respond(link, &response, 1));
    }

    /// Puts every node in `log`, which each says unasked.
    pub fn move_to_log(&mut self, log: Option<LogId>) {
        self.log = log;
        let links: Vec<_> = self.conns.keys().copied().collect();
        links.into_iter().for_each(|link| self.welcome(link, Tag::UNASKED));
    }

    pub fn submit(&mut self, call: Call<'_>) -> Token {
        self.tokens += 1;
        self.session.submit(call, self.tokens).unwrap();
        self.wake = Time(0);
        self.tokens
    }

    /// Returns the outcome, and how many milliseconds it took.
    pub fn call(&mut self, call: Call<'_>) -> (Result<Vec<u8>, Failure>, u64) {
        let (token, began) = (self.submit(call), self.now_ms);
        self.run_until(|world| world.outcomes.contains_key(&token));
        (self.outcomes[&token].clone(), self.now_ms - began)
    }

    /// Reads one after another, all of which must succeed. Returns the longest that one took.
    pub fn read_for(&mut self, ms: u64) -> u64 {
        let (end, mut longest) = (self.now_ms + ms, 0);
        while self.now_ms < end {
            let (outcome, took) = self.call(READ);
            outcome.unwrap();
            longest = longest.max(took);
        }
        longest
    }

    pub fn run_for(&mut self, ms: u64) {
        (0..ms).for_each(|_| self.step());
    }

    pub fn run_until(&mut self, is_done: impl Fn(&World) -> bool) {
        let limit = self.now_ms + 120_000;
        while !is_done(self) {
            assert!(self.now_ms < limit, "it never happened");
            self.step();
        }
    }

    fn health_of(&self, node: NodeId) -> Health {
        let is_member = self.membership.nodes.contains_key(&node);
        if is_member { self.health.get(&node).copied().unwrap_or_default() } else { Health::Dead }
    }

    /// One millisecond.
    fn step(&mut self) {
        self.now_ms += 1;
        let now = Time(0) + Duration::from_millis(self.now_ms);
        let dead = self.conns.iter().filter(|(_, conn)| self.health_of(conn.node) == Health::Dead);
        for link in dead.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.session.on_closed(link, "connection refused");
            self.wake = now;
        }
        let mut on_done = |token, outcome: Result<&[u8], Failure>| {
            let earlier = self.outcomes.insert(token, outcome.map(<[u8]>::to_vec));
            assert_eq!(earlier, None, "request {token} finished twice");
        };
        while let Some(delivery) =
            self.deliveries.first_entry().filter(|it| it.key().0 <= self.now_ms)
        {
            let (link, bytes) = delivery.remove();
            self.session.on_bytes(now, link, &bytes, &mut on_done);
            self.wake = now;
        }
        if now >= self.wake || self.session.has_more_to_send() {
            self.polls += 1;
            self.wake = self.session.poll(now, on_done);
            assert!(self.wake > now, "a driver would spin");
            self.exchange();
        }
    }

    fn exchange(&mut self) {
        let outputs: Vec<_> = self
            .session
            .links()
            .map(|link| (link.id(), link.address().to_owned(), link.output().to_vec()))
            .collect();
        self.conns.retain(|link, _| outputs.iter().any(|(id, ..)| id == link));
        for (link, address, output) in outputs {
            let found = self.membership.nodes.iter().find(|(_, node)| node.address == address);
            let node = found.map_or(NodeId(0), |(&id, _)| id);
            let is_new = !self.conns.contains_key(&link);
            self.conns.entry(link).or_insert(Conn {
                node,
                results_to: None,
                unbatcher: None,
                read_at_us: 0,
            });
            self.dials += usize::from(is_new);
            self.session.links().find(|it| it.id() == link).unwrap().advance(output.len());
            let mut bytes = &output[..];
            if is_new {
                let machine = MachineId::constant("test", 1);
                let identity =
                    Identity { cluster: self.cluster, machine, genesis: Default::default(), node };
                let greeting = Greeting::take(&mut bytes).unwrap().unwrap();
                let mut reply = Vec::new();
                Reply(greeting.check(identity).map(|()| identity)).append(&mut reply);
                self.deliver(link, reply, 1);
            }
            while let Some(payload) = frame::take(&mut bytes, MAX_REQUEST_FRAME_BYTES).unwrap() {
                codec::decode_each(payload).for_each(|request| self.serve(link, request.unwrap()));
            }
        }
    }

    fn serve(&mut self, link: LinkId, request: Request<'_>) {
        let (batcher, at_ms) = (self.conns[&link].node, self.now_ms);
        if matches!(self.health_of(batcher), Health::Dead | Health::Frozen) {
            return;
        }
        let conn = self.conns.get_mut(&link).unwrap();
        conn.read_at_us = conn.read_at_us.max(at_ms * 1000) + self.reading_us;
        match request {
            Request::Hello { tag, unbatcher } => {
                conn.unbatcher = unbatcher;
                self.pings += 1;
                self.welcome(link, tag);
            }
            Request::Membership { tag } => {
                self.respond(
                    link,
                    &Response::Membership { tag, membership: self.membership.clone() },
                    1,
                );
            }
            Request::Attach { conn, .. } => {
                self.conns.get_mut(&link).unwrap().results_to = Some(LinkId(conn.0))
            }
            Request::CloseSession { tag, client } => {
                self.closed.push(client);
                self.result(link, &Response::Result { tag, result: &[] }, 1);
            }
            Request::OpenProvisionalSession { tag } if self.is_out_of_sessions => {
                self.result(link, &Response::Refused { tag, why: Refusal::TooManySessions }, 1);
            }
            Request::Retired { .. } => panic!("no node serves it"),
            Request::ConfirmSession { tag, client } => {
                self.confirmed.push(client);
                self.result(link, &Response::Result { tag, result: &[] }, 1);
            }
            Request::OpenProvisionalSession { .. } if self.opens_to_lose > 0 => {
                (self.sessions, self.opens_to_lose) = (self.sessions + 1, self.opens_to_lose - 1);
            }
            Request::OpenProvisionalSession { tag } => {
                self.sessions += 1;
                self.result(
                    link,
                    &Response::SessionOpened {
                        tag,
                        client: ClientId(self.sessions),
                        ttl_ms: self.membership.settings.session_ttl_ms,
                    },
                    1,
                );
            }
            Request::Renew { .. } => self.renewals += 1,
            Request::ReadMany { .. } => unreachable!("only the simulator makes logged reads"),
            Request::Read { tag, partition, query } => {
                self.attempts.push(Attempt {
                    at_ms,
                    batcher,
                    client: ClientId(0),
                    seq: 0,
                    floor: 0,
                    sent: Default::default(),
                });
                let result = if query == b"large" { &[7; 200_000] } else { query };
                self.execute(link, tag, &[partition], result);
            }
            Request::Write { tag, client, seq, floor, route, command, .. } => {
                let sent = (seq, floor);
                let salt_bits = gridlog_log_client::Identity::SALT_BITS;
                let count = |it: Seq| Some(it.0 >> salt_bits).filter(|&it| it > 0);
                let [seq, floor] = [seq, floor].map(|it| count(it).unwrap_or(it.0));
                assert_eq!(
                    seq == floor,
                    sent.0 == sent.1,
                    "the oldest write is known by its floor"
                );
                self.attempts.push(Attempt { at_ms, batcher, client, seq, floor, sent });
                if self.stuck != Some((client, Seq(seq))) {
                    self.execute(link, tag, route.partitions(), command);
                }
            }
            Request::Admin { .. } | Request::ActFor { .. } => panic!("a session gives no orders"),
        }
    }

    /// A result echoes its request.
    fn execute(&mut self, link: LinkId, tag: Tag, partitions: &[PartitionId], result: &[u8]) {
        let unread_ms = self.unread_ms(link);
        let down = self.down.filter(|(down, _)| partitions.contains(down)).map(|(_, fate)| fate);
        match down.or_else(|| self.script.pop_front()).unwrap_or(self.otherwise) {
            Fate::Answered(ms) => {
                self.result(link, &Response::Result { tag, result }, ms + unread_ms)
            }
            Fate::Refused(why, ms) => self.respond(link, &Response::Refused { tag, why }, ms),
            Fate::Lost => {}
        }
    }

    fn welcome(&mut self, link: LinkId, tag: Tag) {
        let Conn { node, unbatcher, .. } = self.conns[&link];
        let distance = |node| match self.health_of(node) {
            Health::Distant(ms) => Duration::from_millis(ms),
            Health::Lagging => Duration::from_secs(1),
            Health::Lacking(shards) => gridlog_protocol::peers::OUT_OF_REACH * shards,
            _ => Duration::ZERO,
        };
        let welcome = Welcome {
            node,
            conn: ConnId(link.0),
            epoch: self.membership.epoch,
            redirect: self.redirect.filter(|&target| target != node),
            leave: self.health_of(node) == Health::Leaving,
            distance: distance(node),
            distance_with_unbatcher: distance(node).max(distance(unbatcher.unwrap_or(node))),
            log_delay: Duration::from_millis(self.log_delay_ms),
            log: self.log,
            read_wait: Duration::from_millis(if self.is_way_narrow {
                0
            } else {
                self.unread_ms(link)
            }),
        };
        self.respond(link, &Response::Welcome { tag, welcome }, 1 + self.unread_ms(link));
    }

    /// How long the last request on a connection waits to be read.
    fn unread_ms(&self, link: LinkId) -> u64 {
        (self.conns[&link].read_at_us / 1000).saturating_sub(self.now_ms) + self.crowd_ms
    }

    pub fn longest_unread_ms(&self) -> u64 {
        self.conns.keys().map(|&link| self.unread_ms(link)).max().unwrap_or(0)
    }

    fn result(&mut self, batcher: LinkId, response: &Response<'_>, ms: u64) {
        let unbatcher = self.conns[&batcher].results_to.expect("it attaches before it asks");
        let health =
            |link| self.conns.get(&link).map_or(Health::Dead, |conn| self.health_of(conn.node));
        match (health(batcher), health(unbatcher)) {
            (Health::CutOff | Health::Lagging, _)
            | (_, Health::CutOff | Health::Lagging | Health::Dead) => {}
            (Health::Slow(delay) | Health::Distant(delay), _) | (_, Health::Distant(delay)) => {
                self.respond(unbatcher, response, ms + delay)
            }
            _ => self.respond(unbatcher, response, ms),
        }
    }

    fn respond(&mut self, link: LinkId, response: &Response<'_>, ms: u64) {
        let mut bytes = Vec::new();
        frame::append(&codec::encode(response), &mut bytes);
        self.deliver(link, bytes, ms);
    }

    pub fn garble(&mut self) {
        let link = *self.conns.keys().next().unwrap();
        self.deliver(link, vec![0xff; 64], 1);
    }

    fn deliver(&mut self, link: LinkId, bytes: Vec<u8>, ms: u64) {
        let delay = match self.health_of(self.conns[&link].node) {
            Health::Dead | Health::Frozen => return,
            Health::Slow(delay) => delay,
            Health::PausedUntil(end_ms) => end_ms.saturating_sub(self.now_ms),
            _ => 0,
        };
        let is_thin = self.thin_node.is_none_or(|it| it == self.conns[&link].node);
        let rate = self.bytes_per_ms.filter(|_| is_thin);
        for piece in bytes.chunks(rate.unwrap_or(usize::MAX)) {
            let mut at_ms = self.now_ms + ms + delay;
            if rate.is_some() {
                let free_at_ms = self.links_free_at_ms.entry(link).or_default();
                at_ms = at_ms.max(*free_at_ms);
                *free_at_ms = at_ms + 1;
            }
            self.sent += 1;
            self.deliveries.insert((at_ms, self.sent), (link, piece.to_vec()));
        }
    }
}
