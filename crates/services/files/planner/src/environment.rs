//! The seam at which a simulator takes the place of the cluster and the clock.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_client::{Failure, Reader};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::planner::PlannerStatus;
use gridlog_protocol::wire::status::{ReplicaStatus, Status};
use gridlog_protocol::{Membership, NodeId, Note, PartitionId, Route, ShardId};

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
    /// Their counts of [`Note::BusiestLaneMicroseconds`]. A replica of release 0.3 has none.
    pub busiest_lanes_us: BTreeMap<NodeId, u64>,
}

impl Statistics {
    pub fn of(
        membership: Arc<Membership>,
        answers: impl IntoIterator<Item = (NodeId, Status)>,
    ) -> Statistics {
        let (mut replicas, mut busiest_lanes_us) = (BTreeMap::new(), BTreeMap::new());
        for (id, Status { replica, counts, .. }) in answers {
            let worked_us = counts.get::<str>(Note::BusiestLaneMicroseconds.into());
            busiest_lanes_us.extend(worked_us.map(|&it| (id, it)));
            replicas.extend(replica.map(|it| (id, it)));
        }
        Statistics { membership, replicas, busiest_lanes_us }
    }

    /// Whether a replica of `shard` has diverged, by its own word or, if it is down, by the log's.
    pub fn has_divergence(&self, shard: ShardId) -> bool {
        let says_so = |node| self.replicas.get(&node).is_some_and(|it| it.diverged);
        self.membership.has_divergence(shard) || self.membership.replicas_of(shard).any(says_so)
    }
}
