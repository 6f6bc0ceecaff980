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
    let if_version = Some(service.stat("/v").unwrap().version);
    service
        .run(Op::SetAttr { path: "/v", size: None, mode, owner, if_version, token: None })
        .unwrap();
    assert_eq!(service.run(delete("/v")), Err(Error::NotEmpty));
    service.run(delete("/w")).unwrap();
    let (volumes, _) = service.page("/", "", None);
    let seen: Vec<_> = volumes.iter().map(|it| (&it.name[..], it.attributes.mode)).collect();
    assert_eq!(seen, [("v", 0o700), ("x", 0o755)]);
    assert_eq!(service.audit("/"), (3, 10));
}

#[test]
fn names_of_every_length_are_found_and_listed_among_directories_and_leases() {
    let mut service = Service::with(&["/v/"]);
    for length in 1..=255 {
        let path = &format!("/v/{}", "n".repeat(length));
        if length % 3 == 0 {
            service.run(mkdir(path)).unwrap();
            service.run(create(&format!("{path}/f"), 1)).unwrap();
            assert_eq!(service.stat(&format!("{path}/f")).unwrap().size, 1);
        } else {
            service.run(create(path, 1)).unwrap();
        }
        if length % 15 == 1 {
            service.run(Op::LeaseAcquire { path, ttl_ms: 10 }).unwrap();
        }
    }
    let (entries, _) = service.page("/v", "", None);
    assert!(entries.iter().map(|entry| entry.name.len()).eq(1..=255));
    for entry in entries {
        assert_eq!(service.stat(&format!("/v/{}", entry.name)), Ok(entry.attributes));
    }
}

#[test]
fn a_file_that_a_move_has_put_beyond_the_longest_path_cannot_be_named() {
    let mut service = Service::with(&["/v/", "/v/d/"]);
    let (name, mut deep) = ("n".repeat(255), "/v".to_owned());
    service.run(create(&format!("/v/d/{name}"), 0)).unwrap();
    for _ in 0..15 {
        deep = format!("{deep}/{name}");
        service.run(mkdir(&deep)).unwrap();
    }
    service.run(rename("/v/d", &format!("{deep}/d"))).unwrap();
    assert_eq!(service.page(&format!("{deep}/d"), "", None).0.len(), 1);
    assert_eq!(service.stat(&format!("{deep}/d/{name}")), Err(Error::Invalid));
}
