//! The memory of all the transactions that are undecided on a shard.

use std::ops::Range;
use std::sync::Arc;

use gridlog_execution::{GlobalState, Lane, Snapshot, Submission};
use gridlog_machine::MAX_LATER_VOTES;
use gridlog_protocol::log_format::{
    LARGEST_COUNTED_LIMIT_BYTES, MAX_OVERSIZE_FOOTPRINT_BYTES, TRANSACTION_TIMEOUT_MS,
};
use gridlog_protocol::memory::{MemoryReport, Restriction};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::{Body, Broadcast, Value};
use gridlog_protocol::{ClientId, PartitionId, Principal, Seq, ShardId, Slot, Tag, codec};

use crate::harness::{Cluster, Write, lanes, late_on_slow_log, replica_of, stamp};
use crate::scripted::{Quirk, Script, Scripted, many};

const LIMIT_BYTES: u64 = 64 << 20;
const MOST_BYTES: u64 = LIMIT_BYTES / 8 + MAX_OVERSIZE_FOOTPRINT_BYTES;

type Tenant = (Principal, ClientId);

fn limited(shards: u16, lanes: usize) -> Cluster<Scripted> {
    let mut cluster = Cluster::new(shards, lanes);
    report_limits(&mut cluster, LIMIT_BYTES);
    cluster
}

fn report_limits(cluster: &mut Cluster<Scripted>, limit_bytes: u64) {
    for shard in cluster.membership.shards() {
        let (replica, restriction) = (replica_of(shard), Restriction::None);
        let report = MemoryReport { shard, replica, measured_ms: 0, limit_bytes, restriction };
        cluster.add_broadcast(Broadcast::Memory(&codec::encode(&report)));
    }
    cluster.tick(0);
}

fn tenant(cluster: &mut Cluster<Scripted>, number: u64) -> Tenant {
    let tag = cluster.add_open_as(Principal(number));
    cluster.tick(0);
    (Principal(number), cluster.opened(tag))
}

/// Logs a transaction that conflicts with none of another `seq` or tenant.
fn send(
    cluster: &mut Cluster<Scripted>,
    (principal, client): Tenant,
    seq: u16,
    partitions: impl IntoIterator<Item = u16>,
    bytes: usize,
) -> Tag {
    let script = Script { padding: vec![0; bytes], ..Script::on(principal.0 as u16 * 1000 + seq) };
    cluster.write(&Write { principal, ..script.write(client, seq.into(), many(partitions)) })
}

/// Sixteen tenants send transactions of several shapes, each to partitions of its own, and no vote is
/// logged. Returns how many were not refused.
fn flood(cluster: &mut Cluster<Scripted>, step: usize) -> usize {
    let (mut partitions, mut admitted) = ((2..).step_by(step), 0);
    for number in 0..16 {
        let tenant = tenant(cluster, number);
        let shapes = [(120, 255 << 10), (2, 255 << 10), (8, 8 << 10), (60, 0)].repeat(4);
        for (seq, (count, bytes)) in (1..).zip(shapes) {
            let tag = send(cluster, tenant, seq, partitions.by_ref().take(count), bytes);
            admitted += usize::from(cluster.refusal(tag).is_none());
        }
    }
    admitted
}

/// The size of the snapshots, which share nothing. A restart takes as much.
fn saved_bytes(lanes: &[Lane<Scripted>]) -> u64 {
    let size = |snapshot: Snapshot<Scripted>| {
        let mut bytes = Vec::new();
        snapshot.write_to(&mut bytes).unwrap();
        bytes.len() as u64
    };
    let of_lane = |lane: &Lane<Scripted>| {
        let used = lane.changed_since(Slot(0)).into_iter();
        used.map(|id| size(lane.snapshot(id).unwrap())).sum::<u64>()
    };
    lanes.iter().map(of_lane).sum()
}

#[test]
fn the_transactions_of_all_tenants_together_are_bounded_on_any_number_of_lanes() {
    let admitted = [1, 3].map(|lanes| {
        let mut cluster = limited(1, lanes);
        let admitted = flood(&mut cluster, 1);
        let saved = saved_bytes(&cluster.lanes);
        assert!(saved <= MOST_BYTES, "the snapshots take {saved} bytes");
        assert!(cluster.lanes.iter().all(|it| it.global() == cluster.lanes[0].global()));
        admitted
    });
    assert_eq!(admitted[0], admitted[1]);
}

/// What a transaction of two participants counts for at least, and how many of those the allowance holds.
const SMALL_BYTES: u64 = 2 * (1400 + 384 + 2 * 64);
const IN_ALLOWANCE: u64 = LIMIT_BYTES / 16 / SMALL_BYTES;

