//! Atomic imports into a split volume.

use gridlog_machine::parts::{Costs, Routing};
use gridlog_machine::{Position, Transaction};
use gridlog_metadata::{ImportBatch, ImportItem, NewEntry, check_invariants};
use rand::prelude::*;

use super::comparison::change_layout;
use super::forged::{everybody, scatter, transact, vote_of};
use super::*;
use crate::checkpoints::round_trip;
use crate::garbage::garble;
use crate::random::Chooser;

/// Paths that end in a slash are directories.
fn batch(paths: &[&str]) -> ImportBatch {
    let mut batch = ImportBatch::new("/v");
    for path in paths {
        let (directory, name) = path.trim_end_matches('/').rsplit_once('/').unwrap();
        let entry =
            if path.ends_with('/') { NewEntry::directory(name) } else { NewEntry::file(name, 1) };
        assert!(batch.push(directory, entry));
    }
    batch
}

fn atomic(batch: &ImportBatch) -> Vec<u8> {
    let mut command = codec::encode(&batch.op());
    Options { is_atomic: true, is_anchored: true, ..Options::default() }.append_to(&mut command);
    command
}

fn imported(created: u32, skipped: u32, stopped: Option<Error>) -> Reply {
    Reply::Ok(Answer::Imported(Imported { created, skipped, stopped }))
}

fn needs(participants: &[PartitionId], misrouted: Option<u32>) -> Reply {
    let participants = participants.iter().copied().collect();
    Reply::NeedsParticipants { participants, misrouted }
}

/// Most entries go in a directory that exists, or that an earlier entry makes.
fn any_import(chooser: &mut Chooser, exists: &mut dyn FnMut(&str) -> bool) -> ImportBatch {
    let mut directories = Vec::from_iter((0..12).map(|_| chooser.path()));
    let volume = format!("/{}", volume_of(&directories[0]));
    let rng = &mut chooser.rng;
    directories.retain(|it| volume_of(it) == &volume[1..] && (exists(it) || rng.random_bool(0.1)));
    directories.push(volume.clone());
    let mut batch = ImportBatch::new(&volume);
    for _ in 0..rng.random_range(0..20) {
        let directory = directories.choose(rng).unwrap().clone();
        let name = *["a", "ab", ".é", "aa", "!"].choose(rng).unwrap();
        let mut entry = NewEntry::file(name, *[0, 1, 40].choose(rng).unwrap());
        if rng.random_bool(0.6) && directory.matches('/').count() < 4 {
            entry = NewEntry::directory(name);
            directories.extend(rng.random_bool(0.5).then(|| format!("{directory}/{name}")));
        }
        assert!(batch.push(&directory, entry));
    }
    batch
}

impl Service {
    fn send_import(&mut self, route: Route, batch: &ImportBatch) -> Reply {
        self.at.width = batch.op().width();
        self.send(route, false, &atomic(batch))
    }

    /// Begins at the partition `first`, and follows redirects, none of which may change the tree.
    fn import_from(&mut self, first: PartitionId, batch: &ImportBatch) -> Reply {
        let (home, mut route) = (partition_of(batch.op().path()), Route::One(first));
        for _ in 0..8 {
            let (before, reply) = (self.logical_digest(), self.send_import(route.clone(), batch));
            assert_eq!(
                Namespace::is_stored(&atomic(batch), &codec::encode(&reply)),
                !reply.is_redirect()
            );
            route = match reply {
                Reply::NeedsParticipants { participants, .. } => Route::Many(participants),
                Reply::Redirect(_) => Route::many([home, first]),
                outcome => return outcome,
            };
            assert_eq!(self.logical_digest(), before);
        }
        panic!("{batch:?} is redirected for ever");
    }
}

