//! A partition that has been stopped for memory does not grow, and can still be emptied.

use gridlog_machine::parts::{Costs, Reclaiming};
use gridlog_machine::{Growth, LogFormat, PartitionId, StateMachine, codec};
use gridlog_metadata::api::*;
use gridlog_metadata::{ImportBatch, NewEntry};
use rand::prelude::*;

use crate::random::Chooser;
use crate::service::*;

/// A date in this century, which takes six bytes.
const WALL_MS: u64 = 1_800_000_000_000;

fn size_of_volume(service: &mut Service, volume: &str) -> u64 {
    service.partition(partition_of(volume)).size_bytes()
}

fn checkpoint_bytes(service: &mut Service, volume: &str) -> u64 {
    let mut bytes = Vec::new();
    service.partition(partition_of(volume)).checkpoint(&mut bytes).unwrap();
    bytes.len() as u64
}

/// Each of these makes `/v` larger, and adds no name to it.
fn growing_ops() -> [Op<'static>; 6] {
    let (owner, mode, if_version) = (Some(u32::MAX), None, None);
    [
        rename("/v/f", "/v/longer"),
        rename("/w/large", "/v/g"),
        resize("/v/h", MAX_NUMBER / 2, None),
        Op::SetAttr { path: "/v/d", size: None, mode, owner, if_version, token: None },
        Op::LeaseAcquire { path: "/v/h", ttl_ms: 1 },
        Op::QuotaSet { path: "/v/d", names: Some(1), bytes: None },
    ]
}

fn service_for_growing_ops(growth: Growth) -> Service {
    let mut service = Service::with(&["/v/", "/v/d/", "/v/f", "/v/g", "/v/h", "/w/"]);
    service.run(create("/w/large", 1 << 40)).unwrap();
    service.at.growth = growth;
    service
}

#[test]
fn whatever_would_make_an_entry_larger_is_refused() {
    let mut service = service_for_growing_ops(Growth::Stopped);
    for op in growing_ops() {
        assert_eq!(service.run(op), Err(Error::NoSpace), "{op:?}");
    }
}

#[test]
fn a_journal_of_release_0_1_is_refused_new_names_only() {
    let mut service = service_for_growing_ops(Growth::StoppedInRelease01);
    for op in growing_ops() {
        assert!(service.run(op).is_ok(), "{op:?}");
    }
    for op in [mkdir("/x"), create("/v/new", 0), rename("/v/g", "/w/new")] {
        assert_eq!(service.run(op), Err(Error::NoSpace), "{op:?}");
    }
    let encoded = [Growth::StoppedInRelease01, Growth::Allowed].map(|it| codec::encode(&it));
    assert_eq!(encoded, [false, true].map(|has_free_memory| codec::encode(&has_free_memory)));
}

#[test]
fn a_stopped_volume_can_be_tidied_and_its_leases_kept() {
    let mut service = Service::with(&["/v/", "/v/d/", "/v/file", "/v/longest", "/w/"]);
    let token = service.acquire("/v/file", 1).unwrap();
    service.limit("/v/d", Some(5), None);
    (service.at.growth, service.at.wall_ms) = (Growth::Stopped, WALL_MS);
    let ops = [
        Op::LeaseRenew { path: "/v/file", token, ttl_ms: Some(MAX_NUMBER) },
        resize("/v/file", 9, Some(token)),
        Op::LeaseRelease { path: "/v/file", token },
        rename("/v/file", "/v/d/same"),
        rename("/v/d/same", "/v/longest"),
        Op::QuotaSet { path: "/v/d", names: Some(MAX_NUMBER), bytes: Some(1) },
        Op::QuotaSet { path: "/v", names: Some(1), bytes: None },
        delete("/v/longest"),
    ];
    for op in ops {
        assert!(service.run(op).is_ok(), "{op:?}");
    }
}

