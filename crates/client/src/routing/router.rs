//! Runs many operations on one [`Session`].
//!
//! A first attempt goes straight to the session, under its caller's token, and the router keeps
//! nothing of it. Only if it is redirected does the session hand the request back, and the router
//! make an [`Operation`] of it.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use gridlog_metadata::api::{Op, txn_width};
use gridlog_protocol::{PartitionId, Route, Time, codec};

use super::counts::Event;
use super::destination::{self, Needs};
use super::operation::{is_outcome, op_of};
use super::{Operation, RouteCache, Step};
use crate::core::{Diverted, Layer, OnDone, Session};
use crate::{Call, Failure, Full, Identity, Token};

/// The largest token that a caller may use. The router keeps the others for its own requests.
pub const MAX_TOKEN: Token = Token::MAX >> 1;

/// After each [`Session::on_bytes`] or [`Session::poll`] that leaves
/// [diverted](Session::has_diverted) outcomes, call [`poll`](Self::poll), and then poll the session
/// again. Outcomes come from all three calls.
pub struct Router {
    cache: RouteCache,
    /// The operations that have left the fast path, each with its caller's token.
    operations: Vec<Option<(Token, Operation)>>,
    vacant: Vec<usize>,
    /// Commands that start off the fast path, and get their deadlines at the next poll.
    fresh: Vec<(Token, Vec<u8>)>,
    /// Every operation is in one of these two, or has a request in the session.
    ready: VecDeque<usize>,
    paused: BinaryHeap<Reverse<(Time, usize)>>,
    command: Vec<u8>,
    /// See [`Operation::rerouting`].
    reroutes: bool,
    /// Its certificate says [where an operation may search](Operation::within).
    pub(crate) cluster: Option<Box<crate::Cluster>>,
}

/// How a first attempt is sent.
#[derive(Clone, Copy)]
enum Sort {
    Read,
    Write,
    WriteAs(Identity),
}

impl Sort {
    #[inline]
    fn of(is_read: bool) -> Sort {
        if is_read { Sort::Read } else { Sort::Write }
    }
}

/// The one partition to which the first attempt at `op` goes, if that is all there is to sending it.
#[inline]
pub(crate) fn first_route(cache: &RouteCache, op: Op<'_>) -> Option<PartitionId> {
    if op.is_about_layout()
        || matches!(op, Op::Import { .. } | Op::QuotaGet { .. })
        || op.width() > 1
    {
        return None;
    }
    let route = match op.route() {
        Route::One(home) if cache.may_be_split(home) => {
            destination::route(&cache.table(), op, &Needs::default())
        }
        route => route,
    };
    if let Route::One(partition) = route { Some(partition) } else { None }
}

impl Layer for Router {
    fn has_room(&self, session: &Session) -> bool {
        Router::has_room(self, session)
    }

    fn has_work(&self, session: &Session) -> bool {
        Router::has_work(self, session)
    }

    fn poll(&mut self, session: &mut Session, now: Time, on_done: &mut impl OnDone) -> Time {
        Router::poll(self, session, now, on_done)
    }
}

impl Router {
    /// From now on, `session` must be given requests only through this router.
    pub fn new(cache: RouteCache, session: &mut Session) -> Router {
        session.divert(|token, outcome| token > MAX_TOKEN || !outcome.map_or(true, is_outcome));
        let (operations, vacant, fresh, ready, paused, command) = Default::default();
        let reroutes = session.options().retry_refusals;
        Router { cache, operations, vacant, fresh, ready, paused, command, reroutes, cluster: None }
    }

    /// The operations that are unfinished, whether or not they have a request in the session.
    #[inline]
    pub fn in_flight(&self, session: &Session) -> usize {
        session.in_flight() + self.fresh.len() + self.ready.len() + self.paused.len()
    }

    #[inline]
    pub fn has_room(&self, session: &Session) -> bool {
        session.has_room() && self.in_flight(session) < session.limit()
    }

    #[inline]
    pub fn submit(&mut self, session: &mut Session, op: Op<'_>, token: Token) -> Result<(), Full> {
        let mut command = std::mem::take(&mut self.command);
        command.clear();
        codec::append(&op, &mut command);
        gridlog_metadata::api::Options::default().for_op(&op).append_to(&mut command);
        let sort = Sort::of(op.is_read());
        let taken = match op {
            _ if op.is_about_layout() || op.width() > 1 && !matches!(op, Op::Txn { .. }) => {
                self.submit_slowly(session, &command, token)
            }
            _ => self.submit_routed(session, || op, op.route(), sort, &command, token),
        };
        self.command = command;
        taken
    }

    /// For a caller that has encoded the operation, and knows its [`Op::route`] and
    /// [`Op::is_read`]. It must be a `txn` or one position wide, and not about the layout.
    #[inline]
    pub fn submit_encoded(
        &mut self,
        session: &mut Session,
        route: Route,
        is_read: bool,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        self.submit_routed(session, || op_of(command), route, Sort::of(is_read), command, token)
    }

