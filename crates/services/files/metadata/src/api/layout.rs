//! How a volume is spread over partitions, as the client library and the planner see it.
//!
//! A *split directory* has its names divided into ranges, each owned by one partition. The volume's
//! *home partition* keeps the *routing table*, which lists them. A split directory's *holders* are
//! the partitions that own a range in it or below it.

use gridlog_machine::PartitionId;
use serde::{Deserialize, Serialize};

/// The most split directories that renames and tenants give one volume.
pub const MAX_SPLIT_DIRECTORIES: u32 = 32_768;
/// How many more a split that [makes room](super::Options::makes_room) may add. Entries cannot be moved
/// without splits, so a full table could otherwise be neither merged nor spread.
pub const RESERVED_SPLIT_DIRECTORIES: u32 = MAX_SPLIT_DIRECTORIES / 4;
/// The most names in the path of a split directory, which is the most that any legal path has. A
/// rename can take what is below a directory deeper than that.
pub const MAX_SPLIT_DEPTH: usize = super::MAX_PATH_BYTES / 2;
/// A rename of a split directory gives each of its holders a placeholder for each directory that is
/// above the target and not above the source. This is the most for all holders together.
pub const MAX_ADDED_PLACEHOLDERS: usize = 16_384;
/// The most split directories that one rename takes to another home partition.
pub const MAX_REHOMED_DIRECTORIES: u32 = 4096;
/// The most ranges in one volume.
pub const MAX_RANGES: u32 = 131_072;
/// The most ranges in one directory, which keeps its part of the routing table within one answer.
pub const MAX_RANGES_PER_DIRECTORY: usize = 2048;
/// The most holders that transfers give one volume. Those of two volumes must fit in one transaction.
pub const MAX_HOLDERS: usize = 480;
/// A rename may bring a volume the holders of another, beside the two homes and the two entries'
/// owners. The planner then merges parts until [`MAX_HOLDERS`] are left.
pub const MAX_HOLDERS_AFTER_RENAME: usize = 2 * MAX_HOLDERS + 4;
/// The most encoded entries that one [`Op::Transfer`](super::Op::Transfer) moves.
pub const MAX_TRANSFER_BYTES: usize = 512 << 10;
/// The most encoded entries that a rename between partitions carries in the source's vote.
pub const MAX_CARRIED_BYTES: u32 = 64 << 10;
/// Roughly the most bytes of routes that an answer has beyond those that were asked for.
pub const MAX_EXTRA_ROUTE_BYTES: u32 = 16 << 10;

/// Consecutive ranges of one split directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DirectoryRoutes {
    /// In a long answer about routes this may be only a name, of a child of the directory before.
    /// See [`expand_paths`].
    pub path: String,
    /// At least one, in order. Each ends where the next starts. A directory's first starts at `""`.
    pub ranges: Vec<Range>,
    /// Where the last of `ranges` ends, or `None` if it is the directory's last.
    pub end: Option<String>,
}

/// Gives each directory its whole path. Those along a path of 2,048 names would take 4 MiB to send.
pub fn expand_paths(routes: &mut [DirectoryRoutes]) {
    for index in 1..routes.len() {
        if !routes[index].path.starts_with('/') {
            routes[index].path = format!("{}/{}", routes[index - 1].path, routes[index].path);
        }
    }
}

/// The names from `start` up to, but not including, the start of the next range.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Range {
    pub start: String,
    pub owner: PartitionId,
}

/// How much of a range one transfer can move.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Survey {
    /// The first name that does not fit, or `None` if all do.
    pub end: Option<String>,
    /// The encoded size and the number of the entries that fit, at any depth.
    pub bytes: u64,
    pub entries: u64,
    /// Whether the first child is too large by itself, and must be split. `end` is then its name.
    pub first_is_too_large: bool,
}

/// What one partition holds of a volume, or of a split directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holding {
    pub path: String,
    /// The start and the end of each range that it owns. `None` for a volume that is not split.
    pub ranges: Option<Vec<(String, Option<String>)>>,
    /// The entries that it holds below the directory, at any depth.
    pub entries: u64,
}

/// How the entries below some of a directory's names are distributed over those names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sizes {
    pub groups: Vec<SizeGroup>,
    /// The name to go on from, if the groups stop short of the end.
    pub next: Option<String>,
}

/// Neighbouring children of a directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SizeGroup {
    pub first: String,
    /// These children and the entries below them, at any depth.
    pub entries: u64,
    /// Whether it is a single directory that has more entries than a group should.
    pub is_one_large_directory: bool,
}
