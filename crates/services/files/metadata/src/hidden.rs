//! The names of what a partition stores outside the tree.
//!
//! Each begins with NUL, so no client's path can reach it.

use gridlog_machine::PartitionId;
use xxhash_rust::xxh3::xxh3_128;

use crate::api::MAX_NAME_BYTES;

/// An entry has this name for a moment, between two moves of one command.
pub const ASIDE: &str = "\0";
/// Begins the top-level name of a deleted directory that has yet to be freed.
pub const DEAD: &str = "\0dead-";
/// Begins the top-level name of a volume's trash.
pub const TRASH: &str = "\0trash-";

pub fn is_hidden(name: &[u8]) -> bool {
    let has_prefix = name.starts_with(DEAD.as_bytes()) || name.starts_with(TRASH.as_bytes());
    has_prefix && name.is_ascii() && name.len() <= MAX_NAME_BYTES && !name.contains(&b'/')
}

/// The path of a volume's trash. It states the volume's home partition, which is its own too.
pub fn trash_of(volume: &str) -> String {
    let volume = volume.as_bytes();
    format!("/{TRASH}{}-{:x}", PartitionId::of(volume).0, xxh3_128(volume))
}

#[cold]
pub fn home_of_trash(name: &str) -> Option<PartitionId> {
    name.strip_prefix(TRASH)?.split_once('-')?.0.parse().ok().map(PartitionId)
}
