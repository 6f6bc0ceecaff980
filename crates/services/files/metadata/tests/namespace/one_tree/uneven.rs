//! Restores of uneven backups, in which some partitions are as of an earlier position than others.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::parts::{Routing, UnevenRepair};
use gridlog_machine::uneven::Comparison;
use gridlog_machine::{Position, StateMachine, codec};
use gridlog_metadata::check_invariants;
use rand::prelude::*;

use super::collection::ON;
use super::misuse::{Step, disposal_step, grow_split_tree};
use super::*;
use crate::random::Chooser;

/// Restores a backup in which the partition `behind` lacks what `later` does. Returns the volumes
/// that are disputed.
fn restore(
    service: &mut Service,
    behind: PartitionId,
    later: impl FnOnce(&mut Service),
) -> Vec<String> {
    let old = service.partition(behind).clone();
    later(service);
    service.partitions.insert(behind, old);
    service.log = Default::default();
    reconcile(service, |id| Position((id != behind).into()))
}

/// The IDs of the files in the volumes and trashes about whose layouts all partitions agree.
fn undisputed_files(service: &Service) -> BTreeSet<u64> {
    let (mut totals, mut directories) = (BTreeMap::new(), Vec::new());
    for partition in service.partitions.values() {
        partition.add_shared_state(&mut totals);
        partition.add_unique_ids(&mut directories);
    }
    let items = service.partitions.values().flat_map(Namespace::items);
    let undisputed = items.filter(|it| totals.get(&*it.group).is_none_or(|&total| total == 0));
    &BTreeSet::from_iter(undisputed.flat_map(|it| it.ids))
        - &directories.into_iter().map(|(id, _)| id).collect()
}

/// Does what a restore does to the partitions of an uneven backup.
fn reconcile(service: &mut Service, as_of: impl Fn(PartitionId) -> Position) -> Vec<String> {
    let (mut comparison, files) = (Comparison::default(), undisputed_files(service));
    service.partitions.iter().for_each(|(&id, it)| comparison.add(id, as_of(id), it));
    service.at.position.0 += 1 << 32;
    let mut settlement = comparison.finish();
    service.partitions.iter().for_each(|(&id, it)| settlement.add(id, as_of(id), &mut it.clone()));
    let mut repairs = settlement.finish(Position(service.at.position.0 - 1));
    service.partitions.iter_mut().for_each(|(&id, it)| repairs.apply(id, it));
    service.partitions = crate::checkpoints::round_trip(service).partitions;
    assert!(undisputed_files(service).is_superset(&files), "the repair has lost a file");
    repairs.into_report().names.into_iter().collect()
}

/// Partitions may disagree after such a restore. But one that failed its audit would do so on every
/// replica and after every reload, and could never be saved.
#[track_caller]
fn assert_pass_audits(service: &Service) {
    service.partitions.values().for_each(|partition| partition.audit().unwrap());
}

#[test]
fn a_volume_with_two_owners_for_a_range_refuses_transactions_and_can_be_read_and_emptied() {
    let mut service = spread(&["/v/a", "/v/x", "/w/"]);
    let disputed = restore(&mut service, B, |it| it.transfer("/v", "m", None, A));
    assert_eq!(disputed, ["v"]);

    let all = Route::many([A, B, home(), partition_of("/w")]);
    let back = Op::Transfer { path: "/v", start: "m", end: None, to: B };
    for op in [rename("/v/x", "/w/x"), back, create("/v/y", 0)] {
        assert_eq!(service.follow(op, all.clone()), Reply::Err(Error::Invalid), "{op:?}");
    }
    service.run(Op::Stat { path: "/v/x" }).unwrap();
    service.run(delete("/v/x")).unwrap();
    service.run(create("/w/x", 0)).unwrap();
}

#[test]
fn a_disputed_volume_does_not_begin_to_collect_and_so_can_be_deleted() {
    let mut service = Service::with(&["/v/"]);
    let spread_out = |it: &mut Service| {
        it.split("/v");
        it.transfer("/v", "m", None, A);
    };
    assert_eq!(restore(&mut service, home(), spread_out), ["v"]);
    assert_eq!(service.run(ON), Err(Error::Invalid));
    service.run(purge("/v")).unwrap();
}

