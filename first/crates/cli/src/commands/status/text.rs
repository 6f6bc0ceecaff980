//! The status for people: a line for each node, or for each role when the nodes are many.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use gridlog_client::admin::{NodeReport, Survey};
use gridlog_cluster::Config;
use gridlog_protocol::status::Status;
use gridlog_protocol::{NodeId, Role};
use indicatif::HumanBytes;

use super::{busiest, roles_of};
use crate::common::say;
use crate::table::{self, some_of};

const MAX_NODES_LISTED: usize = 40;
const MAX_PROBLEMS_LISTED: usize = 20;

pub fn print(survey: &Survey, config: &Config, all: bool) -> io::Result<()> {
    headline(survey, config)?;
    say!()?;
    if all || survey.nodes.len() <= MAX_NODES_LISTED { by_node(survey) } else { by_role(survey) }?;
    let problems = problems(survey);
    let shown = if all { problems.len() } else { problems.len().min(MAX_PROBLEMS_LISTED) };
    if shown > 0 {
        say!("\n{}", problems[..shown].join("\n"))?;
    }
    match problems.len() - shown {
        0 => Ok(()),
        more => say!("and {more} more; see them with --all"),
    }
}

fn headline(survey: &Survey, config: &Config) -> io::Result<()> {
    let (membership, grid) = (&survey.membership, &survey.membership.grid);
    say!(
        "{} cluster {:016x}, epoch {}: {} of {} nodes up",
        config.machine,
        config.cluster.0,
        membership.epoch,
        survey.up().count(),
        survey.nodes.len()
    )?;
    let (rows, columns, shards) = (grid.rows(), grid.columns.len(), membership.shards().len());
    say!("grid {rows}x{columns}, write quorum {}, shards {shards}", grid.write_quorum)?;
    say!("leader: {}", survey.leader_name().unwrap_or("none"))?;
    let Some((member, status)) = busiest(survey) else { return Ok(()) };
    say!(
        "busiest role: {} ({} is {} busy)",
        roles_of(member),
        member.name,
        percent(status.process.busy)
    )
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

/// A line for each thing that is wrong, naming the nodes that have it.
pub fn problems(survey: &Survey) -> Vec<String> {
    let mut sufferers: BTreeMap<String, Vec<&str>> = BTreeMap::new();
    for NodeReport { member, status } in survey.nodes.values() {
        let complaints = match status {
            Ok(status) => status.waiting.clone(),
            Err(error) => vec![format!("down: {error}")],
        };
        complaints.into_iter().for_each(|it| sufferers.entry(it).or_default().push(&member.name));
    }
    sufferers.iter().map(|(complaint, names)| format!("{}: {complaint}", some_of(names))).collect()
}

fn percent(share: f32) -> String {
    format!("{:.0}%", 100.0 * share.abs())
}
