//! Every node's status at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::stream::{self, StreamExt};
use gridlog_protocol::status::Status;
use gridlog_protocol::{Member, Membership, NodeId};

use super::{Error, membership, membership_at, node_status};
use crate::Cluster;

/// Below the usual limit of 1,024 open files.
const NODES_AT_ONCE: usize = 512;

#[derive(Debug)]
pub struct Survey {
    /// The latest that any node knows of, or the last one known if none answers.
    pub membership: Arc<Membership>,
    pub nodes: BTreeMap<NodeId, NodeReport>,
}

#[derive(Debug)]
pub struct NodeReport {
    pub member: Member,
    pub status: Result<Status, Error>,
}

/// Fails only if no node answers and no membership was known before.
pub async fn status(cluster: &Cluster) -> Result<Survey, Error> {
    let known = match cluster.directory().membership() {
        Some(known) => known,
        None => membership(cluster).await?,
    };
    let mut survey = Survey::take(cluster, known).await;
    loop {
        // A failure here leaves the survey as the best that can be had.
        let _ = match survey.up().max_by_key(|(.., status)| status.epoch) {
            Some((.., status)) if status.epoch <= survey.membership.epoch => return Ok(survey),
            Some((_, member, _)) => membership_at(cluster, &member.address).await,
            None => membership(cluster).await.map(drop),
        };
        match cluster.directory().membership() {
            Some(later) if later.epoch > survey.membership.epoch => {
                survey = Survey::take(cluster, later).await
            }
            _ => return Ok(survey),
        }
    }
}

impl Survey {
    async fn take(cluster: &Cluster, membership: Arc<Membership>) -> Survey {
        let of = &*membership;
        let nodes = stream::iter(of.nodes.clone())
            .map(|(id, member)| async move {
                (id, NodeReport { member, status: node_status(cluster, of, id).await })
            })
            .buffer_unordered(NODES_AT_ONCE)
            .collect()
            .await;
        Survey { membership, nodes }
    }

    /// The nodes that answered.
    pub fn up(&self) -> impl Iterator<Item = (NodeId, &Member, &Status)> {
        self.nodes
            .iter()
            .filter_map(|(&id, node)| Some((id, &node.member, node.status.as_ref().ok()?)))
    }

    /// The active leader. One that has been deposed may not know yet, so the higher ballot wins.
    pub fn leader(&self) -> Option<NodeId> {
        let leaders = self.up().filter_map(|(id, _, status)| Some((id, status.leader.as_ref()?)));
        let active = leaders.filter(|(_, leader)| leader.leading);
        active.max_by_key(|(_, leader)| leader.ballot).map(|(id, _)| id)
    }

    pub fn leader_name(&self) -> Option<&str> {
        self.leader().map(|id| &*self.nodes[&id].member.name)
    }
}
