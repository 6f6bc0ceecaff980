//! What a backup does so that restores from all of a cluster's places know of each other.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::{BackupPlaces, Membership, NodeId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::records::{OTHER_STORE_TIMEOUT, Records};
use super::{REHEARSAL, UNKNOWN_PLACES};
use crate::{Error, Manifest, Place};

/// How long a backup waits for the first node to save its place.
const SAVING_TIMEOUT: Duration = Duration::from_secs(20);
const SAVING_POLL: Duration = Duration::from_millis(20);

/// Tells the acceptors and replicas of the records beside `place`. Returns the addresses that those
/// nodes have, which include that of these records only if some node has saved it.
///
/// A node saves the address before it answers with it. So of two backups that reach one node at the
/// same time, at least one learns of the other. Two that each reach a majority of the replicas
/// have such a node in common. A backup that reaches fewer also gets [`UNKNOWN_PLACES`].
pub async fn register(cluster: &Cluster, place: &Place, manifest: &Manifest) -> BTreeSet<String> {
    let (records, membership) = (Records::beside(place, manifest), manifest.membership());
    // A node whose disk is full or hangs can still say what it has.
    let ask = |node| admin::backup_places(cluster, &membership, node, None);
    let earlier = join_all(BackupPlaces::keepers(&membership).map(ask)).await;
    let mut known: BTreeSet<_> = earlier.into_iter().flatten().flatten().collect();
    let Ok(Some(address)) = records.prepare("").await.and(records.address().await) else {
        return known;
    };
    let mut deadline = Instant::now() + SAVING_TIMEOUT;
    let tell = |node| tell(cluster, &membership, node, &address);
    let mut answers: FuturesUnordered<_> = BackupPlaces::keepers(&membership).map(tell).collect();
    let mut lacking = membership.nodes.values().filter(|it| it.shard.is_some()).count() / 2 + 1;
    while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
        let Ok((places, has_shard)) = answer else { continue };
        known.extend(places.into_iter().chain([address.clone()]));
        lacking = lacking.saturating_sub(has_shard.into());
        if lacking == 0 {
            // Nodes that take much longer will hear of the place from their peers.
            deadline = deadline.min(Instant::now() + admin::PATIENCE);
        }
    }
    known.extend((lacking > 0).then(|| UNKNOWN_PLACES.into()));
    known
}

/// Returns all that `node` has saved, once that includes `address`, and whether the node has a shard's
/// data. A replica with an empty folder has forgotten the earlier places too.
async fn tell(
    cluster: &Cluster,
    membership: &Membership,
    node: NodeId,
    address: &str,
) -> Result<(BackupPlaces, bool), admin::Error> {
    let ask = async || {
        let places = admin::backup_places(cluster, membership, node, Some(address)).await?;
        let status = admin::node_status(cluster, membership, node).await?;
        Ok((places, status.replica.is_some_and(|replica| replica.log.is_some())))
    };
    loop {
        match ask().await {
            Ok((places, has_shard)) if places.covers(address) => return Ok((places, has_shard)),
            Ok(_) | Err(admin::Error::TimedOut) => sleep(SAVING_POLL).await,
            Err(error) => return Err(error),
        }
    }
}

/// Links the records beside `place` with the cluster's others. Then it notes that the backup was
/// taken there, so that restores from there may rely on the records. Without the note, they must be
/// given a generation.
pub async fn mark_as_original(place: &Place, manifest: &Manifest) -> Result<(), Error> {
    let records = Records::beside(place, manifest);
    records.begin_if_new().await?;
    let own = records.address().await?.filter(|own| manifest.places.contains(own));
    let own = own.ok_or(Error::Unregistered)?;
    let others =
        || records.inherited.iter().filter(|&other| *other != own && other != UNKNOWN_PLACES);
    for other in others() {
        records.link(other).await?;
    }
    // Without a link back, a restore from here must write its record there instead.
    if !manifest.places.contains(REHEARSAL) {
        let link_back = async |other| records.other(other).await?.link(&own).await.ok();
        join_all(others().map(|other| timeout(OTHER_STORE_TIMEOUT, link_back(other)))).await;
    }
    records.note_backup(manifest).await
}