/// Logs so many small transactions in one slot, each for two of `partitions`.
fn send_small(
    cluster: &mut Cluster<Scripted>,
    (principal, client): Tenant,
    seqs: Range<u64>,
    partitions: &mut impl Iterator<Item = u16>,
) -> Vec<Tag> {
    let add = |seq| {
        let write = Script::default().write(client, seq, many(partitions.by_ref().take(2)));
        cluster.add(&Write { principal, ..write })
    };
    let tags = seqs.map(add).collect();
    cluster.tick(0);
    tags
}

fn admitted(cluster: &Cluster<Scripted>, tags: &[Tag]) -> u64 {
    tags.iter().filter(|&&tag| cluster.refusal(tag).is_none()).count() as u64
}

#[test]
fn small_transactions_are_bounded_for_as_long_as_no_vote_or_abort_is_logged() {
    let counts = [1, 3].map(|lanes| {
        let (mut cluster, mut partitions, mut tags) = (limited(1, lanes), 1..u16::MAX, Vec::new());
        for number in 0..8 {
            let tenant = tenant(&mut cluster, number);
            tags.extend(send_small(&mut cluster, tenant, 1..3000, &mut partitions));
            assert_eq!(cluster.refusal(tags[tags.len() - 2999]), None, "a newcomer is refused");
            cluster.tick(TRANSACTION_TIMEOUT_MS);
        }
        let bytes: u64 = cluster.lanes.iter().map(Lane::size_bytes).sum();
        assert!(bytes <= LIMIT_BYTES / 8 + LIMIT_BYTES / 16, "the state takes {bytes} bytes");
        assert!(cluster.lanes.iter().all(|it| it.global() == cluster.lanes[0].global()));
        admitted(&cluster, &tags)
    });
    assert_eq!(counts[0], counts[1]);
}

#[test]
fn a_shard_that_spends_much_of_its_allowance_gets_one_that_follows_its_limit() {
    let in_unreported_allowance = LARGEST_COUNTED_LIMIT_BYTES / 16 / SMALL_BYTES;
    let (mut cluster, mut seq) = (Cluster::<Scripted>::new(1, 2), 1);
    let tenant = tenant(&mut cluster, 1);
    let mut trips_of = |cluster: &mut Cluster<_>, count| {
        seq += count;
        send_small(cluster, tenant, seq - count..seq, &mut (1..u16::MAX).cycle());
        cluster.settle()
    };
    assert_eq!(trips_of(&mut cluster, in_unreported_allowance / 4), 1);
    assert!(!cluster.lanes[0].measure().wants_limit);
    assert_eq!(trips_of(&mut cluster, in_unreported_allowance / 2), 1);
    assert!(cluster.lanes.iter().all(|lane| lane.measure().wants_limit));
    report_limits(&mut cluster, 4 * LARGEST_COUNTED_LIMIT_BYTES);
    let trips = [(); 3].map(|()| trips_of(&mut cluster, in_unreported_allowance * 3 / 2));
    assert_eq!(trips, [1, 1, 2]);
}

#[test]
fn small_transactions_that_end_give_their_room_back_at_once_and_a_few_need_no_record_for_that() {
    let (mut cluster, mut seq) = (limited(1, 2), 1);
    let tenant = tenant(&mut cluster, 1);
    let mut trips_of = |cluster: &mut Cluster<_>, count| {
        seq += count;
        let tags = send_small(cluster, tenant, seq - count..seq, &mut (1..u16::MAX));
        let trips = cluster.settle();
        tags.into_iter().for_each(|tag| _ = cluster.seen(tag));
        trips
    };
    assert_eq!(trips_of(&mut cluster, IN_ALLOWANCE * 3 / 4), 1);
    (0..10).for_each(|_| assert_eq!(trips_of(&mut cluster, IN_ALLOWANCE * 3 / 4), 2));
    assert!(cluster.late().is_empty());
    cluster.tick(TRANSACTION_TIMEOUT_MS);
    assert_eq!([1, 100].map(|count| trips_of(&mut cluster, count)), [2, 1]);
}

/// Logs what has been submitted, and the aborts that are due on a log with syncs of this length.
fn slow_trip(cluster: &mut Cluster<Scripted>, sync_ms: u64) {
    let late = late_on_slow_log(&cluster.lanes, sync_ms);
    cluster.votes.extend(late.into_iter().filter(Submission::is_abort));
    cluster.trip(sync_ms);
}

