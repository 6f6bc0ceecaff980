//! Namespaces that are very wide, very deep, or much changed.

use gridlog_metadata::api::{Error, MAX_PATH_BYTES, Op};

use crate::checkpoints::round_trip;
use crate::service::*;

#[test]
fn pages_of_a_large_directory_give_each_name_once_in_byte_order() {
    let mut service = Service::with(&["/v/"]);
    let mut names: Vec<_> = (0..5000).map(|number| number.to_string()).collect();
    names.iter().for_each(|name| drop(service.run(create(&format!("/v/{name}"), 0))));
    names.sort();
    for (limit, page_length) in
        [(None, 1000), (Some(5000), 1000), (Some(128), 128), (Some(127), 127)]
    {
        let mut after = "";
        for expected in names.chunks(page_length) {
            let (entries, more) = service.page("/v", after, limit);
            assert!(entries.iter().map(|entry| &entry.name).eq(expected));
            after = expected.last().unwrap();
            assert_eq!(more, after != names.last().unwrap());
        }
    }
}

#[test]
fn moves_can_make_a_tree_far_deeper_than_a_path_or_a_stack() {
    const DEPTH: u64 = 100_000;
    let mut service = Service::with(&["/v/", "/v/a/"]);
    for _ in 1..DEPTH {
        for op in [mkdir("/v/b"), rename("/v/a", "/v/b/a"), rename("/v/b", "/v/a")] {
            service.run(op).unwrap();
        }
    }
    let mut service = round_trip(&service);
    let longest = format!("/v{}", "/a".repeat(MAX_PATH_BYTES / 2 - 1));
    assert_eq!(service.used(&longest), (DEPTH - 2047, 0));
    assert_eq!(service.stat(&format!("{longest}/a")), Err(Error::Invalid));
}

#[test]
fn a_path_that_was_looked_up_is_looked_up_afresh_once_its_directory_has_gone() {
    let mut service = Service::with(&["/v/", "/v/a/", "/v/a/d/", "/v/a/d/f"]);
    service.run(rename("/v/a", "/v/b")).unwrap();
    assert_eq!(service.stat("/v/a/d/f"), Err(Error::NotFound));
    service.run(delete("/v/b/d/f")).unwrap();
    service.run(delete("/v/b/d")).unwrap();
    assert_eq!(service.run(create("/v/b/d/f", 0)), Err(Error::NotFound));
    // This takes the place in the table that `d` left.
    service.run(mkdir("/v/d")).unwrap();
    assert_eq!(service.run(create("/v/b/d/f", 0)), Err(Error::NotFound));
}

#[test]
fn the_root_lists_the_volumes_of_every_partition_as_they_change() {
    let mut service = Service::with(&["/w/", "/v/", "/v/f", "/x/"]);
    let (mode, owner) = (Some(0o700), Some(5));
    service
        .run(Op::SetAttr { path: "/v", size: None, mode, owner, if_version: Some(1), token: None })
        .unwrap();
    assert_eq!(service.run(delete("/v")), Err(Error::NotEmpty));
    service.run(delete("/w")).unwrap();
    let (volumes, _) = service.page("/", "", None);
    let seen: Vec<_> = volumes.iter().map(|it| (&it.name[..], it.attributes.mode)).collect();
    assert_eq!(seen, [("v", 0o700), ("x", 0o755)]);
    assert_eq!(service.audit("/"), (3, 10));
}
