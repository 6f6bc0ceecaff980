//! Rollbacks of histories that are written out.

use gridlog_client::Failure;
use gridlog_machine::{Growth, LogFormat};
use gridlog_metadata::api::{Answer, Collection, Fields, Guard, Kind, Op};

use super::tenant::LEASE_MS;
use super::volume::{VOLUME, Volume};
use super::{Rollback, Said};

const PHOTOS: &str = "/v/photos";

/// A volume with a floor. Paths that end in a slash are directories, and the others files whose data is `old`.
fn volume_with(paths: &[&str]) -> Volume {
    let floor = Collection::WithFloor { has_overwrites: true, floor_s: 1_000_000 };
    let mut volume = Volume::new(LogFormat::LATEST, Some(floor));
    volume.make_all(&["photos/"], "");
    volume.make_all(paths, "old");
    volume
}

impl Volume {
    fn make_all(&mut self, paths: &[&str], data: &str) {
        for path in paths {
            match format!("/v/{path}") {
                path if path.ends_with('/') => {
                    self.make(&path[..path.len() - 1], Kind::Directory, "")
                }
                path => self.make(&path, Kind::File, data),
            }
            .unwrap();
        }
    }

    fn write(&mut self, path: &str, data: &str) {
        let fields = Fields { data: Some(data.as_bytes()), ..Fields::default() };
        self.run(Op::Update { path, fields, guard: Guard::default() }).unwrap();
    }

    fn lease(&mut self, path: &str) -> u64 {
        let leased = self.run(Op::LeaseAcquire { path, ttl_ms: LEASE_MS });
        let Ok(Answer::Leased { token }) = leased else { panic!() };
        token
    }

    fn leave_room_for(&mut self, path: &str, names: u64) {
        let Ok(Answer::Quota(quota)) = self.run(Op::QuotaGet { path }) else { panic!() };
        self.run(Op::QuotaSet { path, names: Some(quota.used_names + names), bytes: None })
            .unwrap();
    }

    fn id(&mut self, path: &str) -> u64 {
        self.stat(path).unwrap().attributes.id
    }

    /// All that is in the volume, with the data of each file.
    fn show(&mut self) -> String {
        let entries =
            self.listing(VOLUME).into_iter().skip(1).map(|(path, it)| match it.attributes.kind {
                Kind::Directory => format!("{}/", &path[3..]),
                _ => format!("{}={}", &path[3..], String::from_utf8_lossy(&it.details.data)),
            });
        Vec::from_iter(entries).join(" ")
    }
}

impl Rollback<'_> {
    /// The tenant acts just before the first request that `is_awaited`.
    fn run_beside(
        &self,
        volume: &mut Volume,
        is_awaited: fn(Op<'_>) -> bool,
        act: fn(&mut Volume),
    ) -> Said {
        let mut act = Some(act);
        let said = self.run_with(volume, false, &mut |volume, op| {
            act.take_if(|_| is_awaited(op)).into_iter().for_each(|act| act(volume));
            None
        });
        assert!(act.is_none(), "the request never came");
        said.unwrap()
    }

    /// Returns whether it was interrupted after so many writes.
    fn interrupt(&self, volume: &mut Volume, mut writes: u32) -> bool {
        let hook = &mut |_: &mut Volume, op: Op<'_>| match writes {
            _ if op.is_read() => None,
            0 => Some(Failure::Unavailable),
            _ => {
                writes -= 1;
                None
            }
        };
        self.run_with(volume, false, hook).is_err()
    }
}

impl Said {
    #[track_caller]
    fn names(&self, beginnings: &[&str]) {
        let mut pairs = self.problems.iter().zip(beginnings);
        let are_those = pairs.all(|(line, beginning)| line.starts_with(beginning));
        assert!(are_those && self.problems.len() == beginnings.len(), "{self:#?}");
    }
}

