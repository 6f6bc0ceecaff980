use gridlog_metadata::api::{Answer, Error, Imported, Op};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::codec;
use gridlog_protocol::frontend::MAX_COMMAND_BYTES;

use crate::service::*;

fn small_tree() -> ImportBatch {
    let mut batch = ImportBatch::new("/v");
    assert!(batch.push("/v", NewEntry::directory("d")));
    assert!(batch.push("/v/d", NewEntry::file("f", 10)));
    assert!(batch.push("/v/d", NewEntry::file("g", 10)));
    assert!(batch.push("/v", NewEntry::file("h", 10)));
    batch
}

fn imported(created: u32, skipped: u32, stopped: Option<Error>) -> Result<Answer, Error> {
    Ok(Answer::Imported(Imported { created, skipped, stopped }))
}

#[test]
fn an_import_makes_what_single_commands_would_and_can_be_repeated() {
    let mut service = Service::with(&["/v/"]);
    assert_eq!(service.run(small_tree().op()), imported(4, 0, None));
    assert_eq!(service.run(small_tree().op()), imported(0, 4, None));
    assert_eq!(
        service.digest(),
        Service::with(&["/v/", "/v/d/", "/v/d/f", "/v/d/g", "/v/h"]).digest()
    );
    assert_eq!(service.audit("/v"), (4, 30));
}

#[test]
fn an_import_stops_at_a_quota_or_for_memory_and_resumes() {
    let mut service = Service::with(&["/v/"]);
    service.limit("/v", None, Some(15));
    assert_eq!(service.run(small_tree().op()), imported(2, 0, Some(Error::QuotaExceeded)));
    assert_eq!(service.audit("/v"), (2, 10));
    service.limit("/v", None, None);
    service.at.may_grow = false;
    assert_eq!(service.run(small_tree().op()), imported(0, 2, Some(Error::NoSpace)));
    service.at.may_grow = true;
    assert_eq!(service.run(small_tree().op()), imported(2, 2, None));
}

#[test]
fn an_import_with_one_bad_part_does_nothing() {
    let mut service = Service::with(&["/v/", "/w/"]);
    let sized_directory = NewEntry { size: 1, ..NewEntry::directory("e") };
    for (directory, entry) in
        [("/w", NewEntry::file("f", 0)), ("/v", NewEntry::file("a/b", 0)), ("/v", sized_directory)]
    {
        let mut batch = small_tree();
        assert!(batch.push(directory, entry));
        assert_eq!(service.run(batch.op()), Err(Error::Invalid));
    }
    let batch = small_tree();
    let Op::Import { path, items, .. } = batch.op() else { panic!() };
    assert_eq!(service.run(Op::Import { path, count: 1, items }), Err(Error::Invalid));
    service.at.width = 3;
    assert_eq!(
        service.send(batch.op().route(), false, &codec::encode(&batch.op())),
        Err(Error::Invalid)
    );
    assert_eq!(service.audit("/"), (2, 0));
}

#[test]
fn a_full_batch_fits_in_one_command() {
    let mut batch = ImportBatch::new("/v");
    while batch.push("/v", NewEntry::file(&batch.len().to_string(), 1)) {}
    let length = codec::encode(&batch.op()).len();
    assert!((MAX_COMMAND_BYTES - 40..=MAX_COMMAND_BYTES).contains(&length));
    assert_eq!(Service::with(&["/v/"]).run(batch.op()), imported(batch.len() as u32, 0, None));
}
