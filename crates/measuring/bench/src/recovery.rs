//! Whether a cluster recovered from a disturbance, and how soon, as its clients saw it.
//!
//! A second is *normal* if the p99s of the writes and of the reads that were due in it are within
//! twice what they were before the disturbance. The cluster has *recovered* at the first moment
//! after which nothing more is refused, and which is followed by three normal seconds in a row.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::report::LATENCY_LIMIT_MS;
use crate::tally::{Offset, Side, TICK_MS};
use crate::traffic::MILLISECOND;

const TICKS_PER_SECOND: usize = (1000 / TICK_MS) as usize;
const TOLERATED_SLOWDOWN: f64 = 2.0;
/// A cluster with a longer p99 than this has collapsed already, so a return to it is no recovery.
const LONGEST_STEADY_P99_MS: f64 = 10.0 * LATENCY_LIMIT_MS;

/// The latencies and refusals of a trial, for each tick. Times count from the end of the warm-up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    timeout_ms: u64,
    ticks: Vec<HistoryTick>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct HistoryTick {
    /// The writes, and then the reads, that were due in this tick.
    due: [Side; 2],
    /// The refusals that came in this tick, whenever their requests were due.
    refusals: u64,
    /// The correct answers that came in this tick, within the clients' timeout of being due.
    timely_answers: u64,
}

/// A refused request is infinitely slow, and JSON shows an infinite p99 as `null`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct P99 {
    pub writes_ms: f64,
    pub reads_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Recovery {
    /// Seconds from the disturbance's end. `None` if the trial ended first, or if the cluster was
    /// not steady beforehand.
    pub recovered_after_s: Option<f64>,
    /// Seconds after the recovery that were not normal: a relapse, or a noisy machine.
    pub later_slow_seconds: usize,
    /// Whether the p99 before the disturbance was short enough to be worth returning to.
    pub steady_before: bool,
    pub p99_before: P99,
    /// The highest p99 of any second since the disturbance began.
    pub p99_worst: P99,
    pub refused_before: u64,
    /// The requests that were due since the disturbance began, and were refused or timed out.
    pub refused: u64,
    /// Correct answers a second within the clients' timeout, while the disturbance lasted.
    pub goodput: f64,
    /// The p99 of each second of the trial.
    pub p99_by_second: Vec<P99>,
    /// How many of the requests that were due in each second were refused or timed out.
    pub refused_by_second: Vec<u64>,
}

impl History {
    /// How many normal seconds in a row make a recovery. A trial must go on for this much longer.
    pub const CONFIRMING_SECONDS: usize = 3;

    pub(crate) fn new(length_ms: u64, timeout_ms: u64) -> History {
        let due = [Side::coarse(), Side::coarse()];
        let tick = HistoryTick { due, refusals: 0, timely_answers: 0 };
        History { timeout_ms, ticks: vec![tick; length_ms.div_ceil(TICK_MS) as usize] }
    }

    fn tick(&mut self, at: Offset) -> Option<&mut HistoryTick> {
        self.ticks.get_mut(usize::try_from(at).ok()? / (TICK_MS * MILLISECOND) as usize)
    }

    pub(crate) fn on_answer(&mut self, is_read: bool, due: Offset, now: Offset) {
        let latency_us = (now - due).max(0) as u64 / 1000;
        if let Some(tick) = self.tick(due) {
            tick.due[usize::from(is_read)].latency_us.record(latency_us).expect("it grows to fit");
        }
        if latency_us <= self.timeout_ms * 1000
            && let Some(tick) = self.tick(now)
        {
            tick.timely_answers += 1;
        }
    }

    pub(crate) fn on_refused(&mut self, is_read: bool, due: Offset, now: Offset) {
        if let Some(tick) = self.tick(due) {
            tick.due[usize::from(is_read)].refused += 1;
        }
        if let Some(tick) = self.tick(now) {
            tick.refusals += 1;
        }
    }