/// These cannot be refused, and each stores a longer number than was there.
#[test]
fn room_for_new_dates_and_longer_terms_is_counted_in_advance() {
    let mut service = Service::with(&["/v/"]);
    let paths: Vec<_> = (0..100).map(|file| format!("/v/{file}")).collect();
    let mut batch = ImportBatch::new("/v");
    for path in &paths {
        assert!(batch.push("/v", NewEntry { mtime_ms: Some(0), ..NewEntry::file(&path[3..], 1) }));
    }
    service.at.wall_ms = 0;
    service.run(batch.op()).unwrap();
    let tokens: Vec<_> = paths.iter().map(|path| service.acquire(path, 1).unwrap()).collect();
    let size = size_of_volume(&mut service, "/v");

    (service.at.growth, service.at.wall_ms) = (Growth::Stopped, WALL_MS);
    for (path, token) in paths.iter().zip(tokens) {
        service.run(Op::LeaseRenew { path, token, ttl_ms: Some(MAX_NUMBER) }).unwrap();
        service.run(resize(path, 0, Some(token))).unwrap();
    }
    assert_eq!(size_of_volume(&mut service, "/v"), size);
    assert!(checkpoint_bytes(&mut service, "/v") < size);
}

#[test]
fn deleting_its_directories_gives_a_stopped_volume_all_their_memory_back() {
    let mut service = Service::with(&["/v/"]);
    let empty = size_of_volume(&mut service, "/v");
    let paths: Vec<_> = (1000..2000).map(|directory| format!("/v/{directory}")).collect();
    paths.iter().for_each(|path| _ = service.run(mkdir(path)).unwrap());
    service.at.growth = Growth::Stopped;
    paths.iter().for_each(|path| _ = service.run(delete(path)).unwrap());
    assert_eq!(size_of_volume(&mut service, "/v"), empty);
}

/// Makes a random operation's numbers, or the name that it gives, as large as they may be.
fn enlarge<'a>(op: Op<'a>, rng: &mut StdRng, longer: &'a mut String) -> Op<'a> {
    let large = MAX_NUMBER >> rng.random_range(8..53);
    match op {
        Op::Rename { from, to, replace, token, to_token } => {
            *longer = format!("{to}{}", "x".repeat(rng.random_range(1..250)));
            Op::Rename { from, to: longer, replace, token, to_token }
        }
        Op::SetAttr { path, size, mode, if_version, token, .. } => {
            let (size, owner) = (size.map(|_| large), Some(large as u32));
            Op::SetAttr { path, size, mode, owner, if_version, token }
        }
        Op::LeaseRenew { path, token, .. } => Op::LeaseRenew { path, token, ttl_ms: Some(large) },
        other => other,
    }
}

/// What `docs/internals/admission.md` allows this operation to add, before the allocator's quarter.
fn allowance(op: Op<'_>, outcome: &Outcome) -> u64 {
    match (op.general(), outcome) {
        (Op::Limit { path, .. }, Ok(_)) if path.rfind('/') == Some(0) => 32,
        _ => 0,
    }
}

#[test]
fn no_sequence_of_operations_grows_a_stopped_partition() {
    let mut succeeded = 0;
    for seed in 0..60 {
        let mut chooser = Chooser::new(seed);
        let mut service = chooser.busy_service();
        (service.at.growth, service.at.wall_ms) = (Growth::Stopped, WALL_MS);
        for _ in 0..500 {
            let (command, mut longer) = (chooser.command(), String::new());
            let mut op = codec::decode(&command).unwrap();
            if chooser.rng.random() {
                op = enlarge(op, &mut chooser.rng, &mut longer);
            }
            let before = ["/v", "/w"].map(|volume| size_of_volume(&mut service, volume));
            service.at.log_ms += 1;
            let outcome = service.run(op);
            succeeded += u32::from(outcome.is_ok() && !op.is_read());
            for (volume, before) in ["/v", "/w"].into_iter().zip(before) {
                let most = before + (allowance(op, &outcome) * 5).div_ceil(4);
                assert!(size_of_volume(&mut service, volume) <= most, "seed {seed}: {op:?}");
            }
        }
    }
    assert!(succeeded > 500, "only {succeeded} writes succeeded");
}

