//! The route cache, and the steps after each redirect.

use gridlog_client::api::{
    DirectoryRoutes, MAX_EXTRA_ROUTE_BYTES, MAX_SPLIT_DIRECTORIES, Op, Redirect, Reply, Txn,
};
use gridlog_client::routing::RouteCache;
use gridlog_protocol::PartitionId;

use crate::script::Sent::*;
use crate::script::*;

fn two_levels() -> RouteCache {
    cache_of([slice("/v", &[("", 1), ("m", 2)]), slice("/v/d", &[("", 3), ("long-name-2", 4)])])
}

fn owner(cache: &RouteCache, path: &str) -> Sent {
    first_attempt(cache, Op::Stat { path })
}

#[test]
fn a_path_belongs_to_a_range_of_the_deepest_split_directory_above_it() {
    let cache = &two_levels();
    let cases = [
        ("/v", home()),
        ("/v/d", 1),
        ("/v/l~/x", 1),
        ("/v/m", 2),
        ("/v/d/long-name-1/x", 3),
        ("/v/d/long-name-2", 4),
        ("/v//d", home()),
    ];
    for (path, partition) in cases {
        assert_eq!(owner(cache, path), Read(partition), "{path}");
    }
    let list = |after| first_attempt(cache, Op::List { path: "/v", after, limit: None });
    assert_eq!([None, Some("l"), Some("m")].map(list), [Read(1), Read(1), Read(2)]);
    assert_eq!(first_attempt(cache, rename("/v/a", "/v/b")), Write(1));
    assert_eq!(first_attempt(cache, rename("/v/a", "/v/z")), Transaction(vec![1, 2]));
}

#[test]
fn a_txn_of_several_owners_includes_the_home_only_if_it_grows_a_split_directory() {
    let sent =
        |steps: &[Op]| first_attempt(&two_levels(), Txn::from_iter(steps.iter().copied()).op());
    let delete = Op::Delete { path: "/v/z", if_version: None, token: None };
    assert_eq!(sent(&[create("/v/a"), create("/v/b")]), Write(1));
    assert_eq!(sent(&[create("/v/a"), create("/v/z")]), Transaction(vec![1, 2, home()]));
    assert_eq!(sent(&[create("/v/a"), delete]), Transaction(vec![1, 2]));
    assert_eq!(sent(&[rename("/v/a", "/v/z")]), Transaction(vec![1, 2]));
    assert_eq!(sent(&[rename("/v/a", "/v/d/a")]), Transaction(vec![1, 3, home()]));
    assert_eq!(sent(&[rename("/v/d/a", "/v/a")]), Transaction(vec![3, 1]));
}

#[test]
fn a_slice_replaces_only_its_own_names() {
    let cache = &two_levels();
    let middle = DirectoryRoutes { end: Some("p".into()), ..slice("/v", &[("k", 5)]) };
    teach(cache, "/v/k", [middle]);
    let owners = ["/v/j", "/v/k", "/v/o", "/v/p", "/v/d/a"].map(|path| owner(cache, path));
    assert_eq!(owners, [1, 5, 5, 2, 3].map(Read));
}

#[test]
fn a_directory_that_the_answer_leaves_out_is_no_longer_split() {
    let cache = &two_levels();
    teach(cache, "/v/d/a", [slice("/v", &[("", 1)])]);
    assert_eq!(owner(cache, "/v/d/z"), Read(1));
    teach(cache, "/v/a", []);
    assert_eq!((owner(cache, "/v/d/z"), cache.size_bytes()), (Read(home()), 0));
}

#[test]
fn the_cache_is_bounded_and_forgets_the_volumes_that_it_learned_of_first() {
    let cache = &RouteCache::with_capacity(4096);
    for number in 0..100 {
        let volume = &format!("/v{number}");
        teach(cache, volume, [slice(volume, &[("", 1)])]);
        assert!(cache.size_bytes() <= 4096);
        assert_eq!(owner(cache, &format!("{volume}/a")), Read(1));
    }
    assert_ne!(owner(cache, "/v0/a"), Read(1));
}

#[test]
fn an_operation_goes_by_its_own_answer_even_if_the_cache_keeps_nothing() {
    let (op, cache) = (create("/v/a"), RouteCache::with_capacity(0));
    let mut script = Script::new(&cache, op);
    script.expect(Write(home()), op, MISROUTED);
    script.expect(Read(home()), ask_routes("/v/a"), routes([slice("/v", &[("", 1)])]));
    script.expect(Write(1), op, DONE);
    assert_eq!(script.outcome(), Ok(DONE));
}

