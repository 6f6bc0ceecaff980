//! Everything that a client decides, with no sockets, clock or threads.
//!
//! A driver repeats these steps:
//!
//! 1. Pass on what has happened: [`Session::submit`], [`Session::on_bytes`], [`Session::on_closed`].
//! 2. Call [`Session::poll`], and again by the time that it returns.
//! 3. Make its connections match [`Session::links`], and send each link's output.

mod alarm;
mod anchor;
mod backoff;
mod call;
mod chooser;
mod dials;
mod directory;
mod link;
mod long_answers;
mod numbering;
mod outages;
mod pair;
mod parts;
mod requests;
mod scout;
mod send_window;
mod shelf;
mod spacing;
mod standby;
mod steering;
mod vacancies;
mod window;

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use gridlog_machine::cache::fetch_span;
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::{ClientId, LogId, NodeId, Principal, Tag, Time, codec};
use gridlog_transport::handshake::{Rejection, WireError};

use self::alarm::Alarm;
pub use self::call::{
    Call, Diverted, Failure, Full, Identity, OpenedSession, Options, ShouldDivert, Token,
};
pub use self::directory::{Directory, FindSidecar};
use self::link::NO_TAG;
pub use self::link::{Link, LinkId};
use self::parts::Part;
pub use self::parts::{decode_parts, encode_parts};
use self::requests::Requests;
use self::steering::{Motive, Steering};

/// How much memory is prefetched for a request that has yet to come.
const USUAL_REQUEST_BYTES: usize = 192;

/// Is given the outcome of each request, exactly once.
pub trait OnDone: FnMut(Token, Result<&[u8], Failure>) {}

impl<F: FnMut(Token, Result<&[u8], Failure>)> OnDone for F {}

/// A service's own code between its callers and a [`Session`], such as a router that follows redirects.
pub trait Layer {
    fn has_room(&self, session: &Session) -> bool;
    fn has_work(&self, session: &Session) -> bool;
    /// Returns when it should next be called.
    fn poll(&mut self, session: &mut Session, now: Time, on_done: &mut impl OnDone) -> Time;
}

/// No layer: callers use the session itself.
impl Layer for () {
    fn has_room(&self, session: &Session) -> bool {
        session.has_room()
    }

    fn has_work(&self, _: &Session) -> bool {
        false
    }

    fn poll(&mut self, _: &mut Session, _: Time, _: &mut impl OnDone) -> Time {
        Time::NEVER
    }
}

/// One client of the log: a window of requests, and the connections that carry them.
pub struct Session {
    requests: Requests,
    steering: Steering,
    /// The log of its latest result, which the directory has admitted.
    log: Option<LogId>,
}

impl Session {
    /// All its randomness comes from `seed`.
    pub fn new(directory: Arc<Directory>, options: Options, seed: u64) -> Session {
        Session {
            steering: Steering::new(directory.clone(), options.home, seed),
            requests: Requests::new(options, directory.settings.clone(), !seed),
            log: None,
        }
    }

