//! The one judge of what a timeline can restore, for `status`, `prune` and every restore.
//!
//! A slot can be restored if it has a [plan](super::plan) whose bases are *proven*: after each base comes a
//! state hash on which two replicas agreed, or its shard had one replica. The judge finds that hash, and
//! a restore [compares](super::proof) its replay with it.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Epoch, Membership, ShardId, Slot};

use super::plan::{Base, Objects};
use super::segment::Segment;
use super::timeline::Scope;
use super::{Extent, Timeline};
use crate::{Error, Manifest, Place, format_2};

/// An archiver stores a segment every second.
pub(super) const GROWTH_WAIT: Duration = Duration::from_secs(3);
/// One shard's journal may end this much before another's, and the archive still ends there.
const SHARDS_APART_MS: u64 = 30_000;
/// Each segment that is read may take megabytes.
pub(super) const SEGMENTS_AT_ONCE: usize = 4;

/// Slots that can all be restored. The times, in milliseconds since 1970 by the leaders' clocks, can be
/// restored too, and are about a second from the window's ends.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub first: Slot,
    pub last: Slot,
    pub times_ms: Option<(u64, u64)>,
}

/// The archive has later slots than the newest that it can restore.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shortfall {
    #[error(
        "the archive goes on to slot {end}, but can be restored only up to slot {newest}, because of \
         shard {shard}: a segment is missing, or that shard needs a new base or an archiver. If this is \
         a copy, finish it. To do without the later writes, give --at slot:{newest}"
    )]
    Hole { shard: ShardId, newest: Slot, end: Slot },
    #[error(
        "the slots up to {end} need a base that only one replica vouches for, since no two have agreed \
         on a state hash after it. Start that shard's other replicas. A restore believes the one with \
         --unproven{}",
        newest.map(|it| format!(", and does without it with --at slot:{it}")).unwrap_or_default()
    )]
    Unproven { newest: Option<Slot>, end: Slot },
}

impl Timeline {
    /// It reads more of the timeline if the bases that `extent` suggests do not serve.
    pub async fn read(place: &Place, name: &str, extent: Extent) -> Result<Timeline, Error> {
        // A restore needs a second base to fall back on.
        let depths = match extent {
            Extent::Whole => &[][..],
            Extent::Newest => &[1, 2],
            Extent::From(_) | Extent::Since(_) => &[2],
        };
        for &bases in depths {
            let timeline = Timeline::settled(place, name, Scope { extent, bases, shard: None });
            let timeline = timeline.await?;
            let serves = match extent {
                Extent::From(slot) if slot < Slot::MAX => timeline.objects.plan(slot).is_some(),
                _ => timeline.newest_segment().is_some(),
            };
            if serves {
                return Ok(timeline);
            }
        }
        Timeline::settled(place, name, Scope { extent: Extent::Whole, bases: 0, shard: None }).await
    }

    /// A listing of a growing folder may miss a segment and have the next. So a hole counts only if a
    /// second listing has it too.
    async fn settled(place: &Place, name: &str, scope: Scope) -> Result<Timeline, Error> {
        let first = Timeline::list(place, name, scope).await?.judged().await?;
        let Some(Shortfall::Hole { newest, .. }) = first.shortfall else { return Ok(first) };
        drop(first);
        let mut second = Timeline::list(place, name, scope).await?.judged().await?;
        let has_grown = |it: &mut Shortfall| matches!(*it, Shortfall::Hole { newest: later, .. } if later > newest);
        second.shortfall.take_if(has_grown);
        Ok(second)
    }

    async fn judged(mut self) -> Result<Timeline, Error> {
        match self.recover_epochs().await {
            // A pruner has been quicker.
            Ok(()) | Err(Error::Missing(_)) => {}
            Err(damaged @ Error::Damaged { .. }) => self.faults.push(damaged),
            Err(error) => return Err(error),
        }
        let look = async |base: &Base| Ok::<_, Error>((base.clone(), self.first_hash(base).await?));
        let found = stream::iter(&self.objects.bases).map(look).buffered(SEGMENTS_AT_ONCE);
        for (base, hash) in found.try_collect::<Vec<_>>().await? {
            if let Some(hash) = hash {
                self.first_hashes.insert(base.folder, hash);
            } else if self.replicas_at(&base) > 1 {
                self.objects.unproven.insert(base.folder);
            }
        }
        self.shortfall = self.find_shortfall();
        Ok(self)
    }

