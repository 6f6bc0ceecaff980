use anstream::eprintln;
use anyhow::{Context, ensure};
use gridlog_client::Namespace;
use gridlog_cluster::stock;
use gridlog_metadata::api::partition_of;
use gridlog_protocol::{PartitionId, ShardId};
use indicatif::HumanBytes;

use crate::common::{ConfigPath, block_on, say};
use crate::mover::{self, at_rest, census_of, existing};
use crate::operator::{Operator, Patience};
use crate::{escape, table};

/// Show which shard holds each volume, or move one while it serves
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
    #[command(flatten)]
    patience: Patience,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Show every volume's shard, and the size and load of the heavier ones
    List,
    /// Move a volume to a shard. Any volume that shares its partition goes with it
    Move {
        /// With or without its leading slash
        name: String,
        shard: u16,
    },
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    config.cluster_of(stock::METADATA)?;
    let operator = Operator::new(config, args.patience)?;
    block_on(async {
        let volumes = volumes(&operator.cluster.client().into()).await?;
        match args.order {
            Order::List => list(&operator, &volumes).await,
            Order::Move { name, shard } => {
                relocate(&operator, &volumes, name.trim_start_matches('/'), shard).await
            }
        }
    })
}

async fn volumes(files: &Namespace) -> anyhow::Result<Vec<(String, PartitionId)>> {
    let mut volumes: Vec<(String, PartitionId)> = Vec::new();
    loop {
        let after = volumes.last().map(|(name, _)| name.as_str());
        let (entries, more) = files.list("/", after).await.context("cannot list the volumes")?;
        let locate = |name: &str| (name.to_owned(), partition_of(&format!("/{name}")));
        volumes.extend(entries.iter().map(|entry| locate(&entry.name)));
        if !more {
            return Ok(volumes);
        }
    }
}

async fn list(operator: &Operator, volumes: &[(String, PartitionId)]) -> anyhow::Result<()> {
    let survey = operator.survey().await?.0;
    let (placement, census) = (&survey.membership.placement, census_of(&survey));
    let bound_for = placement.finished();
    let rows = volumes.iter().map(|&(ref name, partition)| {
        let shard = match (placement.shard_of(partition), bound_for.shard_of(partition)) {
            (from, to) if from == to => from.to_string(),
            (from, to) => format!("{from} -> {to}"),
        };
        let [size, ops] = match census.heavy.get(&partition) {
            Some(weight) => [HumanBytes(weight.bytes).to_string(), weight.ops.to_string()],
            None => ["-", "-"].map(String::from),
        };
        [escape::word(name), shard, partition.to_string(), size, ops]
    });
    Ok(table::print(["VOLUME", "SHARD", "PARTITION", "SIZE", "OPS/S A REPLICA"], rows)?)
}

async fn relocate(
    operator: &Operator,
    volumes: &[(String, PartitionId)],
    name: &str,
    shard: u16,
) -> anyhow::Result<()> {
    let partition = partition_of(&format!("/{name}"));
    let (sharers, named): (Vec<_>, Vec<_>) = volumes
        .iter()
        .filter(|&&(_, its)| its == partition)
        .map(|(name, _)| name)
        .partition(|&other| other != name);
    ensure!(!named.is_empty(), "no volume is named {name:?}; `gridlog volume list` shows them");
    let survey = operator.survey_for_move(partition, ShardId(shard)).await?;
    let (shard, now) = (existing(&survey.membership, shard)?, at_rest(&survey.membership)?);
    if now.shard_of(partition) != shard {
        if !sharers.is_empty() {
            let sharers: Vec<_> = sharers.iter().map(escape::word).collect();
            eprintln!("moving with it, in the same partition: {}", table::some_of(&sharers));
        }
        let mut target = now.clone();
        target.put(partition, shard);
        mover::check(&survey, &census_of(&survey), std::slice::from_ref(&target))?;
        operator.shift(now, &target).await?;
    }
    Ok(say!("{} is on shard {shard}", escape::word(name))?)
}
