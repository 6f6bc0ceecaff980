//! Hands the [`BackupPlaces`] on to acceptors and replicas that are new, or that missed a backup.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use gridlog_flow::Backoff;
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::{BackupPlaces, NodeId};
use rand::seq::IteratorRandom;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::inbox::{News, Post};

const PAUSES: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(60) };

/// Asks every other keeper until it has answered once, since this node may have been down or have
/// lost its disk. It also goes on asking one at random, since a backup may fail to reach this node.
pub async fn follow(cluster: Cluster, me: NodeId, post: Post) {
    let mut answered = BTreeSet::from([me]);
    for round in 0.. {
        let (asker, answer) = oneshot::channel();
        post.send(News::ShowMembership(asker));
        let Ok(membership) = answer.await else { return };
        let peers = || BackupPlaces::keepers(&membership).filter(|&node| node != me);
        let again = peers().choose(&mut rand::rng());
        let asked = peers().filter(|&peer| Some(peer) == again || !answered.contains(&peer));
        let ask = async |peer| {
            let places = admin::backup_places(&cluster, &membership, peer, None).await.ok()?;
            post.send(News::PlacesFound(places));
            Some(peer)
        };
        let asking: Vec<_> = asked.map(ask).collect();
        answered.extend(join_all(asking).await.into_iter().flatten());
        sleep(PAUSES.after(round)).await;
    }
}
