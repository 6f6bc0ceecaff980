//! What is kept for an entry, and how it is packed.
//!
//! A [`Record`] encodes as its [`Attributes`] do, with a grant in place of the lease, and then its
//! details if it has any. So nearly every `stat` and `list` answers by copying. A directory's record is
//! followed by its [`DirectoryId`], which differs between replicas and is no part of the logical contents.

use std::fmt;

use gridlog_machine::codec;
use serde::de::{self, SeqAccess};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use super::{DirectoryId, EntryId, StoredDetails, Usage};
use crate::api::{Attributes, Flags, Kind, Lease, MAX_NUMBER, MOST_FIELDS, next};

/// Without details: two flags, three 32-bit numbers and eight 64-bit ones, as varints.
const MAX_PACKED_BYTES: usize = 2 + 3 * 5 + 8 * 10;
const DIRECTORY_ID_BYTES: usize = size_of::<u32>();
/// What a date takes until the year 2109. An import may give a shorter one.
const DATE_BYTES: usize = 6;
/// About what a version takes once it is no longer the ID.
const VERSION_BYTES: usize = 4;
/// The most that a grant takes: a token and a term below 2^53, and any end.
const GRANT_BYTES: usize = 8 + 8 + 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub kind: Kind,
    pub id: u64,
    pub size: u64,
    pub mode: u32,
    pub owner: u32,
    pub group: u32,
    pub mtime_ms: u64,
    pub ctime_ms: u64,
    pub version: u64,
    /// The position at which a directory was last renamed, from format 4 on, or else 0. No client sees
    /// it. A directory has no size, so this is packed in the place of that.
    pub moved_at: u64,
    /// The latest lease. It may have run out: nothing sweeps them, and the next change drops it.
    pub grant: Option<Grant>,
    pub details: StoredDetails,
    /// Whether it is packed as format 3 packed it, which keeps that format's digests. Its version is
    /// then a count of its changes or the position of a rename, which other entries share. It has no
    /// group, no details, and no `ctime_ms` apart from its `mtime_ms`.
    pub is_format_3: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub token: u64,
    pub ends_ms: u64,
    /// Never zero, so a record of format 3 ends in a zero byte only if it has no grant.
    pub term_ms: u64,
}

impl Record {
    /// What stands for a split directory whose entry another partition owns, so that paths through
    /// it can be resolved here. It is marked by version 0, which no true entry has.
    pub fn placeholder(EntryId(id): EntryId) -> Record {
        Record { version: 0, is_format_3: true, ..Record::blank(Kind::Directory, id) }
    }

    /// A new entry whose attributes are all zero.
    #[inline]
    pub fn blank(kind: Kind, id: u64) -> Record {
        let (size, mode, owner, group, mtime_ms, ctime_ms, grant, details) = Default::default();
        let (version, is_format_3) = (id, false);
        Record {
            kind,
            id,
            size,
            mode,
            owner,
            group,
            mtime_ms,
            ctime_ms,
            version,
            moved_at: 0,
            grant,
            details,
            is_format_3,
        }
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
        let lease = self.live_grant(log_ms).map(|grant| Lease {
            token: grant.token,
            remaining_ms: (grant.ends_ms - log_ms).min(grant.term_ms),
        });
        Attributes { lease, ..self.head() }
    }

    #[inline]
    fn head(&self) -> Attributes {
        let Record { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, .. } = *self;
        Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease: None }
    }

    /// See [`Packed::charged_bytes`].
    pub fn charged_bytes(&self) -> usize {
        let contents = (self.kind == Kind::Directory).then_some(DirectoryId::ROOT);
        self.pack(contents, &mut PackBuffer::default()).charged_bytes()
    }

    /// Whether one that came from outside could have been made here.
    pub fn is_sound(&self) -> bool {
        let numbers =
            [self.id, self.size, self.mtime_ms, self.ctime_ms, self.version, self.moved_at];
        numbers.iter().all(|&number| number <= MAX_NUMBER)
            && (!self.is_directory() || (self.size == 0 && self.grant.is_none()))
            && (self.is_format_3 || !self.is_placeholder())
            && self.details.are_sound(self.kind, self.size)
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
        if self.details.encoded().is_some() {
            buffer.long.clear();
            codec::append(self, &mut buffer.long);
            buffer.long.extend(contents.iter().flat_map(|DirectoryId(id)| id.to_le_bytes()));
            return Packed(&buffer.long);
        }
        let mut length = postcard::to_slice(self, &mut buffer.short).expect("it fits").len();
        if let Some(DirectoryId(id)) = contents {
            buffer.short[length..][..DIRECTORY_ID_BYTES].copy_from_slice(&id.to_le_bytes());
            length += DIRECTORY_ID_BYTES;
        }
        Packed(&buffer.short[..length])
    }
}

