//! Who waits for whom in a lock queue, and how its room is shared.

use gridlog_execution::{MAX_LOCK_QUEUE_COMMANDS, Snapshot, Submission, lane_of};
use gridlog_machine::MAX_VOTE_BYTES;
use gridlog_protocol::log_format::{LONGEST_JOINED_WAIT_MS, MAX_LOCK_QUEUE_BYTES};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{ClientId, PartitionId, Principal, Route, Slot, Tag};

use crate::harness::{Cluster, SESSION_TTL_MS, Write, one, two};
use crate::scripted::{Quirk, Script, Scripted, locked, many};

const AGAIN: Option<Refusal> = Some(Refusal::Again);
/// Stands for the catalogue, which every tenant's transactions may need.
const SHARED: u16 = 60_000;

fn range(start: u16, end: u16) -> Script {
    Script { locks: vec![(start, end)], ..Script::default() }
}

/// The trip through the log in which each request is answered, counting from 0 for none.
fn trips_until_answered<const N: usize>(
    cluster: &mut Cluster<Scripted>,
    tags: [Tag; N],
) -> [u32; N] {
    let mut trips = [0; N];
    while tags.iter().any(|tag| !cluster.replies.contains_key(tag)) {
        assert!(!cluster.votes.is_empty(), "nothing more will happen");
        (0..N).for_each(|at| trips[at] += u32::from(!cluster.replies.contains_key(&tags[at])));
        cluster.trip(0);
    }
    tags.iter().for_each(|&tag| assert_eq!(cluster.refusal(tag), None));
    trips
}

fn open_as(cluster: &mut Cluster<Scripted>, tenant: u64) -> ClientId {
    let opening = cluster.add_open_as(Principal(tenant));
    cluster.tick(0);
    cluster.opened(opening)
}

/// Logs these commands of a tenant in one slot, and counts those that are not refused.
fn flood(
    cluster: &mut Cluster<Scripted>,
    tenant: u64,
    commands: impl IntoIterator<Item = (Script, Route)>,
) -> usize {
    let (client, principal) = (open_as(cluster, tenant), Principal(tenant));
    let mut add = |(seq, (script, route)): (u64, (Script, Route))| {
        cluster.add(&Write { principal, ..script.write(client, seq, route) })
    };
    let tags: Vec<_> = (1..).zip(commands).map(&mut add).collect();
    cluster.tick(0);
    tags.into_iter().filter(|&tag| cluster.refusal(tag).is_none()).count()
}

fn write_as(cluster: &mut Cluster<Scripted>, tenant: u64, script: Script, route: Route) -> Tag {
    let client = open_as(cluster, tenant);
    cluster.write(&Write { principal: Principal(tenant), ..script.write(client, 1, route) })
}

#[test]
fn transactions_wait_in_log_order_and_only_for_those_that_they_overlap() {
    let (mut cluster, client, first) = locked();
    let [beside, over, behind, apart] = [range(0, 5), range(5, 8), range(7, 9), range(9, 20)]
        .map(|script| script.write(client, script.locks[0].0 as u64 + 2, two(2, 1)))
        .map(|write| cluster.write(&write));
    let trips = trips_until_answered(&mut cluster, [first, beside, over, behind, apart]);
    assert_eq!(trips, [1, 1, 2, 3, 1]);
}

#[test]
fn a_vote_that_comes_early_waits_with_its_command() {
    let (mut cluster, client, _) = locked();
    let late = std::mem::take(&mut cluster.votes);
    let second = cluster.write(&Script::on(5).write(client, 2, two(2, 3)));
    cluster.settle();
    assert!(!cluster.replies.contains_key(&second));

    cluster.votes = late;
    cluster.settle();
    assert_eq!((cluster.seen(second).runs, cluster.runs_of([3])), (2, [1]));
}

#[test]
fn a_transaction_still_waits_for_the_holder_when_the_one_between_them_aborts() {
    let (mut cluster, client, _) = locked();
    let late = std::mem::take(&mut cluster.votes);
    cluster.add(&Script::on(5).with(3, Quirk::Aborts).write(client, 2, two(1, 3)));
    let third = cluster.write(&Script::on(5).write(client, 3, two(1, 4)));
    cluster.settle();
    assert!(!cluster.replies.contains_key(&third));
    cluster.votes = late;
    assert_eq!(trips_until_answered(&mut cluster, [third]), [2]);
}

