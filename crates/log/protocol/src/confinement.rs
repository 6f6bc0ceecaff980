//! What a sidecar may ask for: only what a client that it has introduced could ask for itself.
//!
//! A sidecar's key lies on a frontend's host. So, from format 5, proxy leaders and replicas authorize each
//! of its requests again. One that fails is left out, like a lost packet, and the rest of its batch goes on.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::access::{Credentials, Gate, Rights, Withdrawn};
use crate::wire::part::PartQuery;
use crate::wire::record::Record;
use crate::wire::value::Query;
use crate::{Context, Member, Membership, NodeId, Note, Principal, Route};

/// The clients that have proved to have called each sidecar. The driver checks the proofs.
#[derive(Debug, Default)]
pub struct Introduced {
    by_sidecar: BTreeMap<NodeId, Clients>,
    /// The sidecars of which a request has been left out. The driver asks them for their clients again.
    pub doubted: BTreeSet<NodeId>,
}

#[derive(Debug, Default)]
struct Clients {
    /// One for each certificate of that name.
    rights: BTreeMap<Principal, Vec<Rights>>,
    gateways: usize,
}

impl Introduced {
    pub fn add(&mut self, sidecar: NodeId, Credentials { principal, rights }: Credentials) {
        let clients = self.by_sidecar.entry(sidecar).or_default();
        clients.gateways += usize::from(rights == Rights::Gateway);
        clients.rights.entry(principal).or_default().push(rights);
    }

    /// Undoes one [`add`](Self::add).
    pub fn remove(&mut self, sidecar: NodeId, Credentials { principal, rights }: &Credentials) {
        let Some(clients) = self.by_sidecar.get_mut(&sidecar) else { return };
        let Some(all) = clients.rights.get_mut(principal) else { return };
        let Some(index) = all.iter().position(|it| it == rights) else { return };
        clients.gateways -= usize::from(all.swap_remove(index) == Rights::Gateway);
        if all.is_empty() {
            clients.rights.remove(principal);
        }
        if clients.rights.is_empty() {
            self.by_sidecar.remove(&sidecar);
        }
    }
}

/// Judges the requests in one message.
pub struct Confinement<'a> {
    /// `None` if the sender may ask for anything.
    clients: Option<&'a BTreeMap<Principal, Vec<Rights>>>,
    /// `None` if it is empty, or if the sender is a server, which applies its own.
    withdrawn: Option<&'a Withdrawn>,
    pub membership: &'a Membership,
    gate: Gate,
    has_denied: bool,
}

impl Confinement<'_> {
    /// Whether it may send this command for that principal.
    #[inline]
    pub fn covers(&mut self, principal: Principal, route: &Route, bytes: &[u8]) -> bool {
        let gate = self.gate;
        self.has_client(principal, |rights| rights.cover_command(route, bytes, gate))
    }

    /// Whether it may send this query for that principal.
    #[inline]
    pub fn covers_query(&mut self, principal: Principal, route: &Route, bytes: &[u8]) -> bool {
        let gate = self.gate;
        self.has_client(principal, |rights| rights.cover_query(route, bytes, gate))
    }

    /// Whether it may open, renew and close that principal's sessions.
    #[inline]
    pub fn covers_sessions_of(&mut self, principal: Principal) -> bool {
        self.has_client(principal, Rights::include_sessions)
    }

    #[inline]
    fn has_client(&mut self, principal: Principal, may: impl Fn(&Rights) -> bool) -> bool {
        // No introduction would help, so the sidecar is not asked for any.
        if self.withdrawn.is_some_and(|it| !it.allows(principal, &may)) {
            return false;
        }
        let Some(clients) = self.clients else { return true };
        let is_permitted = clients.get(&principal).into_iter().flatten().any(|it| match it {
            Rights::Node(_) => may(&it.clone().under(self.membership)),
            _ => may(it),
        });
        self.has_denied |= !is_permitted;
        is_permitted
    }

    /// Those of the encoded queries that it may send.
    pub(crate) fn screen(&mut self, queries: Bytes) -> Bytes {
        let is_free = self.clients.is_none() && self.withdrawn.is_none();
        let each = || Record::each(&queries).filter_map(Record::query);
        let mut passes = |it: &Query| {
            let query = PartQuery::decode(it.bytes).map_or(it.bytes, |part| part.query);
            self.covers_query(it.principal, &Route::One(it.partition), query)
        };
        if is_free || each().all(|query| passes(&query)) {
            return queries;
        }
        let mut kept = Vec::new();
        each().filter(passes).for_each(|query| query.append(&mut kept));
        kept.into()
    }
}

impl Context {
    /// The clients for which alone `node` may speak, unless it may speak for all. A gateway acts for anybody.
    #[inline]
    pub(crate) fn only_clients_of(
        &self,
        node: NodeId,
    ) -> Option<&BTreeMap<Principal, Vec<Rights>>> {
        static NOBODY: Clients = Clients { rights: BTreeMap::new(), gateways: 0 };
        let all = self.introduced.as_ref()?;
        if self.membership.nodes.get(&node).is_some_and(Member::is_trusted) {
            return None;
        }
        let clients = all.by_sidecar.get(&node).unwrap_or(&NOBODY);
        (clients.gateways == 0).then_some(&clients.rights)
    }

    /// Lets `judge` go through a message from `sender`.
    #[inline]
    pub(crate) fn confine<T>(
        &mut self,
        sender: NodeId,
        judge: impl FnOnce(&mut Confinement) -> T,
    ) -> T {
        let (clients, gate) = (self.only_clients_of(sender), self.gate());
        let membership = &*self.membership;
        let is_server = || membership.nodes.get(&sender).is_some_and(Member::is_trusted);
        let withdrawn = Some(&self.withdrawn).filter(|it| !it.is_empty() && !is_server());
        let mut rules = Confinement { clients, withdrawn, membership, gate, has_denied: false };
        let outcome = judge(&mut rules);
        if rules.has_denied {
            self.note(Note::MessagesDenied);
            self.introduced.iter_mut().for_each(|it| _ = it.doubted.insert(sender));
        }
        outcome
    }
}

#[cfg(test)]
mod tests;
