//! The unfinished requests, found by tag without hashing.

use gridlog_machine::cache::{fetch, fetch_span};
use gridlog_protocol::wire::frontend::{NO_FLOOR, Request};
use gridlog_protocol::{ClientId, Participants, PartitionId, Route, Seq, Tag, Time, codec};
use std::time::Duration;

use super::backoff::Refusals;
use super::shelf::{Shelf, Span};
use super::vacancies::Vacancies;
use super::{Diverted, Failure, Identity, OpenedSession, Token};

/// A tag is a place in the window and a count of the tags that the place has used. Each attempt
/// takes a new one, so a response says which attempt it is for, and a late one matches nothing.
pub struct Window {
    places: Vec<Pending>,
    vacancies: Vacancies,
    shelf: Shelf,
    place_bits: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read(PartitionId),
    /// The encoded partitions come before the query in the request's bytes.
    ReadMany {
        count: u16,
    },
    /// It is numbered when it is first sent, unless the caller gave it an identity.
    Write {
        route: StoredRoute,
        width: u32,
        number: Option<Number>,
    },
    /// The first step of a caller's request for a session. Every resend may open one, so all are
    /// provisional.
    OpenSession,
    /// The second step, which keeps the one that was answered.
    ConfirmSession(OpenedSession),
    /// Opens the session under which the writes are numbered. No caller waits for it.
    OpenOwnSession,
    CloseSession(ClientId),
    /// Closes `client`, and then each other unsettled session up to `last`.
    Settle {
        client: ClientId,
        last: ClientId,
    },
}

/// A [`Route`] in the little room that a [`Pending`] has for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredRoute {
    One(PartitionId),
    /// The encoded participants come before the command in the request's bytes.
    Many,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Number {
    pub identity: Identity,
    pub floor: Seq,
    pub is_own: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Vacant,
    /// It goes as soon as it can.
    Queued,
    /// It goes again at `due`, unless it is answered.
    Sent {
        at: Time,
        due: Time,
    },
    /// It was refused, and goes again at `due`.
    Resting {
        due: Time,
    },
}

/// Two cache lines. A process with many sessions has seldom kept them, so each one counts.
#[repr(align(64))]
pub struct Pending {
    pub stage: Stage,
    pub kind: Kind,
    pub token: Token,
    pub deadline: Time,
    /// Since when it has waited for the cluster, not counting time spent backing off from load.
    /// [`Time::NEVER`] while it is not waiting.
    pub waiting_since: Time,
    /// How many attempts have gone unanswered.
    pub silences: u8,
    pub refusals: Refusals,
    /// See [`Session::submit_tentatively`](super::Session::submit_tentatively).
    pub is_tentative: bool,
    /// See [`Client::impatient`](crate::Client::impatient).
    pub is_impatient: bool,
    /// Whether it needed a dead shard at the last sweep.
    pub is_stranded: bool,
    /// What to report at the deadline, if it is certain that nothing was done.
    pub excuse: Failure,
    /// The tag of its first attempt, which also names the request.
    pub first: Tag,
    attempts: u32,
    /// A bit for each attempt that may have taken effect, the latest lowest. See [`LONG_AGO`].
    doubts: u32,
    place_bits: u8,
    bytes: Span,
}

const _: () = assert!(size_of::<Pending>() == 128);

/// Stands for all the attempts that are older than the other bits. Nothing clears it, so a refusal
/// that comes so late leaves the write in doubt, which is never wrong.
const LONG_AGO: u32 = 1 << 31;

impl Kind {
    /// Whether it is a write whose caller gave a floor below it. Only that caller can tell when the
    /// write has become its oldest, and send it with the floor that says so.
    pub fn has_callers_floor(self) -> bool {
        let Kind::Write { number: Some(number), .. } = self else { return false };
        !number.is_own && number.floor != NO_FLOOR && number.floor < number.identity.seq
    }
}

impl Window {
    pub fn new(capacity: usize) -> Window {
        // No process holds more requests than this, and a tag needs its other half to count attempts.
        let place_bits = capacity.min(u32::MAX as usize).next_power_of_two().trailing_zeros() as u8;
        let (places, vacancies, shelf) = Default::default();
        Window { places, vacancies, shelf, place_bits }
    }

    pub fn len(&self) -> usize {
        self.vacancies.taken()
    }

    #[inline]
    pub fn insert(&mut self, kind: Kind, bytes: &[u8], token: Token) -> Tag {
        /// How many inserts ahead a place is asked for.
        const AHEAD: usize = 4;
        let place = self.vacancies.take();
        assert!(place >> self.place_bits == 0, "the window is over its capacity");
        if let Some(later) = self.places.get(place + AHEAD) {
            fetch(later);
        }
        // Even a request that was never sent uses up a tag, which may still be in a queue.
        let after = |last: &Pending| last.tag_of(last.attempts.max(1));
        let first = self.places.get(place).map_or(Tag(place as u64), after);
        let pending = Pending {
            stage: Stage::Queued,
            kind,
            token,
            deadline: Time::NEVER,
            waiting_since: Time::NEVER,
            silences: 0,
            is_tentative: false,
            is_impatient: false,
            is_stranded: false,
            refusals: Refusals::default(),
            excuse: Failure::Unavailable,
            first,
            attempts: 0,
            doubts: 0,
            place_bits: self.place_bits,
            bytes: self.shelf.put(bytes),
        };
        match self.places.get_mut(place) {
            Some(vacant) => *vacant = pending,
            None => self.places.push(pending),
        }
        first
    }

