//! Tests of what is answered from memory that has gone bad, before any audit.

use std::ops::ControlFlow;

use gridlog_machine::{Moment, Position, Reading, StateMachine, alteration, codec};

use super::Namespace;
use crate::api::{Op, partition_of};
use crate::path::Path;
use crate::store::Directory;

const FILE: &str = "/v/d/file-0";

fn create(path: &str) -> Op<'_> {
    Op::Create { path, size: Some(1), mode: None, owner: None }
}

fn namespace() -> Namespace {
    let mut namespace = Namespace::new(partition_of("/v"));
    let volume = crate::NewEntry::directory("").record(moment(1));
    let place = namespace.store.locate(Path::of_stored("/v")).unwrap();
    namespace.store.set(&place, Some(&volume));
    for (position, op) in
        [(2, Op::Mkdir { path: "/v/d", mode: None, owner: None }), (3, create(FILE))]
    {
        namespace.write(moment(position), &codec::encode(&op)).ok().unwrap();
    }
    namespace
}

fn moment(position: u64) -> Moment {
    Moment::new(Position(position), 1, 0, 0)
}

/// The result, unless an alteration was reported.
fn answer(mut namespace: Namespace, op: Op<'_>) -> Option<Vec<u8>> {
    let (bytes, mut result) = (codec::encode(&op), Vec::new());
    // A clone has no hints, and only with one does a `stat` take its short cut.
    namespace.store.resolve(Path::of_stored("/v/d")).unwrap();
    if op.is_read() {
        let readings = [Reading { machine: &namespace, log_ms: 0, query: &bytes }];
        Namespace::read_all(&readings, |_, answer| {
            result = answer.to_vec();
            ControlFlow::Continue(())
        });
    } else {
        namespace.apply(moment(4), &bytes, &mut result);
    }
    alteration::take().is_none().then_some(result)
}

fn altered(change: impl FnOnce(&mut Directory)) -> Namespace {
    let mut namespace = namespace();
    let directory = namespace.store.resolve(Path::of_stored("/v/d")).unwrap();
    namespace.store.alter(directory, change);
    namespace
}

#[test]
fn altered_reservations_counts_and_disputes_fail_an_audit() {
    let alterations: [fn(&mut Namespace); 3] =
        [|it| it.pending.spoil(), |it| it.counts.spoil(), |it| it.disputed.spoil().clear()];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut namespace = namespace();
        let amounts = [(crate::store::EntryId::ROOT, crate::store::Usage::MOST)];
        namespace.pending.reserved.add(Position(4), amounts.into_iter().collect());
        namespace.disputed.edit().insert("w".into());
        assert_eq!(namespace.audit(), Ok(()));
        alter(&mut namespace);
        assert!(namespace.audit().is_err(), "alteration {index}");
    }
}

#[test]
fn no_operation_relies_on_an_altered_entry_without_reporting_it() {
    let (if_version, token, to_token) = (None, None, None);
    for op in [
        Op::Stat { path: FILE },
        Op::Stat { path: "/v/d/file-1" },
        Op::List { path: "/v/d", after: None, limit: None },
        create(FILE),
        Op::Delete { path: FILE, if_version, token },
        Op::Rename { from: FILE, to: "/v/file", replace: false, token, to_token },
        Op::LeaseAcquire { path: FILE, ttl_ms: 1000 },
    ] {
        assert!(answer(namespace(), op).is_some(), "{op:?}");
        assert_eq!(answer(altered(|it| it.entries.spoil(b"file-0")), op), None, "{op:?}");
    }
}

#[test]
fn no_answer_relies_on_a_directorys_altered_usage() {
    let op = Op::QuotaGet { path: "/v/d" };
    let (right, given) = (answer(namespace(), op), answer(altered(|it| it.used.bytes ^= 64), op));
    assert!(given.is_none() || given == right);
}

#[test]
fn no_answer_relies_on_a_partitions_altered_number() {
    let (op, mut altered) = (Op::Stat { path: "/v/d/file-1" }, namespace());
    altered.partition.0 ^= 1;
    let (right, given) = (answer(namespace(), op), answer(altered, op));
    assert!(given.is_none() || given == right);
}
