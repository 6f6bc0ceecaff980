use std::io;
use std::time::Duration;

use anyhow::ensure;
use gridlog_client::admin::{self, ShardVerdict};

use crate::common::{ConfigPath, block_on, say, seconds};
use crate::table::some_of;

/// Compare the replicas' log and state digests at one slot
///
/// Fails if any differ, or if some shard has too few running replicas to compare.
#[derive(clap::Args)]
pub struct Args {
    /// How long to wait for the replicas to reach a common slot that covers every write so far
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = seconds)]
    timeout: Duration,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster()?;
    let verdict = block_on(async { Ok(admin::verify(&cluster, args.timeout).await?) })?;
    verdict.shards.iter().try_for_each(describe)?;
    ensure!(
        !verdict.differs(),
        "REPLICAS DIFFER; keep a copy of the odd one's folder, and restart it with an empty one"
    );
    ensure!(verdict.agrees(), "some shard could not be compared; `gridlog status` says why");
    if !verdict.is_current() {
        eprintln!(
            "note: not every running replica was compared as far as slot {}",
            verdict.applied
        );
    }
    Ok(())
}

fn describe(verdict: &ShardVerdict) -> io::Result<()> {
    let (shard, count) = (verdict.shard, verdict.marks.len());
    match verdict.marks.first() {
        _ if verdict.differs() => {
            say!("shard {shard}: DIFFERENT")?;
            for (name, mark) in &verdict.marks {
                say!(
                    "  {name} at slot {}: log {:016x}, state {:016x}",
                    mark.slot,
                    mark.log,
                    mark.state
                )?;
            }
        }
        Some((_, mark)) if verdict.was_compared() => say!(
            "shard {shard}: {count} replicas agree at slot {}: log {:016x}, state {:016x}",
            mark.slot,
            mark.log,
            mark.state
        )?,
        _ => say!("shard {shard}: not compared")?,
    }
    let left_out =
        [("diverged", &verdict.diverged), ("behind", &verdict.behind), ("down", &verdict.down)];
    let mut left_out = left_out.into_iter().filter(|(_, names)| !names.is_empty());
    left_out.try_for_each(|(why, names)| say!("  {why}: {}", some_of(names)))
}
