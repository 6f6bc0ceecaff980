//! Random operations on a tree whose layout keeps changing, against one that is never split.

use gridlog_machine::{Moment, PartitionId, Route, StateMachine, codec};
use gridlog_metadata::api::*;
use gridlog_metadata::{Namespace, check_invariants};
use rand::prelude::*;

use crate::client::split;
use crate::random::Chooser;
use crate::service::{Service, outcome};

/// Splits or merges a random directory, or moves some of its names. It may well be refused.
pub fn change_layout(chooser: &mut Chooser, service: &mut Service) {
    let path = &chooser.path();
    let boundaries = ["", ".é", "a", "aa", "ab"];
    let first = chooser.rng.random_range(0..boundaries.len());
    let (start, end) = (boundaries[first], boundaries.get(first + 1).copied());
    let partitions = [PartitionId(1), PartitionId(2), partition_of("/v"), partition_of("/w")];
    let to = *partitions.choose(&mut chooser.rng).unwrap();
    let attempt = |service: &mut Service, op| {
        let route = service.route_with_homes(op);
        service.send(route, false, &codec::encode(&op));
    };
    match chooser.rng.random_range(0..8) {
        0..2 => attempt(service, split(path)),
        2..6 => attempt(service, Op::Transfer { path, start, end, to }),
        _ => {
            let to = service.owner(path);
            for (index, &start) in boundaries.iter().enumerate() {
                let end = boundaries.get(index + 1).copied();
                attempt(service, Op::Transfer { path, start, end, to });
            }
            attempt(service, Op::Merge { path });
        }
    }
}

/// Runs a write on the unsplit tree as if at the same moment, so that it gives the same IDs.
fn replay(unsplit: &mut Service, at: Moment, op: Op<'_>) -> Outcome {
    unsplit.at = at;
    let Route::One(id) = op.route() else { return unsplit.run(op) };
    let mut result = Vec::new();
    unsplit.partition(id).apply(at, &codec::encode(&op), &mut result);
    decode_outcome(&result).unwrap()
}

fn compare(seed: u64, steps: usize) {
    let (mut chooser, mut unsplit, mut spread) =
        (Chooser::new(seed), Service::new(), Service::new());
    spread.log.is_checked = seed.is_multiple_of(16);
    for _ in 0..steps {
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
            unsplit.at.log_ms = spread.at.log_ms;
            let expected = match spread.log.last_write {
                Some(at) if !op.is_read() => replay(&mut unsplit, at, op),
                _ => unsplit.run(op),
            };
            assert_eq!(actual, expected, "seed {seed}: {op:?}");
            chooser.learn(&actual);
        }
        assert_eq!(spread.logical_digest(), unsplit.digest(), "seed {seed}: {write:?}");
        check_invariants(spread.partitions.values()).unwrap();
    }
    spread.deliver_all();
    assert!(spread.partitions.values().all(Namespace::is_idle));
}

#[test]
fn where_entries_live_never_shows_in_an_answer() {
    let seeds = std::env::var("SEEDS").map_or(32, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| compare(seed, 2000));
}
