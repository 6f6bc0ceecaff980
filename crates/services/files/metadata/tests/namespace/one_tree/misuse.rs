//! Transactions that overlap, abort, name any partitions and carry damaged commands.

use gridlog_machine::Position;
use gridlog_metadata::api::MAX_EXTRA_ROUTE_BYTES;
use gridlog_metadata::{ImportBatch, NewEntry, check_exact_trash_flags, check_invariants};
use rand::prelude::*;

use super::comparison::{change_layout, layout_change};
use super::forged::scatter;
use super::*;
use crate::checkpoints::round_trip;
use crate::garbage::garble;
use crate::random::Chooser;

fn any_command(chooser: &mut Chooser, _: &mut Service) -> Vec<u8> {
    let path = &chooser.path();
    let mut command = match chooser.rng.random_range(0..12) {
        0..3 => codec::encode(&layout_change(&mut chooser.rng, path)),
        3 => codec::encode(&Op::QuotaGet { path }),
        4 => {
            let mut batch = ImportBatch::new(&format!("/{}", volume_of(path)));
            assert!(["a", "ab"].iter().all(|name| batch.push(path, NewEntry::file(name, 9))));
            codec::encode(&batch.op())
        }
        _ => chooser.command(),
    };
    let most_carried_bytes = chooser.rng.random_range(0..100);
    Options { most_carried_bytes, ..Options::default() }.append_to(&mut command);
    if chooser.rng.random_bool(0.1) { garble(command, &mut chooser.rng) } else { command }
}

/// Often a command about a trash or a collector, or another compound write.
fn any_disposal(chooser: &mut Chooser, service: &mut Service) -> Vec<u8> {
    let (path, to) = (&chooser.path(), &chooser.path());
    let (volume, rng) = (&format!("/{}", volume_of(path)), &mut chooser.rng);
    let queue = *[A, B, home()].choose(rng).unwrap();
    let txn = Txn::from_iter([delete_all(path), create(to, 1)]);
    codec::encode(&match rng.random_range(0..24) {
        0 => Op::TrashSet { path: volume, keep_s: *[0, 1, 1, 60].choose(rng).unwrap() },
        1 => Op::CollectSet {
            path: volume,
            collection: rng.random_bool(0.8).then_some(Collection::Files),
        },
        2 if rng.random_bool(0.2) => Op::CollectAbandon { path: volume },
        2..5 => {
            let receipt = service.dead_in(queue, 0).receipt.unwrap_or(Receipt::start_of(queue));
            Op::CollectForget { path: "/v", receipt }
        }
        5 => delete_all(path),
        6 => exchange(path, to),
        7 => txn.op(),
        8 => match service.run(Op::TrashList { path: volume, after: None, limit: None }) {
            Ok(Answer::Trash(page)) => {
                Op::Undelete { to: path, id: page.entries.choose(rng).map_or(0, |it| it.id) }
            }
            _ => mkdir(volume),
        },
        _ => return any_command(chooser, service),
    })
}

type Commands = fn(&mut Chooser, &mut Service) -> Vec<u8>;

/// Starts a command on any partitions, unless it would wait for a lock.
fn start(chooser: &mut Chooser, service: &mut Service, commands: Commands) -> Option<Position> {
    let command = commands(chooser, service);
    let mut all = vec![ROOT_PARTITION, A, B, home(), partition_of("/w")];
    all.shuffle(&mut chooser.rng);
    all.truncate(*[1, 1, 2, 4, 5, 5, 5, 5].choose(&mut chooser.rng).unwrap());
    let is_compound = |op: &Op<'_>| matches!(op, Op::Txn { .. } | Op::Exchange { .. });
    let compound = decode_command(&command).ok().map(|(op, _)| op).filter(is_compound);
    service.at.width = compound.map_or(2, |op| op.width());
    service.send(Route::One(all[0]), true, &command);
    if all.len() == 1 && chooser.rng.random() {
        if !service.is_locked(&all, &command, false) {
            service.send(Route::One(all[0]), false, &command);
        }
        return None;
    }
    (!service.is_locked(&all, &command, true)).then(|| service.begin_bytes(&all, &command))
}

/// Logs one random record: a command, a vote, an abort or a message.
pub fn step(chooser: &mut Chooser, service: &mut Service, undecided: &mut Vec<Position>) {
    step_with(any_command, chooser, service, undecided);
}

/// The same, with trashes, collectors and compound writes.
pub fn disposal_step(chooser: &mut Chooser, service: &mut Service, undecided: &mut Vec<Position>) {
    step_with(any_disposal, chooser, service, undecided);
}

