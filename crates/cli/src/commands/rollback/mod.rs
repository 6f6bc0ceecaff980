//! `gridlog rollback`: gives a subtree its past back, with ordinary writes to the running cluster.
//!
//! **Safety never depends on the comparison of the two trees.** The present one is read over time, so it may be
//! wrong or out of date. But only the cluster can bring an ID back, every other write is guarded, and what is deleted
//! goes to the trash. A rollback's only state is the names of its `staging`, so after a crash it is simply run again.
//!
//! `then` and `read` fill two `tree`s, `plan` and `clearing` choose the writes, and `batch` and `send` send them.
//! `run` has the order of the work, and `report` the words.

mod batch;
mod clearing;
mod plan;
mod read;
mod report;
mod run;
mod send;
mod staging;
#[cfg(test)]
mod tests;
mod then;
mod tree;

use std::io::{self, BufWriter, Write};

use anyhow::ensure;
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_cluster::stock;
use gridlog_metadata::api::{Answer, Op, volume_of};
use gridlog_program::moment::Moment;
use gridlog_protocol::Position;
use indicatif::{ProgressBar, ProgressStyle};

use self::plan::Plan;
use self::report::Changes;
use self::run::Run;
use self::send::Files;
use self::then::Then;
use super::past::{PastTree, join};
use crate::common::{ConfigPath, Timeout, block_on, eprintln};
use crate::session::with_client;
use crate::{errors, escape};

/// The order of a round's writes comes from hash tables, and a test's seed must repeat it.
#[cfg(test)]
type Hashing = foldhash::fast::FixedState;
#[cfg(not(test))]
type Hashing = foldhash::fast::RandomState;
type HashMap<K, V> = std::collections::HashMap<K, V, Hashing>;
type HashSet<K> = std::collections::HashSet<K, Hashing>;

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
    let (volume_id, past) = (then.stat(volume)?.attributes.id, Then::read(&then, top)?);
    then.past.retain(|_| false);
    with_client(&args.timeout, &cluster, async |client| {
        let files = &Namespace::from(client);
        let live = &Live { files, cluster: &cluster };
        let explain = |error| live.explain(error, volume);
        let present_id = files.stat(volume).await.map_err(explain)?.id;
        // The client stays with the log of its first answer.
        ensure!(
            then.past.log().is_none_or(|log| Some(log) == cluster.directory().log()),
            "{} is of another log than the one that this cluster runs, so the same IDs may name other files",
            args.from
        );
        ensure!(
            present_id == volume_id,
            "{} has been made again since then, so nothing of that volume is left",
            escape::line(volume)
        );
        ensure!(
            !args.assume_contents || !live.collects(volume).await.map_err(explain)?,
            "--assume-contents is refused for a volume that collects, since its collectors may be \
             told to erase the former contents"
        );
        let is_new = &|id| then.past.is_before(Position(id));
        roll_back(live, top, Plan::new(top, past, is_new, args.assume_contents), args.dry_run).await
    })
}

async fn roll_back(
    files: &Live<'_>,
    top: &str,
    plan: Plan<'_>,
    is_dry: bool,
) -> anyhow::Result<()> {
    let style =
        ProgressStyle::with_template("rolling back {bar:30} {human_pos} of {human_len} writes");
    let progress = if is_dry { ProgressBar::hidden() } else { ProgressBar::new(0) };
    let progress = progress.with_style(style.expect("the template is sound"));
    let mut out = BufWriter::new(io::stdout());
    let changes = Changes::listed_in(is_dry.then_some(&mut out));
    let mut run = Run { files, top, plan, is_dry, changes, progress, successes: 0 };
    run.finish().await?;
    run.progress.finish_and_clear();
    let (problems, summary) = (report::problems(&run.plan), run.changes.summary());
    let notes = run.changes.notes;
    out.flush()?;
    notes.iter().chain(&problems).for_each(|line| eprintln!("{line}"));
    eprintln!("{}: {summary}", if is_dry { "To do" } else { "Done" });
    ensure!(
        problems.is_empty(),
        "{} entries are not as they were, as listed above",
        problems.len()
    );
    Ok(())
}

struct Live<'a> {
    files: &'a Namespace,
    cluster: &'a Cluster,
}

impl Files for Live<'_> {
    async fn execute(&self, op: Op<'_>) -> Result<Answer, Error> {
        self.files.execute(op).await
    }

    fn explain(&self, error: Error, path: &str) -> anyhow::Error {
        errors::about(error, Op::Stat { path }, self.cluster)
    }
}
