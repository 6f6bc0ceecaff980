//! What the judge, `--at` and `prune` make of archives that are built by hand.

use std::sync::Arc;
use std::time::SystemTime;

use gridlog_cluster::{Config, Layout};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Stamp;
use gridlog_protocol::{Ballot, MachineId, PartitionId};
use indicatif::ProgressBar;

use super::super::timeline::name_of_base;
use super::super::{ArchiveError, Trust, When};
use super::*;
use crate::manifest::ShardCopy;

const NAME: &str = "0000000000000001-0000000000000001";

struct Archive {
    place: Place,
    config: Config,
    /// The latest.
    membership: Membership,
}

fn hash_at(slot: u64) -> StateHash {
    StateHash { slot: Slot(slot), log: slot, state: slot }
}

impl Archive {
    fn of(shards: u16, replicas: u16) -> Archive {
        let layout = Layout { shards: Some(shards), replicas: Some(replicas), ..Layout::default() };
        let membership = layout.membership().unwrap();
        let config = Config::new(membership.clone(), MachineId::constant("kv", 1));
        Archive { place: Place::in_memory(), config, membership }
    }

    /// One shard of one replica. Each stretch is a first slot and the times from there on, and has a
    /// base just before it.
    async fn with_times(stretches: &[(u64, &[u64])]) -> Timeline {
        let archive = Archive::of(1, 1);
        for &(first, times) in stretches {
            archive.base(0, first - 1).await;
            archive.segment(0, first, times, None).await;
        }
        archive.read().await
    }

    async fn write(&self, folder: &str, slot: Slot, shards: Vec<ShardCopy>) {
        let (place, progress) = (&self.place, &ProgressBar::hidden());
        let (began, patience) = (SystemTime::UNIX_EPOCH, Duration::ZERO);
        let plan = crate::Plan { id: 1, began, config: &self.config, place, patience, progress };
        let manifest =
            Manifest { id: NAME.into(), ..plan.manifest(slot, shards, &self.membership) };
        manifest.write(&place.child(&format!("{NAME}/{folder}"))).await.unwrap();
    }

    /// Returns the name of its one part.
    async fn base(&self, shard: u16, slot: u64) -> String {
        let (shard, slot, id) = (ShardId(shard), Slot(slot), format!("{shard}x{slot}"));
        let name = format!("{NAME}/parts/{id}/0");
        let journal = vec![self.place.put_part(name.clone(), vec![0]).await.unwrap()];
        let copy = ShardCopy { shard, files: Vec::new(), journal, state_hash: None };
        self.write(&format!("bases/{}", name_of_base(shard, slot, &id)), slot, vec![copy]).await;
        name
    }

    fn no_ops(&self, times: &[u64]) -> Vec<Value> {
        let ballot = Ballot { epoch: self.membership.epoch, ..Ballot::default() };
        times.iter().map(|&wall_ms| Value::no_op(Stamp { ballot, wall_ms, clock: None })).collect()
    }

    /// Returns its name.
    async fn segment(&self, shard: u16, first: u64, times: &[u64], hash: Option<u64>) -> String {
        self.store(shard, first, &self.no_ops(times), hash).await
    }

    async fn store(&self, shard: u16, first: u64, values: &[Value], hash: Option<u64>) -> String {
        let (segment, bytes) =
            Segment::pack((NAME, ShardId(shard)), Slot(first), values, hash.map(hash_at));
        self.place.put_part(segment.part_of(NAME).name, bytes).await.unwrap().name
    }

    /// Begins the next epoch at this slot, and returns the slot's value. It stores nothing.
    fn change(&mut self, slot: u64) -> Value {
        self.membership.epoch.0 += 1;
        self.membership.since = Slot(slot);
        Value::reconfigure(Arc::new(self.membership.clone()))
    }

    async fn record(&self) {
        let Membership { epoch, since, .. } = self.membership;
        self.write(&format!("epochs/{epoch}-0"), since, Vec::new()).await;
    }

    async fn read(&self) -> Timeline {
        Timeline::read(&self.place, NAME, Extent::Whole).await.unwrap()
    }

    async fn find(&self, when: When, trust: Trust) -> Result<u64, ArchiveError> {
        match Timeline::find((&self.place, None), when, trust).await.unwrap().1 {
            Ok(slot) => Ok(slot.0),
            Err(Error::Archive(error)) => Err(error),
            Err(other) => panic!("{other}"),
        }
    }
}

fn slots(timeline: &Timeline) -> Vec<(u64, u64)> {
    timeline.windows().iter().map(|it| (it.first.0, it.last.0)).collect()
}

async fn is_outside(timeline: &Timeline, ms: u64) -> bool {
    let found = timeline.slot_at(When::Time(ms)).await;
    matches!(found, Err(Error::Archive(ArchiveError::TimeOutside)))
}

