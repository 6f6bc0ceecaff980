//! Runs many simulated clusters, or replays one.

use std::process::ExitCode;
use std::time::Instant;
use std::{panic, thread};

use clap::Parser;
use gridlog_sim::{Campaign, current_seed, run_seeds, simulate};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates clusters under faults, and checks every promise at every step.
#[derive(Parser)]
struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Replay this seed alone
    #[arg(long, conflicts_with_all = ["seeds", "from", "threads"])]
    seed: Option<u64>,
    /// Print every event of the replay
    #[arg(long, requires = "seed")]
    trace: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let passed = match args.seed {
        Some(seed) => replay(seed, args.trace),
        None => explore(&args),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, trace: bool) -> bool {
    let outcome = simulate(seed, trace);
    match &outcome {
        Ok(run) => println!("seed {seed} passed, with fingerprint {:016x}", run.fingerprint),
        Err(violation) => println!("seed {seed}: {violation}"),
    }
    outcome.is_ok()
}

fn explore(args: &Args) -> bool {
    // A release build aborts on a panic, so this is the only chance to name the seed.
    panic::set_hook(Box::new(|info| eprintln!("seed {}: {info}", current_seed().unwrap_or(0))));
    let threads = args.threads.unwrap_or(thread::available_parallelism().map_or(1, usize::from));
    let began = Instant::now();
    let campaign = run_seeds(args.from..args.from.saturating_add(args.seeds), threads, report);
    println!("{campaign}, in {:.1?} on {threads} threads", began.elapsed());
    if let Some(first) = campaign.failed.first() {
        println!("replay one with: --seed {} --trace", first.seed);
    }
    campaign.failed.is_empty()
}

fn report(so_far: &Campaign) {
    let done = so_far.passed + so_far.failed.len() as u64;
    if done.is_multiple_of(10_000) {
        eprintln!("{done} seeds run, {} failed", so_far.failed.len());
    }
}
