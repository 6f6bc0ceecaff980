//! A log whose acceptors have more to do than they can keep up with.

use std::time::Duration;

use gridlog_protocol::wire::message::{Message, ToBatcher, ToProxy};
use gridlog_protocol::wire::value::{Batch, Broadcast};
use gridlog_protocol::{Role, codec};

use crate::harness::{Cluster, GRID, MAJORITY, Sent, Shape};

/// The backlog and the horizon in the proxy's last pong to `b1`.
fn last_pong(c: &Cluster, proxy: &str) -> (Duration, Duration) {
    match c.sent(&format!("{proxy} > b1 Pong")).pop().unwrap().envelope.message {
        Message::Batcher(ToBatcher::Pong { role: Role::Proxy, backlog, grant, .. }) => {
            (backlog.if_up().expect("it is up"), grant.horizon)
        }
        other => panic!("{other:?}"),
    }
}

fn set_syncs(c: &mut Cluster, sync_ms: u64) {
    ["a1", "a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = sync_ms);
}

/// Makes a write of `bytes` in each of so many milliseconds.
fn load(c: &mut Cluster, bytes: usize, ms: u64) {
    let (client, text) = (c.connect("b1", 0), "x".repeat(bytes));
    for _ in 0..ms {
        c.write_as(client, &text);
        c.run_ms(1);
    }
}

#[test]
fn batches_that_queue_for_the_disks_stay_with_their_proxy() {
    let mut c = Cluster::new(Shape { proxies_share_a_host: false, ..MAJORITY });
    set_syncs(&mut c, 30);
    load(&mut c, 10, 1000);
    c.forget_sent();
    load(&mut c, 20_000, 600);
    let batches = ["p1", "p2"].map(|proxy| c.sent(&format!("b1 > {proxy} Submit")).len());
    assert!(batches.contains(&0), "{batches:?}");
}

#[test]
fn a_small_round_that_waits_for_other_proxies_work_does_not_lengthen_the_horizon() {
    let mut c = Cluster::new(Shape { proxies_share_a_host: false, ..MAJORITY });
    load(&mut c, 10, 1000);
    let spare = if c.sent("b1 > p1 Submit").is_empty() { "p1" } else { "p2" };
    c.forget_sent();
    load(&mut c, 20_000, 300);
    let before = last_pong(&c, spare).1;
    // The spare gets only the leader's ticks, and the heavy load makes their syncs long.
    set_syncs(&mut c, 20);
    for _ in 0..15 {
        c.forget_sent();
        load(&mut c, 20_000, 100);
        let horizon = last_pong(&c, spare).1;
        assert!(horizon <= before.max(Duration::from_millis(91)), "{horizon:?}");
    }
}

#[test]
fn a_column_that_has_a_queue_of_values_gets_no_more_while_another_has_none() {
    let mut c = Cluster::new(Shape { proxies: 1, ..GRID });
    ["a1", "a2", "a3", "a4"].into_iter().for_each(|name| c.node(name).sync_ms = 20);
    load(&mut c, 20_000, 1000);
    c.run_until("all is logged", |c| c.writes("r1").len() == 1000);
    c.forget_sent();
    load(&mut c, 150_000, 1);
    load(&mut c, 10, 15);
    let mut values = ["p1 > a1 Accept", "p1 > a3 Accept"].map(|pattern| {
        let sent = c.sent(pattern);
        Vec::from_iter(sent.iter().filter_map(|it| Some(it.proposal()?.value.size_bytes())))
    });
    values.sort_by_key(|sizes| sizes.iter().sum::<usize>());
    let [small, large] = values;
    assert!(small.len() >= 3 && large.last() > Some(&150_000), "{small:?} and {large:?}");
}

/// Has `from` give `p1` a batch of about this size.
fn submit(c: &mut Cluster, from: &str, bytes: usize) {
    let broadcast = codec::encode(&Broadcast::Memory(&vec![0; bytes])).into();
    let (ticket, batch) = (c.host(from).cx.ticket(), Batch { broadcast, ..Batch::default() });
    c.inject(from, "p1", Message::Proxy(ToProxy::Submit { ticket, batch }));
}

#[test]
fn a_replicas_small_votes_overtake_the_queue_at_a_proxy_and_its_large_ones_do_not() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.commit("first");
    c.narrow("p1 > a", 30_000);
    c.forget_sent();
    (0..20).for_each(|_| submit(&mut c, "b1", 50_000));
    submit(&mut c, "r2", 100_000);
    submit(&mut c, "r1", 100);
    c.run_until("all is logged", |c| c.sent("p1 > * Logged").len() == 22);
    let order = Vec::from_iter(c.sent("p1 > * Logged").into_iter().map(|it| it.to));
    assert!(order[..2].contains(&"r1".into()) && order[21] == "r2", "{order:?}");
}

#[test]
fn a_burst_is_cut_into_enough_batches_and_slots_to_keep_several_columns_busy() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.commit("first");
    let quantum = c.settings.quantum_bytes();
    c.forget_sent();
    (0..20).for_each(|_| submit(&mut c, "b1", quantum / 4));
    c.run_until("all is logged", |c| c.sent("p1 > b1 Logged").len() == 20);
    let first = c.sent("p1 > a1 Accept").iter().map(size_bytes).find(|&it| it > quantum / 4);
    assert!(first < Some(quantum / 2), "the first window is one quantum: {first:?}");

    load(&mut c, 20_000, 1000);
    c.forget_sent();
    let client = c.connect("b1", 0);
    (0..30).for_each(|_| _ = c.write_as(client, &"x".repeat(20_000)));
    c.run_ms(100);
    let largest = c.sent("b1 > p1 Submit").iter().map(size_bytes).max().unwrap();
    assert!((quantum * 2..quantum * 3).contains(&largest), "{largest}");
}

#[test]
fn proxies_whose_links_are_full_are_kept_evenly_busy() {
    let mut c = Cluster::new(MAJORITY);
    load(&mut c, 10, 1000);
    ["p1 > a", "p2 > a"].into_iter().for_each(|link| c.narrow(link, 15_000));
    load(&mut c, 12_000, 1000);
    c.forget_sent();
    let before = c.writes("r1").len();
    load(&mut c, 12_000, 2000);
    // Each value goes to three acceptors.
    let (logged, capacity) = (c.writes("r1").len() - before, 2 * 15_000 * 2000 / 3 / 12_000);
    assert!(logged * 10 >= capacity * 9, "{logged} of {capacity}");
    let batches = c.sent("b1 > p Submit");
    let in_a_row = batches.chunk_by(|one, next| one.to == next.to).map(<[_]>::len).max();
    assert!(in_a_row <= Some(30), "one proxy got {in_a_row:?} batches in a row");
}

fn size_bytes(sent: &Sent) -> usize {
    codec::encode(&sent.envelope).len()
}
