//! Waits for a move between shards to end, since no backup can span one.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use gridlog_log_client::Reader;
use gridlog_protocol::{Epoch, Membership, NodeId, Note};

use crate::shard::PAUSE;
use crate::{Error, Source};

/// How far a move has come at one replica of its destination.
#[derive(Clone, Copy, PartialEq)]
struct Stage {
    epoch: Epoch,
    /// Each of these only grows. Replicas of format 6 may count only the first.
    counts: [u64; 3],
    has_saved: bool,
}

/// Returns an epoch in which nothing moves. Fails once a move has made no progress for `patience`.
pub(crate) async fn wait_until_settled(
    source: &impl Source,
    patience: Duration,
) -> Result<Epoch, Error> {
    let clock = source.reader();
    let (mut stages, mut last_progress) = (BTreeMap::new(), clock.now());
    loop {
        let membership = source.membership().await?;
        if membership.placement.target.is_none() {
            return Ok(membership.epoch);
        }
        let followers = membership.placement.followers();
        let replicas = followers.iter().flat_map(|&shard| membership.replicas_of(shard));
        let answers = join_all(replicas.map(|node| stage_at(source, &membership, node))).await;
        for (node, stage) in answers.into_iter().flatten() {
            if stages.insert(node, stage) != Some(stage) {
                last_progress = clock.now();
            }
        }
        if clock.now() - last_progress > patience {
            return Err(Error::Moving);
        }
        clock.sleep(4 * PAUSE).await;
    }
}

async fn stage_at(
    source: &impl Source,
    membership: &Membership,
    node: NodeId,
) -> Option<(NodeId, Stage)> {
    let status = source.status(membership, node).await.ok()?;
    let notes =
        [Note::MigrationChunksImported, Note::MigrationBytesFetched, Note::MigrationBytesSaved];
    let counts = notes.map(|it| status.counts.get(<&str>::from(it)).copied().unwrap_or_default());
    let has_saved = status.replica?.durable >= membership.since;
    Some((node, Stage { epoch: status.epoch, counts, has_saved }))
}
