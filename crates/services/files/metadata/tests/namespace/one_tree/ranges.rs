//! Splits, transfers and merges, and the queries about the routing table.

use gridlog_machine::StateMachine;
use gridlog_machine::parts::Routing;
use gridlog_metadata::api::MAX_EXTRA_ROUTE_BYTES;

use super::*;
use crate::client::split;

fn table(service: &mut Service) -> Vec<DirectoryRoutes> {
    let mut all: Vec<DirectoryRoutes> = Vec::new();
    loop {
        let after = all.last().map(|last| last.path.as_str());
        let page = service.ask_home(Op::Table { path: "/v", after });
        let Answer::Table { directories, more } = page else { panic!() };
        all.extend(directories);
        if !more {
            return all;
        }
    }
}

#[test]
fn a_partition_answers_only_for_what_it_owns() {
    let mut service = spread(&["/v/a", "/v/y/", "/v/z"]);
    service.split("/v/y");
    service.transfer("/v/y", "", None, A);
    for path in ["/v", "/v/y", "/v/z", "/v/x", "/v/z/x"] {
        assert_eq!(service.send_to(A, Op::Stat { path }), redirect(Redirect::Misrouted), "{path}");
        assert_eq!(service.send_to(A, create(path, 0)), redirect(Redirect::Misrouted), "{path}");
    }
    assert_eq!(service.send_to(A, Op::Stat { path: "/v/y/x" }), Reply::Err(Error::NotFound));
    assert_eq!(service.send_to(A, Op::Stat { path: "/v/a/x" }), Reply::Err(Error::NotADirectory));
}

#[test]
fn a_transfer_locks_the_names_of_its_range_that_do_not_exist_yet() {
    let mut service = spread(&["/v/c/"]);
    service.begin(&[home(), A, C], Op::Transfer { path: "/v", start: "b", end: Some("d"), to: C });
    let is_locked = |path| service.is_locked(&[A], &codec::encode(&create(path, 0)), false);
    assert!(["/v/b", "/v/c/x", "/v/czz"].into_iter().all(is_locked));
    assert!(!["/v/a", "/v/az/x", "/v/d", "/v/d/x"].into_iter().any(is_locked));
}

#[test]
fn a_split_locks_all_that_counts_towards_the_usage_that_it_states() {
    let mut service = spread(&["/v/d/", "/v/d/e/", "/v/d/e/f"]);
    service.begin(&[home(), A], split("/v/d"));
    for op in [create("/v/d/e/g", 1), resize("/v/d/e/f", 1, None), limit_names("/v/d", 1)] {
        assert!(service.is_locked(&[A], &codec::encode(&op), false), "{op:?}");
    }
}

#[test]
fn directories_are_split_from_the_top_and_within_the_limit() {
    let mut service = spread(&["/v/d/", "/v/d/e/", "/v/f"]);
    let mut attempt = |op| service.follow(op, Route::many([home(), A]));
    assert_eq!(attempt(split("/v/d/e")), redirect(Redirect::NeedsSplit));
    assert_eq!(attempt(split("/v/f")), Reply::Err(Error::NotADirectory));
    let within = |path, most_split_directories| Op::Split { path, most_split_directories };
    assert_eq!([attempt(within("/v/d", 2)), attempt(within("/v/d", 2))], [DONE, DONE]);
    assert_eq!(attempt(within("/v/d/e", 2)), redirect(Redirect::TableFull));
}

#[test]
fn a_volume_that_is_out_of_memory_is_split_only_as_much_as_its_boundaries_need() {
    let mut service = spread(&[]);
    service.log.is_checked = false;
    let paths = Vec::from_iter((0..400).map(|number| format!("/v/d{number}")));
    paths.iter().for_each(|path| _ = service.run(mkdir(path)).unwrap());
    service.at.growth = gridlog_machine::Growth::Stopped;
    let attempt = |service: &mut Service, number: usize| {
        service.follow(split(&paths[number]), Route::many([home(), A]))
    };
    let refused = (0..400).find(|&number| attempt(&mut service, number) != DONE);
    assert_eq!(refused, Some(259));
    assert_eq!(attempt(&mut service, 259), redirect(Redirect::TableFull));

    service.at.growth = gridlog_machine::Growth::Allowed;
    assert_eq!(attempt(&mut service, 259), DONE);
}

#[test]
fn a_transfer_that_is_too_large_or_spans_ranges_is_refused() {
    let mut service = spread(&["/v/d/"]);
    service.log.is_checked = false;
    (0..3000).for_each(|n| drop(service.run(create(&format!("/v/d/{n:0200}"), 0))));
    let mut attempt = |end| {
        let op = Op::Transfer { path: "/v", start: "a", end, to: C };
        let transferring = service.begin(&[home(), A, B, C], op);
        service.finish(transferring)
    };
    assert_eq!(attempt(Some("m")), redirect(Redirect::TooLarge));
    assert_eq!(attempt(None), redirect(Redirect::Misrouted));
    assert_eq!(attempt(Some("d\0")), Reply::Err(Error::Invalid));
    let survey = Op::Survey { path: "/v", start: "a", end: Some("m"), most_bytes: u32::MAX };
    let Reply::Ok(Answer::Survey(survey)) = service.send_to(A, survey) else { panic!() };
    assert!(survey.first_is_too_large && survey.end.as_deref() == Some("d"));
}

