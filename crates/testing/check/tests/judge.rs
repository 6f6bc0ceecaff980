//! The judge must reject each kind of wrong answer, and accept its nearest right neighbour.

use gridlog_check::generator::Generator;
use gridlog_check::history::{self, Gap, Gaps, Record, Reply};
use gridlog_check::judge::{Violation, judge};
use gridlog_check::model::{Circumstances, Namespace};
use gridlog_metadata::api::{Answer, Attributes, Entry, Error, Kind, Lease, Op, Outcome};
use gridlog_protocol::{ClientId, LogFormat, Seq};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const A: &str = "/g-u/a";
const B: &str = "/g-v/b";
const DONE: Outcome = Ok(Answer::Done);

/// A history that begins with two volumes and the file `A`, whose identifier is 3.
struct Story(Vec<Record>);

impl Story {
    fn new() -> Story {
        Story(Vec::new())
            .answer([0, 1], mkdir("/g-u"), Ok(Answer::Created { id: 1 }))
            .answer([2, 3], mkdir("/g-v"), Ok(Answer::Created { id: 2 }))
            .answer([4, 5], create(A), Ok(Answer::Created { id: 3 }))
    }

    fn answer(self, span_ms: [u64; 2], op: Op<'_>, outcome: Outcome) -> Story {
        self.reply(span_ms, op, Reply::Answered(outcome))
    }

    fn unknown(self, span_ms: [u64; 2], op: Op<'_>) -> Story {
        self.reply(span_ms, op, Reply::Unknown("timed out".into()))
    }

    fn reply(mut self, span_ms: [u64; 2], op: Op<'_>, reply: Reply) -> Story {
        self.0.push(record(span_ms.map(|ms| ms * 1000), op, reply));
        self
    }

    /// Puts the last record under the one explicit identity.
    fn named(mut self) -> Story {
        self.0.last_mut().unwrap().identity = Some((ClientId(9), Seq(1)));
        self
    }

    fn passes(self) -> bool {
        match judge(&self.0) {
            Ok(_) => true,
            Err(Violation::NotLinearizable { .. }) => false,
            Err(other) => panic!("{other}"),
        }
    }
}

fn record([invoked_us, returned_us]: [u64; 2], op: Op<'_>, reply: Reply) -> Record {
    let (group, op) = ("g-".into(), op.into());
    Record {
        group,
        caller: 0,
        invoked_us,
        returned_us,
        op,
        identity: None,
        reply,
        format: Some(LogFormat::LATEST),
    }
}

fn mkdir(path: &str) -> Op<'_> {
    Op::Mkdir { path, mode: None, owner: None }
}

fn create(path: &str) -> Op<'_> {
    Op::Create { path, size: None, mode: None, owner: None }
}

fn touch(path: &str) -> Op<'_> {
    Op::SetAttr { path, size: None, mode: None, owner: None, if_version: None, token: None }
}

fn stat(path: &str) -> Op<'_> {
    Op::Stat { path }
}

fn acquire(ttl_ms: u64) -> Op<'static> {
    Op::LeaseAcquire { path: A, ttl_ms }
}

fn attributes(id: u64, version: u64) -> Attributes {
    let (kind, mode) = (Kind::File, 0o644);
    Attributes {
        kind,
        id,
        size: 0,
        mode,
        owner: 0,
        group: 0,
        mtime_ms: 77,
        ctime_ms: 77,
        version,
        lease: None,
    }
}

fn file(id: u64, version: u64) -> Outcome {
    Ok(Answer::Stat(attributes(id, version)))
}

#[test]
fn a_read_may_miss_a_write_only_until_it_is_acknowledged() {
    let stale_read_at = |ms| {
        Story::new().answer([10, 20], touch(A), Ok(Answer::Changed { version: 20 })).answer(
            [ms, 30],
            stat(A),
            file(3, 3),
        )
    };
    assert!(stale_read_at(19).passes());
    assert!(!stale_read_at(21).passes());
}