#[test]
fn a_write_just_after_an_undelete_stays() {
    let volume = &mut volume_with(&["photos/a"]);
    let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
    volume.write("/v/photos/a", "today");
    volume.delete("/v/photos/a", false).unwrap();
    let is_stat = |op: Op<'_>| op == Op::StatFull { path: "/v/photos/a" };
    let said = rollback.run_beside(volume, is_stat, |it| it.write("/v/photos/a", "late"));
    said.names(&["cannot bring back /v/photos/a: the entry has changed"]);
    assert_eq!(volume.show(), "photos/ photos/a=late");
}

#[test]
fn a_write_in_a_directory_that_was_made_again_keeps_its_path() {
    let volume = &mut volume_with(&["photos/trip/", "photos/trip/report", "photos/trip/map"]);
    let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
    let trip = volume.id("/v/photos/trip");
    volume.delete("/v/photos/trip", false).unwrap();
    volume.make_all(&["photos/trip/", "photos/trip/report"], "today");
    let said = rollback.run_beside(
        volume,
        |op| !op.is_read(),
        |it| it.write("/v/photos/trip/report", "late"),
    );
    said.names(&[
        "cannot bring back /v/photos/trip/report: the entry has changed",
        "left /v/photos/trip/report",
    ]);
    assert_eq!(volume.show(), "photos/ photos/trip/ photos/trip/map=old photos/trip/report=late");
    rollback.run(volume).names(&[]);
    assert_eq!(volume.id("/v/photos/trip"), trip);
}

