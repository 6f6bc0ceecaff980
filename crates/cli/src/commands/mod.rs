//! A module for each command.

mod backup;
mod certs;
mod completions;
mod demo;
mod files;
mod gateway;
mod grid;
mod health;
mod host;
mod import;
mod init;
mod kv;
mod member;
mod node;
mod pipe;
mod restore;
mod settings;
mod shard;
mod split;
mod status;
mod up;
mod verify;
mod volume;
mod vouch;
mod watch;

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
    Host(host::Args),
    Gateway(gateway::Args),
    Status(status::Args),
    Health(health::Args),
    Verify(verify::Args),
    #[command(flatten)]
    Files(files::Command),
    Pipe(pipe::Args),
    Watch(watch::Args),
    Import(import::Args),
    Backup(backup::Args),
    Restore(restore::Args),
    Kv(kv::Args),
    Member(member::Args),
    Grid(grid::Args),
    Shard(shard::Args),
    Volume(volume::Args),
    Split(split::Args),
    Settings(settings::Args),
    Vouch(vouch::Args),
    Bench(gridlog_bench::Args),
    Chaos(gridlog_check::chaos::Args),
    Drill(gridlog_check::drill::Args),
    History(gridlog_check::history::command::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, config: &ConfigPath) -> anyhow::Result<()> {
        if matches!(self, Command::Node(_) | Command::Gateway(_) | Command::Bench(_)) {
            crate::heap::keep_while_busy()?;
        }
        // Only now, because it starts a thread.
        gridlog_cluster::exit_with_launcher();
        match self {
            Command::Demo(args) => demo::run(args),
            Command::Up(args) => up::run(args),
            Command::Init(args) => init::run(args),
            Command::Certs(args) => certs::run(args, config),
            Command::Format(args) => node::format(args, config),
            Command::Node(args) => node::run(args, config),
            Command::Host(args) => host::run(args, config),
            Command::Gateway(args) => gateway::run(args, config),
            Command::Status(args) => status::run(args, config),
            Command::Health(args) => health::run(args, config),
            Command::Verify(args) => verify::run(args, config),
            Command::Files(command) => files::run(command, config),
            Command::Pipe(args) => pipe::run(args, config),
            Command::Watch(args) => watch::run(args, config),
            Command::Import(args) => import::run(args, config),
            Command::Backup(args) => backup::run(args, config),
            Command::Restore(args) => restore::run(args, config),
            Command::Kv(args) => kv::run(args, config),
            Command::Member(args) => member::run(args, config),
            Command::Grid(args) => grid::run(args, config),
            Command::Shard(args) => shard::run(args, config),
            Command::Volume(args) => volume::run(args, config),
            Command::Split(args) => split::run(args, config),
            Command::Settings(args) => settings::run(args, config),
            Command::Vouch(args) => vouch::run(args, config),
            Command::Bench(args) => gridlog_bench::run(args, || config.load()),
            Command::Chaos(args) => gridlog_check::chaos::run(args, &std::env::current_exe()?),
            Command::Drill(args) => gridlog_check::drill::run(args, &std::env::current_exe()?),
            Command::History(args) => gridlog_check::history::command::run(args, || config.load()),
            Command::Completions(args) => completions::run(args),
        }
    }
}
