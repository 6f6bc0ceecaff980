//! What every part of a simulated world shares.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use gridlog_protocol::access::Credentials;
use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::message::{Envelope, LogInquiry, Message, ToAcceptor, ToLeader};
use gridlog_protocol::{ClientId, ConnId, Formats, LogId, NodeId, Ticket, Time, codec};
use rand::Rng;
use rand::rngs::SmallRng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::agenda::{Agenda, Event, Packet};
use crate::census::Traffic;
use crate::connections::Connections;
use crate::lasting::{Fate, Lasting};
use crate::network::{Network, Topic};
use crate::node::{Reverts, node_at_old_address, old_address};
use crate::oracle::{Oracle, Tree};
use crate::scenario::Scenario;
use crate::scripts::Backup;
use crate::service::{Resource, Service};
use crate::stranding::{self, Stranded};

/// The production default. Simulated time is free, so there is no need to scale it.
pub const PATIENCE: Duration = Duration::from_millis(100);

/// The log that each acceptor said it was in, and its standing.
type LogAnswers = BTreeMap<NodeId, (Option<LogId>, Standing)>;

pub struct Env {
    /// True time. No node can read it.
    pub now: Time,
    pub rng: SmallRng,
    pub scenario: Scenario,
    /// Those in which the nodes that start from now on serve.
    pub formats: Formats,
    pub releases: crate::rolling::Releases,
    pub agenda: Agenda,
    pub network: Network,
    /// The latest vote that was kept from all acceptors but one.
    pub stranded: Option<Stranded>,
    pub connections: Connections,
    /// What each connection presents, until a node has accepted it.
    pub credentials: BTreeMap<ConnId, Credentials>,
    /// The latest session of each ordinary client, for tenants to try to use.
    pub sessions: BTreeMap<usize, ClientId>,
    /// They are restored when the run has ended.
    pub backups: Vec<Backup>,
    pub oracle: Oracle,
    /// The oracle of the earlier log, if the log has begun again. Nothing more is chosen there.
    pub earlier: Option<Oracle>,
    /// The nodes whose disks were emptied or rolled back while they had no seat in the grid.
    pub replaced_when_retired: BTreeSet<NodeId>,
    /// What those have answered when asked for their log, by asker and inquiry.
    answers_of_retired: BTreeMap<(NodeId, Ticket), LogAnswers>,
    /// The nodes that have an old process beside the present one.
    pub replaced: BTreeSet<NodeId>,
    pub reverts: Reverts,
    pub counts: BTreeMap<&'static str, u64>,
    /// Of every byte sent, and when.
    pub fingerprint: u64,
    /// Kept only for a census.
    pub traffic: Option<Traffic>,
    pub service: Option<Service>,
    pub lasting: Option<Lasting>,
    pub is_tracing: bool,
}

impl Env {
    pub fn new(scenario: Scenario, rng: SmallRng, is_tracing: bool) -> Env {
        let mut oracle = Oracle::new(scenario.first.clone(), scenario.restored_at);
        oracle.tree = scenario.tree.map(|it| Tree::new(it.limits));
        Env {
            now: Time::default(),
            rng,
            formats: Formats::SERVED,
            releases: Default::default(),
            agenda: Agenda::default(),
            network: Network::new(scenario.weather),
            stranded: None,
            connections: Connections::default(),
            credentials: BTreeMap::new(),
            sessions: BTreeMap::new(),
            backups: Vec::new(),
            oracle,
            earlier: None,
            replaced_when_retired: BTreeSet::new(),
            answers_of_retired: BTreeMap::new(),
            replaced: BTreeSet::new(),
            reverts: Reverts::default(),
            counts: BTreeMap::new(),
            fingerprint: 0,
            traffic: None,
            service: scenario.judges_service.then(Service::default),
            lasting: None,
            is_tracing,
            scenario,
        }
    }

