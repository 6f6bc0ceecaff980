//! A module for each command.

mod completions;
mod init;
mod node;

use crate::common::ConfigPath;

#[derive(clap::Subcommand)]
pub enum Command {
    Bench(gridlog_bench::Args),
    Init(init::Args),
    Format(node::FormatArgs),
    Node(node::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, config: &ConfigPath) -> anyhow::Result<()> {
        let _ = ConfigPath::load;
        let _ = config;
        match self {
            Command::Bench(args) => gridlog_bench::run(args, || config.load()),
            Command::Format(args) => node::format(args, config),
            Command::Node(args) => node::run(args, config),
            Command::Init(args) => init::run(args),
            Command::Completions(args) => completions::run(args),
        }
    }
}
