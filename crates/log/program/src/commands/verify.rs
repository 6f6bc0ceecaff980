use std::io;
use std::time::Duration;

use anyhow::ensure;
use gridlog_log_client::admin::{self, ShardVerdict};

use crate::common::{ConfigPath, block_on, eprintln, say, seconds};
use crate::table::some_of;

/// Compare the replicas' log and state digests at one slot
///
/// Each replica that serves first checks its digests against all that it holds in memory, which
/// takes an operator's certificate.
///
/// Fails if any differ, if one that serves could not be compared, or if some shard has too few
/// running replicas to compare.
#[derive(clap::Args)]
pub struct Args {
    /// How long to wait for the replicas to check their memory, and to reach a common slot that
    /// covers every write so far [default: 20, and 20 more for each GiB of the largest replica]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster()?;
    let verdict = block_on(async { Ok(admin::verify(&cluster, args.timeout).await?) })?;
    verdict.shards.iter().try_for_each(describe)?;
    ensure!(
        !verdict.has_another_log(),
        "THE LOG HAS BEGUN AGAIN; keep the folders of the replicas of the earlier log, which may be \
         its only copy, and see \"If the log has begun again\" in docs/troubleshooting.md"
    );
    ensure!(
        verdict.shards.iter().all(|shard| shard.altered.is_empty()),
        "A REPLICA'S MEMORY WAS ALTERED, so it may have given wrong answers; it is loading its disk \
         again, and see \"If memory goes bad\" in docs/troubleshooting.md"
    );
    ensure!(
        !verdict.differs(),
        "REPLICAS DIFFER; delete nothing, and see \"If replicas differ\" in docs/troubleshooting.md"
    );
    ensure!(
        verdict.agrees(),
        "some shard could not be compared; `gridlog status` says why, or else a slow machine needs a \
         longer --timeout"
    );
    if !verdict.is_current() {
        eprintln!(
            "note: not every running replica was compared as far as slot {}",
            verdict.applied
        );
    }
    Ok(())
}

fn describe(verdict: &ShardVerdict) -> io::Result<()> {
    let (shard, count) = (verdict.shard, verdict.state_hashes.len());
    match verdict.state_hashes.first() {
        _ if verdict.differs() => {
            say!("shard {shard}: DIFFERENT")?;
            for (name, state_hash) in &verdict.state_hashes {
                say!(
                    "  {name} at slot {}: log {:016x}, state {:016x}",
                    state_hash.slot,
                    state_hash.log,
                    state_hash.state
                )?;
            }
        }
        Some((_, state_hash)) if verdict.was_compared() => say!(
            "shard {shard}: {count} replicas agree at slot {}: log {:016x}, state {:016x}",
            state_hash.slot,
            state_hash.log,
            state_hash.state
        )?,
        _ => say!("shard {shard}: not compared")?,
    }
    verdict.altered.iter().try_for_each(|(name, why)| say!("  altered: {name}, in {why}"))?;
    let left_out = [
        ("diverged", &verdict.diverged),
        ("of another log", &verdict.of_another_log),
        ("serving, but not compared", &verdict.unchecked),
        ("behind", &verdict.behind),
        ("down", &verdict.down),
    ];
    let mut left_out = left_out.into_iter().filter(|(_, names)| !names.is_empty());
    left_out.try_for_each(|(why, names)| say!("  {why}: {}", some_of(names)))
}
