//! A node's client connections: each request is authorized, then handed to the role that serves it.

use std::time::Duration;

use super::Host;
use crate::access::{Credentials, Rights};
use crate::codec::{self, Malformed};
use crate::frontend::{Admin, Refusal, Request, Response, Welcome};
use crate::status::ProcessStatus;
use crate::{ConnId, Note, Tag};

impl Host {
    pub fn on_client_open(&mut self, conn: ConnId, credentials: Credentials) {
        self.clients.insert(conn, credentials);
    }

    pub fn on_client_close(&mut self, conn: ConnId) {
        self.clients.remove(&conn);
        self.batcher.iter_mut().for_each(|batcher| batcher.detach(conn));
    }

    /// The requests that come next are from a connection on which they wait this long to be read.
    pub fn on_client_backlog(&mut self, wait: Duration) {
        self.batcher.iter_mut().for_each(|batcher| batcher.on_backlog(wait, &self.cx));
    }

    /// Serves the requests in a frame from an open connection. `measure` brings the figures about
    /// the process up to date, and is called before an operator's order is carried out.
    pub fn on_client_frame(
        &mut self,
        conn: ConnId,
        frame: &[u8],
        mut measure: impl FnMut(&mut ProcessStatus),
    ) -> Result<(), Malformed> {
        let rights = self.credentials(conn).rights.clone();
        for request in codec::decode_each(frame) {
            let request = request?;
            if self.authorize(conn, &rights, &request) {
                if let Request::Admin { .. } = request {
                    measure(&mut self.cx.process);
                }
                self.serve(conn, request);
            }
        }
        Ok(())
    }

    /// Serves one request from an open connection, as a frame of its own.
    pub fn on_request(&mut self, conn: ConnId, request: Request<'_>) {
        let served = self.on_client_frame(conn, &codec::encode(&request), |_| {});
        served.expect("what was encoded can be decoded");
    }

    fn credentials(&mut self, conn: ConnId) -> &mut Credentials {
        self.clients.get_mut(&conn).expect("requests come only from open connections")
    }

    /// Whether the request is permitted. If it is not, the client is told so.
    #[inline]
    fn authorize(&mut self, conn: ConnId, rights: &Rights, request: &Request<'_>) -> bool {
        let is_permitted = rights.permit(request, self.gate);
        if !is_permitted {
            self.cx.note(Note::RequestsDenied);
            self.refuse(conn, request, Refusal::Denied);
        }
        is_permitted
    }

    #[inline]
    fn serve(&mut self, conn: ConnId, request: Request<'_>) {
        match (request, &mut self.batcher) {
            (Request::Hello { tag }, _) => self.welcome(conn, tag),
            (Request::Admin { tag, order }, _) => self.on_admin(conn, tag, order),
            (Request::Membership { tag }, _) => {
                let membership = self.cx.membership.clone();
                self.cx.answer(conn, &Response::Membership { tag, membership });
            }
            (Request::ActFor { principal }, _) => self.credentials(conn).principal = principal,
            (Request::Attach { unbatcher, conn: there }, Some(batcher)) => {
                batcher.attach(conn, self.clients[&conn].principal, unbatcher, there);
            }
            (request, Some(batcher)) => batcher.on_request(conn, request, &mut self.cx),
            (request, None) => self.refuse(conn, &request, Refusal::Unavailable),
        }
    }

    fn refuse(&mut self, conn: ConnId, request: &Request<'_>, why: Refusal) {
        if let Some(tag) = request.tag() {
            self.cx.answer(conn, &Response::Refused { tag, why });
        }
    }

    pub(super) fn welcome(&mut self, conn: ConnId, tag: Tag) {
        let (cut_off, cx) = (self.is_cut_off(), &mut self.cx);
        self.unbatcher.iter_mut().for_each(|unbatcher| unbatcher.on_hello(cx));
        let leader = self.leader.as_ref().and_then(|leader| leader.leader(cx));
        let welcome = Welcome {
            node: cx.me,
            conn,
            epoch: cx.membership.epoch,
            redirect: leader.filter(|&leader| cx.membership.plain && leader != cx.me),
            leave: cut_off || self.draining_since.is_some(),
        };
        cx.answer(conn, &Response::Welcome { tag, welcome });
    }

    fn on_admin(&mut self, conn: ConnId, tag: Tag, order: Admin) {
        let outcome = match (order, &mut self.leader, &mut self.acceptor) {
            (Admin::Status, ..) => {
                let status = Box::new(self.status());
                return self.cx.answer(conn, &Response::Status { tag, status });
            }
            (Admin::Lend(question), ..) => match &mut self.replica {
                Some(replica) => return replica.lend((conn, tag), question, &mut self.cx),
                None => Err("this node is not a replica".into()),
            },
            (Admin::Reconfigure(next), Some(leader), _) => {
                return leader.reconfigure(next, (conn, tag), &mut self.cx);
            }
            (Admin::Reconfigure(_), None, _) => Err("this node is not a leader".into()),
            (Admin::Vouch, _, Some(acceptor)) => acceptor.vouch(),
            (Admin::Vouch, _, None) => Err("this node is not an acceptor".into()),
        };
        self.cx.answer(conn, &Response::Done { tag, outcome });
    }
}
