//! Quiet clients that time every request. Each has a session and a volume of its own, and keeps
//! one write and one read going, so a single lost request shows as a gap.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use gridlog_client::{Client, Cluster, Error, Namespace, Options};
use gridlog_metadata::api::Op;
use tokio::task::JoinSet;

use crate::rig::Rig;

const PAUSE: Duration = Duration::from_millis(10);

pub struct Probes {
    stopping: Arc<AtomicBool>,
    tasks: JoinSet<Series>,
}

/// One client's writes, or its reads.
struct Series {
    kind: Kind,
    samples: Vec<Sample>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Write,
    Read,
}

struct Sample {
    asked: Instant,
    ended: Instant,
    error: Option<Error>,
}

pub struct Timings(Vec<Series>);

impl Probes {
    /// The sessions are new, so they do not avoid a node that an earlier drill broke.
    pub fn start(rig: &Rig, clients: usize, options: &Options) -> Result<Probes> {
        let volume = |_| format!("/probe-{:016x}", rand::random::<u64>());
        let volumes: Vec<_> = (0..clients).map(volume).collect();
        Probes::start_in(rig, &rig.cluster, &volumes, options)
    }

    /// Makes each of `volumes` and starts a client in it, with the certificate of `cluster`.
    pub fn start_in(
        rig: &Rig,
        cluster: &Cluster,
        volumes: &[String],
        options: &Options,
    ) -> Result<Probes> {
        let mut probes = Probes { stopping: Arc::default(), tasks: JoinSet::new() };
        let _context = rig.runtime.enter();
        for volume in volumes {
            let files = Namespace::from(Client::new(cluster, options.clone()));
            let path = format!("{volume}/file");
            rig.runtime.block_on(async {
                files.mkdir(volume).await?;
                files.create(&path, 0).await
            })?;
            for kind in [Kind::Write, Kind::Read] {
                let stopping = probes.stopping.clone();
                probes.tasks.spawn(repeat(kind, files.clone(), path.clone(), stopping));
            }
        }
        Ok(probes)
    }

    pub fn stop(self, rig: &Rig) -> Timings {
        self.stopping.store(true, Relaxed);
        Timings(rig.runtime.block_on(self.tasks.join_all()))
    }
}

async fn repeat(kind: Kind, files: Namespace, path: String, stopping: Arc<AtomicBool>) -> Series {
    let (path, mut samples) = (path.as_str(), Vec::new());
    while !stopping.load(Relaxed) {
        let size = Some(samples.len() as u64);
        let op = match kind {
            Kind::Read => Op::Stat { path },
            Kind::Write => {
                Op::SetAttr { path, size, mode: None, owner: None, if_version: None, token: None }
            }
        };
        let asked = Instant::now();
        let error = files.execute(op).await.err();
        samples.push(Sample { asked, ended: Instant::now(), error });
        tokio::time::sleep(PAUSE).await;
    }
    Series { kind, samples }
}

impl Timings {
    /// The longest that any client went without an answer, of the waits that overlap `span`.
    pub fn longest_gap(&self, kind: Kind, span: &Range<Instant>) -> Duration {
        let overlapping =
            self.gaps(kind).filter(|gap| gap.start < span.end && gap.end > span.start);
        overlapping.map(|gap| gap.end - gap.start).max().unwrap_or_default()
    }

    /// The same, counting only the part of each wait that is in `span`.
    pub fn longest_gap_within(&self, kind: Kind, span: &Range<Instant>) -> Duration {
        let within = |gap: Range<Instant>| gap.end.min(span.end) - gap.start.max(span.start);
        self.gaps(kind).map(within).max().unwrap_or_default()
    }

    fn gaps(&self, kind: Kind) -> impl Iterator<Item = Range<Instant>> {
        self.of(kind).flat_map(|samples| {
            let mut waiting_since = None;
            samples.iter().map(move |sample| {
                let since = waiting_since.take().unwrap_or(sample.asked);
                waiting_since = sample.error.map(|_| since);
                since..sample.ended
            })
        })
    }

    /// This quantile of the latency of the answers that came in `span`, for the client whose is
    /// highest. One that had none waited throughout.
    pub fn worst_latency(&self, kind: Kind, quantile: f64, span: &Range<Instant>) -> Duration {
        let of_client = |samples: &[Sample]| {
            let answered =
                samples.iter().filter(|it| it.error.is_none() && span.contains(&it.ended));
            latency_quantile(answered, quantile).unwrap_or(span.end - span.start)
        };
        self.of(kind).map(of_client).max().unwrap_or_default()
    }

    /// This quantile of the latency of all clients' requests that were in flight during `span`.
    /// A request that failed counts with the time that it took to fail.
    pub fn latency(&self, kind: Kind, quantile: f64, span: &Range<Instant>) -> Duration {
        let samples = self.of(kind).flatten();
        let during = samples.filter(|it| it.asked < span.end && it.ended > span.start);
        latency_quantile(during, quantile).unwrap_or_default()
    }

    /// How many requests ended in `span` with each error, or with none.
    pub fn outcomes(&self, kind: Kind, span: &Range<Instant>) -> BTreeMap<Option<String>, usize> {
        let mut counts = BTreeMap::new();
        for sample in self.of(kind).flatten().filter(|sample| span.contains(&sample.ended)) {
            *counts.entry(sample.error.map(|error| error.to_string())).or_default() += 1;
        }
        counts
    }

    fn of(&self, kind: Kind) -> impl Iterator<Item = &[Sample]> {
        self.0.iter().filter(move |series| series.kind == kind).map(|series| &series.samples[..])
    }
}

fn latency_quantile<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    quantile: f64,
) -> Option<Duration> {
    let mut latencies: Vec<_> = samples.map(|it| it.ended - it.asked).collect();
    latencies.sort_unstable();
    latencies.get((latencies.len() as f64 * quantile) as usize).copied()
}