    /// Lets plans use the unproven bases too.
    pub(super) fn accept_unproven(&mut self) {
        if !std::mem::take(&mut self.objects.unproven).is_empty() {
            self.shortfall = self.find_shortfall();
        }
    }

    /// Takes each membership whose record is lost from the journal. Otherwise a plan would run on under
    /// the membership before.
    async fn recover_epochs(&mut self) -> Result<(), Error> {
        let mut known = self.objects.epochs.keys().next().copied();
        while let Some(epoch) = known {
            let next = Epoch(epoch.0 + 1);
            if !self.objects.epochs.contains_key(&next)
                && let Some(membership) = self.change_after(epoch).await?
            {
                let record = Manifest {
                    slot: membership.since,
                    shards: Vec::new(),
                    settings: Some(membership.settings),
                    membership: Some(format_2::Membership::without_roster(&membership)),
                    healing: Some(membership.healing),
                    ..self.record_of(epoch).clone()
                };
                self.objects.add("", &record, 0);
                self.recovered.push(record);
            }
            known = self.objects.epochs.range(next..).next().map(|it| *it.0);
        }
        // No archiver stores an earlier epoch's record again, and nothing is lost without it.
        let newest = self.objects.epochs.keys().next_back().copied();
        if let Some(lost) = self.recovered.last().map(|it| it.membership().epoch)
            && Some(lost) == newest
        {
            let name = self.place.name_of(&format!("{}/epochs", self.name));
            let fault = format!("lacks the record of epoch {lost}; restart the archiver");
            self.faults.push(Error::Damaged { name, fault });
        }
        Ok(())
    }

    /// The membership that ends `epoch`, if the journal has it. A slot's ballot tells its epoch, so this
    /// is a binary search, and it reads one segment if the journal ends in `epoch`.
    async fn change_after(&self, epoch: Epoch) -> Result<Option<Membership>, Error> {
        let (since, placement) = &self.objects.epochs[&epoch];
        // No window passes a slot that an owner's journal lacks, so one owner's will do.
        let Some(owner) = placement.map.shards().next() else { return Ok(None) };
        let mut segments =
            Vec::from_iter(self.objects.segments_of(owner).filter(|it| it.last > *since));
        segments.sort_by_key(|it| it.last);
        let is_later = |value: &Value| {
            value.membership().map_or(value.stamp.ballot.epoch, |it| it.epoch) > epoch
        };
        let (mut low, mut high) = (0, segments.len());
        while low < high {
            let middle = if high == segments.len() { high - 1 } else { low.midpoint(high) };
            let slots = self.slots_of(segments[middle]).await?;
            let Some((_, value)) = slots.iter().find(|it| is_later(&it.1)) else {
                low = middle + 1;
                continue;
            };
            if let Some(next) = value.membership().filter(|it| it.epoch.0 == epoch.0 + 1) {
                return Ok(Some(Membership::clone(next)));
            }
            high = middle;
        }
        Ok(None)
    }

    /// A manifest that has the membership of `epoch`, which must be known.
    pub(super) fn record_of(&self, epoch: Epoch) -> &Manifest {
        let mut all = self.manifests.values().chain(&self.recovered);
        all.find(|it| it.membership().epoch == epoch).expect("each epoch has a manifest")
    }

