//! The messages of log catch-up and state transfer between replicas of one shard. Backups use them
//! too.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::value::Value;
use crate::{PartitionId, Slot};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// Asks for the slots after this one. The answer is `Slots`, or `Files` if the journal no
    /// longer has them.
    After(Slot),
    Chunk {
        file: FileInfo,
        offset: u64,
    },
    /// Reports that a file did not match its hash, so that the source rewrites its checkpoint.
    Spoiled,
    /// Asks for the current checkpoint. The answer is `Files`, however far back the journal goes.
    Checkpoint,
    /// Asks for the slots after `after`, up to `through`. The answer is `Slots` or `Unable`.
    Between {
        after: Slot,
        through: Slot,
    },
    /// As `After`, but the answer is also `Files` if those are smaller than the part of the journal
    /// that they would let the asker skip.
    QuickestAfter(Slot),
    /// Asks the source to go on keeping its journal, and perhaps its snapshots too. The answer is
    /// `Held`. It follows the answers to all earlier questions, and so shows which were lost.
    Hold {
        snapshots: bool,
    },
    /// As `After(after)`, from a replica that will give up files which it could not load. The answer
    /// is `Unable` unless the source's own disk can recreate the slot `saved`.
    Rebuild {
        after: Slot,
        saved: Slot,
    },
    /// From a salvage: asks a replica that has diverged to answer this connection all the same. The
    /// answer is `OnDisk`.
    DespiteDivergence,
    /// As `Checkpoint`, from a replica that is itself keeping the slots after `kept_after`. If the
    /// manifest is no older than that, the source retains the files when it replaces them. Since format 5.
    RetainedCheckpoint {
        kept_after: Slot,
    },
    /// From an archiver: asks the source to keep the journal after `stored`, as it would for an absent
    /// peer. It takes no hold. Without `after`, the answer is `Held`. With it, the answer is `Slots`,
    /// `Unable` if the next slot has yet to come, or `Replaced` if it has gone. Since format 6.
    Follow {
        archive: u64,
        stored: Slot,
        after: Option<Slot>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The requested slots, in order, and whether the source also has the next one.
    Slots {
        values: Vec<Value>,
        more: bool,
    },
    /// The files of the source's checkpoint, which it sends in chunks of `chunk_bytes`.
    Files {
        files: Vec<FileInfo>,
        chunk_bytes: u32,
        /// A slot at or after the last change of placement that the files reflect.
        placed_at: Slot,
        /// For each partition, a slot that its newest snapshot in those files has reached.
        floors: BTreeMap<PartitionId, Slot>,
    },
    Chunk(Bytes),
    /// A newer checkpoint has replaced the requested file or slot.
    Replaced,
    /// This replica cannot help, so another should be asked.
    Unable,
    Held,
    /// The slot up to which the files can recreate the state, right or wrong.
    OnDisk(Slot),
}

/// One of the files of a checkpoint. They sort in the order in which they may be replaced.
///
/// A backup's `manifest.json` spells these out, so they keep the names that release 0.1 wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileId {
    /// The snapshot of one large partition.
    #[serde(rename = "Image")]
    Snapshot(PartitionId),
    /// The snapshots of the small partitions in one range.
    #[serde(rename = "Pack")]
    Bundle(u16),
    /// The global state and the list of the other files. The journal continues from its slot.
    #[serde(rename = "Base")]
    Manifest,
}

/// One version of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileInfo {
    pub id: FileId,
    /// The latest slot that anything in the file reflects.
    pub slot: Slot,
    pub bytes: u64,
    pub hash: u64,
}
