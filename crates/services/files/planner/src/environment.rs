//! The seam at which a simulator takes the place of the cluster and the clock.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_client::{Failure, Reader};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::planner::PlannerStatus;
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{Membership, NodeId, PartitionId, Route, ShardId};

/// What moving entries takes: reads, writes and a clock.
pub trait Writer: Reader {
    /// Runs a command at most once.
    fn write(&self, route: Route, command: &[u8])
    -> impl Future<Output = Result<Vec<u8>, Failure>>;
}

/// What planning takes besides: an operator's view of the replicas.
pub trait Observer: Writer {
    /// `None` if the cluster cannot be reached.
    fn statistics(&self) -> impl Future<Output = Option<Statistics>>;

    /// A replica's latest samples for a partition, or none if it does not answer.
    fn samples(&self, replica: NodeId, partition: PartitionId)
    -> impl Future<Output = Vec<Sample>>;

    /// Publishes what the planner sees and has done.
    fn report(&self, status: &PlannerStatus);
}

pub struct Statistics {
    pub membership: Arc<Membership>,
    /// Those that answered.
    pub replicas: BTreeMap<NodeId, ReplicaStatus>,
}

impl Statistics {
    /// Whether a replica of `shard` has diverged, by its own word or, if it is down, by the log's.
    pub fn has_divergence(&self, shard: ShardId) -> bool {
        let says_so = |node| self.replicas.get(&node).is_some_and(|it| it.diverged);
        self.membership.has_divergence(shard) || self.membership.replicas_of(shard).any(says_so)
    }
}
