use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::routing::RouteCache;
use gridlog_client::{Client, Namespace};
use gridlog_cluster::{balance, stock};
use gridlog_metadata::api::{Entry, partition_of};
use gridlog_protocol::wire::status::Weight;
use gridlog_protocol::{PartitionId, ShardId, ShardMap};
use indicatif::HumanBytes;

use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::mover::{self, STEP_BYTES, at_rest, census_of, existing, replicas};
use crate::operator::{Force, Operator, Patience};
use crate::{escape, table};

const READS_AT_ONCE: usize = 64;
/// How often a move goes after parts of the volume that have left meanwhile, counting the first time.
const MOVE_PASSES: usize = 3;

/// Show which shards hold each volume, or move one while it serves
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    force: Force,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Show every volume's shards, and the size and load of the heavier ones
    ///
    /// A volume that is spread shows its home partition, and how many more it has, as in 4021+15.
    List,
    /// Move all of a volume to a shard. Any volume that shares a partition with it goes too
    ///
    /// The cluster may spread a large or busy volume again, unless `gridlog split --pause` stops it.
    Move {
        /// With or without its leading slash
        name: String,
        shard: u16,
    },
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    config.cluster_of::<()>(stock::METADATA)?;
    let operator = Operator::new(config, args.patience)?.with_force(args.force);
    block_on(async {
        let client = operator.cluster.clone().with_routes(RouteCache::default()).client();
        let volumes = volumes(&client.clone().into()).await?;
        match args.order {
            Order::List => list(&operator, &client, volumes).await,
            Order::Move { name, shard } => {
                relocate(&operator, &client, volumes, name.trim_start_matches('/'), shard).await
            }
        }
    })
}

/// A volume, and the partitions that hold it.
struct Volume {
    name: String,
    home: PartitionId,
    /// With the home partition.
    holders: BTreeSet<PartitionId>,
}

/// Every volume, as if none were spread.
async fn volumes(files: &Namespace) -> anyhow::Result<Vec<Volume>> {
    let mut volumes: Vec<Volume> = Vec::new();
    loop {
        let after = volumes.last().map(|volume| volume.name.as_str());
        let (entries, more) = files.list("/", after).await.context("cannot list the volumes")?;
        volumes.extend(entries.into_iter().map(|Entry { name, .. }| {
            let home = partition_of(&format!("/{name}"));
            Volume { name, home, holders: [home].into() }
        }));
        if !more {
            return Ok(volumes);
        }
    }
}

impl Volume {
    async fn find_holders(&mut self, client: &Client) -> anyhow::Result<()> {
        let holders = gridlog_planner::holders(client, &format!("/{}", self.name)).await;
        self.holders =
            holders.with_context(|| format!("cannot locate {}", escape::word(&self.name)))?;
        Ok(())
    }

    fn shards(&self, map: &ShardMap) -> String {
        let shards: BTreeSet<_> = self.holders.iter().map(|&it| map.shard_of(it)).collect();
        shards.iter().map(ShardId::to_string).collect::<Vec<_>>().join(",")
    }
}

async fn list(
    operator: &Operator,
    client: &Client,
    mut volumes: Vec<Volume>,
) -> anyhow::Result<()> {
    let survey = operator.survey().await?.0;
    let (placement, census) = (&survey.membership.placement, census_of(&survey));
    // A volume whose home is down is shown by that alone.
    let is_up = |home| replicas(&survey, placement.shard_of(home)).any(|replica| replica.serving);
    let asked = stream::iter(volumes.iter_mut().filter(|volume| is_up(volume.home))).map(Ok);
    asked.try_for_each_concurrent(READS_AT_ONCE, |volume| volume.find_holders(client)).await?;

    let bound_for = placement.finished();
    let rows = volumes.iter().map(|volume| {
        let shards = match (volume.shards(&placement.map), volume.shards(&bound_for.map)) {
            (from, to) if from == to => from,
            (from, to) => format!("{from} -> {to}"),
        };
        let partitions = match volume.holders.len() - 1 {
            0 => volume.home.to_string(),
            others => format!("{}+{others}", volume.home),
        };
        let weights: Vec<_> = volume.holders.iter().filter_map(|it| census.heavy.get(it)).collect();
        let [size, ops] = match weights.iter().map(|&&weight| weight).sum() {
            _ if weights.is_empty() => ["-", "-"].map(String::from),
            Weight { bytes, ops } => [HumanBytes(bytes).to_string(), ops.to_string()],
        };
        [escape::word(&volume.name), shards, partitions, size, ops]
    });
    table::print(["VOLUME", "SHARD", "PARTITION", "SIZE", "OPS/S A REPLICA"], rows)?;
    let unasked = volumes.iter().filter(|volume| !is_up(volume.home));
    let unasked: Vec<_> = unasked.map(|volume| escape::word(&volume.name)).collect();
    ensure!(
        unasked.is_empty(),
        "these may be on more shards than are shown, since their home shard is not serving: {}",
        table::some_of(&unasked)
    );
    Ok(())
}

async fn relocate(
    operator: &Operator,
    client: &Client,
    mut volumes: Vec<Volume>,
    name: &str,
    shard: u16,
) -> anyhow::Result<()> {
    let index = volumes.iter().position(|volume| volume.name == name);
    let missing = || format!("no volume is named {name:?}; `gridlog volume list` shows them");
    let mut volume = volumes.remove(index.with_context(missing)?);
    volume.find_holders(client).await?;
    for _ in 0..MOVE_PASSES {
        gather(operator, &volume, &volumes, shard).await?;
        // A range may have been transferred to a partition on another shard meanwhile.
        volume.find_holders(client).await?;
        let placement = &operator.survey().await?.0.membership.placement;
        if volume.holders.iter().all(|&it| placement.shard_of(it) == ShardId(shard)) {
            return Ok(say!("{} is on shard {shard}", escape::word(name))?);
        }
    }
    bail!(
        "part of {} is not on shard {shard}, since it is being spread as fast as it is moved; run \
         `gridlog split --pause`, and move it again",
        escape::word(name)
    )
}

/// Moves the known holders of `volume` to `shard`.
async fn gather(
    operator: &Operator,
    volume: &Volume,
    others: &[Volume],
    shard: u16,
) -> anyhow::Result<()> {
    let survey = match volume.holders.len() {
        1 => operator.survey_for_move(volume.home, ShardId(shard)).await?,
        _ => operator.census().await?.0,
    };
    let (shard, now) = (existing(&survey.membership, shard)?, at_rest(&survey.membership)?);
    let mut elsewhere = volume.holders.clone();
    elsewhere.retain(|&partition| now.shard_of(partition) != shard);
    let sharers = others.iter().filter(|other| elsewhere.contains(&other.home));
    let sharers: Vec<_> = sharers.map(|other| escape::word(&other.name)).collect();
    if !sharers.is_empty() {
        eprintln!("moving with it, in the same partition: {}", table::some_of(&sharers));
    }
    let census = operator.census_for_plan(&survey);
    let steps = balance::gather(now, &census, &elsewhere, shard, STEP_BYTES);
    mover::check(&survey, &census, &steps)?;
    for (from, to) in std::iter::once(now).chain(&steps).zip(&steps) {
        operator.shift(from, to).await?;
    }
    Ok(())
}