#[tokio::test]
async fn a_time_is_the_last_slot_of_an_earlier_millisecond_and_is_never_in_a_gap() {
    let timeline = Archive::with_times(&[(2, &[10, 0, 20]), (5, &[30, 40]), (9, &[70, 80])]).await;
    for (ms, slot) in [(11, 2), (20, 2), (21, 4), (30, 4), (35, 5), (40, 5), (71, 9), (80, 9)] {
        assert_eq!(timeline.slot_at(When::Time(ms)).await.unwrap(), Slot(slot), "{ms}");
    }
    for ms in [5, 10, 41, 69, 70, 81] {
        assert!(is_outside(&timeline, ms).await, "{ms}");
    }
}

#[tokio::test]
async fn a_slot_without_a_time_after_a_gap_does_not_stand_for_the_gap() {
    let timeline = Archive::with_times(&[(2, &[10, 20]), (8, &[0]), (9, &[0, 70, 80])]).await;
    assert!(is_outside(&timeline, 50).await);
}

#[tokio::test]
async fn both_times_of_each_window_can_be_restored() {
    let timeline = Archive::with_times(&[(2, &[10, 20]), (4, &[30, 30]), (9, &[70, 80])]).await;
    for Window { first, last, times_ms } in timeline.windows() {
        for ms in <[u64; 2]>::from(times_ms.unwrap()) {
            assert!((first..=last).contains(&timeline.slot_at(When::Time(ms)).await.unwrap()));
        }
    }
}

#[tokio::test]
async fn a_time_that_the_clock_passed_twice_names_no_slot() {
    let timeline = Archive::with_times(&[(2, &[10, 30, 20, 40, 60]), (7, &[50, 70, 80])]).await;
    for ms in [25, 55] {
        let error = timeline.slot_at(When::Time(ms)).await.unwrap_err();
        assert!(matches!(error, Error::Archive(ArchiveError::AmbiguousTime(_))), "{error}");
    }
    assert_eq!(timeline.slot_at(When::Time(35)).await.unwrap(), Slot(4));
}