#[test]
fn one_transaction_brings_the_escrow_for_a_whole_load() {
    let mut service = spread(&["/v/b"]);
    let mut transactions = 0;
    for round in 0..200 {
        let paths = Vec::from_iter((0..100).map(|file| format!("/v/a{round}.{file}")));
        let files = batch(&Vec::from_iter(paths.iter().map(String::as_str)));
        let mut reply = service.send_import(Route::One(A), &files);
        if reply == redirect(Redirect::NeedsHome) {
            transactions += 1;
            reply = service.send_import(Route::many([home(), A]), &files);
        }
        assert_eq!(reply, imported(100, 0, None));
    }
    assert_eq!(transactions, 1);
}

fn escrow(path: &str, size: u64) -> Vec<u8> {
    codec::encode(&Op::Escrow { path, names: size, bytes: size })
}

#[test]
fn requests_for_escrow_run_side_by_side_and_bring_enough_for_a_whole_load() {
    let mut service = spread(&[]);
    service.log.is_checked = false;
    let before = service.logical_digest();
    let requests = [(A, "/v/a"), (A, "/v/b"), (B, "/v/x")].map(|(owner, path)| {
        let (both, command) = ([home(), owner], escrow(path, 5000));
        assert!(!service.is_locked(&both, &command, true));
        service.begin_bytes(&both, &command)
    });
    for request in requests {
        assert_eq!(service.finish(request), Reply::Ok(Answer::Done));
    }
    assert_eq!(service.logical_digest(), before);
    for (round, (owner, first)) in [(A, 'a'), (B, 'x')].repeat(8).into_iter().enumerate() {
        let paths = Vec::from_iter((0..5000).map(|file| format!("/v/{first}{round}.{file}")));
        let all = batch(&Vec::from_iter(paths.iter().map(String::as_str)));
        assert_eq!(service.send_import(Route::One(owner), &all), imported(5000, 0, None));
    }
    service.assert_idle();
}

#[test]
fn requests_for_escrow_leave_a_quota_exact() {
    let mut service = spread(&[]);
    service.limit("/v", Some(40), None);
    for _ in 0..100 {
        let reply = service.send(Route::many([home(), B]), false, &escrow("/v/x", 50));
        assert_eq!(reply, redirect(Redirect::NeedsHome));
    }
    let paths = Vec::from_iter((0..50).map(|file| format!("/v/a{file}")));
    let all = batch(&Vec::from_iter(paths.iter().map(String::as_str)));
    assert_eq!(service.import_from(A, &all), imported(40, 0, Some(Error::QuotaExceeded)));
    service.assert_idle();
}

#[test]
fn nothing_of_an_import_shows_before_its_commit_point() {
    let mut service = spread(&["/v/b"]);
    let all = batch(&["/v/a", "/v/x/", "/v/b", "/v/x/1", "/v/c", "/v/a"]);
    let before = service.logical_digest();
    assert_eq!(service.send_import(Route::One(A), &all), redirect(Redirect::Misrouted));
    assert_eq!(service.send_import(Route::many([A, B]), &all), redirect(Redirect::NeedsHome));
    assert_eq!(
        service.send_import(Route::many([home(), A]), &all),
        needs(&[home(), A, B], Some(1))
    );
    let importing = service.begin_bytes(&[home(), A, B], &atomic(&all));
    while service.is_undecided(importing) {
        assert_eq!(service.logical_digest(), before);
        service.log_vote(importing);
    }
    assert_eq!(service.finish(importing), imported(4, 2, None));
    assert_eq!(service.stat("/v/c").unwrap().id, importing.0 + 4);
    assert_eq!(service.audit("/v"), (5, 13));
}

#[test]
fn an_import_that_creates_something_stops_at_a_quota_only_if_no_holder_can_free_room_meanwhile() {
    let mut service = spread(&["/v/z"]);
    service.limit("/v", Some(3), None);
    let (all, owners) = (batch(&["/v/a", "/v/b", "/v/c"]), Route::many([home(), A]));
    assert_eq!(service.send_import(owners.clone(), &all), needs(&[home(), A, B], None));
    let full = Some(Error::QuotaExceeded);
    assert_eq!(service.send_import(Route::many([home(), A, B]), &all), imported(2, 0, full));
    assert_eq!(service.send_import(owners, &all), imported(0, 2, full));
    service.assert_idle();
}

