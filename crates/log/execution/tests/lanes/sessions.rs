//! A command runs at most once.

use gridlog_execution::{MAX_KEPT_RESULTS, MAX_LOCK_QUEUE_COMMANDS};
use gridlog_protocol::wire::frontend::{REMEMBERED_WRITES, Refusal};
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{ClientId, Principal, Seq};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::harness::{Cluster, SESSION_TTL_MS, Write, one, two};
use crate::probe::Probe;

fn start() -> (Cluster<Probe>, ClientId) {
    let mut cluster = Cluster::new(2, 2);
    let client = cluster.open();
    (cluster, client)
}

#[test]
fn repeats_in_any_order_get_their_first_results() {
    let (mut cluster, client) = start();
    let tags = [3, 1, 2, 1, 3, 2].map(|seq| cluster.write(&Write::new(client, seq, one(1))));
    assert_eq!(tags.map(|tag| cluster.seen(tag).runs), [1, 2, 3, 2, 1, 3]);
    assert_eq!(cluster.runs(1), 3);
}

#[test]
fn a_command_below_its_partitions_floor_never_runs() {
    let (mut cluster, client) = start();
    cluster.write(&Write::new(client, 1, one(1)));
    cluster.write(&Write { floor: 3, ..Write::new(client, 3, one(1)) });
    for seq in [1, 2] {
        let tag = cluster.write(&Write::new(client, seq, one(1)));
        assert_eq!(cluster.refusal(tag), Some(Refusal::SessionExpired));
    }
    assert_eq!(cluster.runs(1), 2);
}

#[test]
fn a_commands_own_floor_does_not_block_it() {
    let (mut cluster, client) = start();
    let write = Write { floor: 9, ..Write::new(client, 5, one(1)) };
    let tags = [cluster.write(&write), cluster.write(&write)];
    assert_eq!(tags.map(|tag| cluster.seen(tag).runs), [1, 1]);
}

#[test]
fn a_renewal_raises_the_floor_everywhere_and_frees_the_results() {
    let (mut cluster, client) = start();
    let size = |cluster: &Cluster<Probe>| cluster.lanes.iter().map(|l| l.size_bytes()).sum::<u64>();
    let session_alone = size(&cluster);
    cluster.write(&Write::new(client, 1, one(1)));
    cluster.tick(1000);
    assert!(size(&cluster) > session_alone);
    cluster.add_renew(client, 3);
    cluster.tick(1000);
    assert_eq!(size(&cluster), session_alone);

    let tags = [1, 2].map(|seq| cluster.write(&Write::new(client, seq, one(seq as u16))));
    assert_eq!(tags.map(|tag| cluster.refusal(tag)), [Some(Refusal::SessionExpired); 2]);
}

#[test]
fn sweeping_keeps_a_floor_that_only_the_partition_knows() {
    let (mut cluster, client) = start();
    cluster.write(&Write::new(client, 1, one(1)));
    // This raises the floor of partition 1 and leaves no result, for partition 2 is full.
    cluster.write(&Write::new(client, 2, two(2, 3)));
    cluster.votes.clear();
    for _ in 0..MAX_LOCK_QUEUE_COMMANDS {
        cluster.add(&Write::new(client, 3, one(2)));
    }
    cluster.tick(0);
    cluster.write(&Write { floor: 2, ..Write::new(client, 4, two(1, 2)) });
    cluster.settle();

    cluster.tick(1000);
    let tag = cluster.write(&Write::new(client, 1, one(1)));
    assert_eq!(cluster.refusal(tag), Some(Refusal::SessionExpired));
}

#[test]
fn a_session_lasts_its_whole_term_and_is_never_revived() {
    let (mut cluster, client) = start();
    cluster.add_renew(client, 0);
    cluster.tick(SESSION_TTL_MS);
    cluster.tick(SESSION_TTL_MS);
    let in_time = cluster.write(&Write::new(client, 1, one(1)));
    assert_eq!(cluster.seen(in_time).runs, 1);

    cluster.add_renew(client, 0);
    cluster.tick(1);
    let late = cluster.write(&Write::new(client, 1, one(1)));
    assert_eq!(cluster.refusal(late), Some(Refusal::SessionExpired));
}

