//! A record as it lies in a page.
//!
//! It has the [`Record`]'s encoding, so nearly every `stat` and `list` answers by copying. A directory's is
//! followed by its [`DirectoryId`], which differs between replicas and is no part of the logical contents.

use std::ops::Range;

use gridlog_machine::codec;

use super::numbers::{Reader, Writer, append_number, end_of_head, start_of_number};
use super::{DirectoryId, Grant, Record, StoredDetails, Usage};
use crate::api::{Flags, Kind, Lease};

/// Without details: two flags, three 32-bit numbers and eight 64-bit ones, as varints.
const MAX_PACKED_BYTES: usize = 2 + 3 * 5 + 8 * 10;
/// A record that is longer than this, with a word to spare, is packed on the heap.
const SHORT_BYTES: usize = 128;
const _: () = assert!(MAX_PACKED_BYTES + 3 * size_of::<u64>() <= SHORT_BYTES);
const DIRECTORY_ID_BYTES: usize = size_of::<u32>();
/// What a date takes until the year 2109. An import may give a shorter one.
const DATE_BYTES: usize = 6;
/// About what a version takes once it is no longer the ID.
const VERSION_BYTES: usize = 4;
/// The most that a grant takes: a token and a term below 2^53, and any end.
const GRANT_BYTES: usize = 8 + 8 + 10;

impl Record {
    /// Gives the record's encoding, and then `contents`, which is given exactly for a directory.
    pub fn pack<'a>(
        &self,
        contents: Option<DirectoryId>,
        buffer: &'a mut PackBuffer,
    ) -> Packed<'a> {
        self.pack_with_sizes(contents, buffer).0
    }

    #[inline(always)]
    pub(super) fn pack_with_sizes<'a>(
        &self,
        contents: Option<DirectoryId>,
        buffer: &'a mut PackBuffer,
    ) -> (Packed<'a>, Sizes) {
        assert_eq!(contents.is_some(), self.kind == Kind::Directory);
        let details = self.details.encoded();
        if self.is_format_3 {
            return self.pack_on_heap(contents, &mut buffer.long);
        }
        let since_id = self.version.wrapping_sub(self.id);
        let since_mtime = zigzag(self.ctime_ms.wrapping_sub(self.mtime_ms));
        let flag = |flag: u8, is_set: bool| flag * u8::from(is_set);
        let flags = self.kind as u8
            | Flags::FORMAT_4
            | flag(Flags::GROUP, self.group != 0)
            | flag(Flags::VERSION, since_id != 0)
            | flag(Flags::CTIME, since_mtime != 0)
            | flag(Flags::LEASE, self.grant.is_some())
            | flag(Flags::DETAILS, details.is_some());
        buffer.short[0] = flags;
        let mut to = Writer { bytes: &mut buffer.short, at: 1 };
        to.number(self.id);
        let size_at = to.at;
        to.number(self.size | self.moved_at);
        let size_field = size_at..to.at;
        to.number(self.mode.into());
        to.number(self.owner.into());
        to.number_unless_zero(self.group.into());
        let times_at = to.at;
        to.number(self.mtime_ms);
        to.number_unless_zero(since_id);
        to.number_unless_zero(since_mtime);
        if let Some(Grant { token, ends_ms, term_ms }) = self.grant {
            to.number(token);
            to.number(ends_ms);
            to.number(term_ms);
        }
        let rest_at = to.at;
        if let Some(details) = details {
            to.number(details.len() as u64);
            if to.at + details.len() + DIRECTORY_ID_BYTES > SHORT_BYTES {
                return self.pack_on_heap(contents, &mut buffer.long);
            }
            to.copy(details);
        }
        contents.iter().for_each(|DirectoryId(id)| to.copy(&id.to_le_bytes()));
        let length = to.at;
        (
            Packed(&buffer.short[..length]),
            Sizes::of(Flags(flags), size_field, times_at, length - rest_at),
        )
    }

    #[inline(never)]
    fn pack_on_heap<'a>(
        &self,
        contents: Option<DirectoryId>,
        to: &'a mut Vec<u8>,
    ) -> (Packed<'a>, Sizes) {
        to.clear();
        to.reserve(SHORT_BYTES + self.details.encoded().map_or(0, <[u8]>::len));
        codec::append(self, to);
        to.extend(contents.iter().flat_map(|DirectoryId(id)| id.to_le_bytes()));
        (Packed(to), Packed(to).sizes())
    }
}

