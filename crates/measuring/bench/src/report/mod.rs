//! What a run found, for people and for scripts.

mod plot;
#[cfg(test)]
mod tests;
mod text;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use strum::VariantArray;

pub use self::plot::save_comparison;
use crate::tally::{Side, Tally, Tick};
use crate::traffic::Verb;

/// The most that the 99th percentile may be, for writes and for reads.
pub const LATENCY_LIMIT_MS: f64 = 20.0;
/// A request that takes longer than this counts as lost service.
pub(crate) const SERVICE_LIMIT_MS: u64 = 100;

/// All that was measured. The rest of a [`Report`] follows from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub workload: String,
    /// As loaded. Zero for the key-value machine.
    pub files: u64,
    /// Operations a second, from the generators in this report.
    pub offered: f64,
    /// When the warm-up ended.
    pub start_unix_ms: u64,
    /// How many generators shared the load, whether or not all are in this report.
    pub parts: u32,
    pub generators: Vec<GeneratorInfo>,
    /// `pipelined` or `frontends`.
    pub client_shape: String,
    /// Only the first of several generators looks at the cluster.
    pub cluster: Option<ClusterInfo>,
    pub digests: Digests,
    /// The trials that led to this one, and this one.
    pub search: Vec<Point>,
    pub raw: Tally,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GeneratorInfo {
    pub part: u32,
    pub host: String,
    /// That the generator was allowed to run on.
    pub cores: usize,
    pub processes: usize,
    pub threads: usize,
    pub connections: u32,
    pub seed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterInfo {
    pub layout: String,
    pub machines: usize,
    /// To a batcher and back, with no load.
    pub round_trip_ms: f64,
    pub nodes: Vec<NodeUse>,
    /// Nodes that restarted or did not answer, and whose CPU is therefore missing.
    pub unmeasured: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeUse {
    pub name: String,
    /// Its roles, joined by `+`.
    pub role: String,
    /// CPU time over the time of the trial.
    pub cores: f64,
    /// The share of the trial's last second that its busiest thread worked.
    pub busy: f32,
    pub resident_bytes: u64,
    /// Set for replicas.
    pub state_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "outcome", content = "detail")]
pub enum Digests {
    Agree(String),
    Differ(String),
    NotCompared(String),
}

/// A latency of `None`, or `null`, is infinite.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    pub rate: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub longest_gap_ms: u64,
    pub refused: u64,
}

/// How long one thing that scripts time took, such as a whole sequence. One that was given up is
/// infinitely slow.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Timing {
    pub finished: u64,
    pub given_up: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

/// One trial of a search.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Point {
    pub offered: f64,
    pub achieved: f64,
    pub seconds: f64,
    pub holds: bool,
    pub writes: Figures,
    pub reads: Figures,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct RoleUse {
    pub nodes: usize,
    pub cores: f64,
    pub us_per_op: f64,
    /// Of the busiest thread of any of its nodes.
    pub busy: f32,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Whether the cluster carried the offered rate by every rule. If not, `faults` says why.
    pub holds: bool,
    pub faults: Vec<String>,
    pub achieved: f64,
    pub seconds: f64,
    pub writes: Figures,
    pub reads: Figures,
    pub longest_gap_ms: u64,
    /// The requests that were refused or took over 100 ms, in seconds of the offered rate.
    pub lost_service_s: f64,
    pub refused: u64,
    pub wrong: u64,
    /// The share of the answered writes that succeeded and changed something.
    pub writes_changed: f64,
    /// Percent of the answered operations.
    pub mix: BTreeMap<Verb, f64>,
    pub mean_page_entries: f64,
    pub backlog_growth: f64,
    pub scenarios: BTreeMap<String, Timing>,
    /// By role, and for the `generator`.
    pub cpu: BTreeMap<String, RoleUse>,
    #[serde(flatten)]
    pub run: Run,
}

fn ratio(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

impl Figures {
    fn of(side: &Side, tally: &Tally, answers: fn(&Tick) -> u64) -> Figures {
        Figures {
            rate: ratio(tally.timeline.iter().map(answers).sum::<u64>() * 1000, tally.length_ms),
            p50_ms: side.quantile_ms(0.5),
            p99_ms: side.quantile_ms(0.99),
            p999_ms: side.quantile_ms(0.999),
            max_ms: side.quantile_ms(1.0),
            longest_gap_ms: side.longest_gap_ms(tally.length_ms),
            refused: side.refused,
        }
    }
}

impl Timing {
    fn of(timed: &Side) -> Timing {
        let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0].map(|quantile| timed.quantile_ms(quantile));
        Timing { finished: timed.latency_us.len(), given_up: timed.refused, p50_ms, p99_ms, max_ms }
    }
}