#[tokio::test]
async fn a_time_within_a_failover_is_the_slot_before_the_first_hole() {
    let archive = Archive::of(1, 1);
    let value = |(round, wall_ms)| {
        Value::no_op(Stamp { ballot: Ballot { round, ..Ballot::default() }, wall_ms, clock: None })
    };
    archive.base(0, 1).await;
    archive.store(0, 2, &[(1, 10), (2, 90), (1, 12)].map(value), None).await;
    archive.store(0, 5, &[(1, 13), (2, 90), (2, 95)].map(value), None).await;
    assert_eq!(archive.find(When::Time(50), Trust::Proven).await.unwrap(), 2);
    archive.store(0, 8, &[(3, 40), (3, 99)].map(value), None).await;
    let refusal = archive.find(When::Time(50), Trust::Proven).await;
    assert!(matches!(refusal, Err(ArchiveError::AmbiguousTime(Slot(2)))), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_was_ahead_does_not_make_an_archive_look_fresh() {
    let future = u64::MAX / 2;
    let corrected = Archive::with_times(&[(2, &[10, future]), (4, &[30, 40])]).await;
    assert_eq!(corrected.written_ms().await.unwrap(), Some(40));
    let still_ahead = Archive::with_times(&[(2, &[10, future])]).await;
    let stored_ms = still_ahead.newest_segment().unwrap().stored_ms;
    assert_eq!(still_ahead.written_ms().await.unwrap(), Some(stored_ms));
}

#[tokio::test(start_paused = true)]
async fn a_stores_clock_that_is_behind_does_not_make_a_growing_archive_look_late() {
    let archive = Archive::of(1, 1);
    archive.base(0, 1).await;
    archive.segment(0, 2, &[500_000, 501_000], None).await;
    let mut timeline = archive.read().await;
    restamp(&mut timeline, &[321_000]);
    assert_eq!(timeline.windows()[0].times_ms, Some((500_001, 501_000)));
    assert_eq!(timeline.written_ms().await.unwrap(), Some(321_000));
    archive.segment(0, 4, &[502_000], None).await;
    assert_eq!(timeline.written_ms().await.unwrap(), Some(501_000));
}

/// Says when the store took each segment.
fn restamp(timeline: &mut Timeline, stored: &[u64]) {
    let segments = std::mem::take(&mut timeline.objects.segments).into_iter().zip(stored);
    timeline.objects.segments =
        segments.map(|(it, &stored_ms)| Segment { stored_ms, ..it }).collect();
}

#[tokio::test]
async fn latest_is_refused_at_a_hole_and_the_slot_before_it_is_named() {
    let archive = Archive::of(2, 1);
    let mut names = Vec::new();
    for shard in [0, 1] {
        archive.base(shard, 1).await;
        for first in [2, 4, 6] {
            names.push(archive.segment(shard, first, &[first, first + 1], None).await);
        }
    }
    archive.segment(0, 8, &[8, 9], None).await;
    assert_eq!(archive.find(When::Latest, Trust::Proven).await.unwrap(), 7);

    archive.place.delete(&names[4]).await.unwrap();
    let hole = Shortfall::Hole { shard: ShardId(1), newest: Slot(3), end: Slot(9) };
    for extent in [Extent::Whole, Extent::Newest] {
        let timeline = Timeline::read(&archive.place, NAME, extent).await.unwrap();
        assert_eq!(timeline.complaints(), [hole.to_string()]);
    }
    let refusal = archive.find(When::Latest, Trust::Unproven).await;
    assert!(matches!(refusal, Err(ArchiveError::Short(it)) if it == hole));
    assert_eq!(archive.find(When::Slot(Slot(3)), Trust::Proven).await.unwrap(), 3);

    archive.base(1, 6).await;
    assert_eq!(archive.find(When::Latest, Trust::Proven).await.unwrap(), 7);
}

#[tokio::test]
async fn a_shard_whose_journal_ends_long_before_anothers_is_a_hole() {
    let archive = Archive::of(2, 1);
    for shard in [0, 1] {
        archive.base(shard, 1).await;
        archive.segment(shard, 2, &[1000, 2000], None).await;
    }
    archive.segment(0, 4, &[3000], None).await;
    assert_eq!(archive.read().await.left_out(), None);
    archive.segment(0, 5, &[12_000], None).await;
    let timeline = archive.read().await;
    assert_eq!((timeline.left_out(), timeline.shortfall), (Some(Duration::from_secs(10)), None));
    archive.segment(0, 6, &[60_000], None).await;
    let hole = Shortfall::Hole { shard: ShardId(1), newest: Slot(3), end: Slot(6) };
    assert_eq!(archive.read().await.shortfall, Some(hole));
}

#[tokio::test]
async fn a_membership_whose_record_is_lost_is_taken_from_the_journal() {
    let mut archive = Archive::of(1, 1);
    archive.base(0, 1).await;
    for slot in 2..20 {
        let is_change = [5, 6, 13].contains(&slot);
        let values = if is_change { vec![archive.change(slot)] } else { archive.no_ops(&[slot]) };
        archive.store(0, slot, &values, None).await;
    }
    for is_newest_recorded in [false, true] {
        let timeline = archive.read().await;
        assert_eq!(timeline.faults.is_empty(), is_newest_recorded, "{:?}", timeline.faults);
        assert_eq!(slots(&timeline), [(1, 19)]);
        for (slot, epoch) in [(4, 0), (5, 1), (6, 2), (12, 2), (13, 3), (19, 3)] {
            let manifest = timeline.manifest(Slot(slot)).await.unwrap();
            assert_eq!(manifest.membership().epoch, Epoch(epoch));
        }
        archive.record().await;
    }
}

#[tokio::test]
async fn a_base_is_offered_only_once_two_replicas_have_agreed_on_a_later_hash() {
    let archive = Archive::of(1, 2);
    archive.base(0, 1).await;
    for slot in 2..12 {
        archive.segment(0, slot, &[slot], None).await;
    }
    let timeline = archive.read().await;
    assert_eq!(slots(&timeline), []);
    assert_eq!(timeline.shortfall, Some(Shortfall::Unproven { newest: None, end: Slot(11) }));
    for when in [When::Slot(Slot(4)), When::Time(5)] {
        assert!(matches!(archive.find(when, Trust::Proven).await, Err(ArchiveError::Unproven(_))));
        assert_eq!(archive.find(when, Trust::Unproven).await.unwrap(), 4);
    }
    assert_eq!(archive.find(When::Latest, Trust::Unproven).await.unwrap(), 11);

    archive.segment(0, 12, &[12, 13], Some(12)).await;
    let timeline = archive.read().await;
    assert_eq!((slots(&timeline), &timeline.shortfall), (vec![(1, 13)], &None));
    let manifest = timeline.manifest(Slot(4)).await.unwrap();
    let attempt = &manifest.attempts[&ShardId(0)][0];
    assert_eq!((attempt.onward.len(), manifest.unproven_ends().count()), (8, 0));
    let compare = |hash| {
        let mut pending = attempt.pending(Slot(4));
        pending.compare(&[hash_at(8), hash]).and_then(|()| pending.finish()).is_ok()
    };
    assert!(compare(hash_at(12)) && !compare(hash_at(11)));
    assert!(!compare(StateHash { state: 0, ..hash_at(12) }));
    assert!(!compare(StateHash { log: 0, ..hash_at(12) }));

    let manifest = timeline.manifest(Slot(13)).await.unwrap();
    assert_eq!(Vec::from_iter(manifest.unproven_ends()), [(ShardId(0), Some(Slot(12)))]);
}

#[tokio::test]
async fn a_restore_lists_two_bases_of_a_shard_and_only_the_journal_since() {
    let archive = Archive::of(1, 2);
    for slot in 1..10 {
        archive.base(0, slot).await;
        archive.segment(0, slot + 1, &[10 * slot], Some(slot + 1)).await;
    }
    // All these bases were stored long after the slots' times, so the last is far in the future.
    let late = u64::MAX / 2;
    archive.segment(0, 11, &[late, late + 1], Some(11)).await;
    for when in [When::Latest, When::Time(late + 1)] {
        let (timeline, slot) =
            Timeline::find((&archive.place, None), when, Trust::Proven).await.unwrap();
        assert_eq!(timeline.objects.segments.first().unwrap().first, Slot(8));
        let manifest = timeline.manifest(slot.unwrap()).await.unwrap();
        assert_eq!(manifest.attempts[&ShardId(0)].len(), 2);
    }
    assert_eq!(archive.find(When::Time(55), Trust::Proven).await.unwrap(), 6);
}

#[tokio::test]
async fn a_state_hash_is_compared_during_a_move_too_since_it_leaves_out_what_is_followed() {
    let mut archive = Archive::of(2, 2);
    archive.membership.placement.map.pinned.insert(PartitionId(1), ShardId(0));
    for shard in [0, 1] {
        archive.base(shard, 1).await;
        archive.segment(shard, 2, &[2, 3], Some(3)).await;
    }
    let mut target = archive.membership.placement.map.clone();
    target.pinned.insert(PartitionId(1), ShardId(1));
    archive.membership.placement.target = Some(target);
    let values = [vec![archive.change(4)], archive.no_ops(&[5])].concat();
    archive.record().await;
    for shard in [0, 1] {
        archive.store(shard, 4, &values, Some(5)).await;
    }
    let timeline = archive.read().await;
    for (slot, wanted) in [(3, [Some(3), Some(3)]), (5, [Some(5), Some(5)])] {
        let copies = timeline.manifest(Slot(slot)).await.unwrap().shards;
        let hashed = copies.iter().map(|it| it.state_hash.map(|hash| hash.slot.0));
        assert_eq!(Vec::from_iter(hashed), wanted);
    }
}

/// The first slot that stays of five segments with these times, by the leader's clock and by the store's.
async fn first_kept(times: [u64; 5], stored: [u64; 5], keep_ms: u64) -> u64 {
    let times = times.map(|it| [it]);
    let mut timeline =
        Archive::with_times(&Vec::from_iter((2..).zip(times.iter().map(|it| &it[..])))).await;
    restamp(&mut timeline, &stored);
    timeline.prune(Duration::from_millis(keep_ms)).await.unwrap();
    slots(&Timeline::read(&timeline.place, NAME, Extent::Whole).await.unwrap())[0].0
}

#[tokio::test]
async fn pruning_counts_back_from_the_newest_slot_and_no_wrong_time_makes_it_erase_more() {
    let (right, future) = ([110, 120, 130, 140, 150], u64::MAX / 2);
    assert_eq!(first_kept(right, right, 3_600_000).await, 1);
    assert_eq!(first_kept(right, right, 0).await, 5);
    assert_eq!(first_kept(right, right, 25).await, 3);
    for wrong in [
        [110, 120, 130, 140, 9000],
        [110, 120, 130, 1, 150],
        [110, 120, 130, 140, 1],
        [future, 120, 130, 140, 150],
    ] {
        assert_eq!(first_kept(right, wrong, 25).await, 3, "stored at {wrong:?}");
        assert_eq!(first_kept(wrong, right, 25).await, 3, "written at {wrong:?}");
    }
}

#[tokio::test]
async fn a_base_that_lacks_a_part_is_named_and_is_pruned_in_its_turn() {
    let archive = Archive::of(1, 1);
    let part = archive.base(0, 1).await;
    archive.segment(0, 2, &[10, 20], None).await;
    archive.base(0, 3).await;
    archive.segment(0, 4, &[30], None).await;
    archive.place.delete(&part).await.unwrap();
    let timeline = archive.read().await;
    let [Error::Damaged { name, .. }] = &timeline.faults[..] else {
        panic!("{:?}", timeline.faults)
    };
    assert!(name.ends_with("/bases/0-1-0x1/manifest.json"), "{name}");
    timeline.prune(Duration::ZERO).await.unwrap();
    assert!(archive.read().await.faults.is_empty());
}
