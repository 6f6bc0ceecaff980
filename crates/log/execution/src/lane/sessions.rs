//! Opening, confirming and closing sessions. Every lane updates its own table, and the first lane answers.

use gridlog_protocol::wire::frontend::{PROVISIONAL_TTL_MS, Refusal, Response};
use gridlog_protocol::wire::value::ReplyTo;
use gridlog_protocol::{ClientId, NodeId, Position, Principal, Seq, StateMachine};

use super::Lane;
use crate::output::Sink;
use crate::session::Term;

/// Who asked for a change to the table, and which replica answers.
pub(super) struct Requester {
    pub principal: Principal,
    pub responder: NodeId,
    pub reply_to: ReplyTo,
}

/// How long a new session lasts if it is never renewed.
pub(super) enum FirstTerm {
    Full,
    Provisional,
}

impl<S: StateMachine> Lane<S> {
    pub(super) fn open_session(
        &mut self,
        position: Position,
        first_term: FirstTerm,
        requester: Requester,
        sink: &mut Sink<'_>,
    ) {
        let client = self.global.session_id(position);
        let (tag, ttl_ms) = (requester.reply_to.tag, self.global.settings().session_ttl_ms);
        let first_term_ms = match first_term {
            FirstTerm::Full => ttl_ms,
            FirstTerm::Provisional => ttl_ms.min(PROVISIONAL_TTL_MS),
        };
        let term = Term { until_ms: self.global.log_ms() + first_term_ms, ttl_ms };
        let response = match self.global.open_session(client, requester.principal, term) {
            Ok(()) => Response::SessionOpened { tag, client, ttl_ms },
            Err(why) => Response::Refused { tag, why },
        };
        self.respond_once(&requester, &response, sink);
    }

    pub(super) fn confirm_session(
        &mut self,
        client: ClientId,
        requester: Requester,
        sink: &mut Sink<'_>,
    ) {
        let tag = requester.reply_to.tag;
        let response = match self.global.renew_session(client, requester.principal, Seq(0)) {
            true => Response::Result { tag, result: &[] },
            false => Response::Refused { tag, why: Refusal::SessionExpired },
        };
        self.respond_once(&requester, &response, sink);
    }

    pub(super) fn close_session(
        &mut self,
        client: ClientId,
        requester: Requester,
        sink: &mut Sink<'_>,
    ) {
        let tag = requester.reply_to.tag;
        let response = match self.global.sessions.close(client, requester.principal) {
            Ok(()) => Response::Result { tag, result: &[] },
            Err(why) => Response::Refused { tag, why },
        };
        self.respond_once(&requester, &response, sink);
    }

    /// Sends the response from the first lane only, since every lane applies the same record.
    fn respond_once(&self, to: &Requester, response: &Response<'_>, sink: &mut Sink<'_>) {
        if self.config.index == 0 && sink.speaks_for(to.responder) {
            sink.out.respond(to.reply_to, response);
        }
    }
}
