mod service;

use std::path::Path;

use gridlog_metadata::api::{Answer, Kind, Op, volume_of};
use gridlog_protocol::machine::{Moment, StateMachine};
use gridlog_protocol::{Position, Route};
use service::{Fault, Service};

use super::{KeyTraffic, Traffic, Verb};
use crate::namespace::{Folder, Model};
use crate::workload::{Keys, Shape, Workload};

fn small(mut workload: Workload) -> Workload {
    workload.namespace.files = 60_000;
    workload
}

fn assert_near(what: &str, seen: f64, wanted: f64, tolerance: f64) {
    assert!((seen / wanted - 1.0).abs() < tolerance, "{what} is {seen}, not {wanted}");
}

#[test]
fn every_shipped_workload_runs_twice_on_one_namespace_and_its_writes_succeed() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    for file in folder.read_dir().unwrap() {
        let workload = small(Workload::load(&file.unwrap().path()).unwrap());
        if workload.keys.is_some() {
            continue;
        }
        let mut service = Service::loaded(&workload);
        for _ in 0..2 {
            let tally = service.run(&workload, Fault::None, 40_000, |_| {});
            assert_eq!(tally.wrong_examples, [""; 0], "in {}", workload.name);
            let declined = tally.declined as f64 / tally.writes.latency_us.len() as f64;
            assert!(declined < 0.1, "{declined} of the writes of {} failed", workload.name);
        }
    }
}

#[test]
fn the_requests_are_the_stated_mix() {
    let workload = small(Workload::larchmont());
    let (requests, mut volumes) = (1_000_000, std::collections::HashMap::new());
    let (mut renames, mut moves, mut crossings) = (0.0, 0.0, 0);
    let tally = Service::loaded(&workload).run(&workload, Fault::None, requests, |op| {
        *volumes.entry(volume_of(op.path()).to_owned()).or_insert(0) += 1;
        if let Op::Rename { from, to, .. } = op {
            renames += 1.0;
            moves += f64::from(Path::new(from).parent() != Path::new(to).parent());
            crossings += u32::from(volume_of(from) != volume_of(to));
        }
    });
    let lease_steps = [Verb::LeaseAcquire, Verb::LeaseRenew, Verb::LeaseRelease].map(|v| (v, 1.5));
    let others = [
        (Verb::Create, 6.0),
        (Verb::Delete, 5.0),
        (Verb::Rename, 3.0),
        (Verb::SetAttr, 4.0),
        (Verb::Mkdir, 0.4),
        (Verb::QuotaSet, 0.1),
        (Verb::Stat, 71.5),
        (Verb::List, 5.0),
        (Verb::QuotaGet, 0.5),
    ];
    for (verb, percent) in others.into_iter().chain(lease_steps) {
        let seen = 100.0 * tally.verbs[verb as usize] as f64 / requests as f64;
        assert_near(&format!("{verb:?}"), seen, percent, 0.1);
    }
    // Most volumes of so small a namespace have one directory, and nowhere to move a file to.
    assert_near("the share of renames across directories", moves / renames, 0.47, 0.1);
    assert!((1..10).contains(&crossings), "{crossings} renames crossed volumes");
    let busiest = f64::from(*volumes.values().max().unwrap()) / requests as f64;
    assert_near("the busiest volume's share", busiest, 1.0 / 7.485, 0.03);
    assert!(tally.linearized > requests / 100);
}

#[test]
fn unknown_outcomes_raise_no_alarm() {
    let workload = small(Workload::larchmont());
    let tally = Service::loaded(&workload).run(&workload, Fault::LostMessages, 200_000, |_| {});
    assert_eq!(tally.wrong_examples, [""; 0]);
}

