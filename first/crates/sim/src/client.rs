//! Drives the production client's session.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_client::core::{Directory, LinkId, Session};
use gridlog_client::{Call, Failure, Options, Token};
use gridlog_protocol::{ConnId, NodeId, Time, codec};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::agenda::Event;
use crate::connections::CLUSTER;
use crate::env::{Env, PATIENCE};
use crate::machine::Command;
use crate::oracle::{Request, Verdict};
use crate::scenario::pick;
use crate::workload::Workload;

/// Stands for any present member. Without it, a client could not outlast every node that it knew.
const SERVICE_NAME: &str = "any";

pub struct Client {
    index: usize,
    session: Session,
    workload: Workload,
    conns: BTreeMap<LinkId, ConnId>,
    done: Vec<(Token, Result<Vec<u8>, Failure>)>,
    wake: Time,
}

impl Client {
    pub fn new(index: usize, env: &mut Env) -> Client {
        let first = env.scenario.first.nodes.values().map(|node| node.address.clone());
        let seeds = first.chain([SERVICE_NAME.into()]).collect();
        let directory = Directory::new(Some(CLUSTER), seeds, env.scenario.settings.clone());
        let options = Options {
            window: pick(&mut env.rng, [1, 4, 32]),
            timeout: PATIENCE * pick(&mut env.rng, [3, 20, 100]),
            retry_refusals: env.rng.random(),
        };
        env.agenda.add(env.now, Event::Submit(index));
        Client {
            index,
            session: Session::new(Arc::new(directory), options, env.rng.random()),
            workload: Workload::new(env.rng.random()),
            conns: BTreeMap::new(),
            done: Vec::new(),
            wake: Time::NEVER,
        }
    }

    /// Whether the finale has been answered in full.
    pub fn is_finished(&self) -> bool {
        self.workload.is_spent() && self.session.in_flight() == 0
    }

    pub fn submit_burst(&mut self, env: &mut Env) -> Verdict {
        let burst = if env.is_calm() { usize::MAX } else { pick(&mut env.rng, [1, 1, 2, 5]) };
        for _ in 0..burst {
            if !self.session.has_room() {
                break;
            }
            let Some((request, op)) = self.workload.next(env) else { break };
            let id = env.oracle.history.on_request(request, env.now);
            env.trace(format_args!("client {} request {id}: {request:?}", self.index));
            let command = &codec::encode(&Command { id, op: &op });
            let call = match request {
                Request::Read(partition) => Call::Read { partition, query: &[] },
                Request::Write(route) => Call::Write { route, width: 1, command },
            };
            self.session.submit(call, id).expect("it has room");
        }
        let think = if env.is_calm() { PATIENCE / 4 } else { env.scenario.think };
        env.agenda.add(env.now + think.mul_f64(env.rng.random()), Event::Submit(self.index));
        self.poll(env)
    }

    pub fn on_bytes(&mut self, link: LinkId, bytes: Option<Vec<u8>>, env: &mut Env) -> Verdict {
        let keep = |id, outcome: Result<&[u8], _>| self.done.push((id, outcome.map(Vec::from)));
        match bytes {
            Some(bytes) => self.session.on_bytes(env.now, link, &bytes, keep),
            None => self.session.on_closed(link, "connection reset"),
        }
        self.poll(env)
    }

    pub fn on_wake(&mut self, env: &mut Env) -> Verdict {
        if env.now < self.wake {
            return Ok(());
        }
        self.wake = Time::NEVER;
        self.poll(env)
    }

    fn poll(&mut self, env: &mut Env) -> Verdict {
        let keep = |id, outcome: Result<&[u8], _>| self.done.push((id, outcome.map(Vec::from)));
        let wake = self.session.poll(env.now, keep).max(Time(env.now.0 + 1));
        if wake < self.wake {
            self.wake = wake;
            env.agenda.add(wake, Event::WakeClient(self.index));
        }
        self.flush_links(env);
        for (id, outcome) in self.done.drain(..) {
            let outcome = outcome.as_deref().map_err(|&failure| failure);
            env.trace(format_args!("client {} done {id}: {outcome:?}", self.index));
            env.count(name_of(outcome), 1);
            env.oracle.history.on_done(id, outcome, env.now)?;
            if outcome.is_err() {
                self.workload.on_failed(env.oracle.history.request(id));
            }
        }
        Ok(())
    }

    fn flush_links(&mut self, env: &mut Env) {
        let mut unwanted = std::mem::take(&mut self.conns);
        for link in self.session.links() {
            let conn = unwanted.remove(&link.id()).unwrap_or_else(|| {
                let node = resolve(link.address(), env);
                env.connect(self.index, link.id(), node)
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

fn resolve(address: &str, env: &mut Env) -> NodeId {
    if address == SERVICE_NAME {
        let members = env.oracle.log.membership().nodes.keys();
        return *members.choose(&mut env.rng).expect("a cluster has members");
    }
    NodeId(address.parse().expect("an address is an ID"))
}

fn name_of(outcome: Result<&[u8], Failure>) -> &'static str {
    match outcome {
        Ok(_) => "client_answered",
        Err(Failure::Unknown) => "client_unknown",
        Err(Failure::SessionExpired) => "client_session_expired",
        Err(_) => "client_refused",
    }
}
