//! A sidecar introduces its clients to the servers that it sends their requests to, and those check the
//! [proofs](Introduction). Both tell their roles, which [confine](gridlog_protocol::confinement) the sidecar.
//!
//! Introductions travel ahead of the requests, on the same connection. A server that lacks one asks for all again.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::SystemTime;

use gridlog_protocol::access::Credentials;
use gridlog_protocol::wire::message::{Envelope, Message, ToProxy, ToReplica};
use gridlog_protocol::{ConnId, Context, NodeId, Role, codec};
use gridlog_transport::tls::{
    Holder, Introduction, Peer, RulesVersion, Term, Tls, VERIFICATIONS_PER_ROUND,
};

/// A sidecar's side.
#[derive(Default)]
pub struct OwnClients {
    /// The newest proof for each chain of certificates, in the order in which they came.
    by_number: BTreeMap<u64, Message>,
    by_chain: HashMap<Arc<[u8]>, OwnClient>,
    by_conn: HashMap<ConnId, Arc<[u8]>>,
    next_number: u64,
    /// For each server, the first number that it has not been sent.
    unsent: HashMap<NodeId, u64>,
}

struct OwnClient {
    /// The number and the term of its proof, while that counts.
    proof: Option<(u64, Term)>,
    credentials: Credentials,
    connections: usize,
    /// It has had no connection since the last tick. Until then its last requests may still be on their way.
    is_idle: bool,
}

impl OwnClients {
    pub fn on_open(
        &mut self,
        conn: ConnId,
        proof: &Introduction,
        holder: &Holder,
        cx: &mut Context,
    ) {
        let Some(introduced) = &mut cx.introduced else { return };
        let entry = self.by_chain.entry(proof.chain().into());
        self.by_conn.insert(conn, entry.key().clone());
        let client = entry.or_insert_with(|| OwnClient {
            proof: None,
            credentials: holder.clone().into_credentials(),
            connections: 0,
            is_idle: false,
        });
        (client.connections, client.is_idle) = (client.connections + 1, false);

        let is_news = |term: &Term| {
            term.can_begin(cx.membership.format, SystemTime::now())
                && client.proof.is_none_or(|(_, known)| term.is_well_after(known))
        };
        let Some(term) = proof.term_for(holder).filter(is_news) else { return };
        match client.proof.replace((self.next_number, term)) {
            Some((older, _)) => _ = self.by_number.remove(&older),
            None => introduced.add(cx.me, client.credentials.clone()),
        }
        self.by_number.insert(self.next_number, Message::Introduction(codec::encode(proof).into()));
        self.next_number += 1;
    }

    pub fn on_close(&mut self, conn: ConnId) {
        if let Some(chain) = self.by_conn.remove(&conn) {
            self.by_chain.entry(chain).and_modify(|client| client.connections -= 1);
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
        clients.map(move |(_, it)| Envelope { log, epoch, message: it.clone() })
    }

    /// Forgets the clients that have left, and the proofs that have lapsed.
    pub fn tick(&mut self, cx: &mut Context) {
        let Some(introduced) = &mut cx.introduced else { return };
        let (format, now) = (cx.membership.format, SystemTime::now());
        self.by_chain.retain(|_, client| {
            let was_idle = std::mem::replace(&mut client.is_idle, client.connections == 0);
            let ended = client.proof.take_if(|(_, term)| was_idle || term.has_ended(format, now));
            if let Some((number, _)) = ended {
                self.by_number.remove(&number);
                introduced.remove(cx.me, &client.credentials);
            }
            !was_idle
        });
    }
}

/// A server's side. Invariant: a client counts only while a handshake would accept its certificate,
/// and only for the term of its proof.
#[derive(Default)]
pub struct SidecarsClients {
    by_chain: HashMap<Vec<u8>, (Peer, BTreeMap<NodeId, Term>)>,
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
        let is_known = |(client, terms): &(Peer, BTreeMap<_, Term>)| {
            terms.get(&sidecar).copied() >= introduction.term_for(client.holder())
        };
        if known.is_some_and(is_known) {
            return Some(());
        }
        let mut client = introduction.client_of(&cx.membership.nodes.get(&sidecar)?.name)?;
        let (format, now) = (cx.membership.format, SystemTime::now());
        let term = introduction.term_for(client.holder()).filter(|it| it.can_begin(format, now))?;
        if known.is_none() {
            client.check(tls, now).ok()?;
        }
        let introduced = cx.introduced.as_mut()?;
        let entry = self.by_chain.entry(introduction.chain());
        let (client, terms) = entry.or_insert((client, BTreeMap::new()));
        if terms.insert(sidecar, term).is_none() {
            introduced.add(sidecar, client.holder().clone().into_credentials());
        }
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
            let has_ended = |sidecar: &NodeId, term: &mut Term| {
                outcome.is_err()
                    || !cx.membership.nodes.contains_key(sidecar)
                    || term.has_ended(cx.membership.format, now)
            };
            for (sidecar, _) in sidecars.extract_if(.., has_ended) {
                introduced.remove(sidecar, &client.holder().clone().into_credentials());
            }
            !sidecars.is_empty()
        });
        self.checked = (verifications <= VERIFICATIONS_PER_ROUND).then_some(rules);
    }
}
