use gridlog_machine::parts::Release01Replay;
use gridlog_machine::{Growth, Moment, Participant, codec};
use gridlog_metadata::api::{Answer, Error, MAX_NUMBER};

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
fn a_shard_short_of_memory_refuses_new_names() {
    let mut service = Service::with(&["/v/", "/v/f", "/v/g", "/w/", "/w/f"]);
    service.at.growth = Growth::Stopped;
    for op in [mkdir("/x"), mkdir("/v/d"), create("/v/h", 0), rename("/w/f", "/v/h")] {
        assert_eq!(service.run(op), Err(Error::NoSpace), "{op:?}");
    }
    for op in [rename("/v/f", "/v/h"), rename("/w/f", "/v/g"), delete("/v/g"), delete("/w")] {
        assert!(service.run(op).is_ok(), "{op:?}");
    }
}

#[test]
fn both_participants_agree_when_only_the_second_is_short_of_memory() {
    for op in [rename("/v/f", "/w/f"), mkdir("/x")] {
        let mut service = Service::with(&["/v/", "/v/f", "/w/"]);
        let digest = service.digest();
        service.log.out_of_memory.push(op.route().partitions()[1]);
        assert_eq!((service.run(op), service.digest()), (Err(Error::NoSpace), digest), "{op:?}");
    }
}

#[test]
fn they_also_agree_in_a_journal_of_release_0_1() {
    for op in [rename("/v/f", "/w/f"), mkdir("/x")] {
        let mut service = Service::with(&["/v/", "/v/f", "/w/"]);
        let (command, digest) = (codec::encode(&op), service.digest());
        let [first, second] = *op.route().partitions() else { panic!() };
        let short = Moment { growth: Growth::Stopped, ..service.at };
        let participants =
            [(first, Participant::First, service.at), (second, Participant::Second, short)];
        let [a, b] = participants.map(|(id, participant, at)| {
            service.partition(id).read_set_in_release_0_1(at, participant, &command)
        });
        for (id, participant, at) in participants {
            let mut result = Vec::new();
            service.partition(id).commit_in_release_0_1(
                at,
                participant,
                &command,
                [&a, &b],
                &mut result,
            );
            assert_eq!(codec::decode(&result), Ok(Err::<Answer, _>(Error::NoSpace)));
        }
        assert_eq!(service.digest(), digest);
    }
}