    /// Both must be of the same stretch of time.
    pub(crate) fn add(&mut self, other: &History) {
        for (ours, its) in self.ticks.iter_mut().zip(&other.ticks) {
            ours.due.iter_mut().zip(&its.due).for_each(|(ours, its)| ours.add(its));
            ours.refusals += its.refusals;
            ours.timely_answers += its.timely_answers;
        }
    }

    /// Judges the recovery from a disturbance that lasted for `span`. All that came before it is
    /// the baseline. A p99 within `tolerated_ms` is normal, whatever the baseline was.
    pub fn recovery(&self, span: Range<Duration>, tolerated_ms: f64) -> Recovery {
        let length = self.ticks.len();
        let tick_of = |at: Duration| ((at.as_millis() as u64 / TICK_MS) as usize).min(length);
        let (began, ended) = (tick_of(span.start), tick_of(span.end));
        // Requests that fell due in the last tick may have been waiting when the disturbance began.
        let baseline = 0..began.saturating_sub(1);
        let before = self.p99(baseline.clone());
        let steady_before = before.is_near(P99::ZERO, LONGEST_STEADY_P99_MS.max(tolerated_ms));
        let is_normal = |p99: &P99| p99.is_near(before, tolerated_ms);

        let last_refusal = self.ticks.iter().rposition(|it| it.refusals + it.refused() > 0);
        let earliest = last_refusal.map_or(ended, |tick| ended.max(tick + 1));
        let is_recovered = |&tick: &usize| {
            let normal =
                self.seconds_from(tick).take(History::CONFIRMING_SECONDS).filter(is_normal);
            normal.count() == History::CONFIRMING_SECONDS
        };
        let recovered = (earliest..length).find(is_recovered).filter(|_| steady_before);
        let later = recovered.into_iter().flat_map(|tick| self.seconds_from(tick));

        let refused = |ticks: &[HistoryTick]| ticks.iter().map(HistoryTick::refused).sum();
        let timely: u64 = self.ticks[began..ended].iter().map(|tick| tick.timely_answers).sum();
        let seconds = |ticks: usize| ticks as f64 / TICKS_PER_SECOND as f64;
        Recovery {
            recovered_after_s: recovered.map(|tick| seconds(tick - ended)),
            later_slow_seconds: later.filter(|p99| !is_normal(p99)).count(),
            steady_before,
            p99_before: before,
            p99_worst: self.seconds_from(began).fold(P99::ZERO, P99::max),
            refused_before: refused(&self.ticks[baseline.clone()]),
            refused: refused(&self.ticks[baseline.end..]),
            goodput: timely as f64 / seconds((ended - began).max(1)),
            p99_by_second: self.seconds_from(0).collect(),
            refused_by_second: self.ticks.chunks(TICKS_PER_SECOND).map(refused).collect(),
        }
    }

    /// The p99 of each whole second from this tick on.
    fn seconds_from(&self, tick: usize) -> impl Iterator<Item = P99> {
        let starts = (tick..).step_by(TICKS_PER_SECOND);
        let seconds = starts.map(|start| start..start + TICKS_PER_SECOND);
        seconds.take_while(|second| second.end <= self.ticks.len()).map(|second| self.p99(second))
    }

    fn p99(&self, ticks: Range<usize>) -> P99 {
        let [writes_ms, reads_ms] = [0, 1].map(|side| {
            let mut sum = Side::coarse();
            self.ticks[ticks.clone()].iter().for_each(|tick| sum.add(&tick.due[side]));
            sum.quantile_ms(0.99).unwrap_or(f64::INFINITY)
        });
        P99 { writes_ms, reads_ms }
    }
}

impl HistoryTick {
    /// How many of the requests that were due in this tick were refused.
    fn refused(&self) -> u64 {
        self.due.iter().map(|side| side.refused).sum()
    }
}

impl P99 {
    const ZERO: P99 = P99 { writes_ms: 0.0, reads_ms: 0.0 };

    fn max(self, other: P99) -> P99 {
        P99 {
            writes_ms: self.writes_ms.max(other.writes_ms),
            reads_ms: self.reads_ms.max(other.reads_ms),
        }
    }

