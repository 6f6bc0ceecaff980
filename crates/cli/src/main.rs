//! The `gridlog` program. Results go to standard output, and everything else to standard error.

mod built_in;
mod commands;
mod common;
mod errors;
mod escape;
mod heap;
mod logging;
mod mover;
mod operator;
mod table;

use std::io;
use std::process::ExitCode;
use std::sync::LazyLock;

use anstream::eprintln;
use clap::Parser;
use gridlog_node::NodeError;
use gridlog_protocol::Formats;

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} (log {})", env!("CARGO_PKG_VERSION"), Formats::SERVED));

/// A replicated command log, and a file-metadata service on top of it.
///
/// Try `gridlog demo`. To keep a cluster, run `gridlog up` and use it from another terminal.
#[derive(Parser)]
#[command(name = "gridlog", version = VERSION.as_str())]
struct Cli {
    #[command(flatten)]
    config: common::ConfigPath,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    match cli.command.run(&cli.config) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if is_closed_output(&error) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            match error.downcast_ref() {
                Some(NodeError::Removed(_)) => ExitCode::from(common::EXIT_REMOVED),
                _ => ExitCode::FAILURE,
            }
        }
    }
}

/// As in `gridlog ls | head`, where there is nothing to explain.
fn is_closed_output(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe)
}
