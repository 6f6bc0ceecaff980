//! Gives a stream's records their positions.
//!
//! The cluster that was backed up may have gone on appending, and its followers and writers still hold
//! those positions. So a restored cluster never gives them out again: a stream's next record gets the
//! first position of the new [`Generation`], and the positions in between are refused.
//!
//! A record's *index* is the number of records before it. Until a restore, that is also its position.

use gridlog_machine::{LogFormat, Moment, codec};
use gridlog_protocol::Generation;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::Rejection;

/// Invariant: indexes and positions both rise from one jump to the next, and a record has had each index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Numbering(Vec<Jump>);

/// The first record that a stream was given in some generation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Jump {
    index: u64,
    position: u64,
}

/// The lowest position that a record can be given now. It is zero until a restore.
pub fn first_of_generation(at: Moment) -> u64 {
    Generation::of(at.position).first_position().0 - 1
}

impl Numbering {
    /// Numbers the record that is being appended with this index.
    pub fn on_append(&mut self, index: u64, at: Moment) {
        let position = first_of_generation(at);
        if at.format >= LogFormat::V5 && self.position_of(index) < position {
            self.0.push(Jump { index, position });
        }
    }

    pub fn position_of(&self, index: u64) -> u64 {
        let jump = self.0.iter().rfind(|jump| jump.index <= index).copied().unwrap_or_default();
        jump.position + (index - jump.index)
    }

    /// The position at which a restored stream ended stands for the record after it, so that a reader
    /// goes on across the jump.
    pub fn index_of(&self, position: u64) -> Result<u64, Rejection> {
        let (before, after) = self.0.split_at(self.0.partition_point(|it| it.position <= position));
        let jump = before.last().copied().unwrap_or_default();
        let index = jump.index + (position - jump.position);
        match after.first() {
            Some(next) if index > next.index => {
                Err(Rejection::BeyondEnd { end: jump.position + (next.index - jump.index) })
            }
            _ => Ok(index),
        }
    }

    /// The index at which positions next jump, after `index`.
    pub fn next_jump(&self, index: u64) -> Option<u64> {
        self.0.iter().map(|jump| jump.index).find(|&next| next > index)
    }

    pub fn has_jumps(&self) -> bool {
        !self.0.is_empty()
    }

    /// Zero without jumps, so that such a stream has the digest that it had in format 4.
    pub fn digest(&self) -> u64 {
        if self.has_jumps() { xxh3_64(&codec::encode(self)) } else { 0 }
    }

    pub fn size_bytes(&self) -> u64 {
        (self.0.len() * size_of::<Jump>()) as u64
    }
}
