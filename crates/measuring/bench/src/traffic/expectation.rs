//! What is remembered of a request to the metadata service, in order to check its answer.

use super::Nanos;
use super::own::{Own, Place};
use crate::namespace::{FileSeed, Folder, Model};

/// A loaded file, which every client may use.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    pub folder: Folder,
    pub file: u32,
    pub register: Option<u16>,
    pub seed: FileSeed,
}

impl Target {
    #[inline]
    pub fn path(&self, model: &Model, path: &mut Vec<u8>) {
        model.file_path(self.folder, model.files_in(self.folder), self.file.into(), path);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct OwnLease {
    pub target: Target,
    pub token: u64,
    pub renewals_left: u8,
}

/// A `floor` is the highest version, or token, that had been answered when the request was made.
/// `since` is when the request that last started or renewed a lease was made.
#[derive(Clone, Copy, Debug)]
pub enum Expectation {
    Make(Own),
    CreateInside(Own),
    Delete(Own),
    Rename { own: Own, to: Place },
    StatOwn(Own),
    StatMissing(Place),
    Stat { target: Target, floor: u64 },
    SetAttr { target: Target, floor: u64, size: u32 },
    Acquire { target: Target, floor: u64, sent: Nanos },
    Renew { lease: OwnLease, since: Nanos, sent: Nanos },
    Release { lease: OwnLease, since: Nanos },
    List { folder: Folder, first: u32 },
    QuotaSet { folder: Folder, level: u32 },
    QuotaGet { folder: Folder, level: u32 },
}