fn names(service: &mut Service, path: &str) -> Vec<String> {
    service.page(path, "", None).0.into_iter().map(|entry| entry.name).collect()
}

#[test]
fn a_directory_is_listed_without_a_range_that_nobody_holds() {
    let mut service = spread(&["/v/a", "/v/g", "/v/h/", "/v/h/kept", "/v/x"]);
    service.split("/v/h");
    service.transfer("/v/h", "", None, home());
    assert_eq!(restore(&mut service, B, |it| it.transfer("/v", "g", Some("m"), B)), ["v"]);
    assert_eq!(names(&mut service, "/v"), ["a", "h", "x"]);
    assert_eq!(names(&mut service, "/v/h"), ["kept"]);
    assert_eq!(service.stat("/v/g"), Err(Error::NotFound));
}

#[test]
fn a_range_that_has_moved_without_the_home_partitions_knowledge_is_found() {
    let mut service = spread(&["/v/a", "/v/g", "/v/x"]);
    assert_eq!(restore(&mut service, home(), |it| it.transfer("/v", "g", Some("m"), B)), ["v"]);
    assert_eq!(names(&mut service, "/v"), ["a", "g", "x"]);
    service.stat("/v/g").unwrap();
}

const NAMES: [&str; 4] = ["b", "h", "p", "w"];

/// Pages through every directory that can be reached, as a client does: it asks the owner of the
/// next name, and then all holders. Their ranges must join exactly, unless one has the whole answer.
fn list_all_below(service: &mut Service, path: &str) {
    let op = Op::List { path, after: None, limit: None };
    let (query, route) = (codec::encode(&op), service.route(op));
    let mut replies = vec![service.send(route, true, &query)];
    if replies[0] == Reply::Redirect(Redirect::SpansRanges) {
        replies.clear();
        for id in service.holders(path) {
            let (log_ms, mut part) = (service.at.log_ms, Vec::new());
            service.partition(id).read_part(log_ms, &query, &mut part);
            replies.push(crate::service::decode_exactly(&part));
        }
    }
    let (mut ranges, mut whole) = (Vec::new(), None);
    for reply in replies {
        match reply {
            Reply::Ok(Answer::Page { entries, .. }) => whole = Some(entries),
            Reply::Err(_) => whole = Some(Vec::new()),
            Reply::PagePart(part) => ranges.extend(part),
            _ => {}
        }
    }
    ranges.sort_by(|a, b| a.start.cmp(&b.start));
    let entries = whole.unwrap_or_else(|| {
        let starts = ranges.iter().map(|it| Some(&*it.start)).chain([None]);
        let ends = [Some("")].into_iter().chain(ranges.iter().map(|it| it.end.as_deref()));
        assert!(starts.eq(ends), "{path} has the ranges {ranges:?}");
        ranges.into_iter().flat_map(|range| range.entries).collect()
    });
    for name in NAMES {
        let listed = entries.iter().find(|it| it.name == name).map(|it| it.attributes.id);
        let found = service.stat(&format!("{path}/{name}")).ok().map(|it| it.id);
        assert_eq!(listed, found, "a list and a stat differ on {path}/{name}");
        if found.is_none() {
            let is_absent = |below| service.stat(&format!("{path}/{name}/{below}")).is_err();
            assert!(NAMES.into_iter().all(is_absent), "{path}/{name} is not listed, but has names");
        }
    }
    for Entry { name, attributes } in entries {
        assert_ne!(attributes.version, 0, "{path}/{name} is a placeholder");
        if attributes.kind == Kind::Directory {
            list_all_below(service, &format!("{path}/{name}"));
        }
    }
}

