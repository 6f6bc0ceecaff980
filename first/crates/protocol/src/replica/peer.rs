//! What a replica that the log has left behind asks of another of its shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::value::Value;
use crate::{PartitionId, Slot};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// What follows this slot? The answer is `Slots`, or `Files` if they are no longer kept.
    After(Slot),
    Chunk {
        file: FileInfo,
        offset: u64,
    },
    /// A file did not match its hash, so write your checkpoint afresh.
    Spoiled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The slots that follow, in order, and whether there are more where they came from.
    Slots {
        values: Vec<Value>,
        more: bool,
    },
    /// A checkpoint of a later slot, which is handed out in chunks of this size.
    Files {
        files: Vec<FileInfo>,
        chunk_bytes: u32,
    },
    Chunk(Bytes),
    /// A compaction has replaced the file.
    Replaced,
    /// Ask somebody else.
    Unable,
}

/// One of the files of a checkpoint. They sort in the order in which they may be replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileId {
    /// The image of one large partition.
    Image(PartitionId),
    /// The images of the small partitions in one range.
    Pack(u16),
    /// The common state. The journal carries on from its slot.
    Base,
}

/// One version of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    pub id: FileId,
    /// The latest slot that anything in it is as of.
    pub slot: Slot,
    pub bytes: u64,
    pub hash: u64,
}