#[test]
fn a_rename_between_volumes_is_never_seen_half_done() {
    let rename = Op::Rename { from: A, to: B, replace: false, token: None, to_token: None };
    let seen = |first: (&str, Outcome), then: (&str, Outcome)| {
        Story::new().answer([10, 90], rename, DONE).answer([20, 30], stat(first.0), first.1).answer(
            [40, 50],
            stat(then.0),
            then.1,
        )
    };
    assert!(seen((A, file(3, 3)), (B, file(3, 3))).passes());
    assert!(!seen((B, file(3, 3)), (A, file(3, 3))).passes());
    assert!(!seen((A, Err(Error::NotFound)), (B, Err(Error::NotFound))).passes());
}

#[test]
fn a_list_of_the_root_shows_every_volume_of_the_group() {
    let listed = |volumes: &[(&str, u64)]| {
        let entry = |&(name, id): &(&str, u64)| Entry {
            name: name.into(),
            attributes: Attributes { kind: Kind::Directory, mode: 0o755, ..attributes(id, id) },
        };
        let page = Answer::Page { entries: volumes.iter().map(entry).collect(), more: true };
        Story::new().answer([10, 20], Generator::list_volumes("g-").get(), Ok(page))
    };
    assert!(listed(&[("g-u", 1), ("g-v", 2), ("h-u", 50)]).passes());
    assert!(!listed(&[("g-u", 1), ("h-u", 50), ("h-v", 51)]).passes());
}

#[test]
fn a_lease_may_end_late_but_never_early() {
    let changed_by = |ms| {
        Story::new().answer([10, 50], acquire(100), Ok(Answer::Leased { token: 4 })).answer(
            [60, ms],
            touch(A),
            Ok(Answer::Changed { version: 20 }),
        )
    };
    assert!(changed_by(110).passes());
    assert!(!changed_by(109).passes());
    let late = Story::new().answer([10, 50], acquire(100), Ok(Answer::Leased { token: 4 }));
    assert!(late.answer([9_000, 9_001], touch(A), Err(Error::LeaseHeld)).passes());
}

#[test]
fn a_lease_that_was_seen_to_end_does_not_come_back() {
    let story = Story::new()
        .answer([10, 11], acquire(5), Ok(Answer::Leased { token: 4 }))
        .answer([20, 21], stat(A), file(3, 3))
        .answer([30, 31], touch(A), Err(Error::LeaseHeld));
    assert!(!story.passes());
}

#[test]
fn a_rename_that_has_lost_a_lease_may_have_lost_either_but_not_neither() {
    let rename = Op::Rename { from: A, to: B, replace: true, token: Some(5), to_token: Some(6) };
    let lost = |[ttl_a, ttl_b]: [u64; 2]| {
        let acquire_b = Op::LeaseAcquire { path: B, ttl_ms: ttl_b };
        Story::new()
            .answer([6, 7], create(B), Ok(Answer::Created { id: 4 }))
            .answer([10, 11], acquire(ttl_a), Ok(Answer::Leased { token: 5 }))
            .answer([12, 13], acquire_b, Ok(Answer::Leased { token: 6 }))
            .answer([400, 401], rename, Err(Error::LeaseLost))
    };
    let [keeps_a, keeps_b] = [(A, 5, 410), (B, 6, 420)].map(|(path, token, ms)| {
        move |story: Story| story.answer([ms, ms + 1], Op::LeaseRelease { path, token }, DONE)
    });
    assert!(keeps_a(lost([300, 100])).passes());
    assert!(keeps_b(lost([300, 100])).passes());
    assert!(!keeps_b(keeps_a(lost([300, 100]))).passes());
    assert!(!keeps_a(lost([300, 900])).passes());
    assert!(!keeps_b(lost([900, 100])).passes());
    assert!(!lost([900, 900]).passes());
}

