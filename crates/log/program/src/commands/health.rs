//! `gridlog health`, and how other commands print its troubles.

use std::time::SystemTime;

use anstream::eprintln;
use gridlog_log_client::admin;
use gridlog_log_client::admin::health::{Health, Severity, Trouble, some_of};

use crate::common::{ConfigPath, block_on, say};

/// Say whether the cluster is well, and name each trouble with its remedy
///
/// Exits 0 if all is well, 1 if the cluster serves but needs attention, and 2 if some requests
/// cannot be served, data is at risk or the nodes cannot be asked. docs/health.md lists the
/// troubles.
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// An ordinary error would exit 1, which here says that the cluster serves.
pub fn run(args: Args, config: &ConfigPath) -> ! {
    let severity = judge_and_print(args, config).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        Severity::Critical
    });
    std::process::exit(severity as i32)
}

fn judge_and_print(args: Args, config: &ConfigPath) -> anyhow::Result<Severity> {
    let cluster = config.cluster()?;
    let survey = block_on(async { Ok(admin::status(&cluster).await?) })?;
    let health = Health::of(&survey, SystemTime::now());
    let text = match args.json {
        true => serde_json::to_string(&health)?,
        false => describe(&health, usize::MAX),
    };
    // The exit status is the answer, even for a caller that reads no output.
    _ = say!("{text}");
    Ok(health.severity)
}

/// The summary, and then at most `most` troubles. Those of one kind share a remedy, which follows
/// the last of them.
pub fn describe(health: &Health, most: usize) -> String {
    let (shown, more) = health.troubles.split_at(most.min(health.troubles.len()));
    let mut lines = vec![format!("{}.", health.summary)];
    for alike in shown.chunk_by(|one, other| one.kind == other.kind) {
        lines.extend(alike.iter().map(headline));
        lines.push(format!("    {}", alike[0].remedy));
    }
    if !more.is_empty() {
        lines.push(format!("and {} more; see them with `gridlog health`", more.len()));
    }
    lines.join("\n")
}

/// A trouble in one line, without its remedy.
pub fn headline(Trouble { severity, subjects, detail, .. }: &Trouble) -> String {
    format!("{severity}: {}: {detail}", some_of(subjects))
}
