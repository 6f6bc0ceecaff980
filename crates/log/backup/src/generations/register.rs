//! What a backup does so that restores from all of a cluster's places know of each other.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::{BackupPlaces, Membership, NodeId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::REHEARSAL;
use super::records::{OTHER_STORE_TIMEOUT, Records};
use crate::{Error, Manifest, Place};

/// How long a backup waits for the first node to save its place.
const SAVING_TIMEOUT: Duration = Duration::from_secs(20);
const SAVING_POLL: Duration = Duration::from_millis(20);

/// Tells the acceptors and replicas of the records beside `place`. Returns the addresses that those
/// nodes have, which include that of these records only if some node has saved it.
///
/// A node saves the address before it answers with it. So of two backups that reach one node at the
/// same time, at least one learns of the other.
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
    while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
        let Ok(places) = answer else { continue };
        known.extend(places.into_iter().chain([address.clone()]));
        // Nodes that take much longer will hear of the place from their peers.
        deadline = deadline.min(Instant::now() + admin::PATIENCE);
    }
    known
}

/// Returns all that `node` has saved, once that includes `address`.
async fn tell(
    cluster: &Cluster,
    membership: &Membership,
    node: NodeId,
    address: &str,
) -> Result<BackupPlaces, admin::Error> {
    loop {
        match admin::backup_places(cluster, membership, node, Some(address)).await {
            Ok(places) if places.covers(address) => return Ok(places),
            Ok(_) | Err(admin::Error::TimedOut) => sleep(SAVING_POLL).await,
            Err(error) => return Err(error),
        }
    }
}

/// Links the records beside `place` with the cluster's others.
pub async fn link_records(place: &Place, manifest: &Manifest) -> Result<(), Error> {
    let records = Records::beside(place, manifest);
    records.prepare("").await?;
    let own = records.address().await?.filter(|own| manifest.places.contains(own));
    let own = own.ok_or(Error::Unregistered)?;
    let others = || records.inherited.iter().filter(|&other| *other != own);
    for other in others() {
        records.link(other).await?;
    }
    // Without a link back, a restore from here must write its record there instead.
    if !manifest.places.contains(REHEARSAL) {
        let link_back = async |other| records.other(other).await?.link(&own).await.ok();
        join_all(others().map(|other| timeout(OTHER_STORE_TIMEOUT, link_back(other)))).await;
    }
    Ok(())
}