#[test]
fn two_leases_whose_tokens_nobody_saw_end_one_by_one() {
    let story = || {
        Story::new()
            .answer([6, 7], create(B), Ok(Answer::Created { id: 4 }))
            .unknown([10, 11], acquire(100))
            .unknown([12, 13], Op::LeaseAcquire { path: B, ttl_ms: 900 })
            .answer([20, 21], touch(A), Err(Error::LeaseHeld))
            .answer([22, 23], touch(B), Err(Error::LeaseHeld))
    };
    let changed = || Ok(Answer::Changed { version: 20 });
    let a_has_ended = || story().answer([200, 201], touch(A), changed());
    assert!(a_has_ended().answer([210, 211], touch(B), Err(Error::LeaseHeld)).passes());
    assert!(!a_has_ended().answer([210, 211], touch(A), Err(Error::LeaseHeld)).passes());
    assert!(!story().answer([200, 201], touch(B), changed()).passes());
}

#[test]
fn tokens_rise() {
    let second = |token| {
        Story::new().answer([10, 11], acquire(5), Ok(Answer::Leased { token: 40 })).answer(
            [20, 21],
            acquire(5),
            Ok(Answer::Leased { token }),
        )
    };
    assert!(second(41).passes());
    assert!(!second(40).passes());
}

#[test]
fn two_racing_creates_cannot_share_the_last_name_of_a_quota() {
    let second = |outcome| {
        Story::new()
            .answer([6, 7], Op::QuotaSet { path: "/g-u", names: Some(2), bytes: None }, DONE)
            .answer([10, 20], create("/g-u/x"), Ok(Answer::Created { id: 5 }))
            .answer([10, 20], create("/g-u/y"), outcome)
    };
    assert!(second(Err(Error::QuotaExceeded)).passes());
    assert!(!second(Ok(Answer::Created { id: 6 })).passes());
}

#[test]
fn an_unknown_write_may_happen_late_or_never_but_only_once() {
    let versions = |first, then| {
        Story::new().unknown([10, 20], touch(A)).answer([30, 31], stat(A), file(3, first)).answer(
            [40, 41],
            stat(A),
            file(3, then),
        )
    };
    assert!(versions(3, 3).passes());
    assert!(versions(3, 20).passes());
    assert!(!versions(20, 3).passes());
    assert!(!versions(20, 30).passes());
}

#[test]
fn an_unknown_write_gives_out_one_identifier_or_token() {
    let ids = |first, then| {
        Story::new()
            .unknown([10, 20], create(B))
            .answer([30, 31], stat(B), file(first, first))
            .answer([40, 41], stat(B), file(then, then))
    };
    assert!(ids(8, 8).passes());
    assert!(!ids(8, 9).passes());
    assert!(!ids(3, 3).passes());
    let leased =
        Attributes { lease: Some(Lease { token: 8, remaining_ms: 1 }), ..attributes(3, 3) };
    let story = Story::new().unknown([10, 20], acquire(50));
    assert!(story.answer([30, 31], stat(A), Ok(Answer::Stat(leased))).passes());
}

#[test]
fn a_refused_write_has_no_effect() {
    let version = |version| {
        Story::new().reply([10, 20], touch(A), Reply::Refused("overloaded".into())).answer(
            [30, 31],
            stat(A),
            file(3, version),
        )
    };
    assert!(version(3).passes());
    assert!(!version(20).passes());
}

#[test]
fn a_retry_under_one_identity_runs_once_and_gets_the_first_answer() {
    let changed = |version| Ok(Answer::Changed { version });
    let retried = |version| {
        let first = Story::new().unknown([10, 20], touch(A)).named();
        first
            .answer([22, 23], stat(A), file(3, 20))
            .answer([30, 31], touch(A), changed(version))
            .named()
    };
    assert!(retried(20).passes());
    assert!(!retried(30).passes());
    let repeated = retried(20).answer([40, 41], touch(A), changed(30)).named();
    assert_eq!(judge(&repeated.0), Err(Violation::TwoAnswers((ClientId(9), Seq(1)))));
}

#[test]
fn an_identifier_is_given_out_once() {
    let story = Story::new().answer([10, 11], create(B), Ok(Answer::Created { id: 3 }));
    assert_eq!(judge(&story.0), Err(Violation::DuplicateId(3)));
}

