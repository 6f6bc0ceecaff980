//! Everything that a client decides, with no sockets, clock or threads.
//!
//! A driver repeats these steps:
//!
//! 1. Pass on what has happened: [`Session::submit`], [`Session::on_bytes`], [`Session::on_closed`].
//! 2. Call [`Session::poll`], and again by the time that it returns.
//! 3. Make its connections match [`Session::links`], and send each link's output.

mod alarm;
mod backoff;
mod call;
mod directory;
mod link;
mod numbering;
mod pair;
mod requests;
mod scout;
mod steering;
mod window;

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::frontend::Response;
use gridlog_protocol::{ClientId, NodeId, Time, codec};

use self::alarm::Alarm;
pub use self::call::{Call, Failure, Full, Identity, Options, Token};
pub use self::directory::Directory;
pub use self::link::{Link, LinkId};
use self::requests::Requests;
use self::steering::Steering;

/// Is given the outcome of each request, exactly once.
pub trait OnDone: FnMut(Token, Result<&[u8], Failure>) {}

impl<F: FnMut(Token, Result<&[u8], Failure>)> OnDone for F {}

/// One client of the log: a window of requests, and the connections that carry them.
pub struct Session {
    requests: Requests,
    steering: Steering,
}

impl Session {
    /// All its randomness comes from `seed`.
    pub fn new(directory: Arc<Directory>, options: Options, seed: u64) -> Session {
        Session {
            requests: Requests::new(options, directory.settings.clone(), !seed),
            steering: Steering::new(directory, seed),
        }
    }

    /// Takes a request. Its timeout runs from the next poll.
    #[inline]
    pub fn submit(&mut self, call: Call<'_>, token: Token) -> Result<(), Full> {
        self.requests.submit(call, self.requests.options.timeout, token)
    }

    pub fn submit_within(
        &mut self,
        call: Call<'_>,
        timeout: Duration,
        token: Token,
    ) -> Result<(), Full> {
        self.requests.submit(call, timeout, token)
    }

    /// Opens the replicated session now, rather than with the first write.
    pub fn prepare_to_write(&mut self) {
        self.requests.open_own_session();
    }

    pub fn has_room(&self) -> bool {
        self.requests.has_room()
    }

    pub fn in_flight(&self) -> usize {
        self.requests.in_flight()
    }

    /// The replicated session under which it writes, once that is open.
    pub fn client(&self) -> Option<ClientId> {
        self.requests.client()
    }

    /// The batcher and the unbatcher that it is attached to.
    pub fn attachment(&self) -> Option<(NodeId, NodeId)> {
        self.steering.active().map(|pair| (pair.choice.batcher, pair.choice.unbatcher))
    }

    /// The connections that it wants now.
    pub fn links(&mut self) -> impl Iterator<Item = &mut Link> {
        self.steering.links().filter(|link| !link.is_broken)
    }

    /// Whether sending output has made room for more, which another poll would add.
    pub fn has_more_to_send(&mut self) -> bool {
        self.requests.has_queued() && self.steering.batcher().is_some_and(|link| link.has_room())
    }

    pub fn on_bytes(
        &mut self,
        now: Time,
        id: LinkId,
        bytes: &[u8],
        mut on_done: impl FnMut(Token, Result<&[u8], Failure>),
    ) {
        let Some(link) = self.steering.link(id).filter(|link| !link.is_broken) else { return };
        link.heard = now;
        let mut reader = std::mem::take(&mut link.reader);
        let fed = reader.feed(bytes, |frame| {
            for response in codec::decode_each(frame) {
                self.on_response(now, id, response?, &mut on_done);
            }
            Ok(())
        });
        match (fed, self.steering.link(id)) {
            (Ok(()), Some(link)) => link.reader = reader,
            (Ok(()), None) => {}
            (Err(error), _) => self.on_closed(id, error),
        }
    }

    /// The connection has ended, or could not be made.
    pub fn on_closed(&mut self, id: LinkId, why: impl Display) {
        if let Some(link) = self.steering.link(id).filter(|link| !link.is_broken) {
            link.is_broken = true;
            let trouble = format!("{}: {why}", link.address());
            self.steering.scout.directory.set_trouble(Some(trouble));
        }
    }

    /// Acts on all that has happened, and returns when to poll next if nothing else does.
    pub fn poll(
        &mut self,
        now: Time,
        mut on_done: impl FnMut(Token, Result<&[u8], Failure>),
    ) -> Time {
        let mut alarm = Alarm::at(now);
        self.requests.admit(now, &mut on_done);
        if now >= self.requests.next_sweep() {
            let oldest_attempt = self.requests.sweep(now, &mut on_done);
            self.steering.release_retired(oldest_attempt);
        }
        let demand = self.requests.demand();
        if self.steering.poll(demand, &mut alarm).is_some_and(|motive| !motive.is_orderly()) {
            self.requests.resend_all();
        }
        if !demand.is_busy {
            self.steering.release_retired(Time::NEVER);
        }
        if let Some(batcher) = self.steering.batcher() {
            self.requests.send(batcher, &mut alarm);
        }
        alarm.wake.min(self.requests.next_sweep())
    }

    #[inline]
    fn on_response(
        &mut self,
        now: Time,
        id: LinkId,
        response: Response<'_>,
        on_done: &mut impl OnDone,
    ) {
        match response {
            Response::Result { tag, result } => self.requests.on_result(tag, result, now, on_done),
            Response::Refused { tag, why } => self.requests.on_refusal(tag, why, now, on_done),
            Response::SessionOpened { tag, client } => {
                self.requests.on_session_opened(tag, client, now, on_done);
            }
            Response::Welcome { tag, welcome } => self.steering.on_welcome(id, tag, welcome, now),
            Response::Membership { membership, .. } => {
                self.steering.scout.on_membership(id, membership)
            }
            Response::Status { .. } | Response::Done { .. } => {}
        }
    }
}