/// Each partition is as of a random point in a history of splits, transfers and new directories. Half of
/// the histories end with files, renames and exchanges.
#[test]
fn every_directory_of_an_uneven_backup_can_be_listed() {
    for seed in 0..seeds(300) {
        let (mut rng, mut service) = (StdRng::seed_from_u64(seed), Service::with(&["/v/"]));
        let (mut directories, mut past) = (vec!["/v".to_owned()], Vec::new());
        let owners = [home(), A, B, PartitionId(B.0 + 1)];
        for _ in 0..rng.random_range(1..40) {
            let (path, index) = (directories.choose(&mut rng).unwrap(), rng.random_range(0..4));
            let (start, end) = (NAMES[index], NAMES.get(index + 1).copied());
            let child = format!("{path}/{start}");
            let is_split = service.run(crate::client::split(path)).is_ok();
            if is_split && rng.random_bool(0.6) {
                let to = *owners.choose(&mut rng).unwrap();
                _ = service.run(Op::Transfer { path, start, end, to });
            } else if service.run(mkdir(&child)).is_ok() {
                directories.push(child);
            }
            past.push(service.clone());
        }
        for _ in 0..seed % 2 * 12 {
            let [from, to] = [(); 2].map(|()| {
                format!(
                    "{}/{}",
                    directories.choose(&mut rng).unwrap(),
                    NAMES.choose(&mut rng).unwrap()
                )
            });
            _ = service.run(
                [create(&from, 0), rename(&from, &to), exchange(&from, &to)]
                    [rng.random_range(0..3)],
            );
            past.push(service.clone());
        }
        for id in owners {
            let old = past.choose_mut(&mut rng).unwrap().partition(id).clone();
            service.partitions.insert(id, old);
        }
        service.log = Default::default();
        reconcile(&mut service, |_| Position(0));
        list_all_below(&mut service, "/v");
    }
}

#[test]
fn a_quota_is_exact_though_the_home_partition_has_lost_a_grant() {
    let mut service = spread(&["/v/a"]);
    service.run(limit_names("/v", 100)).unwrap();
    let create_some =
        |it: &mut Service| (0..30).for_each(|n| _ = it.run(create(&format!("/v/b{n}"), 0)));
    assert!(restore(&mut service, home(), create_some).is_empty());
    assert_eq!(service.fill("/v/x") + service.fill("/v/c"), 69);
    check_invariants(service.partitions.values()).unwrap();
}

#[test]
fn a_count_that_a_holder_never_heard_of_does_not_hold_up_later_ones() {
    let mut service = spread(&["/v/a", "/v/x"]);
    let get = Op::QuotaGet { path: "/v" };
    let start_count = |it: &mut Service| {
        let waiting = it.begin(&[home()], get);
        it.deliver_next();
        it.abort(waiting);
    };
    assert!(restore(&mut service, B, start_count).is_empty());
    assert!(matches!(service.run(get), Ok(Answer::Quota(Quota { used_names: 2, .. }))));
}

#[test]
fn both_copies_of_a_directory_that_was_half_renamed_can_be_split_and_meet() {
    let mut service = Service::with(&["/v/", "/w/", "/v/d/", "/v/d/e/", "/v/d/e/f", "/v/same/"]);
    service.limit("/v/d", Some(9), None);
    let untouched = service.stat("/v/same");
    let half_rename = |it: &mut Service| _ = it.run(rename("/v/d", "/w/d")).unwrap();
    assert!(restore(&mut service, home(), half_rename).is_empty());
    assert_no_guard_matches_twice(&mut service, 0);
    service.log.is_checked = true;
    for path in ["/v", "/v/d", "/v/d/e", "/w", "/w/d", "/w/d/e"] {
        service.split(path);
        service.transfer(path, "", None, A);
    }
    assert_eq!(service.run(rename("/w/d", "/v/d/e/d")), Ok(Answer::Done));
    assert_eq!((service.audit("/v"), service.stat("/v/same")), ((7, 20), untouched));
}

