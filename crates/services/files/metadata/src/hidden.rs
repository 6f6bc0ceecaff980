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
/// Begins the top-level name of a volume's queue of dead files.
pub const QUEUE: &str = "\0queue-";

pub fn is_hidden(name: &[u8]) -> bool {
    let has_prefix = [DEAD, TRASH, QUEUE].iter().any(|prefix| name.starts_with(prefix.as_bytes()));
    has_prefix && name.is_ascii() && name.len() <= MAX_NAME_BYTES && !name.contains(&b'/')
}

/// The path of a volume's trash. It states the volume's home partition, which is its own too.
pub fn trash_of(volume: &str) -> String {
    path_for(TRASH, volume)
}

/// The name that a volume and its trash have in common, given the top-level name of either.
pub fn family_of(top: &str) -> String {
    if is_hidden(top.as_bytes()) { top.into() } else { trash_of(top)[1..].into() }
}

/// The path of the queue for the files below a top-level name: a volume, a trash or a dead directory.
pub fn queue_of(top: &str) -> String {
    let of_dead = || Some(top.strip_prefix(DEAD)?.split_once('-').unwrap_or_default().1);
    match top.strip_prefix(TRASH).or_else(of_dead) {
        Some(key) => format!("/{QUEUE}{key}"),
        None => path_for(QUEUE, top),
    }
}

/// The name of a dead directory whose files go to the queue at this path, if to any.
pub fn dead_name(number: u64, queue: Option<&str>) -> String {
    match queue {
        Some(queue) => format!("{DEAD}{number:x}-{}", &queue[1 + QUEUE.len()..]),
        None => format!("{DEAD}{number:x}"),
    }
}

/// A key stands for the volume, whose own name may be too long to follow a prefix. Every `txn` needs
/// such a path, and `format!` takes several times as long.
fn path_for(prefix: &str, volume: &str) -> String {
    let (home, hash) =
        (u32::from(PartitionId::of(volume.as_bytes()).0), xxh3_128(volume.as_bytes()));
    let mut path = Vec::with_capacity(64);
    path.push(b'/');
    path.extend_from_slice(prefix.as_bytes());
    path.extend([10_000, 1000, 100, 10, 1].map(|place| b'0' + (home / place % 10) as u8));
    path.push(b'-');
    path.extend(
        hash.to_le_bytes().map(|byte| [b'a' + (byte & 15), b'a' + (byte >> 4)]).as_flattened(),
    );
    String::from_utf8(path).expect("it is ASCII")
}

#[cold]
pub fn home_of_trash(name: &str) -> Option<PartitionId> {
    name.strip_prefix(TRASH)?.split_once('-')?.0.parse().ok().map(PartitionId)
}
