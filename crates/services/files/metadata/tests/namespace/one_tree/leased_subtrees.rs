//! A recursive delete ends only the leases that it names.

use gridlog_machine::parts::Costs;

use super::*;

const DONE: Outcome = Ok(Answer::Done);
const HELD: Outcome = Err(Error::LeaseHeld);

/// `/v/d` has two leased files, whole or in two holders, with a trash or without. Some of the services have
/// so many other entries, or leases, that a partition reads its index of leases, or the subtree.
fn each_service(test: impl Fn(Service, [u64; 2])) {
    for variant in 0..8 {
        let mut service = spread(&["/v/d/", "/v/d/a", "/v/d/x/", "/v/d/x/y", "/v/e/"]);
        if variant & 1 == 1 {
            service.split("/v/d");
            service.transfer("/v/d", "n", None, C);
        }
        service.keep(variant & 2);
        for number in 0..10 {
            let path = &format!("/v/{}/{number}", if variant & 4 == 4 { "e" } else { "d/x" });
            service.run(create(path, 0)).unwrap();
            if path.starts_with("/v/e") {
                service.acquire(path, 9000).unwrap();
            }
        }
        let tokens =
            [("/v/d/a", 100), ("/v/d/x/y", 200)].map(|(path, ms)| service.acquire(path, ms));
        test(service, tokens.map(Result::unwrap));
    }
}

#[test]
fn a_recursive_delete_is_refused_until_the_last_lease_below_it_has_run_out() {
    each_service(|mut service, _| {
        service.at.log_ms += 200;
        for op in [delete_all("/v/d"), purge("/v/d"), purge("/v")] {
            assert_eq!(service.run(op), HELD, "{op:?}");
        }
        let refused = service.run(Txn::from_iter([delete_all("/v/d")]).op());
        assert_eq!(refused.unwrap().error_label(), Some("lease_held"));
        service.at.log_ms += 1;
        assert_eq!(service.run(delete_all("/v/d")), DONE);
    });
}

#[test]
fn a_recursive_delete_needs_every_token_or_must_break_the_leases() {
    each_service(|service, [one, other]| {
        let run =
            |leases: EndedLeases<'_>| service.clone().run(delete_all("/v/d").ending_leases(leases));
        let with = |tokens: &[u64]| run(LeaseTokens::from_iter(tokens.iter().copied()).ended());
        assert_eq!([with(&[one]), with(&[other]), with(&[other, 1, one])], [HELD, HELD, DONE]);
        assert_eq!((run(EndedLeases::All), with(&[u64::MAX])), (DONE, Err(Error::Invalid)));
    });
}

#[test]
fn no_lease_comes_back_from_a_trash() {
    each_service(|mut service, _| {
        let id = service.stat("/v/d").unwrap().id;
        service.keep(60);
        service.run(delete_all("/v/d").ending_leases(EndedLeases::All)).unwrap();
        service.run(Op::Undelete { to: "/v/d", id }).unwrap();
        assert_eq!(service.run(delete_all("/v/d")), DONE);
    });
}

/// `/v/d`, which `A` owns, has so many files, each with a lease of 100 ms.
fn many_leases(count: usize) -> Service {
    let mut service = spread(&["/v/d/"]);
    service.log.is_checked = false;
    for path in (0..count).map(|number| format!("/v/d/{number}")) {
        service.run(create(&path, 0)).and(service.acquire(&path, 100)).unwrap();
    }
    service
}

#[test]
fn a_recursive_delete_stops_at_a_live_lease_and_is_charged_for_those_that_it_passes() {
    let work = |count, wait_ms| {
        let mut service = many_leases(count);
        service.at.log_ms += wait_ms;
        let alone = service.send_to(A, delete_all("/v/d"));
        assert_eq!(alone == Reply::Err(Error::LeaseHeld), wait_ms == 0);
        let undecided = service.begin(&[A], delete_all("/v/d"));
        service.cast_votes(undecided).map(Namespace::extra_work).sum::<usize>()
    };
    assert_eq!(work(1000, 0), work(1, 0));
    assert!(work(1000, 101) > 500 * work(1, 0));
}

#[test]
fn a_lease_that_runs_out_during_a_delete_hides_no_other() {
    for long in ["/v/d/0", "/v/d/1"] {
        let mut service = many_leases(2);
        let token = service.stat(long).unwrap().lease.unwrap().token;
        service.run(Op::LeaseRenew { path: long, token, ttl_ms: Some(9000) }).unwrap();
        let undecided = service.begin(&[A], delete_all("/v/d"));
        service.at.log_ms += 101;
        assert!([redirect(Redirect::Busy), HELD.into()].contains(&service.finish(undecided)));
        assert_eq!(service.run(delete_all("/v/d")), HELD);
    }
}

#[test]
fn an_old_lease_behind_many_that_have_run_out_keeps_its_directory_from_the_trash() {
    let mut service = many_leases(1000);
    service.transfer("/v", "", Some("m"), home());
    service.keep(60);
    let token = service.stat("/v/d/0").unwrap().lease.unwrap().token;
    service.run(Op::LeaseRenew { path: "/v/d/0", token, ttl_ms: Some(200) }).unwrap();
    for expected in [HELD, DONE] {
        service.at.log_ms += 101;
        assert_eq!(service.send_to(home(), delete_all("/v/d")), redirect(Redirect::NeedsHome));
        assert_eq!(service.run(delete_all("/v/d")), expected);
    }
}

#[test]
fn a_recursive_delete_needs_the_leases_that_it_expects_to_live_below_it() {
    each_service(|mut service, [one, other]| {
        let run = |service: &Service, expected: &[u64], others: Option<&[u64]>| {
            let tokens = |all: &[u64]| LeaseTokens::from_iter(all.iter().copied());
            let (expected, others) = (tokens(expected), others.map(tokens));
            service
                .clone()
                .run(delete_all("/v/d").ending_leases(expected.expected(others.as_ref())))
        };
        let lost = Err(Error::LeaseLost);
        assert_eq!(run(&service, &[one, other, one], Some(&[])), DONE);
        assert_eq!([Some(&[other][..]), None].map(|it| run(&service, &[one], it)), [DONE, DONE]);
        assert_eq!(run(&service, &[one], Some(&[])), HELD);
        assert_eq!(run(&service, &[one, other + 1], None), lost);
        service.at.log_ms += 101;
        assert_eq!(run(&service, &[one, other], None), lost);
        assert_eq!(run(&service, &[other], None), DONE);
        service.run(rename("/v/d/x", "/v/e/x")).unwrap();
        assert_eq!(run(&service, &[other], None), lost);
        service.at.format = gridlog_machine::LogFormat::V6;
        assert_eq!(run(&service, &[other], None), Err(Error::Invalid));
    });
}
