//! Offers a workload 60% of its highest rate, applies one trigger at a time, and says whether the
//! cluster recovered. It judges only by what the load generator's clients see.

mod production;
mod row;
mod trigger;

use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use clap::value_parser;
use gridlog_bench::workload::Workload;
use gridlog_bench::{Bench, History, Options};
use gridlog_protocol::Role;

use self::production::MetricsReader;
use self::row::Row;
use self::trigger::{Kind, Link, Trigger};
use super::{TestCluster, Traffic};
use crate::rig::Rig;

/// The steady load, as a share of the highest rate.
const LOAD: f64 = 0.6;
const WARMUP: Duration = Duration::from_secs(1);
/// How long the p99 is measured before each trigger.
const BASELINE: Duration = Duration::from_secs(3);
const SEARCH_TRIAL: Duration = Duration::from_secs(3);
/// A relayed connection takes six of this process's files. The rest leaves room to reconnect.
const FILES_PER_RELAYED_CONNECTION: u64 = 10;

/// Disturb a busy cluster in one way at a time, and say whether it recovered
///
/// Each workload gets a cluster with the production settings: TLS, one volume, the planner, pages
/// of 1,000 names, and metrics being read. It is offered 60% of its highest rate, in an open loop.
/// After a trigger it has recovered once nothing more is refused, and for three seconds in a row the
/// p99s of writes and of reads are within twice what they were before. The drill fails if that takes
/// too long, or if an answer is wrong. Links are cut in a second cluster, whose traffic passes
/// through a relay, and whose highest rate is lower.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A workload, or a folder of them such as workloads/; may be repeated [default: the built-in mix]
    #[arg(long = "workload", value_name = "PATH")]
    workloads: Vec<PathBuf>,
    /// Only these triggers, such as pause,overload [default: all]
    #[arg(long = "trigger", value_delimiter = ',', value_name = "TRIGGERS")]
    triggers: Vec<Kind>,
    /// Freeze and restart only nodes with these roles, such as leader,replica [default: all]
    #[arg(long = "role", value_delimiter = ',', value_name = "ROLES")]
    roles: Vec<Role>,
    /// Cut only these links, between roles or named nodes, such as leader:acceptor,proxy:replica-1
    /// [default: one of each kind]
    #[arg(long = "link", value_delimiter = ',', value_name = "FROM:TO")]
    links: Vec<Link>,
    /// Leave each link cut, and count the recovery from the moment of the cut
    #[arg(long)]
    keep_cut: bool,
    /// The workload's highest rate, of which 60% is offered [default: search for it]
    #[arg(long, value_name = "OPS", value_parser = value_parser!(u32).range(1..))]
    highest_rate: Option<u32>,
    /// Fail if a recovery takes more seconds than this
    #[arg(long, value_name = "S", default_value_t = 2, value_parser = value_parser!(u16).range(..=600))]
    within: u16,
    /// Time recoveries of up to this many seconds, or of --within if that is more
    #[arg(long, value_name = "S", default_value_t = 5, value_parser = value_parser!(u16).range(..=600))]
    watch: u16,
    /// Count any p99 up to this as recovered, for a machine that other work makes noisy
    #[arg(long, value_name = "MS", default_value_t = 0)]
    tolerate_ms: u32,
    /// How many files to load first
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    files: u64,
    /// Connections, each with its own session [default: from the workload]
    #[arg(long, value_name = "N")]
    connections: Option<u32>,
    /// Have the clients back off and retry refusals, whatever the workload says
    #[arg(long)]
    retry_refusals: bool,
    /// Print one JSON object a line, with the p99 and the refusals of every second
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: TestCluster,
}

impl Args {
    pub(super) fn run(&self, program: &Path) -> Result<()> {
        let workloads = self.workloads()?;
        if !self.json {
            println!("{}", Row::HEADING);
        }
        let mut failures = Vec::new();
        for workload in &workloads {
            let triggers = self.triggers_for(workload);
            let (cuts, others): (Vec<_>, Vec<_>) = triggers.into_iter().partition(Trigger::is_cut);
            for triggers in [others, cuts].iter().filter(|triggers| !triggers.is_empty()) {
                let outcome = self.run_cluster(program, workload, triggers, |row| {
                    println!("{}", if self.json { row.to_json() } else { row.to_string() });
                    failures.extend(row.failure());
                });
                if let Err(error) = outcome {
                    eprintln!("{}: {error:#}", workload.name);
                    failures.push(format!("{}: {error:#}", workload.name));
                }
            }
        }
        ensure!(failures.is_empty(), "the drill failed:\n  {}", failures.join("\n  "));
        eprintln!("The cluster recovered every time, and every answer that was checked is right.");
        Ok(())
    }

