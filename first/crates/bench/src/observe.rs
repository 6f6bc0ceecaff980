//! What the nodes say of themselves, around a trial.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use gridlog_client::Cluster;
use gridlog_client::admin::{self, Survey};
use gridlog_protocol::{Membership, Role};

use crate::report::{ClusterInfo, Digests, NodeUse};

const VERIFY_WITHIN: Duration = Duration::from_secs(15);
const ROUND_TRIPS: usize = 9;

/// How long a connection to a batcher takes to open, at the median.
pub async fn round_trip_ms(membership: &Membership) -> f64 {
    let batchers = membership.with_role(Role::Batcher).take(ROUND_TRIPS).collect::<Vec<_>>();
    let mut times = Vec::new();
    for batcher in batchers.iter().cycle().take(ROUND_TRIPS) {
        let began = Instant::now();
        let connecting = tokio::net::TcpStream::connect(&membership.nodes[batcher].address);
        if let Ok(Ok(_)) = tokio::time::timeout(admin::PATIENCE, connecting).await {
            times.push(began.elapsed());
        }
    }
    times.sort();
    times.get(times.len() / 2).map_or(0.0, |time| time.as_secs_f64() * 1e3)
}

pub fn cluster_info(before: &Survey, after: &Survey, round_trip_ms: f64) -> ClusterInfo {
    let nodes = after.up().filter_map(|(id, member, status)| {
        let (was, is) = (&before.nodes.get(&id)?.status.as_ref().ok()?.process, &status.process);
        let elapsed_ms = is.uptime_ms.checked_sub(was.uptime_ms).filter(|_| is.pid == was.pid)?;
        Some(NodeUse {
            name: member.name.clone(),
            role: member.roles.iter().map(Role::to_string).collect::<Vec<_>>().join("+"),
            cores: is.cpu_ms.saturating_sub(was.cpu_ms) as f64 / elapsed_ms.max(1) as f64,
            busy: is.busy,
            resident_bytes: is.resident_bytes,
            state_bytes: status.replica.as_ref().map(|replica| replica.state_bytes),
        })
    });
    let nodes: Vec<NodeUse> = nodes.collect();
    let members = after.membership.nodes.values();
    let names = members.clone().map(|member| member.name.clone());
    let unmeasured = names.filter(|name| nodes.iter().all(|node| node.name != *name)).collect();
    let hosts = members.map(|member| member.address.rsplit_once(':').map(|(host, _)| host));
    ClusterInfo {
        layout: layout(&after.membership),
        machines: hosts.collect::<BTreeSet<_>>().len(),
        round_trip_ms,
        nodes,
        unmeasured,
    }
}

fn layout(membership: &Membership) -> String {
    if membership.plain {
        return format!("plain MultiPaxos on {} nodes", membership.nodes.len());
    }
    let count = |role| membership.with_role(role).count();
    let grid = &membership.grid;
    format!(
        "batchers {}, leaders {}, proxies {}, grid {}x{} with quorum {}, shards {}, \
         replicas {} in all, unbatchers {}",
        count(Role::Batcher),
        count(Role::Leader),
        count(Role::Proxy),
        grid.rows(),
        grid.columns.len(),
        grid.write_quorum,
        membership.shards().len(),
        count(Role::Replica),
        count(Role::Unbatcher),
    )
}

pub async fn compare_digests(cluster: &Cluster) -> Digests {
    let verdict = match admin::verify(cluster, VERIFY_WITHIN).await {
        Ok(verdict) => verdict,
        Err(error) => return Digests::NotCompared(error.to_string()),
    };
    if let Some(shard) = verdict.shards.iter().find(|shard| shard.differs()) {
        return Digests::Differ(format!("in shard {}; run `gridlog verify`", shard.shard));
    }
    if !verdict.agrees() {
        return Digests::NotCompared("a shard has too few replicas up to date".into());
    }
    let replicas: usize = verdict.shards.iter().map(|shard| shard.marks.len()).sum();
    let slot = verdict.shards.iter().filter_map(|shard| shard.slot()).min().unwrap_or_default();
    Digests::Agree(format!("{replicas} replicas, at slot {slot} of {}", verdict.applied.max(slot)))
}
