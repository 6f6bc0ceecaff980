//! The measurement of growth counts what it says it does, and nothing grows faster than designed.

use std::time::Duration;

use gridlog_protocol::Role;
use gridlog_sim::{Census, Conditions, Growth, Size, measure_growth};

const SMALL: Size = Size {
    sidecars: 4,
    shards: 2,
    proxies: 2,
    columns: 1,
    rate: 2000,
    fan_out: 64,
    frontends: 1,
    zones: 1,
    cores: None,
    messages_per_second: 20_000,
    message_micros: 10,
    log_message_micros: None,
    warm_up_ms: 1000,
    count_ms: 500,
};

fn measure(conditions: Conditions) -> Growth {
    measure_growth(SMALL, conditions).expect("no promise is broken")
}

#[test]
fn the_offered_rate_is_answered_through_the_sidecars() {
    let [idle, loaded] = [Conditions::Idle, Conditions::Fair].map(measure);
    assert_eq!(idle.reads.due + idle.writes.due, 0);
    // Half a second is counted.
    assert!((900..1100).contains(&(loaded.reads.due + loaded.writes.due)), "{loaded}");
    assert_eq!(loaded.reads.failed + loaded.writes.failed, 0, "{loaded}");
    assert!(loaded.reads.p50 < loaded.writes.p50, "{loaded}");

    let growth_of = |role| loaded.census.roles[&role].cores / idle.census.roles[&role].cores;
    assert!(growth_of(Role::Sidecar) > 3.0, "{idle}{loaded}");
    assert!(growth_of(Role::Batcher) < 1.5, "{idle}{loaded}");
}

#[test]
fn delay_moves_the_median_and_loss_moves_the_tail() {
    let [fair, delay, loss] = [Conditions::Fair, Conditions::Delay, Conditions::Loss].map(measure);
    assert!(delay.writes.p50 > fair.writes.p50 * 2, "{fair}{delay}");
    assert!(loss.writes.longest > fair.writes.longest * 2, "{fair}{loss}");
}

#[test]
fn a_sidecar_joins_under_load() {
    let joined = measure(Conditions::Join);
    assert_eq!(joined.census.roles[&Role::Sidecar].nodes, 5);
    assert_eq!(joined.reads.failed + joined.writes.failed, 0, "{joined}");
}

/// What grows by more than it is designed to, when the sidecars, the shards and the load all grow
/// fourfold. The proxies, acceptors and leaders stay as many, so their work may grow with the load.
fn excess_growth(conditions: Conditions, fan_out: usize) -> Vec<String> {
    let [small, large] = [1, 4].map(|times| {
        let (sidecars, shards, rate) = (12 * times, 4 * times, 1200 * u32::from(times));
        let size = Size { sidecars, shards, rate, fan_out, ..SMALL };
        measure_growth(size, conditions).expect("no promise is broken").census
    });
    let is_idle = conditions == Conditions::Idle;
    // The busiest replica is a relay, whose group grows with the square root.
    let (of_relay, linear) = if is_idle { (2.0, 4.0) } else { (3.0, 5.5) };
    let mut excess = Vec::new();
    let mut check = |what: &str, most: f64, figure: &dyn Fn(&Census) -> u64| {
        let (before, after) = (figure(&small), figure(&large));
        if after as f64 > before as f64 * most {
            excess.push(format!("{what}: from {before} to {after}"));
        }
    };
    let servers = [Role::Proxy, Role::Acceptor, Role::Leader].map(|role| (role, linear));
    for (role, most) in [(Role::Sidecar, 1.5), (Role::Replica, of_relay)].into_iter().chain(servers)
    {
        check(&format!("{role}'s messages"), most, &|it| it.roles[&role].messages_per_second);
    }
    check("all messages", linear, &|it| it.messages_per_second);
    check("leader's bytes", linear, &|it| it.roles[&Role::Leader].bytes_per_second);
    if is_idle {
        check("links", linear, &|it| it.links as u64);
    }
    excess
}

#[test]
fn no_role_of_a_large_cluster_grows_faster_than_designed() {
    for conditions in [Conditions::Idle, Conditions::Fair, Conditions::Join] {
        let excess = excess_growth(conditions, 0);
        assert!(excess.is_empty(), "{conditions:?}: {excess:?}");
    }
}

#[test]
fn an_idle_cluster_grows_too_fast_if_every_node_deals_with_all_directly() {
    let excess = excess_growth(Conditions::Idle, usize::MAX).join(", ");
    assert!(["sidecar", "all messages", "links"].iter().all(|it| excess.contains(it)), "{excess}");
}

/// It behaves as a large cluster does.
const LARGE: Size =
    Size { sidecars: 48, shards: 16, proxies: 4, columns: 2, rate: 1000, fan_out: 0, ..SMALL };

#[test]
fn a_large_cluster_that_is_short_of_processors_sends_fewer_messages_and_answers_all() {
    let [roomy, crowded] = [64, 2].map(|cores| {
        let size = Size { cores: Some(cores), rate: 1200, warm_up_ms: 2000, ..LARGE };
        measure_growth(size, Conditions::Fair).expect("no promise is broken")
    });
    assert!(roomy.census.cores > 2.0 * crowded.census.cores, "{roomy}{crowded}");
    assert!(crowded.census.messages_per_second < roomy.census.messages_per_second, "{crowded}");
    assert_eq!(crowded.reads.failed + crowded.writes.failed, 0, "{crowded}");
    assert!(crowded.writes.p99 < Duration::from_millis(150), "{crowded}");
}

#[test]
fn a_large_cluster_on_a_rough_network_loses_servers_and_keeps_its_clients_at_their_sidecars() {
    let failed = measure_growth(Size { warm_up_ms: 6000, ..LARGE }, Conditions::Failures);
    let failed = failed.expect("no promise is broken");
    let (reads, writes) = (failed.reads, failed.writes);
    // A few requests must wait for a first contact with another replica.
    assert!((reads.failed + writes.failed) * 50 < reads.due + writes.due, "{failed}");
    let messages_of = |role| failed.census.roles[&role].messages_per_second;
    assert!(messages_of(Role::Batcher) < messages_of(Role::Sidecar), "{failed}");
}

/// Each machine can send and receive only half of the default `messages_per_second`.
#[test]
fn the_default_settings_serve_on_machines_whose_messages_are_dear() {
    // The sizes are below the thresholds of a large cluster, just below them, and just above.
    for (sidecars, shards, proxies, columns) in [(27, 8, 2, 1), (48, 21, 3, 2), (48, 23, 3, 2)] {
        let size = Size { sidecars, shards, proxies, columns, rate: 20_000, ..SMALL };
        let size = Size { message_micros: 100, warm_up_ms: 1500, count_ms: 300, ..size };
        let dear = measure_growth(size, Conditions::Delay).expect("no promise is broken");
        assert_eq!(dear.reads.failed + dear.writes.failed, 0, "{dear}");
        assert!(dear.writes.p99 < Duration::from_millis(150) && dear.elections == 0, "{dear}");
    }
}