#[test]
fn a_wide_transaction_with_the_most_turns_commits_on_a_slow_log() {
    let mut cluster = limited(2, 2);
    cluster.set_session_ttl(1_000_000);
    let client = cluster.open();
    cluster.add_renew(client, 0);
    let script = Script { later_voters: vec![2; MAX_LATER_VOTES], ..Script::on(5) };
    let tag = cluster.write(&script.write(client, 1, many(1..=20)));
    while !cluster.votes.is_empty() {
        cluster.tick(2500);
        slow_trip(&mut cluster, 2500);
    }
    assert_eq!(cluster.seen(tag).runs, 1);
}

#[test]
fn a_transaction_that_needs_a_dead_shard_times_out_after_a_second_or_four_syncs() {
    for (sync_ms, timeout_ms) in [(0, 1000), (10, 1000), (250, 1000), (700, 2800)] {
        let mut cluster = limited(2, 1);
        let tenant = tenant(&mut cluster, 1);
        send(&mut cluster, tenant, 1, [2, 1], 0);
        cluster.lanes.pop();
        cluster.votes = cluster.late();
        cluster.trip(timeout_ms - 1);
        assert_eq!(late_on_slow_log(&cluster.lanes, sync_ms), []);
        cluster.tick(1);
        assert!(matches!(&late_on_slow_log(&cluster.lanes, sync_ms)[..], [it] if it.is_abort()));
    }
}

#[test]
#[should_panic(expected = "slow-log-holds-locks-too-long")]
fn a_transaction_that_needs_a_dead_shard_is_given_up_after_a_second_on_a_slow_log() {
    let mut cluster = limited(2, 1);
    let tenant = tenant(&mut cluster, 1);
    send(&mut cluster, tenant, 1, [2, 1], 0);
    cluster.lanes.pop();
    cluster.votes = cluster.late();
    cluster.trip(1000);
    let late = late_on_slow_log(&cluster.lanes, 700);
    assert!(late.iter().any(|it| it.is_abort()), "slow-log-holds-locks-too-long");
}

#[test]
fn small_transactions_are_bounded_on_a_slow_log_though_their_timeouts_are_long() {
    const SYNC_MS: u64 = 2500;
    let (mut cluster, mut partitions) = (limited(1, 1), (3..u16::MAX).cycle());
    cluster.set_session_ttl(1_000_000);
    let (quick, (principal, client)) = (cluster.open(), tenant(&mut cluster, 1));
    cluster.add_renew(quick, 0);
    cluster.add_broadcast(Broadcast::Renew { principal, client, floor: Seq(0) });
    let mut stuck = Vec::new();
    for round in 0..16 {
        let seqs = round * 1200 + 1..round * 1200 + 1200;
        stuck.extend(send_small(&mut cluster, (principal, client), seqs, &mut partitions));
        // They stay undecided, as if they waited in their last turns. Another one ends after one trip.
        cluster.votes.clear();
        cluster.write(&Script::on(5).with(2, Quirk::Aborts).write(quick, round + 1, many([1, 2])));
        cluster.trip(SYNC_MS);
    }
    let count = admitted(&cluster, &stuck);
    assert!(
        count <= 4 * IN_ALLOWANCE,
        "{count} are undecided, and an allowance holds {IN_ALLOWANCE}"
    );
}

#[test]
fn a_shard_gets_its_room_back_though_the_first_participant_is_on_one_that_did_not_count() {
    let mut cluster = limited(2, 2);
    let tenant = tenant(&mut cluster, 1);
    send_small(&mut cluster, tenant, 1..IN_ALLOWANCE + 10, &mut (2..).step_by(2));
    cluster.settle();
    let tag = send(&mut cluster, tenant, 5000, [1, 2, 4], 0);
    assert_eq!((cluster.settle(), cluster.runs_of([1])), (2, [1]));
    cluster.seen(tag);
    cluster.tick(TRANSACTION_TIMEOUT_MS);
    assert!(cluster.late().is_empty());
}

#[test]
fn a_newcomer_and_small_transactions_go_on_beside_a_flood() {
    let mut cluster = limited(1, 2);
    flood(&mut cluster, 1);
    cluster.votes.clear();
    let quiet = tenant(&mut cluster, 50);
    let mut tags = vec![send(&mut cluster, quiet, 1, 60_000..60_010, 100)];
    tags.extend((2..200).map(|seq| send(&mut cluster, quiet, seq, [60_000, 60_001], 100)));
    cluster.settle();
    tags.into_iter().for_each(|tag| _ = cluster.seen(tag));
}

