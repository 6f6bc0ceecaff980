//! Restores of uneven backups, in which some partitions are as of an earlier position than others.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::StateMachine;
use gridlog_metadata::check_invariants;

use super::*;

/// Restores a backup in which the partition `behind` lacks what `later` does. Returns the volumes
/// that are disputed.
fn restore(
    service: &mut Service,
    behind: PartitionId,
    later: impl FnOnce(&mut Service),
) -> Vec<String> {
    let old = service.partition(behind).clone();
    later(service);
    service.partitions.insert(behind, old);
    service.log = Default::default();
    let mut totals = BTreeMap::new();
    service.partitions.values().for_each(|it| it.add_shared_state(&mut totals));
    totals.retain(|_, total| *total != 0);
    let disputed: BTreeSet<_> = totals.into_keys().collect();
    service.partitions.values_mut().for_each(|it| it.reconcile(&disputed));
    service.partitions = crate::checkpoints::round_trip(service).partitions;
    disputed.into_iter().collect()
}

#[test]
fn a_volume_with_two_owners_for_a_range_refuses_transactions_and_can_be_read_and_emptied() {
    let mut service = spread(&["/v/a", "/v/x", "/w/"]);
    let disputed = restore(&mut service, B, |it| it.transfer("/v", "m", None, A));
    assert_eq!(disputed, ["v"]);

    let all = Route::many([A, B, home(), partition_of("/w")]);
    let back = Op::Transfer { path: "/v", start: "m", end: None, to: B };
    for op in [rename("/v/x", "/w/x"), back, create("/v/y", 0)] {
        assert_eq!(service.follow(op, all.clone()), Reply::Err(Error::Invalid), "{op:?}");
    }
    service.run(Op::Stat { path: "/v/x" }).unwrap();
    service.run(delete("/v/x")).unwrap();
    service.run(create("/w/x", 0)).unwrap();
}

#[test]
fn a_quota_is_exact_though_the_home_partition_has_lost_a_grant() {
    let mut service = spread(&["/v/a"]);
    service.run(limit_names("/v", 100)).unwrap();
    let create_some =
        |it: &mut Service| (0..30).for_each(|n| _ = it.run(create(&format!("/v/b{n}"), 0)));
    assert!(restore(&mut service, home(), create_some).is_empty());
    assert_eq!(service.fill("/v/x") + service.fill("/v/c"), 69);
    check_invariants(service.partitions.values()).unwrap();
}

#[test]
fn a_count_that_a_holder_never_heard_of_does_not_hold_up_later_ones() {
    let mut service = spread(&["/v/a", "/v/x"]);
    let get = Op::QuotaGet { path: "/v" };
    let start_count = |it: &mut Service| {
        let waiting = it.begin(&[home()], get);
        it.deliver_next();
        it.abort(waiting);
    };
    assert!(restore(&mut service, B, start_count).is_empty());
    assert!(matches!(service.run(get), Ok(Answer::Quota(Quota { used_names: 2, .. }))));
}
