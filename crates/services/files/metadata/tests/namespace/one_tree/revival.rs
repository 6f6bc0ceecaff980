//! A dead file is either revived or reported, and never both.

use std::collections::BTreeSet;
use std::time::Duration;

use gridlog_machine::parts::{Costs, Restoring};
use gridlog_machine::{LogFormat, POSITIONS_PER_GENERATION};

use super::collection::{FORCED_OFF, ON};
use super::*;

const NOT_FOUND: Outcome = Err(Error::NotFound);

fn floor(floor_s: u32) -> Op<'static> {
    let collection = Some(Collection::WithFloor { has_overwrites: true, floor_s });
    Op::CollectSet { path: "/v", collection }
}

fn with_data(data: &[u8]) -> Fields<'_> {
    Fields { data: Some(data), size: Some(10), ..Fields::default() }
}

fn overwrite<'a>(path: &'a str, data: &'a [u8]) -> Op<'a> {
    Op::Update { path, fields: with_data(data), guard: Guard::default() }
}

fn revive(path: &str, row: DeadRow) -> Op<'_> {
    Op::Revive { path, row, fields: with_data(b"old"), if_version: None }
}

/// `/v/a` has died in `A`, with the data `old`, under a floor of a minute.
fn bereaved() -> (Service, DeadRow) {
    let mut service = spread(&["/v/a"]);
    service.run(floor(60)).and(service.run(overwrite("/v/a", b"old"))).unwrap();
    service.at.log_ms += 1000;
    service.run(delete("/v/a")).unwrap();
    let [(row, _)] = service.remains(A).young[..] else { panic!() };
    (service, row)
}

