//! Finds unused partitions on given shards.

use std::collections::BTreeSet;
use std::pin::pin;

use futures_util::{Stream, StreamExt, stream};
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
    let mut held = table.holders();
    held.insert(ROOT_PARTITION);
    let mut found = vec![Err(Error::NoDestination); shards.len()];
    for &shard in BTreeSet::from_iter(shards) {
        let all = (0..=u16::MAX).map(|step| PartitionId(table.home.0.wrapping_add(step)));
        let is_candidate = |id: &PartitionId| {
            placement.shard_of(*id) == shard && !placement.is_moving(*id) && !held.contains(id)
        };
        let wanted = Vec::from_iter((0..shards.len()).filter(|&index| shards[index] == shard));
        let probe = |id| async move { Ok((id, requests::volumes_in(env, id).await?.0.is_empty())) };
        let probes = stream::iter(all.filter(is_candidate)).map(probe);
        let mut probes = pin!(probes.buffered(wanted.len().min(MAX_PROBES)));
        // A shard that does not answer is waited for only once.
        let mut failure = None;
        for index in wanted {
            found[index] = match failure {
                Some(error) => Err(error),
                None => first_unused(&mut probes).await,
            };
            failure = found[index].err();
        }
    }
    found
}

async fn first_unused(
    probes: &mut (impl Stream<Item = Result<(PartitionId, bool), Error>> + Unpin),
) -> Result<PartitionId, Error> {
    let (mut probes, mut last) = (probes.take(MAX_PROBES), Err(Error::NoDestination));
    while let Some((candidate, is_unused)) = probes.next().await.transpose()? {
        last = Ok(candidate);
        if is_unused {
            break;
        }
    }
    last
}
