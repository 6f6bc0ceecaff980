//! What is kept for a file or a directory, and how it is packed.
//!
//! A [`Record`] without a grant encodes exactly as its [`Attributes`] do, so nearly every `stat`
//! and `list` answers by copying. A directory's record is followed by its [`DirectoryId`], which
//! differs between replicas and is no part of the logical contents.

use gridlog_machine::codec;
use serde::{Deserialize, Serialize};

use super::{DirectoryId, EntryId, Usage};
use crate::api::{Attributes, Kind, Lease, MAX_NUMBER};

/// Two flags, two 32-bit numbers and seven 64-bit ones, as varints.
const MAX_PACKED_BYTES: usize = 2 + 2 * 5 + 7 * 10;
const DIRECTORY_ID_BYTES: usize = size_of::<u32>();
/// What a date takes until the year 2109. An import may give a shorter one.
const DATE_BYTES: usize = 6;
/// The most that a grant takes: a token and a term below 2^53, and any end.
const GRANT_BYTES: usize = 8 + 8 + 10;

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
    /// What stands for a split directory whose entry another partition owns, so that paths through
    /// it can be resolved here. It is marked by version 0, which no true entry has.
    pub fn placeholder(EntryId(id): EntryId) -> Record {
        let kind = Kind::Directory;
        Record { kind, id, size: 0, mode: 0, owner: 0, mtime_ms: 0, version: 0, grant: None }
    }

    pub fn is_directory(&self) -> bool {
        self.kind == Kind::Directory
    }

    pub fn is_placeholder(&self) -> bool {
        self.version == 0
    }

    /// What the entry itself counts for in the directories above.
    #[inline]
    pub fn weight(&self) -> Usage {
        Usage { names: u64::from(!self.is_placeholder()), bytes: self.size }
    }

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

    /// See [`Packed::charged_bytes`].
    pub fn charged_bytes(&self) -> usize {
        let contents = (self.kind == Kind::Directory).then_some(DirectoryId::ROOT);
        self.pack(contents, &mut PackBuffer::default()).charged_bytes()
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

/// The length of the first `count` varints, found a word at a time.
#[inline]
fn skip_numbers(mut count: u32, bytes: &[u8]) -> Option<usize> {
    for (index, chunk) in bytes.chunks(8).enumerate() {
        let word = chunk
            .try_into()
            .unwrap_or_else(|_| std::array::from_fn(|at| chunk.get(at).copied().unwrap_or(0x80)));
        let last_bytes = !u64::from_le_bytes(word) & 0x8080_8080_8080_8080;
        if last_bytes.count_ones() >= count {
            let rest = (1..count).fold(last_bytes, |bits, _| bits & (bits - 1));
            return Some(index * 8 + rest.trailing_zeros() as usize / 8 + 1);
        }
        count -= last_bytes.count_ones();
    }
    None
}

/// A record as it lies in a page.
#[derive(Clone, Copy)]
pub struct Packed<'a>(pub &'a [u8]);

impl<'a> Packed<'a> {
    pub fn unpack(self) -> Record {
        codec::decode(self.logical()).expect("only packed records are stored")
    }

    /// Takes the encoding of a file's record as it is, unless one of its numbers is padded.
    #[inline]
    pub fn of_file(encoded: &'a [u8]) -> Option<Self> {
        let pads = |(&before, &byte): (&u8, &u8)| (before >= 0x80) & (byte == 0);
        let is_padded = encoded.iter().zip(&encoded[1..]).map(pads).fold(false, |any, it| any | it);
        (!is_padded).then_some(Packed(encoded))
    }

    /// What follows the file's record that `bytes` begin with, found without decoding it.
    #[inline]
    pub fn skip_file(bytes: &[u8]) -> Option<&[u8]> {
        let fields = bytes.strip_prefix(&[Kind::File as u8])?;
        match fields[skip_numbers(6, fields)?..].split_first()? {
            (0, rest) => Some(rest),
            (_, grant) => Some(&grant[skip_numbers(3, grant)?..]),
        }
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

    /// The memory that the record is counted as taking: its length, with room for a present date
    /// and for its grant at the longest. A partition that is out of memory still lets sizes be
    /// lowered and leases be renewed, and those then add nothing that has not been counted.
    #[inline]
    pub fn charged_bytes(self) -> usize {
        const FIELDS_BEFORE_MTIME: u32 = 5;
        const FIELDS_BEFORE_GRANT: u32 = 8;
        let end_of = |fields| skip_numbers(fields, self.0).expect("only whole records are packed");
        let mtime_bytes = end_of(FIELDS_BEFORE_MTIME + 1) - end_of(FIELDS_BEFORE_MTIME);
        let bytes = match self.logical() {
            [.., 0] => self.0.len(),
            _ => end_of(FIELDS_BEFORE_GRANT) + GRANT_BYTES,
        };
        bytes + DATE_BYTES.saturating_sub(mtime_bytes)
    }

    /// See [`Record::placeholder`]. A directory's record ends in its version and its lack of a grant.
    #[inline]
    pub fn is_placeholder(self) -> bool {
        self.is_directory() && self.logical().ends_with(&[0, 0])
    }

    /// Whether these bytes are the encoded [`Attributes`], at any time.
    #[inline]
    pub fn is_just_attributes(self) -> bool {
        !self.is_directory() && self.0.last() == Some(&0)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_padded_number_decodes_but_is_not_kept() {
        let (plain, padded) =
            ([0, 0x80, 1, 0, 0, 0, 0, 1, 0], [0, 0x80, 1, 0x80, 0, 0, 0, 0, 1, 0]);
        assert_eq!(Packed::of_file(&plain).unwrap().unpack(), codec::decode(&padded).unwrap());
        assert!(Packed::of_file(&padded).is_none());
    }
}
