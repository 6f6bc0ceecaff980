//! `gridlog split`

use anyhow::Context;
use gridlog_cluster::stock;
use gridlog_planner::Live;
use gridlog_protocol::{AutoSplit, Membership};

use crate::common::{ConfigPath, block_on, say};
use crate::escape;
use crate::operator::{Operator, Patience};

/// Split a directory while it serves, or pause and resume automatic splitting
///
/// The cluster splits and merges directories by itself, so this is seldom needed. A split gives the
/// names of a directory from NAME on, with all that is below them, to another partition, on another
/// shard if there is one. It stops at the directory's next boundary, if it has one. A repeat is
/// harmless. The cluster leaves the new boundary alone for at least an hour.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("order").required(true)))]
pub struct Args {
    /// The directory
    #[arg(group = "order", requires = "at", value_parser = super::files::path)]
    path: Option<String>,
    /// The first name to move. It need not exist
    #[arg(long, value_name = "NAME", requires = "path", allow_hyphen_values = true)]
    at: Option<String>,
    /// Stop automatic splits, moves and merges, within a few seconds
    #[arg(long, group = "order")]
    pause: bool,
    /// Let them go on
    #[arg(long, group = "order")]
    resume: bool,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    config.cluster_of::<()>(stock::METADATA)?;
    let operator = Operator::new(config, args.patience)?;
    block_on(async {
        match args.path.zip(args.at) {
            Some((path, name)) => split(&operator, &path, &name).await,
            None if args.pause => set(&operator, AutoSplit::Paused, "paused").await,
            None => set(&operator, AutoSplit::On, "on").await,
        }
    })
}

async fn split(operator: &Operator, path: &str, name: &str) -> anyhow::Result<()> {
    let cluster = operator.cluster.clone().with_routes(Default::default());
    let (membership, live) = (operator.membership().await?, Live::new(cluster));
    let owner = gridlog_planner::split_at(&live, path, name).await;
    live.close().await;
    let (path, name) = (escape::word(path), escape::word(name));
    let owner = owner.with_context(|| format!("cannot split {path} at {name}"))?;
    let shard = membership.placement.shard_of(owner);
    Ok(say!("the names of {path} from {name} are in partition {owner}, on shard {shard}")?)
}

async fn set(operator: &Operator, mode: AutoSplit, word: &str) -> anyhow::Result<()> {
    let edit = |next: &mut Membership| {
        next.settings.auto_split = mode as u64;
        Ok(())
    };
    operator.change(edit).await?;
    Ok(say!("automatic splitting is {word}")?)
}