#[test]
fn directories_whose_own_entries_were_lost_have_versions_of_their_own() {
    let mut service = spread(&["/v/a", "/v/g/", "/v/g/kept", "/v/h/", "/v/h/kept", "/v/x"]);
    for path in ["/v/g", "/v/h"] {
        service.split(path);
        service.transfer(path, "", None, home());
    }
    assert_eq!(restore(&mut service, B, |it| it.transfer("/v", "g", Some("m"), B)), ["v"]);
    assert_eq!(names(&mut service, "/v"), ["a", "g", "h", "x"]);
    assert_no_guard_matches_twice(&mut service, 0);
}

#[test]
fn half_of_the_creation_or_deletion_of_a_volume_is_mended_by_repeating_it() {
    for behind in [ROOT_PARTITION, home()] {
        for (before, op) in [(&["/w/"][..], mkdir("/v")), (&["/v/"][..], delete("/v"))] {
            let mut service = Service::with(before);
            restore(&mut service, behind, |it| _ = it.run(op).unwrap());
            let _ = service.run(mkdir("/v"));
            assert_pass_audits(&service);
            service.run(delete("/v")).unwrap();
            service.run(mkdir("/v")).unwrap();
            check_invariants(service.partitions.values()).unwrap();
        }
    }
}

/// Each partition is as of one of several positions in a random history, which then goes on. Now and then
/// one of those is the start, as for a shard that is lost.
fn restore_at_random(chooser: &mut Chooser, service: &mut Service, step: Step) -> Vec<String> {
    let (mut undecided, mut past) = (Vec::new(), Vec::new());
    for steps in [1500, 100, 10, 100] {
        for _ in 0..chooser.rng.random_range(0..steps) {
            step(chooser, service, &mut undecided);
        }
        let mut copy = service.clone();
        undecided.iter().for_each(|&transaction| copy.abort(transaction));
        assert_pass_audits(&copy);
        past.push(copy);
    }
    past.extend(service.at.position.0.is_multiple_of(3).then(Service::new));
    service.log = Default::default();
    for (&id, partition) in &mut service.partitions {
        let copy = past.choose_mut(&mut chooser.rng).unwrap();
        *partition = copy.partition(id).clone();
        service.log.messages.extend(copy.log.messages.iter().filter(|it| it.to[0] == id).cloned());
    }
    reconcile(service, |_| Position(0))
}

#[test]
fn no_uneven_backup_makes_a_partition_panic_later() {
    for seed in 0..seeds(100) {
        let (mut chooser, mut service) = (Chooser::new(seed), Service::new());
        (0..4).for_each(|_| _ = restore_at_random(&mut chooser, &mut service, super::misuse::step));
    }
}

/// Mostly whole operations that succeed, on a spread tree whose trashes expire.
fn busy_step(chooser: &mut Chooser, service: &mut Service, undecided: &mut Vec<Position>) {
    disposal_step(chooser, service, undecided);
    if chooser.rng.random_bool(0.9) {
        return;
    }
    undecided.drain(..).for_each(|transaction| drop(service.finish(transaction)));
    let (path, to) = (&chooser.path(), &chooser.path());
    match chooser.rng.random_range(0..10) {
        0 => grow_split_tree(chooser, service),
        1 => {
            service.at.log_ms += 400;
            service.reap();
        }
        2 => _ = service.run(Op::TrashSet { path: "/v", keep_s: 1 }).and(service.run(ON)),
        3 => _ = service.run(delete_all(path)),
        _ => {
            let lease = Op::LeaseAcquire { path: &format!("{path}/a"), ttl_ms: 500 };
            for op in [create(lease.path(), 1), lease, rename(path, to), exchange(to, path)] {
                _ = service.run(op);
            }
        }
    }
}

fn entries_below(service: &mut Service, path: &str, found: &mut Vec<Attributes>) {
    for Entry { name, attributes } in service.page(path, "", None).0 {
        found.push(attributes);
        if attributes.kind == Kind::Directory {
            entries_below(service, &format!("{}/{name}", path.trim_end_matches('/')), found);
        }
    }
}

