//! `gridlog chaos`: random faults against real processes, and then a verdict.
//!
//! A seed fixes the layout and the stream of choices. The timing of real processes is its own, so
//! a failure keeps everything that is needed to study it without a replay.

mod budget;
mod changes;
mod nemesis;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use gridlog_cluster::{Layout, Machine, Shape};

use crate::load;
use crate::rig::{Plan, Rig};
use nemesis::Nemesis;

/// Run a local cluster under load and faults, then check the recorded history
///
/// The faults are kills, pauses, partitions, delay and loss, wiped, damaged and old disks, and
/// changes of membership. Without layout flags, the seed chooses the layout.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Chooses the faults and the operations [default: random]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// How long to go on making faults
    #[arg(long, value_name = "S", default_value_t = 30)]
    pub seconds: u64,
    /// Where to make the cluster's folder, which is kept after a failure [default: temporary]
    #[arg(long, value_name = "D")]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    pub layout: Layout,
}

/// `program` is the `gridlog` executable.
pub fn run(args: Args, program: &Path) -> Result<()> {
    ensure!(args.layout.machine != Some(Machine::Kv), "chaos checks only --machine metadata");
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let layout = if args.layout == Layout::default() { layout_for(seed) } else { args.layout };
    layout.membership()?;
    let parent = args.dir.unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)
        .with_context(|| format!("cannot make {}", parent.display()))?;
    let dir = tempfile::TempDir::with_prefix_in(format!("gridlog-chaos-{seed}-"), parent)?;
    let plan = Plan { layout, load: load::Size { teams: 3, counters: 4 }, seed, relayed: true };
    torment(program, dir.path(), &plan, Duration::from_secs(args.seconds)).with_context(|| {
        format!("seed {seed} failed; its faults, history and logs are in {}", dir.keep().display())
    })
}

fn torment(program: &Path, dir: &Path, plan: &Plan, duration: Duration) -> Result<()> {
    let mut rig = Rig::launch(program, dir, plan)?;
    let summary = rig.trial(|rig| {
        let (mut nemesis, deadline) =
            (Nemesis::new(rig, dir, plan.seed)?, Instant::now() + duration);
        while Instant::now() < deadline {
            nemesis.episode()?;
        }
        nemesis.settle()
    })?;
    let notes = rig.counts().into_iter().filter(|&(_, count)| count > 0);
    let notes: Vec<_> = notes.map(|(note, count)| format!("{note} {count}")).collect();
    eprintln!("the nodes counted: {}", notes.join(", "));
    println!("seed {} passed, and the replicas' digests agree\n{summary}", plan.seed);
    Ok(())
}

fn layout_for(seed: u64) -> Layout {
    let (usual, grid) = (Layout::default(), |rows, columns| Some(Shape { rows, columns }));
    match seed % 6 {
        0 => usual,
        1 => Layout { shards: Some(2), ..usual },
        2 => Layout { grid: grid(3, 2), unbatchers: Some(0), ..usual },
        3 => Layout { shards: Some(3), leaders: Some(3), ..usual },
        4 => Layout { plain: true, ..usual },
        _ => Layout { grid: grid(2, 2), write_quorum: Some(2), shards: Some(2), ..usual },
    }
}
