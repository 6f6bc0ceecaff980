//! `invalid` says what was wrong.

use gridlog_metadata::api::*;
use gridlog_metadata::{ImportBatch, NewEntry};

use crate::service::*;

fn assert_explained(service: &mut Service, op: Op<'_>, cause: &str) {
    let said = match service.run(op) {
        Err(Error::Invalid) => op.why_invalid(),
        Ok(Answer::Txn(Err(step))) if step.error == Error::Invalid => op.explain_step(step),
        other => panic!("{op:?} gave {other:?}"),
    };
    assert!(said.contains(cause), "{op:?}: {said}");
}

#[test]
fn each_mistake_is_named() {
    let mut service = Service::with(&["/v/", "/v/d/", "/v/f"]);
    let (none, guard, path) = (Fields::default(), Guard::default(), "/v/f");
    let link = Fields { data: Some(b"f"), ..none };
    service.run(Op::Make { path: "/v/l", kind: Kind::Symlink, fields: link }).unwrap();
    let (long, deep) = (format!("/v/{}", "n".repeat(256)), "/v".repeat(2049));
    let huge = Guard { if_version: Some(1 << 53), ..guard };
    let xattrs = Xattrs::from_iter([("", Some(b"x"))]);
    let update = |fields| Op::Update { path, fields, guard };
    let mut batch = ImportBatch::new("/v");
    assert!(["a", "b/c"].iter().all(|name| batch.push("/v/d", NewEntry::file(name, 0))));
    for (op, cause) in [
        (mkdir("v"), "does not begin"),
        (mkdir("/v/x/"), "ends with"),
        (mkdir("/v//x"), "is empty"),
        (mkdir("/v/../x"), "are not names"),
        (mkdir("/v/a\0"), "NUL"),
        (mkdir(&long), "255 bytes"),
        (mkdir(&deep), "4,096 bytes long"),
        (rename(path, "/v/."), "are not names"),
        (delete("/"), "holds volumes"),
        (create("/top", 0), "inside volumes"),
        (rename(path, "/top"), "inside volumes"),
        (rename("/v/d", "/v/d/e"), "into itself"),
        (create("/v/g", 1 << 53), "a size or a time"),
        (Op::Make { path: "/v/g", kind: Kind::Symlink, fields: none }, "target"),
        (Op::MakeAll { path: "/v/g", fields: Fields { size: Some(1), ..none } }, "only a file"),
        (update(Fields { data: Some(&[0; 4097]), ..none }), "data"),
        (update(Fields { xattrs: xattrs.changes(), ..none }), "extended attributes"),
        (resize("/v/l", 1, None), "a link's size"),
        (Op::Remove { path, guard: huge }, "a guard"),
        (Op::LeaseAcquire { path, ttl_ms: 0 }, "term"),
        (Op::QuotaSet { path: "/v", names: Some(u64::MAX), bytes: None }, "quota"),
        (Op::List { path: "/v", after: None, limit: Some(0) }, "at least 1"),
        (Op::List { path: "/v", after: Some(&long), limit: None }, "`after`"),
        (
            Op::Scan { scan: Scan { path: "/v", start: "/a", ..Scan::default() }, is_full: false },
            "relative",
        ),
        (Op::TrashSet { path: "/v/d", keep_s: 1 }, "whole volume"),
        (Op::TrashSet { path: "/v", keep_s: u64::MAX }, "at most"),
        (Op::CollectList { path: "/v", after: None, min_age_s: 0, limit: None }, "collect on"),
        (Op::Check { path, guard, is_absent: false }, "belongs among"),
        (batch.op(), "entry 1 of the import"),
    ] {
        assert_explained(&mut service, op, cause);
    }
    let parents = Op::MakeAll { path: "/v/x/y", fields: none };
    for (step, cause) in [
        (create("/v/d/x", 0), "step 1 of the transaction failed: it overlaps step 0"),
        (create("/w/x", 0), "volume of the first"),
        (parents, "`parents`"),
        (create("/v/g", 1 << 53), "a size or a time"),
        (resize("/v/l", 1, None), "a link's size"),
        (Op::Check { path, guard: huge, is_absent: true }, "takes no guard"),
    ] {
        assert_explained(&mut service, Txn::from_iter([delete("/v/d"), step]).op(), cause);
    }
    assert_explained(&mut service, Txn::from_iter([delete(path); 65]).op(), "this has 65");
    assert_explained(&mut service, Txn::default().op(), "this has 0");
}

#[test]
fn what_only_a_dispute_can_refuse_names_it() {
    for op in [Op::QuotaGet { path: "/v" }, rename("/v/a", "/v/z"), delete("/v/d")] {
        assert!(op.why_invalid().contains("in dispute"), "{op:?}");
    }
}

#[test]
fn a_write_that_cannot_follow_its_lease_says_so() {
    let (path, guard) = ("/v/f", Guard { token: Some(7), ..Guard::default() });
    let release = Op::Lease { path, if_id: None, action: LeaseAction::Release { token: 7 } };
    let resize = Op::Update { path, fields: Fields { size: Some(1), ..Fields::default() }, guard };
    for op in [release, resize] {
        assert!(op.following(Some(5)).unwrap().why_invalid().contains("over 32 KiB"), "{op:?}");
    }
}
