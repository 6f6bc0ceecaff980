//! The planner's environment in a real cluster.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use gridlog_client::{Client, Cluster, Failure, Reader, admin};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::planner::PlannerStatus;
use gridlog_protocol::{NodeId, PartitionId, Route};

use crate::{Observer, Statistics, Writer};

/// These connections must fit in the file descriptors that a node reserves.
const REPLICAS_AT_ONCE: usize = 32;
/// Long enough to open a session and send a transfer twice where syncs take 2.5 s. A transfer takes three
/// trips through the log, of two syncs each, so a client's usual timeout would give every one of them up.
const WRITE_TIMEOUT: Duration = Duration::from_secs(40);

type Report = Box<dyn Fn(&PlannerStatus) + Send + Sync>;

/// It must be used inside a tokio runtime, with an operator's or a leader node's certificate.
pub struct Live {
    cluster: Cluster,
    /// Made on first use, so that a cluster with nothing to spread has no client of its own.
    client: OnceLock<Client>,
    report: Report,
}

impl Live {
    pub fn new(cluster: Cluster) -> Live {
        Live::reporting(cluster, Box::new(|_| {}))
    }

    pub fn reporting(cluster: Cluster, report: Report) -> Live {
        Live { cluster, client: OnceLock::new(), report }
    }

    /// Closes its session. A program that is about to exit should call this.
    pub async fn close(&self) {
        if let Some(client) = self.client.get() {
            client.close().await;
        }
    }

    fn client(&self) -> &Client {
        self.client.get_or_init(|| self.cluster.client())
    }
}

impl Reader for Live {
    async fn read(&self, partition: PartitionId, query: &[u8]) -> Result<Vec<u8>, Failure> {
        self.client().read(partition, query).await
    }

    fn timeout(&self) -> Duration {
        self.client().timeout()
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }

    async fn sleep_until(&self, deadline: Instant) {
        tokio::time::sleep_until(deadline.into()).await;
    }
}

impl Writer for Live {
    async fn write(&self, route: Route, command: &[u8]) -> Result<Vec<u8>, Failure> {
        self.client().with_timeout(WRITE_TIMEOUT).write(route, command).await
    }
}

impl Observer for Live {
    /// Asks only the replicas, so that it costs the leader nothing.
    async fn statistics(&self) -> Option<Statistics> {
        let known = self.cluster.directory().membership();
        let mut membership = match known {
            Some(known) => known,
            None => admin::membership(&self.cluster).await.ok()?,
        };
        let replicas = membership.nodes.iter().filter(|(_, member)| member.shard.is_some());
        let replicas: Vec<_> = replicas.map(|(&id, _)| id).collect();
        let of = &*membership;
        let ask =
            |id| async move { Some((id, admin::node_status(&self.cluster, of, id).await.ok()?)) };
        let answers: Vec<_> =
            stream::iter(replicas).map(ask).buffer_unordered(REPLICAS_AT_ONCE).collect().await;
        let latest = answers.iter().flatten().map(|(_, status)| status.epoch).max();
        if latest.is_none_or(|latest| latest > membership.epoch) {
            membership = admin::membership(&self.cluster).await.ok()?;
        }
        Some(Statistics::of(membership, answers.into_iter().flatten()))
    }

    async fn samples(&self, replica: NodeId, partition: PartitionId) -> Vec<Sample> {
        let membership = self.cluster.directory().membership();
        let Some(membership) = membership.filter(|it| it.nodes.contains_key(&replica)) else {
            return Vec::new();
        };
        admin::samples(&self.cluster, &membership, replica, partition).await.unwrap_or_default()
    }

    fn report(&self, status: &PlannerStatus) {
        (self.report)(status);
    }
}
