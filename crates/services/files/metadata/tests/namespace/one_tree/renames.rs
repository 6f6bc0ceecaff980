//! Renames between partitions.

use gridlog_machine::Position;
use gridlog_machine::parts::Transactions;

use super::*;
use gridlog_machine::parts::{Costs, Routing};

#[test]
fn room_that_a_rename_has_reserved_is_not_given_to_another_write() {
    let mut service = spread(&["/v/a", "/v/q/"]);
    service.limit("/v/q", Some(1), None);
    // This gets `B` escrow, so that nothing else is in the way.
    service.run(create("/v/z", 0)).unwrap();
    let renaming = service.begin(&[A, B], rename("/v/a", "/v/q/a"));
    assert_eq!(service.send_to(B, create("/v/q/b", 0)), Reply::Redirect(Redirect::Busy));
    assert_eq!(service.finish(renaming), DONE);
    assert_eq!(service.send_to(B, create("/v/q/b", 0)), Reply::Err(Error::QuotaExceeded));
}

#[test]
fn a_grant_of_escrow_does_not_let_a_write_take_reserved_room() {
    let mut service = spread(&["/v/a", "/v/q/"]);
    service.limit("/v/q", Some(1), None);
    let renaming = service.begin(&[A, B], rename("/v/a", "/v/q/a"));
    assert_eq!(service.send_to(B, create("/v/q/b", 0)), redirect(Redirect::NeedsHome));
    let creating = service.begin(&[B, home()], create("/v/q/b", 0));
    assert_eq!(service.finish(creating), redirect(Redirect::Busy));
    assert_eq!(service.finish(renaming), DONE);
    service.assert_idle();
}

#[test]
fn an_aborted_rename_changes_nothing_and_gives_its_room_back() {
    let mut service = spread(&["/v/a", "/v/q/"]);
    service.limit("/v/q", Some(1), None);
    let digest = service.digest();
    let renaming = service.begin(&[A, B], rename("/v/a", "/v/q/a"));
    service.log_vote(renaming);
    service.abort(renaming);
    assert_eq!(service.digest(), digest);
    service.assert_idle();
    assert!(service.run(create("/v/q/b", 0)).is_ok());
}

#[test]
fn a_file_takes_one_vote_from_each_owner_and_no_escrow_above_both_ends() {
    let mut service = spread(&["/v/a"]);
    assert_eq!(service.send_to(B, create("/v/z", 0)), redirect(Redirect::NeedsHome));
    assert_eq!(service.cost_of(rename("/v/a", "/v/z")), (2, 0));
    assert_eq!(service.used("/v"), (1, 10));
}

#[test]
fn a_rename_within_a_full_directory_frees_no_room() {
    let mut service = spread(&[]);
    service.limit("/v", Some(40), None);
    assert_eq!(service.fill("/v/a"), 40);
    service.run(delete("/v/a0")).unwrap();
    service.run(rename("/v/a1", "/v/z1")).unwrap();
    assert_eq!(service.fill("/v/b") + service.fill("/v/y"), 1);
}

#[test]
fn a_file_larger_than_the_room_reserved_in_advance_takes_a_second_vote() {
    let mut service = spread(&["/v/a", "/v/b", "/v/q/"]);
    service.limit("/v/q", None, Some(15));
    assert_eq!(service.cost_of(rename("/v/a", "/v/q/a")), (3, 0));
    assert_eq!(service.run(rename("/v/b", "/v/q/b")), Err(Error::QuotaExceeded));
    assert_eq!(service.run(rename("/v/b", "/v/q/a")), Ok(Answer::Done));
}

#[test]
fn renames_that_need_each_others_room_do_not_wait_for_each_other() {
    let mut service = spread(&["/v/q/"]);
    service.run(create("/v/a", 1000)).unwrap();
    service.run(create("/v/b", 1000)).unwrap();
    service.limit("/v/q", None, Some(1000));
    let first = service.begin(&[A, B], rename("/v/a", "/v/q/a"));
    let second = service.begin(&[A, B], rename("/v/b", "/v/q/b"));
    assert_eq!(service.log_votes(first), Some(redirect(Redirect::Busy)));
    assert_eq!(service.log_votes(second), Some(DONE));
    service.assert_idle();
}

#[test]
fn a_limit_is_not_lowered_under_a_reservation() {
    let mut service = spread(&["/v/a", "/v/q/"]);
    let renaming = service.begin(&[A, B], rename("/v/a", "/v/q/a"));
    assert_eq!(service.send_to(B, limit_names("/v/q", 0)), redirect(Redirect::NeedsHome));
    assert!(service.is_locked(&[B], &codec::encode(&limit_names("/v/q", 0)), true));
    assert_eq!(service.finish(renaming), DONE);
}

