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

/// Besides the usual, `/v/d` has a leased file, a directory with a file, and so many more files.
fn namespace_with(files: u64) -> Namespace {
    let (mut namespace, paths) = (namespace(), (0..files).map(|it| format!("/v/d/more-{it}")));
    let paths = Vec::from_iter(paths);
    let ops = [
        Op::Mkdir { path: "/v/d/e", mode: None, owner: None },
        create("/v/d/e/f"),
        create("/v/d/leased"),
        Op::LeaseAcquire { path: "/v/d/leased", ttl_ms: 1000 },
    ];
    for (position, op) in (4..).zip(ops.into_iter().chain(paths.iter().map(|it| create(it)))) {
        namespace.write(moment(position), &codec::encode(&op)).ok().unwrap();
    }
    namespace
}

#[test]
fn no_altered_bit_of_a_page_makes_a_request_an_audit_or_a_checkpoint_panic() {
    let (if_version, token, to_token) = (None, None, None);
    let ops = [
        Op::Stat { path: FILE },
        Op::Stat { path: "/v/d/e/f" },
        Op::List { path: "/v/d", after: None, limit: None },
        create("/v/d/file-1"),
        Op::Delete { path: FILE, if_version, token },
        Op::Delete { path: "/v/d", if_version, token },
        Op::Rename { from: FILE, to: "/v/d/e/f", replace: true, token, to_token },
        Op::Rename { from: "/v/d/e", to: "/v/d/a", replace: false, token, to_token },
        Op::LeaseAcquire { path: FILE, ttl_ms: 1000 },
    ];
    for sound in [0, 70].map(namespace_with) {
        let directory = sound.store.resolve(Path::of_stored("/v/d")).unwrap();
        let page = sound.store.directory(directory).entries.unchecked_leaf(b"e");
        for bit in 0..8 * page.as_bytes().len() {
            let mut namespace = sound.clone();
            namespace.store.alter_entries(directory, |it| it.flip(b"e", bit));
            for op in ops {
                let given = answer(namespace.clone(), op);
                assert!(given.is_none() || given == answer(sound.clone(), op), "{op:?}, bit {bit}");
            }
            assert!(namespace.audit().is_err(), "bit {bit}");
            assert!(namespace.into_checkpoint(&mut std::io::sink()).is_err(), "bit {bit}");
            alteration::take();
        }
    }
}