    fn find_shortfall(&mut self) -> Option<Shortfall> {
        let newest = self.newest();
        if !self.objects.unproven.is_empty() {
            let unproven = std::mem::take(&mut self.objects.unproven);
            let covered = self.newest();
            self.objects.unproven = unproven;
            // The journal goes on beside a new base, so a base alone adds no more than the last second.
            let is_journaled = |end: &Slot| {
                self.objects.segments.iter().any(|it| Some(it.last) > newest && it.first <= *end)
            };
            if let Some(end) = covered.filter(|&it| Some(it) > newest).filter(is_journaled) {
                return Some(Shortfall::Unproven { newest, end });
            }
        }
        let (objects, newest) = (&self.objects, newest?);
        let owners_at = |slot| Some(BTreeSet::from_iter(objects.epoch_at(slot)?.1.map.shards()));
        let later = || objects.segments.iter().filter(|it| it.last > newest);
        let later_bases = || objects.bases.iter().filter(|it| it.slot > newest);
        let end = later().map(|it| it.last).chain(later_bases().map(|it| it.slot)).max()?;

        // The shards' journals always end at different slots, so some go on, and that is no hole.
        let owners = owners_at(newest.next())?;
        let goes_on = |shard: &ShardId| later().any(|it| it.shard == *shard);
        let all_go_on =
            later().next().is_some() && owners.intersection(&owners_at(newest)?).all(goes_on);
        let taken = later_bases().map(|it| self.manifests[&it.folder].taken_ms);
        let end_ms = later().map(|it| it.earliest_ms).chain(taken).max()?;
        let is_far =
            self.newest_segment().is_some_and(|it| end_ms > it.latest_ms + SHARDS_APART_MS);
        let reaches = objects.reaches();
        let passes = |shard: ShardId| {
            let mut bases = objects.bases.iter().filter(|it| it.shard == shard);
            bases.any(|it| it.slot <= newest.next() && reaches[&it.folder] > newest)
        };
        let shard = owners.iter().copied().find(|&it| !passes(it)).or(owners.first().copied())?;
        (all_go_on || is_far).then_some(Shortfall::Hole { shard, newest, end })
    }

    /// All that is wrong with the archive, apart from its age.
    pub fn complaints(&self) -> Vec<String> {
        let faults = self.faults.iter().map(Error::to_string);
        faults.chain(self.shortfall.iter().map(Shortfall::to_string)).collect()
    }

    pub fn windows(&self) -> Vec<Window> {
        self.objects.timed_windows()
    }

    /// The newest slot that can be restored.
    pub fn newest(&self) -> Option<Slot> {
        self.objects.windows().last().map(|it| *it.end())
    }

    /// The last segment that has a time and ends in a window.
    pub(super) fn newest_segment(&self) -> Option<&Segment> {
        self.objects.windows().iter().rev().find_map(|it| self.objects.last_timed_in(it))
    }

    /// About when the newest slot that can be restored was written, in milliseconds since 1970.
    ///
    /// If the store dates that slot before its leader does, one of their clocks is wrong. A leader's that was
    /// ahead must not make a dead archive look fresh, nor a store's that is behind a live one look late. So it
    /// then waits a little, and believes the leader only if the archive has grown.
    pub async fn written_ms(&self) -> Result<Option<u64>, Error> {
        let Some(&Segment { latest_ms, stored_ms, last, .. }) = self.newest_segment() else {
            return Ok(None);
        };
        if Duration::from_millis(latest_ms.saturating_sub(stored_ms)) < GROWTH_WAIT {
            return Ok(Some(latest_ms));
        }
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        tokio::time::sleep(GROWTH_WAIT).await;
        let later = Timeline::read(&self.place, &self.name, Extent::Newest).await?;
        let has_grown = later.newest_segment().is_some_and(|it| it.last > last);
        Ok(Some(if has_grown { latest_ms.min(now.as_millis() as u64) } else { stored_ms }))
    }
}

impl Objects {
    pub fn timed_windows(&self) -> Vec<Window> {
        let window = |range: RangeInclusive<Slot>| {
            let timed = self.segments.iter().filter(|it| it.latest_ms > 0);
            let start = timed.filter(|it| range.contains(&it.first)).min_by_key(|it| it.first);
            let to = self.last_timed_in(&range).map(|it| it.latest_ms);
            // A time stands for the slots before it.
            let from = start.map(|it| it.earliest_ms + 1);
            let times_ms = from.zip(to).filter(|(from, to)| from <= to);
            Window { first: *range.start(), last: *range.end(), times_ms }
        };
        self.windows().into_iter().map(window).collect()
    }

    fn last_timed_in(&self, range: &RangeInclusive<Slot>) -> Option<&Segment> {
        let timed = self.segments.iter().filter(|it| it.latest_ms > 0);
        timed.filter(|it| range.contains(&it.last)).max_by_key(|it| it.last)
    }
}
