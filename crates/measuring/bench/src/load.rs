//! Puts a namespace into a cluster, through the log.
//!
//! Progress is kept in the cluster itself, as empty files in `/gridlog-bench/FINGERPRINT`: one for
//! each piece that is loaded, and one for the whole. So any generator can pick up where any left off.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::routing::{ImportGroups, halves_of};
use gridlog_client::{Cluster, Error, Failure, Namespace};
use gridlog_metadata::ImportBatch;
use gridlog_metadata::api::{self, Answer, Imported};
use gridlog_planner::{Boundaries, Live};
use indicatif::{HumanCount, ProgressBar};
use tokio::sync::Semaphore;

use crate::namespace::{Import, Piece, Step};
use crate::{Part, progress_bar};

const MARKERS: &str = "/gridlog-bench";
const WHOLE: &str = "whole";
/// Marks that the boundaries of the large volumes have been declared.
const SPREAD: &str = "spread";
/// How many pieces are imported concurrently, by all generators together and by one. With more,
/// commands wait so long that they are sent again, and the copies take the log's bandwidth.
const ALL_PIECES_AT_ONCE: usize = 192;
const PIECES_AT_ONCE: usize = 32;
/// All generators together begin with this many, and each adds one for every piece that it finishes. At first
/// no partition has escrow, so imports are transactions with the home partition, whose lock queue takes about
/// 20 of them. The rest are refused and sent again whole, which slows those that would win the escrow.
const ALL_PIECES_AT_FIRST: usize = 32;
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// Every step is idempotent, so one that gets no answer is sent again, up to this many times in all.
const ATTEMPTS: usize = 3;

struct Loader {
    files: Namespace,
    markers: String,
}

/// Loads this part's pieces, unless they are loaded, and waits for the other parts to load theirs.
pub async fn load(cluster: &Cluster, import: &Arc<dyn Import>, part: Part) -> Result<()> {
    let files = Namespace::from(cluster.client().with_timeout(STEP_TIMEOUT));
    let loader = Loader { files, markers: format!("{MARKERS}/{:016x}", import.fingerprint()) };
    match loader.files.stat(&format!("{}/{WHOLE}", loader.markers)).await {
        Ok(_) => return Ok(()),
        Err(Error::Rejected(api::Error::NotFound)) => {}
        Err(error) => return Err(error).context("cannot tell whether the namespace is loaded"),
    }
    allow_existing(loader.files.mkdir(MARKERS).await)?;
    allow_existing(loader.files.mkdir(&loader.markers).await)?;

    loader.spread(cluster, import, part).await?;

    let (pieces, done) = (import.pieces(), loader.marked().await?);
    let ours = pieces.iter().skip(part.index as usize).step_by(part.of as usize);
    let missing: Vec<_> = ours.filter(|piece| !done.contains(&piece.name())).collect();
    let at_once = (ALL_PIECES_AT_ONCE / part.of as usize).clamp(1, PIECES_AT_ONCE);
    let at_first = (ALL_PIECES_AT_FIRST / part.of as usize).max(1);
    loader.load_all(import, &missing, (at_first, at_once)).await?;
    loader.wait_for(&pieces).await?;
    for step in import.last_steps() {
        loader.take(&step).await?;
    }
    loader.mark(WHOLE).await
}

fn allow_existing<T>(outcome: Result<T, Error>) -> Result<(), Error> {
    match outcome {
        Ok(_) | Err(Error::Rejected(api::Error::Exists)) => Ok(()),
        Err(error) => Err(error),
    }
}

