//! A module for each command.

mod completions;
mod init;

use crate::common::ConfigPath;

#[derive(clap::Subcommand)]
pub enum Command {
    Init(init::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, config: &ConfigPath) -> anyhow::Result<()> {
        let _ = ConfigPath::load;
        let _ = config;
        match self {
            Command::Init(args) => init::run(args),
            Command::Completions(args) => completions::run(args),
        }
    }
}
