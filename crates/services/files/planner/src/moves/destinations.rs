//! Finds unused partitions on given shards.

use std::collections::BTreeSet;

use gridlog_client::Reader;
use gridlog_metadata::api::ROOT_PARTITION;
use gridlog_protocol::{PartitionId, Placement, ShardId};

use crate::requests::{self, Error};
use crate::table::Table;

/// If this many of a shard's partitions are all in use, the last is shared with what it holds.
const MAX_PROBES: usize = 16;

/// For each of `shards`, a partition there that the volume does not use yet. The search starts from
/// its home partition, so that two volumes seldom pick the same ones.
pub async fn unused_partitions(
    env: &impl Reader,
    placement: &Placement,
    table: &Table,
    shards: &[ShardId],
) -> Vec<Result<PartitionId, Error>> {
    let (mut passed, mut found): (BTreeSet<_>, Vec<Result<_, _>>) = (table.holders(), Vec::new());
    passed.insert(ROOT_PARTITION);
    for &shard in shards {
        let all = (0..=u16::MAX).map(|step| PartitionId(table.home.0.wrapping_add(step)));
        let is_candidate = |id: &PartitionId| {
            placement.shard_of(*id) == shard && !placement.is_moving(*id) && !passed.contains(id)
        };
        // A shard that does not answer is waited for only once.
        let failed = shards.iter().zip(&found).find(|(it, found)| **it == shard && found.is_err());
        let chosen = match failed {
            Some((_, &failure)) => failure,
            None => first_unused(env, all.filter(is_candidate)).await,
        };
        passed.extend(chosen);
        found.push(chosen);
    }
    found
}

async fn first_unused(
    env: &impl Reader,
    candidates: impl Iterator<Item = PartitionId>,
) -> Result<PartitionId, Error> {
    let mut last = Err(Error::NoDestination);
    for candidate in candidates.take(MAX_PROBES) {
        last = Ok(candidate);
        if requests::volumes_in(env, candidate).await?.0.is_empty() {
            break;
        }
    }
    last
}
