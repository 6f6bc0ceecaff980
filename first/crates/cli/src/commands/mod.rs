//! A module for each command.

mod certs;
mod completions;
mod demo;
mod files;
mod grid;
mod import;
mod init;
mod kv;
mod member;
mod node;
mod pipe;
mod status;
mod up;
mod verify;
mod vouch;

use crate::common::ConfigPath;

/// In the order that `--help` lists them.
#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Up(up::Args),
    Init(init::Args),
    Certs(certs::Args),
    Format(node::FormatArgs),
    Node(node::Args),
    Status(status::Args),
    Verify(verify::Args),
    #[command(flatten)]
    Files(files::Command),
    Pipe(pipe::Args),
    Import(import::Args),
    Kv(kv::Args),
    Member(member::Args),
    Grid(grid::Args),
    Vouch(vouch::Args),
    Bench(gridlog_bench::Args),
    Chaos(gridlog_check::chaos::Args),
    History(gridlog_check::history::command::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, config: &ConfigPath) -> anyhow::Result<()> {
        match self {
            Command::Demo(args) => demo::run(args),
            Command::Up(args) => up::run(args),
            Command::Init(args) => init::run(args),
            Command::Certs(args) => certs::run(args, config),
            Command::Format(args) => node::format(args, config),
            Command::Node(args) => node::run(args, config),
            Command::Status(args) => status::run(args, config),
            Command::Verify(args) => verify::run(args, config),
            Command::Files(command) => files::run(command, config),
            Command::Pipe(args) => pipe::run(args, config),
            Command::Import(args) => import::run(args, config),
            Command::Kv(args) => kv::run(args, config),
            Command::Member(args) => member::run(args, config),
            Command::Grid(args) => grid::run(args, config),
            Command::Vouch(args) => vouch::run(args, config),
            Command::Bench(args) => gridlog_bench::run(args, || config.load()),
            Command::Chaos(args) => gridlog_check::chaos::run(args, &std::env::current_exe()?),
            Command::History(args) => gridlog_check::history::command::run(args, || config.load()),
            Command::Completions(args) => completions::run(args),
        }
    }
}