    fn is_near(self, before: P99, tolerated_ms: f64) -> bool {
        let limit = |before_ms: f64| (before_ms * TOLERATED_SLOWDOWN).max(tolerated_ms);
        self.writes_ms <= limit(before.writes_ms) && self.reads_ms <= limit(before.reads_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISTURBANCE: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(4);

    /// Twelve seconds with a read and a write due in each millisecond. A write takes 10 ms, and
    /// `read` gives the latency of the read that is due at a time, or `None` to refuse it.
    fn history(read: impl Fn(i64) -> Option<i64>) -> History {
        let (mut writes, mut reads) = (History::new(12_000, 5000), History::new(12_000, 5000));
        let at = |ms: i64| ms * MILLISECOND as Offset;
        for due in 0..12_000 {
            writes.on_answer(false, at(due), at(due + 10));
            match read(due) {
                Some(latency) => reads.on_answer(true, at(due), at(due + latency)),
                None => reads.on_refused(true, at(due), at(due)),
            }
        }
        writes.add(&reads);
        writes
    }

    fn slow_during(span: Range<i64>, latency_ms: i64) -> History {
        history(|due| Some(if span.contains(&due) { latency_ms } else { 2 }))
    }

    #[test]
    fn recovery_counts_from_the_end_until_reads_and_writes_are_each_within_twice_their_p99() {
        let recovery = slow_during(3000..5500, 5).recovery(DISTURBANCE, 0.0);
        assert_eq!(recovery.recovered_after_s, Some(1.5));
        assert_eq!(recovery.p99_before.reads_ms.round(), 2.0);
        assert_eq!(recovery.p99_worst.reads_ms.round(), 5.0);

        let after = |history: History, ms| history.recovery(DISTURBANCE, ms).recovered_after_s;
        assert_eq!(after(slow_during(3000..12_000, 3), 0.0), Some(0.0));
        assert_eq!(after(slow_during(3000..12_000, 5), 0.0), None);
        assert_eq!(after(slow_during(3000..12_000, 5), 6.0), Some(0.0));
    }

    #[test]
    fn a_short_lull_is_no_recovery_and_a_later_slow_second_is_counted() {
        let lull = slow_during(6000..12_000, 50).recovery(DISTURBANCE, 0.0);
        assert_eq!(lull.recovered_after_s, None);
        let relapse = slow_during(9000..10_000, 50).recovery(DISTURBANCE, 0.0);
        assert_eq!((relapse.recovered_after_s, relapse.later_slow_seconds), (Some(0.0), 1));
    }

    #[test]
    fn one_late_refusal_delays_the_recovery() {
        let recovery = history(|due| (due != 8050).then_some(2)).recovery(DISTURBANCE, 0.0);
        assert_eq!((recovery.recovered_after_s, recovery.refused), (Some(4.1), 1));

        let mut timed_out = history(|_| Some(2));
        timed_out.on_refused(true, 3_500_000_000, 8_500_000_000);
        assert_eq!(timed_out.recovery(DISTURBANCE, 0.0).recovered_after_s, Some(4.6));
    }

    #[test]
    fn a_cluster_that_was_refusing_or_slow_beforehand_has_nothing_to_recover_to() {
        let recovery = history(|due| (due > 1000).then_some(2)).recovery(DISTURBANCE, 0.0);
        assert_eq!((recovery.recovered_after_s, recovery.refused_before), (None, 1001));
        let recovery = history(|_| Some(900)).recovery(DISTURBANCE, 0.0);
        assert_eq!((recovery.recovered_after_s, recovery.steady_before), (None, false));
    }

    #[test]
    fn goodput_leaves_out_answers_that_came_after_the_timeout() {
        let span = Duration::from_secs(7)..Duration::from_secs(9);
        let goodput = |ms| history(|_| Some(ms)).recovery(span.clone(), 0.0).goodput;
        assert_eq!([goodput(4000), goodput(6000)], [2000.0, 1000.0]);
    }
}
