//! A sidecar introduces its clients to the servers that it sends their requests to, and those check the
//! [proofs](Introduction). Both tell their roles, which [confine](gridlog_protocol::confinement) the sidecar.
//!
//! Introductions travel ahead of the requests, on the same connection. A server that lacks one asks for all again.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::SystemTime;

use gridlog_protocol::access::Credentials;
use gridlog_protocol::confinement::Introduced;
use gridlog_protocol::wire::message::{Envelope, Message, ToProxy, ToReplica};
use gridlog_protocol::{ConnId, Context, NodeId, Role, codec};
use gridlog_transport::tls::{Introduction, Peer, RulesVersion, Tls, VERIFICATIONS_PER_ROUND};

/// A sidecar's side.
#[derive(Default)]
pub struct OwnClients {
    /// One for each chain of certificates, in the order in which they came.
    by_number: BTreeMap<u64, OwnClient>,
    by_chain: HashMap<Vec<u8>, u64>,
    by_conn: HashMap<ConnId, u64>,
    next_number: u64,
    /// For each server, the first number that it has not been sent.
    unsent: HashMap<NodeId, u64>,
}

struct OwnClient {
    introduction: Message,
    credentials: Credentials,
    connections: usize,
    /// It has had no connection since the last tick. Until then its last requests may still be on their way.
    is_idle: bool,
}

impl OwnClients {
    pub fn on_open(
        &mut self,
        conn: ConnId,
        introduction: &Introduction,
        credentials: &Credentials,
        introduced: &mut Introduced,
        me: NodeId,
    ) {
        let entry = self.by_chain.entry(introduction.chain());
        let number = *entry.or_insert(self.next_number);
        let client = self.by_number.entry(number).or_insert_with(|| {
            self.next_number += 1;
            introduced.add(me, credentials.clone());
            let introduction = Message::Introduction(codec::encode(introduction).into());
            OwnClient {
                introduction,
                credentials: credentials.clone(),
                connections: 0,
                is_idle: false,
            }
        });
        (client.connections, client.is_idle) = (client.connections + 1, false);
        self.by_conn.insert(conn, number);
    }

    pub fn on_close(&mut self, conn: ConnId) {
        if let Some(number) = self.by_conn.remove(&conn) {
            self.by_number.entry(number).and_modify(|client| client.connections -= 1);
        }
    }

    /// Has every client introduced to that server again, ahead of the next requests.
    pub fn start_over(&mut self, server: NodeId) {
        self.unsent.remove(&server);
    }

    /// What must go to that server before `next`.
    #[inline]
    pub fn ahead_of(&mut self, next: &Envelope, server: NodeId) -> impl Iterator<Item = Envelope> {
        let has_requests = matches!(
            next.message,
            Message::Proxy(ToProxy::Submit { .. }) | Message::Replica(ToReplica::Read { .. })
        );
        let is_due = !self.by_number.is_empty() && has_requests;
        let first = is_due.then(|| self.unsent.insert(server, self.next_number).unwrap_or(0));
        let (log, epoch, all) = (next.log, next.epoch, &self.by_number);
        let clients = first.into_iter().flat_map(|first| all.range(first..));
        clients.map(move |(_, it)| Envelope { log, epoch, message: it.introduction.clone() })
    }

    /// Forgets the clients that have left.
    pub fn tick(&mut self, cx: &mut Context) {
        let Some(introduced) = &mut cx.introduced else { return };
        self.by_number.retain(|_, client| {
            let has_left = std::mem::replace(&mut client.is_idle, client.connections == 0);
            if has_left {
                introduced.remove(cx.me, &client.credentials);
            }
            !has_left
        });
        self.by_chain.retain(|_, number| self.by_number.contains_key(number));
    }
}

/// A server's side. Invariant: a client counts only while a handshake would accept its certificate.
#[derive(Default)]
pub struct SidecarsClients {
    by_chain: HashMap<Vec<u8>, (Peer, BTreeSet<NodeId>)>,
    /// The rules under which all of them have passed since the last tick.
    checked: Option<RulesVersion>,
    /// The sidecars that have been asked for their clients since the last tick.
    asked: BTreeSet<NodeId>,
}

impl SidecarsClients {
    /// `None` if it proves nothing, or is of no use to this node.
    pub fn on_introduction(
        &mut self,
        sidecar: NodeId,
        bytes: &[u8],
        tls: &Tls,
        cx: &mut Context,
    ) -> Option<()> {
        [Role::Proxy, Role::Replica].iter().find(|&&it| cx.membership.has_role(cx.me, it))?;
        let introduction = Introduction::decode(bytes)?;
        let known = self.by_chain.get(&introduction.chain());
        if known.is_some_and(|(_, sidecars)| sidecars.contains(&sidecar)) {
            return Some(());
        }
        let mut client = introduction.client_of(&cx.membership.nodes.get(&sidecar)?.name)?;
        if known.is_none() {
            client.check(tls, SystemTime::now()).ok()?;
        }
        cx.introduced.as_mut()?.add(sidecar, client.holder().clone().into_credentials());
        let entry = self.by_chain.entry(introduction.chain());
        entry.or_insert((client, BTreeSet::new())).1.insert(sidecar);
        Some(())
    }

    pub fn tick(&mut self) {
        self.checked = None;
        self.asked.clear();
    }

    /// Drops the clients that no longer count, and asks for those that were missed.
    #[inline]
    pub fn poll(&mut self, tls: &Tls, cx: &mut Context) {
        while let Some(sidecar) = cx.introduced.as_mut().and_then(|it| it.doubted.pop_first()) {
            if self.asked.insert(sidecar) {
                cx.send(sidecar, Message::AskIntroductions);
            }
        }
        let rules = tls.rules_version();
        if self.checked != Some(rules) {
            self.check_again(rules, tls, cx);
        }
    }

    fn check_again(&mut self, rules: RulesVersion, tls: &Tls, cx: &mut Context) {
        let Some(introduced) = &mut cx.introduced else { return };
        let (now, mut verifications) = (SystemTime::now(), 0);
        self.by_chain.retain(|_, (client, sidecars)| {
            verifications += usize::from(client.needs_verifying(rules, now));
            let outcome = match verifications <= VERIFICATIONS_PER_ROUND {
                true => client.check(tls, now),
                false => client.check_name(tls),
            };
            let has_ended = |it: &NodeId| outcome.is_err() || !cx.membership.nodes.contains_key(it);
            for sidecar in sidecars.extract_if(.., has_ended) {
                introduced.remove(sidecar, &client.holder().clone().into_credentials());
            }
            !sidecars.is_empty()
        });
        self.checked = (verifications <= VERIFICATIONS_PER_ROUND).then_some(rules);
    }
}
