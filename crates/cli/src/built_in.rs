//! The state machines that this program can run.

use anyhow::bail;
use gridlog_cluster::stock;
use gridlog_protocol::{MachineId, StateMachine};

#[derive(Clone, Copy)]
pub enum BuiltIn {
    Metadata,
    Kv,
}

impl BuiltIn {
    /// The machine with this name and version.
    pub fn find(machine: MachineId) -> anyhow::Result<BuiltIn> {
        match machine {
            stock::METADATA => Ok(BuiltIn::Metadata),
            stock::KV => Ok(BuiltIn::Kv),
            _ => bail!(
                "this program has the state machines {} and {}, not {machine}; \
                 use a program that was built with that one (see docs/state-machines.md)",
                stock::METADATA,
                stock::KV,
            ),
        }
    }

    /// The machine that takes over a backup of `machine`, which may be of an earlier version.
    pub fn successor_of(machine: MachineId) -> MachineId {
        match machine.name() {
            gridlog_metadata::Namespace::NAME => stock::METADATA,
            gridlog_kv::Store::NAME => stock::KV,
            _ => machine,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The `cluster` crate depends on neither machine, so it repeats their names and versions.
    #[test]
    fn configurations_name_the_machines_as_they_name_themselves() {
        assert_eq!(stock::METADATA, MachineId::of::<gridlog_metadata::Namespace>());
        assert_eq!(stock::KV, MachineId::of::<gridlog_kv::Store>());
    }
}
