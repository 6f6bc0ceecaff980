//! The unfinished requests, found by tag without hashing.

use std::time::Duration;

use gridlog_protocol::frontend::Request;
use gridlog_protocol::{PartitionId, Route, Seq, Tag, Time};

use super::{Failure, Identity, Token};

/// A place keeps its buffer for the next request, unless it has grown past this.
const KEPT_BUFFER_BYTES: usize = 1024;

/// A tag is a place in the window and a count of the tags that the place has used. Each attempt
/// takes a new one, so a response says which attempt it is for, and a late one matches nothing.
pub struct Window {
    places: Vec<Pending>,
    vacant: Vec<usize>,
    place_bits: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read(PartitionId),
    /// It is numbered when it is first sent, unless the caller gave it an identity.
    Write {
        route: Route,
        width: u32,
        number: Option<Number>,
    },
    OpenSession,
    /// Opens the session under which the writes are numbered. No caller waits for it.
    OpenOwnSession,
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

pub struct Pending {
    pub stage: Stage,
    pub kind: Kind,
    pub token: Token,
    pub timeout: Duration,
    pub deadline: Time,
    /// Since when it has waited for the cluster, not counting time spent backing off from load.
    pub waiting_since: Option<Time>,
    /// How many attempts have gone unanswered, and how many have been refused.
    pub silences: u32,
    pub refusals: u32,
    /// What to report at the deadline, if it is certain that nothing was done.
    pub excuse: Failure,
    /// The tag of its first attempt, which also names the request.
    pub first: Tag,
    /// The tag of the next attempt from this place.
    next: Tag,
    stride: u64,
    /// The attempts that may have taken effect. The latest is apart, so that one needs no heap.
    latest_in_doubt: Option<Tag>,
    earlier_in_doubt: Vec<Tag>,
    bytes: Vec<u8>,
}

impl Window {
    pub fn new(capacity: usize) -> Window {
        let place_bits = capacity.next_power_of_two().trailing_zeros();
        Window { places: Vec::new(), vacant: Vec::new(), place_bits }
    }

    pub fn len(&self) -> usize {
        self.places.len() - self.vacant.len()
    }

    pub fn insert(&mut self, kind: Kind, bytes: &[u8], token: Token, timeout: Duration) -> Tag {
        let place = self.vacant.pop().unwrap_or_else(|| self.grow());
        let pending = &mut self.places[place];
        (pending.stage, pending.kind, pending.token) = (Stage::Queued, kind, token);
        (pending.timeout, pending.deadline, pending.waiting_since) = (timeout, Time::NEVER, None);
        (pending.silences, pending.refusals, pending.excuse) = (0, 0, Failure::Unavailable);
        pending.first = pending.next;
        pending.bytes.extend_from_slice(bytes);
        pending.first
    }

    fn grow(&mut self) -> usize {
        let place = self.places.len();
        assert!(place >> self.place_bits == 0, "the window is over its capacity");
        self.places.push(Pending {
            stage: Stage::Vacant,
            kind: Kind::OpenSession,
            token: 0,
            timeout: Duration::ZERO,
            deadline: Time::NEVER,
            waiting_since: None,
            silences: 0,
            refusals: 0,
            excuse: Failure::Unavailable,
            first: Tag(place as u64),
            next: Tag(place as u64),
            stride: 1 << self.place_bits,
            latest_in_doubt: None,
            earlier_in_doubt: Vec::new(),
            bytes: Vec::new(),
        });
        place
    }

    /// The unfinished request that `tag` belongs to.
    #[inline]
    pub fn get(&mut self, tag: Tag) -> Option<&mut Pending> {
        let place = self.place_of(tag);
        self.places.get_mut(place).filter(|it| it.stage != Stage::Vacant && tag >= it.first)
    }

    pub fn remove(&mut self, tag: Tag) {
        let place = self.place_of(tag);
        let pending = &mut self.places[place];
        assert_ne!(pending.stage, Stage::Vacant, "a request finishes once");
        pending.stage = Stage::Vacant;
        // Even a request that was never sent uses up a tag, which may still be in a queue.
        pending.next = pending.next.max(Tag(pending.first.0 + pending.stride));
        pending.latest_in_doubt = None;
        pending.earlier_in_doubt.clear();
        pending.bytes.clear();
        pending.bytes.shrink_to(KEPT_BUFFER_BYTES);
        self.vacant.push(place);
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Pending> {
        self.places.iter_mut().filter(|pending| pending.stage != Stage::Vacant)
    }

    fn place_of(&self, tag: Tag) -> usize {
        (tag.0 & ((1 << self.place_bits) - 1)) as usize
    }
}

impl Pending {
    /// Begins another attempt.
    #[inline]
    pub fn attempt(&mut self) -> Request<'_> {
        let tag = self.next;
        self.next.0 += self.stride;
        if let Some(earlier) = self.latest_in_doubt.replace(tag) {
            self.earlier_in_doubt.push(earlier);
        }
        match self.kind {
            Kind::Read(partition) => Request::Read { tag, partition, query: &self.bytes },
            Kind::Write { route, width, number } => {
                let Number { identity: Identity { client, seq }, floor, .. } =
                    number.expect("a write is numbered before it is sent");
                Request::Write { tag, client, seq, floor, route, width, command: &self.bytes }
            }
            Kind::OpenSession | Kind::OpenOwnSession => Request::OpenSession { tag },
        }
    }

    pub fn is_latest(&self, tag: Tag) -> bool {
        self.latest_in_doubt == Some(tag)
    }

    /// Records that this attempt had no effect, and never will.
    pub fn rule_out(&mut self, tag: Tag) {
        self.latest_in_doubt.take_if(|latest| *latest == tag);
        self.earlier_in_doubt.retain(|&earlier| earlier != tag);
    }

    /// Whether it is a write that may have taken effect, or may yet.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.kind, Kind::Write { .. })
            && (self.latest_in_doubt.is_some() || !self.earlier_in_doubt.is_empty())
    }

    /// What the caller is told if the request is given up because of `failure`.
    pub fn verdict(&self, failure: Failure) -> Failure {
        if failure.is_definite() && self.is_in_doubt() { Failure::Unknown } else { failure }
    }
}