/// No later command's position may be an ID or a version already.
fn assert_no_guard_matches_twice(service: &mut Service, seed: u64) {
    let mut live = Vec::new();
    entries_below(service, "/", &mut live);
    assert_eq!(BTreeSet::from_iter(live.iter().map(|it| it.id)).len(), live.len(), "{seed}");
    assert!(live.iter().all(|it| it.id.max(it.version) <= service.at.position.0), "{seed}");
    assert_eq!(BTreeSet::from_iter(live.iter().map(|it| it.version)).len(), live.len(), "{seed}");
}

fn listed_in_trash(service: &mut Service) -> Vec<TrashEntry> {
    match service.run(Op::TrashList { path: "/v", after: None, limit: None }) {
        Ok(Answer::Trash(page)) => page.entries,
        _ => Vec::new(),
    }
}

fn assert_trashes_list_true_ids(service: &Service, seed: u64) {
    let (mut service, to) = (service.clone(), "/v/undeleted");
    for TrashEntry { id, .. } in listed_in_trash(&mut service) {
        let to = &format!("{to}-{id}");
        if service.run(Op::Undelete { id, to }).is_ok() {
            assert_eq!(service.stat(to).unwrap().id, id, "{seed}");
        }
    }
}

/// Does what the planner does for every partition, since a reaper's message may have been lost.
fn reap_everywhere(service: &mut Service) {
    for id in Vec::from_iter(service.partitions.keys().copied()) {
        service.send(Route::many([id]), false, &codec::encode(&Op::Reap));
    }
    service.assert_idle();
}

#[test]
fn once_the_disputed_volumes_are_deleted_all_invariants_hold_and_no_live_file_is_reported_dead() {
    for seed in 0..seeds(150) {
        let (mut chooser, mut service) = (Chooser::new(seed), Service::new());
        let disputed = restore_at_random(&mut chooser, &mut service, busy_step);
        assert_no_guard_matches_twice(&mut service, seed);
        assert_trashes_list_true_ids(&service, seed);
        for volume in disputed {
            let deleted = service.run(purge(&format!("/{volume}")).ending_leases(EndedLeases::All));
            assert!(matches!(deleted, Ok(_) | Err(Error::NotFound)), "{seed}: {deleted:?}");
        }
        check_invariants(service.partitions.values()).unwrap_or_else(|why| panic!("{seed}: {why}"));

        let mut live = Vec::new();
        entries_below(&mut service, "/", &mut live);
        let ids = BTreeSet::from_iter(live.iter().map(|it| it.id));
        let versions = BTreeSet::from_iter(live.iter().map(|it| it.version));
        let tokens = Vec::from_iter(live.iter().filter_map(|it| Some(it.lease?.token)));
        assert_eq!([ids.len(), versions.len()], [live.len(); 2], "{seed}");
        assert_eq!(BTreeSet::from_iter(&tokens).len(), tokens.len(), "{seed}");

        if service.run(ON).is_ok() {
            service.keep(0);
            reap_everywhere(&mut service);
            assert!(service.collect().iter().all(|dead| !ids.contains(dead)), "{seed}");
        }
        _ = service.run(mkdir("/v"));
        service.split("/v");
        for to in [A, B, partition_of("/w")] {
            service.transfer("/v", "zz", None, to);
        }
        service.audit("/");
        check_invariants(service.partitions.values()).unwrap_or_else(|why| panic!("{seed}: {why}"));
    }
}

#[test]
fn a_dispute_about_a_trash_is_named_by_its_volume_which_can_be_deleted() {
    let mut service = spread(&["/v/d/", "/v/d/z"]);
    service.split("/v/d");
    service.keep(1);
    service.run(delete_all("/v/d")).unwrap();
    service.at.log_ms += 1000;
    assert_eq!(restore(&mut service, A, Service::reap), ["v"]);
    service.run(purge("/v")).unwrap();
    assert_eq!((service.bytes(), service.digest()), (0, 0));
}

#[test]
fn a_holder_that_missed_the_trash_being_turned_on_still_uses_it() {
    let mut service = spread(&["/v/a"]);
    assert!(restore(&mut service, A, |it| it.keep(60)).is_empty());
    service.run(delete("/v/a")).unwrap();
    assert_eq!(service.trash(), ["/v/a"]);
}

