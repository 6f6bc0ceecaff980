//! What a replica that the log has left behind asks of another of its shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::value::Value;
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
    /// What would you restart from? The answer is `Files`, however far back the journal goes.
    Checkpoint,
    /// What follows `after`, no further than `through`? The answer is `Slots`, or `Unable`.
    Between {
        after: Slot,
        through: Slot,
    },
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
        /// No earlier than the last change of placement that the files reflect.
        placed_at: Slot,
    },
    Chunk(Bytes),
    /// A compaction has replaced the file.
    Replaced,
    /// Ask somebody else.
    Unable,
}

/// One of the files of a checkpoint. They sort in the order in which they may be replaced.
///
/// A backup's `manifest.json` spells these out, so they keep the names that release 0.1 wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileId {
    /// The image of one large partition.
    #[serde(rename = "Image")]
    Snapshot(PartitionId),
    /// The images of the small partitions in one range.
    #[serde(rename = "Pack")]
    Bundle(u16),
    /// The common state. The journal carries on from its slot.
    #[serde(rename = "Base")]
    Manifest,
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
