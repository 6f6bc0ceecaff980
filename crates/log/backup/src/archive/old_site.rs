//! Makes sure that the archived cluster has stopped, before its newest moment is restored.

use futures_util::future::{join, join_all};
use gridlog_cluster::Config;
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::{NodeId, Role, Slot};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::judge::GROWTH_WAIT;
use super::{ArchiveError, Extent, Timeline, timeline};
use crate::{Error, Manifest};

impl Timeline {
    /// Fails if an archiver still adds to this timeline, or its log still advances. A few survivors of
    /// a lost site do neither. `newest` describes the newest slot. `own` is the operator's configuration,
    /// whose certificate is shown if it is of that cluster.
    pub async fn check_ended(&self, newest: &Manifest, own: Option<Config>) -> Result<(), Error> {
        let (archived, membership) = (newest.config(), newest.membership());
        let mut config = own.filter(|it| it.cluster == archived.cluster).unwrap_or(archived);
        let acceptors = membership.with_role(Role::Acceptor);
        let acceptors = Vec::from_iter(acceptors.map(|it| membership.nodes[&it].address.clone()));
        config.extra_seeds.extend(acceptors.iter().cloned());

        let cluster = Cluster::new(&config).ok();
        let watermarks = async || match &cluster {
            Some(cluster) => self.watermarks(&config, cluster).await,
            None => Vec::new(),
        };
        let (before, ()) = join(watermarks(), sleep(GROWTH_WAIT)).await;
        let later = Timeline::read(&self.place, &self.name, Extent::Newest).await?;
        let end = |timeline: &Timeline, shard| {
            timeline.objects.segments_of(shard).map(|it| it.last).max()
        };
        if newest.shards.iter().any(|it| end(&later, it.shard) > end(self, it.shard)) {
            return Err(ArchiveError::StillGrowing(later.newest().unwrap_or(newest.slot)).into());
        }
        if !before.is_empty() {
            let after = watermarks().await;
            let mut risen = count_risen(&before, &after);
            // A lone survivor may have cast the last votes of a leader that had just lost its quorum.
            if risen == 1 {
                sleep(GROWTH_WAIT).await;
                risen = count_risen(&after, &watermarks().await);
            }
            return match risen {
                0 => Ok(()),
                _ => Err(ArchiveError::StillServing(newest.slot).into()),
            };
        }
        // With TLS, a cluster that serves tells nothing to a caller without one of its certificates.
        if config.tls.is_some() {
            let open = open_among(&acceptors).await;
            if 2 * open.len() > acceptors.len() {
                let (address, slot) = (open[0].clone(), newest.slot);
                return Err(ArchiveError::MayStillServe { address, slot }.into());
            }
        }
        Ok(())
    }

    /// The highest slot in which each acceptor of this timeline's log has voted, if it answers.
    async fn watermarks(&self, config: &Config, cluster: &Cluster) -> Vec<(NodeId, Slot)> {
        let Ok(survey) = admin::status(cluster).await else { return Vec::new() };
        let watermarks = survey.up().filter_map(|(node, _, status)| {
            let acceptor = status.acceptor.as_ref()?;
            let is_own = timeline::name_of(config.cluster, acceptor.log?) == self.name;
            is_own.then_some((node, acceptor.watermark))
        });
        watermarks.collect()
    }
}

/// How many acceptors have voted further.
fn count_risen(before: &[(NodeId, Slot)], after: &[(NodeId, Slot)]) -> usize {
    let has_risen = |&&(node, now): &&_| before.iter().any(|it| it.0 == node && it.1 < now);
    after.iter().filter(has_risen).count()
}

/// The addresses that take a connection.
async fn open_among(addresses: &[String]) -> Vec<&String> {
    let tries = addresses.iter().map(async |address| {
        let connected = timeout(admin::PATIENCE, TcpStream::connect(address)).await;
        matches!(connected, Ok(Ok(_))).then_some(address)
    });
    join_all(tries).await.into_iter().flatten().collect()
}