#[test]
fn a_transaction_that_can_never_fit_in_the_pool_runs_beside_others_of_its_tenant() {
    let mut cluster = limited(1, 2);
    let tenant = tenant(&mut cluster, 1);
    let modest = send(&mut cluster, tenant, 1, 1000..1010, 0);
    let [widest, second] = [2, 3].map(|seq| send(&mut cluster, tenant, seq, 1..=480, 0));
    assert_eq!([widest, second].map(|tag| cluster.refusal(tag)), [None, Some(Refusal::Again)]);
    cluster.settle();
    assert_eq!([modest, widest].map(|tag| cluster.seen(tag).runs), [1, 1]);
}

#[test]
fn a_transaction_of_any_width_runs_beside_narrower_ones_of_its_tenant() {
    for (narrow_count, width) in [(1, 240), (10, 225), (30, 180)] {
        let mut cluster = limited(1, 2);
        let tenant = tenant(&mut cluster, 1);
        let narrow = |seq| send(&mut cluster, tenant, seq, 1000..1030, 0);
        let mut tags = Vec::from_iter((1..=narrow_count).map(narrow));
        tags.push(send(&mut cluster, tenant, 100, 1..=width, 0));
        let refused = tags.iter().position(|&tag| cluster.refusal(tag).is_some());
        assert_eq!(refused, None, "{width} participants beside {narrow_count} transactions");
        cluster.settle();
        tags.into_iter().for_each(|tag| _ = cluster.seen(tag));
    }
}

#[test]
fn a_tenant_that_has_filled_its_share_with_like_transactions_leaves_the_place_beside_the_pool() {
    let mut cluster = limited(1, 2);
    let [busy, other] = [1, 2].map(|number| tenant(&mut cluster, number));
    let tags = Vec::from_iter((1..=60).map(|seq| send(&mut cluster, busy, seq, 1000..1030, 0)));
    assert_eq!(cluster.refusal(tags[59]), Some(Refusal::Again));
    let widest = send(&mut cluster, other, 1, 1..=480, 0);
    assert_eq!(cluster.refusal(widest), None);
}

#[test]
fn participants_share_a_command_and_it_is_counted_once() {
    let mut cluster = limited(1, 1);
    let tenant = tenant(&mut cluster, 1);
    send(&mut cluster, tenant, 1, 1..=120, 255 << 10);
    assert!((255 << 10..1 << 20).contains(&cluster.lanes[0].size_bytes()));
}

#[test]
fn room_comes_back_after_a_commit_even_if_the_record_that_says_so_is_lost() {
    let mut cluster = limited(1, 2);
    let tenant = tenant(&mut cluster, 1);
    let wide = |cluster: &mut Cluster<_>, seq| send(cluster, tenant, seq, 1..=120, 255 << 10);
    let [first, refused] = [1, 2].map(|seq| wide(&mut cluster, seq));
    assert_eq!(cluster.refusal(refused), Some(Refusal::Again));
    cluster.settle();
    assert_eq!(cluster.seen(first).runs, 1);

    let second = wide(&mut cluster, 2);
    cluster.trip(0);
    assert_eq!(cluster.seen(second).runs, 2);
    cluster.votes.clear();
    let refused = wide(&mut cluster, 3);
    assert_eq!(cluster.refusal(refused), Some(Refusal::Again));
    cluster.tick(TRANSACTION_TIMEOUT_MS);
    cluster.votes = cluster.late();
    cluster.settle();
    let third = wide(&mut cluster, 3);
    cluster.settle();
    assert_eq!(cluster.seen(third).runs, 3);
    assert!(cluster.holds_nothing(1..=120));
}

#[test]
fn a_transaction_that_one_shard_has_no_room_for_runs_nowhere() {
    let mut cluster = limited(2, 2);
    let tenant = tenant(&mut cluster, 1);
    send(&mut cluster, tenant, 1, (2..242).step_by(2), 255 << 10);
    cluster.votes.clear();
    let tag =
        send(&mut cluster, tenant, 2, [1].into_iter().chain((302..542).step_by(2)), 255 << 10);
    cluster.settle();
    assert_eq!(cluster.refusal(tag), Some(Refusal::Again));
    assert_eq!(cluster.runs_of([1, 302]), [0, 0]);
    assert!(cluster.state(1).reserved.is_empty());
}

