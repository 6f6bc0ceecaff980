//! The status for people: a line for each node, or for each role when the nodes are many.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use gridlog_cluster::Config;
use gridlog_log_client::admin::health::Health;
use gridlog_log_client::admin::{NodeReport, SlowHost, Survey};
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{NodeId, Role};
use indicatif::HumanBytes;

use super::{busiest, planner, roles_of};
use crate::commands::{healing, health, settings};
use crate::common::say;
use crate::table;

const MAX_NODES_LISTED: usize = 40;
const MAX_SLOW_HOSTS_LISTED: usize = 5;
const MAX_TROUBLES_LISTED: usize = 20;

pub fn print(survey: &Survey, health: &Health, config: &Config, all: bool) -> io::Result<()> {
    headline(survey, config)?;
    say!()?;
    if all || survey.nodes.len() <= MAX_NODES_LISTED { by_node(survey) } else { by_role(survey) }?;
    survey.planner().into_iter().try_for_each(planner::print)?;
    say!("\n{}", health::describe(health, if all { usize::MAX } else { MAX_TROUBLES_LISTED }))
}

fn headline(survey: &Survey, config: &Config) -> io::Result<()> {
    let (membership, grid) = (&survey.membership, &survey.membership.grid);
    say!(
        "{} cluster {:016x}, epoch {}: {} of {} nodes up",
        config.machine.name(),
        config.cluster.0,
        membership.epoch,
        survey.up().count(),
        survey.nodes.len()
    )?;
    let (rows, columns, shards) = (grid.rows(), grid.columns.len(), membership.shards().len());
    say!("grid {rows}x{columns}, write quorum {}, shards {shards}", grid.write_quorum)?;
    say!("{}", gridlog_cluster::bad_disks(membership))?;
    say!("settings: {}", settings::summary(&membership.settings))?;
    say!("log format {}, {}", membership.format, versions(survey))?;
    let backup = super::last_backup_s(survey).map(|it| crate::commands::audit::time(it * 1000));
    say!("last backup: {}", backup.as_deref().unwrap_or("none known"))?;
    say!("leader: {}", survey.leader_name().unwrap_or("none"))?;
    if membership.healing.delays.is_some() {
        say!("{}", healing::summary(membership))?;
    }
    slow_hosts(survey)?;
    let Some((member, status)) = busiest(survey) else { return Ok(()) };
    say!(
        "busiest role: {} ({} is {} busy)",
        roles_of(member),
        member.name,
        percent(status.process.busy)
    )
}

/// Such as `version 0.2.0`, or `versions 0.2.0 on 9 nodes, 0.3.0 on 5 nodes`.
fn versions(survey: &Survey) -> String {
    let mut counts = BTreeMap::<&str, usize>::new();
    survey.up().for_each(|(_, _, it)| *counts.entry(&it.process.version).or_default() += 1);
    match Vec::from_iter(counts).as_slice() {
        [] => "version unknown".into(),
        [(only, _)] => format!("version {only}"),
        many => {
            let each = many.iter().map(|(version, nodes)| format!("{version} on {nodes} nodes"));
            format!("versions {}", each.collect::<Vec<_>>().join(", "))
        }
    }
}

fn slow_hosts(survey: &Survey) -> io::Result<()> {
    let hosts = survey.slow_hosts();
    for SlowHost { host, node, lateness_ms } in hosts.iter().take(MAX_SLOW_HOSTS_LISTED) {
        say!("slow machine: {host} ({node} runs {lateness_ms:.1} ms late on average)")?;
    }
    match hosts.len().saturating_sub(MAX_SLOW_HOSTS_LISTED) {
        0 => Ok(()),
        more => say!("and {more} more slow machines; see them with --json"),
    }
}

fn by_node(survey: &Survey) -> io::Result<()> {
    let row = |(&id, NodeReport { member, status }): (&NodeId, &NodeReport)| {
        let up = |show: &dyn Fn(&Status) -> String| status.as_ref().map_or("-".into(), show);
        [
            member.name.clone(),
            member.address.clone(),
            up(&|status| status.process.pid.to_string()),
            up(&|status| percent(status.process.busy)),
            up(&|status| HumanBytes(status.process.resident_bytes).to_string()),
            status.as_ref().map_or("DOWN".into(), |status| doing(survey, id, status)),
        ]
    };
    table::print(
        ["NODE", "ADDRESS", "PID", "BUSY", "MEMORY", "STATE"],
        survey.nodes.iter().map(row),
    )
}

fn doing(survey: &Survey, id: NodeId, status: &Status) -> String {
    if survey.membership.nodes[&id].is_blank() {
        return "spare".into();
    }
    let has = |role| survey.membership.has_role(id, role);
    let clients = (has(Role::Batcher) || has(Role::Unbatcher))
        .then(|| format!("connections: {}", status.process.clients));
    let leader = status.leader.as_ref().map(|leader| match survey.leader() == Some(id) {
        true => {
            format!("leading in ballot {}, committed {}", leader.ballot, leader.progress.committed)
        }
        false => "standing by".into(),
    });
    let acceptor =
        status.acceptor.as_ref().map(|acceptor| match survey.membership.grid.column_of(id) {
            Some(_) => format!("{}, {} votes", acceptor.standing, acceptor.votes),
            None => "spare".into(),
        });
    let replica = status.replica.as_ref().map(|replica| {
        let state = match (replica.diverged, replica.serving) {
            _ if replica.of_another_log => "OF ANOTHER LOG",
            (true, _) => "DIVERGED",
            (false, true) => "serving",
            (false, false) => "not serving",
        };
        format!("{state}, applied {}, {}", replica.applied, HumanBytes(replica.state_bytes))
    });
    let parts: Vec<_> = [leader, acceptor, replica, clients].into_iter().flatten().collect();
    if parts.is_empty() { "up".into() } else { parts.join("; ") }
}

fn by_role(survey: &Survey) -> io::Result<()> {
    let mut groups: BTreeMap<&BTreeSet<Role>, Vec<&NodeReport>> = BTreeMap::new();
    survey.nodes.values().for_each(|node| groups.entry(&node.member.roles).or_default().push(node));
    let row = |nodes: &Vec<&NodeReport>| {
        let up: Vec<_> =
            nodes.iter().filter_map(|node| Some(&node.status.as_ref().ok()?.process)).collect();
        let busy = || up.iter().map(|process| process.busy);
        [
            roles_of(&nodes[0].member),
            format!("{} of {}", up.len(), nodes.len()),
            percent(busy().sum::<f32>() / up.len().max(1) as f32),
            percent(busy().fold(0.0, f32::max)),
            HumanBytes(up.iter().map(|process| process.resident_bytes).max().unwrap_or(0))
                .to_string(),
            up.iter().map(|process| u64::from(process.clients)).sum::<u64>().to_string(),
        ]
    };
    table::print(
        ["ROLE", "UP", "MEAN BUSY", "MOST BUSY", "MOST MEMORY", "CONNECTIONS"],
        groups.values().map(row),
    )
}

fn percent(share: f32) -> String {
    format!("{:.0}%", 100.0 * share.abs())
}