#[test]
fn a_version_rises_and_is_given_out_once() {
    let touched = |path, version| {
        let story = Story::new().answer([6, 7], create(B), Ok(Answer::Created { id: 9 }));
        let story = story.answer([10, 11], touch(A), Ok(Answer::Changed { version: 20 }));
        story.answer([12, 13], touch(path), Ok(Answer::Changed { version }))
    };
    assert!(touched(A, 21).passes());
    assert!(!touched(A, 19).passes());
    assert_eq!(judge(&touched(B, 20).0), Err(Violation::DuplicateId(20)));
    assert_eq!(judge(&touched(A, 9).0), Err(Violation::DuplicateId(9)));
}

#[test]
fn a_history_without_answers_does_not_pass() {
    assert_eq!(judge(&Story(Vec::new()).unknown([0, 1], mkdir("/g-u")).0), Err(Violation::Empty));
}

#[test]
fn gaps_are_measured_between_answers_and_to_the_end() {
    let story = Story::new()
        .answer([6, 305], touch(A), DONE)
        .answer([10, 20], stat(A), DONE)
        .unknown([20, 920], stat(A));
    let (writes, reads) = (Gap { length_ms: 300, at_ms: 5 }, Gap { length_ms: 900, at_ms: 20 });
    assert_eq!(Gaps::of(&story.0), Gaps { writes, reads });
}

/// A run of the model, one operation a millisecond, as overlapping callers would have seen it.
fn random_history(seed: u64) -> Vec<Record> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut model, mut generator) = (Namespace::default(), Generator::new("g-", seed));
    let step = |now_ms: u64| {
        let op = generator.next_op();
        let at = Circumstances {
            number: now_ms,
            log_ms: now_ms,
            wall_ms: now_ms,
            has_free_memory: true,
        };
        let outcome = model.execute(op.get(), at);
        let reply = if now_ms.is_multiple_of(130) {
            Reply::Unknown("timed out".into())
        } else {
            generator.learn(op.get(), &outcome);
            Reply::Answered(outcome)
        };
        let [early_us, late_us] = [(); 2].map(|()| rng.random_range(0..4_000));
        record([now_ms * 1000 - early_us, now_ms * 1000 + late_us], op.get(), reply)
    };
    (10..410).map(step).collect()
}

#[test]
fn random_correct_histories_pass() {
    for seed in 0..50 {
        judge(&random_history(seed)).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_random_history_fails_once_an_answer_is_altered() {
    for seed in 0..3 {
        let mut records = random_history(seed);
        let last_quota = records.iter_mut().rev().find_map(|record| match &mut record.reply {
            Reply::Answered(Ok(Answer::Quota(quota))) => Some(quota),
            _ => None,
        });
        last_quota.expect("quotas are read often").used_names += 100;
        let verdict = judge(&records);
        assert!(matches!(verdict, Err(Violation::NotLinearizable { .. })), "{seed}: {verdict:?}");
    }
}

#[test]
fn a_history_survives_its_file() {
    let (folder, records) = (tempfile::tempdir().unwrap(), random_history(1));
    let path = folder.path().join("history.jsonl");
    history::save(&path, &records).unwrap();
    assert_eq!(history::load(&path).unwrap(), records);
}

#[test]
fn a_delete_ignores_leases_only_while_the_log_may_be_in_format_4() {
    let delete = Op::RemoveAll { path: "/g-u", guard: Default::default(), is_permanent: false };
    let passes = |format, outcomes: &[Outcome]| {
        let mut story = Story::new().answer([6, 7], acquire(1000), Ok(Answer::Leased { token: 4 }));
        for (outcome, ms) in outcomes.iter().zip([8, 10]) {
            story = story.answer([ms, ms + 1], delete, outcome.clone());
        }
        story.0.iter_mut().for_each(|record| record.format = format);
        story.passes()
    };
    for format in [None, Some(LogFormat::V4)] {
        assert!(passes(format, &[DONE]) && passes(format, &[Err(Error::LeaseHeld)]));
        assert!(!passes(format, &[Err(Error::LeaseHeld), DONE]), "the format has fallen");
    }
    assert!(!passes(Some(LogFormat::V5), &[DONE]));
}
