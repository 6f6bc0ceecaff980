//! Where a move's load lies, so that the busiest ranges can go first.
//!
//! A few directories usually have much of the load and few of the entries. Moving those first relieves
//! the source long before the move ends.

use crate::interval::{join, tree_order};
use crate::table::{Span, just_beyond};

/// A range counts as cold if it has less than this fraction of the samples. Cold ranges move in the order
/// of their names, which keeps the routing table short.
const HOT_DIVISOR: usize = 400;
const LEAST_HOT_SAMPLES: usize = 3;

#[derive(Default)]
pub struct Heat {
    /// The paths of sampled requests, in tree order.
    paths: Vec<String>,
}

impl Heat {
    pub fn new(mut paths: Vec<String>) -> Heat {
        paths.sort_by(|left, right| tree_order(left, right));
        Heat { paths }
    }

    /// How many samples are in the span, or zero if it is cold.
    pub fn of(&self, Span { directory, names, .. }: &Span) -> usize {
        let before =
            |bound: String| self.paths.partition_point(|it| tree_order(it, &bound).is_lt());
        let end =
            names.end.as_ref().map_or_else(|| just_beyond(directory), |it| join(directory, it));
        let samples = before(end) - before(join(directory, &names.start));
        let is_hot = samples >= LEAST_HOT_SAMPLES.max(self.paths.len() / HOT_DIVISOR);
        if is_hot { samples } else { 0 }
    }
}