#[test]
fn when_a_thousand_operations_miss_at_once_two_ask_for_routes() {
    let (op, cache) = (create("/v/a"), RouteCache::default());
    let mut scripts: Vec<_> = (0..1000).map(|_| Script::new(&cache, op)).collect();
    scripts.iter_mut().for_each(|script| script.expect(Write(home()), op, MISROUTED));
    let asking: Vec<_> = (0..1000).filter(|&at| scripts[at].step().unwrap().is_some()).collect();
    assert_eq!(asking.len(), 2);
    asking.iter().for_each(|&at| scripts[at].reply(routes([slice("/v", &[("", 1)])])));
    scripts.iter_mut().for_each(|script| script.expect(Write(1), op, DONE));
    let counts = cache.counts();
    assert_eq!((counts.redirected["misrouted"], counts.asked_for_routes), (1000, 2));
}

#[test]
fn an_operation_does_not_wait_for_ever_on_the_questions_of_others() {
    let (op, cache) = (create("/v/a"), RouteCache::default());
    let mut scripts: Vec<_> = (0..3).map(|_| Script::new(&cache, op)).collect();
    for script in &mut scripts {
        script.expect(Write(home()), op, MISROUTED);
        script.expect_request(Read(home()), ask_routes("/v/a"));
    }
}

#[test]
fn a_large_rename_splits_what_is_not_split_from_the_top_and_then_includes_the_holders() {
    let (from, to) = ("/v/a/big", "/v/x/big");
    let (op, table) = (rename(from, to), || slice("/v", &[("", 1), ("m", 2)]));
    let mut script = Script::new(&cache_of([table()]), op);
    script.expect(Transaction(vec![1, 2]), op, Reply::Redirect(Redirect::NeedsSplit));
    script.expect(Read(home()), ask_routes(from), routes([table()]));
    script.expect(Read(home()), ask_routes(to), routes([table()]));
    for (path, owner) in [("/v/a", 1), ("/v/a/big", 1), ("/v/x", 2)] {
        let split = Op::Split { path, most_split_directories: MAX_SPLIT_DIRECTORIES };
        script.expect(Transaction(vec![home(), owner]), split, DONE);
    }
    script.expect(Read(home()), Op::Holders { path: from }, holders(&[home(), 1, 9]));
    script.expect(Read(home()), Op::Holders { path: to }, holders(&[home(), 2]));
    let (Transaction(mut participants), _) = script.send() else { panic!() };
    participants.sort();
    assert_eq!(participants, [1, 2, 9, home()]);
}

#[test]
fn after_one_quota_get_has_needed_a_count_the_next_asks_for_it_at_once() {
    let (op, cache) = (Op::QuotaGet { path: "/v/d" }, two_levels());
    let mut script = Script::new(&cache, op);
    script.expect(Read(home()), op, Reply::Redirect(Redirect::NeedsHome));
    script.expect(LoggedRead(vec![home()]), op, MISROUTED);
    script.expect(Transaction(vec![home()]), op, DONE);

    let mut script = Script::new(&cache, op);
    script.expect(LoggedRead(vec![home()]), op, MISROUTED);
    script.expect(Transaction(vec![home()]), op, MISROUTED);
    script.expect(Read(home()), ask_routes("/v/d"), routes([slice("/v", &[("", 1)])]));
    script.expect(Read(1), op, DONE);
}

#[test]
fn a_transfer_that_fresh_routes_do_not_help_is_given_back_to_its_caller() {
    let op = Op::Transfer { path: "/v", start: "a", end: None, to: PartitionId(9) };
    let mut script = Script::new(&two_levels(), op);
    script.expect(Transaction(vec![home(), 1, 9]), op, MISROUTED);
    let question = Op::Routes { path: "/v", after: Some("a"), extra_bytes: MAX_EXTRA_ROUTE_BYTES };
    script.expect(Read(home()), question, routes([slice("/v", &[("", 1), ("m", 2)])]));
    script.expect(Transaction(vec![home(), 1, 9]), op, MISROUTED);
    assert_eq!(script.outcome(), Ok(MISROUTED));
}

#[test]
fn few_routes_to_a_dead_shard_are_checked_and_each_operation_then_waits_for_it() {
    let (cache, op) = (cache_of([slice("/v", &[("", 1)])]), create("/v/a"));
    let unavailable = gridlog_client::Failure::Unavailable;
    let [mut first, mut second] = [(); 2].map(|()| Script::new(&cache, op).rerouting());
    first.expect_request(Write(1), op);
    first.deliver(Err(unavailable));
    first.expect(Read(home()), ask_routes("/v/a"), routes([slice("/v", &[("", 1)])]));
    first.expect_request(Write(1), op);
    first.deliver(Err(unavailable));
    assert_eq!(first.outcome(), Err(unavailable));

    while second.send().0 == Write(1) {
        second.deliver(Err(unavailable));
    }
    assert!(second.now >= gridlog_protocol::Time(500_000));
}

#[test]
fn a_paused_delete_waits_as_a_transaction_of_its_owner_alone() {
    let op = Op::Delete { path: "/v/a", if_version: None, token: None };
    let mut script = Script::new(&two_levels(), op);
    script.expect(Write(1), op, Reply::Redirect(Redirect::Paused));
    script.expect(Transaction(vec![1]), op, DONE);
    assert_eq!(script.outcome(), Ok(DONE));
}
