//! Collects the parts of logged reads.
//!
//! The parts come from different replicas, in any order, and any may be lost. A read is logged again
//! whenever it is resent, and sometimes when it is not, so its parts may be of several positions.
//! Only those of one position in one log are ever joined. Any position will do, since all lie
//! between the call and its return.

use std::collections::BTreeMap;

use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::{LogId, Position, Tag};

/// Parts are kept for at most this many positions of one read, the last to appear. More than one,
/// because a slow shard may answer an attempt after a quick one has answered the next.
const KEPT_POSITIONS: usize = 4;

/// The parts that have come so far, by the first tag of their read.
#[derive(Default)]
pub struct Parts(BTreeMap<Tag, Vec<PartsAtPosition>>);

struct PartsAtPosition {
    at: (Option<LogId>, Position),
    by_index: BTreeMap<u16, Vec<u8>>,
}

/// One partition's answer to a logged read.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub log: Option<LogId>,
    pub position: Position,
    pub index: u16,
    pub bytes: &'a [u8],
}

impl Parts {
    /// Adds a part of a read of `count` partitions. Returns the read's result if that completes it.
    pub fn add(&mut self, read: Tag, count: u16, part: Part<'_>) -> Option<Vec<u8>> {
        if part.index >= count {
            return None;
        }
        let (positions, at) = (self.0.entry(read).or_default(), (part.log, part.position));
        let found = positions.iter().position(|it| it.at == at).unwrap_or(positions.len());
        if found == positions.len() {
            positions.push(PartsAtPosition { at, by_index: BTreeMap::new() });
        }
        let parts = &mut positions[found].by_index;
        parts.insert(part.index, part.bytes.to_vec());
        if parts.len() == usize::from(count) {
            let parts: Vec<_> = parts.values().map(Vec::as_slice).collect();
            return Some(encode_parts(&parts));
        }
        if positions.len() > KEPT_POSITIONS {
            positions.remove(0);
        }
        None
    }

    pub fn forget(&mut self, read: Tag) {
        self.0.remove(&read);
    }
}

/// Makes the result of a [`Call::ReadMany`](super::Call::ReadMany), as a stand-in for a cluster must.
pub fn encode_parts(parts: &[&[u8]]) -> Vec<u8> {
    codec::encode(&parts.iter().copied().map(serde_bytes::Bytes::new).collect::<Vec<_>>())
}

/// Reads the result of a [`Call::ReadMany`](super::Call::ReadMany): a part for each partition.
pub fn decode_parts(result: &[u8]) -> Result<Vec<&[u8]>, Malformed> {
    codec::decode(result)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(parts: &mut Parts, position: u64, index: u16) -> Option<Vec<u8>> {
        add_from_log(parts, 1, position, index)
    }

    fn add_from_log(parts: &mut Parts, log: u64, position: u64, index: u16) -> Option<Vec<u8>> {
        let (log, bytes) = (Some(LogId(log)), &[position as u8, index as u8]);
        parts.add(Tag(1), 3, Part { log, position: Position(position), index, bytes })
    }

    #[test]
    fn parts_of_an_earlier_log_are_neither_joined_nor_in_the_way() {
        let parts = &mut Parts::default();
        for position in 10..20 {
            assert_eq!(add_from_log(parts, 2, position, 0), None);
        }
        assert_eq!((add(parts, 19, 1), add(parts, 19, 2)), (None, None));
        assert_eq!((add(parts, 1, 0), add(parts, 1, 1)), (None, None));
        assert!(add(parts, 1, 2).is_some());
    }

    #[test]
    fn parts_of_different_positions_are_never_joined() {
        let parts = &mut Parts::default();
        for (position, index) in [(10, 2), (20, 1), (10, 0), (10, 0), (20, 2), (10, 3)] {
            assert_eq!(add(parts, position, index), None);
        }
        let result = add(parts, 10, 1).unwrap();
        assert_eq!(decode_parts(&result).unwrap(), [[10, 0], [10, 1], [10, 2]]);
    }

    #[test]
    fn a_read_that_is_resent_many_times_keeps_the_parts_of_few_positions() {
        let parts = &mut Parts::default();
        for position in 1..=100 {
            assert_eq!((add(parts, position, 0), add(parts, position, 1)), (None, None));
        }
        assert_eq!(parts.0[&Tag(1)].len(), KEPT_POSITIONS);
        assert!(add(parts, 98, 2).is_some());
    }
}
