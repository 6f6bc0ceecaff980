use std::ops::Range;

use super::*;
use crate::traffic::{Verdict, Wrong};

const MS: i64 = 1_000_000;

/// Two seconds in which a write is due every millisecond. `latency_ms` is `None` for a refusal.
fn run(part: u32, latency_ms: impl Fn(i64) -> Option<i64>) -> Run {
    let mut raw = Tally::new(2000);
    for ms in -100..2000 {
        raw.on_due(ms * MS);
        match latency_ms(ms) {
            Some(latency) => {
                raw.on_answer(Verb::Create, ms * MS, (ms + latency) * MS, Ok(Verdict::Succeeded));
            }
            None => raw.on_refused(false, ms * MS, ms * MS),
        }
    }
    let host = "here".into();
    Run {
        workload: "test".into(),
        files: 1,
        offered: 1000.0,
        start_unix_ms: 1,
        parts: 2,
        generators: vec![GeneratorInfo {
            part,
            host,
            cores: 1,
            processes: 1,
            threads: 1,
            connections: 1,
            seed: 1,
        }],
        client_shape: "pipelined".into(),
        cluster: None,
        digests: Digests::NotCompared(String::new()),
        search: Vec::new(),
        raw,
    }
}

fn refusing(part: u32, during: Range<i64>) -> Run {
    run(part, |ms| (!during.contains(&ms)).then_some(1))
}

#[test]
fn refusals_are_infinitely_slow() {
    let few = Report::of(refusing(0, 0..20));
    assert_eq!((few.writes.p99_ms, few.writes.p999_ms, few.holds), (Some(1.0), None, true));
    let more = Report::of(refusing(0, 0..21));
    assert_eq!((more.writes.p99_ms, more.refused, more.holds), (None, 21, false));
}

#[test]
fn the_warm_up_counts_only_for_wrong_answers() {
    let mut run = refusing(0, -100..-10);
    assert_eq!(Report::of(run.clone()).writes.max_ms, Some(1.0));
    run.raw.on_answer(Verb::Stat, -2 * MS, -MS, Err(Wrong("stale".into())));
    assert!(Report::of(run).is_void());
}

#[test]
fn a_growing_backlog_is_a_fault() {
    let report = Report::of(run(0, |ms| Some(1 + ms.max(0) / 20)));
    assert!(report.faults.contains(&"the backlog grew".into()), "{:?}", report.faults);
}

#[test]
fn a_merged_gap_is_a_time_when_no_part_had_an_answer() {
    let through_json = |run| {
        serde_json::from_str::<Run>(&serde_json::to_string(&Report::of(run)).unwrap()).unwrap()
    };
    let parts = [refusing(0, 100..600), refusing(1, 400..700)].map(through_json);
    let all = Report::of(Run::merge(parts).unwrap());
    assert_eq!((all.longest_gap_ms, all.refused), (200, 800));
    assert_eq!((all.run.offered, all.achieved, all.writes.p50_ms), (2000.0, 1600.0, Some(1.0)));
}

#[test]
fn lost_service_is_the_refused_and_the_slow_requests_over_the_rate_of_all_parts() {
    let mut failing = run(0, |ms| match ms {
        ..0 | 100..400 => None,
        400..599 => Some(101),
        _ => Some(100),
    });
    failing.raw.on_answer(Verb::Stat, 0, 5000 * MS, Ok(Verdict::Succeeded));
    let report = Report::of(failing.clone());
    assert_eq!(serde_json::to_value(&report).unwrap()["lost_service_s"], 0.5);
    assert!(report.to_string().contains("lost service 0.500 s"), "{report}");
    let slow_by_tick = failing.raw.timeline.iter().map(|tick| tick.slow);
    assert_eq!(Vec::from_iter(slow_by_tick.map(|slow| slow > 0))[4..8], [false, true, true, false]);
    assert_eq!(Report::of(Run::merge([failing, refusing(1, 0..0)]).unwrap()).lost_service_s, 0.25);
}

#[test]
fn digests_that_differ_void_the_merged_run_wherever_their_part_is_named() {
    let first = Run { digests: Digests::Differ("in shard 0".into()), ..refusing(0, 0..0) };
    assert!(Report::of(Run::merge([refusing(1, 0..0), first]).unwrap()).is_void());
}

#[test]
fn only_the_parts_of_one_run_merge() {
    let later = Run { start_unix_ms: 2, ..refusing(1, 0..0) };
    assert_eq!(Run::merge([refusing(0, 0..0), later]).err(), Some(MergeError::Unrelated));
    let twice = [refusing(1, 0..0), refusing(1, 0..0)];
    assert_eq!(Run::merge(twice).err(), Some(MergeError::Twice(1)));
}

#[test]
fn a_run_in_which_nothing_was_answered_can_still_be_drawn() {
    let folder = tempfile::tempdir().unwrap();
    Report::of(run(0, |_| None)).save(folder.path()).unwrap();
    for plot in ["latency.svg", "timeline.svg", "cpu.svg"] {
        assert!(std::fs::read_to_string(folder.path().join(plot)).unwrap().contains("</svg>"));
    }
}