#[test]
fn an_import_stops_at_the_first_new_entry_of_an_owner_that_is_out_of_memory() {
    let mut service = spread(&["/v/x"]);
    service.log.out_of_memory = vec![B];
    let all = batch(&["/v/a", "/v/x", "/v/b", "/v/y", "/v/c"]);
    assert_eq!(service.import_from(A, &all), imported(2, 1, Some(Error::NoSpace)));
    assert_eq!(service.audit("/v"), (3, 12));
}

/// Otherwise the work of a transaction would be that of its participants' number of imports.
#[test]
fn an_owner_does_not_examine_the_entries_of_others_and_the_home_partition_validates_all() {
    let mut service = spread(&[]);
    service.at.width = 2;
    let (sound, unsound) = (batch(&["/v/a", "/v/x"]), batch(&["/v/a", "/v/x\0"]));
    let (participants, before) = ([home(), A, B], service.logical_digest());
    let vote = |batch| {
        let command = &atomic(batch);
        vote_of(&service, service.at, &Transaction::begin(Position(9), command, &participants), A)
    };
    assert_eq!(vote(&sound), vote(&unsound));
    let reply = service.send_import(Route::many(participants), &unsound);
    assert_eq!((reply, service.logical_digest()), (Reply::Err(Error::Invalid), before));
}

#[test]
fn a_loader_that_fills_one_partition_seldom_needs_a_transaction() {
    let (mut service, mut transactions) = (spread(&[]), 0);
    service.log.is_checked = false;
    for round in 0..32 {
        let paths = Vec::from_iter((0..5000).map(|number| format!("/v/a{round}-{number}")));
        let all = batch(&Vec::from_iter(paths.iter().map(String::as_str)));
        let votes = service.log.votes;
        assert_eq!(service.import_from(A, &all), imported(5000, 0, None));
        transactions += usize::from(service.log.votes > votes);
    }
    assert!(transactions <= 8, "{transactions}");
}

#[test]
fn the_log_paces_what_a_large_import_adds() {
    let paths = Vec::from_iter((0..1000).map(|number| format!("/v/a{number}")));
    let all = batch(&Vec::from_iter(paths.iter().map(String::as_str)));
    let (mut service, mut growth_bytes) = (spread(&[]), 0);
    service.at.width = 1000;
    transact(&mut service, &[home(), A], &atomic(&all), |_, _, _, vote| {
        growth_bytes += Namespace::payload_of(&vote).growth_bytes;
        vote
    });
    assert!(growth_bytes >= 64_000, "{growth_bytes}");
}

fn compare(seed: u64) {
    let (mut chooser, mut unsplit, mut spread) =
        (Chooser::new(seed), Service::new(), Service::new());
    spread.log.is_checked = seed.is_multiple_of(16);
    for _ in 0..200 {
        for _ in 0..8 {
            change_layout(&mut chooser, &mut spread);
            let command = chooser.command();
            let op = codec::decode(&command).unwrap();
            let actual = spread.run(op);
            assert_eq!(actual, unsplit.repeat(op, &spread), "seed {seed}: {op:?}");
        }
        let all = any_import(&mut chooser, &mut |path| {
            unsplit.stat(path).is_ok_and(|it| it.kind == Kind::Directory)
        });
        let actual = spread.import_from(*everybody().choose(&mut chooser.rng).unwrap(), &all);
        assert_eq!(outcome(actual), unsplit.repeat(all.op(), &spread), "seed {seed}: {all:?}");
        assert_eq!(spread.logical_digest(), unsplit.digest(), "seed {seed}: {all:?}");
        check_invariants(spread.partitions.values()).unwrap();
    }
    spread.assert_idle();
}

