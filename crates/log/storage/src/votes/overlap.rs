//! Beginning a segment on a slow disk, without making any vote wait for a further sync.
//!
//! A new segment needs three syncs in turn: of its head, of its name, and of the marker. On a slow
//! disk it is begun early, and each of those syncs is done together with a commit. Meanwhile every
//! record goes to both segments, and is acknowledged only once both are synced.
//!
//! So a start finds all that was acknowledged, whichever segment it takes for the newest. Until the
//! new one has its name, that is the previous one. After that it is the new one, whose head says
//! where the previous one ended when the overlap began. Nothing beyond that end is read.

use std::io;
use std::time::Duration;

use gridlog_protocol::disk::Record;

use super::segment::{Name, Segment};
use super::{Draft, VoteLog};
use crate::Fs;

/// A disk counts as slow while a commit takes longer than this.
const SLOW_COMMIT: Duration = Duration::from_millis(20);
/// Just after a disk has become slow, its past commits say nothing of how large the next will be. So
/// at least this much is expected to gather during a sync.
const LIGHT_LOAD_BYTES_PER_SECOND: f64 = (256 << 10) as f64;
/// The overlap begins when the segment has room for only this many more commits. It takes three.
const COMMITS_LEFT: u64 = 6;
/// The new segment has room for this many, so that few are written twice. Commits that are too large
/// for that get no overlap, since it is then probably their size that makes the disk slow.
const COMMITS_PER_SEGMENT: u64 = 32;

pub(super) struct Overlap<F> {
    /// It still takes records, though the log's own entry for it is closed.
    pub previous: Segment<F>,
    awaited: Step,
}

/// What the next sync makes durable.
enum Step {
    Head { spare: String },
    Name,
    Marker,
}

impl<F> Overlap<F> {
    /// Whether the next sync must include the folder.
    pub fn is_renaming(&self) -> bool {
        !matches!(self.awaited, Step::Head { .. })
    }
}

impl<F: Fs> VoteLog<F> {
    /// Says how long the last commit took. While that is long, the log's other syncs are done
    /// together with commits, which costs threads and a few more writes.
    pub fn observe_commit_time(&mut self, took: Duration) {
        self.spares.defers_syncs = took > SLOW_COMMIT;
        let gathered_bytes = (took.as_secs_f64() * LIGHT_LOAD_BYTES_PER_SECOND) as u64;
        self.commit_bytes = self.commit_bytes.max(gathered_bytes.min(self.small_commit_bytes()));
    }

    pub(super) fn small_commit_bytes(&self) -> u64 {
        self.options.max_segment_bytes / COMMITS_PER_SEGMENT
    }

    /// Whether to write the staged commit twice, to spare it a second sync. As with an overlap, that does
    /// not pay if it is the commit's size that makes the disk slow.
    pub(super) fn should_mirror(&self) -> bool {
        let is_small = |active: &Segment<_>| active.staged_bytes() <= self.small_commit_bytes();
        self.spares.defers_syncs
            && !self.reported_full
            && self.segments.get(&self.newest).is_some_and(is_small)
    }

    /// Call it only when nothing is staged.
    pub(super) fn begin_overlap_if_due(&mut self) -> io::Result<()> {
        let (wanted_bytes, left_bytes) =
            (COMMITS_PER_SEGMENT * self.commit_bytes, COMMITS_LEFT * self.commit_bytes);
        let is_ending =
            self.active().is_some_and(|it| (1..left_bytes).contains(&it.unused_bytes()));
        let is_free = self.overlap.is_none() && !self.spares.unsynced().1 && !self.reported_full;
        let is_worth_it =
            self.spares.defers_syncs && wanted_bytes <= self.options.max_segment_bytes;
        if !(is_ending && is_free && is_worth_it) {
            return Ok(());
        }
        let usual_bytes = wanted_bytes.max(self.options.min_segment_bytes);
        let Some(Draft { spare, segment, .. }) =
            self.draft_segment(&[], left_bytes, usual_bytes)?
        else {
            return Ok(());
        };
        let active = self.active().expect("it is about to end");
        let mut closed = Segment::closed(active.manifest);
        closed.has_bad_page = active.has_bad_page;
        let previous = std::mem::replace(active, closed);
        self.overlap = Some(Overlap { previous, awaited: Step::Head { spare } });
        self.newest += 1;
        self.segments.insert(self.newest, segment);
        Ok(())
    }

    /// Adds to the previous segment a record that the new one has taken.
    pub(super) fn stage_in_overlap(&mut self, record: &Record) -> io::Result<()> {
        match self.overlap.as_mut().map(|overlap| overlap.previous.stage(record)) {
            Some(Err(_)) => self.end_overlap(),
            _ => Ok(()),
        }
    }

    /// Takes the step that follows a sync.
    pub(super) fn advance_overlap(&mut self) -> io::Result<()> {
        let Some(Overlap { previous, awaited }) = self.overlap.take() else { return Ok(()) };
        let awaited = match awaited {
            Step::Head { spare } => {
                self.fs.rename(&spare, &Name::Segment.numbered(self.newest))?;
                Step::Name
            }
            Step::Name => self.move_marker().map(|_| Step::Marker)?,
            Step::Marker => return Ok(()),
        };
        self.overlap = Some(Overlap { previous, awaited });
        Ok(())
    }

    /// Takes the remaining steps at once.
    pub(super) fn end_overlap(&mut self) -> io::Result<()> {
        while self.overlap.is_some() {
            self.sync()?;
        }
        Ok(())
    }
}
