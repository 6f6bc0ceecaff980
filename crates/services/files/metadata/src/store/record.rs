//! What is kept for an entry.
//!
//! A [`Record`] encodes as its [`Attributes`] do, with a grant in place of the lease, and then its
//! details if it has any.

use std::fmt;

use serde::de::{self, SeqAccess};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use super::{DirectoryId, EntryId, PackBuffer, StoredDetails, Usage};
use crate::api::{Attributes, Flags, Kind, Lease, MAX_NUMBER, MOST_FIELDS, next};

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

impl Grant {
    /// Log time is rounded down, so a lease lives through its last millisecond, lest it be short.
    #[inline]
    pub(super) fn lease(self, log_ms: u64) -> Option<Lease> {
        let remaining_ms = self.ends_ms.checked_sub(log_ms)?.min(self.term_ms);
        Some(Lease { token: self.token, remaining_ms })
    }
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

    #[inline]
    pub fn live_grant(&self, log_ms: u64) -> Option<Grant> {
        self.grant.filter(|grant| grant.lease(log_ms).is_some())
    }

    pub fn attributes(&self, log_ms: u64) -> Attributes {
        Attributes { lease: self.grant.and_then(|grant| grant.lease(log_ms)), ..self.head() }
    }

    #[inline]
    fn head(&self) -> Attributes {
        let Record { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, .. } = *self;
        Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease: None }
    }

    /// See [`Sizes::charged`](super::Sizes::charged).
    pub fn charged_bytes(&self) -> usize {
        let contents = (self.kind == Kind::Directory).then_some(DirectoryId::ROOT);
        self.pack(contents, &mut PackBuffer::default()).sizes().charged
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