#[test]
fn an_import_gives_the_same_answer_and_the_same_tree_however_the_volume_is_split() {
    (0..seeds(64)).for_each(compare);
}

/// Imports on any partitions, among other transactions, aborts and late messages.
fn overlap(chooser: &mut Chooser, service: &mut Service, undecided: &mut Vec<Position>) {
    super::misuse::step(chooser, service, undecided);
    if chooser.rng.random_bool(0.1) {
        let (all, mut some) = (any_import(chooser, &mut |_| true), everybody());
        some.shuffle(&mut chooser.rng);
        some.truncate(chooser.rng.random_range(2..8));
        let mut command = atomic(&all);
        if chooser.rng.random_bool(0.4) {
            command =
                escrow(&chooser.path(), *[0, 1, 9000, 1 << 52].choose(&mut chooser.rng).unwrap());
        }
        if chooser.rng.random_bool(0.1) {
            command = garble(command, &mut chooser.rng);
        }
        if !service.is_locked(&some, &command, true) {
            service.at.width = all.op().width();
            undecided.push(service.begin_bytes(&some, &command));
            undecided.retain(|&it| service.is_undecided(it));
        }
    }
}

#[test]
fn imports_that_overlap_other_transactions_or_name_any_partitions_keep_the_invariants() {
    (0..seeds(8)).for_each(|seed| super::misuse::run(seed, 10_000, overlap));
}

#[test]
fn no_forged_vote_on_an_import_stops_a_partition() {
    for seed in 0..seeds(36) {
        let (mut chooser, mut honest) = (Chooser::new(seed), Service::with(&["/v/"]));
        scatter(&mut chooser, &mut honest, 30);
        let mut forger = honest.clone();
        scatter(&mut chooser, &mut forger, 10);
        for _ in 0..100 {
            let (all, mut service) = (any_import(&mut chooser, &mut |_| true), honest.clone());
            let rng = &mut chooser.rng;
            service.at.width = all.op().width();
            transact(&mut service, &everybody(), &atomic(&all), |at, it, voter, vote| {
                let vote = if rng.random() { vote } else { vote_of(&forger, at, it, voter) };
                if vote.len() < 4 || rng.random_bool(0.7) { vote } else { garble(vote, rng) }
            });
            round_trip(&service);
        }
    }
}

/// Like [`any_import`], with sizes of which a volume can hold only a few.
fn huge_import(chooser: &mut Chooser, exists: &mut dyn FnMut(&str) -> bool) -> ImportBatch {
    let small = any_import(chooser, exists);
    let Op::Import { path, items, .. } = small.op() else { unreachable!() };
    let (mut batch, mut directory) = (ImportBatch::new(path), path);
    for item in codec::decode_each(items) {
        match item.unwrap() {
            ImportItem::In(next) => directory = next,
            ImportItem::Entry(mut entry) => {
                let sizes = [0, 1, MAX_NUMBER / 7, MAX_NUMBER / 2, MAX_NUMBER - 1, MAX_NUMBER];
                if entry.kind == Kind::File {
                    entry.size = *sizes.choose(&mut chooser.rng).unwrap();
                }
                assert!(batch.push(directory, entry));
            }
        }
    }
    batch
}

fn compare_huge(seed: u64) {
    let (mut chooser, mut unsplit, mut spread) =
        (Chooser::new(seed), Service::new(), Service::new());
    for _ in 0..200 {
        for _ in 0..8 {
            change_layout(&mut chooser, &mut spread);
            let command = chooser.command();
            let mut op = codec::decode(&command).unwrap();
            if let Op::QuotaSet { bytes: Some(bytes), .. } = &mut op {
                *bytes *= MAX_NUMBER / 500;
            }
            let actual = spread.run(op);
            assert_eq!(actual, unsplit.repeat(op, &spread), "seed {seed}: {op:?}");
        }
        let all = huge_import(&mut chooser, &mut |path| {
            unsplit.stat(path).is_ok_and(|it| it.kind == Kind::Directory)
        });
        let actual = spread.import_from(*everybody().choose(&mut chooser.rng).unwrap(), &all);
        assert_eq!(outcome(actual), unsplit.repeat(all.op(), &spread), "seed {seed}: {all:?}");
        assert_eq!(spread.logical_digest(), unsplit.digest(), "seed {seed}: {all:?}");
        check_invariants(spread.partitions.values()).unwrap();
    }
    round_trip(&spread).assert_idle();
}

