//! `gridlog history`: recording and judging against any cluster, while faults come from outside.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use gridlog_client::Cluster;
use gridlog_cluster::Config;

use crate::judge::judge;
use crate::load::{Load, Size};

/// Record what clients send and get back, and check such records
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Run contending clients against the cluster, read everything back, and save the history
    ///
    /// Make faults meanwhile, and end them in time for the reading, which waits up to a minute.
    /// It makes volumes of its own, named check-… and count-…, and leaves them there. Any number
    /// of recordings may run at once, on any machines.
    Record(Record),
    /// Check that histories are linearizable, and report the longest gaps in their answers
    Check {
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
        /// Print each summary as JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Debug, clap::Args)]
struct Record {
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long to make requests for
    #[arg(long, value_name = "S", default_value_t = 30)]
    seconds: u64,
    /// Teams of four clients, each team contending for a few names
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    teams: u16,
    /// Clients that add bulky writes, and check their count by themselves
    #[arg(long, value_name = "N", default_value_t = 2)]
    counters: u16,
    /// Chooses the operations [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

pub fn run(args: Args, config: impl FnOnce() -> Result<Config>) -> Result<()> {
    match args.action {
        Action::Record(args) => record(&args, &Cluster::new(&config()?)?),
        Action::Check { files, json } => files.iter().try_for_each(|file| check(file, json)),
    }
}

fn record(args: &Record, cluster: &Cluster) -> Result<()> {
    std::fs::File::create_new(&args.out)
        .with_context(|| format!("cannot make {}; choose another --out", args.out.display()))?;
    let size = Size { teams: args.teams.into(), counters: args.counters.into() };
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut load = Load::start(cluster, size, args.seed.unwrap_or_else(rand::random));
        tokio::time::sleep(Duration::from_secs(args.seconds)).await;
        let finished = load.finish().await;
        let records = load.records();
        super::save(&args.out, &records)?;
        eprintln!("saved {} attempts in {}", records.len(), args.out.display());
        finished
    })
}

/// Each file is judged alone, for recordings share neither volumes nor a clock.
fn check(file: &Path, json: bool) -> Result<()> {
    let summary = judge(&super::load(file)?).with_context(|| file.display().to_string())?;
    if json {
        println!("{}", serde_json::to_string(&summary)?);
    } else {
        println!("{}\n{summary}", file.display());
    }
    Ok(())
}
