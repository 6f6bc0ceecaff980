//! Splitting a directory, and merging it back. Neither moves any data.
//!
//! A split gives the directory one range, owned by the owner of its entry, and enters it in the
//! routing table. Its limits pass to the home partition, and the owner gets a share of them.
//! [Transfers](super::transfer) then spread it. A merge is the exact reverse, once transfers have
//! brought everything back.
//!
//! Both lock the directory's subtree, so the usage that the owner states is still true at the
//! commit point. Splitting is how a full partition sheds data, so it goes on without memory. A tenant's
//! splits then stop at about as many directories as the volume's boundaries need.

use gridlog_machine::{Actions, Growth, PartitionId};

use super::limits::directory;
use super::votes::{End, Evidence};
use super::{Effect, Halt};
use crate::api::{
    Error, MAX_RANGES, MAX_SPLIT_DIRECTORIES, RESERVED_SPLIT_DIRECTORIES, Redirect, partition_of,
};
use crate::layout::{Ledger, Ranges, Row};
use crate::namespace::Namespace;
use crate::namespace::quota::first_share;
use crate::path::Path;
use crate::store::{EntryId, Usage};

/// A volume that is out of memory may have this many split directories, and this many more for each
/// boundary between two ranges. A tenant can split directories, but cannot make a boundary.
const SPARE_DIRECTORIES: u32 = 256;
const DIRECTORIES_PER_BOUNDARY: u32 = 4;

pub struct SplitEffect<'a> {
    path: Path<'a>,
    id: EntryId,
    owner: PartitionId,
    limits: Usage,
    used: Usage,
}

pub struct MergeEffect<'a> {
    path: Path<'a>,
    id: EntryId,
    owner: PartitionId,
    limits: Usage,
}

pub fn judge_split<'a>(
    path: Path<'a>,
    most_directories: u32,
    makes_room: bool,
    evidence: &Evidence<'_>,
) -> Result<Effect<'a>, Halt> {
    let (target, found) = directory(evidence)?;
    let Some(limits) = evidence.limits else { return Ok(Effect::None) };
    let home = evidence.home(path)?;
    let table = evidence.ancestors.as_ref().ok_or(Redirect::NeedsSplit)?.size;
    let affordable = match [home, target.owner].map(|it| evidence.growth(it)) {
        _ if makes_room => MAX_SPLIT_DIRECTORIES + RESERVED_SPLIT_DIRECTORIES,
        [Growth::Allowed, Growth::Allowed] => MAX_SPLIT_DIRECTORIES,
        _ => MAX_SPLIT_DIRECTORIES
            .min(SPARE_DIRECTORIES + DIRECTORIES_PER_BOUNDARY * (table.ranges - table.directories)),
    };
    if table.directories >= most_directories.min(affordable) || table.ranges >= MAX_RANGES {
        return Err(Redirect::TableFull.into());
    }
    let (id, used) = (EntryId(found.record.id), found.weight()? - found.record.weight());
    Ok(Effect::Split(SplitEffect { path, id, owner: target.owner, limits, used }))
}

pub fn judge_merge<'a>(path: Path<'a>, evidence: &Evidence<'_>) -> Result<Effect<'a>, Halt> {
    let (target, found) = directory(evidence)?;
    if !target.is_split {
        return Ok(Effect::None);
    }
    let split = evidence.split(End::Target).ok_or(Redirect::NeedsHome)?;
    if split.sole_owner != Some(target.owner) {
        return Err(Error::NotEmpty.into());
    }
    let (id, limits) = (EntryId(found.record.id), split.ledger.limits);
    Ok(Effect::Merge(MergeEffect { path, id, owner: target.owner, limits }))
}

impl Namespace {
    pub(super) fn apply_split(
        &mut self,
        &SplitEffect { path, id, owner, limits, used }: &SplitEffect<'_>,
    ) -> Result<(), Error> {
        let (ranges, share) = (Ranges::whole(Some(owner)), first_share(limits, used));
        let is_home = self.partition == partition_of(path.as_str());
        let ledger = is_home.then_some(Ledger { limits, granted: share.max(used) });
        if self.partition == owner {
            self.check_can_split(path, id, owner)?;
            let parent = self.store.directory(self.known_directory(path.parent())).id();
            self.store.set_limits(self.known_directory(path), share);
            self.layout.insert(Row { id, parent, name: path.name().into(), ranges, ledger });
        } else if is_home {
            self.check_can_split(path, id, owner)?;
            self.add_placeholder(self.known_directory(path.parent()), path.name(), id);
            self.layout.set_ranges(id, ranges);
            self.layout.set_ledger(id, ledger);
        }
        Ok(())
    }

    pub(super) fn apply_merge(
        &mut self,
        merge: &MergeEffect<'_>,
        actions: &mut Actions,
    ) -> Result<(), Error> {
        let &MergeEffect { path, id, owner, limits } = merge;
        self.check_can_merge(path, id, owner)?;
        if self.partition == owner {
            self.forget_counts(id, actions);
            self.remove_row(id);
            self.store.set_limits(self.known_directory(path), limits);
        } else if self.layout.get(id).is_some() {
            self.remove_split(id, actions);
        }
        Ok(())
    }
}
