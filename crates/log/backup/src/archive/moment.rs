//! Turns the moment that an operator names into a slot.
//!
//! A slot's time is its leader's wall clock, so the times are not sorted: clocks jump, and leaders change.

use std::time::Duration;

use gridlog_protocol::Slot;
use gridlog_protocol::wire::value::Stamp;

use super::judge::GROWTH_WAIT;
use super::segment::{Segment, time_of};
use super::{ArchiveError, Extent, Timeline};
use crate::{Error, Place};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    Latest,
    Slot(Slot),
    /// The start of this millisecond since 1970.
    Time(u64),
}

/// Which bases a restore may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    Proven,
    /// Also those that only one replica vouches for, where no other serves.
    Unproven,
}

impl Timeline {
    /// Reads as much of the timeline called `name`, or else of the only one, as it takes to restore `when`.
    /// The inner result is the slot, or why this timeline cannot restore that moment.
    pub async fn find(
        (place, name): (&Place, Option<&str>),
        when: When,
        trust: Trust,
    ) -> Result<(Timeline, Result<Slot, Error>), Error> {
        let mut extent = match when {
            When::Latest => Extent::From(Slot::MAX),
            When::Slot(slot) => Extent::From(slot),
            When::Time(ms) => Extent::Since(ms),
        };
        loop {
            let mut timeline = Timeline::choose(place, name, extent).await?;
            if trust == Trust::Unproven {
                timeline.accept_unproven();
            }
            match timeline.slot_at(when).await {
                // The store's clock chose the bases, and may have chosen badly.
                Err(Error::Archive(_)) if matches!(timeline.extent, Extent::Since(_)) => {
                    extent = Extent::Whole
                }
                slot => return Ok((timeline, slot)),
            }
        }
    }

    /// How far some shard's journal goes on beyond the newest slot, if that is more than the archivers'
    /// rounds explain.
    pub fn left_out(&self) -> Option<Duration> {
        let (newest, end) = (self.newest()?, self.newest_segment()?);
        let later = self.objects.segments.iter().filter(|it| it.last > newest);
        let apart_ms = later.map(|it| it.latest_ms).max()?.saturating_sub(end.latest_ms);
        Some(Duration::from_millis(apart_ms)).filter(|&it| it > GROWTH_WAIT)
    }

    /// Fails unless the moment can be restored.
    pub async fn slot_at(&self, when: When) -> Result<Slot, Error> {
        let (slot, outside) = match (when, &self.shortfall) {
            (When::Latest, Some(shortfall)) => Err(ArchiveError::Short(shortfall.clone()))?,
            (When::Latest, None) => return Ok(self.newest().ok_or(ArchiveError::NoWindow)?),
            (When::Slot(slot), _) => (slot, ArchiveError::SlotOutside(slot)),
            (When::Time(ms), _) => (self.last_slot_before(ms).await?, ArchiveError::TimeOutside),
        };
        match self.objects.plan(slot) {
            Some(_) => Ok(slot),
            None if self.objects.covers(slot) => Err(ArchiveError::Unproven(slot).into()),
            None => Err(outside.into()),
        }
    }

    /// The last slot with a time before `ms`. Times are cut to whole milliseconds, so a slot of that very
    /// millisecond may have been given out after the moment that is meant.
    async fn last_slot_before(&self, ms: u64) -> Result<Slot, Error> {
        let (segments, mut slots) = (&self.objects.segments, Vec::new());
        let later = segments.iter().filter(|it| it.latest_ms >= ms);
        // Every shard has every slot, and cuts its segments at other places.
        let bound = later.clone().map(|it| it.last).min().ok_or(ArchiveError::TimeOutside)?;
        for segment in later.filter(|it| it.first <= bound) {
            slots.extend(self.stamps_in(segment).await?);
        }
        let first_later = slots.iter().filter(|it| it.1.wall_ms >= ms).min_by_key(|it| it.0);
        let &(first_later, Stamp { ballot, .. }) = first_later.ok_or(ArchiveError::TimeOutside)?;
        let mut slot = Slot(first_later.0.saturating_sub(1));
        // A new leader's no-op fills a hole before older slots, and none of those ran until then.
        let goes_back =
            |it: &(Slot, Stamp)| it.0 > slot && it.1.wall_ms < ms && it.1.ballot >= ballot;
        let mut is_ambiguous = slots.iter().any(goes_back);
        let mut earlier =
            segments.iter().filter(|it| it.first > slot && (1..ms).contains(&it.earliest_ms));
        while !is_ambiguous && let Some(segment) = earlier.next() {
            is_ambiguous = self.stamps_in(segment).await?.iter().any(goes_back);
        }
        if is_ambiguous {
            return Err(ArchiveError::AmbiguousTime(slot).into());
        }
        // A slot that has no time, or is missing, may be later than `ms` too.
        loop {
            let segment = segments.iter().find(|it| (it.first..=it.last).contains(&slot));
            let segment = segment.ok_or(ArchiveError::TimeOutside)?;
            match self.times_in(segment).await?.into_iter().rfind(|it| it.0 <= slot) {
                Some((timed, _)) => return Ok(timed),
                None => slot = Slot(segment.first.0 - 1),
            }
        }
    }

    /// The slots of a segment that have a time, each with that time.
    pub(super) async fn times_in(&self, segment: &Segment) -> Result<Vec<(Slot, u64)>, Error> {
        Ok(self.stamps_in(segment).await?.into_iter().map(|it| (it.0, it.1.wall_ms)).collect())
    }

    async fn stamps_in(&self, segment: &Segment) -> Result<Vec<(Slot, Stamp)>, Error> {
        let timed = self.slots_of(segment).await?.into_iter().filter(|it| time_of(&it.1).is_some());
        Ok(timed.map(|(slot, value)| (slot, value.stamp)).collect())
    }
}
