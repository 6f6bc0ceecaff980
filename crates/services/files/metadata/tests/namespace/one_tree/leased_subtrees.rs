//! A recursive delete ends only the leases that it names.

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