#[test]
fn a_write_waits_only_for_a_granted_lock_and_runs_at_a_position_of_its_own() {
    let (mut cluster, client, transaction) = locked();
    cluster.write(&range(5, 8).write(client, 2, two(1, 3)));
    let [beside, under_waiter] = [(3, 4), (4, 7)]
        .map(|(seq, key)| cluster.write(&Script::on(key).write(client, seq, one(1))));
    let waiting = cluster.write(&Script::on(5).write(client, 5, one(2)));
    let own = cluster.lanes[0].global().last_position();
    assert_eq!([beside, under_waiter].map(|tag| cluster.seen(tag).runs), [1, 2]);

    cluster.trip(10);
    assert!(!cluster.replies.contains_key(&waiting));
    cluster.trip(10);
    let at = cluster.moment(waiting);
    assert_eq!((at.position, at.log_ms), (own, 20));
    assert!(at.commit > cluster.moment(transaction).commit);
}

#[test]
fn waiting_writes_run_together_and_keep_their_place_against_later_transactions() {
    let (mut cluster, client, _) = locked();
    let tags = [(2, one(1)), (3, one(1)), (4, one(1)), (5, many([1])), (6, one(1))]
        .map(|(seq, route)| cluster.write(&Script::on(5).write(client, seq, route)));
    assert_eq!(trips_until_answered(&mut cluster, tags), [2, 2, 2, 3, 4]);
}

#[test]
fn a_hot_key_is_free_again_as_soon_as_no_transaction_holds_it() {
    let (mut cluster, client, _) = locked();
    let waiting = cluster.write(&Script::on(5).write(client, 2, one(1)));
    cluster.trip(0);
    let later = cluster.write(&Script::on(5).write(client, 3, one(1)));
    assert_eq!(trips_until_answered(&mut cluster, [waiting, later]), [1, 0]);
}

#[test]
fn a_retry_does_not_wait_and_nothing_that_waits_outlives_its_session() {
    let mut cluster = Cluster::<Scripted>::new(2, 2);
    let client = cluster.open();
    cluster.write(&Script::on(5).write(client, 1, one(1)));
    cluster.write(&Script::on(5).write(client, 2, two(1, 2)));
    let [retry, waiting] =
        [1, 3].map(|seq| cluster.write(&Script::on(5).write(client, seq, one(1))));
    assert_eq!(cluster.seen(retry).runs, 1);
    cluster.tick(2 * SESSION_TTL_MS);
    cluster.settle();
    assert_eq!((cluster.refusal(waiting), cluster.runs_of([1, 2])), (AGAIN, [1, 0]));
    assert!(cluster.holds_nothing([1, 2]));
}

#[test]
fn a_transaction_is_refused_rather_than_wait_behind_one_that_has_waited_long() {
    let (mut cluster, client, _) = locked();
    let late = std::mem::take(&mut cluster.votes);
    cluster.tick(LONGEST_JOINED_WAIT_MS);
    let in_time = cluster.write(&Script::on(5).write(client, 2, two(1, 3)));
    cluster.tick(1);
    let [refused, apart, write] = [(3, 5, two(4, 1)), (4, 6, two(4, 1)), (5, 5, one(1))]
        .map(|(seq, key, route)| cluster.write(&Script::on(key).write(client, seq, route)));
    cluster.settle();
    assert_eq!((cluster.refusal(refused), cluster.seen(apart).runs), (AGAIN, 1));
    cluster.votes = late;
    assert_eq!(trips_until_answered(&mut cluster, [in_time, write]), [2, 3]);
}

#[test]
fn a_burst_on_one_key_is_admitted_only_as_far_as_the_log_can_carry_it_soon() {
    for (trip_ms, admitted) in [(0, 101), (10, 12), (40, 3), (200, 1)] {
        let mut cluster = Cluster::<Scripted>::new(2, 1);
        for _ in 0..8 {
            write_as(&mut cluster, 1, Script::on(5), two(1, 2));
            cluster.trip(trip_ms);
        }
        assert_eq!(flood(&mut cluster, 1, vec![(Script::on(5), two(1, 2)); 500]), admitted);
        assert_eq!(flood(&mut cluster, 1, (6..500).map(|key| (Script::on(key), two(1, 2)))), 494);
        cluster.settle();
        assert_eq!(cluster.runs_of([1, 2]), [8 + 494 + admitted as u64; 2]);
    }
}

