//! What the table keeps for one directory.
//!
//! A directory has a checksum of one byte, since memory can go bad. Four bits cover its link, which is
//! its parent and its name, and four cover the rest. So a climb can check the link without reading
//! more cache lines. Any one wrong bit shows, and so does any change within four neighbouring bits.

use std::ops::{Deref, DerefMut};

use gridlog_machine::alteration;
use gridlog_machine::cache::fetch_line;

use super::table::Shared;
use super::{DirectoryId, EntryId, Record, Usage};
use crate::parity::xor_of_words;
use crate::tree::Tree;

/// As much as fits in 64 bytes with the rest of what a lookup reads.
const SHORT_NAME_BYTES: usize = 43;
/// No text ends in a byte as high as this. So the last byte of a name that does not fill its field can
/// hold this plus the length.
const LENGTH_MARK: u8 = 0xc0;

/// IDs are below 2^53, which leaves this bit free.
const HAS_MOVED: u64 = 1 << 63;

/// A cache line and a half, since there is one for every 20 files or so.
#[repr(C, align(32))]
pub struct Directory {
    pub entries: Tree,
    /// For a free place, the next free one.
    pub(super) parent: DirectoryId,
    seal: u8,
    /// Its name in its parent is kept for checking hints. The root and free places have none.
    /// For a long name this holds the name's checksum.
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

/// The checksum covers the address of the extras, which a clone does not share. A checksum that was
/// wrong stays wrong.
impl Clone for Directory {
    fn clone(&self) -> Self {
        let (entries, extras) = (self.entries.clone(), self.extras.clone());
        let seal = self.seal ^ fold(address_of(&self.extras) ^ address_of(&extras)) << 4;
        Directory { entries, extras, seal, ..*self }
    }
}

impl Shared for Directory {
    #[inline]
    fn prefetch_count(&self) {
        self.entries.prefetch_count();
    }
}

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
            seal: 0,
            short_name: [0; _],
            used: Usage::ZERO,
            marked_id: id,
            extras: None,
        };
        directory.set_name(name);
        directory.seal = directory.checksum();
        directory
    }

    pub(super) fn of(record: &Record, parent: DirectoryId, name: &str) -> Self {
        let mut directory = Directory::new(record.id, parent, name);
        directory.edit().set_has_moved(record.moved_at != 0);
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

    /// Reports an [`alteration`] if the directory is not as its last change left it.
    #[inline]
    pub(super) fn checked(&self) -> &Directory {
        self.if_sound().unwrap_or(self)
    }

    /// The same check, for a climb, which must stop at a directory that fails it.
    #[inline]
    pub(super) fn if_sound(&self) -> Option<&Directory> {
        if self.checksum() != self.seal {
            alteration::report("a directory does not match its checksum");
            return None;
        }
        Some(self)
    }

    #[inline]
    pub(super) fn edit(&mut self) -> DirectoryMut<'_> {
        self.checked();
        DirectoryMut(self)
    }

    /// The parent, or `None` after reporting an [`alteration`] of the link. A climb must then stop,
    /// since a wrong parent can lead it in a circle.
    #[inline]
    pub(super) fn checked_parent(&self) -> Option<DirectoryId> {
        if self.link_checksum() != self.seal & 0xf {
            alteration::report("a directory's name or parent does not match its checksum");
            return None;
        }
        Some(self.parent)
    }

    /// This is quicker than [`edit`](Self::edit). A checksum that was wrong stays wrong.
    #[inline]
    pub(super) fn set_used(&mut self, used: Usage) {
        self.seal ^= fold(self.used.names ^ self.used.bytes ^ used.names ^ used.bytes) << 4;
        self.used = used;
    }

    #[inline]
    fn checksum(&self) -> u8 {
        let extras = address_of(&self.extras) ^ self.limits().names ^ self.limits().bytes;
        let rest = self.entries.pointer_bits() ^ self.used.names ^ self.used.bytes ^ self.marked_id;
        fold(rest ^ extras) << 4 | self.link_checksum()
    }

    #[inline]
    fn link_checksum(&self) -> u8 {
        // A sound long name adds nothing, so it cannot cancel a wrong bit in the length.
        let long_name = match self.short_name() {
            Some(_) => 0,
            None => xor_of_words(self.name()) ^ xor_of_words(&self.short_name[..8]).rotate_left(1),
        };
        fold(u64::from(self.parent.0) ^ xor_of_words(&self.short_name) ^ long_name)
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
        let length = u8::try_from(name.len()).expect("names are checked before they are kept");
        self.short_name[SHORT_NAME_BYTES - 1] = LENGTH_MARK.saturating_add(length);
        let mut long_name = Box::default();
        match self.short_name.get_mut(..name.len()) {
            Some(short) => short.copy_from_slice(name.as_bytes()),
            None => {
                long_name = name.as_bytes().into();
                let checksum = xor_of_words(name.as_bytes()).rotate_right(1);
                self.short_name[..8].copy_from_slice(&checksum.to_le_bytes());
            }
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
        self.short_name().unwrap_or_else(long_name)
    }

    #[inline]
    fn short_name(&self) -> Option<&[u8]> {
        let length = self.short_name[SHORT_NAME_BYTES - 1].checked_sub(LENGTH_MARK);
        self.short_name.get(..length.map_or(SHORT_NAME_BYTES, usize::from))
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

/// A directory that has been checked and may be changed. Dropping this sets its checksum anew.
pub struct DirectoryMut<'a>(&'a mut Directory);

impl Deref for DirectoryMut<'_> {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        self.0
    }
}

