//! A transaction whose steps are typed as the commands of the same names are.

use std::io::{self, Read};

use anyhow::{Context, anyhow, bail, ensure};
use clap::Parser;
use gridlog_client::{Error, Namespace, TxnError};
use gridlog_cluster::stock;
use gridlog_metadata::api::{Op, StepAnswer, StepError, Txn};

use super::fields::GuardArgs;
use super::{Command, Target, words};
use crate::common::{ConfigPath, Timeout, say};
use crate::errors;
use crate::session::with_client;

/// Far more than the largest transaction takes to type.
const MAX_INPUT_BYTES: u64 = 1 << 20;

/// Carry out up to 64 writes and checks in one volume, all at once or not at all
///
/// Each step is judged against the state before them all. A line is printed for each: the new ID,
/// version or token, or else `ok`. An error names the step that failed, counted from 0.
#[derive(clap::Args)]
#[command(after_long_help = HELP)]
pub struct Args {
    /// A command such as 'rm /acme/a' [default: each line of standard input]
    #[arg(value_name = "STEP")]
    steps: Vec<String>,
    #[command(flatten)]
    timeout: Timeout,
}

const HELP: &str = "Example:
  gridlog txn 'check /jobs/lock --token 41' 'mv --exchange /jobs/staging /jobs/output'

Steps:
  check PATH [--if-id ID] [--if-version VERSION] [--token TOKEN] [--absent]
  mkdir, create, symlink, set-attr, rm, mv, lease and quota set, with their usual options

Steps may have the names that `gridlog pipe` uses too, such as `delete` and `lease_acquire`.
Quote words as in a shell. Its other syntax, such as `;` and `$`, is refused unless it is quoted.";

#[derive(Parser)]
#[command(name = "", no_binary_name = true)]
enum Step {
    Check {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        guard: GuardArgs,
        #[arg(long, conflicts_with_all = ["if_id", "if_version", "token"])]
        absent: bool,
    },
    #[command(flatten)]
    Write(Box<Command>),
}

fn add_step(words: &[String], txn: &mut Txn) -> anyhow::Result<()> {
    let name = match &*words[0] {
        "delete" => "rm",
        "rename" => "mv",
        "set_attr" => "set-attr",
        other => other,
    };
    let words = name.split('_').chain(words[1..].iter().map(String::as_str));
    let step = Step::try_parse_from(words).map_err(|error| {
        let text = error.to_string();
        let cause = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
        anyhow!("{cause}; see `gridlog txn --help`")
    })?;
    match step {
        Step::Check { target, guard, absent: is_absent } => {
            txn.push(Op::Check { path: &target.path, guard: guard.into(), is_absent });
        }
        Step::Write(command) => {
            if matches!(&*command, Command::Mv { to, .. } if to.ends_with('/')) {
                bail!("give the whole new path, without a slash at its end");
            }
            if let Command::Mv { from: path, .. } | Command::Rm { path, .. } = &*command
                && path.ends_with('/')
            {
                bail!("a step cannot check that it names a directory: leave out the last slash");
            }
            if matches!(&*command, Command::Rm { force: true, .. }) {
                bail!("a step cannot ignore a missing entry: leave out --force");
            }
            txn.push(command.followed_op(&command.xattrs()).0);
        }
    }
    Ok(())
}

pub fn run(Args { mut steps, timeout }: Args, config: &ConfigPath) -> anyhow::Result<()> {
    // Such an argument is most likely a variable that was meant to hold a `check`.
    if let Some(index) = steps.iter().position(|step| step.trim().is_empty()) {
        bail!("step {index} is empty: give a command, or leave the argument out");
    }
    if steps.is_empty() {
        let input = gridlog_text::decoded(io::stdin().lock()).take(MAX_INPUT_BYTES);
        let text = io::read_to_string(input).context("cannot read the steps")?;
        ensure!(
            (text.len() as u64) < MAX_INPUT_BYTES,
            "a transaction has 1 to 64 steps, in 64 KiB"
        );
        steps.extend(gridlog_text::numbered_lines(&text).map(|(_, line)| line.into()));
    }
    let (mut txn, mut index) = (Txn::default(), 0);
    for step in &steps {
        let words = words::split(step).with_context(|| format!("step {index}"))?;
        if !words.is_empty() {
            add_step(&words, &mut txn).with_context(|| format!("step {index}"))?;
            index += 1;
        }
    }
    ensure!(index > 0, "give at least one step; see `gridlog txn --help`");
    let cluster: gridlog_client::Cluster = config.cluster_of(stock::METADATA)?;
    with_client(&timeout, &cluster, async |client| {
        let outcome = Namespace::from(client).txn(&txn).await;
        let answers = outcome.map_err(|failure| match failure {
            TxnError::Whole(error) => errors::about(error, txn.op(), &cluster),
            TxnError::Step(step @ StepError { error, .. }) => {
                anyhow!("{} [{}]", txn.op().explain_step(step), Error::from(error).name())
            }
        })?;
        for answer in answers {
            match answer {
                StepAnswer::Done => say!("ok"),
                StepAnswer::Made { id: number }
                | StepAnswer::Changed { version: number }
                | StepAnswer::Leased { token: number } => say!("{number}"),
            }
            .map_err(|error| anyhow!("it has committed, but cannot print its results: {error}"))?;
        }
        Ok(())
    })
}