fn step_with(
    commands: Commands,
    chooser: &mut Chooser,
    service: &mut Service,
    undecided: &mut Vec<Position>,
) {
    service.at.log_ms += 1;
    let some = undecided.choose(&mut chooser.rng).copied();
    match (chooser.rng.random_range(0..100), some) {
        (0, Some(transaction)) => service.abort(transaction),
        (1..65, Some(transaction)) => _ = service.log_vote(transaction),
        (65..80, _) if !service.log.messages.is_empty() => {
            let index = chooser.rng.random_range(0..service.log.messages.len());
            let letter = service.log.messages[index].clone();
            if chooser.rng.random_bool(0.8) {
                service.log.messages.remove(index);
            }
            service.deliver(&letter);
        }
        _ => undecided.extend(start(chooser, service, commands)),
    }
    undecided.retain(|&transaction| service.is_undecided(transaction));
}

pub type Step = fn(&mut Chooser, &mut Service, &mut Vec<Position>);

/// Takes `steps` steps, and then lets every transaction end.
fn round(seed: u64, chooser: &mut Chooser, service: &mut Service, steps: usize, step: Step) {
    let mut undecided = Vec::new();
    for _ in 0..steps {
        step(chooser, service, &mut undecided);
        let all = service.partitions.values();
        check_invariants(all.clone())
            .and(check_exact_trash_flags(all))
            .unwrap_or_else(|why| panic!("{seed}: {why}"));
    }
    undecided.into_iter().for_each(|transaction| drop(service.finish(transaction)));
    service.assert_idle();
}

/// Takes `steps` steps from an empty tree. Random records seldom split a directory, so it then takes
/// half as many in rounds, and grows a split tree before each.
pub fn run(seed: u64, steps: usize, step: Step) {
    const ROUND_STEPS: usize = 500;
    let (mut chooser, mut service) = (Chooser::new(seed), Service::new());
    round(seed, &mut chooser, &mut service, steps, step);
    round_trip(&service).audit("/");

    let (rounds, mut spread_rounds) = (steps / 2 / ROUND_STEPS, 0);
    for _ in 0..rounds {
        grow_split_tree(&mut chooser, &mut service);
        round(seed, &mut chooser, &mut service, ROUND_STEPS, step);
        spread_rounds += usize::from(service.holders("/v").len() > 1);
    }
    round_trip(&service).audit("/");
    assert!(
        spread_rounds >= rounds / 2,
        "{seed}: only {spread_rounds} rounds left a volume spread"
    );
}

pub fn grow_split_tree(chooser: &mut Chooser, service: &mut Service) {
    for _ in 0..20 {
        scatter(chooser, service, 2);
        change_layout(chooser, service);
        _ = service.run(codec::decode(&chooser.command()).unwrap());
    }
}

#[test]
fn the_participants_always_agree_and_the_invariants_always_hold() {
    (0..seeds(8)).for_each(|seed| run(seed, 20_000, step));
}

#[test]
fn the_invariants_hold_while_trashes_collectors_transactions_and_splits_overlap() {
    (0..seeds(8)).for_each(|seed| run(seed, 20_000, disposal_step));
}

#[test]
fn a_tenant_may_name_any_route_but_locks_only_its_own_paths_and_moves_no_data() {
    let granted = ["v".to_owned()].into();
    let may = |op: Op<'_>| {
        gridlog_metadata::stays_within(&granted, &Route::two(A, B), &codec::encode(&op))
    };
    for path in ["/v", "/w"] {
        let routes = [
            Op::Routes { path, after: None, extra_bytes: MAX_EXTRA_ROUTE_BYTES },
            Op::Holders { path },
        ];
        let mut needed = [delete(path), rename("/v/a", path), crate::client::split(path)]
            .into_iter()
            .chain(routes);
        assert!(needed.all(|op| may(op) == (path == "/v")));
    }
    let (path, start, end) = ("/v", "", None);
    assert!(!may(Op::Transfer { path, start, end, to: A }) && !may(Op::Merge { path }));
    assert!(
        !may(Op::Survey { path, start, end, most_bytes: 1 }) && !may(Op::Holdings { after: None })
    );

    let mut service = Service::with(&["/v/", "/va/"]);
    service.begin(&[home(), partition_of("/va"), ROOT_PARTITION], delete("/v"));
    assert!(!service.is_locked(&[ROOT_PARTITION], &codec::encode(&delete("/va")), true));
}
