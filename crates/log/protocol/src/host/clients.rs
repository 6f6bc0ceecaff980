//! A node's client connections: each request is authorized, handed to the role that serves it, and
//! priced, so that the driver can share this node's time between tenants.

use std::time::Duration;

use gridlog_machine::cache::fetch;

use super::{Host, ReplicaRole};
use crate::acceptor::Word;
use crate::access::{Credentials, Rights};
use crate::batcher::Sender;
use crate::codec::{self, Malformed};
use crate::wire::frontend::{Admin, Refusal, Request, Response, Welcome};
use crate::wire::message::Message;
use crate::{ConnId, Context, Cost, Effect, NodeId, Note, Principal, Route, Tag, price};

/// What came of handing over some of a connection's requests.
#[derive(Debug)]
pub struct Served {
    /// What they have cost this node.
    pub cost: Cost,
    /// Whom the connection acts for from now on.
    pub tenant: Principal,
    /// After an error the connection must be closed.
    pub outcome: Result<(), Malformed>,
}

impl<R: ReplicaRole> Host<R> {
    pub fn on_client_open(&mut self, conn: ConnId, credentials: Credentials) {
        self.clients.insert(conn, credentials);
    }

    pub fn on_client_close(&mut self, conn: ConnId) {
        self.clients.remove(&conn);
        self.welcomed.remove(&conn);
        self.batcher.iter_mut().for_each(|batcher| batcher.detach(conn));
    }

    /// Asks for the memory that this connection's next request will need.
    #[inline]
    pub fn expect_requests(&self, conn: ConnId) {
        self.clients.get(&conn).inspect(|&credentials| fetch(credentials));
        self.batcher.iter().for_each(|batcher| batcher.expect_requests(conn));
    }

    /// Serves requests from the front of `requests`, which are a frame from an open connection or
    /// the rest of one, until they have cost `budget`. `measure` brings the figures about the
    /// process up to date, and is called before an operator's order is carried out.
    pub fn on_client_requests(
        &mut self,
        conn: ConnId,
        requests: &mut &[u8],
        budget: Cost,
        mut measure: impl FnMut(&mut Context),
    ) -> Served {
        let Credentials { principal, rights } = self.credentials(conn).clone();
        let rights = rights.under(&self.cx.membership);
        let mut sender = Sender { conn, principal, refusals: Vec::new() };
        let is_stranger = self.cannot_speak_for(principal);
        let (mut cost, mut outcome) = (Cost::ZERO, Ok(()));
        while !requests.is_empty() && cost < budget && outcome.is_ok() {
            let (answered_before, unread) = (self.cx.answered_bytes, *requests);
            cost += price::REQUEST;
            self.cx.beat.count_request();
            outcome = self.take_request(conn, &rights, requests).map(|request| {
                let Some(request) = request else { return };
                cost += price::NAMED_PARTITION * listed_partitions(&request);
                if !self.authorize(&sender, &rights, &request) {
                    return;
                }
                if is_stranger
                    && !request.needs_no_rights()
                    && !matches!(request, Request::Admin { .. })
                {
                    self.refuse(conn, &request, Refusal::Unavailable);
                    return self.welcome(conn, Tag::UNASKED, None);
                }
                if let Request::Write { client, seq, ref route, command, .. } = request {
                    self.cx.audit_write((sender.principal, &rights), (client, seq), route, command);
                }
                if let Request::Admin { .. } = request {
                    cost += price::ORDER;
                    measure(&mut self.cx);
                }
                self.serve(&mut sender, request, &unread[..unread.len() - requests.len()]);
            });
            cost += price::RECORD_BYTE * (self.cx.answered_bytes - answered_before);
        }
        if !sender.refusals.is_empty() {
            self.cx.effects.push(Effect::Answer(conn, sender.refusals.into()));
        }

        Served { cost, tenant: sender.principal, outcome }
    }

    /// Serves one request from an open connection, as a frame of its own, and charges nobody.
    pub fn on_request(&mut self, conn: ConnId, request: Request<'_>) {
        let served =
            self.on_client_requests(conn, &mut &codec::encode(&request)[..], Cost::MAX, |_| {});
        served.outcome.expect("what was encoded can be decoded");
    }

    /// Who is charged for an open connection's requests.
    pub fn tenant_of(&self, conn: ConnId) -> Principal {
        self.clients[&conn].principal
    }