    fn workloads(&self) -> Result<Vec<Workload>> {
        let mut workloads = Vec::new();
        for path in &self.workloads {
            for file in workload_files(path)? {
                workloads.push(Workload::load(&file)?);
            }
        }
        if workloads.is_empty() {
            workloads.push(Workload::larchmont());
        }
        for workload in &mut workloads {
            production::adjust_workload(workload);
            workload.namespace.files = self.files;
            workload.clients.connections = self.connections.unwrap_or(workload.clients.connections);
            workload.clients.retry_refusals |= self.retry_refusals;
            workload.validate().with_context(|| format!("cannot run {}", workload.name))?;
        }
        Ok(workloads)
    }

    fn triggers_for(&self, workload: &Workload) -> Vec<Trigger> {
        let kinds = if self.triggers.is_empty() { Kind::all() } else { &self.triggers };
        let roles = if self.roles.is_empty() { &trigger::ROLES[..] } else { &self.roles };
        let links = if self.links.is_empty() { Link::one_of_each() } else { self.links.clone() };
        // The key-value machine has no ranges.
        let kinds = kinds.iter().filter(|&&kind| kind != Kind::Move || workload.keys.is_none());
        kinds.flat_map(|kind| kind.triggers(roles, &links, self.keep_cut)).collect()
    }

    /// Applies `triggers` in turn to one new cluster. Either all of them cut links, or none does.
    fn run_cluster(
        &self,
        program: &Path,
        workload: &Workload,
        triggers: &[Trigger],
        mut report: impl FnMut(Row),
    ) -> Result<()> {
        let (mut plan, mut workload) = (self.cluster.plan(), workload.clone());
        production::adjust_plan(&mut plan, &workload);
        plan.relayed = triggers.iter().any(Trigger::is_cut);
        let relayable = gridlog_cluster::raise_file_limit() / FILES_PER_RELAYED_CONNECTION;
        if plan.relayed && u64::from(workload.clients.connections) > relayable {
            eprintln!("the limit on open files lets the relay carry only {relayable} connections");
            workload.clients.connections = relayable as u32;
        }
        // A mistyped name should be reported before the minutes that a search takes.
        let membership = plan.layout.membership()?;
        triggers.iter().try_for_each(|trigger| trigger.check(&membership))?;

        self.cluster.run_silently(program, &plan, |rig| {
            let (metrics, name) = (MetricsReader::start(rig), workload.name.clone());
            let options = Options { warmup: WARMUP, ..Options::default() };
            let bench = Bench::prepare(rig.nodes.config(), workload, options);
            let mut bench = rig.runtime.block_on(bench)?;
            let highest_rate = match self.highest_rate {
                Some(rate) => rate.into(),
                None => search(rig, &mut bench)?,
            };
            for trigger in triggers {
                report(self.try_trigger(rig, &mut bench, (&name, highest_rate), trigger)?);
                rig.recover()?;
            }
            metrics.stop()
        })
    }

    fn try_trigger(
        &self,
        rig: &mut Rig,
        bench: &mut Bench,
        (workload, highest_rate): (&str, f64),
        trigger: &Trigger,
    ) -> Result<Row> {
        let watch = u64::from(self.watch.max(self.within)) + History::CONFIRMING_SECONDS as u64;
        let length = BASELINE + trigger.expected_length() + Duration::from_secs(watch);
        let volume = (*trigger == Trigger::Move).then(|| bench.largest_volume());
        let (start, disturbance) = (bench.next_start(), trigger.disturbance(BASELINE, LOAD));
        let trial = bench.measure_disturbed(start, LOAD * highest_rate, length, disturbance);
        let (report, (target, ended)) = Traffic::beside(rig, trial, |rig| {
            // An election may have chosen another leader since the last trigger.
            sleep_until(start);
            let leader = rig.wait_for("a leader", |survey| survey.leader())?;
            sleep_until(start + BASELINE);
            let target = trigger.apply(rig, leader, volume.as_deref())?;
            Ok((target, start.elapsed()))
        })?;
        let history = report.run.raw.history.as_ref().expect("a disturbed trial keeps one");
        let recovery = history.recovery(BASELINE..ended, self.tolerate_ms.into());
        Ok(Row {
            workload: workload.into(),
            trigger: trigger.kind().to_string(),
            target,
            highest_rate,
            offered: report.run.offered,
            lasted_s: (ended - BASELINE).as_secs_f64(),
            recovered: recovery.recovered_after_s.is_some_and(|after| after <= self.within.into()),
            goodput_share: (*trigger == Trigger::Overload).then(|| recovery.goodput / highest_rate),
            recovery,
        })
    }
}

fn search(rig: &Rig, bench: &mut Bench) -> Result<f64> {
    let report = rig.runtime.block_on(bench.search(SEARCH_TRIAL))?;
    ensure!(!report.is_void(), "some answers were wrong:\n{report}");
    ensure!(report.holds, "the search found no rate that holds; give one with --highest-rate");
    Ok(report.run.offered)
}

/// The file at `path`, or the workloads in the folder there, in the order of their names.
fn workload_files(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let entries = path.read_dir().with_context(|| format!("cannot read {}", path.display()))?;
    let mut files = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "toml"));
    ensure!(!files.is_empty(), "{} has no .toml files; try workloads/", path.display());
    files.sort();
    Ok(files)
}

fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}
