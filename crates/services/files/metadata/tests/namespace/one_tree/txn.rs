//! Transactions. `gridlog-check` compares random ones with the reference model.

use gridlog_machine::StateMachine;
use gridlog_machine::parts::{ChangeFeed, Costs};
use gridlog_metadata::{Change, decode_change, paths_of_change};

use super::*;

fn refused(index: u32, error: Error) -> Outcome {
    Ok(Answer::Txn(Err(StepError { index, error })))
}

fn holds(path: &str, token: Option<u64>) -> Op<'_> {
    Op::Check { path, guard: Guard { token, ..Guard::default() }, is_absent: false }
}

fn locking_at(depth: u16, op: Op<'_>) -> Vec<u8> {
    let mut command = codec::encode(&op);
    Options::default().locking_at(depth).append_to(&mut command);
    command
}

impl Service {
    pub(super) fn begin_locking_at(&mut self, depth: u16, op: Op<'_>) -> gridlog_machine::Position {
        self.at.width = op.width();
        self.begin_bytes(&[home(), B], &locking_at(depth, op))
    }

    fn must_wait(&self, op: Op<'_>) -> bool {
        self.is_locked(&[B], &codec::encode(&op), false)
    }

    fn txn(&mut self, steps: &[Op<'_>]) -> Outcome {
        self.run(Txn::from_iter(steps.iter().copied()).op())
    }

    #[track_caller]
    fn committed(&mut self, steps: &[Op<'_>]) -> Vec<StepAnswer> {
        let Ok(Answer::Txn(outcome)) = self.txn(steps) else { panic!() };
        outcome.unwrap()
    }
}

#[test]
fn a_job_whose_lease_ends_between_the_votes_and_the_commit_changes_nothing() {
    let mut service = spread(&["/v/lock", "/v/a/", "/v/a/new", "/v/out/", "/v/out/old"]);
    let token = service.acquire("/v/lock", 100).ok();
    let job = Txn::from_iter([exchange("/v/a", "/v/out"), holds("/v/lock", token)]);
    let undecided = service.begin(&[A, B], job.op());
    service.at.log_ms += 101;
    assert_eq!(outcome(service.finish(undecided)), refused(1, Error::LeaseLost));
    assert!(service.stat("/v/out/old").is_ok());

    let token = service.acquire("/v/lock", 100).ok();
    let job = Txn::from_iter([exchange("/v/a", "/v/out"), holds("/v/lock", token)]);
    assert_eq!(service.cost_of(job.op()), (2, 0));
    assert!(service.stat("/v/out/new").is_ok() && service.stat("/v/a/old").is_ok());
    service.assert_idle();
}

#[test]
fn a_malformed_transaction_changes_nothing() {
    let mut service = Service::with(&["/v/", "/v/d/", "/w/"]);
    let (digest, first) = (service.digest(), create("/v/d/f", 1));
    let nested = Txn::from_iter([create("/v/g", 1)]);
    for second in [
        first,
        holds("/v/d/f/below", None),
        delete_all("/v/d"),
        create("/w/f", 1),
        rename("/v/g", "/w/g"),
        create("/v/g", MAX_NUMBER + 1),
        limit_names("/v", 1),
        Op::Stat { path: "/v/g" },
        nested.op(),
    ] {
        assert_eq!(service.txn(&[first, second]), refused(1, Error::Invalid), "{second:?}");
    }
    let paths = Vec::from_iter((0..=MAX_TXN_STEPS).map(|number| format!("/v/{number}")));
    let fields = Fields { data: Some(&[0; MAX_DATA_BYTES]), ..Fields::default() };
    let many = Vec::from_iter(paths.iter().map(|path| create(path, 0)));
    let large =
        Vec::from_iter(paths[..16].iter().map(|path| Op::Make { path, kind: Kind::File, fields }));
    for steps in [&many[..], &large, &[]] {
        assert_eq!(service.txn(steps), Err(Error::Invalid));
    }
    assert_eq!(service.run(holds("/v/d", None)), Err(Error::Invalid));
    assert_eq!(service.digest(), digest);
    assert_eq!(service.committed(&many[1..]).len(), 64);
}

#[test]
fn a_transaction_that_a_write_has_overtaken_lowers_no_version_and_no_token() {
    let mut service = Service::with(&["/v/", "/v/f"]);
    let position = service.next_command().position;
    service.run(resize("/v/f", 1, None)).unwrap();
    service.at.position.0 += 3;
    let waited = gridlog_machine::Moment { position, width: 3, ..service.next_command() };
    let mut run = |step| {
        let (command, mut result) = (codec::encode(&Txn::from_iter([step]).op()), Vec::new());
        gridlog_machine::StateMachine::apply(
            service.partition(home()),
            waited,
            &command,
            &mut result,
        );
        decode_exactly(&result)
    };
    let changed = vec![StepAnswer::Changed { version: waited.commit.0 - 2 }];
    assert_eq!(run(resize("/v/f", 2, None)), Reply::Ok(Answer::Txn(Ok(changed))));
    let leased = vec![StepAnswer::Leased { token: waited.commit.0 }];
    assert_eq!(
        run(Op::LeaseAcquire { path: "/v/f", ttl_ms: 1 }),
        Reply::Ok(Answer::Txn(Ok(leased)))
    );
}

#[test]
fn a_full_quota_allows_what_frees_as_much_in_another_partition() {
    let mut service = spread(&["/v/a", "/v/b"]);
    service.limit("/v", Some(2), None);
    service.committed(&[create("/v/y", 10), delete("/v/a")]);
    let too_many = [create("/v/x", 0), create("/v/z", 0), delete("/v/b")];
    assert_eq!(service.txn(&too_many), refused(1, Error::QuotaExceeded));
    assert_eq!(service.audit("/v"), (2, 20));
}

#[test]
fn a_first_quota_waits_for_a_transaction_that_has_voted_below_it() {
    let mut service = spread(&["/v/d/", "/v/z"]);
    let undecided = service.begin(&[A, B], Txn::from_iter([rename("/v/z", "/v/d/z")]).op());
    assert_eq!(service.send_to(A, limit_names("/v/d", 0)), redirect(Redirect::NeedsHome));
    service.abort(undecided);
    assert_eq!(service.send_to(A, limit_names("/v/d", 0)), DONE);
}

#[test]
fn more_owners_may_have_quotas_than_can_vote_again() {
    let (mut service, mut files) = (spread(&[]), Vec::new());
    for number in 10..20 {
        let path = format!("/v/{number}");
        service.run(mkdir(&path)).unwrap();
        service.limit(&path, Some(1), None);
        service.transfer("/v", &path[3..], Some(&format!("{number}~")), PartitionId(number));
        files.push(path + "/f");
    }
    service.committed(&Vec::from_iter(files.iter().map(|path| create(path, 0))));
    assert_eq!((service.audit("/v"), service.fill("/v/15/")), ((20, 0), 0));
}

#[test]
fn an_owner_that_only_gets_transactions_soon_needs_no_other_partition() {
    let mut service = spread(&[]);
    service.committed(&[create("/v/a", 1), create("/v/b", 1)]);
    let next = Txn::from_iter([create("/v/c", 1), create("/v/d", 1)]);
    assert_eq!(service.cost_of(next.op()), (0, 0));
}

#[test]
fn volumes_that_hold_the_most_bytes_can_still_swap_them() {
    let mut service = spread(&["/w/"]);
    service.run(create("/v/a", MAX_NUMBER)).and(service.run(create("/w/a", MAX_NUMBER))).unwrap();
    service.committed(&[create("/v/b", MAX_NUMBER), delete("/v/a")]);
    service.run(exchange("/v/b", "/w/a")).unwrap();
    assert_eq!([service.audit("/v"), service.audit("/w")], [(1, MAX_NUMBER); 2]);
}

#[test]
fn a_partition_without_memory_refuses_the_step_that_would_grow_it() {
    let mut service = spread(&["/v/z"]);
    service.log.out_of_memory = vec![B];
    assert_eq!(service.txn(&[create("/v/a", 0), create("/v/y", 0)]), refused(1, Error::NoSpace));
    service.committed(&[create("/v/a", 0), delete("/v/z")]);
}

#[test]
fn a_watcher_sees_only_its_own_steps() {
    let txn = Txn::from_iter([delete("/v/f"), delete_all("/v/d")]);
    let mut service = Service::with(&["/v/", "/v/d/", "/v/f"]);
    let result = codec::encode(&service.run(txn.op()));
    let (mut change, mut paths) = (Vec::new(), Vec::new());
    service.partition(home()).describe_change(&codec::encode(&txn.op()), &result, &mut change);
    paths_of_change(&change, |path| paths.push(path.to_owned()));
    assert_eq!(paths, ["/v/f", "/v/d"]);
    let seen_from = |path: &str| {
        let mut shown = Vec::new();
        Namespace::show_change(path.as_bytes(), &change, &mut shown);
        decode_change(&shown).ok().map(|(change, _)| change)
    };
    let Some(Change::Txn { steps, .. }) = seen_from("/v/d/deep") else { panic!() };
    assert_eq!(
        Vec::from_iter(steps.into_iter().map(|it| it.0)),
        [Change::DeleteAll { path: "/v/d".into() }]
    );
    assert_eq!(seen_from("/v/other"), None);
}

#[test]
fn in_format_4_a_transaction_whose_records_fit_no_vote_is_refused_at_once() {
    let mut service = spread(&[]);
    service.log.is_checked = false;
    service.at.format = gridlog_machine::LogFormat::V4;
    let paths = Vec::from_iter((0..2 * MAX_TXN_STEPS).map(|number| format!("/v/{number}")));
    let fields = Fields { data: Some(&[0; MAX_DATA_BYTES]), ..Fields::default() };
    let kind = Kind::Directory;
    paths.iter().for_each(|path| _ = service.run(Op::Make { path, kind, fields }).unwrap());
    let txn = Txn::from_iter(paths.chunks(2).map(|pair| exchange(&pair[0], &pair[1])));
    let command = codec::encode(&txn.op());
    assert!(Namespace::extra_footprint(&command) >= 128 << 10);
    let undecided = service.begin(&[A, B], txn.op());
    assert_eq!(service.finish(undecided), redirect(Redirect::TooLarge));
    assert!(matches!(service.send_to(A, txn.op()), Reply::Ok(Answer::Txn(Ok(_)))));
}

#[test]
fn the_largest_directories_can_be_exchanged_in_every_step_and_keep_their_details() {
    for (other, is_split) in [("b", false), ("z", false), ("b", true), ("z", true)] {
        let mut service = spread(&[]);
        service.log.is_checked = false;
        let pair = |number| [format!("/v/a{number}"), format!("/v/{other}{number}")];
        let paths = Vec::from_iter((0..MAX_TXN_STEPS).flat_map(pair));
        for (byte, path) in (0..).zip(&paths) {
            let fields = Fields { data: Some(&[byte; MAX_DATA_BYTES]), ..Fields::default() };
            service.run(Op::Make { path, kind: Kind::Directory, fields }).unwrap();
            if is_split {
                service.split(path);
            }
        }
        let before = Vec::from_iter(paths.iter().map(|path| service.run(Op::StatFull { path })));
        let txn = Txn::from_iter(paths.chunks(2).map(|pair| exchange(&pair[0], &pair[1])));
        assert!(Namespace::extra_footprint(&codec::encode(&txn.op())) >= 128 << 10);
        let undecided = service.begin(&[home(), A, B], txn.op());
        let reply = service.finish(undecided);
        assert!(matches!(reply, Reply::Ok(Answer::Txn(Ok(_)))), "{reply:?}");
        for (index, path) in paths.iter().enumerate() {
            assert_eq!(service.run(Op::StatFull { path }), before[index ^ 1]);
        }
        gridlog_metadata::check_invariants(service.partitions.values()).unwrap();
    }
}

#[test]
fn a_mkdir_with_parents_locks_only_what_it_makes() {
    let mut service = spread(&["/v/z/"]);
    let op = Op::MakeAll { path: "/v/z/a/b/c", fields: Fields::default() };
    let too_narrow = service.begin_locking_at(5, op);
    assert_eq!(service.finish(too_narrow), redirect(Redirect::NeedsLockAt { depth: 3 }));
    let undecided = service.begin_locking_at(3, op);
    assert!(service.must_wait(create("/v/z/a", 0)) && service.must_wait(delete("/v/z")));
    assert!(!service.must_wait(create("/v/z/b", 0)));
    assert!(matches!(service.finish(undecided), Reply::Ok(Answer::MadeAll { created: 3, .. })));
}

#[test]
fn an_undelete_locks_only_its_target_and_its_entry_in_the_trash() {
    let mut service = spread(&["/v/y"]);
    let (id, keep) = (service.stat("/v/y").unwrap().id, Op::TrashSet { path: "/v", keep_s: 60 });
    service.run(keep).unwrap();
    let too_early = service.begin_locking_at(2, Op::Undelete { id, to: "/v/z" });
    assert_eq!(service.finish(too_early), redirect(Redirect::NeedsLockAt { depth: 1 }));
    service.run(delete("/v/y")).unwrap();
    let undecided = service.begin_locking_at(2, Op::Undelete { id, to: "/v/z" });
    assert!(service.must_wait(create("/v/z", 0)) && service.must_wait(keep));
    assert!(!service.must_wait(create("/v/y", 0)));
    let rival = |id| locking_at(2, Op::Undelete { id, to: "/v/x" });
    assert_eq!([id, id + 1].map(|id| service.is_locked(&[B], &rival(id), true)), [true, false]);
    assert!(matches!(service.finish(undecided), Reply::Ok(_)));
}

#[test]
fn many_parents_are_made_by_a_transaction_so_that_the_log_paces_them() {
    let mut service = Service::with(&["/v/"]);
    let mut votes_for =
        |path: &str| service.cost_of(Op::MakeAll { path, fields: Fields::default() }).0;
    assert_eq!(votes_for(&format!("/v{}", "/a".repeat(20))), 0);
    assert_eq!(votes_for(&format!("/v{}", "/b".repeat(21))), 2);
}

/// With a shared token, a write that follows one lease could reach the other's file.
#[test]
fn each_lease_of_a_transaction_has_a_token_of_its_own_above_all_earlier_ones() {
    let mut service = spread(&["/v/a", "/v/b", "/v/z"]);
    let all = ["/v/a", "/v/b", "/v/z"].map(|path| Op::LeaseAcquire { path, ttl_ms: 100 });
    let (position, overtaken) = (service.at.position, Txn::from_iter([all[0], all[1]]));
    service.at.position.0 += 5;
    let mut token = service.acquire("/v/b", 100).unwrap();
    service.run(Op::LeaseRelease { path: "/v/b", token }).unwrap();
    service.at.position.0 += 5;
    let waited = gridlog_machine::Moment { position, width: 5, ..service.next_command() };
    let mut result = Vec::new();
    service.partition(A).apply(waited, &codec::encode(&overtaken.op()), &mut result);
    let Reply::Ok(Answer::Txn(Ok(after_waiting))) = decode_exactly(&result) else { panic!() };
    service.at.log_ms += 101;
    for answer in after_waiting.into_iter().chain(service.committed(&all)) {
        let StepAnswer::Leased { token: next } = answer else { panic!("{answer:?}") };
        assert!(std::mem::replace(&mut token, next) < next);
    }
}