impl Service {
    pub fn remains(&mut self, queue: PartitionId) -> Remains {
        let from = DeadRow { queue, position: 0, id: 0 };
        match self.send_to(queue, Op::Remains { path: "/v", from, limit: 10 }) {
            Reply::Ok(Answer::Remains(remains)) => *remains,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_young_file_returns_once_with_its_id_and_a_new_version_and_is_never_reported() {
    for path in ["/v/b", "/v/z"] {
        let (mut service, row) = bereaved();
        service.at.log_ms += 59_999;
        assert!(service.collect().is_empty());
        // A check restores each partition, which then does not know its last write.
        service.log.is_checked = false;
        let outcome = service.run(revive(path, row));
        let (change, written) = service.event(A, revive(path, row), &outcome);
        service.log.is_checked = true;
        let found = service.stat(path).unwrap();
        assert_eq!((found.id, outcome), (row.id, Ok(Answer::Changed { version: found.version })));
        assert!(found.version > row.position);
        assert_eq!(change, Change::Undelete { path: path.into(), id: row.id });
        assert_eq!((written.aftermath.entry, service.used("/v")), (Some(found), (1, 10)));
        assert_eq!(service.run(revive("/v/twin", row)), NOT_FOUND);
        service.at.log_ms += 60_000;
        assert!(service.collect().is_empty());
        service.assert_idle();
    }
}

#[test]
fn former_data_returns_and_the_present_data_dies_in_its_place() {
    let (mut service, row) = bereaved();
    service.run(revive("/v/a", row)).and(service.run(overwrite("/v/a", b"new"))).unwrap();
    service.run(rename("/v/a", "/v/z")).and(service.run(create("/v/other", 1))).unwrap();
    let [(row, _)] = service.remains(A).young[..] else { panic!() };
    let [own, other] = ["/v/z", "/v/other"].map(|it| service.stat(it).unwrap().version);
    let back = |path, version| Op::Revive {
        path,
        row,
        fields: with_data(b"old"),
        if_version: Some(version),
    };
    assert_eq!(service.run(revive("/v/twin", row)), NOT_FOUND);
    assert_eq!(service.run(back("/v/other", other)), Err(Error::VersionMismatch));
    assert_eq!(service.run(back("/v/z", own - 1)), Err(Error::VersionMismatch));
    service.run(back("/v/z", own)).unwrap();
    service.at.log_ms += 60_000;
    assert!(service.dead_in(A, 0).entries.is_empty());
    assert_eq!(service.dead_in(B, 0).entries[0].details.data, b"new");
}

#[test]
fn a_revival_that_is_refused_keeps_its_row() {
    let (mut service, row) = bereaved();
    service.run(create("/v/z", 1)).unwrap();
    service.limit("/v", Some(1), None);
    let forged = Op::Revive { path: "/v/y", row, fields: with_data(b"other"), if_version: None };
    assert_eq!(service.run(forged), NOT_FOUND);
    assert_eq!(service.run(revive("/v/y", DeadRow { id: row.id + 1, ..row })), NOT_FOUND);
    assert_eq!(service.run(revive("/v/y", DeadRow { queue: B, ..row })), NOT_FOUND);
    assert_eq!(service.run(revive("/v/z", row)), Err(Error::Exists));
    assert_eq!(service.run(revive("/v/y", row)), Err(Error::QuotaExceeded));
    assert_eq!(service.send_to(B, revive("/v/y", row)), redirect(Redirect::Misrouted));
    service.run(mkdir("/w")).unwrap();
    assert_eq!(service.run(revive("/w/y", row)), NOT_FOUND);
    service.limit("/v", None, None);
    service.log.out_of_memory.push(B);
    assert_eq!(service.run(revive("/v/y", row)), Err(Error::NoSpace));
    service.at.log_ms += 60_000;
    assert_eq!(service.collect(), [row.id]);
}

#[test]
fn a_row_that_becomes_due_after_the_vote_is_not_revived() {
    let (mut service, row) = bereaved();
    let revival = service.begin(&[B, A, home()], revive("/v/z", row));
    for rival in [floor(1), FORCED_OFF, revive("/v/b", row)] {
        assert!(service.is_locked(&[A], &codec::encode(&rival), true), "{rival:?}");
    }
    service.at.log_ms += 60_000;
    assert_eq!(service.dead_in(A, 0).entries.len(), 1);
    assert_eq!(service.finish(revival), Reply::Err(Error::NotFound));
}

#[test]
fn a_higher_floor_takes_back_no_row_that_was_due_and_holds_the_others_longer() {
    let (mut service, row) = bereaved();
    service.run(create("/v/b", 1)).unwrap();
    service.at.log_ms += 60_000;
    service.run(delete("/v/b")).unwrap();
    for op in [floor(3600), floor(7200), ON] {
        service.run(op).unwrap();
        assert_eq!(service.run(revive("/v/z", row)), NOT_FOUND);
        assert_eq!(service.dead_in(A, 0).entries.len(), 1);
        service.at.log_ms += 100_000;
    }
    service.run(floor(0)).and(service.run(floor(7200))).unwrap();
    assert_eq!(service.collect().len(), 2);
}

#[test]
fn a_new_holder_has_the_floor() {
    let (mut service, _) = bereaved();
    service.run(create("/v/z", 1)).unwrap();
    service.transfer("/v", "x", None, C);
    service.run(delete("/v/z")).unwrap();
    assert_eq!((service.remains(C).young.len(), service.collect()), (1, vec![]));
}

#[test]
fn no_row_from_before_a_restore_is_revived_and_a_restore_of_an_old_moment_warns() {
    let (mut service, row) = bereaved();
    let mut warnings = |id, age_s| service.partition(id).warnings(Duration::from_secs(age_s)).len();
    assert_eq!([warnings(home(), 60), warnings(home(), 61), warnings(A, 61)], [0, 1, 0]);
    service.at.position.0 += POSITIONS_PER_GENERATION;
    assert_eq!(service.run(revive("/v/z", row)), NOT_FOUND);
}

#[test]
fn format_5_knows_neither_and_only_an_administrator_may_send_them() {
    let (mut service, row) = bereaved();
    service.at.format = LogFormat::V5;
    let (volumes, route) = (BTreeSet::from(["v".to_owned()]), Route::One(A));
    for op in [floor(1), revive("/v/b", row), Op::Remains { path: "/v", from: row, limit: 1 }] {
        let command = codec::encode(&op);
        assert_eq!(service.send(route.clone(), false, &command), Reply::Err(Error::Invalid));
        for volumes in [None, Some(&volumes)] {
            assert!(!gridlog_metadata::permits_in_format_5(volumes, &route, &command), "{op:?}");
        }
    }
}

#[test]
fn the_holders_together_show_the_size_and_the_age_of_what_is_kept() {
    let (mut service, _) = bereaved();
    service.keep(600);
    service.run(create("/v/z", 7)).and(service.run(delete("/v/z"))).unwrap();
    service.at.log_ms += 5000;
    let (own, source) = (service.remains(home()), service.remains(A));
    assert_eq!((own.trash_records, own.trash_bytes, own.oldest_trash_age_ms), (3, 7, 5000));
    assert_eq!((own.dead_files, source.dead_files, source.oldest_dead_age_ms), (0, 1, 5000));
}

#[test]
fn from_format_7_a_revival_does_not_stop_with_its_volume() {
    let account = |format, op| Namespace::account_in(format, home(), &codec::encode(&op));
    let revival = revive("/v/a", bereaved().1);
    assert_eq!(
        [LogFormat::V6, LogFormat::V7].map(|it| account(it, revival)),
        [home(), ROOT_PARTITION]
    );
    assert_eq!(account(LogFormat::V7, create("/v/a", 0)), home());
}