/// How the codec encodes a signed number.
#[inline]
fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ (difference.cast_signed() >> 63).cast_unsigned()
}

/// The memory that a record is counted as taking.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sizes {
    /// Its length, but with a fixed amount for each of its times, its version, its last rename and its
    /// grant. A partition that is out of memory still lets sizes be lowered, directories be renamed and
    /// leases be renewed, and those then add nothing that has not been counted.
    pub charged: usize,
    /// The length of its ID and its details, which a dead file's row takes over as they are.
    pub lasting: usize,
}

impl Sizes {
    /// For a record of format 4, in which `rest_bytes` follow the grant.
    #[inline(always)]
    pub(super) fn of(
        flags: Flags,
        size_field: Range<usize>,
        times_at: usize,
        rest_bytes: usize,
    ) -> Sizes {
        let if_set = |flag, bytes| bytes * usize::from(flags.has(flag));
        let moved_at = if_set(Kind::Directory as u8, size_field.end - size_field.start - 1);
        let dates = DATE_BYTES + if_set(Flags::CTIME, DATE_BYTES);
        let fixed = dates + VERSION_BYTES + if_set(Flags::LEASE, GRANT_BYTES);
        Sizes {
            charged: times_at - moved_at + fixed + rest_bytes,
            lasting: size_field.start - 1 + if_set(Flags::DETAILS, rest_bytes),
        }
    }
}

pub struct PackBuffer {
    short: [u8; SHORT_BYTES],
    long: Vec<u8>,
}

impl Default for PackBuffer {
    #[inline]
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

#[inline(always)]
fn read_grant(from: &mut Reader<'_>) -> Grant {
    Grant { token: from.number(), ends_ms: from.number(), term_ms: from.number() }
}

const WHOLE: &str = "only whole records are packed";

/// A record as it lies in a page.
#[derive(Clone, Copy)]
pub struct Packed<'a>(pub &'a [u8]);

impl<'a> Packed<'a> {
    /// Gives what decoding [`logical`](Self::logical) would.
    pub fn unpack(self) -> Record {
        if self.is_format_3() { self.decode() } else { self.unpack_format_4().0 }
    }

    /// Also gives the record's [`Sizes`].
    #[inline(always)]
    pub(super) fn unpack_format_4(self) -> (Record, Sizes) {
        let (flags, mut from) = (self.flags(), Reader { bytes: self.0, at: 1 });
        let kind = match flags.0 & Flags::KIND {
            0 => Kind::File,
            1 => Kind::Directory,
            _ => Kind::Symlink,
        };
        let (id, size_at, size, mode_at) = (from.number(), from.at, from.number(), from.at);
        let (mode, owner) = (from.number() as u32, from.number() as u32);
        let group = from.number_if(flags.has(Flags::GROUP)) as u32;
        let (times_at, mtime_ms) = (from.at, from.number());
        let version = id.wrapping_add(from.number_if(flags.has(Flags::VERSION)));
        let since_mtime = from.number_if(flags.has(Flags::CTIME));
        let ctime_ms = mtime_ms.wrapping_add(since_mtime >> 1 ^ (since_mtime & 1).wrapping_neg());
        let grant = if flags.has(Flags::LEASE) { Some(read_grant(&mut from)) } else { None };
        let sizes = Sizes::of(flags, size_at..mode_at, times_at, self.0.len() - from.at);
        let mut details = StoredDetails::default();
        if flags.has(Flags::DETAILS) {
            let length = from.number() as usize;
            details = StoredDetails::from_encoded(&self.0[from.at..][..length]);
        }
        let (size, moved_at) = if kind == Kind::Directory { (0, size) } else { (size, 0) };
        let record = Record {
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
            is_format_3: false,
        };
        (record, sizes)
    }

