//! What every part of a simulated world shares.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use gridlog_protocol::message::{Envelope, Message, ToAcceptor, ToLeader};
use gridlog_protocol::{NodeId, Time, codec};
use rand::Rng;
use rand::rngs::SmallRng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::agenda::{Agenda, Event, Packet};
use crate::connections::Connections;
use crate::network::Network;
use crate::oracle::Oracle;
use crate::scenario::Scenario;

/// The production default. Simulated time is free, so there is no need to scale it.
pub const PATIENCE: Duration = Duration::from_millis(100);

pub struct Env {
    /// True time. No node can read it.
    pub now: Time,
    pub rng: SmallRng,
    pub scenario: Scenario,
    pub agenda: Agenda,
    pub network: Network,
    pub connections: Connections,
    pub oracle: Oracle,
    pub counts: BTreeMap<&'static str, u64>,
    /// Of every byte sent, and when.
    pub fingerprint: u64,
    is_tracing: bool,
}

impl Env {
    pub fn new(scenario: Scenario, rng: SmallRng, is_tracing: bool) -> Env {
        Env {
            now: Time::default(),
            rng,
            agenda: Agenda::default(),
            network: Network::new(scenario.weather),
            connections: Connections::default(),
            oracle: Oracle::new(scenario.first.clone()),
            counts: BTreeMap::new(),
            fingerprint: 0,
            is_tracing,
            scenario,
        }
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

    pub fn send(&mut self, from: NodeId, to: NodeId, envelope: &Envelope) {
        let bytes = codec::encode(envelope);
        self.absorb(&bytes);
        if is_delicate(&envelope.message) {
            self.consider_ambush(from, 1.0);
        }
        let [first, second] = self.network.arrivals(from, to, self.now, &mut self.rng);
        if first.is_none() {
            self.trace(format_args!("{from} -x {to} {envelope:?}"));
        }
        if let Some(at) = second {
            self.agenda.add(at, Event::Arrival(to, Packet::Message(from, bytes.clone())));
        }
        if let Some(at) = first {
            self.agenda.add(at, Event::Arrival(to, Packet::Message(from, bytes)));
        }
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
