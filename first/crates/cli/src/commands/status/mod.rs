mod json;
mod text;

use gridlog_client::admin::{self, Survey};
use gridlog_protocol::Member;
use gridlog_protocol::status::Status;

pub use self::text::problems;
use crate::common::{ConfigPath, block_on, say};

/// Show which nodes are up, who leads, who is busiest, and what anyone is waiting for
///
/// Asks every node at once, and answers within a second or two even when some are down.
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
    match args.json {
        true => say!("{}", json::of(&survey, &config))?,
        false => text::print(&survey, &config, args.all)?,
    }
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
    nodes.max_by(|(_, one), (_, other)| one.process.busy.total_cmp(&other.process.busy))
}
