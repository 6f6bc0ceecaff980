//! `gridlog node` and `gridlog format`

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use gridlog_cluster::Machine;
use gridlog_node::Options;
use tracing_subscriber::EnvFilter;

use crate::common::ConfigPath;

/// Run one node
///
/// This is also how a node comes back after a crash, with its disk, an old one or none: it catches
/// up before it votes or answers. SIGTERM hands over its work and stops it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: Node,
    /// Listen here, while others still call the address in the membership
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The same, for metrics and health checks
    #[arg(long, value_name = "HOST:PORT")]
    http_listen: Option<String>,
    /// Give your word that this disk was not restored from an older copy
    ///
    /// An acceptor then counts in elections before it has caught up. If the word is false,
    /// acknowledged writes can be lost.
    #[arg(long)]
    trust_disk: bool,
    /// Listen beyond loopback without TLS: anybody who can connect then controls the cluster
    #[arg(long, env = "GRIDLOG_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    insecure: bool,
    /// What to log: a level, or a list such as info,gridlog_transport=debug
    #[arg(long, env = "GRIDLOG_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
}

/// Prepare an acceptor's folder for a cluster that has never run
///
/// Do this once, before the cluster's first start. Never do it to replace a lost disk: start the
/// node with an empty folder, and it catches up.
#[derive(clap::Args)]
pub struct FormatArgs {
    #[command(flatten)]
    node: Node,
}

#[derive(clap::Args)]
struct Node {
    /// The node's name in the membership
    #[arg(long)]
    name: String,
    /// The node's own folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let config = config.load()?;
    start_logging(&args.log, args.log_json)?;
    abort_on_panic();
    let options = Options {
        listen: args.listen,
        http_listen: args.http_listen,
        trust_disk: args.trust_disk,
        insecure: args.insecure,
        ..Options::new(args.node.name, args.node.data)
    };
    match config.machine {
        Machine::Metadata => {
            let options = Options { gate: gridlog_metadata::stays_within, ..options };
            gridlog_node::run::<gridlog_metadata::Namespace>(&config, &options)?;
        }
        Machine::Kv => gridlog_node::run::<gridlog_kv::Store>(&config, &options)?,
    }
    Ok(())
}

pub fn format(FormatArgs { node }: FormatArgs, config: &ConfigPath) -> anyhow::Result<()> {
    Ok(gridlog_node::format(&config.load()?, &Options::new(node.name, node.data))?)
}

fn start_logging(filter: &str, json: bool) -> anyhow::Result<()> {
    let logs = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_new(filter)?)
        .with_writer(io::stderr)
        // A log on a full disk must not take the node down.
        .log_internal_errors(false);
    if json {
        logs.json().flatten_event(true).init();
    } else {
        logs.with_ansi(io::stderr().is_terminal()).init();
    }
    Ok(())
}

/// A node must not limp on without one of its threads, whichever profile it was built with.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
