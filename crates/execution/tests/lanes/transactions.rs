//! Commands for two partitions.

use gridlog_execution::{MAX_LOCK_QUEUE_COMMANDS, MAX_UNDECIDED, MAX_WAITING_READS};
use gridlog_protocol::log_format::{MAX_BACKLOGGED_PER_TENANT, SHORT_QUEUE};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{ClientId, PartitionId, Principal, Route, Tag};

use crate::harness::{Cluster, SESSION_TTL_MS, Write, one, two};
use crate::probe::{Probe, SHARED};

/// A cluster in which a transaction locks partitions 1 and 2, and its votes are not yet logged.
fn held() -> (Cluster<Probe>, ClientId, Tag) {
    let mut cluster = Cluster::new(2, 2);
    let client = cluster.open();
    let tag = cluster.write(&Write::new(client, 1, two(1, 2)));
    assert_eq!(cluster.votes.len(), 2);
    (cluster, client, tag)
}

#[test]
fn queued_commands_keep_their_order_their_time_and_their_session() {
    let (mut cluster, client, transaction) = held();
    let behind = cluster.add(&Write::new(client, 2, one(2)));
    cluster.tick(10);
    cluster.tick(2 * SESSION_TTL_MS);
    assert!(!cluster.replies.contains_key(&transaction) && !cluster.replies.contains_key(&behind));

    cluster.settle();
    let seen = [transaction, behind].map(|tag| cluster.seen(tag));
    assert_eq!(seen.map(|seen| (seen.runs, seen.log_ms)), [(1, 0), (2, 10)]);
}

