//! A benchmark from start to finish: load, connect, run trials, compare digests.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gridlog_client::{Cluster, admin};
use gridlog_cluster::{Config, Machine};

use crate::generator::{Generator, Plan, Trial, share};
use crate::namespace::Model;
use crate::random::hash;
use crate::report::{Digests, GeneratorInfo, Point, Report, Run};
use crate::search::Search;
use crate::workload::Workload;
use crate::{Part, load, observe, progress_bar, unix_time};

const READY_WITHIN: Duration = Duration::from_secs(30);
/// Time for a trial's order to reach every thread.
const HEAD_START: Duration = Duration::from_millis(50);
const SEARCH_TRIAL: Duration = Duration::from_secs(4);
/// The generator takes a thread for this many cores, and leaves the rest to the cluster.
const CORES_PER_THREAD: usize = 4;
const SEED_BITS: u32 = 53;

#[derive(Clone, Debug)]
pub struct Options {
    pub part: Part,
    /// Unset, it goes by the cores.
    pub threads: Option<NonZero<u32>>,
    /// Load that comes before each trial, and is checked but not counted.
    pub warmup: Duration,
}

impl Default for Options {
    fn default() -> Options {
        Options { part: Part::WHOLE, threads: None, warmup: Duration::from_secs(2) }
    }
}

/// A cluster with a workload's namespace in it, and clients that are connected to it.
///
/// ```no_run
/// # use std::time::Duration;
/// # use gridlog_bench::{Bench, Options, workload::Workload};
/// # async fn example(config: gridlog_cluster::Config) -> anyhow::Result<()> {
/// let mut workload = Workload::larchmont();
/// workload.namespace.files = 100_000;
/// let mut bench = Bench::prepare(&config, workload, Options::default()).await?;
/// println!("{}", bench.measure(20_000.0, Duration::from_secs(10)).await?);
/// # Ok(()) }
/// ```
pub struct Bench {
    cluster: Cluster,
    workload: Workload,
    options: Options,
    generator: Generator,
    info: GeneratorInfo,
    round_trip_ms: f64,
}

/// Waits for the cluster, and loads this part of the workload's namespace unless that is done.
pub async fn load(config: &Config, workload: &Workload, part: Part) -> Result<Cluster> {
    workload.validate()?;
    let machine = if workload.keys.is_some() { Machine::Kv } else { Machine::Metadata };
    ensure!(
        config.machine == machine,
        "this workload is for the {machine} machine, and the cluster runs the {} machine; \
         start one with `gridlog up --machine {machine}`",
        config.machine,
    );
    let cluster = Cluster::new(config)?;
    admin::membership(&cluster).await?;
    admin::wait_ready(&cluster, READY_WITHIN).await?;
    if machine == Machine::Metadata {
        load::load(&cluster, &Arc::new(Model::new(&workload.namespace)), part).await?;
    }
    Ok(cluster)
}

impl Bench {
    /// Many connections are spread over copies of the running program, which must be `gridlog`.
    pub async fn prepare(config: &Config, workload: Workload, options: Options) -> Result<Bench> {
        let Part { index, of } = options.part;
        let connections = share(workload.clients.connections, index, of);
        ensure!(connections > 0, "there are more parts than connections; raise --connections");
        let cluster = load(config, &workload, options.part).await?;
        let membership = admin::membership(&cluster).await?;
        let round_trip_ms = observe::round_trip_ms(&membership).await;

        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = options.threads.map_or(cores.div_ceil(CORES_PER_THREAD) as u32, NonZero::get);
        let seed = workload.seed.unwrap_or_else(|| rand::random::<u64>() >> (64 - SEED_BITS));
        let plan = Plan { workload, connections, threads, seed: hash(seed, index.into()) };
        let program = std::env::current_exe().context("cannot find the running program")?;
        let generator = Generator::start(config, &plan, &program).await?;
        let info = GeneratorInfo {
            part: index,
            host: rustix::system::uname().nodename().to_string_lossy().into(),
            cores,
            processes: generator.processes(),
            threads: generator.threads(),
            connections,
            seed,
        };
        Ok(Bench { cluster, workload: plan.workload, options, generator, info, round_trip_ms })
    }

