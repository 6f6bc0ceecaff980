use gridlog_metadata::api::{Answer, Error, MAX_NUMBER, Op};
use gridlog_protocol::{Moment, Route, Side, StateMachine, codec};

use crate::random::Chooser;
use crate::service::*;

const EXCEEDED: Result<Answer, Error> = Err(Error::QuotaExceeded);

#[test]
fn every_quota_above_a_file_applies() {
    let mut service = Service::with(&["/v/", "/v/d/", "/v/d/e/", "/v/d/e/f"]);
    service.limit("/v", None, Some(25));
    service.limit("/v/d", Some(3), None);
    assert_eq!(service.run(create("/v/d/e/g", 16)), EXCEEDED);
    service.run(create("/v/d/e/g", 15)).unwrap();
    assert_eq!(service.run(mkdir("/v/d/e/h")), EXCEEDED);
    service.run(mkdir("/v/h")).unwrap();
    service.limit("/v/d", None, None);
    service.run(mkdir("/v/d/e/h")).unwrap();
    assert_eq!(service.used("/v"), (6, 25));
}

#[test]
fn over_its_limit_a_directory_allows_all_that_does_not_add() {
    let mut service = Service::with(&["/v/", "/v/a/", "/v/a/f", "/v/a/g", "/v/b/", "/w/", "/w/f"]);
    service.limit("/v", Some(0), Some(0));
    assert_eq!(service.run(resize("/v/a/f", 11, None)), EXCEEDED);
    assert_eq!(service.run(rename("/w/f", "/v/f")), EXCEEDED);
    for op in [
        rename("/w/f", "/v/a/f"),
        resize("/v/a/f", 9, None),
        rename("/v/a", "/v/b/a"),
        delete("/v/b/a/g"),
    ] {
        assert!(service.run(op).is_ok(), "{op:?}");
    }
    assert_eq!((service.used("/v"), service.used("/w")), ((3, 9), (0, 0)));
}

#[test]
fn a_directory_is_charged_whole_where_it_moves_and_takes_its_own_limits_along() {
    let mut service = Service::with(&["/v/", "/v/a/", "/v/a/f", "/v/a/g", "/v/b/"]);
    service.limit("/v/a", Some(2), None);
    service.limit("/v/b", Some(2), None);
    assert_eq!(service.run(rename("/v/a", "/v/b/a")), EXCEEDED);
    service.limit("/v/b", Some(9), None);
    service.run(rename("/v/a", "/v/b/a")).unwrap();
    assert_eq!(service.used("/v/b"), (3, 20));
    assert_eq!(service.run(create("/v/b/a/h", 0)), EXCEEDED);
}

#[test]
fn a_volume_holds_no_more_bytes_than_json_can_count() {
    let mut service = Service::with(&["/v/", "/w/", "/w/f"]);
    service.run(create("/v/f", MAX_NUMBER)).unwrap();
    assert_eq!(service.run(create("/v/g", 1)), EXCEEDED);
    assert_eq!(service.run(rename("/w/f", "/v/g")), EXCEEDED);
}

#[test]
fn use_stays_exact_through_random_operations() {
    for seed in 0..20 {
        let (mut chooser, mut service) = (Chooser::new(seed), Service::new());
        for _ in 0..2000 {
            if chooser.step(&mut service).1.is_ok() {
                service.audit("/");
            }
        }
    }
}

#[test]
fn a_shard_short_of_memory_refuses_new_names_only() {
    let mut service = Service::with(&["/v/", "/v/f", "/v/g", "/w/", "/w/f"]);
    service.at.may_grow = false;
    for op in [mkdir("/x"), mkdir("/v/d"), create("/v/h", 0), rename("/w/f", "/v/h")] {
        assert_eq!(service.run(op), Err(Error::NoSpace), "{op:?}");
    }
    let lease = Op::LeaseAcquire { path: "/v/h", ttl_ms: 1 };
    for op in [rename("/v/f", "/v/h"), rename("/w/f", "/v/g"), delete("/v/g"), delete("/w"), lease]
    {
        assert!(service.run(op).is_ok(), "{op:?}");
    }
}

#[test]
fn both_sides_agree_when_only_the_second_is_short_of_memory() {
    for op in [rename("/v/f", "/w/f"), mkdir("/x")] {
        let mut service = Service::with(&["/v/", "/v/f", "/w/"]);
        let (command, digest) = (codec::encode(&op), service.digest());
        let Route::Two(first, second) = op.route() else { panic!() };
        let short = Moment { may_grow: false, ..service.at };
        let sides = [(first, Side::First, service.at), (second, Side::Second, short)];
        let [a, b] = sides.map(|(id, side, at)| service.partition(id).facts(at, side, &command));
        for (id, side, at) in sides {
            let mut result = Vec::new();
            service.partition(id).conclude(at, side, &command, [&a, &b], &mut result);
            assert_eq!(codec::decode(&result), Ok(Err::<Answer, _>(Error::NoSpace)));
        }
        assert_eq!(service.digest(), digest);
    }
}
