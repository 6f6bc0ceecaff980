//! What the table keeps for one directory.

use super::{DirectoryId, Usage};
use crate::tree::Tree;

/// As much as the first cache line has room for.
const SHORT_NAME_BYTES: usize = 43;

/// Two cache lines, of which a lookup reads the first.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct Directory {
    pub entries: Tree,
    /// For a free place, the next free one.
    pub(super) parent: DirectoryId,
    /// Its name in its parent is kept for checking hints. The root and free places have none.
    name_bytes: u8,
    short_name: [u8; SHORT_NAME_BYTES],
    /// All that is below it. Every directory keeps this, so a new quota has nothing to count.
    pub used: Usage,
    pub limits: Usage,
    /// The id that clients see, which ties its entries to it in the digest.
    pub(super) id: u64,
    long_name: Box<[u8]>,
}

const _: () = assert!(size_of::<Directory>() == 128 && std::mem::offset_of!(Directory, used) == 64);

impl Directory {
    pub(super) fn new(id: u64, parent: DirectoryId, name: &str) -> Self {
        let mut directory = Directory {
            entries: Tree::default(),
            parent,
            name_bytes: 0,
            short_name: [0; _],
            used: Usage::ZERO,
            limits: Usage::UNLIMITED,
            id,
            long_name: Box::default(),
        };
        directory.set_name(name);
        directory
    }

    pub(super) fn set_name(&mut self, name: &str) {
        self.name_bytes = u8::try_from(name.len()).expect("names are checked before they are kept");
        self.long_name = Box::default();
        match self.short_name.get_mut(..name.len()) {
            Some(short) => short.copy_from_slice(name.as_bytes()),
            None => self.long_name = name.as_bytes().into(),
        }
    }

    #[inline]
    pub(super) fn name(&self) -> &[u8] {
        self.short_name.get(..self.name_bytes.into()).unwrap_or(&self.long_name)
    }

    /// The rest of `path`, if it ends in a slash and this directory's name.
    #[inline]
    pub(super) fn strip_from<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        let name = self.name();
        path.strip_suffix(name).filter(|_| !name.is_empty())?.strip_suffix(b"/")
    }
}
