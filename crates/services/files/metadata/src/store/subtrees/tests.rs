use rand::prelude::*;

use super::*;
use crate::api::Kind;
use crate::path::Path;
use crate::store::{Directory, DirectoryId, Grant, Record, Store, Usage};

const UNLIMITED_BYTES: usize = usize::MAX;

fn never(_: &Directory) -> bool {
    false
}

fn make(store: &mut Store, path: &str, kind: Kind, id: u64) {
    let size = if kind == Kind::File { id % 1000 } else { 0 };
    let grant = (size % 7 == 1).then_some(Grant { token: id, ends_ms: 9, term_ms: 3 });
    let record = Record { size, mtime_ms: id, ctime_ms: id, grant, ..Record::blank(kind, id) };
    let data = vec![0x80; if id.is_multiple_of(100) { 4096 } else { id as usize % 20 }];
    let record = match id % 4 {
        0 => Record {
            details: record.details.with(Some(&data), Default::default()).unwrap(),
            ..record
        },
        1 => Record { version: 1, is_format_3: true, ..record },
        _ => record,
    };
    let place = store.locate(Path::parse(path).unwrap()).unwrap();
    store.set(&place, Some(&record));
}

fn at(store: &Store, path: &str) -> DirectoryId {
    store.resolve(Path::parse(path).unwrap()).unwrap()
}

fn empty_volume() -> Store {
    let mut store = Store::new();
    make(&mut store, "/v", Kind::Directory, 1);
    store
}

/// A volume with many children, some of them deep, some with quotas, and some files leased.
fn random_volume(rng: &mut StdRng, entries: u64) -> Store {
    let (mut store, mut directories) = (empty_volume(), vec!["/v".to_owned()]);
    for id in 2..entries {
        let parent = if rng.random() { "/v" } else { directories.choose(rng).unwrap() };
        let path =
            format!("{parent}/{:x}-{id:0width$}", rng.random::<u16>(), width = id as usize % 50);
        let kind = if rng.random_ratio(1, 20) { Kind::Directory } else { Kind::File };
        make(&mut store, &path, kind, id);
        if kind == Kind::Directory {
            let limits = Usage::limited_to(rng.random::<bool>().then_some(id), None);
            store.set_limits(at(&store, &path), limits);
            directories.push(path);
        }
    }
    store
}

fn checkpoint(store: &Store) -> Vec<u8> {
    let mut bytes = Vec::new();
    store.clone().into_checkpoint(&mut bytes).unwrap();
    bytes
}

/// A restored store has counted its digest, size and usage afresh.
fn assert_accounts_are_right(store: &Store) {
    let recounted = Store::restore(&mut &checkpoint(store)[..]).unwrap();
    assert_eq!(store.size_bytes(), recounted.size_bytes());
    let used = |store: &Store| store.directory(at(store, "/v")).used;
    assert_eq!(used(store), used(&recounted));
}

fn transfer(from: &mut Store, to: &mut Store, names: Names<'_>, most_bytes: usize) -> usize {
    let exported = from.export_subtrees(at(from, "/v"), names, most_bytes, never).unwrap();
    let subtrees = Subtrees::parse(&exported).unwrap();
    assert!(subtrees.is_within(names));
    to.insert_subtrees(at(to, "/v"), &subtrees);
    assert!(from.remove_subtrees(at(from, "/v"), names, never).is_empty());
    exported.len()
}

#[test]
fn a_volume_that_is_moved_range_by_range_in_any_order_arrives_unchanged() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (mut from, mut to) = (random_volume(rng, 40_000), empty_volume());
    let before = from.clone();
    let mut starts: Vec<_> = (0..30).map(|_| format!("{:x}", rng.random::<u16>())).collect();
    starts.push(String::new());
    starts.sort();
    let mut order: Vec<_> = (0..starts.len()).collect();
    order.shuffle(rng);
    for index in order {
        let names = Names::range(&starts[index], starts.get(index + 1).map(String::as_str));
        transfer(&mut from, &mut to, names, UNLIMITED_BYTES);
        assert_accounts_are_right(&from);
        assert_accounts_are_right(&to);
    }
    assert_eq!(checkpoint(&to), checkpoint(&before));
    assert_eq!(checkpoint(&from), checkpoint(&empty_volume()));
}

