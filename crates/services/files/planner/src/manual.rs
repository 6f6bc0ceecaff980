//! What operators' commands ask for.

use std::collections::BTreeSet;

use gridlog_client::Reader;
use gridlog_metadata::Path;
use gridlog_metadata::api::{self, Answer, Kind, Op};
use gridlog_protocol::PartitionId;

use crate::decide::Shards;
use crate::interval::{Interval, join, volume_path};
use crate::moves::{Move, Mover, Shared, unused_partitions};
use crate::requests::{self, Error};
use crate::table::Scope;
use crate::view::View;
use crate::{Limits, Observer};

/// Gives the names of `directory` from `name` up to its next boundary to an unused partition, on
/// another shard if there is one. Returns the owner of those names. If a range starts at `name`
/// already, nothing moves.
pub async fn split_at(
    env: &impl Observer,
    directory: &str,
    name: &str,
) -> Result<PartitionId, Error> {
    let (start, volume) = (join(directory, name), volume_path(directory));
    if Path::parse(directory)?.is_root() || name.contains('/') {
        return Err(api::Error::Invalid.into());
    }
    Path::parse(&start)?;
    let table = requests::table(env, volume, Scope::WHOLE).await?;
    let op = Op::Stat { path: directory };
    match requests::read(env, table.owner_of(directory), op).await? {
        Answer::Stat(attributes) if attributes.kind == Kind::Directory => {}
        _ => return Err(api::Error::NotADirectory.into()),
    }
    let ranges = table.directories.get(directory).map_or(&[][..], |ranges| ranges);
    let next = ranges.iter().find(|range| *range.start >= *name);
    if let Some(range) = next.filter(|range| range.start == name) {
        return Ok(range.owner);
    }

    let statistics = env.statistics().await.ok_or(Error::NoDestination)?;
    // The names may have parts on any shard, and an outvoted replica would drop its copy of them.
    if statistics.membership.shards().into_iter().any(|it| statistics.has_divergence(it)) {
        return Err(Error::Diverged);
    }
    let view = View::of(&statistics);
    let source = view.placement.shard_of(table.owner_of(&start));
    let shard = Shards::of(&view).beside(source).ok_or(Error::NoDestination)?;
    let to = unused_partitions(env, &view.placement, &table, &[shard]).await[0]?;
    let end = next.map(|range| join(directory, &range.start));
    let interval = Interval { directory: directory.into(), start, end };
    Mover::new(env, Limits::USUAL, volume, &Shared::default())
        .make(&[Move { interval, from: None, to }])
        .await?;
    Ok(to)
}

/// The partitions that hold part of a volume, with its home partition.
pub async fn holders(env: &impl Reader, volume: &str) -> Result<BTreeSet<PartitionId>, Error> {
    let (op, home) = (Op::Holders { path: volume }, api::partition_of(volume));
    match requests::read(env, home, op).await? {
        Answer::Holders(holders) => Ok(holders.into_iter().chain([home]).collect()),
        _ => Err(Error::Unreadable),
    }
}