#[test]
fn a_lowered_ttl_is_for_new_sessions_which_leave_the_table_before_the_older_ones() {
    let (mut cluster, older) = start();
    cluster.set_session_ttl(SESSION_TTL_MS / 3);
    let newer = cluster.open();
    cluster.add_renew(older, 0);
    cluster.tick(1);
    cluster.tick(SESSION_TTL_MS / 3);
    assert_eq!(cluster.lanes[0].global().session_count(), 1);
    let late = cluster.write(&Write::new(newer, 1, one(1)));
    assert_eq!(cluster.refusal(late), Some(Refusal::SessionExpired));

    cluster.tick(SESSION_TTL_MS - SESSION_TTL_MS / 3);
    let in_time = cluster.write(&Write::new(older, 1, one(1)));
    assert_eq!(cluster.seen(in_time).runs, 1);
}

#[test]
fn a_raised_ttl_holds_from_a_sessions_next_renewal_and_revives_none() {
    let (mut cluster, renewed) = start();
    let idle = cluster.open();
    cluster.set_session_ttl(SESSION_TTL_MS * 3);
    cluster.add_renew(renewed, 0);
    cluster.tick(0);
    cluster.tick(SESSION_TTL_MS * 3);
    let [in_time, late] = [renewed, idle].map(|it| cluster.write(&Write::new(it, 1, one(1))));
    assert_eq!(cluster.seen(in_time).runs, 1);
    assert_eq!(cluster.refusal(late), Some(Refusal::SessionExpired));
}

#[test]
fn another_principal_can_neither_use_nor_renew_a_session() {
    let (mut cluster, client) = start();
    let principal = Principal(99);
    let theft = cluster.write(&Write { principal, ..Write::new(client, 1, one(1)) });
    assert_eq!(cluster.refusal(theft), Some(Refusal::Denied));

    cluster.add_broadcast(Broadcast::Renew { principal, client, floor: Seq(50) });
    let own = cluster.write(&Write::new(client, 1, one(1)));
    assert_eq!(cluster.seen(own).runs, 1);
}

#[test]
fn a_client_that_collects_no_results_is_held_back_but_its_oldest_command_runs() {
    let (mut cluster, client) = start();
    let write = |seq| Write { floor: 1, ..Write::new(client, seq, one(1)) };
    let beyond = 2 + MAX_KEPT_RESULTS as u64;
    let tags: Vec<_> = (2..=beyond).map(|seq| cluster.add(&write(seq))).collect();
    let oldest = cluster.write(&write(1));
    assert_eq!(cluster.refusal(tags[MAX_KEPT_RESULTS]), Some(Refusal::Again));
    assert_eq!(cluster.seen(oldest).runs, beyond - 1);

    let retry = cluster.write(&Write { floor: beyond, ..write(beyond) });
    assert_eq!(cluster.seen(retry).runs, beyond);
}

#[test]
fn without_a_floor_the_newest_and_the_highest_are_kept_however_they_are_numbered_and_no_others() {
    let count = 3 * REMEMBERED_WRITES as u64;
    let gaps: Vec<u64> = (1..=count).map(|n| n * 5000).collect();
    let stray: Vec<u64> = [u64::MAX].into_iter().chain(1..count).collect();
    let falling: Vec<u64> = (1..=count).rev().collect();
    let mut shuffled = gaps.clone();
    shuffled.shuffle(&mut SmallRng::seed_from_u64(0));
    for (order, least_run) in [(gaps, count), (stray, count), (falling, 2048), (shuffled, 1025)] {
        let (mut cluster, client) = start();
        let write = |seq| Write::new(client, seq, one(1));
        let tags: Vec<_> = order.iter().map(|&seq| (seq, cluster.add(&write(seq)))).collect();
        cluster.tick(0);
        let ran: Vec<_> = tags.into_iter().filter(|it| cluster.refusal(it.1).is_none()).collect();
        assert!(ran.len() as u64 >= least_run, "only {} ran", ran.len());

        cluster.tick(1000);
        for (index, &(seq, first)) in ran.iter().enumerate() {
            let higher = ran.iter().filter(|other| other.0 > seq).count();
            let newer = ran.len() - 1 - index;
            let repeat = cluster.write(&write(seq));
            match higher.min(newer) < REMEMBERED_WRITES {
                true => assert_eq!(cluster.seen(repeat), cluster.seen(first)),
                false => assert_eq!(cluster.refusal(repeat), Some(Refusal::SessionExpired)),
            }
        }
        assert_eq!(cluster.runs(1), ran.len() as u64);
    }
}
