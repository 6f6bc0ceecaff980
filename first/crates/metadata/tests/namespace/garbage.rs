//! Input that no honest client or replica would send.

use gridlog_metadata::api::{Error, MAX_NUMBER, Op, ROOT_PARTITION, partition_of};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::{PartitionId, Route, Side, StateMachine, codec};
use rand::prelude::*;

use crate::checkpoints::round_trip;
use crate::random::Chooser;
use crate::service::*;

fn garble(mut bytes: Vec<u8>, rng: &mut StdRng) -> Vec<u8> {
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..5) {
        0 => bytes.truncate(at),
        1 => bytes[at] = rng.random(),
        2 => bytes[at] = *b"/.\0\x01\x02".choose(rng).unwrap(),
        3 => drop(bytes.splice(at..=at, codec::encode(&(u64::MAX >> rng.random_range(0..16))))),
        _ => {}
    }
    bytes
}

#[test]
fn malformed_paths_are_invalid_and_odd_ones_are_not() {
    let mut service = Service::with(&["/v/", "/v/f"]);
    let (longest, too_long) =
        (format!("/v/{}", "n".repeat(255)), format!("/v/{}", "n".repeat(256)));
    for path in
        ["", "v", "v/x", "//", "/v/", "/v//x", "/v/.", "/v/../x", "/v/a\0", "/\0", &too_long]
    {
        for op in [mkdir(path), Op::Stat { path }, rename("/v/f", path), rename(path, "/v/g")] {
            assert_eq!(service.run(op), Err(Error::Invalid), "{op:?}");
        }
    }
    for path in ["/v/...", "/v/.a", "/v/a.", "/v/ ", "/v/名", &longest] {
        assert!(service.run(mkdir(path)).is_ok(), "{path}");
    }
}

#[test]
fn numbers_out_of_range_are_invalid() {
    let (path, huge) = ("/v/f", MAX_NUMBER + 1);
    let mut service = Service::with(&["/v/", path]);
    for op in [
        create("/v/g", huge),
        resize(path, huge, None),
        resize(path, 0, Some(huge)),
        Op::LeaseAcquire { path, ttl_ms: 0 },
        Op::LeaseAcquire { path, ttl_ms: huge },
        Op::QuotaSet { path: "/v", names: Some(u64::MAX), bytes: None },
        Op::List { path: "/v", after: None, limit: Some(0) },
    ] {
        assert_eq!(service.run(op), Err(Error::Invalid), "{op:?}");
    }
}

#[test]
fn a_command_sent_the_wrong_way_is_invalid() {
    let mut chooser = Chooser::new(1);
    let mut service = chooser.busy_service();
    let digest = service.digest();
    let ids = [ROOT_PARTITION, partition_of("/v"), partition_of("/w"), PartitionId(9)];
    let pairs = ids.iter().flat_map(|&a| ids.iter().map(move |&b| (a, b)));
    let routes: Vec<_> =
        pairs.map(|(a, b)| if a == b { Route::One(a) } else { Route::Two(a, b) }).collect();
    for _ in 0..1000 {
        let command = chooser.command();
        let op: Op<'_> = codec::decode(&command).unwrap();
        for (&route, as_read) in routes.iter().flat_map(|route| [(route, false), (route, true)]) {
            let is_right =
                route == op.route() && (as_read == op.is_read() || matches!(route, Route::Two(..)));
            if !is_right {
                assert_eq!(service.send(route, as_read, &command), Err(Error::Invalid));
            }
        }
    }
    assert_eq!(service.digest(), digest);
}

#[test]
fn garbled_commands_get_answers_and_leave_the_books_right() {
    let mut import = ImportBatch::new("/v");
    assert!(
        import.push("/v", NewEntry::directory("a")) && import.push("/v/a", NewEntry::file("a", 1))
    );
    for seed in 0..20 {
        let mut chooser = Chooser::new(seed);
        let mut service = chooser.busy_service();
        for step in 0..5000 {
            let honest =
                if step % 8 == 0 { codec::encode(&import.op()) } else { chooser.command() };
            let op: Op<'_> = codec::decode(&honest).unwrap();
            let garbled = garble(honest.clone(), &mut chooser.rng);
            service.at.width = op.width();
            let _ = service.send(op.route(), op.is_read(), &garbled);
        }
        round_trip(&service);
        service.audit("/");
    }
}

#[test]
fn forged_facts_cannot_break_a_partition() {
    for seed in 0..20 {
        let mut chooser = Chooser::new(seed);
        let mut service = chooser.busy_service();
        // The facts come from another namespace altogether, and are then garbled.
        let mut stranger = Chooser::new(seed + 100).busy_service();
        for _ in 0..5000 {
            let (command, _) = chooser.step(&mut service);
            let Route::Two(first, second) = codec::decode::<Op<'_>>(&command).unwrap().route()
            else {
                continue;
            };
            let (at, sides) = (service.at, [(first, Side::First), (second, Side::Second)]);
            let [a, b] = sides.map(|(id, side)| {
                garble(stranger.partition(id).facts(at, side, &command), &mut chooser.rng)
            });
            for (id, side) in sides {
                service.partition(id).conclude(at, side, &command, [&a, &b], &mut Vec::new());
            }
        }
        round_trip(&service);
        if service.stat("/v").is_ok() {
            service.audit("/v");
        }
    }
}
