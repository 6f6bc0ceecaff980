//! Only a new floor changes a volume's floor, or ends the overwrites under it.

use std::collections::BTreeSet;

use gridlog_machine::LogFormat;
use gridlog_machine::parts::UnevenRepair;

use super::collection::{FORCED_OFF, OFF, ON};
use super::*;

const HOUR: Collection = Collection::WithFloor { has_overwrites: true, floor_s: 3600 };

fn set(collection: Collection) -> Op<'static> {
    Op::CollectSet { path: "/v", collection: Some(collection) }
}

/// What the home partition and a holder collect after these writes, in a volume that had [`HOUR`].
fn after(format: LogFormat, ops: &[Op<'_>]) -> Option<Collection> {
    let mut service = spread(&["/v/a"]);
    service.at.format = format;
    for op in [set(HOUR)].iter().chain(ops) {
        service.run(*op).unwrap();
    }
    let [own, holders] = [home(), A].map(|it| service.remains(it).collection);
    assert_eq!(own, holders);
    own
}

#[test]
fn a_plain_set_keeps_the_overwrites_under_a_floor() {
    let without = Collection::WithFloor { has_overwrites: false, floor_s: 3600 };
    let none = Collection::WithFloor { has_overwrites: true, floor_s: 0 };
    assert_eq!(after(LogFormat::V7, &[ON]), Some(HOUR));
    assert_eq!(after(LogFormat::V6, &[ON]), Some(without));
    assert_eq!(after(LogFormat::V7, &[set(without), ON]), Some(without));
    assert_eq!(after(LogFormat::V7, &[set(none), ON]), Some(Collection::Files));
}

#[test]
fn a_floor_can_be_changed_without_naming_the_overwrites() {
    let keeping = |floor_s| set(Collection::KeepingOverwrites { floor_s });
    let minute = |has_overwrites| Collection::WithFloor { has_overwrites, floor_s: 60 };
    for (ops, expected) in [
        (&[keeping(Some(60))][..], minute(true)),
        (&[OFF, keeping(Some(60))], minute(true)),
        (&[OFF, keeping(None)], HOUR),
        (&[keeping(Some(0)), keeping(None)], Collection::FilesAndOverwrites),
        (&[keeping(Some(0)), OFF, keeping(Some(60))], minute(false)),
    ] {
        assert_eq!(after(LogFormat::V7, ops), Some(expected), "{ops:?}");
    }
    let mut older = spread(&[]);
    older.at.format = LogFormat::V6;
    assert_eq!(older.run(keeping(None)), Err(Error::Invalid));
}

#[test]
fn the_floor_outlasts_turning_collection_off() {
    let none = Collection::WithFloor { has_overwrites: false, floor_s: 0 };
    for off in [OFF, FORCED_OFF] {
        assert_eq!(after(LogFormat::V7, &[off, off, ON]), Some(HOUR));
        assert_eq!(after(LogFormat::V6, &[off, ON]), Some(Collection::Files));
        assert_eq!(after(LogFormat::V7, &[off, set(none), off, ON]), Some(Collection::Files));
    }
}

#[test]
fn a_kept_floor_shows_collects_nothing_and_goes_with_its_volume() {
    for (is_split, removal) in [(false, delete("/v")), (true, delete("/v")), (true, purge("/v"))] {
        let mut service = if is_split { spread(&[]) } else { Service::with(&["/v/"]) };
        for op in [set(HOUR), OFF, create("/v/a", 0), delete("/v/a")] {
            service.run(op).unwrap();
        }
        let kept = service.remains(home());
        assert_eq!((kept.collection, kept.dead_files), (Some(HOUR), 0));
        service.run(removal).unwrap();
        service.assert_idle();
        assert_eq!(gridlog_machine::StateMachine::digest(service.partition(home())), 0);
        service.run(mkdir("/v")).and(service.run(ON)).unwrap();
        assert_eq!(service.remains(home()).collection, Some(Collection::Files));
    }
}

#[test]
fn the_floor_outlasts_an_uneven_restore() {
    let mut service = Service::with(&["/v/"]);
    service.run(set(HOUR)).unwrap();
    service.partition(home()).reconcile(&BTreeSet::new());
    service.run(ON).unwrap();
    assert_eq!(service.remains(home()).collection, Some(HOUR));
}

#[test]
fn a_floor_holds_from_its_command_on_even_within_one_millisecond() {
    let none = set(Collection::WithFloor { has_overwrites: true, floor_s: 0 });
    for (format, listed) in [(LogFormat::V6, [2, 3]), (LogFormat::V7, [1, 2])] {
        let mut service = spread(&["/v/a", "/v/b", "/v/c"]);
        service.at.format = format;
        let mut listed_after = |ops: &[Op<'_>]| {
            ops.iter().for_each(|&op| _ = service.run(op).unwrap());
            service.dead_in(A, 0).entries.len()
        };
        let first = listed_after(&[ON, delete("/v/a"), set(HOUR), delete("/v/b")]);
        assert_eq!([first, listed_after(&[none, set(HOUR), delete("/v/c")])], listed);
    }
}
