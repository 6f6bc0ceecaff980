//! Connects the production client's session to the simulated network and clock.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_client::core::{Directory, LinkId, Session};
use gridlog_client::{Failure, Options, Token};
use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::{ConnId, NodeId, Principal, Time};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::agenda::Event;
use crate::connections::CLUSTER;
use crate::env::Env;
use crate::oracle::Verdict;
use crate::settings::draw_settings;

/// Leads to a present member, but only once a client has outlasted every node that it knew. Until
/// then the client must find its way by what it has learned.
const SERVICE_NAME: &str = "any";

const GATEWAY: Credentials =
    Credentials { principal: Principal(u64::MAX), rights: Rights::Gateway };

thread_local! {
    /// The [host](Driver::host) of the client that is running. A directory asks its process's
    /// surroundings for sidecars, and this stands for them.
    static HOST: Cell<Option<NodeId>> = const { Cell::new(None) };
}

/// Anything outside the cluster that talks to it. Events name it by its index.
pub trait Actor {
    /// `None` means that the connection was reset.
    fn on_bytes(&mut self, link: LinkId, bytes: Option<Vec<u8>>, env: &mut Env) -> Verdict;

    /// An [`Event::WakeClient`] has come due.
    fn on_wake(&mut self, env: &mut Env) -> Verdict;

    /// An [`Event::Submit`] has come due.
    fn on_submit(&mut self, env: &mut Env) -> Verdict;

    /// Whether it has done all that it must once the faults have ended.
    fn is_finished(&self) -> bool;
}

/// Who a session is to the nodes.
#[derive(Clone, Debug)]
pub enum Caller {
    Direct(Credentials),
    /// Half of its connections are made by a gateway that acts for it.
    AlsoByGateway(Credentials),
    /// It asks to act for another principal, though it is no gateway.
    Impostor(Credentials, Principal),
}

pub type Outcome = Result<Vec<u8>, Failure>;

pub struct Driver {
    pub index: usize,
    pub session: Session,
    pub directory: Arc<Directory>,
    /// The one sidecar that it can find, if it does not share a host with them all.
    pub host: Option<NodeId>,
    caller: Caller,
    conns: BTreeMap<LinkId, ConnId>,
    done: Vec<(Token, Outcome)>,
    wake: Time,
}

/// Each actor has a principal of its own, unless the scenario has one tenant.
pub fn principal_of(index: usize) -> Principal {
    Principal(index as u64 + 1)
}

impl Caller {
    fn acting_for(&self) -> Option<Principal> {
        match self {
            Caller::Direct(_) => None,
            Caller::AlsoByGateway(own) => Some(own.principal),
            Caller::Impostor(_, other) => Some(*other),
        }
    }

    /// What its next connection presents.
    pub fn credentials(&self, rng: &mut impl Rng) -> Credentials {
        match self {
            Caller::AlsoByGateway(_) if rng.random() => GATEWAY,
            Caller::Direct(own) | Caller::AlsoByGateway(own) | Caller::Impostor(own, _) => {
                own.clone()
            }
        }
    }
}

impl Driver {
    pub fn new(index: usize, caller: Caller, options: Options, env: &mut Env) -> Driver {
        Driver::placed(index, caller, options, false, env)
    }

    /// With `has_sidecar`, it is on the same host as every sidecar, until it is given a `host`.
    pub fn placed(
        index: usize,
        caller: Caller,
        options: Options,
        has_sidecar: bool,
        env: &mut Env,
    ) -> Driver {
        Driver::sharing(directory(has_sidecar, env), index, caller, options, env)
    }

    pub fn sharing(
        directory: Arc<Directory>,
        index: usize,
        caller: Caller,
        options: Options,
        env: &mut Env,
    ) -> Driver {
        let session = Session::new(directory.clone(), options, env.rng.random());
        let session = session.acting_for(caller.acting_for());
        let (conns, done) = Default::default();
        Driver { index, session, directory, host: None, caller, conns, done, wake: Time::NEVER }
    }

