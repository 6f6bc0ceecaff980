//! Random operations on a tree whose layout keeps changing, against one that is never split.

use std::collections::HashMap;

use gridlog_machine::LogFormat;
use gridlog_metadata::check_invariants;
use rand::prelude::*;

use super::*;
use crate::client::split;
use crate::random::Chooser;

const BOUNDARIES: [&str; 5] = ["", ".é", "a", "aa", "ab"];

fn transfer(path: &str, index: usize, to: PartitionId) -> Op<'_> {
    Op::Transfer { path, start: BOUNDARIES[index], end: BOUNDARIES.get(index + 1).copied(), to }
}

/// Splits or merges a directory, or moves some of its names. It may well be refused.
pub fn layout_change<'a>(rng: &mut StdRng, path: &'a str) -> Op<'a> {
    let to = *[A, B, home(), partition_of("/w")].choose(rng).unwrap();
    match rng.random_range(0..4) {
        0 => split(path),
        1 => Op::Merge { path },
        _ => transfer(path, rng.random_range(0..BOUNDARIES.len()), to),
    }
}

pub fn change_layout(chooser: &mut Chooser, service: &mut Service) {
    let path = &chooser.path();
    let (change, owner) = (layout_change(&mut chooser.rng, path), service.owner(path));
    let gathered = if matches!(change, Op::Merge { .. }) { BOUNDARIES.len() } else { 0 };
    for op in (0..gathered).map(|index| transfer(path, index, owner)).chain([change]) {
        let route = service.route_with_homes(op);
        service.send(route, false, &codec::encode(&op));
    }
}

/// The first `old_steps` run in format 3.
fn assert_leases_are_found(service: &mut Service, path: &str) {
    let Ok(Attributes { id, lease: Some(Lease { token, .. }), .. }) = service.stat(path) else {
        return;
    };
    let find = Op::FindLease {
        path: &format!("/{}", volume_of(path)),
        lease: HeldLease { token, id: Some(id) },
        among: None,
    };
    let owner = service.owner(path);
    let Reply::Ok(Answer::Located { path: found, .. }) = service.send_to(owner, find) else {
        panic!()
    };
    assert_eq!(found.as_deref(), Some(path));
}

fn compare(seed: u64, old_steps: usize) {
    let (mut chooser, mut unsplit, mut spread) =
        (Chooser::new(seed), Service::new(), Service::new());
    spread.log.is_checked = seed.is_multiple_of(16);
    let mut ids = HashMap::new();
    for step in 0..2000 {
        spread.at.format = if step < old_steps { LogFormat::V3 } else { LogFormat::LATEST };
        if chooser.rng.random_bool(0.3) {
            change_layout(&mut chooser, &mut spread);
        }
        spread.options.most_carried_bytes = *[0, 40, 1000].choose(&mut chooser.rng).unwrap();
        spread.at.log_ms += 1;
        let (command, path) = (chooser.command(), &chooser.path());
        let write: Op<'_> = codec::decode(&command).unwrap();
        let after = *[None, Some("a"), Some("aa")].choose(&mut chooser.rng).unwrap();
        let list = Op::List { path, after, limit: Some(chooser.rng.random_range(1..4)) };
        for op in [write, list, Op::Stat { path }, Op::QuotaGet { path }] {
            let is_anchored = !op.is_read() && chooser.rng.random_bool(0.2);
            let route = if is_anchored { spread.route_with_homes(op) } else { op.route() };
            let actual = outcome(spread.follow(op, route));
            let expected = unsplit.repeat(op, &spread);
            assert_eq!(actual, expected, "seed {seed}: {op:?}");
            // A partition that has been restored since does not remember its last write.
            if !op.is_read() && actual.is_ok() && !spread.log.is_checked {
                let owner = spread.owner(op.destination().unwrap_or(op.path()));
                assert_eq!(
                    spread.event(owner, op, &actual),
                    unsplit.event(partition_of(op.path()), op, &actual),
                    "seed {seed}: {op:?}"
                );
            }
            chooser.learn(&actual);
            if let (Ok(Answer::Stat(found)), true) = (actual, step >= old_steps) {
                let first = *ids.entry((path.clone(), found.version)).or_insert(found.id);
                assert_eq!(first, found.id, "seed {seed}: a guard matches two entries at {path}");
            }
        }
        assert_eq!(spread.logical_digest(), unsplit.digest(), "seed {seed}: {write:?}");
        check_invariants(spread.partitions.values()).unwrap();
        assert_leases_are_found(&mut spread, path);
    }
    spread.assert_idle();
}

#[test]
fn where_entries_live_never_shows_in_an_answer() {
    (0..seeds(32)).for_each(|seed| compare(seed, 0));
}

#[test]
fn nor_does_it_for_entries_of_format_3() {
    (0..seeds(8)).for_each(|seed| compare(seed + 1, 1500));
}