#[test]
fn deleting_files_that_are_collected_takes_no_more_than_was_reserved() {
    let mut service = Service::with(&["/v/", "/v/d/"]);
    (service.at.wall_ms, service.at.log_ms) = (WALL_MS, 1 << 30);
    let paths = Vec::from_iter((0..200).map(|it| format!("/v/d/{it:0width$}", width = it % 40)));
    paths.iter().for_each(|path| _ = service.run(create(path, 0)).unwrap());
    let reserved = |service: &mut Service| {
        service.partition(partition_of("v")).reserved_bytes().iter().map(|it| it.1).sum::<u64>()
    };
    assert_eq!(reserved(&mut service), 0);
    service.run(Op::CollectSet { path: "/v", collection: Some(Collection::Files) }).unwrap();
    for path in &paths {
        let before = size_of_volume(&mut service, "v") + reserved(&mut service);
        service.run(delete(path)).unwrap();
        assert!(size_of_volume(&mut service, "v") + reserved(&mut service) <= before + 1, "{path}");
    }
    assert_eq!(reserved(&mut service), 0);
}

#[test]
fn compaction_goes_through_all_entries_in_small_steps_and_changes_none() {
    let mut service = Service::with(&["/v/", "/v/a/", "/v/b/"]);
    for number in 0..1000 {
        service.run(create(&format!("/v/{}/{number:0100}", ["a", "b"][number % 2]), 0)).unwrap();
    }
    let before = service.partition(partition_of("v")).clone();
    let (mut after, mut cursor, mut steps) = (before.clone(), Some(Vec::new()), 0);
    while let Some(from) = cursor {
        (cursor, steps) = (after.compact(&from, &mut 1), steps + 1);
        assert!(steps < 100);
    }
    let [mut old, mut new] = [Vec::new(), Vec::new()];
    before.checkpoint(&mut old).and(after.checkpoint(&mut new)).unwrap();
    assert!(steps > 1000 / 64 && old == new && after.audit().is_ok());
}

/// The home of a volume that has lost a leased file to a rename, and has then been deleted.
fn home_of_deleted_volume() -> gridlog_metadata::Namespace {
    let mut service = Service::with(&["/v/", "/v/d/", "/v/d/f", "/w/"]);
    let token = service.acquire("/v/d/f", 60_000).unwrap();
    service.run(rename("/v/d", "/w/d")).and(service.run(delete("/v"))).unwrap();
    service.run(Op::LeaseRelease { path: "/w/d/f", token }).unwrap();
    service.partition(partition_of("v")).clone()
}

#[test]
fn the_departure_of_a_lease_is_counted_and_leaves_its_partition_dormant() {
    let home = home_of_deleted_volume();
    assert!(home.is_dormant() && home.size_bytes() > 0);
}

#[test]
#[should_panic(expected = "deleted-volumes-keep-their-memory")]
fn a_deleted_volume_keeps_nothing_once_its_leases_have_ended() {
    assert_eq!(home_of_deleted_volume().size_bytes(), 0, "deleted-volumes-keep-their-memory");
}

#[test]
fn from_format_5_a_compound_write_that_lacks_both_gives_the_quotas_error() {
    for (format, is_split) in
        [(LogFormat::V4, false), (LogFormat::V5, false), (LogFormat::V5, true)]
    {
        let mut service = Service::with(&["/v/", "/v/q/", "/v/q/small", "/w/"]);
        (service.at.format, service.log.is_checked) = (format, true);
        service.run(Op::TrashSet { path: "/v", keep_s: 3600 }).unwrap();
        service.run(create("/v/gone", 100)).and(service.run(create("/w/large", 1 << 40))).unwrap();
        service
            .run(Op::SetAttr {
                path: "/w/large",
                size: None,
                mode: None,
                owner: Some(u32::MAX),
                if_version: None,
                token: None,
            })
            .unwrap();
        let id = service.stat("/v/gone").unwrap().id;
        service.run(delete("/v/gone")).unwrap();
        if is_split {
            service.split("/v");
            service.transfer("/v", "m", None, PartitionId(1));
        }
        let to = &format!("/v/q/{}", "n".repeat(200));
        let ops = [
            rename("/w/large", "/v/q/small"),
            exchange("/w/large", "/v/q/small"),
            Op::Undelete { id, to },
        ];
        let first = if format == LogFormat::V5 { Error::QuotaExceeded } else { Error::NoSpace };
        for (bytes, error) in [(10, first), (1 << 50, Error::NoSpace)] {
            service.at.growth = Growth::Allowed;
            service.limit("/v/q", None, Some(bytes));
            service.at.growth = Growth::Stopped;
            assert_eq!(ops.map(|op| service.run(op).err()), [Some(error); 3], "{format:?}");
        }
        assert_eq!(service.used("/v/q"), (1, 10));
    }
}