impl Loader {
    /// The first part spreads the volumes that will be too large for a partition while they are
    /// still empty, and the others wait for it.
    async fn spread(&self, cluster: &Cluster, import: &Arc<dyn Import>, part: Part) -> Result<()> {
        while !self.marked().await?.contains(SPREAD) {
            if part.index > 0 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            }
            let live = Live::new(cluster.clone());
            for boundaries in Boundaries::plan(&live, import.outlines()).await? {
                self.declare(&live, &boundaries).await?;
            }
            live.close().await;
            self.mark(SPREAD).await?;
        }
        Ok(())
    }

    async fn declare(&self, live: &Live, boundaries: &Boundaries) -> Result<()> {
        let volume = boundaries.volume();
        for step in Step::making(volume, boundaries.directories()) {
            self.take(&step).await?;
        }
        boundaries.declare(live).await.with_context(|| format!("cannot spread {volume}"))
    }

    async fn load_all(
        &self,
        import: &Arc<dyn Import>,
        pieces: &[&Piece],
        (at_first, at_once): (usize, usize),
    ) -> Result<()> {
        let (files, began) = (pieces.iter().map(|piece| piece.files()).sum(), Instant::now());
        eprintln!("loading {} files", HumanCount(files));
        let bar = progress_bar(files, "{human_pos} files {wide_bar} {eta} left");
        let (turns, shown) = (&Semaphore::new(at_first), &bar);
        let loads = stream::iter(pieces).map(|piece| async move {
            let _turn = turns.acquire().await?;
            self.load_piece(import, piece, shown).await.inspect(|()| turns.add_permits(1))
        });
        let loaded = loads.buffer_unordered(at_once).try_collect::<()>().await;
        bar.finish_and_clear();
        loaded.context("loading stopped; run the same command again to resume")?;
        eprintln!("loaded in {:.1} s", began.elapsed().as_secs_f64());
        Ok(())
    }

    async fn load_piece(
        &self,
        import: &Arc<dyn Import>,
        piece: &Piece,
        bar: &ProgressBar,
    ) -> Result<()> {
        let (import, own) = (Arc::clone(import), piece.clone());
        for step in tokio::task::spawn_blocking(move || import.steps(&own)).await? {
            let Step::Import { batch, files } = step else {
                self.take(&step).await?;
                continue;
            };
            self.import_by_owner(&batch).await?;
            bar.inc(files);
        }
        self.mark(&piece.name()).await
    }

    /// In a split volume, each partition's entries go in a command of their own.
    async fn import_by_owner(&self, batch: &ImportBatch) -> Result<()> {
        let ImportGroups { first, groups } = self.files.routes().group_by_owner(batch);
        for part in self.files.routes().cut_by_owner(&first) {
            self.import(part).await?;
        }
        try_join_all(groups.into_iter().map(|group| self.import(group))).await?;
        Ok(())
    }

    async fn import(&self, batch: ImportBatch) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let is_too_wide = |error: &anyhow::Error| {
            error.downcast_ref() == Some(&Error::Failed(Failure::ImportTooWide))
        };
        match self.take(&Step::Import { batch: batch.clone(), files: 0 }).await {
            Err(error) if is_too_wide(&error) && batch.len() > 1 => {
                for half in halves_of(&batch) {
                    Box::pin(self.import_by_owner(&half)).await?;
                }
                Ok(())
            }
            outcome => outcome,
        }
    }

    async fn take(&self, step: &Step) -> Result<()> {
        let mut outcome = self.files.execute(step.op()).await;
        for _ in 1..ATTEMPTS {
            if matches!(outcome, Err(Error::Failed(why)) if why != Failure::ImportTooWide) {
                outcome = self.files.execute(step.op()).await;
            }
        }
        if let Ok(Answer::Imported(Imported { stopped: Some(error), .. })) = outcome {
            bail!("cannot import into {}: {error}", step.op().path());
        }
        match (step, outcome) {
            // Another generator, or an earlier attempt, has published the tree already.
            (Step::Publish { .. }, Err(Error::Rejected(api::Error::NotFound))) => Ok(()),
            (_, outcome) => Ok(allow_existing(outcome)?),
        }
    }

    async fn mark(&self, name: &str) -> Result<()> {
        Ok(allow_existing(self.files.create(&format!("{}/{name}", self.markers), 0).await)?)
    }

    async fn marked(&self) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::<String>::new();
        loop {
            let after = names.last().map(String::as_str);
            let (entries, more) = self.files.list(&self.markers, after).await?;
            names.extend(entries.into_iter().map(|entry| entry.name));
            if !more {
                return Ok(names);
            }
        }
    }

    async fn wait_for(&self, pieces: &[Piece]) -> Result<()> {
        for second in 0u64.. {
            let done = self.marked().await?;
            let missing = pieces.iter().filter(|piece| !done.contains(&piece.name())).count();
            if missing == 0 {
                break;
            }
            if second % 10 == 0 {
                eprintln!("waiting for the other parts to load {missing} pieces");
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }
}
