//! The name and version of a state machine.
//!
//! Commands and checkpoints are plain bytes, which another state machine would misread without
//! noticing. So data folders, checkpoints, backups and connections all carry a [`MachineId`].

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::StateMachine;

const MAX_NAME_BYTES: usize = 28;

/// A [`StateMachine::NAME`] and a [`StateMachine::VERSION`], written `NAME@VERSION`.
///
/// The name is 1 to 28 ASCII letters, digits, `-`, `_` or `.`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "(String, u32)", into = "(String, u32)")]
pub struct MachineId {
    /// Padded with zeros.
    name: [u8; MAX_NAME_BYTES],
    version: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a state machine's name is 1 to {MAX_NAME_BYTES} ASCII letters, digits, `-`, `_` or `.`")]
pub struct BadMachineName;

/// The error for data or a peer that belongs to a different state machine than the one expected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("is for the state machine {found}, not {wanted}")]
pub struct MachineMismatch {
    pub found: MachineId,
    pub wanted: MachineId,
}

impl MachineId {
    pub const fn new(name: &str, version: u32) -> Result<MachineId, BadMachineName> {
        let name = name.as_bytes();
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return Err(BadMachineName);
        }
        let (mut padded, mut index) = ([0; MAX_NAME_BYTES], 0);
        while index < name.len() {
            if !name[index].is_ascii_alphanumeric() && !matches!(name[index], b'-' | b'_' | b'.') {
                return Err(BadMachineName);
            }
            padded[index] = name[index];
            index += 1;
        }
        Ok(MachineId { name: padded, version })
    }

    /// As [`new`](Self::new), for a name in the source code. Panics if the name is not valid.
    pub const fn constant(name: &str, version: u32) -> MachineId {
        match MachineId::new(name, version) {
            Ok(machine) => machine,
            Err(BadMachineName) => panic!("the state machine's name is not valid"),
        }
    }

    /// The ID of `S`. An invalid name fails to compile.
    pub const fn of<S: StateMachine>() -> MachineId {
        const { MachineId::constant(S::NAME, S::VERSION) }
    }

    pub fn name(&self) -> &str {
        str::from_utf8(&self.name).expect("a name is ASCII").trim_end_matches('\0')
    }

    pub fn version(&self) -> u32 {
        self.version
    }

    /// Fails unless this is the machine that the caller wants, in name and in version.
    pub fn must_be(self, wanted: MachineId) -> Result<(), MachineMismatch> {
        if self == wanted { Ok(()) } else { Err(MachineMismatch { found: self, wanted }) }
    }
}

impl TryFrom<(String, u32)> for MachineId {
    type Error = BadMachineName;

    fn try_from((name, version): (String, u32)) -> Result<MachineId, BadMachineName> {
        MachineId::new(&name, version)
    }
}

impl From<MachineId> for (String, u32) {
    fn from(machine: MachineId) -> (String, u32) {
        (machine.name().into(), machine.version)
    }
}

impl fmt::Display for MachineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.name(), self.version)
    }
}

impl fmt::Debug for MachineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
