//! The `gridlog` program. Results go to standard output, and everything else to standard error.

mod commands;
mod common;
mod errors;
mod operator;
mod table;

use std::io;
use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated command log, and a file-metadata service on top of it.
///
/// Try `gridlog demo`. To keep a cluster, run `gridlog up` and use it from another terminal.
#[derive(Parser)]
#[command(name = "gridlog", version)]
struct Cli {
    #[command(flatten)]
    config: common::ConfigPath,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    gridlog_cluster::exit_with_launcher();
    let cli = Cli::parse();
    match cli.command.run(&cli.config) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if is_closed_output(&error) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// As in `gridlog ls | head`, where there is nothing to explain.
fn is_closed_output(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe)
}