impl Report {
    pub fn of(run: Run) -> Report {
        let tally = &run.raw;
        let writes = Figures::of(&tally.writes, tally, |tick| tick.writes);
        let reads = Figures::of(&tally.reads, tally, |tick| tick.reads);
        let answered = tally.verbs.iter().sum();
        let used = Verb::VARIANTS.iter().zip(tally.verbs).filter(|&(_, count)| count > 0);
        let lost =
            [&tally.writes, &tally.reads].map(|it| it.refused_or_slower_than(SERVICE_LIMIT_MS));
        let mut report = Report {
            holds: false,
            faults: Vec::new(),
            achieved: writes.rate + reads.rate,
            seconds: ratio(tally.length_ms, 1000),
            writes,
            reads,
            longest_gap_ms: writes.longest_gap_ms.max(reads.longest_gap_ms),
            lost_service_s: lost.iter().sum::<u64>() as f64 / run.offered,
            refused: writes.refused + reads.refused,
            wrong: tally.wrong,
            writes_changed: 1.0 - ratio(tally.declined, tally.writes.latency_us.len()),
            mix: used.map(|(&verb, count)| (verb, 100.0 * ratio(count, answered))).collect(),
            mean_page_entries: ratio(tally.listed_entries, tally.verbs[Verb::List as usize]),
            backlog_growth: tally.backlog_growth(),
            scenarios: tally
                .timed
                .iter()
                .map(|(name, it)| (name.clone(), Timing::of(it)))
                .collect(),
            cpu: BTreeMap::new(),
            run,
        };
        report.cpu = report.cpu_by_role();
        report.faults = report.find_faults();
        report.holds = report.faults.is_empty();
        report
    }

    /// Whether anything showed that the cluster is incorrect, and not merely slow.
    pub fn is_void(&self) -> bool {
        self.wrong > 0 || matches!(self.run.digests, Digests::Differ(_))
    }

    pub fn point(&self) -> Point {
        let Report { achieved, seconds, holds, writes, reads, .. } = *self;
        Point { offered: self.run.offered, achieved, seconds, holds, writes, reads }
    }

    /// Those of its search, or else its only one.
    pub fn trials(&self) -> Vec<Point> {
        if self.run.search.is_empty() { vec![self.point()] } else { self.run.search.clone() }
    }

    fn find_faults(&self) -> Vec<String> {
        let slow = |side: Figures| side.p99_ms.is_none_or(|ms| ms > LATENCY_LIMIT_MS);
        // What arrives within the latency limit may be outstanding without being late.
        let allowance = (self.run.offered * LATENCY_LIMIT_MS / 1000.0).max(10.0);
        let faults = [
            (self.wrong > 0, "some answers were wrong"),
            (matches!(self.run.digests, Digests::Differ(_)), "the replicas differ"),
            (slow(self.writes), "the p99 of writes is over the limit"),
            (slow(self.reads), "the p99 of reads is over the limit"),
            (self.backlog_growth > allowance, "the backlog grew"),
        ];
        faults.into_iter().filter(|&(found, _)| found).map(|(_, fault)| fault.into()).collect()
    }

    fn cpu_by_role(&self) -> BTreeMap<String, RoleUse> {
        let generator = RoleUse {
            nodes: self.run.generators.len(),
            cores: self.run.raw.generator_cpu_ns as f64 / 1e9 / self.seconds,
            ..RoleUse::default()
        };
        let mut roles = BTreeMap::from([("generator".to_owned(), generator)]);
        for node in self.run.cluster.iter().flat_map(|cluster| &cluster.nodes) {
            let role = roles.entry(node.role.clone()).or_default();
            role.nodes += 1;
            role.cores += node.cores;
            role.busy = role.busy.max(node.busy);
        }
        for role in roles.values_mut() {
            role.us_per_op = role.cores * 1e6 / self.achieved.max(1.0);
        }
        roles
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MergeError {
    #[error("there are no reports; name the files that `gridlog bench --json` wrote")]
    Nothing,
    #[error(
        "the reports are not of one run; give every generator the same --workload, --files, \
         --seconds and --start-at, and its own --part"
    )]
    Unrelated,
    #[error("part {0} is given twice; name each report once")]
    Twice(u32),
}

impl Run {
    /// Joins the reports of generators that ran side by side.
    pub fn merge(runs: impl IntoIterator<Item = Run>) -> Result<Run, MergeError> {
        let mut runs = runs.into_iter();
        let mut all = runs.next().ok_or(MergeError::Nothing)?;
        let identity = |run: &Run| {
            (run.workload.clone(), run.files, run.start_unix_ms, run.raw.length_ms, run.parts)
        };
        for run in runs {
            if identity(&run) != identity(&all) {
                return Err(MergeError::Unrelated);
            }
            all.offered += run.offered;
            all.raw.add(&run.raw);
            if run.generators.iter().any(|generator| generator.part == 0) {
                (all.cluster, all.digests) = (run.cluster, run.digests);
            }
            all.generators.extend(run.generators);
        }
        let mut parts = BTreeSet::new();
        if let Some(twice) = all.generators.iter().find(|generator| !parts.insert(generator.part)) {
            return Err(MergeError::Twice(twice.part));
        }
        Ok(all)
    }
}