/// Two transactions contend for each of ten keys in every trip of 50 ms.
#[test]
fn a_wide_transaction_gets_into_a_range_that_is_always_contended_only_if_it_insists() {
    for insists in [false, true] {
        let mut cluster = Cluster::<Scripted>::new(2, 1);
        let mut wide = Vec::new();
        for trip in 0..40 {
            flood(&mut cluster, 1, (0..20).map(|key| (Script::on(key / 2), two(1, 2))));
            if trip >= 10 && trip % 10 == 0 {
                wide.push(write_as(&mut cluster, 2, Script { insists, ..range(0, 10) }, two(1, 2)));
            }
            cluster.trip(50);
        }
        for tag in wide {
            assert!(cluster.replies.contains_key(&tag), "it has waited for ten trips");
            assert_eq!(cluster.refusal(tag), if insists { None } else { AGAIN });
        }
    }
}

#[test]
fn a_tenant_gets_half_of_a_queue_and_its_refused_commands_run_nowhere() {
    let mut cluster = Cluster::<Scripted>::new(2, 2);
    let share = MAX_LOCK_QUEUE_COMMANDS / 2;
    for round in 1..=2 {
        let holder = [(Script::on(5), two(1, 2))];
        let writes = vec![(Script::on(5), one(1)); share + 10];
        assert_eq!(flood(&mut cluster, 1, holder.into_iter().chain(writes)), share);
        let late = std::mem::take(&mut cluster.votes);
        let refused = [two(1, 3), two(4, 1)].map(|it| write_as(&mut cluster, 1, Script::on(6), it));
        let others = write_as(&mut cluster, 2, Script::on(6), two(1, 5));
        cluster.settle();
        assert_eq!(
            (refused.map(|tag| cluster.refusal(tag)), cluster.runs_of([3, 4])),
            ([AGAIN; 2], [0; 2])
        );
        assert_eq!(cluster.refusal(others), None);

        cluster.votes = late;
        cluster.settle();
        assert_eq!(cluster.runs_of([1, 5]), [round * (share as u64 + 1), round]);
    }
}

#[test]
fn greedy_tenants_leave_room_for_a_newcomer_and_take_bounded_memory() {
    let large = |key| (Script { padding: vec![0; 128 << 10], ..Script::on(key) }, two(1, 2));
    let mut cluster = Cluster::<Scripted>::new(2, 1);
    let admitted =
        [1, 2, 3, 4, 5, 6].map(|it| flood(&mut cluster, it, vec![large(it as u16); 200]));
    assert!(admitted.is_sorted_by(|more, fewer| more > fewer), "{admitted:?}");
    assert!(cluster.lanes.iter().all(|lane| lane.size_bytes() < MAX_LOCK_QUEUE_BYTES as u64));
    let newcomer = write_as(&mut cluster, 9, Script::on(9), two(1, 2));
    assert_eq!(trips_until_answered(&mut cluster, [newcomer]), [1]);
}

#[test]
fn aborts_that_cannot_reach_the_log_are_bounded_and_commands_go_on_once_they_can() {
    let mut cluster = Cluster::<Scripted>::new(2, 1);
    let mut remembered_after_flood = || {
        flood(&mut cluster, 1, vec![(Script::on(5), two(1, 2)); MAX_LOCK_QUEUE_COMMANDS]);
        cluster.votes.clear();
        cluster.late().len()
    };
    let full = remembered_after_flood();
    assert_eq!(remembered_after_flood(), full);

    while !cluster.late().is_empty() {
        cluster.votes = cluster.late();
        cluster.settle();
    }
    assert!(cluster.holds_nothing([1, 2]));
    let next = write_as(&mut cluster, 1, Script::on(5), two(1, 2));
    assert_eq!(trips_until_answered(&mut cluster, [next]), [1]);
}

#[test]
fn the_votes_of_other_participants_count_against_a_tenants_share() {
    // Partition 1 is blocked in the first case. In the second it has voted, and partition 3 has not.
    for is_blocked in [true, false] {
        let mut cluster = Cluster::<Scripted>::new(2, 1);
        write_as(&mut cluster, 1, range(0, 99), two(if is_blocked { 1 } else { 3 }, 5));
        let late = std::mem::take(&mut cluster.votes);
        let bound = MAX_LOCK_QUEUE_BYTES / 2 / MAX_VOTE_BYTES;
        let large = |key: u16| Script::on(key).with(100 + key, Quirk::Casts(MAX_VOTE_BYTES));
        flood(
            &mut cluster,
            1,
            (0..3 * bound as u16).map(|key| (large(key), many([1, 3, 100 + key]))),
        );
        cluster.settle();
        let held = cluster.lanes[1].snapshot(PartitionId(1)).unwrap().size_bytes();
        assert!(held <= MAX_LOCK_QUEUE_BYTES as u64 / 2, "{held}");
        cluster.votes = late;
        cluster.settle();
        assert!(cluster.holds_nothing([1, 3]));
        let [runs] = cluster.runs_of([1]);
        assert!(runs >= bound as u64 - 1, "only {runs} fitted");
    }
}

