//! What an administrator needs in order to undo deaths that no collector has heard of. Since format 6.

use gridlog_machine::{PartitionId, codec};
use serde::{Deserialize, Serialize};
use strum::VariantNames;

use super::{Collection, DeadFile, Guard, Kind, Op};

/// Names one dead file, or one file's former data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeadRow {
    /// The partition that has it.
    pub queue: PartitionId,
    /// The position at which it was queued. A queue is in this order, and then in that of the IDs.
    pub position: u64,
    pub id: u64,
}

/// What one partition keeps of a volume's deleted entries. The volume's [holders](Op::Holders) have it all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Remains {
    /// While collection is off, the home partition gives the floor that it keeps, if there is one.
    pub collection: Option<Collection>,
    pub dead_files: u64,
    pub oldest_dead_age_ms: u64,
    /// Each entry in the trash at any depth, and two more for each delete.
    pub trash_records: u64,
    /// The sizes of the files in the trash.
    pub trash_bytes: u64,
    pub oldest_trash_age_ms: u64,
    /// The rows of this page that are younger than the floor. They have no receipt, so nobody can forget them.
    pub young: Vec<(DeadRow, DeadFile)>,
    /// Where the next page begins, if there may be one.
    pub next: Option<DeadRow>,
}

impl<'a> Op<'a> {
    /// The write whose rules an [`Op::Revive`] follows at its path. Any other operation is returned as it is.
    pub(crate) fn as_ordinary(self) -> Op<'a> {
        match self {
            Op::Revive { path, fields, if_version: None, .. } => {
                Op::Make { path, kind: Kind::File, fields }
            }
            Op::Revive { path, row, fields, if_version } => Op::Update {
                path,
                fields,
                guard: Guard { if_id: Some(row.id), if_version, token: None },
            },
            other => other,
        }
    }

    /// The write that watchers hear of.
    pub(crate) fn as_watched(self) -> Op<'a> {
        match self {
            Op::Revive { path, row, if_version: None, .. } => Op::Undelete { to: path, id: row.id },
            other => other.as_ordinary(),
        }
    }

    /// Whether a log of format 5 refuses it as invalid.
    #[inline]
    pub fn needs_format_6(&self) -> bool {
        matches!(
            self,
            Op::Revive { .. }
                | Op::Remains { .. }
                | Op::Escrow { .. }
                | Op::CollectSet { collection: Some(Collection::WithFloor { .. }), .. }
        )
    }
}

/// Whether an encoded request is an [`Op::Revive`] or an [`Op::Remains`]. Only its first number is decoded.
#[inline]
pub(crate) fn is_about_young_rows(mut request: &[u8]) -> bool {
    let name = codec::take(&mut request).ok().and_then(|it: u32| Op::VARIANTS.get(it as usize));
    matches!(name, Some(&("revive" | "remains")))
}