#[test]
fn each_planted_bug_is_caught() {
    let workload = small(Workload::larchmont());
    for (fault, complaint) in [
        (Fault::StaleReads, "that cannot be its answer"),
        (Fault::StaleSharedReads, "a later version had been seen"),
        (Fault::ForgottenWrites, "version"),
        (Fault::RepeatedWrites, "that cannot be its answer"),
        (Fault::HolesInPages, "it skips a file"),
        (Fault::FastClock, "the lease ended early"),
    ] {
        let wrong =
            Service::loaded(&workload).run(&workload, fault, 100_000, |_| {}).wrong_examples;
        assert!(wrong.iter().any(|wrong| wrong.contains(complaint)), "{fault:?} gave {wrong:?}");
    }
}

#[test]
fn loading_makes_exactly_the_files_asked_for_even_when_a_directory_spans_pieces() {
    let namespace =
        Shape { files: 600_000, volumes: 2, mean_directory_files: 100_000, ..Shape::default() };
    let mut service = Service::loaded(&Workload { namespace, ..Workload::default() });
    let (mut files, mut unvisited) = (0, vec![(String::new(), None::<String>)]);
    while let Some((directory, after)) = unvisited.pop() {
        let path = if directory.is_empty() { "/" } else { &directory };
        let list = Op::List { path, after: after.as_deref(), limit: None };
        let Ok(Answer::Page { entries, more }) = service.execute(list) else { panic!("{path}") };
        for entry in &entries {
            match entry.attributes.kind {
                Kind::File => files += 1,
                Kind::Directory => unvisited.push((format!("{directory}/{}", entry.name), None)),
            }
        }
        unvisited.extend(more.then(|| (directory, entries.last().map(|last| last.name.clone()))));
    }
    assert_eq!(files, 600_000);
}

#[test]
fn two_billion_files_have_the_stated_shape() {
    let model = Model::new(&Shape { files: 2_000_000_000, ..Shape::default() });
    let total: u64 = (0..1000).map(|volume| model.volume(volume).files).sum();
    assert_eq!(total, 2_000_000_000);
    assert_near("the second volume", model.volume(1).files as f64, 2e9 / 7.485 / 2.0, 0.01);

    let (folders, mut path) = (model.volume(500).folders, Vec::new());
    let (mut sizes, mut parts, mut bytes) = (Vec::new(), 0, 0);
    for folder in (0..folders as u32).map(|number| Folder { volume: 500, number }) {
        let files = model.files_in(folder);
        sizes.push(files.count);
        model.file_path(folder, files, 0, &mut path);
        parts += path.iter().filter(|&&byte| byte == b'/').count();
        bytes += path.rsplit(|&byte| byte == b'/').next().unwrap().len();
    }
    assert_near("the depth", parts as f64 / folders as f64, 6.0, 0.01);
    assert_near("a name", bytes as f64 / folders as f64, 26.0, 0.01);
    assert_near("a directory", sizes.iter().sum::<u64>() as f64 / folders as f64, 25.0, 0.01);
    assert!(sizes[0] > 10_000 && sizes[sizes.len() / 2] < 15, "the sizes are not heavy-tailed");
}

#[test]
fn a_key_value_store_passes_and_one_that_forgets_does_not() {
    let wrong_answers = |forgets: bool| {
        let mut traffic = KeyTraffic::new(&Keys { count: 1, reads: 0.5, ..Keys::default() }, 1);
        let mut kept = None;
        let at = Moment { position: Position(1), width: 1, log_ms: 0, wall_ms: 0, may_grow: true };
        let judge_one = |_: &u32| {
            let (mut command, mut result) = (Vec::new(), Vec::new());
            let request = traffic.next(0, &mut command);
            let Route::One(partition) = request.route else { panic!("it has one key") };
            kept.take_if(|_| forgets);
            let store = kept.get_or_insert_with(|| gridlog_kv::Store::new(partition));
            if request.verb.is_read() {
                store.read(0, &command, &mut result);
            } else {
                store.apply(at, &command, &mut result);
            }
            traffic.judge(request.ticket, 0, &result).is_err()
        };
        (0..100).filter(judge_one).count()
    };
    assert_eq!(wrong_answers(false), 0);
    assert_ne!(wrong_answers(true), 0);
}
