//! Keeps a window of reads in flight from one task, the cheapest way to use the library.
//!
//! ```text
//! cargo run --release -p gridlog-client --example pipelined -- gridlog-data/cluster.toml
//! ```

use std::time::Instant;

use gridlog_client::{Cluster, Options};
use gridlog_metadata::api::{self, Op};
use gridlog_protocol::codec;

const READS: u64 = 2_000_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let config = std::env::args().nth(1).ok_or("name a cluster.toml")?;
    let mut pipeline =
        Cluster::load(config)?.pipeline(Options { window: 4096, ..Options::default() });
    let (partition, query) = (api::partition_of("/"), codec::encode(&Op::Stat { path: "/" }));

    let (began, mut sent, mut failed) = (Instant::now(), 0, 0);
    while sent < READS || pipeline.in_flight() > 0 {
        while sent < READS && pipeline.submit_read(partition, &query, sent).is_ok() {
            sent += 1;
        }
        pipeline.drive(|_token, outcome| failed += u64::from(outcome.is_err())).await;
    }
    println!("{READS} reads in {:.2?}, of which {failed} failed", began.elapsed());
    Ok(())
}