    pub fn on_bytes(&mut self, link: LinkId, bytes: Option<Vec<u8>>, now: Time) {
        let keep = |id, outcome: Result<&[u8], _>| self.done.push((id, outcome.map(Vec::from)));
        HOST.set(self.host);
        match bytes {
            Some(bytes) => self.session.on_bytes(now, link, &bytes, keep),
            None => self.session.on_closed(link, "connection reset"),
        }
    }

    /// Whether a wake-up is the one last asked for. If so, the caller must poll.
    pub fn is_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.wake;
        if is_due {
            self.wake = Time::NEVER;
        }
        is_due
    }

    pub fn wake_by(&mut self, at: Time, env: &mut Env) {
        let at = at.max(Time(env.now.0 + 1));
        if at < self.wake {
            self.wake = at;
            env.agenda.add(at, Event::WakeClient(self.index));
        }
    }

    /// Lets the session act, and returns the requests that have ended.
    pub fn poll(&mut self, env: &mut Env) -> Vec<(Token, Outcome)> {
        let keep = |id, outcome: Result<&[u8], _>| self.done.push((id, outcome.map(Vec::from)));
        HOST.set(self.host);
        let wake = self.session.poll(env.now, keep);
        self.wake_by(wake, env);
        self.flush_links(env);
        std::mem::take(&mut self.done)
    }

    pub fn connect(&self, link: LinkId, node: NodeId, env: &mut Env) -> ConnId {
        let credentials = self.caller.credentials(&mut env.rng);
        env.connect(self.index, credentials, link, node)
    }

    pub fn hang_up(&mut self, env: &mut Env) {
        std::mem::take(&mut self.conns).into_values().for_each(|it| env.send_to_node(it, None));
    }

    /// The node that a client finds when it asks just any.
    pub fn any_node(&self, env: &mut Env) -> NodeId {
        let learned = self.directory.membership().filter(|_| env.rng.random());
        let known = learned.and_then(|it| it.nodes.keys().copied().choose(&mut env.rng));
        known.unwrap_or_else(|| resolve(SERVICE_NAME, &self.directory, env))
    }

    fn flush_links(&mut self, env: &mut Env) {
        let mut unwanted = std::mem::take(&mut self.conns);
        for link in self.session.links() {
            let conn = unwanted.remove(&link.id()).unwrap_or_else(|| {
                let node = resolve(link.address(), &self.directory, env);
                let credentials = self.caller.credentials(&mut env.rng);
                env.connect(self.index, credentials, link.id(), node)
            });
            self.conns.insert(link.id(), conn);
            let output = link.output().to_vec();
            if !output.is_empty() {
                link.advance(output.len());
                env.send_to_node(conn, Some(output));
            }
        }
        unwanted.into_values().for_each(|conn| env.send_to_node(conn, None));
    }
}

/// What a client's process knows of the cluster when it starts.
pub fn directory(has_sidecar: bool, env: &mut Env) -> Arc<Directory> {
    let first = env.scenario.first.nodes.values().map(|node| node.address.clone());
    let seeds = first.chain([SERVICE_NAME.into()]).collect();
    let directory = Directory::new(Some(CLUSTER), seeds, draw_settings(env));
    Arc::new(if has_sidecar { directory.with_sidecars(is_here) } else { directory })
}

fn is_here(sidecar_address: &str) -> bool {
    HOST.get().is_none_or(|host| sidecar_address == host.to_string())
}

fn resolve(address: &str, directory: &Directory, env: &mut Env) -> NodeId {
    if address == SERVICE_NAME {
        let (first, present) = (&env.scenario.first, env.oracle.log.membership());
        let learned = directory.membership();
        let mut known = learned.iter().chain([first]).flat_map(|known| known.nodes.keys());
        let is_lost = !known.any(|node| present.nodes.contains_key(node));
        let members = if is_lost { present } else { first }.nodes.keys();
        return *members.choose(&mut env.rng).expect("a cluster has members");
    }
    let id = address.rsplit_once(':').map_or(address, |(_, port)| port);
    NodeId(id.parse().expect("an address ends with an ID"))
}
