//! The measurement of growth counts what it says it does.

use gridlog_protocol::Role;
use gridlog_sim::{Conditions, Growth, Size, measure_growth};

const SMALL: Size = Size { sidecars: 4, shards: 2, proxies: 2, columns: 1, rate: 2000 };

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
