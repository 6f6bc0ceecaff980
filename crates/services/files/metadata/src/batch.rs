//! Packs many new entries into one [`Op::Import`].

use gridlog_machine::{MAX_COMMAND_BYTES, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::api::{Fields, Kind, Op, XattrChanges};

/// Room for the operation's tag, its count and its two lengths, and for the options that may follow it.
const HEADER_BYTES: usize = 32;

/// An entry to import. What is `None` gets its usual default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewEntry<'a> {
    pub name: &'a str,
    pub kind: Kind,
    /// Must be zero, but for a file.
    pub size: u64,
    pub mode: Option<u32>,
    pub owner: Option<u32>,
    pub mtime_ms: Option<u64>,
    pub group: u32,
    /// For a symbolic link, its target.
    pub data: &'a [u8],
    pub xattrs: XattrChanges<'a>,
}

impl<'a> NewEntry<'a> {
    pub fn file(name: &'a str, size: u64) -> Self {
        let (mode, owner, mtime_ms, group, data, xattrs) = Default::default();
        NewEntry { name, kind: Kind::File, size, mode, owner, mtime_ms, group, data, xattrs }
    }

    pub fn directory(name: &'a str) -> Self {
        NewEntry { kind: Kind::Directory, ..NewEntry::file(name, 0) }
    }

    pub fn symlink(name: &'a str, target: &'a str) -> Self {
        NewEntry { kind: Kind::Symlink, data: target.as_bytes(), ..NewEntry::file(name, 0) }
    }

    /// The fields with which [`Op::Make`] makes the same entry.
    #[inline]
    pub fn fields(&self) -> Fields<'a> {
        let NewEntry { size, mode, owner, mtime_ms, group, data, xattrs, .. } = *self;
        let data = Some(data).filter(|data| !data.is_empty());
        Fields { size: Some(size), mode, owner, group: Some(group), mtime_ms, data, xattrs }
    }

    /// How many bytes it counts for under a quota.
    #[inline]
    pub fn quota_bytes(&self) -> u64 {
        if self.kind == Kind::Symlink { self.data.len() as u64 } else { self.size }
    }

    /// Whether it is a file or a directory without [`Extras`].
    pub(crate) fn is_plain(&self) -> bool {
        self.kind != Kind::Symlink && self.extras() == Extras::default()
    }

    /// The bytes of its name, its data and its extended attributes.
    pub(crate) fn bytes(&self) -> usize {
        self.name.len() + self.data.len() + self.xattrs.encoded_bytes()
    }

    fn extras(&self) -> Extras<'a> {
        Extras { group: self.group, data: self.data, xattrs: self.xattrs }
    }
}

/// The parts of an import, appended one after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportItem<'a> {
    /// The whole path of the directory that the next entries go in. At first it is the volume.
    In(&'a str),
    Entry(NewEntry<'a>),
}

/// An [`ImportItem`] as it is encoded. An entry's name has not been checked.
#[derive(Serialize, Deserialize)]
pub(crate) enum RawItem<'a> {
    In(&'a str),
    Plain(#[serde(borrow)] RawEntry<'a>),
    Full(RawEntry<'a>, Extras<'a>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RawEntry<'a> {
    #[serde(with = "serde_bytes")]
    pub name: &'a [u8],
    kind: Kind,
    size: u64,
    mode: Option<u32>,
    owner: Option<u32>,
    mtime_ms: Option<u64>,
}

/// The fields that an entry's encoding leaves out if it uses none of them.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extras<'a> {
    group: u32,
    #[serde(with = "serde_bytes")]
    data: &'a [u8],
    xattrs: XattrChanges<'a>,
}

impl<'a> RawEntry<'a> {
    /// `None` if the name is not UTF-8.
    #[inline]
    pub fn with(self, Extras { group, data, xattrs }: Extras<'a>) -> Option<NewEntry<'a>> {
        let RawEntry { name, kind, size, mode, owner, mtime_ms } = self;
        let name = str::from_utf8(name).ok()?;
        Some(NewEntry { name, kind, size, mode, owner, mtime_ms, group, data, xattrs })
    }
}

impl Serialize for ImportItem<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let item = match *self {
            ImportItem::In(directory) => RawItem::In(directory),
            ImportItem::Entry(entry @ NewEntry { name, kind, size, mode, owner, mtime_ms, .. }) => {
                let raw = RawEntry { name: name.as_bytes(), kind, size, mode, owner, mtime_ms };
                if entry.is_plain() {
                    RawItem::Plain(raw)
                } else {
                    RawItem::Full(raw, entry.extras())
                }
            }
        };
        item.serialize(to)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for ImportItem<'a> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let entry = match RawItem::deserialize(from)? {
            RawItem::In(directory) => return Ok(ImportItem::In(directory)),
            RawItem::Plain(entry) => entry.with(Extras::default()),
            RawItem::Full(entry, extras) => entry.with(extras),
        };
        entry.map(ImportItem::Entry).ok_or_else(|| de::Error::custom("a name is not UTF-8"))
    }
}

/// Builds an import for one volume. A directory must come before what is in it, in this batch or
/// in one that has been answered. Entries of one directory pack best side by side.
///
/// ```
/// use gridlog_metadata::{ImportBatch, NewEntry};
///
/// let mut batch = ImportBatch::new("/acme");
/// assert!(batch.push("/acme", NewEntry::directory("logs")));
/// assert!(batch.push("/acme/logs", NewEntry::file("monday", 4096)));
/// assert_eq!(batch.op().width(), 2);
/// ```
#[derive(Clone, Debug)]
pub struct ImportBatch {
    volume: String,
    directory: String,
    count: u32,
    items: Vec<u8>,
}

impl ImportBatch {
    /// `volume` is a path, such as `/acme`.
    pub fn new(volume: &str) -> Self {
        ImportBatch { volume: volume.into(), directory: volume.into(), count: 0, items: Vec::new() }
    }

    /// Adds `entry` to the directory at the path `directory`. If the batch is full it adds nothing
    /// and returns false: send it, [`clear`](Self::clear) it and push again.
    #[must_use]
    pub fn push(&mut self, directory: &str, entry: NewEntry<'_>) -> bool {
        let before = self.items.len();
        let moved = directory != self.directory;
        if moved {
            codec::append(&ImportItem::In(directory), &mut self.items);
        }
        codec::append(&ImportItem::Entry(entry), &mut self.items);
        if HEADER_BYTES + self.volume.len() + self.items.len() > MAX_COMMAND_BYTES {
            self.items.truncate(before);
            return false;
        }
        if moved {
            directory.clone_into(&mut self.directory);
        }
        self.count += 1;
        true
    }

    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn op(&self) -> Op<'_> {
        Op::Import { path: &self.volume, count: self.count, items: &self.items }
    }

    pub fn clear(&mut self) {
        self.directory.clone_from(&self.volume);
        self.count = 0;
        self.items.clear();
    }
}
