//! Holds a walk against the change feed, so that its listing is complete or says that it may not be.
//!
//! It asks only two things of the walk: that entries come in [`walk_order`](gridlog_metadata::api::walk_order),
//! and that each name is read after the walk has begun and before any later entry is given.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::bail;
use futures_util::future::join_all;
use gridlog_client::{Error, Event, Watch, WatchError};
use gridlog_metadata::api::Error::{NotADirectory, NotFound};
use gridlog_protocol::wire::feed::{self, Question};
use gridlog_protocol::{PartitionId, Slot};
use tokio::io::AsyncWriteExt;

use super::renames::{Flaw, Renames};
use super::walker::{Found, Tree};
use crate::common::eprintln;

/// Entries wait to be printed until the feed has caught up with them, which takes two reads. That is
/// done once for so many entries, or after so long.
const BATCH_ENTRIES: usize = 4096;
const BATCH_TIME: Duration = Duration::from_millis(200);
/// How often a file that the walk has missed is looked for, while it keeps being renamed.
const MOST_SEARCHES: usize = 32;

/// Appends an entry to the output.
pub type Format<'a> = &'a dyn Fn(&Found, &mut Vec<u8>) -> std::io::Result<()>;

struct Listing<'a> {
    tree: Tree<'a>,
    format: Format<'a>,
    check: Check,
}

enum Check {
    Watching(Box<Watch>, Renames),
    /// A watch needs a write to begin. Where the log takes none, its last slot must stay the same.
    Frozen(Slot, Flaw),
    Failed(Flaw),
}

/// Prints what `walk` gives. If that may be incomplete it says so at once, goes on, and fails at the end.
pub async fn print(
    tree: Tree<'_>,
    mut walk: impl AsyncFnMut() -> anyhow::Result<Option<Found>>,
    format: Format<'_>,
) -> anyhow::Result<()> {
    // This explains a wrong path, key or cluster better than the watch would.
    tree.stat(tree.top).await.map_err(|it| tree.explain(it, tree.top))?;
    let mut listing = Listing { tree, format, check: Check::begin(tree).await };
    loop {
        let mut batch = Vec::new();
        let has_more = listing.check.during(fill(&mut batch, &mut walk)).await;
        // After an error the cluster may be down, and the listing is not promised to be complete.
        if has_more.is_ok() {
            listing.check.catch_up(tree).await;
        }
        let has_ended = matches!(has_more, Ok(false));
        if let Check::Watching(_, renames) = &mut listing.check {
            batch = batch.into_iter().filter_map(|it| renames.admit(it)).collect();
            if has_ended {
                renames.end_walk();
            }
            if let Err(flaw) = renames.check_memory() {
                listing.check.fail(flaw);
            }
        }
        listing.write(&batch).await?;
        if !has_more? {
            break;
        }
    }
    listing.add_missed_files().await?;
    match listing.check {
        Check::Watching(..) => Ok(()),
        Check::Frozen(slot, _) if last_slot(tree).await == Some(slot) => Ok(()),
        Check::Frozen(_, flaw) | Check::Failed(flaw) => bail!(
            "{flaw}; so this listing may lack entries or repeat them. Run it again, or list a \
             backup with `export --from`"
        ),
    }
}

/// Returns whether the walk may have more.
async fn fill(
    batch: &mut Vec<Found>,
    walk: &mut impl AsyncFnMut() -> anyhow::Result<Option<Found>>,
) -> anyhow::Result<bool> {
    let began = Instant::now();
    while batch.len() < BATCH_ENTRIES && began.elapsed() < BATCH_TIME {
        let Some(found) = walk().await? else { return Ok(false) };
        batch.push(found);
    }
    Ok(true)
}

async fn last_slot(tree: Tree<'_>) -> Option<Slot> {
    let answer = tree.files.client().read(PartitionId(0), &Question::Now.encode()).await;
    feed::decode_now(&answer.ok()?).ok()
}

impl Listing<'_> {
    async fn write(&mut self, batch: &[Found]) -> anyhow::Result<()> {
        let (mut text, mut out) = (Vec::new(), tokio::io::stdout());
        batch.iter().try_for_each(|found| (self.format)(found, &mut text))?;
        let writing = async {
            out.write_all(&text).await?;
            out.flush().await
        };
        Ok(self.check.during(writing).await?)
    }

    /// Lists the files that were renamed from ahead of the walk to behind it.
    async fn add_missed_files(&mut self) -> anyhow::Result<()> {
        for searches in 0.. {
            let Check::Watching(_, renames) = &mut self.check else { break };
            let paths = renames.take_missed();
            if paths.is_empty() {
                break;
            } else if searches == MOST_SEARCHES {
                self.check.fail(Flaw::TooManyRenames);
                break;
            }
            for paths in paths.chunks(BATCH_ENTRIES) {
                self.look_at(paths).await?;
            }
            self.check.catch_up(self.tree).await;
        }
        Ok(())
    }

    async fn look_at(&mut self, paths: &[String]) -> anyhow::Result<()> {
        let (tree, mut batch) = (self.tree, Vec::new());
        let outcomes = self.check.during(join_all(paths.iter().map(|it| tree.stat(it)))).await;
        let Check::Watching(_, renames) = &mut self.check else { return Ok(()) };
        for (path, outcome) in paths.iter().zip(outcomes) {
            match outcome {
                Ok(found) => batch.extend(renames.pay(found)),
                Err(Error::Rejected(NotFound | NotADirectory)) => {}
                Err(error) => return Err(tree.explain(error, path)),
            }
        }
        self.write(&batch).await
    }
}

impl Check {
    async fn begin(tree: Tree<'_>) -> Check {
        match tree.files.watch(tree.top, None).await {
            Ok(watch) => {
                let renames = Renames::new(tree.top, watch.position());
                Check::Watching(Box::new(watch), renames)
            }
            Err(error) => match last_slot(tree).await {
                Some(slot) => Check::Frozen(slot, error.into()),
                None => Check::failed(error.into()),
            },
        }
    }

    /// Follows the feed while `work` runs, since the feed keeps changes only for a while.
    async fn during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        while let Check::Watching(watch, renames) = self {
            let event = tokio::select! {
                outcome = &mut work => return outcome,
                event = watch.next() => event,
            };
            // If the feed's error lasts, catching up meets it again.
            let Ok(Event { change, written, .. }) = event else { break };
            if let Err(flaw) = renames.note(&change, &written) {
                self.fail(flaw);
            }
        }
        work.await
    }

    /// Notes every change that an earlier read can have seen.
    async fn catch_up(&mut self, tree: Tree<'_>) {
        let Check::Watching(watch, renames) = self else { return };
        let outcome = async {
            let now = tree.files.watch(tree.top, None).await?.position();
            while let Some(Event { change, written, .. }) = watch.next_through(now).await? {
                renames.note(&change, &written)?;
            }
            Ok(())
        };
        if let Err(flaw) = outcome.await {
            self.fail(flaw);
        }
    }

    fn fail(&mut self, flaw: Flaw) {
        *self = Check::failed(flaw);
    }

    fn failed(flaw: Flaw) -> Check {
        eprintln!("warning: {flaw}");
        Check::Failed(flaw)
    }
}

impl From<WatchError> for Flaw {
    fn from(error: WatchError) -> Flaw {
        Flaw::Unwatched(match error {
            WatchError::Trimmed { .. } => "it no longer keeps the changes".into(),
            _ => error.to_string(),
        })
    }
}