    /// The same for a request to several partitions, which are kept in front of its bytes.
    pub fn insert_for_many(
        &mut self,
        kind: Kind,
        partitions: &Participants,
        bytes: &[u8],
        token: Token,
    ) -> Tag {
        let mut joined = Vec::with_capacity(3 * (1 + partitions.len()) + bytes.len());
        codec::append(partitions, &mut joined);
        joined.extend_from_slice(bytes);
        self.insert(kind, &joined, token)
    }

    /// The unfinished request that `tag` belongs to.
    #[inline]
    pub fn get(&mut self, tag: Tag) -> Option<&mut Pending> {
        let place = self.place_of(tag);
        self.places.get_mut(place).filter(|it| it.stage != Stage::Vacant && tag >= it.first)
    }

    /// The same, with the bytes that it was given.
    #[inline]
    pub fn get_with_bytes(&mut self, tag: Tag) -> Option<(&mut Pending, &[u8])> {
        let (bytes, place) = (self.get(tag)?.bytes, self.place_of(tag));
        Some((&mut self.places[place], self.shelf.get(bytes)))
    }

    /// Asks for the memory of the request that `tag` would belong to.
    #[inline]
    pub fn prefetch(&self, tag: Tag) {
        if let Some(pending) = self.places.get(self.place_of(tag)) {
            fetch(pending);
        }
    }

    /// Asks for the memory that a session with few requests uses for each of them.
    #[inline]
    pub fn prefetch_start(&self) {
        fetch_span(self.places.as_ptr(), 2 * size_of::<Pending>());
        self.vacancies.prefetch();
        self.shelf.prefetch_end();
    }

    /// Begins another attempt at an unfinished request.
    #[inline]
    pub fn attempt(&mut self, request: Tag) -> Request<'_> {
        let place = self.place_of(request);
        let pending = &mut self.places[place];
        let (tag, mut bytes) = (pending.begin_attempt(), self.shelf.get(pending.bytes));
        match pending.kind {
            Kind::Read(partition) => Request::Read { tag, partition, query: bytes },
            Kind::ReadMany { .. } => {
                let partitions = take_participants(&mut bytes);
                Request::ReadMany { tag, partitions, query: bytes }
            }
            Kind::Write { route, width, number } => {
                let Number { identity: Identity { client, seq }, floor, .. } =
                    number.expect("a write is numbered before it is sent");
                let route = match route {
                    StoredRoute::One(partition) => Route::One(partition),
                    StoredRoute::Many => Route::Many(take_participants(&mut bytes)),
                };
                Request::Write { tag, client, seq, floor, route, width, command: bytes }
            }
            Kind::OpenSession | Kind::OpenOwnSession => Request::OpenProvisionalSession { tag },
            Kind::ConfirmSession(it) => Request::ConfirmSession { tag, client: it.client },
            Kind::CloseSession(client) | Kind::Settle { client, .. } => {
                Request::CloseSession { tag, client }
            }
        }
    }

    /// Copies a request that has finished with `outcome`.
    #[cold]
    pub fn divert(&self, request: Tag, outcome: Result<&[u8], Failure>) -> Diverted {
        let pending = &self.places[self.place_of(request)];
        let (route, bytes) = pending.route_and_bytes(&self.shelf);
        let (&Pending { token, deadline, .. }, outcome) = (pending, outcome.map(<[u8]>::to_vec));
        Diverted { token, route, bytes: bytes.to_vec(), deadline, outcome }
    }

    /// The partitions that an unfinished request needs.
    pub fn route_of(&mut self, tag: Tag) -> Option<Route> {
        self.get(tag)?;
        Some(self.places[self.place_of(tag)].route_and_bytes(&self.shelf).0)
    }

    pub fn with_routes(&mut self) -> impl Iterator<Item = (Route, &mut Pending)> {
        let unfinished = self.places.iter_mut().filter(|pending| pending.stage != Stage::Vacant);
        unfinished.map(|pending| (pending.route_and_bytes(&self.shelf).0, pending))
    }

    #[inline]
    pub fn remove(&mut self, tag: Tag) {
        let place = self.place_of(tag);
        let pending = &mut self.places[place];
        assert_ne!(pending.stage, Stage::Vacant, "a request finishes once");
        pending.stage = Stage::Vacant;
        self.shelf.release(pending.bytes);
        self.vacancies.give_back(place);
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Pending> {
        self.places.iter_mut().filter(|pending| pending.stage != Stage::Vacant)
    }

    #[inline]
    fn place_of(&self, tag: Tag) -> usize {
        (tag.0 & ((1 << self.place_bits) - 1)) as usize
    }
}

