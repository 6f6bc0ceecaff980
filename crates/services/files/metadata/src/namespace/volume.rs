//! When a volume may be deleted. Its trash and its dead files go with it, and cannot be brought back.

use gridlog_machine::Moment;

use super::command::Refusal;
use super::{Namespace, format_4};
use crate::api::{Error, Op, partition_of};
use crate::path::Path;

/// What a volume keeps outside its tree.
#[derive(Clone, Copy)]
pub struct VolumeState {
    pub collects: bool,
    pub keeps_trash: bool,
    /// The log time at which the last entry of its trash expires, or 0.
    pub trash_expiry_ms: u64,
}

impl VolumeState {
    /// Refuses a delete of the volume that would destroy more than it names. `has_entries` is about its tree.
    pub fn check_may_delete(
        self,
        at: Moment,
        delete: Op<'_>,
        has_entries: Result<bool, Refusal>,
    ) -> Result<(), Refusal> {
        let must_stay = match delete.general() {
            delete if format_4::governs(at) => {
                format_4::volume_must_stay(self, delete, has_entries)?
            }
            _ if self.collects => true,
            Op::RemoveAll { is_permanent, .. } => self.keeps_trash && !is_permanent,
            _ => at.log_ms < self.trash_expiry_ms,
        };
        if must_stay { Err(Error::NotEmpty.into()) } else { Ok(()) }
    }
}

impl Namespace {
    /// As much as this partition can be sure of. Only the home partition is sure of the trash.
    pub(super) fn state_of_volume(&self, volume: Path<'_>) -> VolumeState {
        let path = volume.as_str();
        VolumeState {
            collects: self.collection_of(path).is_some(),
            keeps_trash: self.keeps_trash(path) && partition_of(path) == self.partition,
            trash_expiry_ms: self.last_expiry_ms(volume.name()).unwrap_or(0),
        }
    }
}
