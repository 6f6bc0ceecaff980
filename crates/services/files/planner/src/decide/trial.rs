//! Undoes a cut that has made a volume slower.
//!
//! A cut that many renames cross adds work, so it helps only if the machines have cores to spare. A replica
//! does not know what else runs on its machine. So the first such cut of a volume is put on trial: the volume must
//! soon carry about as much as it did whole, or it is gathered at its home again.

use std::time::Instant;

use super::merge::{flow, has_room};
use super::shards::{CROWDED_FILL, Shards};
use super::{Destination, Facts, Job, Piece, Reason};
use crate::Limits;
use crate::interval::Interval;
use crate::view::Volume;

/// A cut passes once the volume carries this share of its former load.
const PASSING_SHARE: f32 = 0.9;
/// The pause after a failed trial doubles at most this often.
const MOST_DOUBLINGS: u32 = 8;

/// What has come of one volume's trials.
#[derive(Default)]
pub struct Trials {
    current: Option<Trial>,
    /// How many have failed since one passed, and until when the volume is not cut for load again.
    failures: u32,
    paused_until: Option<Instant>,
}

struct Trial {
    expected_load: f32,
    ends: Instant,
}

impl Trials {
    pub fn begin(&mut self, expected_load: f32, limits: &Limits, now: Instant) {
        self.current = Some(Trial { expected_load, ends: now + limits.trial });
    }

    /// A cut that cannot be undone for lack of room is accepted in the end.
    pub fn observe(&mut self, load: f32, limits: &Limits, now: Instant) {
        if self.current.take_if(|it| load >= it.expected_load * PASSING_SHARE).is_some() {
            self.failures = 0;
        }
        self.current.take_if(|it| now >= it.ends + limits.keep_own_boundary);
    }

    pub fn on_undone(&mut self, limits: &Limits, now: Instant) {
        let pause = limits.move_allowance_period * (1 << self.failures.min(MOST_DOUBLINGS));
        *self =
            Trials { current: None, failures: self.failures + 1, paused_until: Some(now + pause) };
    }

    pub fn has_failed(&self, now: Instant) -> bool {
        self.current.as_ref().is_some_and(|it| now >= it.ends)
    }

    pub fn allow_moves(&self, now: Instant) -> bool {
        self.current.is_none() && self.paused_until.is_none_or(|until| now >= until)
    }
}

pub fn undo(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    let (Facts { view, history, limits, now }, home) = (facts, volume.table.home);
    history.trials(path).filter(|it| it.has_failed(now))?;
    let others = volume.parts.iter().filter(|&(&id, _)| id != home);
    let sources = Vec::from_iter(others.map(|(&id, part)| (id, part.bytes)));
    let bytes = view.size_of(home) + sources.iter().map(|&(_, bytes)| bytes).sum::<u64>();
    let fits = bytes <= view.partition_bytes(limits)
        && has_room(facts, shards, &sources, home, CROWDED_FILL);
    let flows = sources.iter().filter_map(|&(id, bytes)| flow(facts, id, home, bytes)).collect();
    let (interval, to) = (Interval::below(path), Destination::Partition(home));
    let pieces = vec![Piece { interval, from: None, to }];
    (fits && !sources.is_empty()).then(|| Job {
        pieces,
        flows,
        ..Job::new(path, Reason::CutDidNotHelp)
    })
}
