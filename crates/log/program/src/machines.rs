//! The state machines that a program can run.

use std::path::Path;

use anyhow::anyhow;
use futures_util::future::LocalBoxFuture;
use gridlog_backup::{Grounds, Manifest, Place, Replayed};
use gridlog_cluster::{Config, stock};
use gridlog_log_client::Cluster;
use gridlog_node::{NodeError, Options, Planner};
use gridlog_protocol::LogFormat;
use gridlog_protocol::access::{Gate, NO_VOLUMES};
use gridlog_protocol::{MachineId, Member, StateMachine};
use indicatif::ProgressBar;

/// A state machine, with all the work that needs its type: running a node, and replaying a backup.
#[derive(Clone, Copy)]
pub struct Machine {
    id: MachineId,
    gate: Gate,
    later_gate: Option<(LogFormat, Gate)>,
    is_renewal: fn(&[u8]) -> bool,
    planner: Option<Planner>,
    pub(crate) after_upgrade: Option<AfterUpgrade>,
    run_node: fn(&Config, &[Options]) -> Result<(), NodeError>,
    pub(crate) restore: Restore,
    pub(crate) check: Check<Replayed>,
    pub(crate) check_volumes: Check<()>,
}

type AfterUpgrade = fn(Cluster) -> LocalBoxFuture<'static, anyhow::Result<()>>;

type Replaying<'a, T> = LocalBoxFuture<'a, Result<T, gridlog_backup::Error>>;

/// [`gridlog_backup::restore`], for one machine.
type Restore = for<'a> fn(
    &'a Place,
    &'a Manifest,
    &'a Config,
    &'a [&'a Member],
    &'a Path,
    Grounds<'a>,
    &'a ProgressBar,
) -> Replaying<'a, Replayed>;

/// [`gridlog_backup::check`] or [`gridlog_backup::check_volumes`], for one machine.
type Check<T> = for<'a> fn(&'a Place, &'a Manifest, &'a Path, &'a ProgressBar) -> Replaying<'a, T>;

impl Machine {
    pub fn of<S: StateMachine>() -> Machine {
        Machine {
            id: MachineId::of::<S>(),
            gate: NO_VOLUMES,
            later_gate: None,
            is_renewal: |_| false,
            planner: None,
            after_upgrade: None,
            run_node: gridlog_node::run_together::<S>,
            restore: |place, manifest, config, members, dir, grounds, progress| {
                Box::pin(gridlog_backup::restore::<S>(
                    place, manifest, config, members, dir, grounds, progress,
                ))
            },
            check: |place, manifest, scratch, progress| {
                Box::pin(gridlog_backup::check::<S>(place, manifest, scratch, progress))
            },
            check_volumes: |place, manifest, scratch, progress| {
                Box::pin(gridlog_backup::check_volumes::<S>(place, manifest, scratch, progress))
            },
        }
    }

    /// Lets `gate` judge the requests of clients whose certificates name only some volumes.
    /// Without one, such clients may do nothing.
    pub fn with_gate(self, gate: Gate) -> Machine {
        Machine { gate, ..self }
    }

    /// Replaces the gate once the log has `format`, so that a rolling upgrade denies nothing new.
    pub fn with_later_gate(self, format: LogFormat, gate: Gate) -> Machine {
        Machine { later_gate: Some((format, gate)), ..self }
    }

    /// Says which commands only keep a lease alive. A shard that slows its writes to catch up lets those pass.
    pub fn with_renewals(self, is_renewal: fn(&[u8]) -> bool) -> Machine {
        Machine { is_renewal, ..self }
    }

    /// Runs `planner` on the node that leads.
    pub fn with_planner(self, planner: Planner) -> Machine {
        Machine { planner: Some(planner), ..self }
    }

    /// Has `upgrade finish` run `step` once the log has its new format. A repeat must be harmless.
    pub fn after_upgrade(self, step: AfterUpgrade) -> Machine {
        Machine { after_upgrade: Some(step), ..self }
    }

    pub fn id(&self) -> MachineId {
        self.id
    }

    pub(crate) fn run_node(&self, config: &Config, members: Vec<Options>) -> Result<(), NodeError> {
        let Machine { gate, later_gate, is_renewal, planner, .. } = *self;
        let complete = |options| Options { gate, later_gate, is_renewal, planner, ..options };
        (self.run_node)(config, &Vec::from_iter(members.into_iter().map(complete)))
    }
}

/// A program's machines. There is at least one, and the first is the default.
#[derive(Clone)]
pub struct Machines(Vec<Machine>);

impl Machines {
    pub fn new(default: Machine) -> Machines {
        Machines(vec![default])
    }

    pub fn add(&mut self, machine: Machine) {
        self.0.push(machine);
    }

    pub fn default_id(&self) -> MachineId {
        self.0[0].id
    }

    /// The machine with this name and version.
    pub fn find(&self, id: MachineId) -> anyhow::Result<&Machine> {
        self.0.iter().find(|machine| machine.id == id).ok_or_else(|| {
            let ids: Vec<_> = self.0.iter().map(|machine| machine.id.to_string()).collect();
            anyhow!(
                "this program has the state machine{} {}, not {id}; \
                 use a program that was built with that one (see docs/state-machines.md)",
                if ids.len() > 1 { "s" } else { "" },
                ids.join(", "),
            )
        })
    }

    /// The machine that takes over a backup of `old`, which may be of an earlier version.
    pub fn successor_of(&self, old: MachineId) -> MachineId {
        self.named(old.name()).unwrap_or(old)
    }

    /// Makes a command's `--machine` list these machines, and take a bare name for the version here.
    pub fn offer_to(&self, command: clap::Command) -> clap::Command {
        let names: Vec<_> = self.0.iter().map(|machine| machine.id.name()).collect();
        let help =
            format!("The service to replicate: {} [default: {}]", names.join(", "), names[0]);
        let machines = self.clone();
        let parse =
            move |text: &str| machines.named(text).map_or_else(|| stock::parse_machine(text), Ok);
        command.mut_arg("machine", |arg| arg.help(help).value_parser(parse))
    }

    fn named(&self, name: &str) -> Option<MachineId> {
        self.0.iter().map(Machine::id).find(|id| id.name() == name)
    }
}
