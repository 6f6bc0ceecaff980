//! A module for each command of the services. The log's own are in `gridlog_program`.

mod demo;
mod files;
mod gateway;
mod import;
mod kv;
mod past;
mod pipe;
mod remains;
mod rollback;
mod split;
mod stream;
mod volume;
mod walk;
mod watch;

use gridlog_program::{Commands, ConfigPath};

// In the order that `--help` lists them.
#[derive(clap::Subcommand)]
pub enum Command {
    #[command(display_order = 0)]
    Demo(demo::Args),
    Gateway(gateway::Args),
    #[command(flatten)]
    Files(files::Command),
    Txn(files::txn::Args),
    #[command(flatten)]
    Walk(walk::Command),
    Pipe(pipe::Args),
    Watch(watch::Args),
    Import(import::Args),
    Rollback(rollback::Args),
    Remains(remains::Args),
    Volume(volume::Args),
    Split(split::Args),
    Stream(stream::Args),
    Kv(kv::Args),
    Bench(gridlog_bench::Args),
    Chaos(gridlog_check::chaos::Args),
    Drill(gridlog_check::drill::Args),
    History(gridlog_check::history::command::Args),
}

impl Commands for Command {
    fn run(self, config: &ConfigPath) -> anyhow::Result<()> {
        match self {
            Command::Demo(args) => demo::run(args),
            Command::Gateway(args) => gateway::run(args, config),
            Command::Files(command) => files::run(command, config),
            Command::Txn(args) => files::txn::run(args, config),
            Command::Walk(command) => walk::run(command, config),
            Command::Pipe(args) => pipe::run(args, config),
            Command::Watch(args) => watch::run(args, config),
            Command::Import(args) => import::run(args, config),
            Command::Rollback(args) => rollback::run(args, config),
            Command::Remains(args) => remains::run(args, config),
            Command::Volume(args) => volume::run(args, config),
            Command::Split(args) => split::run(args, config),
            Command::Stream(args) => stream::run(args, config),
            Command::Kv(args) => kv::run(args, config),
            Command::Bench(args) => gridlog_bench::run(args, || config.load()),
            Command::Chaos(args) => gridlog_check::chaos::run(args, &std::env::current_exe()?),
            Command::Drill(args) => gridlog_check::drill::run(args, &std::env::current_exe()?),
            Command::History(args) => gridlog_check::history::command::run(args, || config.load()),
        }
    }

    fn is_busy(&self) -> bool {
        matches!(self, Command::Gateway(_) | Command::Bench(_))
    }
}
