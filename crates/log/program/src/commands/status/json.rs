//! The status for scripts.

use gridlog_cluster::Config;
use gridlog_log_client::admin::health::Health;
use gridlog_log_client::admin::{NodeReport, Survey};
use gridlog_protocol::NodeId;
use gridlog_protocol::wire::status::Status;
use serde_json::{Value, json};

use super::{busiest, roles_of};

pub fn of(survey: &Survey, health: &Health, config: &Config) -> Value {
    let (membership, leader) = (&survey.membership, survey.leader());
    let names = |column: &Vec<NodeId>| column.iter().map(|&id| membership.name_of(id)).collect();
    let columns: Vec<Vec<_>> = membership.grid.columns.iter().map(names).collect();
    let nodes = survey.nodes.iter().map(|(&id, report)| node(id, report, leader == Some(id)));
    json!({
        "cluster": format!("{:016x}", config.cluster.0),
        "machine": config.machine.name(),
        "machine_version": config.machine.version(),
        "health": health,
        "epoch": membership.epoch,
        "format": membership.format,
        "last_backup_s": super::last_backup_s(survey),
        "plain": membership.plain,
        "settings": membership.settings,
        "copies": membership.most_copies_to_trim(),
        "healing": membership.healing.delays,
        "shards": membership.shards().len(),
        "grid": { "write_quorum": membership.grid.write_quorum, "columns": columns },
        "leader": survey.leader_name(),
        "busiest": busiest(survey).map(|(member, status)| {
            json!({ "role": roles_of(member), "node": member.name, "busy": status.process.busy })
        }),
        "slow_hosts": survey.slow_hosts(),
        "planner": survey.planner(),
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
        "version": status.process.version,
        "format": status.format,
        "formats": status.formats,
        "waiting": status.waiting,
        "process": status.process,
        "counts": status.counts,
        "stalls": status.stalls,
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
            "has_partners": acceptor.has_partners,
        })),
        "replica": status.replica.as_ref().map(|replica| json!({
            "serving": replica.serving,
            "diverged": replica.diverged,
            "of_another_log": replica.of_another_log,
            "applied": replica.applied,
            "known": replica.known,
            "seconds_left": replica.time_left.map(|left| left.as_secs_f64()),
            "durable": replica.durable,
            "state_bytes": replica.state_bytes,
            "load": replica.loads.total,
            "mark": replica.state_hashes.last().map(|state_hash| json!({
                "slot": state_hash.slot,
                "log": format!("{:016x}", state_hash.log),
                "state": format!("{:016x}", state_hash.state),
            })),
        })),
    })
}