#[test]
fn a_file_whose_move_to_the_trash_is_half_done_is_not_reported_dead() {
    let mut service = spread(&["/v/a", "/v/d/", "/v/d/f", "/v/z"]);
    let dead = service.stat("/v/z").unwrap().id;
    service.keep(60);
    let delete_each = |it: &mut Service| {
        ["/v/a", "/v/d", "/v/z"].into_iter().for_each(|path| _ = it.run(delete_all(path)).unwrap());
    };
    assert!(restore(&mut service, A, delete_each).is_empty());
    // The list is in the order of IDs, and the directory has a new one.
    assert_eq!(service.trash(), ["/v/z", "/v/d"]);
    service.run(ON).unwrap();
    service.keep(0);
    assert_eq!((service.collect(), service.audit("/v")), (vec![dead], (3, 20)));
}

#[test]
fn of_a_file_in_two_places_only_the_newer_copy_keeps_its_id_its_version_and_its_lease() {
    for (from, to, behind) in [("/v/a", "/v/z", A), ("/v/z", "/v/a", B)] {
        let mut service = spread(&[from]);
        let token = service.acquire(from, 1000).ok();
        let file = service.stat(from).unwrap();
        let moved = Op::Rename { from, to, replace: false, token, to_token: None };
        restore(&mut service, behind, |it| _ = it.run(moved).unwrap());
        let copy = service.stat(from).unwrap();
        assert_eq!((service.stat(to), copy.lease, copy.size), (Ok(file), None, file.size));
        assert!(copy.id != file.id && copy.version != file.version);
        let changed = service.run(resize(from, 1, None));
        assert!(matches!(changed, Ok(Answer::Changed { version }) if version > copy.version));
    }
}

#[test]
fn a_directory_that_gets_a_new_id_in_a_trash_is_listed_and_expires_under_that_id() {
    for is_split in [false, true] {
        let mut service = Service::with(&["/v/", "/w/", "/w/d/", "/w/d/e/", "/w/d/z/"]);
        service.keep(60);
        let old = service.stat("/w/d").unwrap().id;
        let disputed = restore(&mut service, partition_of("/w"), |it| {
            it.run(rename("/w/d", "/v/d")).unwrap();
            if is_split {
                ["/v", "/v/d", "/v/d/z"].into_iter().for_each(|path| it.split(path));
                it.transfer("/v/d", "m", None, A);
                it.transfer("/v/d/z", "", None, B);
            }
            it.run(create("/v/d/z/f", 1)).and(it.run(delete_all("/v/d"))).unwrap();
        });
        assert!(disputed.is_empty());
        check_invariants(service.partitions.values()).unwrap();
        let [TrashEntry { id, ref path, .. }] = listed_in_trash(&mut service)[..] else { panic!() };
        assert!(id != old && path == "/v/d");

        let mut expired = service.clone();
        expired.at.log_ms += 60_000;
        reap_everywhere(&mut expired);
        assert_eq!(expired.trash(), [""; 0]);
        check_invariants(expired.partitions.values()).unwrap();

        assert_eq!(service.run(Op::Undelete { id: old, to: "/v/d" }), Err(Error::NotFound));
        service.run(Op::Undelete { id, to: "/v/d" }).unwrap();
        assert_eq!(service.stat("/v/d").unwrap().id, id);
        service.stat("/v/d/z/f").unwrap();
        check_invariants(service.partitions.values()).unwrap();
    }
}

#[test]
fn the_copies_of_a_file_in_a_disputed_volume_have_ids_and_versions_of_their_own() {
    let mut service = spread(&["/v/a"]);
    let file = service.stat("/v/a").unwrap();
    let disputed = restore(&mut service, A, |it| {
        it.run(rename("/v/a", "/v/z")).unwrap();
        it.transfer("/v", "g", Some("m"), B);
    });
    assert_eq!((disputed, service.stat("/v/z")), (vec!["v".into()], Ok(file)));
    let copy = service.stat("/v/a").unwrap();
    assert!(copy.id != file.id && copy.version != file.version);
}