fn take_participants(bytes: &mut &[u8]) -> Participants {
    codec::take(bytes).expect("they were checked and encoded when the request was submitted")
}

impl Pending {
    fn route_and_bytes<'a>(&self, shelf: &'a Shelf) -> (Route, &'a [u8]) {
        let mut bytes = shelf.get(self.bytes);
        let route = match self.kind {
            Kind::Read(partition) | Kind::Write { route: StoredRoute::One(partition), .. } => {
                Route::One(partition)
            }
            // Nothing is kept of a request that was invalid, or that is not for a partition.
            _ => Route::Many(codec::take(&mut bytes).unwrap_or_default()),
        };
        (route, bytes)
    }

    /// How much longer than other requests it may take before it counts as unanswered. A bulk write
    /// queues behind others like it, and a copy of it would only make that queue longer.
    #[inline]
    pub fn extra_wait(&self, patience: Duration) -> Duration {
        /// A bulk write gets one `patience` for each so many of its positions.
        const WIDTH_PER_PATIENCE: u32 = 64;
        /// Or for each so many of its bytes, if that is more. Every copy crosses the log's links again.
        const BYTES_PER_PATIENCE: u32 = 16 << 10;
        let by_size = self.bytes.size_bytes() / BYTES_PER_PATIENCE;
        match self.kind {
            Kind::Write { width, .. } if width >= WIDTH_PER_PATIENCE || by_size > 0 => {
                patience * by_size.max(width / WIDTH_PER_PATIENCE)
            }
            _ => Duration::ZERO,
        }
    }

    #[inline]
    pub fn size_bytes(&self) -> u32 {
        self.bytes.size_bytes()
    }

    fn tag_of(&self, attempt: u32) -> Tag {
        Tag(self.first.0 + (u64::from(attempt) << self.place_bits))
    }

    #[inline]
    fn begin_attempt(&mut self) -> Tag {
        self.doubts = self.doubts & LONG_AGO | self.doubts << 1 | 1;
        self.attempts += 1;
        self.tag_of(self.attempts - 1)
    }

    /// The bit that is this attempt's alone, or none.
    fn doubt_of(&self, tag: Tag) -> u32 {
        let attempt = (tag.0 - self.first.0) >> self.place_bits;
        let age = u64::from(self.attempts).checked_sub(attempt.saturating_add(1));
        age.filter(|&age| age < LONG_AGO.ilog2().into()).map_or(0, |age| 1 << age)
    }

    pub fn was_sent(&self) -> bool {
        self.attempts > 0
    }

    /// Whether this is the latest attempt, and has not been ruled out.
    pub fn is_latest(&self, tag: Tag) -> bool {
        self.doubts & self.doubt_of(tag) == 1
    }

    /// Records that this attempt had no effect, and never will.
    pub fn rule_out(&mut self, tag: Tag) {
        self.doubts &= !self.doubt_of(tag);
    }

    /// Whether it is a write, or the close of a session, that may have taken effect or may yet.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.kind, Kind::Write { .. } | Kind::CloseSession(_)) && self.doubts != 0
    }

    /// The session of a write that the library has numbered, if the write is in doubt.
    pub fn session_in_doubt(&self) -> Option<ClientId> {
        let Kind::Write { number: Some(number), .. } = self.kind else { return None };
        (number.is_own && self.is_in_doubt()).then_some(number.identity.client)
    }

    /// Whether a refusal for load may not end it. A retry could still fetch the answer to an attempt
    /// that got through, and nobody else would open the session.
    pub fn must_persist(&self) -> bool {
        self.kind == Kind::OpenOwnSession || self.is_in_doubt()
    }

    /// What the caller is told if the request is given up because of `failure`.
    pub fn verdict(&self, failure: Failure) -> Failure {
        if failure.is_definite() && self.is_in_doubt() { Failure::Unknown } else { failure }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_window_keeps_its_requests_apart() {
        let mut window = Window::new(usize::MAX);
        let tags = [1, 2, 3].map(|token| window.insert(Kind::OpenSession, b"", token));
        assert_eq!(tags.map(|tag| window.get(tag).unwrap().token), [1, 2, 3]);
    }

    #[test]
    fn one_unanswered_attempt_leaves_a_write_in_doubt_however_many_others_are_refused() {
        let write = Kind::Write { route: StoredRoute::One(PartitionId(1)), width: 1, number: None };
        for unanswered in [None, Some(0), Some(68), Some(69), Some(99)] {
            let mut window = Window::new(4);
            let request = window.insert(write, b"write", 0);
            let pending = window.get(request).unwrap();
            for attempt in 0..100 {
                let tag = pending.begin_attempt();
                assert!(pending.is_latest(tag));
                if Some(attempt) != unanswered {
                    pending.rule_out(tag);
                }
                // Nor does a repeat of an old refusal clear another attempt.
                let refused = (0..attempt).filter(|&earlier| Some(earlier) != unanswered);
                refused.for_each(|earlier| pending.rule_out(pending.tag_of(earlier)));
            }
            assert_eq!(pending.is_in_doubt(), unanswered.is_some());
        }
    }
}