#[test]
fn a_directory_that_is_made_again_while_the_tree_is_read_is_named_and_left_alone() {
    let moments: [fn(Op<'_>) -> bool; 2] = [
        |op| matches!(op, Op::ListFull { path: "/v/photos/out", .. }),
        |op| matches!(op, Op::TrashList { after: None, .. }),
    ];
    for is_awaited in moments {
        let volume = &mut volume_with(&["photos/out/", "photos/out/a"]);
        let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
        let said = rollback.run_beside(volume, is_awaited, |volume| {
            volume.delete("/v/photos/out", false).unwrap();
            volume.make_all(&["photos/out/", "photos/out/b"], "late");
        });
        assert!(
            said.problems.iter().any(|it| it.contains("/v/photos/out: it was moved or deleted"))
        );
        assert!(!said.problems.iter().any(|it| it.contains("gone for good")), "{said:?}");
        assert_eq!(volume.show(), "photos/ photos/out/ photos/out/b=late");
    }
}

#[test]
fn a_spoiled_file_does_not_displace_a_good_copy() {
    for is_permanent in [false, true] {
        let volume = &mut volume_with(&["photos/a"]);
        let collection = Some(Collection::WithFloor { has_overwrites: false, floor_s: 1000 });
        volume.run(Op::CollectSet { path: VOLUME, collection }).unwrap();
        let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
        volume.write("/v/photos/a", "rubbish");
        volume.delete("/v/photos/a", is_permanent).unwrap();
        volume.make_all(&["photos/a"], "copy");
        let said = rollback.run(volume);
        said.names(&[
            "cannot bring back /v/photos/a: its data has changed",
            "left /v/photos/a: it is newer",
        ]);
        assert_eq!(volume.show(), "photos/ photos/a=copy");
    }
}

#[test]
fn an_upload_that_was_under_way_goes_to_the_trash_and_not_back_to_its_collector() {
    for top in [VOLUME, PHOTOS] {
        let volume = &mut volume_with(&["uploads/", "photos/a"]);
        volume.make_all(&["uploads/1"], "today");
        let (upload, token) = (volume.id("/v/uploads/1"), volume.lease("/v/uploads/1"));
        let rollback = Rollback { top, backup: &volume.clone() };
        volume.rename("/v/uploads/1", "/v/photos/a", Some(token)).unwrap();
        volume.at.log_ms += LEASE_MS;
        let undo = Rollback { top, backup: &volume.clone() };
        for _ in 0..2 {
            let named = ["cannot bring back /v/uploads/1: it was leased then"];
            rollback.run(volume).names(if top == VOLUME { &named } else { &[] });
            assert_eq!(volume.show(), "photos/ photos/a=old uploads/");
            assert!(volume.trash().contains_key(&upload));
        }
        undo.run(volume).names(&[]);
        assert_eq!(volume.show(), "photos/ photos/a=today uploads/");
    }
}

#[test]
fn a_log_that_was_open_is_moved_back_or_left_but_not_deleted() {
    let volume = &mut volume_with(&["photos/log", "other"]);
    volume.lease("/v/photos/log");
    volume.lease("/v/other");
    let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
    volume.at.log_ms += LEASE_MS;
    volume.rename("/v/photos/log", "/v/photos/log.1", None).unwrap();
    volume.rename("/v/other", "/v/photos/other", None).unwrap();
    volume.make_all(&["photos/log"], "today");
    rollback.run(volume).names(&["left /v/photos/other: it is older"]);
    assert_eq!(volume.show(), "photos/ photos/log=old photos/other=old");
}

#[test]
fn a_directory_that_fits_only_after_the_deletes_is_read_and_needs_no_spare_name() {
    let volume = &mut volume_with(&["photos/trip/", "photos/trip/a", "photos/trip/b"]);
    volume.leave_room_for(VOLUME, 0);
    let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
    volume.delete("/v/photos/trip/a", false).unwrap();
    volume.make_all(&["photos/trip/a.encrypted"], "today");
    volume.delete("/v/photos/trip", false).unwrap();
    volume.make_all(&["photos/1", "photos/2", "photos/3"], "today");
    rollback.run(volume).names(&[]);
    assert_eq!(volume.show(), "photos/ photos/trip/ photos/trip/a=old photos/trip/b=old");
}

#[test]
fn what_was_not_read_is_not_called_gone() {
    let start = volume_with(&["photos/trip/", "photos/trip/cat"]);
    let rollback = Rollback { top: "/v/photos/trip", backup: &start };
    let not_found = "cannot bring back /v/photos/trip/cat: it has not been found";

    let volume = &mut start.clone();
    volume.make_all(&["photos/trip/sorted/"], "");
    volume.rename("/v/photos/trip/cat", "/v/photos/trip/sorted/cat", None).unwrap();
    volume.delete("/v/photos/trip/sorted", false).unwrap();
    volume.leave_room_for(VOLUME, 1);
    rollback
        .run(volume)
        .names(&[not_found, "cannot read /v/photos/trip/sorted, which is in the trash"]);

    let volume = &mut start.clone();
    volume.delete(PHOTOS, false).unwrap();
    volume.make_all(&["photos/", "photos/trip/"], "");
    rollback.run(volume).names(&[not_found, "cannot read /v/photos, which is in the trash"]);

    let volume = &mut start.clone();
    volume.delete("/v/photos/trip/cat", true).unwrap();
    let as_tenant = &mut |_: &mut Volume, op: Op<'_>| {
        matches!(op, Op::Remains { .. }).then_some(Failure::Denied)
    };
    let said = rollback.run_with(volume, false, as_tenant).unwrap();
    said.names(&["cannot bring back /v/photos/trip/cat: it is in neither this tree nor the trash"]);
}

#[test]
fn what_else_a_deleted_directory_held_goes_back_to_the_trash_with_it() {
    let volume = &mut volume_with(&["secret", "photos/cat"]);
    let (rollback, secret) =
        (Rollback { top: PHOTOS, backup: &volume.clone() }, volume.id("/v/secret"));
    volume.make_all(&["photos/junk/"], "");
    let junk = volume.id("/v/photos/junk");
    volume.rename("/v/secret", "/v/photos/junk/secret", None).unwrap();
    volume.rename("/v/photos/cat", "/v/photos/junk/cat", None).unwrap();
    volume.delete("/v/photos/junk", false).unwrap();
    let dry = rollback.run_with(volume, true, &mut |_, _| None).unwrap();
    dry.names(&[
        "cannot bring back /v/photos/cat: it has not been found",
        "cannot read /v/photos/junk",
    ]);
    rollback.run(volume).names(&[]);
    assert_eq!(volume.show(), "photos/ photos/cat=old");
    let (deleted, path) = &volume.trash()[&secret];
    assert!(*deleted == junk && path.ends_with("-photos%junk"), "{path}");
}

