//! A module for each command.

mod completions;
mod init;

use crate::common::ConfigPath;

#[derive(clap::Subcommand)]
pub enum Command {
    Bench(gridlog_bench::Args),
    Init(init::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, config: &ConfigPath) -> anyhow::Result<()> {
        let _ = ConfigPath::load;
        let _ = config;
        match self {
            Command::Bench(args) => gridlog_bench::run(args, || config.load()),
            Command::Init(args) => init::run(args),
            Command::Completions(args) => completions::run(args),
        }
    }
}
