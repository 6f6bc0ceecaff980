use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use gridlog_bench::report::{Digests, Report};
use gridlog_bench::workload::Workload;
use gridlog_bench::{Bench, Options, TICK_MS};
use gridlog_client::{Cluster, admin};
use gridlog_cluster::{Layout, LocalCluster};
use gridlog_protocol::Role;
use indicatif::HumanCount;

use crate::common::{block_on, interrupted, say, seconds};

const FILES: u64 = 100_000;
const CONNECTIONS: u32 = 16;
/// Gentle enough for a laptop that is doing other things too.
const RATE_PER_CORE: u32 = 5_000;
const MAX_DEFAULT_RATE: u32 = 100_000;
const CHART_COLUMNS: usize = 72;

/// Watch a temporary cluster lose its leader under load, and carry on
///
/// Starts the default cluster in a temporary folder, runs a storage provider's mix of operations,
/// kills the leader half way, checks the answers and the replicas' digests, and cleans up.
#[derive(clap::Args)]
pub struct Args {
    /// How long the load runs
    #[arg(long, value_name = "S", default_value = "8", value_parser = seconds)]
    seconds: Duration,
    /// Operations a second [default: 5,000 for each core, up to 100,000]
    #[arg(long, value_name = "OPS")]
    rate: Option<NonZero<u32>>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    block_on(async {
        let interrupted = interrupted()?;
        let folder = tempfile::Builder::new().prefix("gridlog-demo-").tempdir()?;
        let mut local =
            LocalCluster::launch(std::env::current_exe()?, &folder, &Layout::default())?;
        tokio::select! {
            () = interrupted => bail!("interrupted"),
            outcome = perform(&args, &mut local) => outcome,
        }
    })
}

async fn perform(args: &Args, local: &mut LocalCluster) -> anyhow::Result<()> {
    introduce(local);
    let cluster = Cluster::new(local.config())?;
    let mut workload = Workload::larchmont();
    workload.namespace.files = FILES;
    (workload.clients.connections, workload.clients.retry_refusals) = (CONNECTIONS, true);
    let options = Options { warmup: Duration::from_secs(1), ..Options::default() };
    let half_way = options.warmup + args.seconds / 2;
    let mut bench = Bench::prepare(local.config(), workload, options).await?;

    let rate = args.rate.map_or_else(default_rate, NonZero::get);
    eprintln!("Offering {} operations a second for {:?}.", HumanCount(rate.into()), args.seconds);
    let assassin = async {
        tokio::time::sleep(half_way).await;
        let victim = leader(&cluster).await?;
        local.kill(&victim);
        eprintln!("Killed the leader, {victim}.");
        Ok(victim)
    };
    let (report, victim) = tokio::try_join!(bench.measure(rate.into(), args.seconds), assassin)?;
    show(&report, &victim, &leader(&cluster).await?)?;
    ensure!(!report.is_void(), "the checks FAILED:\n{report}");
    ensure!(matches!(report.run.digests, Digests::Agree(_)), "the replicas could not be compared");
    eprintln!("\nTo keep a cluster of your own, run `gridlog up`.");
    Ok(())
}

fn default_rate() -> u32 {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    RATE_PER_CORE.saturating_mul(cores as u32).min(MAX_DEFAULT_RATE)
}

fn introduce(local: &LocalCluster) {
    let membership = local.membership();
    eprintln!("Started {} processes: {}.", membership.nodes.len(), local.names().join(" "));
    if let Some(batcher) = membership.with_role(Role::Batcher).next() {
        eprintln!("Watch them at http://{}/", membership.nodes[&batcher].http);
    }
}

async fn leader(cluster: &Cluster) -> anyhow::Result<String> {
    admin::wait_ready(cluster, Duration::from_secs(30)).await?;
    Ok(admin::status(cluster).await?.leader_name().context("no leader is active")?.into())
}

fn show(report: &Report, victim: &str, heir: &str) -> anyhow::Result<()> {
    let ms = |latency: Option<f64>| latency.map_or("never".into(), |ms| format!("{ms:.1} ms"));
    let timeline = &report.run.raw.timeline;
    let step = timeline.len().div_ceil(CHART_COLUMNS).max(1);
    say!("\nAnswers in each {} ms:", step as u64 * TICK_MS)?;
    let steps = || timeline.chunks(step);
    say!(
        "  writes {}",
        chart(steps().map(|ticks| ticks.iter().map(|it| it.writes).sum()).collect())
    )?;
    say!(
        "  reads  {}",
        chart(steps().map(|ticks| ticks.iter().map(|it| it.reads).sum()).collect())
    )?;
    say!("\n{heir} took over from {victim}.")?;
    for (name, figures) in [("writes", &report.writes), ("reads", &report.reads)] {
        say!(
            "  {name:<6} {:>9}/s, median {}, p99 {}, longest gap {} ms",
            HumanCount(figures.rate as u64).to_string(),
            ms(figures.p50_ms),
            ms(figures.p99_ms),
            figures.longest_gap_ms
        )?;
    }
    say!("\nWrong answers: {}. Failed requests: {}.", report.wrong, report.refused)?;
    Ok(match &report.run.digests {
        Digests::Agree(detail) => say!("The replicas' digests agree: {detail}."),
        Digests::Differ(detail) => say!("The replicas' digests DIFFER: {detail}."),
        Digests::NotCompared(why) => say!("The replicas' digests were not compared: {why}."),
    }?)
}

fn chart(counts: Vec<u64>) -> String {
    const BARS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
    let most = counts.iter().copied().max().unwrap_or(0).max(1);
    counts.iter().map(|count| BARS[(count * 8).div_ceil(most) as usize]).collect()
}