#[test]
fn a_rollback_of_any_path_finds_what_an_interrupted_one_has_staged() {
    let mut start = volume_with(&["photos/trip/", "photos/trip/a", "photos/b"]);
    let (backup, then) = (&start.clone(), start.show());
    start.delete(PHOTOS, false).unwrap();
    start.make_all(&["photos/", "photos/trip/", "photos/trip/a", "photos/c"], "today");
    let today = start.show();
    for (first, second) in [(PHOTOS, PHOTOS), (PHOTOS, VOLUME), (VOLUME, PHOTOS)] {
        for writes in 0.. {
            let volume = &mut start.clone();
            if !(Rollback { top: first, backup }).interrupt(volume, writes) {
                break;
            }
            for (backup, wanted) in [(backup, &then), (&start, &today)] {
                let volume = &mut volume.clone();
                Rollback { top: second, backup }.run(volume).names(&[]);
                // What the rollback of a larger tree has staged may not be this one's to remove.
                let shown = volume.show();
                let shown = shown.split(' ').filter(|it| first != VOLUME || !it.starts_with('.'));
                assert_eq!(Vec::from_iter(shown).join(" "), *wanted, "after {writes} writes");
            }
        }
    }
}

#[test]
fn what_release_0_4_left_half_done_is_finished_or_undone() {
    let mut start = volume_with(&["photos/a"]);
    let (backup, photos) = (&start.clone(), start.id(PHOTOS));
    start.delete(PHOTOS, false).unwrap();
    start.make_all(&["photos/", "photos/b"], "today");
    let (mut half_done, aside) = (start.clone(), &format!("/v/.rollback-{photos}-{photos}-0"));
    let guard = Guard::default();
    for step in [
        Op::Undelete { to: aside, id: photos },
        Op::Exchange { from: aside, to: PHOTOS, guard, to_guard: guard },
    ] {
        half_done.run(step).unwrap();
        for (backup, wanted) in
            [(backup, "photos/ photos/a=old"), (&start, "photos/ photos/b=today")]
        {
            let volume = &mut half_done.clone();
            Rollback { top: PHOTOS, backup }.run(volume).names(&[]);
            assert_eq!(volume.show(), wanted);
        }
    }
}

#[test]
fn a_directory_or_a_link_that_was_moved_out_is_named_and_not_made_again() {
    let volume = &mut volume_with(&["photos/empty/", "photos/purged/"]);
    volume.make("/v/photos/link", Kind::Symlink, "target").unwrap();
    let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
    volume.rename("/v/photos/empty", "/v/empty", None).unwrap();
    volume.rename("/v/photos/link", "/v/link", None).unwrap();
    volume.delete("/v/photos/purged", true).unwrap();
    rollback.run(volume).names(&[
        "cannot bring back /v/photos/empty: it has been moved out of this tree, to /v/empty",
        "cannot bring back /v/photos/link: it has been moved out of this tree, to /v/link",
    ]);
    assert_eq!(volume.show(), "empty/ link=target photos/ photos/purged/");
}