#[test]
fn a_lease_that_a_reader_saw_end_does_not_come_back_at_the_commit_point() {
    let mut service = spread(&["/v/a"]);
    let token = Some(service.acquire("/v/a", 100).unwrap());
    let op = Op::Rename { from: "/v/a", to: "/v/z", replace: false, token, to_token: None };
    let renaming = service.begin(&[A, B], op);
    service.at.log_ms += 101;
    assert_eq!(service.stat("/v/a").unwrap().lease, None);
    assert_eq!(service.finish(renaming), Reply::Err(Error::LeaseLost));
}

#[test]
fn the_token_of_a_lease_given_in_a_transaction_is_its_commit_point() {
    let mut service = spread(&["/v/a"]);
    let leasing = service.begin(&[home(), A], Op::LeaseAcquire { path: "/v/a", ttl_ms: 10 });
    assert_eq!(service.finish(leasing), Reply::Ok(Answer::Leased { token: leasing.0 + 2 }));
}

#[test]
fn a_small_directory_travels_with_its_leases_and_quotas() {
    let mut service = spread(&["/v/d/", "/v/d/e/", "/v/d/e/f"]);
    service.limit("/v/d/e", Some(1), None);
    service.acquire("/v/d/e/f", 100).unwrap();
    let file = service.stat("/v/d/e/f");
    assert_eq!(service.cost_of(rename("/v/d", "/v/z")), (2, 0));
    assert_eq!((service.owner("/v/z/e/f"), service.stat("/v/z/e/f")), (B, file));
    assert_eq!(service.run(create("/v/z/e/g", 0)), Err(Error::QuotaExceeded));
}

#[test]
fn a_directory_that_is_too_large_to_travel_is_split_and_stays_where_it_is() {
    let mut service = spread(&["/v/d/", "/v/d/f", "/v/y/"]);
    service.options.most_carried_bytes = 20;
    assert_eq!(service.run(rename("/v/d", "/v/y/d")), Ok(Answer::Done));
    assert_eq!((service.owner("/v/y/d"), service.owner("/v/y/d/f")), (B, A));
    assert_eq!(service.audit("/v"), (3, 10));
}

#[test]
fn nothing_arrives_in_a_partition_that_is_out_of_memory() {
    let mut service = spread(&["/v/a", "/v/d/", "/v/d/f", "/v/y/", "/v/z"]);
    service.log.out_of_memory.push(B);
    let range = Op::Transfer { path: "/v", start: "", end: Some("m"), to: B };
    for op in [rename("/v/a", "/v/n"), rename("/v/d", "/v/y"), range] {
        assert_eq!(service.run(op), Err(Error::NoSpace), "{op:?}");
    }
    assert_eq!(service.run(rename("/v/a", "/v/z")), Ok(Answer::Done));
    service.split("/v/y");
    service.transfer("/v", "m", None, C);
}

#[test]
fn a_redirect_does_not_use_up_the_number_of_an_anchored_write() {
    let (plain, misrouted) = (codec::encode(&delete("/v/a")), redirect(Redirect::Misrouted));
    let mut anchored = plain.clone();
    Options { is_anchored: true, ..Options::default() }.append_to(&mut anchored);
    let is_stored = |command, reply| Namespace::is_stored(command, &codec::encode(reply));
    assert!(is_stored(&plain, &misrouted) && is_stored(&anchored, &DONE));
    assert!(!is_stored(&anchored, &misrouted));
}

#[test]
fn the_log_paces_a_rename_of_large_records_and_not_of_small_ones() {
    let paced_bytes = |data: &[u8]| {
        let (mut service, mut growth_bytes) = (spread(&[]), 0);
        let fields = Fields { data: Some(data), ..Fields::default() };
        for path in ["/v/a", "/v/z"] {
            service.run(Op::Make { path, kind: Kind::File, fields }).unwrap();
        }
        let command = codec::encode(&rename("/v/a", "/v/z"));
        let (replies, _) =
            super::forged::transact(&mut service, &[A, B], &command, |_, _, _, vote| {
                growth_bytes += Namespace::payload_of(&vote).growth_bytes;
                vote
            });
        assert_eq!(replies, [DONE, DONE]);
        growth_bytes
    };
    assert_eq!(paced_bytes(&[7; 1000]), 0);
    assert!((4096..2 * 4096).contains(&paced_bytes(&[7; 4096])));
}

