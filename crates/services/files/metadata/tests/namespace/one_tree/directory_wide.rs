//! Renaming, replacing and deleting split directories.

use gridlog_machine::StateMachine;

use gridlog_machine::parts::Transactions;

use super::*;

/// `/v/d` has its entry in `A`, and its files in `A` and `C`. `/v/y` is split, and all in `B`.
fn two_directories() -> Service {
    let mut service = spread(&["/v/d/", "/v/d/a", "/v/d/z", "/v/y/"]);
    service.split("/v/d");
    service.split("/v/y");
    service.transfer("/v/d", "m", None, C);
    service
}

#[test]
fn the_owner_of_its_entry_does_not_rename_or_delete_a_split_directory_alone() {
    let mut service = two_directories();
    service.run(delete("/v/d/a")).unwrap();
    service.run(mkdir("/v/e")).unwrap();
    for op in [rename("/v/d", "/v/f"), delete("/v/d"), rename("/v/e", "/v/d")] {
        assert_eq!(service.send_to(A, op), redirect(Redirect::NeedsHolders), "{op:?}");
    }
    assert_eq!(service.run(delete("/v/d")), Err(Error::NotEmpty));
    assert_eq!(service.run(rename("/v/e", "/v/d")), Err(Error::NotEmpty));
}

#[test]
fn a_transaction_that_misses_a_holder_does_nothing() {
    let mut service = two_directories();
    service.run(delete("/v/d/a")).unwrap();
    for op in [rename("/v/d", "/v/x"), delete("/v/d"), limit_names("/v/d", 0)] {
        let transaction = service.begin(&[home(), A, B], op);
        assert_eq!(service.finish(transaction), redirect(Redirect::NeedsHolders), "{op:?}");
    }
}

#[test]
fn renaming_or_deleting_a_directory_waits_for_the_locks_below_it() {
    let mut service = spread(&["/v/d/", "/v/dd/", "/v/z"]);
    service.begin(&[B, A], rename("/v/z", "/v/d/z"));
    let is_locked = |op| service.is_locked(&[A], &codec::encode(&op), false);
    assert!(is_locked(delete("/v/d")) && is_locked(rename("/v/d", "/v/e")));
    assert!(is_locked(rename("/v/dd", "/v/d")));
    assert!(!is_locked(delete("/v/dd")) && !is_locked(create("/v/d/y", 0)));
}

#[test]
fn a_split_directory_is_renamed_without_moving_what_is_in_it() {
    let mut service = two_directories();
    let files = (service.stat("/v/d/a"), service.stat("/v/d/z"));
    assert_eq!(service.run(rename("/v/d", "/v/y/e")), Ok(Answer::Done));
    assert_eq!((service.stat("/v/y/e/a"), service.stat("/v/y/e/z")), files);
    assert_eq!(["/v/y/e", "/v/y/e/a", "/v/y/e/z"].map(|path| service.owner(path)), [B, A, C]);
    assert_eq!(service.audit("/v"), (4, 20));
}

#[test]
fn a_split_directory_may_fill_the_quota_above_its_target_exactly() {
    let mut service = two_directories();
    service.limit("/v/y", Some(2), None);
    assert_eq!(service.run(rename("/v/d", "/v/y/e")), Err(Error::QuotaExceeded));
    service.limit("/v/y", Some(9), None);
    // This leaves the target's owner with escrow, of which it reserves some in advance.
    assert_eq!(service.fill("/v/y/f"), 9);
    (0..3).for_each(|n| drop(service.run(delete(&format!("/v/y/f{n}")))));
    assert_eq!(service.run(rename("/v/d", "/v/y/e")), Ok(Answer::Done));
    assert_eq!((service.fill("/v/y/g"), service.fill("/v/y/e/y")), (0, 0));
}

#[test]
fn nothing_is_left_of_a_spread_volume_that_has_been_deleted() {
    let mut service = two_directories();
    assert_eq!(service.run(rename("/v/d", "/v/y")), Ok(Answer::Done));
    for path in ["/v/y/a", "/v/y/z", "/v/y", "/v"] {
        assert_eq!(service.run(delete(path)), Ok(Answer::Done), "{path}");
    }
    service.assert_idle();
    assert!(service.partitions.values().all(|it| (it.digest(), it.size_bytes()) == (0, 0)));
}

#[test]
fn a_split_directory_takes_its_routes_and_its_quota_to_another_volume() {
    let mut service = two_directories();
    service.limit("/v/d", Some(3), None);
    service.run(mkdir("/w")).unwrap();
    service.limit("/w", Some(10), None);
    assert_eq!(service.run(rename("/v/d", "/w/d")), Ok(Answer::Done));
    let owners = ["/w/d", "/w/d/a", "/w/d/z"].map(|path| service.owner(path));
    assert_eq!(owners, [partition_of("/w"), A, C]);
    assert_eq!((service.fill("/w/d/y"), service.fill("/w/f")), (1, 6));
    assert_eq!((service.audit("/v"), service.audit("/w")), ((1, 0), (10, 20)));
    assert_eq!(service.run(rename("/w/d", "/x")), Err(Error::CrossVolume));
}

#[test]
fn no_directory_leaves_its_volume_in_a_journal_of_release_0_1() {
    let neighbour = neighbour_of("/v");
    let mut service = Service::with(&["/v/", "/v/d/", &format!("{neighbour}/")]);
    let to = format!("{neighbour}/d");
    service.at.format = gridlog_machine::LogFormat::V1;
    assert_eq!(service.run(rename("/v/d", &to)), Err(Error::CrossVolume));
    service.at.format = gridlog_machine::LogFormat::LATEST;
    assert_eq!(service.run(rename("/v/d", &to)), Ok(Answer::Done));
}

#[test]
fn one_partition_can_refuse_the_mkdir_of_a_volume_or_the_delete_of_a_split_directory() {
    let mut service = spread(&["/v/a"]);
    for (id, op, error) in [
        (home(), mkdir("/v"), Some(Error::Exists)),
        (A, delete("/v"), Some(Error::NotEmpty)),
        (B, delete("/v"), None),
        (home(), delete("/v"), None),
    ] {
        let at = service.at;
        let fails = service.partition(id).would_fail(at, &codec::encode(&op), true);
        assert_eq!(fails, error.is_some(), "{op:?} in {id}");
        assert_eq!(
            service.send_to(id, op),
            error.map_or(redirect(Redirect::Misrouted), Reply::Err)
        );
    }
}
