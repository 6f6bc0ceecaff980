//! Makes a log from a seed.

use std::fmt;

use gridlog_machine::{Growth, Moment, PartitionId, Position, Route, feed};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// A message shows this much of a request or a result.
const SHOWN_BYTES: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Write { route: Route, command: Vec<u8> },
    Read { partition: PartitionId, query: Vec<u8> },
}

impl Request {
    pub fn partitions(&self) -> &[PartitionId] {
        match self {
            Request::Write { route, .. } => route.partitions(),
            Request::Read { partition, .. } => std::slice::from_ref(partition),
        }
    }

    pub fn bytes(&self) -> &[u8] {
        let (Request::Write { command: bytes, .. } | Request::Read { query: bytes, .. }) = self;
        bytes
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if matches!(self, Request::Write { .. }) { "command" } else { "query" };
        write!(f, "the {kind} {} for {:?}", shown(self.bytes()), self.partitions())
    }
}

pub fn shown(bytes: &[u8]) -> String {
    let more = if bytes.len() > SHOWN_BYTES { "..." } else { "" };
    format!("\"{}{more}\"", bytes[..bytes.len().min(SHOWN_BYTES)].escape_ascii())
}

pub struct Entry {
    pub at: Moment,
    pub request: Request,
    /// Whether the request is as the user made it.
    pub is_intact: bool,
}

pub fn make(
    seed: u64,
    length: usize,
    mut request: impl FnMut(&mut StdRng) -> Request,
) -> Vec<Entry> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut at = Moment::new(Position(0), 1, 0, 1 << 40);
    let entry = |_| {
        at = advance(at, rng);
        let (intact, is_intact) = (request(rng), rng.random_bool(0.85));
        let request = if is_intact { intact } else { spoil(&intact, &request(rng), rng) };
        Entry { at, request, is_intact }
    };
    (0..length).map(entry).collect()
}

fn advance(at: Moment, rng: &mut StdRng) -> Moment {
    let position = Position(at.position.0 + rng.random_range(1..10));
    let elapsed_ms = if rng.random_bool(0.01) { 60_000 } else { rng.random_range(0..20) };
    let wall_ms = if rng.random_bool(0.01) { rng.random_range(0..1 << 41) } else { at.wall_ms };
    let is_stopped = rng.random_bool(if at.growth == Growth::Stopped { 0.95 } else { 0.005 });
    let growth = if is_stopped { Growth::Stopped } else { Growth::Allowed };
    Moment { growth, ..Moment::new(position, 1, at.log_ms + elapsed_ms, wall_ms + elapsed_ms) }
}

/// The request as a careless or hostile client might send it. `other` is another that it could send.
fn spoil(request: &Request, other: &Request, rng: &mut StdRng) -> Request {
    let (mut bytes, mut like) = (request.bytes().to_vec(), request);
    let place = rng.random_range(0..=bytes.len());
    match rng.random_range(0..6) {
        0 => bytes.truncate(place),
        1 => bytes.insert(place, rng.random()),
        2 => bytes.iter_mut().skip(place).take(1).for_each(|byte| *byte = rng.random()),
        // The largest number, whether it has a fixed width or is a varint.
        3 => bytes.iter_mut().skip(place).take(8).for_each(|byte| *byte = u8::MAX),
        4 => {
            drop(bytes.splice(
                place..bytes.len().min(place + 1),
                [[u8::MAX; 9].as_slice(), &[1]].concat(),
            ))
        }
        _ => like = other,
    }
    match like {
        Request::Write { route, .. } => Request::Write { route: route.clone(), command: bytes },
        // The log answers these itself.
        Request::Read { .. } if bytes.starts_with(feed::PREFIX) => like.clone(),
        &Request::Read { partition, .. } => Request::Read { partition, query: bytes },
    }
}
