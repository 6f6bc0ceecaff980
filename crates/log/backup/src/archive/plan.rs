//! Decides which slots a set of objects can restore, and from which of them. It reads nothing.
//!
//! A slot can be restored if each shard that owns partitions at that slot has a base that *reaches* it:
//! the base is of that slot or an earlier one, no slot between them is missing from the journal, and
//! each shard that has given it partitions meanwhile has a base that reaches the slot before that handover.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use gridlog_protocol::{Epoch, PartitionId, Placement, ShardId, Slot};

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

/// The end of a move. From `slot` on, `to` owns some partitions that `from` had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Handover {
    pub slot: Slot,
    /// The epoch that begins there.
    pub epoch: Epoch,
    pub from: ShardId,
    pub to: ShardId,
}

/// By each base's folder, the last slot that it reaches.
pub(super) type Reaches<'a> = BTreeMap<&'a String, Slot>;

impl Objects {
    pub fn plan(&self, slot: Slot) -> Option<Plan<'_>> {
        let (epoch, bases) = self.bases_for(slot, &self.reaches())?;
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
        let reaches = self.reaches();
        // Only at these slots can the answer change.
        let of_bases = self.bases.iter().flat_map(|it| [it.slot, reaches[&it.folder].next()]);
        let edges = BTreeSet::from_iter(of_bases.chain(self.epochs.values().map(|it| it.0)));
        let (mut windows, mut start) = (Vec::new(), None);
        for edge in edges {
            match self.bases_for(edge, &reaches) {
                Some(_) => start = start.or(Some(edge)),
                None => windows.extend(start.take().map(|start| start..=Slot(edge.0 - 1))),
            }
        }
        windows
    }

    /// The last slot to which this base can be replayed with no other shard's objects.
    pub fn reach(&self, base: &Base) -> Slot {
        self.reach_after(base, base.slot)
    }

    /// The same for a replay that has been given the partitions which arrive up to `slot`.
    pub fn reach_after(&self, base: &Base, slot: Slot) -> Slot {
        let end = self.journal(base, Slot::MAX).last().map_or(base.slot, |it| it.last);
        let epochs = || self.epochs.range(base.epoch..);
        let unknown = epochs().zip(epochs().skip(1)).find(|(a, b)| a.0.0 + 1 != b.0.0);
        // A journal lacks the state of a partition that arrives, even if it has been here before.
        let arrival = self.handovers(base.epoch).find(|it| it.to == base.shard && it.slot > slot);
        let limits = [unknown.map(|(_, (_, it))| it.0), arrival.map(|it| it.slot)];
        limits.into_iter().flatten().map(Slot::previous).fold(end, Slot::min)
    }

    /// How far each base can be replayed, with the help of the shards that give it partitions.
    pub fn reaches(&self) -> Reaches<'_> {
        let unbroken = self.bases.iter().map(|it| (&it.folder, self.reach_after(it, Slot::MAX)));
        let mut reaches = Reaches::from_iter(unbroken);
        // In order, since a source may itself need an earlier handover.
        for Handover { slot, from, to, .. } in self.handovers(Epoch(0)) {
            if self.newest_base(from, slot.previous(), &reaches).is_none() {
                for base in self.bases.iter().filter(|it| it.shard == to && it.slot < slot) {
                    reaches.insert(&base.folder, reaches[&base.folder].min(slot.previous()));
                }
            }
        }
        reaches
    }

    /// The handovers that a replay of `base` to `slot` needs, in order, each with the base of its source.
    /// Those that the sources need are among them. `base` must reach `slot`.
    pub fn crossings(&self, base: &Base, slot: Slot) -> BTreeMap<Handover, &Base> {
        let (reaches, mut found) = (self.reaches(), BTreeMap::new());
        let mut replays = vec![(base, slot)];
        while let Some((base, slot)) = replays.pop() {
            let arrivals = self.handovers(base.epoch).take_while(|it| it.slot <= slot);
            for handover in arrivals.filter(|it| it.to == base.shard) {
                let before = handover.slot.previous();
                let source = self.newest_base(handover.from, before, &reaches);
                let source = source.expect("the base reaches past this handover");
                replays
                    .extend(found.insert(handover, source).is_none().then_some((source, before)));
            }
        }
        found
    }

    /// The handovers after `epoch` has begun, in order, as far as the epochs on both sides of each are known.
    fn handovers(&self, epoch: Epoch) -> impl Iterator<Item = Handover> {
        let epochs = move || self.epochs.range(epoch..);
        let changes = epochs().zip(epochs().skip(1)).filter(|(a, b)| a.0.0 + 1 == b.0.0);
        changes.flat_map(|((_, (_, before)), (&epoch, &(slot, ref after)))| {
            let (before, after) = (&before.map, &after.map);
            let pinned = before.pinned.keys().chain(after.pinned.keys()).copied();
            let dealt_anew = (0..=u16::MAX).take_while(|_| before.spread != after.spread);
            let owners = pinned.chain(dealt_anew.map(PartitionId));
            let owners = owners.map(|it| (before.shard_of(it), after.shard_of(it)));
            let mut handovers = BTreeSet::new();
            for (from, to) in owners.filter(|(from, to)| from != to) {
                handovers.insert(Handover { slot, epoch, from, to });
            }
            handovers
        })
    }

    /// The objects that are still needed for every slot from `cut` on. `cut` must have a plan.
    pub fn kept_from(&self, cut: Slot) -> Objects {
        // A shard that owns nothing at the cut may be given partitions later.
        let (reaches, mut needed) = (self.reaches(), Vec::new());
        for shard in BTreeSet::from_iter(self.bases.iter().map(|it| it.shard)) {
            if let Some(base) = self.newest_base(shard, cut, &reaches) {
                needed.extend(self.crossings(base, cut).into_values().chain([base]));
            }
        }
        let floor = |shard| {
            needed.iter().filter(|it| it.shard == shard).map(|it| it.slot).fold(cut, Slot::min)
        };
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
    fn bases_for(&self, slot: Slot, reaches: &Reaches) -> Option<(Epoch, Vec<&Base>)> {
        let (epoch, placement) = self.epoch_at(slot)?;
        let newest = |shard| self.newest_base(shard, slot, reaches);
        let owners = BTreeSet::from_iter(placement.map.shards());
        Some((epoch, owners.into_iter().map(newest).collect::<Option<_>>()?))
    }

    fn newest_base(&self, shard: ShardId, slot: Slot, reaches: &Reaches) -> Option<&Base> {
        let earlier = self.bases.iter().filter(|it| it.shard == shard && it.slot <= slot);
        let usable = earlier.filter(|it| !self.unproven.contains(&it.folder));
        usable.filter(|it| reaches[&it.folder] >= slot).max_by_key(|it| it.slot)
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
