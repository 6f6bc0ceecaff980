//! Runs the model checker: `cargo run --release -p gridlog-model -- --large`.

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use gridlog_model::replacement::cases as twins;
use gridlog_model::{Report, cases};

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
    let mut outcomes = Vec::new();
    let mut run = |name: &str, is_sound, check: &dyn Fn() -> Described| {
        if name.contains(&filter) {
            outcomes.push(run(name, is_sound, check));
        }
    };
    for (name, it) in cases::quick().into_iter().chain(cases::large().into_iter().filter(|_| large))
    {
        run(name, true, &|| describe(it.check(threads)));
    }
    for (defence, it) in cases::weakened() {
        let it = it.without(defence);
        run(&format!("without {defence:?}"), false, &|| describe(it.check(threads)));
    }
    let large_broken = cases::large_broken().into_iter().filter(|_| large);
    for (name, it) in cases::beyond_tolerance().into_iter().chain(large_broken) {
        run(name, false, &|| describe(it.check(threads)));
    }
    for (name, it) in twins::quick().into_iter().chain(twins::large().into_iter().filter(|_| large))
    {
        run(name, true, &|| describe(it.check(threads)));
    }
    for (defence, it) in twins::weakened() {
        let it = it.without(defence);
        run(&format!("twin without {defence:?}"), false, &|| describe(it.check(threads)));
    }
    for (name, it) in twins::beyond_tolerance() {
        run(name, false, &|| describe(it.check(threads)));
    }
    if outcomes.is_empty() {
        eprintln!("no case has {filter:?} in its name; is it one of the --large ones?");
    }
    ExitCode::from(u8::from(outcomes.is_empty() || outcomes.contains(&false)))
}

/// A report of either model, with its steps in words.
type Described = Report<String>;

fn describe(Report { states, counterexample, unreached }: Report<impl Debug>) -> Described {
    let in_words = |steps: Vec<_>| steps.iter().map(|step| format!("{step:?}")).collect();
    let counterexample = counterexample.map(|(promise, steps)| (promise, in_words(steps)));
    Report { states, counterexample, unreached }
}

/// Says whether the case came out as it should.
fn run(name: &str, is_sound: bool, check: &dyn Fn() -> Described) -> bool {
    let start = Instant::now();
    let Report { states, counterexample, unreached } = check();
    let as_expected = match counterexample {
        Some(_) => !is_sound,
        None => is_sound && unreached.is_empty(),
    };
    let verdict = if as_expected { "ok" } else { "FAILED" };
    println!("{name:<40} {states:>12} states {:>7.1} s  {verdict}", start.elapsed().as_secs_f64());
    match counterexample {
        Some((promise, steps)) => {
            println!("  {promise:?} is broken by:");
            steps.iter().for_each(|step| println!("    {step}"));
        }
        None => unreached.iter().for_each(|goal| println!("  never reached: {goal:?}")),
    }
    as_expected
}