    /// See [`Cluster::acting_for`](crate::Cluster::acting_for).
    pub fn acting_for(mut self, principal: Option<Principal>) -> Session {
        self.steering.dialler.acting_for = principal;
        self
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

    /// Takes a request for which its caller may know another route. If its shard or the log is down and it
    /// certainly had no effect, it fails at once with [`Failure::Unavailable`]. A session that
    /// diverts any outcomes diverts that one.
    #[inline]
    pub fn submit_tentatively(
        &mut self,
        call: Call<'_>,
        timeout: Duration,
        token: Token,
    ) -> Result<(), Full> {
        self.requests.submit(call, timeout, token).map(|()| self.requests.make_tentative())
    }

    /// Marks the request that has just been taken. See [`Client::impatient`](crate::Client::impatient).
    pub fn make_last_impatient(&mut self) {
        self.requests.make_impatient();
    }

    /// Sends the chosen writes no more. They end at the next poll, as if their time had run out.
    pub fn cancel_writes(&mut self, is_cancelled: impl Fn(Token) -> bool) {
        self.requests.cancel_writes(is_cancelled);
    }

    /// Opens the replicated session now, rather than with the first write.
    pub fn prepare_to_write(&mut self) {
        self.requests.open_own_session();
    }

    /// Forgets every unfinished request, which then has no outcome, and submits a
    /// [`Call::CloseOwnSession`].
    pub(crate) fn abandon_all_and_close(&mut self, timeout: Duration) {
        self.requests.abandon_all();
        self.requests.close_own_session(timeout, Token::default());
    }

    /// From now on, the reads and writes whose outcomes `should_divert` chooses are kept for
    /// [`take_diverted`](Self::take_diverted), and not passed to `on_done`. So a layer that resends
    /// a few requests need not keep a copy of every one.
    pub fn divert(&mut self, should_divert: ShouldDivert) {
        self.requests.should_divert = Some(should_divert);
    }

    pub fn has_diverted(&self) -> bool {
        !self.requests.diverted.is_empty()
    }

    pub fn take_diverted(&mut self) -> Option<Diverted> {
        self.requests.diverted.pop_front()
    }

    /// The log's format, as far as this process has heard.
    pub fn format(&self) -> Option<gridlog_protocol::LogFormat> {
        Some(self.steering.scout.directory.membership()?.format)
    }

    pub fn options(&self) -> &Options {
        &self.requests.options
    }

    pub fn has_room(&self) -> bool {
        self.requests.has_room()
    }

    /// How many requests may be unfinished now. See [`Options::window`].
    pub fn limit(&self) -> usize {
        self.requests.limit()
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

    /// Asks for the memory that a request or an answer will need. A session that is used a hundred
    /// times a second has left the cache each time, and this lets its misses overlap.
    #[inline]
    pub fn prefetch(&self) {
        fetch_span(self, size_of::<Session>());
        self.steering.active().inspect(|pair| pair.batcher.prefetch_output());
        self.requests.prefetch_buffers();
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
        let (frame_began, mut has_frame_ended) = (link.frame_began, false);
        let mut reader = std::mem::take(&mut link.reader);
        let (mut log, mut is_of_other_log) = (link.welcome.and_then(|welcome| welcome.log), false);
        let (in_flight, mut is_outdated) = (self.requests.in_flight(), false);
        // Only a new link needs it, and all the sessions of a process share its reference count.
        let directory = reader.listener().is_none().then(|| self.steering.scout.directory.clone());
        let check = |listener| directory.map_or(Ok(()), |it| it.check_listener(listener));
        let mut membership = None;
        let mut fed = reader.feed_checked(bytes, check, |mut frame| {
            has_frame_ended = true;
            self.requests.prefetch(frame);
            while !frame.is_empty() {
                // All else, and the first result from a log, takes the general way below.
                if log == self.log
                    && !(is_of_other_log || is_outdated)
                    && let Some((tag, result)) = Response::take_result(&mut frame)
                {
                    self.on_result(now, tag, result, &mut on_done);
                    continue;
                }
                let response = codec::take(&mut frame)?;
                is_of_other_log = is_of_other_log || !self.is_of_own_log(&response, &mut log);
                if let Response::Welcome { welcome, .. } = &response {
                    is_outdated |= self.steering.scout.is_outdated(welcome);
                }
                match response {
                    _ if is_of_other_log || is_outdated => {}
                    Response::Membership { membership: it, .. } => _ = membership.get_or_insert(it),
                    _ => self.on_response(now, id, response, &mut on_done),
                }
            }
            Ok(())
        });
        if let Some(membership) = membership {
            // The format may have risen since the handshake.
            match reader.draft().map_or(Ok(()), |draft| draft.check(membership.format)) {
                Ok(()) => self.steering.scout.on_membership(id, membership),
                Err(other) => fed = Err(other.into()),
            }
        }
        if let Some(began) = frame_began {
            let patience = self.requests.settings.patience;
            self.requests.long_answers.on_piece(began, !reader.is_within_frame(), patience, now);
        }
        if self.requests.in_flight() < in_flight {
            self.steering.on_outcomes(id, now);
        }
        if is_of_other_log {
            self.steering.scout.directory.note_other_cluster();
            return self.on_closed(id, "its log has begun again, without this client's data");
        }
        if is_outdated {
            return self
                .on_closed(id, "its membership is older than one that this client has seen");
        }
        if let Err(WireError::Rejected(Rejection::OtherCluster(_))) = fed {
            self.steering.scout.directory.note_other_cluster();
        }
        if let Err(WireError::Rejected(Rejection::Removed)) = fed {
            self.requests.deny_waiting(now);
        }
        match (fed, self.steering.link(id)) {
            (Ok(()), Some(link)) => {
                let began = frame_began.filter(|_| !has_frame_ended).unwrap_or(now);
                (link.frame_began, link.reader) =
                    (reader.is_within_frame().then_some(began), reader);
            }
            (Ok(()), None) => {}
            (Err(error), _) => self.on_closed(id, error),
        }
    }

    /// `log` is that of the connection's latest welcome.
    #[inline]
    fn is_of_own_log(&mut self, response: &Response<'_>, log: &mut Option<LogId>) -> bool {
        let has_result = match response {
            Response::Welcome { welcome, .. } => {
                *log = welcome.log;
                false
            }
            Response::Result { .. }
            | Response::Part { .. }
            | Response::SessionOpened { .. }
            | Response::Refused { why: Refusal::SessionExpired, .. } => true,
            _ => false,
        };
        let Some(log) = log.filter(|&log| Some(log) != self.log) else { return true };
        let is_admitted = self.steering.scout.directory.admits(log, has_result);
        if is_admitted && has_result {
            self.log = Some(log);
        }
        is_admitted
    }

    /// The connection has ended, or could not be made.
    pub fn on_closed(&mut self, id: LinkId, why: impl Display) {
        if let Some(link) = self.steering.link(id).filter(|link| !link.is_broken) {
            link.is_broken = true;
            let trouble = format!("{}: {why}", link.address());
            self.steering.scout.directory.set_trouble(Some(trouble));
        }
    }

    /// Mixes `noise` into the numbers of the next writes. Clones of a virtual machine may send the same
    /// command in the same microsecond, and this is then all that tells their writes apart.
    #[inline]
    pub fn stir(&mut self, noise: u32) {
        self.requests.noise = self.requests.noise.rotate_left(7) ^ u64::from(noise) << u32::BITS;
    }

    /// Acts on all that has happened, and returns when to poll next if nothing else does.
    pub fn poll(
        &mut self,
        now: Time,
        mut on_done: impl FnMut(Token, Result<&[u8], Failure>),
    ) -> Time {
        let mut alarm = Alarm::at(now);
        self.requests.admit(self.steering.placement(), now, &mut on_done);
        if now >= self.requests.next_sweep() {
            let oldest_attempt = self.requests.sweep(now, self.outage(), &mut on_done);
            self.steering.release_retired(oldest_attempt);
            if let Some(placement) = self.steering.placement() {
                self.requests.set_stranded_aside(placement, now, &mut on_done);
            }
        }
        let demand = self.requests.demand();
        let moved = self.steering.poll(demand, &mut alarm);
        // A node that sends its clients away while their results are late is probably cut off.
        let is_cut_off = matches!(moved, Some(Motive::Dismissed | Motive::Distant))
            && demand.overdue_since.is_some();
        if is_cut_off || moved.is_some_and(|motive| !motive.is_orderly()) {
            self.requests.resend_all();
        }
        if !demand.is_busy {
            self.steering.release_retired(Time::NEVER);
        }
        let has_lost_sidecar = self.steering.has_lost_sidecar();
        if let Some(batcher) = self.steering.batcher() {
            self.requests.send(batcher, has_lost_sidecar, &mut alarm);
            self.requests.shed(now, &mut on_done);
        }
        alarm.wake.min(self.requests.next_sweep())
    }

    /// What to tell a request that times out because the cluster is out of reach.
    fn outage(&self) -> Failure {
        let is_displaced = self.steering.active().is_none()
            && self.steering.scout.directory.has_met_other_cluster();
        if is_displaced { Failure::OtherCluster } else { Failure::Unavailable }
    }

    #[inline]
    fn watch_shards(&mut self, tag: Tag, is_result: bool, now: Time) {
        if let Some(placement) = self.steering.placement() {
            self.requests.watch_shards(tag, is_result, placement, now);
        }
    }

    #[inline]
    fn on_result(&mut self, now: Time, tag: Tag, result: &[u8], on_done: &mut impl OnDone) {
        if tag != NO_TAG {
            self.watch_shards(tag, true, now);
            self.requests.on_result(tag, result, now, on_done);
        }
    }

    fn on_response(
        &mut self,
        now: Time,
        id: LinkId,
        response: Response<'_>,
        on_done: &mut impl OnDone,
    ) {
        match response {
            Response::Result { tag, result } => self.on_result(now, tag, result, on_done),
            Response::Refused { tag: NO_TAG, .. } => {}
            Response::Part { tag, log, position, index, part: bytes } => {
                self.watch_shards(tag, true, now);
                self.requests.on_part(tag, Part { log, position, index, bytes }, now, on_done);
            }
            Response::Refused { tag, why } => {
                if let (Refusal::Overloaded, Some(placement)) = (why, self.steering.placement()) {
                    self.requests.slow_down(tag, placement, now);
                }
                if why == Refusal::Unavailable {
                    self.watch_shards(tag, false, now);
                }
                self.requests.on_refusal(tag, why, now, on_done)
            }
            Response::SessionOpened { tag, client, ttl_ms } => {
                let opened = OpenedSession { client, ttl: Duration::from_millis(ttl_ms) };
                self.requests.on_session_opened(tag, opened, now);
            }
            Response::Welcome { tag, welcome } => self.steering.on_welcome(id, tag, welcome, now),
            Response::Membership { .. }
            | Response::Status { .. }
            | Response::Done { .. }
            | Response::InDoubt { .. }
            | Response::AuditTrail { .. }
            | Response::Samples { .. }
            | Response::BackupPlaces { .. }
            | Response::Audited { .. }
            | Response::ReplicaAnswer { .. } => {}
        }
    }
}