#[test]
fn under_any_quota_the_writes_grow_in_proportion_to_the_files() {
    for (files, room) in [0, 1, 10].into_iter().flat_map(|room| [(300, room), (3000, room)]) {
        let names = Vec::from_iter((0..files).map(|it| format!("photos/{it}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let volume = &mut volume_with(&names);
        let (rollback, then) = (Rollback { top: PHOTOS, backup: &volume.clone() }, volume.show());
        names.iter().for_each(|it| drop(volume.delete(&format!("/v/{it}"), false).unwrap()));
        volume.make_all(&names, "today");
        volume.leave_room_for(VOLUME, room);
        let (today, mut writes) = (volume.show(), 0);
        let count = &mut |_: &mut Volume, op: Op<'_>| {
            writes += usize::from(!op.is_read());
            None
        };
        let said = rollback.run_with(volume, false, count).unwrap();
        assert_eq!(
            (said.problems.is_empty(), volume.show()),
            if room > 0 { (true, then) } else { (false, today) }
        );
        assert!(writes <= 8 * files, "{writes} writes for {files} files, with room for {room}");
    }
}

#[test]
fn an_older_directory_that_a_restore_has_renumbered_is_not_taken_for_a_newer_one() {
    let volume = &mut volume_with(&[]);
    let position = std::mem::replace(&mut volume.at.position.0, 1 << 52);
    volume.make_all(&["older/"], "");
    volume.at.position.0 = position;
    let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
    volume.rename("/v/older", "/v/photos/older", None).unwrap();
    rollback.run(volume).names(&["left /v/photos/older: it is older"]);
    assert_eq!(volume.show(), "photos/ photos/older/");
}

#[test]
fn a_directory_that_is_over_its_quota_keeps_all_its_entries() {
    for limited in [PHOTOS, "/v/photos/trip"] {
        let volume = &mut volume_with(&["photos/trip/", "photos/trip/a", "photos/trip/b"]);
        let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
        volume.delete("/v/photos/trip", false).unwrap();
        volume.make_all(&["photos/trip/", "photos/trip/a"], "today");
        volume.run(Op::QuotaSet { path: limited, names: Some(0), bytes: None }).unwrap();
        let (said, shown) = (rollback.run(volume), volume.show());
        let rest = shown.strip_prefix("photos/ photos/trip/ photos/trip/a=old");
        assert_eq!(rest, Some(if said.problems.is_empty() { " photos/trip/b=old" } else { "" }));
    }
}

#[test]
fn present_data_is_not_dropped_while_collection_is_off() {
    let volume = &mut volume_with(&[]);
    volume.make_all(&["photos/a"], "");
    let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
    volume.run(Op::CollectAbandon { path: VOLUME }).unwrap();
    volume.write("/v/photos/a", "today");
    rollback.run(volume).names(&["cannot bring back /v/photos/a: its data has changed"]);
    assert_eq!(volume.show(), "photos/ photos/a=today");
}

#[test]
#[should_panic(expected = "rollback-needs-free-memory")]
fn a_volume_that_is_out_of_memory_is_rid_of_its_newer_files() {
    let volume = &mut volume_with(&[]);
    let rollback = Rollback { top: PHOTOS, backup: &volume.clone() };
    volume.make_all(&["photos/a"], "today");
    volume.at.growth = Growth::Stopped;
    let said = rollback.run(volume);
    assert!(said.problems.is_empty(), "rollback-needs-free-memory: {said:?}");
}

#[test]
fn rollbacks_of_two_directories_do_not_disturb_each_other() {
    let mut start = volume_with(&["photos/a", "docs/", "docs/old/", "docs/old/a", "docs/b"]);
    let (backup, then) = (&start.clone(), start.show());
    for path in ["/v/photos/a", "/v/docs/old", "/v/docs/b"] {
        start.delete(path, false).unwrap();
    }
    start.make_all(&["photos/a", "docs/b"], "today");
    let docs = Rollback { top: "/v/docs", backup };
    for (writes, requests) in (0..4).flat_map(|writes| (0..12).map(move |it| (writes, it))) {
        let (volume, mut sent) = (&mut start.clone(), 0);
        assert!(docs.interrupt(volume, writes));
        let finish_docs = &mut |volume: &mut Volume, _: Op<'_>| {
            if sent == requests {
                docs.run(volume).names(&[]);
            }
            sent += 1;
            None
        };
        Rollback { top: PHOTOS, backup }.run_with(volume, false, finish_docs).unwrap().names(&[]);
        assert_eq!(volume.show(), then);
    }
}
