//! Generations keep a restored cluster from repeating the IDs and fencing tokens of earlier ones.
//!
//! IDs and tokens are positions. A backup cannot know how far its cluster went on afterwards, so the
//! cluster's positions have a bound that is fixed in advance: the end of its generation. A restored
//! cluster begins in a later generation.

use gridlog_machine::{Position, id};

use crate::log_format::POSITIONS_PER_GENERATION;

id! {
    /// A range of positions. A new cluster is in generation 0, and no cluster ever leaves its own.
    Generation(u8)
}

impl Generation {
    /// The last generation whose positions are below 2^53.
    pub const LAST: Generation = Generation(((1 << 53) / POSITIONS_PER_GENERATION - 1) as u8);

    pub fn of(position: Position) -> Generation {
        Generation((position.0 / POSITIONS_PER_GENERATION) as u8)
    }

    pub fn first_position(self) -> Position {
        Position(u64::from(self.0) * POSITIONS_PER_GENERATION + 1)
    }

    pub fn last_position(self) -> Position {
        Position((u64::from(self.0) + 1) * POSITIONS_PER_GENERATION - 1)
    }

    pub fn next(self) -> Option<Generation> {
        (self < Generation::LAST).then(|| Generation(self.0 + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generations_follow_each_other_and_end_below_two_to_the_53() {
        let mut generation = Generation(0);
        assert_eq!(generation.first_position(), Position(1));
        while let Some(next) = generation.next() {
            assert!(generation.last_position() < next.first_position());
            assert_eq!(
                [next.first_position(), next.last_position()].map(Generation::of),
                [next; 2]
            );
            generation = next;
        }
        assert_eq!((generation.0, generation.last_position().0), (31, (1 << 53) - 1));
    }
}