    /// Warms up at once, offers `rate` operations a second for `length`, and compares digests.
    pub async fn measure(&mut self, rate: f64, length: Duration) -> Result<Report> {
        self.measure_from(unix_time() + HEAD_START, rate, length).await
    }

    /// As [`measure`](Self::measure), but the warm-up begins at a time since 1970. `rate` is for
    /// all the parts together.
    pub async fn measure_from(
        &mut self,
        begin: Duration,
        rate: f64,
        length: Duration,
    ) -> Result<Report> {
        let late = unix_time().saturating_sub(begin);
        ensure!(
            late.is_zero(),
            "the start was {late:.1?} ago; choose a later --start-at, and use --load-only first"
        );
        let trial = self.trial(begin, rate, length).await?;
        Ok(self.conclude(trial.run).await)
    }

    /// Finds the highest rate that holds for `length`. It stops at the first wrong answer.
    pub async fn search(&mut self, length: Duration) -> Result<Report> {
        let (mut search, mut points, mut last) = (Search::default(), Vec::new(), None::<Report>);
        while let Some(rate) = search.next_rate() {
            let report = self.search_trial(rate, length.min(SEARCH_TRIAL), &mut points).await?;
            search.record(rate, report.holds);
            if last.insert(report).is_void() {
                break;
            }
        }
        let mut last = last.expect("a search tries at least one rate");
        for rate in search.candidates() {
            if last.is_void() {
                break;
            }
            last = self.search_trial(rate, length, &mut points).await?;
            if last.holds {
                break;
            }
        }
        Ok(self.conclude(Run { search: points, ..last.run }).await)
    }

    async fn search_trial(
        &mut self,
        rate: f64,
        length: Duration,
        points: &mut Vec<Point>,
    ) -> Result<Report> {
        let report = self.trial(unix_time() + HEAD_START, rate, length).await?;
        eprintln!("{}", report.point());
        points.push(report.point());
        Ok(report)
    }

    fn observes_cluster(&self) -> bool {
        self.options.part.index == 0
    }

    async fn conclude(&self, mut run: Run) -> Report {
        if self.observes_cluster() {
            run.digests = observe::compare_digests(&self.cluster).await;
        }
        Report::of(run)
    }

    async fn trial(&mut self, begin: Duration, rate: f64, length: Duration) -> Result<Report> {
        let (start, parts) = (begin + self.options.warmup, self.options.part.of);
        let trial = Trial {
            rate: rate / f64::from(parts),
            start_unix_ms: start.as_millis() as u64,
            warmup_ms: self.options.warmup.as_millis() as u64,
            length_ms: length.as_millis() as u64,
        };
        let cluster = self.observes_cluster().then_some(&self.cluster);
        let survey_at = async |time| {
            sleep_until(time).await;
            admin::status(cluster?).await.ok()
        };
        let watching = async {
            let (before, after, ()) = tokio::join!(
                survey_at(start),
                survey_at(start + length),
                show(start, length, rate)
            );
            Ok(before.zip(after))
        };
        let (raw, surveys) = tokio::try_join!(self.generator.run(trial), watching)?;
        let workload = &self.workload;
        Ok(Report::of(Run {
            workload: workload.name.clone(),
            files: if workload.keys.is_some() { 0 } else { workload.namespace.files },
            offered: trial.rate,
            start_unix_ms: trial.start_unix_ms,
            parts,
            generators: vec![self.info.clone()],
            client_shape: workload.clients.shape().into(),
            cluster: surveys.map(|(was, is)| observe::cluster_info(&was, &is, self.round_trip_ms)),
            digests: Digests::NotCompared("that is left to part 0".into()),
            search: Vec::new(),
            raw,
        }))
    }
}

async fn sleep_until(unix: Duration) {
    tokio::time::sleep(unix.saturating_sub(unix_time())).await;
}

/// Draws a trial's progress, if anybody is watching.
async fn show(start: Duration, length: Duration, rate: f64) {
    let bar = progress_bar(length.as_secs(), "{msg} {wide_bar} {pos}/{len} s");
    bar.set_message(format!("offering {}/s", indicatif::HumanCount(rate as u64)));
    for second in 1..=length.as_secs() {
        sleep_until(start + Duration::from_secs(second)).await;
        bar.inc(1);
    }
    bar.finish_and_clear();
}