impl Serialize for Record {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let (mut to, details) = (to.serialize_tuple(MOST_FIELDS)?, self.details.encoded());
        let flags = if self.is_format_3 { 0 } else { Flags::FORMAT_4 }
            | self.grant.map_or(0, |_| Flags::LEASE)
            | details.map_or(0, |_| Flags::DETAILS);
        Attributes { size: self.size | self.moved_at, ..self.head() }
            .write_head(Flags(flags), &mut to)?;
        self.grant.iter().try_for_each(|grant| to.serialize_element(grant))?;
        details.iter().try_for_each(|details| to.serialize_element(Bytes::new(details)))?;
        to.end()
    }
}

impl<'a> Deserialize<'a> for Record {
    #[inline]
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Record, D::Error> {
        from.deserialize_tuple(MOST_FIELDS, RecordVisitor)
    }
}

struct RecordVisitor;

impl<'a> de::Visitor<'a> for RecordVisitor {
    type Value = Record;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a record")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'a>>(self, mut from: A) -> Result<Record, A::Error> {
        let (head, flags) = Attributes::read_head(&mut from)?;
        let Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, .. } =
            head;
        let grant = flags.has(Flags::LEASE).then(|| next(&mut from)).transpose()?;
        let mut details = StoredDetails::default();
        if flags.has(Flags::DETAILS) {
            details = StoredDetails::from_encoded(next(&mut from)?);
            details.encoded().ok_or_else(|| de::Error::custom("its details are empty"))?;
        }
        let (size, moved_at) = if kind == Kind::Directory { (0, size) } else { (size, 0) };
        let is_format_3 = !flags.has(Flags::FORMAT_4);
        Ok(Record {
            kind,
            id,
            size,
            mode,
            owner,
            group,
            mtime_ms,
            ctime_ms,
            version,
            moved_at,
            grant,
            details,
            is_format_3,
        })
    }
}

pub struct PackBuffer {
    short: [u8; MAX_PACKED_BYTES + DIRECTORY_ID_BYTES],
    /// For a record that has details.
    long: Vec<u8>,
}

impl Default for PackBuffer {
    fn default() -> Self {
        PackBuffer { short: [0; _], long: Vec::new() }
    }
}

/// The length of a record's flags, and of the `count` varints that follow them.
#[inline]
fn end_of_numbers(count: u32, record: &[u8]) -> Option<usize> {
    Some(1 + skip_numbers(count, record.get(1..)?)?)
}

/// How many varints come before a record's `mtime_ms`.
#[inline]
fn numbers_before_times(flags: Flags) -> u32 {
    4 + flags.count(Flags::GROUP)
}

/// Where a record's attributes and grant end.
#[inline]
fn end_of_grant(record: &[u8]) -> Option<usize> {
    let flags = Flags(*record.first()?);
    if flags.has(Flags::FORMAT_4) {
        let optional = flags.count(Flags::VERSION | Flags::CTIME) + 3 * flags.count(Flags::LEASE);
        return end_of_numbers(numbers_before_times(flags) + 1 + optional, record);
    }
    let version_end = end_of_numbers(6, record)?;
    if *record.get(version_end)? == 0 { Some(version_end + 1) } else { end_of_numbers(10, record) }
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

const WHOLE: &str = "only whole records are packed";

/// A record as it lies in a page.
#[derive(Clone, Copy)]
pub struct Packed<'a>(pub &'a [u8]);

impl<'a> Packed<'a> {
    pub fn unpack(self) -> Record {
        codec::decode(self.logical()).expect("only packed records are stored")
    }

    /// Takes the encoding of a record as it is, unless one of its numbers is padded.
    #[inline]
    pub fn of_file(encoded: &'a [u8]) -> Option<Self> {
        let numbers = match Flags(*encoded.first()?).has(Flags::DETAILS) {
            true => {
                let end = end_of_grant(encoded)?;
                &encoded[1..end + skip_numbers(1, &encoded[end..])?]
            }
            false => &encoded[1..],
        };
        let pads = |(&before, &byte): (&u8, &u8)| (before >= 0x80) & (byte == 0);
        let is_padded = numbers.iter().zip(&numbers[1..]).map(pads).fold(false, |any, it| any | it);
        (!is_padded).then_some(Packed(encoded))
    }

    /// What follows the record that `bytes` begin with, found without decoding it. `None` for a directory's.
    #[inline]
    pub fn skip_file(bytes: &[u8]) -> Option<&[u8]> {
        if bytes.is_empty() || Packed(bytes).is_directory() {
            return None;
        }
        let mut rest = &bytes[end_of_grant(bytes)?..];
        if Packed(bytes).flags().has(Flags::DETAILS) {
            codec::take::<&[u8]>(&mut rest).ok()?;
        }
        Some(rest)
    }

    /// The [`Record::weight`] of an entry that is not a directory. `None` if its size cannot be read.
    #[inline]
    pub fn weight_of_file(self) -> Option<Usage> {
        let bytes = codec::take(&mut &self.0[end_of_numbers(1, self.0)?..]).ok()?;
        Some(Usage { names: 1, bytes })
    }