    #[cold]
    fn decode(self) -> Record {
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

    pub(super) fn sizes(self) -> Sizes {
        let (size_field, times) = self.size_and_times();
        if self.is_format_3() {
            return Sizes {
                charged: self.charged_bytes_in_format_3(),
                lasting: size_field.start - 1,
            };
        }
        let rest_bytes = match self.flags().has(Flags::DETAILS) {
            true => self.details_bytes(),
            false => self.0.len() - self.logical().len(),
        };
        Sizes::of(self.flags(), size_field, times.at, rest_bytes)
    }

    /// All that follows the grant.
    fn details_bytes(self) -> usize {
        let mut from = self.after_times();
        self.flags().has(Flags::LEASE).then(|| read_grant(&mut from));
        self.0.len() - from.at
    }

    /// Where the size or the [`Record::moved_at`] lies, and a reader at the `mtime_ms`.
    #[inline(always)]
    fn size_and_times(self) -> (Range<usize>, Reader<'a>) {
        let mut from = Reader { bytes: self.0, at: 1 };
        let start = 1 + from.skip();
        let size_field = start..start + from.skip();
        from.skip();
        from.skip();
        from.number_if(self.flags().has(Flags::GROUP));
        (size_field, from)
    }

    /// A reader at the grant, or at what follows in its absence, in format 4.
    #[inline(always)]
    fn after_times(self) -> Reader<'a> {
        let flags = self.flags();
        let optional = [Flags::GROUP, Flags::VERSION, Flags::CTIME].map(|it| flags.has(it));
        if let Some(at) = end_of_head::<5>(self.0, optional) {
            return Reader { bytes: self.0, at };
        }
        let mut from = self.size_and_times().1;
        from.skip();
        from.number_if(self.flags().has(Flags::VERSION));
        from.number_if(self.flags().has(Flags::CTIME));
        from
    }