#[test]
fn a_queued_retry_finds_its_result_though_the_session_has_since_ended() {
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
fn a_repeated_command_runs_once_on_each_participant() {
    let (mut cluster, client, first) = held();
    let during = cluster.write(&Write::new(client, 1, two(1, 2)));
    cluster.settle();
    let after = cluster.write(&Write::new(client, 1, two(1, 2)));
    cluster.settle();
    assert_eq!([cluster.seen(during), cluster.seen(after)], [cluster.seen(first); 2]);
    assert_eq!([cluster.runs(1), cluster.runs(2)], [1, 1]);
}

#[test]
fn a_vote_is_kept_until_it_is_logged_and_a_second_copy_is_dropped() {
    let (mut cluster, _, _) = held();
    let unconfirmed =
        |c: &Cluster<Probe>| c.lanes.iter().flat_map(|l| l.unconfirmed_votes()).count();
    let copies = cluster.votes.clone();
    assert_eq!(unconfirmed(&cluster), 2);
    cluster.settle();
    assert_eq!(unconfirmed(&cluster), 0);

    cluster.votes = copies;
    cluster.settle();
    assert_eq!([cluster.runs(1), cluster.runs(2)], [1, 1]);
}

#[test]
fn a_vote_that_comes_early_waits_with_its_command() {
    let (mut cluster, client, _) = held();
    let late = std::mem::take(&mut cluster.votes);
    let second = cluster.write(&Write::new(client, 2, two(2, 3)));
    cluster.settle();
    assert!(!cluster.replies.contains_key(&second));

    cluster.votes = late;
    cluster.settle();
    assert_eq!((cluster.seen(second).runs, cluster.runs(3)), (2, 1));
}

#[test]
fn a_full_queue_refuses_commands_on_both_participants_and_still_takes_votes() {
    let (mut cluster, client, _) = held();
    let late = std::mem::take(&mut cluster.votes);
    let full = MAX_LOCK_QUEUE_COMMANDS as u64;
    for seq in 2..=full {
        cluster.add(&Write::new(client, seq, one(1)));
    }
    cluster.tick(0);
    let refused = [(1, one(1)), (2, two(1, 3)), (3, two(4, 1))]
        .map(|(n, route)| cluster.write(&Write::new(client, full + n, route)));
    cluster.settle();
    assert_eq!(refused.map(|tag| cluster.refusal(tag)), [Some(Refusal::Again); 3]);
    assert_eq!([cluster.runs(3), cluster.runs(4)], [0, 0]);

    cluster.votes = late;
    cluster.settle();
    let retry = cluster.write(&Write::new(client, full + 3, two(4, 1)));
    cluster.settle();
    assert_eq!((cluster.seen(retry).runs, cluster.runs(1)), (1, full + 1));
}

#[test]
fn votes_that_cannot_reach_the_log_are_bounded_and_commands_go_on_once_they_can() {
    let mut cluster = Cluster::<Probe>::new(2, 1);
    let client = cluster.open();
    // So many that none of them reaches its own limit.
    let tenants = 0..2 * MAX_UNDECIDED as u64 / u64::from(MAX_BACKLOGGED_PER_TENANT);
    let tenants: Vec<_> = tenants.map(|it| (it, cluster.add_open_as(Principal(it)))).collect();
    cluster.tick(0);
    let flood = |cluster: &mut Cluster<Probe>, seqs: std::ops::Range<usize>| {
        for seq in seqs {
            let (tenant, opening) = tenants[seq % tenants.len()];
            let write = Write::new(cluster.opened(opening), seq as u64, two(1, 2));
            cluster.add(&Write { principal: Principal(tenant), ..write });
        }
        cluster.tick(0);
        // Only so many are resent at once, so the batches alone would not show a few more or less.
        let batches = cluster.lanes.iter().flat_map(|lane| lane.unconfirmed_votes()).count();
        (cluster.votes.len(), batches)
    };
    let owed = flood(&mut cluster, 1..MAX_UNDECIDED + 1);
    // Each side votes on the first transaction, and aborts all that do not fit in its queue.
    assert_eq!(owed.0, 2 * (1 + MAX_UNDECIDED - MAX_LOCK_QUEUE_COMMANDS));
    assert_eq!(flood(&mut cluster, MAX_UNDECIDED + 1..MAX_UNDECIDED + 100), owed);
    let refused = cluster.write(&Write::new(client, 1 << 30, two(3, 4)));
    assert_eq!((cluster.refusal(refused), cluster.runs(4)), (Some(Refusal::Again), 0));

    cluster.settle();
    assert_eq!([cluster.runs(1), cluster.runs(2)], [MAX_LOCK_QUEUE_COMMANDS as u64; 2]);
    // Every place has come back, those of commands that ran as well as of those that were passed.
    assert_eq!(flood(&mut cluster, 1 << 20..(1 << 20) + MAX_UNDECIDED), owed);
}

#[test]
fn a_vote_is_not_kept_for_a_participant_that_has_aborted() {
    let (mut cluster, client, _) = held();
    cluster.settle();
    cluster.write(&Write::new(client, 1, two(1, 2)));
    let pass = cluster.votes.remove(0);
    cluster.add_broadcast_bytes(&pass);
    cluster.tick(0);
    assert_eq!(cluster.lanes.iter().flat_map(|lane| lane.unconfirmed_votes()).count(), 0);
}

#[test]
fn a_read_waits_for_a_command_that_the_other_participant_has_answered() {
    let (mut cluster, _, transaction) = held();
    let first_participants_vote = cluster.votes.remove(0);
    cluster.settle();
    assert_eq!(cluster.seen(transaction).runs, 1);

    let read = cluster.read(2);
    assert!(!cluster.replies.contains_key(&read));
    cluster.votes.push(first_participants_vote);
    cluster.settle();
    assert_eq!(cluster.seen(read).runs, 1);
}

#[test]
fn a_read_from_before_a_queued_command_goes_ahead_at_that_commands_time() {
    let (mut cluster, _, _) = held();
    let watermark = cluster.slot().previous();
    cluster.tick(500);
    let read = cluster.read_at(watermark, PartitionId(1), &[]);
    assert_eq!((cluster.seen(read).runs, cluster.seen(read).log_ms), (0, 0));
}

#[test]
fn a_read_is_not_starved_by_later_locks() {
    let (mut cluster, client, _) = held();
    let read = cluster.read(1);
    cluster.write(&Write::new(client, 2, two(1, 2)));
    for vote_record in std::mem::take(&mut cluster.votes) {
        cluster.add_broadcast_bytes(&vote_record);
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

/// Logs a transaction for each route, all in one slot, and counts those that are not refused.
fn send_at_once(cluster: &mut Cluster<Probe>, routes: impl IntoIterator<Item = Route>) -> u32 {
    let client = cluster.open();
    let numbered = (1..).zip(routes);
    let tags: Vec<_> =
        numbered.map(|(seq, route)| cluster.add(&Write::new(client, seq, route))).collect();
    cluster.tick(0);
    tags.into_iter().filter(|&tag| cluster.refusal(tag).is_none()).count() as u32
}

/// How many trips through the log it takes until `tag` is answered.
fn round_trips_until_answered(cluster: &mut Cluster<Probe>, tag: Tag) -> u32 {
    let mut round_trips = 0;
    while !cluster.replies.contains_key(&tag) {
        assert!(!cluster.votes.is_empty(), "nothing more will happen");
        for vote in std::mem::take(&mut cluster.votes) {
            cluster.add_broadcast_bytes(&vote);
        }
        cluster.tick(0);
        round_trips += 1;
    }
    round_trips
}

#[test]
fn one_tenants_transactions_keep_another_from_a_shared_partition_only_briefly() {
    let direct = vec![two(1, SHARED); 1000];
    let after = |before: &[Route]| [&vec![two(2, 4); 1000], before, &direct].concat();
    let floods = [direct.clone(), after(&[]), after(&[two(1, 2)]), after(&vec![two(1, 2); 1000])];
    for flood in floods {
        let (mut cluster, principal) = (Cluster::new(2, 2), Principal(8));
        let opening = cluster.add_open_as(principal);
        send_at_once(&mut cluster, flood);
        let write = Write::new(cluster.opened(opening), 1, two(3, SHARED));
        let quiet = cluster.write(&Write { principal, ..write });

        let waited = round_trips_until_answered(&mut cluster, quiet);
        assert!(waited <= SHORT_QUEUE + 1, "{waited} round trips");
        assert_eq!(cluster.seen(quiet).runs, 1);
    }
}

#[test]
fn a_tenants_refused_transactions_run_on_neither_side_and_its_places_come_back() {
    let mut cluster = Cluster::new(2, 2);
    for round in 1..=2 {
        let both_ways = vec![[two(1, SHARED), two(SHARED, 1)]; 100].concat();
        assert_eq!(send_at_once(&mut cluster, both_ways), SHORT_QUEUE);
        cluster.settle();
        let expected = u64::from(round * SHORT_QUEUE);
        assert_eq!([cluster.runs(1), cluster.runs(SHARED)], [expected; 2]);
    }
}

#[test]
fn a_tenant_that_is_at_its_limit_does_not_keep_another_out_of_the_same_partitions() {
    let (mut cluster, principal) = (Cluster::new(2, 2), Principal(8));
    let opening = cluster.add_open_as(principal);
    send_at_once(&mut cluster, vec![two(1, SHARED); 100]);
    let write = Write::new(cluster.opened(opening), 1, two(1, SHARED));
    let other = cluster.write(&Write { principal, ..write });
    cluster.settle();
    assert_eq!(cluster.seen(other).runs, u64::from(SHORT_QUEUE) + 1);
}

/// This is what creating many volumes looks like.
#[test]
fn transactions_that_share_only_one_partition_all_run_in_two_round_trips() {
    let mut cluster = Cluster::new(2, 2);
    assert_eq!(send_at_once(&mut cluster, (1..=1000).map(|own| two(own, SHARED))), 1000);
    let client = cluster.open();
    let last = cluster.write(&Write::new(client, 1, two(1001, SHARED)));
    assert_eq!(round_trips_until_answered(&mut cluster, last), 2);
    assert_eq!(cluster.runs(SHARED), 1001);
}

#[test]
fn a_tenant_may_queue_many_transactions_between_its_own_partitions_but_not_fill_the_table() {
    let (mut cluster, principal) = (Cluster::new(1, 1), Principal(8));
    let opening = cluster.add_open_as(principal);
    let pairs = (0..40).flat_map(|pair| vec![two(2 * pair, 2 * pair + 1); 8000]);
    assert_eq!(send_at_once(&mut cluster, pairs), MAX_BACKLOGGED_PER_TENANT + 40 * SHORT_QUEUE);
    let write = Write::new(cluster.opened(opening), 1, two(100, 101));
    let other = cluster.write(&Write { principal, ..write });
    assert_eq!(round_trips_until_answered(&mut cluster, other), 1);
    assert_eq!(cluster.seen(other).runs, 1);
}

/// Tenants meet in a partition if they share a volume, or if their volumes' names collide.
#[test]
fn a_transaction_does_not_make_the_shared_partition_wait_for_another_tenants_backlog() {
    let direct = vec![two(1, 2); 1000];
    let indirect = [vec![two(2, 4); 1000], vec![two(1, 2)]].concat();
    for flood in [direct, indirect] {
        let (mut cluster, neighbour, quiet) = (Cluster::new(2, 2), Principal(8), Principal(9));
        let openings = [neighbour, quiet].map(|tenant| cluster.add_open_as(tenant));
        send_at_once(&mut cluster, flood);
        let [neighbours, quiets] = openings.map(|opening| cluster.opened(opening));
        let beside = Write { principal: neighbour, ..Write::new(neighbours, 1, two(1, SHARED)) };
        cluster.write(&beside);
        let apart = Write { principal: quiet, ..Write::new(quiets, 1, two(3, SHARED)) };
        let apart = cluster.write(&apart);

        let waited = round_trips_until_answered(&mut cluster, apart);
        assert!(waited <= SHORT_QUEUE + 1, "{waited} round trips");

        // Once the backlog is gone, nothing counts against the partition or its tenant.
        cluster.settle();
        assert_eq!(send_at_once(&mut cluster, vec![two(1, SHARED); 100]), SHORT_QUEUE);
        let retry = cluster.write(&beside);
        cluster.settle();
        assert_eq!(cluster.refusal(retry), None);
    }
}

/// The other participant stops sending its vote once it sees the abort, so that may be the only one.
#[test]
fn an_abort_alone_gives_back_a_transactions_place() {
    let mut cluster = Cluster::new(2, 2);
    let transaction = Write::new(cluster.open(), 1, two(1, SHARED));
    cluster.write(&transaction);
    cluster.settle();

    cluster.write(&transaction);
    let abort = std::mem::take(&mut cluster.votes).remove(0);
    cluster.add_broadcast_bytes(&abort);
    cluster.tick(0);
    assert_eq!(send_at_once(&mut cluster, vec![two(1, SHARED); 100]), SHORT_QUEUE);
}

/// The neighbour has only one transaction, in a partition that the flood never touches. But that
/// transaction waits for the flood in its other partition.
#[test]
fn a_backlog_does_not_reach_the_shared_partition_through_a_tenant_that_waits_for_it() {
    let (mut cluster, neighbour, quiet) = (Cluster::new(2, 2), Principal(8), Principal(9));
    let openings = [neighbour, quiet].map(|tenant| cluster.add_open_as(tenant));
    send_at_once(&mut cluster, vec![two(2, 4); 1000]);
    let [neighbours, quiets] = openings.map(|opening| cluster.opened(opening));
    let [link, change] = [(1, two(1, 2)), (2, two(1, SHARED))]
        .map(|(seq, both)| Write { principal: neighbour, ..Write::new(neighbours, seq, both) });
    let link = cluster.write(&link);
    cluster.write(&change);
    let apart = cluster.write(&Write { principal: quiet, ..Write::new(quiets, 1, two(3, SHARED)) });

    let waited = round_trips_until_answered(&mut cluster, apart);
    assert!(waited <= SHORT_QUEUE + 1, "{waited} round trips");

    cluster.settle();
    let retry = cluster.write(&change);
    cluster.settle();
    assert_eq!([cluster.refusal(link), cluster.refusal(retry)], [None, None]);
}
