//! Commands for two partitions.

use gridlog_execution::{MAX_HELD_COMMANDS, MAX_WAITING_READS};
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::{ClientId, PartitionId, Tag};

use crate::harness::{Cluster, SESSION_TTL_MS, Write, one, two};
use crate::probe::Probe;

/// A cluster in which a command holds partitions 1 and 2, and its halves are not yet logged.
fn held() -> (Cluster<Probe>, ClientId, Tag) {
    let mut cluster = Cluster::new(2, 2);
    let client = cluster.open();
    let tag = cluster.write(&Write::new(client, 1, two(1, 2)));
    assert_eq!(cluster.halves.len(), 2);
    (cluster, client, tag)
}

#[test]
fn held_commands_keep_their_order_their_time_and_their_session() {
    let (mut cluster, client, spanning) = held();
    let behind = cluster.add(&Write::new(client, 2, one(2)));
    cluster.tick(10);
    cluster.tick(2 * SESSION_TTL_MS);
    assert!(!cluster.replies.contains_key(&spanning) && !cluster.replies.contains_key(&behind));

    cluster.settle();
    let seen = [spanning, behind].map(|tag| cluster.seen(tag));
    assert_eq!(seen.map(|seen| (seen.runs, seen.log_ms)), [(1, 0), (2, 10)]);
}

#[test]
fn a_held_retry_finds_its_result_though_the_session_has_since_ended() {
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, one(1)));
    cluster.write(&Write::new(client, 2, two(1, 2)));
    let retry = cluster.write(&Write::new(client, 1, one(1)));
    cluster.tick(2 * SESSION_TTL_MS);
    cluster.settle();
    assert_eq!((cluster.seen(retry).runs, cluster.runs(1)), (1, 2));
}

#[test]
fn a_repeated_command_runs_once_on_each_side() {
    let (mut cluster, client, first) = held();
    let during = cluster.write(&Write::new(client, 1, two(1, 2)));
    cluster.settle();
    let after = cluster.write(&Write::new(client, 1, two(1, 2)));
    cluster.settle();
    assert_eq!([cluster.seen(during), cluster.seen(after)], [cluster.seen(first); 2]);
    assert_eq!([cluster.runs(1), cluster.runs(2)], [1, 1]);
}

#[test]
fn a_half_is_kept_until_it_is_logged_and_a_second_copy_is_dropped() {
    let (mut cluster, _, _) = held();
    let unconfirmed =
        |c: &Cluster<Probe>| c.lanes.iter().flat_map(|l| l.unconfirmed_halves()).count();
    let copies = cluster.halves.clone();
    assert_eq!(unconfirmed(&cluster), 2);
    cluster.settle();
    assert_eq!(unconfirmed(&cluster), 0);

    cluster.halves = copies;
    cluster.settle();
    assert_eq!([cluster.runs(1), cluster.runs(2)], [1, 1]);
}

#[test]
fn a_half_that_comes_early_waits_with_its_command() {
    let (mut cluster, client, _) = held();
    let late = std::mem::take(&mut cluster.halves);
    let second = cluster.write(&Write::new(client, 2, two(2, 3)));
    cluster.settle();
    assert!(!cluster.replies.contains_key(&second));

    cluster.halves = late;
    cluster.settle();
    assert_eq!((cluster.seen(second).runs, cluster.runs(3)), (2, 1));
}

#[test]
fn a_full_queue_refuses_commands_on_both_sides_and_still_takes_halves() {
    let (mut cluster, client, _) = held();
    let late = std::mem::take(&mut cluster.halves);
    let full = MAX_HELD_COMMANDS as u64;
    for seq in 2..=full {
        cluster.add(&Write::new(client, seq, one(1)));
    }
    cluster.tick(0);
    let refused = [(1, one(1)), (2, two(1, 3)), (3, two(4, 1))]
        .map(|(n, route)| cluster.write(&Write::new(client, full + n, route)));
    cluster.settle();
    assert_eq!(refused.map(|tag| cluster.refusal(tag)), [Some(Refusal::Again); 3]);
    assert_eq!([cluster.runs(3), cluster.runs(4)], [0, 0]);

    cluster.halves = late;
    cluster.settle();
    let retry = cluster.write(&Write::new(client, full + 3, two(4, 1)));
    cluster.settle();
    assert_eq!((cluster.seen(retry).runs, cluster.runs(1)), (1, full + 1));
}

#[test]
fn a_read_waits_for_a_command_that_the_other_side_has_answered() {
    let (mut cluster, _, spanning) = held();
    let first_sides_half = cluster.halves.remove(0);
    cluster.settle();
    assert_eq!(cluster.seen(spanning).runs, 1);

    let read = cluster.read(2);
    assert!(!cluster.replies.contains_key(&read));
    cluster.halves.push(first_sides_half);
    cluster.settle();
    assert_eq!(cluster.seen(read).runs, 1);
}

#[test]
fn a_read_from_before_a_held_command_goes_ahead_at_that_commands_time() {
    let (mut cluster, _, _) = held();
    let watermark = cluster.slot().previous();
    cluster.tick(500);
    let read = cluster.read_at(watermark, PartitionId(1), &[]);
    assert_eq!((cluster.seen(read).runs, cluster.seen(read).log_ms), (0, 0));
}

#[test]
fn a_read_is_not_starved_by_later_holds() {
    let (mut cluster, client, _) = held();
    let read = cluster.read(1);
    cluster.write(&Write::new(client, 2, two(1, 2)));
    for half in std::mem::take(&mut cluster.halves) {
        cluster.add_common_bytes(&half);
    }
    cluster.tick(0);
    assert_eq!(cluster.seen(read).runs, 1);
}

#[test]
fn waiting_reads_are_bounded() {
    let (mut cluster, _, _) = held();
    let tags: Vec<_> = (0..=MAX_WAITING_READS).map(|_| cluster.read(1)).collect();
    cluster.settle();
    assert_eq!(cluster.seen(tags[MAX_WAITING_READS - 1]).runs, 1);
    assert_eq!(cluster.refusal(tags[MAX_WAITING_READS]), Some(Refusal::Overloaded));
}

#[test]
fn a_command_that_names_one_partition_twice_is_invalid() {
    let (mut cluster, client, _) = held();
    let tag = cluster.write(&Write::new(client, 2, two(5, 5)));
    assert_eq!((cluster.refusal(tag), cluster.runs(5)), (Some(Refusal::Invalid), 0));
}
