//! Data, extended attributes, groups, times and symbolic links.

use gridlog_machine::{Growth, PartitionId, StateMachine};
use gridlog_metadata::api::*;

use crate::service::*;

const FULL: [u8; 4096] = [0x80; _];

fn make<'a>(path: &'a str, kind: Kind, data: &'a [u8], xattrs: &'a Xattrs) -> Op<'a> {
    let fields = Fields { data: Some(data), xattrs: xattrs.changes(), ..Fields::default() };
    Op::Make { path, kind, fields }
}

fn xattrs(changes: &[(&str, Option<&[u8]>)]) -> Xattrs {
    changes.iter().copied().collect()
}

/// As many extended attributes as an entry may have, and as large.
fn most_xattrs() -> Xattrs {
    (0..MAX_XATTRS).map(|n| (format!("{n:03}"), Some([n as u8; 13]))).collect()
}

impl Service {
    fn update(&mut self, path: &str, fields: Fields<'_>) -> Result<(), Error> {
        self.run(Op::Update { path, fields, guard: Guard::default() }).map(drop)
    }

    fn change_xattrs(
        &mut self,
        path: &str,
        changes: &[(&str, Option<&[u8]>)],
    ) -> Result<(), Error> {
        self.update(path, Fields { xattrs: xattrs(changes).changes(), ..Fields::default() })
    }

    fn full(&mut self, path: &str) -> (Attributes, Details) {
        let Ok(Answer::FullStat(attributes, details)) = self.run(Op::StatFull { path }) else {
            panic!("{path} is missing")
        };
        assert_eq!(self.stat(path), Ok(attributes));
        (attributes, *details)
    }
}

#[test]
fn a_write_changes_only_what_it_gives_and_the_times() {
    let mut service = Service::with(&["/v/"]);
    let given = xattrs(&[("a", Some(b"1")), ("b", Some(b""))]);
    service.run(make("/v/f", Kind::File, b"blob", &given)).unwrap();
    service.at.wall_ms = 50;
    service
        .update("/v/f", Fields { group: Some(3), mtime_ms: Some(90), ..Fields::default() })
        .unwrap();
    let (file, _) = service.full("/v/f");
    assert_eq!((file.group, file.mtime_ms, file.ctime_ms), (3, 90, 50));

    service.change_xattrs("/v/f", &[("a", None), ("c", Some(b"3")), ("never", None)]).unwrap();
    service.acquire("/v/f", 9).unwrap();
    let (file, details) = service.full("/v/f");
    assert_eq!((file.group, file.mtime_ms, file.ctime_ms), (3, 50, 50));
    let xattrs = [("b".into(), vec![]), ("c".into(), b"3".into())].into();
    assert_eq!(details, Details { data: b"blob".into(), xattrs });
}

#[test]
fn what_is_too_large_or_malformed_changes_nothing() {
    let (mut service, none) = (Service::with(&["/v/"]), Xattrs::default());
    service.run(make("/v/f", Kind::File, &FULL, &most_xattrs())).unwrap();
    service.run(make("/v/l", Kind::Symlink, b"f", &none)).unwrap();
    let digest = service.digest();
    let long_name = "n".repeat(256);
    for changes in [("new", Some(&[][..])), ("000", Some(&[0; 14])), ("", None), (&long_name, None)]
    {
        assert_eq!(service.change_xattrs("/v/f", &[changes]), Err(Error::Invalid), "{changes:?}");
    }
    for op in [
        make("/v/g", Kind::File, &[0; 4097], &none),
        make("/v/g", Kind::File, b"", &xattrs(&[("a", Some(&FULL))])),
        make("/v/g", Kind::Symlink, b"", &none),
        make("/v/g", Kind::Symlink, b"a\0", &none),
        make("/v/g", Kind::Symlink, b"\xff", &none),
        make("/g", Kind::Symlink, b"v", &none),
        resize("/v/l", 1, None),
    ] {
        assert_eq!(service.run(op), Err(Error::Invalid), "{op:?}");
    }
    assert_eq!(service.digest(), digest);
    service.change_xattrs("/v/f", &[("000", None), ("new", Some(&[0; 13]))]).unwrap();
}

#[test]
fn they_count_towards_memory_and_give_it_all_back() {
    let mut service = Service::with(&["/v/", "/v/f"]);
    let size = |service: &mut Service| service.partition(partition_of("/v")).size_bytes();
    let data = |data| Fields { data: Some(data), ..Fields::default() };
    let plain = size(&mut service);
    service.update("/v/f", data(&FULL[1..])).unwrap();
    assert!(size(&mut service) > plain + 4096);

    service.at.growth = Growth::Stopped;
    let (group, mtime_ms) = (Some(1), Some(1));
    for fields in [
        data(&FULL),
        Fields { group, ..Fields::default() },
        Fields { mtime_ms, ..Fields::default() },
    ] {
        assert_eq!(service.update("/v/f", fields), Err(Error::NoSpace), "{fields:?}");
    }
    assert_eq!(service.change_xattrs("/v/f", &[("a", Some(b""))]), Err(Error::NoSpace));
    service.update("/v/f", data(&[])).unwrap();
    assert_eq!(size(&mut service), plain);
}

#[test]
fn they_travel_with_every_kind_of_rename_and_with_range_transfers() {
    let (mut service, most) = (Service::with(&["/v/", "/w/"]), most_xattrs());
    service.log.is_checked = true;
    let kinds = [("/v/d", Kind::Directory), ("/v/d/f", Kind::File), ("/v/d/l", Kind::Symlink)];
    for (path, kind) in kinds {
        service.run(make(path, kind, &[b'x'; 4096], &most)).unwrap();
    }
    let all = |service: &mut Service, top: &str| {
        ["", "/f", "/l"].map(|it| service.full(&format!("{top}{it}")))
    };
    let before = all(&mut service, "/v/d");

    service.split("/v");
    service.transfer("/v", "", Some("m"), PartitionId(1));
    assert_eq!(all(&mut service, "/v/d"), before);
    for (from, to) in [("/v/d", "/v/x"), ("/v/x/f", "/w/f"), ("/w/f", "/v/x/f")] {
        service.run(rename(from, to)).unwrap();
    }
    assert_eq!(all(&mut service, "/v/x"), before);
    service.split("/v/x");
    service.transfer("/v/x", "g", None, PartitionId(2));
    service.transfer("/v", "m", None, PartitionId(3));
    service.run(rename("/v/x", "/w/y")).unwrap();
    assert_eq!(all(&mut service, "/w/y"), before);
    assert_eq!(service.audit("/").1, 4096);
}

#[test]
fn a_full_page_of_large_entries_is_short_and_a_plain_one_is_not() {
    let (mut service, most) = (Service::with(&["/v/"]), most_xattrs());
    for n in 0..300 {
        service.run(make(&format!("/v/{n:03}"), Kind::File, &FULL, &most)).unwrap();
    }
    assert_eq!(service.page("/v", "", None).0.len(), 300);
    let mut names = Vec::<String>::new();
    loop {
        let list = Op::ListFull { path: "/v", after: names.last().map(|it| &**it), limit: None };
        let Ok(Answer::FullPage { entries, more }) = service.run(list) else { panic!() };
        assert!(entries.len() <= 16 && entries.iter().all(|it| it.details.data == FULL));
        names.extend(entries.into_iter().map(|entry| entry.name));
        if !more {
            break;
        }
    }
    assert!(names.into_iter().eq((0..300).map(|n| format!("{n:03}"))));
}
