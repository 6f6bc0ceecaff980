mod json;
mod planner;
mod text;

use std::time::SystemTime;

use gridlog_log_client::admin::health::Health;
use gridlog_log_client::admin::{self, Survey};
use gridlog_protocol::Member;
use gridlog_protocol::wire::status::Status;

use crate::common::{ConfigPath, block_on, say};

/// Show which nodes are up, who leads, who is busiest, and what is wrong
///
/// Asks every node at once, and answers within a second or two even when some are down. Fails only
/// if no node answers. `gridlog health` has an exit status for lesser troubles.
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object, with all that each node says
    #[arg(long)]
    json: bool,
    /// List every node, even in a large cluster
    #[arg(long, conflicts_with = "json")]
    all: bool,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let (cluster, config) = (config.cluster()?, config.load()?);
    let survey = block_on(async { Ok(admin::status(&cluster).await?) })?;
    let health = Health::of(&survey, SystemTime::now());
    match args.json {
        true => say!("{}", json::of(&survey, &health, &config))?,
        false => text::print(&survey, &health, &config, args.all)?,
    }
    anyhow::ensure!(survey.up().next().is_some(), admin::Error::Unreachable);
    Ok(())
}

/// Such as `batcher+unbatcher`.
fn roles_of(member: &Member) -> String {
    let roles: Vec<_> = member.roles.iter().map(ToString::to_string).collect();
    roles.join("+")
}

/// The node that is nearest its limit, and so names the role to add more of.
fn busiest(survey: &Survey) -> Option<(&Member, &Status)> {
    let nodes = survey.up().map(|(_, member, status)| (member, status));
    let nodes = nodes.filter(|(member, _)| !member.is_blank());
    nodes.max_by(|(_, one), (_, other)| one.process.busy.total_cmp(&other.process.busy))
}

fn last_backup_s(survey: &Survey) -> Option<u64> {
    let servers = survey.up().filter(|(_, member, _)| member.is_trusted());
    servers.filter_map(|(.., status)| status.process.last_backup_s).max()
}