    /// Where the grant begins, if it is the end of the record. It has fewer numbers than come before it.
    #[inline(always)]
    fn grant_from_end(self) -> Option<usize> {
        let ends_in_grant = self.0[0] & (Kind::Directory as u8 | Flags::DETAILS | Flags::LEASE);
        let end = Some(self.0.len()).filter(|_| ends_in_grant == Flags::LEASE)?;
        (0..3).try_fold(end, |end, _| start_of_number(self.0, end))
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

    /// Whether these bytes are the encoded [`Attributes`](crate::api::Attributes), at any time.
    #[inline]
    pub fn is_just_attributes(self) -> bool {
        Packed::begins_with_just_attributes(self.0[0])
            || self.0[0] == Kind::File as u8 && self.0.last() == Some(&0)
    }

    /// Whether a record's first byte is enough to show that, and that it is of format 4.
    #[inline]
    pub fn begins_with_just_attributes(flags: u8) -> bool {
        const MORE: u8 = Kind::Directory as u8 | Flags::LEASE | Flags::DETAILS;
        flags & (MORE | Flags::FORMAT_4) == Flags::FORMAT_4
    }

    /// Appends the encoded [`Attributes`](crate::api::Attributes).
    #[inline]
    pub fn append_attributes(self, log_ms: u64, to: &mut Vec<u8>) {
        if self.is_just_attributes() {
            to.extend_from_slice(self.0);
        } else if !self.is_format_3() {
            self.splice_attributes(log_ms, to);
        } else if self.has_grant() || self.is_directory() && self.decode().moved_at != 0 {
            codec::append(&self.decode().attributes(log_ms), to);
        } else {
            to.extend_from_slice(self.logical());
        }
    }

    /// Copies the fields that clients see as they are, and makes a lease of the grant.
    fn splice_attributes(self, log_ms: u64, to: &mut Vec<u8>) {
        let start = to.len();
        let mut from = match self.grant_from_end() {
            Some(at) => Reader { bytes: self.0, at },
            None => self.after_times(),
        };
        if self.is_directory() {
            let size_field = self.size_and_times().0;
            to.extend_from_slice(&self.0[..size_field.start]);
            to.push(0);
            to.extend_from_slice(&self.0[size_field.end..from.at]);
        } else {
            to.extend_from_slice(&self.0[..from.at]);
        }
        let grant = self.flags().has(Flags::LEASE).then(|| read_grant(&mut from));
        let lease = grant.and_then(|grant| grant.lease(log_ms));
        to[start] &= !Flags::DETAILS & !lease.map_or(Flags::LEASE, |_| 0);
        if let Some(Lease { token, remaining_ms }) = lease {
            append_number(token, to);
            append_number(remaining_ms, to);
        }
    }

    /// The encoded [`Details`](crate::api::Details).
    pub fn details(self) -> &'a [u8] {
        if !self.flags().has(Flags::DETAILS) {
            return StoredDetails::EMPTY;
        }
        codec::take(&mut &self.0[self.0.len() - self.details_bytes()..]).expect(WHOLE)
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
    use rand::prelude::*;

    use super::*;

    fn random_record(rng: &mut StdRng) -> Record {
        let mut number = || rng.random::<u64>().unbounded_shr(rng.random_range(0..90));
        let [id, size, mode, owner, group, mtime_ms, since_mtime, since_id, token, ends, term] =
            [0; 11].map(|_| number());
        let kind = *[Kind::File, Kind::Directory, Kind::Symlink].choose(rng).unwrap();
        let (size, moved_at) = if kind == Kind::Directory { (0, size) } else { (size, 0) };
        let data = vec![7; rng.random_range(0..200)];
        let data = rng.random_bool(0.3).then_some(&data[..]);
        Record {
            size,
            mode: mode as u32,
            owner: owner as u32,
            group: group as u32,
            mtime_ms,
            ctime_ms: mtime_ms ^ since_mtime,
            version: id ^ since_id,
            moved_at,
            grant: rng.random_bool(0.5).then_some(Grant { token, ends_ms: ends, term_ms: term }),
            details: StoredDetails::default().with(data, Default::default()).unwrap(),
            ..Record::blank(kind, id)
        }
    }

    #[test]
    fn packing_unpacking_and_splicing_agree_with_the_codec() {
        let (rng, buffer) = (&mut StdRng::seed_from_u64(1), &mut PackBuffer::default());
        for _ in 0..100_000 {
            let record = random_record(rng);
            let contents = record.is_directory().then(|| DirectoryId(rng.random()));
            let (packed, sizes) = record.pack_with_sizes(contents, buffer);
            let log_ms = 1 << rng.random_range(0..64);
            assert_eq!(packed.logical(), codec::encode(&record));
            assert_eq!((packed.contents(), &packed.unpack()), (contents, &record));
            assert_eq!(packed.details(), record.details.encoded().unwrap_or(StoredDetails::EMPTY));
            let mut attributes = vec![9];
            packed.append_attributes(log_ms, &mut attributes);
            assert_eq!(attributes[1..], codec::encode(&record.attributes(log_ms)));

            let has_ctime = record.ctime_ms != record.mtime_ms;
            let fixed = Record { version: record.id, mtime_ms: 0, ctime_ms: 0, ..record.clone() };
            let fixed = codec::encode(&Record { moved_at: 0, grant: None, ..fixed }).len() - 1;
            let expected = fixed
                + contents.map_or(0, |_| DIRECTORY_ID_BYTES)
                + DATE_BYTES * (1 + usize::from(has_ctime))
                + VERSION_BYTES
                + record.grant.map_or(0, |_| GRANT_BYTES);
            assert_eq!(sizes.charged, expected);
            assert_eq!([packed.sizes(), packed.unpack_format_4().1], [sizes; 2]);
        }
    }

    #[test]
    fn a_padded_number_decodes_but_is_not_kept() {
        let (plain, padded) =
            ([0, 0x80, 1, 0, 0, 0, 0, 1, 0], [0, 0x80, 1, 0x80, 0, 0, 0, 0, 1, 0]);
        assert_eq!(Packed::of_file(&plain).unwrap().unpack(), codec::decode(&padded).unwrap());
        assert!(Packed::of_file(&padded).is_none());
    }
}