#[test]
fn a_file_in_a_range_with_two_owners_keeps_its_id_though_the_newer_copy_is_out_of_reach() {
    let mut service = spread(&["/v/a", "/v/g"]);
    let (file, old_home) = (service.stat("/v/g"), service.partition(home()).clone());
    let disputed = restore(&mut service, A, |it| {
        it.transfer("/v", "g", Some("m"), B);
        it.partitions.insert(home(), old_home);
    });
    assert_eq!((disputed, service.stat("/v/g")), (vec!["v".into()], file));
}

/// `/v/a` and `/v/z` have one ID, and 10 and 7 bytes. Release 0.2 restored such files as they were.
fn with_twins() -> Service {
    let mut service = spread(&["/v/a"]);
    service.log.is_checked = false;
    service.keep(60);
    let old = service.partition(A).clone();
    service.run(rename("/v/a", "/v/z")).and(service.run(resize("/v/z", 7, None))).unwrap();
    service.partitions.insert(A, old);
    service
}

#[test]
fn a_file_that_is_deleted_during_the_undelete_of_its_twin_stays_in_the_trash() {
    let mut service = with_twins();
    let id = service.stat("/v/z").unwrap().id;
    service.run(delete("/v/z")).unwrap();
    let undecided = service.begin_locking_at(2, Op::Undelete { id, to: "/v/z" });
    service.run(delete("/v/a")).unwrap();
    assert!(service.is_undecided(undecided));
    assert!(matches!(service.finish(undecided), Reply::Ok(_)));
    assert_eq!(service.trash(), ["/v/a"]);
    assert_eq!(service.stat("/v/z").unwrap().size, 7);
    assert_pass_audits(&service);
}

#[test]
fn a_file_is_filed_under_its_own_id_if_its_twin_has_expired() {
    let mut service = with_twins();
    let id = service.stat("/v/z").unwrap().id;
    service.run(delete("/v/z")).unwrap();
    service.at.log_ms += 60_000;
    service.run(delete("/v/a")).and(service.run(Op::Undelete { id, to: "/v/a" })).unwrap();
    assert_eq!(service.stat("/v/a").unwrap().size, 10);
    check_invariants(service.partitions.values()).unwrap();
}

#[test]
fn two_files_with_one_id_both_come_back_from_a_trash() {
    let mut service = with_twins();
    service.run(delete("/v/z")).and(service.run(delete("/v/a"))).unwrap();
    let list = Op::TrashList { path: "/v", after: None, limit: None };
    let Ok(Answer::Trash(page)) = service.run(list) else { panic!() };
    for TrashEntry { id, path, .. } in page.entries {
        service.run(Op::Undelete { to: &path, id }).unwrap();
    }
    assert_eq!(["/v/a", "/v/z"].map(|path| service.stat(path).unwrap().size), [10, 7]);
    assert_pass_audits(&service);
}

#[test]
fn a_file_stays_in_a_trash_if_its_copy_in_the_tree_goes_with_a_deleted_volume() {
    let mut service = Service::with(&["/v/", "/w/", "/w/f"]);
    service.keep(60);
    service.split("/w");
    service.transfer("/w", "", None, A);
    let writes = [rename("/w/f", "/v/f"), delete("/v/f"), delete("/w")];
    restore(&mut service, A, |it| writes.into_iter().for_each(|op| _ = it.run(op).unwrap()));
    assert_eq!(service.trash(), ["/v/f"]);
}

#[test]
fn a_file_keeps_its_id_if_its_newer_copy_is_in_a_range_that_the_home_never_heard_of() {
    let neighbour = &neighbour_of("/v");
    let path = &format!("{neighbour}/f");
    let mut service = Service::with(&["/v/", &format!("{neighbour}/"), path]);
    let file = service.stat(path);
    restore(&mut service, home(), |it| {
        it.split("/v");
        it.transfer("/v", "", None, A);
        it.run(rename(path, "/v/f")).unwrap();
    });
    assert_eq!((service.stat(path), service.stat("/v/f")), (file, Err(Error::NotFound)));
}