#[test]
fn a_participant_that_has_voted_and_has_no_room_still_commits_if_the_last_vote_comes_first() {
    let mut cluster = Cluster::<Scripted>::new(2, 1);
    let large = |key: u16| Script::on(key).with(100 + key, Quirk::Casts(MAX_VOTE_BYTES));
    flood(&mut cluster, 1, (0..20).map(|key| (large(key), many([1, 100 + key, 200 + key]))));
    let is_last = |vote: &mut Submission| matches!(vote.record(), Addressed::Vote { voter: 2, .. });
    let last: Vec<_> = cluster.votes.extract_if(.., is_last).collect();
    cluster.trip(0);
    assert!(!cluster.votes.is_empty(), "it asks for aborts");
    cluster.votes.splice(..0, last);
    cluster.settle();
    assert_eq!(cluster.runs_of([1, 119, 219]), [20, 1, 1]);
}

#[test]
fn a_tenants_backlog_does_not_delay_another_in_a_partition_that_they_share() {
    let hot = |route: Route, count| vec![(Script::on(1), route); count];
    let behind = |before| [hot(two(2, 4), 1000), before, hot(two(1, SHARED), 1000)].concat();
    let floods = [
        hot(two(1, SHARED), 1000),
        (100..20_000).map(|key| (Script::on(key), two(1, SHARED))).collect(),
        behind(Vec::new()),
        behind(hot(two(1, 2), 1)),
        behind(hot(two(1, 2), 1000)),
    ];
    for commands in floods {
        let mut cluster = Cluster::new(2, 2);
        flood(&mut cluster, 1, commands);
        // A neighbour with the same keys does wait, but passes the wait on to nobody else.
        write_as(&mut cluster, 2, Script::on(1), two(1, SHARED));
        let quiet = [(3, 3), (4, 1)].map(|(key, own)| {
            write_as(&mut cluster, key.into(), Script::on(key), two(own, SHARED))
        });
        assert_eq!(trips_until_answered(&mut cluster, quiet), [1, 1]);
    }
}

/// Each of the tenant's volumes has changes waiting in the catalogue, behind a chain of renames that
/// passes through all its other volumes.
#[test]
fn a_tenant_with_hundreds_of_volumes_delays_the_creation_of_no_other() {
    let mut cluster = Cluster::new(2, 2);
    let commands = (1..=400).flat_map(|volume| {
        let rename = (range(volume, volume + 2), two(volume, volume + 1));
        [vec![rename], vec![(Script::on(volume), two(volume, SHARED)); 16]].concat()
    });
    assert!(flood(&mut cluster, 1, commands) > 6000);
    let create = write_as(&mut cluster, 2, Script::on(1000), two(1000, SHARED));
    assert_eq!(trips_until_answered(&mut cluster, [create]), [1]);
    assert!(cluster.settle() > 400, "the tenant's own commands were not slow");
}

/// This is what creating many volumes looks like.
#[test]
fn transactions_that_share_a_partition_but_no_key_all_commit_in_one_trip() {
    let mut cluster = Cluster::new(2, 2);
    let creates = (1..=1000).map(|own| (Script::on(own), two(own, SHARED)));
    assert_eq!(flood(&mut cluster, 1, creates), 1000);
    assert_eq!((cluster.settle(), cluster.runs_of([SHARED])), (1, [1000]));
}