#[test]
fn an_import_stops_at_the_most_that_a_volume_can_hold_however_that_is_split() {
    (0..seeds(16)).for_each(compare_huge);
}

/// Starts an import with any partitions, options and width, unless it would wait for a lock.
fn start_any_import(chooser: &mut Chooser, service: &mut Service) -> Option<Position> {
    let mut exists = |path: &str| service.stat(path).is_ok_and(|it| it.kind == Kind::Directory);
    let all = match chooser.rng.random() {
        true => huge_import(chooser, &mut exists),
        false => any_import(chooser, &mut exists),
    };
    let (rng, mut some) = (&mut chooser.rng, everybody());
    some.shuffle(rng);
    some.truncate(*[1, 1, 2, 3, 4, 4, 5, 5].choose(rng).unwrap());
    service.log.out_of_memory = some.iter().copied().filter(|_| rng.random_bool(0.05)).collect();
    let options = Options {
        is_anchored: rng.random(),
        call: rng.random_bool(0.2).then_some(CallId(u64::MAX)),
        is_atomic: rng.random_bool(0.8),
        ..Options::default()
    };
    let mut command = codec::encode(&all.op());
    options.append_to(&mut command);
    if rng.random_bool(0.1) {
        command = garble(command, rng);
    }
    let width = all.op().width();
    service.at.width = *[width, width, width, width + 1, 1].choose(rng).unwrap();
    if some.len() == 1 && rng.random() && !service.is_locked(&some, &command, false) {
        service.send(Route::One(some[0]), false, &command);
        return None;
    }
    (!service.is_locked(&some, &command, true)).then(|| service.begin_bytes(&some, &command))
}

/// Random records seldom build a split tree, so one is grown between rounds of them. The partitions are
/// never restored, since that would work out afresh what an audit checks. Returns how many imports
/// were transactions that created something.
fn overlap_in_split_tree(seed: u64) -> usize {
    let (mut chooser, mut service, mut successes) = (Chooser::new(seed), Service::new(), 0);
    for _ in 0..20 {
        service.log.out_of_memory.clear();
        super::misuse::grow_split_tree(&mut chooser, &mut service);
        let (mut undecided, mut imports) = (Vec::new(), Vec::new());
        for _ in 0..500 {
            super::misuse::step(&mut chooser, &mut service, &mut undecided);
            if chooser.rng.random_bool(0.15) {
                let started = start_any_import(&mut chooser, &mut service);
                imports.extend(started);
                undecided.extend(started.filter(|&it| service.is_undecided(it)));
            }
            check_invariants(service.partitions.values())
                .unwrap_or_else(|why| panic!("{seed}: {why}"));
        }
        undecided.into_iter().for_each(|transaction| drop(service.finish(transaction)));
        service.assert_idle();
        let replies = imports.into_iter().filter_map(|it| service.log_votes(it));
        successes += replies
            .filter(|it| matches!(it, Reply::Ok(Answer::Imported(Imported { created: 1.., .. }))))
            .count();
    }
    round_trip(&service).audit("/");
    successes
}

/// The invariants include the audit. Every replica would fail such an audit, and load the same state again for ever.
#[test]
fn no_import_of_any_sizes_options_or_width_leaves_a_state_that_fails_an_audit() {
    let successes: usize = (0..seeds(4)).map(overlap_in_split_tree).sum();
    assert!(successes >= 20, "only {successes} imports were transactions that created something");
}
