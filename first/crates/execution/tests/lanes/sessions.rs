//! A command runs at most once.

use gridlog_execution::{MAX_HELD_COMMANDS, MAX_KEPT_RESULTS, MAX_SESSIONS};
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::value::Common;
use gridlog_protocol::{ClientId, Principal, Seq};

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
    cluster.write(&Write::new(client, 1, one(1)));
    cluster.tick(1000);
    assert!(size(&cluster) > 0);
    cluster.add_renew(client, 3);
    cluster.tick(1000);
    assert_eq!(size(&cluster), 0);

    let tags = [1, 2].map(|seq| cluster.write(&Write::new(client, seq, one(seq as u16))));
    assert_eq!(tags.map(|tag| cluster.refusal(tag)), [Some(Refusal::SessionExpired); 2]);
}

#[test]
fn sweeping_keeps_a_floor_that_only_the_partition_knows() {
    let (mut cluster, client) = start();
    cluster.write(&Write::new(client, 1, one(1)));
    // This raises the floor of partition 1 and leaves no result, for partition 2 is full.
    cluster.write(&Write::new(client, 2, two(2, 3)));
    cluster.halves.clear();
    for _ in 0..MAX_HELD_COMMANDS {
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
fn another_principal_can_neither_use_nor_renew_a_session() {
    let (mut cluster, client) = start();
    let principal = Principal(99);
    let theft = cluster.write(&Write { principal, ..Write::new(client, 1, one(1)) });
    assert_eq!(cluster.refusal(theft), Some(Refusal::Denied));

    cluster.add_common(Common::Renew { principal, client, floor: Seq(50) });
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
fn sessions_are_bounded_and_expired_ones_leave_a_few_at_a_time() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let tags: Vec<_> = (0..=MAX_SESSIONS).map(|_| cluster.add_open()).collect();
    cluster.tick(0);
    assert_eq!(cluster.refusal(tags[MAX_SESSIONS - 1]), None);
    assert_eq!(cluster.refusal(tags[MAX_SESSIONS]), Some(Refusal::Again));

    cluster.tick(SESSION_TTL_MS + 1);
    let left = cluster.lanes[0].common().session_count();
    assert!((MAX_SESSIONS - 1000..MAX_SESSIONS).contains(&left));
    cluster.open();
}