#[test]
fn a_volume_that_is_merged_back_is_exactly_as_it_was() {
    let mut service = Service::with(&["/v/", "/v/d/", "/v/d/a", "/v/d/z", "/v/z"]);
    service.limit("/v/d", Some(7), Some(70));
    let before = service.partition(home()).clone();
    service.log.is_checked = true;
    service.split("/v");
    service.split("/v/d");
    service.transfer("/v", "", None, A);
    service.transfer("/v/d", "m", None, B);
    assert!(service.partition(home()).has_routes() && !service.partition(A).has_routes());
    assert_eq!(service.run(Op::Merge { path: "/v/d" }), Err(Error::NotEmpty));
    service.transfer("/v/d", "m", None, home());
    service.transfer("/v", "", None, home());
    assert_eq!(service.run(Op::Merge { path: "/v" }), Err(Error::NotEmpty));
    for path in ["/v/d", "/v", "/v"] {
        assert_eq!(service.run(Op::Merge { path }), Ok(Answer::Done));
    }
    let after = service.partition(home());
    assert_eq!((after.digest(), after.size_bytes()), (before.digest(), before.size_bytes()));
    // The checkpoint gains only a preamble, with the position that the change feed needs.
    let [before, after] = [&before, after].map(crate::checkpoints::image);
    assert!(after.strip_suffix(&before[..]).is_some_and(|preamble| preamble.len() <= 40));
    assert_eq!([A, B].map(|id| service.partition(id).size_bytes()), [0, 0]);
}

#[test]
fn a_large_table_comes_in_pages_and_its_memory_is_counted() {
    let mut service = spread(&[]);
    service.log.is_checked = false;
    let mut paths = vec!["/v".to_owned()];
    for parent in (0..500).map(|n| format!("/v/{n:0200}")) {
        for path in [parent.clone(), parent + "/child"] {
            service.run(mkdir(&path)).unwrap();
            service.split(&path);
            paths.push(path);
        }
    }
    assert!(table(&mut service).into_iter().map(|routes| routes.path).eq(paths.iter().cloned()));
    assert!(service.partition(home()).size_bytes() > 1000 * 800);

    let Answer::Routes(routes) = service.ask_home(Op::Routes {
        path: &paths[600],
        after: None,
        extra_bytes: MAX_EXTRA_ROUTE_BYTES,
    }) else {
        panic!()
    };
    assert!([0, 599, 600, 601].iter().zip(&routes).all(|(&index, it)| it.path == paths[index]));
    assert!((20..200).contains(&routes.len()));
    let few = service.ask_home(Op::Routes { path: &paths[600], after: None, extra_bytes: 0 });
    assert!(matches!(few, Answer::Routes(few) if few.len() == 3 && few[1..] == routes[1..3]));

    let (mut held, mut is_more) = (Vec::<String>::new(), true);
    while is_more {
        let reply = service.send_to(A, Op::Holdings { after: held.last().map(String::as_str) });
        let Reply::Ok(Answer::Holdings { holdings, more, .. }) = reply else { panic!() };
        held.extend(holdings.into_iter().map(|holding| holding.path));
        is_more = more;
    }
    assert_eq!(held, paths);
}

#[test]
fn a_checkpoint_with_a_layout_is_refused_if_it_is_damaged() {
    let bytes = crate::checkpoints::image(spread(&["/v/a"]).partition(A));
    for at in 0..bytes.len() {
        assert!(Namespace::restore(A, &mut &bytes[..at]).is_err());
        let mut damaged = bytes.clone();
        damaged[at] ^= 4;
        assert!(Namespace::restore(A, &mut &damaged[..]).is_err(), "byte {at}");
    }
}

fn making_room(op: Op<'_>) -> Vec<u8> {
    let mut command = codec::encode(&op);
    Options { makes_room: true, ..Options::default() }.append_to(&mut command);
    command
}

#[test]
fn splits_and_transfers_that_make_room_go_on_without_memory_and_no_tenant_may_send_one() {
    let mut service = spread(&[]);
    service.log.is_checked = false;
    let paths = Vec::from_iter((0..400).map(|number| format!("/v/d{number}")));
    paths.iter().for_each(|path| _ = service.run(mkdir(path)).unwrap());
    service.at.growth = gridlog_machine::Growth::Stopped;
    let mut attempt = |command: &[u8]| {
        let transaction = service.begin_bytes(&[home(), A, B], command);
        service.finish(transaction)
    };
    paths.iter().for_each(|path| assert_eq!(attempt(&making_room(split(path))), DONE));
    let transfer = Op::Transfer { path: "/v", start: "d", end: Some("m"), to: B };
    assert_eq!(attempt(&codec::encode(&transfer)), Reply::Err(Error::NoSpace));
    assert_eq!(attempt(&making_room(transfer)), DONE);

    let (granted, route) = (["v".to_owned()].into(), Route::two(home(), A));
    let may = |command: &[u8]| gridlog_metadata::stays_within(&granted, &route, command);
    assert!(may(&codec::encode(&split("/v"))) && !may(&making_room(split("/v"))));
}
