//! Choosing the **anchor** of a numbered write: the partition that takes part in every attempt, and
//! stores the result.
//!
//! Any partition is a correct anchor, and all attempts have the same one, since it is
//! [part of the identity](crate::Identity::anchored). With the owner of the write's path, the write
//! is an ordinary one. With any other it is a transaction.

use std::ops::Range;

use gridlog_metadata::Path;
use gridlog_metadata::api::{Op, partition_of, volume_of};
use gridlog_protocol::PartitionId;

use super::{CallerNumber, RouteCache};

/// Paths that have the same best anchor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnchorRange {
    /// A path's key has a NUL for each `/`, so that all that is below a directory sorts right after it.
    pub keys: Range<String>,
    /// `None` is the volume's home partition.
    pub anchor: Option<PartitionId>,
}

/// `None` is the volume's home partition.
pub(crate) fn anchor_of(op: Op<'_>, number: CallerNumber) -> Option<PartitionId> {
    number.identity.anchor().filter(|_| may_choose_anchor(op))
}

/// The other writes usually need the home partition anyway, and are always anchored there.
fn may_choose_anchor(op: Op<'_>) -> bool {
    let is_about_one_entry = matches!(
        op.general(),
        Op::Make { .. }
            | Op::Update { .. }
            | Op::Remove { .. }
            | Op::Move { .. }
            | Op::Lease { .. }
    );
    is_about_one_entry && op.path().len() > 1 + volume_of(op.path()).len()
}

impl RouteCache {
    /// The best anchor for `op` and for the paths around it, unless that is `given`.
    pub fn better_anchor(&self, op: Op<'_>, given: Option<PartitionId>) -> Option<AnchorRange> {
        let home = partition_of(op.path());
        if given.is_none() && !self.may_be_split(home) || !may_choose_anchor(op) {
            return None;
        }
        let (path, table) = (Path::parse(op.path()).ok()?, self.table());
        let anchor = table.walk(path).owner.filter(|&owner| owner != home);
        (anchor != given).then(|| AnchorRange { keys: table.keys_owned_with(path), anchor })
    }
}
