//! An entry's attributes, and their binary encoding.
//!
//! ```text
//! attributes = flags │ id │ size │ mode │ owner │ group? │ mtime │ version − id? │ ctime − mtime? │ lease?
//! format 3   = kind  │ id │ size │ mode │ owner │ mtime │ version │ has a lease │ lease?
//! ```
//!
//! A field that would be zero is left out, so an entry pays only for what it uses. The store keeps
//! its records in the same two layouts, and so answers nearly every `stat` and `list` by copying.

use std::fmt;

use serde::de::{self, SeqAccess};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    File,
    Directory,
    /// A symbolic link, whose [data](super::Details::data) is its target. No path is resolved through one.
    Symlink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Attributes {
    pub kind: Kind,
    pub id: u64,
    /// Zero for a directory, and the length of its target for a symbolic link.
    pub size: u64,
    pub mode: u32,
    pub owner: u32,
    pub group: u32,
    /// The time that its last writer gave, or else the same as `ctime_ms`.
    pub mtime_ms: u64,
    /// When it was created, or last had its attributes set.
    pub ctime_ms: u64,
    /// It is the `id` at first, and rises whenever the attributes are set. No other entry is given the same one.
    pub version: u64,
    pub lease: Option<Lease>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub token: u64,
    pub remaining_ms: u64,
}

/// The first byte of encoded attributes: the kind, the layout, and which optional fields follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flags(pub u8);

impl Flags {
    pub const KIND: u8 = 0b11;
    /// If this is clear, the whole byte is the kind, and the layout is that of format 3.
    pub const FORMAT_4: u8 = 1 << 2;
    pub const GROUP: u8 = 1 << 3;
    pub const VERSION: u8 = 1 << 4;
    pub const CTIME: u8 = 1 << 5;
    pub const LEASE: u8 = 1 << 6;
    /// Only a stored record has this.
    pub(crate) const DETAILS: u8 = 1 << 7;

    #[inline]
    pub fn has(self, any_of: u8) -> bool {
        self.0 & any_of != 0
    }

    /// How many of these are set.
    #[inline]
    pub(crate) fn count(self, of: u8) -> u32 {
        (self.0 & of).count_ones()
    }
}

/// More than any layout has. An encoding does not state how many fields it has.
pub(crate) const MOST_FIELDS: usize = 16;

impl Attributes {
    /// Writes all that comes before the lease. `flags` gives the layout, and says what the caller will add.
    #[inline]
    pub(crate) fn write_head<S: SerializeTuple>(
        &self,
        flags: Flags,
        to: &mut S,
    ) -> Result<(), S::Error> {
        let Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, .. } =
            *self;
        if !flags.has(Flags::FORMAT_4) {
            let has_lease = flags.has(Flags::LEASE);
            return to
                .serialize_element(&(kind, id, size, mode, owner, mtime_ms, version, has_lease));
        }
        let (since_id, since_mtime) = (version.wrapping_sub(id), ctime_ms.wrapping_sub(mtime_ms));
        let flag = |flag: u8, field: u64| if field == 0 { 0 } else { flag };
        let present = flag(Flags::GROUP, group.into())
            | flag(Flags::VERSION, since_id)
            | flag(Flags::CTIME, since_mtime);
        to.serialize_element(&(flags.0 | present | kind as u8, id, size, mode, owner))?;
        if group != 0 {
            to.serialize_element(&group)?;
        }
        to.serialize_element(&mtime_ms)?;
        if since_id != 0 {
            to.serialize_element(&since_id)?;
        }
        if since_mtime != 0 {
            to.serialize_element(&since_mtime.cast_signed())?;
        }
        Ok(())
    }

    /// Reads what [`write_head`](Self::write_head) wrote. The attributes have no lease yet.
    #[inline]
    pub(crate) fn read_head<'a, A: SeqAccess<'a>>(from: &mut A) -> Result<(Self, Flags), A::Error> {
        let (first, id, size, mode, owner): (u8, u64, _, _, _) = next(from)?;
        let mut flags = Flags(first);
        let kind = match (first & Flags::KIND, flags.has(Flags::FORMAT_4)) {
            (_, false) if first > Kind::Directory as u8 => None,
            (0, _) => Some(Kind::File),
            (1, _) => Some(Kind::Directory),
            (2, _) => Some(Kind::Symlink),
            _ => None,
        };
        let kind = kind.ok_or_else(|| de::Error::custom("the kind is unknown"))?;
        let group = optional(flags.has(Flags::GROUP), from)?;
        let mtime_ms: u64 = next(from)?;
        let version = if flags.has(Flags::FORMAT_4) {
            id.wrapping_add(optional(flags.has(Flags::VERSION), from)?)
        } else {
            let (version, has_lease) = next(from)?;
            flags.0 |= if has_lease { Flags::LEASE } else { 0 };
            version
        };
        let ctime_ms = mtime_ms.wrapping_add_signed(optional(flags.has(Flags::CTIME), from)?);
        let lease = None;
        let attributes =
            Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease };
        Ok((attributes, flags))
    }
}

#[inline]
pub(crate) fn next<'a, T: Deserialize<'a>, A: SeqAccess<'a>>(from: &mut A) -> Result<T, A::Error> {
    from.next_element()?.ok_or_else(|| de::Error::custom("a field is missing"))
}

/// A field that is present must not be zero, so that equal attributes have equal bytes.
#[inline]
fn optional<'a, T, A>(is_present: bool, from: &mut A) -> Result<T, A::Error>
where
    T: Deserialize<'a> + Default + PartialEq,
    A: SeqAccess<'a>,
{
    if !is_present {
        return Ok(T::default());
    }
    let field = Some(next(from)?).filter(|field| *field != T::default());
    field.ok_or_else(|| de::Error::custom("an optional field is zero"))
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Attributes::serialize(self, to);
        }
        let mut to = to.serialize_tuple(MOST_FIELDS)?;
        self.write_head(Flags(Flags::FORMAT_4 | self.lease.map_or(0, |_| Flags::LEASE)), &mut to)?;
        self.lease.iter().try_for_each(|lease| to.serialize_element(lease))?;
        to.end()
    }
}

impl<'a> Deserialize<'a> for Attributes {
    #[inline]
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => Attributes::deserialize(from),
            false => from.deserialize_tuple(MOST_FIELDS, AttributesVisitor),
        }
    }
}

struct AttributesVisitor;

impl<'a> de::Visitor<'a> for AttributesVisitor {
    type Value = Attributes;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("attributes")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'a>>(self, mut from: A) -> Result<Attributes, A::Error> {
        let (head, flags) = Attributes::read_head(&mut from)?;
        if flags.has(Flags::DETAILS) {
            return Err(de::Error::custom("attributes have no details"));
        }
        let lease = flags.has(Flags::LEASE).then(|| next(&mut from)).transpose()?;
        Ok(Attributes { lease, ..head })
    }
}
