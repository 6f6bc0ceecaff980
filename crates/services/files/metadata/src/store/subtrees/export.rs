//! Writes subtrees as bytes, and measures how many of them fit in a limit.

use std::ops::ControlFlow::{self, Break, Continue};

use gridlog_machine::codec;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::{Contents, Names, to_name};
use crate::store::breadth_first::BreadthFirst;
use crate::store::{Directory, DirectoryId, Packed, Store};
use crate::tree::LONGEST_WITH_ONE_BYTE_OF_LENGTH;

/// The empty name, which ends a directory.
const END: u8 = 0;

/// The longest start of a range that fits in a limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// The first name that does not fit, or `None` if all do.
    pub end: Option<String>,
    /// The length of the export of all that fits, and the number of entries in it.
    pub bytes: u64,
    pub entries: u64,
    /// Whether `end` is the range's first child, which is then too large even alone.
    pub first_is_too_large: bool,
}

#[derive(Default)]
pub struct ExportSize {
    pub bytes: usize,
    pub entries: u64,
    /// How many of the entries are directories whose contents come with them.
    pub directories: u64,
    /// The names of the directories whose contents stay.
    pub split_children: Vec<String>,
}

impl Store {
    /// Exports the children of `directory` that have these names. Returns `None`, at a cost that
    /// `most_bytes` bounds, if they take more.
    pub fn export_subtrees(
        &self,
        directory: DirectoryId,
        names: Names<'_>,
        most_bytes: usize,
        is_split: impl Fn(&Directory) -> bool,
    ) -> Option<Vec<u8>> {
        Some(Writer::new(self, most_bytes).range(directory, names, is_split)?.output)
    }

    /// Measures what [`export_subtrees`](Self::export_subtrees) would give, without copying anything.
    pub fn measure_subtrees(
        &self,
        directory: DirectoryId,
        names: Names<'_>,
        most_bytes: usize,
        is_split: impl Fn(&Directory) -> bool,
    ) -> Option<ExportSize> {
        let Writer { output: Length(bytes), size, .. } =
            Writer::new(self, most_bytes).range(directory, names, is_split)?;
        Some(ExportSize { bytes, ..size })
    }

    /// Finds where a range that begins as `names` does must end for its export to fit.
    pub fn survey_subtrees(
        &self,
        directory: DirectoryId,
        names: Names<'_>,
        most_bytes: usize,
        is_split: impl Fn(&Directory) -> bool,
    ) -> Extent {
        // The same items are written as in an export, in another order.
        let mut writer = Writer::<Length>::new(self, most_bytes);
        _ = writer.end_directory();
        let mut extent = Extent { bytes: writer.output.len() as u64, ..Extent::default() };
        _ = self.scan_children(directory, names, |name, packed| {
            let contents = packed.contents().filter(|&child| !is_split(self.directory(child)));
            if writer.entry(name, packed, contents).is_break()
                || writer.waiting_directories().is_break()
            {
                (extent.end, extent.first_is_too_large) =
                    (Some(to_name(name)), extent.entries == 0);
                return Break(TooLarge);
            }
            (extent.bytes, extent.entries) = (writer.output.len() as u64, writer.size.entries);
            Continue(())
        });
        extent
    }

    #[inline]
    pub fn scan_children<B>(
        &self,
        directory: DirectoryId,
        names: Names<'_>,
        mut visit: impl FnMut(&[u8], Packed<'_>) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let entries = &self.directory(directory).entries;
        let scanned = entries.scan_from(names.start.as_bytes(), |name, value| {
            if names.ends_before(name) {
                Break(None)
            } else {
                visit(name, Packed(value)).map_break(Some)
            }
        });
        scanned.break_value().flatten().map_or(Continue(()), Break)
    }
}

struct TooLarge;

trait Output: Default {
    fn add(&mut self, item: &impl Serialize);
    fn add_encoded(&mut self, bytes: &[u8]);
    fn len(&self) -> usize;

    /// As [`add`](Self::add), but quicker for the usual string, whose length takes one byte.
    #[inline]
    fn add_string(&mut self, bytes: &[u8]) {
        if bytes.len() > LONGEST_WITH_ONE_BYTE_OF_LENGTH {
            return self.add(&Bytes::new(bytes));
        }
        self.add_encoded(&[bytes.len() as u8]);
        self.add_encoded(bytes);
    }
}

impl Output for Vec<u8> {
    #[inline]
    fn add(&mut self, item: &impl Serialize) {
        codec::append(item, self);
    }

    #[inline]
    fn add_encoded(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    fn len(&self) -> usize {
        Vec::len(self)
    }
}

/// An output that only counts its bytes.
#[derive(Default)]
struct Length(usize);

impl Output for Length {
    #[inline]
    fn add(&mut self, item: &impl Serialize) {
        let counted = postcard::serialize_with_flavor(item, postcard::ser_flavors::Size::default());
        self.0 += counted.expect("any value can be counted");
    }

    #[inline]
    fn add_encoded(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    fn len(&self) -> usize {
        self.0
    }
}

struct Writer<'a, O> {
    store: &'a Store,
    most_bytes: usize,
    output: O,
    /// All but the bytes, which `output` counts.
    size: ExportSize,
    /// The directories that have been named, and whose entries have not been written.
    waiting: BreadthFirst,
}

impl<'a, O: Output> Writer<'a, O> {
    fn new(store: &'a Store, most_bytes: usize) -> Self {
        let (output, size, waiting) = Default::default();
        Writer { store, most_bytes, output, size, waiting }
    }

    fn range(
        mut self,
        directory: DirectoryId,
        names: Names<'_>,
        is_split: impl Fn(&Directory) -> bool,
    ) -> Option<Self> {
        let store = self.store;
        let written = store.scan_children(directory, names, |name, packed| {
            let contents = packed.contents().filter(|&child| !is_split(store.directory(child)));
            self.entry(name, packed, contents)
        });
        written.continue_value()?;
        self.end_directory().continue_value()?;
        self.waiting_directories().continue_value()?;
        Some(self)
    }

    /// `contents` is given for a directory whose entries are to follow.
    #[inline]
    fn entry(
        &mut self,
        name: &[u8],
        packed: Packed<'_>,
        contents: Option<DirectoryId>,
    ) -> ControlFlow<TooLarge> {
        self.size.entries += 1;
        self.output.add_string(name);
        self.output.add_string(packed.logical());
        if let Some(id) = contents {
            let directory = self.store.directory(id);
            if directory.used.names > self.most_bytes as u64 {
                return Break(TooLarge);
            }
            self.output.add(&Contents::Follow(directory.limits().limits()));
            self.waiting.push(id);
            self.size.directories += 1;
        } else if packed.contents().is_some() {
            self.output.add(&Contents::Stay);
            self.size.split_children.push(to_name(name));
        }
        self.check_length()
    }

    fn waiting_directories(&mut self) -> ControlFlow<TooLarge> {
        while let Some(id) = self.waiting.pop(self.store) {
            self.store.directory(id).entries.scan_from(&[], |name, value| {
                self.entry(name, Packed(value), Packed(value).contents())
            })?;
            self.end_directory()?;
        }
        Continue(())
    }

    fn end_directory(&mut self) -> ControlFlow<TooLarge> {
        self.output.add(&END);
        self.check_length()
    }

    #[inline]
    fn check_length(&self) -> ControlFlow<TooLarge> {
        if self.output.len() > self.most_bytes { Break(TooLarge) } else { Continue(()) }
    }
}