    /// Whether this is a sidecar that has no proof of that client's call, so that servers would drop its requests.
    #[inline]
    fn cannot_speak_for(&self, principal: Principal) -> bool {
        !self.cx.is_trusted()
            && self.cx.only_clients_of(self.cx.me).is_some_and(|it| !it.contains_key(&principal))
    }

    fn credentials(&mut self, conn: ConnId) -> &mut Credentials {
        self.clients.get_mut(&conn).expect("requests come only from open connections")
    }

    /// Takes the next request off `requests`. `None` if it is an order that has been denied.
    #[inline]
    fn take_request<'a>(
        &mut self,
        conn: ConnId,
        rights: &Rights,
        requests: &mut &'a [u8],
    ) -> Result<Option<Request<'a>>, Malformed> {
        if let Some(request) = Request::take_usual(requests) {
            return Ok(Some(request));
        }
        // An order may hold a membership, which decodes to many times its size. So one that will
        // be denied is not decoded, and since its end is then unknown, the frame ends with it.
        if !rights.include_orders()
            && let Some(tag) = Request::tag_of_order(requests)
        {
            *requests = &[];
            self.cx.requests.count_refusal(self.tenant_of(conn), "order", Refusal::Denied);
            self.cx.note(Note::RequestsDenied);
            self.cx.answer(conn, &Response::Refused { tag, why: Refusal::Denied });
            return Ok(None);
        }
        codec::take(requests).map(Some)
    }

    /// Whether the request is permitted. If it is not, the client is told so.
    #[inline]
    fn authorize(&mut self, sender: &Sender, rights: &Rights, request: &Request<'_>) -> bool {
        let permits = |rights: &Rights| rights.permit(request, self.cx.gate());
        let is_permitted = self.cx.withdrawn.allows(sender.principal, permits) && permits(rights);
        if !is_permitted {
            self.cx.note(Note::RequestsDenied);
            self.refuse(sender.conn, request, Refusal::Denied);
        }
        is_permitted
    }

    #[inline]
    fn serve(&mut self, sender: &mut Sender, request: Request<'_>, encoded: &[u8]) {
        let conn = sender.conn;
        match (request, &mut self.batcher) {
            (Request::Hello { tag, unbatcher }, _) => self.welcome(conn, tag, unbatcher),
            (Request::Admin { tag, order }, _) => self.on_admin(conn, tag, order),
            (Request::Membership { tag }, _) => {
                let membership = self.cx.membership.clone();
                self.cx.answer(conn, &Response::Membership { tag, membership });
            }
            (Request::ActFor { principal }, _) => {
                self.credentials(conn).principal = principal;
                sender.principal = principal;
            }
            (Request::Attach { unbatcher, conn: there }, Some(batcher)) => {
                batcher.attach(conn, sender.principal, unbatcher, there, &self.cx);
            }
            (request, Some(batcher)) => batcher.on_request(sender, &request, encoded, &mut self.cx),
            (request, None) => self.refuse(conn, &request, Refusal::Unavailable),
        }
    }

    fn refuse(&mut self, conn: ConnId, request: &Request<'_>, why: Refusal) {
        if let Some(tag) = request.tag() {
            self.cx.requests.count_refusal(self.tenant_of(conn), request.kind(), why);
            self.cx.answer(conn, &Response::Refused { tag, why });
        }
    }

    pub(super) fn welcome(&mut self, conn: ConnId, tag: Tag, unbatcher: Option<NodeId>) {
        let cannot_serve = self.is_cut_off() || self.cannot_speak_for(self.tenant_of(conn));
        let cx = &mut self.cx;
        // A batcher's reports to its homes show as much as the unbatcher's pings, and need no more links.
        if !self.batcher.as_ref().is_some_and(|batcher| batcher.has_homes()) {
            self.unbatcher.iter_mut().for_each(|unbatcher| unbatcher.on_hello(cx));
        }
        let leader = self.leader.as_ref().and_then(|leader| leader.leader(cx));
        let distance = |by| self.batcher.as_ref().map(|it| it.distance(by, cx)).unwrap_or_default();
        let welcome = Welcome {
            node: cx.me,
            conn,
            epoch: cx.membership.epoch,
            redirect: leader.filter(|&leader| cx.membership.plain && leader != cx.me),
            leave: cannot_serve || self.draining_since.is_some(),
            distance: distance(None),
            distance_with_unbatcher: distance(unbatcher),
            log_delay: self.batcher.as_ref().map(|it| it.log_delay(cx)).unwrap_or_default(),
            log: cx.log,
            read_wait: if tag == Tag::UNASKED { Duration::ZERO } else { self.read_wait },
        };
        cx.answer(conn, &Response::Welcome { tag, welcome });
        self.welcomed.insert(conn, unbatcher);
    }

    /// Tells each client that has had a welcome of the node's new log, ahead of any result from it.
    pub(super) fn announce_log(&mut self) {
        for (conn, unbatcher) in self.welcomed.clone() {
            self.welcome(conn, Tag::UNASKED, unbatcher);
        }
    }

    fn on_admin(&mut self, conn: ConnId, tag: Tag, order: Admin) {
        self.cx.audit_order((conn, tag), self.tenant_of(conn), &order);
        let outcome = match (order, &mut self.leader, &mut self.acceptor) {
            (Admin::Status, ..) => {
                let mut status = Box::new(self.status());
                if self.credentials(conn).rights != Rights::Admin {
                    status.planner.iter_mut().for_each(|planner| planner.hide_paths());
                }
                return self.cx.answer(conn, &Response::Status { tag, status });
            }
            (Admin::AskReplica(question), ..) => match &mut self.replica {
                Some(replica) => {
                    return replica.call(&mut self.cx, |it, cx| {
                        it.on_operator_question((conn, tag), question, cx)
                    });
                }
                None => Err("this node is not a replica".into()),
            },
            (Admin::Audit, ..) => match &mut self.replica {
                Some(replica) => {
                    return replica.call(&mut self.cx, |it, cx| it.on_audit_order((conn, tag), cx));
                }
                None => Err("this node is not a replica".into()),
            },
            (Admin::Samples(partition), ..) => match &self.replica {
                Some(replica) => {
                    let samples = replica.role.samples_of(partition);
                    return self.cx.answer(conn, &Response::Samples { tag, samples });
                }
                None => Err("this node is not a replica".into()),
            },
            (Admin::BackupPlaces(offered), ..) => {
                self.offered_places.extend(offered);
                let places = self.saved_places.clone();
                return self.cx.answer(conn, &Response::BackupPlaces { tag, places });
            }
            (Admin::AuditTrail, ..) => {
                let records = self.cx.audit_trail.recent.clone().into();
                return self.cx.answer(conn, &Response::AuditTrail { tag, records });
            }
            (Admin::BackupFinished(_), ..) => Ok(()),
            (Admin::HasAddress(addresses), ..) => match addresses.into_iter().any(self.has_address)
            {
                true => Ok(()),
                false => Err("this machine has none of those addresses".into()),
            },
            (Admin::Greet(mut peers), ..) => {
                peers.retain(|peer| self.cx.membership.nodes.contains_key(peer));
                peers.into_iter().for_each(|peer| self.cx.send(peer, Message::Hello));
                Ok(())
            }
            (Admin::Reconfigure(next), Some(leader), _) => {
                return leader.reconfigure(next, (conn, tag), &mut self.cx);
            }
            (Admin::Reconfigure(_), None, _) => Err("this node is not a leader".into()),
            (Admin::Vouch, _, Some(acceptor)) => acceptor.vouch(Word::Plain, &self.cx),
            (Admin::VouchForOnlyCopy, _, Some(acceptor)) => {
                acceptor.vouch(Word::OnlyCopy, &self.cx)
            }
            (Admin::VouchNeverReplaced, _, Some(acceptor)) => {
                acceptor.vouch(Word::NeverReplaced, &self.cx)
            }
            (Admin::Vouch | Admin::VouchForOnlyCopy | Admin::VouchNeverReplaced, _, None) => {
                Err("this node is not an acceptor".into())
            }
        };
        self.cx.answer(conn, &Response::Done { tag, outcome });
    }
}

#[inline]
fn listed_partitions(request: &Request<'_>) -> usize {
    match request {
        Request::ReadMany { partitions, .. }
        | Request::Write { route: Route::Many(partitions), .. } => partitions.len(),
        _ => 0,
    }
}
