//! `gridlog bench`.

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gridlog_cluster::Config;

use crate::report::{Report, Run};
use crate::workload::Workload;
use crate::{Bench, Options, bench, generator};

/// Offer a workload to a cluster, check every answer, and report the latency
///
/// It loads the workload's namespace first, unless that is done. Without --rate it searches for the
/// highest rate with a p99 within 20 ms. It fails if an answer is wrong or the replicas differ.
#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    other: Option<Other>,
    /// The traffic to offer, such as workloads/larchmont.toml
    #[arg(long, required = true, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// How many files the namespace has [default: from the workload]
    #[arg(long, value_name = "N")]
    files: Option<u64>,
    /// Operations a second, from all parts together [default: search for the highest that holds]
    #[arg(long, value_name = "OPS", value_parser = clap::value_parser!(u64).range(1..=1_000_000_000))]
    rate: Option<u64>,
    /// How long to measure for
    #[arg(long, value_name = "S", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Seconds of load before each trial, which are checked but not measured
    #[arg(long, value_name = "S", default_value_t = Options::default().warmup.as_secs())]
    #[arg(value_parser = clap::value_parser!(u64).range(0..=3600))]
    warmup: u64,
    /// Connections, each with its own session, from all parts together [default: from the workload]
    #[arg(long, value_name = "N")]
    connections: Option<u32>,
    /// Seed of the traffic [default: fresh]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Threads that generate load [default: a quarter of the cores; use all on a machine of its own]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u32>>,
    /// Be generator I, from 0, of N that share the loading, the rate and the connections
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    part: Part,
    /// Begin the warm-up at this many seconds since 1970, as the other parts do
    #[arg(long, value_name = "UNIX_TIME", requires = "rate")]
    start_at: Option<u32>,
    /// Load the namespace, and stop
    #[arg(long)]
    load_only: bool,
    /// Print the report as one JSON object
    #[arg(long, global = true)]
    json: bool,
    /// Also write plots, and the report as JSON, into this folder
    #[arg(long, global = true, value_name = "DIR")]
    report: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Other {
    /// Join the JSON reports of the parts of one run, or show a saved report again
    Merge {
        #[arg(required = true, value_name = "FILE")]
        reports: Vec<PathBuf>,
    },
    /// Hold some of the connections of another `gridlog bench`
    #[command(hide = true)]
    Child,
}

/// One of several generators that share a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub(crate) index: u32,
    pub(crate) of: u32,
}

impl Part {
    pub const WHOLE: Part = Part { index: 0, of: 1 };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let part = text.split_once('/').and_then(|(index, of)| {
            Some(Part { index: index.parse().ok()?, of: of.parse().ok()? })
        });
        part.filter(|part| part.index < part.of).ok_or("write I/N with I below N, such as 0/4")
    }
}

/// `config` is called only if the cluster is needed.
pub fn run(args: Args, config: impl FnOnce() -> Result<Config>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let report = match &args.other {
        Some(Other::Child) => return runtime.block_on(generator::serve()),
        Some(Other::Merge { reports }) => merge(reports)?,
        None => {
            let (workload, config) = (args.workload()?, config()?);
            if args.load_only {
                return runtime.block_on(bench::load(&config, &workload, args.part)).map(drop);
            }
            runtime.block_on(args.measure(&config, workload))?
        }
    };
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    args.report.iter().try_for_each(|folder| report.save(folder))?;
    ensure!(!report.is_void(), "the run is void: {}", report.faults.join("; "));
    Ok(())
}

impl Args {
    fn workload(&self) -> Result<Workload> {
        let mut workload = Workload::load(self.workload.as_ref().expect("the flag is required"))?;
        workload.namespace.files = self.files.unwrap_or(workload.namespace.files);
        workload.clients.connections = self.connections.unwrap_or(workload.clients.connections);
        workload.seed = self.seed.or(workload.seed);
        workload.validate()?;
        Ok(workload)
    }

    async fn measure(&self, config: &Config, workload: Workload) -> Result<Report> {
        ensure!(
            self.part == Part::WHOLE || self.start_at.is_some(),
            "parts must run together; give each the same --rate and --start-at"
        );
        if let Some(folder) = &self.report {
            fs::create_dir_all(folder)
                .with_context(|| format!("cannot make {}", folder.display()))?;
        }
        let (length, warmup) =
            (Duration::from_secs(self.seconds), Duration::from_secs(self.warmup));
        let options = Options { part: self.part, threads: self.threads, warmup };
        let mut bench = Bench::prepare(config, workload, options).await?;
        match (self.rate, self.start_at) {
            (None, _) => bench.search(length).await,
            (Some(rate), None) => bench.measure(rate as f64, length).await,
            (Some(rate), Some(begin)) => {
                bench.measure_from(Duration::from_secs(begin.into()), rate as f64, length).await
            }
        }
    }
}

fn merge(files: &[PathBuf]) -> Result<Report> {
    let read = |file: &Path| anyhow::Ok(serde_json::from_slice::<Run>(&fs::read(file)?)?);
    let runs = files.iter().map(|file| {
        read(file).with_context(|| format!("{} is not from `gridlog bench --json`", file.display()))
    });
    Ok(Report::of(Run::merge(runs.collect::<Result<Vec<_>>>()?)?))
}