    /// The world of a cluster that is restored from this one. It takes the history along, so that
    /// what its replicas run is held against what ran here.
    pub fn successor(&mut self, scenario: Scenario, rng: SmallRng) -> Env {
        let mut next = Env::new(scenario, rng, self.is_tracing);
        next.oracle.history = std::mem::take(&mut self.oracle.history);
        next
    }

    pub fn is_earlier(&self, log: Option<LogId>) -> bool {
        log.is_some() && self.earlier.as_ref().is_some_and(|earlier| earlier.log.id() == log)
    }

    /// Whether, with this answer, an election quorum of the first grid has told one inquiry of the
    /// same log, and all of them have retired and had their disks replaced. To a node that knows no
    /// other grid, that is a log beginning again.
    pub fn completes_retired_quorum(&mut self, from: NodeId, to: NodeId, sent: &Envelope) -> bool {
        let Message::Log(LogInquiry::Answer { ticket, standing, .. }) = sent.message else {
            return false;
        };
        let is_seated = self.oracle.log.membership().grid.column_of(from).is_some();
        if is_seated || !self.replaced_when_retired.contains(&from) {
            return false;
        }
        let answers = self.answers_of_retired.entry((to, ticket)).or_default();
        answers.insert(from, (sent.log, standing));
        let agreeing = |node| answers.get(&node).filter(|it| it.0 == sent.log).map(|it| it.1);
        self.scenario.first.grid.is_election_quorum(agreeing)
    }

    /// The oracle that judges whatever claims to be of `log`.
    pub fn oracle_of(&mut self, log: Option<LogId>) -> &mut Oracle {
        let is_earlier = self.is_earlier(log);
        self.earlier.as_mut().filter(|_| is_earlier).unwrap_or(&mut self.oracle)
    }

    pub fn is_calm(&self) -> bool {
        self.now >= self.scenario.calm_at
    }

    /// A time up to `most` from now. Every order of magnitude down to a thousandth is as likely.
    pub fn soon(&mut self, most: Duration) -> Time {
        self.now
            + most.mul_f64(self.rng.random_range(0.5..1.0)) / (1 << self.rng.random_range(0..10))
    }

    /// When a fault that begins now should end: often at once, or about when a timeout fires.
    pub fn fault_end(&mut self) -> Time {
        let patiences = [0.1, 1.0, 3.0, 10.0, 30.0][self.rng.random_range(0..5)];
        let end = self.now + PATIENCE.mul_f64(self.rng.random_range(0.0..patiences));
        end.min(self.scenario.calm_at).max(self.now)
    }

    /// Sends from the process at `address` to every process of the node `to`.
    pub fn send(
        &mut self,
        address: NodeId,
        to: NodeId,
        envelope: &Envelope,
        pulse: Option<Envelope>,
    ) {
        let pulse = pulse.map(Box::new);
        self.send_between(address, to, envelope, &pulse);
        if self.replaced.contains(&to) {
            self.send_between(address, old_address(to), envelope, &pulse);
        }
    }

    fn send_between(
        &mut self,
        from: NodeId,
        to: NodeId,
        envelope: &Envelope,
        pulse: &Option<Box<Envelope>>,
    ) {
        let sender = node_at_old_address(from).unwrap_or(from);
        let bytes = codec::encode(envelope);
        self.absorb(&bytes);
        if let Some(traffic) = &mut self.traffic
            && traffic.on_message(from, to, &envelope.message, bytes.len())
            && let Some(Service { processors: Some(processors), .. }) = &mut self.service
        {
            processors.connect(self.now);
        }
        if let Some(what) = crate::large::counted_as(&envelope.message) {
            self.count(what, 1);
        }
        if is_delicate(&envelope.message) {
            self.consider_ambush(sender, 1.0);
        }
        if stranding::intercept(sender, to, &envelope.message, self) {
            return self.trace(format_args!("{from} -x {to} {envelope:?}"));
        }
        if self.scenario.siblings_of(from).any(|it| it == to) {
            if !self.is_calm() && self.rng.random_bool(self.network.weather.loss) {
                self.count("dropped_between_siblings", 1);
                return self.trace(format_args!("{from} -x {to} {envelope:?}"));
            }
            let packet = Packet::Message(sender, bytes, pulse.clone());
            return self.agenda.add(Time(self.now.0 + 1), Event::Arrival(to, packet));
        }
        let Some(leaves) = self.transmit(from, to, &envelope.message, bytes.len()) else { return };
        let [first, second] =
            self.network.arrivals(from, to, Topic::of(&envelope.message), leaves, &mut self.rng);
        let first = first.and_then(|at| self.carry((from, to), &envelope.message, bytes.len(), at));
        if first.is_none() {
            self.trace(format_args!("{from} -x {to} {envelope:?}"));
        }
        if let Some(at) = second {
            self.agenda
                .add(at, Event::Arrival(to, Packet::Message(sender, bytes.clone(), pulse.clone())));
        }
        if let Some(at) = first {
            self.agenda.add(at, Event::Arrival(to, Packet::Message(sender, bytes, pulse.clone())));
        }
    }

