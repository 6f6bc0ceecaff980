//! The commands with which a store learns of the files that have gone for good.

use std::time::Duration;

use anyhow::ensure;
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_metadata::api::{self, Collection, DeadRow, Op, Receipt, partition_of};

use super::Target;
use crate::commands::remains;
use crate::common::{Timeout, eprintln, say};
use crate::{errors, escape};

#[derive(clap::Subcommand)]
pub enum CollectCommand {
    /// Make a volume report each file that goes for good from now on, and show its settings
    ///
    /// A setting that is not given stays as it is.
    On {
        #[command(flatten)]
        target: Target,
        /// Also report the former data of each file that is given other data
        #[arg(long)]
        overwrites: bool,
        /// Stop reporting that. A volume with a floor needs --floor too
        #[arg(long, conflicts_with = "overwrites")]
        no_overwrites: bool,
        /// Report nothing until it has been dead for this long, such as 48h. Until then `rollback` can
        /// bring it back, and it takes memory. 0s takes the floor away
        #[arg(long, value_name = "TIME", value_parser = floor_s)]
        floor: Option<u32>,
    },
    /// Stop that, once all that has been deleted has been collected
    Off {
        #[command(flatten)]
        target: Target,
        /// Stop at once. The contents of the files that were not collected stay in the store
        #[arg(long)]
        force: bool,
    },
    /// Show the dead files that have not been forgotten
    ///
    /// Each has a line `file ID SIZE DATA` or `overwrite ID SIZE DATA`. A line `receipt RECEIPT`
    /// follows each page of them.
    List {
        #[command(flatten)]
        target: Target,
        /// Only those that have been dead for this long
        #[arg(long, value_name = "SECONDS", default_value_t = 0)]
        min_age: u64,
    },
    /// Forget one page of dead files, once their contents have been erased, and print whether it was
    Forget {
        #[command(flatten)]
        target: Target,
        /// What `list` printed after that page
        receipt: Receipt,
    },
}

fn floor_s(text: &str) -> Result<u32, String> {
    let time = Some(crate::common::duration(text)?).filter(|it| it.subsec_nanos() == 0);
    time.and_then(|it| it.as_secs().try_into().ok())
        .ok_or_else(|| "give whole seconds with a unit, such as 48h".into())
}

/// Without a floor this is a variant that keeps the volume's, which another operator may just have raised.
fn asked(has_overwrites: bool, floor_s: Option<u32>) -> Collection {
    let with_floor = floor_s.map(|floor_s| Collection::WithFloor { has_overwrites, floor_s });
    with_floor.unwrap_or(Collection::with_overwrites(has_overwrites))
}

/// Runs `collect on`. `overwrites` and `floor_s` are `None` if they are to stay as they are.
pub async fn turn_on(
    files: &Namespace,
    cluster: &Cluster,
    path: &str,
    (overwrites, floor_s): (Option<bool>, Option<u32>),
) -> anyhow::Result<()> {
    let set = |collection| Op::CollectSet { path, collection: Some(collection) };
    let explain = |error| errors::about(error, set(asked(false, floor_s)), cluster);
    let present = async || {
        let home = DeadRow { queue: partition_of(path), position: 0, id: 0 };
        remains::page(files, path, home, 0).await.map(|it| it.collection).map_err(explain)
    };
    let (old, name) = (present().await?, escape::word(path));
    let had_overwrites = old.is_some_and(Collection::has_overwrites);
    let has_floor = old.is_some_and(|it| it.floor_s() > 0);
    ensure!(
        !(has_floor && had_overwrites && overwrites == Some(false) && floor_s.is_none()),
        "{name} has a floor, which also keeps former data for a rollback; to stop that, give --floor too"
    );
    let collection =
        overwrites.map_or(Collection::KeepingOverwrites { floor_s }, |it| asked(it, floor_s));
    let mut outcome = files.execute(set(collection)).await;
    if overwrites.is_none() && matches!(outcome, Err(Error::Rejected(api::Error::Invalid))) {
        // Format 6 can only be sent back what was read, which another operator may just have changed.
        outcome = files.execute(set(asked(had_overwrites, floor_s))).await;
    }
    outcome.map_err(explain)?;

    let done = |error: anyhow::Error| error.context("it was done, but its result cannot be shown");
    let Some(new) = present().await.map_err(done)? else { return Ok(()) };
    let what = if new.has_overwrites() { "and overwrites" } else { "but no overwrites" };
    let floor = humantime::format_duration(Duration::from_secs(new.floor_s().into()));
    if new.floor_s() == 0 {
        eprintln!(
            "warning: without a --floor, a collector may erase contents that a restore would need, and a \
             rollback can revive nothing"
        );
    }
    say!("{name} reports dead files {what}, with a floor of {floor}").map_err(|it| done(it.into()))
}

impl CollectCommand {
    pub fn op(&self) -> (Op<'_>, &Timeout) {
        match *self {
            CollectCommand::On { ref target, overwrites, floor, .. } => {
                let collection = Some(asked(overwrites, floor));
                target.with(|path| Op::CollectSet { path, collection })
            }
            CollectCommand::Off { ref target, force: true } => {
                target.with(|path| Op::CollectAbandon { path })
            }
            CollectCommand::Off { ref target, force: false } => {
                target.with(|path| Op::CollectSet { path, collection: None })
            }
            CollectCommand::List { ref target, min_age: min_age_s } => {
                target.with(|path| Op::CollectList { path, after: None, min_age_s, limit: None })
            }
            CollectCommand::Forget { ref target, receipt } => {
                target.with(|path| Op::CollectForget { path, receipt })
            }
        }
    }
}
