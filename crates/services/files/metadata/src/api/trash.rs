//! What a volume keeps of the entries that have been deleted or replaced.

use serde::{Deserialize, Serialize};

use super::{Kind, MAX_NUMBER};

pub const MAX_KEEP_S: u64 = MAX_NUMBER / 1000;

/// One page of a volume's trash, in the order of the IDs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TrashPage {
    /// How long the volume keeps each entry.
    pub keep_s: u64,
    pub entries: Vec<TrashEntry>,
    pub more: bool,
}

/// An entry that can be brought back. A directory stands for all that was below it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TrashEntry {
    pub id: u64,
    /// Where it was.
    pub path: String,
    pub kind: Kind,
    pub size: u64,
    /// The leader's wall clock when it was deleted.
    pub deleted_ms: u64,
}
