//! Each check of each scenario catches a service that has the matching bug.

use gridlog_metadata::api::{Answer, Attributes, Entry, Error, Op, Outcome, volume_of};

use super::harness::{Conditions, run};
use super::service::Service;
use super::{shipped, small};
use crate::traffic::MILLISECOND;
use crate::workload::Workload;

type Bug = fn(&mut Service, Op<'_>) -> Outcome;

/// The example with nothing but its scenario, so that no check of the mix can take the credit.
fn alone(name: &str) -> Workload {
    let mut workload = small(shipped(name));
    (workload.namespace.files, workload.namespace.volumes) = (10_000, 10);
    workload.large_directories.iter_mut().for_each(|section| section.share = 100.0);
    workload.quota_fills.iter_mut().for_each(|section| section.share = 100.0);
    workload.abandoned_leases.iter_mut().for_each(|section| section.share = 100.0);
    workload.sequences.drain(..workload.sequences.len().saturating_sub(1));
    workload.sequences.iter_mut().for_each(|section| section.share = 100.0);
    workload
}

fn assert_caught(workload: &Workload, requests: u64, bugs: &[(&str, Bug)]) {
    let conditions = Conditions { requests, ..Conditions::CALM };
    for &(complaint, mut bug) in bugs {
        let wrong = run(&mut Service::loaded(workload), workload, conditions, &mut bug).wrong;
        let is_caught = wrong.iter().any(|wrong| wrong.contains(complaint));
        assert!(is_caught, "wanted `{complaint}`, and the first was {:?}", wrong.first());
    }
}

fn with_answer(service: &mut Service, op: Op<'_>, change: impl Fn(&mut Answer)) -> Outcome {
    let mut answer = service.execute(op)?;
    change(&mut answer);
    Ok(answer)
}

fn with_stat(service: &mut Service, op: Op<'_>, change: fn(&mut Attributes)) -> Outcome {
    with_answer(service, op, |answer| {
        if let Answer::Stat(attributes) = answer {
            change(attributes);
        }
    })
}

/// Changes the pages that have at least `least` entries.
fn with_page(
    service: &mut Service,
    op: Op<'_>,
    least: usize,
    change: fn(&mut Vec<Entry>),
) -> Outcome {
    with_answer(service, op, |answer| match answer {
        Answer::Page { entries, .. } if entries.len() >= least => change(entries),
        _ => {}
    })
}

fn with_bytes_counted_twice(service: &mut Service, op: Op<'_>) -> Outcome {
    with_answer(service, op, |answer| {
        if let Answer::Quota(quota) = answer {
            quota.used_bytes *= 2;
        }
    })
}

fn with_term(service: &mut Service, op: Op<'_>, term: fn(u64) -> u64) -> Outcome {
    service.execute(match op {
        Op::LeaseAcquire { path, ttl_ms } => Op::LeaseAcquire { path, ttl_ms: term(ttl_ms) },
        _ => op,
    })
}

fn without_deletes(service: &mut Service, op: Op<'_>) -> Outcome {
    if matches!(op, Op::Delete { .. }) { Ok(Answer::Done) } else { service.execute(op) }
}

#[test]
fn bugs_in_renaming_large_directories_are_caught() {
    let bugs: &[(&str, Bug)] = &[
        ("its directory has not moved on", |service, op| match op {
            Op::SetAttr { .. } => Err(Error::NotFound),
            _ => service.execute(op),
        }),
        ("the old path still answers", |service, op| match op {
            Op::Rename { .. } => Ok(Answer::Done),
            _ => service.execute(op),
        }),
        // A stale route: a path of generation 0 is still served, from generation 1.
        ("the old path still answers", |service, op| match (op, service.execute(op)) {
            (Op::Stat { path }, Err(Error::NotFound)) => {
                service.execute(Op::Stat { path: &path.replace("/0/0/", "/1/1/") })
            }
            (_, outcome) => outcome,
        }),
        ("in neither parent", |service, op| match op {
            Op::Rename { from, replace, token, to_token, .. } => {
                let to = &format!("/{}/lost-{}", volume_of(from), service.now);
                service.execute(Op::Rename { from, to, replace, token, to_token })
            }
            _ => service.execute(op),
        }),
        ("is there twice", |service, op| with_page(service, op, 1, |it| it.push(it[0].clone()))),
        ("it skips a file", |service, op| with_page(service, op, 3, |it| drop(it.remove(1)))),
        ("another file's attributes", |service, op| with_stat(service, op, |it| it.owner += 1)),
        ("write is missing", |service, op| with_stat(service, op, |it| it.version = 1)),
        ("not the file that was created", |service, op| with_stat(service, op, |it| it.id += 1)),
        ("the version did not rise", |service, op| match (op, service.execute(op)) {
            (Op::SetAttr { .. }, Ok(_)) => Ok(Answer::Changed { version: 2 }),
            (_, outcome) => outcome,
        }),
        ("the usage is not that of the loaded files", with_bytes_counted_twice),
    ];
    assert_caught(&alone("large-renames"), 20_000, bugs);
}

#[test]
fn bugs_in_the_steps_of_a_sequence_are_caught() {
    let bugs: &[(&str, Bug)] = &[
        ("the lease ended early", |service, op| with_term(service, op, |_| 1)),
        // The lease does not follow the file through its rename.
        ("the lease ended early", |service, op| with_stat(service, op, |it| it.lease = None)),
        ("not as the earlier steps left it", |service, op| {
            with_stat(service, op, |it| it.size = 0)
        }),
        ("the old name is still there", without_deletes),
        ("cannot be the answer to SetAttr", |service, op| match op {
            Op::SetAttr { .. } => service.execute(op).and_then(|_| service.execute(op)),
            _ => service.execute(op),
        }),
        ("cannot be the answer to LeaseRenew", |service, op| match op {
            Op::LeaseRenew { token, .. } => Ok(Answer::Leased { token: token + 1 }),
            _ => service.execute(op),
        }),
    ];
    assert_caught(&alone("publish"), 1000, bugs);
    let other_file: Bug = |service, op| with_stat(service, op, |it| it.owner += 1);
    assert_caught(&alone("short-lived-clients"), 1000, &[("another file's", other_file)]);
}

#[test]
fn bugs_in_pages_of_rising_names_are_caught() {
    let bugs: &[(&str, Bug)] = &[
        ("out of order", |service, op| with_page(service, op, 2, |it| it.swap(0, 1))),
        ("lacks an acknowledged file", |service, op| {
            with_page(service, op, 2, |it| it.truncate(1))
        }),
        ("another's size", |service, op| {
            with_page(service, op, 1, |it| it[0].attributes.size += 1)
        }),
        ("the page ends early", |service, op| match op {
            Op::List { path, after, .. } => {
                service.execute(Op::List { path, after, limit: Some(1) })
            }
            _ => service.execute(op),
        }),
    ];
    assert_caught(&alone("rising-names"), 2000, bugs);
}

/// Enforces limits that are off by this many files.
fn with_limits_off_by(service: &mut Service, op: Op<'_>, files: i64) -> Outcome {
    let Op::QuotaSet { path, names, bytes } = op else { return service.execute(op) };
    let names = names.map(|names| names.saturating_add_signed(files));
    let bytes = bytes.map(|bytes| bytes.saturating_add_signed(files * 4096));
    service.execute(Op::QuotaSet { path, names, bytes })
}

/// Refuses one writer's creates once the quota is nearly met, as if it had run out of escrow.
fn with_an_early_refusal(service: &mut Service, op: Op<'_>) -> Outcome {
    if let Op::Create { path, .. } = op
        && let Some((directory, _)) = path.rsplit_once("/7/")
        && let Ok(Answer::Quota(quota)) = service.execute(Op::QuotaGet { path: directory })
        && (190..200).contains(&(quota.used_bytes / 4096))
    {
        return Err(Error::QuotaExceeded);
    }
    service.execute(op)
}

#[test]
fn a_quota_that_is_off_by_one_file_is_caught() {
    let bugs: &[(&str, Bug)] = &[
        ("the quota was exceeded", |service, op| with_limits_off_by(service, op, 1)),
        ("the quota had room", |service, op| with_limits_off_by(service, op, -1)),
        // Room that was freed cannot be used again.
        ("the quota had room", without_deletes),
        ("accepted after a refusal", with_an_early_refusal),
        ("the usage is not exactly the limit", with_bytes_counted_twice),
    ];
    assert_caught(&alone("full-quotas"), 40_000, bugs);
}

#[test]
fn bugs_in_the_expiry_of_leases_are_caught() {
    let a_tenth_short: Bug = |service, op| with_term(service, op, |term| term - term / 10);
    let bugs: &[(&str, Bug)] = &[
        ("a stat shows that the lease ended early", a_tenth_short),
        ("a rival got the lease within its term", a_tenth_short),
        ("never expires", |service, op| with_term(service, op, |term| term * 1000)),
        ("an expired lease came back", |service, op| match op {
            Op::LeaseRenew { token, .. } => Ok(Answer::Leased { token }),
            _ => service.execute(op),
        }),
        ("the fencing token did not rise", |service, op| match service.execute(op) {
            Ok(Answer::Leased { token }) => Ok(Answer::Leased { token: (1 << 50) - token }),
            outcome => outcome,
        }),
    ];
    assert_caught(&alone("abandoned-leases"), 1000, bugs);
}

#[test]
fn files_are_checked_for_linearizability_after_the_hot_set_has_moved() {
    let mut workload = alone("moving-hot-set");
    workload.hot_set.as_mut().unwrap().moves_every_ms = 100;
    // Only a register can catch this.
    let new_ids: Bug = |service, op| match service.execute(op) {
        Ok(Answer::Stat(seen)) if !op.path().contains('-') => {
            Ok(Answer::Stat(Attributes { id: service.now, ..seen }))
        }
        outcome => outcome,
    };
    let conditions = Conditions { requests: 8000, ..Conditions::CALM };
    let mut service = Service::loaded(&workload);
    // The run begins at the hot set's third place, and ends before it is back at the first.
    service.now = 200 * MILLISECOND;
    let wrong = run(&mut service, &workload, conditions, &mut { new_ids }).wrong;
    assert!(wrong.iter().any(|wrong| wrong.contains("the file's id changed")), "{wrong:?}");
}