#[test]
fn a_large_file_is_copied_into_a_vote_only_if_its_rename_will_succeed() {
    let mut service = spread(&[]);
    for (path, bytes) in [("/v/a", 4000), ("/v/y", 3000), ("/v/z", 4096)] {
        let fields = Fields { data: Some(&vec![7; bytes]), ..Fields::default() };
        service.run(Op::Make { path, kind: Kind::File, fields }).unwrap();
    }
    let file = service.run(Op::StatFull { path: "/v/a" });
    let mut collecting = service.clone();
    collecting.run(super::collection::ON).and(collecting.run(rename("/v/a", "/v/z"))).unwrap();
    assert_eq!(collecting.dead_in(B, 0).entries[0].details.data.len(), 4096);

    service.at.growth = gridlog_machine::Growth::Stopped;
    for (to, replace, reply, copies) in [
        ("/v/z", false, Reply::Err(Error::Exists), 0),
        ("/v/y", true, Reply::Err(Error::NoSpace), 0),
        ("/v/z", true, DONE, 1),
    ] {
        let op = Op::Rename { from: "/v/a", to, replace, token: None, to_token: None };
        let mut voted_bytes = 0;
        let (replies, _) =
            super::forged::transact(&mut service, &[A, B], &codec::encode(&op), |_, _, _, vote| {
                voted_bytes += vote.len();
                vote
            });
        assert_eq!((&replies[1], voted_bytes / 3000), (&reply, copies));
    }
    assert_eq!(service.run(Op::StatFull { path: "/v/z" }), file);
    assert_eq!(service.audit("/v"), (2, 0));
}

#[test]
fn making_the_directory_that_a_rename_is_entering_is_known_to_fail() {
    let mut service = spread(&["/v/a", "/v/q/"]);
    service.begin(&[A, B], rename("/v/a", "/v/q/a"));
    for (op, fails) in [(mkdir("/v/q"), true), (delete("/v/q/a"), true), (delete("/v/q"), false)] {
        let (at, command) = (service.at, codec::encode(&op));
        assert!(service.is_locked(&[B], &command, false));
        assert_eq!(service.partition(B).would_fail(at, &command, false), fails, "{op:?}");
    }
}

/// With over four participants nobody casts a short vote. The idle ones add nothing else.
#[test]
fn short_votes_give_the_same_answer_and_state_as_full_ones() {
    let made = ["/v/a", "/v/b", "/v/d/", "/v/d/a", "/v/e/", "/v/q/", "/v/s/", "/v/s/a", "/v/z"];
    let mut service = spread(&made);
    service.log.is_checked = false;
    service.limit("/v/q", None, Some(5));
    service.acquire("/v/b", 1000).unwrap();
    service.split("/v/s");
    service.transfer("/v/s", "m", None, A);
    service.run(create("/v/s/z", 3)).unwrap();
    let paths = Vec::from_iter(made.map(|it| it.trim_end_matches('/')).into_iter().chain([
        "/v", "/v/c", "/v/y", "/v/d/y", "/v/q/y", "/v/s/b", "/v/s/y", "/v/s/z", "/v/y/y", "/v/z/y",
    ]));
    let mut short_votes = 0;
    for (from, to) in paths.iter().flat_map(|from| paths.iter().map(move |to| (from, to))) {
        let [short, full] = [&[A, B][..], &[A, B, C, PartitionId(4), PartitionId(5)]].map(|all| {
            let mut service = service.clone();
            service.log.fixed_commit = Some(Position(1 << 20));
            let renaming = service.begin(all, rename(from, to).general());
            let is_short = |vote: &&[u8]| vote.first() >= Some(&126);
            short_votes += service.cast_votes(renaming).filter(is_short).count();
            (service.finish(renaming), service.digest())
        });
        assert_eq!(short, full, "{from} to {to}");
    }
    assert!(short_votes > 50, "{short_votes}");
}

#[test]
fn a_mkdir_with_parents_passes_locks_only_if_it_has_nothing_to_make() {
    let mut service = spread(&["/v/a/", "/v/a/b/"]);
    let make = |path| Op::MakeAll { path, fields: Fields::default() };
    let (at, digest) = (service.at, service.digest());
    let passes = ["/v/a/b", "/v/a/c", "/v/a/b/c/d"]
        .map(|path| service.partition(A).would_fail(at, &codec::encode(&make(path)), false));
    assert_eq!(passes, [true, false, false]);
    assert!(matches!(service.send_to(A, make("/v/a/b")), Reply::Ok(_)));
    assert_eq!(service.digest(), digest);
}
