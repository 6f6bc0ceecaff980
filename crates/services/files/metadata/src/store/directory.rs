//! What the table keeps for one directory.

use gridlog_machine::cache::fetch_line;

use super::{DirectoryId, EntryId, Record, Usage};
use crate::tree::Tree;

/// As much as fits in 64 bytes with the rest of what a lookup reads.
const SHORT_NAME_BYTES: usize = 43;

/// IDs are below 2^53, which leaves this bit free.
const HAS_MOVED: u64 = 1 << 63;

/// A cache line and a half, since there is one for every 20 files or so.
#[derive(Clone)]
#[repr(C, align(32))]
pub struct Directory {
    pub entries: Tree,
    /// For a free place, the next free one.
    pub(super) parent: DirectoryId,
    /// Its name in its parent is kept for checking hints. The root and free places have none.
    name_bytes: u8,
    short_name: [u8; SHORT_NAME_BYTES],
    /// All that is below it. Every directory keeps this, so a new quota has nothing to count.
    pub used: Usage,
    /// The id that clients see, which ties its entries to it in the digest, and [`HAS_MOVED`].
    marked_id: u64,
    extras: Option<Box<Extras>>,
}

/// What few directories have.
#[derive(Clone)]
struct Extras {
    limits: Usage,
    long_name: Box<[u8]>,
}

const _: () = assert!(size_of::<Directory>() == 96 && std::mem::offset_of!(Directory, used) == 64);

impl Directory {
    /// A place in the table and the smallest page. A free place takes as much.
    pub(super) const BYTES: usize = size_of::<Directory>() + 32;
    pub(super) const LIMITS_BYTES: usize = size_of::<Extras>();

    /// What a directory of this name takes, without its entries and limits.
    pub(super) fn bytes_with(name: &[u8]) -> usize {
        let is_long = name.len() > SHORT_NAME_BYTES;
        Directory::BYTES + if is_long { size_of::<Extras>() + name.len() } else { 0 }
    }

    pub(super) fn new(id: u64, parent: DirectoryId, name: &str) -> Self {
        let mut directory = Directory {
            entries: Tree::default(),
            parent,
            name_bytes: 0,
            short_name: [0; _],
            used: Usage::ZERO,
            marked_id: id,
            extras: None,
        };
        directory.set_name(name);
        directory
    }

    pub(super) fn of(record: &Record, parent: DirectoryId, name: &str) -> Self {
        let mut directory = Directory::new(record.id, parent, name);
        directory.set_has_moved(record.moved_at != 0);
        directory
    }

    /// Whether its entry has a [`Record::moved_at`], so that most entries need not be looked up.
    #[inline]
    pub(super) fn has_moved(&self) -> bool {
        self.marked_id & HAS_MOVED != 0
    }

    pub(super) fn set_has_moved(&mut self, has_moved: bool) {
        self.marked_id = self.id().0 | if has_moved { HAS_MOVED } else { 0 };
    }

    pub(super) fn set_id(&mut self, id: u64) {
        self.marked_id = id | self.marked_id & HAS_MOVED;
    }

    #[inline]
    pub fn limits(&self) -> Usage {
        self.extras.as_ref().map_or(Usage::UNLIMITED, |extras| extras.limits)
    }

    #[inline]
    pub fn id(&self) -> EntryId {
        EntryId(self.marked_id & !HAS_MOVED)
    }

    /// How much more its limits allow.
    #[inline]
    pub fn room(&self) -> Usage {
        self.limits().min(Usage::MOST) - self.used
    }

    pub(super) fn set_limits(&mut self, limits: Usage) {
        if let Some(extras) = self.extras.as_mut().filter(|_| limits != Usage::UNLIMITED) {
            extras.limits = limits;
            return;
        }
        let long_name = self.extras.take().map(|extras| extras.long_name).unwrap_or_default();
        self.set_extras(limits, long_name);
    }

    pub(super) fn set_name(&mut self, name: &str) {
        self.name_bytes = u8::try_from(name.len()).expect("names are checked before they are kept");
        let mut long_name = Box::default();
        match self.short_name.get_mut(..name.len()) {
            Some(short) => short.copy_from_slice(name.as_bytes()),
            None => long_name = name.as_bytes().into(),
        }
        self.set_extras(self.limits(), long_name);
    }

    fn set_extras(&mut self, limits: Usage, long_name: Box<[u8]>) {
        let is_needed = limits != Usage::UNLIMITED || !long_name.is_empty();
        self.extras = is_needed.then(|| Box::new(Extras { limits, long_name }));
    }

    #[inline]
    pub(super) fn name(&self) -> &[u8] {
        let long_name = || self.extras.as_ref().map_or(&[][..], |extras| &extras.long_name);
        self.short_name.get(..self.name_bytes.into()).unwrap_or_else(long_name)
    }

    /// Asks for all that a lookup reads, which begins in the middle of a line for every other one.
    #[inline]
    pub(super) fn prefetch(&self) {
        fetch_line(self);
        fetch_line(&self.short_name[SHORT_NAME_BYTES - 1]);
    }

    /// For a directory that has itself arrived.
    #[inline]
    pub(super) fn prefetch_limits(&self) {
        self.extras.iter().for_each(|extras| fetch_line(&extras.limits));
    }

    /// The rest of `path`, if it ends in a slash and this directory's name.
    #[inline]
    pub(super) fn strip_from<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        let name = self.name();
        path.strip_suffix(name).filter(|_| !name.is_empty())?.strip_suffix(b"/")
    }
}
