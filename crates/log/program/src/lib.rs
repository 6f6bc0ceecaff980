//! The command line of the log, for a program that replicates any state machine.
//!
//! [`main`] gives a program every command that runs and operates a cluster: `up`, `init`, `node`,
//! `host`, `status`, `health`, `member`, `certs`, `backup`, `restore` and the rest. A [`Program`]
//! can also have several machines, and [`Commands`] of its own. `gridlog` is such a program.
//!
//! Results go to standard output, and everything else to standard error. This crate sets the
//! program's global allocator, because a replica's memory limit depends on [how that behaves](heap).
//! The public modules are for writing commands.

mod commands;
pub mod common;
pub mod escape;
pub mod heap;
pub mod logging;
mod machines;
pub mod moment;
pub mod mover;
mod naming;
pub mod operator;
mod removed_keys;
mod residents;
mod supervisor;
pub mod table;

use std::io;
use std::process::ExitCode;

use clap::{Args, FromArgMatches, Subcommand};
use gridlog_node::NodeError;
use gridlog_protocol::{Draft, Formats, StateMachine};

use crate::commands::Command;
pub use crate::common::ConfigPath;
pub use crate::machines::Machine;
use crate::machines::Machines;

/// Runs the command that the program was given, for clusters that replicate `S`.
pub fn main<S: StateMachine>() -> ExitCode {
    Program::new(Machine::of::<S>()).main::<NoCommands>()
}

/// The version of gridlog and the log formats that it serves, such as `0.4.0 (log formats 5 to 6, draft 4)`.
pub fn release() -> String {
    format!("{} (log {}, draft {})", env!("CARGO_PKG_VERSION"), Formats::SERVED, Draft::OURS)
}

/// A program's own commands, which `--help` lists after those of the log.
pub trait Commands: Subcommand {
    fn run(self, config: &ConfigPath) -> anyhow::Result<()>;

    /// Whether the command runs for long under load, and should [keep its free memory](heap).
    fn is_busy(&self) -> bool {
        false
    }
}

/// For a program that has only the commands of the log.
#[derive(Subcommand)]
pub enum NoCommands {}

impl Commands for NoCommands {
    fn run(self, _: &ConfigPath) -> anyhow::Result<()> {
        match self {}
    }
}

/// The state machines that a program can run, and how the program describes itself.
pub struct Program {
    machines: Machines,
    description: clap::Command,
}

impl Program {
    /// A new cluster runs `machine`, unless `--machine` names another.
    pub fn new(machine: Machine) -> Program {
        let (id, release) = (machine.id(), release());
        let description = clap::Command::new(naming::name())
            .about(format!("Runs and operates clusters that replicate the state machine {id}"))
            .version(format!("{id} on gridlog {release}"));
        Program { machines: Machines::new(machine), description }
    }

    /// Adds a machine that `--machine` may name.
    pub fn with(mut self, machine: Machine) -> Program {
        self.machines.add(machine);
        self
    }

    /// Takes the program's name, version and introduction from `description`.
    pub fn described_by(self, description: clap::Command) -> Program {
        Program { description, ..self }
    }

    /// Runs the command that the program was given, which is one of the log's or one of `C`.
    pub fn main<C: Commands>(self) -> ExitCode {
        let matches = self.command_line::<C>().get_matches();
        let config = ConfigPath::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
        let command = Command::<C>::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
        match command.run(&self, &config) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) if is_closed_output(&error) => ExitCode::FAILURE,
            Err(error) => {
                common::remark!("error: {}", naming::in_text(&format!("{error:#}")));
                match error.downcast_ref() {
                    Some(NodeError::Removed(_)) => ExitCode::from(common::EXIT_REMOVED),
                    _ => ExitCode::FAILURE,
                }
            }
        }
    }

    fn command_line<C: Commands>(&self) -> clap::Command {
        let line = Command::<C>::augment_subcommands(self.description.clone());
        let line = ["up", "init", "restore"].into_iter().fold(line, |line, name| {
            line.mut_subcommand(name, |command| self.machines.offer_to(command))
        });
        let line = ConfigPath::augment_args(line);
        naming::in_help(line.subcommand_required(true).arg_required_else_help(true))
    }
}

/// As in `gridlog ls | head`, where there is nothing to explain.
fn is_closed_output(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe)
}
