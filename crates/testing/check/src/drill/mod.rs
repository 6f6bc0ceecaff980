//! `gridlog drill`: one known misfortune at a time, and what it costs the clients.
//!
//! Drills are benchmarks. They report times and rates, and never fail for being slow. They fail for
//! a wrong answer, a lost write, a cluster that does not recover, or a broken bound on memory.
//! Only the drill of triggers has a limit on the time that recovery may take.

mod failover;
mod full_disk;
mod hostile_tenant;
mod overload;
mod probes;
mod triggers;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, ensure};
use gridlog_bench::report::Report;
use gridlog_bench::workload::Workload;
use gridlog_bench::{Bench, Options};
use gridlog_cluster::{Layout, stock};

use crate::load;
use crate::rig::{Plan, Rig};

/// Measure what a failed node, a cut link, an overload, a full disk or a hostile tenant costs
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    drill: Drill,
}

#[derive(Debug, clap::Subcommand)]
enum Drill {
    Failover(failover::Args),
    Overload(overload::Args),
    FullDisk(full_disk::Args),
    HostileTenant(hostile_tenant::Args),
    Triggers(triggers::Args),
}

/// `program` is the `gridlog` executable.
pub fn run(args: Args, program: &Path) -> Result<()> {
    match args.drill {
        Drill::Failover(args) => args.run(program),
        Drill::Overload(args) => args.run(program),
        Drill::FullDisk(args) => args.run(program),
        Drill::HostileTenant(args) => args.run(program),
        Drill::Triggers(args) => args.run(program),
    }
}

/// The temporary cluster that a drill is run on.
#[derive(Debug, clap::Args)]
struct TestCluster {
    /// Where to make the cluster's folder, which is kept after a failure [default: temporary]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// The first of the nodes' ports [default: any that are free]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    #[command(flatten)]
    layout: Layout,
}

impl TestCluster {
    fn plan(&self) -> Plan {
        Plan {
            layout: self.layout.clone(),
            load: load::Size { teams: 1, counters: 0, uploaders: 0, splits: false },
            seed: rand::random(),
            relayed: false,
            memory_limit_mib: None,
            hurried: true,
            base_port: self.base_port,
        }
    }

    /// Runs `drill` on a new cluster, beside a few clients whose history is then checked.
    fn run(
        &self,
        program: &Path,
        plan: &Plan,
        drill: impl FnOnce(&mut Rig) -> Result<()>,
    ) -> Result<()> {
        ensure!(
            self.layout.machine.is_none_or(|machine| machine == stock::METADATA),
            "drills use only --machine metadata"
        );
        self.run_silently(program, plan, drill)?;
        println!("\nThe history is linearizable, and the replicas' digests agree.");
        Ok(())
    }

    /// As [`run`](Self::run), but for any state machine, and it leaves standard output alone.
    fn run_silently(
        &self,
        program: &Path,
        plan: &Plan,
        drill: impl FnOnce(&mut Rig) -> Result<()>,
    ) -> Result<()> {
        let parent = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        let dir = tempfile::TempDir::with_prefix_in("gridlog-drill-", &parent)
            .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        let outcome = Rig::launch(program, dir.path(), plan)?.trial(drill);
        outcome.with_context(|| format!("the history and logs are in {}", dir.keep().display()))?;
        Ok(())
    }
}

/// The cluster that a drill is run on, and the traffic that it carries meanwhile.
#[derive(Debug, clap::Args)]
struct Stage {
    /// The traffic [default: the built-in mix, from 32 connections]
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// How many files to load first
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    files: u64,
    #[command(flatten)]
    cluster: TestCluster,
}

impl Stage {
    /// Runs `drill` on a new cluster, with a load generator that has loaded its files.
    fn perform(
        &self,
        program: &Path,
        relayed: bool,
        drill: impl FnOnce(&mut Rig, &mut Traffic) -> Result<()>,
    ) -> Result<()> {
        let workload = self.workload()?;
        self.cluster.run(program, &Plan { relayed, ..self.cluster.plan() }, |rig| {
            let options = Options { warmup: Duration::ZERO, ..Options::default() };
            let bench = Bench::prepare(rig.nodes.config(), workload, options);
            let bench = rig.runtime.block_on(bench)?;
            drill(rig, &mut Traffic(bench))
        })
    }

    fn workload(&self) -> Result<Workload> {
        let mut workload = Workload::larchmont();
        workload.clients.connections = 32;
        if let Some(path) = &self.workload {
            workload = Workload::load(path)?;
        }
        workload.namespace.files = self.files;
        Ok(workload)
    }
}

/// The load generator, which checks every answer that it gets.
struct Traffic(Bench);

impl Traffic {
    /// Offers `rate` operations a second for `length`, while `meanwhile` runs.
    fn offer<T>(
        &mut self,
        rig: &mut Rig,
        (rate, length): (f64, Duration),
        meanwhile: impl FnOnce(&mut Rig) -> Result<T>,
    ) -> Result<(Report, T)> {
        Traffic::beside(rig, self.0.offer(rate, length), meanwhile)
    }

    /// Runs a `trial` of the generator while `meanwhile` runs. It fails if an answer was wrong.
    fn beside<T>(
        rig: &mut Rig,
        trial: impl Future<Output = Result<Report>> + Send,
        meanwhile: impl FnOnce(&mut Rig) -> Result<T>,
    ) -> Result<(Report, T)> {
        let runtime = rig.runtime.handle().clone();
        let (report, found) = std::thread::scope(|scope| {
            let offering = scope.spawn(|| runtime.block_on(trial));
            let found = meanwhile(rig);
            (offering.join().expect("the generator does not panic"), found)
        });
        let report = report?;
        ensure!(!report.is_void(), "some answers were wrong:\n{report}");
        Ok((report, found?))
    }
}

fn ms(span: Duration) -> f64 {
    span.as_secs_f64() * 1e3
}