    /// Whether it is of format 4, and is a file or a link that has no lease.
    #[inline]
    pub fn is_plain_file(self) -> bool {
        self.flags().has(Flags::FORMAT_4) && !self.flags().has(Flags::LEASE) && !self.is_directory()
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

    /// The memory that the record is counted as taking: its length, but with a fixed amount for each of
    /// its times, its version, its last rename and its grant. A partition that is out of memory still
    /// lets sizes be lowered, directories be renamed and leases be renewed, and those then
    /// add nothing that has not been counted.
    #[inline]
    pub fn charged_bytes(self) -> usize {
        let flags = self.flags();
        if !flags.has(Flags::FORMAT_4) {
            return self.charged_bytes_in_format_3();
        }
        let start = end_of_numbers(numbers_before_times(flags), self.0).expect(WHOLE);
        let end = match flags.has(Flags::DETAILS) {
            true => end_of_grant(self.0).expect(WHOLE),
            false => self.logical().len(),
        };
        let dates = DATE_BYTES * (1 + flags.count(Flags::CTIME) as usize);
        let grant = GRANT_BYTES * flags.count(Flags::LEASE) as usize;
        let moved_at = self.moved_at().map_or(0, |encoded| encoded.len() - 1);
        self.0.len() - (end - start) - moved_at + dates + VERSION_BYTES + grant
    }

    /// The length of its ID and its details, which a dead file's row takes over as they are.
    #[inline]
    pub(super) fn lasting_bytes(self) -> usize {
        let details = self.flags().has(Flags::FORMAT_4) && self.flags().has(Flags::DETAILS);
        let details = if details { self.0.len() - end_of_grant(self.0).expect(WHOLE) } else { 0 };
        end_of_numbers(1, self.0).expect(WHOLE) - 1 + details
    }

    /// The encoded [`Record::moved_at`] of a directory that has been renamed.
    #[inline]
    fn moved_at(self) -> Option<&'a [u8]> {
        let end_of = |numbers| end_of_numbers(numbers, self.0).expect(WHOLE);
        self.is_directory().then(|| &self.0[end_of(1)..end_of(2)]).filter(|&it| it != [0])
    }

    /// The version counts as what it takes, and the date as at least a present one.
    fn charged_bytes_in_format_3(self) -> usize {
        const NUMBERS_BEFORE_MTIME: u32 = 4;
        const NUMBERS_BEFORE_GRANT: u32 = 7;
        let end_of = |numbers| end_of_numbers(numbers, self.0).expect(WHOLE);
        let mtime_bytes = end_of(NUMBERS_BEFORE_MTIME + 1) - end_of(NUMBERS_BEFORE_MTIME);
        let bytes = match self.logical() {
            [.., 0] => self.0.len(),
            _ => end_of(NUMBERS_BEFORE_GRANT) + GRANT_BYTES,
        };
        bytes + DATE_BYTES.saturating_sub(mtime_bytes)
    }

    /// See [`Record::placeholder`]. It is packed as in format 3, so it ends in its version and its lack
    /// of a grant.
    #[inline]
    pub fn is_placeholder(self) -> bool {
        self.0[0] == Kind::Directory as u8 && self.logical().ends_with(&[0, 0])
    }

    /// See [`Record::is_format_3`].
    #[inline]
    pub fn is_format_3(self) -> bool {
        !self.flags().has(Flags::FORMAT_4)
    }

    /// Whether these bytes are the encoded [`Attributes`], at any time.
    #[inline]
    pub fn is_just_attributes(self) -> bool {
        const MORE: u8 = Kind::Directory as u8 | Flags::LEASE | Flags::DETAILS;
        self.0[0] & (MORE | Flags::FORMAT_4) == Flags::FORMAT_4
            || self.0[0] == Kind::File as u8 && self.0.last() == Some(&0)
    }

    /// Appends the encoded [`Attributes`].
    #[inline]
    pub fn append_attributes(self, log_ms: u64, to: &mut Vec<u8>) {
        if self.has_grant() || self.moved_at().is_some() {
            codec::append(&self.unpack().attributes(log_ms), to);
        } else if self.flags().has(Flags::DETAILS) {
            to.push(self.0[0] & !Flags::DETAILS);
            to.extend_from_slice(&self.0[1..end_of_grant(self.0).expect(WHOLE)]);
        } else {
            to.extend_from_slice(self.logical());
        }
    }

    /// The encoded [`Details`](crate::api::Details).
    pub fn details(self) -> &'a [u8] {
        if !self.flags().has(Flags::DETAILS) {
            return StoredDetails::EMPTY;
        }
        codec::take(&mut &self.0[end_of_grant(self.0).expect(WHOLE)..]).expect(WHOLE)
    }

    #[inline]
    pub(super) fn has_grant(self) -> bool {
        match self.flags().has(Flags::FORMAT_4) {
            true => self.flags().has(Flags::LEASE),
            false => self.logical().last() != Some(&0),
        }
    }

    #[inline]
    fn is_directory(self) -> bool {
        self.0[0] & Flags::KIND == Kind::Directory as u8
    }

    #[inline]
    fn flags(self) -> Flags {
        Flags(self.0[0])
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