#[test]
fn a_survey_finds_the_longest_range_that_fits() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (mut from, mut to) = (random_volume(rng, 10_000), empty_volume());
    let (mut start, mut oversized) = (Some(String::new()), 0);
    while let Some(first) = start {
        let (volume, most) = (at(&from, "/v"), rng.random_range(100..3000));
        let extent = from.survey_subtrees(volume, Names::range(&first, None), most, never);
        if let Some(end) = &extent.end {
            let longer = Names { start: &first, end: Bound::Included(end) };
            assert!(from.export_subtrees(volume, longer, most, never).is_none());
        }
        let names = Names::range(&first, extent.end.as_deref());
        assert_eq!(transfer(&mut from, &mut to, names, most) as u64, extent.bytes);
        assert_eq!(extent.first_is_too_large, extent.entries == 0 && extent.end.is_some());
        if let Some(child) = extent.end.as_ref().filter(|_| extent.first_is_too_large) {
            transfer(&mut from, &mut to, Names::only(child), UNLIMITED_BYTES);
            oversized += 1;
        }
        start = extent.end;
    }
    assert!(oversized > 0);
    assert_eq!(checkpoint(&from), checkpoint(&empty_volume()));
}

#[test]
fn a_very_deep_directory_arrives_under_a_new_name_as_a_local_rename_leaves_it() {
    let (mut from, mut to) = (empty_volume(), empty_volume());
    let mut parent = at(&from, "/v");
    for id in 2..100_000 {
        let record = Record::blank(Kind::Directory, id);
        from.set_uncharged(&from.place(parent, "d"), Some(&record));
        parent = from.get(parent, "d").unwrap().contents().unwrap();
    }
    let mut from = Store::restore(&mut &checkpoint(&from)[..]).unwrap();
    let volume = at(&from, "/v");
    let exported = from.export_subtrees(volume, Names::only("d"), UNLIMITED_BYTES, never).unwrap();
    let renamed = Subtrees::parse(&exported).unwrap().renamed("e").unwrap();
    to.insert_subtrees(at(&to, "/v"), &renamed);

    from.rename(&from.place(volume, "d"), &from.place(volume, "e"), volume);
    assert_eq!(checkpoint(&to), checkpoint(&from));
    to.remove_subtrees(at(&to, "/v"), Names::only("e"), never);
    assert_eq!(checkpoint(&to), checkpoint(&empty_volume()));
}

#[test]
fn of_a_split_child_only_the_entry_is_exported_and_it_is_left_to_the_caller() {
    let (mut from, mut to) = (empty_volume(), empty_volume());
    for (id, path) in (2..).zip(["/v/a", "/v/split", "/v/split/below", "/v/z"]) {
        make(&mut from, path, Kind::Directory, id);
    }
    let (volume, all) = (at(&from, "/v"), Names::range("", None));
    let split = |directory: &Directory| directory.name() == b"split";
    let exported = from.export_subtrees(volume, all, 1000, split).unwrap();
    let subtrees = Subtrees::parse(&exported).unwrap();
    assert_eq!(subtrees.weight().names, 3);
    assert!(matches!(subtrees.split_children(), [("split", Record { id: 3, .. })]));

    to.insert_subtrees(at(&to, "/v"), &subtrees);
    assert_eq!(to.directory(at(&to, "/v")).used.names, 2);
    assert_eq!(from.remove_subtrees(volume, all, split), ["split"]);
    at(&from, "/v/split/below");
    assert_accounts_are_right(&from);
}

#[test]
fn damaged_bytes_are_refused_or_leave_a_sound_store() {
    let rng = &mut StdRng::seed_from_u64(3);
    let from = random_volume(rng, 100);
    let all = Names::range("", None);
    let bytes = from.export_subtrees(at(&from, "/v"), all, UNLIMITED_BYTES, never).unwrap();
    for _ in 0..5000 {
        let (mut damaged, mut to) = (bytes.clone(), empty_volume());
        *damaged.choose_mut(rng).unwrap() = [0, 1, 0x80, rng.random()][rng.random_range(0..4)];
        if let Some(subtrees) = Subtrees::parse(&damaged) {
            to.insert_subtrees(at(&to, "/v"), &subtrees);
            assert_accounts_are_right(&to);
        }
    }
}

#[test]
fn groups_account_for_every_entry_once_and_single_out_large_directories() {
    let store = random_volume(&mut StdRng::seed_from_u64(4), 20_000);
    let (volume, mut start, mut groups) = (at(&store, "/v"), Some(String::new()), Vec::new());
    while let Some(first) = start {
        let mut sizes = store.group_subtrees(volume, Names::range(&first, None), 20, never);
        groups.append(&mut sizes.groups);
        start = sizes.next;
    }
    assert_eq!(groups.iter().map(|it| it.entries).sum::<u64>(), store.directory(volume).used.names);
    let (large, others): (Vec<_>, Vec<_>) = groups.iter().partition(|it| it.is_one_large_directory);
    let below = |name| store.directory(at(&store, &format!("/v/{name}"))).used.names;
    assert!(!large.is_empty() && large.iter().all(|it| it.entries == 1 + below(&it.first)));
    assert!(others.iter().all(|it| it.entries <= 40));
}
