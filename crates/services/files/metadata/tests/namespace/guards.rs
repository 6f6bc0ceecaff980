//! A guard never matches another entry than the one that was read.

use std::collections::BTreeSet;

use gridlog_machine::{LogFormat, PartitionId};
use gridlog_metadata::api::*;
use gridlog_metadata::{ImportBatch, NewEntry};

use crate::service::*;

const MISMATCH: Outcome = Err(Error::VersionMismatch);

fn if_version(version: u64) -> Guard {
    Guard { if_version: Some(version), ..Guard::default() }
}

fn if_id(id: u64) -> Guard {
    Guard { if_id: Some(id), ..Guard::default() }
}

fn replace<'a>(from: &'a str, to: &'a str, to_guard: Guard) -> Op<'a> {
    Op::Move { from, to, replace: true, guard: Guard::default(), to_guard }
}

/// Format 3 makes these paths, as [`Service::with`] does. `/v` is split at `m`.
fn upgraded(paths: &[&str]) -> Service {
    let mut service = Service::new();
    (service.at.format, service.log.is_checked) = (LogFormat::V3, true);
    for path in ["/v/", "/w/"].iter().chain(paths) {
        service.run(path.strip_suffix('/').map_or(create(path, 10), mkdir)).unwrap();
        assert_eq!(service.stat(path.trim_end_matches('/')).unwrap().version, 1);
    }
    service.split("/v");
    service.transfer("/v", "m", None, PartitionId(1));
    service.at.format = LogFormat::LATEST;
    service
}

#[test]
fn no_write_passes_with_the_guard_of_the_file_that_was_replaced() {
    let mut service = Service::with(&["/v/", "/v/a", "/v/t", "/v/u"]);
    let (path, old) = ("/v/a", service.stat("/v/a").unwrap());
    service.run(replace("/v/t", path, if_version(old.version))).unwrap();
    let (digest, action) = (service.digest(), LeaseAction::Acquire { ttl_ms: 1 });
    for guard in [if_version(old.version), if_id(old.id)] {
        for op in [
            Op::Remove { path, guard },
            Op::Update { path, fields: Fields::default(), guard },
            Op::Move { from: path, to: "/v/b", replace: false, guard, to_guard: Guard::default() },
            replace(path, path, guard),
            replace("/v/u", path, guard),
            replace("/v/u", "/v/free", guard),
            Op::Lease { path, if_id: Some(old.id), action },
            Op::Limit { path: "/v", if_id: Some(old.id), names: Some(1), bytes: None },
        ] {
            assert_eq!(service.run(op), MISMATCH, "{op:?}");
        }
    }
    assert_eq!(service.digest(), digest);
}

#[test]
fn no_two_entries_or_changes_have_one_version() {
    let mut service = upgraded(&["/v/old"]);
    let mut batch = ImportBatch::new("/v");
    assert!(["b", "y", "z"].iter().all(|name| batch.push("/v", NewEntry::file(name, 0))));
    service.options.is_atomic = true;
    service.at.width = 3;
    let route = service.route_with_holders(Op::Holders { path: "/v" });
    outcome(service.follow(batch.op(), route)).unwrap();
    service.options = Options::default();
    service.run(create("/w/c", 0)).unwrap();

    let (paths, mut seen) = (["/v/old", "/v/b", "/v/y", "/v/z", "/w/c"], BTreeSet::new());
    for path in [paths, paths].concat() {
        let before = service.stat(path).unwrap().version;
        assert!(seen.insert(before), "{path}");
        let Ok(Answer::Changed { version }) = service.run(resize(path, 1, None)) else { panic!() };
        assert!(version > before && service.stat(path).unwrap().version == version);
    }
}

#[test]
fn an_entry_of_format_3_keeps_its_version_until_it_changes_or_moves() {
    let mut service = upgraded(&["/v/a", "/v/b"]);
    service.transfer("/v", "", Some("m"), PartitionId(2));
    let token = service.acquire("/v/a", 5).unwrap();
    service.run(Op::LeaseRelease { path: "/v/a", token }).unwrap();
    assert_eq!(service.run(Op::Remove { path: "/v/a", guard: if_version(1) }), Ok(Answer::Done));
    let touch = Op::Update { path: "/v/b", fields: Fields::default(), guard: if_version(1) };
    assert!(service.run(touch).is_ok());
    assert_eq!(service.run(touch), MISMATCH);
}

#[test]
fn an_entry_of_format_3_does_not_bring_its_version_to_another_name() {
    // Within a partition, to another partition and to another volume.
    for (from, to) in [("/v/b", "/v/a"), ("/v/t", "/v/a"), ("/w/t", "/v/a")] {
        for (slash, is_split) in [("", false), ("/", false), ("/", from != "/w/t")] {
            let mut service = upgraded(&[&format!("{from}{slash}"), &format!("{to}{slash}")]);
            if is_split {
                service.split(from);
            }
            let before = service.stat(from).unwrap();
            let moved = service.run(replace(from, to, if_version(1)));
            let Ok(Answer::Changed { version }) = moved else { panic!("{moved:?}") };
            assert_eq!(service.stat(to), Ok(Attributes { version, ..before }));
            assert_eq!(service.run(Op::Remove { path: to, guard: if_version(1) }), MISMATCH);
        }
    }
}

