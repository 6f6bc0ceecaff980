//! Measures the rate of calls from many tasks. `scripts/interfaces.py` runs it.
//!
//! ```text
//! rate CLUSTER_TOML stat|list|create VOLUME TASKS SECONDS
//! rate CLUSTER_TOML touch VOLUME WRITES_A_SECOND SECONDS
//! ```

use std::time::{Duration, Instant, SystemTime};

use gridlog_client::api::{Fields, Guard, Op, decode_outcome};
use gridlog_client::{Client, Cluster, Error, Namespace, NamespacePipeline, Options};
use tokio::task::JoinSet;

/// The volume has this many directories, each with a file `f` whose size is the directory's number.
const DIRECTORIES: u64 = 1000;
const THREADS: u64 = 4;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, config, op, volume, count, seconds] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: rate CLUSTER_TOML stat|list|create|touch VOLUME COUNT SECONDS".into());
    };
    let options = Options { window: 8192, ..Options::default() };
    let (cluster, count) = (Cluster::load(config)?, count.parse()?);
    let files = Namespace::from(Client::new(&cluster, options.clone()));
    let began = Instant::now();
    let end = began + Duration::from_secs_f64(seconds.parse()?);
    let work = |task| call_until(end, files.clone(), op.clone(), volume.clone(), task);
    let touch = |task| {
        let pipeline = NamespacePipeline::new(&cluster, options.clone());
        touch_until(end, pipeline, count as f64 / THREADS as f64, volume.clone(), task)
    };
    let tasks: JoinSet<_> = match op.as_str() {
        "touch" => (0..THREADS).map(touch).collect(),
        _ => (0..count).map(work).collect(),
    };
    let calls = tasks.join_all().await.into_iter().sum::<Result<u64, _>>()?;
    println!(r#"{{"calls": {calls}, "seconds": {}}}"#, began.elapsed().as_secs_f64());
    files.client().close().await;
    Ok(())
}

async fn call_until(
    end: Instant,
    files: Namespace,
    op: String,
    volume: String,
    task: u64,
) -> Result<u64, Error> {
    let (mut calls, process) = (0, std::process::id());
    while Instant::now() < end {
        let number = (task + calls * 7) % DIRECTORIES;
        if op == "create" {
            files.create(&format!("{volume}/{number:03}/{process}-{task}-{calls}"), 0).await?;
        } else if op == "list" {
            assert_eq!(files.list(&volume, None).await?.0.len() as u64, DIRECTORIES);
        } else {
            assert_eq!(files.stat(&format!("{volume}/{number:03}/f")).await?.size, number);
        }
        calls += 1;
    }
    Ok(calls)
}

/// Sets the times of the files in turn, each to when its write began, in microseconds since 1970.
async fn touch_until(
    end: Instant,
    mut pipeline: NamespacePipeline,
    rate: f64,
    volume: String,
    task: u64,
) -> Result<u64, Error> {
    let (began, mut calls) = (Instant::now(), 0);
    let paths = Vec::from_iter((0..DIRECTORIES).map(|number| format!("{volume}/{number:03}/f")));
    while Instant::now() < end || pipeline.in_flight() > 0 {
        let now = Instant::now();
        let due = if now < end { ((now - began).as_secs_f64() * rate) as u64 } else { 0 };
        let mtime_ms = SystemTime::UNIX_EPOCH.elapsed().ok().map(|it| it.as_micros() as u64);
        while calls < due && pipeline.has_room() {
            let path = &paths[((task * DIRECTORIES / THREADS + calls * 7) % DIRECTORIES) as usize];
            let (fields, guard) = (Fields { mtime_ms, ..Fields::default() }, Guard::default());
            pipeline.submit(Op::Update { path, fields, guard }, calls).expect("it has room");
            calls += 1;
        }
        let answers = pipeline.drive(|_, result| {
            let outcome = result.map(decode_outcome);
            assert!(matches!(outcome, Ok(Ok(Ok(_)))), "{outcome:?}");
        });
        _ = tokio::time::timeout(Duration::from_millis(1), answers).await;
    }
    Ok(calls)
}
