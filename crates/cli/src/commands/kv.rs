use std::io::{self, Write};

use gridlog_cluster::stock;
use gridlog_kv::{Answer, MAX_ENTRY_BYTES, Op, partition_of};

use crate::common::{ConfigPath, Timeout};
use crate::errors::{explain_failure, named};
use crate::session::with_client;

/// Use a key-value cluster, as made by `gridlog up --machine kv`
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
    #[command(flatten)]
    timeout: Timeout,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Print a key's value. Fails if it has none
    Get { key: String },
    /// Set a key's value
    Put { key: String, value: String },
    /// Remove a key
    Delete { key: String },
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster: gridlog_client::Cluster = config.cluster_of(stock::KV)?;
    let op = match &args.order {
        Order::Get { key } => Op::Get { key: key.as_bytes() },
        Order::Put { key, value } => Op::Put { key: key.as_bytes(), value: value.as_bytes() },
        Order::Delete { key } => Op::Delete { key: key.as_bytes() },
    };
    let result = with_client(&args.timeout, &cluster, async |client| {
        let outcome = match op {
            Op::Get { key } => client.read(partition_of(key), &op.encode()).await,
            _ => client.write(op.route(), &op.encode()).await,
        };
        outcome.map_err(|failure| named(failure.into(), explain_failure(failure, &cluster)))
    })?;
    match Answer::decode(&result)? {
        Answer::Done => Ok(()),
        Answer::Value(Some(value)) => Ok(io::stdout().write_all(&[value, b"\n"].concat())?),
        Answer::Value(None) => Err(named("not_found", "there is no such key".into())),
        Answer::NoRoom => {
            Err(named("no_space", "the shard is short of memory; delete something first".into()))
        }
        _ => Err(named(
            "invalid",
            format!("the store refused it; a key or value has at most {MAX_ENTRY_BYTES} bytes"),
        )),
    }
}
