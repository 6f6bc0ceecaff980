//! `gridlog stream bench`

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clap::value_parser;
use gridlog_bench::streams::{Load, Report};
use serde_json::json;

use super::Service;
use crate::common::{say, seconds};

/// Measure appends with a follower on each stream, and check every record
///
/// Each follower must see every writer's records once, in order, unaltered, and at the positions that
/// the writer was given. A record's latency runs from when it was due. The streams are new, have names
/// that begin `bench/`, and are emptied afterwards.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=256))]
    streams: u32,
    /// Writers on each stream. Each has one batch in flight
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u32).range(1..=256))]
    writers: u32,
    #[arg(long, value_name = "BYTES", default_value_t = 64, value_parser = record_bytes())]
    record_bytes: u32,
    /// Records a second in all, of which the Nth stream gets a share of 1/N [default: as many as possible]
    #[arg(long, value_name = "RECORDS", value_parser = value_parser!(u64).range(1..))]
    rate: Option<u64>,
    #[arg(long, value_name = "S", default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// What each stream keeps. The run fails if a follower falls further behind
    #[arg(long, value_name = "BYTES", default_value_t = 128 << 20)]
    max_bytes: u64,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

fn record_bytes() -> clap::builder::RangedI64ValueParser<u32> {
    value_parser!(u32)
        .range(Load::LEAST_RECORD_BYTES as i64..=gridlog_stream::MAX_RECORD_BYTES as i64)
}

pub fn run(args: Args, service: &Service) -> anyhow::Result<()> {
    let Args { streams, writers, record_bytes, rate, seconds: duration, max_bytes, json } = args;
    let prefix = format!("bench/{}", SystemTime::UNIX_EPOCH.elapsed()?.as_micros());
    let record_bytes = record_bytes as usize;
    let load = Arc::new(Load { prefix, streams, writers, record_bytes, rate, duration, max_bytes });
    let Report { records, elapsed, acknowledged, followed } =
        tokio::runtime::Runtime::new()?.block_on(load.run(|| service.connect()))?;
    let rate = (records as f64 / elapsed.as_secs_f64()).round();
    let [acknowledged, followed] = [acknowledged, followed]
        .map(|micros| [0.5, 0.99, 1.0].map(|it| micros.value_at_quantile(it) as f64 / 1000.0));
    if json {
        let named = |[p50, p99, max]: [f64; 3]| json!({"p50": p50, "p99": p99, "max": max});
        let report = json!({"records": records, "rate": rate,
            "acknowledged_ms": named(acknowledged), "followed_ms": named(followed)});
        return Ok(say!("{report}")?);
    }
    say!("{rate} records a second; all {records} were followed and checked")?;
    for (what, [p50, p99, max]) in [("acknowledged", acknowledged), ("followed", followed)] {
        say!("{what:<12}  p50 {p50:.1} ms  p99 {p99:.1} ms  max {max:.1} ms")?;
    }
    Ok(())
}
