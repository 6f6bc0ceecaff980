//! Narrows one part of a cluster, finds what it can then carry, and offers far more.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use gridlog_bench::report::Report;
use gridlog_client::Options;
use gridlog_protocol::Role;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use super::probes::{Kind, Probes, Timings};
use super::{Stage, Traffic, ms};
use crate::rig::Rig;
use crate::rig::network::Impairment;

const PROBES: usize = 8;
const FIRST_RATE: f64 = 50_000.0;
const RATE_STEP: f64 = 1.25;
const STEP: Duration = Duration::from_millis(1500);
/// A rate is carried if this share of it is answered.
const CARRIED: f64 = 0.97;
const OVERLOAD: f64 = 2.5;
const VOTE_BYTES_PER_SECOND: u32 = 2_000_000;

/// Offer 2.5 times the load that a cluster can carry, and see what gets through
///
/// Beside the load, eight quiet clients work in volumes of their own and retry no refusal.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What to make the narrowest part, so that one machine can outrun it
    #[arg(long, value_enum, default_value_t = Bottleneck::Replicas)]
    bottleneck: Bottleneck,
    /// How long the overload lasts
    #[arg(long, value_name = "S", default_value_t = 10, value_parser = 1..)]
    seconds: i64,
    #[command(flatten)]
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Bottleneck {
    /// The replicas share one core
    Replicas,
    /// Each link to an acceptor carries 2 MB a second
    Log,
    /// The batchers and unbatchers share one core
    Front,
    /// All nodes share one core
    All,
}

impl Args {
    pub(super) fn run(&self, program: &Path) -> Result<()> {
        self.stage.perform(program, self.bottleneck == Bottleneck::Log, |rig, traffic| {
            self.bottleneck.narrow(rig)?;
            let options = Options { retry_refusals: false, ..Options::default() };
            let (probes, mut measured) = (Probes::start(rig, PROBES, &options)?, Vec::new());
            let usual = capacity(rig, traffic)?;
            println!(
                "| Phase | Offered | Answered | Writes | Most memory | Quiet: failed \
                 | Quiet: write p99 | Quiet: read p99 |"
            );
            println!("| --- | --: | --: | --: | --: | --: | --: | --: |");
            let overload = Duration::from_secs(self.seconds as u64);
            let phases =
                [("before", 0.5, STEP), ("overload", OVERLOAD, overload), ("after", 0.5, STEP)];
            for (name, factor, length) in phases {
                let began = Instant::now();
                let (report, bytes) = traffic
                    .offer(rig, (usual.all * factor, length), |rig| most_memory(rig, length))?;
                measured.push(Phase { name, began, length, report, bytes });
            }
            let timings = probes.stop(rig);
            measured.iter().for_each(|phase| println!("{}", phase.row(&usual, &timings)));
            eprintln!("the nodes counted: {}", rig.describe_counts());
            Ok(())
        })
    }
}

/// Operations a second, when the most writes were answered.
#[derive(Default)]
struct Capacity {
    all: f64,
    writes: f64,
}

/// Raises the rate until it is twice not carried. Reads may go on rising when the log is full, so
/// it goes by the writes.
fn capacity(rig: &mut Rig, traffic: &mut Traffic) -> Result<Capacity> {
    let (mut rate, mut most, mut misses) = (FIRST_RATE, Capacity::default(), 0);
    while misses < 2 {
        let (report, ()) = traffic.offer(rig, (rate, STEP), |_| Ok(()))?;
        eprintln!("{}", report.point());
        if report.writes.rate > most.writes {
            most = Capacity { all: report.achieved, writes: report.writes.rate };
        }
        misses = if report.achieved < rate * CARRIED { misses + 1 } else { 0 };
        rate *= RATE_STEP;
    }
    ensure!(most.writes > 0.0, "the cluster answered no write");
    Ok(most)
}

/// The most that any one node held in memory.
fn most_memory(rig: &mut Rig, length: Duration) -> Result<u64> {
    let (end, mut most) = (Instant::now() + length, 0);
    while Instant::now() < end {
        let survey = rig.survey()?;
        most = survey.up().map(|(.., status)| status.process.resident_bytes).fold(most, u64::max);
        sleep(Duration::from_millis(100));
    }
    Ok(most)
}

struct Phase {
    name: &'static str,
    began: Instant,
    length: Duration,
    report: Report,
    bytes: u64,
}

impl Phase {
    fn row(&self, usual: &Capacity, quiet: &Timings) -> String {
        let span = self.began..self.began + self.length;
        let outcomes = [Kind::Write, Kind::Read].map(|kind| quiet.outcomes(kind, &span));
        let outcomes = outcomes.iter().flatten();
        let all: usize = outcomes.clone().map(|(_, count)| count).sum();
        let failed: usize = outcomes.filter(|(error, _)| error.is_some()).map(|it| it.1).sum();
        format!(
            "| {} | {:.0}/s | {:.0}/s ({:.0}%) | {:.0}/s ({:.0}%) | {} MiB | {failed} of {all} | {:.0} ms | {:.0} ms |",
            self.name,
            self.report.run.offered,
            self.report.achieved,
            100.0 * self.report.achieved / usual.all,
            self.report.writes.rate,
            100.0 * self.report.writes.rate / usual.writes,
            self.bytes >> 20,
            ms(quiet.worst_latency(Kind::Write, 0.99, &span)),
            ms(quiet.worst_latency(Kind::Read, 0.99, &span)),
        )
    }
}

impl Bottleneck {
    fn narrow(self, rig: &Rig) -> Result<()> {
        let names = match self {
            Bottleneck::Replicas => rig.nodes.names_with(Role::Replica),
            Bottleneck::Front => {
                [Role::Batcher, Role::Unbatcher].map(|role| rig.nodes.names_with(role)).concat()
            }
            Bottleneck::All => rig.nodes.names(),
            Bottleneck::Log => {
                let bytes_per_second = Some(VOTE_BYTES_PER_SECOND);
                for node in rig.nodes.membership().with_role(Role::Acceptor) {
                    rig.network.impair(node, Impairment { bytes_per_second, ..Default::default() });
                }
                return Ok(());
            }
        };
        let (mut rest, mut narrow) = (sched_getaffinity(None)?, CpuSet::new());
        ensure!(rest.count() > 1, "this drill needs more than one core");
        let core = (0..CpuSet::MAX_CPU).rfind(|&core| rest.is_set(core)).expect("just counted");
        narrow.set(core);
        rest.unset(core);
        for name in rig.nodes.names() {
            let pid = rig.nodes.pid(&name).context("a node is not running")?;
            confine(pid, if names.contains(&name) { &narrow } else { &rest })?;
        }
        confine(std::process::id(), &rest)
    }
}

fn confine(pid: u32, cores: &CpuSet) -> Result<()> {
    for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
        match sched_setaffinity(thread, cores) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