    /// When a message has left its sender, or `None` if it was dropped because the link is full.
    fn transmit(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: &Message,
        bytes: usize,
    ) -> Option<Time> {
        let Some(Service { costs, links, meter, uplinks, .. }) = &mut self.service else {
            return Some(self.now);
        };
        meter.on_sent(bytes);
        if let Some(uplinks) = uplinks {
            return Some(uplinks.transmit(from, to, message, self.now));
        }
        if !message.is_bulky() {
            return Some(self.now);
        }
        let takes = costs.of_transmission(bytes, matches!(message, Message::Acceptor(_)));
        meter.on_busy(Resource::Link(from, to), takes);
        links.transmit((from, to), takes, self.now)
    }

    /// When a message arrives, if a link without a lasting fault would deliver it `at` that time.
    fn carry(
        &mut self,
        link: (NodeId, NodeId),
        message: &Message,
        bytes: usize,
        at: Time,
    ) -> Option<Time> {
        let rough = self.service.as_mut().and_then(|it| it.rough_network.as_mut());
        let fate = match (&mut self.lasting, rough) {
            (Some(lasting), _) => lasting.hardware.carry(link, message.is_bulky(), bytes, at),
            (None, Some(rough)) => rough.carry(link, message.is_bulky(), at, &mut self.rng),
            (None, None) => Fate::Arrives(at),
        };
        match fate {
            Fate::Arrives(at) => return Some(at),
            Fate::Resets(at) => {
                self.agenda.add(at, Event::Arrival(link.0, Packet::LinkDown(link.1)))
            }
            Fate::Lost => {}
        }
        None
    }

    pub fn lasting(&mut self) -> &mut Lasting {
        self.lasting.as_mut().expect("this world has a lasting fault")
    }

    pub fn service(&mut self) -> &mut Service {
        self.service.as_mut().expect("this world judges service")
    }

    pub fn consider_ambush(&mut self, node: NodeId, zeal: f64) {
        if !self.is_calm() && self.rng.random_bool(self.scenario.ambush_chance * zeal) {
            let at = self.soon(PATIENCE / 5);
            self.agenda.add(at, Event::Ambush(node));
        }
    }

    pub fn absorb(&mut self, bytes: &[u8]) {
        self.fingerprint = xxh3_64_with_seed(bytes, self.fingerprint ^ self.now.0);
    }

    pub fn count(&mut self, what: &'static str, times: u64) {
        *self.counts.entry(what).or_default() += times;
    }

    pub fn trace(&self, line: fmt::Arguments<'_>) {
        if self.is_tracing {
            println!("{:>10.3} {line}", self.now.0 as f64 / 1000.0);
        }
    }
}

fn is_delicate(message: &Message) -> bool {
    match message {
        Message::Leader(it) => matches!(it, ToLeader::Promise { .. } | ToLeader::Inherited { .. }),
        Message::Acceptor(it) => matches!(it, ToAcceptor::Admit { .. }),
        _ => false,
    }
}
