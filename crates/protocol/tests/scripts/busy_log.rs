//! A log whose acceptors have more to do than they can keep up with.

use std::time::Duration;

use gridlog_protocol::Role;
use gridlog_protocol::wire::message::{Message, ToBatcher};

use crate::harness::{Cluster, GRID, MAJORITY, Shape};

/// The backlog and the horizon in the proxy's last pong to `b1`.
fn last_pong(c: &Cluster, proxy: &str) -> (Duration, Duration) {
    match c.sent(&format!("{proxy} > b1 Pong")).pop().unwrap().envelope.message {
        Message::Batcher(ToBatcher::Pong { role: Role::Proxy, backlog, grant, .. }) => {
            (backlog, grant.horizon)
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
