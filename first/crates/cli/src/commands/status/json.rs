//! The status for scripts.

use gridlog_client::admin::{NodeReport, Survey};
use gridlog_cluster::Config;
use gridlog_protocol::NodeId;
use gridlog_protocol::status::Status;
use serde_json::{Value, json};

use super::{busiest, roles_of};

pub fn of(survey: &Survey, config: &Config) -> Value {
    let (membership, leader) = (&survey.membership, survey.leader());
    let names = |column: &Vec<NodeId>| column.iter().map(|&id| membership.name_of(id)).collect();
    let columns: Vec<Vec<_>> = membership.grid.columns.iter().map(names).collect();
    let nodes = survey.nodes.iter().map(|(&id, report)| node(id, report, leader == Some(id)));
    json!({
        "cluster": format!("{:016x}", config.cluster.0),
        "machine": config.machine,
        "epoch": membership.epoch,
        "plain": membership.plain,
        "shards": membership.shards().len(),
        "grid": { "write_quorum": membership.grid.write_quorum, "columns": columns },
        "leader": survey.leader_name(),
        "busiest": busiest(survey).map(|(member, status)| {
            json!({ "role": roles_of(member), "node": member.name, "busy": status.process.busy })
        }),
        "nodes": nodes.collect::<Vec<_>>(),
    })
}

fn node(id: NodeId, NodeReport { member, status }: &NodeReport, is_leading: bool) -> Value {
    let up = status.as_ref().ok();
    let mut node = json!({
        "name": member.name,
        "id": id,
        "roles": member.roles,
        "shard": member.shard,
        "zone": member.zone,
        "address": member.address,
        "http": member.http,
        "up": up.is_some(),
        "pid": up.map(|status| status.process.pid),
        "leading": is_leading,
    });
    let more = match status {
        Ok(status) => details(status),
        Err(error) => json!({ "error": error.to_string() }),
    };
    if let (Value::Object(node), Value::Object(more)) = (&mut node, more) {
        node.extend(more.into_iter().filter(|(_, value)| !value.is_null()));
    }
    node
}

/// Ballots and digests are text, because JSON readers round large numbers.
fn details(status: &Status) -> Value {
    json!({
        "epoch": status.epoch,
        "waiting": status.waiting,
        "process": status.process,
        "counts": status.counts,
        "leader": status.leader.as_ref().map(|leader| json!({
            "ballot": leader.ballot.to_string(),
            "committed": leader.progress.committed,
            "trimmed": leader.progress.trimmed,
        })),
        "acceptor": status.acceptor.as_ref().map(|acceptor| json!({
            "standing": acceptor.standing,
            "promised": acceptor.promised.to_string(),
            "watermark": acceptor.watermark,
            "trimmed": acceptor.trimmed,
            "votes": acceptor.votes,
        })),
        "replica": status.replica.as_ref().map(|replica| json!({
            "serving": replica.serving,
            "diverged": replica.diverged,
            "applied": replica.applied,
            "durable": replica.durable,
            "state_bytes": replica.state_bytes,
            "mark": replica.marks.last().map(|mark| json!({
                "slot": mark.slot,
                "log": format!("{:016x}", mark.log),
                "state": format!("{:016x}", mark.state),
            })),
        })),
    })
}
