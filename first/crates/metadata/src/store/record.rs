//! What is kept for a file or a directory, and how it is packed.
//!
//! A [`Record`] without a grant encodes exactly as its [`Attributes`] do, so nearly every `stat`
//! and `list` answers by copying. A directory's record is followed by its [`DirectoryId`], which
//! differs between replicas and is no part of the logical contents.

use gridlog_protocol::codec;
use serde::{Deserialize, Serialize};

use super::DirectoryId;
use crate::api::{Attributes, Kind, Lease, MAX_NUMBER};

/// Two flags, two 32-bit numbers and seven 64-bit ones, as varints.
const MAX_PACKED_BYTES: usize = 2 + 2 * 5 + 7 * 10;
const DIRECTORY_ID_BYTES: usize = size_of::<u32>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub kind: Kind,
    pub id: u64,
    pub size: u64,
    pub mode: u32,
    pub owner: u32,
    pub mtime_ms: u64,
    pub version: u64,
    /// The latest lease. It may have run out: nothing sweeps them, and the next change drops it.
    pub grant: Option<Grant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub token: u64,
    pub ends_ms: u64,
    /// Never zero, so a record's encoding ends in a zero byte only if it has no grant.
    pub term_ms: u64,
}

impl Record {
    /// Log time is rounded down, so a lease lives through its last millisecond, lest it be short.
    pub fn live_grant(&self, log_ms: u64) -> Option<Grant> {
        self.grant.filter(|grant| log_ms <= grant.ends_ms)
    }

    pub fn attributes(&self, log_ms: u64) -> Attributes {
        let Record { kind, id, size, mode, owner, mtime_ms, version, grant: _ } = *self;
        let lease = self.live_grant(log_ms).map(|grant| Lease {
            token: grant.token,
            remaining_ms: (grant.ends_ms - log_ms).min(grant.term_ms),
        });
        Attributes { kind, id, size, mode, owner, mtime_ms, version, lease }
    }

    /// Whether one that came from outside could have been made here.
    pub fn is_sound(&self) -> bool {
        let numbers = [self.id, self.size, self.mtime_ms, self.version];
        numbers.iter().all(|&number| number <= MAX_NUMBER)
            && (self.kind == Kind::File || (self.size == 0 && self.grant.is_none()))
            && self.grant.is_none_or(|grant| {
                grant.token <= MAX_NUMBER && (1..=MAX_NUMBER).contains(&grant.term_ms)
            })
    }

    /// `contents` is given exactly for a directory.
    pub fn pack<'a>(
        &self,
        contents: Option<DirectoryId>,
        buffer: &'a mut PackBuffer,
    ) -> Packed<'a> {
        assert_eq!(contents.is_some(), self.kind == Kind::Directory);
        let mut length = postcard::to_slice(self, &mut buffer.0).expect("any record fits").len();
        if let Some(DirectoryId(id)) = contents {
            buffer.0[length..][..DIRECTORY_ID_BYTES].copy_from_slice(&id.to_le_bytes());
            length += DIRECTORY_ID_BYTES;
        }
        Packed(&buffer.0[..length])
    }
}

pub struct PackBuffer([u8; MAX_PACKED_BYTES + DIRECTORY_ID_BYTES]);

impl Default for PackBuffer {
    fn default() -> Self {
        PackBuffer([0; _])
    }
}

/// A record as it lies in a page.
#[derive(Clone, Copy)]
pub struct Packed<'a>(pub &'a [u8]);

impl<'a> Packed<'a> {
    pub fn unpack(self) -> Record {
        codec::decode(self.logical()).expect("only packed records are stored")
    }

    /// Where a directory's entries are. `None` for a file.
    #[inline]
    pub fn contents(self) -> Option<DirectoryId> {
        let id = self.0.last_chunk().filter(|_| self.is_directory())?;
        Some(DirectoryId(u32::from_le_bytes(*id)))
    }

    /// The part that is the same on every replica.
    #[inline]
    pub fn logical(self) -> &'a [u8] {
        let tail = if self.is_directory() { DIRECTORY_ID_BYTES } else { 0 };
        &self.0[..self.0.len() - tail]
    }

    /// Appends the encoded [`Attributes`].
    #[inline]
    pub fn append_attributes(self, log_ms: u64, to: &mut Vec<u8>) {
        match self.logical() {
            ungranted @ [.., 0] => to.extend_from_slice(ungranted),
            _ => codec::append(&self.unpack().attributes(log_ms), to),
        }
    }

    #[inline]
    fn is_directory(self) -> bool {
        self.0[0] == Kind::Directory as u8
    }
}
