//! Decides which slots a set of objects can restore, and from which of them. It reads nothing.
//!
//! A slot can be restored if each shard that owns partitions at that slot has a base that *reaches* it:
//! the base is of that slot or an earlier one, no slot between them is missing from the journal, and
//! the shard has been given no partition meanwhile.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use gridlog_protocol::{Epoch, Placement, ShardId, Slot};

use super::segment::Segment;

/// The objects of one timeline.
///
/// Invariant: `epochs` has the epoch of each base.
#[derive(Clone, Debug, Default)]
pub(super) struct Objects {
    /// The first slot of each epoch, and its placement.
    pub epochs: BTreeMap<Epoch, (Slot, Placement)>,
    pub bases: Vec<Base>,
    pub segments: BTreeSet<Segment>,
    /// The folders of the bases that no plan may use, since nothing could show that they are right.
    pub unproven: BTreeSet<String>,
}

/// A backup of one shard. It has the partitions that the shard owns in `epoch`, and no file later than `slot`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Base {
    pub folder: String,
    pub shard: ShardId,
    pub slot: Slot,
    /// The epoch that is in force at `slot`.
    pub epoch: Epoch,
    pub bytes: u64,
    pub stored_ms: u64,
}

/// How to restore one slot.
#[derive(Debug)]
pub(super) struct Plan<'a> {
    pub epoch: Epoch,
    /// For each owner, a base and the segments that follow it. Those may overlap, and go beyond the slot.
    pub shards: Vec<(&'a Base, Vec<&'a Segment>)>,
}

impl Objects {
    pub fn plan(&self, slot: Slot) -> Option<Plan<'_>> {
        let (epoch, bases) = self.bases_for(slot, |base| self.reach(base))?;
        let with_journal = |base| (base, self.journal(base, slot).collect());
        Some(Plan { epoch, shards: bases.into_iter().map(with_journal).collect() })
    }

    /// Whether some base is unproven, and `slot` would have a plan if none were.
    pub fn covers(&self, slot: Slot) -> bool {
        !self.unproven.is_empty()
            && Objects { unproven: BTreeSet::new(), ..self.clone() }.plan(slot).is_some()
    }

    /// The slots that have a plan, in order. There is a gap between any two of the ranges.
    pub fn windows(&self) -> Vec<RangeInclusive<Slot>> {
        let reaches = BTreeMap::from_iter(self.bases.iter().map(|it| (&it.folder, self.reach(it))));
        // Only at these slots can the answer change.
        let of_bases = self.bases.iter().flat_map(|it| [it.slot, reaches[&it.folder].next()]);
        let edges = BTreeSet::from_iter(of_bases.chain(self.epochs.values().map(|it| it.0)));
        let (mut windows, mut start) = (Vec::new(), None);
        for edge in edges {
            match self.bases_for(edge, |base| reaches[&base.folder]) {
                Some(_) => start = start.or(Some(edge)),
                None => windows.extend(start.take().map(|start| start..=Slot(edge.0 - 1))),
            }
        }
        windows
    }

    /// The last slot to which this base can be replayed.
    pub fn reach(&self, base: &Base) -> Slot {
        let end = self.journal(base, Slot::MAX).last().map_or(base.slot, |it| it.last);
        let (mut held, mut previous) =
            (self.epochs[&base.epoch].1.map.held_by(base.shard), base.epoch);
        for (&epoch, (since, placement)) in self.epochs.range(base.epoch..).skip(1) {
            if *since > end {
                break;
            }
            // A journal lacks the state of a partition that arrives, even if it has been here before.
            let owned = placement.map.held_by(base.shard);
            if epoch.0 != previous.0 + 1 || !owned.without(&held).is_empty() {
                return Slot(since.0.saturating_sub(1));
            }
            (held, previous) = (owned, epoch);
        }
        end
    }

    /// The objects that are still needed for every slot from `cut` on. `cut` must have a plan.
    pub fn kept_from(&self, cut: Slot) -> Objects {
        let plan = self.plan(cut).expect("the cut is in a window");
        let base_of = |shard| plan.shards.iter().map(|it| it.0).find(|it| it.shard == shard);
        let floor = |shard| base_of(shard).map_or(cut, |base| base.slot);
        let mut kept = self.clone();
        kept.bases.retain(|base| base.slot >= floor(base.shard));
        kept.segments.retain(|segment| segment.last > floor(segment.shard));
        let oldest = kept.bases.iter().map(|base| base.epoch).min();
        kept.epochs.retain(|&epoch, _| Some(epoch) >= oldest);
        kept
    }

    pub fn segments_of(&self, shard: ShardId) -> impl Iterator<Item = &Segment> {
        let from_first = self.segments.range(Segment { shard, ..Segment::default() }..);
        from_first.take_while(move |it| it.shard == shard)
    }

    /// The last epoch that is known to have begun by `slot`, with its placement.
    pub fn epoch_at(&self, slot: Slot) -> Option<(Epoch, &Placement)> {
        let (&epoch, (_, placement)) = self.epochs.iter().rfind(|(_, it)| it.0 <= slot)?;
        Some((epoch, placement))
    }

    /// The newest base that reaches `slot`, for each owner in the placement at that slot.
    fn bases_for(&self, slot: Slot, reach: impl Fn(&Base) -> Slot) -> Option<(Epoch, Vec<&Base>)> {
        let (epoch, placement) = self.epoch_at(slot)?;
        let newest = |shard| {
            let earlier = self.bases.iter().filter(|it| it.shard == shard && it.slot <= slot);
            let usable = earlier.filter(|it| !self.unproven.contains(&it.folder));
            usable.filter(|it| reach(it) >= slot).max_by_key(|it| it.slot)
        };
        let owners = BTreeSet::from_iter(placement.map.shards());
        Some((epoch, owners.into_iter().map(newest).collect::<Option<_>>()?))
    }

    /// The segments that lead on from `base` without a hole, until one has `through`.
    pub fn journal(&self, base: &Base, through: Slot) -> impl Iterator<Item = &Segment> {
        let mut end = base.slot;
        self.segments_of(base.shard).filter(move |segment| {
            let leads_on = end < through && segment.first <= end.next() && end < segment.last;
            end = if leads_on { segment.last } else { end };
            leads_on
        })
    }
}
