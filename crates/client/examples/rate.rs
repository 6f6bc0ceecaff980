//! Measures the rate of calls from many tasks. `scripts/interfaces.py` runs it.
//!
//! ```text
//! rate CLUSTER_TOML stat|create VOLUME TASKS SECONDS
//! ```

use std::time::{Duration, Instant};

use gridlog_client::{Client, Cluster, Error, Namespace, Options};
use tokio::task::JoinSet;

/// The volume has this many directories, each with a file `f` whose size is the directory's number.
const DIRECTORIES: u64 = 1000;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, config, op, volume, tasks, seconds] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: rate CLUSTER_TOML stat|create VOLUME TASKS SECONDS".into());
    };
    let options = Options { window: 8192, ..Options::default() };
    let files = Namespace::from(Client::new(&Cluster::load(config)?, options));
    let began = Instant::now();
    let end = began + Duration::from_secs_f64(seconds.parse()?);
    let work = |task| call_until(end, files.clone(), op == "create", volume.clone(), task);
    let tasks: JoinSet<_> = (0..tasks.parse()?).map(work).collect();
    let calls = tasks.join_all().await.into_iter().sum::<Result<u64, _>>()?;
    println!(r#"{{"calls": {calls}, "seconds": {}}}"#, began.elapsed().as_secs_f64());
    files.client().close().await;
    Ok(())
}

async fn call_until(
    end: Instant,
    files: Namespace,
    creates: bool,
    volume: String,
    task: u64,
) -> Result<u64, Error> {
    let (mut calls, process) = (0, std::process::id());
    while Instant::now() < end {
        let number = (task + calls * 7) % DIRECTORIES;
        if creates {
            files.create(&format!("{volume}/{number:03}/{process}-{task}-{calls}"), 0).await?;
        } else {
            assert_eq!(files.stat(&format!("{volume}/{number:03}/f")).await?.size, number);
        }
        calls += 1;
    }
    Ok(calls)
}