    /// The same for a write whose first attempt goes under a session of the caller's, in which all
    /// earlier writes have had their outcomes. A load generator stands in for many clients with it.
    ///
    /// **The write must not be repeated.** After a redirect it goes on under `session`'s own numbers,
    /// so a repeat could run it again. [`Namespace::execute_as`](crate::Namespace::execute_as) is for that.
    #[inline]
    pub fn submit_encoded_once_as(
        &mut self,
        session: &mut Session,
        identity: Identity,
        route: Route,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        let sort = Sort::WriteAs(identity);
        self.submit_routed(session, || op_of(command), route, sort, command, token)
    }

    /// `op` gives the operation that `command` encodes. Only a split volume needs it.
    #[inline]
    fn submit_routed<'a>(
        &mut self,
        session: &mut Session,
        op: impl FnOnce() -> Op<'a>,
        mut route: Route,
        sort: Sort,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        assert!(token <= MAX_TOKEN, "the token is too large");
        if !self.has_room(session) {
            return Err(Full);
        }
        let mut is_tentative = false;
        if route.partitions().iter().any(|&home| self.cache.may_be_split(home)) {
            let cached = match op() {
                // It may have to be sent as a write.
                Op::QuotaGet { .. } => return self.submit_slowly(session, command, token),
                op => destination::route(&self.cache.table(), op, &Needs::default()),
            };
            is_tentative = self.reroutes && destination::leaves_homes(&cached, &route);
            route = cached;
        }
        if let Route::Many(_) = route {
            self.cache.counters().count(Event::Transaction);
        }
        let call = match (sort, route) {
            (Sort::Read, Route::One(partition)) => Call::Read { partition, query: command },
            (Sort::WriteAs(identity), route) => {
                let width = txn_width(command);
                Call::WriteAs { identity, floor: identity.seq, route, width, command }
            }
            (_, route) => Call::Write { route, width: txn_width(command), command },
        };
        match is_tentative {
            true => session.submit_tentatively(call, session.options().timeout, token),
            false => session.submit(call, token),
        }
    }

    fn submit_slowly(
        &mut self,
        session: &Session,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        self.has_room(session).then(|| self.fresh.push((token, command.into()))).ok_or(Full)
    }

    /// Takes every step that is due, and returns when to poll next if nothing else happens.
    pub fn poll(&mut self, session: &mut Session, now: Time, on_done: &mut impl OnDone) -> Time {
        while let Some(diverted) = session.take_diverted() {
            self.on_diverted(diverted);
        }
        while let Some((token, command)) = self.fresh.pop() {
            let operation = Operation::encoded(command, now + session.options().timeout);
            let index = self.insert(token, operation.rerouting(self.reroutes));
            self.ready.push_back(index);
        }
        while let Some(&Reverse((_, index))) = self.paused.peek().filter(|it| it.0.0 <= now) {
            self.paused.pop();
            self.ready.push_back(index);
        }
        // A session that is full has requests in flight, whose outcomes lead to another poll.
        while session.has_room()
            && let Some(index) = self.ready.pop_front()
        {
            self.advance(index, session, now, on_done);
        }
        let mut wake = self.paused.peek().map_or(Time::NEVER, |&Reverse((until, _))| until);
        // An operation whose time is up needs no room to end.
        for _ in 0..self.ready.len() {
            let index = self.ready.pop_front().expect("they were counted");
            let deadline = self.operations[index].as_ref().expect("it is unfinished").1.deadline();
            if deadline <= now {
                self.advance(index, session, now, on_done);
            } else {
                wake = wake.min(deadline);
                self.ready.push_back(index);
            }
        }
        wake
    }

    /// Whether a poll would do something now.
    pub fn has_work(&self, session: &Session) -> bool {
        session.has_diverted() || (!self.ready.is_empty() && session.has_room())
    }

    fn on_diverted(&mut self, Diverted { token, route, bytes, deadline, outcome }: Diverted) {
        let index = match token.checked_sub(MAX_TOKEN + 1) {
            Some(index) => index as usize,
            None => self.insert(
                token,
                Operation::encoded(bytes, deadline).rerouting(self.reroutes).sent_on(route),
            ),
        };
        let (_, operation) = self.operations[index].as_mut().expect("it awaited this outcome");
        operation.on_outcome(&self.cache, outcome);
        self.ready.push_back(index);
    }

    fn insert(&mut self, token: Token, operation: Operation) -> usize {
        let index = self.vacant.pop().unwrap_or_else(|| {
            self.operations.push(None);
            self.operations.len() - 1
        });
        let granted = self.cluster.as_ref().and_then(|it| it.granted());
        self.operations[index] = Some((token, operation.within(granted)));
        index
    }

    fn advance(
        &mut self,
        index: usize,
        session: &mut Session,
        now: Time,
        on_done: &mut impl OnDone,
    ) {
        let (token, operation) = self.operations[index].as_mut().expect("it is unfinished");
        let left: Duration = operation.deadline().since(now);
        match operation.next(&self.cache, now) {
            Step::Send(call) => {
                let taken = session.submit_within(call, left, MAX_TOKEN + 1 + index as Token);
                taken.expect("there was room");
            }
            Step::Try(call) => {
                let taken = session.submit_tentatively(call, left, MAX_TOKEN + 1 + index as Token);
                taken.expect("there was room");
            }
            Step::Pause(until) => self.paused.push(Reverse((until, index))),
            Step::Done(outcome) => {
                on_done(*token, outcome.as_deref().map_err(|&failure: &Failure| failure));
                self.operations[index] = None;
                self.vacant.push(index);
            }
        }
    }
}
