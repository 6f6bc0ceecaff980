//! Every threshold and period that the planner goes by. None of them can change an answer.

use std::time::Duration;

use gridlog_metadata::api::{
    MAX_RANGES_PER_DIRECTORY, MAX_REHOMED_DIRECTORIES, MAX_SPLIT_DIRECTORIES,
};

/// The planner splits no directory that has more names than this in its path. Only a rename does.
pub const MAX_CUT_DEPTH: usize = 128;

/// Loads are shares of one thread. Each limit for merging is well below the one for splitting, so
/// that what has been merged is not soon split again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    /// How often the planner looks at the cluster.
    pub round: Duration,
    /// How long a volume gets no job for the same reason, after one has failed. A job fails once one
    /// of its shards has been silent for as long.
    pub rest_after_failure: Duration,

    /// The planner's memory for routing tables: for one volume's, and for all together.
    pub window_bytes: usize,
    pub tables_bytes: usize,
    /// Its memory for what each holder has below each split directory. As much again is
    /// divided equally between the volumes.
    pub shares_bytes: usize,

    /// A partition is split once it is larger than this.
    pub partition_bytes: u64,
    /// A partition with less load than this is never split for its load.
    pub busy: f32,
    /// No piece is made for less load than this.
    pub least_piece: f32,
    /// The most pieces that one partition is cut into at a time.
    pub most_pieces: usize,
    /// Once a volume is spread over this many partitions, further pieces go to those.
    pub most_holders: usize,
    /// No cut is made for load once a routing table has this many rows. The rest is left to renames.
    pub most_split_directories: u32,

    /// Two parts are merged only if together they have less than this share of `partition_bytes`,
    /// and their recent peaks of load less than this share of `busy`.
    pub merged_share: f32,
    /// A split directory is gathered in one partition if that moves no more than this.
    pub gathered_bytes: u64,
    /// If more split directories than this would stay, larger ones are gathered too. It leaves a
    /// directory few enough to be renamed to another volume.
    pub kept_directories: usize,
    /// A directory with more ranges than this loses those that are nearly empty.
    pub kept_ranges: usize,
    /// How long a split directory is left alone once it has appeared, so that the rename or the
    /// move that split it can finish. A volume's cuts are not judged for as long after a move.
    pub settle: Duration,
    /// How long a boundary stays if this planner made it. A busy spell is remembered about as long.
    pub keep_own_boundary: Duration,
    /// How long any other boundary stays, since an operator or an import may have made it.
    pub keep_other_boundary: Duration,
    /// How long a cut for load must seem to do harm before it is undone.
    pub trial: Duration,
    /// Splits for load may move a volume twice over at once, and then once in each such period.
    pub move_allowance_period: Duration,

    /// The size that a transfer aims for.
    pub transfer_bytes: u32,
}

const MINUTE: Duration = Duration::from_secs(60);

impl Limits {
    pub const USUAL: Limits = Limits {
        round: Duration::from_secs(1),
        rest_after_failure: Duration::from_secs(5),
        window_bytes: 28 << 20,
        tables_bytes: 48 << 20,
        shares_bytes: 8 << 20,
        partition_bytes: 1 << 30,
        busy: 0.25,
        least_piece: 0.015,
        most_pieces: 32,
        most_holders: 448,
        most_split_directories: MAX_SPLIT_DIRECTORIES / 4 * 3,
        merged_share: 0.5,
        gathered_bytes: 16 << 20,
        kept_directories: MAX_REHOMED_DIRECTORIES as usize / 2,
        kept_ranges: MAX_RANGES_PER_DIRECTORY / 2,
        settle: Duration::from_secs(5),
        keep_own_boundary: MINUTE.saturating_mul(5),
        keep_other_boundary: MINUTE.saturating_mul(60),
        trial: Duration::from_secs(10),
        move_allowance_period: MINUTE.saturating_mul(10),
        transfer_bytes: 384 << 10,
    };

    /// For tests. A few files are too many for a partition, and anything is small enough to merge,
    /// so even an idle volume is split, moved and merged for ever.
    pub const TINY: Limits = Limits {
        round: Duration::from_millis(100),
        rest_after_failure: Duration::from_millis(100),
        partition_bytes: 512,
        busy: 0.002,
        least_piece: 0.0005,
        most_pieces: 4,
        most_holders: 6,
        merged_share: f32::INFINITY,
        gathered_bytes: u64::MAX,
        kept_ranges: 6,
        settle: Duration::from_millis(200),
        keep_own_boundary: Duration::from_millis(300),
        keep_other_boundary: Duration::from_millis(500),
        trial: Duration::from_millis(200),
        move_allowance_period: Duration::from_millis(100),
        transfer_bytes: 512,
        ..Limits::USUAL
    };
}
