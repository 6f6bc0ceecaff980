//! An entry's data and extended attributes, which the service stores and never interprets.

use std::collections::BTreeMap;

use gridlog_machine::codec;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::{Attributes, Kind, MAX_NAME_BYTES};

pub const MAX_DATA_BYTES: usize = 4096;
/// The most that the names and values of one entry's extended attributes take together.
pub const MAX_XATTR_BYTES: usize = 4096;
pub const MAX_XATTRS: usize = 256;
/// A full page has about this many bytes of names and details, and never twice as many.
pub const FULL_PAGE_BYTES: usize = 128 << 10;

/// What a full `stat` or `list` gives beside the attributes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Details {
    /// For a symbolic link, this is its target.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
    pub xattrs: BTreeMap<String, Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FullEntry {
    pub name: String,
    pub attributes: Attributes,
    pub details: Details,
}

impl Details {
    /// Where the entry points, if its kind is that of a symbolic link.
    pub fn target(&self, kind: Kind) -> Option<&str> {
        (kind == Kind::Symlink).then(|| str::from_utf8(&self.data).ok()).flatten()
    }
}

impl FullEntry {
    /// How many entries this one counts for in a page of at most `limit`. A large entry counts for
    /// several, which bounds the page's bytes, but never for more than `limit`.
    pub fn places(&self, limit: usize) -> usize {
        let Details { data, xattrs } = &self.details;
        // Each extended attribute also has two lengths.
        let xattr_bytes: usize = xattrs.iter().map(|(name, it)| name.len() + it.len() + 2).sum();
        ((self.name.len() + data.len() + xattr_bytes) * limit / FULL_PAGE_BYTES).max(1)
    }
}

/// Changes to extended attributes: for each name a new value, or `None` to remove it.
///
/// ```
/// use gridlog_metadata::api::{Fields, Xattrs};
///
/// let xattrs = Xattrs::from_iter([("user.sha256", Some(b"...")), ("user.draft", None)]);
/// let fields = Fields { xattrs: xattrs.changes(), ..Fields::default() };
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Xattrs(Vec<u8>);

/// Borrowed [`Xattrs`], as an operation carries them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct XattrChanges<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

impl Xattrs {
    pub fn changes(&self) -> XattrChanges<'_> {
        XattrChanges(&self.0)
    }
}

/// If a name is given twice, the later value counts.
impl<N: AsRef<str>, V: AsRef<[u8]>> FromIterator<(N, Option<V>)> for Xattrs {
    fn from_iter<I: IntoIterator<Item = (N, Option<V>)>>(changes: I) -> Xattrs {
        let changes = Vec::from_iter(changes);
        let sorted: BTreeMap<_, _> =
            changes.iter().map(|(name, value)| (name.as_ref(), value.as_ref())).collect();
        let mut encoded = Vec::new();
        for (name, value) in sorted {
            codec::append(&(name, value.map(|it| Bytes::new(it.as_ref()))), &mut encoded);
        }
        Xattrs(encoded)
    }
}

impl<'a> XattrChanges<'a> {
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn encoded_bytes(self) -> usize {
        self.0.len()
    }

    /// In the order of their names. It ends early if the bytes are malformed.
    pub fn iter(self) -> impl Iterator<Item = (&'a str, Option<&'a [u8]>)> {
        codec::decode_each(self.0).map_while(Result::ok)
    }

    /// Whether they are well formed, and would fit an entry that has no others.
    #[inline]
    pub(crate) fn are_valid(self) -> bool {
        self.is_empty() || self.are_well_formed() && xattrs_fit(self.values())
    }

    /// One write may remove every name, and set as many others.
    fn are_well_formed(self) -> bool {
        let mut last = "";
        codec::decode_each(self.0).zip(1..).all(|(change, count)| {
            change.is_ok_and(|(name, _): (&str, Option<&[u8]>)| {
                count <= 2 * MAX_XATTRS
                    && is_name(name)
                    && std::mem::replace(&mut last, name) < name
            })
        })
    }

    fn values(self) -> impl Iterator<Item = (&'a str, &'a [u8])> {
        self.iter().filter_map(|(name, value)| Some((name, value?)))
    }
}

fn is_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains('\0')
}

/// Whether one entry may have these extended attributes.
pub(crate) fn xattrs_fit<'a>(xattrs: impl Iterator<Item = (&'a str, &'a [u8])>) -> bool {
    let mut bytes = 0;
    xattrs.zip(1..).all(|((name, value), count)| {
        bytes += name.len() + value.len();
        is_name(name) && count <= MAX_XATTRS && bytes <= MAX_XATTR_BYTES
    })
}

/// Whether a symbolic link may point there.
pub fn is_link_target(target: &[u8]) -> bool {
    (1..=MAX_DATA_BYTES).contains(&target.len())
        && str::from_utf8(target).is_ok_and(|target| !target.contains('\0'))
}
