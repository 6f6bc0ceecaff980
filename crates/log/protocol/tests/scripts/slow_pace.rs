//! A low limit on messages makes batches grow, and does not limit the work.

use std::time::Duration;

use gridlog_protocol::{Cost, Settings};

use crate::harness::*;

fn backlog_behind_a_proxy_that_sends(messages_per_second: u32) -> usize {
    let mut c = Cluster::new(Shape { proxies: 1, replicas: 5, ..MAJORITY });
    c.settings = Settings {
        messages_per_second,
        patience: Duration::from_millis(20),
        quantum: Cost::from_micros(1),
        ..c.settings.clone()
    };
    c.start("p1");
    c.run_ms(1000);
    backlog_after_writes(&mut c)
}

/// Five seconds of writes of 100 bytes, one every 10 ms. Returns how many are not yet logged.
fn backlog_after_writes(c: &mut Cluster) -> usize {
    c.commit("first");
    let client = c.connect("b1", 0);
    for number in 0..500 {
        c.write_as(client, &format!("{number:0100}"));
        c.run_ms(10);
    }
    let applied = c.writes("r1");
    (0..500).filter(|number| !applied.contains(&format!("{number:0100}"))).count()
}

#[test]
fn a_proxy_with_a_small_quantum_keeps_up_with_a_light_load() {
    let backlog = backlog_behind_a_proxy_that_sends(Settings::default().messages_per_second);
    assert!(backlog <= 20, "{backlog} of 500 writes are not in the log");
}

/// The proxy pauses for 26 ms between slots, so each slot must come to carry several writes.
#[test]
fn a_proxy_that_pauses_for_longer_than_its_patience_keeps_up_too() {
    let backlog = backlog_behind_a_proxy_that_sends(500);
    assert!(backlog <= 20, "{backlog} of 500 writes are not in the log");
}

/// There is no standby, so the proxy gets only 25 slots a second.
#[test]
fn a_proxy_keeps_up_behind_a_leader_that_is_slow_to_grant_slots() {
    let mut c = Cluster::new(Shape { leaders: 1, proxies: 1, ..MAJORITY });
    c.settings = Settings { quantum: Cost::from_micros(1), ..c.settings.clone() };
    c.start("p1");
    c.run_ms(1000);
    c.delay("p1 > l1 Ask", 40);
    let backlog = backlog_after_writes(&mut c);
    assert!(backlog <= 20, "{backlog} of 500 writes are not in the log");
}
