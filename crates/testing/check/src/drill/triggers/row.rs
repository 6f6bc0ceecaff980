//! What came of one trigger, for people and for scripts.

use std::fmt;

use gridlog_bench::{P99, Recovery};
use serde::Serialize;

#[derive(Serialize)]
pub struct Row {
    pub workload: String,
    pub trigger: String,
    /// The nodes, the link or the range that the trigger was applied to.
    pub target: String,
    pub highest_rate: f64,
    pub offered: f64,
    /// How long the trigger itself took.
    pub lasted_s: f64,
    /// Whether the cluster recovered within the limit.
    pub recovered: bool,
    /// The goodput as a share of the highest rate. Only an overload has one.
    pub goodput_share: Option<f64>,
    #[serde(flatten)]
    pub recovery: Recovery,
}

impl Row {
    pub const HEADING: &str = "\
        | Workload | Offered | Trigger | Recovered | After | Write / read p99 before | At worst \
        | Refused | Later slow seconds | Goodput |\n\
        | --- | --: | --- | --- | --: | --: | --: | --: | --: | --: |";

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a row has no maps")
    }

    /// Why the drill fails, if this row makes it fail.
    pub fn failure(&self) -> Option<String> {
        let why = match self.recovery.recovered_after_s {
            _ if self.recovered => return None,
            Some(after) => format!("took {after:.1} s to recover"),
            None if self.recovery.steady_before => "was not seen to recover".into(),
            None => "was slow or refusing even before the trigger".into(),
        };
        Some(format!("{}, {}: the cluster {why}", self.workload, self.title()))
    }

    fn title(&self) -> String {
        format!("{} {}", self.trigger, self.target).trim_end().into()
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Recovery { recovered_after_s, p99_before, p99_worst, refused, .. } = self.recovery;
        let verdict = match recovered_after_s {
            _ if self.recovered => "yes",
            Some(_) => "LATE",
            None if self.recovery.steady_before => "NO",
            None => "NOT STEADY BEFORE",
        };
        write!(
            f,
            "| {} | {:.0}/s | {} | {verdict} | {} | {} | {} | {refused} | {} | {} |",
            self.workload,
            self.offered,
            self.title(),
            recovered_after_s.map_or("-".into(), |after| format!("{after:.1} s")),
            describe(p99_before),
            describe(p99_worst),
            self.recovery.later_slow_seconds,
            self.goodput_share.map_or("-".into(), |share| format!("{:.0}%", 100.0 * share)),
        )
    }
}

fn describe(p99: P99) -> String {
    format!("{:.1} / {:.1} ms", p99.writes_ms, p99.reads_ms)
}
