//! Puts a namespace into a cluster, through the log.
//!
//! Progress is kept in the cluster itself, as empty files in `/gridlog-bench/FINGERPRINT`: one for
//! each piece that is in, and one for the whole. So any generator can pick up where any left off.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_metadata::api::{self, Answer, Imported};
use indicatif::{HumanCount, ProgressBar};

use crate::namespace::{Model, Piece, Step};
use crate::{Part, progress_bar};

const MARKERS: &str = "/gridlog-bench";
const WHOLE: &str = "whole";
const PIECES_AT_ONCE: usize = 32;
const PATIENCE: Duration = Duration::from_secs(60);
/// Every step can be repeated, so one with an unknown outcome simply is.
const ATTEMPTS: usize = 3;

struct Loader {
    files: Namespace,
    markers: String,
}

/// Loads this part's pieces, unless they are in, and waits for the other parts to load theirs.
pub async fn load(cluster: &Cluster, model: &Arc<Model>, part: Part) -> Result<()> {
    let files = Namespace::from(cluster.client().with_timeout(PATIENCE));
    let loader = Loader { files, markers: format!("{MARKERS}/{:016x}", model.fingerprint()) };
    match loader.files.stat(&format!("{}/{WHOLE}", loader.markers)).await {
        Ok(_) => return Ok(()),
        Err(Error::Rejected(api::Error::NotFound)) => {}
        Err(error) => return Err(error).context("cannot tell whether the namespace is loaded"),
    }
    allow_existing(loader.files.mkdir(MARKERS).await)?;
    allow_existing(loader.files.mkdir(&loader.markers).await)?;

    let (pieces, done) = (model.pieces(), loader.marked().await?);
    let ours = pieces.iter().skip(part.index as usize).step_by(part.of as usize);
    let missing: Vec<_> = ours.filter(|piece| !done.contains(&piece.name())).collect();
    loader.load_all(model, &missing).await?;
    loader.wait_for(&pieces).await?;
    loader.mark(WHOLE).await
}

fn allow_existing<T>(outcome: Result<T, Error>) -> Result<(), Error> {
    match outcome {
        Ok(_) | Err(Error::Rejected(api::Error::Exists)) => Ok(()),
        Err(error) => Err(error),
    }
}

impl Loader {
    async fn load_all(&self, model: &Arc<Model>, pieces: &[&Piece]) -> Result<()> {
        let (files, began) = (pieces.iter().map(|piece| piece.files()).sum(), Instant::now());
        eprintln!("loading {} files", HumanCount(files));
        let bar = progress_bar(files, "{human_pos} files {wide_bar} {eta} left");
        let loads = stream::iter(pieces).map(|piece| self.load_piece(model, piece, &bar));
        let loaded = loads.buffer_unordered(PIECES_AT_ONCE).try_collect::<()>().await;
        bar.finish_and_clear();
        loaded.context("loading stopped; run the same command again to resume")?;
        eprintln!("loaded in {:.1} s", began.elapsed().as_secs_f64());
        Ok(())
    }

    async fn load_piece(&self, model: &Arc<Model>, piece: &Piece, bar: &ProgressBar) -> Result<()> {
        let (model, own) = (Arc::clone(model), piece.clone());
        for step in tokio::task::spawn_blocking(move || model.steps(&own)).await? {
            self.take(&step).await?;
            if let Step::Import { files, .. } = step {
                bar.inc(files);
            }
        }
        self.mark(&piece.name()).await
    }

    async fn take(&self, step: &Step) -> Result<()> {
        let mut outcome = self.files.execute(step.op()).await;
        for _ in 1..ATTEMPTS {
            if matches!(outcome, Err(Error::Failed(_))) {
                outcome = self.files.execute(step.op()).await;
            }
        }
        if let Ok(Answer::Imported(Imported { stopped: Some(error), .. })) = outcome {
            bail!("cannot import into {}: {error}", step.op().path());
        }
        Ok(allow_existing(outcome)?)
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