#[test]
fn a_lock_queue_goes_on_alike_from_a_snapshot_and_on_another_lane() {
    let from_snapshots = |cluster: &mut Cluster<Scripted>| {
        for lane in &mut cluster.lanes {
            for id in lane.changed_since(Slot(0)) {
                let mut bytes = Vec::new();
                lane.snapshot(id).unwrap().write_to(&mut bytes).unwrap();
                lane.install(Snapshot::read_from(&mut &bytes[..]).unwrap());
            }
        }
    };
    let to_other_lane = |cluster: &mut Cluster<Scripted>| {
        let (id, [_, _, one, other]) = (PartitionId(1), &mut cluster.lanes[..]) else { panic!() };
        let (from, to) = if lane_of(id, 2) == 0 { (one, other) } else { (other, one) };
        assert!(from.hand_over(id, to));
    };
    for disturb in [from_snapshots, to_other_lane] {
        let (mut cluster, client, first) = locked();
        let [write, wide, behind] =
            [(2, range(5, 6), one(1)), (3, range(0, 9), two(1, 3)), (4, range(8, 9), two(2, 1))]
                .map(|(seq, script, route)| cluster.write(&script.write(client, seq, route)));
        disturb(&mut cluster);
        let reuse = cluster.write(&Script::on(20).write(client, 3, one(1)));
        assert_eq!(cluster.refusal(reuse), AGAIN);
        assert_eq!(trips_until_answered(&mut cluster, [first, write, wide, behind]), [1, 2, 3, 4]);
    }
}

#[test]
fn results_are_swept_from_a_partition_that_always_has_locks() {
    let (mut cluster, client, _) = locked();
    let size = |cluster: &Cluster<Scripted>| {
        cluster.lanes.iter().find_map(|it| it.snapshot(PartitionId(1))).unwrap().size_bytes()
    };
    let (before, other) = (size(&cluster), cluster.open());
    (1..=100).for_each(|seq| _ = cluster.write(&Script::on(9).write(other, seq, one(1))));
    assert!(size(&cluster) > before + 1000);
    for _ in 0..3 {
        cluster.add_renew(client, 0);
        cluster.tick(SESSION_TTL_MS - 1);
    }
    assert!(size(&cluster) <= before && !cluster.late().is_empty());
}

#[test]
fn a_write_that_would_fail_waits_for_no_lock_and_keeps_its_answer() {
    let mut cluster = Cluster::<Scripted>::new(1, 1);
    let (client, failing) = (cluster.open(), Script { would_fail: true, ..range(0, 9) });
    cluster.write(&Script::on(1).write(client, 1, two(1, 2)));
    let failed = cluster.write(&failing.write(client, 2, one(1)));
    let later = cluster.write(&Script::on(2).write(client, 3, two(1, 2)));
    assert_eq!(trips_until_answered(&mut cluster, [failed, later]), [0, 1]);
    let repeat = cluster.write(&range(0, 9).write(client, 2, one(1)));
    assert_eq!(cluster.replies[&repeat], cluster.replies[&failed]);
}

#[test]
fn a_copy_of_a_write_that_is_waiting_does_not_fail_early() {
    let mut cluster = Cluster::<Scripted>::new(1, 1);
    let (client, failing) = (cluster.open(), Script { would_fail: true, ..Script::on(1) });
    cluster.write(&Script::on(1).write(client, 1, two(1, 2)));
    let waiting = cluster.write(&Script::on(1).write(client, 2, one(1)));
    let copy = cluster.write(&failing.write(client, 2, one(1)));
    assert_eq!(cluster.refusal(copy), AGAIN);
    assert_eq!(trips_until_answered(&mut cluster, [waiting]), [2]);
}

#[test]
fn a_transaction_that_would_fail_waits_for_no_lock_and_keeps_its_answer() {
    let mut cluster = Cluster::<Scripted>::new(2, 2);
    let (client, failing) = (cluster.open(), Script { would_fail: true, ..range(0, 9) });
    cluster.write(&Script::on(1).write(client, 1, two(1, 2)));
    let failed = cluster.write(&failing.write(client, 2, two(1, 3)));
    let later = cluster.write(&Script::on(2).write(client, 3, two(1, 2)));
    assert_eq!(trips_until_answered(&mut cluster, [failed, later]), [0, 1]);
    assert!(cluster.holds_nothing(1..=3) && cluster.runs_of([3]) == [0]);
    let repeat = cluster.write(&range(0, 9).write(client, 2, two(1, 3)));
    assert_eq!(cluster.replies[&repeat], cluster.replies[&failed]);
}

#[test]
fn a_copy_of_an_undecided_transaction_does_not_fail_early() {
    let mut cluster = Cluster::<Scripted>::new(1, 1);
    let (client, failing) = (cluster.open(), Script { would_fail: true, ..Script::on(1) });
    let undecided = cluster.write(&Script::on(1).write(client, 1, two(1, 2)));
    let copy = cluster.write(&failing.write(client, 1, two(1, 2)));
    assert_eq!(cluster.refusal(copy), AGAIN);
    assert_eq!(trips_until_answered(&mut cluster, [undecided]), [1]);
}
