//! Many tasks that share one `Namespace`, which is the ordinary way to use the library.
//!
//! ```text
//! cargo run --release -p gridlog-client --example concurrent -- gridlog-data/cluster.toml
//! ```

use std::time::Instant;

use gridlog_client::{Client, Cluster, Error, Namespace, Options, api};
use tokio::task::JoinSet;

const TASKS: u64 = 4000;
/// A round is two writes and seven reads, which is about the usual mix.
const ROUNDS: u64 = 100;
const READS_PER_ROUND: u64 = 7;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let config = std::env::args().nth(1).ok_or("name a cluster.toml")?;
    let options = Options { window: TASKS as usize, ..Options::default() };
    let files = Namespace::from(Client::new(&Cluster::load(config)?, options));

    let began = Instant::now();
    let tasks: JoinSet<_> = (0..TASKS).map(|task| work(files.clone(), task)).collect();
    tasks.join_all().await.into_iter().collect::<Result<(), _>>()?;
    println!("{} operations in {:.2?}", TASKS * ROUNDS * (2 + READS_PER_ROUND), began.elapsed());
    files.client().close().await;
    Ok(())
}

async fn work(files: Namespace, task: u64) -> Result<(), Error> {
    let volume = format!("/example-{}", task % 16);
    match files.mkdir(&volume).await {
        Ok(_) | Err(Error::Rejected(api::Error::Exists)) => {}
        Err(error) => return Err(error),
    }
    let path = format!("{volume}/a-file-of-task-{task}-of-process-{}", std::process::id());
    for round in 0..ROUNDS {
        files.create(&path, round).await?;
        for _ in 0..READS_PER_ROUND {
            assert_eq!(files.stat(&path).await?.size, round);
        }
        files.delete(&path).await?;
    }
    Ok(())
}
