//! Scenarios against a correct service. `scenario_bugs.rs` has the faulty ones.

use std::collections::{BTreeSet, HashMap};

use gridlog_metadata::api::{Answer, Error, Op, volume_of};

use super::harness::{Conditions, Run, run};
use super::service::Service;
use super::{assert_near, shipped, small};
use crate::namespace::imports;
use crate::traffic::{SECOND, Verb};
use crate::workload::Workload;

/// Each example, and something that must appear in its report.
const EXAMPLES: [(&str, Option<&str>); 9] = [
    ("large-renames", Some("rename of 10,000 files")),
    ("publish", Some("scratch file")),
    ("short-lived-clients", Some("short-lived client")),
    ("rising-names", None),
    ("moving-hot-set", None),
    ("full-quotas", Some("quota filled")),
    ("abandoned-leases", Some("abandoned lease expired")),
    ("store", Some("dead files collected")),
    ("unkind", Some("publish")),
];

/// Runs a workload on a fresh, correct service, and shows each request to `observe`.
fn observed(workload: &Workload, mut observe: impl FnMut(&Service, Op<'_>)) -> Run {
    let run =
        run(&mut Service::loaded(workload), workload, Conditions::CALM, &mut |service, op| {
            observe(service, op);
            service.execute(op)
        });
    assert_eq!(run.wrong, [""; 0]);
    run
}

#[test]
fn every_example_runs_after_an_interrupted_and_a_lossy_run_in_one_volume_and_in_many() {
    let interrupted = Conditions { requests: 10_000, is_interrupted: true, ..Conditions::CALM };
    let lossy = Conditions { requests: 20_000, loss: 0.01, ..Conditions::CALM };
    for ((name, timed), volumes) in EXAMPLES.into_iter().flat_map(|it| [(it, 1), (it, 1000)]) {
        let mut workload = small(shipped(name));
        workload.namespace.volumes = volumes;
        let mut service = Service::loaded(&workload);
        let [.., calm] = [interrupted, lossy, Conditions::CALM].map(|conditions| {
            let run = run(&mut service, &workload, conditions, &mut Service::execute);
            assert_eq!(run.wrong, [""; 0], "in {name}, {volumes} volumes");
            run.tally
        });
        let declined = calm.declined as f64 / calm.writes.latency_us.len() as f64;
        assert!(declined < 0.1, "{declined} of the writes of {name} failed in {volumes} volumes");
        let requests = calm.verbs.iter().sum::<u64>() as f64;
        assert_near(name, requests, Conditions::CALM.requests as f64, 0.15);
        assert!(timed.is_none_or(|timed| !calm.timed[timed].latency_us.is_empty()), "in {name}");
        assert!(calm.timed.values().all(|timed| timed.refused == 0), "in {name}");
    }
}

#[test]
fn large_directories_are_renamed_at_the_stated_rate_under_requests_that_are_on_their_way() {
    let mut workload = small(shipped("large-renames"));
    let section = workload.large_directories.as_mut().unwrap();
    (section.share, section.renames_per_second) = (100.0, 100.0);
    let mut overtaken = 0;
    let mut service = Service::loaded(&workload);
    let run = run(&mut service, &workload, Conditions::CALM, &mut |service, op| {
        let outcome = service.execute(op);
        overtaken += u32::from(matches!(op, Op::SetAttr { .. }) && outcome == Err(Error::NotFound));
        outcome
    });
    assert_eq!(run.wrong, [""; 0]);
    let renames: u64 = run.tally.timed.values().map(|timed| timed.latency_us.len()).sum();
    assert_near("the renames in two seconds", renames as f64, 200.0, 0.25);
    assert!(overtaken > 100, "only {overtaken} writes lost their race with a rename");
}

#[test]
fn the_mixs_directories_and_loaded_ones_move_between_volumes() {
    let mut workload = small(shipped("cross-volume"));
    // This service has no client library to split a larger directory.
    workload.large_directories.as_mut().unwrap().files = vec![100, 300];
    let (mut service, mut sizes) = (Service::loaded(&workload), BTreeSet::new());
    let run = run(&mut service, &workload, Conditions::CALM, &mut |service, op| {
        let outcome = service.execute(op);
        if let (Op::Rename { from, to, .. }, Ok(_)) = (op, &outcome)
            && volume_of(from) != volume_of(to)
            && let Ok(Answer::Quota(moved)) = service.execute(Op::QuotaGet { path: to })
        {
            sizes.insert(moved.used_names / 100);
        }
        outcome
    });
    assert_eq!(run.wrong, [""; 0]);
    assert_eq!(sizes, [0, 1, 3].into(), "in hundreds of names");
}

#[test]
fn a_slow_generator_that_loads_again_does_not_duplicate_a_renamed_directory() {
    let workload = small(shipped("large-renames"));
    let mut service = Service::loaded(&workload);
    run(&mut service, &workload, Conditions::CALM, &mut Service::execute);
    service.load(&*imports(&workload)[1]);
    assert_eq!(
        run(&mut service, &workload, Conditions::CALM, &mut Service::execute).wrong,
        [""; 0]
    );
}

#[test]
fn sequences_take_their_shares_and_are_timed_from_first_step_to_last() {
    let mut workload = small(shipped("publish"));
    workload.sequences[0].share = 80.0;
    let tally = observed(&workload, |_, _| {}).tally;
    let finished = |name: &str| tally.timed[name].latency_us.len() as f64;
    assert_near("publish", finished("publish") * 7.0, 0.8 * 40_000.0, 0.05);
    assert_near("scratch file", finished("scratch file") * 8.0, 0.2 * 40_000.0, 0.1);
    // Eight round trips of 2 ms on average, and seven pauses of 5 ms.
    assert_near("its median", tally.timed["scratch file"].quantile_ms(0.5).unwrap(), 51.0, 0.05);
}

#[test]
fn each_short_lived_client_sends_its_steps_and_is_closed_once() {
    let Run { opened, mut closed, .. } =
        observed(&small(shipped("short-lived-clients")), |_, _| {});
    assert_eq!(opened.len(), 5 * closed.len());
    closed.sort();
    assert_eq!(Vec::from_iter(BTreeSet::from_iter(opened)), closed);
    assert!(closed.len() > 100);
}

#[test]
fn rising_names_fall_at_the_end_of_one_directory_and_old_ones_are_deleted() {
    let mut workload = small(shipped("rising-names"));
    workload.rising_names.as_mut().unwrap().keep_ms = Some(500);
    let mut paths = BTreeSet::<String>::new();
    let tally = observed(&workload, |_, op| {
        if let Op::Create { path, .. } = op {
            let later = paths.range(path.to_owned()..).count();
            assert!(later < 100, "{later} names sort after {path}");
            paths.insert(path.into());
        }
    })
    .tally;
    let deleted = tally.verbs[Verb::Delete as usize] as f64 / paths.len() as f64;
    assert_near("the share deleted in two seconds", deleted, 0.75, 0.05);
}

#[test]
fn the_hot_set_moves_for_all_generators_at_once() {
    for volumes in [1, 1000] {
        let mut workload = small(shipped("moving-hot-set"));
        workload.namespace.volumes = volumes;
        workload.hot_set.as_mut().unwrap().moves_every_ms = 500;
        let mut stats = [(); 5].map(|()| HashMap::<String, u32>::new());
        let run = observed(&workload, |service, op| {
            if let Op::Stat { path } = op {
                *stats[(service.now / (SECOND / 2)) as usize].entry(path.into()).or_default() += 1;
            }
        });
        let hottest =
            stats.each_ref().map(|it| it.iter().max_by_key(|(_, count)| **count).unwrap());
        for period in 1..4 {
            let ((path, count), (earlier, _)) = (hottest[period], hottest[period - 1]);
            assert!(
                stats[period - 1].get(path).unwrap_or(&0) * 5 < *count,
                "{path} was hot before"
            );
            assert_eq!(volume_of(path) == volume_of(earlier), volumes == 1);
        }
        assert!(run.tally.linearized > 2000);
    }
}

#[test]
fn filled_quotas_leave_nothing_behind() {
    let mut workload = small(shipped("full-quotas"));
    let section = workload.quota_fills.as_mut().unwrap();
    (section.share, section.writers) = (100.0, 64);
    let verbs = observed(&workload, |_, _| {}).tally.verbs;
    let count = |verb: Verb| verbs[verb as usize];
    let refusals = (64 + 1) * count(Verb::QuotaSet);
    assert_eq!(count(Verb::Create) + count(Verb::Mkdir) - refusals, count(Verb::Delete));
    assert!(refusals > 0);
}

#[test]
fn churn_keeps_its_quotas_full_and_notices_one_that_is_exceeded() {
    let mut workload = small(shipped("quota-churn"));
    workload.quota_churn.as_mut().unwrap().files = 100;
    for is_enforced in [true, false] {
        let (service, mut refusals) = (&mut Service::loaded(&workload), 0);
        let run = run(service, &workload, Conditions::CALM, &mut |service, op| {
            let is_ignored =
                !is_enforced && matches!(op, Op::QuotaSet { path, .. } if path.contains("-quota-"));
            let outcome = if is_ignored { Ok(Answer::Done) } else { service.execute(op) };
            refusals += u32::from(outcome == Err(Error::QuotaExceeded));
            outcome
        });
        assert_eq!((run.wrong.is_empty(), refusals > 100), (is_enforced, is_enforced));
    }
}

#[test]
fn files_are_moved_into_the_directories_that_were_found_to_exist() {
    let mut workload = small(shipped("mkdir-and-rename"));
    workload.sequences[0].share = 100.0;
    let (mut ensured, mut moves) = (std::collections::HashSet::new(), 0);
    observed(&workload, |_, op| match op {
        Op::Mkdir { path, .. } => drop(ensured.insert(path.to_owned())),
        Op::Rename { to, .. } => {
            assert!(ensured.contains(to.rsplit_once('/').unwrap().0), "{to}");
            moves += 1;
        }
        _ => {}
    });
    assert!(moves > 1000, "{moves}");
}