#[test]
fn nor_does_one_whose_directory_moves() {
    let mut service = upgraded(&["/w/d/", "/w/d/a", "/w/e/", "/w/e/a"]);
    let old = service.stat("/w/d/a").unwrap();
    service.run(rename("/w/d", "/w/old")).unwrap();
    service.run(rename("/w/e", "/w/d")).unwrap();
    assert_eq!(service.run(Op::Remove { path: "/w/d/a", guard: if_id(old.id) }), MISMATCH);
    let removed = service.run(Op::Remove { path: "/w/d/a", guard: if_version(old.version) });
    assert_eq!(removed, MISMATCH);
    let full = service.run(Op::ListFull { path: "/w/d", after: None, limit: None });
    let Ok(Answer::FullPage { entries, .. }) = full else { panic!("{full:?}") };
    let version = entries[0].attributes.version;
    assert_eq!(version_of(&mut service, "/w/d/a"), version);
    let removed = service.run(Op::Remove { path: "/w/d/a", guard: if_version(version) });
    assert_eq!(removed, Ok(Answer::Done));
}

#[test]
fn an_old_directory_does_not_bring_its_childs_version_to_that_childs_former_path() {
    // It is renamed itself, or with the directory above it.
    for top in ["/w/d/d", "/w/d"] {
        for is_split in [false, true] {
            let mut service = upgraded(&["/w/d/", "/w/d/e/", "/w/d/e/d"]);
            for path in ["/w", "/w/d", "/w/d/e"].into_iter().filter(|_| is_split) {
                service.split(path);
            }
            service.run(rename("/w/d/e", "/w/d/d")).unwrap();
            let path = "/w/d/d/d";
            let child = service.stat(path).unwrap();
            for op in [rename(top, "/w/x"), mkdir(top), rename("/w/x", &format!("{top}/d"))] {
                service.run(op).unwrap();
            }
            let directory = service.stat(path).unwrap();
            assert_ne!(directory.id, child.id);
            let touch = |it| Op::Update { path, fields: Fields::default(), guard: if_version(it) };
            assert_eq!(service.run(touch(child.version)), MISMATCH, "{top}");
            assert!(service.run(touch(directory.version)).is_ok());
        }
    }
}

/// The version of the file `path`, which every kind of read must agree on.
fn version_of(service: &mut Service, path: &str) -> u64 {
    let (parent, name) = path.rsplit_once('/').unwrap();
    let attributes = service.stat(path).unwrap();
    let (page, _) = service.page(parent, "", None);
    assert!(page.contains(&Entry { name: name.into(), attributes }), "{page:?}");
    let full = service.run(Op::StatFull { path });
    assert_eq!(full, Ok(Answer::FullStat(attributes, Box::default())));
    attributes.version
}

#[test]
fn an_old_version_rises_with_each_rename_above_it_in_every_partition_and_at_no_other_time() {
    let mut service = upgraded(&["/v/d/", "/v/d/e/", "/v/d/e/a", "/v/d/e/z", "/v/still"]);
    service.split("/v/d");
    service.split("/v/d/e");
    service.transfer("/v/d/e", "m", None, PartitionId(2));
    let mut last = 1;
    for (from, to, owner) in [("/v/d", "/v/x", 3), ("/v/x", "/w/d", 4), ("/w/d", "/v/d", 5)] {
        service.run(rename(from, to)).unwrap();
        let files = ["a", "z"].map(|name| format!("{to}/e/{name}"));
        let version = version_of(&mut service, &files[1]);
        assert!(version > last);
        service.transfer(&format!("{to}/e"), "m", None, PartitionId(owner));
        let (fields, guard) = Default::default();
        service.run(Op::Update { path: to, fields, guard }).unwrap();
        for path in &files {
            assert_eq!(version_of(&mut service, path), version);
            assert_eq!(service.run(Op::Remove { path, guard: if_version(last) }), MISMATCH);
        }
        last = version;
    }
    let moved = service.run(replace("/v/d/e/a", "/v/d/e/z", if_version(last)));
    assert!(matches!(moved, Ok(Answer::Changed { version }) if version > last), "{moved:?}");
    assert_eq!(version_of(&mut service, "/v/still"), 1);
}

#[test]
fn format_3_counts_versions_and_knows_no_general_write() {
    let mut service = upgraded(&["/w/a"]);
    service.at.format = LogFormat::V3;
    assert_eq!(service.run(resize("/w/a", 1, None)), Ok(Answer::Changed { version: 2 }));
    service.run(rename("/w/a", "/v/a")).unwrap();
    assert_eq!(service.stat("/v/a").unwrap().version, 2);
    let mut batch = ImportBatch::new("/w");
    assert!(batch.push("/w", NewEntry::symlink("l", "a")));
    for op in [create("/w/b", 0).general(), rename("/v/a", "/w/a").general(), batch.op()] {
        assert_eq!(service.run(op), Err(Error::Invalid), "{op:?}");
    }
}
