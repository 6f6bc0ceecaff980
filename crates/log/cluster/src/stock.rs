//! The state machines that the `gridlog` program has built in.
//!
//! A configuration may name any other, for a program that was built with it.

use gridlog_protocol::MachineId;

/// Volumes, directories, files, leases and quotas.
pub const METADATA: MachineId = MachineId::constant("metadata", 1);
/// A key-value store.
pub const KV: MachineId = MachineId::constant("kv", 1);
/// Named streams of records.
pub const STREAM: MachineId = MachineId::constant("stream", 1);

/// Parses `NAME` or `NAME@VERSION`. A bare name means the built-in machine, or else version 1.
pub fn parse_machine(text: &str) -> Result<MachineId, String> {
    if let Some(built_in) =
        [METADATA, KV, STREAM].into_iter().find(|machine| machine.name() == text)
    {
        return Ok(built_in);
    }
    let (name, version) = text.split_once('@').unwrap_or((text, "1"));
    let version = version.parse().map_err(|_| "the version after `@` must be a number")?;
    MachineId::new(name, version).map_err(|bad| bad.to_string())
}
