//! Runs the model checker: `cargo run --release -p gridlog-model -- --large`.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use gridlog_model::{Report, Scenario, cases};

/// Exhausts small cases of the protocol. Then takes out each defence, and shows what goes wrong.
#[derive(Parser)]
struct Args {
    /// Only the cases whose names contain this
    #[arg(default_value = "")]
    filter: String,
    /// Also the cases that take minutes, and gigabytes of memory
    #[arg(long)]
    large: bool,
    /// By default, one for each core
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let Args { filter, large, threads } = Args::parse();
    let threads =
        threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, Into::into));
    let sound = cases::quick().into_iter().chain(cases::large().into_iter().filter(|_| large));
    let sound = sound.map(|(name, scenario)| (name.to_owned(), scenario, true));
    let weakened = cases::weakened().into_iter().map(|(defence, scenario)| {
        (format!("without {defence:?}"), scenario.without(defence), false)
    });

    let outcomes: Vec<bool> = (sound.chain(weakened))
        .filter(|(name, ..)| name.contains(&filter))
        .map(|(name, scenario, is_sound)| run(&name, &scenario, is_sound, threads))
        .collect();
    if outcomes.is_empty() {
        eprintln!("no case has {filter:?} in its name; is it one of the --large ones?");
    }
    ExitCode::from(u8::from(outcomes.is_empty() || outcomes.contains(&false)))
}

/// Says whether the case came out as it should.
fn run(name: &str, scenario: &Scenario, is_sound: bool, threads: usize) -> bool {
    let start = Instant::now();
    let Report { states, counterexample, unreached } = scenario.check(threads);
    let as_expected = match counterexample {
        Some(_) => !is_sound,
        None => is_sound && unreached.is_empty(),
    };
    let verdict = if as_expected { "ok" } else { "FAILED" };
    println!("{name:<36} {states:>12} states {:>7.1} s  {verdict}", start.elapsed().as_secs_f64());
    match counterexample {
        Some((promise, steps)) => {
            println!("  {promise:?} is broken by:");
            steps.iter().for_each(|step| println!("    {step:?}"));
        }
        None => unreached.iter().for_each(|goal| println!("  never reached: {goal:?}")),
    }
    as_expected
}
