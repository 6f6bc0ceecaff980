//! Quotas on split directories: escrow, grants and changes of limit.

use gridlog_metadata::{ImportBatch, NewEntry};

use super::*;

#[test]
fn writers_in_two_partitions_fill_nested_quotas_exactly() {
    let mut service = spread(&["/v/d/"]);
    service.split("/v/d");
    service.transfer("/v/d", "m", None, C);
    service.limit("/v", Some(60), None);
    service.limit("/v/d", Some(25), None);
    service.run(create("/v/d/z", 0)).unwrap();
    service.run(create("/v/z", 0)).unwrap();
    assert_eq!((service.fill("/v/d/a"), service.fill("/v/d/y")), (24, 0));
    assert_eq!((service.fill("/v/a"), service.fill("/v/y")), (33, 0));
    service.assert_idle();
}

#[test]
fn a_tree_that_grows_or_churns_seldom_asks_for_escrow() {
    let mut service = spread(&[]);
    service.log.is_checked = false;
    let mut asks = |op: Op<'_>| service.cost_of(op).0.min(1);
    let growing: usize = (0..50_000).map(|n| asks(create(&format!("/v/a{n}"), 1 << 20))).sum();
    assert!(growing <= 10, "{growing}");
    let churn = |n| asks(delete(&format!("/v/a{n}"))) + asks(create(&format!("/v/b{n}"), 1 << 20));
    assert_eq!((0..50_000).map(churn).sum::<usize>(), 0);
}

#[test]
fn a_burst_of_writes_that_lack_escrow_leaves_quota_set_local() {
    let mut service = spread(&[]);
    service.log.is_checked = false;
    let begin = |n| service.begin(&[home(), A], create(&format!("/v/a{n}"), 1));
    for creating in (0..100).map(begin).collect::<Vec<_>>() {
        assert!(matches!(service.finish(creating), Reply::Ok(_)));
    }
    assert_eq!(service.send_to(home(), limit_names("/v", 10_000)), DONE);
}

#[test]
fn lowering_a_limit_takes_back_the_escrow_that_would_exceed_it() {
    let mut service = spread(&[]);
    service.run(create("/v/a", 0)).unwrap();
    service.run(create("/v/z", 0)).unwrap();
    assert_eq!(service.send_to(home(), limit_names("/v", 5)), redirect(Redirect::NeedsHolders));
    service.limit("/v", Some(5), None);
    assert_eq!((service.fill("/v/b"), service.fill("/v/y")), (3, 0));
    assert_eq!(service.send_to(home(), limit_names("/v", 6)), DONE);
}

#[test]
fn a_limit_is_not_lowered_under_a_grant_that_has_yet_to_commit() {
    let mut service = spread(&[]);
    service.limit("/v", Some(0), None);
    service.limit("/v", Some(1), None);
    let creating = service.begin(&[home(), A], create("/v/a", 0));
    assert!(service.log_vote(creating) && service.log_vote(creating));
    assert_eq!(service.send_to(home(), limit_names("/v", 0)), redirect(Redirect::NeedsHolders));
    assert!(matches!(service.finish(creating), Reply::Ok(_)));
}

#[test]
fn room_freed_in_a_directory_that_is_over_its_limit_is_not_used_again() {
    let paths = ["/v/a", "/v/b", "/v/c", "/v/y", "/v/z"];
    let mut limited_first = Service::with(&[&["/v/"], &paths[..]].concat());
    limited_first.limit("/v", Some(2), None);
    limited_first.split("/v");
    limited_first.transfer("/v", "m", None, B);
    let mut split_first = spread(&paths);
    split_first.limit("/v", Some(2), None);
    for mut service in [limited_first, split_first] {
        for op in [rename("/v/a", "/v/x"), delete("/v/b"), delete("/v/x"), delete("/v/y")] {
            service.run(op).unwrap();
            assert_eq!((service.fill("/v/d"), service.fill("/v/w")), (0, 0), "{op:?}");
        }
        service.run(delete("/v/z")).unwrap();
        assert_eq!(service.fill("/v/d"), 1);
    }
}

#[test]
fn a_holder_that_leaves_and_comes_back_has_no_escrow_that_was_given_to_others() {
    let mut service = spread(&["/v/d/"]);
    service.limit("/v/d", Some(40), None);
    service.split("/v/d");
    service.transfer("/v/d", "", None, C);
    assert_eq!(service.fill("/v/d/a"), 40);
    service.transfer("/v/d", "m", None, A);
    assert_eq!(service.fill("/v/d/z"), 0);
}

#[test]
fn an_import_stops_where_its_partition_ends_and_exactly_where_a_quota_does() {
    let mut service = spread(&["/v/b"]);
    service.limit("/v", Some(5), None);
    let names = ["a", "b", "c", "x", "y", "z"];
    let (mut done, mut replies) = (0, 0);
    let stopped = loop {
        let mut batch = ImportBatch::new("/v");
        assert!(names[done..].iter().all(|name| batch.push("/v", NewEntry::file(name, 1))));
        let owner = service.owner(&format!("/v/{}", names[done]));
        let mut reply = service.send_to(owner, batch.op());
        if reply == redirect(Redirect::NeedsHome) {
            let importing = service.begin(&[owner, home()], batch.op());
            reply = service.finish(importing);
        }
        replies += 1;
        match reply {
            Reply::PartlyImported(part, _) => done += (part.created + part.skipped) as usize,
            Reply::Ok(Answer::Imported(part)) => {
                break (done + part.created as usize, part.stopped);
            }
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(stopped, (5, Some(Error::QuotaExceeded)));
    assert!(replies > 1);
    assert_eq!(service.audit("/v"), (5, 14));
}

#[test]
fn writes_that_race_for_the_last_room_are_answered_in_order_without_a_retry() {
    let mut service = spread(&["/v/z"]);
    service.limit("/v", Some(1), None);
    service.run(delete("/v/z")).unwrap();
    let racing = ["/v/a", "/v/b", "/v/c"].map(|path| service.begin(&[home(), A], create(path, 0)));
    racing.iter().for_each(|&it| assert_eq!(service.log_votes(it), None));
    let [first, second, third] = racing.map(|it| service.finish(it));
    assert!(matches!(first, Reply::Ok(_)));
    assert_eq!([second, third], [const { Reply::Err(Error::QuotaExceeded) }; 2]);
    service.assert_idle();
}
