//! `gridlog rollback`: gives a subtree its past back, with ordinary writes to the running cluster.
//!
//! **Safety never depends on the comparison of the two trees.** The present one is read over time, so it may be
//! wrong or out of date. But only the cluster can bring an ID back, every other write is guarded, and what is deleted
//! goes to the trash. A rollback keeps no state, so after a crash it is simply run again.
//!
//! `plan` chooses the writes by comparing two `tree`s, `send` sends one, and `run` has the order of the work.

mod plan;
mod run;
mod send;
mod tree;

use anyhow::{Context, ensure};
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_cluster::stock;
use gridlog_metadata::api::{self, Op, volume_of};
use gridlog_program::moment::Moment;
use gridlog_protocol::Position;

use self::plan::Plan;
use self::run::Run;
use self::tree::{ANCHOR, Tree};
use super::past::{PastTree, join};
use crate::common::{ConfigPath, Timeout, block_on};
use crate::session::with_client;
use crate::{errors, escape};

/// Make a directory or a volume as it was in a backup, or at a moment of an archive
///
/// Entries return with their IDs, from the volume's trash or from its dead files that are younger than
/// its floor. Newer ones go to the trash. It is not atomic,
/// and may be run again. It names whatever is not as it was, and then exits with status 1.
/// Leases do not return, and quotas stay as they are.
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = super::files::path)]
    path: String,
    /// A backup or an archive of this cluster: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    #[command(flatten)]
    moment: Moment,
    /// Only print what would be done
    #[arg(long)]
    dry_run: bool,
    /// Give files their former data too. This is your word that the store still has those contents
    #[arg(long)]
    assume_contents: bool,
    #[command(flatten)]
    timeout: Timeout,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    ensure!(args.path != "/", "roll back one volume at a time, or restore the whole cluster");
    let (cluster, id): (Cluster, _) = (config.cluster_of(stock::METADATA)?, config.load()?.cluster);
    let (top, volume) = (args.path.as_str(), &join("/", volume_of(&args.path)));
    let mut then = block_on(PastTree::open(&args.from, &args.moment, top))?;
    ensure!(
        then.past.manifest().config().cluster == id,
        "{} is of another cluster, in which the same IDs may name other files",
        args.from
    );
    let (volume_id, (past, unread)) = (then.stat(volume)?.attributes.id, read_past(&then, top)?);
    then.past.retain(|_| false);
    with_client(&args.timeout, &cluster, async |client| {
        let files = &Namespace::from(client);
        let explain = |error| errors::about(error, Op::Stat { path: volume }, &cluster);
        ensure!(
            files.stat(volume).await.map_err(explain)?.id == volume_id,
            "{} has been made again since then, so nothing of that volume is left",
            escape::line(volume)
        );
        ensure!(
            !args.assume_contents || !collects(files, volume).await.map_err(explain)?,
            "--assume-contents is refused for a volume that collects, since its collectors may be \
             told to erase the former contents"
        );
        let top_id = past.children(ANCHOR).next().context("the past has no top")?;
        let (in_trash, dead, stand_ins, obstacles, settled) = Default::default();
        let plan = Plan {
            present: Tree::below(&past.path(ANCHOR)),
            past,
            since: then.past.last_position().0,
            is_new: &|id| then.past.is_before(Position(id)),
            assumes_contents: args.assume_contents,
            aside_prefix: format!(".rollback-{top_id}-"),
            keeps_overwritten: false,
            in_trash,
            dead,
            stand_ins,
            obstacles,
            settled,
            unread,
        };
        Run::new((files, &cluster), top, plan, args.dry_run).finish().await
    })
}

fn read_past(then: &PastTree, top: &str) -> anyhow::Result<(Tree, Vec<String>)> {
    let anchor = top.rsplit_once('/').map(|it| it.0).filter(|it| !it.is_empty());
    let (mut tree, mut above) = (Tree::below(anchor.unwrap_or("/")), vec![(0, ANCHOR)]);
    let unread = then.walk(top, &mut |path, entry| {
        let (depth, id) = (path.matches('/').count(), entry.attributes.id);
        above.retain(|it| it.0 < depth);
        let is_unique = tree.insert(above[above.len() - 1].1, entry);
        ensure!(
            is_unique,
            "two entries had the ID {id} then, so a rollback cannot tell them apart"
        );
        above.push((depth, id));
        Ok(())
    })?;
    Ok((tree, unread))
}

async fn collects(files: &Namespace, volume: &str) -> Result<bool, Error> {
    match files.collect_list(volume, None, u64::MAX).await {
        Err(Error::Rejected(api::Error::Invalid)) => Ok(false),
        listed => listed.map(|_| true),
    }
}