impl DerefMut for DirectoryMut<'_> {
    fn deref_mut(&mut self) -> &mut Directory {
        self.0
    }
}

impl Drop for DirectoryMut<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.seal = self.0.checksum();
    }
}

#[inline]
fn address_of(extras: &Option<Box<Extras>>) -> u64 {
    extras.as_deref().map_or(0, |extras| std::ptr::from_ref(extras).addr() as u64)
}

/// The exclusive or of a word's sixteen groups of four bits.
#[inline]
fn fold(word: u64) -> u8 {
    [32, 16, 8, 4].into_iter().fold(word, |word, shift| word ^ word >> shift) as u8 & 0xf
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_every_length_are_kept_whatever_they_end_in() {
        let mut directory = Directory::new(1, DirectoryId::ROOT, "");
        for (length, last) in (0..=251).flat_map(|it| ["", "z", "¿", "😿"].map(|last| (it, last)))
        {
            let name = "n".repeat(length) + last;
            directory.edit().set_name(&name);
            assert_eq!(directory.checked().name(), name.as_bytes());
        }
        assert_eq!(alteration::take(), None);
    }

    #[test]
    fn any_one_bit_that_changes_in_a_directory_is_reported() {
        fn extras(directory: &mut Directory) -> &mut Extras {
            directory.extras.as_mut().unwrap()
        }
        type Flip = fn(&mut Directory, usize);
        let flips: [(bool, Flip); 8] = [
            (true, |it, bit| it.parent.0 ^= 1 << (bit % 32)),
            (true, |it, bit| it.short_name[bit / 8] ^= 1 << (bit % 8)),
            (true, |it, bit| extras(it).long_name[bit / 8 + 7] ^= 1 << (bit % 8)),
            (false, |it, bit| it.used.names ^= 1 << (bit % 64)),
            (false, |it, bit| it.used.bytes ^= 1 << (bit % 64)),
            (false, |it, bit| it.marked_id ^= 1 << (bit % 64)),
            (false, |it, bit| extras(it).limits.names ^= 1 << (bit % 64)),
            (false, |it, bit| extras(it).limits.bytes ^= 1 << (bit % 64)),
        ];
        let names = ('a'..='p').map(|last| format!("{}{last}", "n".repeat(49)));
        for (name, index) in names.flat_map(|name| (0..8).map(move |it| (name.clone(), it))) {
            let (is_link, flip) = flips[index];
            for bit in 0..8 * SHORT_NAME_BYTES {
                let mut directory = Directory::new(7, DirectoryId(3), &name);
                directory.edit().set_limits(Usage { names: 5, bytes: 9 });
                assert_eq!(alteration::take(), None);
                flip(&mut directory, bit);
                assert_eq!(directory.checked_parent().is_none(), is_link, "{index} {bit}");
                assert_eq!(alteration::take().is_some(), is_link);
                directory.set_used(Usage { names: 1, bytes: 2 });
                directory.edit();
                assert!(alteration::take().is_some(), "bit {bit} of field {index}");
            }
        }
    }
}
