//! Turns the moment that an operator names into a slot.
//!
//! A slot's time is its leader's wall clock, so the times are not sorted: clocks jump, and leaders change.

use std::time::Duration;

use gridlog_protocol::Slot;

use super::{ArchiveError, Extent, Timeline};
use crate::Error;

/// An archiver stores a segment every second.
const GROWTH_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    Latest,
    Slot(Slot),
    /// In milliseconds since 1970.
    Time(u64),
}

impl Timeline {
    pub async fn slot_at(&self, when: When) -> Result<Slot, Error> {
        match when {
            When::Latest => Ok(self.newest().ok_or(ArchiveError::NoWindow)?),
            When::Slot(slot) => Ok(slot),
            When::Time(ms) => self.last_slot_by(ms).await,
        }
    }

    /// Fails if an archiver is still adding to this timeline.
    pub async fn check_ended(&self) -> Result<(), Error> {
        tokio::time::sleep(GROWTH_WAIT).await;
        let later = Timeline::read(&self.place, &self.name, Extent::Newest).await?;
        match later.objects.segments.is_subset(&self.objects.segments) {
            true => Ok(()),
            false => Err(ArchiveError::StillGrowing(later.slot_at(When::Latest).await?))?,
        }
    }

    /// The slot before the first that is later than `ms`.
    async fn last_slot_by(&self, ms: u64) -> Result<Slot, Error> {
        let (segments, mut slots) = (&self.objects.segments, Vec::new());
        let later = segments.iter().filter(|it| it.latest_ms > ms);
        // Every shard has every slot, and cuts its segments at other places.
        let bound = later.clone().map(|it| it.last).min().ok_or(ArchiveError::TimeOutside)?;
        for segment in later.filter(|it| it.first <= bound) {
            slots.extend(self.slots_of(segment).await?);
        }
        let first_later = slots.iter().filter(|it| it.1 > Some(ms)).map(|it| it.0).min();
        let first_later = first_later.ok_or(ArchiveError::TimeOutside)?;
        let slot = Slot(first_later.0.saturating_sub(1));
        let is_by_then = |time: u64| (1..=ms).contains(&time);
        if slots.iter().any(|it| it.0 > slot && it.1.is_some_and(is_by_then))
            || segments.iter().any(|it| it.first > slot && is_by_then(it.earliest_ms))
        {
            return Err(ArchiveError::AmbiguousTime(slot).into());
        }
        // After a gap, the slots that are missing may have been later than `ms` too.
        let is_stored = segments.iter().any(|it| (it.first..=it.last).contains(&slot));
        let has_earlier = segments.iter().any(|it| is_by_then(it.earliest_ms));
        let is_known = is_stored && has_earlier && self.objects.plan(slot).is_some();
        Ok(is_known.then_some(slot).ok_or(ArchiveError::TimeOutside)?)
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::wire::value::{Stamp, Value};
    use gridlog_protocol::{Epoch, Placement, ShardId, ShardMap};

    use super::super::plan::Base;
    use super::super::segment::Segment;
    use super::*;
    use crate::Place;

    /// Each stretch is a first slot and the times from there on, and has a base just before it.
    async fn timeline(stretches: &[(u64, &[u64])]) -> Timeline {
        let (place, shard, mut bases) = (Place::in_memory(), ShardId(0), Vec::new());
        for &(first, times) in stretches {
            let value = |&wall_ms| Value::no_op(Stamp { wall_ms, ..Stamp::default() });
            let values = Vec::from_iter(times.iter().map(value));
            let (segment, bytes) = Segment::pack(("t", shard), Slot(first), &values, None);
            place.put_part(segment.part_of("t").name, bytes).await.unwrap();
            let (folder, slot) = (first.to_string(), Slot(first - 1));
            bases.push(Base { folder, shard, slot, epoch: Epoch(0), bytes: 0, stored_ms: 0 });
        }
        let mut timeline = Timeline::read(&place, "t", Extent::Whole).await.unwrap();
        let map = ShardMap { spread: vec![shard], pinned: Default::default() };
        timeline.objects.epochs.insert(Epoch(0), (Slot(0), Placement { map, target: None }));
        timeline.objects.bases = bases;
        timeline
    }

    #[tokio::test]
    async fn a_time_is_the_slot_before_the_first_later_one_and_is_never_in_a_gap() {
        let timeline = timeline(&[(2, &[10, 0, 20]), (5, &[30, 40]), (9, &[70, 80])]).await;
        for (ms, slot) in [(10, 3), (19, 3), (20, 4), (35, 5), (70, 9)] {
            assert_eq!(timeline.slot_at(When::Time(ms)).await.unwrap(), Slot(slot));
        }
        for ms in [5, 45, 69, 80, 90] {
            let error = timeline.slot_at(When::Time(ms)).await.unwrap_err();
            assert!(matches!(error, Error::Archive(ArchiveError::TimeOutside)), "{ms}: {error}");
        }
    }

    #[tokio::test]
    async fn a_clock_that_was_ahead_does_not_make_an_archive_look_fresh() {
        let future = u64::MAX / 2;
        let corrected = timeline(&[(2, &[10, future]), (4, &[30, 40])]).await;
        assert_eq!(corrected.newest_ms(), Some(40));
        let still_ahead = timeline(&[(2, &[10, future])]).await;
        assert!(still_ahead.newest_ms().is_some_and(|it| it < future));
    }

    #[tokio::test]
    async fn pruning_counts_back_from_the_newest_slot_however_old_that_is() {
        let timeline = timeline(&[(2, &[10, 20]), (4, &[30, 40]), (6, &[50])]).await;
        assert_eq!(timeline.prune(Duration::from_secs(3600)).await.unwrap().objects, 0);
        assert_eq!(timeline.prune(Duration::ZERO).await.unwrap().objects, 2);
    }

    #[tokio::test]
    async fn a_time_that_the_clock_passed_twice_names_no_slot() {
        let timeline = timeline(&[(2, &[10, 30, 20, 40, 60]), (7, &[50, 70, 80])]).await;
        for ms in [25, 55] {
            let error = timeline.slot_at(When::Time(ms)).await.unwrap_err();
            assert!(matches!(error, Error::Archive(ArchiveError::AmbiguousTime(_))), "{error}");
        }
        assert_eq!(timeline.slot_at(When::Time(35)).await.unwrap(), Slot(4));
    }
}
