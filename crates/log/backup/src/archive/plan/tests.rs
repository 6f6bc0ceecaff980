//! Every subset of a small history's objects. Each plan is judged by replaying it, without the rules that chose it.
//!
//! One partition stays on shard 0. The other is followed by shard 1 from slot 2, belongs to it from
//! slot 4, is followed by shard 0 from slot 5, and is back there from slot 6.

use gridlog_protocol::{PartitionId, ShardMap};

use super::*;

const LAST_SLOT: u64 = 8;
const MOVED: PartitionId = PartitionId(1);
/// For each epoch: its first slot, and the owner and the follower of the moved partition.
const HISTORY: [(u64, u16, Option<u16>); 5] =
    [(0, 0, None), (2, 0, Some(1)), (4, 1, None), (5, 1, Some(0)), (6, 0, None)];
const SEGMENTS: [(u16, u64, u64); 7] =
    [(0, 1, 2), (0, 3, 3), (0, 3, 5), (0, 4, 6), (0, 7, 8), (1, 2, 4), (1, 5, 6)];
const BASES: [(u16, u64); 6] = [(0, 1), (0, 3), (0, 7), (1, 1), (1, 4), (1, 5)];

fn epoch_at(slot: u64) -> usize {
    HISTORY.iter().rposition(|it| it.0 <= slot).unwrap()
}

fn add_epoch(objects: &mut Objects, epoch: usize) {
    let (since, owner, follower) = HISTORY[epoch];
    let map =
        |shard| ShardMap { spread: vec![ShardId(0)], pinned: [(MOVED, ShardId(shard))].into() };
    let placement = Placement { map: map(owner), target: follower.map(map) };
    objects.epochs.insert(Epoch(epoch as u32), (Slot(since), placement));
}

/// The objects whose bits are set, with the epochs that an archiver stores before them.
fn subset(bits: u32) -> Objects {
    let (mut objects, mut bits) = (Objects::default(), (0..).map(|it| bits >> it & 1 == 1));
    for (shard, first, last) in SEGMENTS.into_iter().filter(|_| bits.next().unwrap()) {
        let begun = (1..HISTORY.len()).filter(|&it| (first..=last).contains(&HISTORY[it].0));
        begun.for_each(|epoch| add_epoch(&mut objects, epoch));
        let (shard, first, last) = (ShardId(shard), Slot(first), Slot(last));
        let (earliest_ms, latest_ms, checksum, bytes, stored_ms) = Default::default();
        let segment =
            Segment { shard, first, last, earliest_ms, latest_ms, checksum, bytes, stored_ms };
        objects.segments.insert(segment);
    }
    for (shard, slot) in BASES.into_iter().filter(|_| bits.next().unwrap()) {
        add_epoch(&mut objects, epoch_at(slot));
        let (folder, epoch) = (format!("{shard} {slot}"), Epoch(epoch_at(slot) as u32));
        let (shard, slot) = (ShardId(shard), Slot(slot));
        objects.bases.push(Base { folder, shard, slot, epoch, bytes: 0, stored_ms: 0 });
    }
    objects
}

fn all_subsets() -> impl Iterator<Item = Objects> {
    (0..1 << (SEGMENTS.len() + BASES.len())).map(subset)
}

/// The slots whose writes the partition has after a replay of `base`. Every slot writes to it.
fn replay(objects: &Objects, base: &Base, owner_at: fn(u64) -> u16, slot: u64) -> Vec<u64> {
    let is_owned = |slot| owner_at(slot) == base.shard.0;
    let crossings = objects.crossings(base, Slot(slot));
    let mut writes = Vec::from_iter((1..=base.slot.0).filter(|_| is_owned(base.slot.0)));
    let mut applied = base.slot.0;
    for next in objects.journal(base, Slot(slot)).flat_map(|it| it.first.0..=it.last.0) {
        if applied < next && next <= slot {
            applied = next;
            let arrival = crossings.iter().find(|(it, _)| (it.slot.0, it.to) == (next, base.shard));
            if let Some((_, source)) = arrival.filter(|_| !is_owned(next - 1)) {
                writes = replay(objects, source, owner_at, next - 1);
            }
            if is_owned(next) { writes.push(next) } else { writes.clear() }
        }
    }
    writes
}

#[test]
fn every_plan_from_every_subset_gives_the_true_state_and_the_windows_list_them() {
    let mut restores = 0;
    for objects in all_subsets() {
        let windows = objects.windows();
        for slot in 1..=LAST_SLOT + 1 {
            let plan = objects.plan(Slot(slot));
            let is_listed = windows.iter().any(|it| it.contains(&Slot(slot)));
            assert_eq!(plan.is_some(), is_listed, "slot {slot} of {objects:?}");
            let Some(plan) = plan else { continue };
            let writes = Vec::from_iter(1..=slot);
            assert_eq!(plan.epoch.0 as usize, epoch_at(slot), "{plan:?}");
            for owner_at in [|_| 0, |at| HISTORY[epoch_at(at)].1] as [fn(u64) -> u16; 2] {
                let (base, _) =
                    plan.shards.iter().find(|it| it.0.shard.0 == owner_at(slot)).unwrap();
                assert_eq!(replay(&objects, base, owner_at, slot), writes, "{plan:?}");
            }
            restores += 1;
        }
    }
    assert!(restores > 1000, "only {restores} plans were made");
}

#[test]
fn a_move_leaves_a_gap_only_if_its_source_does_not_reach_the_handover() {
    let mut objects = subset(u32::MAX);
    objects.bases.retain(|it| it.slot == Slot(1));
    assert_eq!(
        (objects.windows(), objects.kept_from(Slot(8)).bases.len()),
        (vec![Slot(1)..=Slot(8)], 2)
    );
    objects = subset(u32::MAX);
    objects.bases.retain(|it| it.folder != "1 5");
    objects.segments.retain(|it| (it.shard, it.first) != (ShardId(1), Slot(5)));
    assert_eq!(objects.windows(), [Slot(1)..=Slot(4), Slot(7)..=Slot(8)]);
}

#[test]
fn a_base_reaches_no_further_than_the_memberships_that_are_known() {
    let mut objects = subset(u32::MAX);
    objects.bases.truncate(1);
    objects.epochs.remove(&Epoch(1));
    assert_eq!(objects.reach(&objects.bases[0]), Slot(3));
}

#[test]
fn pruning_keeps_every_slot_from_the_cut_on_and_makes_no_plan_wrong() {
    for objects in all_subsets().step_by(3) {
        for cut in objects.windows().into_iter().flat_map(|it| [*it.start(), *it.end()]) {
            let kept = objects.kept_from(cut);
            for slot in (1..=LAST_SLOT).map(Slot) {
                let [before, after] = [&objects, &kept].map(|it| it.plan(slot).map(|it| it.epoch));
                assert!(before == after || (slot < cut && after.is_none()), "{slot} of {kept:?}");
            }
        }
    }
    let kept = subset(u32::MAX).kept_from(Slot(8));
    assert_eq!((kept.bases.len(), kept.segments.len(), kept.epochs.len()), (1, 1, 1));
}
