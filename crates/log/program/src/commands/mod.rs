//! A module for each command of the log.

mod archive;
mod audit;
pub(crate) mod backup;
mod certs;
mod completions;
mod grid;
mod healing;
mod health;
mod host;
mod init;
mod machine;
mod member;
mod node;
mod restore;
mod settings;
mod shard;
mod status;
mod up;
mod upgrade;
mod verify;
mod vouch;

use crate::{Commands, ConfigPath, Program};

// In the order that `--help` lists them.
#[derive(clap::Subcommand)]
pub enum Command<C: Commands> {
    Up(up::Args),
    Init(init::Args),
    Certs(certs::Args),
    Format(node::FormatArgs),
    Node(node::Args),
    Host(host::Args),
    Status(status::Args),
    Health(health::Args),
    Verify(verify::Args),
    Audit(audit::Args),
    Backup(backup::Args),
    Archive(archive::Args),
    Restore(restore::Args),
    Member(member::Args),
    Grid(grid::Args),
    Shard(shard::Args),
    Settings(settings::Args),
    Healing(healing::Args),
    Upgrade(upgrade::Args),
    Vouch(vouch::Args),
    #[command(flatten)]
    Own(C),
    Completions(completions::Args),
}

impl<C: Commands> Command<C> {
    pub fn run(self, program: &Program, config: &ConfigPath) -> anyhow::Result<()> {
        if matches!(self, Command::Node(_) | Command::Archive(_))
            || matches!(&self, Command::Own(own) if own.is_busy())
        {
            crate::heap::keep_while_busy()?;
        }
        // Only now, because it starts a thread.
        gridlog_cluster::exit_with_launcher();
        let machines = &program.machines;
        match self {
            Command::Up(args) => up::run(args, config, machines),
            Command::Init(args) => init::run(args, config, machines),
            Command::Certs(args) => certs::run(args, config),
            Command::Format(args) => node::format(args, config),
            Command::Node(args) => node::run(args, config, machines),
            Command::Host(args) => host::run(args, config, machines),
            Command::Status(args) => status::run(args, config),
            Command::Health(args) => health::run(args, config),
            Command::Verify(args) => verify::run(args, config),
            Command::Audit(args) => audit::run(args, config),
            Command::Backup(args) => backup::run(args, config, machines),
            Command::Archive(args) => archive::run(args, config),
            Command::Restore(args) => restore::run(args, config, machines),
            Command::Member(args) => member::run(args, config),
            Command::Grid(args) => grid::run(args, config),
            Command::Shard(args) => shard::run(args, config),
            Command::Settings(args) => settings::run(args, config),
            Command::Healing(args) => healing::run(args, config),
            Command::Upgrade(args) => upgrade::run(args, config, machines),
            Command::Vouch(args) => vouch::run(args, config),
            Command::Own(command) => command.run(config),
            Command::Completions(args) => completions::run(args, program.command_line::<C>()),
        }
    }
}