#[test]
fn both_shards_of_a_moving_partition_decide_alike_though_only_one_is_flooded() {
    let (mut cluster, moving) = (limited(2, 1), (1..80).step_by(2).map(PartitionId));
    let mut placement = cluster.membership.placement.clone();
    let target = placement.target.insert(placement.map.clone());
    moving.clone().for_each(|id| target.put(id, ShardId(0)));
    (cluster.membership.epoch.0, cluster.membership.placement) = (1, placement);
    let body = Body::Reconfigure(Arc::new(cluster.membership.clone()));
    cluster.apply(Value { stamp: stamp(1, None), body });
    let pending = cluster.lanes[0].pending().unwrap().0.clone();
    cluster.lanes[0].admit_rest(&pending);

    flood(&mut cluster, 2);
    cluster.votes.clear();
    let tenant = tenant(&mut cluster, 50);
    let ids = || moving.clone().map(|id| id.0);
    let [first, second] = [1, 2].map(|seq| send(&mut cluster, tenant, seq, ids(), 255 << 10));
    cluster.settle();
    assert_eq!((cluster.seen(first).runs, cluster.refusal(second)), (1, Some(Refusal::Again)));
    let small = send_small(&mut cluster, tenant, 3..3000, &mut ids().cycle());
    assert!((IN_ALLOWANCE..2997).contains(&admitted(&cluster, &small)));
    cluster.settle();
    for id in moving {
        let [followed, held] =
            [0, 1].map(|lane| cluster.lanes[lane].snapshot(id).unwrap().machine_mut().clone());
        assert_eq!(followed, held);
    }
}

#[test]
fn a_journal_of_format_2_is_replayed_without_the_limit() {
    let mut cluster = Cluster::new(1, 1);
    let old = GlobalState::genesis(&cluster.membership).under_format_2();
    cluster.lanes = lanes(ShardId(0), 1, &old);
    report_limits(&mut cluster, LIMIT_BYTES);
    let tenant = tenant(&mut cluster, 1);
    let tags = [1, 2, 3].map(|seq| send(&mut cluster, tenant, seq, 1..=120, 255 << 10));
    cluster.settle();
    assert_eq!(tags.map(|tag| cluster.seen(tag).runs), [1, 2, 3]);
}

#[test]
fn partitions_that_were_made_only_for_a_transaction_are_freed_when_it_ends() {
    let mut cluster = limited(1, 1);
    let tenant = tenant(&mut cluster, 1);
    send(&mut cluster, tenant, 1, 1..=500, 0);
    cluster.votes.clear();
    assert_eq!(cluster.lanes[0].weigh().len(), 500);
    cluster.tick(TRANSACTION_TIMEOUT_MS);
    cluster.votes = cluster.late();
    cluster.settle();
    let left = cluster.lanes[0].weigh().len();
    assert!(left <= 1, "{left} partitions are still in memory");
}

#[test]
fn a_tenant_that_always_asks_first_does_not_keep_the_place_beside_the_pool_from_another() {
    for (shards, trip_ms, greedy_count) in [(1, 50, 1), (2, 50, 1), (1, 2500, 1), (2, 50, 3)] {
        let mut cluster = limited(shards, 2);
        cluster.set_session_ttl(1_000_000);
        let tenants = Vec::from_iter((0..=greedy_count).map(|it| tenant(&mut cluster, it)));
        for &(principal, client) in &tenants {
            cluster.add_broadcast(Broadcast::Renew { principal, client, floor: Seq(0) });
        }
        let (quiet, greedy) = tenants.split_first().unwrap();
        let mut has_run = |seq| {
            for &tenant in greedy.iter().cycle().skip(seq as usize).take(greedy.len()) {
                send(&mut cluster, tenant, seq, 1..=120 * shards, 64 << 10);
            }
            let tag = send(&mut cluster, *quiet, seq, 1001..=1000 + 120 * shards, 64 << 10);
            (0..2).for_each(|_| cluster.trip(trip_ms));
            cluster.refusal(tag).is_none() && cluster.seen(tag).runs == 1
        };
        let most_tries = if greedy_count == 1 { 50 } else { 200 };
        assert!((1..=most_tries).any(&mut has_run), "{shards} shards, trips of {trip_ms} ms");
    }
}

#[test]
fn the_place_beside_the_pool_is_not_kept_for_a_tenant_that_has_stopped_asking() {
    let mut cluster = limited(1, 1);
    let tenants = Vec::from_iter((0..20).map(|it| tenant(&mut cluster, it)));
    tenants.iter().for_each(|&it| _ = send(&mut cluster, it, 1, 1..=120, 64 << 10));
    cluster.settle();
    cluster.tick(TRANSACTION_TIMEOUT_MS);
    for &tenant in &tenants {
        let tag = send(&mut cluster, tenant, 2, 1..=120, 64 << 10);
        cluster.settle();
        cluster.seen(tag);
    }
}
